//! Seeds in which meters are exchanged and retired, and their rates are watched.

use crate::{check, sweep};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;
use wavefront_graph::{GraphSpec, ReactorSpec};

pub const FIRST_SEED: u64 = 10_000_000_000;
pub const NO_METER: i64 = -1;
const WATCHERS: &str = "watch/";

/// Most registers and energies learn the code, and the others may at a later edit.
pub fn add_to(spec: &mut GraphSpec, seed: u64, random: &mut impl Rng) {
    let mut watchers = Vec::new();
    let is_metering = |it: &&mut ReactorSpec| seed >= FIRST_SEED && ["register", "energy"].contains(&&*it.kind);
    for reactor in spec.reactors.iter_mut().filter(is_metering) {
        if random.random_ratio(3, 4) {
            reactor.params["no_meter"] = NO_METER.into();
        }
        for kind in ["stale_count", "fresh_sum", "rate"].into_iter().take(2 + usize::from(reactor.kind == "register")) {
            let params = match (kind, *[1_800_000, 20_000_000].choose(random).unwrap()) {
                ("rate", 20_000_000) => json!({"per_ms": 1000}),
                (_, ms) => json!({"ms": ms}),
            };
            let (name, inputs) = (format!("{WATCHERS}{kind}/{}", reactor.name), vec![reactor.name.clone()]);
            watchers.push(ReactorSpec { name, kind: kind.into(), per: None, inputs, params });
        }
    }
    spec.reactors.extend(watchers);
}

pub fn remove_watchers(spec: &mut GraphSpec) {
    spec.reactors.retain(|reactor| !reactor.name.starts_with(WATCHERS));
}

#[test]
fn exchanges_retirements_and_rates_are_what_their_facts_give_in_any_order() {
    sweep(FIRST_SEED..FIRST_SEED + 150, |seed| check(seed, 4));
}
