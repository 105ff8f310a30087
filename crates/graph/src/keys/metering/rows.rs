//! One key's growth, for a client's [rows](crate::rows).

use super::grain::common;
use super::{Mapping, Puller, Sought};
use crate::SignalId;
use crate::keys::{Amounts, PartView};
use crate::metering::prices::Version;
use crate::rows::{FORGOTTEN, Sheet};
use crate::standard::NO_GROUP;
use serde::Deserialize;
use std::ops::Range;

/// Pulls the amounts of one part's keys, between two waves.
pub(crate) struct Tabulator<'a> {
    part: PartView<'a>,
    id: SignalId,
    puller: Puller,
    /// Of a kind that gathers.
    mapping: Option<Mapping>,
    /// The key to which its params restrict such a kind, each from a time on.
    picked: Vec<(u64, Option<u64>)>,
}

impl<'a> Tabulator<'a> {
    pub fn new(part: PartView<'a>) -> Self {
        #[derive(Deserialize)]
        struct Picking {
            key: u64,
        }
        let (graph, id) = (part.wave.graph(), part.wave.facts.reactor());
        let mapping =
            (graph.gathers(id) && graph.read_over_time(id).next().is_some()).then(|| Mapping::of(part.wave, id));
        let params = graph.gathers(id).then(|| graph.dated().params(id)).into_iter().flatten();
        let picked =
            params.map(|(from_ms, json)| (from_ms, serde_json::from_str(&json).ok().map(|it: Picking| it.key)));
        Self { part, id, puller: Puller::default(), mapping, picked: picked.collect() }
    }

    pub fn write_own(&self, key: u64, sheet: &mut Sheet) {
        self.write(key, key, sheet.times(), sheet, |sought, out| self.puller.pull(self.id, sought, out));
    }

    /// Adds the amounts of a key of a gathering kind's input to its groups.
    pub fn write_shares(&self, key: u64, sheet: &mut Sheet) {
        let (mut from_ms, to_ms) = (sheet.times().start, sheet.times().end);
        while from_ms < to_ms {
            let (picked, mut times) = crate::metering::step_at(&self.picked, from_ms);
            let mapped = self.mapping.as_ref().map(|it| it.at(self.part.wave, key, from_ms, Version::Present));
            times = common(mapped.iter().fold(times, |times, it| common(times, it.times.clone())), from_ms..to_ms);
            from_ms = times.end.max(from_ms + 1);
            let group = mapped.as_ref().map_or(0, |mapped| mapped.to.unwrap_or(NO_GROUP));
            if mapped.is_some_and(|mapped| mapped.is_forgotten) {
                sheet.make_unknown(sheet.query.key.unwrap_or(group), times, FORGOTTEN);
            } else if picked.is_none_or(|it| it == key) && sheet.query.key.is_none_or(|wanted| wanted == group) {
                let pull = |sought: &Sought, out: &mut Amounts| {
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
        pull: impl Fn(&Sought, &mut Amounts) -> crate::store::Lost,
    ) {
        let (mut amounts, bounds) = (Amounts::default(), sheet.bounds());
        let lost = pull(&Sought { part: self.part, key, times, bounds: Some(&bounds) }, &mut amounts);
        sheet.add_amounts(row_key, &amounts);
        sheet.lose(row_key, lost);
    }
}
