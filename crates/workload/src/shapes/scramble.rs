//! Hides a graph's structure from anything that looks at names or file order.

use super::Workload;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use wavefront_graph::{Graph, Kinds};

/// The same graph in random order under random names. A name keeps only a mark for each pattern of the traffic that
/// selects it. Gateways follow the file's order, so a batch now touches the whole graph.
///
/// # Panics
/// If the graph is not a valid one of standard kinds, or a pattern matches nothing.
pub fn scramble(mut workload: Workload, seed: u64) -> Workload {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let graph = Graph::new(&workload.graph, &Kinds::standard()).expect("the graph is valid");
    let mut numbers: Vec<usize> = (0..graph.len()).collect();
    numbers.shuffle(&mut random);
    let mut names: Vec<String> = numbers.iter().map(|number| format!("{number:x}")).collect();

    let mut marks: FxHashMap<String, String> = FxHashMap::default();
    for traffic in [&mut workload.calm, &mut workload.storm, &mut workload.day] {
        for pattern in traffic.sinks.iter_mut().chain(traffic.streams.iter_mut().map(|stream| &mut stream.sources)) {
            let mark = format!("-{}-", marks.len());
            let mark = marks.entry(std::mem::take(pattern)).or_insert_with_key(|pattern| {
                let selected = graph.select(&[pattern]).expect("the pattern matches");
                selected.iter().for_each(|id| names[id.index()] += &mark);
                mark
            });
            *pattern = format!("*{mark}*");
        }
    }

    let rename = |name: &mut String| name.clone_from(&names[graph.find(name).expect("it is in the graph").index()]);
    workload.graph.sources.iter_mut().for_each(|source| rename(&mut source.name));
    for reactor in &mut workload.graph.reactors {
        reactor.inputs.iter_mut().chain([&mut reactor.name]).for_each(rename);
    }
    workload.graph.sources.shuffle(&mut random);
    workload.graph.reactors.shuffle(&mut random);
    workload
}
