//! Evaluates a part of a graph, wave by wave, by the rules that the graph has.

mod amends;
mod amounts;
mod blueprint;
mod circuit;
mod facts;
mod faults;
mod gather;
mod ids;
mod jumps;
mod keyed;
mod lapses;
mod layout;
mod marks;
mod misplaced;
mod numerators;
mod passing;
pub(crate) mod pieces;
mod quarters;
mod recall;
mod rows;
mod save;
mod start;
pub(crate) mod taps;
mod write;

pub(crate) use crate::model::outputs::{Alarm, AlarmRun};
pub(crate) use crate::model::outputs::{Outputs, Rise};
pub(crate) use crate::model::state::Borrowed;
pub(crate) use crate::model::state::{SignalState, Unsaved};
pub(crate) use amends::Amends;
pub(crate) use amounts::{Supplies, deeper, widen};
pub use blueprint::{Blueprint, Forerunner};
pub(crate) use facts::{Facts, Holdings, SignalFacts};
pub(crate) use gather::{Gatherer, Intake};
pub(crate) use layout::{Edge, Edges, wiring_hash};
pub(crate) use marks::Marks;
pub use passing::Passed;
pub(crate) use save::{only_record, put_facts, split_facts};
pub(crate) use start::{Saved, evaluate_unsaved_imports, refusal, source_rules};

use crate::Stoppage;
use crate::engine::keyed::{KeyDelta, KeyMap, KeyedCircuit, Run};
use crate::engine::live::SlotNames;
use crate::engine::runner::Runner;
use crate::past::seam;
use crate::types::guard::{name_subject, on_signal};
use crate::types::time::{AFTER_OUTAGE, BY_CLOCKS};
use crate::{
    Chunk, Fact, FrozenKeys, Graph, GraphError, SavedState, Sender, SetAside, SignalId, Table, Update, Value, WaveTime,
    scoped,
};
use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Where one engine holds a signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub(crate) u32);

/// Holds the signals that it owns and those that its reactors read.
///
/// For each wave, call [`begin`](Self::begin), then [`write`](Self::write) and [`import`](Self::import) any number of
/// times, and then [`run`](Self::run). Call [`save`](Self::save) only between waves.
pub struct Engine(pub(crate) ByRules);

pub(crate) enum ByRules {
    Present(Box<circuit::Circuit>),
    Past(Box<seam::OldEngine>),
}

macro_rules! either {
    ($by_rules:expr, $($call:tt)+) => {
        match $by_rules {
            ByRules::Present(engine) => engine.$($call)+,
            ByRules::Past(engine) => engine.$($call)+,
        }
    };
}

impl Engine {
    /// Holds the `owned` signals and all that they [use](Graph::uses).
    ///
    /// Without a saved state, a source starts from `initial` and a reactor is evaluated once with no updates. States may
    /// come from an older graph: a reactor whose inputs or params differ keeps its state and runs in the next wave. A
    /// state of another kind is migrated or refused.
    pub fn new(
        graph: Arc<Graph>,
        owned: &[SignalId],
        saved: &mut dyn FnMut(SignalId) -> Option<SignalState>,
    ) -> Result<Self, GraphError> {
        Blueprint::new(graph, owned)?.start(saved, None)
    }

    pub fn graph(&self) -> &Arc<Graph> {
        either!(&self.0, graph())
    }

    #[inline]
    pub fn slot(&self, id: SignalId) -> Option<Slot> {
        either!(&self.0, slot(id))
    }

    /// Opens a wave, and lets in the held readings whose time has come.
    pub fn begin(&mut self, wave: u64, time: impl Into<WaveTime>) {
        crate::IntSum::go_by(self.graph().rule_set());
        either!(&mut self.0, begin(wave, time))
    }

    /// Adds an update to the open wave. The slot is a source's, and the value has passed [`Graph::admit`].
    #[inline(always)]
    pub fn write(&mut self, slot: Slot, key: u64, value: Value, at_ms: Option<u64>, revision: u64) {
        either!(&mut self.0, write(slot, key, value, at_ms, revision))
    }

    /// [`write`](Self::write) without a [`Value`], whose trip through memory would stall each cache miss on the last.
    #[inline(always)]
    pub fn write_int(&mut self, slot: Slot, key: u64, int: i64, at_ms: Option<u64>) {
        either!(&mut self.0, write_int(slot, key, int, at_ms))
    }

    /// Fetches what writing to these sources will touch. So short a loop keeps many cache misses under way at once.
    #[inline]
    pub fn warm(&self, slots: impl Iterator<Item = Slot>) {
        either!(&self.0, warm(slots))
    }

    /// Fetches what readings of these sources and keys will touch besides.
    #[inline]
    pub fn warm_readings(&self, meters: impl Iterator<Item = (Slot, u64)>) {
        either!(&self.0, warm_readings(meters))
    }

    /// Gives the value to which another engine's reactor changed in the open wave.
    #[inline]
    pub fn import(&mut self, slot: Slot, value: Value) {
        either!(&mut self.0, import(slot, value))
    }

    /// Runs the open wave, and reports each owned signal that changed, in rising order.
    pub fn run(&mut self, changed: &mut dyn FnMut(SignalId, &Value)) {
        crate::IntSum::go_by(self.graph().rule_set());
        either!(&mut self.0, run(changed))
    }

    /// Each owned reactor that passed on something dated in the last wave, with each that read it.
    pub fn backdated(&self) -> BTreeSet<(SignalId, SignalId)> {
        either!(&self.0, backdated())
    }

    /// What a source that is held, or a reactor that is owned, has set aside.
    pub fn set_aside(&self, id: SignalId) -> Option<&SetAside> {
        either!(&self.0, set_aside(id))
    }

    /// What each owned part of a signal with `per` has set aside.
    #[doc(hidden)]
    pub fn set_aside_by_parts(&self, id: SignalId) -> impl Iterator<Item = &SetAside> {
        let all = self.keyed_circuit().into_iter().flat_map(KeyedCircuit::set_aside);
        all.filter(move |&(signal, aside)| signal == id && aside.count > 0).map(|(_, aside)| aside)
    }

    /// All the signal's lists that are here: its own, its parts', and that of the time before it replaced another total.
    #[doc(hidden)]
    pub fn all_set_aside(&self, id: SignalId) -> impl Iterator<Item = &SetAside> {
        let lapsed = if let ByRules::Present(circuit) = &self.0 { circuit.lapsed(id) } else { None };
        self.set_aside(id).into_iter().chain(lapsed).chain(self.set_aside_by_parts(id))
    }

    /// How many readings the owned signals have set aside. It looks at each that may have some.
    pub fn set_aside_count(&self) -> u64 {
        either!(&self.0, set_aside_count())
    }

    /// For many signals in order, which then need no search. `next` is kept from one call to the next.
    #[doc(hidden)]
    pub fn value_near(&self, id: SignalId, next: &mut usize) -> Option<&Value> {
        either!(&self.0, value_near(id, next))
    }

    /// Of a signal that is owned.
    pub fn outputs(&self, id: SignalId) -> Option<Outputs> {
        either!(&self.0, outputs(id))
    }

    /// From the next wave on, the reactor's value is this error and its code is never called again.
    /// Does nothing if it is not owned here, or is in quarantine already.
    /// A part of a keyed reactor keeps its state, and each of its keys shows the error.
    /// A cause that blames a [price](Stoppage::price) stops only that.
    pub fn quarantine(&mut self, reactor: SignalId, cause: impl Into<Stoppage>) {
        either!(&mut self.0, quarantine(reactor, &cause.into()))
    }

    /// The same for one key of a reactor with `per`.
    pub fn quarantine_key(&mut self, reactor: SignalId, key: u64, cause: impl Into<Stoppage>) {
        let graph = self.graph().clone();
        if let Some((circuit, part)) = self.present().zip(graph.part(graph.id_of_key(reactor, key))) {
            circuit.keyed.quarantine(part, graph.name(reactor), Some(key), &cause.into());
        }
    }

    /// Shows what [`save`](Self::save) gives, with no allocation for each signal.
    ///
    /// If some state cannot be saved, an engine made from these would not go on as this one does.
    pub fn save_each(&self, each: impl FnMut(SignalId, Borrowed)) -> Unsaved {
        either!(&self.0, save_each(each))
    }

    /// As [`save_each`](Self::save_each), but it may skip those that are as they were at the last call that saved all.
    pub fn save_changed(&mut self, each: impl FnMut(SignalId, Borrowed)) -> Unsaved {
        either!(&mut self.0, save_changed(each))
    }

    /// How many signals [`save_ahead`](Self::save_ahead) would show, and the most that it could.
    pub fn unsaved_count(&self) -> (usize, usize) {
        if let ByRules::Present(circuit) = &self.0 { circuit.unsaved_count() } else { (0, 0) }
    }

    /// Shows up to `count` of the changed signals without keys, from this place on, and gives the place to go on from.
    /// [`save_changed`](Self::save_changed) then skips those that were saved, unless they change again.
    pub fn save_ahead(&mut self, from: u32, count: usize, each: impl FnMut(SignalId, Borrowed)) -> Option<u32> {
        self.present()?.save_ahead(from, count, each)
    }

    /// What owned reactors told beside their values in the last wave, for the engines that read those reactors.
    pub fn passed_on(&self) -> &[(SignalId, Passed)] {
        either!(&self.0, passed_on())
    }

    /// Gives what another engine's reactor [passed on](Self::passed_on) in the open wave.
    pub fn import_passed(&mut self, slot: Slot, passed: Passed) {
        either!(&mut self.0, import_passed(slot, passed))
    }

    /// Says who sends the updates that are written from now on.
    #[inline]
    pub fn set_sender(&mut self, sender: Sender) {
        either!(&mut self.0, set_sender(sender))
    }

    /// Adds a dated update to the open wave.
    pub fn write_fact(&mut self, slot: Slot, fact: Fact) {
        either!(&mut self.0, write_fact(slot, fact))
    }

    /// Adds readings of one key at regular times to the open wave.
    #[doc(hidden)]
    pub fn write_run(&mut self, slot: Slot, run: Run, revision: u64) {
        match &mut self.0 {
            ByRules::Present(circuit) => circuit.write_run(slot, run, revision),
            ByRules::Past(engine) => run.facts(revision).for_each(|fact| engine.write_fact(slot, fact)),
        }
    }

    /// The values of each owned part of a signal with `per`, by its number. A clone costs little, and stays as it is.
    #[doc(hidden)]
    pub fn key_values(&self, id: SignalId) -> impl Iterator<Item = (u32, &KeyMap<Value>)> {
        self.keyed_circuit().into_iter().flat_map(move |keyed| keyed.values(id))
    }

    /// One key of a signal with `per`, if its part is owned.
    pub fn key_value(&self, id: SignalId, key: u64) -> Option<Value> {
        self.keyed_circuit()?.value(id, key)
    }

    /// What [`Outputs::rise`] is for a plain alarm.
    pub fn key_rise(&self, id: SignalId, key: u64) -> Option<Box<Rise>> {
        self.keyed_circuit()?.rise(id, key)
    }

    /// From the next wave on, the slotted plan declines every key, or ceases to. That changes no value and is several
    /// times slower, so it serves only to compare the two plans. See `journal/slots.md`.
    #[doc(hidden)]
    pub fn decline_slots(&mut self, declines: bool) {
        self.present().into_iter().for_each(|circuit| circuit.keyed.declines_slots = declines);
    }

    /// Between waves: whether the keys' rows agree with the rest of their state. It looks at each key.
    #[doc(hidden)]
    pub fn invariant(&self) -> Result<(), &'static str> {
        self.keyed_circuit().into_iter().try_for_each(KeyedCircuit::invariant)
    }

    fn keyed_circuit(&self) -> Option<&KeyedCircuit> {
        if let ByRules::Present(circuit) = &self.0 { Some(&circuit.keyed) } else { None }
    }

    /// Adds any update to the open wave, whatever its `source` says.
    #[inline]
    pub fn write_update(&mut self, slot: Slot, update: Update) {
        match update {
            Update { key, value: Some(value), at_ms: None, .. } => self.write(slot, key, value, None, 0),
            series @ Update { steps: Some(_), .. } => match series.as_int_readings() {
                Some(readings) => self.write_int_readings(slot, readings),
                None => series.singles().flat_map(Update::into_fact).for_each(|fact| self.write_fact(slot, fact)),
            },
            dated => dated.into_fact().into_iter().for_each(|fact| self.write_fact(slot, fact)),
        }
    }

    /// Likewise.
    #[inline]
    pub fn write_int_readings(&mut self, slot: Slot, crate::IntReadings { revision, run, .. }: crate::IntReadings) {
        match run.ints {
            [_] => run.facts(revision).for_each(|fact| self.write_fact(slot, fact)),
            _ => self.write_run(slot, run, revision),
        }
    }

    /// `None` for a signal that is not held, and for another engine's source of which only the updates are read.
    pub fn value(&self, id: SignalId) -> Option<&Value> {
        self.value_near(id, &mut 0)
    }

    /// The runner of an owned reactor whose output is keyed.
    fn keyed(&self, id: SignalId) -> Option<&Runner> {
        self.graph().value_type(id).is_keyed().then(|| either!(&self.0, runner(id)))?
    }

    /// What a new reader gets. That is the [`value`](Self::value), but of an owned keyed output it is these keys, or
    /// all, where the value is only their last change.
    pub fn snapshot(&self, id: SignalId, keys: Option<&[u64]>) -> Option<Value> {
        if self.graph().space(id).is_some() {
            return Some(Value::Keys(match keys {
                Some(keys) => {
                    let values = Vec::from_iter(keys.iter().filter_map(|&key| Some((key, self.key_value(id, key)?))));
                    KeyDelta::whole(values.iter().map(|(key, value)| (*key, value)))
                }
                None => KeyDelta::whole(self.key_values(id).flat_map(|(_, values)| values.iter())),
            }));
        }
        let value = self.value(id)?;
        Some(self.keyed(id).and_then(|runner| runner.snapshot(value, keys)).unwrap_or_else(|| value.clone()))
    }

    /// The keys of an owned keyed output, unless it is in quarantine.
    pub fn keys(&self, id: SignalId) -> Option<&Table<u64, Value>> {
        Some(self.keyed(id)?.keys()?.table())
    }

    /// What [`Self::snapshot`] would be made from. `None` if that is the signal's plain value.
    #[doc(hidden)]
    pub fn frozen_keys(&self, id: SignalId) -> Option<FrozenKeys> {
        self.keyed(id)?.frozen_keys(self.value(id)?)
    }

    /// Every signal that has a [`value`](Self::value) here or remembers readings, rising. Copies of a source that
    /// have its value save the same as its owner. A state that cannot be saved is given as a quarantine.
    pub fn save(&self) -> Vec<(SignalId, SignalState)> {
        let mut saved = Vec::new();
        self.save_each(|id, state| saved.push((id, state.into())));
        saved
    }

    /// The [hash](Outputs::hash) of each owned reactor, rising.
    pub fn output_hashes(&self) -> impl Iterator<Item = (SignalId, u32)> {
        either!(&self.0, output_hashes().collect::<Vec<_>>()).into_iter()
    }

    /// The signals beside its present inputs whose news reached an owned reactor in the last wave.
    #[doc(hidden)]
    pub fn amended_by(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        either!(&self.0, amended_by(reactor).collect::<Vec<_>>()).into_iter()
    }

    /// The own state of a reactor, without what the engine keeps of it.
    ///
    /// # Panics
    /// If it is not owned.
    #[doc(hidden)]
    pub fn save_reactor(&self, id: SignalId) -> SavedState {
        let (runner, mut root) = (either!(&self.0, runner(id)).expect("the reactor is owned"), Vec::new());
        let (_, chunks) = scoped(&[], || runner.save(self.graph().setup(id), &mut root));
        SavedState { root: root.into(), chunks }
    }

    /// Between two waves, replaces a reactor by one made from such a state. Past rules leave it as it is.
    #[doc(hidden)]
    pub fn restore_reactor(&mut self, id: SignalId, state: &SavedState) -> Result<(), GraphError> {
        self.present().map_or(Ok(()), |circuit| circuit.restore_reactor(id, state))
    }

    /// The time, of waves or of the clocks, from which an owned reactor wants to run without news.
    pub(crate) fn wake_ms(&self, id: SignalId) -> Option<u64> {
        let wake = either!(&self.0, runner(id))?.wake_ms().filter(|&wake| wake != AFTER_OUTAGE);
        wake.map(|wake| if (BY_CLOCKS..u64::MAX).contains(&wake) { wake - BY_CLOCKS } else { wake })
    }

    pub(crate) fn present(&mut self) -> Option<&mut circuit::Circuit> {
        if let ByRules::Present(circuit) = &mut self.0 { Some(circuit) } else { None }
    }
}

/// A signal's saved bytes, with the values that the engine keeps of it converted to another `Custom` type.
pub(crate) fn convert_state(
    graph: &Graph,
    id: SignalId,
    root: &[u8],
    chunks: &[Chunk],
    convert: &dyn Fn(&Value) -> crate::Result<Value>,
) -> crate::Result<(Vec<u8>, Vec<Chunk>)> {
    match graph.rule_set().is_past() {
        _ if graph.is_source(id) => seam::convert_source(root, chunks, convert),
        true => Ok((root.to_vec(), chunks.to_vec())),
        false => save::convert_facts(root, chunks, convert),
    }
}

/// Starts, restores or saves a reactor where a watchdog can tell which.
pub(crate) fn on_reactor<T>(graph: &Graph, id: SignalId, work: impl FnOnce() -> T) -> T {
    if graph.setup(id).kind.codec.is_authors() {
        name_subject("reactor", graph.name(id));
    }
    on_signal(id, work)
}

impl SlotNames for (&Graph, &IndexSet<SignalId, FxBuildHasher>) {
    fn name(&self, slot: u32) -> &str {
        self.0.name(self.1[slot as usize])
    }

    fn initial(&self, slot: u32) -> Option<&Value> {
        Some(self.0.initial(self.1[slot as usize]))
    }
}
