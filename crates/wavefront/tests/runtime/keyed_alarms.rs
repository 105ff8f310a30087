//! Why a key of an alarm is on.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use serde_json::json;
use std::process::{Command, Stdio};
use wavefront::local::ClusterFile;

#[test]
fn a_keys_limits_and_crossing_outlast_an_edit_and_a_backup() {
    let limits = json!({"on_above": 10, "off_below": 5, "on_delay_ms": 300});
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 9}},
        "sources": [{"name": "load", "per": "meter"}],
        "reactors": [{"name": "high", "kind": "threshold", "per": "meter", "inputs": ["load"], "params": limits}]
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    shell.ok("write load 12 --key 7");
    shell.ok("write load 13 --key 7");
    shell.ok("write load 1 --key 8");
    eventually("the alarm", || (node.values("high")["high"]["keys"]["7"] == true).then_some(()));
    shell.ok("edit --retune high on_above 11");
    shell.ok("export all.wfa");
    let mut offline = Command::new(WAVEFRONT);
    offline.args(["explain", "high", "--key", "7", "--archive"]).arg(shell.0.join("all.wfa"));
    for told in [shell.ok("explain high --key 7"), String::from_utf8(offline.output().unwrap().stdout).unwrap()] {
        let facts = ["on_above 10", "on_delay_ms 300", "load crossed the limit with 12"];
        assert!(facts.iter().all(|fact| told.contains(fact)), "{told}");
    }
    let alarm = |node: &Http, key| node.get(&format!("/v1/explain?signal=high&key={key}"))["alarm"].take();
    let (on, off) = (alarm(&node, 7), alarm(&node, 8));
    assert_eq!((&on["params"], &on["present_params"]["on_above"]), (&limits, &json!(11)));
    assert_eq!(on["crossed"]["why"]["signals"][1]["key"], 7);
    assert!(off["rose"].is_null() && off["crossed"].is_null(), "{off}");

    shell.ok("backup backup.wfa");
    let dir = tempfile::tempdir().unwrap();
    let mut up = Shell(dir.path().into()).command("up --nodes 1");
    let _up = Running::start(up.arg("--restore").arg(shell.0.join("backup.wfa")).stdout(Stdio::null()));
    let restored = Http(eventually("the cluster", || ClusterFile::load(dir.path()).ok()).nodes.remove(0).http);
    let kept = alarm(&restored, 7);
    assert_eq!([&kept["params"], &kept["rose"], &kept["crossed"]["value"]], [&limits, &on["rose"], &json!(12)]);
}
