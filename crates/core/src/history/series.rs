//! The growth of a plain running total. Its readings may lie in many cells, so a playback brings them together.

use super::playback::{Bench, Playback};
use crate::protocol::block::Block;
use crate::protocol::findings::Scanned;
use crate::types::{Wave, encode};
use wavefront_graph::SeriesQuery;

/// Its playback starts before the wave, and covers all upstream of the signal.
pub struct Tabulator {
    pub playback: Playback,
    pub query: SeriesQuery,
    /// That of the query.
    pub graph_id: u64,
    pub wave: Wave,
}

impl Tabulator {
    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Option<Scanned>, String> {
        self.playback.feed(blocks)?;
        while bench.has_time()
            && let Some((block, state)) = self.playback.advance()?
        {
            state.evaluator.step(&block, bench, |_| {});
            if block.wave >= self.wave {
                if state.program.graph_id() != self.graph_id {
                    return Err("the graph has changed".into());
                }
                let page = state.evaluator.extract(&self.query).page(Default::default());
                let pages = vec![encode(&page.map_err(|error| error.to_string())?.0).into()];
                return Ok(Some(Scanned { wave: block.wave, time_ms: block.time_ms, pages, more: None }));
            }
        }
        Ok(None)
    }
}
