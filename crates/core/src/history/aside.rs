//! The readings that signals have set aside. They are part of the signals' states, so a playback finds them.

use super::playback::{Bench, Playback, PlaybackState};
use crate::protocol::Selection;
use crate::protocol::block::Block;
use crate::protocol::findings::{SetAsideBy, SetAsideReport};
use crate::types::Wave;
use wavefront_graph::SignalId;

/// Its playback starts before the wave, and covers the selection.
pub struct Lister {
    pub playback: Playback,
    pub selection: Selection,
    pub wave: Wave,
}

impl Lister {
    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Option<SetAsideReport>, String> {
        self.playback.feed(blocks)?;
        while bench.has_time()
            && let Some((block, state)) = self.playback.advance()?
        {
            state.evaluator.step(&block, bench, |_| {});
            if block.wave >= self.wave {
                let signals = self.selection.on(&state.program).signals;
                let signals = signals.iter().filter_map(|&signal| set_aside_by(signal, state)).collect();
                return Ok(Some(SetAsideReport { wave: block.wave, signals }));
            }
        }
        Ok(None)
    }
}

fn set_aside_by(signal: SignalId, state: &PlaybackState) -> Option<SetAsideBy> {
    let (aside, kept_out) = (Vec::from_iter(state.evaluator.set_aside(signal)), state.evaluator.kept_out(signal));
    aside.first().copied().or(kept_out)?;
    let count = aside.iter().map(|aside| aside.count).sum();
    let mut readings: Vec<_> = aside.into_iter().chain(kept_out).flat_map(|list| list.readings.clone()).collect();
    readings.sort_by_key(|reading| reading.wave);
    let name = state.program.graph().name(signal).to_owned();
    Some(SetAsideBy { name, count, readings: readings.into_iter().map(Into::into).collect() })
}
