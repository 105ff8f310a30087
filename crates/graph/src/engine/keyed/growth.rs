//! One key's growth, for a client's [rows](crate::engine::rows).

use super::groups::Routing;
use super::metering::{Puller, Sought};
use super::{Amounts, PartView};
use crate::SignalId;
use crate::engine::metering::batches::Batches;
use crate::engine::metering::prices::Version;
use crate::engine::rows::Sheet;
use std::ops::Range;

/// Pulls the amounts of one part's keys, between two waves.
pub(super) struct Tabulator<'a> {
    part: PartView<'a>,
    id: SignalId,
    puller: Puller,
    /// Of a kind that gathers.
    routing: Option<Routing>,
}

impl<'a> Tabulator<'a> {
    pub fn new(part: PartView<'a>) -> Self {
        let id = part.wave.facts.reactor();
        Self {
            part,
            id,
            puller: Puller::default(),
            routing: part.wave.graph().gathers(id).then(|| Routing::of(part.wave)),
        }
    }

    pub fn write_own(&self, key: u64, sheet: &mut Sheet) {
        self.write(key, key, sheet.times(), sheet, |sought, out| self.puller.pull(self.id, sought, out));
    }

    /// Adds the amounts of a key of a gathering kind's input to its groups.
    pub fn write_shares(&self, key: u64, sheet: &mut Sheet) {
        let (mut from_ms, to_ms) = (sheet.times().start, sheet.times().end);
        let routes = self.routing.as_ref().expect("its kind gathers").routes(self.part.wave, key, Version::Present);
        while from_ms < to_ms {
            let (group, held) = routes.at(from_ms);
            let times = from_ms..held.end.min(to_ms);
            from_ms = times.end;
            if let Some(group) = group.filter(|&group| sheet.query.key.is_none_or(|wanted| wanted == group)) {
                let pull = |sought: &Sought, out: &mut Batches| {
                    self.puller.pull_inputs(self.id, Version::Present, sought, out)
                };
                self.write(key, group, times, sheet, pull);
            }
        }
    }

    fn write(
        &self,
        key: u64,
        row_key: u64,
        times: Range<u64>,
        sheet: &mut Sheet,
        pull: impl Fn(&Sought, &mut Batches) -> crate::storage::store::Lost,
    ) {
        let (mut amounts, bounds) = (Amounts::default(), sheet.bounds());
        let sought = Sought { part: self.part, key, times, bounds: Some(&bounds) };
        let lost = sought.gather(&mut amounts, |out| pull(&sought, out));
        sheet.add_amounts(row_key, &amounts);
        sheet.lose(row_key, lost);
    }
}
