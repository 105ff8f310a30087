//! Large state and keyed outputs, on a running cluster.

use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT, eventually, run, write_graph};
use serde_json::{Value, json};
use wavefront::Keyed;
use wavefront::client::{Batch, Client};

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

fn with_totals(inputs: Value) -> Value {
    let mut graph = graph();
    graph["reactors"].as_array_mut().unwrap().push(json!({"name": "used", "kind": "total_by_key", "inputs": inputs}));
    graph
}

#[test]
fn a_client_reads_and_follows_single_keys_in_the_present_and_the_past() {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&with_totals(json!(["meters"]))), &[]);
    let node = cluster.node(1);
    let write = |seq, updates| node.try_write(seq, updates).1["wave"].as_u64().unwrap();
    let first = write(1, updates(0..3000, 5));
    let (mut all, mut some) = (node.subscribe("signals=used"), node.subscribe("signals=used,limit&keys=9,7"));
    assert_eq!(all.frame()["values"]["used"]["keys"].as_object().unwrap().len(), 3000);
    assert_eq!(some.frame()["values"], json!({"limit": 0, "used": {"keys": {"7": 5, "9": 5}}}));

    write(2, updates([8].into_iter(), 1));
    write(3, updates([7, 8].into_iter(), 2));
    assert_eq!(all.frame()["values"], json!({"used": {"changed": {"8": 6}}}));
    assert_eq!(all.frame()["values"], json!({"used": {"changed": {"7": 7, "8": 8}}}));
    for mut sink in [some, cluster.node(2).subscribe(&format!("signals=used&keys=7&after={first}"))] {
        assert_eq!(sink.frame()["values"], json!({"used": {"changed": {"7": 7}}}));
    }
    assert_eq!(node.values("used&keys=8,4000"), json!({"used": {"keys": {"8": 8}}}));
    assert_eq!(node.values(&format!("used&keys=8&wave={first}")), json!({"used": {"keys": {"8": 5}}}));
    assert!(Shell::of(&cluster).ok("read used --keys 7").contains(r#"{"keys":{"7":7}}"#));
    let too_many: Vec<_> = (0..1001).map(|key| key.to_string()).collect();
    for keys in ["seven".into(), too_many.join(",")] {
        assert_eq!(node.call("GET", &format!("/v1/read?signals=used&keys={keys}"), "").0, 400);
    }

    run(async {
        let client = Client::connect([&cluster.nodes()[0].http]).await.unwrap().with_keys([7, 5000]);
        let mut sink = client.sink(["used"]);
        let mut next = async || sink.next().await.unwrap().get::<Keyed<i64>>("used").unwrap().unwrap();
        let mut used = next().await;
        let meters = client.source("meters").await.unwrap();
        let mut batch = Batch::new();
        [8, 5000].into_iter().for_each(|key| batch.push(&meters, key, 1));
        client.writer().write(batch).await.unwrap();
        used.apply(next().await);
        assert_eq!(Vec::from_iter(used.iter()), [(7, Some(Ok(7))), (5000, Some(Ok(1)))]);
        assert_eq!(client.read(["used"]).await.unwrap().get::<Keyed<i64>>("used").unwrap().unwrap(), used);
    });
}

#[test]
fn keys_outlast_a_change_of_the_graph_unless_their_reactor_starts_afresh() {
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&with_totals(json!(["meters"]))), &[]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    let apply = |graph: Value, flags: &str| {
        shell.ok(&format!("apply {}{flags}", write_graph(cluster.dir.path(), &graph).display()));
    };
    node.try_write(1, updates(0..3000, 5));
    let mut sink = node.subscribe("signals=used&keys=7");
    assert_eq!(sink.frame()["values"]["used"], json!({"keys": {"7": 5}}));
    apply(with_totals(json!(["meters", "limit"])), "");
    node.try_write(2, updates(7..9, 1));
    assert_eq!(sink.frame()["values"]["used"], json!({"changed": {"7": 6}}));

    let mut floats = with_totals(json!(["ratio"]));
    floats["sources"].as_array_mut().unwrap().push(json!({"name": "ratio", "type": "float"}));
    apply(floats, " --drop-state used");
    assert_eq!(sink.frame()["values"]["used"], json!({"keys": {}}));
}
