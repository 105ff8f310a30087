//! What a signal's saved state tells of its past.

use crate::chunk::scoped;
use crate::engine::{SignalFacts, source_rules, split_facts};
use crate::source::Sources;
use crate::store::Series;
use crate::{Graph, Kept, Result, SignalId, SignalState};

impl Graph {
    /// The state is that of the signal's owner.
    #[doc(hidden)]
    pub fn kept(&self, id: SignalId, state: &SignalState) -> Kept {
        let read = || if self.is_source(id) { self.kept_by_source(id, state) } else { self.kept_of_reactor(id, state) };
        scoped(&state.chunks, read).0.unwrap_or(Kept { has_updates: true, from_ms: u64::MAX })
    }

    fn kept_by_source(&self, id: SignalId, SignalState { value, state, .. }: &SignalState) -> Result<Kept> {
        if state.is_empty() {
            return Ok(Kept::default());
        }
        let mut sources = Sources::default();
        let (facts, _) =
            split_facts(sources.restore(self.source_setup(id), source_rules(self, id), true, value, state)?)?;
        let tracked_ms = facts.map_or(0, |facts| self.tracked_from_ms(id, &facts, sources.series(0)));
        Ok(Kept { has_updates: sources.has_updates(0), from_ms: sources.kept_from_ms(0).max(tracked_ms) })
    }

    fn kept_of_reactor(&self, id: SignalId, state: &SignalState) -> Result<Kept> {
        let facts =
            split_facts(&state.state)?.0.filter(|it| !it.series_begins && !it.record_begins).unwrap_or_default();
        let series_ms = facts.series.as_ref().map(|it| it.kept_from_ms().max(self.tracked_from_ms(id, &facts, it)));
        let from_ms = series_ms.max(facts.record.as_ref().map(|record| record.kept_from_ms()));
        Ok(Kept { has_updates: state.outputs.last_change > 0, from_ms: from_ms.unwrap_or(u64::MAX) })
    }

    fn tracked_from_ms(&self, id: SignalId, facts: &SignalFacts, series: &Series) -> u64 {
        let known = self.tracks(id).iter().filter_map(|&of| Some(facts.tracks.as_ref()?.known_from_ms(of, series)));
        known.max().unwrap_or(0)
    }
}
