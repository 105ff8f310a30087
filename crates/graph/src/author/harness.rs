//! Unit tests of one reactor, with no graph and no cluster.

use crate::graph::Setup;
use crate::kinds::Kind;
use crate::runner::{Recipe, Tuned};
use crate::{Data, Instance, Reactor, Reading, Result, Seen, Value, ValueType, WaveTime};
use std::marker::PhantomData;
use std::sync::Arc;

/// Feeds one reactor wave by wave. Inputs are numbered through all of `R::Inputs`. Each starts from its type's default
/// and then has the value last written.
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

struct Fed {
    value_type: ValueType,
    value: Value,
    updates: Vec<Reading<Value>>,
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
        let feed = |value_type: ValueType| Ok(Fed { value_type, value: value_type.default_value()?, updates: vec![] });
        let inputs = kind.ports_for(inputs)?.map(|port| feed(port.value_type)).collect::<Result<Vec<_>>>()?;
        recipe.check(inputs.len())?;
        let setup = Setup::new(kind, "null", Arc::new(recipe));
        let start = || {
            let names = (0..inputs.len()).map(|input| (format!("input/{input}"), true));
            let mut instance = Instance::new("reactor", setup.clone(), 0, names);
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
            Ok(value) => fed.value = value,
            Err(error) => panic!("input {input} is of type {}: {error}", fed.value_type.name()),
        }
        fed.updates.push(Reading { value: fed.value.clone(), key, at_ms });
        self
    }

    /// Makes the input's value an error, until it is next written.
    pub fn fail(&mut self, input: usize, cause: &str) -> &mut Self {
        self.inputs[input].value = Value::Error(cause.into());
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
        let seen = || self.inputs.iter().map(|input| Seen { value: &input.value, updates: &input.updates });
        assert_eq!(
            self.steady.step(self.wave, self.time, seen()),
            self.restored.step(self.wave, self.time, seen()),
            "a restored copy gave another output: the reactor is not deterministic, or does not save all its state"
        );
        self.inputs.iter_mut().for_each(|input| input.updates.clear());
        self.output()
    }

    pub fn output(&self) -> Result<R::Output> {
        R::Output::from_value(self.steady.value())
    }

    /// The wake-up that the reactor waits for.
    pub fn wake_ms(&self) -> Option<u64> {
        self.steady.wake_ms()
    }
}
