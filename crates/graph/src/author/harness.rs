//! Unit tests of one reactor, with no graph and no cluster.

use crate::formula::Formula;
use crate::graph::{Setup, SourceSetup};
use crate::kinds::Kind;
use crate::live::Role;
use crate::past::memory::{Dated, Memory, Rules, Taken};
use crate::past::series::stamp;
use crate::runner::{Recipe, Tuned};
use crate::{Change, Data, Instance, Merge, Reactor, Reading, Result, Seen, Value, ValueType, WaveTime, limits};
use std::marker::PhantomData;
use std::sync::Arc;

/// So small that a few rows make a table of several chunks.
const CHUNK_BYTES: usize = 256;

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
    steady: Instance,
    restored: Instance,
    inputs: Vec<Fed>,
    wave: u64,
    time: WaveTime,
    reactor: PhantomData<R>,
}

/// One input.
struct Fed {
    value_type: ValueType,
    value: Value,
    /// The stamp and the key of the update that gave the value.
    newest: (u64, u64),
    memory: Memory,
    /// These two are for the next wave.
    updates: Vec<Reading<Value>>,
    failure: Option<Value>,
}

impl Fed {
    fn new(value_type: ValueType) -> Result<Self> {
        let value = value_type.default_value()?;
        Ok(Self { value_type, value, newest: (0, 0), memory: Memory::default(), updates: vec![], failure: None })
    }

    fn formula(&self, name: &str) -> Formula {
        let (value_type, initial) = (self.value_type, self.value.clone());
        Formula::of_source(name, &SourceSetup { value_type, merge: Merge::Last, initial, options: Default::default() })
    }

    fn take_updates(&mut self, wave: u64, time: WaveTime) -> Vec<Change<Value>> {
        let rules = Rules { remember: limits::readings_remembered(1), has_identity: true, ..Rules::default() };
        let mut changes = Vec::new();
        for update in std::mem::take(&mut self.updates) {
            let Reading { value, key, at_ms } = update.clone();
            let dated = at_ms.map(|at_ms| Dated { key, at_ms, value: value.clone(), revision: 0 });
            match dated.map(|dated| self.memory.take(dated, Default::default(), rules, wave, time.clock_ms())) {
                None => changes.push(update.into()),
                Some(Taken::Changed(change)) => changes.push(change),
                Some(_) => continue,
            }
            let place = (stamp(at_ms, time.time_ms), at_ms.map_or(0, |_| key));
            if place >= self.newest {
                (self.value, self.newest) = (value, place);
            }
        }
        self.value = self.failure.take().unwrap_or_else(|| self.value.clone());
        changes
    }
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

    pub fn try_new(params: R::Params, inputs: usize) -> Result<Self> {
        let kind = Arc::new(Kind::new::<R>("reactor"));
        let recipe = Tuned::<R>::new(params, kind.codec)?;
        let inputs = kind.ports_for(inputs)?.map(|port| Fed::new(port.value_type)).collect::<Result<Vec<_>>>()?;
        recipe.check(inputs.len())?;
        let setup = Setup::new(kind, "null", Arc::new(recipe));
        let start = || {
            let names = inputs.iter().enumerate().map(|(input, fed)| {
                let name = format!("input/{input}");
                (name.clone(), Role::Readings, Some(fed.formula(&name)))
            });
            let mut instance = Instance::new("reactor", setup.clone(), 0, names);
            instance.chunk_bytes = CHUNK_BYTES;
            instance.start(inputs.iter().map(|input| &input.value));
            instance
        };
        Ok(Self {
            steady: start(),
            restored: start(),
            inputs,
            wave: 0,
            time: WaveTime::default(),
            reactor: PhantomData,
        })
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
        let fed = &mut self.inputs[input];
        match value.into_value().and_then(|value| fed.value_type.admit(value)) {
            Ok(value) => fed.updates.push(Reading { value, key, at_ms }),
            Err(error) => panic!("input {input} is of type {}: {error}", fed.value_type.name()),
        }
        fed.failure = None;
        self
    }

    /// Makes the input's value an error, until it is next written.
    pub fn fail(&mut self, input: usize, cause: &str) -> &mut Self {
        self.inputs[input].failure = Some(Value::Error(cause.into()));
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
        self.restored.check_save().unwrap_or_else(|cause| panic!("{cause}"));
        self.restored.restore(&self.restored.save()).expect("the state reads back");
        let changes: Vec<_> = self.inputs.iter_mut().map(|input| input.take_updates(self.wave, self.time)).collect();
        let seen = || self.inputs.iter().zip(&changes).map(|(input, changes)| Seen { value: &input.value, changes });
        assert_eq!(
            self.steady.step(self.wave, self.time, seen()),
            self.restored.step(self.wave, self.time, seen()),
            "a restored copy gave another output: the reactor is not deterministic, or does not save all its state"
        );
        self.output()
    }

    /// A [`Keyed`](crate::Keyed) output has all its keys.
    pub fn output(&self) -> Result<R::Output> {
        let value = self.steady.value();
        R::Output::from_value(&if value.is_error() { value.clone() } else { self.steady.snapshot(None) })
    }

    /// What the reactor [passed on](crate::Wave::pass_on) in the last wave.
    pub fn passed_on(&self) -> Result<Vec<Change<R::Output>>> {
        self.steady.passed_on().iter().map(|change| change.try_map(R::Output::from_value)).collect()
    }

    /// The wake-up that the reactor waits for.
    pub fn wake_ms(&self) -> Option<u64> {
        self.steady.wake_ms()
    }
}
