//! A whole graph in one engine, driven by names.

use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{
    Edit, Engine, Graph, GraphError, GraphSpec, Kinds, Provenance, Sender, Settlement, SignalId, Update, Value,
    WaveTime,
};

pub fn source(name: &str, merge: &str) -> Json {
    json!({"name": name, "merge": merge})
}

pub fn reactor(name: &str, kind: &str, inputs: &[&str], params: Json) -> Json {
    json!({"name": name, "kind": kind, "inputs": inputs, "params": params})
}

/// Sources and reactors may be mixed.
pub fn graph(kinds: &Kinds, signals: &[Json]) -> Result<Graph, GraphError> {
    let (reactors, sources): (Vec<_>, Vec<_>) = signals.iter().partition(|signal| signal.get("kind").is_some());
    let spec: GraphSpec = serde_json::from_value(json!({"sources": sources, "reactors": reactors})).unwrap();
    Graph::new(&spec, kinds)
}

fn stored(graph: &Graph) -> Arc<Graph> {
    Graph::decode(&graph.encode(), graph.kinds()).unwrap().into()
}

pub struct Rig {
    pub engine: Engine,
    pub changed: Vec<String>,
    wave: u64,
    pub time_ms: u64,
    /// For the next wave.
    pub updates: Vec<Update>,
    pub provenance: Provenance,
    pub sender: Sender,
    /// An edit that has had no wave, and the inputs that had had no update before it.
    pub unsettled: Option<(Graph, wavefront_graph::Judgement)>,
}

impl Rig {
    pub fn new(signals: &[Json]) -> Self {
        Self::of(graph(&Kinds::standard(), signals).unwrap())
    }

    pub fn of(graph: impl Into<Arc<Graph>>) -> Self {
        let graph = graph.into();
        let all: Vec<_> = graph.ids().collect();
        Self {
            engine: Engine::new(graph, &all, &mut |_| None).unwrap(),
            changed: vec![],
            wave: 0,
            time_ms: 0,
            updates: vec![],
            provenance: Provenance::default(),
            sender: Sender::default(),
            unsettled: None,
        }
    }

    pub fn id(&self, name: &str) -> SignalId {
        self.engine.graph().find(name).unwrap()
    }

    pub fn write(&mut self, name: &str, value: impl Into<Json>) -> &mut Self {
        self.reading(name, 0, value, None)
    }

    pub fn reading(&mut self, name: &str, key: u64, value: impl Into<Json>, at_ms: Option<u64>) -> &mut Self {
        let value = self.engine.graph().admit(self.id(name), Value::from_json(&value.into())).unwrap();
        self.updates.push(Update { at_ms, ..Update::new(self.id(name), key, value) });
        self
    }

    /// Sets that of the last reading.
    pub fn revision(&mut self, revision: u64) -> &mut Self {
        self.updates.last_mut().unwrap().revision = revision;
        self
    }

    /// Runs a wave and then fails over, so every test also covers saving and restoring.
    pub fn wave(&mut self, time: impl Into<WaveTime>) -> &mut Self {
        self.wave_without_failover(time);
        let saved = self.engine.save();
        self.switch_to(self.engine.graph().clone());
        assert_eq!(self.engine.save(), saved);
        self
    }

    pub fn wave_without_failover(&mut self, time: impl Into<WaveTime>) -> &mut Self {
        let time: WaveTime = time.into();
        if let Some((new, judgement)) = self.unsettled.take() {
            new.settle(Settlement { wave: self.wave + 1, clock_ms: time.clock_ms(), time_ms: time.time_ms, judgement });
            self.switch_to(stored(&new));
        }
        let (graph, changed) = (self.engine.graph().clone(), &mut self.changed);
        changed.clear();
        (self.wave, self.time_ms) = (self.wave + 1, time.time_ms);
        self.engine.begin(self.wave, time);
        self.engine.set_provenance(self.provenance);
        self.engine.set_sender(self.sender);
        for update @ Update { source, .. } in self.updates.drain(..) {
            self.engine.write_update(self.engine.slot(source).unwrap(), update);
        }
        self.engine.run(&mut |id, _| changed.push(graph.name(id).into()));
        self
    }

    pub fn switch_to(&mut self, new: Arc<Graph>) -> &mut Self {
        let (old, saved) = (&self.engine.graph().clone(), BTreeMap::from_iter(self.engine.save()));
        let all: Vec<_> = new.ids().collect();
        let mut carry = |id| {
            if let Some(was) = new.replaced_price(id, old) {
                return Some(new.carry_record(id, &saved[&was]).unwrap());
            }
            let was = new.predecessor(id, old)?;
            Some(new.carry_state(id, old, was, saved.get(&was)?.clone()).unwrap())
        };
        self.engine = Engine::new(new.clone(), &all, &mut carry).unwrap();
        self.engine.take_over(old, |id| saved.get(&id)).unwrap();
        self
    }

    /// Goes to the graph of these signals as a cluster does, which also carries what the graph knows of its past.
    pub fn edit_to(&mut self, signals: &[Json]) -> &mut Self {
        self.settle();
        let (old, saved) = (self.engine.graph().clone(), BTreeMap::from_iter(self.engine.save()));
        let new = old.edited(&old.edit_to(&graph(old.kinds(), signals).unwrap())).unwrap().graph;
        self.switch_to(stored(&new));
        if !old.rule_set().is_past() {
            let judgement = new.judge(&old, self.time_ms, |was| old.kept(was, &saved[&was])).unwrap();
            self.unsettled = Some((new, judgement));
        }
        self
    }

    /// An edit whose first wave will be at this time.
    pub fn try_edit(
        &mut self,
        edit: &Edit,
        from_ms: Option<u64>,
        time: impl Into<WaveTime>,
    ) -> Result<&mut Self, GraphError> {
        self.settle();
        let (old, saved) = (self.engine.graph().clone(), BTreeMap::from_iter(self.engine.save()));
        let new = old.edited_from(edit, from_ms)?.graph;
        new.settle_by(self.wave + 1, time, &old, |was| saved.get(&was).cloned())?;
        Ok(self.switch_to(stored(&new)))
    }

    /// A cluster runs a wave between any two edits.
    fn settle(&mut self) {
        if self.unsettled.is_some() {
            let updates = std::mem::take(&mut self.updates);
            self.wave(self.time_ms + 1).updates = updates;
        }
    }

    pub fn get(&self, name: &str) -> Json {
        serde_json::to_value(self.engine.value(self.id(name)).unwrap().as_json()).unwrap()
    }

    pub fn error(&self, name: &str) -> String {
        self.get(name)["error"].as_str().unwrap_or_else(|| panic!("{name} is {}", self.get(name))).to_owned()
    }
}
