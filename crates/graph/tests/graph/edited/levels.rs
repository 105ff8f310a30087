//! No edit brings back the amounts of a level that dated readings have moved.

use super::{HOUR, NOW, Site, plain};
use crate::rig::reactor;
use serde_json::{Value as Json, json};

const DAY: u64 = 24 * HOUR;

fn by_days(input: &str) -> [Json; 2] {
    ["so_far", "close"].map(|kind| reactor(kind, kind, &[input], json!({"zone": "UTC", "period": "day"})))
}

fn rewired(old: &str, new: &str) -> Json {
    json!(["so_far", "close"].map(|name| json!({"name": name, "replace": {old: new}})))
}

fn following(input: &str) -> Site {
    let signals = [
        plain("used", "total", &["meter"]),
        plain("level", "sum", &["meter"]),
        plain("lacking", "total", &["level"]),
        plain("relay", "sum", &["lacking"]),
    ];
    Site::new(&["meter"], &[&signals[..], &by_days(input)].concat())
}

#[test]
fn a_mended_period_has_no_amount_until_one_begins_after_the_edit() {
    let mends = [
        ("level", json!({"rewire": rewired("level", "used")})),
        ("level", json!({"rewire": rewired("level", "used"), "remove": ["level", "lacking", "relay"]})),
        ("level", json!({"reactors": [plain("level", "sum", &["used"])]})),
        ("lacking", json!({"rewire": rewired("lacking", "used"), "remove": ["lacking", "relay"]})),
        ("relay", json!({"reactors": [plain("relay", "sum", &["used"])], "remove": ["lacking"]})),
    ];
    for (input, mend) in mends {
        let mut site = following(input);
        site.reading("meter", 100, NOW - DAY).reading("meter", 103, NOW).edit(mend.clone(), None);
        assert!(site.0.error("so_far").contains("without dates"), "{mend}");
        assert!(site.0.wave(NOW + DAY).error("close").contains("without dates"), "{mend}");
        assert_eq!(site.reading("meter", 7, NOW + DAY).numbers(["so_far"]), [7.0], "{mend}");
        assert_eq!(site.0.wave(NOW + 2 * DAY).get("close")["amount"], 7, "{mend}");
    }
}

#[test]
fn a_level_spoils_no_period_from_before_it_was_wired() {
    let mut site = following("used");
    site.reading("meter", 1, NOW);
    site.edit(json!({"rewire": rewired("used", "level")}), None).reading("meter", 5, NOW);
    site.edit(json!({"rewire": rewired("level", "used")}), None).reading("meter", 100, NOW - DAY);
    assert!(site.0.error("so_far").contains("without dates"));
    assert_eq!(site.0.get("close")["amount"], 100);
}

#[test]
fn a_total_that_lacks_the_amounts_of_a_level_stays_an_error() {
    for (kind, first) in [("total", "other"), ("register", "other"), ("bill", "price")] {
        let it = |name, input| plain(name, kind, &[first, input]);
        let signals = [json!({"name": "price", "initial": 1}), plain("level", "max", &["meter"]), it("it", "level")];
        let mut site = Site::new(&["meter", "other"], &signals);
        site.reading("meter", 0, NOW - HOUR).reading("meter", 30, NOW).put(&[it("it", "meter")]);
        assert!(site.0.error("it").contains("under another name"), "{kind}");
        assert!(site.edit(json!({"remove": ["level"]}), None).0.error("it").contains("under another name"), "{kind}");
        assert_eq!(site.edit(json!({"reactors": [it("anew", "meter")]}), Some(0)).numbers(["anew"]), [30.0]);
    }
}

#[test]
fn an_invoice_states_no_period_of_a_removed_total_that_lacked_amounts() {
    let params = json!({"zone": "UTC", "period": "day", "lines": [{"name": "use", "of": "relay", "price": 1}]});
    let mut site = following("used");
    site.put(&[reactor("invoice", "invoice", &["relay"], params)]).reading("meter", 100, NOW);
    site.edit(json!({"reactors": [plain("relay", "sum", &["used"])], "remove": ["lacking"]}), None).write("meter", 1);
    assert!(site.0.wave(NOW + DAY).error("invoice").contains("without dates"));
    assert_eq!(site.reading("meter", 7, NOW + DAY).0.wave(NOW + 2 * DAY).get("invoice")["amount"], 7);
}

#[test]
#[should_panic = "an open bug"]
fn a_late_reading_for_the_time_of_a_former_level_is_an_error() {
    let mut site = following("used");
    site.write("meter", 5).put(&[plain("lacking", "total", &["meter"])]).reading("meter", 3, NOW);
    assert!(site.0.get("lacking")["error"].is_string(), "an open bug");
}
