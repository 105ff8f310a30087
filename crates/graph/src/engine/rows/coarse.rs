//! A gathering kind keeps its amounts only as sums between its readers' bounds. Each lies at a point, so a step that
//! ends elsewhere would get it whole or not at all.

use super::steps::Ruler;
use crate::engine::keyed::groups::KeptBounds;
use crate::{Data, Graph, SignalId, Sort};
use std::collections::BTreeSet;
use std::ops::Range;

/// Whether a gathering kind's own sums tell each step.
pub(super) fn has_own_sums(graph: &Graph, id: SignalId, ruler: &Ruler) -> bool {
    let kept = KeptBounds::of(graph, id);
    ruler.over(ruler.times.clone()).all(|step| kept.has(step.start)) && kept.has(ruler.times.end)
}

/// Whether it makes the groups behind it keep each amount. A divisor of ints makes do with their sums.
fn takes_each(graph: &Graph, id: SignalId) -> bool {
    let traits = graph.setup(id).kind.traits;
    let rounds = traits.weights.is_some() && graph.value_type(id) == f64::TYPE;
    rounds || graph.read_over_time(id).next().is_some() || !matches!(traits.sort, Sort::Adding | Sort::Relaying)
}

/// The steps of a running total that the sums behind its inputs do not tell, with neighbours joined.
pub(super) fn untold(graph: &Graph, id: SignalId, ruler: &Ruler) -> Vec<Range<u64>> {
    let (mut seen, mut unvisited, mut behind) = (BTreeSet::new(), vec![id], Vec::new());
    while let Some(reader) = unvisited.pop() {
        if graph.is_source(reader) || takes_each(graph, reader) {
            continue;
        }
        for input in graph.dated().wires(reader).into_iter().map(|wire| wire.input).filter(|&it| seen.insert(it)) {
            if graph.gathers(input) { behind.push(KeptBounds::of(graph, input)) } else { unvisited.push(input) }
        }
    }
    let mut untold = Vec::<Range<u64>>::new();
    if !behind.is_empty() {
        let own = KeptBounds::of(graph, id);
        let is_kept = |time_ms| own.has(time_ms) || behind.iter().all(|kept| kept.has(time_ms));
        for step in ruler.over(ruler.times.clone()).filter(|step| !is_kept(step.start) || !is_kept(step.end)) {
            let start_ms = untold.pop_if(|last| last.end == step.start).map_or(step.start, |last| last.start);
            untold.push(start_ms..step.end);
        }
    }
    untold
}
