//! The readers of a level that dated readings have moved are errors for all times whose amounts they lack.

use super::{HOUR, NOW, Site, plain};
use crate::meters::under;
use crate::rig::reactor;
use serde_json::{Value as Json, json};
use wavefront_graph::{Error, RuleSet};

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
fn a_late_reading_for_the_time_of_a_former_level_is_an_error() {
    for (kind, level) in itertools::iproduct!(["total", "register"], ["level", "outer"]) {
        let it = |input| plain("it", kind, &[input]);
        let levels = [plain("level", "sum", &["meter"]), plain("outer", "max", &["level"])];
        let mut site = Site::new(&["meter"], &[&levels[..], &[it(level)]].concat());
        let edited_ms = site.write("meter", 5).put(&[it("meter")]).now();
        site.reading("meter", 7, edited_ms).numbers(["it"]);
        assert!(site.reading("meter", 3, edited_ms - 1).0.error("it").contains("under another name"), "{kind} {level}");
        assert!(site.write("meter", 9).0.error("it").contains("under another name"));
    }
}

#[test]
fn it_revokes_each_statement_of_that_time_and_no_other() {
    for level in ["level", "meter"] {
        let mut site = following("used");
        site.write("meter", 1).0.wave(NOW + DAY);
        site.edit(json!({"rewire": rewired("used", level)}), None).write("meter", 2).0.wave(NOW + 2 * DAY);
        site.edit(json!({"rewire": rewired(level, "used")}), None).write("meter", 4).0.wave(NOW + 3 * DAY);
        site.write("meter", 8).0.wave(NOW + 4 * DAY);
        assert_eq!(site.reading("meter", 16, NOW + 4 * DAY).0.get("close")["amount"], 8);
        site.reading("meter", 3, NOW + DAY + HOUR);
        for start_ms in [NOW + 12 * HOUR, NOW + 36 * HOUR, NOW + 36 * HOUR] {
            let error = site.0.error("close");
            assert_eq!(Error::period_of("close", &error), Some([start_ms, start_ms + DAY, 1]), "{error}");
            assert_eq!(site.wave().numbers(["so_far"]), [16.0]);
        }
        assert_eq!(site.0.wave(NOW + 5 * DAY).get("close")["amount"], 16);
    }
}

#[test]
fn and_spoils_the_open_period() {
    let mut site = following("level");
    site.write("meter", 5).edit(json!({"rewire": rewired("level", "used")}), None).numbers(["so_far"]);
    assert!(site.reading("meter", 3, NOW).0.error("so_far").contains("without dates"));
}

/// The sum that a `total` and the periods read has the dial itself.
fn of_a_dial() -> Site {
    let signals =
        [plain("used", "register", &["dial"]), plain("net", "sum", &["dial"]), plain("all", "total", &["net"])];
    Site::new(&["dial"], &[&signals[..], &by_days("net")].concat())
}

fn to_the_register() -> Json {
    json!({"reactors": [plain("net", "sum", &["used"])]})
}

#[test]
fn a_level_that_becomes_a_total_mends_its_readers_from_the_date_of_that() {
    let today = NOW - 12 * HOUR;
    for from_ms in [0, today] {
        let mut site = of_a_dial();
        site.reading("dial", 1000, today - DAY).reading("dial", 1100, today).reading("dial", 1107, NOW);
        site.edit(to_the_register(), Some(from_ms)).reading("dial", 1110, NOW + 1);
        assert_eq!(site.numbers(["so_far"]), [10.0]);
        match from_ms {
            0 => assert_eq!(json!([site.0.get("all"), site.0.get("close")["amount"]]), json!([110, 100])),
            _ => assert!(site.0.error("all").contains("under another name")),
        }
        assert_eq!(site.0.wave(NOW + DAY).get("close")["amount"], 10);
    }
}

#[test]
fn but_not_those_that_have_taken_some_of_its_values() {
    let mut site = of_a_dial();
    site.write("dial", 1000).reading("dial", 1100, NOW + 1500).edit(to_the_register(), Some(0));
    assert!(["all", "so_far"].iter().all(|name| site.0.error(name).contains("under another name")));
}

#[test]
fn it_is_not_dated_back_under_a_reader_that_would_count_its_past_twice() {
    let spare = plain("spare", "sum", &["dial"]);
    for earlier in [None, Some(json!({"rewire": rewired("net", "used"), "remove": ["all"]}))] {
        let mut site = of_a_dial();
        site.put(std::slice::from_ref(&spare)).write("dial", 0).write("dial", 100);
        earlier.into_iter().for_each(|edit| _ = site.edit(edit, None));
        let refusal = site.try_edit(to_the_register(), Some(0)).err().expect("it is refused");
        assert!(refusal.contains("it has added up the level \"net\""), "{refusal}");
        site.edit(json!({"reactors": [plain("spare", "sum", &["used"])]}), Some(0));
        assert_eq!(site.edit(to_the_register(), None).write("dial", 110).numbers(["so_far"]), [110.0]);
    }
}

#[test]
fn a_late_reading_for_the_time_before_a_level_became_a_total_is_an_error_as_a_timely_one() {
    let others = json!({"sources": [{"name": "smart"}], "reactors": [plain("net", "register", &["smart"])]});
    for edit in [to_the_register(), others] {
        let mut site = of_a_dial();
        let edited_ms = site.write("dial", 5).edit(edit.clone(), None).now();
        site.put(&[plain("unrelated", "max", &["dial"])]).reading("dial", 5, edited_ms).numbers(["all", "so_far"]);
        site.reading("dial", 3, NOW - HOUR);
        assert!(["all", "so_far"].iter().all(|name| site.0.error(name).contains("under another name")), "{edit}");
        assert_eq!(site.0.wave(NOW + DAY).get("so_far"), 0, "{edit}");
    }
}

#[test]
fn so_it_is_through_another_level() {
    let mut site = of_a_dial();
    site.put(&[plain("outer", "sum", &["net"]), plain("last", "total", &["outer"])]).write("dial", 5);
    site.edit(to_the_register(), None).reading("dial", 3, NOW + 1500);
    assert!(site.0.error("last").contains("under another name"));
}

#[test]
fn but_not_if_the_level_never_changed_and_the_total_has_all_times() {
    let mut site = of_a_dial();
    site.edit(to_the_register(), None).reading("dial", 1000, NOW - 2 * HOUR).reading("dial", 1100, NOW - HOUR);
    assert_eq!(site.numbers(["all", "so_far"]), [100.0; 2]);
}

#[test]
fn so_is_a_reading_that_no_wire_brings_if_version_5_has_made_the_level_a_total() {
    let signals = [
        json!({"name": "dial"}),
        plain("used", "register", &["dial"]),
        plain("net", "sum", &["dial"]),
        plain("outer", "sum", &["net"]),
        plain("all", "total", &["net"]),
        plain("last", "total", &["outer"]),
    ];
    let mut site = Site(under(RuleSet::Five, &signals));
    site.0.wave(NOW);
    let edited_ms = site.write("dial", 0).write("dial", 5).edit(to_the_register(), None).now();
    site.raise().reading("dial", 7, edited_ms).numbers(["all", "last"]);
    site.reading("dial", 3, NOW + 1500);
    assert!(["all", "last"].iter().all(|name| site.0.error(name).contains("under another name")));
}
