//! Times `hypot(p, q) / rating` as a `formula`, and as the same reactor in Rust, on one core:
//! `cargo bench -p wavefront-workload --bench formula`.
//!
//! A wave changes the rating, which all read, so its time is that of the reactors' runs. The two take turns.

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::time::Instant;
use wavefront_graph::{Engine, Graph, Kinds, Level, Reactor, Result, Update, Value, View, Wave};

const REACTORS: u64 = 2_000;
const WAVES: u64 = 100;
const TURNS: usize = 21;

#[derive(Default, Serialize, Deserialize)]
struct Loading;

impl Reactor for Loading {
    type Inputs = (Level<f64>, Level<f64>, Level<f64>);
    type Output = f64;
    type Params = ();

    fn react(&mut self, (p, q, rating): View<Self::Inputs>, _: &mut Wave) -> Result<f64> {
        Ok(p.value()?.hypot(q.value()?) / rating.value()?)
    }
}

struct Contender {
    engine: Engine,
    wave: u64,
    /// For one run of one reactor, by turn.
    ns: Vec<f64>,
}

impl Contender {
    fn new(kind: &str, params: Json, is_keyed: bool) -> Self {
        let (per, copies) = if is_keyed { (Some("tx"), 1) } else { (None, REACTORS) };
        let (mut sources, mut reactors) = (vec![json!({"name": "rating", "type": "float"})], vec![]);
        for nth in 0..copies {
            let [p, q, name] = ["p", "q", "loading"].map(|name| format!("{name}/{nth}"));
            sources.extend([&p, &q].map(|name| json!({"name": name, "per": per, "type": "float"})));
            reactors
                .push(json!({"name": name, "kind": kind, "per": per, "inputs": [p, q, "rating"], "params": params}));
        }
        let keys = json!({"tx": {"expected": REACTORS, "retain_days": 1}});
        let spec = serde_json::from_value(json!({"keys": keys, "sources": sources, "reactors": reactors})).unwrap();
        let graph = Arc::new(Graph::new(&spec, &Kinds::standard().kind::<Loading>("rust")).unwrap());
        let engine = Engine::new(graph.clone(), &Vec::from_iter(graph.units()), &mut |_| None).unwrap();
        let mut contender = Self { engine, wave: 0, ns: vec![] };
        let powers = |nth| {
            [("p", 1.7), ("q", 0.3)].map(|(name, gain)| (format!("{name}/{}", nth % copies), nth, gain * nth as f64))
        };
        contender.run((1..=REACTORS).flat_map(powers));
        contender
    }

    /// Gives how many signals have changed.
    fn run(&mut self, updates: impl IntoIterator<Item = (String, u64, f64)>) -> usize {
        self.wave += 1;
        self.engine.begin(self.wave, 1_800_000_000_000 + self.wave);
        for (name, key, value) in updates {
            let source = self.engine.graph().find(&name).unwrap();
            let update = Update::new(source, key, Value::Float(value));
            self.engine.write_update(self.engine.slot(source).unwrap(), update);
        }
        let mut changed = 0;
        self.engine.run(&mut |_, _| changed += 1);
        changed
    }

    fn take_a_turn(&mut self) {
        let start = Instant::now();
        for _ in 0..WAVES {
            assert!(self.run([("rating".into(), 0, self.wave as f64)]) > 1);
        }
        self.ns.push(start.elapsed().as_nanos() as f64 / (WAVES * REACTORS) as f64);
        self.ns.sort_by(f64::total_cmp);
    }
}

fn main() {
    println!("| reactors | kind | ns a run: least | median | most |");
    for (layout, is_keyed) in [("plain", false), ("by key", true)] {
        let params = json!({"names": ["p", "q", "rating"], "value": "hypot(p, q) / rating"});
        let mut both =
            [("rust", Json::Null), ("formula", params)].map(|(kind, it)| (kind, Contender::new(kind, it, is_keyed)));
        (0..TURNS).for_each(|_| both.iter_mut().for_each(|(_, contender)| contender.take_a_turn()));
        for (kind, Contender { ns, .. }) in both {
            println!("| {layout} | {kind} | {:.1} | {:.1} | {:.1} |", ns[0], ns[TURNS / 2], ns[TURNS - 1]);
        }
    }
}
