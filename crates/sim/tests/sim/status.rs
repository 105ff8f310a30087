//! What the nodes' statuses say, against what is so.

use wavefront_core::{Health, Status};
use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Watch};

fn statuses(scenario: &str, seed: u64, until: f64) -> Vec<Status> {
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    simulation.run(seed, Watch { until: Some(until), ..Watch::default() }).unwrap().statuses
}

fn of<'a>(statuses: &'a [Status], name: &str) -> &'a Status {
    statuses.iter().find(|status| status.name == name).unwrap()
}

#[test]
fn no_node_counts_on_an_emptied_one_before_it_has_its_vote_and_its_history() {
    let scenario = r#"
        nodes = 3
        seconds = 10
        traffic = { updates_per_s = 200, batch = 10 }
        fault = [{ at = 1, do = "wipe", nodes = "n2", for = 0.52 }]"#;
    let counts = |status: &Status| {
        let is_replica = status.nodes.iter().any(|node| node.name == "n2" && node.replica);
        assert_eq!(status.can_lose > 0, is_replica, "{status:?}");
        assert_eq!(status.health == Health::Healthy, is_replica, "{status:?}");
        is_replica
    };
    let mut moments = (153..300).map(|step| f64::from(step) / 100.0);
    let first = moments.find(|&until| statuses(scenario, 0, until).iter().any(counts)).expect("it comes back");
    // The others may hear of it a moment sooner.
    let statuses = statuses(scenario, 0, first + 0.02);
    assert!(statuses.iter().all(counts) && of(&statuses, "n2").missing_history.is_none(), "at {first}: {statuses:?}");
}

#[test]
fn a_new_leader_goes_on_counting_the_nodes_that_were_too_far_away_to_elect_it() {
    let scenario = r#"
        nodes = 70
        zones = 5
        graph = { shape = "chain", reactors = 3 }
        clients = { sinks = 0, visits_per_s = 0.0 }
        links = { zone_round_trips_ms = [[10, 30, 60, 100], [20, 50, 90], [40, 70], [30]] }
        fault = [{ at = 4, do = "destroy", nodes = "leader" }]"#;
    let statuses = statuses(scenario, 0, 4.7);
    assert!(statuses.iter().all(|it| it.leader.as_deref() != Some("n0") && it.can_lose == 33), "{:?}", statuses[0]);
}

#[test]
fn a_node_that_hears_the_leader_but_is_not_heard_is_cut_off() {
    let scenario = r#"
        nodes = 3
        seconds = 10
        traffic = { updates_per_s = 20, batch = 1 }
        fault = [{ at = 1, do = "mute", nodes = "n2", for = 3 }]"#;
    let during = statuses(scenario, 0, 3.5);
    let muted = of(&during, "n2");
    assert_eq!((muted.health, muted.can_lose, muted.own().unwrap().replica), (Health::CutOff, 0, false));
    assert_eq!(muted.waiting_for.as_deref(), Some("the leader to hear this node"));
    assert!(statuses(scenario, 0, 8.0).iter().all(|status| status.health == Health::Healthy));
}

#[test]
fn no_node_is_healthy_while_one_refuses_most_batches() {
    // With one writer, the other nodes see no write at all. The larger cluster has relays.
    for nodes in [3, 16] {
        let scenario = format!(
            r#"
            nodes = {nodes}
            seconds = 10
            graph.reactors = 5
            settings = {{ queue_bytes = 1, relay_from_nodes = 8 }}
            clients = {{ at_leader = 0, visits_per_s = 0 }}
            traffic = {{ updates_per_s = 40000, batch = 1000, writers = 1 }}
            fault = [{{ at = 0.6, do = "disk-stall", nodes = "all", for = 1.8 }}]"#
        );
        let warned = |until| {
            let is_warned = |it: &&Status| it.problems.iter().any(|it| it.starts_with("The cluster is behind"));
            statuses(&scenario, 0, until).iter().filter(is_warned).count()
        };
        assert_eq!([0.5, 3.9, 9.0].map(warned), [0, nodes, 0]);
    }
}
