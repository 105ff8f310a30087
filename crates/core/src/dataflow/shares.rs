//! Deals a block's updates out to the cells that read them.

use super::record::WaveRecord;
use crate::program::cell_set::CellSet;
use crate::program::plan::CellId;
use crate::program::{Program, batch, codec};
use crate::protocol::blob::BlobRef;
use crate::protocol::block::{Block, LogCommand};
use crate::protocol::interim::InterimEntry;
use crate::protocol::loans::Handover;
use crate::protocol::quarantine::{Blow, Quarantine};
use crate::protocol::sharding::Shard;
use crate::types::encode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use wavefront_graph::{IdRuns, RuleSet, SignalId, Stoppage, WaveTime};

/// The waves of a program name the cells that each shard feeds from version 6 on. Before, every shard feeds all in each.
pub fn names_feeds(program: &Program) -> bool {
    program.graph().rule_set() >= RuleSet::Six
}

/// A deduplicator's part is a row of these. In version 5 it has only the references.
#[derive(Serialize, Deserialize)]
pub enum ShareOrder {
    Blob(BlobRef),
    Feed(CellSet),
    HandOver(Handover),
}

/// A record with one part for each cell, and then one for each shard's deduplicator.
pub fn deal(program: &Program, shards: usize, block: &Block, quarantines: &[Quarantine]) -> WaveRecord {
    let mut extras: Vec<(Vec<CellId>, Vec<u8>)> = vec![];
    let deduplicator = |shard: &Shard| vec![program.cells.len() as CellId + shard];
    for log_command in &block.log_commands {
        if let LogCommand::Feeds(shard, cells) = log_command {
            extras.push((cells.iter().collect(), notice(feed_route(program), shard)));
            extras.push((deduplicator(shard), encode(&ShareOrder::Feed(cells.clone()))));
        }
    }
    for entry in block.interim_entries() {
        if let InterimEntry::Begin(cells) = entry {
            extras.push((cells.iter().collect(), notice(interim_route(program), &())));
        }
    }
    extras.extend(block.handovers().map(|it| (deduplicator(&it.shard), encode(&ShareOrder::HandOver(it.clone())))));
    let blows = quarantines.iter().flat_map(|quarantine| quarantine.blows(program, block.wave, block.time_ms));
    extras.extend(blows.flat_map(|blow| notices(program, blow)));
    extras.extend(block.blobs.batches.iter().map(|(shard, blob_ref)| {
        let order = if names_feeds(program) { encode(&ShareOrder::Blob(blob_ref.clone())) } else { encode(blob_ref) };
        (deduplicator(shard), order)
    }));
    let runs = extras
        .iter()
        .map(|(cells, bytes)| (&cells[..], &bytes[..]))
        .chain(runs(program, batch::entries(&block.batches)));
    WaveRecord { checkpoint: block.checkpoint, ..sort(program.cells.len() + shards, block.time(), runs) }
}

/// What a deduplicator has let in.
pub fn deal_batches(program: &Program, time: WaveTime, entries: Vec<batch::Entry>) -> WaveRecord {
    sort(program.cells.len(), time, runs(program, entries.into_iter()))
}

/// A cell that does not wait for a deduplicator's record would miss whatever that has for it.
pub fn check_feeds(program: &Program, part: &[u8], record: &WaveRecord) -> Result<(), String> {
    let feed = |order| if let ShareOrder::Feed(cells) = order { Some(cells) } else { None };
    let named = orders(program, part).find_map(feed).unwrap_or_default();
    let is_missed = |&cell: &usize| !named.contains(cell as CellId) && !record.part(cell).is_empty();
    match (0..record.ends.len()).filter(|_| names_feeds(program)).find(is_missed) {
        Some(cell) => Err(format!("it has batches for cell {cell}, which their wave does not name")),
        None => Ok(()),
    }
}

/// Reads a deduplicator's part.
pub fn orders(program: &Program, mut part: &[u8]) -> impl Iterator<Item = ShareOrder> {
    let has_orders = names_feeds(program);
    std::iter::from_fn(move || {
        let order;
        (order, part) = match has_orders {
            true => postcard::take_from_bytes(part).ok()?,
            false => postcard::take_from_bytes(part).map(|(blob_ref, rest)| (ShareOrder::Blob(blob_ref), rest)).ok()?,
        };
        Some(order)
    })
}

pub fn blob_refs(program: &Program, part: &[u8]) -> impl Iterator<Item = BlobRef> {
    orders(program, part).filter_map(|order| if let ShareOrder::Blob(blob_ref) = order { Some(blob_ref) } else { None })
}

/// The shards that feed a cell in the wave of this share, in rising order. Their notices come first in it.
pub fn feeding_shards(program: &Program, shards: usize, share: &[u8]) -> impl Iterator<Item = Shard> {
    let route = feed_route(program);
    let notices = batch::runs(share).take_while(move |run| run.route == route);
    let named = notices.map(|run| postcard::from_bytes(run.updates).expect("the leader has encoded it"));
    named.chain(0..if names_feeds(program) { 0 } else { shards as Shard })
}

pub fn feed_route(program: &Program) -> u64 {
    program.routes.len() as u64 + 1
}

fn interim_route(program: &Program) -> u64 {
    feed_route(program) + 1
}

/// Whether a cell is to save an interim state after the wave of this share. That notice follows those of the shards.
pub fn asks_for_interim(program: &Program, share: &[u8]) -> bool {
    batch::runs(share).find(|run| run.route != feed_route(program)).is_some_and(|it| it.route == interim_route(program))
}

fn runs<'a>(
    program: &'a Program,
    entries: impl Iterator<Item = batch::Entry<'a>>,
) -> impl Iterator<Item = (&'a [CellId], &'a [u8])> {
    let runs = entries.flat_map(|entry| batch::runs(entry.runs));
    runs.map(|run| (&program.routes[run.route as usize].cells[..], run.whole))
}

fn sort<'a>(parts: usize, time: WaveTime, runs: impl Iterator<Item = (&'a [CellId], &'a [u8])>) -> WaveRecord {
    let mut by_cell: Vec<Vec<&[u8]>> = vec![vec![]; parts];
    let mut total = 0;
    for (cells, run) in runs {
        cells.iter().for_each(|&cell| by_cell[cell as usize].push(run));
        total += cells.len() * run.len();
    }
    if total == 0 {
        return WaveRecord { time, checkpoint: false, bytes: Default::default(), ends: [].into(), disputed: None };
    }
    let mut bytes = Vec::with_capacity(total);
    let append = |runs: Vec<&[u8]>| {
        runs.into_iter().for_each(|run| bytes.extend_from_slice(run));
        bytes.len() as u32
    };
    let ends = by_cell.into_iter().map(append).collect();
    WaveRecord { time, checkpoint: false, bytes: bytes.into(), ends, disputed: None }
}

/// A notice travels as a run on a route that does not exist, so every runner meets it in the same wave.
fn notice(route: u64, content: &impl Serialize) -> Vec<u8> {
    let mut run = vec![];
    codec::put_varint(&mut run, route);
    codec::put_bytes(&mut run, &encode(content));
    run
}

fn notices(program: &Program, Blow { struck, key, cause }: Blow) -> impl Iterator<Item = (Vec<CellId>, Vec<u8>)> {
    let mut by_cell = BTreeMap::<CellId, Vec<SignalId>>::new();
    for reactor in struck {
        by_cell.entry(program.cell_of(reactor)).or_default().push(reactor);
    }
    by_cell.into_iter().map(move |(cell, reactors)| {
        (vec![cell], notice(program.routes.len() as u64, &(IdRuns::new(&reactors), key, &cause)))
    })
}

pub fn read_quarantine(notice: &[u8]) -> (IdRuns, Option<u64>, Stoppage) {
    postcard::from_bytes(notice).expect("a run on no route is a notice")
}
