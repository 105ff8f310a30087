//! What a kind implements to run by key.

use super::metering::Deferring;
use super::{Amounts, KeyMap, KeyedWave, Ledger, PartView, SlotPlan};
use crate::engine::rows::Asked;
use crate::types::append::append;
use crate::types::time::BY_CLOCKS;
use crate::{Change, Error, Graph, Result, Rise, SeriesRow, SetAside, SignalId, Value};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::any::Any;
use std::sync::Arc;

/// The reactor for which operators are made.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    pub(crate) graph: &'a Arc<Graph>,
    pub(crate) id: SignalId,
}

/// Runs one keyed reactor in one engine. Nothing in it is saved, so between waves it may hold only caches.
pub(crate) trait Operator: Send + 'static {
    /// Of one part.
    type State: Default + Serialize + DeserializeOwned + Send + 'static;

    /// Opens every wave, and tells which parts must run beside those whose keyed inputs have news or that are to wake.
    /// All run in their first wave, and in the first of an edit.
    fn begin(&mut self, wave: KeyedWave) -> Reach {
        if wave.has_plain_news() { Reach::All } else { Reach::None }
    }

    /// Of an operator that is [`Slotted`](super::Slotted), if that plan suits this reactor.
    fn slot_plan(&self, _: &Graph, _: SignalId) -> Option<SlotPlan> {
        None
    }

    /// Fetches the rows that a part's run is about to need, also those of the values that it will set.
    fn prefetch(&self, _: &Self::State, _: PartView, _shown: &KeyMap<Value>) {}

    fn run(&mut self, state: &mut Self::State, part: PartView, out: &mut Output);

    /// Of a key that its run in an edit's wave has changed: whether that has another cause too.
    fn has_moved(&self, part: PartView, key: u64) -> bool {
        part.wave.graph().inputs(part.wave.facts.reactor()).iter().any(|&input| part.has_input_moved(input, key))
    }

    /// Ends a wave in which some part has run. The partial side of a gathering kind gives what it tells the final one.
    fn finish(&mut self, _: KeyedWave) -> Option<Bytes> {
        None
    }

    /// Refuses a part's state that it has read, but cannot go on with.
    fn check(&self, _: &Self::State) -> Result<()> {
        Ok(())
    }

    /// Whether earlier rules have saved it, and the part must run in the next wave to bring it up to date.
    fn is_outdated(&self, _: &Self::State) -> bool {
        false
    }

    /// Reads a part's state that a kind with another hash has saved.
    fn migrate(&self, _kind_hash: u32, _state: &[u8]) -> Result<Self::State> {
        Err(Error::new("it is that of another kind"))
    }

    /// Of a kind that closes periods: the current statement of each of a key's periods.
    fn statements(&self, _: &Self::State, _key: u64, _: Asked, _name: &str) -> Vec<SeriesRow> {
        Vec::new()
    }

    fn set_aside(_: &Self::State) -> Option<&SetAside> {
        None
    }

    /// Of an alarm's key that is on, or whose delay is running.
    fn rise(_: &Self::State, _key: u64) -> Option<Box<Rise>> {
        None
    }
}

pub(crate) enum Reach {
    None,
    Parts(Vec<u32>),
    All,
}

/// What one part makes in a wave.
pub(crate) struct Output<'a> {
    /// The part's values before this wave. The ints of a [`Slotted`](super::Slotted) operator may be older.
    pub shown: &'a KeyMap<Value>,
    /// And its ledger, if it has one.
    pub ledger: Option<&'a Ledger>,
    pub amounts: &'a mut Amounts,
    pub deferring: Deferring<'a>,
    /// What a user's kind passes on.
    pub changes: &'a mut Vec<Change<Value>>,
    pub(super) values: &'a mut Vec<(u64, Option<Value>)>,
    pub(super) wakes: &'a mut Vec<u64>,
}

impl Output<'_> {
    /// The last value that a key is given in a wave stands. `None` removes the key.
    #[inline]
    pub fn set(&mut self, key: u64, value: impl Into<Option<Value>>) {
        self.values.push((key, value.into()));
    }

    /// Runs the part again at this wake-up, which is as a [`Runner`](crate::engine::runner::Runner) has it. Each run names them anew.
    pub fn wake_at(&mut self, wake_ms: u64) {
        self.wakes.push(wake_ms);
    }

    pub fn wake_at_clock(&mut self, clock_ms: u64) {
        self.wake_at(BY_CLOCKS.saturating_add(clock_ms));
    }
}

/// The operators of one reactor.
#[derive(Default)]
pub struct Operators {
    /// For the parts of its own space.
    pub(super) own: Option<Box<dyn AnyOperator>>,
    /// For the parts of the space that it gathers over.
    pub(super) partial: Option<Box<dyn AnyOperator>>,
}

impl Operators {
    pub(crate) fn of(own: impl Operator) -> Self {
        Self { own: Some(Box::new(own)), partial: None }
    }

    #[must_use]
    pub(crate) fn with_partial(self, partial: impl Operator) -> Self {
        Self { partial: Some(Box::new(partial)), ..self }
    }
}

pub(super) type AnyState = Box<dyn Any + Send>;

/// An [`Operator`] with its type erased.
pub(super) trait AnyOperator: Any + Send {
    fn slot_plan(&self, graph: &Graph, id: SignalId) -> Option<SlotPlan>;
    fn begin(&mut self, wave: KeyedWave) -> Reach;
    fn prefetch(&self, state: &AnyState, part: PartView, shown: &KeyMap<Value>);
    fn run(&mut self, state: &mut AnyState, part: PartView, out: &mut Output);
    fn has_moved(&self, part: PartView, key: u64) -> bool;
    fn finish(&mut self, wave: KeyedWave) -> Option<Bytes>;
    fn statements(&self, state: &AnyState, key: u64, asked: Asked, name: &str) -> Vec<SeriesRow>;
    fn create(&self) -> AnyState;
    fn is_outdated(&self, state: &AnyState) -> bool;
    fn restore(&self, other_kind: Option<u32>, state: &[u8]) -> Result<AnyState>;
    fn save(&self, state: &AnyState, out: &mut Vec<u8>);
    fn set_aside<'a>(&self, state: &'a AnyState) -> Option<&'a SetAside>;
    fn rise(&self, state: &AnyState, key: u64) -> Option<Box<Rise>>;
}

const OWN: &str = "an operator gets only its own states";

impl<O: Operator> AnyOperator for O {
    fn slot_plan(&self, graph: &Graph, id: SignalId) -> Option<SlotPlan> {
        Operator::slot_plan(self, graph, id)
    }

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        Operator::begin(self, wave)
    }

    fn prefetch(&self, state: &AnyState, part: PartView, shown: &KeyMap<Value>) {
        Operator::prefetch(self, state.downcast_ref().expect(OWN), part, shown);
    }

    fn run(&mut self, state: &mut AnyState, part: PartView, out: &mut Output) {
        Operator::run(self, state.downcast_mut().expect(OWN), part, out);
    }

    fn has_moved(&self, part: PartView, key: u64) -> bool {
        Operator::has_moved(self, part, key)
    }

    fn finish(&mut self, wave: KeyedWave) -> Option<Bytes> {
        Operator::finish(self, wave)
    }

    fn statements(&self, state: &AnyState, key: u64, asked: Asked, name: &str) -> Vec<SeriesRow> {
        Operator::statements(self, state.downcast_ref().expect(OWN), key, asked, name)
    }

    fn create(&self) -> AnyState {
        Box::new(O::State::default())
    }

    fn is_outdated(&self, state: &AnyState) -> bool {
        Operator::is_outdated(self, state.downcast_ref().expect(OWN))
    }

    fn restore(&self, other_kind: Option<u32>, state: &[u8]) -> Result<AnyState> {
        let state = match other_kind {
            Some(kind_hash) => self.migrate(kind_hash, state)?,
            None => postcard::from_bytes::<O::State>(state)?,
        };
        self.check(&state)?;
        Ok(Box::new(state))
    }

    fn save(&self, state: &AnyState, out: &mut Vec<u8>) {
        append(out, state.downcast_ref::<O::State>().expect(OWN)).expect("an operator's state encodes");
    }

    fn set_aside<'a>(&self, state: &'a AnyState) -> Option<&'a SetAside> {
        O::set_aside(state.downcast_ref().expect(OWN))
    }

    fn rise(&self, state: &AnyState, key: u64) -> Option<Box<Rise>> {
        O::rise(state.downcast_ref().expect(OWN), key)
    }
}
