//! `GET /v1/series`.

use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;

/// The midnight three days ago.
pub fn start_ms() -> u64 {
    (UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / DAY - 3) * DAY
}

fn write(node: &Http, seq: u64, updates: Value) {
    let (status, body) = node.try_write(seq, updates);
    assert_eq!(status, 200, "{body}");
}

/// Without the wave.
fn series(node: &Http, query: &str, from_ms: u64, to_ms: u64) -> Value {
    let mut answer = node.get(&format!("/v1/series?signal={query}&from_ms={from_ms}&to_ms={to_ms}"));
    assert!(answer.as_object_mut().unwrap().remove("wave").unwrap().is_u64());
    answer
}

#[test]
fn statements_follow_a_price_in_its_own_wave_though_only_one_closes_in_each() {
    let close = json!({"zone": "UTC", "period": "hour"});
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 30}},
        "sources": [{"name": "one"}, {"name": "each", "per": "meter"}, {"name": "spot", "initial": 2}],
        "reactors": [
            {"name": "bill", "kind": "bill", "inputs": ["spot", "one"]},
            {"name": "bills", "kind": "bill", "per": "meter", "inputs": ["spot", "each"]},
            {"name": "plain", "kind": "close", "inputs": ["bill"], "params": close},
            {"name": "keyed", "kind": "close", "per": "meter", "inputs": ["bills"], "params": close}]
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (node, t) = (cluster.node(0), start_ms());
    let readings = |source| json!({"source": source, "key": 7, "at_ms": t, "step_ms": HOUR, "values": vec![1; 48]});
    let price = json!([{"source": "spot", "at_ms": t, "value": 3}]);
    for (seq, updates, amount) in [(1, json!([readings("one"), readings("each")]), 2), (2, price, 3)] {
        write(&node, seq, updates);
        for query in ["plain", "keyed&key=7"] {
            let rows = series(&node, query, t, t + 2 * DAY)["rows"].take();
            assert_eq!(Vec::from_iter(rows.as_array().unwrap().iter().map(|row| &row["amount"])), [amount; 48]);
        }
    }
}

#[test]
fn no_statement_passes_for_right_while_its_bill_is_unknown() {
    let graph = json!({
        "sources": [{"name": "meter", "remember": 4}, {"name": "spot", "initial": 2}],
        "reactors": [
            {"name": "bill", "kind": "bill", "inputs": ["spot", "meter"]},
            {"name": "daily", "kind": "close", "inputs": ["bill"], "params": {"zone": "UTC", "period": "day"}}]
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (node, t) = (cluster.node(0), start_ms());
    let amount = || series(&node, "daily", t, t + DAY)["rows"][0]["amount"].take();
    write(&node, 1, json!([{"source": "meter", "at_ms": t, "step_ms": HOUR, "values": vec![1; 10]}]));
    eventually("a statement", || (amount() == 20).then_some(()));
    write(&node, 2, json!([{"source": "spot", "at_ms": t + HOUR, "value": 5}]));
    assert!(amount()["error"].as_str().is_some_and(|cause| cause.contains("forgotten")), "{}", amount());
}

#[test]
fn plain_signals_tell_their_readings_growth_and_statements() {
    let graph = json!({
        "sources": [{"name": "dial"}, {"name": "spot", "initial": 2}, {"name": "events", "merge": "sum"}],
        "reactors": [
            {"name": "used", "kind": "register", "inputs": ["dial"]},
            {"name": "bill", "kind": "bill", "inputs": ["spot", "used"]},
            {"name": "net", "kind": "linear", "inputs": ["bill", "events"], "params": {"weights": [1, -2]}},
            {"name": "each", "kind": "total_by_key", "inputs": ["events"]},
            {"name": "daily", "kind": "close", "inputs": ["bill"], "params": {"zone": "UTC", "period": "day"}},
            {"name": "level", "kind": "sum", "inputs": ["dial"]}]
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    let (node, t) = (cluster.node(0), start_ms());
    let dial = json!({"source": "dial", "at_ms": t, "step_ms": 12 * HOUR, "values": [0, 120, 360, 480]});
    let event = |key, at_ms, value| json!({"source": "events", "key": key, "at_ms": at_ms, "value": value});
    let spot = json!({"source": "spot", "at_ms": t + 18 * HOUR, "value": 3});
    write(&node, 1, json!([dial, spot, event(1, t + HOUR, 5), event(2, t, 7), event(1, t + DAY, 1)]));
    let rows = |query: &str, from_ms, to_ms| series(&cluster.node(1), query, from_ms, to_ms)["rows"].take();

    assert_eq!(rows("dial", t + 1, t + 36 * HOUR), json!([[t + 12 * HOUR, 120], [t + DAY, 360]]));
    assert_eq!(rows("events", t, t + DAY), json!([[t, 7], [t + HOUR, 5]]));
    assert_eq!(rows("events&key=1", t, t + DAY), json!([[t + HOUR, 5]]));
    assert_eq!(rows("events&key=9", t, t + DAY), json!([]));
    assert_eq!(rows(&format!("events&step_ms={DAY}"), t, t + 2 * DAY), json!([[t, 12], [t + DAY, 1]]));
    let steps = json!([[t + 6 * HOUR, 60 + 80], [t + 16 * HOUR, 160 + 10]]);
    assert_eq!(rows(&format!("used&step_ms={}", 10 * HOUR), t + 6 * HOUR, t + 25 * HOUR), steps);
    assert_eq!(rows(&format!("bill&step_ms={DAY}"), t, t + 3 * DAY), json!([[t, 840], [t + DAY, 360]]));
    assert_eq!(rows("net", t, t + 3 * DAY), json!([[t, 1200 - 26]]));
    assert_eq!(rows("each&key=2", t, t + 3 * DAY), json!([[t, 7]]));
    assert_eq!(series(&node, "each", t, t + 3 * DAY), json!({"keys": {"1": [[t, 6]], "2": [[t, 7]]}}));

    let statement = |start_ms, amount, revision| json!({"start_ms": start_ms, "end_ms": start_ms + DAY, "amount": amount, "revision": revision});
    let closed = |want: Value| eventually("statements", || (rows("daily", t, t + 2 * DAY) == want).then_some(()));
    closed(json!([statement(t, 840, 0), statement(t + DAY, 360, 0)]));
    write(&node, 2, json!([{"source": "spot", "at_ms": t + DAY, "value": 1}]));
    closed(json!([statement(t, 840, 0), statement(t + DAY, 120, 1)]));
    assert_eq!(rows("daily", t + 1, t + DAY + 1), json!([statement(t + DAY, 120, 1)]));

    // Nothing here needs an undated event again, so it is not kept.
    node.write(3, "events", 9);
    assert!(series(&node, "events", t, t + 5 * DAY)["forgotten_until_ms"].as_u64() > Some(t + 3 * DAY));
    let error = rows("net", t + 3 * DAY, t + 5 * DAY)[0][1]["error"].take();
    assert!(error.as_str().unwrap().contains("not kept"), "{error}");

    for (query, cause) in [
        ("level&from_ms=0&to_ms=9", "is a level"),
        ("nobody&from_ms=0&to_ms=9", "no signal"),
        ("dial&from_ms=0&to_ms=9&step_ms=1", "no running total"),
        ("used&from_ms=0&to_ms=9&key=1", "has no keys"),
        ("used&from_ms=0&to_ms=100001&step_ms=1", "100000 steps"),
        ("used&from_ms=0&to_ms=9&step_ms=0", "at least 1"),
        ("used&from_ms=9&to_ms=0", "is after"),
        ("used&from_ms=0", "to_ms"),
    ] {
        let (status, body) = node.call("GET", &format!("/v1/series?signal={query}"), "");
        assert!(status == 400 && body["message"].as_str().unwrap().contains(cause), "{query}: {body}");
    }
}

#[test]
fn a_keyed_source_tells_one_key_or_streams_all_while_a_node_is_lost() {
    const METERS: u64 = 9_000;
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&crate::keyed_reads::graph(100)), &[]);
    let (node, t) = (cluster.node(0), start_ms());
    let values = |key: u64| Vec::from_iter((0..24).map(|hour| key + hour));
    let day =
        |key| json!({"source": "m", "key": key, "at_ms": t, "step_ms": HOUR, "values": values(key), "intervals": true});
    write(&node, 1, (0..METERS).map(day).collect());
    let rows = |key| Value::from_iter((0..).zip(values(key)).map(|(hour, value)| json!([t + hour * HOUR, value])));
    for _ in 0..2 {
        assert_eq!(series(&node, "m&key=7", t, t + DAY), json!({"rows": rows(7)}));
        assert_eq!(series(&node, "m&key=9999", t, t + DAY), json!({"rows": []}));
        let halves = json!({"rows": [[t + HOUR / 2, 5 + 5], [t + 3 * HOUR / 2, 6]]});
        assert_eq!(series(&node, &format!("m&key=10&step_ms={HOUR}"), t + HOUR / 2, t + 2 * HOUR), halves);
        let all = Value::from_iter((0..METERS).map(|key| (key.to_string(), rows(key))));
        assert!(series(&node, "m", t, t + DAY) == json!({"keys": all}));
        assert_eq!(series(&node, "m", 0, t), json!({"keys": {}}));
        cluster.kill(2);
    }
}

/// Meter *k* uses *k* an hour for two days, at a price of 2 and from the second noon on of 3.
pub fn billed_meters(nodes: usize, meters: u64, more: Vec<Value>) -> (Cluster, u64) {
    let keyed = |name, kind, inputs: &[&str]| json!({"name": name, "kind": kind, "per": "meter", "inputs": inputs});
    let mut reactors = vec![
        keyed("used", "register", &["dial"]),
        keyed("bill", "bill", &["spot", "used"]),
        keyed("daily", "close", &["bill"]),
    ];
    reactors[2]["params"] = json!({"zone": "UTC", "period": "day"});
    let graph = json!({
        "keys": {"meter": {"expected": 100_000, "retain_days": 30}, "feeder": {"expected": 10, "retain_days": 30}},
        "sources": [{"name": "dial", "per": "meter"}, {"name": "feeder_of", "per": "meter"}, {"name": "spot", "initial": 2}],
        "reactors": ([reactors, more].concat())
    });
    let (cluster, t) = (Cluster::of(WAVEFRONT.into(), nodes, Some(&graph), &[]), start_ms());
    let dial = |key| json!({"source": "dial", "key": key, "at_ms": t, "step_ms": HOUR, "values": Vec::from_iter((0..=48).map(|hour| hour * key))});
    let spot = json!({"source": "spot", "at_ms": t + 36 * HOUR, "value": 3});
    write(&cluster.node(0), 1, (1..=meters).map(dial).chain([spot]).collect());
    (cluster, t)
}

#[test]
fn keyed_totals_and_closes_tell_one_key_or_all() {
    const METERS: u64 = 2_000;
    let (cluster, t) = billed_meters(3, METERS, vec![]);
    let node = cluster.node(1);
    let all = |rows: &dyn Fn(u64) -> Value| json!({"keys": Value::from_iter((1..=METERS).map(|key| (key.to_string(), rows(key))))});
    let used = json!({"rows": [[t + HOUR / 2, 20], [t + 5 * HOUR / 2, 5]]});
    assert_eq!(series(&node, &format!("used&key=10&step_ms={}", 2 * HOUR), t + HOUR / 2, t + 3 * HOUR), used);
    assert_eq!(series(&node, "bill&key=0", t, t + DAY), json!({"rows": []}));
    let bills = |key| json!([[t, 48 * key], [t + DAY, 60 * key]]);
    assert_eq!(series(&node, &format!("bill&key=7&step_ms={DAY}"), t, t + 3 * DAY), json!({"rows": bills(7)}));
    assert!(series(&node, &format!("bill&step_ms={DAY}"), t, t + 3 * DAY) == all(&bills));

    let second_day = |amount, revision| json!([{"start_ms": t + DAY, "end_ms": t + 2 * DAY, "amount": amount, "revision": revision}]);
    let closed = |rows: &dyn Fn(u64) -> Value| {
        eventually("statements", || (series(&node, "daily", t + 1, t + 2 * DAY) == all(rows)).then_some(()));
    };
    closed(&|key| second_day(60 * key, 0));
    // What those reads have worked out of the prices must not reach this wave.
    write(&node, 2, json!([{"source": "spot", "at_ms": t + DAY, "value": 1}]));
    closed(&|key| second_day(48 * key, 1));
    assert_eq!(series(&node, "daily&key=5", t + 1, t + 2 * DAY), json!({"rows": second_day(240, 1)}));
    assert_eq!(series(&node, "bill&key=5", t, t + 3 * DAY), json!({"rows": [[t, 480]]}));
    assert_eq!(node.values("bill&keys=5"), json!({"bill": {"keys": {"5": 480}}}));
}

#[test]
fn one_key_is_explained_down_to_its_own_updates() {
    let (cluster, t) = billed_meters(3, 50, vec![]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    let reading = |key, hour, value| json!({"source": "dial", "key": key, "at_ms": t + hour * HOUR, "value": value});
    // It moves 1 to the dearer hour, and leaves the dial and the total as they are.
    write(&node, 2, json!([reading(7, 36, 36 * 7 - 1), reading(8, 49, 1000)]));
    write(&node, 3, json!([reading(8, 50, 2000)]));
    node.download("/v1/backup");
    write(&node, 4, (9..50).map(|key| reading(key, 49, 5000)).collect());
    let found = node.get("/v1/explain?signal=bill&key=7");
    let courses = found["signals"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| json!([it["name"], it["before"], it["value"], it["causes"]]));
    assert_eq!(
        Value::from_iter(courses),
        json!([["bill", 756, 757, ["used"]], ["used", 336, 336, ["dial"]], ["dial", 336, 336, []]])
    );
    let updates = found["signals"][2]["updates"].as_array().unwrap();
    assert_eq!((updates.len(), &updates[0]["seq"], &found["key"]), (1, &json!(2), &json!(7)));
    assert!(shell.ok("explain bill --key 7").contains("756 → 757"));
    shell.fails("explain bill", "name one key");
    shell.fails("explain spot --key 7", "leave the key out");
}

#[test]
fn the_shell_prints_series_and_keys() {
    let (cluster, t) = billed_meters(1, 2, vec![]);
    let (shell, time) = (Shell::of(&cluster), |ms: u64| jiff::Timestamp::from_millisecond(ms as i64).unwrap());
    let (first, second, times) = (time(t), time(t + DAY), format!("--from {t} --to {}", t + DAY));
    assert_eq!(
        shell.ok(&format!("series bill --key 2 --step 24h --from {first}")),
        format!("time,value\n{first},96\n{second},120\n")
    );
    let sorted = |arguments: &str| BTreeSet::from_iter(shell.ok(arguments).lines().map(str::to_owned));
    let statements = [1, 2].map(|key| format!("{key},{first},{second},{},0", 48 * key));
    let want = BTreeSet::from_iter(statements.into_iter().chain(["key,start,end,amount,revision".into()]));
    eventually("statements", || (sorted(&format!("series daily {times}")) == want).then_some(()));
    let line = |line: String| serde_json::from_str::<Value>(&line).map(|it| json!([it["key"], it["rows"]])).unwrap();
    let lines = Vec::from_iter(sorted(&format!("series used {times} --json")).into_iter().map(line));
    assert_eq!(lines, [1, 2].map(|key| json!([key, [[t, 24 * key]]])));
    shell.fails(&format!("series dial {times} --step 1h"), "no running total");

    shell.fails("write feeder_of 3", "key");
    std::fs::write(cluster.dir.path().join("keyless.csv"), "source,value\nfeeder_of,3\n").unwrap();
    shell.fails("import keyless.csv", "each row needs a key");
    shell.ok("write feeder_of 3 --key 0");
    shell.ok("write spot 4");
    assert!(shell.ok("read feeder_of").ends_with("feeder_of\t{\"keys\":{\"0\":3}}\n"));
    assert!(shell.ok("watch used --keys 2 --frames 1").ends_with("used\t{\"keys\":{\"2\":96}}\n"));
}

#[test]
fn a_group_tells_any_steps_by_the_mappings_of_their_times() {
    const METERS: u64 = 600;
    let days = json!({"zone": "UTC", "period": "day"});
    let more = vec![
        json!({"name": "feeder", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "bill"]}),
        json!({"name": "feeder/daily", "kind": "close", "per": "feeder", "inputs": ["feeder"], "params": days}),
        json!({"name": "twice", "kind": "sum", "per": "feeder", "inputs": ["feeder", "feeder"]}),
        json!({"name": "all", "kind": "group_sum", "inputs": ["bill"]}),
        json!({"name": "all/daily", "kind": "close", "inputs": ["all"], "params": days}),
        json!({"name": "seventh", "kind": "pick", "inputs": ["used"], "params": {"key": 7}}),
    ];
    let (cluster, t) = billed_meters(3, METERS, more);
    let node = cluster.node(1);
    let moved = |key, to, hour| json!({"source": "feeder_of", "key": key, "at_ms": t + hour * HOUR, "value": to});
    write(&node, 2, (2..=METERS).map(|key| moved(key, key % 2, 0)).chain([moved(4, 1, 30)]).collect());
    let group = |key: u64, hour| [[key % 2, 1][usize::from(key == 4 && hour >= 30)], u64::MAX][usize::from(key == 1)];
    let rows = |wanted: Option<u64>, hours: u64, times: u64| {
        let cost = |hour| {
            (1..=METERS).filter(|&key| wanted.is_none_or(|it| it == group(key, hour))).sum::<u64>() * (2 + hour / 36)
        };
        let step = |first| json!([t + first * HOUR, times * (first..48.min(first + hours)).map(cost).sum::<u64>()]);
        Value::from_iter((0..48).step_by(hours as usize).map(step))
    };
    // Days are kept for the closes, and other steps are not.
    for hours in [24, 7] {
        let ask = |signal: &str| series(&node, &format!("{signal}&step_ms={}", hours * HOUR), t, t + 2 * DAY);
        assert_eq!(ask("feeder&key=1"), json!({"rows": rows(Some(1), hours, 1)}));
        assert_eq!(ask("feeder&key=5"), json!({"rows": []}));
        let groups = [0, 1, u64::MAX].map(|group| (group.to_string(), rows(Some(group), hours, 1)));
        assert_eq!(ask("feeder"), json!({"keys": Value::from_iter(groups)}));
        assert_eq!(ask("all"), json!({"rows": rows(None, hours, 1)}));
        assert_eq!(ask("seventh")["rows"][1], json!([t + hours * HOUR, 7 * hours]));
        let twice = ask("twice&key=0")["rows"].take();
        match hours {
            24 => assert_eq!(twice, rows(Some(0), hours, 2)),
            _ => assert!(
                twice.as_array().unwrap().iter().all(|row| row[1]["error"].is_string()) && twice[6].is_array(),
                "{twice}"
            ),
        }
    }
}

#[test]
fn undated_updates_count_where_they_are_kept_and_are_never_left_out_in_silence() {
    let mut graph = crate::keyed_reads::graph(100);
    graph["sources"].as_array_mut().unwrap().push(json!({"name": "unread", "per": "meter", "merge": "sum"}));
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (node, t) = (cluster.node(0), start_ms());
    write(&node, 1, json!([{"source": "m", "key": 7, "value": 5}, {"source": "unread", "key": 7, "value": 5}]));
    assert_eq!(series(&node, "used", t, t + 5 * DAY), json!({"keys": {"7": [[t, 5]]}}));
    assert!(series(&node, "unread&key=7", t, t + 5 * DAY)["forgotten_until_ms"].is_u64());
    assert!(
        series(&node, &format!("unread&key=7&step_ms={}", 5 * DAY), t, t + 5 * DAY)["rows"][0][1]["error"].is_string()
    );
    assert_eq!(series(&node, "unread&key=7", t + 5 * DAY, t + 6 * DAY), json!({"rows": []}));
}
