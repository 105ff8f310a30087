//! The growth of a plain running total, or the values of a level. Its readings may lie in many cells, so a playback
//! brings them together.

use super::playback::{Bench, Playback, Scope};
use crate::program::Program;
use crate::protocol::block::Block;
use crate::protocol::findings::Scanned;
use crate::types::{Wave, encode};
use wavefront_graph::{Error, LevelRows, RowPage, SeriesQuery};

pub struct Tabulator {
    /// It starts before the wave.
    pub playback: Playback,
    query: SeriesQuery,
    /// That of the query.
    graph_id: u64,
    wave: Wave,
    /// Once the playback has reached the wave, where it then stays.
    level: Option<Box<LevelRows>>,
}

impl Tabulator {
    pub fn new(program: &Program, query: SeriesQuery, wave: Wave, playback: impl FnOnce(Scope) -> Playback) -> Self {
        let name = program.graph().name(query.signal).into();
        let scope = match program.graph().is_computed_level(query.signal) {
            true => Scope::Sources(name, query.key),
            false => Scope::Upstream(name, None),
        };
        Self { playback: playback(scope), query, graph_id: program.graph_id(), wave, level: None }
    }

    pub fn is_hungry(&self) -> bool {
        self.level.is_none() && self.playback.is_hungry()
    }

    /// While a level has [more](Scanned::more), it gives empty pages, so that no client takes the work for silence.
    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Option<Scanned>, String> {
        if self.level.is_none() && !self.reach_wave(blocks, bench)? {
            return Ok(None);
        }
        let pages = self.pages(bench).map_err(|error| error.to_string())?;
        Ok(self.playback.state.as_ref().map(|state| Scanned {
            wave: state.wave,
            time_ms: state.time.time_ms,
            pages: pages.iter().map(|page| encode(page).into()).collect(),
            more: self.level.is_some().then_some(0),
        }))
    }

    fn reach_wave(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<bool, String> {
        self.playback.feed(blocks)?;
        while bench.has_time()
            && let Some((block, state)) = self.playback.advance()?
        {
            state.evaluator.step(&block, bench, |_| {});
            if block.wave >= self.wave {
                let is_same = state.program.graph_id() == self.graph_id;
                return if is_same { Ok(true) } else { Err("the graph has changed".into()) };
            }
        }
        Ok(false)
    }

    fn pages(&mut self, bench: &mut Bench) -> Result<Vec<RowPage>, Error> {
        let engine = self.playback.state.as_ref().expect("it has run a wave").evaluator.engine();
        if !engine.graph().is_computed_level(self.query.signal) {
            return Ok(vec![engine.extract(&self.query).page(Default::default())?.0]);
        }
        let level = match &mut self.level {
            Some(level) => level,
            None => self.level.insert(LevelRows::new(engine, &self.query)?.into()),
        };
        bench.work_ns += level.work(engine)?;
        let done = self.level.take_if(|level| level.is_done());
        Ok(done.map_or_else(|| vec![RowPage::default()], |level| level.into_pages()))
    }
}
