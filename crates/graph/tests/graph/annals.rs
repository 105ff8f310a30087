//! What a graph tells of its dated wirings and prices, with no engine.

use crate::rig::{graph, reactor, source};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use wavefront_graph::*;

const HOUR: u64 = 3_600_000;
const NOW: u64 = 1_799_236_800_000;

fn plain(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, json!(null))
}

fn tariff(name: &str, price: u64) -> Json {
    reactor(name, "tariff", &[], json!({"zone": "Europe/Oslo", "price": price}))
}

fn founded() -> Graph {
    let sources = ["m0", "m1", "m2", "other", "spot"].map(|name| source(name, "last"));
    let reactors = [
        tariff("plan/a", 1),
        tariff("plan/b", 2),
        reactor("plan/c", "linear", &["spot", "plan/a"], json!({"weights": [2, 3]})),
        plain("used", "register", &["other", "m0"]),
        plain("bill", "bill", &["plan/a", "other", "m0"]),
    ];
    graph(&Kinds::standard(), &[&sources[..], &reactors].concat()).unwrap()
}

fn try_edit(old: &Graph, edit: Json, from_ms: Option<u64>) -> Result<Edited, GraphError> {
    old.edited_from(&serde_json::from_value(edit).unwrap(), from_ms)
}

/// Every old signal has had an update.
fn settled(old: &Graph, edit: Json, from_ms: Option<u64>, [clock_ms, time_ms]: [u64; 2]) -> Graph {
    let new = try_edit(old, edit, from_ms).unwrap().graph;
    new.settle(Settlement { wave: new.edits(), clock_ms, time_ms, judgement: Default::default() });
    Graph::decode(&new.encode(), new.kinds()).unwrap()
}

fn inputs_of<'a>(graph: &'a Graph, name: &str) -> Vec<&'a str> {
    graph.inputs(graph.find(name).unwrap()).iter().map(|&input| graph.name(input)).collect()
}

/// The model is the list of all edits: the last one that concerns an input and has begun says whether that is wired.
#[test]
fn a_wiring_is_that_of_the_last_edit_that_holds_at_the_time() {
    for seed in 0..150 {
        let (mut random, mut graph) = (Random::seed_from_u64(seed), founded());
        let (mut meters, mut prices) = (vec![([0; 2], "m0", true)], vec![([0; 2], "plan/a")]);
        for hour in 10..25 {
            let now = [NOW + (hour - random.random_range(0..=seed % 2) * 5) * HOUR, NOW + hour * HOUR];
            let from_ms = random.random_bool(0.5).then(|| NOW + random.random_range(0..30) * HOUR);
            let (date, had) = (from_ms.map_or(now, |it| [it; 2]), inputs_of(&graph, "bill"));
            let input = *["m0", "m1", "m2", "plan/a", "plan/b", "plan/c"].choose(&mut random).unwrap();
            let rewire = match (input.starts_with("plan"), had.contains(&input)) {
                (true, true) => continue,
                (true, false) => {
                    prices.push((date, input));
                    json!({"name": "bill", "replace": {(had[0]): input}})
                }
                (false, has) => {
                    let is_added = if from_ms.is_some() { random.random() } else { !has };
                    meters.push((date, input, is_added));
                    json!({"name": "bill", (if is_added { "add" } else { "remove" }): [input]})
                }
            };
            let (edit, bill) = (json!({"rewire": [rewire]}), graph.find("bill").unwrap());
            let before = graph.dated().wires(bill);
            graph = settled(&graph, edit.clone(), from_ms, now);
            assert!(try_edit(&graph, edit, from_ms).unwrap().plan.is_empty(), "seed {seed}: a repeat does nothing");
            assert_eq!(graph.dated_before().wires(bill), before, "seed {seed}");
            for (at_ms, axis) in (0..64).map(|step| (NOW + step / 2 * HOUR, step as usize % 2)) {
                let holds = |wire: &Wire| [wire.from_ms..wire.until_ms, wire.undated.clone()][axis].contains(&at_ms);
                for name in ["m0", "m1", "m2"] {
                    let wires = graph.dated().wires(bill).into_iter().filter(|it| graph.name(it.input) == name);
                    let last = meters.iter().rfind(|it| it.1 == name && it.0[axis] <= at_ms);
                    assert_eq!(wires.filter(holds).count(), usize::from(last.is_some_and(|it| it.2)), "seed {seed}");
                }
                let dated = [graph.dated(), graph.dated().for_undated()][axis];
                let price = dated.prices(bill, 0).into_iter().rfind(|it| it.0 <= at_ms).unwrap().1;
                assert_eq!(graph.name(price), prices.iter().rfind(|it| it.0[axis] <= at_ms).unwrap().1, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_rewire_shifts_no_input_whose_place_has_a_meaning() {
    let rewired = |name: &str, remove: &[&str], add: &[&str]| {
        let edit = json!({"rewire": [{"name": name, "remove": remove}, {"name": name, "add": add}]});
        try_edit(&founded(), edit, None).map(|it| inputs_of(&it.graph, name).join(" ")).map_err(|it| it.to_string())
    };
    assert_eq!(rewired("bill", &["other"], &["m1"]).unwrap(), "plan/a m0 m1");
    let replaced = |pairs| try_edit(&founded(), json!({"rewire": [{"name": "plan/c", "replace": pairs}]}), None);
    assert_eq!(inputs_of(&replaced(json!({"spot": "m1"})).unwrap().graph, "plan/c"), ["m1", "plan/a"]);
    assert!(replaced(json!({"m2": "m1"})).is_err() && replaced(json!({"spot": "plan/a", "plan/a": "spot"})).is_err());
    for (name, remove, add) in [
        ("bill", &["plan/a"][..], &[][..]),
        ("bill", &["plan/a"], &["plan/b"]),
        ("bill", &["plan/a", "m0"], &["m1", "plan/b"]),
        ("plan/c", &["spot"], &["m1"]),
    ] {
        assert!(rewired(name, remove, add).unwrap_err().contains("would move to a place with another meaning"));
    }
}

#[test]
fn a_combination_of_meters_is_no_new_meter() {
    let adding = |kind: &str, inputs: &[&str], summed: &str| {
        let edit = json!({"reactors": [plain("both", "sum", &[summed, summed]), plain("new", kind, inputs)]});
        try_edit(&founded(), edit, None).map(drop).map_err(|it| it.to_string())
    };
    assert!(adding("bill", &["plan/a", "both"], "m0").unwrap_err().contains("list the meters themselves on the bill"));
    assert!(adding("energy", &["both"], "m0").unwrap_err().contains("list the meters themselves on the energy"));
    assert_eq!(adding("bill", &["plan/a", "both"], "used"), Ok(()));
    assert_eq!(adding("bill", &["both", "m0"], "spot"), Ok(()));

    let with = |last| graph(&Kinds::standard(), &[source("m", "last"), plain("both", "sum", &["m"]), last]);
    assert!(with(plain("kwh", "energy", &["both"])).is_err());
    let standing = with(plain("bill", "bill", &["m", "both"])).unwrap();
    assert!(
        try_edit(&standing, json!({"rewire": [{"name": "bill", "add": ["n"]}], "sources": [{"name": "n"}]}), None)
            .is_ok()
    );
}

#[test]
fn a_cycle_through_a_former_input_is_refused() {
    let had = settled(&founded(), json!({"rewire": [{"name": "bill", "add": ["used"]}]}), None, [NOW; 2]);
    let lost = settled(&had, json!({"rewire": [{"name": "bill", "remove": ["used"]}]}), None, [NOW + 1; 2]);
    let refusal = try_edit(&lost, json!({"rewire": [{"name": "used", "add": ["bill"]}]}), None).err().unwrap();
    assert!(refusal.to_string().contains("used -> bill -> used; a former input still counts"), "{refusal}");
}

#[test]
fn a_date_in_another_unit_is_refused() {
    let refusal = try_edit(&founded(), json!({}), Some(NOW / 1000)).err().unwrap().to_string();
    assert!(refusal.starts_with("from_ms") && refusal.contains("seconds"), "{refusal}");
}

#[test]
fn a_wide_sum_keeps_only_what_its_edits_change_and_its_readers_open_no_section() {
    let names = Vec::from_iter((0..40_000).map(|number| format!("m/{number}")));
    let mut signals = Vec::from_iter(names.iter().map(|name| source(name, "sum")));
    signals.push(json!({"name": "all", "kind": "sum", "inputs": names}));
    signals.push(reactor("today", "so_far", &["all"], json!({"zone": "UTC", "period": "day"})));
    let mut graph = graph(&Kinds::standard(), &signals).unwrap();
    let first_bytes = graph.encode().len();
    for (name, now_ms) in names.iter().zip(NOW..).take(8) {
        graph = settled(&graph, json!({"rewire": [{"name": "all", "remove": [name]}]}), None, [now_ms; 2]);
    }
    assert!(graph.encode().len() < first_bytes + 8 * 40);
    assert!(
        graph.wants_pieces(SignalId(0)) && graph.is_total(SignalId(40_000)) && graph.tracks(SignalId(9)).is_empty()
    );
    assert_eq!(graph.open_len(), 0);
}

#[test]
fn no_damage_to_a_dated_graph_makes_its_answers_panic() {
    let mut graph = founded();
    let edits = [
        json!({"rewire": [{"name": "bill", "replace": {"plan/a": "plan/b"}}, {"name": "used", "add": ["m1"]}]}),
        json!({"rewire": [{"name": "bill", "replace": {"plan/b": "plan/c"}}], "remove": ["plan/b"]}),
        json!({"retune": [{"name": "plan/c", "params": {"offset": 4}}, {"name": "used", "params": {"rollover": 100}}],
               "rewire": [{"name": "bill", "remove": ["m0"], "add": ["used"]}]}),
    ];
    for (edit, hour) in edits.into_iter().zip(1..) {
        graph = settled(&graph, edit, (hour == 3).then_some(NOW), [NOW + hour * HOUR, NOW + hour * 2 * HOUR]);
    }
    let (bytes, mut random, mut decoded) = (graph.encode(), Random::seed_from_u64(1), 0);
    for _ in 0..20_000 {
        let mut damaged = bytes.clone();
        for _ in 0..random.random_range(1..4) {
            damaged[random.random_range(0..bytes.len())] = random.random::<u8>() >> random.random_range(0..8);
        }
        let Ok(graph) = Graph::decode(&damaged, graph.kinds()) else { continue };
        decoded += 1;
        graph.ids().for_each(|id| _ = (graph.readers(id), graph.tracks(id), graph.restates_from(id)));
        _ = (graph.edit_dates(graph.settlement()), graph.edited(&Edit::default()).is_ok());
    }
    assert!(decoded > 100, "{decoded}");
}
