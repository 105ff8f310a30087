//! What stays the same when a local cluster is restarted: its name, its graph and its ports.

use super::files::{read_json, write_json};
use super::{Machine, Ports};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::path::Path;

const FILE: &str = "layout.json";
const LOOPBACK: &str = "127.0.0.1";

#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub cluster: String,
    graph_digest: Option<u64>,
    host: String,
    /// Each node's client port, which is even. Its peer port is the next.
    ports: Vec<u16>,
    #[serde(skip)]
    reservations: Vec<Ports>,
}

impl Layout {
    /// The layout in `dir`, or a new one if there is no data that depends on it.
    pub fn claim(
        dir: &Path,
        nodes: usize,
        graph_digest: Option<u64>,
        has_data: bool,
        machine: Option<&Machine>,
    ) -> Result<Self> {
        let path = dir.join(FILE);
        let given = machine.map(|machine| Self::given(machine, nodes, graph_digest)).transpose()?;
        if !has_data {
            let layout = given.map_or_else(|| Self::draw(nodes, graph_digest), Ok)?;
            write_json(&path, &layout)?;
            return Ok(layout);
        }
        let mut layout: Self = read_json(&path).context("the folder has nodes' data that `up` cannot place")?;
        let (dir, had) = (dir.display(), layout.ports.len());
        ensure!(
            had == nodes,
            "{dir} holds a cluster of {had} nodes: restart it with --nodes {had}, or use another folder"
        );
        ensure!(
            layout.graph_digest.zip(graph_digest).is_none_or(|(old, new)| old == new),
            "{dir} holds a cluster that was founded on another graph: restart it without --graph, and then change it with \
             `apply`, or use another folder"
        );
        let Self { cluster, host, ports, .. } = &layout;
        ensure!(
            given.map_or(host == LOOPBACK, |it| (&it.cluster, &it.host, &it.ports) == (cluster, host, ports)),
            "{dir} holds nodes with --cluster {cluster} --host {host} --first-port {}: a node's address is its identity",
            ports[0]
        );
        // A port that is taken is reported by its node.
        layout.reservations = layout.ports.iter().filter_map(|&port| Ports::reserve(port)).collect();
        Ok(layout)
    }

    fn given(machine: &Machine, nodes: usize, graph_digest: Option<u64>) -> Result<Self> {
        let (cluster, host, ports) = (machine.cluster.clone(), machine.host_in_address(), machine.ports(nodes)?);
        Ok(Self { cluster, graph_digest, host, ports, reservations: Vec::new() })
    }

    fn draw(nodes: usize, graph_digest: Option<u64>) -> Result<Self> {
        let random = crate::random();
        let (ports, reservations): (Vec<_>, _) = Ports::draw().take(nodes).map(|it| (it.first, it)).unzip();
        if ports.len() < nodes {
            bail!("found free ports for only {} nodes: stop other clusters, or raise the open-file limit", ports.len());
        }
        Ok(Self { cluster: format!("local-{random:016x}"), graph_digest, host: LOOPBACK.into(), ports, reservations })
    }

    pub fn http(&self, node: usize) -> String {
        format!("{}:{}", self.host, self.ports[node])
    }

    pub fn peer(&self, node: usize) -> String {
        format!("{}:{}", self.host, self.ports[node] + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::ports::first_ephemeral_port;

    #[test]
    fn a_layout_keeps_its_ports_from_others_and_across_restarts() {
        let dir = tempfile::tempdir().unwrap();
        let layout = Layout::claim(dir.path(), 20, Some(1), false, None).unwrap();
        assert!(layout.ports.iter().all(|&port| Ports::reserve(port).is_none() && port + 1 < first_ephemeral_port()));
        let ports = layout.ports.clone();
        drop(layout);
        assert_eq!(Layout::claim(dir.path(), 20, Some(1), true, None).unwrap().ports, ports);
        let refusal =
            |nodes, digest| Layout::claim(dir.path(), nodes, Some(digest), true, None).err().unwrap().to_string();
        assert!(refusal(3, 1).contains("--nodes 20") && refusal(20, 2).contains("another graph"));
    }
}
