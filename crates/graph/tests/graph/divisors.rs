//! With a divisor, growth is the difference of the rounded values, whatever the inputs began with.

use crate::keys::rig::{self as keyed, KeyedRig, per};
use crate::rig::{Rig, graph, reactor, source};
use crate::upgrades::raise;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::{Kinds, Reactor, Result, RuleSet, Updates, View, Wave};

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
fn an_input_that_is_an_error_at_the_upgrade_hides_no_earlier_amount() {
    let sources = [source("events", "sum"), json!({"name": "empty", "merge": "sum", "starts_empty": true})];
    let old = graph(&Kinds::standard(), &with_tens(&sources, &["events", "empty"])).unwrap().under(RuleSet::Three);
    let mut rig = Rig::of(old);
    raise(rig.write("events", 5).wave(NOW)).wave(NOW + 1).write("events", 3).wave(NOW + 2);
    rig.write("empty", 2).wave(NOW + 3);
    assert_eq!([rig.get("tens"), rig.get("today")], [1, 1]);
}
