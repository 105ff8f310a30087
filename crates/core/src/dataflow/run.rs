//! A job: some waves in a row for one cell.

use super::cell::Cell;
use super::deduplicator::{Answers, Deduplicator};
use super::handover::Saved;
use super::record::Record;
use super::shares;
use crate::context::job::Task;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::blob::Key;
use crate::protocol::message::Slice;
use crate::types::{Progress, Wave};
use bytes::Bytes;
use std::sync::Arc;
use wavefront_graph::Unsaved;

pub struct Run {
    pub program: Arc<Program>,
    pub id: CellId,
    pub body: Body,
    pub first: Wave,
    /// For each wave, the share from the log, and the frames or else the blobs that the share names.
    pub waves: Vec<(Slice, Vec<Bytes>)>,
    /// If the twins take turns at saving the state: this one's turn, and how many there are.
    pub turns: Option<(usize, usize)>,
    pub is_patient: bool,
}

pub enum Body {
    Saved(Bytes),
    Reactors(Box<Cell>),
    Deduplicator(Box<Deduplicator>),
}

pub struct Ran {
    pub body: Body,
    pub records: Vec<Record>,
    /// The cell's state after each wave that asked for a checkpoint.
    pub states: Vec<(Wave, Saved)>,
    /// Why a state is missing from those. It must not be saved without them, as it would then replay otherwise.
    pub unsaved: Unsaved,
    pub answers: Vec<(Wave, Key, Answers)>,
}

impl Task for Run {
    type Outcome = Result<Ran, String>;

    fn is_patient(&self) -> bool {
        self.is_patient
    }

    fn run(self, progress: &Progress, work_ns: &mut u64) -> Result<Ran, String> {
        let Self { program, id, body, first, waves, turns, .. } = self;
        let body = match (body, id.checked_sub(program.cells.len() as CellId)) {
            (Body::Saved(state), None) => Body::Reactors(Box::new(Cell::restore(&program, id, &state, progress)?)),
            (Body::Saved(state), Some(shard)) => Body::Deduplicator(Box::new(Deduplicator::restore(shard, &state)?)),
            (live, _) => live,
        };
        let mut ran =
            Ran { body, records: Vec::with_capacity(waves.len()), states: vec![], unsaved: vec![], answers: vec![] };
        for (wave, (share, frames)) in (first..).zip(&waves) {
            match &mut ran.body {
                Body::Reactors(cell) => {
                    ran.records.push(cell.step(wave, share, frames, progress, work_ns));
                    match share.checkpoint.then(|| save(cell, wave, turns, progress)).transpose() {
                        Ok(saved) => ran.states.extend(saved.map(|saved| (wave, saved))),
                        Err(unsaved) => ran.unsaved = unsaved,
                    }
                }
                Body::Deduplicator(deduplicator) => {
                    let mut admitted = vec![];
                    let answers = deduplicator
                        .step((wave, share.time.time_ms, program.epoch()), frames, |_, entry| admitted.push(entry));
                    *work_ns += frames.iter().map(|blob| blob.len() as u64).sum::<u64>();
                    ran.records.push(shares::deal_batches(&program, share.time, admitted));
                    let blob_refs = shares::blob_refs(&share.bytes);
                    ran.answers.extend(blob_refs.zip(answers).map(|(blob_ref, answers)| (wave, blob_ref.key, answers)));
                    ran.states.extend(share.checkpoint.then(|| (wave, Saved::Whole(deduplicator.save()))));
                }
                Body::Saved(_) => unreachable!("it was restored above"),
            }
        }
        Ok(ran)
    }
}

fn save(cell: &mut Cell, wave: Wave, turns: Option<(usize, usize)>, progress: &Progress) -> Result<Saved, Unsaved> {
    let Some((assignment, assignments)) = turns else { return cell.save(progress).map(Saved::Whole) };
    let state = (wave as usize % assignments == assignment).then(|| cell.save(progress)).transpose()?;
    Ok(Saved::Shared { output_hashes: cell.output_hashes(), state })
}
