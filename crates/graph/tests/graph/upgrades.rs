//! Graphs that begin by rule set two, and go on by the newest.

mod bills;
mod former_prices;
mod mending;

use crate::meters::retune;
use crate::rig::{Rig, graph, reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::standard::ThresholdParams;
use wavefront_graph::{Edit, Graph, Kinds, Level, Reactor, Result, RuleSet, View, Wave};

const HOUR: u64 = 3_600_000;
const NOW: u64 = 1_799_236_800_000;

#[derive(Default, Serialize, Deserialize)]
struct Alarm;

impl Reactor for Alarm {
    type Inputs = Level<i64>;
    type Output = bool;
    type Params = ThresholdParams;

    fn react(&mut self, level: View<Self::Inputs>, wave: &mut Wave<ThresholdParams>) -> Result<bool> {
        Ok(level.value()? > wave.params().on_above)
    }
}

/// The same, and it counts its runs.
#[derive(Default, Serialize, Deserialize)]
struct Counting(u64);

impl Reactor for Counting {
    type Inputs = Level<i64>;
    type Output = bool;
    type Params = ThresholdParams;

    fn react(&mut self, level: View<Self::Inputs>, wave: &mut Wave<ThresholdParams>) -> Result<bool> {
        self.0 += 1;
        Alarm.react(level, wave)
    }
}

fn old_graph(signals: &[Json]) -> Graph {
    graph(&Kinds::standard().kind::<Alarm>("alarm").kind::<Counting>("counting"), signals).unwrap().under(RuleSet::Two)
}

pub fn raise(rig: &mut Rig) -> &mut Rig {
    raise_after_edits(rig, None)
}

/// As a leader does it, with a wave by rule set three. The newest rules begin with the next wave.
pub fn raise_after_edits(rig: &mut Rig, edited_ms: Option<u64>) -> &mut Rig {
    let copy = |graph: &Graph| Graph::decode(&graph.encode(), graph.kinds()).unwrap().last_edited_by(edited_ms);
    let stopped_ms = rig.time_ms;
    if rig.engine.graph().rule_set() == RuleSet::Two {
        let new = std::sync::Arc::new(copy(rig.engine.graph()).raised(stopped_ms));
        rig.switch_to(new.clone()).switch_to(new).wave(stopped_ms);
    }
    let saved = std::collections::BTreeMap::from_iter(rig.engine.save());
    let new = copy(rig.engine.graph()).recollecting_from(|id| saved.get(&id).cloned()).raised(stopped_ms);
    rig.unsettled = Some((new, Default::default()));
    rig
}

/// How many alarms are wrong after the rules are raised, of those that were rewired from one source to another.
fn wrong_alarms(kind: &str, removes_some: bool) -> usize {
    let name = |n: usize| format!("tx/{n}/kw");
    let stays = |n: &usize| !removes_some || *n >= 5;
    // The params decide which names the hash confuses.
    let cases = (0..2000).map(|case| (case, [case % 10, case / 10 % 10]));
    let cases = Vec::from_iter(cases.filter(|(_, [_, to])| stays(to)));
    let reading = |side: usize| {
        let sources = (0..10).filter(|n| side == 0 || stays(n));
        let sources = sources.map(|n| source(&name(n), ["last", "sum", "sum_by_key"][n % 3]));
        let alarm = |&(case, pair): &(usize, [usize; 2])| {
            let limit = 500 * (pair[0] + pair[1]) + case / 100;
            reactor(&case.to_string(), kind, &[&name(pair[side])], json!({"on_above": limit, "off_below": limit}))
        };
        old_graph(&Vec::from_iter(sources.chain(cases.iter().map(alarm))))
    };
    let wrong = |rig: &Rig| cases.iter().filter(|(case, [a, b])| rig.get(&case.to_string()) != (b > a)).count();
    let mut rig = Rig::of(reading(0));
    (0..10).for_each(|n| _ = rig.write(&name(n), 1000 * n));
    assert!(wrong(rig.wave(1).switch_to(reading(1).into()).wave(2)) > 0, "rule set two missed no {kind}");
    wrong(raise_after_edits(&mut rig, Some(2)).wave(3))
}

#[test]
fn a_reactor_whose_rewiring_was_missed_runs_when_the_rules_are_raised() {
    assert_eq!(
        [wrong_alarms("threshold", false), wrong_alarms("threshold", true), wrong_alarms("alarm", false)],
        [0; 3]
    );
}

#[test]
fn an_authors_reactor_whose_old_source_is_gone_runs_too() {
    assert_eq!(wrong_alarms("alarm", true), 0);
}

#[test]
fn so_does_one_with_state() {
    assert_eq!(wrong_alarms("counting", true), 0);
}

#[test]
fn a_running_delay_goes_on_when_the_rules_are_raised() {
    let alarm = reactor("alarm", "threshold", &["a"], json!({"on_above": 10, "off_below": 0, "on_delay_ms": 4000}));
    let mut rig = Rig::of(old_graph(&[source("a", "last"), alarm]));
    assert_eq!(raise(rig.write("a", 20).wave(1000)).wave(4000).get("alarm"), false);
    assert_eq!(rig.wave(5000).get("alarm"), true);
}

#[test]
fn an_outage_that_ends_by_rule_set_two_makes_no_meter_stale() {
    let mut rig = Rig::of(old_graph(&[source("m", "last"), reactor("n", "fresh_keys", &["m"], json!({"ms": 5000}))]));
    raise(rig.reading("m", 0, 1, Some(NOW)).wave(NOW).wave(NOW + HOUR)).wave(NOW + HOUR + 100);
    assert_eq!(rig.reading("m", 1, 1, Some(NOW + 50)).wave(NOW + HOUR + 200).get("n"), 2);
}

#[test]
fn a_sample_of_rule_set_two_holds_by_the_params_of_its_time() {
    for params in [json!({"gap_ms": HOUR / 4}), json!({"interval_ms": HOUR})] {
        let mut rig = Rig::of(old_graph(&[source("kw", "last"), reactor("kwh", "energy", &["kw"], json!({}))]));
        retune(raise(rig.write("kw", 8).wave(NOW)).wave(NOW + 1), "kwh", params);
        assert_eq!(rig.write("kw", 0).wave(NOW + 2 * HOUR).get("kwh"), 8.0);
    }
}

#[test]
fn a_peak_for_ever_knows_that_rule_set_two_kept_only_its_highest() {
    let mut rig = Rig::of(old_graph(&[source("kw", "last"), reactor("peak", "peak", &["kw"], json!({}))]));
    rig.write("kw", 900).wave(NOW).write("kw", 500).wave(NOW + 2 * HOUR);
    assert_eq!(raise(&mut rig).wave(NOW + 2 * HOUR + 1).get("peak"), 900);
    assert!(retune(&mut rig, "peak", json!({"ms": HOUR})).wave(NOW + 2 * HOUR + 2).error("peak").contains("unknown"));
    assert_eq!(rig.write("kw", 7).wave(NOW + 3 * HOUR + 1).get("peak"), 7);
}

const ZONES: [&str; 15] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o"];

/// Its price has too many paths to be a formula by rule set two.
fn diamond() -> Rig {
    let signals = [
        source("meter", "last"),
        reactor("high", "max", &ZONES, json!({})),
        reactor("low", "min", &ZONES, json!({})),
        reactor("price", "linear", &["high", "low"], json!({"weights": [1, 1], "divisor": 2})),
        reactor("bill", "bill", &["price", "meter"], json!({})),
    ];
    Rig::of(old_graph(&Vec::from_iter(ZONES.map(|zone| source(zone, "last")).into_iter().chain(signals))))
}

fn price(rig: &mut Rig, value: i64, at_ms: Option<u64>) -> &mut Rig {
    ZONES.into_iter().fold(rig, |rig, zone| rig.reading(zone, 0, value, at_ms))
}

#[test]
fn a_diamond_goes_by_the_readings_from_before_the_upgrade() {
    let mut rig = diamond();
    raise(price(&mut rig, 10, Some(NOW - HOUR)).wave(NOW)).wave(NOW + HOUR);
    assert_eq!(rig.reading("meter", 0, 5, Some(NOW - 1)).wave(NOW + HOUR).get("bill"), 50);
    assert_eq!(price(&mut rig, 40, Some(NOW - HOUR)).wave(NOW + HOUR).get("bill"), 200);
}

#[test]
fn a_diamond_takes_the_prices_of_the_outage_and_is_unknown_after_an_older_correction() {
    let mut rig = diamond();
    raise(price(&mut rig, 10, Some(NOW - HOUR)).wave(NOW).write("meter", 5).wave(NOW + 1)).wave(NOW + HOUR);
    rig.reading("meter", 0, 1, Some(NOW + 2000)).wave(NOW + HOUR);
    assert_eq!(price(&mut rig, 40, Some(NOW + 1000)).wave(NOW + HOUR).get("bill"), 90);
    assert!(price(&mut rig, 20, Some(NOW - HOUR)).wave(NOW + HOUR).error("bill").contains("fallback_price"));
}

#[test]
fn a_diamond_keeps_the_prices_that_its_formula_cannot_tell() {
    for is_retuned in [true, false] {
        let mut rig = diamond();
        price(&mut rig, 10, is_retuned.then_some(NOW)).wave(NOW);
        match is_retuned {
            true => retune(&mut rig, "price", json!({"weights": [1, 1]})),
            false => price(&mut rig, 20, None),
        };
        raise(rig.wave(NOW + HOUR)).wave(NOW + 3 * HOUR);
        rig.reading("meter", 0, 1, Some(NOW + 1)).reading("meter", 0, 100, Some(NOW + 2 * HOUR));
        assert_eq!(rig.wave(NOW + 3 * HOUR).get("bill"), 2010);
    }
}

#[test]
fn a_late_price_of_a_diamond_leaves_no_amount_from_before_the_upgrade_unnoticed() {
    // The amount comes before the stop, or in a wave that the new program makes before it has raised the rules.
    for stopped_ms in [NOW + 2000, NOW] {
        let mut rig = diamond();
        price(&mut rig, 10, Some(NOW)).wave(NOW).write("meter", 5).wave(NOW + 2000).time_ms = stopped_ms;
        raise(&mut rig).wave(NOW + HOUR);
        assert_eq!(price(&mut rig, 30, Some(NOW + 2001)).wave(NOW + HOUR).get("bill"), 50);
        assert!(price(&mut rig, 40, Some(NOW + 1000)).wave(NOW + HOUR).error("bill").contains("fallback_price"));
    }
}

#[test]
fn a_late_price_of_a_diamond_reaches_amounts_that_had_cost_nothing() {
    let mut rig = diamond();
    raise(rig.write("meter", 5).wave(NOW + 2000)).wave(NOW + HOUR);
    assert!(price(&mut rig, 40, Some(NOW)).wave(NOW + HOUR).error("bill").contains("fallback_price"));
}

#[test]
fn a_period_that_rule_set_two_rewired_in_an_error_counts_only_growth() {
    let reading = |input| {
        let today = reactor("today", "so_far", &[input], json!({"zone": "UTC", "period": "day"}));
        old_graph(&[source("old", "last"), json!({"name": "new", "starts_empty": true}), today])
    };
    let mut rig = Rig::of(reading("old"));
    raise(rig.write("old", 1000).wave(NOW).switch_to(reading("new").into()).wave(NOW + 1)).wave(NOW + 2);
    assert_eq!(rig.write("new", 3).wave(NOW + 3).get("today"), 1000);
}

#[test]
fn a_period_that_rule_set_two_may_have_rewired_in_an_error_names_both_amounts() {
    let reading = |input| {
        let hourly = |kind| reactor(kind, kind, &[input], json!({"zone": "UTC", "period": "hour"}));
        let sum = reactor("sum", "sum", &["new"], json!({}));
        let new = json!({"name": "new", "starts_empty": true});
        old_graph(&[source("old", "last"), new, sum, hourly("so_far"), hourly("close")])
    };
    let mut rig = Rig::of(reading("old"));
    rig.write("old", 1000).wave(NOW).switch_to(reading("sum").into()).wave(NOW + 1);
    raise_after_edits(&mut rig, Some(NOW + 1)).wave(NOW + 2).write("new", 3).wave(NOW + 3);
    let both = "has 1004 if an edit gave it that input during the error, and else 7";
    assert!(rig.write("new", 7).wave(NOW + 4).error("so_far").ends_with(both));
    assert!(rig.write("new", 9).wave(NOW + HOUR).error("close").ends_with(both));
    assert_eq!([&rig.get("so_far"), &rig.wave(NOW + 2 * HOUR).get("close")["amount"]], [2, 2]);
}

#[test]
fn a_period_of_a_graph_that_was_never_edited_goes_on_through_an_error_at_the_upgrade() {
    let today = reactor("today", "so_far", &["sum"], json!({"zone": "UTC", "period": "day"}));
    let sum = reactor("sum", "sum", &["a", "b"], json!({}));
    let mut rig = Rig::of(old_graph(&[source("a", "last"), source("b", "last"), sum, today]));
    raise(rig.write("a", 10).wave(NOW).write("b", i64::MAX).wave(NOW + 1)).wave(NOW + 2);
    assert_eq!(rig.write("b", 5).wave(NOW + 3).get("today"), 15);
}

#[test]
fn a_later_bill_is_unknown_for_the_time_of_rule_set_two_until_an_edit_vouches_for_that() {
    let rate = |name| reactor(name, "tariff", &[], json!({"zone": "UTC", "price": 30}));
    let old = [source("spot", "last"), json!({"name": "fee", "initial": 30}), source("m", "last"), rate("rate")];
    for (price, each) in [("rate", 30), ("fee", 30), ("spot", 10), ("twice", 20)] {
        for edited_ms in [None, Some(NOW)] {
            let mut rig = Rig::of(old_graph(&old));
            let added = [
                reactor("twice", "sum", &["spot", "spot"], json!({})),
                reactor("bill", "bill", &[price, "m"], json!({})),
            ];
            raise_after_edits(rig.wave(NOW + HOUR), edited_ms).wave(NOW + HOUR).edit_to(&[&old[..], &added].concat());
            rig.reading("spot", 0, 10, Some(NOW - HOUR)).reading("m", 0, 1, Some(NOW + 2 * HOUR));
            assert_eq!(rig.wave(NOW + 2 * HOUR).get("bill"), each, "{price}");
            assert!(rig.reading("m", 0, 1, Some(NOW - 1)).wave(NOW + 2 * HOUR).error("bill").contains("unknown"));
            rig.try_edit(&Edit::default(), Some(NOW - HOUR), NOW + 3 * HOUR).unwrap();
            assert_eq!(rig.wave(NOW + 3 * HOUR).get("bill"), 2 * each, "{price}");
        }
    }
}

#[test]
fn a_later_bill_takes_no_reading_for_an_undated_price_that_rule_set_two_replaced() {
    let mut signals = vec![source("spot", "last"), source("m", "last")];
    let mut rig = Rig::of(old_graph(&signals));
    signals.push(reactor("bill", "bill", &["spot", "m"], json!({})));
    rig.reading("spot", 0, 10, Some(NOW - HOUR)).write("spot", 20).wave(NOW);
    raise(rig.reading("spot", 0, 30, Some(NOW + HOUR)).wave(NOW + HOUR)).wave(NOW + HOUR).edit_to(&signals);
    assert!(rig.reading("m", 0, 1, Some(NOW + 1)).wave(NOW + HOUR).error("bill").contains("unknown"));
}
