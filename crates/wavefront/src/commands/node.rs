//! `wavefront node`.

use crate::app::isolated;
use crate::{App, log};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal};
use signal_hook::consts::{SIGINT, SIGXFSZ};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use wavefront_core::{Genesis, Profile};
use wavefront_node::access::Protection;
use wavefront_node::{LinkDelay, Options};

pub const DEFAULT_HTTP: &str = "127.0.0.1:7400";
pub const DEFAULT_CLUSTER: &str = "wavefront";
const LABEL_BYTES_MAX: usize = 255;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The folder for this node's data
    #[arg(long)]
    dir: PathBuf,
    /// The file by which an old copy of the data folder is known; keep it out of that folder's copies [default: DIR.anchor]
    #[arg(long, value_name = "FILE")]
    anchor: Option<PathBuf>,
    /// The node's name in the status [default: its advertised address]
    #[arg(long, value_parser = label)]
    name: Option<String>,
    /// Where to listen for other nodes
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401", value_parser = address)]
    listen: String,
    /// Where other nodes reach this one; this is the node's identity [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    advertise: Option<String>,
    /// Where to listen for clients
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_HTTP, value_parser = address)]
    http: String,
    /// Peer addresses of members, through which a node with an empty folder finds the cluster
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = address)]
    join: Vec<String>,
    /// Use mutual TLS with nodes, and TLS and tokens with clients; takes the `node` folder that `keys new` makes
    #[arg(long, value_name = "DIR", conflicts_with = "trusted_network")]
    tls: Option<PathBuf>,
    /// Listen beyond loopback without TLS or tokens: whoever can reach this node may read and change everything
    #[arg(long)]
    trusted_network: bool,
    /// Nodes that may fail together share a zone [default: the host's name]
    #[arg(long, value_parser = label)]
    zone: Option<String>,
    /// Nodes and data folders of a cluster with another name are refused
    #[arg(long, default_value = DEFAULT_CLUSTER, value_parser = label)]
    cluster: String,
    /// Found a new cluster if the folder is empty and has no anchor; give this to one node
    #[arg(long)]
    found: bool,
    /// The new cluster's graph [default: this program's own]
    #[arg(long, value_name = "FILE", requires = "found")]
    graph: Option<PathBuf>,
    /// Found the cluster on this backup, with its graph and state; repeat it for each backup that this one adds to
    #[arg(long, value_name = "FILE", requires = "found", conflicts_with = "graph")]
    restore: Vec<PathBuf>,
    /// How many nodes the new cluster waits for, this one included [default: 1]
    #[arg(long, requires = "found", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Change a setting; give all nodes the same
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// The most threads that serve clients [default: a quarter of the cores, from 1 to 8]
    #[arg(long, value_name = "N")]
    client_threads: Option<usize>,
    /// For tests: delay what comes from each peer by a fixed time from this range, such as 1..50
    #[arg(long, value_name = "MIN..MAX")]
    link_delay_ms: Option<LinkDelay>,
    /// Fixes the draws of --link-delay-ms; give all nodes the same
    #[arg(long, value_name = "N", default_value_t = 0)]
    link_seed: u64,
    #[command(flatten)]
    log: log::LogArgs,
    /// The parent process, which this node must not outlive
    #[arg(long, hide = true)]
    parent: Option<i32>,
    /// The folder of an `up`. If that is running, this node ends with it
    #[arg(long, hide = true)]
    ends_with: Option<PathBuf>,
}

pub fn run(args: NodeArgs, app: &App) -> Result<ExitCode> {
    if let Some(parent) = args.parent {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(rustix::process::getppid() == Pid::from_raw(parent), "the process that started this node has ended");
    } else if let Some(dir) = &args.ends_with {
        crate::local::end_with_cluster_in(dir);
    }
    // The node has its own use for SIGTERM.
    take_signals(&[SIGINT])?;
    args.log.capture(|| serve(&args, app))
}

pub fn take_signals(ending: &[i32]) -> Result<()> {
    // A log that reaches the limit on a file's size must only fail to be written.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    // The first process of a container gets only the signals that it handles.
    for &signal in ending.iter().filter(|_| rustix::process::getpid().is_init()) {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, Arc::new(true.into()))?;
    }
    Ok(())
}

fn serve(args: &NodeArgs, app: &App) -> Result<()> {
    let options = args.options()?;
    wavefront_node::guard_authors_code(options.settings.reactor_timeout_ms);
    let genesis = args.found.then(|| args.genesis(app)).transpose()?.flatten();
    wavefront_node::run(options, app.kinds().clone(), genesis)?;
    tracing::info!(event = "left", "left the cluster");
    Ok(())
}

/// A graph that an earlier release took may be refused now. That is no reason to keep its cluster from starting.
pub fn unused_graph(refusal: &anyhow::Error) -> String {
    format!("going on with the graph in the data; the one given could not found a cluster: {refusal:#}")
}

/// The cluster that a backup holds, cut for so many nodes.
pub fn restore(backups: &[PathBuf], app: &App, nodes: usize) -> Result<Genesis> {
    let (backups, kinds) = (backups.to_owned(), app.kinds().clone());
    isolated(move || super::archive::read_newest(&backups, |archive| archive.restore(&kinds, nodes)))
}

impl NodeArgs {
    fn genesis(&self, app: &App) -> Result<Option<Genesis>> {
        let nodes = self.nodes.unwrap_or(1).into();
        if !self.restore.is_empty() {
            return restore(&self.restore, app, nodes).map(Some);
        }
        let graph = app.load_graph(self.graph.as_deref());
        match graph.and_then(|graph| isolated(move || Ok(Genesis::new(graph, nodes)?))) {
            Err(error) if wavefront_node::may_hold_a_member(&self.dir) => {
                tracing::warn!(event = "graph_unused", "{}", unused_graph(&error));
                Ok(None)
            }
            genesis => genesis.map(Some),
        }
    }

    fn options(&self) -> Result<Options> {
        let (listen_peers, listen_clients) = (resolve(&self.listen)?, resolve(&self.http)?);
        ensure!(
            self.advertise.is_some() || !listen_peers.ip().is_unspecified(),
            "other nodes cannot dial {listen_peers}: add --advertise with an address that they can"
        );
        let address = self.advertise.clone().unwrap_or_else(|| self.listen.clone());
        let http = match address.rsplit_once(':') {
            Some((host, _)) if listen_clients.ip().is_unspecified() => format!("{host}:{}", listen_clients.port()),
            _ => self.http.clone(),
        };
        let host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        Ok(Options {
            cluster: self.cluster.clone(),
            join: self.join.iter().filter(|other| **other != address).cloned().collect(),
            profile: Profile {
                name: self.name.clone().unwrap_or_else(|| address.clone()),
                address: address.into(),
                http,
                zone: self.zone.clone().unwrap_or_else(host_name),
            },
            settings: super::settings::parse(&self.set)?,
            dir: self.dir.clone(),
            anchor: self.anchor.clone(),
            listen_peers,
            listen_clients,
            protection: match &self.tls {
                Some(dir) => Protection::Keys(dir.clone()),
                None if self.trusted_network => Protection::TrustedNetwork,
                None => Protection::Loopback,
            },
            link_delay: self.link_delay_ms.map(|delay| delay.with_seed(self.link_seed)),
            client_threads: self.client_threads,
        })
    }
}

fn resolve(address: &str) -> Result<SocketAddr> {
    let context = || format!("cannot resolve {address}");
    address.to_socket_addrs().with_context(context)?.next().with_context(context)
}

fn label(text: &str) -> Result<String, String> {
    let is_good = (1..=LABEL_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control);
    is_good.then(|| text.into()).ok_or(format!("expected 1 to {LABEL_BYTES_MAX} bytes without control characters"))
}

pub fn address(text: &str) -> Result<String, String> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && matches!(port.parse(), Ok(1..=u16::MAX)) => {
            label(text)
        }
        _ => Err("expected a host and a port from 1 to 65535, such as 10.0.0.5:7401".into()),
    }
}
