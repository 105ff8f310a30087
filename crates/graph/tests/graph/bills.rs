//! Bills at the edges of their room and of their formulas.

use crate::growth::{by_all_rules, plain};
use crate::rig::{Rig, graph, reactor, source};
use serde_json::json;
use std::cell::Cell;
use wavefront_graph::{Input, Kinds, Reactor, Result, RuleSet, View, Wave, WaveTime};

const MINUTE: u64 = 60_000;
const HOUR: u64 = 60 * MINUTE;
/// A noon in UTC.
const NOW: u64 = 1_799_236_800_000;

/// The bill waits for its first price through 2,000 waves. By past rules it has room for 1,024 amounts.
fn after_a_long_wait<T>(case: impl Fn(&mut Rig) -> T) -> [T; 3] {
    let mut signals = vec![
        json!({"name": "spot", "starts_empty": true}),
        json!({"name": "fee", "starts_empty": true}),
        source("m", "sum"),
        source("other", "last"),
        plain("bill", "bill", &["spot", "m"]),
        plain("waiting", "bill", &["fee", "m"]),
        plain("both", "sum", &["waiting", "bill"]),
        reactor("close", "close", &["both"], json!({"zone": "UTC", "period": "hour"})),
    ];
    signals.extend((0..8000).map(|number| plain(&format!("r{number}"), "bill", &["other", "other"])));
    by_all_rules(&signals, |rig| {
        (0..2000).for_each(|second| _ = rig.write("m", 1).wave_without_failover(NOW + second * 1000));
        case(rig.wave(NOW + HOUR))
    })
}

#[test]
fn amounts_beyond_a_bills_room_get_the_price_of_their_time() {
    let ends = after_a_long_wait(|rig| {
        let prices = [(10, NOW - HOUR), (20, NOW + 30 * MINUTE), (40, NOW + HOUR)];
        prices.into_iter().for_each(|(price, at_ms)| _ = rig.reading("spot", 0, price, Some(at_ms)));
        rig.wave(NOW + HOUR).get("bill")
    });
    assert_eq!(ends, [1024 * 10 + 976 * 40, 1800 * 10 + 200 * 20, 1800 * 10 + 200 * 20]);
}

#[test]
fn a_price_that_parts_pooled_amounts_makes_a_bill_unknown_behind_any_other_error() {
    let [_, [close, _], [_, bill]] = after_a_long_wait(|rig| {
        rig.reading("spot", 0, 10, Some(NOW - HOUR)).reading("spot", 0, 20, Some(NOW + 25 * MINUTE));
        [rig.wave(NOW + 2 * HOUR).get("close"), rig.get("bill")]
    });
    assert!(close["error"].as_str().unwrap().starts_with("bill: unknown"), "{close}");
    assert_eq!(bill, 1500 * 10 + 500 * 20, "the source has them all");
}

#[test]
fn amounts_that_wait_longer_than_their_source_keeps_them_are_priced_or_make_the_bill_unknown() {
    for (minute, owed) in [(25, Some(1500 * 10 + 4500 * 20)), (90, Some(5400 * 10 + 600 * 20)), (85, None)] {
        let mut rig = Rig::new(&[
            json!({"name": "spot", "starts_empty": true}),
            json!({"name": "fee", "starts_empty": true}),
            json!({"name": "m", "merge": "sum", "remember": 10}),
            plain("bill", "bill", &["spot", "m"]),
            plain("waiting", "bill", &["fee", "m"]),
            plain("both", "sum", &["waiting", "bill"]),
            reactor("close", "close", &["both"], json!({"zone": "UTC", "period": "hour"})),
        ]);
        (0..6000).for_each(|second| _ = rig.write("m", 1).wave_without_failover(NOW + second * 1000));
        rig.wave(NOW + 2 * HOUR).reading("spot", 0, 10, Some(NOW - HOUR));
        rig.reading("spot", 0, 20, Some(NOW + minute * MINUTE)).wave(NOW + 2 * HOUR);
        assert_eq!(rig.get("bill").as_i64(), owed);
        assert!(owed.is_some() || rig.error("close").starts_with("bill: unknown"));
    }
}

#[test]
fn waves_of_one_millisecond_keep_their_own_prices_when_an_earlier_one_is_corrected() {
    let price = plain("price", "sum", &["spot", "fee"]);
    let signals = [source("spot", "last"), source("fee", "last"), source("m", "last"), price];
    let mut rig = Rig::new(&[&signals[..], &[plain("bill", "bill", &["price", "m"])]].concat());
    (1..=3).for_each(|nth| _ = rig.write("spot", nth).write("m", 10_i64.pow(nth)).wave(NOW));
    assert_eq!(rig.get("bill"), 3210);
    assert_eq!(rig.reading("fee", 0, 1, Some(NOW - 1)).wave(NOW).get("bill"), 4320);
}

#[test]
fn an_interval_that_lies_ahead_follows_a_price_by_the_waves() {
    let price = json!({"name": "price", "merge": "sum", "initial": 1});
    let mut rig = Rig::new(&[price, source("m", "last"), plain("bill", "bill", &["price", "m"])]);
    rig.reading("m", 0, 4, Some(NOW)).updates[0].until_ms = Some(NOW + MINUTE);
    assert_eq!(rig.wave(NOW).get("bill"), 4);
    assert_eq!(rig.write("price", 9).wave_without_failover(NOW + 15_000).get("bill"), 31);
    assert_eq!(rig.write("price", 90).wave_without_failover(NOW + 45_000).get("bill"), 121);
    assert_eq!(rig.write("price", 900).wave(NOW + MINUTE).get("bill"), 121);
}

#[test]
fn an_amount_that_had_a_price_from_ahead_takes_one_that_comes_sooner() {
    let spot = json!({"name": "spot", "starts_empty": true});
    let ends = by_all_rules(&[spot, source("m", "last"), plain("bill", "bill", &["spot", "m"])], |rig| {
        rig.write("m", 5).wave(NOW).reading("spot", 0, 10, Some(NOW + 3000)).wave(NOW + 1);
        rig.write("m", 1).wave(NOW + 2).write("spot", 20).wave(NOW + 1000).get("bill")
    });
    assert_eq!(ends, [60, 120, 120]);
}

#[test]
fn a_formula_counts_each_signal_once_and_passes_each_change_once() {
    let mut signals = vec![source("spot", "last"), source("m", "last"), plain("bill", "bill", &["a14", "m"])];
    signals.extend(["a0", "b0"].map(|name| plain(name, "max", &["spot"])));
    for layer in 1..=14 {
        let [a, b] = ["a", "b"].map(|side| format!("{side}{}", layer - 1));
        signals.extend(["a", "b"].map(|side| plain(&format!("{side}{layer}"), "max", &[&a, &b])));
    }
    let ends = by_all_rules(&signals, |rig| {
        rig.reading("spot", 0, 10, Some(NOW - 2 * HOUR)).reading("spot", 0, 40, Some(NOW - HOUR));
        assert!(rig.wave_without_failover(NOW).engine.passed_on().len() <= 2 * signals.len());
        rig.reading("m", 0, 5, Some(NOW - HOUR - 1)).reading("m", 0, 1, Some(NOW - HOUR)).wave(NOW).get("bill")
    });
    assert_eq!(ends, [0, 90, 90]);
}

thread_local!(static RUNS: Cell<u64> = const { Cell::new(0) });

/// It goes by the second, which no standard kind does.
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Ticking;

impl Reactor for Ticking {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, fee: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        RUNS.set(RUNS.get() + 1);
        Ok(fee.value()? + (wave.clock_ms() / 1000 % 60) as i64)
    }
}

#[test]
fn a_corrected_price_is_worked_out_once_for_the_amounts_that_share_a_time() {
    let signals = [
        json!({"name": "fee", "type": "int"}),
        json!({"name": "m", "type": "float", "merge": "sum_by_key"}),
        plain("price", "ticking", &["fee"]),
        plain("bill", "bill", &["price", "m"]),
        plain("doubled", "sum", &["fee", "fee"]),
        plain("standard", "bill", &["doubled", "m"]),
    ];
    let mut rig = Rig::of(graph(&Kinds::standard().kind::<Ticking>("ticking"), &signals).unwrap());
    (0..1000).for_each(|count| _ = rig.reading("m", count % 100, 1, Some(NOW + count / 100 * 1000)));
    rig.wave(NOW + HOUR);
    RUNS.set(0);
    rig.reading("fee", 0, 100, Some(NOW + 5000)).reading("fee", 0, 1, Some(NOW)).wave(NOW + HOUR);
    assert_eq!([rig.get("bill"), rig.get("standard")], [4500.0 + 50_500.0, 101_000.0]);
    assert!(RUNS.get() <= 2 * 10 + 5, "{} runs for ten times, each as it was and as it is", RUNS.get());
}

#[test]
fn a_bill_from_format_1_learns_its_prices_when_the_rules_are_raised() {
    let signals = [
        source("m", "last"),
        source("spot", "last"),
        json!({"name": "fee", "initial": 2}),
        source("parts", "sum_by_key"),
        plain("price", "sum", &["spot", "fee"]),
        plain("by_sum", "bill", &["price", "m"]),
        plain("by_key", "bill", &["parts", "m"]),
    ];
    let under = |rules| graph(&Kinds::standard(), &signals).unwrap().under(rules);
    for has_run_between in [false, true] {
        let mut rig = Rig::of(under(RuleSet::Two));
        rig.write("spot", 20).write("parts", 20).reading("parts", 1, 2, None).wave(WaveTime {
            time_ms: NOW,
            clocks: None,
            outage_ms: 0,
        });
        if has_run_between {
            rig.write("spot", 30).write("parts", 30).wave(NOW + MINUTE);
        }
        rig.switch_to(under(RuleSet::Three).into()).wave(NOW + 3 * HOUR).reading("m", 0, 1000, Some(NOW + 2 * HOUR));
        for price in [98, 68] {
            ["spot", "parts"].into_iter().for_each(|name| _ = rig.reading(name, 0, price, Some(NOW + HOUR)));
            rig.wave(NOW + 3 * HOUR);
            assert_eq!([rig.get("by_sum"), rig.get("by_key")], [1000 * (price + 2); 2]);
        }
    }
}

#[test]
fn a_bill_that_waits_for_a_price_does_not_go_through_its_past_at_each_change() {
    let signals = [
        source("spot", "last"),
        json!({"name": "fee", "starts_empty": true}),
        source("m", "sum"),
        plain("ticking", "ticking", &["spot"]),
        plain("price", "sum", &["ticking", "fee"]),
        plain("bill", "bill", &["price", "m"]),
    ];
    let mut rig = Rig::of(graph(&Kinds::standard().kind::<Ticking>("ticking"), &signals).unwrap());
    RUNS.set(0);
    (0..200).for_each(|step| _ = rig.write("spot", step).write("m", 1).wave_without_failover(NOW + step * MINUTE));
    assert!(RUNS.get() < 10 * 200, "{} runs", RUNS.get());
    assert_eq!(rig.write("fee", 1).wave(NOW + 200 * MINUTE).get("bill"), 200 * 200);
}

#[test]
fn reactors_without_a_history_take_no_room_from_a_bill_with_dated_readings() {
    let mut signals = vec![source("p", "sum"), source("m", "last"), source("other", "last")];
    signals.extend([plain("price", "total", &["p"]), plain("bill", "bill", &["price", "m"])]);
    signals.extend((0..5600).map(|number| plain(&format!("r{number}"), "max", &["other"])));
    signals.extend((0..400).map(|number| plain(&format!("b{number}"), "bill", &["other", "other"])));
    let ends = by_all_rules(&signals, |rig| {
        rig.reading("m", 0, 1, Some(NOW - 1));
        (0..18_000).for_each(|step| _ = rig.write("p", 1).wave_without_failover(NOW + step * 10));
        rig.reading("m", 0, 5, Some(NOW + 10)).wave(NOW + 3 * MINUTE).get("bill").as_i64()
    });
    assert_eq!(ends, [None, Some(10), Some(10)]);
}

#[test]
fn a_reading_that_is_seconds_late_finds_its_price_on_a_large_graph() {
    let mut signals = vec![source("p", "sum"), source("m", "last"), source("other", "last")];
    signals.extend([plain("price", "total", &["p"]), plain("bill", "bill", &["price", "m"])]);
    signals.extend((0..6000).map(|number| plain(&format!("r{number}"), "max", &["other"])));
    let mut rig = Rig::new(&signals);
    (0..1000).for_each(|step| _ = rig.write("p", 1).wave_without_failover(NOW + step * 10));
    assert_eq!(rig.reading("m", 0, 5, Some(NOW + 10)).wave(NOW + 10_000).get("bill"), 10);
}

#[test]
fn a_reading_that_is_seconds_late_finds_its_price_among_thousands_of_bills() {
    let mut signals = vec![source("p", "sum"), source("m", "last"), source("other", "last")];
    signals.extend([plain("price", "total", &["p"]), plain("bill", "bill", &["price", "m"])]);
    signals.extend((0..6000).map(|number| plain(&format!("r{number}"), "bill", &["other", "other"])));
    let mut rig = Rig::new(&signals);
    (0..1000).for_each(|step| _ = rig.write("p", 1).wave_without_failover(NOW + step * 10));
    assert_eq!(rig.reading("m", 0, 5, Some(NOW + 10)).wave(NOW + 10_000).get("bill"), 10);
}

#[test]
fn a_source_prices_its_own_stays_and_not_those_of_a_removed_namesake() {
    let signals = |price, has_spot: bool| {
        let others =
            [json!({"name": "fixed", "initial": 30}), source("m", "last"), plain("bill", "bill", &[price, "m"])];
        Vec::from_iter(others.into_iter().chain(has_spot.then(|| source("spot", "last"))))
    };
    let mut rig = Rig::new(&signals("spot", true));
    rig.reading("spot", 0, 10, Some(NOW - HOUR))
        .write("m", 5)
        .wave(NOW)
        .edit_to(&signals("fixed", false))
        .wave(NOW + 1);
    for at_ms in [NOW + 2, NOW + 4] {
        rig.edit_to(&signals("spot", true)).write("m", 1).wave(at_ms).edit_to(&signals("fixed", true)).wave(at_ms + 1);
    }
    assert_eq!(rig.reading("spot", 0, 900, Some(NOW - HOUR)).wave(NOW + 9).get("bill"), 50 + 2 * 900);
}

#[test]
fn a_source_that_has_left_a_price_still_prices_its_own_times() {
    for next in ["fixed", "rate", "count"] {
        let signals = |price| {
            let rate = reactor("rate", "tariff", &[], json!({"zone": "UTC", "price": 30}));
            let count = reactor("count", "linear", &["events"], json!({"weights": [1], "offset": 30}));
            let (fixed, bill) = (json!({"name": "fixed", "initial": 30}), plain("bill", "bill", &[price, "m"]));
            [source("spot", "last"), fixed, source("events", "sum"), source("m", "last"), rate, count, bill]
        };
        let mut rig = Rig::new(&signals("spot"));
        rig.reading("spot", 0, 9000, Some(NOW - 3 * HOUR)).reading("m", 0, 5, Some(NOW - 3 * HOUR)).wave(NOW);
        rig.edit_to(&signals(next)).wave(NOW + 1).write("m", 100).reading("m", 0, 1, Some(NOW - HOUR)).wave(NOW + 2);
        rig.reading("spot", 0, 90, Some(NOW - 3 * HOUR)).reading("spot", 0, 40, Some(NOW - 2 * HOUR));
        assert_eq!(rig.reading("spot", 0, 7, Some(NOW + 1)).wave(NOW + 3).get("bill"), 3490, "{next}");
        rig.edit_to(&signals("spot")).write("m", 1).wave(NOW + 4);
        assert_eq!(rig.reading("spot", 0, 50, Some(NOW - 2 * HOUR)).wave(NOW + 5).get("bill"), 3507, "{next}");
    }
}

#[test]
fn a_float_bill_needs_no_price_for_the_correction_of_a_reading_that_it_never_counted() {
    let float = |name| json!({"name": name, "type": "float"});
    let mut signals = vec![float("price"), float("m")];
    let mut rig = Rig::new(&signals);
    signals.push(plain("bill", "bill", &["price", "m"]));
    rig.reading("m", 0, 10, Some(NOW - HOUR)).write("price", 3).wave(NOW).edit_to(&signals).wave(NOW + 1);
    assert_eq!(rig.reading("m", 0, 20, Some(NOW - HOUR)).wave(NOW + 2).get("bill"), 0.0);
}

#[test]
fn an_undated_amount_does_not_take_a_price_from_ahead() {
    let signals = |price| {
        let spot = json!({"name": "spot", "remember": 1});
        [spot, source("fixed", "last"), source("m", "last"), plain("bill", "bill", &[price, "m"])]
    };
    let [_, forgotten, kept] = by_all_rules(&signals("fixed"), |rig| {
        rig.reading("spot", 0, 10, Some(NOW)).reading("spot", 0, 90, Some(NOW + 30_000)).wave(NOW);
        rig.edit_to(&signals("spot")).write("m", 1).wave(NOW + 1).get("bill")
    });
    assert!(forgotten["error"].as_str().unwrap().contains("fallback_price"));
    assert_eq!(kept, 10, "a source keeps its last reading that has expired");
}
