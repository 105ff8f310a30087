//! Runs one reactor on inputs that the caller supplies, with no engine.

use crate::author::reactor::Moment;
use crate::graph::Setup;
use crate::live::{Live, SlotNames, UpdateLog, Wires};
use crate::runner::Runner;
use crate::{Graph, GraphError, Reading, SignalId, Value};

/// One input in one wave.
#[derive(Clone, Copy, Debug)]
pub struct Seen<'a> {
    /// At the end of the wave.
    pub value: &'a Value,
    /// A source's updates, in order. Ignored for a reactor, whose update is its value if that changed.
    pub updates: &'a [Reading<Value>],
}

/// One reactor on its own. Call [`start`](Self::start) once, and then [`step`](Self::step) for each wave.
pub struct Instance {
    name: String,
    setup: Setup,
    runner: Runner,
    inputs: Vec<Live>,
    input_names: Vec<String>,
    slots: Vec<u32>,
    value: Value,
}

impl Graph {
    /// # Panics
    /// If the signal is a source.
    pub fn instance(&self, reactor: SignalId) -> Instance {
        let inputs = self.inputs(reactor).iter().map(|&input| (self.name(input).to_owned(), self.is_source(input)));
        Instance::new(self.name(reactor), self.setup(reactor).clone(), self.wiring(reactor), inputs)
    }
}

impl Instance {
    /// Each input is a name, and whether it is a source.
    pub(crate) fn new(name: &str, setup: Setup, wiring: u32, inputs: impl Iterator<Item = (String, bool)>) -> Self {
        let (input_names, inputs): (_, Vec<_>) =
            inputs.map(|(name, is_source)| (name, Live::new(Value::Int(0), is_source))).unzip();
        let (runner, slots) = (Runner::new(&setup, wiring), (0..inputs.len() as u32).collect());
        Self {
            name: name.to_owned(),
            setup,
            runner,
            inputs,
            input_names,
            slots,
            value: Value::Error("not started".into()),
        }
    }

    /// The evaluation before the first wave, on each input's first value.
    pub fn start<'a>(&mut self, values: impl IntoIterator<Item = &'a Value>) -> &Value {
        let (log, _) = self.load(values.into_iter().map(|value| Seen { value, updates: &[] }));
        self.inputs.iter_mut().for_each(Live::end_wave);
        self.run(&log, &[], Moment::START);
        &self.value
    }

    /// One wave, given every input in order. As in a cluster, the reactor runs only if an input has news or a wake-up
    /// is due, so waves with neither may be left out.
    pub fn step<'a>(&mut self, wave: u64, time_ms: u64, inputs: impl IntoIterator<Item = Seen<'a>>) -> &Value {
        let (log, changed) = self.load(inputs);
        let is_due = self.wake_ms().is_some_and(|wake_ms| wake_ms <= time_ms) || self.runner.is_stale(&self.value);
        if is_due || !changed.is_empty() {
            self.run(&log, &changed, Moment::wave(wave, time_ms));
        }
        self.inputs.iter_mut().for_each(Live::end_wave);
        &self.value
    }

    fn load<'a>(&mut self, inputs: impl IntoIterator<Item = Seen<'a>>) -> (UpdateLog, Vec<u32>) {
        let (mut log, mut changed, mut inputs) = (Vec::new(), Vec::new(), inputs.into_iter());
        for (live, index) in self.inputs.iter_mut().zip(0..) {
            let seen = inputs.next().unwrap_or_else(|| panic!("{} was given too few inputs", self.name));
            for reading in if live.is_source { seen.updates } else { &[] } {
                live.tally(&reading.value);
                live.log(&mut log, reading.clone());
            }
            if live.set(seen.value.clone()) || live.update_count > 0 {
                changed.push(index);
            }
        }
        assert!(inputs.next().is_none(), "{} was given too many inputs", self.name);
        (log, changed)
    }

    fn run(&mut self, log: &UpdateLog, changed: &[u32], moment: Moment) {
        let wires = Wires {
            signals: &self.inputs,
            log,
            names: &self.input_names,
            slots: &self.slots,
            changed,
            first_edge: 0,
            has_errors: true,
        };
        self.value = self.runner.run(wires, moment).unwrap_or_else(|error| error.into_value(&self.name));
    }

    pub fn value(&self) -> &Value {
        &self.value
    }

    /// The wave time from which it wants to run without news.
    pub fn wake_ms(&self) -> Option<u64> {
        self.runner.wake_ms()
    }

    /// The same bytes as an engine's [`SignalState::state`](crate::SignalState::state).
    pub fn save(&self) -> Vec<u8> {
        self.runner.save(&self.setup)
    }

    /// Replaces the reactor by one made from these bytes. The inputs' values and the output stay.
    pub fn restore(&mut self, state: &[u8]) -> Result<(), GraphError> {
        let refusal =
            |error| GraphError::about("reactor", &self.name, format!("its saved state cannot be used: {error}"));
        self.runner.restore(&self.setup, state).map_err(refusal)
    }

    /// As [`Engine::quarantine`](crate::Engine::quarantine). The next wave must not be left out.
    pub fn quarantine(&mut self, cause: &str) {
        self.runner.quarantine(cause);
    }
}

impl SlotNames for Vec<String> {
    fn name(&self, slot: u32) -> &str {
        &self[slot as usize]
    }
}
