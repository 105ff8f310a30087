//! This machine's part in a cluster of several.

use anyhow::{Result, ensure};
pub use wavefront_node::access::Protection;

pub struct Machine {
    /// The name or IP address by which the other machines and clients reach this one. It is also the nodes' zone.
    pub host: String,
    /// Listens on every address of the machine, and not only on the host's.
    pub listens_everywhere: bool,
    /// Each node takes two ports from here up: one for clients, and the next for peers.
    pub first_port: u16,
    pub cluster: String,
    /// Founds a cluster of this many nodes in all, unless the folder has data.
    pub found: Option<usize>,
    /// Peer addresses on other machines.
    pub join: Vec<String>,
    pub protection: Protection,
}

impl Machine {
    /// The nodes' client ports.
    pub(super) fn ports(&self, nodes: usize) -> Result<Vec<u16>> {
        let ports: Vec<_> = (self.first_port..u16::MAX).step_by(2).take(nodes).collect();
        ensure!(ports.len() == nodes, "{nodes} nodes need more ports than there are from {}", self.first_port);
        ensure!(self.found.is_none_or(|all| all >= nodes), "--found counts all nodes, this machine's {nodes} included");
        Ok(ports)
    }

    /// An IPv6 address gets its brackets.
    pub(super) fn host_in_address(&self) -> String {
        if self.host.contains(':') { format!("[{}]", self.host) } else { self.host.clone() }
    }
}
