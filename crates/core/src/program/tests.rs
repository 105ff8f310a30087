use super::cell_state::Sizes;
use super::change::Bridge;
use super::prepare::{Intent, Prepare};
use super::{Apply, Genesis, PackedProgram, Program, batch, plan};
use std::sync::Arc;
use wavefront_graph::{Graph, GraphSpec, Kinds, RuleSet, SignalId, Update, Value};
use wavefront_workload::{Shape, Size};

fn generated(shape: Shape, scale: f64) -> Graph {
    Graph::new(&shape.generate(Size { scale, ..Size::default() }).graph, &Kinds::standard()).unwrap()
}

fn update(source: SignalId) -> Update {
    Update::new(source, 0, Value::Int(source.0.into()))
}

pub fn edit_goal(apply: Apply) -> Intent {
    Intent::Edit { apply, holder: None, log: Default::default() }
}

#[test]
fn every_source_is_routed_to_its_home_and_its_readers() {
    for shape in [Shape::Halvard, Shape::Scrambled] {
        let graph = generated(shape, 1.0);
        let (cut, program) = (plan::cut(&graph, 30), Genesis::new(generated(shape, 1.0), 30).unwrap().program);
        assert!(graph.ids().all(|signal| program.cell_of(signal) == cut.cell_of[signal.index()]));
        let updates: Vec<Update> = graph.ids().take(graph.source_count()).map(update).collect();
        let (batch, mut routed) = (program.batch("writer", 1, &updates), 0);
        let entry = batch::entries(&batch.entry).next().unwrap();
        for run in batch::runs(entry.runs) {
            let route = &program.routes[run.route as usize];
            for packed in batch::updates(run.updates) {
                let source = route.sources()[packed.source.index()];
                let mut cells: Vec<_> =
                    graph.readers(source).iter().chain([&source]).map(|&id| program.cell_of(id)).collect();
                cells.sort_unstable();
                cells.dedup();
                assert_eq!((packed.value, &route.cells), (update(source).value, &cells));
                routed += 1;
            }
        }
        let named: Vec<_> = updates.iter().map(|update| (graph.name(update.source), update.clone())).collect();
        let by_name = program.misfit("writer", 1, &named);
        assert_eq!((routed, entry.digest), (updates.len(), batch::entries(&by_name.entry).next().unwrap().digest));
    }
}

pub fn stored_graph() -> Graph {
    let sources: Vec<_> = (0..300).map(|n| format!("in/{n}")).collect();
    let spec = serde_json::json!({
        "sources": Vec::from_iter(sources.iter().map(|name| serde_json::json!({"name": name}))),
        "reactors": [{"name": "all", "kind": "sum", "inputs": sources},
                     {"name": "twice", "kind": "linear", "inputs": ["all"], "params": {"weights": [2]}}],
    });
    Graph::new(&GraphSpec::from_json(&spec.to_string()).unwrap(), &Kinds::standard()).unwrap()
}

/// Data folders hold this form, so the file must never be written anew.
#[test]
fn a_stored_program_opens() {
    let (graph, stored) = (stored_graph(), include_bytes!("../../tests/data/folded-program"));
    let program = postcard::from_bytes::<PackedProgram>(stored).unwrap().unpack(graph.kinds()).unwrap();
    assert_eq!(program.graph.to_spec(), graph.to_spec());
    let made = Genesis::new(stored_graph(), 1).unwrap();
    let updates = [update(program.graph.source("in/299").unwrap())];
    assert_eq!(program.batch("writer", 1, &updates).entry, made.program.batch("writer", 1, &updates).entry);
    assert_eq!((program.graph_id(), program.cell_of(updates[0].source)), (made.program.graph_id(), 0));
}

/// Format 1 had the version of the time zone database in the hashes of the calendar's kinds, and no rules.
#[test]
fn a_program_from_another_time_zone_database_opens_and_gets_rules() {
    let spec = r#"{"reactors": [{"name": "price", "kind": "tariff", "params": {"zone": "Europe/Oslo", "price": 1}}]}"#;
    let graph = Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap().under(RuleSet::Two);
    let plain = crate::types::encode(&(graph.encode_as_written(), plan::cut(&graph, 1), 1_usize, Vec::<String>::new()));
    let code = vec![("kind tariff", 2025_u64), ("type int", 0)];
    let stored = crate::types::encode(&(0_u64, code, zstd::bulk::compress(&plain, 0).unwrap()));
    let mut packed: PackedProgram = postcard::from_bytes(&stored).unwrap();
    packed.complete(&packed.unpack(graph.kinds()).unwrap());

    let newer = Kinds::standard().time_zone("Europe/Oslo", "9999a", b"never read");
    let reopened = packed.unpack(&newer).unwrap();
    assert_eq!(reopened.graph.encode(), graph.encode());
    assert_eq!(reopened.graph_id(), xxhash_rust::xxh3::xxh3_64(&graph.encode_as_written()) >> 11);
    assert_eq!(reopened.graph.outdated_zones().len(), 1);
}

fn prepare(old: &Arc<Program>, goal: Intent) -> Bridge {
    Prepare { old: old.clone(), goal, nodes: 30, may_cut_anew: true, entropy: 0, leader: String::new() }
        .bridge()
        .unwrap()
}

#[test]
fn a_stored_program_keeps_its_rules_until_a_change_raises_them() {
    let (kinds, stored) = (Kinds::standard(), include_bytes!("../../tests/data/folded-program"));
    let old = postcard::from_bytes::<PackedProgram>(stored).unwrap().unpack(&kinds).unwrap();
    let edit = serde_json::from_str(r#"{"sources": [{"name": "added"}]}"#).unwrap();
    let edited = prepare(&old, edit_goal(Apply::new(old.graph_id(), &edit, &old.graph.edited(&edit).unwrap(), vec![])));
    let raised = prepare(&edited.new, Intent::NewestRules { recollections: [].into(), stopped_ms: 0, edited_ms: None });
    assert_eq!(raised.new.graph.rule_set(), RuleSet::Three, "it takes one step at a time");
    let raised = prepare(&raised.new, Intent::NewestRules { recollections: [].into(), stopped_ms: 0, edited_ms: None });
    let lineage = |bridge: &Bridge| bridge.packed.unpack(&kinds).map(|it| (it.graph.rule_set(), it.graph.edits()));
    assert_eq!((lineage(&edited), lineage(&raised)), (Ok((RuleSet::Two, 1)), Ok((RuleSet::NEWEST, 1))));
    assert!(raised.new.graph_id() == edited.new.graph_id() && raised.new.has_the_cut_of(&edited.new));
}

#[test]
fn of_two_edits_that_differ_only_in_their_dates_one_is_in_force() {
    let spec = r#"{"sources": [{"name": "use"}], "reactors": [{"name": "used", "kind": "total", "inputs": ["use"]}]}"#;
    let old =
        Genesis::new(Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap(), 1).unwrap().program;
    let edit =
        serde_json::from_str(r#"{"sources": [{"name": "more"}], "rewire": [{"name": "used", "add": ["more"]}]}"#)
            .unwrap();
    let [made, other] = [None, Some(0)]
        .map(|from_ms| Apply::new(old.graph_id(), &edit, &old.graph.edited_from(&edit, from_ms).unwrap(), vec![]));
    let new = prepare(&old, edit_goal(made.clone())).packed.unpack(&Kinds::standard()).unwrap();
    assert_eq!((made.is_in_force(&new), other.is_in_force(&new)), (true, false));
    assert_eq!(["use", "more"].map(|name| new.graph.born_in(new.graph.find(name).unwrap())), [0, 1]);
}

#[test]
fn a_cell_is_split_by_state_unless_one_signal_has_most_of_it() {
    let old = Genesis::new(generated(Shape::Halvard, 1.0), 2).unwrap().program;
    let split = |largest| prepare(&old, Intent::Split([(0, Sizes { total: 3 << 30, largest })].into(), 1 << 30));
    let bridge = split(vec![]);
    let parts = bridge.origins.iter().filter(|&&origin| origin == Some(0)).count();
    assert!((3..=5).contains(&parts) && bridge.moves.transfers.is_empty(), "{:?}", bridge.origins);
    assert!(bridge.new.cells[..parts].iter().all(|part| 2 * part.owned().len() < old.cells[0].owned().len()));
    assert!(split(vec![(old.cells[0].owned()[0], 5 << 29)]).new.has_the_cut_of(&old));
}

#[test]
fn an_edit_leaves_other_signals_in_their_cells() {
    let old = Genesis::new(generated(Shape::Halvard, 1.0), 30).unwrap().program;
    let (first, last) = (SignalId(old.graph.source_count() as u32), old.graph.ids().next_back().unwrap());
    let edit = serde_json::json!({
        "sources": [{"name": "new"}],
        "reactors": [{"name": "new/load", "kind": "sum", "inputs": ["new"]}],
        "rewire": [{"name": old.graph.name(first), "add": ["new/load"]}],
    });
    let edit = serde_json::from_value(edit).unwrap();
    let apply = Apply::new(old.graph_id(), &edit, &old.graph.edited(&edit).unwrap(), vec![]);
    assert!(apply.edit.len() < 4000);
    let bridge = prepare(&old, edit_goal(apply));
    assert!(bridge.moves.transfers.iter().all(|it| it.purpose != super::moves::Purpose::Moving), "no state moves");
    let new = bridge.new;
    let cell_of = |name| new.cell_of(new.graph.find(name).unwrap());
    assert!((0..=last.0).map(SignalId).all(|id| cell_of(old.graph.name(id)) == old.cell_of(id)));
    assert_eq!([cell_of("new"), cell_of("new/load")], [old.cell_of(first); 2]);
}
