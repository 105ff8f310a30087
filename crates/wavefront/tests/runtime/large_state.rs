//! States that are too large for the log, or for the machine.

use crate::common::{Cluster, PATIENCE, WAVEFRONT, diamond, eventually, run};
use serde_json::{Value, json};
use wavefront::client::{Batch, Client, Options};

/// Each takes 16 bytes, since neither keys nor values are small.
const KEYS: u64 = 3_600_000;
const SOURCES: u64 = 12;

#[test]
fn a_graph_with_more_state_than_a_block_holds_is_split_and_edited() {
    let each = |entry: fn(u64) -> Value| (0..SOURCES).map(entry).collect::<Value>();
    let graph = json!({
        "sources": each(|n| json!({"name": format!("in/{n}"), "merge": "sum_by_key"})),
        "reactors": each(|n| json!({"name": format!("out/{n}"), "kind": "sum", "inputs": [format!("in/{n}")]})),
    });
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &["cell_state_bytes=7000000"]);
    let cells = |cluster: &Cluster| cluster.node(0).get("/v1/status")["cells"].as_u64().unwrap();
    let cells_at_first = cells(&cluster);
    let key = |number: u64| number.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    // They cancel in pairs.
    let value = |number: u64| (key(number / 2) >> 2) as i64 * if number.is_multiple_of(2) { 1 } else { -1 };
    run(async {
        let options = Options { call_timeout: PATIENCE, ..Options::default() };
        let client = Client::connect_with([&cluster.nodes()[0].http], options).await.unwrap();
        let mut writer = client.writer();
        for first in (0..KEYS).step_by(20_000) {
            let source = client.source::<i64>(&format!("in/{}", first / 20_000 % SOURCES)).await.unwrap();
            let mut batch = Batch::new();
            (first..first + 20_000).for_each(|number| batch.push(&source, key(number), value(number)));
            writer.write(batch).await.unwrap();
        }
    });
    eventually("a cell to be split", || (cells(&cluster) > cells_at_first).then_some(()));

    let edit = json!({"edit": {"reactors": [{"name": "both", "kind": "sum", "inputs": ["in/0", "in/7"]}]}});
    let post = |_| cluster.node(1).call("POST", "/v1/graph", &edit.to_string());
    let (status, body) = (0..5).map(post).find(|(status, _)| *status < 500).unwrap();
    assert_eq!(status, 200, "{body}");
    (0..3).for_each(|index| cluster.kill(index));
    (0..3).for_each(|index| cluster.restart(index).unwrap());

    // Only a source that still has a key's old value takes that back.
    let (zero, seven) = (0, 7 * 20_000);
    let updates = json!([{"source": "in/0", "key": key(zero), "value": value(zero) + 1},
                         {"source": "in/7", "key": key(seven), "value": value(seven) + 20}]);
    eventually("a write", || (cluster.node(2).try_write(1, updates.clone()).0 == 200).then_some(()));
    assert_eq!(cluster.node(2).values("both,out/0,out/7"), json!({"both": 21, "out/0": 1, "out/7": 20}));
}

#[test]
fn nodes_without_memory_say_so_and_refuse_writes_but_serve_reads() {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&diamond()), &["memory_bytes=1000000"]);
    let node = cluster.node(0);
    let problems = || node.get("/v1/status")["problems"].to_string();
    eventually("the status to say so", || problems().contains("Out of memory: n0, n1, n2").then_some(()));
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build());
    let batch = json!({"writer": "w", "seq": 1, "updates": [{"source": "in/a", "value": 1}]});
    let mut answer = agent.post(format!("http://{}/v1/write", node.0)).send(batch.to_string()).unwrap();
    assert_eq!(answer.status(), 429);
    assert!(answer.body_mut().read_to_string().unwrap().contains("out of memory"));
    assert_eq!(node.values("in/a"), json!({"in/a": 0}));
}
