//! What one part keeps of its keys' reactors.

use super::rises::Rises;
use crate::engine::keyed::KeyedWave;
use crate::engine::plain::pieces;
use crate::engine::runner::Runner;
use crate::limits::KEY_STATE_BYTES_MAX;
use crate::model::graph::Setup;
use crate::storage::chunk::unscoped;
use crate::types::piece::Piece;
use crate::types::time::{AFTER_OUTAGE, BY_CLOCKS};
use crate::{Aside, Change, Error, Result, SetAside, Table, Value, WaveTime};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Tells this state from that of any other operator.
const MARK: [u8; 8] = *b"per key\0";

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyStates {
    mark: [u8; 8],
    /// That of its last run.
    pub(super) wiring: u32,
    pub(super) rows: Table<u64, KeyState>,
    /// Each wake-up with its key.
    wakes: Table<(u64, u64), ()>,
    pub(super) blank: Blank,
    pub(super) aside: SetAside,
    #[serde(skip_serializing_if = "Rises::is_empty", deserialize_with = "crate::types::append::take_if_any")]
    pub(super) rises: Rises,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KeyState {
    /// What its [`Runner`] has saved, with any chunks inside.
    pub state: Bytes,
    /// See [`pieces::untold_growth`].
    pub known_growth: Vec<Piece>,
    pub heard: Vec<LastHeard>,
}

/// The last update of a keyed reactor whose age the reactor watches.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct LastHeard {
    pub name_hash: u64,
    pub time_ms: u64,
    pub value: Value,
}

/// The reactor of a key that has not come yet.
#[derive(Serialize, Deserialize)]
pub(super) struct Blank {
    pub row: KeyState,
    pub value: Value,
    pub wake_ms: Option<u64>,
    /// The dated amounts that it has passed on. A new key tells them first, since it may take them back later.
    pub owed: Vec<Piece>,
}

impl Default for KeyStates {
    fn default() -> Self {
        let (wiring, rows, wakes, aside, rises) = Default::default();
        let blank = Blank { row: KeyState::default(), value: Value::Int(0), wake_ms: None, owed: Vec::new() };
        Self { mark: MARK, wiring, rows, wakes, blank, aside, rises }
    }
}

impl KeyStates {
    /// Reads what a reactor of another kind has saved.
    pub(super) fn of_any_kind(state: &[u8]) -> Result<Self> {
        match state.starts_with(&MARK) {
            true => Ok(postcard::from_bytes(state)?),
            false => Err(Error::new("with `per`, its former kind keeps no state that a migration could take")),
        }
    }

    pub(super) fn take_due(&mut self, time: WaveTime) -> Vec<u64> {
        let ranges = time.due().into_iter().filter(|due| !self.wakes.is_empty() && !due.is_empty());
        let due = Vec::from_iter(ranges.flat_map(|due| self.wakes.range((*due.start(), 0)..=(*due.end(), u64::MAX))));
        due.iter().for_each(|&(wake, ())| _ = self.wakes.remove(wake));
        due.into_iter().map(|((_, key), ())| key).collect()
    }

    pub(super) fn move_wake(&mut self, key: u64, [old_ms, new_ms]: [Option<u64>; 2]) {
        old_ms.filter(|_| old_ms != new_ms).map(|old_ms| self.wakes.remove((old_ms, key)));
        // It may have asked again for the one that was due.
        new_ms.filter(|&new_ms| self.wakes.get((new_ms, key)).is_none()).map(|it| self.wakes.insert((it, key), ()));
    }

    /// The first of each sort.
    pub(super) fn first_wakes(&self) -> impl Iterator<Item = u64> {
        let firsts = [0, BY_CLOCKS, AFTER_OUTAGE].into_iter().filter_map(|from| self.wakes.at_or_after((from, 0)));
        let mut firsts = Vec::from_iter(firsts.map(|((wake_ms, _), ())| wake_ms).chain(self.blank.wake_ms));
        firsts.sort_unstable();
        firsts.dedup();
        firsts.into_iter()
    }

    /// Adds what a key's reactor has set aside in one run.
    pub(super) fn list(&mut self, key: u64, SetAside { count, readings }: SetAside) {
        self.aside.count += count.saturating_sub(readings.len() as u64);
        readings.into_iter().for_each(|aside| self.aside.push(Aside { key, ..aside }, SetAside::LISTED_MAX));
    }
}

impl KeyState {
    /// Fails with the cause if the state cannot be kept.
    pub fn store(&mut self, runner: &Runner, setup: &Setup) -> Result<(), Arc<str>> {
        let mut state = Vec::with_capacity(self.state.len() + 16);
        unscoped(|| runner.save(setup, &mut state))?;
        if state.len() > KEY_STATE_BYTES_MAX {
            return Err(format!("its state for this key has grown past {KEY_STATE_BYTES_MAX} bytes").into());
        }
        if self.state != state {
            self.state = state.into();
        }
        Ok(())
    }
}

impl Blank {
    pub fn owe(&mut self, passed: &[Change<Value>], wave: KeyedWave) {
        let (arrival, retain_ms) = (wave.facts.arrival(), wave.graph().retain_ms(wave.facts.reactor()));
        let is_number = |change: &&Change<Value>| {
            change.old.iter().chain(&change.new).all(|value| matches!(value, Value::Int(_) | Value::Float(_)))
        };
        let dated = passed.iter().filter(|change| change.at_ms.is_some()).filter(is_number);
        let count = self.owed.len();
        self.owed.extend(dated.flat_map(|change| pieces::of_change(change, arrival)));
        if self.owed.len() > count {
            let horizon_ms = arrival.clock_ms().saturating_sub(retain_ms.unwrap_or(u64::MAX));
            self.owed.retain(|piece| piece.until_ms > horizon_ms);
            self.owed = pieces::condense(std::mem::take(&mut self.owed), true);
        }
    }
}
