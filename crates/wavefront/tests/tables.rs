//! Large state and keyed outputs, on a running cluster.

mod common;

use common::shell::Shell;
use common::{Cluster, WAVEFRONT, eventually};
use serde_json::{Value, json};

fn graph() -> Value {
    json!({
        "sources": [{"name": "meters", "merge": "sum_by_key"}, {"name": "limit"}],
        "reactors": [{"name": "load", "kind": "sum", "inputs": ["meters"]}],
    })
}

fn updates(keys: impl Iterator<Item = u64>, value: i64) -> Value {
    keys.map(|key| json!({"source": "meters", "key": key, "value": value})).collect()
}

#[test]
fn the_status_and_the_metrics_name_the_largest_states() {
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph()), &["history_s=4"]);
    let node = cluster.node(0);
    assert_eq!(node.try_write(1, updates((0..5000).map(|number| number * number), 1)).0, 200);
    let is_saved = |status: &Value| status["usage"]["state_bytes"].as_u64() > Some(10_000);
    let status = eventually("a checkpoint", || Some(node.get("/v1/status")).filter(is_saved));
    let (signal, bytes) = (&status["largest_states"][0]["signal"], &status["largest_states"][0]["bytes"]);
    assert!(signal == "meters" && (10_000..30_000).contains(&bytes.as_u64().unwrap()), "{status}");
    let metrics = String::from_utf8(node.download("/metrics")).unwrap();
    assert!(metrics.contains(&format!("wavefront_signal_state_bytes{{signal=\"meters\"}} {bytes}")), "{metrics}");
    assert!(Shell::of(&cluster).ok("status").contains("most in meters"));
}
