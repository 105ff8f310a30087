//! The addresses of the nodes that this one may have to dial.

use crate::types::NodeId;
use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::Arc;

#[derive(Default)]
pub struct Directory(BTreeMap<NodeId, AddressEntry>);

struct AddressEntry {
    address: Arc<str>,
    is_pinned: bool,
    /// Whether it was learnt or in use at the last sweep or since.
    is_fresh: bool,
}

impl Directory {
    pub fn learn(&mut self, address: &str, is_pinned: bool) -> NodeId {
        let id = NodeId::of(address);
        let entry =
            self.0.entry(id).or_insert_with(|| AddressEntry { address: address.into(), is_pinned, is_fresh: true });
        (entry.is_pinned, entry.is_fresh) = (entry.is_pinned || is_pinned, true);
        id
    }

    pub fn address(&self, id: NodeId) -> Option<&Arc<str>> {
        self.0.get(&id).map(|entry| &entry.address)
    }

    /// Forgets those that two sweeps in a row have found unused.
    pub fn sweep(&mut self, is_in_use: impl Fn(NodeId) -> bool) {
        self.0.retain(|&id, entry| replace(&mut entry.is_fresh, entry.is_pinned || is_in_use(id)) || entry.is_fresh);
    }
}
