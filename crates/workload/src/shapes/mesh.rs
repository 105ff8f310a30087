//! A random graph over all standard kinds and merges.

use super::{Draft, Size, Workload, stream};
use crate::Stream;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::json;
use wavefront_graph::Merge;

const KINDS: [&str; 10] = ["sum", "min", "max", "linear", "threshold", "total", "count", "window", "bill", "digest"];
/// How much an accumulator may grow in a long run.
const GROWTH_BITS: u32 = 22;
/// A reactor that could pass this becomes one that scales down, so that errors do not take over the graph.
const BITS_MAX: u32 = 58;

/// Wires each reactor to up to five earlier signals, drawn from `size.seed`. `out/*` covers every reactor.
///
/// Sources are `in/n` and reactors `r/n`. The counts are at least 1, and `size.scale` is not used.
pub fn mesh(sources: usize, reactors: usize, size: Size) -> Workload {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(size.seed);
    let mut draft = Draft::default();
    // Each signal with a rough bound on the bits of its value.
    let mut signals = Vec::new();
    for at in 0..sources.max(1) {
        let merge = [Merge::Last, Merge::Sum, Merge::SumByKey][random.random_range(0..3)];
        signals.push((draft.source(format!("in/{at}"), merge), if merge == Merge::Sum { 20 } else { 12 }));
        draft.0.sources[at].initial = random.random_range(-100..=100).into();
    }
    for at in 0..reactors.max(1) {
        let signal = reactor(&mut draft, format!("r/{at}"), &signals, &mut random);
        signals.push(signal);
    }
    for (at, part) in signals[sources.max(1)..].chunks(50).enumerate() {
        draft.plain(format!("out/{at}"), "digest", part.iter().map(|(name, _)| name));
    }
    let (batch, rate) = (sources.clamp(1, 20), 10.0 * sources.max(10) as f64 * size.load);
    Workload::new(draft, size, &["out/*", "r/*0"], |spells| {
        let stream = stream("in/*", batch, rate, spells);
        vec![Stream { gateways: sources.div_ceil(50).max(1), zipf: 0.7, keys: 3, values: [-1000, 1000], ..stream }]
    })
}

fn reactor(draft: &mut Draft, name: String, earlier: &[(String, u32)], random: &mut impl Rng) -> (String, u32) {
    let mut kind = KINDS[random.random_range(0..KINDS.len())];
    let count = if kind == "threshold" { 1 } else { random.random_range(1..=4) + usize::from(kind == "bill") };
    // Recent signals make the graph deep, and the others make its diamonds wide.
    let recent = &earlier[earlier.len() - earlier.len().div_ceil(20)..];
    let pick = |_| if random.random_bool(0.3) { recent } else { earlier }.choose(random).expect("a source comes first");
    let inputs: Vec<_> = (0..count).map(pick).collect();
    let widest = inputs.iter().map(|(_, bits)| *bits).max().unwrap_or(0);
    let mut bits = match kind {
        "threshold" => 1,
        "digest" | "count" => 31,
        "total" | "window" => widest + GROWTH_BITS,
        "bill" => inputs[0].1 + widest + GROWTH_BITS,
        _ => widest + 4,
    };
    let mut divisor = [1, 1, 2, -3, 7][random.random_range(0..5)];
    if bits > BITS_MAX {
        (kind, divisor, bits) = ("linear", 1_i64 << (widest / 2), widest.div_ceil(2) + 4);
    }
    let params = match kind {
        "linear" => {
            let weights: Vec<i64> = (0..count).map(|_| random.random_range(-3..=3)).collect();
            json!({"weights": weights, "offset": random.random_range(-50..=50), "divisor": divisor})
        }
        "threshold" => json!({"on_above": random.random_range(0..300), "off_below": random.random_range(-300..=0)}),
        "window" => json!({"ms": 1 << random.random_range(3..13)}),
        "digest" => json!({"rounds": random.random_range(1..4)}),
        _ => json!({}),
    };
    (draft.tuned(name, kind, inputs.iter().map(|(name, _)| name), params), bits)
}
