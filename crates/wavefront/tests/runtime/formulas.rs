//! Formulas and models on real clusters.

use crate::backup::restore;
use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT, eventually};
use serde_json::{Value, json};
use wavefront::GraphSpec;

const PAGE: &str = include_str!("../../../../docs/formulas.md");

/// The page's graph, with its model.
fn graph() -> Value {
    let air = "{ name = \"air\", type = \"float\", initial = 20 },\n]";
    let blocks = PAGE.split("```").filter_map(|block| block.strip_prefix("toml\n"));
    json!(GraphSpec::from_toml(&String::from_iter(blocks).replacen("\n]", air, 1)).unwrap())
}

#[test]
fn a_bad_edit_changes_nothing() {
    let cluster = Cluster::of(WAVEFRONT.into(), 2, Some(&graph()), &[]);
    let shell = Shell::of(&cluster);
    shell.ok("write tx/p 240 tx/q 180 --key 17");
    shell.fails("edit --retune tx/loading value hypot(p,q)/ratng", "value, column 12: unknown name \"ratng\"");
    shell.fails("edit --retune tx/hot_spot type int", "--drop-state");
    assert_eq!(cluster.node(0).values("tx/loading")["tx/loading"], json!({"keys": {"17": 0.75}}));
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
