//! Refuses an edit whose change does not fit a definition that a price has after its date.

use super::Era;
use super::needs::date;
use crate::{Graph, GraphError, SignalId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// By signal, the times of such definitions.
pub(super) type Misfits = BTreeMap<SignalId, Vec<Range<u64>>>;

impl Graph {
    /// Only the graph that an edit has just made knows them. The edit holds from this time.
    pub(in crate::model::graph) fn check_misfits(&self, from_ms: u64) -> Result<(), GraphError> {
        let misfits = &self.dates.annals.misfits;
        if misfits.values().flatten().all(|times| times.end <= from_ms) {
            return Ok(());
        }
        let (dated, mut last) = (self.dated_in(Era::Always), None);
        for reader in BTreeSet::from_iter(self.priced().flat_map(|(_, readers)| readers).copied()) {
            let own = Some((reader, from_ms, u64::MAX));
            let read = [dated, self.dated_before()].into_iter().flat_map(|it| it.parts_read(reader, from_ms));
            for (part, begin_ms, end_ms) in read.chain(own) {
                let met = misfits.get(&part).into_iter().flatten().filter(|it| it.start < end_ms && begin_ms < it.end);
                last = last.max(met.map(|times| (times.end.min(end_ms), part)).max());
            }
        }
        last.map_or(Ok(()), |(until_ms, id)| {
            let problem = format!(
                "the edit cannot hold from {}, as its change does not fit the definition that this has until {until}: \
                 date it {until} or later, or add the new price under another name and rewire its readers",
                date(from_ms),
                until = date(until_ms),
            );
            Err(GraphError::about(self.role(id), self.name(id), problem))
        })
    }
}
