//! What the status says of a cluster that is not well, on real processes.

mod common;

use common::shell::Shell;
use common::{Cluster, Http, WAVEFRONT, diamond, eventually};
use serde_json::{Value, json};

fn when(node: &Http, health: &str) -> Value {
    eventually(health, || Some(node.get("/v1/status")).filter(|status| status["health"] == health))
}

fn probe(node: &Http) -> u16 {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build());
    agent.get(format!("http://{}/readyz", node.0)).call().unwrap().status().as_u16()
}

#[test]
fn no_node_is_ready_while_waves_are_saved_and_outputs_stall() {
    let slow = json!({"name": "slow", "kind": "digest", "inputs": ["in"], "params": {"rounds": u32::MAX}});
    let graph = json!({"sources": [{"name": "in"}], "reactors": [slow]});
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &["reactor_timeout_ms=600000", "runners=1"]);
    let follower = cluster.node((cluster.leader() + 1) % 3);
    when(&follower, "healthy");
    let wave = follower.write(1, "in", 1);

    let status = when(&follower, "stalled");
    assert_eq!((probe(&follower), &status["ready"]), (503, &json!(false)));
    Shell::of(&cluster).fails("status", "");
    assert!(status["output_wave"].as_u64() < Some(wave) && status["saved_wave"].as_u64() > Some(wave), "{status}");
    assert!(status["output_age_ms"].as_u64() >= Some(2000), "{status}");

    assert!(when(&follower, "healthy")["output_wave"].as_u64() >= Some(wave));
}

#[test]
fn evicted_nodes_stay_in_sight_until_they_return_or_are_dismissed() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 5, Some(&diamond()), &["evict_after_s=2"]);
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    let evicted = |names: &[&str]| {
        eventually("evictions", || {
            let status = node.get("/v1/status");
            let mut listed: Vec<_> = status["evicted"].as_array()?.iter().map(|it| it["name"].as_str()).collect();
            listed.sort_unstable();
            (status["ready"] == true && listed.into_iter().flatten().eq(names.iter().copied())).then_some(())
        });
    };
    [3, 4].into_iter().for_each(|index| cluster.kill(index));
    evicted(&["n3", "n4"]);
    (0..3).for_each(|index| cluster.kill(index));
    (0..3).for_each(|index| cluster.restart(index).unwrap());
    evicted(&["n3", "n4"]);
    assert_eq!(node.get("/v1/status")["health"], "degraded");
    eventually("the count", || shell.ok("status").contains("3 of 5 nodes are up").then_some(()));

    shell.fails("dismiss n1", "is a member");
    shell.fails("dismiss n9", "no evicted node");
    assert_eq!(shell.ok("dismiss n3"), "dismissed n3\n");
    evicted(&["n4"]);
    cluster.restart(4).unwrap();
    evicted(&[]);
    when(&node, "healthy");
}
