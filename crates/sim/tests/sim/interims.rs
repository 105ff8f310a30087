//! After a restart, alarms replay only the last few seconds, however old the checkpoint is.

use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

fn power_cut(fixed_interim_ms: Option<u64>) -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/lanes/power-cut-beside-busy-meters.toml");
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::load(&path).unwrap());
    let simulation = simulation.settings(move |settings| settings.fixed_interim_ms = fixed_interim_ms);
    // The meters are at work for minutes.
    simulation.run(1, Watch { until: Some(37.0), ..Watch::default() }).unwrap()
}

#[test]
fn after_a_power_cut_no_alarm_is_refused_while_keyed_cells_replay() {
    let [with, without] = [None, Some(u64::MAX)].map(power_cut);
    let counts =
        |it: &Report| ["checkpoint_saved", "seeded_from_interim", "refused_at_leader"].map(|of| it.counters.get(of));
    assert_eq!((&with.violations[..], counts(&with)), (&[][..], [0, 2, 0]));
    assert!(matches!(counts(&without), [0, 0, refused] if refused > 0), "{:?}", counts(&without));
}

#[test]
fn runners_start_from_interim_states_under_drawn_faults() {
    let simulation = Simulation::new(Kinds::standard()).settings(|settings| settings.fixed_interim_ms = Some(100));
    let sweep = simulation.check(9..25);
    assert!(sweep.reached.get("seeded_from_interim").is_some_and(|it| it.times > 20), "{:?}", sweep.reached);
}
