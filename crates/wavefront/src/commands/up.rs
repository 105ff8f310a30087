//! `wavefront up`.

use crate::App;
use crate::local::{ClusterFile, Launch, LocalCluster, Machine, Protection};
use crate::rereadable::Rereadable;
use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::io::{self, Write};
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_node::LinkDelay;

#[derive(clap::Args)]
pub struct UpArgs {
    /// How many node processes to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=4096))]
    nodes: u16,
    /// The graph file [default: this program's own graph]
    #[arg(long, value_name = "FILE")]
    graph: Option<PathBuf>,
    /// Found the cluster on this backup, with its graph and state; repeat it for each backup that this one adds to
    #[arg(long, value_name = "FILE", conflicts_with = "graph")]
    restore: Vec<PathBuf>,
    /// The folder for data, logs and cluster.json; if it holds a cluster, that cluster is restarted
    #[arg(long)]
    dir: PathBuf,
    /// Give each pair of nodes a fixed one-way delay from this range, such as 1..50
    #[arg(long, value_name = "MIN..MAX")]
    link_delay_ms: Option<LinkDelay>,
    /// Change a setting on every node
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Use TLS and tokens: with the `node` folder from `keys new` on several machines, or else with keys made in DIR/keys
    #[arg(long, value_name = "KEYS", num_args = 0..=1)]
    tls: Option<Option<PathBuf>>,
    #[command(flatten)]
    machine: MachineArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On several machines")]
struct MachineArgs {
    /// The name or IP address by which other machines and clients reach this one
    #[arg(long, value_parser = host)]
    host: Option<String>,
    /// Found a cluster of this many nodes in all, if the folder is empty; give this to one machine
    #[arg(long, value_name = "NODES", requires = "host")]
    found: Option<u16>,
    /// Peer addresses on other machines: their first port plus 1
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = super::node::address, requires = "host")]
    join: Vec<String>,
    /// Each node takes two ports from here up: one for clients, and the next for peers
    #[arg(long, value_name = "PORT", default_value_t = 7400, requires = "host")]
    first_port: u16,
    /// Listen on all of this machine's addresses, as where the host's is not one of them
    #[arg(long, requires = "host")]
    listen_everywhere: bool,
    /// Nodes and data folders of a cluster with another name are refused
    #[arg(long, default_value = super::node::DEFAULT_CLUSTER, requires = "host")]
    cluster: String,
    /// Do without TLS and tokens: whoever can reach these nodes may read and change everything
    #[arg(long, requires = "host", conflicts_with = "tls")]
    trusted_network: bool,
}

impl MachineArgs {
    fn machine(self, tls: Option<Option<PathBuf>>, nodes: u16) -> Result<Option<Machine>> {
        let Self { host, found, join, first_port, listen_everywhere, cluster, trusted_network } = self;
        let Some(host) = host else {
            ensure!(tls.flatten().is_none(), "--tls takes a folder only with --host: alone, it makes its own keys");
            return Ok(None);
        };
        ensure!(
            found.is_some() || !join.is_empty(),
            "--host needs --found on the first machine, and --join on the others"
        );
        let is_alone = found == Some(nodes) && join.is_empty();
        ensure!(
            tls != Some(None) || is_alone,
            "machines share their keys: give --tls the `node` folder from `keys new`"
        );
        let open = if trusted_network { Protection::TrustedNetwork } else { Protection::Loopback };
        let (protection, found) = (tls.flatten().map_or(open, Protection::Keys), found.map(usize::from));
        Ok(Some(Machine { host, listens_everywhere: listen_everywhere, first_port, cluster, found, join, protection }))
    }
}

fn host(text: &str) -> Result<String, &'static str> {
    let is_wildcard = text.parse::<IpAddr>().is_ok_and(|address| address.is_unspecified());
    let is_host = rustls::pki_types::ServerName::try_from(text).is_ok() && !is_wildcard;
    is_host.then(|| text.into()).ok_or("expected a name or an IP address that others can dial, without a port")
}

pub fn run(mut args: UpArgs, app: &App) -> Result<ExitCode> {
    wavefront_node::guard_authors_code(super::settings::parse(&args.set)?.reactor_timeout_ms);
    let machine = args.machine.machine(args.tls.clone(), args.nodes)?;
    // The file is checked here, and read again by the founder.
    let files = args.graph.iter_mut().chain(&mut args.restore);
    let kept = files.map(|file| Rereadable::new(file).inspect(|kept| file.clone_from(&kept.path)));
    let kept = kept.collect::<Result<Vec<_>>>()?;
    // Nodes that only join get the graph from their cluster, and a cluster that is restarted has it in its data.
    let is_founder = machine.as_ref().is_none_or(|machine| machine.found.is_some());
    let mut graph_digest = None;
    if !args.restore.is_empty() {
        ensure!(is_founder, "--restore goes with --found, on the first machine");
        super::node::restore(&args.restore, app, 1)?;
    } else if is_founder && (args.graph.is_some() || app.own_graph().is_some() || !LocalCluster::is_in(&args.dir)) {
        match app.load_graph(args.graph.as_deref()) {
            Err(error) if LocalCluster::is_in(&args.dir) => {
                _ = writeln!(io::stderr(), "{}", super::node::unused_graph(&error))
            }
            graph => graph_digest = Some(graph?.digest()),
        }
    }
    if args.graph.is_none() && app.own_graph().is_some() && LocalCluster::is_in(&args.dir) {
        let _ = writeln!(
            io::stderr(),
            "the cluster goes on with the graph in its data; `apply` puts this program's graph in force"
        );
    }
    if machine.is_some() {
        let _ = writeln!(
            io::stderr(),
            "waiting for the whole cluster; the nodes' logs are in {}",
            args.dir.join("logs").display()
        );
    }

    let program = std::env::current_exe().context("cannot find this program's own file")?;
    let mut cluster = LocalCluster::start(Launch {
        graph: args.graph,
        restore: args.restore,
        graph_digest,
        link_delay: args.link_delay_ms,
        settings: args.set,
        tls: args.tls == Some(None),
        machine,
        ..Launch::new(program, &args.dir, args.nodes.into())
    })?;
    drop(kept);

    // Until here a signal ends this process, and the nodes with it.
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD])?;
    let (first, file) = (&cluster.nodes()[0], ClusterFile::path(&args.dir));
    // A closed output is no reason to stop a cluster.
    let _ = writeln!(
        io::stdout(),
        "ready: {} is at {}://{}, and {} lists all nodes",
        first.name,
        if args.tls.is_some() { "https" } else { "http" },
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
