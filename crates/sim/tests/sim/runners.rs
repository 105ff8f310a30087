//! Cells stay with the runners that they have.

use wavefront_core::Status;
use wavefront_graph::Kinds;
use wavefront_sim::{Detail, Scenario, Simulation, Watch};

#[test]
fn a_new_leader_drops_no_live_runner() {
    let scenario = "seconds = 6
        traffic = { updates_per_s = 200 }
        links = { delay_ms = [20.0, 20.0] }
        fault = [{ at = 3, do = 'pause', nodes = 'n1,n2', for = 0.11, every = 0.12 }, { at = 3.4, do = 'kill', nodes = 'n0' }]";
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let leaders_status = |seed, ms: u32| {
        let mut log = vec![];
        let watch = Watch { until: Some(f64::from(ms) / 1e3), log: Some((Detail::Events, &mut log)), timeline: None };
        let mut statuses = simulation.run(seed, watch).unwrap().statuses.into_iter();
        let status = statuses.find(|status: &Status| status.leader.as_ref() == Some(&status.name));
        Some((status?, String::from_utf8(log).unwrap()))
    };
    let mut late_promises = 0;
    for seed in 0..8 {
        let (before, _) = leaders_status(seed, 3_390).unwrap();
        let (after, log) = (3_500..5_000).step_by(20).find_map(|ms| leaders_status(seed, ms)).unwrap();
        // A paused node that has promised in time is known to crawl, and a move to the leader is over at once.
        let crawls = |name: &str| log.contains(&format!(" {:4} node_slow: {name}.", after.name));
        let nodes = || before.nodes.iter().zip(&after.nodes).filter(|(node, _)| node.name != "n0");
        let (had, has) = nodes().find(|(node, _)| node.name == after.name).unwrap();
        for (before, after) in nodes() {
            let mut lost = before.cells.iter().filter(|cell| !after.cells.contains(cell));
            let has_moved = |cell| crawls(&after.name) && has.cells.contains(cell) && !had.cells.contains(cell);
            assert!(!before.cells.is_empty() && lost.all(has_moved), "seed {seed}: {after:?}");
        }
        late_promises += u64::from(!(crawls("n1") && crawls("n2")));
    }
    assert!(late_promises > 0, "no promise came after the election");
}

/// Beside a user's kind, sinks lack the last waves before an edit until that is saved.
#[test]
fn a_sink_that_loses_its_node_or_its_leader_at_an_edit_needs_no_replay() {
    for victim in ["nodes = 'follower'", "nodes = 'leader', after = 0.007"] {
        let kill = |at| format!("{{ at = {at}, on = 'graph_changed', do = 'kill', {victim}, for = 1 }},");
        let scenario = format!(
            "seconds = 7
            graph = {{ shape = 'accounts', reactors = 12, panicking = 1, changes = [{{ at = 2 }}, {{ at = 5 }}] }}
            traffic = {{ updates_per_s = 200, batch = 2 }}
            clients = {{ sinks = 8, visits_per_s = 0, at_leader = 0 }}
            links.delay_ms = [5, 5]
            fault = [{}]",
            [2, 5].map(kill).concat()
        );
        let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
        let reached = simulation.check(0..6).reached;
        assert_eq!(reached["struck_on_graph_changed"].times, 12);
        assert_eq!(reached.get("replay").map(|it| it.times), None, "{victim}");
    }
}

#[test]
fn a_lone_member_needs_no_learner_to_confirm_its_outputs() {
    let scenario = "nodes = 1
        seconds = 9
        graph = { shape = 'accounts', reactors = 12, panicking = 1 }
        links.delay_ms = [5, 5]
        fault = [{ at = 2, do = 'join' }, { at = 2, on = 'node_readmitted', do = 'kill', nodes = 'n1', for = 5 }]";
    let sweep = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap()).check(0..20);
    assert_eq!(sweep.reached["struck_on_node_readmitted"].seeds, 20);
}

#[test]
fn a_zone_that_returns_gets_cells_again_and_placement_settles() {
    let path = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/placement/zone-returns.toml");
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::load(&path).unwrap());
    for seed in 0..2 {
        let report = simulation.run(seed, Watch { until: Some(59.9), ..Watch::default() }).unwrap();
        let returned = Vec::from_iter(report.statuses[0].nodes.iter().filter(|node| node.zone == "c"));
        assert!(returned.len() == 2 && returned.iter().all(|node| !node.cells.is_empty()), "{returned:?}");
    }
    simulation.check(0..1);
}
