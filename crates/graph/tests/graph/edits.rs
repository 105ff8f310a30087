//! Edits, which name only what differs.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use wavefront_graph::*;

fn grid() -> Graph {
    let spec = json!({
        "sources": [{"name": "a"}, {"name": "b"}, {"name": "c", "merge": "sum"}],
        "reactors": [
            {"name": "north", "kind": "sum", "inputs": ["a", "b"]},
            {"name": "alarm", "kind": "threshold", "inputs": ["north"], "params": {"on_above": 9, "off_below": 5}},
            {"name": "south", "kind": "sum", "inputs": ["c"]}]
    });
    Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap()
}

fn edited(graph: &Graph, edit: &Json) -> Result<Edited, GraphError> {
    graph.edited(&serde_json::from_value(edit.clone()).unwrap())
}

#[test]
fn an_edit_adds_removes_rewires_and_retunes_and_does_nothing_the_second_time() {
    let edit = json!({
        "sources": [{"name": "d"}],
        "reactors": [{"name": "energy", "kind": "total", "inputs": ["d"]}],
        "remove": ["a"],
        "rewire": [{"name": "north", "remove": ["a"], "add": ["energy", "south"]}],
        "retune": [{"name": "alarm", "params": {"on_above": 20}}],
    });
    let Edited { graph, plan, .. } = edited(&grid(), &edit).unwrap();
    let expected = "add 2: d, energy\nremove 1: a\nrewire 1: north\nretune 1: alarm\ndrop the state of 1: a\n";
    assert_eq!(plan.to_string(), expected);
    let reactors = graph.to_spec().reactors;
    assert_eq!(Vec::from_iter(reactors.iter().map(|it| &it.name)), ["energy", "south", "north", "alarm"]);
    assert_eq!(reactors[2].inputs, ["b", "energy", "south"]);
    assert_eq!(reactors[3].params, json!({"on_above": 20, "off_below": 5}));
    assert!(edited(&graph, &edit).unwrap().plan.is_empty());
}

#[test]
fn a_mistake_is_refused_by_name() {
    let move_b = |from: &str| json!({"rewire": [{"name": "north", "remove": [from]}, {"name": "south", "add": ["b"]}]});
    assert!(edited(&grid(), &move_b("b")).is_ok());
    for (edit, cause) in [
        (move_b("bb"), r#"reactor "north": it has no input "bb" to remove"#),
        (json!({"remove": ["alarm", "alram"]}), r#""alram": there is none to remove"#),
        (json!({"remove": ["a"]}), r#"reactor "north": it still reads "a""#),
        (json!({"remove": ["z"], "sources": [{"name": "z"}]}), "both defines and removes"),
        (json!({"sources": [{"name": "z"}], "reactors": [{"name": "z", "kind": "sum"}]}), "another signal has"),
        (json!({"rewire": [{"name": "south", "add": ["z"]}]}), r#"unknown input "z""#),
        (json!({"rewire": [{"name": "south", "add": ["c", "a"]}]}), r#"has the input "c" already"#),
        (json!({"rewire": [{"name": "a", "add": ["b"]}]}), "no such reactor"),
        (json!({"rewire": [{"name": "south", "add": ["north"]}, {"name": "north", "add": ["south"]}]}), "cycle"),
        (json!({"rewire": [{"name": "alarm", "add": ["a"]}]}), r#"reactor "alarm""#),
        (json!({"retune": [{"name": "alarm", "params": {"above": 1}}]}), "above"),
    ] {
        let refusal = edited(&grid(), &edit).err().map(|error| error.to_string());
        assert!(refusal.as_ref().is_some_and(|refusal| refusal.contains(cause)), "{edit}: {refusal:?}");
    }
}

#[test]
fn the_edit_between_two_graphs_has_only_what_differs() {
    let (old, mut spec) = (grid(), grid().to_spec());
    spec.sources.reverse();
    spec.reactors.reverse();
    assert_eq!(old.edit_to(&old.successor(&spec).unwrap()), Edit::default());

    spec.sources.insert(0, SourceSpec::new("d", "int", Merge::Last, 0.into()));
    spec.reactors[0].inputs.push("d".into());
    spec.reactors[2].inputs.reverse();
    spec.reactors.remove(1);
    let new = old.successor(&spec).unwrap();
    let edit = old.edit_to(&new);
    let expected = json!({
        "sources": [{"name": "d", "type": "int", "merge": "last", "initial": 0}],
        "reactors": [{"name": "north", "kind": "sum", "inputs": ["b", "a"]}],
        "remove": ["alarm"],
        "rewire": [{"name": "south", "add": ["d"]}],
    });
    assert_eq!(serde_json::to_value(&edit).unwrap(), expected);
    assert!(old.edited(&edit).unwrap().graph.plan_change(&new).is_empty());
}

#[test]
fn an_added_alarm_is_refused_while_its_source_has_shown_only_a_zero_that_nobody_stated() {
    let mut rig = crate::rig::Rig::new(&[json!({"name": "volts"})]);
    let old = rig.engine.graph().clone();
    let limits = json!({"on_below": 207, "off_above": 215});
    let alarm = json!({"name": "alarm", "kind": "threshold", "inputs": ["volts"], "params": limits});
    let verdict = |rig: &crate::rig::Rig, edit: &Edit| {
        let edited = old.edited(edit).unwrap();
        edited.doubted.check(&edited.graph, &rig.engine.save().into_iter().collect()).map_err(|it| it.to_string())
    };
    let added: Edit = serde_json::from_value(json!({"reactors": [alarm]})).unwrap();
    assert!(verdict(&rig, &added).unwrap_err().contains("before any reading"));
    let whole = crate::rig::graph(old.kinds(), &[json!({"name": "volts", "initial": 0}), alarm]).unwrap();
    assert_eq!(verdict(&rig, &old.edit_to(&whole)), Ok(()));
    rig.write("volts", 230).wave(1000).write("volts", 0).wave(2000);
    assert_eq!(verdict(&rig, &added), Ok(()));
}

#[test]
fn so_is_one_that_compares_a_reading_with_such_a_zero() {
    use crate::rig::{Rig, reactor};
    let over = json!({"names": ["load", "limit"], "value": "load > limit", "type": "bool"});
    let formula = [reactor("alarm", "formula", &["load", "limit"], over)];
    let headroom = |weights: [i64; 2], limits| {
        let room = reactor("room", "linear", &["limit", "load"], json!({"weights": weights}));
        [room, reactor("alarm", "threshold", &["room"], limits)]
    };
    let below = headroom([1, -1], json!({"on_below": 0, "off_above": 10, "on_delay_ms": 5000}));
    let mut rig = Rig::new(&[json!({"name": "load"})]);
    rig.write("load", 500).wave(1000);
    let is_refused = |limit: Json, reactors: &[Json]| {
        let (old, saved) = (rig.engine.graph(), rig.engine.save());
        let whole = serde_json::from_value(json!({"sources": [{"name": "load"}, limit], "reactors": reactors}));
        let edited = old.edited(&old.edit_to_file(&whole.unwrap()).unwrap()).unwrap();
        let state = |id| Some((id, saved[edited.graph.predecessor(id, old)?.index()].1.clone()));
        edited.doubted.check(&edited.graph, &edited.doubted.signals(&edited.graph).filter_map(state).collect()).is_err()
    };
    for reactors in [&formula[..], &below] {
        assert!(is_refused(json!({"name": "limit"}), reactors));
        assert!(!is_refused(json!({"name": "limit", "initial": 0}), reactors));
        assert!(!is_refused(json!({"name": "limit", "starts_empty": true}), reactors));
    }
    let both_count = headroom([-1, -1], json!({"on_below": -400, "off_above": -300}));
    assert!(!is_refused(json!({"name": "limit"}), &both_count), "no reading of it would clear that");
}

/// Half of its input, and half of what it showed.
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Smooth(i64);

impl wavefront_graph::Reactor for Smooth {
    type Inputs = wavefront_graph::Levels<i64>;
    type Output = i64;
    type Params = ();

    fn react(
        &mut self,
        inputs: wavefront_graph::View<Self::Inputs>,
        _: &mut wavefront_graph::Wave,
    ) -> wavefront_graph::Result<i64> {
        self.0 = (self.0 + inputs.values().sum::<wavefront_graph::Result<i64>>()?) / 2;
        Ok(self.0)
    }
}

#[test]
fn so_is_one_behind_state_or_an_authors_kind_but_only_if_that_zero_brings_it_on() {
    use crate::rig::{Rig, graph, reactor};
    let signals = [
        json!({"name": "volts"}),
        json!({"name": "load"}),
        reactor("used", "total", &["load"], json!(null)),
        reactor("both", "sum", &["volts", "used"], json!(null)),
        reactor("own", "smooth", &["volts", "load"], json!(null)),
        reactor("sound", "smooth", &["load"], json!(null)),
    ];
    let mut rig = Rig::of(graph(&Kinds::standard().kind::<Smooth>("smooth"), &signals).unwrap());
    rig.write("load", 100).wave(1000);
    let is_refused = |input, limits, rewire| {
        let edit = json!({"reactors": [reactor("alarm", "threshold", &[input], limits)], "rewire": rewire});
        let edited = rig.engine.graph().edited(&serde_json::from_value(edit).unwrap()).unwrap();
        let (old, saved) = (rig.engine.graph(), rig.engine.save());
        let state = |id| Some((id, saved[edited.graph.predecessor(id, old)?.index()].1.clone()));
        edited.doubted.check(&edited.graph, &edited.doubted.signals(&edited.graph).filter_map(state).collect()).is_err()
    };
    let below = |limit| json!({"on_below": limit, "off_above": limit});
    for input in ["both", "own"] {
        assert!(is_refused(input, below(207), json!([])), "{input}");
        assert!(!is_refused(input, below(40), json!([])), "{input}");
        assert!(!is_refused(input, json!({"on_above": 40, "off_below": 40}), json!([])), "{input}");
    }
    assert!(!is_refused("sound", below(207), json!([])));
    assert!(is_refused("sound", below(40), json!([{"name": "sound", "remove": ["load"], "add": ["volts"]}])));
}

#[test]
fn an_undo_names_no_more_than_its_edit() {
    let undo = |edit: Json| {
        let (old, edit): (_, Edit) = (grid(), serde_json::from_value(edit).unwrap());
        serde_json::to_value(old.undo_of(&edit, &old.edited(&edit).unwrap().graph)).unwrap()
    };
    let retune = |params| json!({"retune": [{"name": "alarm", "params": params}]});
    assert_eq!(
        undo(retune(json!({"on_above": 20, "on_delay_ms": 7}))),
        retune(json!({"on_above": 9, "on_delay_ms": null}))
    );
    assert_eq!(
        undo(
            json!({"sources": [{"name": "d"}], "remove": ["a"], "rewire": [{"name": "north", "remove": ["a"], "add": ["d"]}]})
        ),
        json!({
            "sources": [{"name": "a", "type": "int", "merge": "last", "initial": 0}],
            "remove": ["d"],
            "rewire": [{"name": "north", "remove": ["d"], "add": ["a"]}],
        })
    );
}

#[test]
fn an_undo_gives_every_place_its_input_back() {
    let (mut random, mut undone) = (Xoshiro256PlusPlus::seed_from_u64(1), 0);
    for (kind, first_free) in [("sum", 0), ("bill", 1), ("digest", usize::MAX)].repeat(300) {
        let (inputs, steps) = (random.random_range(2..5), random.random_range(1..4));
        let mut name = || format!("s{}", random.random_range(0..6));
        let spec = json!({
            "sources": Vec::from_iter((0..6).map(|it| json!({"name": format!("s{it}"), "initial": 1}))),
            "reactors": [{"name": "r", "kind": kind, "inputs": Vec::from_iter((0..inputs).map(|_| name()))}],
        });
        let rewires = (0..steps).map(|step| match (step + inputs) % 3 {
            0 => json!({"name": "r", "remove": [name()]}),
            1 => json!({"name": "r", "add": [name()]}),
            _ => json!({"name": "r", "replace": {name(): name()}}),
        });
        let edit: Edit = serde_json::from_value(json!({"rewire": Vec::from_iter(rewires)})).unwrap();
        let Ok(old) = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()) else { continue };
        let Ok(new) = old.edited(&edit) else { continue };
        let back = new.graph.edited(&old.undo_of(&edit, &new.graph)).unwrap().graph;
        let places = |graph: &Graph| {
            let mut inputs = graph.to_spec().reactors.remove(0).inputs;
            inputs.get_mut(first_free..).unwrap_or_default().sort();
            inputs
        };
        assert_eq!(places(&back), places(&old), "{edit:?}");
        undone += usize::from(!new.plan.is_empty());
    }
    assert!(undone > 100, "{undone}");
}
