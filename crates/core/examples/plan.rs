//! Prints what the cut and placement make of graphs on clusters of several sizes.
//!
//! `cargo run --release -p wavefront-core --example plan -- 5,9,150 [halvard|mesh|graph.json|…]…`

#![allow(clippy::disallowed_types, reason = "this program times the core from outside")]

use std::collections::BTreeSet;
use std::error::Error;
use std::path::Path;
use std::time::Instant;
use wavefront_core::plan::{Assignment, CellShape, Cut, Host, cut, place};
use wavefront_core::{Genesis, NodeId};
use wavefront_graph::{Graph, Kinds, SignalId};
use wavefront_workload::{Shape, Size};
use xxhash_rust::xxh3::xxh3_64;

const LEADER: u64 = 0;

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let sizes = args.next().ok_or("give cluster sizes, such as 5,150, and then shapes or graph files")?;
    let sizes: Vec<u64> = sizes.split(',').map(str::parse).collect::<Result<_, _>>()?;
    println!(
        "| graph | nodes | runners | cells by level | cells a source | nodes used | most reactors | most cost / mean | links \
         | links a node, median / most | wave ms | cut µs | place µs, first / again |\n{}|",
        "|---".repeat(13)
    );
    let mut names: Vec<String> = args.collect();
    if names.is_empty() {
        names.extend(Shape::ALL.map(|shape| shape.name().into()));
    }
    for name in names {
        let graph = match Shape::named(&name) {
            Some(shape) => Graph::new(&shape.generate(Size::default()).graph, &Kinds::standard())?,
            None => Graph::load(Path::new(&name), &Kinds::standard())?,
        };
        sizes.iter().for_each(|&nodes| report(&name, &graph, nodes));
        let (genesis, genesis_us) = timed(|| Genesis::new(graph, sizes[sizes.len() - 1] as usize));
        genesis?;
        eprintln!("{name} is cut and evaluated for the last size in {} ms", genesis_us / 1000);
    }
    Ok(())
}

fn report(name: &str, graph: &Graph, nodes: u64) {
    let (cut, cut_us) = timed(|| cut(graph, nodes as usize));
    let cells = cut.shapes(graph);
    let copies = cells_per_source(graph, &cut);
    let host = |id: u64| Host {
        id: NodeId(id),
        zone: ["a", "b", "c"][id as usize % 3],
        round_trip_us: 2 * delay_us(LEADER, id),
        is_leader: id == LEADER,
        is_root: false,
        ..Host::default()
    };
    let hosts: Vec<Host> = (0..nodes).map(host).collect();
    for runners in [1, 2] {
        let (assignments, first_us) = timed(|| place(&cells, &hosts, &[], runners, false));
        let at_rest = |nodes: &Vec<NodeId>| nodes.iter().map(|&node| Assignment { node, caught_up: true }).collect();
        let current: Vec<Vec<Assignment>> = assignments.iter().map(at_rest).collect();
        let (_, again_us) = timed(|| place(&cells, &hosts, &current, runners, true));
        println!(
            "| {name} | {nodes} | {runners} | {} | {copies:.2} | {} | {} | {} | {cut_us} | {first_us} / {again_us} |",
            levels(&cells),
            balance(&cells, &assignments, nodes),
            links(&cells, &assignments, nodes),
            wave_us(&cells, &assignments, nodes) / 1000,
        );
    }
}

#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "timing is this program's job")]
fn timed<T>(work: impl FnOnce() -> T) -> (T, u128) {
    let start = Instant::now();
    (work(), start.elapsed().as_micros())
}

/// How many cells receive the average source's updates.
fn cells_per_source(graph: &Graph, cut: &Cut) -> f64 {
    let cells = |source| graph.readers(source).iter().map(|reader| cut.cell_of[reader.index()]).collect();
    let sets = (0..graph.source_count() as u32).map(SignalId).map(cells);
    sets.map(|set: BTreeSet<_>| set.len()).sum::<usize>() as f64 / graph.source_count() as f64
}

fn level_of(cells: &[CellShape]) -> Vec<usize> {
    let mut levels: Vec<usize> = Vec::new();
    for cell in cells {
        levels.push(cell.upstream.iter().map(|&upstream| levels[upstream as usize] + 1).max().unwrap_or(0));
    }
    levels
}

fn levels(cells: &[CellShape]) -> String {
    let mut levels = level_of(cells);
    levels.sort_unstable();
    let widths: Vec<String> = levels.chunk_by(|a, b| a == b).map(|level| level.len().to_string()).collect();
    if widths.len() > 8 { format!("{} in {} levels", cells.len(), widths.len()) } else { widths.join(" ") }
}

fn balance(cells: &[CellShape], assignments: &[Vec<NodeId>], nodes: u64) -> String {
    let (mut reactors, mut costs) = (vec![0; nodes as usize], vec![0; nodes as usize]);
    for (cell, assignments) in cells.iter().zip(assignments) {
        for node in assignments {
            reactors[node.0 as usize] += u64::from(cell.reactors);
            costs[node.0 as usize] += cell.cost_ns;
        }
    }
    let most = |amounts: &[u64]| amounts.iter().copied().max().unwrap_or(0);
    let used = reactors.iter().filter(|&&count| count > 0).count();
    let skew = most(&costs) as f64 * nodes as f64 / costs.iter().sum::<u64>() as f64;
    format!("{used} | {} | {skew:.2}", most(&reactors))
}

/// A link is one node sending another the frames of one level. Those can share a message.
fn links(cells: &[CellShape], assignments: &[Vec<NodeId>], nodes: u64) -> String {
    let levels = level_of(cells);
    let mut links = BTreeSet::new();
    for (cell, receivers) in cells.iter().zip(assignments) {
        for upstream in cell.upstream.iter().map(|&upstream| upstream as usize) {
            for from in &assignments[upstream] {
                links.extend(receivers.iter().filter(|&to| to != from).map(|to| (levels[upstream], from.0, to.0)));
            }
        }
    }
    let mut by_node = vec![0; nodes as usize];
    for &(_, from, to) in &links {
        by_node[from as usize] += 1;
        by_node[to as usize] += 1;
    }
    by_node.sort_unstable();
    format!("{} | {} / {}", links.len(), by_node[by_node.len() / 2], by_node[by_node.len() - 1])
}

/// From the leader to a sink of every cell, on average over the sink's node. Work takes no time; the first frame wins.
fn wave_us(cells: &[CellShape], assignments: &[Vec<NodeId>], nodes: u64) -> u64 {
    let arrival = |done: &[(u64, u64)], to| done.iter().map(|&(from, us)| us + delay_us(from, to)).min().unwrap_or(0);
    let mut done: Vec<Vec<(u64, u64)>> = Vec::new();
    for (cell, assignments) in cells.iter().zip(assignments) {
        let frames = |to| cell.upstream.iter().map(|&upstream| arrival(&done[upstream as usize], to)).max();
        let runners =
            assignments.iter().map(|node| (node.0, frames(node.0).unwrap_or(0).max(delay_us(LEADER, node.0))));
        done.push(runners.collect());
    }
    (0..nodes).map(|sink| done.iter().map(|runners| arrival(runners, sink)).max().unwrap_or(0)).sum::<u64>() / nodes
}

/// A fixed one-way delay of 1 to 50 ms for each pair.
fn delay_us(a: u64, b: u64) -> u64 {
    if a == b { 0 } else { 1000 + xxh3_64(&(a.min(b) << 32 | a.max(b)).to_le_bytes()) % 49_000 }
}
