//! Halvard Grid, a regional power operator. A region has 10 substations, a substation 10 feeders, and a feeder about
//! 40 transformers with 5 meters each.

use super::{Draft, Size, Spell, Workload, stream};
use crate::{Phase, Stream};
use serde_json::json;
use wavefront_graph::Merge;

/// Every feeder's overload and tariff read it.
const HOT_SOURCE: &str = "sub/0/stress";
const FEEDER_RATING: i64 = 230_000;
const CALM_WATTS: [i64; 2] = [0, 2000];
const STORM_WATTS: [i64; 2] = [500, 2600];

/// Scale 1 has 10 regions and 60,000 updates a second when calm. The least is one region, at scale 0.1.
pub fn halvard(size: Size) -> Workload {
    let regions = size.scaled(10);
    let mut draft = Draft::default();
    (0..regions * 10).for_each(|number| substation(&mut draft, number, regions * 10));
    (0..regions).for_each(|number| region(&mut draft, number, regions));
    grid(&mut draft, regions);
    let calm_rate = (6000.0 * regions as f64 * size.load).round_ties_even();
    Workload::new(draft, size, &["*/alarm", "grid/*", "region/*"], |spells| {
        let mut meters = stream("tx/*", 50, calm_rate, spells);
        for (phase, &(_, is_storm)) in meters.phases.iter_mut().zip(spells) {
            phase.values = Some(if is_storm { STORM_WATTS } else { CALM_WATTS });
        }
        let restless = |&(seconds, is_storm): &Spell| Phase {
            seconds: seconds.into(),
            rate: if is_storm { 500.0 } else { 2.0 },
            values: None,
        };
        vec![
            Stream { gateways: regions * 10, zipf: 0.8, keys: 5, values: CALM_WATTS, ..meters },
            Stream {
                values: [0, 100],
                phases: spells.iter().map(restless).collect(),
                ..stream(HOT_SOURCE, 1, 0.0, &[])
            },
        ]
    })
}

/// The names `level/n/measure`.
fn each(level: &str, numbers: impl Iterator<Item = usize>, measure: &str) -> Vec<String> {
    numbers.map(|number| format!("{level}/{number}/{measure}")).collect()
}

fn ten_under(number: usize) -> std::ops::Range<usize> {
    number * 10..(number + 1) * 10
}

/// Gives its transformers.
fn feeder(draft: &mut Draft, number: usize) -> Vec<String> {
    let name = |measure: &str| format!("feeder/{number}/{measure}");
    // With the stress source, that makes 400 sources to a substation.
    let count = if number % 10 == 9 { 39 } else { 40 };
    let transformers: Vec<_> =
        (0..count).map(|at| draft.source(format!("tx/{number}/{at}"), Merge::SumByKey)).collect();
    let load = draft.plain(name("load"), "sum", &transformers);
    let params = json!({"weights": [1, 100], "offset": -FEEDER_RATING});
    let overload = draft.tuned(name("overload"), "linear", [&load, HOT_SOURCE], params);
    draft.tuned(name("alarm"), "threshold", [overload], json!({"on_above": 0, "off_below": -10_000}));
    // The price comes from the whole grid's load, so each bill joins paths that span the cluster.
    let inputs = [&format!("sub/{}/rolling", number / 10), "grid/price", HOT_SOURCE];
    let params = json!({"weights": [1, 500_000, 50_000], "divisor": 500_000});
    let tariff = draft.tuned(name("tariff"), "linear", inputs, params);
    draft.plain(name("bill"), "bill", [&tariff].into_iter().chain(&transformers));
    transformers
}

fn substation(draft: &mut Draft, number: usize, substations: usize) {
    let name = |measure: &str| format!("sub/{number}/{measure}");
    let stress = draft.source(name("stress"), Merge::Last);
    let transformers: Vec<_> = ten_under(number).flat_map(|number| feeder(draft, number)).collect();
    let loads = each("feeder", ten_under(number), "load");
    let load = draft.plain(name("load"), "sum", &loads);
    let params = json!({"weights": [-1, -1000], "offset": 10 * FEEDER_RATING});
    let headroom = draft.tuned(name("headroom"), "linear", [load, stress], params);
    let neighbour = format!("sub/{}/headroom", (number + 10) % substations);
    let shortfall = draft.tuned(name("shortfall"), "linear", [headroom, neighbour], json!({"weights": [-2, -1]}));
    draft.tuned(name("alarm"), "threshold", [shortfall], json!({"on_above": 0, "off_below": -100_000}));
    draft.tuned(name("rolling"), "window", &transformers, json!({"ms": 10_000}));
    draft.plain(name("energy"), "total", &transformers);
    draft.plain(name("readings"), "count", &transformers);
    draft.plain(name("peak"), "max", loads);
    draft.plain(name("revenue"), "sum", each("feeder", ten_under(number), "bill"));
}

fn region(draft: &mut Draft, number: usize, regions: usize) {
    let name = |measure: &str| format!("region/{number}/{measure}");
    for measure in ["load", "headroom", "energy", "readings", "revenue"] {
        draft.plain(name(measure), "sum", each("sub", ten_under(number), measure));
    }
    draft.plain(name("peak"), "max", each("sub", ten_under(number), "peak"));
    draft.plain(name("tripped"), "sum", each("feeder", ten_under(number).flat_map(ten_under), "alarm"));
    // A market zone takes substations from every region.
    let members = each("sub", (number..regions * 10).step_by(regions), "load");
    let zone = draft.plain(format!("zone/{number}/load"), "sum", members);
    draft.plain(format!("zone/{number}/audit"), "digest", [zone, name("load")]);
}

fn grid(draft: &mut Draft, regions: usize) {
    for measure in ["load", "headroom", "energy", "readings", "revenue", "tripped"] {
        draft.plain(format!("grid/{measure}"), "sum", each("region", 0..regions, measure));
    }
    let params = json!({"weights": [1], "offset": regions * 10_000_000, "divisor": regions * 1_000_000});
    draft.tuned("grid/price", "linear", ["grid/load"], params);
    // Regions and zones add up the same meters, so only a glitch makes this other than 0.
    let inputs = ["grid/load".to_owned()].into_iter().chain(each("zone", 0..regions, "load"));
    let weights: Vec<i64> = [1].into_iter().chain(std::iter::repeat_n(-1, regions)).collect();
    let imbalance = draft.tuned("grid/imbalance", "linear", inputs, json!({"weights": weights}));
    draft.tuned("grid/alarm", "threshold", [imbalance], json!({"on_above": 0, "off_below": 1}));
    draft.plain("grid/audit", "digest", ["grid/load", "grid/revenue", "grid/tripped"]);
}
