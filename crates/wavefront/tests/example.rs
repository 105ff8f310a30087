//! The example program runs its own reactor and graph on a cluster of itself.

mod common;

mod peak {
    include!("../examples/peak.rs");

    pub fn run() -> std::process::ExitCode {
        main()
    }
}

use serde_json::json;
use std::process::ExitCode;
use wavefront::local::{Launch, LocalCluster};

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some("node") {
        return peak::run();
    }
    let cluster = common::Cluster::of(std::env::current_exe().unwrap(), 3, None, &[]);
    cluster.node(0).write(1, "meter/a", 900);
    let shift = json!([{"source": "meter/b", "value": 900}, {"source": "meter/a", "value": 0}]);
    assert_eq!(cluster.node(1).try_write(2, shift).0, 200);
    assert_eq!(cluster.node(2).values("load,peak"), json!({"load": 900, "peak": 900}));
    drop(cluster);
    a_program_whose_graph_has_changed_restarts_its_cluster();
    ExitCode::SUCCESS
}

fn a_program_whose_graph_has_changed_restarts_its_cluster() {
    let dir = tempfile::tempdir().unwrap();
    for digest in [1, 2] {
        let launch = Launch::new(std::env::current_exe().unwrap(), dir.path(), 1);
        LocalCluster::start(Launch { graph_digest: Some(digest), ..launch }).unwrap();
    }
}
