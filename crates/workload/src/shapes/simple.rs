//! Graphs that each stretch one dimension.

use super::{Draft, Size, Workload, stream};
use crate::{Phase, Stream};
use serde_json::json;
use wavefront_graph::Merge;

const TAP_EVERY: usize = 10;
const COSTLY_GROUPS: usize = 4;

/// `depth` reactors in a row, with a source joining at every tenth. `out/glitch` compares its end with a short cut.
pub fn chain(depth: usize, size: Size) -> Workload {
    let mut draft = Draft::default();
    let mut taps = vec![draft.source("in/0", Merge::SumByKey)];
    let mut end = taps[0].clone();
    for step in 1..=depth {
        let mut inputs = vec![end];
        if step % TAP_EVERY == 0 {
            taps.push(draft.source(format!("in/{step}"), Merge::SumByKey));
            inputs.extend(taps.last().cloned());
        }
        let params = json!({"weights": vec![1; inputs.len()], "offset": 1});
        end = draft.tuned(format!("link/{step}"), "linear", inputs, params);
    }
    let direct = draft.plain("out/direct", "sum", taps);
    draft.tuned("out/glitch", "linear", [&end, &direct], json!({"weights": [1, -1], "offset": -(depth as i64)}));
    draft.plain("out/total", "total", [&end]);
    draft.plain("out/audit", "digest", [end, direct]);
    Workload::new(draft, size, &["out/*"], |spells| {
        vec![Stream { gateways: 4, keys: 4, ..stream("in/*", 10, 4000.0 * size.load, spells) }]
    })
}

/// One reactor of each kind that takes many inputs, each on all the sources.
pub fn wide(inputs: usize, size: Size) -> Workload {
    let mut draft = Draft::default();
    let sources: Vec<_> = (0..inputs).map(|at| draft.source(format!("in/{at}"), Merge::Last)).collect();
    let outputs =
        ["sum", "min", "max", "total", "count"].map(|kind| draft.plain(format!("out/{kind}"), kind, &sources));
    let weights: Vec<_> = (0..inputs as i64).map(|at| at % 7 - 3).collect();
    draft.tuned("out/linear", "linear", &sources, json!({"weights": weights}));
    draft.tuned("out/window", "window", &sources, json!({"ms": 1000}));
    draft.plain("out/bill", "bill", &sources);
    draft.plain("out/audit", "digest", outputs);
    Workload::new(draft, size, &["out/*"], |spells| {
        vec![Stream { gateways: 50, zipf: 0.5, ..stream("in/*", 50, 60_000.0 * size.load, spells) }]
    })
}

/// For each group of 20 sources, windows of 10 seconds, 10 minutes and an hour.
pub fn windows(groups: usize, size: Size) -> Workload {
    let mut draft = Draft::default();
    let members = |group| (0..20).map(move |at| format!("in/{group}/{at}"));
    (0..groups).flat_map(members).for_each(|name| _ = draft.source(name, Merge::Last));
    for ms in [10_000, 600_000, 3_600_000] {
        let window = |group| draft.tuned(format!("window/{ms}/{group}"), "window", members(group), json!({"ms": ms}));
        let windows: Vec<_> = (0..groups).map(window).collect();
        draft.plain(format!("out/{ms}/sum"), "sum", &windows);
        draft.plain(format!("out/{ms}/max"), "max", windows);
    }
    Workload::new(draft, size, &["out/*"], |spells| vec![stream("in/*", 50, 60_000.0 * size.load, spells)])
}

/// Four groups of digests, of 2,000 to 64,000 rounds. Each group in turn gets most of the updates.
pub fn costly(group_len: usize, size: Size) -> Workload {
    let mut draft = Draft::default();
    let mut sums = Vec::new();
    for group in 0..COSTLY_GROUPS {
        let solver = |at: usize| {
            let source = draft.source(format!("in/{group}/{at}"), Merge::Sum);
            let params = json!({"rounds": 2000 << ((at * 7 + group) % 6)});
            draft.tuned(format!("solver/{group}/{at}"), "digest", [source], params)
        };
        let solvers: Vec<_> = (0..group_len).map(solver).collect();
        sums.push(draft.plain(format!("out/{group}"), "sum", solvers));
    }
    draft.plain("out/audit", "digest", sums);
    Workload::new(draft, size, &["out/*"], |spells| {
        let group_stream = |group: usize| {
            let mut stream = stream(&format!("in/{group}/*"), 10, 1000.0 * size.load, spells);
            let in_turns = |phase: Phase| {
                (0..COSTLY_GROUPS).map(move |turn| Phase {
                    seconds: phase.seconds / COSTLY_GROUPS as f64,
                    rate: phase.rate * if turn == group { 5.0 } else { 1.0 },
                    values: None,
                })
            };
            stream.phases = stream.phases.into_iter().flat_map(in_turns).collect();
            stream
        };
        (0..COSTLY_GROUPS).map(group_stream).collect()
    })
}
