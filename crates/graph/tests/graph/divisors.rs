//! With a divisor, growth is the difference of the rounded values, whatever the inputs began with.

use crate::keys::rig::{self as keyed, KeyedRig, per};
use crate::rig::{Rig, graph, reactor, source};
use crate::upgrades::raise;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::{Kinds, Reactor, Result, RuleSet, SeriesQuery, Updates, View, Wave};

/// A noon in UTC.
const NOW: u64 = 1_799_236_800_000;

/// These signals, a tenth of the inputs, and how much that has grown today.
fn with_tens(signals: &[Json], inputs: &[&str]) -> Vec<Json> {
    let tens = reactor("tens", "linear", inputs, json!({"weights": vec![1; inputs.len()], "divisor": 10}));
    [signals, &[tens, reactor("today", "so_far", &["tens"], json!({"zone": "UTC", "period": "day"}))]].concat()
}

fn events_from_five() -> Json {
    per("meter", json!({"name": "events", "merge": "sum", "initial": 5}))
}

#[test]
fn a_pick_begins_with_what_its_key_does() {
    let mut rig = KeyedRig::new(&with_tens(
        &[events_from_five(), reactor("one", "pick", &["events"], json!({"key": 7}))],
        &["one"],
    ));
    rig.write("events", 7, 5, Some(NOW - 1)).wave(NOW);
    assert_eq!([rig.json("tens"), rig.json("today")], [1, 1]);
}

#[test]
fn the_sum_of_keys_that_begin_with_something_has_no_rounded_amounts() {
    let signals = with_tens(&[events_from_five(), reactor("all", "group_sum", &["events"], Json::Null)], &["all"]);
    let refusal = keyed::graph(&Kinds::standard(), &signals).expect_err("it has no right value").to_string();
    assert!(refusal.contains(r#""tens" divides "all""#) && refusal.contains("floats"), "{refusal}");
    let mut rig = KeyedRig::new(&signals[..3]);
    assert_eq!(rig.write("events", 7, 5, Some(NOW - 1)).wave(NOW).json("tens"), 1);
    has_no_amounts(&signals[..3], "all", signals[3].clone());
}

/// Neither a series nor a reader gets the amounts of "tens".
#[track_caller]
fn has_no_amounts(signals: &[Json], sum: &str, reader: Json) {
    let (kinds, cause) = (Kinds::standard(), format!(r#""tens" divides "{sum}""#));
    let graph = keyed::graph(&kinds, signals).unwrap();
    let series = SeriesQuery::new(&graph, graph.find("tens").unwrap(), None, 0..NOW, None);
    for refusal in [series.err(), keyed::graph(&kinds, &[signals, &[reader]].concat()).err()] {
        assert!(refusal.as_ref().is_some_and(|it| it.to_string().contains(&cause)), "{refusal:?}");
    }
}

#[test]
fn an_offset_that_a_key_may_lack_leaves_no_rounded_amounts() {
    let by_key = |signals: &[Json]| Vec::from_iter(signals.iter().map(|signal| per("meter", signal.clone())));
    let close = reactor("daily", "close", &["tens"], json!({"zone": "UTC", "period": "day"}));
    let shifted = reactor("shifted", "linear", &["one"], json!({"weights": [1], "offset": 5}));
    let signals = by_key(&[source("one", "sum"), source("other", "sum"), shifted]);
    has_no_amounts(&by_key(&with_tens(&signals, &["shifted", "other"]))[..4], "tens", per("meter", close.clone()));
    let dials = ["one", "other"].map(|it| {
        [source(&format!("{it}/dial"), "last"), reactor(it, "register", &[&format!("{it}/dial")], json!({}))]
    });
    let metered = by_key(&with_tens(&[dials.as_flattened(), &signals[2..]].concat(), &["shifted", "other"]));
    has_no_amounts(&metered[..6], "tens", per("meter", reactor("sum", "total", &["tens"], Json::Null)));
    let plain = [source("fee", "sum"), reactor("picked", "pick", &["shifted"], json!({"key": 7}))];
    has_no_amounts(&with_tens(&[&signals, &plain[..]].concat(), &["picked", "fee"])[..6], "tens", close);
    // These two have the same keys.
    let mut rig = KeyedRig::new(&by_key(&with_tens(&signals, &["shifted", "one"])));
    rig.write("one", 7, 3, Some(NOW - 1)).wave(NOW);
    assert_eq!([&rig.json("tens")["7"], &rig.json("today")["7"]], [1, 1]);
}

/// A total that begins at 5.
#[derive(Default, Serialize, Deserialize)]
struct FromFive(i64);

impl Reactor for FromFive {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for change in inputs.changes() {
            self.0 += change.new.unwrap_or(0) - change.old.unwrap_or(0);
            wave.pass_on(change);
        }
        Ok(self.0 + 5)
    }
}

#[test]
fn a_users_kind_begins_with_its_first_value() {
    let (kinds, wh) = (Kinds::standard().kind::<FromFive>("own"), source("wh", "last"));
    let signals = with_tens(&[wh.clone(), reactor("own", "own", &["wh"], Json::Null)], &["own"]);
    let mut added = Rig::of(graph(&kinds, &[wh]).unwrap());
    added.wave(NOW - 9).edit_to(&signals).wave(NOW - 8);
    for mut rig in [Rig::of(graph(&kinds, &signals).unwrap()), added] {
        rig.reading("wh", 0, 5, Some(NOW - 1)).wave(NOW);
        assert_eq!([rig.get("tens"), rig.get("today")], [1, 1]);
    }
    let by_key = Vec::from_iter(signals.into_iter().map(|signal| per("meter", signal)));
    let mut rig = KeyedRig::of(keyed::graph(&kinds, &by_key).unwrap());
    for (nth, (wh, tens)) in (0..).zip([(2, 0), (3, 1), (9, 1), (1, 2)]) {
        rig.write("wh", 7, wh, Some(NOW - nth)).wave(NOW);
        assert_eq!([&rig.json("tens")["7"], &rig.json("today")["7"]], [tens; 2]);
    }
}

#[test]
fn the_first_value_of_a_users_kind_lies_before_a_dated_wiring_like_any_earlier_amount() {
    let kinds = Kinds::standard().kind::<FromFive>("own");
    for (kind, order) in ["own", "total"].into_iter().flat_map(|kind| [(kind, [1, 2]), (kind, [2, 1])]) {
        let signals = with_tens(&[source("wh", "last"), reactor("five", kind, &["wh"], Json::Null)], &["five"]);
        let mut rig = KeyedRig::of(keyed::graph(&kinds, &signals[..2]).unwrap());
        rig.write("wh", 0, if kind == "own" { 1 } else { 6 }, Some(NOW - 20)).wave(NOW - 10);
        rig.edit(json!({"reactors": signals[2..]}), None, NOW - 9).unwrap().wave(NOW - 9);
        for (before_ms, today) in order.into_iter().zip([0, 1]) {
            rig.write("wh", 0, 5, Some(NOW - before_ms)).wave(NOW);
            assert_eq!([rig.json("tens"), rig.json("today")], [1, today], "{kind}");
        }
    }
}

#[test]
fn an_input_that_is_an_error_at_the_upgrade_hides_no_earlier_amount() {
    let sources = [source("events", "sum"), json!({"name": "empty", "merge": "sum", "starts_empty": true})];
    let old = graph(&Kinds::standard(), &with_tens(&sources, &["events", "empty"])).unwrap().under(RuleSet::Three);
    let mut rig = Rig::of(old);
    raise(rig.write("events", 5).wave(NOW)).wave(NOW + 1).write("events", 3).wave(NOW + 2);
    rig.write("empty", 2).wave(NOW + 3);
    assert_eq!([rig.get("tens"), rig.get("today")], [1, 1]);
}
