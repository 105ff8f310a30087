//! The names behind the sources' numbers of other graphs than the one in force, as one stream's client has told them.

use rustc_hash::FxHashMap;
use wavefront_graph::limits::NAME_BYTES_MAX;
use wavefront_graph::{Graph, SignalId};
use wavefront_proto::{Alias, BATCH_UPDATES_MAX};

#[derive(Default)]
pub struct Aliases(FxHashMap<(u64, u32), Box<str>>);

impl Aliases {
    /// With more than the graph could need, it starts again. The client then tells those that it still uses.
    pub fn learn(&mut self, aliases: Vec<Alias>, graph: &Graph) {
        for Alias { graph: id, number, name } in aliases {
            if self.0.len() >= graph.source_count() + 2 * BATCH_UPDATES_MAX {
                self.0.clear();
            }
            self.0.insert((id, number), name[..name.floor_char_boundary(NAME_BYTES_MAX + 4)].into());
        }
    }

    pub fn name(&self, graph: u64, source: SignalId) -> Option<&str> {
        self.0.get(&(graph, source.0)).map(|name| &**name)
    }
}
