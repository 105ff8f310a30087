//! What only a whole round tells of its rows.

use super::Rank;
use crate::catalog::Catalog;
use crate::folds::Unconfirmed;
use crate::route::Route;
use crate::row::{Row, meter_hash, numbered};
use anyhow::anyhow;
use std::collections::HashSet;
use wavefront_graph::{Merge, Update};

/// How far a sound producer's clock may be ahead of the connector's.
const AHEAD_MS_MAX: u64 = 60_000;

pub struct RoundDoubts {
    pub unconfirmed: Unconfirmed,
    /// The meters that have undated updates in several partitions, which only their timestamps put in order.
    scattered: HashSet<u64>,
    read_ms: u64,
}

impl RoundDoubts {
    /// `undated` has each partition with each meter that has undated updates there.
    pub fn new(unconfirmed: Unconfirmed, undated: impl Iterator<Item = (u64, u64)>, read_ms: u64) -> Self {
        let mut seen = HashSet::new();
        let scattered = undated.map(|(_, meter)| meter).filter(|&meter| !seen.insert(meter)).collect();
        Self { unconfirmed, scattered, read_ms }
    }

    /// As [`Row::update`].
    pub fn update(&self, (rank, row): (Rank, &Row), routes: &[Route], catalog: &Catalog) -> Result<Update, String> {
        let (update, merge) = row.update(routes, catalog)?;
        let is_unordered = row.date.is_none()
            && merge != Merge::Sum
            && rank.time_ms > self.read_ms + AHEAD_MS_MAX
            && self.scattered.contains(&meter_hash(&row.source, row.key));
        let cause = "its partition's timestamps are in the future, and another partition has a value for its meter too, \
                     so either may be the newer: set the producer's clock, or give each meter's records one key";
        if is_unordered { Err(numbered(row.number, anyhow!(cause))) } else { Ok(update) }
    }
}
