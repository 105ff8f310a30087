//! The series of a level, through each door.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, eventually, run};
use crate::series::start_ms;
use serde_json::{Value, json};
use std::process::Stdio;
use wavefront::client::Client;
use wavefront::local::ClusterFile;

const QUARTER: u64 = 900_000;
const DAY: u64 = 96 * QUARTER;

fn graph() -> Value {
    let loading = json!({"names": ["p", "rating"], "value": "p / rating"});
    json!({
        "keys": {"meter": {"expected": 200, "retain_days": 30}, "feeder": {"expected": 10, "retain_days": 30}},
        "sources": [{"name": "p", "per": "meter"}, {"name": "feeder_of", "per": "meter"}, {"name": "rating", "per": "feeder"}],
        "reactors": [
            {"name": "now", "kind": "fresh_sum", "per": "meter", "inputs": ["p"], "params": {"ms": 2 * QUARTER}},
            {"name": "load", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "now"]},
            {"name": "loading", "kind": "formula", "per": "feeder", "inputs": ["load", "rating"], "params": loading},
            {"name": "all", "kind": "group_sum", "inputs": ["load"]},
            {"name": "high", "kind": "threshold", "inputs": ["all"], "params": {"on_above": 9, "off_below": 5}}]
    })
}

#[test]
fn a_feeders_day_follows_late_readings_and_edits_and_outlasts_a_node_and_a_backup() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &[]);
    let (node, shell, t) = (cluster.node(0), Shell::of(&cluster), start_ms());
    let meter = |key: u64| {
        let mapping = json!({"source": "feeder_of", "key": key, "at_ms": t, "value": key / 100});
        let values = Vec::from_iter(0..96);
        [
            mapping,
            json!({"source": "p", "key": key, "at_ms": t, "step_ms": QUARTER, "values": values, "intervals": true}),
        ]
    };
    let rating = |key, value| json!({"source": "rating", "key": key, "at_ms": t, "value": value});
    let updates = Vec::from_iter((0..110).flat_map(meter).chain([rating(0, 200), rating(1, 0)]));
    assert_eq!(node.try_write(1, json!(updates)).0, 200);
    let ask = |query: &str, steps: u64| {
        format!("/v1/series?signal={query}&from_ms={t}&to_ms={}&step_ms={QUARTER}", t + steps * QUARTER)
    };
    // Each interval is due at its end, and the last is fresh for two steps.
    let day =
        |factor: u64| Value::from_iter((1..=97).map(|step| json!([t + step * QUARTER, factor * (step - 1).min(95)])));
    assert_eq!(node.get(&ask("load&key=0", 200))["rows"], day(100));
    assert_eq!(cluster.node(1).get(&ask("load", 200))["keys"], json!({"0": day(100), "1": day(10)}));
    assert_eq!(node.get(&ask("load&key=9", 200))["rows"], json!([]));
    assert_eq!(node.get(&ask("all", 3))["rows"], json!([[t, 0], [t + QUARTER, 0], [t + 2 * QUARTER, 110]]));
    let failed = json!([[t + QUARTER, {"error": "loading: value, column 3: no finite result"}]]);
    assert_eq!(node.get(&ask("loading&key=1", 2))["rows"], failed);
    let (status, refusal) = node.call("GET", &ask("high", 1), "");
    assert!(status == 400 && refusal["message"].as_str().unwrap().contains("`threshold`"), "{refusal}");

    let late = json!([
        {"source": "p", "key": 3, "at_ms": t + QUARTER, "until_ms": t + 2 * QUARTER, "value": 101},
        {"source": "feeder_of", "key": 105, "at_ms": t + 3 * QUARTER, "value": 0}]);
    assert_eq!(node.try_write(2, late).0, 200);
    let edit = json!({"retune": [{"name": "loading", "params": {"value": "100 * p / rating"}}]});
    std::fs::write(shell.0.join("edit.json"), edit.to_string()).unwrap();
    shell.ok("edit edit.json");
    let expected = json!([[t + QUARTER, 0.0], [t + 2 * QUARTER, 100.0], [t + 3 * QUARTER, 101.0]]);
    let command = format!("series loading --key 0 --from {t} --to {} --step 15m", t + 4 * QUARTER);
    let printed = shell.ok(&command);
    let values = Vec::from_iter(printed.lines().map(|line| line.split_once(',').unwrap().1));
    assert_eq!(values, ["value", "0.0", "100.0", "101.0"]);
    shell.fails(&format!("series loading --from {t}"), "needs step_ms");
    run(async {
        let client = Client::connect([&cluster.nodes()[0].http]).await.unwrap();
        let mut answer = client.series("loading", t..t + DAY).key(0).step_ms(QUARTER).read().await.unwrap();
        let (_, rows) = answer.next().await.unwrap().unwrap();
        assert_eq!(json!(Vec::from_iter(rows[..3].iter().map(|row| row.as_json()))), expected);
        let mut gaps = client.gaps("p", t..t + DAY + 5).key(3).read().await.unwrap();
        let (_, gaps) = gaps.next().await.unwrap().unwrap();
        assert_eq!(
            json!(Vec::from_iter(gaps.iter().map(|gap| gap.as_json()))),
            json!([[t + DAY, t + DAY + 5, "missing"]])
        );
    });

    shell.ok("backup all.wfa");
    shell.ok("replay");
    cluster.kill(2);
    assert_eq!(node.get(&ask("loading&key=0", 4))["rows"], expected);
    let dir = tempfile::tempdir().unwrap();
    let mut up = Shell(dir.path().into()).command("up --nodes 1");
    let _up = Running::start(up.arg("--restore").arg(shell.0.join("all.wfa")).stdout(Stdio::null()));
    let restored = Http(eventually("the cluster", || ClusterFile::load(dir.path()).ok()).nodes.remove(0).http);
    assert_eq!(restored.get(&ask("loading&key=0", 4))["rows"], expected);
}

#[test]
fn a_series_of_several_stretches_comes_whole_and_one_that_is_left_frees_its_place() {
    const STEPS: u64 = 1300;
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph()), &[]);
    let (node, t) = (cluster.node(0), start_ms());
    let meter = |key| json!({"source": "p", "key": key, "at_ms": t, "step_ms": 600_000, "values": [1, 2, 3]});
    assert_eq!(node.try_write(1, (0..400).map(meter).collect()).0, 200);
    let expected = Value::from_iter((0..STEPS).map(|step| json!([t + step * 1000, 400 * (1 + step / 600)])));
    run(async {
        let client = Client::connect([&cluster.nodes()[0].http]).await.unwrap();
        let ask = || client.series("all", t..t + STEPS * 1000).step_ms(1000).read();
        // A node has 16 places.
        for _ in 0..17 {
            drop(ask().await.unwrap());
        }
        let (_, rows) = ask().await.unwrap().next().await.unwrap().unwrap();
        assert_eq!(json!(Vec::from_iter(rows.iter().map(|row| row.as_json()))), expected);
    });
    let ask = format!("/v1/series?signal=all&from_ms={t}&to_ms={}&step_ms=1000", t + STEPS * 1000);
    assert_eq!(node.get(&ask)["rows"], expected);
}
