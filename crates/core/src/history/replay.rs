//! Works through old waves on a node, in short jobs that give way to live cells.

use super::aside::Lister;
use super::evaluator::Bench;
use super::explain::Explainer;
use super::export::Pager;
use super::frames::FrameReplay;
use super::loading::{LoadFailure, StateLoad};
use super::log_reader::{Haul, LogReader, blobs_of};
use super::passes::Passes;
use super::playback::Playback;
use super::seek::ProbedBlock;
use super::series::Tabulator;
use crate::context::Context;
use crate::context::blob_cache::Lost;
use crate::context::job::{JobId, Task};
use crate::context::pages::Home;
use crate::protocol::Frame;
use crate::protocol::blob::Key;
use crate::protocol::block::Block;
use crate::protocol::cursor::Cursor;
use crate::protocol::findings::{Explanation, Page, Scanned, SetAsideReport};
use crate::protocol::quarantine::Quarantine;
use crate::protocol::view::ClusterState;
use crate::types::timeout::{BEHIND, OPERATION_US};
use crate::types::{Invariant, Micros, Progress, Refusal, Wave, holds};

const REPLAY_STEP_NS: u64 = 1_000_000;

pub struct Replay {
    pub log_reader: LogReader,
    /// The subject, or the job that has it.
    subject: Result<Box<ReplaySubject>, JobId>,
    /// How many quarantines had withheld waves when it began to run.
    withheld: Option<usize>,
    /// Of the states that its playback waits for.
    load: Option<StateLoad>,
    after: Wave,
    /// It has failed because its states are.
    pub is_too_large: bool,
    /// When it first and last asked for a checkpoint to compare with.
    asked_us: Option<(Micros, Micros)>,
}

pub enum ReplaySubject {
    Frames(FrameReplay),
    Passes(Box<Passes>),
    Explain(Explainer),
    /// Looks at one block.
    Probe,
    SetAside(Lister),
    Series(Tabulator),
    Export(Box<Pager>),
    /// Its job met blocks whose blobs must be fetched first.
    Waiting(Box<ReplaySubject>, Vec<Block>),
}

/// What a job has found.
pub enum Yield {
    Nothing,
    Frames(Vec<Frame>),
    Explanation(Explanation),
    Probed(ProbedBlock),
    SetAside(SetAsideReport),
    Series(Scanned),
    Page(Page),
}

/// One job of a replay.
pub struct ReplayStep {
    subject: Box<ReplaySubject>,
    haul: Option<Haul>,
    quarantines: Vec<Quarantine>,
}

pub type Replayed = Result<(Box<ReplaySubject>, Yield), Refusal>;

impl Replay {
    /// Reads the waves in `after + 1..=last`.
    pub fn new(subject: ReplaySubject, after: Wave, last: Wave) -> Self {
        let log_reader = LogReader::new(after, last);
        Self {
            log_reader,
            subject: Ok(Box::new(subject)),
            withheld: None,
            load: None,
            after,
            is_too_large: false,
            asked_us: None,
        }
    }

    pub fn job(&self) -> Option<JobId> {
        self.subject.as_ref().err().copied()
    }

    pub fn waits_for_memory(&self) -> bool {
        self.load.as_ref().is_some_and(StateLoad::is_waiting)
    }

    /// Nobody needs its results yet, so the time that it has waited for memory does not count.
    pub fn excuse_wait(&mut self, cx: &Context) {
        self.load.iter_mut().for_each(|load| load.excuse_wait(cx));
    }

    /// Whether it has come to an end of its own.
    pub fn is_done(&self) -> bool {
        matches!(self.subject.as_deref(), Ok(ReplaySubject::Passes(passes)) if passes.is_done())
    }

    /// Gives a wave now and then while what it has found there waits for a checkpoint that has yet to be taken.
    pub fn wants_checkpoint(&mut self, cx: &Context, cluster_state: &ClusterState) -> Result<Option<Wave>, Refusal> {
        let awaited = match self.subject.as_deref() {
            Ok(ReplaySubject::Frames(frames)) => frames.doubts.awaited(),
            Ok(ReplaySubject::Explain(explainer)) => explainer.doubts.awaited(),
            _ => None,
        };
        let is_due = self.asked_us.is_none_or(|(_, last_us)| cx.is_past(last_us, BEHIND));
        let Some(wave) = awaited.filter(|&wave| is_due && wave > cluster_state.marks.checkpoint) else {
            return Ok(None);
        };
        let first_us = self.asked_us.map_or(cx.mono_us(), |(first_us, _)| first_us);
        if cx.since(first_us) > OPERATION_US {
            return Err(Refusal::Unavailable(format!("no checkpoint has come in a minute to confirm wave {wave}")));
        }
        self.asked_us = Some((first_us, cx.mono_us()));
        Ok(Some(wave))
    }

    pub fn invariant(&self) -> Invariant {
        holds!(!matches!(self.subject.as_deref(), Ok(ReplaySubject::Waiting(..))));
        if let Ok(ReplaySubject::Frames(FrameReplay { playback, .. })) = self.subject.as_deref() {
            playback.invariant(self.log_reader.handed_out())?;
        }
        self.log_reader.invariant()
    }

    pub fn resume(&mut self, mut subject: Box<ReplaySubject>) {
        if let ReplaySubject::Passes(passes) = &mut *subject
            && passes.begin_next_pass()
        {
            self.log_reader = LogReader::new(self.after, Wave::MAX);
        }
        self.subject = Ok(match *subject {
            ReplaySubject::Waiting(subject, blocks) => {
                self.log_reader.refill(blocks);
                subject
            }
            _ => subject,
        });
    }

    pub fn flush(&mut self, cx: &mut Context, cluster_state: &ClusterState) -> Result<(), Refusal> {
        let (false, Ok(subject)) = (self.is_done(), &mut self.subject) else { return Ok(()) };
        // Any node can run one cell, and without keys a reader cannot ask for less.
        let may_refuse = cluster_state.program.graph().has_keys() && !matches!(**subject, ReplaySubject::Passes(_));
        let withheld = cluster_state.view.quarantines.iter().filter(|quarantine| quarantine.is_withheld()).count();
        if *self.withheld.get_or_insert(withheld) != withheld {
            return Err(Refusal::Unavailable(
                "a reactor was quarantined in waves that may have been run already".into(),
            ));
        }
        if let ReplaySubject::Export(pager) = &mut **subject {
            let Cursor { first, last, after, checkpoint, .. } = pager.cursor;
            // An archive has the quarantines, and this node has all of them once it knows of the last checkpoint.
            if (after == first.wave && last.wave > cluster_state.marks.checkpoint)
                || !pager.poll(cx).map_err(|(key, lost)| refusal(cx, cluster_state, checkpoint, key, lost))?
            {
                return Ok(());
            }
        }
        if let Some(playback) = subject.playback() {
            if let Some((states, found)) = playback.take_awaited() {
                let home = Home { states, wave: self.after, owner: None };
                self.load = Some(StateLoad::new(cx, playback, (home, found), may_refuse));
            }
            if let Some(load) = &mut self.load {
                match load.poll(cx, playback) {
                    Ok(Some(found)) => playback.supply(found),
                    // As for the log's blobs: an expired one that nobody has is not on its way either.
                    Ok(None) if self.after < cluster_state.marks.history && load.is_in_doubt(cx) => {
                        return Err(Refusal::HistoryGone { oldest: cluster_state.marks.history });
                    }
                    Ok(None) => return Ok(()),
                    Err(LoadFailure::Lost(key, lost)) => return Err(refusal(cx, cluster_state, self.after, key, lost)),
                    Err(LoadFailure::Crowded) => return Err(Refusal::TooManyReaders),
                    Err(LoadFailure::TooLarge(refusal)) => {
                        self.is_too_large = true;
                        return Err(refusal);
                    }
                }
                self.load = None;
            }
        }
        let is_hungry = match &mut **subject {
            ReplaySubject::Export(pager) => pager.is_hungry(),
            ReplaySubject::Series(tabulator) => tabulator.is_hungry(),
            other => other.playback().is_none_or(|playback| playback.is_hungry()),
        };
        let haul = if is_hungry { self.log_reader.poll(cx, cluster_state)? } else { None };
        if (haul.is_some() || !is_hungry)
            && let Ok(subject) = std::mem::replace(&mut self.subject, Err(JobId(0)))
        {
            self.subject =
                Err(cx.work(ReplayStep { subject, haul, quarantines: cluster_state.view.quarantines.clone() }));
        }
        Ok(())
    }
}

/// For a replay from this checkpoint, whose fetch has failed.
fn refusal(cx: &mut Context, cluster_state: &ClusterState, after: Wave, awaited: Option<Key>, lost: Lost) -> Refusal {
    if after < cluster_state.marks.history {
        return Refusal::HistoryGone { oldest: cluster_state.marks.history };
    }
    // Only the leader gives history up.
    cx.lost_wave = cx.lost_wave.max(awaited.filter(|_| lost.for_good).map_or(0, |key| key.until));
    Refusal::Unavailable(format!("too few nodes that hold wave {after} answered"))
}

impl ReplaySubject {
    pub fn playback(&mut self) -> Option<&mut Playback> {
        match self {
            Self::Frames(FrameReplay { playback, .. })
            | Self::Explain(Explainer { playback, .. })
            | Self::Series(Tabulator { playback, .. })
            | Self::SetAside(Lister { playback, .. }) => Some(playback),
            Self::Passes(passes) => Some(&mut passes.playback),
            Self::Probe | Self::Export(_) | Self::Waiting(..) => None,
        }
    }
}

impl Task for ReplayStep {
    type Outcome = Replayed;

    const IS_BACKGROUND: bool = true;

    fn is_patient(&self) -> bool {
        true
    }

    fn run(mut self, progress: &Progress, work_ns: &mut u64) -> Replayed {
        let mut blocks = self.haul.map_or(Ok(vec![]), Haul::blocks).map_err(Refusal::Unavailable)?;
        if let (ReplaySubject::Probe, Some(block)) = (&*self.subject, blocks.first()) {
            return Ok((self.subject, Yield::Probed(ProbedBlock::of(block))));
        }
        if let ReplaySubject::Export(pager) = &*self.subject {
            pager.strip(&mut blocks);
        }
        if blocks.iter().any(|block| block.blobs.contents.len() < blobs_of(block).count()) {
            return Ok((Box::new(ReplaySubject::Waiting(self.subject, blocks)), Yield::Nothing));
        }
        let mut bench = Bench { budget_ns: REPLAY_STEP_NS, ..Bench::unlimited(&self.quarantines, progress) };
        let found = match &mut *self.subject {
            ReplaySubject::Frames(replay) => Ok(Yield::Frames(replay.run(blocks, &mut bench)?)),
            ReplaySubject::Passes(passes) => Ok(Yield::Frames(passes.run(blocks, &mut bench)?)),
            ReplaySubject::Explain(explainer) => {
                Ok(explainer.run(blocks, &mut bench)?.map_or(Yield::Nothing, Yield::Explanation))
            }
            ReplaySubject::SetAside(lister) => {
                lister.run(blocks, &mut bench).map(|found| found.map_or(Yield::Nothing, Yield::SetAside))
            }
            ReplaySubject::Series(tabulator) => {
                tabulator.run(blocks, &mut bench).map(|found| found.map_or(Yield::Nothing, Yield::Series))
            }
            ReplaySubject::Probe | ReplaySubject::Waiting(..) => Ok(Yield::Nothing),
            ReplaySubject::Export(pager) => {
                pager.run(blocks, &self.quarantines).map(|page| page.map_or(Yield::Nothing, Yield::Page))
            }
        };
        *work_ns += bench.work_ns;
        if let Some(playback) = self.subject.playback() {
            playback.spared.append(&mut bench.spared);
        }
        Ok((self.subject, found.map_err(Refusal::Invalid)?))
    }
}
