//! Runs one reactor on inputs that the caller supplies, with no engine.

use crate::engine::author::reactor::Moment;
use crate::engine::live::{Board, Live, Role, SlotNames, Wires};
use crate::engine::runner::{Call, Outcome, Runner};
use crate::model::graph::Setup;
use crate::past::formula::OldFormula;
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

impl Instance {
    pub(super) fn of(graph: &Graph, reactor: SignalId) -> Self {
        let (setup, inputs) = (graph.setup(reactor), graph.inputs(reactor));
        let ports = setup.kind.ports_for(inputs.len()).expect("the graph is checked");
        let inputs = inputs.iter().zip(ports).map(|(&input, port)| {
            let formula = port.reads_past.then(|| OldFormula::of(graph, input)).flatten();
            (graph.name(input).to_owned(), Role::of(graph, input), formula)
        });
        let mut instance = Self::new(graph.name(reactor), setup.clone(), Wirings::new(graph).of(reactor), inputs);
        (instance.passing, instance.board.room) = (graph.passing(reactor), graph.room());
        (instance.board.rule_set, instance.board.dated_room) = (graph.rule_set(), graph.dated_room());
        instance.board.past.followed.extend(graph.followed_by(reactor).map(|input| (0, graph.followed(input))));
        instance.wants = graph.ported(reactor).map(|(input, port)| graph.wants(reactor, input, port)).collect();
        (instance.board.past.tuner, instance.chunk_bytes) = (Some(graph.tuner()), graph.kinds().chunk_bytes());
        instance
    }

    /// Each input is a name, a role, and its formula if it is read over time.
    pub(crate) fn new(
        name: &str,
        setup: Setup,
        wiring: u32,
        inputs: impl Iterator<Item = (String, Role, Option<OldFormula>)>,
    ) -> Self {
        let room = crate::limits::room(1);
        let mut board = Board { room, needs_former: Some(super::trial::needs), dated_room: room, ..Board::default() };
        let (mut input_names, mut roles, mut slots) = (Vec::new(), Vec::new(), Vec::new());
        for (slot, (name, role, formula)) in (0..).zip(inputs) {
            board.signals.push(Live::new(Value::Int(0), role));
            board.past.formulas.extend(formula.map(|formula| (slot, formula)));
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
        self.board.past.recent.clear();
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
        let is_due = is_due || !self.board.past.former_prices.is_empty();
        if is_due || !changed.is_empty() || !self.board.amends.is_empty() {
            self.run(&changed, Moment::wave(wave, time));
        }
        self.end_wave();
        &self.value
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
        self.board.past.recent.clear();
        self.board.past.former_prices.clear();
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
        self.runner.quarantine(&cause.into());
    }
}

impl SlotNames for Vec<String> {
    fn name(&self, slot: u32) -> &str {
        &self[slot as usize]
    }
}
