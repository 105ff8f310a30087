//! Seeds whose graphs have formulas as prices and as levels, models, and days that begin at other hours.

use crate::{check, sweep};
use rand::Rng;
use std::ops::Range;
use wavefront_graph::GraphSpec;
use wavefront_workload::formulas::{self, Prices};

const SEEDS: Range<u64> = 9_000_000_000..10_000_000_000;

pub fn add_to(spec: &mut GraphSpec, seed: u64, random: &mut impl Rng) {
    if SEEDS.contains(&seed) {
        formulas::add(spec, random.random_range(1..8), Prices::Any, random);
        wavefront_workload::billing::shift_days(spec, random);
    }
}

#[test]
fn formulas_and_models_are_what_their_facts_give_in_any_order() {
    sweep(SEEDS.start..SEEDS.start + 200, |seed| check(seed, 4));
}
