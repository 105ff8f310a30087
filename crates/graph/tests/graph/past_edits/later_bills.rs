//! Bills that are added after their price has had other definitions or values.

use super::past_rig;
use crate::growth::plain;
use crate::rig::{reactor, source};
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use wavefront_graph::limits::FORMERS_MAX;

const HOUR: u64 = 3_600_000;
const NOW: u64 = 1_799_236_800_000;

fn weighted(weight: usize, has_bill: bool) -> Vec<Json> {
    let price = reactor("price", "linear", &["spot"], json!({"weights": [weight]}));
    let signals = [json!({"name": "spot", "initial": 10}), source("m", "last"), price];
    signals.into_iter().chain(has_bill.then(|| plain("bill", "bill", &["price", "m"]))).collect()
}

#[test]
fn a_bill_that_is_added_after_a_retune_prices_by_the_params_of_the_time() {
    let mut rig = past_rig(&weighted(1, false));
    rig.wave(NOW).edit_to(&weighted(2, false)).wave(NOW + HOUR).edit_to(&weighted(2, true));
    assert_eq!(rig.reading("m", 0, 5, Some(NOW)).wave(NOW + 2 * HOUR).get("bill"), 50);
    assert_eq!(rig.reading("m", 0, 1, Some(NOW + HOUR)).wave(NOW + 2 * HOUR).get("bill"), 70);
}

#[test]
fn a_later_bill_charges_what_one_does_that_was_there_all_the_time() {
    for seed in 0..200 {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut choices, added) = ([0; 5], random.random_range(1..12));
        let signals = |[fee, rate, weight, spot, kind]: [usize; 5], has_later: bool| {
            let mut signals = vec![
                json!({"name": "fee", "initial": fee}),
                source("spot0", "last"),
                source("spot1", "sum_by_key"),
                source("m", "last"),
                reactor("rate", "tariff", &[], json!({"zone": "UTC", "price": rate})),
                reactor("part", "linear", &[["spot0", "spot1"][spot % 2]], json!({"weights": [weight + 1]})),
                plain("price", ["sum", "max"][kind], &["part", "rate", "fee"]),
                plain("first", "bill", &["price", "m"]),
            ];
            signals.extend(has_later.then(|| plain("later", "bill", &["price", "m"])));
            signals
        };
        let mut rig = past_rig(&signals(choices, false));
        for hour in 0..12 {
            if hour > 0 {
                choices[random.random_range(0..4)] = random.random_range(0..9);
                choices[4] |= usize::from(random.random_ratio(1, 8));
                rig.edit_to(&signals(choices, hour >= added));
            }
            // Now and then two edits have no wave between them.
            if hour == 0 || random.random_ratio(5, 6) {
                let spot = ["spot0", "spot1"][random.random_range(0..2)];
                rig.reading(spot, 0, random.random_range(0..20), Some(NOW + hour * HOUR)).wave(NOW + hour * HOUR);
            }
        }
        for half in 0..26 {
            let (spot, at_ms) =
                (["spot0", "spot1"][random.random_range(0..2)], NOW + random.random_range(0..12 * HOUR));
            rig.reading(spot, 0, random.random_range(0..20), Some(at_ms));
            rig.reading("m", 0, 1, Some(NOW - 1 + half * HOUR / 2 + half % 2)).wave(NOW + 13 * HOUR);
            assert!(rig.get("first").is_i64() && rig.get("later") == rig.get("first"), "seed {seed}, {half}");
        }
    }
}

#[test]
fn a_later_bill_is_unknown_for_a_time_whose_definition_is_gone() {
    let mut removed = past_rig(&[source("old", "last"), source("m", "last"), plain("price", "sum", &["old"])]);
    removed.wave(NOW).edit_to(&weighted(1, false)).wave(NOW + HOUR).edit_to(&weighted(1, true));
    let mut many = past_rig(&weighted(1, false));
    many.wave(NOW);
    (0..FORMERS_MAX).for_each(|step| _ = many.edit_to(&weighted(2 + step, false)).wave(NOW + HOUR));
    many.edit_to(&weighted(1, false)).wave(NOW + HOUR).edit_to(&weighted(1, true));
    for mut rig in [removed, many] {
        assert_eq!(rig.reading("m", 0, 1, Some(NOW + HOUR)).wave(NOW + 2 * HOUR).get("bill"), 10);
        assert!(rig.reading("m", 0, 5, Some(NOW)).wave(NOW + 2 * HOUR).error("bill").contains("fallback_price"));
    }
}

#[test]
fn a_later_bill_does_not_take_the_present_value_of_a_price_with_state_for_its_past() {
    for has_changed in [false, true] {
        let mut signals = vec![source("p", "sum"), source("m", "last"), plain("count", "total", &["p"])];
        signals.push(reactor("price", "linear", &["count"], json!({"weights": [1], "offset": 10})));
        let mut rig = past_rig(&signals);
        signals.push(plain("bill", "bill", &["price", "m"]));
        rig.wave(NOW).write("p", u8::from(has_changed)).wave(NOW + HOUR).edit_to(&signals).wave(NOW + 2 * HOUR);
        rig.reading("m", 0, 1, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
        assert_eq!(rig.get("bill"), 10 + u8::from(has_changed));
        let bill = rig.reading("m", 0, 5, Some(NOW)).wave(NOW + 3 * HOUR).get("bill");
        assert!(if has_changed { bill["error"].is_string() } else { bill == 60 }, "{bill}");
    }
}

#[test]
fn a_later_bill_knows_of_an_undated_price_between_two_dated_ones() {
    let mut rig = past_rig(&weighted(1, false));
    rig.reading("spot", 0, 10, Some(NOW - HOUR)).write("spot", 20).wave(NOW);
    rig.reading("spot", 0, 30, Some(NOW + HOUR)).wave(NOW + HOUR).edit_to(&weighted(1, true));
    assert_eq!(rig.reading("m", 0, 1, Some(NOW + 1)).wave(NOW + HOUR).get("bill"), 20);
}

#[test]
fn a_later_bill_is_right_or_unknown_however_dated_and_undated_prices_mix() {
    for seed in 0..400 {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        let (merge, sort) = (["last", "sum_by_key"][seed as usize % 2], ["int", "float"][seed as usize / 2 % 2]);
        let mut signals = vec![json!({"name": "spot", "merge": merge, "type": sort}), source("m", "last")];
        signals.push(plain("first", "bill", &["spot", "m"]));
        let (mut rig, mut undated) = (past_rig(&signals), 0..0);
        for now_ms in (NOW..).step_by(10_000).take(12) {
            let at_ms = random.random_ratio(3, 4).then(|| now_ms + random.random_range(0..60_000) - 30_000);
            let value = [0, 7, 20, 1_i64 << 40][random.random_range(0..4)];
            rig.reading("spot", [0, 0, 1, 99][random.random_range(0..4)], value, at_ms).wave(now_ms);
            if at_ms.is_none() {
                undated = if undated.end == 0 && merge == "last" { now_ms } else { undated.start }..now_ms;
            }
        }
        signals.push(plain("later", "bill", &["spot", "m"]));
        rig.edit_to(&signals);
        // After its first error, a bill shows no more.
        let mut times = Vec::from_iter((0..40).map(|step| NOW - 50_000 + step * 5000));
        times.sort_by_key(|at_ms| (undated.contains(at_ms), at_ms.wrapping_mul(seed * 2 + 7919) % 1009));
        for at_ms in times {
            let late_ms = NOW - 50_000 + random.random_range(0..40) * 5000;
            rig.reading("spot", random.random_range(0..2), random.random_range(0..9), Some(late_ms));
            let later = rig.reading("m", 0, 1, Some(at_ms)).wave(NOW + HOUR).get("later");
            assert!(
                later == rig.get("first") || (undated.contains(&at_ms) && later["error"].is_string()),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_later_bill_is_right_or_unknown_where_its_source_has_forgotten_prices() {
    for seed in 0..1000 {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        let (merge, remember) = (["last", "sum_by_key"][seed as usize % 2], random.random_range(1..4));
        let mut signals = vec![json!({"name": "spot", "merge": merge, "remember": remember}), source("m", "last")];
        signals.push(plain("first", "bill", &["spot", "m"]));
        let mut rig = past_rig(&signals);
        for (price, now_ms) in (1..=10).zip((NOW..).step_by(10_000)) {
            let at_ms = random.random_ratio(2, 3).then(|| now_ms - random.random_range(0..30_000));
            rig.reading("spot", [0, 0, 0, 99][random.random_range(0..4)], price, at_ms).wave(now_ms);
        }
        signals.push(plain("later", "bill", &["spot", "m"]));
        rig.edit_to(&signals);
        let [late_ms, at_ms] = [(); 2].map(|()| NOW - 30_000 + random.random_range(0..130_000));
        rig.reading("spot", 0, 50, Some(late_ms)).wave(NOW + HOUR);
        let later = rig.reading("m", 0, 1, Some(at_ms)).wave(NOW + HOUR).get("later");
        assert!(later == rig.get("first") || later["error"].is_string(), "seed {seed}: {later}");
    }
}

#[test]
fn an_estimate_gives_way_to_a_late_price_and_is_taken_back_at_what_it_cost() {
    let signals = |bill: Option<Json>| {
        let sources = [json!({"name": "spot", "remember": 2}), source("m", "last")];
        Vec::from_iter(sources.into_iter().chain(bill.map(|params| reactor("bill", "bill", &["spot", "m"], params))))
    };
    let (at_ms, now_ms) = (NOW + 5 * HOUR + 7, NOW + 50 * HOUR);
    for (first, has_price) in
        [(json!({}), true), (json!({"fallback_price": 30}), true), (json!({"fallback_price": 30}), false)]
    {
        let mut rig = past_rig(&signals(None));
        [0, 1, 10, 11].into_iter().for_each(|hour| _ = rig.reading("spot", 0, 20, Some(NOW + hour * HOUR)));
        rig.wave(now_ms).edit_to(&signals(Some(first))).reading("m", 0, 100, Some(at_ms)).wave(now_ms);
        if has_price {
            rig.reading("spot", 0, 90, Some(at_ms)).wave(now_ms);
        }
        rig.edit_to(&signals(Some(json!({"fallback_price": 40})))).wave(now_ms);
        assert_eq!(rig.get("bill"), if has_price { 9000 } else { 3000 });
        assert_eq!(rig.reading("m", 0, 0, Some(at_ms)).wave(now_ms).get("bill"), 0);
    }
}

#[test]
fn a_later_bill_knows_of_an_undated_price_before_the_first_dated_one() {
    let mut rig = past_rig(&weighted(1, false));
    rig.write("spot", 20).wave(NOW).reading("spot", 0, 30, Some(NOW + HOUR)).wave(NOW + HOUR);
    rig.edit_to(&weighted(1, true));
    assert_eq!(rig.reading("m", 0, 1, Some(NOW + 1)).wave(NOW + HOUR).get("bill"), 20);
}

#[test]
fn many_later_bills_take_few_definitions_each() {
    let mut rig = past_rig(&weighted(1, false));
    (1..100).for_each(|weight| _ = rig.edit_to(&weighted(weight, false)).wave(NOW + weight as u64));
    let mut signals = weighted(99, true);
    signals.extend((0..8000).map(|number| plain(&format!("b{number}"), "bill", &["price", "m"])));
    let bytes = rig.edit_to(&signals).engine.save().iter().map(|(_, state)| state.bytes()).max().unwrap();
    assert!(bytes < 1000, "{bytes} bytes");
    assert_eq!(rig.reading("m", 0, 1, Some(NOW + 95)).wave(NOW + HOUR).get("bill"), 950);
}

#[test]
fn a_sources_past_is_put_together_once_for_all_bills() {
    let signals = |price, bills| {
        let bills = (0..bills).map(|number| plain(&format!("b{number}"), "bill", &[price, "m"]));
        Vec::from_iter(["fixed", "spot", "m"].map(|name| source(name, "last")).into_iter().chain(bills))
    };
    for before in [0, 20] {
        let mut rig = past_rig(&signals("fixed", before));
        (0..4000).for_each(|step| _ = rig.reading("spot", 0, step, Some(NOW - step * HOUR)));
        let saved = rig.wave(NOW).edit_to(&signals("spot", 20)).engine.save();
        let places = Vec::from_iter(saved[3..].iter().map(|(_, state)| state.chunks[0].pieces()[0].as_ptr()));
        assert_eq!(places, [places[0]; 20], "they share the bytes");
    }
}
