//! Deals a block's updates out to the cells that read them.

use super::record::Record;
use crate::program::plan::CellId;
use crate::program::{Program, batch, codec};
use crate::protocol::blob::BlobRef;
use crate::protocol::block::Block;
use crate::protocol::quarantine::{Blow, Quarantine};
use std::collections::BTreeMap;
use wavefront_graph::{IdRuns, SignalId, WaveTime};

/// A record with one part for each cell, and then the references for each shard's deduplicator.
pub fn deal(program: &Program, shards: usize, block: &Block, quarantines: &[Quarantine]) -> Record {
    let blows = quarantines.iter().flat_map(|quarantine| quarantine.blows(program, block.wave, block.time_ms));
    let notices = blows.flat_map(|blow| notices(program, blow));
    let blob_refs = block
        .blobs
        .batches
        .iter()
        .map(|(shard, blob_ref)| ([program.cells.len() as CellId + shard], crate::types::encode(blob_ref)));
    let extras: Vec<_> = notices.chain(blob_refs).collect();
    let runs =
        extras.iter().map(|(cell, bytes)| (&cell[..], &bytes[..])).chain(runs(program, batch::entries(&block.batches)));
    Record { checkpoint: block.checkpoint, ..sort(program.cells.len() + shards, block.time(), runs) }
}

/// What a deduplicator has let in.
pub fn deal_batches(program: &Program, time: WaveTime, entries: Vec<batch::Entry>) -> Record {
    sort(program.cells.len(), time, runs(program, entries.into_iter()))
}

/// Reads a deduplicator's part.
pub fn blob_refs(mut part: &[u8]) -> impl Iterator<Item = BlobRef> {
    std::iter::from_fn(move || {
        let (blob_ref, rest) = postcard::take_from_bytes(part).ok()?;
        part = rest;
        Some(blob_ref)
    })
}

fn runs<'a>(
    program: &'a Program,
    entries: impl Iterator<Item = batch::Entry<'a>>,
) -> impl Iterator<Item = (&'a [CellId], &'a [u8])> {
    let runs = entries.flat_map(|entry| batch::runs(entry.runs));
    runs.map(|run| (&program.routes[run.route as usize].cells[..], run.whole))
}

fn sort<'a>(parts: usize, time: WaveTime, runs: impl Iterator<Item = (&'a [CellId], &'a [u8])>) -> Record {
    let mut by_cell: Vec<Vec<&[u8]>> = vec![vec![]; parts];
    let mut total = 0;
    for (cells, run) in runs {
        cells.iter().for_each(|&cell| by_cell[cell as usize].push(run));
        total += cells.len() * run.len();
    }
    if total == 0 {
        return Record { time, checkpoint: false, bytes: Default::default(), ends: [].into(), disputed: None };
    }
    let mut bytes = Vec::with_capacity(total);
    let append = |runs: Vec<&[u8]>| {
        runs.into_iter().for_each(|run| bytes.extend_from_slice(run));
        bytes.len() as u32
    };
    let ends = by_cell.into_iter().map(append).collect();
    Record { time, checkpoint: false, bytes: bytes.into(), ends, disputed: None }
}

/// A quarantine travels as a run on a route that does not exist, so every runner meets it in the same wave.
fn notices(program: &Program, Blow { struck, key, cause }: Blow) -> impl Iterator<Item = ([CellId; 1], Vec<u8>)> {
    let mut by_cell = BTreeMap::<CellId, Vec<SignalId>>::new();
    for reactor in struck {
        by_cell.entry(program.cell_of(reactor)).or_default().push(reactor);
    }
    by_cell.into_iter().map(move |(cell, reactors)| {
        let mut run = vec![];
        codec::put_varint(&mut run, program.routes.len() as u64);
        codec::put_bytes(&mut run, &crate::types::encode(&(IdRuns::new(&reactors), key, &cause)));
        ([cell], run)
    })
}

pub fn read_quarantine(notice: &[u8]) -> (IdRuns, Option<u64>, &str) {
    postcard::from_bytes(notice).expect("a run on no route is a notice")
}
