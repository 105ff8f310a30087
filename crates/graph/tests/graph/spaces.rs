//! Key spaces in the graph: what is declared, stored, refused and used.

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use wavefront_graph::standard::Lookup;
use wavefront_graph::{Custom, Edit, Graph, GraphBuilder, GraphSpec, KeySpace, Kinds, Merge, Part, SignalId};

const DAY_MS: u64 = 86_400_000;

fn national() -> Json {
    let reactor = |name, kind, per: Option<&str>, inputs: &[&str]| json!({"name": name, "kind": kind, "per": per, "inputs": inputs});
    let meter = Some("meter");
    json!({
        "keys": {"meter": {"expected": 1000, "retain_days": 40}, "feeder": {"expected": 9, "retain_days": 90, "parts": 3}},
        "sources": [
            {"name": "dial", "per": "meter"}, {"name": "plan_of", "per": "meter"}, {"name": "feeder_of", "per": "meter"},
            {"name": "spot", "starts_empty": true}, {"name": "flat", "initial": 7}, {"name": "other"},
            {"name": "limit", "per": "feeder"},
        ],
        "reactors": [
            {"name": "plan/1", "kind": "linear", "inputs": ["spot"], "params": {"weights": [2]}},
            reactor("used", "register", meter, &["dial"]),
            reactor("price", "lookup", meter, &["plan_of", "flat", "plan/1"]),
            reactor("bill", "bill", meter, &["price", "used"]),
            {"name": "invoice", "kind": "close", "per": "meter", "inputs": ["bill"], "params": {"zone": "UTC", "period": "month"}},
            reactor("feeder/used", "group_sum", Some("feeder"), &["feeder_of", "used"]),
            reactor("all", "group_sum", None, &["bill"]),
            reactor("own_limit", "lookup", meter, &["feeder_of", "limit"]),
        ],
    })
}

fn check(spec: Json) -> Result<Graph, String> {
    Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).map_err(|error| error.to_string())
}

fn graph() -> Graph {
    check(national()).unwrap()
}

fn edit(edit: Json) -> Edit {
    serde_json::from_value(edit).unwrap()
}

/// What one part uses, as `name` for a plain signal, `name#` for the same part, and `name*` for all parts.
fn used_by(graph: &Graph, name: &str, is_partial: bool) -> String {
    let reader = graph.part_id(Part { signal: graph.find(name).unwrap(), index: 2, is_partial });
    let used = BTreeSet::from_iter(graph.uses(reader).map(|(id, _)| id));
    let shown = |&id: &SignalId| {
        let Some(part) = graph.part(id) else { return graph.name(id).to_owned() };
        let has_all = graph.parts_of(part.signal, part.is_partial).all(|other| used.contains(&other));
        assert!(has_all || part.index == 2);
        format!("{}{}", graph.name(part.signal), if has_all { '*' } else { '#' })
    };
    Vec::from_iter(BTreeSet::from_iter(used.iter().map(shown))).join(" ")
}

#[test]
fn any_pattern_of_keys_spreads_evenly_and_keeps_its_part() {
    let space = KeySpace { name: "meter".into(), expected: 0, retain_days: 1, parts: 64 };
    for stride in (0..48).map(|shift| 1 << shift).chain([10, 1000, 1_000_000, 999_999_937]) {
        let mut counts = [0; 64];
        (0..64_000).for_each(|key| counts[space.part_of(key * stride) as usize] += 1);
        assert!(counts.iter().all(|count| (850..1150).contains(count)), "{stride}: {counts:?}");
    }
    assert_eq!([0, 1, 2, u64::MAX].map(|key| space.part_of(key)), [0, 21, 54, 45]);
}

#[test]
fn part_ids_follow_the_signals_without_a_gap() {
    let graph = graph();
    assert_eq!(graph.part_ids().len(), 16 * (3 + 5 + 2) + 3 * 2);
    assert!(graph.part_ids().all(|id| graph.part_id(graph.part(id).unwrap()) == id));
    assert!(graph.ids().chain([SignalId(graph.id_count() as u32)]).all(|id| graph.part(id).is_none()));
    assert_eq!(BTreeSet::from_iter(graph.ids().flat_map(|id| graph.units_of(id))), graph.units().collect());
}

#[test]
fn every_form_of_a_graph_keeps_its_spaces() {
    let (graph, kinds) = (graph(), Kinds::standard());
    let in_toml = GraphSpec::from_toml(&toml::to_string(&graph.to_spec()).unwrap()).unwrap();
    let copies = [
        Graph::new(&in_toml, &kinds).unwrap(),
        graph.fold().open(&kinds).unwrap(),
        Graph::decode(&graph.encode(), &kinds).unwrap(),
        Graph::decode(&graph.encode_for_clients(), &kinds).unwrap(),
    ];
    for copy in copies {
        assert_eq!((copy.to_spec(), copy.digest()), (graph.to_spec(), graph.digest()));
        assert!(graph.part_ids().all(|id| copy.part(id) == graph.part(id)));
    }
    let bytes = graph.encode_as_written();
    assert!((0..bytes.len()).all(|len| Graph::decode(&bytes[..len], &kinds).is_err()));
    for (place, flipped) in (0..bytes.len()).flat_map(|place| [(place, 1), (place, 0x40)]) {
        let mut damaged = bytes.clone();
        damaged[place] ^= flipped;
        Graph::decode(&damaged, &kinds).iter().for_each(|it| it.part_ids().for_each(|id| _ = it.uses(id).count()));
    }
}

#[test]
fn a_part_uses_the_same_part_of_all_that_tells_its_amounts() {
    let graph = graph();
    assert_eq!(used_by(&graph, "used", false), "dial# feeder_of#");
    assert_eq!(used_by(&graph, "price", false), "dial# flat plan/1 plan_of# spot");
    assert_eq!(used_by(&graph, "bill", false), "dial# flat plan_of# price# spot used#");
    assert_eq!(used_by(&graph, "invoice", false), "bill# dial# flat plan_of# spot");
    assert_eq!(used_by(&graph, "feeder/used", true), "dial# feeder_of# used#");
    assert_eq!(used_by(&graph, "feeder/used", false), "feeder/used*");
    assert_eq!(used_by(&graph, "own_limit", false), "dial# feeder_of# limit*");
    let all = graph.find("all").unwrap();
    assert!(graph.uses(all).map(|(id, _)| id).eq(graph.parts_of(all, true)));
    assert_eq!(graph.uses(graph.find("bill").unwrap()).count(), 0);
}

#[test]
fn what_a_keyed_reactor_depends_on_is_kept_as_long_and_mappings_may_lie_ahead() {
    let graph = graph();
    let days = |name| graph.retain_ms(graph.find(name).unwrap()).map(|ms| ms / DAY_MS);
    assert_eq!(["dial", "spot", "flat", "other", "limit"].map(days), [Some(40), Some(40), Some(40), None, Some(90)]);
    let ahead = |name| graph.ahead_ms(graph.find(name).unwrap()) / DAY_MS;
    assert_eq!(["dial", "plan_of", "feeder_of"].map(ahead), [0, 366, 366]);
    assert!(["used", "bill", "feeder/used", "all"].iter().all(|name| graph.is_total(graph.find(name).unwrap())));
}

#[test]
fn a_wiring_that_has_no_meaning_is_refused_by_name() {
    let cases = [
        (json!({"kind": "sum", "inputs": ["used"]}), "input \"used\" is per \"meter\", but it has no `per`"),
        (
            json!({"kind": "sum", "per": "meter", "inputs": ["used", "limit"]}),
            "\"limit\" is per \"feeder\", but it is per \"meter\"",
        ),
        (json!({"kind": "sum", "per": "meter", "inputs": ["flat"]}), "it would have no keys"),
        (json!({"kind": "sum", "per": "house", "inputs": ["flat"]}), "\"house\""),
        (json!({"kind": "total_by_key", "per": "meter", "inputs": ["dial"]}), "has keys of its own"),
        (
            json!({"kind": "close", "per": "meter", "inputs": ["price"], "params": {"zone": "UTC", "period": "day"}}),
            "the level of \"price\"",
        ),
        (
            json!({"kind": "so_far", "per": "meter", "inputs": ["dial"], "params": {"zone": "UTC", "period": "day"}}),
            "the level of \"dial\"",
        ),
        (json!({"kind": "total", "inputs": ["all"]}), "the values of \"all\""),
        (json!({"kind": "bill", "per": "meter", "inputs": ["all", "used"]}), "a running total of its own meters"),
        (
            json!({"kind": "bill", "per": "meter", "inputs": ["other", "used"]}),
            "the source \"other\", which starts at 0",
        ),
        (json!({"kind": "lookup", "per": "meter", "inputs": ["used", "flat"]}), "\"used\" is no mapping"),
        (json!({"kind": "lookup", "per": "feeder", "inputs": ["plan_of", "flat"]}), "so it must be too"),
        (json!({"kind": "lookup", "per": "meter", "inputs": ["plan_of", "used"]}), "one signal of another key space"),
        (json!({"kind": "lookup", "per": "meter", "inputs": ["plan_of"]}), "plain signals after its mapping"),
        (json!({"kind": "group_sum", "inputs": ["feeder_of", "used"]}), "must name the key space of the groups"),
        (json!({"kind": "group_sum", "per": "feeder", "inputs": ["used"]}), "takes no `per`"),
        (
            json!({"kind": "group_sum", "per": "feeder", "inputs": ["limit", "used"]}),
            "its mapping \"limit\" is per \"feeder\"",
        ),
        (json!({"kind": "pick", "inputs": ["flat"], "params": {"key": 1}}), "\"flat\" has no `per`"),
        (json!({"kind": "top", "inputs": ["used"], "params": {"n": 0}}), "n must be from 1"),
    ];
    for (mut reactor, expected) in cases {
        reactor["name"] = "wrong".into();
        let mut spec = national();
        spec["reactors"].as_array_mut().unwrap().push(reactor.clone());
        let edited = graph().edited(&edit(json!({"reactors": [reactor]}))).map(|it| it.graph);
        for refusal in [check(spec).unwrap_err(), edited.unwrap_err().to_string()] {
            assert!(refusal.starts_with("reactor \"wrong\": ") && refusal.contains(expected), "{refusal}");
        }
    }
}

#[test]
fn a_source_or_a_space_that_has_no_meaning_is_refused_by_name() {
    let cases = [
        (json!({"sources": [{"name": "a", "per": "house"}]}), "source \"a\": unknown key space \"house\""),
        (json!({"sources": [{"name": "a", "per": "meter", "merge": "sum_by_key"}]}), "source \"a\": with `per`"),
        (json!({"sources": [{"name": "a", "per": "meter", "remember": 5}]}), "retain_days holds"),
        (json!({"keys": {"a": {"expected": 1, "retain_days": 0}}}), "key space \"a\": retain_days"),
        (json!({"keys": {"a": {"expected": 1, "retain_days": 1, "parts": 0}}}), "key space \"a\": parts"),
        (json!({"keys": {"meter": {"expected": 1, "retain_days": 1, "parts": 2}}}), "it has 16 parts"),
        (json!({"remove_keys": ["feeder"]}), "source \"limit\": unknown key space \"feeder\""),
    ];
    for (change, expected) in cases {
        let refusal = graph().edited(&edit(change)).err().unwrap().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
}

#[test]
fn a_new_graph_file_keeps_the_parts_and_replaces_a_signal_that_changes_its_space() {
    let (old, mut spec) = (graph(), national());
    spec["keys"]["meter"]["expected"] = 4_000_000.into();
    spec["keys"]["house"] = json!({"expected": 4_000_000, "retain_days": 1});
    spec["sources"][5]["per"] = "house".into();
    let edited = old.edited(&old.edit_to(&check(spec).unwrap())).unwrap();
    assert_eq!(Vec::from_iter(edited.graph.spaces().iter().map(|space| space.parts)), [3, 1024, 16]);
    assert_eq!((edited.plan.keys, edited.plan.replaced), (vec!["house".into(), "meter".into()], vec!["other".into()]));
    assert_eq!(edited.graph.edited(&edited.graph.edit_to(&old)).unwrap().graph.digest(), old.digest());
}

#[test]
fn an_edit_of_a_looked_up_price_reaches_the_bill_and_a_new_plan_holds_for_all_times() {
    let (old, from_ms) = (graph(), 1_800_000_000_000);
    let retuned = edit(json!({"retune": [{"name": "plan/1", "params": {"weights": [3]}}]}));
    let new = old.edited_from(&retuned, Some(from_ms)).unwrap().graph;
    assert_eq!(new.restated(new.find("bill").unwrap()), [(new.find("used").unwrap(), from_ms)]);

    let added = json!({"sources": [{"name": "night", "initial": 1}], "rewire": [{"name": "price", "add": ["night"]}]});
    let edited = old.edited(&edit(added)).unwrap();
    let date = edited.plan.dates.iter().find(|date| date.signal == "price").unwrap();
    assert_eq!((&date.inputs[..], date.from_ms), (&["night".to_owned()][..], Some(0)));
    assert_eq!(edited.graph.dated().price_lists(edited.graph.find("price").unwrap()).len(), 1);
    let shifting = edit(json!({"rewire": [{"name": "price", "remove": ["flat"]}]}));
    assert!(old.edited(&shifting).err().unwrap().to_string().contains("another meaning"));
}

#[test]
fn a_lookup_takes_any_type_of_a_program_and_its_code_stays_the_same() {
    #[derive(Default, Serialize, Deserialize)]
    struct Band(String);
    impl Custom for Band {
        const NAME: &str = "band";
    }
    let kinds = Kinds::standard().value_type::<Band>();
    let mut builder = GraphBuilder::new(&kinds);
    let meter = builder.keys("meter", 10, 1);
    let (band_of, band) =
        (builder.per(&meter).source::<i64>("band_of", Merge::Last), builder.source::<Band>("band", Merge::Last));
    builder.per(&meter).reactor::<Lookup<Band>>("own", (band_of, [band]), ());
    let graph = builder.build().unwrap().fold().open(&kinds).unwrap();
    assert_eq!(graph.value_type(graph.find("own").unwrap()).name(), "band");
    assert!(Kinds::standard().code_ids().iter().all(|id| kinds.code_ids().contains(id)));
}
