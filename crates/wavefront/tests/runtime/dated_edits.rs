//! Edits with a date, on a running cluster.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use serde_json::{Value, json};
use std::process::Stdio;
use wavefront::local::ClusterFile;

const DAY_MS: u64 = 86_400_000;
/// The start of 2024 in UTC.
const START_MS: u64 = 1_704_067_200_000;
const CUSTOMERS: u64 = 300;

fn day(number: u64) -> u64 {
    START_MS + number * DAY_MS
}

/// Enough customers for several cells.
fn graph() -> Value {
    let all = |name: &str| Vec::from_iter((0..CUSTOMERS).map(|number| format!("{name}/{number}")));
    let mut reactors = vec![
        json!({"name": "fixed", "kind": "tariff", "params": {"zone": "UTC", "price": 10}}),
        json!({"name": "floating", "kind": "linear", "inputs": ["spot"], "params": {"weights": [2]}}),
        json!({"name": "revenue", "kind": "sum", "inputs": all("bill")}),
        json!({"name": "year", "kind": "close", "inputs": ["revenue"], "params": {"zone": "UTC", "period": "year"}}),
    ];
    for ((dial, used), bill) in all("dial").iter().zip(all("used")).zip(all("bill")) {
        reactors.push(json!({"name": used, "kind": "register", "inputs": [dial]}));
        reactors.push(json!({"name": bill, "kind": "bill", "inputs": ["fixed", "idle", used]}));
    }
    let sources = all("dial").into_iter().chain(["spot", "idle", "unused"].map(String::from));
    json!({"sources": Value::from_iter(sources.map(|name| json!({"name": name}))), "reactors": reactors})
}

fn write(node: &Http, seq: u64, updates: Value) -> u64 {
    eventually("the write", || node.try_write(seq, updates.clone()).1["wave"].as_u64())
}

/// Every dial rises by 100 a day, for 30 days.
fn billed_cluster() -> Cluster {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &[]);
    let reading =
        |number, at: u64| json!({"source": format!("dial/{number}"), "value": 50_000 + 100 * at, "at_ms": day(at)});
    let dials = (0..CUSTOMERS).flat_map(|number| (0..=30).map(move |at| reading(number, at)));
    write(&cluster.node(0), 1, dials.chain([json!({"source": "spot", "value": 1, "at_ms": day(0)})]).collect());
    cluster
}

fn bills(node: &Http) -> [Value; 3] {
    let values = eventually("a read", || Some(node.call("GET", "/v1/read?signals=*", "")).filter(|it| it.0 == 200));
    ["/bill~10", "/bill~1299", "/year/amount"].map(|path| values.1["values"].pointer(path).cloned().into())
}

/// Those two bills, and the year's statement with them.
fn with_the_year(first: u64, last: u64) -> [Value; 3] {
    [first, last, (CUSTOMERS - 2) * 30_000 + first + last].map(Value::from)
}

#[test]
fn dates_outlast_the_leader_a_restart_a_replay_and_a_restore() {
    let mut cluster = billed_cluster();
    let shell = Shell::of(&cluster);
    let plan = "edit --replace fixed floating bill/0 --from 2024-01-06 --time-zone UTC";
    assert!(shell.ok(plan).starts_with("rewire 1: bill/0\nfrom 2024-01-06T00:00:00Z: floating in bill/0\nin force"));
    assert!(shell.ok(plan).starts_with("no change\n"));
    assert_eq!(bills(&cluster.node(0)), with_the_year(5000 + 5000, 30_000));

    let leader = cluster.leader();
    let rewire = json!([{"name": "bill/299", "remove": ["used/299"]}, {"name": "bill/0", "add": ["used/299"]}]);
    let (request, node) =
        (json!({"edit": {"rewire": rewire}, "from_ms": day(20) + DAY_MS / 2}), cluster.node((leader + 1) % 3));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            eventually("the move", || (node.call("POST", "/v1/graph", &request.to_string()).0 == 200).then_some(()))
        });
        cluster.kill(leader);
    });
    assert_eq!(bills(&node), with_the_year(10_000 + 1900, 20_500));

    (0..3).filter(|&index| index != leader).for_each(|index| cluster.kill(index));
    (0..3).for_each(|index| cluster.restart(index).unwrap());
    let wave = write(&node, 2, json!([{"source": "spot", "value": 2, "at_ms": day(0)}]));
    assert_eq!(bills(&node), with_the_year(15_000 + 3800, 20_500));
    write(&node, 3, json!([{"source": "dial/299", "value": 49_900, "at_ms": day(0)}]));
    assert_eq!(node.get(&format!("/v1/read?signals=bill/299&wave={wave}"))["values"]["bill/299"], 20_500);
    shell.ok("replay");

    shell.ok("backup all.wfa");
    let dir = tempfile::tempdir().unwrap();
    let _up = Running::start(
        Shell(dir.path().into())
            .command("up --nodes 2")
            .arg("--restore")
            .arg(shell.0.join("all.wfa"))
            .stdout(Stdio::null()),
    );
    let restored = Http(eventually("the cluster", || ClusterFile::load(dir.path()).ok()).nodes.remove(0).http);
    write(&restored, 4, json!([{"source": "spot", "value": 1, "at_ms": day(0)}]));
    assert_eq!(bills(&restored), with_the_year(10_000 + 1900, 21_500));
}

#[test]
fn the_plan_and_the_answer_show_each_date() {
    let cluster = billed_cluster();
    let total = json!({"name": "sum", "kind": "total", "inputs": ["spot", "unused", "added"]});
    let edit = json!({"sources": [{"name": "added"}], "reactors": [total]});
    let send =
        |dry_run| cluster.node(1).call("POST", "/v1/graph", &json!({"edit": edit, "dry_run": dry_run}).to_string()).1;
    let planned = json!([
        {"signal": "sum", "inputs": ["spot", "unused"], "from_ms": null, "always_if_unused": true},
        {"signal": "sum", "inputs": ["added"], "from_ms": 0}]);
    assert_eq!(send(true)["plan"]["dates"], planned);
    let answer = send(false);
    let frame = cluster.node(2).get(&format!("/v1/read?signals=sum&wave={}", answer["wave"]));
    let settled = json!([
        {"signal": "sum", "inputs": ["unused", "added"], "from_ms": 0},
        {"signal": "sum", "inputs": ["spot"], "from_ms": frame["time_ms"]}]);
    assert_eq!(answer["plan"]["dates"], settled);
    let old = [("spot", 100), ("unused", 20), ("added", 3)]
        .map(|(name, value)| json!({"source": name, "value": value, "at_ms": day(1)}));
    write(&cluster.node(0), 2, old.into_iter().collect());
    assert_eq!(cluster.node(0).values("sum"), json!({"sum": 23}));
}

#[test]
fn an_edit_that_needs_updates_which_were_not_kept_changes_nothing() {
    let graph =
        json!({"sources": [{"name": "meter"}], "reactors": [{"name": "first", "kind": "total", "inputs": ["meter"]}]});
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    cluster.node(0).write(1, "meter", 5);
    let before = cluster.node(0).get("/v1/graph");
    Shell::of(&cluster).fails("edit --reactor second total meter --from always", "\"meter\" has forgotten");
    assert_eq!(cluster.node(1).get("/v1/graph"), before);
    cluster.node(0).write(2, "meter", 1);
    assert_eq!(cluster.node(2).values("*"), json!({"meter": 1, "first": 6}));
}
