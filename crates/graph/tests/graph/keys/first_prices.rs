//! Amounts take a first price that comes, moves or changes after they have expired.

use super::replaced::{DAY, HOUR, THEN};
use super::rig::{KeyedRig, per};
use crate::rig::reactor;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use wavefront_graph::{Graph, Kinds};

const BILLS: [&str; 3] = ["by_spot", "by_rate", "by_plan"];

fn rig(retain_days: u32, price_type: &str) -> KeyedRig {
    let price = |name| json!({"name": name, "type": price_type, "starts_empty": true});
    let keyed = |name: &str, kind, inputs: &[&str]| per("meter", reactor(name, kind, inputs, Json::Null));
    let spec = json!({
        "keys": {"meter": {"expected": 10, "retain_days": retain_days}},
        "sources": [price("spot"), per("meter", price("rate")), {"name": "use", "per": "meter"},
            {"name": "plan", "per": "meter", "initial": 0}],
        "reactors": [keyed("planned", "lookup", &["plan", "spot"]), keyed("by_spot", "bill", &["spot", "use"]),
            keyed("by_rate", "bill", &["rate", "use"]), keyed("by_plan", "bill", &["planned", "use"]),
            keyed("all", "sum", &BILLS),
            per("meter", reactor("year", "so_far", &["all"], json!({"zone": "UTC", "period": "year"})))],
    });
    KeyedRig::of(Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap()).uncut()
}

#[test]
fn bills_equal_those_of_a_twin_that_keeps_all_readings() {
    for seed in 0..12 {
        let random = &mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        let (is_float, first_day) = (seed % 2 == 0, random.random_range(2..12));
        let mut rigs = [5, 400].map(|days| rig(days, if is_float { "float" } else { "int" }));
        for day in 0..14 {
            let mut write = |name, key, value: Json, at_ms| {
                rigs.iter_mut().for_each(|rig| _ = rig.write(name, key, value.clone(), at_ms))
            };
            let now_ms = THEN + (day + 4) * DAY;
            for (name, key) in [("spot", 0), ("rate", 0), ("rate", 1)].into_iter().filter(|_| day >= first_day) {
                let price = random.random_range(1..50);
                let price = if is_float { json!(f64::from(price) / 7.0) } else { json!(price) };
                write(name, key, price, Some(now_ms - random.random_range(0..3) * DAY));
            }
            let at_ms = random.random_bool(0.8).then(|| now_ms - random.random_range(0..4) * DAY);
            write("use", 0, random.random_range(1..99).into(), at_ms);
            // This key's readings may begin after the price has come, and still lie before it.
            let ints = [(); 4].map(|()| random.random_range(1..99));
            for rig in &mut rigs {
                (day >= 3).then(|| rig.series("use", 1, now_ms - 4 * DAY, HOUR, &ints));
                rig.wave(now_ms);
            }
            rigs[0].restart_with(&Kinds::standard());
            for name in BILLS.into_iter().chain(["year"]) {
                assert_eq!(rigs[0].json(name), rigs[1].json(name), "{name} on day {day} of seed {seed}");
            }
        }
    }
}

/// More amounts than a part keeps expire before these prices come.
fn crowded_bill(prices: &[i64]) -> Json {
    let (mut rig, later_ms) = (rig(5, "int"), THEN + 20 * DAY);
    rig.series("use", 0, THEN, 10_000, &[1; 8640]).wave(THEN + DAY);
    rig.write("use", 0, 1, Some(later_ms)).wave(later_ms);
    prices.iter().for_each(|&price| _ = rig.write("spot", 0, price, Some(later_ms)).wave(later_ms));
    rig.json("by_spot")["0"].take()
}

#[test]
fn any_number_of_expired_ints_take_their_first_price() {
    assert_eq!(crowded_bill(&[3]), 3 * 8641);
}

#[test]
#[should_panic = "an open bug"]
fn the_first_price_of_any_number_of_expired_amounts_can_be_corrected() {
    assert_eq!(crowded_bill(&[3, 4]), 4 * 8641, "an open bug");
}

#[test]
fn no_price_is_let_in_for_amounts_that_fast_clocks_have_expired() {
    let (mut rig, ahead_ms) = (rig(5, "int"), THEN + 20 * DAY);
    rig.write("spot", 0, 3, Some(THEN)).series("use", 0, THEN, HOUR, &[1, 1]).wave(THEN + DAY);
    rig.write("use", 0, 1, Some(ahead_ms)).wave(ahead_ms);
    let mended = wavefront_graph::WaveTime::from(ahead_ms).then(ahead_ms + 1, THEN + 2 * DAY);
    assert_eq!(rig.write("spot", 0, 4, Some(THEN)).wave(mended).json("by_spot")["0"], 9);
    let later = mended.then(ahead_ms + 2, THEN + 2 * DAY + 1);
    assert_eq!(rig.write("spot", 0, 5, Some(THEN + 2 * DAY)).wave(later).json("by_spot")["0"], 11);
}

#[test]
fn nor_is_a_keyed_price_of_a_group() {
    // The clocks are ahead by less than the five days that readings are kept, or by more.
    for (lead_days, late_price) in [(3, 5), (20, 3)] {
        let space = json!({"expected": 10, "retain_days": 5});
        let spec = json!({
            "keys": {"meter": space, "group": space},
            "sources": [{"name": "use", "per": "meter"}, {"name": "group_of", "per": "meter", "initial": 0},
                {"name": "rate", "per": "group"}],
            "reactors": [per("meter", reactor("all", "register", &["use"], Json::Null)),
                per("group", reactor("groups", "group_sum", &["group_of", "all"], Json::Null)),
                per("group", reactor("bill", "bill", &["rate", "groups"], Json::Null))],
        });
        let mut rig = KeyedRig::of(Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap());
        let (now_ms, ahead_ms) = (THEN + 4 * DAY, THEN + (4 + lead_days) * DAY);
        rig.write("rate", 0, 3, Some(THEN)).series("use", 7, THEN, HOUR, &[0, 2]).wave(THEN + DAY);
        rig.series("use", 7, now_ms - HOUR, HOUR / 2, &[2, 12]).wave(now_ms);
        rig.write("use", 7, 12, Some(ahead_ms)).wave(ahead_ms);
        let mut time = wavefront_graph::WaveTime::from(ahead_ms).then(ahead_ms + 1, now_ms);
        rig.wave(time);
        // Only those that could change expired amounts are set aside, and never a live one or the first of a new key.
        for (key, rate, at_ms) in [(0, 4, THEN), (0, 5, now_ms - HOUR), (0, 6, now_ms), (1, 9, 0)] {
            time = time.then(time.time_ms + 1000, time.clock_ms() + 2000);
            rig.write("rate", key, rate, Some(at_ms)).wave(time);
        }
        assert_eq!(rig.json("bill")["0"], 2 * 3 + 10 * late_price);
        assert_eq!(rig.json("rate"), json!({"0": 6, "1": 9}));
    }
}

#[test]
fn a_price_that_was_sent_ahead_reaches_a_group_after_an_outage_of_more_than_retain_days() {
    let space = json!({"expected": 10, "retain_days": 1});
    let ahead = |name, per| json!({"name": name, "per": per, "ahead_ms": DAY, "initial": 2});
    let spec = json!({
        "keys": {"meter": space, "group": space},
        "sources": [ahead("dial", "meter"), ahead("group_of", "meter"), ahead("rate", "group")],
        "reactors": [per("meter", reactor("used", "register", &["dial"], Json::Null)),
            per("group", reactor("groups", "group_sum", &["group_of", "used"], Json::Null)),
            per("group", reactor("bill", "bill", &["rate", "groups"], Json::Null))],
    });
    let mut rig = KeyedRig::of(Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap());
    rig.write("rate", 2, 3, Some(THEN)).write("rate", 2, 5, Some(THEN + 2 * HOUR));
    rig.series("dial", 7, THEN, HOUR, &[0, 1, 2, 3]).wave(THEN + HOUR);
    let back = wavefront_graph::WaveTime::from(THEN + HOUR).then(THEN + 3 * DAY, THEN + 3 * DAY);
    assert_eq!(rig.wave(back).json("bill")["2"], 2 * 3 + 5);
}
