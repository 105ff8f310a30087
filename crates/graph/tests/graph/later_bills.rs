//! Bills that are added after their price has had other definitions or values.

use crate::growth::plain;
use crate::rig::{Rig, reactor, source};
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
    let mut rig = Rig::new(&weighted(1, false));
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
        let mut rig = Rig::new(&signals(choices, false));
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
    let mut removed = Rig::new(&[source("old", "last"), source("m", "last"), plain("price", "sum", &["old"])]);
    removed.wave(NOW).edit_to(&weighted(1, false)).wave(NOW + HOUR).edit_to(&weighted(1, true));
    let mut many = Rig::new(&weighted(1, false));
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
        let mut rig = Rig::new(&signals);
        signals.push(plain("bill", "bill", &["price", "m"]));
        rig.wave(NOW).write("p", u8::from(has_changed)).wave(NOW + HOUR).edit_to(&signals).wave(NOW + 2 * HOUR);
        rig.reading("m", 0, 1, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
        assert_eq!(rig.get("bill"), 10 + u8::from(has_changed));
        let bill = rig.reading("m", 0, 5, Some(NOW)).wave(NOW + 3 * HOUR).get("bill");
        assert!(if has_changed { bill["error"].is_string() } else { bill == 60 }, "{bill}");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_later_bill_knows_of_an_undated_price_between_two_dated_ones() {
    let mut rig = Rig::new(&weighted(1, false));
    rig.reading("spot", 0, 10, Some(NOW - HOUR)).write("spot", 20).wave(NOW);
    rig.reading("spot", 0, 30, Some(NOW + HOUR)).wave(NOW + HOUR).edit_to(&weighted(1, true));
    assert_ne!(rig.reading("m", 0, 1, Some(NOW + 1)).wave(NOW + HOUR).get("bill"), 10, "a known issue");
}

#[test]
fn many_later_bills_take_few_definitions_each() {
    let mut rig = Rig::new(&weighted(1, false));
    (1..100).for_each(|weight| _ = rig.edit_to(&weighted(weight, false)).wave(NOW + weight as u64));
    let mut signals = weighted(99, true);
    signals.extend((0..8000).map(|number| plain(&format!("b{number}"), "bill", &["price", "m"])));
    let bytes = rig.edit_to(&signals).engine.save().iter().map(|(_, state)| state.bytes()).max().unwrap();
    assert!(bytes < 1000, "{bytes} bytes");
    assert_eq!(rig.reading("m", 0, 1, Some(NOW + 95)).wave(NOW + HOUR).get("bill"), 950);
}
