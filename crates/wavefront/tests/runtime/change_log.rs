//! The log of a graph's changes, and taking one back.

use crate::backup::restore;
use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use serde_json::{Value, json};

fn cluster(nodes: usize) -> Cluster {
    let graph = json!({
        "keys": {"meter": {"expected": 100, "retain_days": 9}},
        "sources": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "wh", "merge": "sum"}, {"name": "p", "per": "meter"}],
        "reactors": [
            {"name": "load", "kind": "sum", "inputs": ["a", "b"]},
            {"name": "alarm", "kind": "threshold", "inputs": ["load"], "params": {"on_above": 9, "off_below": 5}},
            {"name": "scaled", "kind": "linear", "inputs": ["wh"], "params": {"weights": [2]}},
            {"name": "kw", "kind": "formula", "per": "meter", "inputs": ["p"], "params": {"names": ["p"], "value": "p / 1000"}}]
    });
    Cluster::of(WAVEFRONT.into(), nodes, Some(&graph), &[])
}

fn log(node: &Http) -> Vec<Value> {
    eventually("the log", || node.call("GET", "/v1/graph/log", "").1["changes"].as_array().cloned())
}

fn edit(node: &Http, request: &Value) -> Value {
    let (status, answer) = node.call("POST", "/v1/graph", &request.to_string());
    assert_eq!(status, 200, "{answer}");
    answer
}

fn retune(name: &str, params: &Value) -> Value {
    json!({"retune": [{"name": name, "params": params}]})
}

#[test]
fn each_change_has_one_entry_which_outlives_its_leader_and_a_restore() {
    let mut cluster = cluster(3);
    let node = cluster.node(0);
    assert_eq!(log(&node), [] as [Value; 0]);
    let limit = retune("alarm", &json!({"on_above": 20}));
    edit(&node, &json!({"edit": limit, "dry_run": true}));
    let answer = edit(&node, &json!({"edit": limit}));
    edit(&cluster.node(1), &json!({"edit": limit}));
    assert_eq!(node.call("POST", "/v1/graph", &json!({"edit": {"remove": ["a"]}}).to_string()).0, 400);
    let time_ms = &node.get(&format!("/v1/read?signals=a&wave={}", answer["wave"]))["time_ms"];
    let first = json!({
        "id": answer["id"], "base": answer["base"], "wave": answer["wave"], "time_ms": time_ms,
        "holder": null, "from_ms": null, "edit": limit, "undo": retune("alarm", &json!({"on_above": 9})),
    });
    assert_eq!(log(&cluster.node(2)), std::slice::from_ref(&first));

    let sources = Vec::from_iter((0..3000).map(|n| json!({"name": format!("spare/{n}")})));
    let large = edit(&node, &json!({"edit": {"sources": sources}}));
    let entries = log(&node);
    assert_eq!(
        (&entries[0]["id"], &entries[0]["edit"], &entries[0]["undo"]),
        (&large["id"], &Value::Null, &Value::Null)
    );
    assert_eq!(entries[1..], [first]);
    let shell = Shell::of(&cluster);
    shell.fails(&format!("graph revert {}", large["id"]), "too large to keep");
    assert_eq!(serde_json::from_str::<Value>(&shell.ok("graph log --json")).unwrap(), json!({"changes": entries}));
    assert!(shell.ok("graph log").ends_with(&format!("\n    {limit}\n")));

    let folder = tempfile::tempdir().unwrap();
    let backup = folder.path().join("backup");
    shell.ok(&format!("backup {}", backup.display()));
    let leader = cluster.leader();
    cluster.kill(leader);
    assert_eq!(log(&cluster.node((leader + 1) % 3)), entries);

    let restored = restore(&backup, 1);
    assert_eq!(log(&restored.nodes[0]), entries);
    let next = edit(&restored.nodes[0], &json!({"edit": entries[1]["undo"]}));
    assert_eq!((&next["base"], &log(&restored.nodes[0])[1..]), (&large["id"], &entries[..]));
}

#[test]
fn a_revert_takes_back_only_its_own_change_and_only_while_that_stands() {
    let cluster = cluster(1);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    let change = |flags: &str| (shell.ok(&format!("edit {flags}")), log(&node)[0]["id"].clone()).1;
    node.try_write(1, json!([{"source": "a", "value": 7}, {"source": "b", "value": 4}, {"source": "c", "value": 1}]));
    let (silenced, moved) =
        (change("--retune alarm on_above 50 --retune alarm off_below 40"), change("--disconnect a load"));
    let added = change("--connect c load");
    assert_eq!(node.values("load,alarm"), json!({"load": 5, "alarm": false}));

    assert_eq!(shell.ok(&format!("graph revert {moved} --dry-run")), "rewire 1: load\nfrom the edit's wave: load\n");
    assert_eq!(log(&node)[0]["id"], added);
    shell.ok(&format!("graph revert {moved}"));
    shell.fails(&format!("graph revert {moved}"), "no longer in force");
    let later = change("--retune alarm on_above 60");
    shell.fails(&format!("graph revert {silenced}"), "retune 1: alarm");
    shell.ok(&format!("graph revert {later}"));
    shell.ok(&format!("graph revert {silenced}"));
    assert_eq!(node.values("load,alarm"), json!({"load": 12, "alarm": true}));
    assert_eq!(log(&node).len(), 7);

    let counted = change("--reactor seen total a");
    shell.fails(&format!("graph revert {counted}"), "--drop-state");
    shell.ok(&format!("graph revert {counted} --drop-state seen"));
    shell.fails("graph revert 12", "the log has no change 12");

    node.try_write(2, json!([{"source": "p", "key": 3, "value": 4000}]));
    let broken = change("--retune kw value p/0");
    assert!(shell.ok("read kw --keys 3").contains("no finite result"));
    shell.ok(&format!("graph revert {broken}"));
    assert!(shell.ok("read kw --keys 3").contains("4.0"));
}

#[test]
fn a_dated_change_is_taken_back_only_with_a_date_and_then_for_late_readings_too() {
    let cluster = cluster(1);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    let from_ms = node.get("/v1/read?signals=a")["time_ms"].as_u64().unwrap() / 1000 * 1000 - 3_600_000;
    let reading =
        |seq, after_ms: u64| node.try_write(seq, json!([{"source": "wh", "value": 10, "at_ms": from_ms + after_ms}]));
    reading(1, 60_000);
    let id =
        edit(&node, &json!({"edit": retune("scaled", &json!({"weights": [3]})), "from_ms": from_ms}))["id"].clone();
    assert_eq!((node.values("scaled"), &log(&node)[0]["from_ms"]), (json!({"scaled": 30}), &json!(from_ms)));
    let date = jiff::Timestamp::from_millisecond(from_ms as i64).unwrap();
    shell.fails(&format!("graph revert {id}"), &format!("--from {date} takes all of it back"));
    shell.ok(&format!("graph revert {id} --from {date}"));
    reading(2, 120_000);
    assert_eq!(node.values("scaled"), json!({"scaled": 40}));
}

#[test]
fn a_revert_leaves_other_params_and_gives_each_time_its_own_price_back() {
    let tariff = |price: u64| json!({"name": "flat", "kind": "tariff", "params": {"zone": "UTC", "price": price}});
    let bill = json!({"name": "bill", "kind": "bill", "inputs": ["price", "kwh"]});
    let price = |inputs: &[&str]| json!({"name": "price", "kind": "sum", "inputs": inputs});
    let graph = json!({"sources": [{"name": "kwh"}], "reactors": [tariff(30), price(&["flat"]), bill]});
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    let now_ms = node.get("/v1/read?signals=kwh")["time_ms"].as_u64().unwrap();
    let ago = |hours: u64| now_ms - hours * 3_600_000;
    let dated = |change: Value, hours| edit(&node, &json!({"edit": change, "from_ms": ago(hours)}))["id"].clone();
    node.try_write(1, json!([8, 4].map(|hours| json!({"source": "kwh", "value": 1, "at_ms": ago(hours)}))));
    dated(retune("flat", &json!({"price": 35})), 6);
    let slip = dated(json!({"reactors": [tariff(3)]}), 9);
    edit(&node, &json!({"edit": retune("flat", &json!({"zone": "Europe/Oslo"}))}));
    let levy = dated(json!({"sources": [{"name": "levy", "initial": 100}], "reactors": [price(&["flat", "levy"])]}), 5);
    assert_eq!(node.values("bill"), json!({"bill": 106}));

    shell.fails(&format!("graph revert {levy} --from {}", ago(5)), "--drop-state");
    assert_eq!(node.values("bill"), json!({"bill": 106}));
    shell.ok(&format!("graph revert {levy} --from {} --drop-state levy", ago(5)));
    assert_eq!((node.values("bill"), &log(&node)[0]["edit"]), (json!({"bill": 6}), &json!({"remove": ["levy"]})));

    let revert = json!({"revert": slip, "from_ms": ago(9), "base": log(&node)[0]["id"]});
    let [first, repeat] = [(); 2].map(|()| edit(&node, &revert));
    assert_eq!((&first["id"], &first["wave"], log(&node).len()), (&repeat["id"], &repeat["wave"], 7));
    assert_eq!(node.values("bill"), json!({"bill": 65}));
    assert!(node.get("/v1/graph").to_string().contains("Europe/Oslo"));
}
