//! Runs one reactor on inputs that the caller supplies, with no engine.

use crate::author::reactor::Moment;
use crate::graph::Setup;
use crate::live::{Board, Live, SlotNames, Wires};
use crate::runner::{Call, Outcome, Runner};
use crate::time::BY_CLOCKS;
use crate::{Graph, GraphError, Reading, SignalId, Value, WaveTime};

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
    board: Board,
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
            board: Board { signals: inputs, ..Board::default() },
            input_names,
            slots,
            value: Value::Error("not started".into()),
        }
    }

    /// The evaluation before the first wave, on each input's first value.
    pub fn start<'a>(&mut self, values: impl IntoIterator<Item = &'a Value>) -> &Value {
        self.load(values.into_iter().map(|value| Seen { value, updates: &[] }));
        self.end_wave();
        self.run(&[], Moment::START);
        &self.value
    }

    /// One wave, given every input in order. As in a cluster, the reactor runs only if an input has news or a wake-up
    /// is due, so waves with neither may be left out.
    pub fn step<'a>(
        &mut self,
        wave: u64,
        time: impl Into<WaveTime>,
        inputs: impl IntoIterator<Item = Seen<'a>>,
    ) -> &Value {
        let (time, changed) = (time.into(), self.load(inputs));
        let is_due =
            self.runner.wake_ms().is_some_and(|wake_ms| time.is_due(wake_ms)) || self.runner.is_stale(&self.value);
        if is_due || !changed.is_empty() {
            self.run(&changed, Moment::wave(wave, time));
        }
        self.end_wave();
        &self.value
    }

    /// Gives the inputs that have news.
    fn load<'a>(&mut self, inputs: impl IntoIterator<Item = Seen<'a>>) -> Vec<u32> {
        let (mut changed, mut inputs) = (Vec::new(), inputs.into_iter());
        for &slot in &self.slots {
            let seen = inputs.next().unwrap_or_else(|| panic!("{} was given too few inputs", self.name));
            let live = &mut self.board.signals[slot as usize];
            let updates = if live.is_source { seen.updates } else { &[] };
            live.update_count = updates.len() as u32;
            if live.set(seen.value.clone()) || live.update_count > 0 {
                changed.push(slot);
            }
            updates.iter().for_each(|reading| self.board.log(slot, reading.clone()));
        }
        assert!(inputs.next().is_none(), "{} was given too many inputs", self.name);
        changed
    }

    fn run(&mut self, changed: &[u32], moment: Moment) {
        let (board, names, slots) = (&self.board, &self.input_names, &self.slots);
        let wires = Wires { board, names, slots, changed, first_edge: 0, has_errors: true };
        let mut call = Call { wires, moment, shown: &self.value, other: None };
        match self.runner.run(&mut call) {
            Outcome::Same => {}
            Outcome::Int(int) => self.value = Value::Int(int),
            Outcome::Other => self.value = call.into_value(&self.name),
        }
    }

    fn end_wave(&mut self) {
        self.board.signals.iter_mut().for_each(Live::end_wave);
        self.board.log.clear();
    }

    pub fn value(&self) -> &Value {
        &self.value
    }

    /// The time, of waves or of the clocks, from which it wants to run without news.
    pub fn wake_ms(&self) -> Option<u64> {
        self.runner.wake_ms().map(|wake| if (BY_CLOCKS..u64::MAX).contains(&wake) { wake - BY_CLOCKS } else { wake })
    }

    /// The same bytes as an engine's [`SignalState::state`](crate::SignalState::state).
    pub fn save(&self) -> Vec<u8> {
        let mut state = Vec::new();
        let _ = self.runner.save(&self.setup, &mut state);
        state
    }

    /// Why [`save`](Self::save) would give a quarantine in place of the state, if it would.
    pub(crate) fn check_save(&self) -> Result<(), std::sync::Arc<str>> {
        self.runner.save(&self.setup, &mut Vec::new())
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
