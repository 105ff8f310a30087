//! Shrunk runs of the simulator, in which the oracle misjudged an edit of a graph with keys.

use crate::case::{Case, MINUTE_MS, START_MS, Step};
use serde_json::{Value as Json, json};
use wavefront_graph::{SignalId, Update, Value};

const DAY: i64 = 1440;

fn ms(minutes: i64) -> u64 {
    START_MS.saturating_add_signed(minutes * MINUTE_MS as i64)
}

fn keyed(name: &str, kind: &str, inputs: &[&str], params: Json) -> Json {
    json!({"name": name, "kind": kind, "inputs": inputs, "params": params, "per": "meter"})
}

fn tariff() -> Json {
    json!({"name": "flat", "kind": "tariff", "params": {"zone": "UTC", "price": 3}})
}

/// A wave with readings of the dial, each with its key, value and minute.
fn readings(minute: i64, readings: &[(u64, i64, i64)]) -> Step {
    let update =
        |&(key, value, at): &_| Update { at_ms: Some(ms(at)), ..Update::new(SignalId(0), key, Value::Int(value)) };
    Step {
        time_ms: ms(minute),
        updates: readings.iter().map(|it| ("dial".into(), update(it))).collect(),
        ..Step::default()
    }
}

fn edit(minute: i64, edit: Json, from: Option<i64>) -> Step {
    Step { edit: Some((serde_json::from_value(edit).unwrap(), from.map(ms))), ..readings(minute, &[]) }
}

fn agree(plan: Json, reactors: &[Json], waves: &[Step]) {
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 3}, "feeder": {"expected": 10, "retain_days": 3}},
        "sources": [{"name": "dial", "per": "meter"}, plan, {"name": "spot", "starts_empty": true}],
        "reactors": reactors,
    });
    let case = Case { graph: serde_json::from_value(graph).unwrap(), waves: waves.into(), cut_len: 1, is_long: true };
    let (figures, _) = crate::play::play(&case).unwrap_or_else(|it| panic!("{}: {}", it.sort, it.detail));
    assert_eq!(figures.edits as usize, waves.iter().filter(|it| it.edit.is_some()).count());
}

/// A reading has expired, though the register has had no rise. So neither a new input nor a new weight holds for all times.
#[test]
fn a_total_whose_readings_have_expired_counts_as_used() {
    let reactors = [
        tariff(),
        keyed("use", "register", &["dial"], json!({})),
        keyed("cost", "bill", &["flat", "use"], json!(null)),
        keyed("scaled", "linear", &["use"], json!({"weights": [-1]})),
        json!({"name": "all", "kind": "group_sum", "inputs": ["plan", "use"], "per": "feeder"}),
        keyed("daily", "so_far", &["scaled"], json!({"zone": "UTC", "period": "month"})),
    ];
    for change in [
        json!({"rewire": [{"name": "all", "add": ["cost"], "remove": ["use"]}]}),
        json!({"retune": [{"name": "scaled", "params": {"weights": [2]}}]}),
    ] {
        let first = readings(0, &[(0, 70, -3 * DAY + 1), (1, 10, -DAY)]);
        let waves = [first, readings(DAY, &[]), edit(DAY + 1, change, None), readings(DAY + 2, &[(1, 46, 0)])];
        agree(json!({"name": "plan", "per": "meter"}), &reactors, &waves);
    }
}

fn billing() -> Vec<Json> {
    vec![
        tariff(),
        keyed("use", "register", &["dial"], json!({})),
        keyed("price", "lookup", &["plan", "flat"], json!(null)),
        keyed("cost", "bill", &["price", "use"], json!(null)),
    ]
}

#[test]
fn a_plan_that_was_lost_does_not_come_back_for_all_times() {
    let lookup = |inputs| json!({"reactors": [keyed("price", "lookup", inputs, json!(null))]});
    let waves = [
        readings(0, &[(0, 10, -30), (0, 20, -15)]),
        edit(1, lookup(&["plan", "spot"]), None),
        edit(2, lookup(&["plan", "spot", "flat"]), None),
    ];
    agree(json!({"name": "plan", "per": "meter", "initial": 1}), &billing(), &waves);
}

#[test]
fn a_period_shows_the_error_of_an_input_that_it_keeps_until_a_later_date() {
    let all = |name, input| json!({"name": name, "kind": "group_sum", "inputs": [input]});
    let today =
        json!({"name": "today", "kind": "so_far", "inputs": ["costs"], "params": {"zone": "UTC", "period": "day"}});
    let waves = [
        readings(0, &[(0, 10, -2 * DAY), (0, 20, -DAY)]),
        edit(1, json!({"reactors": [today]}), None),
        edit(2, json!({"rewire": [{"name": "today", "add": ["uses"], "remove": ["costs"]}]}), Some(2 * DAY)),
    ];
    let reactors = [billing(), vec![all("uses", "use"), all("costs", "cost")]].concat();
    agree(json!({"name": "plan", "per": "meter", "starts_empty": true}), &reactors, &waves);
}

/// This one was the engine's fault: it took the glitch for the dial's first reading.
#[test]
fn a_retuned_register_doubts_a_glitch_by_the_readings_that_have_expired() {
    let first = -3 * DAY + 10;
    let waves = [
        readings(0, &[(0, 1_000_000, first), (0, 1_000_800, first + 15), (0, -1, first + 30)]),
        readings(DAY, &[(0, 1_100_000, 0)]),
        edit(DAY + 1, json!({"retune": [{"name": "use", "params": {"net": true}}]}), Some(-DAY)),
    ];
    agree(json!({"name": "plan", "per": "meter"}), &[keyed("use", "register", &["dial"], json!({}))], &waves);
}

/// Each key has a glitch or a sound reading as the last that expires, and then readings in some order.
#[test]
fn a_first_register_goes_on_from_an_expired_reading_only_if_the_next_ones_do() {
    let (first, added) = (-3 * DAY + 10, keyed("use", "register", &["dial"], json!({})));
    let expiring = [(0, 0), (1, 99_999_999), (2, 1_000_000), (3, 1_000_000)].map(|(key, value)| (key, value, first));
    let kept = |key| [(key, if key == 3 { 0 } else { 1_000_100 }, 0), (key, 1_000_200, 15), (key, 1_000_300, 30)];
    for is_late in [false, true] {
        let kept = Vec::from_iter((0..4).flat_map(kept));
        let (early, late) = if is_late { (&[][..], &kept[..]) } else { (&kept[..], &[][..]) };
        let waves = [
            readings(0, &expiring),
            readings(DAY, early),
            readings(DAY + 1, &[]),
            edit(DAY + 2, json!({"reactors": [added]}), Some(-DAY)),
            readings(DAY + 3, late),
        ];
        agree(json!({"name": "plan", "per": "meter"}), &[keyed("sent", "total", &["dial"], json!({}))], &waves);
    }
}
