//! What the status says of a cluster that is not well, on real processes.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, diamond, eventually};
use serde_json::{Value, json};
use std::process::Command;
use wavefront_core::NodeId;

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
fn no_node_is_ready_while_only_sources_are_on_time() {
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 40, "parts": 1}},
        "sources": [{"name": "load", "per": "meter"}, {"name": "limit"}],
        "reactors": [{"name": "slow", "kind": "digest", "per": "meter", "inputs": ["load", "limit"], "params": {"rounds": u32::MAX}}],
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &["reactor_timeout_ms=600000", "runners=1"]);
    let node = cluster.node(0);
    when(&node, "healthy");
    assert_eq!(node.try_write(1, json!([{"source": "load", "key": 7, "value": 1}])).0, 200);
    when(&node, "stalled");
    assert_eq!(probe(&node), 503);
}

#[test]
fn a_node_is_ready_and_degraded_while_other_outputs_flow_beside_slow_work() {
    let slow = json!({"name": "slow", "kind": "digest", "inputs": ["in"], "params": {"rounds": u32::MAX}});
    let other = json!({"name": "other", "kind": "digest", "inputs": ["idle"], "params": {"rounds": u32::MAX}});
    let graph = json!({"sources": [{"name": "in"}, {"name": "idle"}], "reactors": [slow, other]});
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &["reactor_timeout_ms=600000", "runners=1"]);
    let follower = cluster.node((cluster.leader() + 1) % 3);
    when(&follower, "healthy");
    follower.write(1, "in", 1);

    let is_late = |status: &Value| status["output_age_ms"].as_u64() >= Some(2000) && status["health"] == "degraded";
    let status = eventually("late outputs", || Some(follower.get("/v1/status")).filter(is_late));
    assert_eq!((probe(&follower), &status["ready"]), (200, &json!(true)), "{status}");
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
    // Two may elect a leader while the third has promised a later term, which then takes one more election.
    cluster.wait_until_ready().unwrap();
    evicted(&["n3", "n4"]);
    assert_eq!(node.get("/v1/status")["health"], "degraded");
    assert!(shell.ok("status").contains("3 of 5 nodes are up"));

    shell.fails("dismiss n1", "is a member");
    shell.fails("dismiss n9", "no evicted node");
    assert_eq!(shell.ok("dismiss n3"), "dismissed n3\n");
    evicted(&["n4"]);
    cluster.restart(4).unwrap();
    evicted(&[]);
    when(&node, "healthy");
}

#[test]
fn a_drained_node_can_be_destroyed_as_soon_as_any_node_has_answered() {
    let mut cluster = Cluster::start(3);
    let (shell, last) = (Shell::of(&cluster), cluster.node(0));
    last.write(1, "in/a", 7);
    shell.ok("drain n2");
    cluster.kill(2);
    let request = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    when(&cluster.node(1), "healthy");
    request.post(format!("http://{}/v1/drain", cluster.node(1).0)).send(r#"{"node": "n1"}"#).unwrap();
    cluster.kill(1);
    assert_eq!(last.get("/v1/status")["nodes"].as_array().unwrap().len(), 1);
    cluster.restart(0).unwrap();
    last.write(2, "in/a", 1);
    assert_eq!(last.values("total")["total"], 8);
}

#[test]
fn a_node_is_told_from_its_dead_namesake() {
    let mut cluster = Cluster::start(5);
    let (shell, mut words) = (Shell::of(&cluster), cluster.nodes()[4].command.clone());
    let mut replace = |flag: &str, value: &str| {
        let place = words.iter().position(|word| word == flag).unwrap() + 1;
        std::mem::replace(&mut words[place], value.into())
    };
    // The dead one is to come first in the list.
    let dead = NodeId::of(&replace("--listen", ""));
    let addresses = std::iter::repeat_with(crate::common::free_addresses).take(100);
    let [listen, http] = addresses.max_by_key(|[listen, _]| NodeId::of(listen) > dead).unwrap();
    let dir = cluster.dir.path().join("new");
    for (flag, value) in [("--listen", &*listen), ("--http", &http), ("--dir", dir.to_str().unwrap())] {
        replace(flag, value);
    }
    cluster.kill(4);
    for node in 0..4 {
        eventually("its death", || (cluster.node(node).get("/v1/status")["nodes"][4]["up"] == false).then_some(()));
    }
    let (_running, heir) = (Running::start(Command::new(WAVEFRONT).args(&words[1..])), Http(http));
    heir.get("/healthz");
    eventually("its readiness", || (probe(&heir) == 200).then_some(()));

    shell.ok("drain n4");
    let again = json!({"node": "n4", "id": dead.to_hex()}).to_string();
    assert_eq!(cluster.node(0).call("POST", "/v1/drain", &again).0, 200);
    assert_eq!(when(&heir, "healthy")["nodes"][4]["http"], heir.0);
}
