//! The `sim` command, as separate processes.

use serde_json::Value;
use std::process::{Command, Output};

fn sim(args: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_wavefront")).arg("sim").args(args).output().unwrap()
}

fn result(args: &[&str]) -> Value {
    let output = sim(&[args, &["--json"]].concat());
    let stdout = String::from_utf8(output.stdout).unwrap();
    let result: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    let passed = result["violations"] == serde_json::json!([]) || result["failures"] == serde_json::json!({});
    assert_eq!(output.status.success(), passed);
    result
}

#[test]
fn two_processes_write_the_same_timeline_and_watching_changes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let timelines = ["first.json", "second.json"].map(|name| {
        let path = folder.path().join(name);
        let watched = result(&["--seed", "7", "--nodes", "3", "--log", "--trace", path.to_str().unwrap()]);
        (watched, std::fs::read(path).unwrap())
    });
    assert!(timelines[0] == timelines[1]);
    let (watched, timeline) = &timelines[0];
    assert_eq!(*watched, result(&["--seed", "7", "--nodes", "3"]));
    assert_ne!(watched["trace_hash"], result(&["--seed", "8", "--nodes", "3"])["trace_hash"]);

    let entries: Vec<Value> = serde_json::from_slice(timeline).unwrap();
    assert_eq!(watched["events"], entries.iter().filter(|entry| entry["ph"] == "i").count());
    for category in ["Fault", "Event", "Send", "Receive", "Timer", "Disk", "Work", "Request", "Reply"] {
        assert!(entries.iter().any(|entry| entry["cat"] == category), "no {category} in the timeline");
    }
}

#[test]
fn the_number_of_threads_changes_nothing() {
    assert_eq!(result(&["--seeds", "0..10", "--jobs", "1"]), result(&["--seeds", "0..10", "--jobs", "3"]));
}

#[test]
fn a_printed_scenario_replays_its_seed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, sim(&["--seed", "3", "--print-scenario"]).stdout).unwrap();
    assert_eq!(result(&["--scenario", file.path().to_str().unwrap()]), result(&["--seed", "3"]));
}

#[test]
fn a_violation_fails_the_command_and_shrinks_to_a_file_that_fails_too() {
    let folder = tempfile::tempdir().unwrap();
    let [scenario, shrunk] = ["given.toml", "shrunk.toml"].map(|name| folder.path().join(name).display().to_string());
    std::fs::write(&scenario, "bounds.disk_bytes = 30000\nfault = [{at = 1, do = 'pause', for = 1}]").unwrap();
    let output = sim(&["--scenario", &scenario, "--shrink", &shrunk]);
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stdout).unwrap().contains("sim --seed 0 --scenario"));
    assert!(!std::fs::read_to_string(&shrunk).unwrap().contains("pause"));
    assert_eq!(result(&["--scenario", &shrunk])["violations"][0]["promise"], "bounded");
}

#[test]
fn a_reader_that_leaves_early_is_no_failure() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = Command::new(env!("CARGO_BIN_EXE_wavefront"));
    assert!(command.args(["sim", "--seeds", "0..2"]).stdout(writer).status().unwrap().success());
}
