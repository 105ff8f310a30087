//! Work that is too slow for the node's own thread, or that runs users' code.

use crate::cells::run::{Ran, Run};
use crate::checkpoint::Checkpoint;
use crate::history::study::{Stint, Studied};
use crate::leader::assembly::{Assemble, Assembled};
use crate::leader::ledger::Ledger;
use crate::leader::recode::{Recode, Recoded};
use crate::program::PackedProgram;
use crate::program::change::{Bridge, Prepare};
use crate::{Micros, Program, Wave};
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use wavefront_graph::{Kinds, SignalId};

/// What a job costs in the simulator before it does anything.
const OVERHEAD_NS: u64 = 5_000;

/// A wave that clients may have seen is given up only after this many times `reactor_timeout_ms`.
const PATIENCE: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

pub struct Job {
    id: JobId,
    /// Boxed, like the outcome, which keeps every input and output of the node small.
    task: Box<Task>,
    progress: Arc<Progress>,
}

pub struct Done {
    pub(crate) id: JobId,
    pub(crate) outcome: Box<Outcome>,
    work_ns: u64,
    /// How long [`Job::run`] took. The driver sets it.
    pub took_us: Micros,
}

/// Where a job is, for a watchdog on another thread.
pub struct Progress {
    pub(crate) reactor: AtomicU32,
    pub(crate) wave: AtomicU64,
}

pub(crate) enum Task {
    Run(Run),
    Assemble(Assemble),
    Study(Stint),
    Pack(Box<Checkpoint>, Ledger),
    Recode(Recode),
    Prepare(Box<Prepare>),
    Unpack(PackedProgram, Kinds),
    /// Packs a checkpoint for the next program, with this many ingest shards.
    Carry(Box<Checkpoint>, Ledger, Arc<Bridge>, usize),
}

pub(crate) enum Outcome {
    Ran(Result<Ran, String>),
    Assembled(Box<Assembled>),
    Studied(Studied),
    Packed(Box<Checkpoint>, Bytes),
    Prepared(Result<Arc<Bridge>, String>),
    /// With the program's epoch.
    Unpacked(u64, Result<Arc<Program>, String>),
    Carried(Result<(Box<Checkpoint>, Bytes), String>),
    Recoded(Recoded),
}

impl Job {
    pub(crate) fn new(id: JobId, task: Task) -> Self {
        Self { id, task: Box::new(task), progress: Arc::default() }
    }

    pub fn id(&self) -> JobId {
        self.id
    }

    /// Whether it is brief, runs no reactor, and holds up every write. Then it should not wait behind other jobs.
    pub fn is_urgent(&self) -> bool {
        matches!(*self.task, Task::Assemble(_))
    }

    /// How many times `reactor_timeout_ms` its reactors may take.
    pub fn patience(&self) -> u64 {
        if matches!(*self.task, Task::Run(Run { is_patient: true, .. }) | Task::Study(_)) { PATIENCE } else { 1 }
    }

    pub fn progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    pub fn run(self) -> Done {
        let mut work_ns = OVERHEAD_NS;
        let outcome = match *self.task {
            Task::Run(run) => Outcome::Ran(run.run(&self.progress, &mut work_ns)),
            Task::Assemble(assemble) => {
                work_ns += assemble.bytes() as u64;
                Outcome::Assembled(assemble.run())
            }
            Task::Study(stint) => Outcome::Studied(stint.run(&self.progress, &mut work_ns)),
            Task::Pack(mut checkpoint, ledger) => {
                let bytes = pack(&mut checkpoint, &ledger, &mut work_ns);
                Outcome::Packed(checkpoint, bytes)
            }
            Task::Prepare(prepare) => Outcome::Prepared(prepare.run(&self.progress, &mut work_ns)),
            Task::Unpack(packed, kinds) => Outcome::Unpacked(packed.epoch, packed.unpack(&kinds)),
            Task::Carry(mut checkpoint, mut ledger, bridge, shards) => {
                let cells = ledger
                    .absorb(&checkpoint.intakes)
                    .and_then(|()| bridge.carry(&checkpoint.cells, &self.progress, &mut work_ns));
                Outcome::Carried(cells.map(|cells| {
                    checkpoint.intakes = ledger.share_out(shards);
                    (checkpoint.cells, checkpoint.program, checkpoint.since) =
                        (cells, bridge.packed.clone(), checkpoint.wave);
                    let bytes = pack(&mut checkpoint, &ledger, &mut work_ns);
                    (checkpoint, bytes)
                }))
            }
            Task::Recode(recode) => Outcome::Recoded(recode.run()),
        };
        Done { id: self.id, outcome: Box::new(outcome), work_ns, took_us: 0 }
    }
}

fn pack(checkpoint: &mut Checkpoint, ledger: &Ledger, work_ns: &mut u64) -> Bytes {
    checkpoint.ledger = crate::encode(ledger).into();
    let bytes = crate::encode_onto(checkpoint, Vec::with_capacity(checkpoint.bytes() + 4096));
    *work_ns += bytes.len() as u64;
    bytes.into()
}

impl Done {
    pub fn id(&self) -> JobId {
        self.id
    }

    /// An estimate of the job's cost that depends on nothing but the job.
    pub fn work_ns(&self) -> u64 {
        self.work_ns
    }
}

impl Default for Progress {
    fn default() -> Self {
        Self { reactor: AtomicU32::new(u32::MAX), wave: AtomicU64::new(0) }
    }
}

impl Progress {
    /// Runs an author's code for this signal where the watchdog sees it.
    pub(crate) fn watch<T>(&self, signal: SignalId, work: impl FnOnce() -> T) -> T {
        self.reactor.store(signal.0, Relaxed);
        let outcome = work();
        self.reactor.store(u32::MAX, Relaxed);
        outcome
    }

    /// The reactor whose code runs at this moment, and in which wave.
    pub fn running(&self) -> Option<(SignalId, Wave)> {
        let reactor = self.reactor.load(Relaxed);
        (reactor != u32::MAX).then(|| (SignalId(reactor), self.wave.load(Relaxed)))
    }
}
