//! Keyed signals on running clusters, through all that an operator does to those.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use serde_json::{Value, json};
use std::process::Stdio;
use std::time::SystemTime;
use wavefront::local::ClusterFile;

const HOUR_MS: u64 = 3_600_000;
const METERS: u64 = 500;

fn graph() -> Value {
    json!({
        "keys": {"meter": {"expected": METERS, "retain_days": 30}},
        "sources": [{"name": "wh", "per": "meter"}, {"name": "plain"}],
        "reactors": [{"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]}],
    })
}

/// Scattered, and with the same low bits.
fn key(meter: u64) -> u64 {
    (meter * meter) << 32
}

fn two_days_ago() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / HOUR_MS * HOUR_MS - 48 * HOUR_MS
}

/// Each meter gets its own number, three times.
fn write_all(node: &Http, seq: u64, at_ms: u64) -> u64 {
    let series = |meter| json!({"source": "wh", "key": key(meter), "at_ms": at_ms, "step_ms": 900_000, "values": [meter, meter, meter]});
    let (status, answer) = node.try_write(seq, (1..=METERS).map(series).collect());
    answer["wave"].as_u64().unwrap_or_else(|| panic!("{status}: {answer}"))
}

fn each_meter(times: u64) -> Value {
    (1..=METERS).map(|meter| (key(meter).to_string(), times * meter)).collect()
}

fn used(node: &Http) -> Value {
    node.values("used")["used"]["keys"].take()
}

#[test]
fn keys_outlast_the_leader_a_restart_an_edit_a_replay_and_a_restore() {
    outlast_all_that(&[]);
}

#[test]
fn so_they_do_through_ingest_shards() {
    outlast_all_that(&["ingest_shards=2"]);
}

fn outlast_all_that(settings: &[&str]) {
    let (mut cluster, start_ms) = (Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), settings), two_days_ago());
    let (shell, leader) = (Shell::of(&cluster), cluster.leader());
    let (node, first) = (cluster.node((leader + 1) % 3), write_all(&cluster.node(leader), 1, start_ms));
    assert_eq!(node.call("POST", "/v1/sinks/billing/commit", &json!({"wave": first}).to_string()).0, 200);
    cluster.kill(leader);
    assert_eq!(write_all(&node, 1, start_ms), first);
    write_all(&node, 2, start_ms + HOUR_MS);
    assert_eq!(used(&node), each_meter(6));

    (0..3).filter(|&index| index != leader).for_each(|index| cluster.kill(index));
    (0..3).for_each(|index| cluster.restart(index).unwrap());
    let mut added = node.subscribe("signals=*e*");
    added.frame();
    shell.ok("edit --source reactive --per meter");
    assert_eq!(added.frame()["values"], json!({"reactive": {"keys": {}}}));
    write_all(&node, 3, start_ms + 2 * HOUR_MS);
    assert_eq!(added.frame()["values"], json!({"used": {"changed": each_meter(9)}}));

    let mut billing = node.subscribe("signals=used&sink=billing");
    for times in [6, 9] {
        let frame = std::iter::repeat_with(|| billing.frame()).find(|frame| frame["values"] != json!({}));
        assert_eq!(frame.unwrap()["values"]["used"]["changed"], each_meter(times));
    }
    let past = node.get(&format!("/v1/read?signals=used&keys={}&wave={first}", key(7)));
    assert_eq!(past["values"]["used"]["keys"], json!({key(7).to_string(): 21}));
    shell.ok(&format!("edit --reactor since total wh --per meter --from {}", start_ms + HOUR_MS));
    assert_eq!(node.values("since")["since"]["keys"], each_meter(6));
    shell.ok("replay");

    shell.ok("backup all.wfa");
    let dir = tempfile::tempdir().unwrap();
    let mut up = Shell(dir.path().into()).command("up --nodes 2");
    let _up = Running::start(up.arg("--restore").arg(shell.0.join("all.wfa")).stdout(Stdio::null()));
    let restored = Http(eventually("the cluster", || ClusterFile::load(dir.path()).ok()).nodes.remove(0).http);
    write_all(&restored, 4, start_ms);
    write_all(&restored, 5, start_ms + 3 * HOUR_MS);
    assert_eq!(used(&restored), each_meter(12));
}

#[test]
fn what_any_part_sets_aside_is_listed_and_another_graph_is_compared_by_key() {
    let (cluster, start_ms) = (Cluster::of(WAVEFRONT.into(), 2, Some(&graph()), &[]), two_days_ago());
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    write_all(&node, 1, start_ms);
    let old = |meter| json!({"source": "wh", "key": key(meter), "at_ms": start_ms - 29 * 24 * HOUR_MS, "value": 1});
    assert_eq!(node.try_write(2, (1..=20).map(old).collect()).0, 200);
    let listed = &node.get("/v1/set-aside")["signals"][0];
    assert_eq!((&listed["name"], &listed["count"]), (&json!("wh"), &json!(20)));
    assert!(listed["readings"].as_array().unwrap().iter().all(|reading| reading["cause"] == "forgotten"));
    assert_eq!((listed["readings"].as_array().unwrap().len(), used(&node)), (20, each_meter(3)));

    let mut twice = graph();
    twice["reactors"][0]["inputs"] = json!(["wh", "wh"]);
    std::fs::write(shell.0.join("twice.json"), twice.to_string()).unwrap();
    let verdict: Value =
        serde_json::from_str(shell.ok("replay --graph twice.json --json").lines().last().unwrap()).unwrap();
    let (divergences, first) = (verdict["divergences"].as_array().unwrap(), key(1).to_string());
    assert_eq!((divergences.len(), &divergences[0]["signal"]), (1, &json!("used")));
    assert_eq!(["was", "would_be"].map(|side| &divergences[0]["last"][side]["keys"][&first]), [&json!(3), &json!(6)]);
}

#[test]
fn a_keyed_signal_spreads_over_the_nodes_that_join() {
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph()), &["cell_state_bytes=60000"]);
    let (node, start_ms) = (cluster.node(0), two_days_ago());
    write_all(&node, 1, start_ms);
    let mut sink = node.subscribe(&format!("signals=used&keys={}", key(7)));
    sink.frame();
    // The founder has four cells of keys, and more state than may move at once.
    let _joiners: Vec<Running> = (1..6).map(|index| cluster.join(index)).collect();
    eventually("every node to run some keys", || {
        let status = node.get("/v1/status");
        let shares = status["nodes"].as_array()?.iter().map(|node| node["reactors"].as_u64().unwrap());
        (shares.filter(|share| (1..=7).contains(share)).count() == 6).then_some(())
    });
    write_all(&node, 2, start_ms + HOUR_MS);
    assert_eq!(sink.frame()["values"], json!({"used": {"changed": {key(7).to_string(): 42}}}));
    assert_eq!(used(&node), each_meter(6));
}

#[test]
fn a_replay_past_its_limit_is_refused_and_one_of_a_single_key_is_not() {
    let cluster = Cluster::of(WAVEFRONT.into(), 2, Some(&graph()), &["replay_state_bytes=20000"]);
    let node = cluster.node(0);
    write_all(&node, 1, two_days_ago());
    // It takes a checkpoint.
    node.download("/v1/backup");
    let past = format!("/v1/read?signals=used&wave={}", node.write(2, "plain", 1));
    let (status, refusal) = node.call("GET", &past, "");
    assert!(status == 400 && refusal.to_string().contains("replay_state_bytes is 20000"), "{refusal}");
    assert_eq!(node.get(&format!("{past}&keys={}", key(7)))["values"]["used"]["keys"][key(7).to_string()], 21);
}

#[test]
fn an_edit_that_no_node_has_the_memory_for_is_refused_and_a_lighter_one_is_not() {
    let mut graph = graph();
    graph["reactors"].as_array_mut().unwrap().push(json!({"name": "all", "kind": "group_sum", "inputs": ["used"]}));
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &["memory_bytes=1000000000"]);
    let (node, start_ms, steps) = (cluster.node(0), two_days_ago(), 100_000);
    for meter in 1..=20 {
        let series =
            json!({"source": "wh", "key": meter, "at_ms": start_ms, "step_ms": 1000, "values": vec![1; steps]});
        eventually("the readings are taken", || node.try_write(meter, json!([series])).1["wave"].as_u64());
    }
    let add = |reactors: &Value, from_ms: u64| {
        let edit = json!({"edit": {"reactors": reactors}, "from_ms": from_ms}).to_string();
        eventually("the edit is judged", || Some(node.call("POST", "/v1/graph", &edit)).filter(|it| it.0 != 503))
    };
    let gross = json!([
        {"name": "gross", "kind": "linear", "inputs": ["all"], "params": {"weights": [1.25]}},
        {"name": "yearly", "kind": "close", "inputs": ["gross"], "params": {"zone": "UTC", "period": "year"}},
    ]);
    let (status, refusal) = add(&gross, 0);
    assert!(status == 400 && refusal.to_string().contains("would store every amount"), "{status} {refusal}");
    let lines = json!([{"name": "demand", "of": "all", "price": 1, "highest": 1}]);
    let params = json!({"zone": "UTC", "period": "day", "lines": lines});
    assert_eq!(add(&json!([{"name": "demand", "kind": "invoice", "inputs": ["all"], "params": params}]), 0).0, 200);
    assert_eq!(add(&gross, start_ms + 99_000_000).0, 200);
    assert_eq!(node.values("gross")["gross"], 1.25 * 20.0 * steps as f64);
}
