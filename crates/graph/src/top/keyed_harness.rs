//! Unit tests of one reactor with `per`.

use super::harness::{Harness, NAME};
use crate::{Data, Engine, Graph, KeySpaceSpec, Reactor, Reading, Result, SignalId, Update, Value, WaveTime};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

const SPACE: &str = "key";

/// A [`Harness`] for a reactor with `per`. Each keyed input is a `last` source that has no value for a key before its
/// first update. Readings are kept for a hundred years.
///
/// It runs two copies, and panics if they ever differ.
///
/// ```
/// use wavefront_graph::standard::{Window, WindowParams};
/// use wavefront_graph::Harness;
///
/// let mut window = Harness::<Window>::per_key(WindowParams { ms: 100 }, &[true]);
/// window.write(0, 7, 3).write(0, 7, 4).write(0, 8, 5).wave_at(1000);
/// assert_eq!([window.output(7), window.output(8), window.output(9)], [Some(Ok(7)), Some(Ok(5)), None]);
/// assert_eq!(window.wave_at(1100).output(7), Some(Ok(0)));
/// ```
pub struct KeyedHarness<R: Reactor> {
    copies: [Engine; 2],
    id: SignalId,
    /// For the next wave.
    updates: Vec<Update>,
    wave: u64,
    time: WaveTime,
    reactor: PhantomData<R>,
}

impl<R: Reactor> Harness<R> {
    /// Runs the reactor by key. `are_keyed` tells of each input whether it has `per` too.
    ///
    /// # Panics
    /// If the kind refuses the params or the inputs.
    #[track_caller]
    pub fn per_key(params: R::Params, are_keyed: &[bool]) -> KeyedHarness<R> {
        match KeyedHarness::try_new(params, are_keyed) {
            Ok(harness) => harness,
            Err(error) => panic!("{error}"),
        }
    }
}

impl<R: Reactor> KeyedHarness<R> {
    pub fn try_new(params: R::Params, are_keyed: &[bool]) -> Result<Self> {
        let (kinds, mut spec) = Harness::<R>::graph_of(params, are_keyed.len())?;
        let space = KeySpaceSpec { expected: 1, retain_days: crate::limits::RETAIN_DAYS_MAX, parts: Some(2) };
        spec.keys.insert(SPACE.into(), space);
        for (source, _) in spec.sources.iter_mut().zip(are_keyed).filter(|(_, is_keyed)| **is_keyed) {
            (source.per, source.initial) = (Some(SPACE.into()), serde_json::Value::Null);
        }
        spec.reactors[0].per = Some(SPACE.into());
        let graph = Arc::new(Graph::new(&spec, &kinds)?);
        let all = Vec::from_iter(graph.ids().chain(graph.part_ids()));
        let start = || Engine::new(graph.clone(), &all, &mut |_| None);
        let (id, (updates, wave, time, reactor)) = (graph.find(NAME).expect("it is there"), Default::default());
        Ok(Self { copies: [start()?, start()?], id, updates, wave, time, reactor })
    }

    /// Adds an update to the next wave. A plain input takes it for all keys.
    ///
    /// # Panics
    /// If the input does not take the value.
    #[track_caller]
    pub fn write(&mut self, input: usize, key: u64, value: impl Data) -> &mut Self {
        self.write_reading(input, Reading { value, key, at_ms: None })
    }

    /// Adds an update with a time.
    #[track_caller]
    pub fn write_reading(&mut self, input: usize, Reading { value, key, at_ms }: Reading<impl Data>) -> &mut Self {
        let (source, value) = self.admit(input, value);
        self.updates.push(Update { at_ms, ..Update::new(source, key, value) });
        self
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
        let ((source, value), at_ms, until_ms) = (self.admit(input, value), Some(span_ms.start), Some(span_ms.end));
        self.updates.push(Update { at_ms, until_ms, ..Update::new(source, key, value) });
        self
    }

    /// Withdraws the reading of this key and time.
    pub fn withdraw(&mut self, input: usize, key: u64, at_ms: u64) -> &mut Self {
        let source = self.copies[0].graph().inputs(self.id)[input];
        self.updates.push(Update { at_ms: Some(at_ms), value: None, ..Update::new(source, key, Value::Int(0)) });
        self
    }

    #[track_caller]
    fn admit(&self, input: usize, value: impl Data) -> (SignalId, Value) {
        super::harness::admit(self.copies[0].graph(), self.id, input, value)
    }

    /// Runs the next wave at this time.
    #[track_caller]
    pub fn wave_at(&mut self, time_ms: u64) -> &mut Self {
        self.wave_with_clock(time_ms, time_ms)
    }

    /// Like [`wave_at`](Self::wave_at), while the nodes' clocks show another time.
    #[track_caller]
    pub fn wave_with_clock(&mut self, time_ms: u64, clock_ms: u64) -> &mut Self {
        assert!(time_ms >= self.time.time_ms, "wave time never falls, and it is {} already", self.time.time_ms);
        (self.wave, self.time) = (self.wave + 1, self.time.then(time_ms, clock_ms));
        let updates = std::mem::take(&mut self.updates);
        let [one, other] = self.copies.each_mut().map(|engine| {
            engine.begin(self.wave, self.time);
            for update in &updates {
                engine.write_update(engine.slot(update.source).expect("every input is held"), update.clone());
            }
            engine.run(&mut |_, _| {});
            engine.save()
        });
        assert!(one == other, "two copies differ in an output or a state: the reactor is not deterministic");
        self
    }

    /// `None` if the key does not exist.
    pub fn output(&self, key: u64) -> Option<Result<R::Output>> {
        self.copies[0].key_value(self.id, key).as_ref().map(R::Output::from_value)
    }

    /// Of all keys.
    pub fn outputs(&self) -> BTreeMap<u64, Result<R::Output>> {
        let values = self.copies[0].key_values(self.id).flat_map(|(_, values)| values.iter());
        values.map(|(key, value)| (key, R::Output::from_value(value))).collect()
    }
}
