//! A reader of a total's value costs the total nothing.
#![cfg(debug_assertions)]

use crate::keys::rig::{KeyedRig, graph, per};
use crate::rig::{reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::work::steps_of;
use wavefront_graph::{Kinds, Level, Reactor, Result, View, Wave};

const QUARTER: u64 = 900_000;
const NOW: u64 = 1_798_761_600_000;

#[derive(Default, Serialize, Deserialize)]
struct Highest(i64);

impl Reactor for Highest {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 = self.0.max(input.value()?);
        Ok(self.0)
    }
}

#[test]
fn a_users_reader_of_a_bill_does_not_slow_its_repricing() {
    let [alone, read] = [None, Some(per("meter", reactor("high", "highest", &["bill"], Json::Null)))].map(|reader| {
        let shown = if reader.is_some() { "high" } else { "bill" };
        let bill = per("meter", reactor("bill", "bill", &["spot", "volume"], Json::Null));
        let signals = [per("meter", source("volume", "last")), json!({"name": "spot", "initial": 1}), bill];
        let signals = Vec::from_iter(signals.into_iter().chain(reader));
        let mut rig = KeyedRig::of(graph(&Kinds::standard().kind::<Highest>("highest"), &signals).unwrap()).uncut();
        let first_ms = NOW - 150 * QUARTER;
        rig.series("volume", 7, first_ms, QUARTER, &[2; 150]).write("spot", 0, 3, Some(first_ms)).wave(NOW);
        let steps = steps_of(|| _ = rig.write("spot", 0, 5, Some(first_ms)).wave(NOW));
        assert_eq!(rig.json(shown)["7"], 1500);
        steps
    });
    assert_eq!(alone, read);
}

#[test]
fn a_source_is_under_an_alarm_if_its_newest_readings_reach_one() {
    let (limits, age) = (json!({"on_above": 2, "off_below": 1}), json!({"ms": 1000}));
    for (kind, params, is_under) in [
        ("sum", Json::Null, true),
        ("linear", json!({"weights": [2]}), true),
        ("total", Json::Null, false),
        ("fresh_sum", age.clone(), true),
        ("stale_count", age, true),
        ("register", Json::Null, false),
    ] {
        let signals = [
            per("meter", source("p", "last")),
            per("meter", source("q", "last")),
            per("meter", reactor("own", kind, &["p"], params)),
            reactor("load", "group_sum", &["own"], Json::Null),
            reactor("other", "group_sum", &["q"], Json::Null),
            reactor("alarm", "threshold", &["load"], limits.clone()),
        ];
        assert_eq!(graph(&Kinds::standard(), &signals).unwrap().sources_under_alarms(), [is_under, false], "{kind}");
    }
    let signals = [
        source("dial", "last"),
        reactor("used", "register", &["dial"], Json::Null),
        reactor("rate", "rate", &["used"], json!({"per_ms": 1000})),
        reactor("alarm", "threshold", &["rate"], limits),
    ];
    assert_eq!(graph(&Kinds::standard(), &signals).unwrap().sources_under_alarms(), [true]);
}
