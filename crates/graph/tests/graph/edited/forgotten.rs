//! Edits without a date that rest on the past all the same.

use super::{HOUR, NOW, QUARTER, Site, plain};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::{Kinds, RuleSet, WaveTime};

fn so_far(input: &str, period: &str) -> Json {
    reactor("so_far", "so_far", &[input], json!({"zone": "UTC", "period": period}))
}

fn scaled(divisor: i64) -> Json {
    reactor("scaled", "linear", &["events"], json!({"weights": [1], "divisor": divisor}))
}

#[test]
fn a_first_divisor_rounds_by_all_earlier_amounts_though_none_is_kept() {
    for has_reader in [true, false] {
        let signals = [source("events", "sum"), scaled(1), so_far("scaled", "day")];
        let mut site = Site::new(&[], &signals[..2 + usize::from(has_reader)]);
        site.write("events", 9).put(&[scaled(10), so_far("scaled", "day")]).write("events", 1);
        assert_eq!(site.numbers(["scaled", "so_far"]), [1.0, if has_reader { 10.0 } else { 1.0 }]);
    }
}

#[test]
fn a_total_that_never_changed_is_new_only_while_all_behind_it_is_kept() {
    for (remember, right) in [(9, 5.0), (1, 0.0)] {
        let meter = json!({"name": "meter", "remember": remember});
        let mut site = Site::new(&[], &[meter, plain("all", "total", &["meter"])]);
        site.0.reading("meter", 0, -5, Some(NOW - 24 * HOUR)).reading("meter", 0, 5, Some(NOW - HOUR));
        assert_eq!(site.wave().put(&[so_far("all", "day")]).numbers(["all", "so_far"]), [0.0, right]);
    }
}

/// The source has forgotten the first event, and has kept no undated update.
#[test]
fn an_edit_is_refused_if_the_clocks_have_gone_back_before_the_end_of_what_it_lacks() {
    let [all, daily] = [plain("all", "total", &["events"]), so_far("undated", "day")];
    for (reactor, right) in [(&all, 0.0), (&daily, 3.0)] {
        let events = json!({"name": "events", "merge": "sum", "remember": 1});
        let mut site = Site::new(&[], &[events, source("undated", "sum"), so_far("undated", "hour")]);
        site.reading("events", 1, NOW - QUARTER).reading("events", 2, NOW - 1).write("undated", 3);
        let edit = serde_json::from_value(json!({"reactors": [reactor]})).unwrap();
        let [before, time] = [NOW - 2 * HOUR, NOW + 1].map(|ms| WaveTime::default().then(site.now() + 1000, ms));
        let refusal = site.0.try_edit(&edit, None, before).err().unwrap().to_string();
        assert!(refusal.contains("the clocks have been set back"), "{refusal}");
        let graph = site.0.try_edit(&edit, None, time).unwrap().wave(time).engine.graph();
        assert_eq!(graph.edit_dates(graph.settlement())[0].from_ms, Some(NOW + 1));
        let name = reactor["name"].as_str().unwrap();
        assert_eq!(site.numbers([name]), [right]);
        site.0.wave(NOW + 5000);
        assert_eq!(site.numbers([name]), [right], "once the clocks have caught up");
    }
}

#[test]
fn a_reader_is_not_added_without_what_a_removed_meter_has_given_ahead_of_the_clocks() {
    let total = plain("all", "total", &["used"]);
    for is_same_edit in [true, false] {
        let mut site = Site::new(&["dial", "other"], &[plain("used", "register", &["dial", "other"])]);
        site.reading("dial", 100, NOW).reading("dial", 400, NOW + 30_000);
        let mut edit = json!({"rewire": [{"name": "used", "remove": ["dial"]}], "remove": ["dial"]});
        if !is_same_edit {
            site.edit(std::mem::replace(&mut edit, json!({})), None);
        }
        edit["reactors"] = json!([total]);
        assert!(site.try_edit(edit.clone(), None).is_err_and(|refusal| refusal.contains("remove")));
        site.0.wave(NOW + 31_000);
        assert_eq!(site.edit(edit, None).numbers(["all"]), [0.0]);
    }
}

/// The rig restores a twin in every wave.
#[test]
fn a_restored_bill_takes_its_first_price_as_its_twin_does() {
    let events = json!({"name": "events", "merge": "sum", "remember": 1});
    let price = json!({"name": "price", "merge": "sum", "starts_empty": true});
    let mut site = Site::new(&[], &[events, price, plain("bill", "bill", &["price", "events"])]);
    site.reading("events", 0, NOW - 2 * HOUR).reading("events", 0, NOW - HOUR).write("price", 7);
    assert_eq!(site.numbers(["bill"]), [0.0]);
}

/// What a first `register` counts and lists, from just after the last reading that has expired.
fn after_an_expired_reading(expired: i64, kept: [i64; 3]) -> (f64, Vec<Json>) {
    let mut site = Site::new(&[], &[json!({"name": "dial", "remember": 3})]);
    for (hour, value) in (0..).zip([999_900, expired].into_iter().chain(kept)) {
        site.reading("dial", value, NOW - (10 - hour) * HOUR);
    }
    site.edit(json!({"reactors": [plain("used", "register", &["dial"])]}), Some(NOW - 8 * HOUR - HOUR / 2));
    let listed = site.0.engine.set_aside(site.0.id("used")).into_iter().flat_map(|list| &list.readings);
    (site.numbers(["used"])[0], listed.map(|it| json!(it.value.as_json())).collect())
}

#[test]
fn a_first_register_believes_an_expired_reading_only_if_a_later_one_goes_on_from_it() {
    let sound = [1_000_100, 1_000_200, 1_000_300];
    assert_eq!(after_an_expired_reading(1_000_000, sound), (250.0, vec![]));
    assert_eq!(after_an_expired_reading(1_000_000, [0, sound[1], sound[2]]), (250.0, vec![]));
    for glitch in [0, 99_999_999] {
        assert_eq!(after_an_expired_reading(glitch, sound), (200.0, vec![json!(sound[0])]), "{glitch}");
    }
}

#[test]
fn any_source_may_have_left_with_its_type_if_version_5_has_edited_the_graph() {
    for is_edited in [false, true] {
        let mut site = Site::new(&["a", "b"], &[]);
        let graph = crate::rig::graph(&Kinds::standard(), &[source("a", "last"), source("b", "last")]).unwrap();
        site.0.switch_to(graph.under(RuleSet::Five).into());
        if is_edited {
            site.edit(json!({"remove": ["b"]}), None);
        }
        assert_eq!(site.raise().edit(json!({"remove": ["a"]}), None).0.engine.graph().has_lost_type_of("b"), is_edited);
    }
}
