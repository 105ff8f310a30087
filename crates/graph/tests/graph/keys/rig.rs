//! A keyed graph, run both in one engine and with each half of each signal in an engine of its own.
//!
//! Every wave checks that the two report the same, and that each engine's state can be saved and restored. Further
//! engines, whose keys have slots for longer or not at all, must report the same too.

use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{
    Edit, Engine, Graph, GraphError, GraphSpec, Kinds, Run, Shape, SignalId, SignalState, Update, Value, WaveTime,
};

/// Has the spaces `meter` and `group`. Sources and reactors may be mixed.
pub fn spec(signals: &[Json]) -> GraphSpec {
    let (reactors, sources): (Vec<_>, Vec<_>) = signals.iter().partition(|signal| signal.get("kind").is_some());
    let space = |parts: u32| json!({"expected": 100, "retain_days": 60, "parts": parts});
    let spec = json!({"keys": {"meter": space(4), "group": space(2)}, "sources": sources, "reactors": reactors});
    serde_json::from_value(spec).unwrap()
}

pub fn graph(kinds: &Kinds, signals: &[Json]) -> Result<Graph, GraphError> {
    Graph::new(&spec(signals), kinds)
}

/// Gives a source or a reactor a key space.
pub fn per(space: &str, mut signal: Json) -> Json {
    signal["per"] = space.into();
    signal
}

pub enum Write {
    One(Update),
    Run { source: SignalId, key: u64, start_ms: u64, step_ms: u64, shape: Shape, ints: Vec<i64>, revision: u64 },
}

/// By signal and key, with 0 for the key of a plain one.
pub type Changes = BTreeMap<(SignalId, u64), Option<Value>>;
type States = BTreeMap<SignalId, SignalState>;

pub struct KeyedRig {
    pub whole: Engine,
    /// Upstream first.
    apart: Vec<Engine>,
    /// See [`compare_plans`](Self::compare_plans).
    plans: Vec<Engine>,
    pub wave: u64,
    /// For the next wave.
    pub writes: Vec<Write>,
    /// Of the last wave.
    pub changes: Changes,
}

fn all_ids(graph: &Graph) -> Vec<SignalId> {
    graph.ids().chain(graph.part_ids()).collect()
}

fn cut(graph: &Graph) -> Vec<Vec<SignalId>> {
    let halves =
        |id, is_partial| [0, 1].map(|half| Vec::from_iter(graph.parts_of(id, is_partial).skip(half).step_by(2)));
    let cells = graph.ids().flat_map(|id| halves(id, true).into_iter().chain(halves(id, false)).chain([vec![id]]));
    cells.filter(|owned| !owned.is_empty()).collect()
}

fn run(engines: &mut [Engine], wave: u64, time: WaveTime, writes: &[Write]) -> Changes {
    let (mut values, mut passed) = (Vec::<(SignalId, Value)>::new(), Vec::new());
    for engine in engines {
        engine.begin(wave, time);
        for write in writes {
            let (&Write::One(Update { source, .. }) | &Write::Run { source, .. }) = write;
            match (engine.slot(source), write) {
                (None, _) => {}
                (Some(slot), Write::One(update)) => engine.write_update(slot, update.clone()),
                (Some(slot), &Write::Run { key, start_ms, step_ms, shape, ref ints, revision, .. }) => {
                    engine.write_run(slot, Run { key, start_ms, step_ms, shape, is_taken_back: false, ints }, revision);
                }
            }
        }
        for (id, value) in &values {
            let slot = engine.slot(*id).filter(|_| !engine.graph().is_source(*id));
            slot.into_iter().for_each(|slot| engine.import(slot, value.clone()));
        }
        for (id, news) in passed.iter().cloned() {
            if let Some(slot) = engine.slot(id) {
                engine.import_passed(slot, news);
            }
        }
        engine.run(&mut |id, value| values.push((id, value.clone())));
        passed.extend_from_slice(engine.passed_on());
    }
    let by_key = |(id, value)| match value {
        Value::Keys(delta) => Vec::from_iter(delta.iter().map(|(key, value)| ((id, key), value))),
        value => vec![((id, 0), Some(value))],
    };
    values.into_iter().flat_map(by_key).collect()
}

impl KeyedRig {
    pub fn new(signals: &[Json]) -> Self {
        Self::of(graph(&Kinds::standard(), signals).unwrap())
    }

    pub fn of(graph: Graph) -> Self {
        let (whole, apart, plans) = Self::engines(&graph.into(), &States::new());
        Self { whole, apart, plans, wave: 0, writes: Vec::new(), changes: Changes::new() }
    }

    /// Gives up the engines that are cut apart, for a large graph that only serves as a model.
    pub fn uncut(self) -> Self {
        Self { apart: Vec::new(), plans: Vec::new(), ..self }
    }

    fn engines(graph: &Arc<Graph>, states: &States) -> (Engine, Vec<Engine>, Vec<Engine>) {
        let engine = |owned: Vec<_>| Engine::new(graph.clone(), &owned, &mut |id| states.get(&id).cloned()).unwrap();
        let plans = Vec::from_iter((0..4).map(|_| engine(all_ids(graph))));
        (engine(all_ids(graph)), cut(graph).into_iter().map(engine).collect(), plans)
    }

    pub fn id(&self, name: &str) -> SignalId {
        self.whole.graph().find(name).unwrap()
    }

    /// `null` withdraws a reading.
    pub fn write(&mut self, name: &str, key: u64, value: impl Into<Json>, at_ms: Option<u64>) -> &mut Self {
        let admit = |json| self.whole.graph().admit(self.id(name), Value::from_json(&json)).unwrap();
        let value = Some(value.into()).filter(|json| !json.is_null()).map(admit);
        self.writes.push(Write::One(Update { at_ms, ..Update::new(self.id(name), key, value) }));
        self
    }

    pub fn update(&mut self, update: Update) {
        self.writes.push(Write::One(update));
    }

    /// Gives the last reading an end.
    pub fn until(&mut self, until_ms: u64) -> &mut Self {
        let Some(Write::One(update)) = self.writes.last_mut() else { panic!("it follows a write") };
        update.until_ms = Some(until_ms);
        self
    }

    /// Readings without spans.
    pub fn series(&mut self, name: &str, key: u64, start_ms: u64, step_ms: u64, ints: &[i64]) -> &mut Self {
        let (source, shape, ints) = (self.id(name), Shape::Point, ints.to_vec());
        self.writes.push(Write::Run { source, key, start_ms, step_ms, shape, ints, revision: 0 });
        self
    }

    pub fn wave(&mut self, time: impl Into<WaveTime>) -> &mut Self {
        let (time, writes, graph) = (time.into(), std::mem::take(&mut self.writes), self.whole.graph().clone());
        self.wave += 1;
        self.changes = run(std::slice::from_mut(&mut self.whole), self.wave, time, &writes);
        if self.apart.is_empty() {
            return self;
        }
        assert_eq!(run(&mut self.apart, self.wave, time, &writes), self.changes, "the cut shows in wave {}", self.wave);
        self.compare_plans(time, &writes);
        let saved = States::from_iter(self.whole.save());
        self.whole = Engine::new(graph.clone(), &all_ids(&graph), &mut |id| saved.get(&id).cloned()).unwrap();
        assert_eq!(States::from_iter(self.whole.save()), saved);
        for (engine, owned) in self.apart.iter().zip(cut(&graph)) {
            let own = States::from_iter(engine.save());
            let parts = owned.iter().filter(|&&id| graph.part(id).is_some());
            parts.for_each(|id| assert_eq!(own[id], saved[id], "the cut shows in {:?}", graph.part(*id)));
        }
        self
    }

    /// One engine keeps its rows, and its twin starts from each checkpoint and must save the same bytes. In the third the
    /// keys go to and fro between the plans, and the last has no slots.
    fn compare_plans(&mut self, time: WaveTime, writes: &[Write]) {
        let (wave, graph) = (self.wave, self.whole.graph().clone());
        let values = |engine: &Engine| Vec::from_iter(graph.ids().map(|id| engine.snapshot(id, None)));
        let expected = values(&self.whole);
        for (nth, (engine, declines)) in self.plans.iter_mut().zip([false, false, wave % 5 > 2, true]).enumerate() {
            engine.decline_slots(declines);
            assert_eq!(
                run(std::slice::from_mut(engine), wave, time, writes),
                self.changes,
                "plan {nth} in wave {wave}"
            );
            assert_eq!((engine.invariant(), &values(engine)), (Ok(()), &expected), "plan {nth} in wave {wave}");
        }
        let is_checkpoint = wave % 4 == 3;
        let [saved, other] = [0, 1].map(|nth| {
            is_checkpoint.then(|| self.plans[nth].save_changed(|_, _| {}));
            States::from_iter(self.plans[nth].save())
        });
        saved.iter().for_each(|(id, state)| assert_eq!(*state, other[id], "rows show in {:?}", graph.part(*id)));
        if is_checkpoint {
            self.plans[1] = Engine::new(graph.clone(), &all_ids(&graph), &mut |id| saved.get(&id).cloned()).unwrap();
        }
    }

    pub fn quarantine(&mut self, unit: SignalId, cause: &str) {
        self.apart
            .iter_mut()
            .chain(&mut self.plans)
            .chain([&mut self.whole])
            .for_each(|engine| engine.quarantine(unit, cause));
    }

    /// Goes on in a program that has these kinds and zones.
    pub fn restart_with(&mut self, kinds: &Kinds) {
        let graph = Graph::decode(&self.whole.graph().encode(), kinds).unwrap();
        (self.whole, self.apart, self.plans) = Self::engines(&graph.into(), &States::from_iter(self.whole.save()));
    }

    /// An edit whose first wave will be at this time.
    pub fn edit(
        &mut self,
        edit: Json,
        from_ms: Option<u64>,
        time: impl Into<WaveTime>,
    ) -> Result<&mut Self, GraphError> {
        let (old, saved) = (self.whole.graph().clone(), States::from_iter(self.whole.save()));
        let new = old.edited_from(&serde_json::from_value::<Edit>(edit).unwrap(), from_ms)?.graph;
        new.settle_by(self.wave + 1, time, &old, |was| saved.get(&was).cloned())?;
        let new = Arc::new(Graph::decode(&new.encode(), new.kinds()).unwrap());
        let carry = |id| {
            let was = new.predecessor(id, &old)?;
            Some((id, new.carry_state(id, &old, was, saved.get(&was)?.clone()).unwrap()))
        };
        let (whole, apart, plans) = Self::engines(&new, &all_ids(&new).into_iter().filter_map(carry).collect());
        self.whole = whole;
        if !self.apart.is_empty() {
            (self.apart, self.plans) = (apart, plans);
        }
        Ok(self)
    }

    /// A plain signal's value, or `{"<key>": value}` for all keys.
    pub fn json(&self, name: &str) -> Json {
        let mut json = serde_json::to_value(self.whole.snapshot(self.id(name), None).unwrap().as_json()).unwrap();
        if self.whole.graph().space(self.id(name)).is_some() { json["keys"].take() } else { json }
    }
}
