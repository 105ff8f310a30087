//! What any cut must satisfy, and what it should make of the usual shapes of graph.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};
use wavefront_core::NodeId;
use wavefront_core::plan::{Assignment, CellShape, Host, cut, place};
use wavefront_graph::{Graph, GraphSpec, Kinds, Level, Reactor, SignalId, View, Wave};
use wavefront_workload::{Shape, Size};

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Echo;

impl Reactor for Echo {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> wavefront_graph::Result<i64> {
        input.value()
    }
}

fn build(spec: &GraphSpec) -> Graph {
    Graph::new(spec, &Kinds::standard()).unwrap()
}

/// Signals are named by number, sources first. A reactor with `rounds` is a digest, and one without a sum.
fn numbered(sources: usize, reactors: impl IntoIterator<Item = (Vec<usize>, u32)>) -> Graph {
    let reactor = |(number, (inputs, rounds)): (usize, (Vec<usize>, u32))| {
        let inputs: Vec<String> = inputs.iter().map(usize::to_string).collect();
        let (kind, params) = if rounds == 0 { ("sum", json!({})) } else { ("digest", json!({ "rounds": rounds })) };
        json!({ "name": number.to_string(), "kind": kind, "inputs": inputs, "params": params })
    };
    let reactors: Vec<Value> = (sources..).zip(reactors).map(reactor).collect();
    let sources: Vec<Value> = (0..sources).map(|number| json!({ "name": number.to_string(), "type": "int" })).collect();
    build(&GraphSpec::from_json(&json!({ "sources": sources, "reactors": reactors }).to_string()).unwrap())
}

/// Cells on the longest path.
fn levels(cells: &[CellShape]) -> usize {
    let mut levels: Vec<usize> = Vec::new();
    for cell in cells {
        levels.push(1 + cell.upstream.iter().map(|&upstream| levels[upstream as usize]).max().unwrap_or(0));
    }
    levels.into_iter().max().unwrap()
}

fn shapes(graph: &Graph, nodes: usize) -> Vec<CellShape> {
    cut(graph, nodes).shapes(graph)
}

fn generated(shape: Shape) -> Graph {
    build(&shape.generate(Size::default()).graph)
}

/// Rebalances on the first `nodes` nodes until nothing moves, and gives each node's reactors.
fn settle(cells: &[CellShape], assignments: &mut Vec<Vec<Assignment>>, nodes: u64, runners: usize) -> Vec<u32> {
    let zone = |id| ["a", "b", "c"][id as usize % 3];
    let host = |id| Host {
        id: NodeId(id),
        zone: zone(id),
        round_trip_us: id,
        is_leader: id == 0,
        is_root: false,
        ..Host::default()
    };
    let hosts: Vec<Host> = (0..nodes).map(host).collect();
    let caught_up = |nodes: Vec<NodeId>| nodes.into_iter().map(|node| Assignment { node, caught_up: true }).collect();
    let settled = (0..20).any(|_| {
        let next: Vec<_> = place(cells, &hosts, assignments, runners, true).into_iter().map(caught_up).collect();
        std::mem::replace(assignments, next) == *assignments
    });
    assert!(settled, "cells still move after 20 rounds");
    let mut reactors = vec![0; nodes as usize];
    for (cell, assignments) in cells.iter().zip(assignments) {
        assignments.iter().for_each(|assignment| reactors[assignment.node.0 as usize] += cell.reactors);
    }
    reactors
}

#[test]
fn halvard_spreads_over_150_nodes_in_four_levels_and_again_after_an_outage() {
    for shape in [Shape::Halvard, Shape::Scrambled] {
        let cells = shapes(&generated(shape), 150);
        assert_eq!(levels(&cells), 4);
        assert!(cells.iter().map(|cell| cell.upstream.len()).sum::<usize>() <= 160);
        for (runners, busy_min) in [(1, 100), (2, 135)] {
            let mut assignments = Vec::new();
            for (nodes, busy_min) in [(150, busy_min), (76, 75), (150, busy_min)] {
                let reactors = settle(&cells, &mut assignments, nodes, runners);
                assert!(reactors.iter().filter(|&&count| count > 0).count() >= busy_min, "{reactors:?}");
                assert!(reactors.iter().all(|&count| count <= 400), "{reactors:?}");
            }
        }
    }
}

#[test]
fn halvard_gives_each_node_of_a_small_cluster_similar_work() {
    let graph = generated(Shape::Halvard);
    for nodes in [5, 9] {
        let reactors = settle(&shapes(&graph, nodes), &mut Vec::new(), nodes as u64, 2);
        let mean = 2 * 6000 / nodes as u32;
        assert!(reactors.iter().all(|&count| count.abs_diff(mean) < mean / 4), "{reactors:?}");
    }
}

#[test]
fn a_mesh_keeps_to_few_hops_and_links() {
    let cells = shapes(&generated(Shape::Mesh), 150);
    assert!(levels(&cells) <= 6 && (5..=17).contains(&cells.len()), "{cells:?}");
}

#[test]
fn cheap_reactors_on_the_same_sources_share_cells() {
    let cells = shapes(&generated(Shape::Wide), 16);
    assert!(cells.iter().filter(|cell| cell.upstream.is_empty()).count() <= 3, "{cells:?}");
}

#[test]
fn a_graph_without_reactors_has_one_cell() {
    let cut = cut(&numbered(3, []), 5);
    assert_eq!((cut.cells, cut.cell_of), (1, vec![0; 3]));
}

#[test]
fn a_cheap_chain_takes_few_hops_however_deep() {
    for depth in [300, 5000] {
        let chain = numbered(1, (0..depth).map(|input| (vec![input], 0)));
        assert!((2..=6).contains(&levels(&shapes(&chain, 150))));
    }
}

#[test]
fn a_costly_chain_becomes_a_pipeline() {
    let cells = shapes(&numbered(1, (0..64).map(|input| (vec![input], 200_000))), 8);
    assert!(cells.len() >= 16 && cells.iter().all(|cell| cell.reactors <= 4), "{cells:?}");
}

#[test]
fn costly_reactors_side_by_side_get_a_few_even_cells_a_node() {
    let digests = (0..256).map(|source| (vec![source], 50_000 * (1 + source as u32 % 4)));
    let cells = shapes(&numbered(256, digests.chain([((256..512).collect(), 0)])), 8);
    let total_ns: u64 = cells.iter().map(|cell| cell.cost_ns).sum();
    assert_eq!(levels(&cells), 2);
    assert!(cells.iter().all(|cell| cell.cost_ns < total_ns / 24), "{cells:?}");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn cells_are_a_dag_in_order_and_none_is_empty(
        (sources, nodes, reach) in (1..30usize, 0..40usize, 1..100usize),
        rounds in prop::sample::select(vec![0, 1, 100_000]),
        reactors in prop::collection::vec((prop::collection::vec(0..100usize, 1..8), any::<bool>()), 1..120),
    ) {
        let reactors = (sources..).zip(reactors).map(|(number, (back, costly))| {
            (back.iter().map(|back| number - 1 - back % reach.min(number)).collect(), rounds * u32::from(costly))
        });
        let graph = numbered(sources, reactors);
        let made = cut(&graph, nodes);
        prop_assert_eq!(&made, &cut(&graph, nodes));
        prop_assert_eq!(made.cell_of.len(), graph.len());
        let cells = made.shapes(&graph);
        for (id, cell) in (0..).zip(&cells) {
            prop_assert!(cell.reactors > 0 && cell.upstream.iter().all(|&upstream| upstream < id));
        }
        let levels_max = if rounds > 1 { 24 } else { 6 };
        prop_assert!(levels(&cells) <= levels_max);
        for source in (0..sources as u32).map(SignalId) {
            let (home, readers) = (made.cell_of[source.index()], graph.readers(source));
            prop_assert!(home < made.cells);
            prop_assert!(readers.is_empty() || readers.iter().any(|reader| made.cell_of[reader.index()] == home));
        }
    }

    #[test]
    fn no_reactor_waits_for_a_users_kind_that_it_does_not_depend_on(
        nodes in 1..40usize,
        reactors in prop::collection::vec((prop::collection::vec(0..100usize, 1..4), 0..12usize), 1..120),
    ) {
        let own = ["a", "b", "c"];
        let name = |number: usize| if number < 3 { format!("in/{number}") } else { format!("r/{number}") };
        let mut relied = vec![0_u8; 3];
        let mut specs = vec![];
        for (number, (back, kind)) in (3..).zip(reactors) {
            let inputs = back.iter().map(|back| number - 1 - back % number).take(if kind < 3 { 1 } else { 4 });
            relied.push(inputs.clone().fold(if kind < 3 { 1 << kind } else { 0 }, |all, input| all | relied[input]));
            let (kind, inputs) = (own.get(kind).unwrap_or(&"sum"), Vec::from_iter(inputs.map(name)));
            specs.push(json!({ "name": name(number), "kind": kind, "inputs": inputs }));
        }
        let sources = Vec::from_iter((0..3).map(|number| json!({ "name": name(number), "type": "int" })));
        let spec = GraphSpec::from_json(&json!({ "sources": sources, "reactors": specs }).to_string()).unwrap();
        let graph = Graph::new(&spec, &own.into_iter().fold(Kinds::standard(), Kinds::kind::<Echo>)).unwrap();
        let made = cut(&graph, nodes);
        let cell_of = |number| made.cell_of[graph.find(&name(number)).unwrap().index()] as usize;
        let mut awaited = vec![0; made.cells as usize];
        (3..relied.len()).for_each(|number| awaited[cell_of(number)] |= relied[number]);
        for (cell, shape) in made.shapes(&graph).iter().enumerate() {
            prop_assert!(shape.upstream.iter().all(|&upstream| (upstream as usize) < cell));
            awaited[cell] = shape.upstream.iter().fold(awaited[cell], |all, &upstream| all | awaited[upstream as usize]);
        }
        for (number, &relied) in relied.iter().enumerate().skip(3) {
            prop_assert_eq!(awaited[cell_of(number)], relied);
        }
    }
}

#[test]
fn costly_reactors_are_rebalanced_by_measured_cost_on_any_small_cluster() {
    let graph = generated(Shape::Costly);
    for nodes in [2, 3, 5, 8, 16] {
        let mut cells = shapes(&graph, nodes);
        let host = |id| Host {
            id: NodeId(id),
            zone: "",
            round_trip_us: 0,
            is_leader: false,
            is_root: false,
            ..Host::default()
        };
        let hosts: Vec<Host> = (0..nodes as u64).map(host).collect();
        let mut assignments = place(&cells, &hosts, &[], 1, false);
        // The worst hot spot: all that one node runs turns out to cost three times the estimate.
        cells
            .iter_mut()
            .zip(&assignments)
            .filter(|(_, assignments)| assignments[0].0 == 0)
            .for_each(|(cell, _)| cell.cost_ns *= 3);
        for _ in 0..100 {
            let caught_up =
                |nodes: &Vec<NodeId>| nodes.iter().map(|&node| Assignment { node, caught_up: true }).collect();
            assignments = place(&cells, &hosts, &assignments.iter().map(caught_up).collect::<Vec<_>>(), 1, true);
        }
        let mut loads = vec![0; nodes];
        cells.iter().zip(&assignments).for_each(|(cell, assignments)| loads[assignments[0].0 as usize] += cell.cost_ns);
        let (most, total) = (loads.iter().max().unwrap(), loads.iter().sum::<u64>());
        assert!(most * nodes as u64 <= total * 3 / 2, "{loads:?}");
    }
}
