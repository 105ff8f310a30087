//! Keeps the facts from wave to wave, and tells what a wave has changed of a sum over them.

use super::keyed::limits_of;
use super::revised::Scope;
use super::rules::definition::Definition;
use super::rules::edits::EditDate;
use super::rules::estimates::DialTerms;
use super::rules::growth::{Cuts, Part, Stretch};
use super::rules::readings::Updates;
use super::rules::time::{Moment, NEVER, Onset};
use super::rules::tracks::{Metering, Quantity};
use super::rules::{Facts, News};
use super::successions::successions;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use wavefront_graph::{Graph, SignalId, Update, Value};

/// A cluster keeps at least so many of the values that a level has had.
const RECORDED_MIN: usize = 1024;

/// Fewer sources are not worth waking another thread for.
const PARALLEL_SOURCES_MIN: usize = 128;

/// Visits those of these rising signals, each with its place among them. Waiting for memory takes most of the time.
fn for_each_of(all: &mut [Updates], ids: &[SignalId], visit: impl Fn(usize, &mut Updates) + Sync) {
    let (mut rest, mut next) = (all.iter_mut(), 0);
    let chosen =
        Vec::from_iter(ids.iter().filter_map(|id| rest.nth(id.index() - std::mem::replace(&mut next, id.index() + 1))));
    chosen
        .into_par_iter()
        .enumerate()
        .with_min_len(PARALLEL_SOURCES_MIN)
        .for_each(|(place, updates)| visit(place, updates));
}

#[derive(Default)]
pub struct Books {
    /// Whether the sources rank their readings by version 7. `None` until they have followed the present graph.
    ranked_by: Option<bool>,
    pub facts: Facts,
    /// Those from version 5 on, each with its start and its end.
    pub outages: Vec<(u64, u64)>,
    /// In this wave, every result is worked out from all the facts.
    pub is_afresh: bool,
    /// Of the founding, and of each edit.
    pub onsets: Vec<Onset>,
    /// The sources that hold readings, and the signals that this wave has touched.
    holders: BTreeSet<SignalId>,
    touched: Vec<SignalId>,
    /// By signal: how its readers meter it, whether its values are facts, and the times, rising and apart, for which this
    /// wave has changed a price behind it.
    meterings: Vec<Vec<Metering>>,
    is_recorded: Vec<bool>,
    pub repriced: Vec<Vec<Range<u64>>>,
    /// By signal: each reactor that lists it, with the listing's place, and whether those have been told of its news.
    listers: Vec<Vec<(SignalId, u32)>>,
    has_news: Vec<bool>,
}

impl Books {
    pub fn new(graph: &Graph) -> Self {
        let mut books = Self::default();
        books.resize(graph.len());
        books.define(graph, EditDate::FOUNDING, |_| true);
        books
    }

    /// An edit may make any signal's earlier values facts.
    pub fn record_all(&mut self) {
        self.is_recorded.fill(true);
    }

    /// The ways in which registers read a signal.
    pub fn dials_of(&self, id: SignalId) -> impl Iterator<Item = Metering> {
        self.meterings[id.index()].iter().copied().filter(Metering::is_dial)
    }

    pub fn note_dials(&mut self, id: SignalId) {
        let new = Vec::from_iter(self.dials_of(id).filter(|it| !self.facts.written[id.index()].dials.contains(it)));
        self.facts.written[id.index()].dials.extend(new);
    }

    fn resize(&mut self, len: usize) {
        let Facts { definitions, written, shown, first_values, .. } = &mut self.facts;
        definitions.resize_with(len, Definition::default);
        written.resize_with(len, Updates::default);
        shown.resize_with(len, Updates::default);
        first_values.resize(len, Value::Int(0));
    }

    fn define(&mut self, graph: &Graph, date: EditDate, is_added: impl Fn(SignalId) -> bool) {
        self.onsets.push(date.onset());
        self.ranked_by = None;
        graph.ids().for_each(|id| self.facts.define(graph, id, date, is_added(id)));
        graph.ids().for_each(|id| self.facts.find_price_parts(id, &self.onsets));
        let len = self.facts.definitions.len();
        (self.meterings, self.is_recorded, self.repriced) = (vec![vec![]; len], vec![false; len], vec![vec![]; len]);
        (self.listers, self.has_news) = (vec![vec![]; len], vec![false; len]);
        self.facts.news = News { listings: vec![vec![]; len], updates: vec![], runs: vec![0..0; len] };
        for (id, reader) in (0..).map(SignalId).zip(&self.facts.definitions) {
            for (place, input) in (0..).zip(reader.listings.iter().map(|listing| listing.input.index())) {
                self.listers[input].extend((id.index() < graph.len()).then_some((id, place)));
                self.is_recorded[input] |= reader.takes_values_of(&self.facts.definitions[input]);
                let new = Vec::from_iter(reader.meterings().flatten().filter(|it| !self.meterings[input].contains(it)));
                self.meterings[input].extend(new);
            }
            reader.price_parts.iter().for_each(|part| self.is_recorded[part.signal.index()] |= part.goes_by_waves);
        }
        (0..len as u32).for_each(|id| self.walk(SignalId(id), true));
        let meters = self.facts.written.iter_mut().chain(&mut self.facts.shown).flat_map(|it| it.meters.values_mut());
        meters.flat_map(|meter| &mut meter.tracks).for_each(|track| track.amounts.end_wave());
    }

    /// `heirs` has the new number of each signal of the old graph that stays.
    pub fn edit(&mut self, old: &Graph, new: &Graph, heirs: &[Option<SignalId>], date: EditDate) -> Vec<SignalId> {
        for reader in old.ids() {
            let stays = new.find(old.name(reader)).map_or(&[][..], |namesake| new.inputs(namesake));
            for &input in old.inputs(reader) {
                let times = |list: &[SignalId], input| list.iter().filter(|&&it| Some(it) == input).count();
                self.facts.definitions[input.index()].was_lost |=
                    times(stays, heirs[input.index()]) < times(old.inputs(reader), Some(input));
            }
        }
        // A total that replaces another goes on with its wirings.
        let (forebears, mut heirs) = (successions(old, &self.facts, new), heirs.to_vec());
        for (&id, was) in &forebears {
            (heirs[was.index()], self.facts.definitions[was.index()].was_lost) = (Some(id), true);
        }
        // What a removed running total has given stays, so it goes on with copies of the facts that it had.
        let mut copies = BTreeMap::new();
        for id in old.ids().filter(|id| heirs[id.index()].is_none()) {
            let mut definition = self.facts.definitions[id.index()].clone();
            if definition.is_total {
                definition.renumber(|input| self.copy(input, &mut copies));
                self.facts.definitions[id.index()] = definition;
            }
        }
        let (before, mut spare) = (std::mem::take(&mut self.facts), (new.len() as u32..).map(SignalId));
        let number = |was| heirs.get(was).copied().flatten().or_else(|| spare.next()).expect("numbers never end");
        let numbers = Vec::from_iter((0..before.definitions.len()).map(number));
        self.resize(numbers.iter().map(|id| id.index() + 1).fold(new.len(), usize::max));
        let signals = before.definitions.into_iter().zip(before.written).zip(before.shown).zip(before.first_values);
        for ((((mut definition, written), shown), first), id) in signals.zip(&numbers) {
            definition.renumber(|was| numbers[was.index()]);
            let (facts, id) = (&mut self.facts, id.index());
            (facts.definitions[id], facts.written[id], facts.shown[id], facts.first_values[id]) =
                (definition, written, shown, first);
        }
        for was in old.ids().filter(|was| heirs[was.index()].is_none()) {
            if let Some(id) = new.find(old.name(was)) {
                let form = self.facts.definitions[numbers[was.index()].index()].form.clone();
                let replaces = Some(numbers[was.index()]).filter(|_| new.rule_set() >= wavefront_graph::RuleSet::Five);
                self.facts.definitions[id.index()] =
                    Definition { is_replacement: true, replaces, form, ..Definition::default() };
            }
        }
        self.holders = self.holders.iter().filter_map(|was| heirs[was.index()]).collect();
        self.define(new, date, |id| new.predecessor(id, old).is_none() && !forebears.contains_key(&id));
        self.facts.definitions.iter_mut().for_each(|definition| definition.replaces = None);
        numbers
    }

    fn copy(&mut self, id: SignalId, copies: &mut BTreeMap<SignalId, SignalId>) -> SignalId {
        if let Some(&copy) = copies.get(&id) {
            return copy;
        }
        let mut definition = self.facts.definitions[id.index()].clone();
        definition.renumber(|input| self.copy(input, copies));
        let Facts { definitions, written, shown, first_values, .. } = &mut self.facts;
        definitions.push(definition);
        written.push(written[id.index()].clone());
        shown.push(shown[id.index()].clone());
        first_values.push(first_values[id.index()].clone());
        *copies.entry(id).or_insert(SignalId(definitions.len() as u32 - 1))
    }

    pub fn release(&mut self, graph: &Graph, now: Moment) {
        let is_ranked = graph.rule_set() >= wavefront_graph::RuleSet::Seven;
        let has_new_rules = self.ranked_by.replace(is_ranked) != Some(is_ranked);
        for source in graph.ids().take(if has_new_rules { graph.source_count() } else { 0 }) {
            let is_ranked = is_ranked && graph.merge(source) != wavefront_graph::Merge::Sum;
            let dial = DialTerms::of(graph.tracks(source)).filter(|_| is_ranked);
            if self.facts.written[source.index()].follow_rules(is_ranked, dial, now) {
                self.note_writing(source);
            }
        }
        for source in std::mem::take(&mut self.holders) {
            let (written, merge, limits) =
                (&mut self.facts.written[source.index()], graph.merge(source), limits_of(graph, source));
            // An edit may have made it a mapping, whose values wait for no end.
            if graph.is_mapping(source) && graph.rule_set() >= wavefront_graph::RuleSet::Five {
                written.take_held_intervals().into_iter().for_each(|fact| written.write(fact, merge, limits, now));
            }
            written.release(merge, limits.1, now);
            self.note_writing(source);
        }
    }

    pub fn write(&mut self, graph: &Graph, mut updates: Vec<Update>, now: Moment, doubt_ms: u64) {
        updates.sort_by_key(|update| update.source);
        let runs = Vec::from_iter(updates.chunk_by(|one, next| one.source == next.source));
        let sources = Vec::from_iter(runs.iter().map(|run| run[0].source));
        for_each_of(&mut self.facts.written, &sources, |place, written| {
            let (merge, (ahead_ms, remember)) = (graph.merge(sources[place]), limits_of(graph, sources[place]));
            let limits = (ahead_ms + doubt_ms, remember);
            runs[place].iter().cloned().for_each(|update| match update {
                Update { at_ms: None, key, value: Some(value), .. } => written.write_undated(key, value, now),
                _ => written.write(update.into_fact().expect("a withdrawal has a date"), merge, limits, now),
            });
        });
        sources.into_iter().for_each(|source| self.note_writing(source));
    }

    fn note_writing(&mut self, source: SignalId) {
        let written = &self.facts.written[source.index()];
        self.holders.extend(written.is_holding().then_some(source));
        if !written.touched.is_empty() {
            self.announce(source);
        }
    }

    fn announce(&mut self, id: SignalId) {
        if !std::mem::replace(&mut self.has_news[id.index()], true) {
            self.touched.push(id);
            self.listers[id.index()]
                .iter()
                .for_each(|&(reader, place)| self.facts.news.listings[reader.index()].push(place));
        }
    }

    /// Once a signal has all its updates of this wave.
    fn settle(&mut self, id: SignalId) {
        let mut news = std::mem::take(&mut self.facts.news.updates);
        let first = news.len() as u32;
        self.facts.updates(id).each_meter(Scope::News, |key, meter| {
            meter.entries.each(
                Scope::News,
                |_| false,
                |entry, is_gone| news.extend(Quantity::of(entry).map(|it| (key, it, is_gone))),
            );
        });
        (self.facts.news.runs[id.index()], self.facts.news.updates) = (first..news.len() as u32, news);
        self.walk(id, self.is_afresh);
    }

    /// Once all is written. Gives the sources whose values must be worked out, rising.
    pub fn settle_sources(&mut self, graph: &Graph, now: Moment) -> Vec<SignalId> {
        self.touched.sort_unstable();
        self.touched.iter().for_each(|source| self.facts.written[source.index()].judge_estimates(now));
        let sources =
            if self.is_afresh { graph.ids().take(graph.source_count()).collect() } else { self.touched.clone() };
        sources.iter().for_each(|&source| self.settle(source));
        sources
    }

    fn walk(&mut self, id: SignalId, is_afresh: bool) {
        let Facts { definitions, written, shown, .. } = &mut self.facts;
        let Updates { meters, touched, .. } =
            if definitions[id.index()].is_source() { &mut written[id.index()] } else { &mut shown[id.index()] };
        for metering in &self.meterings[id.index()] {
            match is_afresh {
                true => meters.values_mut().for_each(|meter| meter.walk(metering, true)),
                false => touched.iter().for_each(|key| meters.entry(*key).or_default().walk(metering, false)),
            }
        }
    }

    pub fn note_value(&mut self, id: SignalId, is_source: bool, value: &Value, now: Moment) {
        if self.is_recorded[id.index()] {
            self.facts.shown[id.index()].write_undated(0, value.clone(), now);
            self.settle(id);
        } else if !is_source {
            self.facts.shown[id.index()].has_new_update = true;
        }
        self.announce(id);
    }

    /// Before a reactor is worked out.
    pub fn prepare(&mut self, id: SignalId) {
        let (facts, definition) = (&self.facts, &self.facts.definitions[id.index()]);
        let with_news = &facts.news.listings[id.index()];
        let totals = with_news.iter().map(|&place| &definition.listings[place as usize]).filter(|it| it.takes_growth);
        let mut repriced = Vec::from_iter(totals.flat_map(|it| self.repriced[it.input.index()].clone()));
        for part in &definition.price_parts {
            facts.updates_of_part(part).each_meter(Scope::News, |_, meter| {
                let mut note = |changed_ms: u64| {
                    // It holds until the key's next.
                    let next =
                        |scope| meter.next(scope, |at| at.time_ms <= changed_ms).map_or(NEVER, |at| at.time_ms + 1);
                    repriced.push(facts.waited_from_ms(id, changed_ms)..next(Scope::Old).max(next(Scope::All)));
                };
                meter.entries.each(Scope::News, |_| false, |entry, _| note(entry.at.time_ms));
            });
        }
        let has_news = !repriced.is_empty() || !with_news.is_empty();
        // A quotient is no sum over the facts.
        repriced.extend((has_news && definition.divides()).then_some(0..NEVER));
        repriced.sort_by_key(|times| times.start);
        repriced.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            earlier.end = if touches { earlier.end.max(later.end) } else { earlier.end };
            touches
        });
        self.repriced[id.index()] = repriced;
        if has_news {
            self.announce(id);
        }
    }

    /// Gives the parts by which its growth differs from that of the wave before, or all parts if this wave starts afresh.
    /// `reach_ms` is the caller's to keep: none of its amounts lasts beyond it.
    pub fn new_growth(&self, id: SignalId, reach_ms: &mut u64, cuts: Cuts, mut each: impl FnMut(Part)) {
        let (mut done_ms, reached_ms) = (0, *reach_ms);
        let mut give = |scope, from_ms, until_ms| {
            self.facts.growth(id, Stretch { scope, from_ms, until_ms }, cuts, &mut |part| {
                *reach_ms = part.end_ms.max(*reach_ms);
                each(Part { value: if scope == Scope::Old { -part.value } else { part.value }, ..part });
            });
        };
        if self.is_afresh {
            return give(Scope::All, 0, NEVER);
        }
        let repriced = self.repriced[id.index()].iter().filter(|times| times.start <= reached_ms).cloned();
        for Range { start, end } in repriced.chain(std::iter::once(NEVER..NEVER)) {
            if done_ms < start && self.has_news[id.index()] {
                give(Scope::News, done_ms, start);
            }
            if start < end {
                give(Scope::Old, start, end);
                give(Scope::All, start, end);
            }
            done_ms = end;
        }
    }

    pub fn end_wave(&mut self, graph: &Graph, now: Moment) {
        self.touched.sort();
        let sources = &self.touched[..self.touched.partition_point(|&id| graph.is_source(id))];
        for_each_of(&mut self.facts.written, sources, |place, written| {
            written.end_wave(limits_of(graph, sources[place]).1, now.date_ms)
        });
        for id in self.touched.drain(..) {
            if !graph.is_source(id) || self.is_recorded[id.index()] {
                self.facts.shown[id.index()].end_wave(RECORDED_MIN, now.date_ms);
                self.facts.news.listings[id.index()].clear();
            }
            (self.has_news[id.index()], self.facts.news.runs[id.index()]) = (false, 0..0);
        }
        self.facts.news.updates.clear();
    }
}
