//! `wavefront up`.

use crate::App;
use crate::local::{ClusterFile, Launch, LocalCluster};
use anyhow::{Context, Result};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_graph::Graph;
use wavefront_node::LinkDelay;

#[derive(clap::Args)]
pub struct Args {
    /// How many node processes to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=4096))]
    nodes: u16,
    /// The graph file [default: this program's own graph]
    #[arg(long, value_name = "FILE")]
    graph: Option<PathBuf>,
    /// The folder for data, logs and cluster.json; if it holds a cluster, that cluster is restarted
    #[arg(long)]
    dir: PathBuf,
    /// Give each pair of nodes a fixed one-way delay from this range, such as 1..50
    #[arg(long, value_name = "MIN..MAX")]
    link_delay_ms: Option<LinkDelay>,
    /// Change a setting on every node
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Use TLS and tokens, with keys that are made in DIR/keys
    #[arg(long)]
    tls: bool,
}

pub fn run(args: Args, app: &App) -> Result<ExitCode> {
    super::settings::parse(&args.set)?;
    let graph = Graph::new(&app.graph_spec(args.graph.as_deref())?, app.kinds())?;
    let graph_digest = Some(xxhash_rust::xxh3::xxh3_64(&graph.encode()));
    drop(graph);

    let program = std::env::current_exe().context("cannot find this program's own file")?;
    let mut cluster = LocalCluster::start(Launch {
        graph: args.graph,
        graph_digest,
        link_delay: args.link_delay_ms,
        settings: args.set,
        tls: args.tls,
        ..Launch::new(program, &args.dir, args.nodes.into())
    })?;

    // Until here a signal ends this process, and the nodes with it.
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD])?;
    let (first, file) = (&cluster.nodes()[0], ClusterFile::path(&args.dir));
    // A closed output is no reason to stop a cluster.
    let _ = writeln!(
        io::stdout(),
        "ready: {} is at {}://{}, and {} lists all nodes",
        first.name,
        if args.tls { "https" } else { "http" },
        first.http,
        file.display()
    );
    loop {
        for ending in cluster.reap() {
            let _ = writeln!(io::stderr(), "{ending}");
        }
        if signals.forever().next() != Some(SIGCHLD) {
            return Ok(ExitCode::SUCCESS);
        }
    }
}
