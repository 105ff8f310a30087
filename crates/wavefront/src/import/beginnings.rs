//! Notices that a file of rows without identity begins with all that another holder of a token imported under its name.
//!
//! Each run with new rows leaves a shared mark of all its rows, and of the round numbers of them that lead a search there.
//! Files without times are left alone: the logs of two gateways that count pulses begin with each other.

use super::Import;
use super::ends::{beginnings, marked_ends, steps};
use super::marks::{hash, is_left, row_hash, shared};
use wavefront_client::{Client, Error};

pub struct Beginnings<'a> {
    name: String,
    source: &'a str,
    /// For each number of rows, a hash of that many.
    hashes: Vec<u64>,
}

impl<'a> Beginnings<'a> {
    /// By time, for a file that gains later rows anywhere, and as written, for one that gains any rows at its end.
    pub fn of(import: &Import<'a>) -> Vec<Self> {
        let sheet = import.sheet;
        let mut orders = vec![Vec::from_iter(0..sheet.updates.len()); 2];
        orders[1].sort_by_key(|&row| sheet.lines[row]);
        orders.dedup();
        orders.iter().filter_map(|rows| Self::in_order(import, rows)).collect()
    }

    fn in_order(import: &Import<'a>, rows: &[usize]) -> Option<Self> {
        let sheet = import.sheet;
        let first = Some(&sheet.updates[*rows.first()?]).filter(|first| first.at_ms.is_some())?;
        let hashes = beginnings(rows.iter().map(|&row| row_hash(sheet, &sheet.updates[row])));
        Some(Self { name: import.name.to_lowercase(), source: sheet.source_of(first), hashes })
    }

    pub fn marks(&self) -> impl Iterator<Item = String> {
        let all = self.hashes.len() - 1;
        steps(all).map(move |step| self.mark(step, self.hashes[all - all % step])).chain([self.of_first_row()])
    }

    /// Whether an import of this name ended within these rows, whoever ran it.
    pub async fn have_an_end(&self, client: &Client) -> Result<bool, Error> {
        Ok(is_left(client, &self.of_first_row()).await?
            && marked_ends(client, &self.hashes, |step, rows| self.mark(step, rows)).await?.len() > 1)
    }

    /// It spares most files the search.
    fn of_first_row(&self) -> String {
        self.mark(0, self.hashes[1])
    }

    fn mark(&self, step: usize, rows: u64) -> String {
        shared(&format!("end-{}", hash(&(&self.name, step, rows))), self.source)
    }
}
