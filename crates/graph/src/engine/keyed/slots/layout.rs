//! Which signals have columns, and who reads whose runs.

use super::mappings::{NEVER, put_mapping};
use super::table::WORDS;
use super::{Given, KeySlot, RowTable, SlotColumn, SlotFeed, SlotPlan};
use crate::engine::keyed::circuit::{KeyedRole, KeyedSignal};
use crate::engine::keyed::metering::{Lead, leads_of};
use crate::engine::keyed::part::PartBody;
use crate::engine::plain::taps::Supply;
use crate::types::amounts::empty_for_like_wave;
use crate::{Graph, Part};
use itertools::Itertools;

/// What the slotted plan keeps of one signal. By default it has no share in that plan.
#[derive(Default)]
pub(crate) struct SignalSlots {
    /// The place of its space's rows.
    pub table: usize,
    /// Of a source that takes runs, and of a reactor with words.
    pub(super) column: Option<SlotColumn>,
    /// Of a mapping: from when its newest value holds, and that value.
    pub(super) mapping: Option<SlotColumn>,
    /// Of a reactor that takes its runs by slots.
    pub(super) plan: Option<SlotPlan>,
    /// All its readers take runs by slots. So its parts' news leave out those, and changes from one int to another.
    pub is_quiet: bool,
    /// What its slotted readers take.
    pub supplies: Vec<Supply>,
    /// By part.
    pub(super) lanes: Vec<Lane>,
    /// The part that was settled last had rows without values, so the next ones are likely to.
    pub(super) has_cold_values: bool,
    /// The rest is of the open wave.
    pub feed: SlotFeed,
    /// The values that runs have left, until they are settled.
    pub given: Vec<Given>,
    /// The parts with news that go by slots, each with the growth of its ints. One may come again.
    pub news: Vec<(u32, i128)>,
    /// If it has `supplies`: the parts whose news slotted readers must see too.
    pub unusual: Vec<u32>,
}

/// What the slotted plan keeps of one part.
#[derive(Clone, Default)]
pub(crate) struct Lane {
    pub(super) gate: Gate,
    /// Nothing but its keys' news makes its operator do anything, while the clocks are not before `clock_ms`.
    pub(super) is_calm: bool,
    /// Of the last wave in which it ran or was skipped.
    pub(super) clock_ms: u64,
    /// It has been skipped since its state was told so.
    pub(super) is_behind: bool,
    /// The slots whose rows have changed since the last checkpoint.
    pub(super) changed: Vec<KeySlot>,
}

/// What becomes of a part's runs.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Gate {
    /// It is another engine's, or runs no key.
    #[default]
    Shut,
    Declined,
    Offered,
}

/// Gives the signals their columns, and the tables that have those.
pub(crate) fn lay_out(signals: &mut [KeyedSignal], graph: &Graph) -> Vec<RowTable> {
    let (mut tables, mut spaces) = (Vec::<RowTable>::new(), Vec::new());
    for signal in signals.iter_mut() {
        let table = spaces.iter().position(|space| *space == signal.space).unwrap_or(spaces.len());
        if table == spaces.len() {
            spaces.push(signal.space.clone());
            tables.push(RowTable::new(signal.space.parts));
        }
        let is_source = graph.is_source(signal.id);
        let is_kept = !is_source && signal.parts.iter().flatten().any(|part| part.is_told || part.ledger.is_some());
        let feed =
            SlotFeed::of_tracks(is_source.then(|| graph.tracks(signal.id)).into_iter().flatten().copied().sorted());
        signal.slots = SignalSlots { table, is_quiet: !is_kept, feed, ..SignalSlots::default() };
    }
    for place in 0..signals.len() {
        let (before, [signal, ..]) = signals.split_at_mut(place) else { unreachable!("it is there") };
        signal.join_inputs(before, graph, &mut tables);
    }
    for signal @ &mut KeyedSignal { space: crate::KeySpace { parts, .. }, .. } in signals {
        let slots = &mut signal.slots;
        let word_count = match &signal.role {
            KeyedRole::Source(rules) => {
                (rules.takes_runs() && slots.is_quiet && !slots.supplies.is_empty()).then_some(0)
            }
            _ => slots.plan.as_ref().map(|plan| plan.word_count).filter(|_| !signal.is_partial),
        };
        slots.column = word_count.map(|count| tables[slots.table].add_column(WORDS + count));
        slots.is_quiet &= slots.column.is_some();
        if slots.column.is_some() || slots.plan.is_some() {
            slots.lanes = vec![Lane::default(); parts as usize];
        }
    }
    tables
}

impl KeyedSignal {
    /// Whether it looks at its inputs' news only where those are unusual.
    pub(crate) fn goes_by_slots(&self, graph: &Graph) -> bool {
        self.slots.plan.is_some() && self.lapse(graph).is_none()
    }

    /// Tells the signals that a reactor uses what it needs of them.
    fn join_inputs(&mut self, before: &mut [Self], graph: &Graph, tables: &mut [RowTable]) {
        let KeyedRole::Reactor(reactor) = &self.role else { return };
        let (plan, leads) = (reactor.operator.slot_plan(graph, self.id), leads_of(graph, self.id));
        for input in reactor.aligned.iter().filter(|_| plan.is_some()) {
            let KeyedSignal { id, slots, .. } = &mut before[*input];
            if graph.is_source(*id) && graph.is_mapping(*id) && slots.mapping.is_none() {
                slots.mapping = Some(tables[slots.table].add_mapping());
            }
        }
        // A key's first run also brings it all amounts of a plain input.
        self.slots.plan = plan.filter(|_| leads.iter().all(|lead| lead.is_keyed));
        let watched = plan.and_then(|plan| plan.watched).map(|source| Lead::whole(source, true));
        for lead in leads.iter().chain(&watched).filter(|_| self.slots.plan.is_some()) {
            let place = Self::place(before, lead.input, false).expect("what a reactor uses is held");
            let supplies = &mut before[place].slots.supplies;
            supplies.extend(Some(lead.tap.supply).filter(|it| !supplies.contains(it)));
        }
        let reads_news = !self.goes_by_slots(graph);
        let first = graph.part_id(Part { signal: self.id, index: 0, is_partial: self.is_partial });
        for used in graph
            .keyed_reads(first)
            .into_iter()
            .flatten()
            .filter_map(|(id, _)| graph.part(id))
            .filter(|it| !it.is_partial)
        {
            if let Some(input) = Self::place(before, used.signal, false).map(|place| &mut before[place]) {
                input.slots.is_quiet &= !reads_news && input.space == self.space;
            }
        }
    }

    /// Once its parts have their news: feeds the runs among those, and takes what they say of mappings out of the rows.
    pub(crate) fn feed_news(&mut self, tables: &mut [RowTable]) {
        let SignalSlots { table, supplies, feed, mapping, news, unusual, .. } = &mut self.slots;
        for &index in self.touched.iter().take_while(|_| !supplies.is_empty() || mapping.is_some()) {
            let (part, table) =
                (self.parts[index as usize].as_deref_mut().expect("it is touched"), &mut tables[*table]);
            // A reactor with a ledger may be a price, whose readers follow each value.
            match part.news.usual_growth().filter(|_| part.ledger.is_none() && !supplies.is_empty()) {
                _ if part.news.is_empty() => continue,
                Some(growth) => {
                    news.push((index, growth));
                    part.news.is_fed = true;
                }
                None => unusual.push(index),
            }
            for &supply in &*supplies {
                let amounts = match (supply, &part.body) {
                    (Supply::Track(of), PartBody::Source(source)) => source.tracked(of),
                    (Supply::Track(_), _) => None,
                    _ => Some(&part.news.amounts),
                };
                amounts.into_iter().for_each(|amounts| feed.extend(supply, amounts, |key| table.slot(index, key)));
            }
            for (change, column) in part.news.changes.iter().zip(mapping.iter().cycle()) {
                let slot = table.slot(index, change.key);
                table.words(slot, *column)[0].set(NEVER);
            }
        }
    }

    /// Comes before its parts forget their news.
    pub(crate) fn end_slotted_wave(&mut self, tables: &[RowTable]) {
        let SignalSlots { table, feed, mapping, news, unusual, given, .. } = &mut self.slots;
        for (&index, column) in self.touched.iter().zip(mapping.iter().cycle()) {
            let (part, table) = (self.parts[index as usize].as_deref().expect("it is touched"), &tables[*table]);
            let PartBody::Source(source) = &part.body else { unreachable!("only sources are mappings") };
            for (key, slot) in part.news.changes.iter().filter_map(|it| Some((it.key, table.find(index, it.key)?))) {
                // A key may have several changes.
                if table.words(slot, *column)[0].get() == NEVER {
                    put_mapping(table.words(slot, *column), source.newest.take(key));
                }
            }
        }
        assert!(given.is_empty(), "a signal settles all its values");
        feed.clear();
        empty_for_like_wave(news);
        empty_for_like_wave(unusual);
    }
}
