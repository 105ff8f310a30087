//! Work grows no faster than the request. Each case counts steps at one size and at ten times that.
#![cfg(debug_assertions)]

use crate::keys::rig::{KeyedRig, Write};
use crate::mended_invoices::{DAY, Meter, day, with};
use crate::rig::{reactor, source};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use serde_json::{Value as Json, json};
use wavefront_graph::work::steps_of;
use wavefront_graph::{Graph, Kinds, RuleSet, Update, Value};

const QUARTER: u64 = 900_000;
const NOW: u64 = 1_798_761_600_000;

/// The key space, and the rules.
type Way = (Option<&'static str>, RuleSet);

fn rig(signals: &[Json], (per, rule_set): Way) -> KeyedRig {
    let signals = signals.iter().map(|signal| with(signal.clone(), &json!({"per": per})));
    let (reactors, sources): (Vec<_>, Vec<_>) = signals.partition(|signal| signal.get("kind").is_some());
    let spec = json!({"keys": {"meter": {"expected": 9, "retain_days": 7300, "parts": 1}}, "sources": sources, "reactors": reactors});
    KeyedRig::of(Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap().under(rule_set))
        .uncut()
}

fn shown(rig: &KeyedRig, name: &str) -> Json {
    rig.json(name).get("7").cloned().unwrap_or_else(|| rig.json(name))
}

fn wave(rig: &mut KeyedRig) -> u64 {
    steps_of(|| _ = rig.wave(NOW))
}

#[track_caller]
fn check_growth(size: u64, times_max: u64, steps: impl Fn(u64, Way) -> u64) {
    for per in [None, Some("meter")] {
        let [small, large] = [size, 10 * size].map(|size| steps(size, (per, RuleSet::NEWEST)));
        assert!(small > 0 && large < times_max * small, "{small} and {large} steps, per {per:?}");
    }
}

#[test]
fn a_dial_takes_its_readings_in_any_order() {
    check_growth(100, 30, |count, way| {
        let mut rig = rig(&[source("dial", "last"), reactor("used", "register", &["dial"], json!({}))], way);
        let mut order = Vec::from_iter(0..=count);
        order.shuffle(&mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1));
        let value = |nth: u64| (1_000_000 + 200 * nth + nth * nth % 100) as i64;
        order
            .into_iter()
            .for_each(|nth| _ = rig.series("dial", 7, NOW - (count - nth) * QUARTER, QUARTER, &[value(nth)]));
        let steps = wave(&mut rig);
        assert_eq!(shown(&rig, "used"), 200 * count);
        steps
    });
}

#[test]
fn a_busy_key_repeats_its_price_with_each_amount() {
    let signals =
        [source("price", "last"), source("use", "sum"), reactor("bill", "bill", &["price", "use"], json!({}))];
    let [small, large] = [100, 1000].map(|count| {
        let mut rig = rig(&signals, (Some("meter"), RuleSet::NEWEST));
        (0..count).for_each(|_| _ = rig.write("price", 7, 2, None).write("use", 7, 3, None));
        let steps = wave(&mut rig);
        assert_eq!(shown(&rig, "bill"), 6 * count);
        steps
    });
    assert!(large < 30 * small, "{small} and {large} steps");
}

#[test]
fn a_row_of_prices_is_withdrawn() {
    check_growth(100, 15, |count, way| {
        let bill = reactor("bill", "bill", &["spot", "volume"], Json::Null);
        let mut rig = rig(&[source("volume", "last"), json!({"name": "spot", "initial": 1}), bill], way);
        let (first_ms, ints) = (NOW - count * QUARTER, Vec::from_iter(50..50 + count as i64));
        rig.series("volume", 7, first_ms, QUARTER, &vec![2; ints.len()]).write("spot", 7, 3, Some(first_ms - 1));
        rig.series("spot", 7, first_ms, QUARTER, &ints).wave(NOW);
        (0..count).for_each(|nth| _ = rig.write("spot", 7, (), Some(first_ms + nth * QUARTER)));
        let steps = wave(&mut rig);
        assert_eq!(shown(&rig, "bill"), 6 * count);
        steps
    });
}

#[test]
fn intervals_that_all_overlap_come_and_are_withdrawn() {
    let shapes: [fn(u64) -> [u64; 2]; 3] = [
        |nth| [NOW - 99 * DAY + nth * QUARTER, NOW],
        |nth| [NOW - 99 * DAY, NOW - nth * QUARTER],
        |nth| [NOW - DAY + nth, NOW - DAY + nth + QUARTER],
    ];
    for shape in shapes {
        check_growth(150, 15, |count, way| {
            let mut rig = rig(&[source("volume", "last"), reactor("used", "total", &["volume"], Json::Null)], way);
            let send = |rig: &mut KeyedRig, nth, value: Option<Value>| {
                let [at_ms, until_ms] = shape(nth).map(Some);
                rig.writes.push(Write::One(Update { at_ms, until_ms, ..Update::new(rig.id("volume"), 7, value) }));
            };
            (1..=count).for_each(|nth| send(&mut rig, nth, Some(Value::Int(nth as i64))));
            let steps = wave(&mut rig);
            assert_eq!(shown(&rig, "used"), count);
            (3..=count).rev().for_each(|nth| send(&mut rig, nth, None));
            let steps = steps + wave(&mut rig);
            assert_eq!([shown(&rig, "used"), shown(&rig, "volume")], [2, 2]);
            steps
        });
    }
}

fn invoiced(way: Way) -> KeyedRig {
    let lines =
        json!([{"name": "use", "of": "used", "plans": [0], "price": 1}, {"name": "days", "each": "day", "price": 9}]);
    let params = json!({"zone": "UTC", "period": "day", "meter": "dial", "plan": "plan", "lines": lines});
    let used = reactor("used", "register", &["dial"], json!({}));
    rig(
        &[
            source("dial", "last"),
            source("plan", "last"),
            used,
            reactor("it", "invoice", &["used", "dial", "plan"], params),
        ],
        way,
    )
}

#[test]
fn a_new_plan_concerns_no_earlier_period() {
    check_growth(20, 2, |days, way| {
        let mut rig = invoiced(way);
        rig.write("plan", 7, 0, Some(NOW - days * DAY)).series("dial", 7, NOW - days * DAY, days * DAY, &[0, 5000]);
        // Each wave issues one of the statements that are owed.
        (0..=days).for_each(|_| _ = rig.wave(NOW));
        wave(rig.write("plan", 7, 1, Some(NOW - QUARTER)))
    });
}

#[test]
fn one_rise_reaches_many_periods() {
    check_growth(50, 12, |days, way| {
        let mut rig = invoiced(way);
        rig.write("plan", 7, 0, Some(NOW - days * DAY)).series("dial", 7, NOW - days * DAY, days * DAY, &[0, 5000]);
        wave(&mut rig) + wave(rig.write("dial", 7, (), Some(NOW - days * DAY)))
    });
}

#[test]
fn a_divisor_takes_a_rise_of_many_years_as_one() {
    check_growth(2, 2, |years, way| {
        let kwh = reactor("kwh", "linear", &["used"], json!({"weights": [1], "divisor": 1000}));
        let mut rig = rig(&[source("dial", "last"), reactor("used", "register", &["dial"], json!({})), kwh], way);
        rig.series("dial", 7, NOW - DAY, QUARTER, &[100_000, 100_100]).wave(NOW);
        let steps = wave(rig.write("dial", 7, 90_000, Some(NOW - years * 365 * DAY)));
        assert_eq!(shown(&rig, "kwh"), 10);
        steps
    });
}

#[test]
fn a_rise_of_many_years_is_booked_over_many_waves() {
    let lines = json!([{"name": "use", "of": "used", "price": 1}, {"name": "years", "each": "year", "price": 100_000}]);
    let invoice = reactor(
        "it",
        "invoice",
        &["used", "dial"],
        json!({"zone": "UTC", "period": "year", "meter": "dial", "lines": lines}),
    );
    let close = reactor("it", "close", &["used"], json!({"zone": "UTC", "period": "hour"}));
    for (it, owed) in [(invoice, 700_030), (close, 30)] {
        let [(few, mut rig), (many, _)] = [6, 26].map(|years| {
            let used = reactor("used", "register", &["dial"], json!({}));
            let mut rig = rig(&[source("dial", "last"), used, it.clone()], (None, RuleSet::NEWEST));
            (wave(rig.series("dial", 7, NOW - years * 366 * DAY, years * 366 * DAY, &[0, 30])), rig)
        });
        assert!(many < 2 * few, "{few} and {many} steps");
        let (id, first) = (rig.id("it"), rig.json("it")["amount"].as_i64().unwrap());
        let next = |nth: u64| rig.wave(NOW + nth * 1000).changes.contains_key(&(id, 0)).then(|| rig.json("it"));
        let stated = (1..150).filter_map(next).inspect(|it| assert_eq!(it["revision"], 0, "none is issued in part"));
        assert_eq!(stated.map(|it| it["amount"].as_i64().unwrap()).sum::<i64>(), owed - first);
    }
}

/// The steps that something takes with an hourly `close` or `invoice`, whose dial has risen over 6 and over 18 years.
fn check_after_a_wrong_year(kind: &str, work: impl Fn(&mut KeyedRig)) {
    let [few, many] = [6, 18].map(|years| {
        let lines =
            if kind == "invoice" { json!({"lines": [{"name": "use", "of": "net", "price": 1}]}) } else { json!({}) };
        let signals = [
            source("dial", "last"),
            reactor("used", "register", &["dial"], json!({})),
            reactor("net", "linear", &["used"], json!({"weights": [1]})),
            reactor("it", kind, &["net"], with(json!({"zone": "UTC", "period": "hour"}), &lines)),
        ];
        let mut rig = rig(&signals, (None, RuleSet::NEWEST));
        rig.series("dial", 7, NOW - years * 366 * DAY, years * 366 * DAY, &[0, 1_000_000]);
        (0..250).for_each(|nth| _ = rig.wave(NOW + nth * 200));
        steps_of(|| work(&mut rig))
    });
    assert!(few > 0 && many < 2 * few, "{few} and {many} steps");
}

#[test]
fn the_series_of_a_day_takes_no_longer_after_a_wrong_year() {
    for kind in ["close", "invoice"] {
        check_after_a_wrong_year(kind, |rig| {
            let query = wavefront_graph::SeriesQuery::new(rig.whole.graph(), rig.id("it"), None, NOW - DAY..NOW, None);
            assert_eq!(rig.whole.extract(&query.unwrap()).page(Default::default()).unwrap().0.row_count(), 24);
        });
    }
}

fn retune_for_all_times(rig: &mut KeyedRig, name: &str, params: Json) {
    rig.edit(json!({"retune": [{"name": name, "params": params}]}), Some(0), NOW + 60_000).unwrap().wave(NOW + 60_000);
}

#[test]
fn a_back_dated_weight_reaches_the_periods_of_many_years_over_many_waves() {
    check_after_a_wrong_year("close", |rig| retune_for_all_times(rig, "net", json!({"weights": [2]})));
}

/// A `close` takes back by itself what its former input gave.
fn rewire_for_all_times(rig: &mut KeyedRig) {
    let sevenfold = reactor("sevenfold", "linear", &["used"], json!({"weights": [7]}));
    let edit = json!({"reactors": [sevenfold], "rewire": [{"name": "it", "remove": ["net"], "add": ["sevenfold"]}]});
    rig.edit(edit, Some(0), NOW + 60_000).unwrap().wave(NOW + 60_000);
}

#[test]
fn a_back_dated_input_reaches_the_periods_of_many_years_over_many_waves() {
    check_after_a_wrong_year("close", rewire_for_all_times);
}

#[test]
fn a_back_dated_weight_or_input_states_each_of_those_periods_once_and_whole() {
    // Early on, most of the rise is yet to be booked. Another calendar books the rest at once.
    for (waves, period, is_rewired) in itertools::iproduct!([3, 200], ["hour", "day"], [false, true]) {
        let signals = [
            source("dial", "last"),
            reactor("used", "register", &["dial"], json!({})),
            reactor("net", "linear", &["used"], json!({"weights": [1]})),
            reactor("it", "close", &["net"], json!({"zone": "UTC", "period": "hour"})),
        ];
        let (mut rig, start_ms) = (rig(&signals, (None, RuleSet::NEWEST)), NOW / DAY * DAY - 6 * 366 * DAY);
        rig.series("dial", 7, start_ms, 6 * 366 * DAY, &[0, 30]);
        (0..waves).for_each(|nth| _ = rig.wave(NOW + nth * 200));
        match is_rewired {
            true => rewire_for_all_times(&mut rig),
            false => retune_for_all_times(&mut rig, "net", json!({"weights": [7]})),
        }
        let (mut stated, mut time_ms) = (Vec::new(), NOW + 60_000);
        for nth in 0..300 {
            time_ms += 200;
            if (nth, period) == (5, "day") {
                rig.edit(json!({"retune": [{"name": "it", "params": {"period": period}}]}), Some(0), time_ms).unwrap();
            }
            stated.push(rig.wave(time_ms).json("it"));
        }
        let query = wavefront_graph::SeriesQuery::new(rig.whole.graph(), rig.id("it"), None, 0..NOW, None).unwrap();
        let rows = rig.whole.extract(&query).page(Default::default()).unwrap().0.keys.remove(0).1;
        let amounts = rows
            .iter()
            .map(|row| (row.statement.unwrap().0, <i64 as wavefront_graph::Data>::from_value(&row.value).unwrap()));
        let amounts = std::collections::BTreeMap::from_iter(amounts);
        assert_eq!(Vec::from_iter(amounts.values().copied().filter(|&it| it != 0)), [7; 30]);
        for it in stated.iter().filter(|it| period == "hour" && Some(it) != stated.first().as_ref()) {
            assert_eq!(it["amount"], amounts[&it["end_ms"].as_u64().unwrap()], "none is issued in part");
        }
    }
}

/// An open bug.
#[test]
#[should_panic = "steps"]
fn a_back_dated_period_cuts_many_years_anew_over_many_waves() {
    check_after_a_wrong_year("close", |rig| retune_for_all_times(rig, "it", json!({"period": "half_hour"})));
}

/// Each layer adds a share of its subtotal. The last is `it`.
fn surcharges(layers: usize, first: Json, share: &Json) -> Vec<Json> {
    let name = |nth| if nth == layers { "it".into() } else { format!("sub{nth}") };
    let layer = |nth| {
        let fee = format!("fee{nth}");
        [
            reactor(&fee, "linear", &[&name(nth)], share.clone()),
            reactor(&name(nth + 1), "sum", &[&name(nth), &fee], Json::Null),
        ]
    };
    let monthly = reactor("monthly", "close", &["it"], json!({"zone": "UTC", "period": "month"}));
    let others = [source("dial", "last"), json!({"name": "spot", "initial": 1}), first, monthly];
    (0..layers).flat_map(layer).chain(others).collect()
}

#[test]
fn percentages_of_subtotals_are_added_read_and_taken_back() {
    let firsts =
        [reactor("sub0", "bill", &["spot", "dial"], Json::Null), reactor("sub0", "register", &["dial"], json!({}))];
    for (first, weight) in itertools::iproduct!(firsts, [json!(0.07), json!(2)]) {
        let steps = |layers| {
            let signals = surcharges(layers, first.clone(), &json!({"weights": [weight]}));
            [None, Some("meter")].map(|per| Meter::upgraded(&signals, per)).map(|mut meter| {
                steps_of(|| {
                    meter.send("dial", &[(day(1), 0), (day(2), 100)]);
                    let right = (0..layers).fold(100.0, |subtotal, _| subtotal * (1.0 + weight.as_f64().unwrap()));
                    for amount in [meter.rows("monthly")[0]["amount"].as_f64(), meter.rows("it")[0][1].as_f64()] {
                        assert!((amount.unwrap() / right - 1.0).abs() < 1e-12, "{amount:?} for {right}");
                    }
                    assert_eq!(meter.send("dial", &[(day(2), ())]).rows("monthly")[0]["amount"].as_f64(), Some(0.0));
                })
            })
        };
        let [few, many] = [6, 12].map(steps);
        assert!(few.iter().zip(many).all(|(few, many)| many < 3 * few), "{few:?} and {many:?} steps");
    }
}

#[test]
fn a_graph_of_version_5_keeps_its_float_paths_and_gets_no_more() {
    let layers =
        |count| surcharges(count, reactor("sub0", "register", &["dial"], json!({})), &json!({"weights": [0.07]}));
    let meter = Meter::upgraded(&layers(6), None);
    let edited = |edit| meter.rig.whole.graph().edited_from(&serde_json::from_value(edit).unwrap(), None);
    assert!(edited(json!({"retune": [{"name": "fee0", "params": {"weights": [0.08]}}]})).is_ok());
    let refusal = edited(json!({"reactors": [reactor("more", "sum", &["it", "fee5"], Json::Null)]})).err().unwrap();
    assert!(refusal.to_string().contains("more than 32 times"), "{refusal}");
}

#[test]
fn paths_that_cannot_be_joined_are_limited() {
    let register = reactor("sub0", "register", &["dial"], json!({}));
    let cases = [
        (json!({"weights": [7], "divisor": 100}), "max"),
        (json!({"weights": [2]}), "count"),
        (json!({"weights": [0.07]}), "max"),
    ];
    for ((share, reader), (layers, is_refused)) in itertools::iproduct!(cases, [(5, false), (6, true)]) {
        let signals =
            [surcharges(layers, register.clone(), &share), vec![reactor("reader", reader, &["it"], Json::Null)]];
        let refusal = crate::rig::graph(&Kinds::standard(), &signals.concat()).err().map(|error| error.to_string());
        assert_eq!(
            refusal.as_ref().map(|it| it.contains("more than 32 times")),
            is_refused.then_some(true),
            "{refusal:?}"
        );
    }
}
