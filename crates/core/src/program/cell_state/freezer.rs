//! The part of a save for which a cell must stand still: encoding the signals that have changed.
//!
//! Once a checkpoint is announced, the cell encodes them ahead, a slice at a time between waves. The marked wave is left with
//! those that have changed again. Each signal's last encoding counts, so the slices show in no saved byte.

use std::ops::Range;
use wavefront_graph::{Chunk, Engine, SignalId, SignalState, Unsaved, Value, append};

/// As parts of the size at which tables cut their chunks: the bytes of a slice, and the signals that are worth none.
const SLICE_PART: usize = 4;
const FEW_PART: usize = 1024;
/// A slice is looked at after this many signals.
const STEP_SIGNALS: usize = 8;
/// For one checkpoint, it encodes ahead no more than this many times the signals that the cell holds.
const REPEATS_MAX: usize = 3;
const WORK_NS_PER_SIGNAL: u64 = 500;

/// The encoded states of the signals that have changed between two saves.
#[derive(Default)]
pub struct ChangedStates(Vec<FrozenBatch>);

#[derive(Default)]
struct FrozenBatch {
    bytes: Vec<u8>,
    entries: Vec<FrozenEntry>,
}

struct FrozenEntry {
    signal: SignalId,
    place: Range<usize>,
    size: usize,
    chunks: Box<[Chunk]>,
}

#[derive(Clone, Copy)]
pub(super) struct Encoded<'a> {
    pub signal: SignalId,
    /// A [`SignalState`].
    pub bytes: &'a [u8],
    /// See [`SignalState::bytes`].
    pub size: usize,
    pub chunks: &'a [Chunk],
}

impl FrozenBatch {
    fn push(&mut self, signal: SignalId, state: SignalState<&Value, &[u8]>) {
        let (start, size) = (self.bytes.len(), state.bytes());
        append(&mut self.bytes, &state).expect("values and bytes encode");
        self.entries.push(FrozenEntry { signal, place: start..self.bytes.len(), size, chunks: state.chunks.into() });
    }

    fn work_ns(&self) -> u64 {
        WORK_NS_PER_SIGNAL * self.entries.len() as u64 + self.bytes.len() as u64
    }
}

impl ChangedStates {
    pub(super) fn copy_of(states: &[Encoded]) -> Self {
        let mut batch = FrozenBatch::default();
        for &Encoded { signal, bytes, size, chunks } in states {
            let place = batch.bytes.len()..batch.bytes.len() + bytes.len();
            batch.bytes.extend_from_slice(bytes);
            batch.entries.push(FrozenEntry { signal, place, size, chunks: chunks.into() });
        }
        Self(vec![batch])
    }

    pub(super) fn then(mut self, later: Self) -> Self {
        self.0.extend(later.0);
        self
    }

    /// The last state of each signal, rising.
    pub(super) fn latest(&self) -> Vec<Encoded<'_>> {
        let mut all = Vec::new();
        for FrozenBatch { bytes, entries } in self.0.iter().rev() {
            all.extend(entries.iter().map(|FrozenEntry { signal, place, size, chunks }| Encoded {
                signal: *signal,
                bytes: &bytes[place.clone()],
                size: *size,
                chunks,
            }));
        }
        all.sort_by_key(|state| state.signal);
        all.dedup_by_key(|state| state.signal);
        all
    }

    /// An estimate of what encoding them took.
    pub fn work_ns(&self) -> u64 {
        self.0.iter().map(FrozenBatch::work_ns).sum()
    }
}

/// It is always given the same engine, and nothing else asks that what has changed.
#[derive(Default)]
pub struct Freezer {
    ahead: ChangedStates,
    signals_ahead: usize,
    pass: FreezerPass,
    /// So many changed signals are not worth a pass, since the next waves would change most of them again.
    floor: usize,
}

/// One round of the changed signals, with how many there were at its start.
#[derive(Default)]
enum FreezerPass {
    #[default]
    None,
    Running {
        next: u32,
        changed: usize,
    },
    /// The next wave shows what it has gained.
    Ended {
        changed: usize,
    },
}

impl Freezer {
    /// Follows each stretch of waves while a checkpoint is announced.
    pub fn review(&mut self, engine: &Engine) {
        let (changed, held) = engine.unsaved_count();
        match self.pass {
            FreezerPass::Running { .. } => return,
            FreezerPass::Ended { changed: before } if 3 * changed > 2 * before => self.floor = 2 * changed,
            _ => {}
        }
        let few = engine.graph().kinds().chunk_bytes() / FEW_PART;
        let is_worthwhile = changed > self.floor + few && self.signals_ahead + changed <= REPEATS_MAX * held;
        self.pass = if is_worthwhile { FreezerPass::Running { next: 0, changed } } else { FreezerPass::None };
    }

    pub fn has_slice(&self) -> bool {
        matches!(self.pass, FreezerPass::Running { .. })
    }

    pub fn encode_slice(&mut self, engine: &mut Engine, work_ns: &mut u64) {
        let (mut batch, bytes_max) = (FrozenBatch::default(), engine.graph().kinds().chunk_bytes() / SLICE_PART);
        while let FreezerPass::Running { next, changed } = self.pass
            && batch.bytes.len() < bytes_max
        {
            let next = engine.save_ahead(next, STEP_SIGNALS, |signal, state| batch.push(signal, state));
            self.pass = next.map_or(FreezerPass::Ended { changed }, |next| FreezerPass::Running { next, changed });
        }
        *work_ns += batch.work_ns();
        self.signals_ahead += batch.entries.len();
        self.ahead.0.push(batch);
    }

    /// After an error, the next call gives this one's changes too.
    pub fn freeze(&mut self, engine: &mut Engine, work_ns: &mut u64) -> Result<ChangedStates, Unsaved> {
        let mut batch = FrozenBatch::default();
        let unsaved = engine.save_changed(|signal, state| batch.push(signal, state));
        *work_ns += batch.work_ns();
        if !unsaved.is_empty() {
            return Err(unsaved);
        }
        Ok(std::mem::take(self).ahead.then(ChangedStates(vec![batch])))
    }
}
