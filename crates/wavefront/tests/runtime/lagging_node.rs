//! A node that has missed a change of the graph calls nothing invalid that the new graph allows.

use crate::common::{Cluster, WAVEFRONT, eventually, run};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::thread;
use std::time::Duration;
use tonic::transport::Endpoint;
use wavefront_proto::wavefront_client::WavefrontClient;
use wavefront_proto::{ERROR_KEY, ResolveRequest};

/// Each edition adds a source.
fn change(edition: usize) -> String {
    let sources: Vec<Value> = (0..=edition).map(|number| json!({"name": format!("in/{number}")})).collect();
    json!({"graph": {"sources": sources, "reactors": []}}).to_string()
}

/// As a client that does not move to another node.
fn resolve(http: &str, count: usize) {
    run(async {
        let mut node = WavefrontClient::new(Endpoint::new(format!("http://{http}")).unwrap().connect_lazy());
        loop {
            match node.resolve(ResolveRequest { patterns: vec!["in/*".into()], with_survey: false }).await {
                Ok(found) => return assert!(found.get_ref().signals.len() >= count),
                Err(status) => assert_eq!(status.metadata().get(ERROR_KEY).unwrap(), "UNAVAILABLE"),
            }
        }
    });
}

fn assert_serves_the_new_graph(settings: &[&str]) {
    let first: Value = serde_json::from_str(&change(0)).unwrap();
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&first["graph"]), settings);
    for edition in [1, 3] {
        eventually("all nodes", || (cluster.node(0).get("/v1/status")["can_lose"] == 1).then_some(()));
        let leader = cluster.leader();
        let (lagging, source) = (cluster.node((leader + 1) % 3), format!("in/{edition}"));
        let pid = Pid::from_raw(cluster.nodes()[(leader + 1) % 3].pid as i32).unwrap();
        let wave = lagging.get("/v1/read?signals=*")["wave"].take();
        kill_process(pid, Signal::STOP).unwrap();
        assert_eq!(cluster.node(leader).call("POST", "/v1/graph", &change(edition)).0, 200);
        thread::scope(|scope| {
            scope.spawn(|| assert_eq!(lagging.call("POST", "/v1/graph", &change(edition + 1)).0, 200));
            scope.spawn(|| lagging.write(edition.div_ceil(2) as u64, &source, 1));
            scope.spawn(|| lagging.values(&source));
            scope.spawn(|| lagging.subscribe(&format!("signals={source}")).frame());
            scope.spawn(|| lagging.subscribe(&format!("signals={source}&after={wave}&empty=true")).frame());
            scope.spawn(|| lagging.get(&format!("/v1/explain?signal={source}")));
            scope.spawn(|| resolve(&lagging.0, edition + 1));
            // So that the requests are waiting when the node wakes.
            thread::sleep(Duration::from_millis(100));
            kill_process(pid, Signal::CONT).unwrap();
        });
        assert_eq!(lagging.call("GET", "/v1/read?signals=in/9", "").0, 400);
    }
}

#[test]
fn requests_for_the_new_graph_succeed_on_a_node_that_missed_it() {
    assert_serves_the_new_graph(&[]);
}

#[test]
fn so_they_do_with_ingest_shards() {
    assert_serves_the_new_graph(&["ingest_shards=2"]);
}

#[test]
fn a_node_without_a_majority_shows_no_graph() {
    let mut cluster = Cluster::start(3);
    [1, 2].into_iter().for_each(|index| cluster.kill(index));
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let answer = agent.get(format!("http://{}/v1/graph", cluster.node(0).0)).call();
    assert!(matches!(answer, Err(ureq::Error::StatusCode(503))), "{answer:?}");
}
