//! A named sink that commits nothing while the disks fill.

use crate::common::{Cluster, WAVEFRONT, diamond, eventually};
use serde_json::{Value, json};

#[test]
fn a_named_sink_is_warned_before_it_loses_its_history_and_told_afterwards() {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&diamond()), &["history_disk_bytes=2000000"]);
    let node = cluster.node(0);
    let wave = node.write(1, "in/a", 1);
    assert_eq!(node.call("POST", "/v1/sinks/slow/commit", &json!({"wave": wave}).to_string()).0, 200);
    let updates: Value = (0..2000).map(|at| json!({"source": "in/a", "value": at << 20})).collect();
    let mut seq = 1;
    let mut write_until = |list: &str| {
        eventually(list, || {
            seq += u64::from(node.try_write(seq + 1, updates.clone()).0 == 200);
            Some(node.get("/v1/status")).filter(|status| status[list] == json!(["slow"]))
        })
    };
    assert!(write_until("sinks_at_risk")["history_wave"].as_u64().unwrap() <= wave);
    node.get(&format!("/v1/read?signals=total&wave={wave}"));

    let oldest = write_until("sinks_without_history")["history_wave"].as_u64().unwrap();
    assert!(oldest > wave);
    assert_eq!(node.call("GET", &format!("/v1/read?signals=total&wave={wave}"), "").0, 410);
    // Without writes the disks soon have room, and what is then offered is there.
    eventually("the oldest wave on offer", || {
        let oldest = node.get("/v1/status")["history_wave"].clone();
        let (code, answer) = node.call("GET", &format!("/v1/read?signals=total&wave={oldest}"), "");
        assert!(code == 200 || node.get("/v1/status")["history_wave"] != oldest, "{answer}");
        (code == 200).then_some(())
    });
}
