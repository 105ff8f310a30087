//! Tells which rows without a time may be in a file that the same holder has imported. Only the user knows whether they are.

use super::entry::RowKind;
use super::notes::{amend, read};
use super::row::Row;
use super::sheet::signal;
use super::{Import, Sheet};
use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::SignalId;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

const WRITER: &str = "import/undated-rows";
const ROWS_MAX: usize = 1024;

/// It has every row that was added, and may seem to have others.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Sketch {
    rows: BTreeSet<u32>,
    /// Of the rows beyond those, the least and the greatest bits, by a byte of their source's hash.
    bounds: BTreeMap<u8, (u64, u64)>,
}

/// Hashes of a row's source and of all that it says, and its value's bits.
type Print = (u8, u32, u64);

impl Sketch {
    fn has(&self, (source, row, bits): Print) -> bool {
        self.rows.contains(&row) || self.bounds.get(&source).is_some_and(|&(low, high)| (low..=high).contains(&bits))
    }

    fn add(&mut self, print @ (source, row, bits): Print) {
        if self.rows.len() < ROWS_MAX {
            self.rows.insert(row);
        } else if !self.has(print) {
            let (low, high) = self.bounds.entry(source).or_insert((bits, bits));
            (*low, *high) = (bits.min(*low), bits.max(*high));
        }
    }
}

fn each_undated(sheet: &Sheet, mut each: impl FnMut(&Row, Print)) -> Result<()> {
    sheet.rows.scan(|row| {
        if row.kind == RowKind::Undated {
            let source = signal(sheet.signals, SignalId(row.source));
            let source = xxh3_64_with_seed(source.name.as_bytes(), source.born_in);
            let hash = xxh3_64_with_seed([row.key.to_le(), row.bits.to_le()].as_bytes(), source);
            each(row, (source as u8, hash as u32, row.bits));
        }
    })
}

/// For a file's first import. A repeat does no harm where only the source's value is read.
pub async fn check(&Import { client, sheet, survey, .. }: &Import<'_>) -> Result<()> {
    let (Some(sketch), mut found) = (read::<Sketch>(client, WRITER).await?.1, None) else { return Ok(()) };
    each_undated(sheet, |row, print| {
        found = found.or((survey.counted.binary_search(&row.source).is_ok() && sketch.has(print)).then_some(row.line));
    })?;
    let Some(line) = found else { return Ok(()) };
    bail!(
        "line {line} has no time, and may be a row of another file that was imported, so nothing was imported now.\n\
         If all rows are new, give this import a --name. If the first ones are not, give the last of their lines as \
         --imported-through LINE."
    )
}

/// Comes after the file's rows, or its next run would take them for another's.
pub async fn note(&Import { client, sheet, .. }: &Import<'_>) -> Result<()> {
    let mut scanned = Ok(());
    if sheet.has(RowKind::Undated) {
        amend(client, WRITER, |sketch: &mut Sketch| scanned = each_undated(sheet, |_, print| sketch.add(print)))
            .await?;
    }
    scanned
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn it_has_every_row_and_fits_in_a_note() {
        let (mut random, mut sketch) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1), Sketch::default());
        let prints = Vec::from_iter((0..5000).map(|_| random.random::<Print>()));
        for (count, &print) in prints.iter().enumerate() {
            assert!(count > ROWS_MAX || !sketch.has(print));
            sketch.add(print);
        }
        assert!(prints.iter().all(|&print| sketch.has(print)));
        assert!(crate::import::notes::encode(&sketch).len() < wavefront_proto::NOTE_BYTES_MAX / 4);
    }
}
