//! `generate`, `bench` and `demo`, on real processes.

use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};
use tempfile::TempDir;

/// A fresh cluster, and two seconds of traffic for it.
struct Bench {
    cluster: Cluster,
    files: TempDir,
}

impl Bench {
    fn new(shape: &str, nodes: usize) -> Self {
        Self::with(&[shape], nodes, &[])
    }

    fn with(shape: &[&str], nodes: usize, settings: &[&str]) -> Self {
        let files = tempfile::tempdir().unwrap();
        let mut generate = Command::new(WAVEFRONT);
        generate.args(["generate", "--scale", "0.1", "--seconds", "2"]).args(shape).arg(files.path());
        assert!(generate.output().unwrap().status.success());
        let graph = serde_json::from_slice(&std::fs::read(files.path().join("graph.json")).unwrap()).unwrap();
        Self { cluster: Cluster::of(WAVEFRONT.into(), nodes, Some(&graph), settings), files }
    }

    fn command(&self, flags: &[&str]) -> Command {
        let mut bench = Command::new(WAVEFRONT);
        bench.args(["bench", "--json"]).args(flags).arg("--dir").arg(self.cluster.dir.path());
        bench.arg("--traffic").arg(self.files.path().join("calm.json"));
        bench
    }

    fn verified(&self, flags: &[&str]) -> Value {
        let output = self.command(flags).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_eq!(report(&output)["verified"], true);
        report(&output)
    }

    fn in_three_parts(&self, flags: &[&str]) -> Value {
        let mut whole = self.command(&[&["--parts", "3", "--listen", "127.0.0.1:0"], flags].concat());
        let mut whole = whole.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut notes = BufReader::new(whole.stderr.take().unwrap()).lines();
        let waiting = notes.next().unwrap().unwrap();
        let part = |_| {
            let mut part = Command::new(WAVEFRONT);
            part.args(["bench", "--part-of", waiting.rsplit(' ').next().unwrap()]);
            part.args(["--attach", &self.cluster.nodes()[0].http]).stdout(Stdio::null()).spawn().unwrap()
        };
        assert!([0, 1, 2].map(part).iter_mut().all(|part| part.wait().unwrap().success()));
        report(&whole.wait_with_output().unwrap())
    }
}

fn report(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn halvard_is_verified_while_the_leader_dies_and_a_second_run_is_refused() {
    let bench = Bench::new("halvard", 3);
    let report = bench.verified(&["--fault", "kill:leader@1", "--subscribers", "3"]);
    assert_eq!(report["updates"], 2 * (6000 + 2));
    assert!(report["fault"]["longest_wait_ms"].as_f64().unwrap() <= report["latency_ms"]["max"].as_f64().unwrap());
    assert_eq!(report["nodes"].as_array().unwrap().len(), 2);
    let again = bench.command(&[]).output().unwrap();
    assert!(!again.status.success() && String::from_utf8_lossy(&again.stderr).contains("has had writes before"));
}

#[test]
fn crowds_of_readers_get_right_answers_while_a_node_dies() {
    let flags = "--crowd 300 --readers 10 --returning 3 --return-at 1 --fault kill:busiest@1";
    let report = Bench::new("halvard", 3).verified(&Vec::from_iter(flags.split(' ')));
    assert_eq!((&report["crowd"]["subscribers"], &report["returning"]["sinks"]), (&300.into(), &3.into()));
    assert!(report["crowd"]["resumed"].as_u64() > Some(0) && report["reads"]["each"][0].as_u64() > Some(0));
}

#[test]
fn one_node_serves_eleven_thousand_subscribers_beside_readers_of_everything() {
    let report = Bench::new("halvard", 1).verified(&["--crowd", "11000", "--readers", "5", "--signals", "*"]);
    assert_eq!(report["crowd"]["resumed"], 0);
}

fn run_with_a_change(flags: &[&str]) -> Output {
    let bench = Bench::new("mesh", 1);
    let (node, file) = (bench.cluster.node(0), bench.files.path().join("graph.json"));
    let mut graph: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    graph["sources"].as_array_mut().unwrap().insert(0, serde_json::json!({"name": "added"}));
    std::fs::write(&file, graph.to_string()).unwrap();
    let before = node.values("*");
    let mut command = bench.command(flags);
    let running = command.args(["--seconds", "6"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    eventually("the traffic to begin", || (node.values("*") != before).then_some(()));
    Shell::of(&bench.cluster).ok(&format!("apply {}", file.display()));
    running.wait_with_output().unwrap()
}

#[test]
fn a_change_of_the_graph_is_measured_but_not_verified() {
    let measured = run_with_a_change(&["--no-verify"]);
    assert!(measured.status.success(), "{measured:?}");
    assert_eq!((&report(&measured)["updates"], &report(&measured)["verified"]), (&6000.into(), &false.into()));
    let refused = run_with_a_change(&[]);
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("the graph was changed during the run"), "{said}");
}

#[test]
fn a_mesh_is_verified_over_http_while_a_node_is_stopped() {
    let report = Bench::new("mesh", 3).verified(&["--http", "--spread", "--fault", "stop:busiest@1"]);
    assert_eq!(report["updates"], 2000);
}

#[test]
fn parts_share_the_traffic_and_every_frame_is_verified() {
    let report = Bench::new("halvard", 3).in_three_parts(&["--threads", "2"]);
    assert_eq!((&report["verified"], &report["updates"]), (&true.into(), &(2 * (6000 + 2)).into()));
}

#[test]
fn the_national_load_is_verified_in_any_order_also_from_parts_and_through_ingest_shards() {
    let national = |days, settings| Bench::with(&["national", "--meters", "100", "--days", days], 3, settings);
    let (short, long) = (national("2", &[]), national("34", &["ingest_shards=2"]));
    let [short_file, long_file] = [&short, &long].map(|it| it.files.path().join("national.json").display().to_string());
    let reports = [
        (2, short.verified(&["--national", &short_file, "--history", "by-meter"])),
        (34, long.in_three_parts(&["--national", &long_file, "--history", "newest-first"])),
    ];
    for (days, report) in reports {
        let phase = |name: &str| report["phases"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
        assert_eq!((&report["verified"], &phase("history")["readings"]), (&true.into(), &(100 * 96 * days).into()));
        assert_eq!(phase("statements")["readings"], 100);
        assert!(phase("idle")["alarm_latency_ms"]["max"].as_f64() > Some(0.0));
        assert!(["bill_wait_ms", "sum_wait_ms"].iter().all(|it| phase("history")[it]["max"].is_number()));
    }
    let audit = ["bench", "--json", "--national", &long_file, "--audit", "1", "--dir"];
    let audit = report(&Command::new(WAVEFRONT).args(audit).arg(long.cluster.dir.path()).output().unwrap());
    assert_eq!((&audit["verified"], &audit["phases"][1]["name"]), (&true.into(), &"audit".into()));
}

#[test]
fn a_reading_that_the_national_load_did_not_send_fails_the_check() {
    let bench = Bench::with(&["national", "--meters", "20", "--days", "1"], 1, &[]);
    let file = bench.files.path().join("national.json");
    let national: wavefront_workload::national::National =
        serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    let stray = serde_json::json!([{"source": "dial", "key": national.key(7), "at_ms": national.end_ms, "value": 7}]);
    assert_eq!(bench.cluster.node(0).try_write(1, stray).0, 200);
    let output = bench.command(&["--national", &file.display().to_string(), "--phases", "history"]).output().unwrap();
    let problem = report(&output)["problem"].to_string();
    assert!(!output.status.success() && problem.contains(&format!("dial {} is 7", national.key(7))), "{problem}");
}

#[test]
fn a_national_run_that_fails_keeps_the_figures_of_its_phases() {
    let bench = Bench::with(&["national", "--meters", "20", "--days", "1"], 1, &[]);
    let without_months = r#"{"name": "invoice", "kind": "register", "per": "meter", "inputs": ["dial"]}"#;
    let edit = format!(r#"{{"edit": {{"reactors": [{without_months}]}}, "drop_state": ["invoice"]}}"#);
    let (status, answer) = bench.cluster.node(0).call("POST", "/v1/graph", &edit);
    assert_eq!(status, 200, "{answer}");
    let file = bench.files.path().join("national.json").display().to_string();
    let output = bench.command(&["--national", &file, "--phases", "history,month_close"]).output().unwrap();
    let report = report(&output);
    assert!(!output.status.success() && report["problem"].to_string().contains("in the phase month_close"), "{report}");
    assert_eq!((&report["verified"], &report["phases"][2]["readings"]), (&false.into(), &(20 * 96).into()));
}

#[test]
fn repeated_traffic_is_verified_under_churn() {
    let report = Bench::new("halvard", 3).verified(&["--seconds", "6", "--churn", "1", "--timeline"]);
    assert_eq!(report["updates"], 6 * (6000 + 2));
    assert!(report["churn"]["killed"].as_u64().unwrap() > 0);
    assert!(report["timeline"][0]["memory_mb"].as_u64().unwrap() > 0);
}

#[test]
fn an_update_that_the_benchmark_did_not_send_fails_the_check() {
    let bench = Bench::new("chain", 1);
    let running = bench.command(&[]).stdout(Stdio::piped()).spawn().unwrap();
    let node = bench.cluster.node(0);
    crate::common::eventually("the first batch", || (node.values("out/total")["out/total"] != 0).then_some(()));
    let pid = Pid::from_child(&running);
    kill_process(pid, Signal::STOP).unwrap();
    let stray = r#"{"writer": "stray", "seq": 1, "updates": [{"source": "in/0", "key": 99, "value": 1}]}"#;
    let (_, receipt) = node.call("POST", "/v1/write", stray);
    kill_process(pid, Signal::CONT).unwrap();
    let output = running.wait_with_output().unwrap();
    assert!(!output.status.success() && report(&output)["verified"] == false);
    let problem = report(&output)["problem"].to_string();
    assert!(problem.contains(&format!("wave {} is wrong: ", receipt["wave"])), "{problem}");
}

#[test]
fn a_second_benchmark_at_the_same_time_is_named_as_the_likely_cause() {
    let bench = Bench::new("halvard", 1);
    let first = bench.command(&["--seconds", "6", "--rate-factor", "5"]).stdout(Stdio::piped()).spawn().unwrap();
    let node = bench.cluster.node(0);
    crate::common::eventually("the first batch", || (node.values("grid/readings")["grid/readings"] != 0).then_some(()));
    assert!(bench.command(&["--no-verify", "--rate-factor", "20"]).output().unwrap().status.success());
    let problem = report(&first.wait_with_output().unwrap())["problem"].to_string();
    assert!(problem.contains("is wrong: ") && problem.contains("has no receipt for"), "{problem}");
}

fn demo(scratch: &TempDir, seconds: &str) -> Command {
    let mut demo = Command::new(WAVEFRONT);
    demo.args(["demo", "--seconds", seconds]).env("TMPDIR", scratch.path()).stdout(Stdio::piped());
    demo
}

#[test]
fn the_demo_counts_every_reading_and_cleans_up() {
    let scratch = tempfile::tempdir().unwrap();
    let output = demo(&scratch, "3").output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("STORM") && text.contains("counted 84000"), "{output:?}");
    // 24 kWh at 30 pence, and then a third of them at 12 and the rest at 36, or nearly so if the clocks change.
    assert!(text.contains("from £7.20 to £6."), "{text}");
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
}

#[test]
fn an_interrupted_demo_cleans_up() {
    let scratch = tempfile::tempdir().unwrap();
    let mut running = demo(&scratch, "3000").spawn().unwrap();
    let mut lines = BufReader::new(running.stdout.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.contains("calm")).unwrap();
    let dir = scratch.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let nodes = wavefront::local::ClusterFile::load(&dir).unwrap().nodes;
    kill_process(Pid::from_child(&running), Signal::INT).unwrap();
    assert!(running.wait().unwrap().success() && !dir.exists());
    assert!(nodes.iter().all(|node| !std::path::Path::new(&format!("/proc/{}", node.pid)).exists()));
}

#[test]
fn keyed_totals_are_verified_with_and_without_dates() {
    for is_dated in [false, true] {
        let graph = serde_json::json!({"sources": [{"name": "meter"}], "reactors": [
            {"name": "used", "kind": "total_by_key", "inputs": ["meter"]}]});
        let traffic = serde_json::json!({"seed": 1, "sinks": ["used"], "streams": [{"sources": "meter", "keys": 20,
            "values": [0, 9], "batch": 2, "dated": is_dated, "phases": [{"seconds": 1, "rate": 200}]}]});
        let files = tempfile::tempdir().unwrap();
        std::fs::write(files.path().join("calm.json"), traffic.to_string()).unwrap();
        let bench = Bench { cluster: Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]), files };
        assert_eq!(bench.verified(&["--crowd", "4", "--readers", "2"])["updates"], 200);
    }
}
