//! Deals a block's updates out to the cells that read them.

use super::record::Record;
use crate::Program;
use crate::log::block::{Block, Quarantine};
use crate::program::{batch, codec};
use wavefront_graph::SignalId;

/// A record with one part for each cell.
pub fn deal(program: &Program, block: &Block, quarantines: &[Quarantine]) -> Record {
    let (time_ms, checkpoint) = (block.time_ms, block.checkpoint);
    let starting = quarantines.iter().filter(|quarantine| quarantine.from == block.wave);
    let starting = starting.filter_map(|quarantine| Some((program.graph().find(&quarantine.reactor)?, quarantine)));
    let notices: Vec<_> =
        starting.map(|(id, quarantine)| ([program.cell_of(id)], notice(program, id, &quarantine.cause))).collect();
    let runs = batch::entries(&block.batches).flat_map(|entry| batch::runs(entry.runs));
    let runs = runs.map(|run| (&program.routes[run.route as usize].cells[..], run.whole));
    let runs: Vec<_> = notices.iter().map(|(cell, bytes)| (&cell[..], &bytes[..])).chain(runs).collect();
    if runs.is_empty() {
        return Record { time_ms, checkpoint, bytes: Default::default(), ends: [].into() };
    }

    // Each cell's size becomes its start, and then its end as the runs are copied in.
    let mut cursors = vec![0u32; program.cells.len()];
    for (cells, run) in &runs {
        cells.iter().for_each(|&cell| cursors[cell as usize] += run.len() as u32);
    }
    let total = cursors.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
    let mut bytes = vec![0; total as usize];
    for (cells, run) in runs {
        for &cell in cells {
            let cursor = &mut cursors[cell as usize];
            bytes[*cursor as usize..][..run.len()].copy_from_slice(run);
            *cursor += run.len() as u32;
        }
    }
    Record { time_ms, checkpoint, bytes: bytes.into(), ends: cursors.into() }
}

/// A quarantine travels as a run on a route that does not exist, so every runner meets it in the same wave.
fn notice(program: &Program, reactor: SignalId, cause: &str) -> Vec<u8> {
    let mut run = vec![];
    codec::put_varint(&mut run, program.routes.len() as u64);
    codec::put_bytes(&mut run, &crate::encode(&(reactor, cause)));
    run
}

pub fn read_quarantine(notice: &[u8]) -> (SignalId, &str) {
    postcard::from_bytes(notice).expect("a run on no route is a notice")
}
