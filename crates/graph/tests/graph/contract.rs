//! The basic kinds and merges, case by case.

use crate::rig::{Rig, reactor, source};
use serde_json::json;

#[test]
fn merges_start_from_initial() {
    let start = |merge| json!({"name": merge, "merge": merge, "initial": 100});
    let mut rig = Rig::new(&[start("last"), start("sum"), start("sum_by_key")]);
    assert_eq!(rig.get("last"), 100);
    for name in ["last", "sum", "sum_by_key"] {
        for (key, value) in [(1, 5), (u64::MAX, 7), (1, 2)] {
            rig.reading(name, key, value, None);
        }
        rig.wave(1).reading(name, u64::MAX, 1, None).wave(1);
    }
    assert_eq!([rig.get("last"), rig.get("sum"), rig.get("sum_by_key")], [1, 115, 103]);
}

#[test]
fn repeats_are_updates_of_a_source_but_not_of_a_reactor() {
    let mut rig = Rig::new(&[
        source("a", "last"),
        reactor("copy", "sum", &["a"], json!({})),
        reactor("written", "count", &["a", "a"], json!({})),
        reactor("changes", "count", &["copy"], json!({})),
        reactor("total", "total", &["a", "copy"], json!({})),
    ]);
    rig.write("a", 4).write("a", 4).wave(1).write("a", 4).wave(2);
    assert_eq!([rig.get("written"), rig.get("changes"), rig.get("total")], [6, 1, 16]);
    assert_eq!(rig.changed, ["written", "total"]);
}

#[test]
fn only_the_result_must_fit() {
    let (max, min) = (i64::MAX, i64::MIN);
    let weights = json!({"weights": [max, max, max, -max, -max, -max, 1], "offset": -6, "divisor": 2});
    let mut rig = Rig::new(&[
        source("big", "last"),
        source("small", "last"),
        reactor("linear", "linear", &["big", "big", "big", "big", "big", "big", "small"], weights),
        reactor("sum", "sum", &["big", "big", "small"], json!({})),
        reactor("flipped", "linear", &["small"], json!({"weights": [1], "divisor": -1})),
    ]);
    rig.write("big", max).write("small", -1).wave(1);
    assert_eq!(rig.get("linear"), -3, "-7 / 2 rounds toward zero");
    assert!(rig.error("sum").starts_with("sum: overflow"));
    rig.write("small", min).wave(2);
    assert_eq!(rig.get("sum"), max - 1);
    assert!(rig.error("flipped").contains("overflow"));
}

#[test]
fn an_overflowed_source_fails_only_readers_of_its_value_until_it_clears() {
    let mut rig = Rig::new(&[
        source("a", "sum"),
        reactor("max", "max", &["a"], json!({})),
        reactor("count", "count", &["a", "max"], json!({})),
        reactor("window", "window", &["a"], json!({"ms": 1})),
        reactor("total", "total", &["max"], json!({})),
    ]);
    rig.write("a", i64::MAX).wave(1).write("a", 5).wave(2);
    assert!(rig.error("a").starts_with("a: overflow"));
    assert_eq!([rig.error("max"), rig.error("total")], [rig.error("a"), rig.error("a")]);
    assert_eq!([rig.get("count"), rig.get("window")], [4, 5]);
    rig.write("a", -i64::MAX).write("a", -15).wave(3);
    assert_eq!([rig.get("a"), rig.get("max"), rig.get("total")], [-10, -10, i64::MAX - 10]);
}

#[test]
fn an_error_neither_raises_nor_clears_an_alarm() {
    let mut rig = Rig::new(&[
        source("a", "last"),
        reactor("twice", "sum", &["a", "a"], json!({})),
        reactor("alarm", "threshold", &["twice"], json!({"on_above": 10, "off_below": 4})),
    ]);
    for (value, is_on) in [(5, false), (6, true), (2, true), (1, false)] {
        assert_eq!(rig.write("a", value).wave(1).get("alarm"), is_on);
        for extreme in [i64::MAX, i64::MIN] {
            assert!(rig.write("a", extreme).wave(1).error("alarm").starts_with("twice: "));
            assert_eq!(rig.write("a", 3).wave(1).get("alarm"), is_on);
        }
    }
}

#[test]
fn a_bill_holds_updates_while_its_price_is_an_error() {
    let mut rig = Rig::new(&[
        source("half", "last"),
        source("meter", "sum_by_key"),
        reactor("price", "sum", &["half", "half"], json!({})),
        reactor("bill", "bill", &["price", "meter"], json!({})),
    ]);
    assert_eq!(rig.write("meter", 10).write("half", 1).wave(1).get("bill"), 20);
    assert!(rig.write("half", i64::MAX).write("meter", 3).wave(2).error("bill").starts_with("price: "));
    rig.write("meter", 4).wave(3);
    assert_eq!(rig.write("half", 50).wave(4).get("bill"), 720);
}

#[test]
fn a_window_is_open_at_its_start_and_expires_without_traffic() {
    let mut rig = Rig::new(&[source("a", "last"), reactor("window", "window", &["a"], json!({"ms": 100}))]);
    rig.write("a", 1).wave(1000).write("a", 2).wave(1000).write("a", 4).wave(1050);
    assert_eq!([1099, 1100, 1149, 1150].map(|time_ms| rig.wave(time_ms).get("window")), [7, 4, 4, 0]);
}

#[test]
fn a_window_with_steps_keeps_one_sum_for_each() {
    let params = json!({"ms": 40_000, "step_ms": 10_000});
    let mut rig = Rig::new(&[source("a", "last"), reactor("window", "window", &["a"], params)]);
    (0..5000).for_each(|wave| _ = rig.write("a", 1).wave_without_failover(wave * 4));
    assert!(rig.engine.save()[1].1.bytes() < 100);
    assert_eq!([49_998, 49_999, 59_998, 59_999].map(|time_ms| rig.wave(time_ms).get("window")), [5000, 2500, 2500, 0]);
}

#[test]
fn a_long_window_saves_a_few_bytes_a_wave() {
    let mut rig = Rig::new(&[source("a", "last"), reactor("window", "window", &["a"], json!({"ms": 40_000}))]);
    (0..20_000).for_each(|wave| _ = rig.write("a", 500_000).wave_without_failover(wave * 4));
    assert_eq!(rig.get("window"), 10_000 * 500_000_i64);
    assert!(rig.engine.save()[1].1.bytes() < 10_000 * 5 + 100);
}

#[test]
fn a_digest_stirs_once_in_each_wave_with_an_update() {
    let digest = reactor("digest", "digest", &["a", "b"], json!({"rounds": 2}));
    let mut rig = Rig::new(&[source("a", "last"), json!({"name": "b", "type": "bool", "initial": true}), digest]);
    assert_eq!(rig.wave(1).get("digest"), 0);
    // The figures come from the formula, worked in Python.
    assert_eq!(rig.write("a", -5).wave(2).wave(3).get("digest"), 1_978_298_726);
    assert_eq!(rig.write("a", -5).wave(4).get("digest"), 1_619_232_795);
}
