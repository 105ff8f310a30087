//! What a local cluster is to be, and its nodes' command lines.

use super::layout::Layout;
use super::{LinkDelay, Machine, NodeEntry, Protection};
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};

const ZONES: usize = 3;
const JOIN_ADDRESSES: usize = 5;

/// What to start.
pub struct Launch {
    /// A program whose `main` is an [`App`](crate::App).
    pub program: PathBuf,
    pub dir: PathBuf,
    pub nodes: usize,
    /// `None` for the program's own graph.
    pub graph: Option<PathBuf>,
    /// A backup to found the cluster on, instead of a graph.
    pub restore: Vec<PathBuf>,
    /// If given, a restart with a graph file of another digest is refused.
    pub graph_digest: Option<u64>,
    pub link_delay: Option<LinkDelay>,
    /// Each is `key=value`.
    pub settings: Vec<String>,
    /// Uses TLS and tokens, with keys that are made in the folder's `keys` on the first start.
    pub tls: bool,
    /// Makes these nodes a part of a cluster on several machines.
    pub machine: Option<Machine>,
}

impl Launch {
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>, nodes: usize) -> Self {
        let (program, dir) = (program.into(), dir.into());
        Self {
            program,
            dir,
            nodes,
            graph: None,
            restore: vec![],
            graph_digest: None,
            link_delay: None,
            settings: Vec::new(),
            tls: false,
            machine: None,
        }
    }

    pub(super) fn entry(
        &self,
        root: &Path,
        layout: &Layout,
        protection: &Protection,
        index: usize,
    ) -> Result<NodeEntry> {
        let (http, peer, dir) = (layout.http(index), layout.peer(index), root.join(format!("n{index}")));
        let machine = self.machine.as_ref();
        let (name, zone) = match machine {
            Some(Machine { host, .. }) => (format!("{host}-n{index}"), host.clone()),
            None => (format!("n{index}"), format!("zone-{}", index % ZONES)),
        };
        let mut command = vec![text(&self.program)?, "node".into()];
        let mut flag = |name: &str, value: &str| command.extend([format!("--{name}"), value.into()]);
        flag("cluster", &layout.cluster);
        flag("name", &name);
        flag("zone", &zone);
        flag("dir", &text(&dir)?);
        flag("ends-with", &text(root)?);
        if machine.is_some_and(|machine| machine.listens_everywhere) {
            flag("listen", &everywhere(&peer));
            flag("http", &everywhere(&http));
            flag("advertise", &peer);
        } else {
            flag("listen", &peer);
            flag("http", &http);
        }
        let others = (0..self.nodes).filter(|&other| other != index).take(JOIN_ADDRESSES);
        let elsewhere = machine.into_iter().flat_map(|machine| machine.join.iter().cloned());
        let join: Vec<_> = elsewhere.chain(others.map(|other| layout.peer(other))).collect();
        if !join.is_empty() {
            flag("join", &join.join(","));
        }
        if let Some(delay) = self.link_delay {
            flag("link-delay-ms", &delay.to_string());
        }
        self.settings.iter().for_each(|setting| flag("set", setting));
        match protection {
            Protection::Loopback => {}
            Protection::TrustedNetwork => command.push("--trusted-network".into()),
            Protection::Keys(keys) => command.extend(["--tls".into(), text(keys)?]),
        }
        Ok(NodeEntry { name, pid: 0, http, dir, command })
    }

    pub(super) fn founding_flags(&self, founders: usize) -> Result<Vec<String>> {
        let mut flags = vec!["--found".into(), format!("--nodes={founders}")];
        flags.extend(self.graph.as_deref().map(text).transpose()?.map(|path| format!("--graph={path}")));
        for path in &self.restore {
            flags.push(format!("--restore={}", text(path)?));
        }
        Ok(flags)
    }
}

/// The same port on all addresses.
fn everywhere(address: &str) -> String {
    let (host, port) = address.rsplit_once(':').expect("a layout's addresses have ports");
    format!("{}:{port}", if host.starts_with('[') { "[::]" } else { "0.0.0.0" })
}

fn text(path: &Path) -> Result<String> {
    let absolute = std::path::absolute(path)?;
    Ok(absolute.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?.into())
}
