//! Runs one reactor on inputs that the caller supplies, with no engine.

use crate::model::author::reactor::Moment;
use crate::model::graph::Setup;
use crate::model::live::{Board, Live, Role, SlotNames, Wires};
use crate::model::runner::{Call, Outcome, Runner};
use crate::past::formula::Formula;
use crate::past::graph::uses::Wants;
use crate::past::graph::{Passing, Wirings};
use crate::storage::chunk::{CHUNK_BYTES, scoped, set_chunk_bytes};
use crate::types::time::{AFTER_OUTAGE, BY_CLOCKS};
use crate::{Change, Graph, GraphError, SavedState, SetAside, SignalId, Value, WaveTime};

/// One input in one wave.
#[derive(Clone, Copy, Debug)]
pub struct Seen<'a> {
    /// At the end of the wave.
    pub value: &'a Value,
    /// A source's updates and revisions, in order, or what a reactor has [passed on](Instance::passed_on).
    pub changes: &'a [Change<Value>],
}

/// One reactor on its own. Call [`start`](Self::start) once, and then [`step`](Self::step) for each wave.
pub struct Instance {
    name: String,
    setup: Setup,
    runner: Runner,
    board: Board,
    input_names: Vec<String>,
    roles: Vec<Role>,
    wants: Vec<Wants>,
    slots: Vec<u32>,
    passing: Passing,
    passed: Vec<Change<Value>>,
    value: Value,
    pub(crate) chunk_bytes: usize,
}

impl Graph {
    /// # Panics
    /// If the signal is a source.
    pub fn instance(&self, reactor: SignalId) -> Instance {
        let (setup, inputs) = (self.setup(reactor), self.inputs(reactor));
        let ports = setup.kind.ports_for(inputs.len()).expect("the graph is checked");
        let inputs = inputs.iter().zip(ports).map(|(&input, port)| {
            let formula = port.reads_past.then(|| Formula::of(self, input)).flatten();
            (self.name(input).to_owned(), Role::of(self, input), formula)
        });
        let mut instance = Instance::new(self.name(reactor), setup.clone(), Wirings::new(self).of(reactor), inputs);
        (instance.passing, instance.board.room) = (self.passing(reactor), self.room());
        (instance.board.rule_set, instance.board.dated_room) = (self.rule_set(), self.dated_room());
        instance.board.followed.extend(self.followed_by(reactor).map(|input| (0, self.followed(input))));
        instance.wants = self.ported(reactor).map(|(input, port)| self.wants(reactor, input, port)).collect();
        (instance.board.tuner, instance.chunk_bytes) = (Some(self.tuner()), self.kinds().chunk_bytes());
        instance
    }
}

impl Instance {
    /// Each input is a name, a role, and its formula if it is read over time.
    pub(crate) fn new(
        name: &str,
        setup: Setup,
        wiring: u32,
        inputs: impl Iterator<Item = (String, Role, Option<Formula>)>,
    ) -> Self {
        let room = crate::limits::room(1);
        let mut board = Board { room, needs_former: Some(super::trial::needs), dated_room: room, ..Board::default() };
        let (mut input_names, mut roles, mut slots) = (Vec::new(), Vec::new(), Vec::new());
        for (slot, (name, role, formula)) in (0..).zip(inputs) {
            board.signals.push(Live::new(Value::Int(0), role));
            board.formulas.extend(formula.map(|formula| (slot, formula)));
            input_names.push(name);
            roles.push(role);
            slots.push(slot);
        }
        let runner = Runner::new(&setup, wiring);
        Self {
            name: name.to_owned(),
            setup,
            runner,
            board,
            wants: vec![Wants::ALL; roles.len()],
            roles,
            passing: Passing { own: true, sources: false, dates: true, reports: false },
            passed: Vec::new(),
            input_names,
            slots,
            value: Value::Error("not started".into()),
            chunk_bytes: CHUNK_BYTES,
        }
    }

    /// The evaluation before the first wave, on each input's first value.
    pub fn start<'a>(&mut self, values: impl IntoIterator<Item = &'a Value>) -> &Value {
        self.load(values.into_iter().map(|value| Seen { value, changes: &[] }), false);
        self.board.signals.iter_mut().for_each(Live::end_wave);
        self.run(&[], Moment::START);
        self.board.recent.clear();
        &self.value
    }

    /// One wave, given every input in order. As in a cluster, the reactor runs only if an input has news or a wake-up
    /// is due, so waves with neither may be left out, unless they follow an [outage](WaveTime::outage_ms).
    pub fn step<'a>(
        &mut self,
        wave: u64,
        time: impl Into<WaveTime>,
        inputs: impl IntoIterator<Item = Seen<'a>>,
    ) -> &Value {
        let time = time.into();
        let changed = self.load(inputs, time.clocks.is_none());
        self.passed.clear();
        let is_due =
            self.runner.wake_ms().is_some_and(|wake_ms| time.is_due(wake_ms)) || self.runner.is_stale(&self.value);
        let is_due = is_due || !self.board.former_prices.is_empty();
        if is_due || !changed.is_empty() || !self.board.amends.is_empty() {
            self.run(&changed, Moment::wave(wave, time));
        }
        self.end_wave();
        &self.value
    }

    /// Before the start, or the first step after a change of the graph: the last few updates of each key of an input that is a source.
    #[doc(hidden)]
    pub fn offer_recent(&mut self, input: usize, changes: Vec<Change<Value>>) {
        self.board.recent.insert(input as u32, Box::new(move || changes.clone()));
    }

    /// What a register tells another, whose list a change of the graph has given so many more places for this input.
    #[doc(hidden)]
    pub fn hand_over(&self, input: &str, places: u32) -> Vec<u8> {
        self.runner.hand_over(&[(crate::past::formula::name_hash(input), places)]).concat()
    }

    /// Before the first step after that change.
    #[doc(hidden)]
    pub fn take_over(&mut self, handed: &[u8]) {
        self.runner.take_over(handed);
    }

    /// Before a step: what makes up for the corrections of readings that it counted more or less often than it gets them.
    #[doc(hidden)]
    pub fn amend(&mut self, amends: &[crate::Amend]) {
        self.board.amends.extend_from_slice(amends);
    }

    /// Before a step: what [`Graph::as_former_price`] gives.
    #[doc(hidden)]
    pub fn amend_prices(&mut self, changes: impl Iterator<Item = Change<Value>>) {
        self.board.former_prices.extend(changes);
    }

    /// Gives the inputs that have news.
    fn load<'a>(&mut self, inputs: impl IntoIterator<Item = Seen<'a>>, has_old_rules: bool) -> Vec<u32> {
        let (mut changed, mut inputs) = (Vec::new(), inputs.into_iter());
        for &slot in &self.slots {
            let seen = inputs.next().unwrap_or_else(|| panic!("{} was given too few inputs", self.name));
            let live = &mut self.board.signals[slot as usize];
            let role = self.roles[slot as usize];
            live.role = if has_old_rules && role == Role::Increments { Role::Values } else { role };
            if role.is_source() {
                live.update_count = seen.changes.iter().filter(|change| change.is_new()).count() as u32;
            }
            let wants = self.wants[slot as usize];
            let is_wanted = |change| role.is_source() || wants.has(Wants::sort_of(change));
            if (live.set(seen.value.clone()) && wants.has(Wants::VALUE)) || seen.changes.iter().any(is_wanted) {
                changed.push(slot);
            }
            seen.changes.iter().for_each(|change| _ = self.board.pass(slot, change.clone()));
        }
        self.board.has_dates = !has_old_rules;
        assert!(inputs.next().is_none(), "{} was given too many inputs", self.name);
        changed
    }

    fn run(&mut self, changed: &[u32], moment: Moment) {
        set_chunk_bytes(self.chunk_bytes);
        let (board, names, slots) = (&self.board, &self.input_names, &self.slots);
        let wires = Wires { board, names, slots, changed, first_edge: 0, has_errors: true };
        let mut call = Call { wires, moment, shown: &self.value, other: None, passed: None };
        self.passing.open(&mut call, &mut self.passed);
        match self.runner.run(&mut call) {
            Outcome::Same => {}
            Outcome::Int(int) => self.value = Value::Int(int),
            Outcome::Other => self.value = call.into_value(&self.name),
        }
    }

    fn end_wave(&mut self) {
        self.board.signals.iter_mut().for_each(Live::end_wave);
        self.board.log.clear();
        self.board.amends.clear();
        self.board.recent.clear();
        self.board.former_prices.clear();
    }

    /// Whether the reactor has asked what is new in a wave, or what was before it.
    pub(crate) fn has_looked_back(&self) -> bool {
        self.board.has_looked_back.get()
    }

    pub fn value(&self) -> &Value {
        &self.value
    }

    /// As [`Engine::snapshot`](crate::Engine::snapshot).
    pub fn snapshot(&self, keys: Option<&[u64]>) -> Value {
        self.runner.snapshot(&self.value, keys).unwrap_or_else(|| self.value.clone())
    }

    /// The dated changes that it passed on in the last step.
    pub fn passed_on(&self) -> &[Change<Value>] {
        &self.passed
    }

    pub fn set_aside(&self) -> Option<&SetAside> {
        self.runner.set_aside()
    }

    /// The time, of waves or of the clocks, from which it wants to run without news.
    pub fn wake_ms(&self) -> Option<u64> {
        let wake = self.runner.wake_ms().filter(|&wake| wake != AFTER_OUTAGE);
        wake.map(|wake| if (BY_CLOCKS..u64::MAX).contains(&wake) { wake - BY_CLOCKS } else { wake })
    }

    /// The same root and chunks as in an engine's [`SignalState`](crate::SignalState).
    pub fn save(&self) -> SavedState {
        let mut root = Vec::new();
        let (_, chunks) = scoped(&[], || self.runner.save(&self.setup, &mut root));
        SavedState { root: root.into(), chunks }
    }

    /// Replaces the reactor by one made from this state. The inputs' values and the output stay.
    pub fn restore(&mut self, state: &SavedState) -> Result<(), GraphError> {
        let refusal =
            |error| GraphError::about("reactor", &self.name, format!("its saved state cannot be used: {error}"));
        set_chunk_bytes(self.chunk_bytes);
        self.runner.restore(&self.setup, &state.root, &state.chunks).map_err(refusal)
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
