//! What stripes cost: nothing for a reboot, and only what is missing for a lost disk.

use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Sweep};

const LOAD: &str = r#"
    seconds = 14
    graph = { shape = "metering", reactors = 8, chunk_bytes = 256 }
    traffic = { updates_per_s = 100, batch = 10, dated = 1, days_per_s = 1 }
    settings = { stripe_bytes = 1000, history_s = 3 }
"#;

/// How often each of these events came about.
fn play<const N: usize>(nodes: usize, faults: &str, events: [&str; N]) -> [u64; N] {
    let scenario = Scenario::from_toml(&format!("nodes = {nodes}\n{LOAD}\nfault = [{faults}]")).unwrap();
    let Sweep { reached, .. } = Simulation::new(Kinds::standard()).scenario(scenario).check(0..2);
    assert!(reached.contains_key("stripes_sealed"));
    events.map(|event| reached.get(event).map_or(0, |it| it.times))
}

#[test]
fn a_power_cut_and_a_drain_move_no_fragment() {
    let faults = r#"{ at = 6, do = "power-loss", nodes = "all", for = 1 }, { at = 10, do = "drain", nodes = "n3" }"#;
    assert_eq!(play(5, faults, ["stripe_repaired", "stripes_recoded", "node_left"]), [0, 0, 2]);
}

#[test]
fn a_lost_disk_gets_what_it_lacks_unless_the_code_has_slack() {
    let (wipe, events) = (
        r#"{ at = 8, do = "wipe", nodes = "follower", count = 1, for = 0 }"#,
        ["stripe_repaired", "fragment_not_needed"],
    );
    assert!(matches!(play(5, wipe, events), [(1..), 0]));
    assert_eq!(play(15, wipe, events), [0, 0]);
}

#[test]
fn stripes_are_coded_again_to_shrink_and_after_doubling() {
    for (nodes, change) in [(9, r#"do = "drain", count = 7"#), (3, r#"do = "join", count = 4"#)] {
        assert!(matches!(
            play(nodes, &format!("{{ at = 6, {change} }}"), ["stripes_recoded", "sides_changed"]),
            [(1..), (1..)]
        ));
    }
}

/// Two of the three that stay could not cover the code, and the third may return with a sound disk that lacks it.
#[test]
fn a_drain_beside_a_silent_member_or_a_failing_disk_ends_with_a_narrower_code() {
    for fault in ["kill", "disk-error"] {
        let faults = format!(r#"{{ at = 4, do = "{fault}", nodes = "n3" }}, {{ at = 8, do = "drain", nodes = "n2" }}"#);
        assert!(matches!(play(4, &faults, ["stripes_recoded", "node_left"]), [(2..), 2]), "{fault}");
    }
}

/// The newcomers and the living are too few to cover the code, and the next leader never hears from the dead.
#[test]
fn newcomers_join_beside_a_dead_minority_long_before_it_is_evicted() {
    let faults = r#"{ at = 6, do = "destroy", count = "minority" }, { at = 7, do = "kill", nodes = "leader", for = 0.1 },
                    { at = 8, do = "join", count = 2 }"#;
    assert!(matches!(play(15, faults, ["sides_changed", "node_evicted"]), [(4..), 0]));
}
