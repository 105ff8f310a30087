//! Meters that begin under an earlier release go on by the difference that the present rules make.

use crate::meters::{amend, retune, under};
use crate::rig::{reactor, source};
use crate::upgrades::{raise, raise_after_edits};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use wavefront_graph::{Edit, RuleSet};

const HOUR: u64 = 3_600_000;
/// A midnight in UTC.
const NOW: u64 = 1_799_193_600_000;

fn plain(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, json!({}))
}

/// With a flat price and even rises, all rule sets agree. So the upgrade must leave no trace.
#[test]
fn an_upgraded_graph_goes_on_like_one_that_always_had_the_present_rules() {
    for seed in 0..240 {
        let random = &mut Random::seed_from_u64(seed);
        let merge = ["last", "sum_by_key", "sum"][random.random_range(0..3)];
        let (undated_share, keys) = ([0.0, 0.3, 1.0][random.random_range(0..3)], random.random_range(1..4));
        let input = if undated_share == 1.0 && keys == 1 && merge == "last" && random.random() { "level" } else { "m" };
        let mut signals =
            vec![source("m", merge), json!({"name": "price", "initial": 3}), plain("level", "max", &["m"])];
        signals.extend(["register", "energy", "total", "count", "peak"].map(|kind| plain(kind, kind, &[input])));
        signals.extend([plain("bill", "bill", &["price", "register"]), plain("rises", "count", &["register"])]);
        for kind in ["window", "peak", "fresh", "fresh_sum", "fresh_keys"] {
            let over = |input| reactor(&format!("{input}/{kind}"), kind, &[input], json!({"ms": 99 * HOUR}));
            signals.extend([input, "register"].map(over));
        }
        let past = [RuleSet::Two, RuleSet::Three][random.random_range(0..2)];
        let (mut rigs, upgraded_at) =
            ([past, RuleSet::NEWEST].map(|it| under(it, &signals)), random.random_range(1..30));
        for step in 0..40 {
            let (key, is_undated) = (9 * random.random_range(0..keys), random.random_bool(undated_share));
            let taken = if is_undated || step < upgraded_at { step } else { step - random.random_range(0..2) };
            if step == upgraded_at {
                raise(&mut rigs[0]);
            }
            let at_ms = NOW + 500 * taken - if is_undated { 0 } else { 1 + 50 * (step - taken) };
            for rig in &mut rigs {
                rig.reading("m", key, 70_000 * (key + 1) + (at_ms + 500 - NOW) / 25, (!is_undated).then_some(at_ms));
                rig.wave(NOW + 500 * step);
            }
            for name in signals.iter().map(|signal| signal["name"].as_str().unwrap()).filter(|_| step >= upgraded_at) {
                let [upgraded, native] = rigs.each_ref().map(|rig| rig.get(name));
                assert_eq!(upgraded, native, "seed {seed}, {name} at {step}: {merge}, {past:?} until {upgraded_at}");
            }
        }
    }
}

#[test]
fn a_meter_that_sends_zeros_at_the_upgrade_is_not_billed_its_whole_dial() {
    for (rules, merge) in [(RuleSet::Two, "last"), (RuleSet::Three, "sum_by_key")] {
        let mut rig = under(rules, &[source("m", merge), plain("used", "register", &["m"])]);
        (NOW..)
            .zip([500_000, 500_010].into_iter().chain([0; 20]))
            .for_each(|(now, it)| _ = rig.write("m", it).wave(now));
        assert_eq!(raise(&mut rig).write("m", 500_020).write("m", 500_030).wave(NOW + 99).get("used"), 30);
    }
}

#[test]
fn moves_and_retunes_from_before_the_upgrade_keep_their_dates() {
    let mut signals = vec![source("m", "last"), source("x", "last")];
    for kind in ["total", "register"] {
        signals.extend([("old", "m"), ("new", "x")].map(|(name, it)| plain(&format!("{name}/{kind}"), kind, &[it])));
    }
    signals.push(reactor("kwh", "energy", &["m"], json!({"interval_ms": HOUR})));
    let mut rig = under(RuleSet::Three, &signals);
    rig.reading("m", 0, 100, Some(NOW - 2 * HOUR)).reading("m", 0, 120, Some(NOW)).wave(NOW - 1);
    let moves = [("old/total", "x"), ("old/register", "x"), ("new/total", "m"), ("new/register", "m")];
    amend(&mut rig, "inputs", &moves.map(|(name, input)| (name, json!([input])))).wave(NOW);
    retune(&mut rig, "kwh", json!({"interval_ms": HOUR / 4})).wave(NOW + 2 * HOUR);
    raise_after_edits(&mut rig, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
    rig.reading("m", 0, 104, Some(NOW - 2 * HOUR)).reading("m", 0, 160, Some(NOW + 4 * HOUR)).wave(NOW + 5 * HOUR);
    assert_eq!(moves.map(|(name, _)| rig.get(name)), [224, 16, 160, 40]);
    assert_eq!(rig.get("kwh"), 264.0);
}

#[test]
fn yesterdays_invoice_stays_until_it_changes_or_is_mended() {
    let night = json!({"zone": "UTC", "price": 10, "rates": [{"from": "22:00", "to": "06:00", "price": 4}]});
    let signals = [
        source("m", "last"),
        reactor("price", "tariff", &[], night),
        plain("used", "register", &["m"]),
        plain("bill", "bill", &["price", "used"]),
        reactor("invoice", "close", &["bill"], json!({"zone": "UTC", "period": "day"})),
    ];
    let upgraded = || {
        let mut rig = under(RuleSet::Three, &signals);
        for (hour, dial) in [(5, 1000), (6, 1007), (12, 1007)] {
            rig.reading("m", 0, dial, Some(NOW + hour * HOUR));
        }
        raise(rig.wave(NOW + 13 * HOUR).wave(NOW + 25 * HOUR)).wave(NOW + 26 * HOUR).wave(NOW + 26 * HOUR);
        assert_eq!([&rig.get("bill"), &rig.get("invoice")["amount"]], [70, 70]);
        rig
    };
    let mut rig = upgraded();
    rig.reading("m", 0, 1008, Some(NOW + 13 * HOUR)).wave(NOW + 27 * HOUR);
    assert_eq!([&rig.get("bill"), &rig.get("invoice")["amount"]], [80, 38]);
    let mut rig = upgraded();
    rig.try_edit(&Edit::default(), Some(NOW), NOW + 27 * HOUR).unwrap().wave(NOW + 27 * HOUR);
    assert_eq!([&rig.get("bill"), &rig.get("invoice")["amount"]], [70, 28]);
}

/// A dial's rises and a source's events, of which only the first are kept at the upgrade.
#[test]
fn a_divisor_rounds_on_from_where_the_upgrade_found_it() {
    let hourly = |name, kind| reactor(name, kind, &["tenths"], json!({"zone": "UTC", "period": "hour"}));
    for case in 0..16 {
        let [has_events, has_reader, is_nested, divides] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let params = json!({"weights": [3], "offset": 1, "divisor": if divides { 10 } else { 1 }});
        let mut signals = vec![
            if has_events { source("used", "sum") } else { plain("used", "total", &["m"]) },
            source("m", "last"),
            reactor("inner", "linear", &["used"], json!({"weights": [1], "offset": 2})),
            reactor("tenths", "linear", &[if is_nested { "inner" } else { "used" }], params),
        ];
        let readers = [hourly("hour", "so_far"), hourly("closed", "close")];
        signals.extend(readers.iter().filter(|_| has_reader).cloned());
        let mut rigs = [RuleSet::Three, RuleSet::NEWEST].map(|it| under(it, &signals));
        let input = if has_events { "used" } else { "m" };
        for step in 0..16 {
            if step == 5 {
                raise(&mut rigs[0]);
            }
            for rig in &mut rigs {
                let now = NOW + step * HOUR / 3;
                if step == 6 {
                    let retune = json!([{"name": "tenths", "params": {"divisor": 10}}]);
                    let added = if has_reader { &[][..] } else { &readers };
                    let edit = serde_json::from_value(json!({"retune": retune, "reactors": added})).unwrap();
                    rig.try_edit(&edit, None, now).unwrap();
                }
                rig.reading(input, 0, 1 + step % 4, Some(now)).wave(now);
            }
            for name in ["hour", "closed"].into_iter().filter(|_| step >= 9) {
                let [upgraded, native] = rigs.each_ref().map(|rig| rig.get(name));
                assert_eq!(upgraded, native, "case {case}, {name} at {step}");
            }
        }
    }
}
