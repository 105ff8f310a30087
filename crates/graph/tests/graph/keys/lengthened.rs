//! A `window` or a `peak` that is made longer, plain and by key, is right or says what it lacks.

use crate::mended_invoices::Meter;
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::RuleSet;

const HOUR: u64 = 3_600_000;

/// Both take the input for an hour.
fn meters(input: &str, rule_set: RuleSet) -> [Meter; 2] {
    let signals = [
        source("m", "last"),
        reactor("used", "register", &["m"], json!({})),
        reactor("it", "window", &[input], json!({"ms": HOUR})),
        reactor("peak", "peak", &[input], json!({"ms": HOUR})),
    ];
    [None, Some("meter")].map(|per| Meter::new(&signals, per, rule_set))
}

fn lengthen(meter: &mut Meter, hours: u64) {
    let retune = ["it", "peak"].map(|name| json!({"name": name, "params": {"ms": hours * HOUR}}));
    meter.edit(json!({"retune": retune}), None);
}

/// The window and the peak after so many more hours, with `null` for the error.
fn shown_after(meter: &mut Meter, hours: u64) -> Json {
    meter.now_ms += hours * HOUR;
    meter.settle();
    let shown = |name| {
        let all = meter.rig.json(name);
        let own = all.get("7").unwrap_or(&all).clone();
        if own["error"].as_str().is_some_and(|cause| cause.contains("`ms`")) { Json::Null } else { own }
    };
    json!([shown("it"), shown("peak")])
}

#[test]
fn kept_readings_come_back_and_can_be_corrected() {
    for mut meter in meters("m", RuleSet::NEWEST) {
        let now_ms = meter.now_ms;
        meter.send("m", &[(now_ms - 5 * HOUR, 1000), (now_ms - 2 * HOUR, 100), (now_ms, 1)]);
        // This one comes after its time has left.
        meter.send("m", &[(now_ms - 2 * HOUR - 1, 10)]);
        lengthen(&mut meter, 3);
        assert_eq!(shown_after(&mut meter, 0), json!([111, 100]));
        meter.send("m", &[(now_ms - 2 * HOUR, 5)]);
        assert_eq!(shown_after(&mut meter, 0), json!([16, 10]));
        lengthen(&mut meter, 6);
        assert_eq!(shown_after(&mut meter, 0), json!([1016, 1000]));
        assert_eq!(shown_after(&mut meter, 4), json!([1, 1]));
    }
}

#[test]
fn what_cannot_be_read_again_is_an_error_until_it_has_expired() {
    for (input, values) in [("m", [0, 100, 1, 2]), ("used", [0, 100, 101, 103])] {
        for mut meter in meters(input, RuleSet::NEWEST) {
            for (value, hours) in values.into_iter().zip([1, 1, 1, 0]) {
                meter.rig.write("m", 7, value, (input == "used").then_some(meter.now_ms));
                meter.settle();
                assert_eq!(shown_after(&mut meter, hours), json!([2 - 2 * hours, 2 - 2 * hours]));
            }
            lengthen(&mut meter, 3);
            assert_eq!(shown_after(&mut meter, 0), json!([null, null]), "{input}");
            assert_eq!(shown_after(&mut meter, 2), json!([2, 2]), "{input}");
        }
    }
}

#[test]
fn nothing_is_lacking_if_nothing_has_left() {
    for mut meter in meters("m", RuleSet::NEWEST) {
        meter.rig.write("m", 7, 100, None);
        shown_after(&mut meter, 0);
        assert_eq!(shown_after(&mut meter, 4), json!([0, 0]));
        meter.rig.write("m", 7, 2, None);
        shown_after(&mut meter, 0);
        lengthen(&mut meter, 3);
        assert_eq!(shown_after(&mut meter, 0), json!([2, 2]));
    }
}

#[test]
fn version_5_lacks_them() {
    for mut meter in meters("m", RuleSet::Five) {
        meter.send("m", &[(meter.now_ms - 2 * HOUR, 100), (meter.now_ms, 1)]);
        lengthen(&mut meter, 3);
        assert_eq!(shown_after(&mut meter, 0), json!([1, 1]));
    }
}
