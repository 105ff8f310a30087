//! Nodes are lost under load: no update is lost or doubled, and no frame is wrong or missed. The simulator also checks
//! the time limits.

use crate::common::load::Clients;
use crate::common::{Cluster, WAVEFRONT, diamond, eventually};
use serde_json::Value;

#[test]
fn every_node_is_restarted_in_turn() {
    let mut cluster = Cluster::start(5);
    let clients = Clients::start(&cluster);
    for node in 0..cluster.nodes().len() {
        clients.see_writes();
        cluster.kill(node);
        clients.see_writes();
        cluster.restart(node).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    clients.finish(&cluster);
}

#[test]
fn a_destroyed_minority_never_comes_back_and_the_rest_carry_on() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 11, Some(&diamond()), &["evict_after_s=8"]);
    let clients = Clients::start(&cluster);
    clients.see_writes();

    // The keepers, the leader among them, hold the only whole copies of the log.
    let (keepers, rest): (Vec<_>, Vec<_>) = eventually("five keepers", || {
        let status = cluster.node(0).get("/v1/status");
        let is_keeper = |&node: &usize| {
            members(&status).iter().any(|it| it["name"] == cluster.nodes()[node].name && it["keeper"] == true)
        };
        Some((0..cluster.nodes().len()).partition(is_keeper)).filter(|(keepers, _): &(Vec<_>, _)| keepers.len() == 5)
    });
    for node in keepers {
        cluster.kill(node);
        std::fs::remove_dir_all(&cluster.nodes()[node].dir).unwrap();
    }
    clients.see_writes();

    eventually("the six that are left to be a cluster that can lose two more", || {
        let status = cluster.node(rest[0]).get("/v1/status");
        (members(&status).len() == 6 && status["can_lose"] == 2 && status["cells_without_twin"] == 0).then_some(())
    });
    clients.finish(&cluster);
}

fn members(status: &Value) -> &[Value] {
    status["nodes"].as_array().unwrap()
}
