//! Meters that are exchanged, retired or run backwards, and their rates. Each case runs with keys and without.

use crate::keys::rig::{KeyedRig, per};
use crate::rig::{graph, reactor, source};
use itertools::Itertools;
use serde_json::{Value as Json, json};
use wavefront_graph::{Kinds, RuleSet};

const QUARTER: u64 = 900_000;
const START: u64 = 1_799_193_600_000;

/// One meter. Times are in quarter hours.
struct Meter {
    rig: KeyedRig,
    is_keyed: bool,
}

impl Meter {
    fn both(params: &Json) -> [Self; 2] {
        Self::both_under(RuleSet::NEWEST, params)
    }

    fn both_under(rule_set: RuleSet, params: &Json) -> [Self; 2] {
        [false, true].map(|is_keyed| {
            let signals = [
                source("dial", "last"),
                reactor("used", "register", &["dial"], params.clone()),
                reactor("load", "rate", &["used"], Json::Null),
                reactor("silent", "stale_count", &["used"], json!({"ms": 8 * QUARTER})),
                reactor("as_power", "energy", &["dial"], json!({"no_meter": -1})),
            ];
            let signals = signals.map(|it| if is_keyed { per("meter", it) } else { it });
            let graph = crate::keys::rig::graph(&Kinds::standard(), &signals).unwrap();
            Self { rig: KeyedRig::of(graph.under(rule_set)), is_keyed }
        })
    }

    fn send(&mut self, first: u64, values: &[i64], now: u64) -> &mut Self {
        self.rig.series("dial", 7, START + first * QUARTER, QUARTER, values).wave(START + now * QUARTER);
        self
    }

    fn get(&self, name: &str) -> Json {
        if self.is_keyed { self.rig.json(name)["7"].take() } else { self.rig.json(name) }
    }
}

#[test]
fn an_exchange_counts_what_both_dials_have_advanced_in_any_order() {
    let readings = [500, 1500, -1, 893_000, 893_250];
    for order in (0..5).permutations(5).step_by(7) {
        for mut meter in Meter::both(&json!({"no_meter": -1})) {
            order.iter().for_each(|&nth| _ = meter.send(nth as u64, &readings[nth..=nth], 9));
            assert_eq!([meter.get("used"), meter.get("load")], [json!(1250), json!(1000.0)], "{order:?}");
        }
    }
}

#[test]
fn an_exchange_can_come_late_and_be_corrected_or_withdrawn() {
    for mut meter in Meter::both(&json!({"no_meter": -1})) {
        assert_eq!(meter.send(0, &[100, 200], 9).send(5, &[1000, 1100], 9).get("used"), 1000);
        assert_eq!(meter.send(2, &[250, -1, 980], 9).get("used"), 270);
        assert_eq!(meter.send(2, &[260], 9).send(4, &[990], 9).get("used"), 270);
        meter.rig.write("dial", 7, (), Some(START + 3 * QUARTER)).wave(START + 9 * QUARTER);
        assert_eq!(meter.get("used"), 1000);
    }
}

#[test]
fn only_version_4_lets_a_removal_confirm_a_doubted_reading() {
    let cases = [
        (json!({"no_meter": -1}), [100, 101, 90_000, -1], [89_900, 1]),
        (json!({"no_meter": -1}), [100, 89_999, 90_000, -1], [89_900, 89_900]),
        (json!({"no_meter": -1}), [1000, 1001, 3, -1], [1, 1]),
        (json!({"no_meter": -1, "rollover": 10_000}), [9000, 9001, 500, -1], [1500, 1]),
        (json!({"no_meter": -1, "rollover": 10_000}), [9000, 9001, 0, -1], [1, 1]),
        (json!({"no_meter": -1, "net": true}), [9000, 8999, 5000, -1], [-4000, -1]),
        (json!({"no_meter": 103}), [100, 102, 103, 104], [2, 2]),
    ];
    for (params, readings, used) in cases {
        for (rule_set, used) in [RuleSet::Four, RuleSet::NEWEST].into_iter().zip(used) {
            for mut meter in Meter::both_under(rule_set, &params) {
                assert_eq!(meter.send(0, &readings, 9).get("used"), used, "{params} {readings:?}");
            }
        }
    }
}

#[test]
fn a_retired_meter_is_not_silent_and_has_no_load() {
    for mut meter in Meter::both(&json!({"no_meter": -1})) {
        meter.send(0, &[4, 8], 20);
        assert_eq!([meter.get("silent"), meter.get("load")], [json!(1), json!(16.0)]);
        meter.send(2, &[-1], 21);
        assert_eq!([meter.get("silent"), meter.get("load")], [json!(0), json!(0.0)]);
        meter.send(3, &[40], 22);
        assert_eq!([meter.get("silent"), meter.get("used"), meter.get("as_power")], [json!(1), json!(4), json!(3.0)]);
        assert!(meter.get("load")["error"].is_string(), "one reading tells no rate");
    }
}

#[test]
fn a_rate_is_the_mean_since_the_last_reading_and_falls_below_0_on_a_net_meter() {
    for mut meter in Meter::both(&json!({"net": true})) {
        assert_eq!(meter.send(0, &[5000, 5250], 1).get("load"), 1000.0);
        assert_eq!(meter.send(14, &[8500], 14).get("load"), 1000.0);
        assert_eq!(meter.send(15, &[8500], 15).get("load"), 0.0);
        assert_eq!(meter.send(17, &[8400], 17).get("load"), -200.0);
        assert_eq!([meter.send(16, &[8420], 18).get("load"), meter.get("used")], [json!(-80.0), json!(3400)]);
    }
}

#[test]
fn a_rate_of_anything_but_registers_is_refused() {
    let signals = [source("dial", "last"), reactor("load", "rate", &["dial"], Json::Null)];
    let refusal = graph(&Kinds::standard(), &signals).err().unwrap().to_string();
    assert!(refusal.contains(r#""dial" is no register"#), "{refusal}");
}
