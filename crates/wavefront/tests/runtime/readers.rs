//! Which graph a sink's patterns are judged by, and snapshots that come in parts.

use crate::common::{Cluster, Http, WAVEFRONT};
use serde_json::{Value, json};

fn edit(node: &Http, edit: Value) {
    assert_eq!(node.call("POST", "/v1/graph", &json!({"edit": edit, "drop_state": ["*"]}).to_string()).0, 200);
}

#[track_caller]
fn assert_refused(node: &Http, query: &str, pattern: &str) {
    let (status, body) = node.call("GET", &format!("/v1/subscribe?{query}"), "");
    assert!(status == 400 && body["message"].as_str().unwrap().contains(pattern), "{body}");
}

#[test]
fn a_sink_that_resumes_gets_the_last_frames_of_signals_that_are_gone() {
    let cluster = Cluster::start(1);
    let node = cluster.node(0);
    let wave = node.write(1, "ratio", 0.5);
    assert_eq!(node.call("POST", "/v1/sinks/bills/commit", &json!({"wave": wave}).to_string()).0, 200);
    node.write(2, "ratio", 0.75);
    edit(&node, json!({"remove": ["ratio"]}));
    for start in ["sink=bills".into(), format!("after={wave}")] {
        let mut sink = node.subscribe(&format!("signals=ratio&{start}"));
        assert_eq!(sink.frame()["values"], json!({"ratio": 0.75}));
        assert_eq!(sink.frame()["removed"], json!(["ratio"]));
        assert_refused(&node, &format!("signals=ration&{start}"), "ration");
    }
}

#[test]
fn each_pattern_of_a_new_named_sink_must_match_also_after_an_edit() {
    let cluster = Cluster::start(1);
    let node = cluster.node(0);
    edit(&node, json!({"remove": ["ratio"]}));
    assert_refused(&node, "signals=total,*/alarms&sink=new", "*/alarms");
    assert_refused(&node, "signals=total,ratio&sink=new", "ratio");
}

#[test]
fn a_snapshot_in_parts_is_of_one_wave_though_keys_change_and_a_node_dies() {
    const KEYS: u64 = 12_000;
    let reactor = |name| json!({"name": name, "kind": "total_by_key", "inputs": ["m"]});
    let graph = json!({"sources": [{"name": "m", "merge": "sum"}], "reactors": (["a", "b", "c"].map(reactor))});
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    let node = cluster.node(0);
    let write = |seq, keys: std::ops::Range<u64>| {
        let updates = keys.map(|key| json!({"source": "m", "key": key, "value": 1})).collect();
        assert_eq!(node.try_write(seq, updates).0, 200);
    };
    write(1, 0..KEYS);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (2..200).for_each(|seq| write(seq, seq..seq + 1)));
        for round in 0.. {
            let values = node.values("*");
            let keys = values["a"]["keys"].as_object().unwrap();
            let sum: u64 = keys.values().map(|value| value.as_u64().unwrap()).sum();
            assert!(keys.len() as u64 == KEYS && values["m"] == sum, "{sum} for {}", values["m"]);
            assert!(values["a"] == values["b"] && values["a"] == values["c"]);
            match round {
                0 => cluster.kill(1),
                _ if writer.is_finished() => break,
                _ => {}
            }
        }
    });
}
