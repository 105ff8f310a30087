//! Bills and statements as a utility makes them: of dials, over changes of tenant and plan, and with units converted.

use crate::growth::{by, plain, statements};
use crate::rig::{Rig, reactor, source};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

const MINUTE: u64 = 60_000;
const QUARTER: u64 = 15 * MINUTE;
const HOUR: u64 = 4 * QUARTER;
const DAY: u64 = 24 * HOUR;
/// A noon in UTC, and the midnight three and a half days before.
const NOW: u64 = 1_799_236_800_000;
const THEN: u64 = NOW - 84 * HOUR;

fn flat(name: &str, price: i64) -> Json {
    reactor(name, "tariff", &[], json!({"zone": "UTC", "price": price}))
}

pub fn edit(rig: &mut Rig, edit: Json, from_ms: Option<u64>, now_ms: u64) -> &mut Rig {
    rig.try_edit(&serde_json::from_value(edit).unwrap(), from_ms, now_ms).unwrap()
}

/// The amounts that are stated next, each with the day after `THEN` on which its period starts.
fn stated(rig: &mut Rig, now_ms: u64) -> Vec<(u64, i64)> {
    statements(rig, now_ms).into_iter().map(|[start_ms, _, amount]| ((start_ms as u64 - THEN) / DAY, amount)).collect()
}

#[test]
fn a_rise_is_priced_and_booked_in_the_hour_before_its_reading() {
    let night = json!({"zone": "UTC", "price": 10, "rates": [{"from": "22:00", "to": "06:00", "price": 4}]});
    let mut rig = Rig::new(&[
        source("dial", "last"),
        reactor("price", "tariff", &[], night),
        plain("used", "register", &["dial"]),
        plain("bill", "bill", &["price", "used"]),
        by("day", "close", "bill"),
    ]);
    for hour in 0..27 {
        rig.reading("dial", 0, 1000 + 7 * (u64::from(hour > 5) + u64::from(hour > 23)), Some(THEN + hour * HOUR));
    }
    assert_eq!(stated(&mut rig, NOW), [(0, 56)]);
}

fn in_kwh(meters: &[&str]) -> Rig {
    Rig::new(&[
        json!({"name": "price", "initial": 30}),
        source("dial", "last"),
        source("wh", "last"),
        plain("used", "register", &["dial"]),
        reactor("kwh", "linear", meters, json!({"weights": [1], "divisor": 1000})),
        plain("bill", "bill", &["price", "kwh"]),
        by("day", "close", "kwh"),
    ])
}

#[test]
fn units_may_be_converted_between_a_register_and_its_bill_but_not_behind_a_source() {
    let (mut dials, mut intervals) = (in_kwh(&["used"]), in_kwh(&["wh"]));
    for nth in 0..4 {
        dials.reading("dial", 0, 50_000 + 2000 * nth, Some(THEN + nth * QUARTER)).wave(NOW);
        intervals.reading("wh", 0, 2000, Some(THEN + nth * QUARTER)).wave(NOW);
    }
    assert_eq!(dials.get("bill"), 180);
    assert!(intervals.error("bill").contains("no right value"));
}

#[test]
fn a_divided_total_is_rounded_at_the_bounds_of_prices_and_periods() {
    let mut rig = in_kwh(&["used"]);
    rig.reading("dial", 0, 50_900, Some(THEN + DAY - 4 * MINUTE)).reading(
        "dial",
        0,
        53_900,
        Some(THEN + DAY + 6 * MINUTE),
    );
    assert_eq!(stated(&mut rig, NOW), [(0, 1), (1, 2)]);
    // By then the dial has risen by 1,800 Wh.
    assert_eq!(rig.reading("price", 0, 100, Some(THEN + DAY + 2 * MINUTE)).wave(NOW).get("bill"), 30 + 200);
    // An earlier reading puts 900 Wh before all that.
    assert_eq!(stated(rig.reading("dial", 0, 50_000, Some(THEN)), NOW), [(0, 2), (1, 1)]);
    assert_eq!(rig.get("bill"), 60 + 100);
}

#[test]
fn a_late_reading_is_billed_to_the_tenant_of_its_time() {
    let mut signals = vec![flat("price", 30), source("flat", "last"), source("a", "last"), source("b", "last")];
    signals.extend([plain("old", "bill", &["price", "a", "flat"]), plain("new", "bill", &["price", "b"])]);
    let moved = json!({"rewire": [{"name": "old", "remove": ["flat"]}, {"name": "new", "add": ["flat"]}]});
    for (from_ms, owed) in [(None, [360, 0]), (Some(THEN + 1), [150, 210])] {
        let mut rig = Rig::new(&signals);
        rig.reading("flat", 0, 5, Some(THEN)).wave(NOW);
        edit(&mut rig, moved.clone(), from_ms, NOW + 1).wave(NOW + 1);
        rig.reading("flat", 0, 7, Some(THEN + QUARTER)).wave(NOW + 2);
        assert_eq!([rig.get("old"), rig.get("new")], owed);
    }
}

#[test]
fn a_price_in_tiers_of_the_bills_own_use_is_an_error_from_the_first_reading_on() {
    let mut rig = Rig::new(&[
        source("m", "last"),
        plain("total", "total", &["m"]),
        by("month", "so_far", "total"),
        reactor("over", "threshold", &["so_far"], json!({"on_above": 100, "off_below": 100})),
        reactor("price", "linear", &["over"], json!({"weights": [10], "offset": 10})),
        plain("bill", "bill", &["price", "m"]),
        by("day", "close", "bill"),
    ]);
    (0..20).for_each(|step| _ = rig.write("m", 10).wave(NOW + step));
    assert_eq!(rig.get("bill"), 3000);
    rig.reading("m", 0, 10, Some(NOW)).wave(NOW + 20).write("m", 1).wave(NOW + DAY);
    assert_eq!(rig.error("close"), rig.error("bill"));
}

#[test]
fn cost_less_credit_is_stated_for_the_day_of_its_readings() {
    let mut rig = Rig::new(&[
        source("drawn", "last"),
        source("fed", "last"),
        flat("buy", 30),
        flat("sell", 10),
        plain("cost", "bill", &["buy", "drawn"]),
        plain("credit", "bill", &["sell", "fed"]),
        reactor("net", "linear", &["cost", "credit"], json!({"weights": [1, -1]})),
        by("day", "close", "net"),
        by("day", "so_far", "net"),
    ]);
    rig.wave(NOW).reading("drawn", 0, 10, Some(THEN)).reading("fed", 0, 4, Some(THEN));
    assert_eq!(stated(&mut rig, NOW), [(0, 260)]);
    assert_eq!([rig.get("net"), rig.get("so_far")], [260, 0]);
}

fn after_a_rise(more: &[Json]) -> Rig {
    let mut rig = Rig::new(&[&[source("dial", "last"), plain("used", "register", &["dial"])], more].concat());
    rig.reading("dial", 0, 96_000, Some(THEN)).reading("dial", 0, 97_000, Some(THEN + QUARTER)).wave(NOW);
    rig
}

#[test]
fn a_correction_revises_the_statement_of_the_account_that_had_the_bill() {
    let daily = |name, input| reactor(name, "close", &[input], json!({"zone": "UTC", "period": "day"}));
    let mut rig = after_a_rise(&[
        source("other", "sum"),
        flat("price", 1),
        plain("bill", "bill", &["price", "used"]),
        plain("old", "sum", &["other", "bill"]),
        plain("new", "sum", &["other"]),
        daily("old/day", "old"),
        daily("new/day", "new"),
    ]);
    let moved = json!({"rewire": [{"name": "old", "remove": ["bill"]}, {"name": "new", "add": ["bill"]}]});
    edit(&mut rig, moved, None, NOW + 1).wave(NOW + 1).reading("dial", 0, 96_600, Some(THEN + QUARTER)).wave(NOW + 2);
    assert_eq!(["old/day", "new/day"].map(|name| rig.get(name)["amount"].take()), [600, 0]);
}

#[test]
fn a_close_that_is_added_states_a_whole_day_or_none() {
    for (from_ms, days) in [(None, vec![]), (Some(THEN), vec![(0, 600)])] {
        let mut rig = after_a_rise(&[]);
        edit(&mut rig, json!({"reactors": [by("day", "close", "used")]}), from_ms, NOW + 1).wave(NOW + 1);
        assert_eq!(stated(rig.reading("dial", 0, 96_600, Some(THEN + QUARTER)), NOW + 2), days);
        let first_ms = if from_ms.is_some() { NOW - 12 * HOUR } else { NOW + 1 };
        assert_eq!(statements(&mut rig, NOW + DAY), [[first_ms as i64, (NOW + 12 * HOUR) as i64, 0]]);
    }
}

#[test]
fn a_change_of_plan_holds_from_its_date_and_may_be_back_dated() {
    for (from_ms, owed) in [(None, 10_000), (Some(THEN + 3 * MINUTE), 2000 + 5600), (Some(THEN), 7000)] {
        let mut rig = after_a_rise(&[
            flat("a", 10),
            flat("b", 7),
            plain("bill", "bill", &["a", "used"]),
            by("day", "close", "bill"),
        ]);
        edit(&mut rig, json!({"rewire": [{"name": "bill", "replace": {"a": "b"}}]}), from_ms, NOW + 1);
        assert_eq!(rig.reading("dial", 0, 97_000, Some(NOW + 1)).wave(NOW + 1).get("close")["amount"], owed);
        assert_eq!(rig.reading("dial", 0, 97_100, Some(NOW + QUARTER)).wave(NOW + QUARTER).get("bill"), owed + 700);
    }
}

#[test]
fn a_late_price_finds_all_amounts_however_they_were_batched_among_a_thousand_bills() {
    let mut signals = vec![source("price", "last")];
    for (meters, bill) in (0..1000).map(|number| (format!("m{number}"), format!("b{number}"))) {
        signals.extend([source(&meters, "sum_by_key"), plain(&bill, "bill", &["price", &meters])]);
    }
    let mut rig = Rig::new(&signals);
    let day = |rig: &mut Rig, name, key, value| {
        (0..96).for_each(|nth| _ = rig.reading(name, key, value, Some(THEN + nth * QUARTER)))
    };
    (0..100).for_each(|key| day(&mut rig, "m0", key, 3));
    (0..100).for_each(|key| day(rig.wave_without_failover(NOW), "m1", key, 3));
    day(rig.wave(NOW), "price", 0, 20);
    assert_eq!([rig.wave(NOW).get("b0"), rig.get("b1")], [100 * 96 * 3 * 20; 2]);
}

#[test]
fn a_period_first_closes_when_it_has_settled_and_a_new_wait_applies_at_once() {
    let settling = |days| json!({"zone": "UTC", "period": "day", "settle_after_ms": days * DAY});
    let mut rig = Rig::new(&[source("m", "sum"), reactor("close", "close", &["m"], settling(2))]);
    (0..3).for_each(|day| _ = rig.reading("m", 0, 5, Some(THEN + day * DAY)));
    assert_eq!(stated(&mut rig, NOW), [(0, 5)]);
    assert_eq!(stated(rig.reading("m", 0, 1, Some(THEN + DAY)), THEN + 4 * DAY - 1), []);
    assert_eq!(stated(&mut rig, THEN + 4 * DAY), [(1, 6)]);
    assert_eq!(rig.get("close")["revision"], 0);

    let retune = |days| json!({"retune": [{"name": "close", "params": settling(days)}]});
    edit(&mut rig, retune(30), None, NOW + DAY).reading("m", 0, 2, Some(THEN));
    assert_eq!(stated(&mut rig, NOW + DAY), [(0, 7)], "one that is closed does not wait again");
    assert_eq!(stated(edit(&mut rig, retune(0), None, NOW + DAY + 1), NOW + DAY + 1), [(3, 0), (2, 5)]);
}

#[test]
fn a_back_dated_calendar_states_its_own_periods_and_empties_the_others() {
    let mut rig = Rig::new(&[source("m", "sum"), by("hour", "close", "m"), by("hour", "so_far", "m")]);
    (0..84).for_each(|hour| _ = rig.reading("m", 0, 1, Some(THEN + hour * HOUR)));
    let mut latest = BTreeMap::from_iter(statements(&mut rig, NOW).into_iter().map(|it| (it[1], it)));
    let retune =
        [("close", "day"), ("so_far", "year")].map(|(name, it)| json!({"name": name, "params": {"period": it}}));
    edit(&mut rig, json!({"retune": retune}), Some(THEN + MINUTE), NOW + 1);
    latest.extend(statements(&mut rig, NOW + 1).into_iter().map(|it| (it[1], it)));
    let hours = |[start_ms, end_ms, amount]: [i64; 3]| ([start_ms, end_ms].map(|it| (it as u64 - THEN) / HOUR), amount);
    let periods = Vec::from_iter(latest.into_values().map(hours).filter(|(_, amount)| *amount != 0));
    assert_eq!(periods, [([0, 1], 1), ([1, 24], 23), ([24, 48], 24), ([48, 72], 24)]);
    assert_eq!(rig.get("so_far"), 83);
}

#[test]
fn a_correction_refunds_what_was_charged_after_a_price_came_too_late_for_older_readings() {
    let bill = reactor("bill", "bill", &["spot", "m"], json!({"fallback_price": 30}));
    let mut rig = Rig::new(&[json!({"name": "spot", "initial": 10}), json!({"name": "m", "remember": 2}), bill]);
    (0..4).for_each(|nth| _ = rig.reading("m", 0, 1, Some(THEN + nth)));
    assert_eq!(rig.wave(NOW).reading("spot", 0, 50, Some(THEN)).wave(NOW).get("bill"), 2 * 10 + 2 * 50);
    (0..4).for_each(|nth| _ = rig.reading("m", 0, 0, Some(THEN + nth)));
    assert_eq!(rig.wave(NOW).get("bill"), 2 * 10);
    assert_eq!(rig.engine.set_aside(rig.id("m")).unwrap().count, 2);
}

#[test]
fn a_steady_load_has_the_energy_of_its_meters_and_their_sum_is_refused() {
    let sum = plain("site", "sum", &["east", "west"]);
    let mut rig = Rig::new(&[source("east", "last"), source("west", "last"), sum]);
    let adding = |inputs| json!({"reactors": [plain("kwh", "energy", inputs)]});
    let refusal = rig.try_edit(&serde_json::from_value(adding(&["site"])).unwrap(), None, NOW).err().unwrap();
    assert!(refusal.to_string().contains("list the meters themselves on the energy"), "{refusal}");
    edit(&mut rig, adding(&["east", "west"]), None, NOW);
    for at_ms in (THEN..).step_by(QUARTER as usize).take(9) {
        rig.reading("east", 0, 2, Some(at_ms)).reading("west", 0, 1, Some(at_ms)).wave(NOW);
    }
    assert_eq!(rig.get("kwh"), 6.0);
}

#[test]
fn a_mended_rollover_counts_a_rise_from_the_edits_date_whether_its_reading_came_before_or_after() {
    for (from_ms, used) in [(None, 4), (Some(THEN), 20)] {
        for is_early in [true, false] {
            let register = reactor("used", "register", &["dial"], json!({"rollover": 1000}));
            let mut rig = Rig::new(&[source("dial", "last"), register]);
            let off_the_dial = |rig: &mut Rig| _ = rig.reading("dial", 0, 1010, Some(NOW + MINUTE));
            rig.reading("dial", 0, 990, Some(NOW - 4 * MINUTE));
            is_early.then(|| off_the_dial(&mut rig));
            let retune = json!({"retune": [{"name": "used", "params": {"rollover": 10_000}}]});
            off_the_dial(edit(rig.wave(NOW), retune, from_ms, NOW));
            assert_eq!(rig.wave(NOW).get("used"), used);
        }
    }
}

#[test]
fn a_bill_that_is_added_has_the_earlier_definitions_of_its_price_or_is_unknown() {
    let signals = |weight: i64, fee: i64, spot| {
        let mut signals = Vec::from(["day_ahead", "intraday", "m", "step"].map(|name| source(name, "last")));
        signals.extend([
            json!({"name": "fee", "initial": fee}),
            reactor("part", "linear", &[spot], json!({"weights": [weight]})),
            plain("price", "sum", &["part", "fee"]),
            plain("steps", "total", &["step"]),
        ]);
        signals
    };
    let bills = vec![plain("bill", "bill", &["price", "m"]), plain("by_waves", "bill", &["steps", "m"])];
    let mut rig = Rig::new(&signals(1, 0, "day_ahead"));
    rig.reading("day_ahead", 0, 10, Some(THEN)).reading("intraday", 0, 20, Some(THEN)).write("step", 1).wave(NOW);
    let edits = [signals(2, 0, "day_ahead"), signals(2, 3, "intraday"), [signals(3, 3, "intraday"), bills].concat()];
    (1..).zip(edits).for_each(|(hour, signals)| _ = rig.edit_to(&signals).write("step", 1).wave(NOW + hour * HOUR));
    (0..4).for_each(|hour| _ = rig.reading("m", 0, 100_u64.pow(hour), Some(NOW + u64::from(hour) * HOUR + 1)));
    assert_eq!(rig.wave(NOW + 4 * HOUR).get("bill"), 63 * 1_000_000 + 43 * 10_000 + 20 * 100 + 10);
    assert!(rig.error("by_waves").contains("fallback_price"), "nothing kept its price's values");
}
