//! Unit tests of one reactor, with no graph file and no cluster.

use crate::{Change, Data, Engine, Error, Graph, GraphSpec, Kinds, Merge, Reactor, ReactorSpec, Reading, Result};
use crate::{SignalId, SourceSpec, Update, Value, WaveTime};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

/// So small that a few rows make a table of several chunks.
const CHUNK_BYTES: usize = 256;
pub(crate) const NAME: &str = "reactor";

/// Feeds one reactor wave by wave. Inputs are numbered through all of `R::Inputs`. Each is a `last` source that
/// starts from its type's default, so a reading that is written again is a resend or a revision.
///
/// A second copy is saved and restored before every wave, and the harness panics if the two ever differ. That finds
/// state left out of the serialisation, and most uses of clocks and entropy.
///
/// ```
/// use wavefront_graph::Harness;
/// use wavefront_graph::standard::{Window, WindowParams};
///
/// let mut window = Harness::<Window>::new(WindowParams { ms: 100 }, 1);
/// assert_eq!(window.write(0, 3).write(0, 4).wave_at(1000), Ok(7));
/// assert_eq!(window.wave_at(1100), Ok(0));
/// ```
pub struct Harness<R: Reactor> {
    steady: Engine,
    restored: Engine,
    id: SignalId,
    /// These two are for the next wave.
    updates: Vec<Update>,
    failures: BTreeMap<SignalId, Value>,
    wave: u64,
    time: WaveTime,
    reactor: PhantomData<R>,
}

impl<R: Reactor> Harness<R> {
    /// # Panics
    /// If the kind refuses the params or the number of inputs.
    #[track_caller]
    pub fn new(params: R::Params, inputs: usize) -> Self {
        match Self::try_new(params, inputs) {
            Ok(harness) => harness,
            Err(error) => panic!("{error}"),
        }
    }

    /// The reactor alone, with a source for each input.
    pub(crate) fn graph_of(params: R::Params, inputs: usize) -> Result<(Kinds, GraphSpec)> {
        let kinds = Kinds::of_one::<R>(NAME, params)?.with_chunk_bytes(CHUNK_BYTES);
        let (kind, mut spec) = (&kinds.forms(NAME)?[0], GraphSpec::default());
        for (input, port) in kind.ports_for(inputs)?.enumerate() {
            let initial = serde_json::to_value(port.value_type.default_value()?.as_json())?;
            spec.sources.push(SourceSpec::new(format!("input/{input}"), port.value_type.name(), Merge::Last, initial));
        }
        // The graph would put the reactor's name before the cause.
        (kind.tune)(&serde_json::Value::Null, kind.codec)?.check(inputs)?;
        let inputs = spec.sources.iter().map(|source| source.name.clone()).collect();
        spec.reactors.push(ReactorSpec {
            name: NAME.into(),
            kind: NAME.into(),
            per: None,
            inputs,
            params: Default::default(),
        });
        Ok((kinds, spec))
    }

    pub fn try_new(params: R::Params, inputs: usize) -> Result<Self> {
        let (kinds, spec) = Self::graph_of(params, inputs)?;
        let (graph, id) = (Arc::new(Graph::new(&spec, &kinds)?), SignalId(inputs as u32));
        let start = || {
            let mut engine = Engine::new(graph.clone(), &Vec::from_iter(graph.ids()), &mut |_| None)?;
            engine.present().into_iter().for_each(|circuit| circuit.listen_to(id));
            Ok::<_, Error>(engine)
        };
        let (updates, failures, wave, time, reactor) = Default::default();
        Ok(Self { steady: start()?, restored: start()?, id, updates, failures, wave, time, reactor })
    }

    /// Adds an update to the next wave.
    ///
    /// # Panics
    /// If the input does not take the value.
    #[track_caller]
    pub fn write(&mut self, input: usize, value: impl Data) -> &mut Self {
        self.write_reading(input, Reading::new(value))
    }

    /// Adds an update with a key or a time.
    #[track_caller]
    pub fn write_reading(&mut self, input: usize, Reading { value, key, at_ms }: Reading<impl Data>) -> &mut Self {
        let (source, value) = self.admit(input, value);
        self.push(Update { at_ms, ..Update::new(source, key, value) })
    }

    /// Adds a reading of an interval.
    #[track_caller]
    pub fn write_interval(
        &mut self,
        input: usize,
        key: u64,
        value: impl Data,
        span_ms: std::ops::Range<u64>,
    ) -> &mut Self {
        let (source, value) = self.admit(input, value);
        self.push(Update { at_ms: Some(span_ms.start), until_ms: Some(span_ms.end), ..Update::new(source, key, value) })
    }

    /// Withdraws the reading of this key and time.
    pub fn withdraw(&mut self, input: usize, key: u64, at_ms: u64) -> &mut Self {
        self.push(Update { at_ms: Some(at_ms), value: None, ..Update::new(self.source(input), key, Value::Int(0)) })
    }

    #[track_caller]
    fn source(&self, input: usize) -> SignalId {
        self.steady.graph().inputs(self.id)[input]
    }

    #[track_caller]
    fn admit(&self, input: usize, value: impl Data) -> (SignalId, Value) {
        admit(self.steady.graph(), self.id, input, value)
    }

    fn push(&mut self, update: Update) -> &mut Self {
        self.failures.remove(&update.source);
        self.updates.push(update);
        self
    }

    /// Makes the input's value an error, until it is next written.
    pub fn fail(&mut self, input: usize, cause: &str) -> &mut Self {
        self.failures.insert(self.source(input), Value::Error(cause.into()));
        self
    }

    /// Runs the next wave at this time, and gives the output after it.
    #[track_caller]
    pub fn wave_at(&mut self, time_ms: u64) -> Result<R::Output> {
        self.wave_with_clock(time_ms, time_ms)
    }

    /// Like [`wave_at`](Self::wave_at), while the nodes' clocks show another time.
    #[track_caller]
    pub fn wave_with_clock(&mut self, time_ms: u64, clock_ms: u64) -> Result<R::Output> {
        assert!(time_ms >= self.time.time_ms, "wave time never falls, and it is {} already", self.time.time_ms);
        (self.wave, self.time) = (self.wave + 1, self.time.then(time_ms, clock_ms));
        if let Some((_, cause)) = self.restored.save_changed(|_, _| {}).first() {
            panic!("{cause}");
        }
        self.restored.restore_reactor(self.id, &self.restored.save_reactor(self.id)).expect("the state reads back");
        let (updates, failures) = (std::mem::take(&mut self.updates), std::mem::take(&mut self.failures));
        for engine in [&mut self.steady, &mut self.restored] {
            let slot = |engine: &Engine, source| engine.slot(source).expect("every input is held");
            engine.begin(self.wave, self.time);
            updates.iter().for_each(|update| engine.write_update(slot(engine, update.source), update.clone()));
            for (&source, error) in &failures {
                let slot = slot(engine, source);
                engine.present().into_iter().for_each(|circuit| circuit.fail_source(slot, error.clone()));
            }
            engine.run(&mut |_, _| {});
        }
        assert_eq!(
            self.steady.value(self.id),
            self.restored.value(self.id),
            "a restored copy gave another output: the reactor is not deterministic, or does not save all its state"
        );
        self.output()
    }

    /// A [`Keyed`](crate::Keyed) output has all its keys.
    pub fn output(&self) -> Result<R::Output> {
        let error = self.steady.value(self.id).filter(|value| value.is_error()).cloned();
        R::Output::from_value(&error.or_else(|| self.steady.snapshot(self.id, None)).expect("the reactor is held"))
    }

    /// What the reactor [passed on](crate::Wave::pass_on) in the last wave.
    pub fn passed_on(&self) -> Result<Vec<Change<R::Output>>> {
        self.steady.passed_changes(self.id).iter().map(|change| change.try_map(R::Output::from_value)).collect()
    }

    /// The wake-up that the reactor waits for.
    pub fn wake_ms(&self) -> Option<u64> {
        self.steady.wake_ms(self.id)
    }
}

/// A value for one of a reactor's inputs, with that source.
#[track_caller]
pub(crate) fn admit(graph: &Graph, reactor: SignalId, input: usize, value: impl Data) -> (SignalId, Value) {
    let source = graph.inputs(reactor)[input];
    let value_type = graph.value_type(source);
    match value.into_value().and_then(|value| value_type.admit(value)) {
        Ok(value) => (source, value),
        Err(error) => panic!("input {input} is of type {}: {error}", value_type.name()),
    }
}
