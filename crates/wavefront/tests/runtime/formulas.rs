//! Formulas and models on real clusters.

use crate::backup::restore;
use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT, eventually};
use serde_json::{Value, json};
use std::process::Command;
use wavefront::GraphSpec;

const PAGE: &str = include_str!("../../../../docs/formulas.md");

fn blocks(language: &str) -> impl Iterator<Item = &str> {
    PAGE.split("```").filter_map(move |block| block.strip_prefix(language))
}

/// The page's graph, with its model.
fn graph() -> Value {
    let air = "{ name = \"air\", type = \"float\", initial = 20 },\n]";
    json!(GraphSpec::from_toml(&String::from_iter(blocks("toml\n")).replacen("\n]", air, 1)).unwrap())
}

/// Waves and times differ from run to run.
fn without_waves(text: &str) -> Vec<String> {
    let is_digit = |letter: char| letter.is_ascii_digit();
    let steady = |line: &str| match line.split_once('\t') {
        Some((_wave, values)) => values.to_owned(),
        None => line.split(is_digit).next().unwrap().to_owned(),
    };
    text.lines().map(steady).collect()
}

#[test]
fn the_manuals_commands_print_what_it_shows_and_a_bad_edit_changes_nothing() {
    let cluster = Cluster::of(WAVEFRONT.into(), 2, Some(&graph()), &[]);
    let shell = Shell::of(&cluster);
    for step in blocks("console\n").flat_map(|block| block.split("$ wavefront ").skip(1)) {
        let (command, shown) = step.split_once(" --dir /tmp/loading\n").unwrap();
        let line = format!("\"$0\" {command} --dir .");
        let output = Command::new("sh").args(["-c", &line, WAVEFRONT]).current_dir(&shell.0).output().unwrap();
        assert_eq!(without_waves(&String::from_utf8_lossy(&output.stdout)), without_waves(shown), "{output:?}");
    }
    shell.fails("edit --retune tx/loading value hypot(p,q)/ratng", "value, column 12: unknown name \"ratng\"");
    shell.fails("edit --retune tx/hot_spot type int", "--drop-state");
    assert_eq!(cluster.node(0).values("tx/loading")["tx/loading"], json!({"keys": {"17": 75.0}}));
}

#[test]
fn a_models_state_outlasts_a_node_and_is_replayed_and_restored() {
    let counter =
        json!({"names": ["k"], "every_ms": 200, "state": {"n": 0}, "next": {"n": "min(n + 1, k)"}, "value": "n"});
    let mut graph = graph();
    graph["reactors"][1] =
        json!({"name": "steps", "kind": "model", "per": "tx", "inputs": ["tx/loading"], "params": counter});
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    let reaches =
        |steps: f64| eventually("the steps", || (node.values("steps")["steps"]["keys"]["17"] == steps).then_some(()));
    shell.ok("write tx/p 1200 --key 17");
    reaches(3.0);
    cluster.kill(1);
    shell.ok("write tx/p 2000 --key 17");
    reaches(5.0);
    // From here on nothing could make the state again.
    shell.ok("edit --retune steps next {\"n\":\"n\"}");
    shell.ok("write rating 0");
    let failed = json!({"keys": {"17": {"error": "tx/loading: value, column 13: no finite result"}}});
    assert_eq!(node.values("steps")["steps"], failed);
    assert!(shell.ok("explain tx/loading --key 17").contains("rating"));
    assert!(shell.ok("replay").contains("equal to the cluster"));

    shell.ok("backup grid.wfa");
    let restored = restore(&cluster.dir.path().join("grid.wfa"), 1);
    restored.nodes[0].write(1, "rating", 1000);
    let right = json!({"tx/loading": {"keys": {"17": 2.0}}, "steps": {"keys": {"17": 5.0}}});
    assert_eq!(restored.nodes[0].values("tx/loading,steps"), right);
}
