//! A reading gets the price of its own time, or the bill says that it cannot tell.

use crate::rig::{Rig, graph, reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::{Kinds, RuleSet, WaveTime};

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
const NOON: u64 = 1_799_236_800_000;

/// The meter `m` at the price `price`, by day.
fn billed(price: &[Json], params: Json) -> Vec<Json> {
    let by_day = |kind| reactor(kind, kind, &["bill"], json!({"zone": "UTC", "period": "day"}));
    let bill = reactor("bill", "bill", &["price", "m"], params);
    [price, &[source("m", "last"), bill, by_day("so_far"), by_day("close")]].concat()
}

fn tariff(price: i64, at_night: i64) -> Vec<Json> {
    let params = json!({"zone": "UTC", "price": price, "rates": [{"from": "22:00", "to": "06:00", "price": at_night}]});
    billed(&[reactor("price", "tariff", &[], params)], json!({}))
}

fn marked_up(spot: &str, weight: i64) -> Vec<Json> {
    let price = reactor("price", "linear", &[spot], json!({"weights": [weight]}));
    billed(&[source("spot", "last"), source("other", "sum_by_key"), price], json!({}))
}

#[test]
fn a_retuned_tariff_holds_from_its_first_wave_though_its_value_stays() {
    let mut rig = Rig::new(&tariff(10, 4));
    rig.wave(NOON);
    rig.edit_to(&tariff(10, 7)).wave(NOON + DAY);
    rig.edit_to(&tariff(20, 9)).wave(NOON + 2 * DAY);
    let night = NOON + 11 * HOUR;
    assert_eq!(rig.reading("m", 0, 1, Some(night)).wave(NOON + 3 * DAY).get("bill"), 4);
    assert_eq!(rig.reading("m", 0, 10, Some(night + DAY)).wave(NOON + 3 * DAY).get("bill"), 74);
    assert_eq!(rig.reading("m", 0, 100, Some(night + 2 * DAY)).wave(NOON + 3 * DAY).get("bill"), 974);
    assert_eq!(rig.reading("m", 0, 0, Some(night)).wave(NOON + 3 * DAY).get("bill"), 970);
}

#[test]
fn a_reading_that_was_dated_ahead_gets_the_new_tariff() {
    let mut rig = Rig::new(&tariff(10, 4));
    rig.reading("m", 0, 1, Some(NOON + 5)).reading("m", 0, 100, Some(NOON + 50)).wave(NOON);
    assert_eq!(rig.edit_to(&tariff(20, 4)).wave(NOON + 10).get("bill"), 2010);
}

#[test]
fn a_tariff_from_before_an_upgrade_holds_until_it_is_retuned() {
    let mut rig = Rig::of(graph(&Kinds::standard(), &tariff(10, 4)).unwrap().under(RuleSet::Three));
    rig.wave(WaveTime { time_ms: NOON, clocks: None, outage_ms: 0 }).wave(NOON + HOUR);
    rig.edit_to(&tariff(20, 4)).reading("m", 0, 1, Some(NOON + HOUR));
    assert_eq!(rig.wave(NOON + 2 * HOUR).get("bill"), 10);
}

#[test]
fn a_late_price_goes_through_the_weights_of_its_time() {
    let mut rig = Rig::new(&marked_up("spot", 2));
    rig.reading("spot", 0, 3, Some(NOON)).wave(NOON);
    rig.edit_to(&marked_up("spot", 5)).wave(NOON + HOUR);
    rig.reading("m", 0, 1, Some(NOON + 1)).reading("m", 0, 100, Some(NOON + HOUR));
    assert_eq!(rig.wave(NOON + 2 * HOUR).get("bill"), 1506);
    assert_eq!(rig.reading("spot", 0, 4, Some(NOON)).wave(NOON + 3 * HOUR).get("bill"), 2008);
}

#[test]
fn an_undated_amount_keeps_the_rate_and_the_day_that_the_clocks_showed() {
    let rates = json!({"zone": "UTC", "price": 10, "rates": [{"from": "22:00", "to": "06:00", "price": 4}]});
    let sum = reactor("price", "sum", &["spot", "grid"], json!({}));
    let mut rig = Rig::new(&billed(&[source("spot", "last"), reactor("grid", "tariff", &[], rates), sum], json!({})));
    let at_noon = |ms| WaveTime::default().then(NOON + 13 * HOUR + ms, NOON + ms);
    assert_eq!(rig.write("m", 1).wave(at_noon(0)).get("bill"), 10);
    rig.reading("spot", 0, 100, Some(NOON)).wave(at_noon(1));
    assert_eq!([rig.get("bill"), rig.get("so_far")], [110, 110]);
}

#[test]
fn a_rewired_price_goes_by_the_source_of_each_time() {
    let mut rig = Rig::new(&marked_up("spot", 1));
    rig.reading("spot", 0, 3, Some(NOON)).reading("other", 0, 7, Some(NOON)).wave(NOON);
    rig.edit_to(&marked_up("other", 1)).wave(NOON + HOUR);
    rig.reading("m", 0, 1, Some(NOON + 1)).reading("m", 0, 100, Some(NOON + HOUR));
    assert_eq!(rig.reading("other", 0, 9, Some(NOON - 1)).wave(NOON + 2 * HOUR).get("bill"), 703);
    assert_eq!(rig.reading("other", 0, 8, Some(NOON)).wave(NOON + 3 * HOUR).get("bill"), 803);
}

#[test]
fn a_bill_that_has_forgotten_a_price_is_unknown_until_it_may_estimate() {
    let price = [source("p", "last"), reactor("price", "total", &["p"], json!({}))];
    let mut rig = Rig::new(&billed(&price, json!({})));
    let steps = rig.engine.graph().room() as u64 + 512;
    (0..=steps).for_each(|step| _ = rig.write("p", 1).wave_without_failover(NOON + step));
    rig.reading("m", 0, 2, Some(NOON)).wave(NOON + HOUR);
    rig.write("m", 1).wave(NOON + DAY);
    for name in ["bill", "so_far", "close"] {
        assert!(rig.error(name).starts_with("bill: unknown, since something dated 2027-01-06T12:00:00Z"), "{name}");
    }
    assert_eq!(rig.engine.set_aside(rig.id("bill")), None);
    rig.edit_to(&billed(&price, json!({"fallback_price": 30}))).wave(NOON + DAY);
    assert_eq!([rig.get("bill"), rig.get("so_far"), rig.get("close")["amount"].clone()], [steps + 61, steps + 1, 60]);
}

#[test]
fn a_bill_is_unknown_if_a_late_price_is_for_amounts_that_it_has_forgotten() {
    let mut rig = Rig::new(&billed(&[source("price", "last")], json!({})));
    let steps = rig.engine.graph().room() as u64 + 1;
    rig.reading("price", 0, 2, Some(NOON));
    (0..steps).for_each(|step| _ = rig.write("m", 1).wave_without_failover(NOON + step));
    assert_eq!(
        rig.reading("price", 0, 9, Some(NOON - 9))
            .reading("price", 0, 9, Some(NOON - 1))
            .wave(NOON + HOUR)
            .get("price"),
        2
    );
    assert_eq!(rig.get("bill"), 2 * steps, "no amount had those prices");
    assert!(rig.reading("price", 0, 3, Some(NOON)).wave(NOON + HOUR).error("bill").contains("unknown"));
}

#[test]
fn a_cost_beyond_64_bits_keeps_its_date() {
    let mut rig = Rig::new(&billed(&[json!({"name": "price", "initial": 1_i64 << 40})], json!({})));
    rig.reading("m", 0, 1_i64 << 40, Some(NOON - DAY)).reading("m", 0, -1_i64 << 40, Some(NOON)).wave(NOON);
    assert_eq!(rig.get("bill"), 0);
    assert!(rig.error("so_far").contains("overflow") && rig.error("close").contains("overflow"));
    rig.reading("m", 0, 2, Some(NOON - DAY)).reading("m", 0, 3, Some(NOON)).wave(NOON + 1);
    assert_eq!([rig.get("so_far"), rig.get("close")["amount"].clone()], [3_i64 << 40, 2 << 40]);
}
