//! The cut of keyed graphs, and what a change does to it.

use super::cell_state::Sizes;
use super::change::Bridge;
use super::moves::Purpose;
use super::prepare::{Intent, Prepare};
use super::{Apply, Program, batch, plan};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_graph::standard::Sum;
use wavefront_graph::{Edit, Graph, GraphSpec, Kinds, SignalId, Update, Value};
use wavefront_workload::{Shape, Size};

#[test]
fn readings_of_ints_make_the_batch_that_their_updates_make() {
    let program = super::Genesis::new(Graph::new(&national(100_000), &Kinds::standard()).unwrap(), 5).unwrap().program;
    let mut rng = Random::seed_from_u64(1);
    for count in [0, 1, 7, 100, 3000] {
        let update = |_| {
            let (source, at_ms) = (SignalId(rng.random_range(0..3)), Some(rng.random_range(1 << 40..1 << 41)));
            let (until_ms, revision) = (at_ms.filter(|_| rng.random()), rng.random_range(0..3));
            let like = Update { at_ms, until_ms, revision, ..Update::new(source, rng.random(), None) };
            like.with_ints(900_000, 0, Vec::from_iter((0..rng.random_range(1..5)).map(|_| rng.random()))).unwrap()
        };
        let updates = Vec::from_iter((0..count).map(update));
        let readings = Vec::from_iter(updates.iter().map(|update| update.as_int_readings().unwrap()));
        assert_eq!(program.batch_of_int_readings("w", 1, &readings).entry, program.batch("w", 1, &updates).entry);
    }
}

pub fn national(meters: u64) -> GraphSpec {
    let keyed = |name, kind, per, inputs: &[&str]| json!({"name": name, "kind": kind, "per": per, "inputs": inputs});
    let month = json!({"zone": "UTC", "period": "month"});
    let spec = json!({
        "keys": {"meter": {"expected": meters, "retain_days": 40}, "feeder": {"expected": meters / 400, "retain_days": 40}},
        "sources": [
            {"name": "dial", "per": "meter"}, {"name": "plan_of", "per": "meter"}, {"name": "feeder_of", "per": "meter"},
            {"name": "spot", "starts_empty": true},
        ],
        "reactors": [
            {"name": "plan/0", "kind": "tariff", "params": {"zone": "UTC", "price": 1}},
            {"name": "plan/1", "kind": "linear", "inputs": ["spot"], "params": {"weights": [2]}},
            keyed("used", "register", "meter", &["dial"]),
            keyed("own_price", "lookup", "meter", &["plan_of", "plan/0", "plan/1"]),
            keyed("owed", "bill", "meter", &["own_price", "used"]),
            {"name": "invoice", "kind": "close", "per": "meter", "inputs": ["owed"], "params": month},
            keyed("by_feeder", "group_sum", "feeder", &["feeder_of", "used"]),
            {"name": "all", "kind": "group_sum", "inputs": ["owed"]},
        ],
    });
    serde_json::from_value(spec).unwrap()
}

fn kinds() -> Kinds {
    Kinds::standard().kind::<Sum>("own")
}

/// It starts no engine.
pub fn program(spec: &GraphSpec, nodes: usize) -> Arc<Program> {
    let graph = Arc::new(Graph::new(spec, &kinds()).unwrap());
    Arc::new(Program::new(0, graph.clone(), &plan::cut(&graph, nodes), nodes, vec![]))
}

pub fn change(old: &Arc<Program>, goal: Intent, nodes: usize, may_cut_anew: bool) -> Bridge {
    let bridge = Prepare { old: old.clone(), goal, nodes, may_cut_anew, entropy: 0, leader: String::new() }.bridge();
    bridge.inspect(|bridge| check(&bridge.packed.unpack(old.graph.kinds()).unwrap())).unwrap()
}

/// `None` if the edit is refused.
pub fn editing(old: &Program, edit: Json, from_ms: Option<u64>) -> Option<Intent> {
    let edit: Edit = serde_json::from_value(edit).unwrap();
    let edited = old.graph.edited_from(&edit, from_ms).ok().filter(|edited| !edited.plan.is_empty())?;
    Some(super::tests::edit_goal(Apply::new(old.graph_id(), &edit, &edited, vec!["*".into()])))
}

/// Every cell gets all that it uses, from the log or from upstream.
fn check(program: &Program) {
    let graph = &program.graph;
    program.invariant().unwrap();
    assert!(program.cells.iter().flat_map(|cell| cell.owned()).collect::<BTreeSet<_>>().into_iter().eq(graph.units()));
    for (cell, id) in graph.units().map(|id| (program.cell_of(id), id)) {
        for used in graph.uses(id).map(|(used, _)| used).chain([id]) {
            let (signal, home) = (graph.visible(used), program.cell_of(used));
            if !graph.is_source(signal) {
                assert!(home == cell || program.cells[cell as usize].upstream.contains(&home));
                continue;
            }
            let key = (0..).find(|&key| graph.id_of_key(signal, key) == used).unwrap();
            let routing = program.index.routing(graph, signal, key);
            let route = &program.routes[routing.route as usize];
            assert!(route.cells.contains(&cell) && route.sources()[routing.place as usize] == signal);
        }
    }
}

fn moved(bridge: &Bridge) -> usize {
    bridge.moves.transfers.iter().filter(|transfer| transfer.purpose == Purpose::Moving).count()
}

/// How many cells get each part of the source, at most.
fn copies(program: &Program, source: &str) -> usize {
    let source = program.graph.source(source).unwrap();
    let routes = (0..10_000).map(|key| program.index.routing(&program.graph, source, key).route);
    routes.map(|route| program.routes[route as usize].cells.len()).max().unwrap()
}

fn cells_of(program: &Program, name: &str) -> Vec<plan::CellId> {
    program.cells_of(program.graph.find(name).unwrap())
}

#[test]
fn a_space_reaches_all_nodes_and_each_reading_is_kept_once() {
    for (meters, nodes, meter_cells, feeder_cells) in
        [(2000, 30, 32, 1), (1_000_000, 5, 20, 1), (4_000_000, 150, 105, 18)]
    {
        let program = program(&national(meters), nodes);
        assert_eq!(
            [cells_of(&program, "invoice").len(), cells_of(&program, "by_feeder").len()],
            [meter_cells, feeder_cells]
        );
        assert_eq!(
            (copies(&program, "dial"), program.cells.len(), program.hops()),
            (1, meter_cells + feeder_cells + 2, 3)
        );
    }
}

#[test]
fn no_plain_signal_waits_for_keys_that_it_does_not_rest_on() {
    let (mut spec, halvard) = (national(2000), Shape::Halvard.generate(Size { scale: 0.2, ..Size::default() }).graph);
    spec.sources.extend(halvard.sources.clone());
    spec.reactors.extend(halvard.reactors.clone());
    let program = program(&spec, 5);
    check(&program);
    let first_keyed = cells_of(&program, "dial")[0];
    assert!(halvard.reactors.iter().all(|reactor| cells_of(&program, &reactor.name)[0] < first_keyed));
    let update = |name: &str| Update::new(program.graph().find(name).unwrap(), 0, Value::Int(1));
    let storm = program.batch("w", 1, &Vec::from_iter(halvard.sources.iter().map(|source| update(&source.name))));
    let reached = program.regions_reached(program.epoch, &batch::entries(&storm.entry).next().unwrap());
    assert!(!reached.meets(program.regions().keyed));
}

#[test]
fn an_alarm_does_not_reach_the_keys_beside_a_wide_price_or_a_users_one() {
    for (plans, kind) in [(6000, "sum"), (1, "own")] {
        let (mut spec, names) = (national(2000), Vec::from_iter((0..plans).map(|nth| format!("offer/{nth}"))));
        let plain = |name: &str, kind, inputs: Json| {
            serde_json::from_value(json!({"name": name, "kind": kind, "inputs": inputs})).unwrap()
        };
        spec.sources.push(serde_json::from_value(json!({"name": "load"})).unwrap());
        spec.reactors[1] = plain("plan/1", "max", json!(names));
        spec.reactors.extend(names.iter().map(|name| plain(name, kind, json!(["base"]))));
        spec.reactors.extend([plain("base", "sum", json!(["spot"])), plain("alarm", "sum", json!(["load"]))]);
        let program = program(&spec, 3);
        program.invariant().unwrap();
        let alarm = program.batch("w", 1, &[Update::new(program.graph().find("load").unwrap(), 0, Value::Int(1))]);
        let reached = program.regions_reached(program.epoch, &batch::entries(&alarm.entry).next().unwrap());
        assert!(!reached.meets(program.regions().keyed), "{kind}");
    }
}

#[test]
fn a_price_of_another_space_costs_no_second_copy_of_the_readings() {
    let mut spec = national(2000);
    spec.keys.insert("plan".into(), spec.keys["feeder"]);
    spec.sources.push(serde_json::from_value(json!({"name": "base", "per": "plan"})).unwrap());
    spec.reactors[1] =
        serde_json::from_value(json!({"name": "plan/1", "kind": "sum", "per": "plan", "inputs": ["base"]})).unwrap();
    spec.reactors[3].inputs.remove(1);
    let program = program(&spec, 5);
    check(&program);
    assert_eq!((copies(&program, "dial"), copies(&program, "base")), (1, 11));
}

#[test]
fn a_batch_has_the_same_digest_however_its_source_is_divided() {
    let mut plain = national(2000);
    (plain.sources[0].per, plain.reactors) = (None, vec![]);
    let updates = Vec::from_iter((0..100).map(|key| Update::new(SignalId(0), key, Value::Int(1))));
    let digest =
        |spec, nodes| batch::entries(&program(spec, nodes).batch("w", 1, &updates).entry).next().unwrap().digest;
    let (few, many) = (national(100), national(100_000));
    assert_eq!([digest(&few, 1), digest(&many, 30)], [digest(&plain, 1); 2]);
}

#[test]
fn no_state_moves_for_an_edit_a_larger_cluster_or_a_split() {
    let old = program(&national(100_000), 3);
    let edit = json!({
        "sources": [{"name": "supplier_of", "per": "meter"}],
        "keys": {"supplier": {"expected": 80, "retain_days": 40}},
        "reactors": [
            {"name": "by_supplier", "kind": "group_sum", "per": "supplier", "inputs": ["supplier_of", "owed"]},
            {"name": "checked", "kind": "own", "per": "meter", "inputs": ["dial", "used"]},
        ],
        "retune": [{"name": "plan/1", "params": {"weights": [3]}}],
    });
    let edited = change(&old, editing(&old, edit, None).unwrap(), 3, false);
    let grown = change(&edited.new, Intent::Resize, 12, false);
    let heavy = [(cells_of(&grown.new, "dial")[5], Sizes { total: 3 << 30, largest: vec![] })].into();
    let split = change(&grown.new, Intent::Split(heavy, 1 << 30), 12, false);
    let counts = [&old, &edited.new, &grown.new, &split.new].map(|program| cells_of(program, "dial").len());
    assert_eq!((counts, [&edited, &grown, &split].map(moved)), ([12, 12, 24, 26], [0; 3]));
    assert!(change(&split.new, Intent::Resize, 3, false).new.has_the_cut_of(&split.new));
}

#[test]
fn any_keyed_graph_has_a_sound_cut_through_any_changes() {
    let mut edits = 0;
    for seed in 0..30 {
        let random = &mut Random::seed_from_u64(seed);
        let mut space = || json!({"expected": 10, "retain_days": 1, "parts": random.random_range(1..7)});
        let sources = ["a", "a", "b", "c"].map(Some).into_iter().chain([None; 2]).zip(0..);
        let sources =
            Vec::from_iter(sources.map(|(per, name)| json!({"name": name.to_string(), "per": per, "initial": 1})));
        let spec = json!({"keys": {"a": space(), "b": space(), "c": space()}, "sources": sources});
        let mut program = program(&serde_json::from_value(spec).unwrap(), 2);
        for _ in 0..400 {
            let kind = *["sum", "own", "total", "bill", "lookup", "group_sum", "group_sum"].choose(random).unwrap();
            let (count, mut name) =
                (random.random_range(1..3), || random.random_range(0..program.graph.len() + 1).to_string());
            let (name, inputs) = (name(), Vec::from_iter((0..count).map(|_| name())));
            let per = [None, Some("a"), Some("b"), Some("c")].choose(random);
            let name = if random.random_ratio(1, 4) { name } else { program.graph.len().to_string() };
            let edit = json!({"reactors": [{"name": name, "kind": kind, "per": per, "inputs": inputs}]});
            let Some(goal) = editing(&program, edit, None) else { continue };
            let goal = if random.random_ratio(1, 8) { Intent::Resize } else { goal };
            program = change(&program, goal, random.random_range(1..5), random.random_ratio(1, 5)).new;
            edits += 1;
        }
    }
    assert!(edits > 1000, "{edits}");
}
