//! The sources behind the levels that edits have made running totals.
//!
//! Such a total has only the amounts since that edit. A reading for the time before would have moved the level, had it
//! come in time. So the readers that added up the level go on hearing its sources, and a late one spoils them likewise.

use super::chronicle::PricePart;
use super::steps::Axis;
use super::{Annals, Dated, Dates};
use crate::{Graph, RuleSet, SignalId, Sort};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// By reader.
pub(crate) type FormerLevels = BTreeMap<SignalId, Vec<FormerLevel>>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FormerLevel {
    /// In which the reader had it as a level.
    times: Range<u64>,
    /// The level in the old graph, if the latest edit has ended it. That edit's settlement then tells the rest.
    pending: Option<SignalId>,
    /// It had never changed, so the reader took nothing of it, and amounts can take its place.
    is_untaken: bool,
    sources: BTreeSet<SignalId>,
}

impl FormerLevel {
    pub(super) fn fits(&self, graph: &Graph) -> bool {
        self.sources.iter().all(|&source| graph.is_source(source))
    }
}

impl Graph {
    /// Those of the `old` graph, with the ones that the edit to this graph adds. `heir` gives a signal's new id.
    pub(super) fn former_levels_after(
        &self,
        old: &Graph,
        namesakes: &[Option<SignalId>],
        heir: impl Fn(SignalId) -> Option<SignalId>,
    ) -> FormerLevels {
        let (mut all, dated) = (old.dates.annals.former_levels.clone(), old.dated());
        for level in all.values_mut().flatten() {
            *level = dated.settled(level);
        }
        let was_a_level = |&(id, was): &(_, _)| !old.is_source(was) && !old.is_total(was) && self.is_total(id);
        let pairs = self.ids().zip(namesakes).filter_map(|(id, &was)| Some((id, was?)));
        for (_, was) in pairs.take_while(|_| self.rule_set() >= RuleSet::Six).filter(was_a_level) {
            for (reader, times) in old.adders_of(was) {
                let sources = old.plain_sources_behind(was);
                let level = FormerLevel { times, pending: Some(was), is_untaken: false, sources };
                all.entry(reader).or_default().push(level);
            }
        }
        for level in all.values_mut().flatten() {
            level.sources = level.sources.iter().filter_map(|&source| heir(source)).collect();
        }
        all.values_mut().for_each(|levels| levels.retain(|it| !it.times.is_empty() && !it.sources.is_empty()));
        all.into_iter().filter(|it| !it.1.is_empty()).filter_map(|(was, levels)| Some((heir(was)?, levels))).collect()
    }

    /// For a graph that has just come to rule set six. Only the definitions of its sums tell which were levels, and
    /// nothing whether those had changed. So only a reading that reaches a reader by no wire spoils it.
    pub(in crate::model::graph) fn noting_former_levels(self) -> Self {
        let (mut former_levels, mut levels) = (FormerLevels::new(), BTreeMap::<_, (u64, BTreeSet<_>)>::new());
        let sums = self.has_redefinitions().then(|| self.reactors_of(Sort::Relaying)).into_iter().flatten();
        for id in sums.filter(|&id| self.is_total(id) && !self.has_parts(id)) {
            let (mut until_ms, mut sources) = (0, BTreeSet::new());
            for (from_ms, end_ms, part) in self.dated().parts(id).by(Axis::Clocks).stretches() {
                let PricePart::Reactor { inputs, .. } = part else { continue };
                for &input in inputs.iter().filter(|it| it.index() < self.len()) {
                    let (level_ms, behind) = match levels.get(&input) {
                        Some((level_ms, behind)) if from_ms < *level_ms => (end_ms.min(*level_ms), behind.clone()),
                        None if !self.is_total(input) => (end_ms, self.plain_sources_behind(input)),
                        _ => continue,
                    };
                    until_ms = until_ms.max(level_ms);
                    sources.extend(behind);
                }
            }
            for (reader, wired) in self.adders_of(id).take_while(|_| !sources.is_empty()) {
                let (times, sources) = (wired.start..wired.end.min(until_ms), sources.clone());
                let level = FormerLevel { times, pending: None, is_untaken: true, sources };
                former_levels.entry(reader).or_default().push(level);
            }
            levels.extend((until_ms > 0).then_some((id, (until_ms, sources))));
        }
        if former_levels.is_empty() {
            return self;
        }
        let (annals, lineage) = (Annals { former_levels, ..Annals::clone(&self.dates.annals) }, self.lineage);
        Self { dates: Dates::new(annals.into(), self.settlement().cloned()), ..self }.with_lineage(lineage)
    }

    /// The plain reactors that have added up the signal, each with the times of one wire.
    fn adders_of(&self, id: SignalId) -> impl Iterator<Item = (SignalId, Range<u64>)> {
        let adds = |&reader: &SignalId| {
            let traits = self.setup(reader).kind.traits;
            matches!(traits.sort, Sort::Adding | Sort::Following) && !traits.names_inputs && !self.has_parts(reader)
        };
        self.readers(id).iter().copied().filter(adds).flat_map(move |reader| {
            let own = self.dated().wires_by_one_time(reader).into_iter().filter(move |wire| wire.input == id);
            own.map(move |wire| (reader, wire.from_ms..wire.until_ms))
        })
    }

    fn plain_sources_behind(&self, level: SignalId) -> BTreeSet<SignalId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![level]);
        while let Some(id) = unvisited.pop() {
            if !self.has_parts(id) && found.insert(id) {
                unvisited.extend(self.inputs(id).iter().copied().chain(self.reseated(id)));
            }
        }
        found.into_iter().filter(|&id| self.is_source(id)).collect()
    }

    /// The levels of the old graph that the latest edit makes totals.
    pub(super) fn ended_levels(&self) -> impl Iterator<Item = SignalId> {
        self.dates.annals.former_levels.values().flatten().filter_map(|level| level.pending)
    }

    /// The sources that the reader hears for its former levels. One may come several times.
    pub(crate) fn former_level_sources(&self, reader: SignalId) -> impl Iterator<Item = SignalId> {
        self.dates.annals.former_levels.get(&reader).into_iter().flatten().flat_map(|it| &it.sources).copied()
    }

    /// Each of those, with the times whose readings spoil the reader.
    pub(crate) fn spoiling_times(&self, reader: SignalId) -> Vec<(SignalId, Range<u64>)> {
        let Some(levels) = self.dates.annals.former_levels.get(&reader) else { return Vec::new() };
        let (dated, mut all) = (self.dated(), Vec::new());
        let heard = dated.heard_from_ms(reader);
        for FormerLevel { times, is_untaken, sources, .. } in levels.iter().map(|it| dated.settled(it)) {
            let heard_ms = |source| heard.get(&source).filter(|_| is_untaken).copied().unwrap_or(u64::MAX);
            all.extend(sources.into_iter().map(|source| (source, times.start..times.end.min(heard_ms(source)))));
        }
        all.retain(|(_, times)| !times.is_empty());
        all
    }
}

impl Dated<'_> {
    fn settled(self, level: &FormerLevel) -> FormerLevel {
        let Some((was, settlement)) = level.pending.zip(self.graph.settlement()) else { return level.clone() };
        let times = level.times.start..level.times.end.min(self.graph.edited_from_ms().unwrap_or(settlement.date_ms()));
        FormerLevel { times, pending: None, is_untaken: settlement.is_unused(was), ..level.clone() }
    }

    /// The signals whose amounts or prices reach the reader, each with the first time for which they do.
    fn heard_from_ms(self, reader: SignalId) -> BTreeMap<SignalId, u64> {
        let (mut heard, mut unvisited) = (BTreeMap::new(), BTreeMap::from([(reader, 0)]));
        // Readers come after their inputs, so all paths to a signal are known when it is visited.
        while let Some((id, from_ms)) = unvisited.pop_last() {
            heard.insert(id, from_ms);
            if self.graph.has_dated_wiring(id) {
                let prices = self.graph.price_uses(id).flat_map(|(_, price)| &price.sources).map(|&it| (it, from_ms));
                let wires = self.wires_by_one_time(id).into_iter().filter(|wire| from_ms < wire.until_ms);
                for (input, from_ms) in wires.map(|wire| (wire.input, wire.from_ms.max(from_ms))).chain(prices) {
                    unvisited.entry(input).and_modify(|first_ms| *first_ms = from_ms.min(*first_ms)).or_insert(from_ms);
                }
            }
        }
        heard
    }
}
