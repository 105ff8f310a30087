//! A dated result is a function of the facts, whatever their order and batching.
//!
//! Each seed draws a graph, its edits and its facts. Each *case* is one order of those. Every wave of it is compared with
//! the oracle's, in one engine, in a twin that is restored from its saves, and in the graph cut over several engines.
//!
//! `SEEDS=5000..9000` chooses the seeds, `ORDERS=8` the cases of each, and `SHOWN=5` how many failures are shrunk and
//! printed. `WITHOUT=floats,edits` leaves features out, and `WITH=…` puts them in every seed.

mod case;
mod draw;
mod exchanges;
mod forgetting;
mod formulas;
mod invoices;
mod play;
mod refusals;
mod seeds;
mod shrink;
mod traced;
mod wild;

use play::{Failure, Figures};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use wavefront_graph::Value;

/// With its seed.
type Failed = Box<(u64, case::Case, Failure)>;

fn setting(name: &str) -> Option<String> {
    std::env::var(name).ok()
}

fn count(name: &str, default: usize) -> usize {
    setting(name).map_or(default, |text| text.parse().expect("it is a number"))
}

fn check(seed: u64, orders: usize) -> Result<Figures, Failed> {
    let (drawn, mut figures, mut first) = (draw::Drawn::new(seed), Figures::default(), None);
    for order in 0..orders {
        let case = drawn.in_order(order);
        let (more, totals) = match play::play(&case) {
            Ok(played) => played,
            Err(failure) => return Err(Box::new((seed, case, failure))),
        };
        // The oracle lets floats differ by their roundings, but the order must not even change those.
        // Whether a bill needs what is forgotten may depend on it, and the oracle has judged that.
        let is_known = |(_, value): &(_, Value)| !value.to_string().contains("since something dated");
        let mut pairs = first.get_or_insert_with(|| totals.clone()).iter().zip(&totals);
        let differing = pairs.find(|(one, other)| one != other && is_known(one) && is_known(other));
        if let Some((one, other)) = differing.filter(|_| drawn.has_one_result()) {
            let failure =
                Failure { sort: "order".into(), detail: format!("it ends with {other:?}, and in order with {one:?}") };
            return Err(Box::new((seed, case, failure)));
        }
        figures = figures.plus(more);
    }
    Ok(figures)
}

/// Fails with some shrunk cases, unless every seed passes.
fn sweep(seeds: Range<u64>, check: impl Fn(u64) -> Result<Figures, Failed> + Sync) -> Figures {
    let read =
        |text: String| text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    let seeds = setting("SEEDS").map_or(seeds, |text| read(text).expect("seeds are given as 0..400"));
    // A panic is a failure like any other, and is printed with its case.
    std::panic::set_hook(Box::new(play::note_panic));
    let (passed, failed): (Vec<_>, Vec<_>) = seeds.into_par_iter().partition_map(|seed| match check(seed) {
        Ok(figures) => rayon::iter::Either::Left(figures),
        Err(failure) => rayon::iter::Either::Right(failure),
    });
    let mut by_sort = BTreeMap::<_, Vec<_>>::new();
    failed.iter().for_each(|failed| by_sort.entry(&failed.2.sort).or_default().push(failed));
    let in_turn = (0..failed.len()).flat_map(|turn| by_sort.values().filter_map(move |all| all.get(turn)));
    let report = |(seed, case, failure): &(u64, _, _)| {
        let (case, failure) = shrink::shrunk(case, failure);
        format!("SEEDS={seed}..{}: {}: {}\n{case}", seed + 1, failure.sort, failure.detail)
    };
    let reports: Vec<_> = Vec::from_iter(in_turn.take(count("SHOWN", 3))).par_iter().map(|it| report(it)).collect();
    reports.iter().for_each(|report| println!("{report}"));
    let figures = passed.into_iter().fold(Figures::default(), Figures::plus);
    println!("passed: {figures:?}");
    assert!(
        failed.is_empty(),
        "seeds that fail: {:?}",
        Vec::from_iter(by_sort.iter().map(|(sort, all)| (sort, all.len())))
    );
    figures
}

#[test]
fn every_wave_is_what_its_facts_give_in_any_order() {
    let orders = count("ORDERS", 4);
    let Figures { cases, judged, open, errors, edits, .. } = sweep(0..400, |seed| check(seed, orders));
    assert!(cases < 1000 || (open + errors < judged / 4 && (edits > cases / 10 || setting("WITHOUT").is_some())));
}

/// A restored `fresh_sum` lost a meter's last amount once the reading before it had expired.
#[test]
fn a_fresh_sum_outlasts_the_readings_behind_it() {
    for seed in [136_616, 142_124] {
        sweep(seed..seed + 1, |seed| check(seed, 4));
    }
}
