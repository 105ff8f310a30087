//! A job: some waves in a row for one cell.

use super::cell::Cell;
use super::deduplicator::{Answers, Deduplicator};
use super::extracts::{ScanShare, Scanner};
use super::frozen::Values;
use super::record::WaveRecord;
use super::saves::{Occasion, Save};
use super::shares;
use super::snapshots::{self, Signals};
use super::succession::{HeadStart, Retired};
use crate::context::job::{Manners, Task};
use crate::program::Program;
use crate::program::cell_state::StateSaver;
use crate::program::plan::CellId;
use crate::protocol::blob::Key;
use crate::protocol::carry::{Basis, StoredCell};
use crate::protocol::loans::LoanNews;
use crate::protocol::scan::Sought;
use crate::protocol::state::Found;
use crate::protocol::stream::Slice;
use crate::types::{Micros, Outlook, Progress, Wave};
use bytes::Bytes;
use std::sync::Arc;
use wavefront_graph::Unsaved;

pub struct CellRun {
    pub program: Arc<Program>,
    pub id: CellId,
    pub shards: usize,
    pub body: CellBody,
    pub first: Wave,
    /// For each wave, the share from the log, and the frames or else the blobs that the share names.
    pub waves: Vec<(Slice, Vec<Bytes>)>,
    pub is_patient: bool,
    pub outlook: Arc<Outlook>,
    pub is_background: bool,
    pub manners: Manners,
    pub brief_us: Option<Micros>,
    /// Whether a checkpoint is announced. A job without waves then encodes a slice of the state.
    pub saves_soon: bool,
    /// Whose values are wanted after the last wave.
    pub snapshots: Vec<Signals>,
    pub scans: Vec<(Scanner, Sought)>,
}

pub enum CellBody {
    Saved(Box<(StoredCell, Found, HeadStart)>),
    Reactors(Box<Cell>),
    Deduplicator(Box<Deduplicator>),
}

pub struct Ran {
    pub body: CellBody,
    /// The state that it began by reading, and what goes on from that.
    pub restored: Option<(Basis, StateSaver)>,
    /// The cell that it has taken over from.
    pub spent: Option<Box<Retired>>,
    pub records: Vec<WaveRecord>,
    /// The cell's state after each wave that asked for a checkpoint.
    pub states: Vec<(Wave, Save)>,
    /// Why a state is missing from those. It must not be saved without them, as it would then replay otherwise.
    pub unsaved: Unsaved,
    pub answers: Vec<(Wave, Key, Answers)>,
    pub loan_news: Vec<LoanNews>,
    pub snapshots: Vec<(Signals, Values)>,
    pub scanned: Vec<(Scanner, ScanShare)>,
}

impl Task for CellRun {
    type Outcome = Result<Ran, String>;

    const IS_A_RUNNERS: bool = true;

    fn is_patient(&self) -> bool {
        self.is_patient
    }

    fn outlook(&self) -> Option<Arc<Outlook>> {
        Some(self.outlook.clone())
    }

    fn is_background(&self) -> bool {
        self.is_background
    }

    fn manners(&self) -> Manners {
        self.manners
    }

    fn brief_us(&self) -> Option<Micros> {
        self.brief_us
    }

    fn run(self, progress: &Progress, work_ns: &mut u64) -> Result<Ran, String> {
        let Self { program, id, mut body, first, waves, .. } = self;
        let (mut restored, mut spent) = (None, None);
        if let CellBody::Saved(stored) = body {
            let (stored, found, mut head_start) = *stored;
            *work_ns += found.blobs.values().map(|blob| blob.len() as u64).sum::<u64>();
            body = match id.checked_sub(program.cells.len() as CellId) {
                None => {
                    let (cell, basis, saver) = head_start.start((&program, id), &stored, found)?;
                    (restored, spent) = (Some((basis, saver)), head_start.retired);
                    CellBody::Reactors(cell.into())
                }
                Some(shard) => {
                    let (basis, _) = restored.insert((stored.basis(&found)?, StateSaver::default()));
                    CellBody::Deduplicator(Deduplicator::restore(shard, self.shards, &basis.saved)?.into())
                }
            };
        }
        let records = Vec::with_capacity(waves.len());
        let mut ran = Ran {
            body,
            restored,
            spent,
            records,
            states: vec![],
            unsaved: vec![],
            answers: vec![],
            loan_news: vec![],
            snapshots: vec![],
            scanned: vec![],
        };
        for (wave, (share, frames)) in (first..).zip(&waves) {
            match &mut ran.body {
                CellBody::Reactors(cell) => {
                    ran.records.push(cell.step(wave, share, frames, progress, work_ns));
                    let occasion = match share.checkpoint {
                        true if self.saves_soon => Occasion::Announced,
                        true => Occasion::Sudden,
                        false if shares::asks_for_interim(&program, &share.bytes) => Occasion::Interim,
                        false => continue,
                    };
                    match cell.freeze(work_ns) {
                        Ok(changes) => ran.states.push((wave, Save::Frozen(changes, occasion))),
                        Err(unsaved) => ran.unsaved = unsaved,
                    }
                }
                CellBody::Deduplicator(deduplicator) => {
                    for order in shares::orders(&program, &share.bytes) {
                        if let shares::ShareOrder::HandOver(handover) = order {
                            ran.loan_news.extend(deduplicator.hand_over(&handover));
                        }
                    }
                    let mut admitted = vec![];
                    let answers =
                        deduplicator.step((wave, share.time, &program), frames, |_, entry| admitted.push(entry));
                    ran.loan_news.extend(deduplicator.traffic(share.time.time_ms));
                    *work_ns += frames.iter().map(|blob| blob.len() as u64).sum::<u64>();
                    let record = shares::deal_batches(&program, share.time, admitted);
                    shares::check_feeds(&program, &share.bytes, &record)?;
                    ran.records.push(record);
                    let blob_refs = shares::blob_refs(&program, &share.bytes);
                    ran.answers.extend(blob_refs.zip(answers).map(|(blob_ref, answers)| (wave, blob_ref.key, answers)));
                    ran.states.extend(share.checkpoint.then(|| (wave, Save::Whole(deduplicator.save()))));
                }
                CellBody::Saved(_) => unreachable!("it was restored above"),
            }
        }
        if let CellBody::Reactors(cell) = &mut ran.body {
            match self.saves_soon {
                true if waves.is_empty() && cell.has_slice() => cell.encode_slice(work_ns),
                true if !waves.is_empty() => cell.plan_slices(),
                _ => {}
            }
            ran.snapshots = snapshots::pack(cell, self.snapshots);
            ran.scanned = self.scans.iter().map(|(asker, sought)| (*asker, ScanShare::of(cell, sought))).collect();
        }
        Ok(ran)
    }
}
