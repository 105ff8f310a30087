//! What an operator implements to take runs by slots, and the loop that offers them.

use super::layout::Gate;
use super::table::{MARK, WORDS, mark};
use super::{FedRun, Given, KeySlot, Lane, PlacedKey, RowTable, SignalSlots, SlotColumn, SlotFeed};
use crate::engine::keyed::circuit::{KeyedRole, KeyedSignal};
use crate::engine::keyed::metering::{KeyedIntake, Lead, Sums};
use crate::engine::keyed::operator::{AnyOperator, AnyState};
use crate::engine::keyed::part::{HeldPart, PartBody, Running};
use crate::engine::keyed::{KeyedWave, Operator, PartView, Run, Shape};
use crate::engine::plain::taps::Supply;
use crate::types::work;
use crate::{RuleSet, SignalId};
use std::any::Any;
use std::cell::Cell;
use std::marker::PhantomData;

/// The rows of so many runs are on their way from memory.
const RUNS_AHEAD: usize = 12;
/// After a row without words, so many further ones are expected to have none.
const COLD_RUNS: usize = 4 * RUNS_AHEAD;
const OWN: &str = "a plan gets only its own operator and states";

/// An operator with a slotted plan. Its [`run`](Operator::run) must [evict](PartView::evict) each key that it visits,
/// and reads no number among its inputs' values or its own but those that its news name.
pub(crate) trait Slotted: Operator<State: Clone> + Sized {
    /// An array of ints. Partial sides have none.
    type Words: Copy + Default + PartialEq + AsRef<[i64]> + AsMut<[i64]>;

    /// `None` if the key's state is unusual.
    fn pack(state: &Self::State, key: u64) -> Option<Self::Words>;

    /// Fetches what packing or unpacking the key will touch.
    fn prefetch_key(_: &Self::State, _key: u64) {}

    /// So many keys are about to be unpacked.
    fn expect(_: &mut Self::State, _count: usize) {}

    /// Takes back words that have changed since they were packed.
    fn unpack(state: &mut Self::State, key: u64, words: Self::Words);

    /// Comes after [`begin`](Operator::begin) and before any part runs, if some part has news that only its feed has.
    fn run_slots(&mut self, offer: Offer<Self>);

    /// Whether a part may be skipped in later waves, if all its news are runs that are taken and the clocks go on.
    fn is_calm(_: &Self::State) -> bool {
        true
    }

    /// Comes first for a part that may not be skipped. Tells whether its runs may be offered.
    fn open(&mut self, _: &mut Self::State, _: PartView) -> bool {
        true
    }

    /// Before a part runs or is saved: the clocks of the last wave in which it was skipped, if that was its last.
    fn note_skipped(_: &mut Self::State, _clock_ms: u64) {}
}

/// A key, with one signal's column of its row.
pub(super) type KeyColumn<'a> = (u64, &'a [Cell<i64>]);

/// A [`Slotted`] operator with its type erased.
#[derive(Clone, Copy)]
pub(crate) struct SlotPlan {
    pub(super) word_count: usize,
    /// A source of which it takes the readings too, though no lead brings them.
    pub(super) watched: Option<SignalId>,
    pub(super) unpack: fn(&mut AnyState, &[KeyColumn]),
    /// Whether the state packs to these words.
    pub(super) packs_to: fn(&AnyState, u64, &[Cell<i64>]) -> bool,
    pub(super) copy: fn(&AnyState) -> AnyState,
    pub(super) note_skipped: fn(&mut AnyState, u64),
    is_calm: fn(&AnyState) -> bool,
    open: fn(&mut dyn Any, &mut AnyState, PartView) -> bool,
    run: fn(&mut dyn Any, Offered),
}

#[inline(always)]
fn load<O: Slotted>(cells: &[Cell<i64>]) -> O::Words {
    let mut words = O::Words::default();
    let len = words.as_ref().len();
    words.as_mut().iter_mut().zip(&cells[WORDS..WORDS + len]).for_each(|(word, cell)| *word = cell.get());
    words
}

impl SlotPlan {
    pub fn of<O: Slotted>() -> Self {
        fn state<O: Slotted>(state: &mut AnyState) -> &mut O::State {
            state.downcast_mut().expect(OWN)
        }
        Self {
            watched: None,
            word_count: O::Words::default().as_ref().len(),
            unpack: |own, all| {
                let state = state::<O>(own);
                (!all.is_empty()).then(|| O::expect(state, all.len()));
                for (nth, &(key, cells)) in all.iter().enumerate() {
                    all.get(nth + RUNS_AHEAD).into_iter().for_each(|&(key, _)| O::prefetch_key(state, key));
                    O::unpack(state, key, load::<O>(cells));
                }
            },
            packs_to: |own, key, cells| O::pack(own.downcast_ref().expect(OWN), key) == Some(load::<O>(cells)),
            copy: |own| Box::new(own.downcast_ref::<O::State>().expect(OWN).clone()),
            note_skipped: |own, clock_ms| O::note_skipped(state::<O>(own), clock_ms),
            is_calm: |own| O::is_calm(own.downcast_ref().expect(OWN)),
            open: |operator, own, part| operator.downcast_mut::<O>().expect(OWN).open(state::<O>(own), part),
            run: |operator, all| operator.downcast_mut::<O>().expect(OWN).run_slots(Offer(all, PhantomData)),
        }
    }

    #[must_use]
    pub fn watching(self, watched: Option<SignalId>) -> Self {
        Self { watched, ..self }
    }
}

/// A run that its part's operator must count.
#[derive(Clone, Copy)]
pub(crate) struct Declined<'a> {
    pub slot: KeySlot,
    /// The place of its lead, unless it is of the [watched](SlotPlan::watching) source.
    pub lead: Option<usize>,
    pub run: Run<'a>,
}

/// A wave's runs for one operator.
pub(crate) struct Offer<'a, 'w, O>(Offered<'a, 'w>, PhantomData<O>);

struct Offered<'a, 'w> {
    wave: KeyedWave<'w>,
    parts: &'a [Option<Box<HeldPart>>],
    slots: &'a mut SignalSlots,
    declined: &'a mut Vec<Declined<'w>>,
}

/// What a run that is taken makes.
pub(crate) struct SlotOutput<'a> {
    taken: FedRun<'a>,
    feed: &'a mut SlotFeed,
    given: &'a mut Vec<Given>,
    joins_sums: bool,
    has_told: bool,
}

impl SlotOutput<'_> {
    /// The last value that a key is given in a wave stands.
    #[inline(always)]
    pub fn set(&mut self, int: i64) {
        Given { slot: self.taken.head.slot, key: self.taken.head.key, int }.add_to(self.given);
    }

    /// Tells the run as it is.
    #[inline(always)]
    pub fn pass_on(&mut self) {
        self.feed.pass_on(self.taken);
        self.has_told = true;
    }

    /// Tells ints that have no span. From version 6 on, those of a key's runs that follow each other are joined, so a
    /// correction tells one or none.
    #[inline(always)]
    pub fn push_sums(&mut self, sums: Sums) {
        let (key, slot) = (self.taken.head.key, self.taken.head.slot);
        if self.joins_sums && self.feed.join_sum(key, |time_ms| sums.alike(time_ms)).is_some() {
            return;
        }
        for &(start_ms, int) in sums.all.iter().filter(|&&(_, int)| int != 0) {
            self.feed
                .push(Run { key, start_ms, step_ms: 1, shape: Shape::Point, is_taken_back: false, ints: &[int] }, slot);
            self.has_told = true;
        }
    }
}

impl<'w, O: Slotted> Offer<'_, 'w, O> {
    pub fn wave(&self) -> KeyedWave<'w> {
        self.0.wave
    }

    /// By how much an input's ints have grown in the parts that run, as far as that goes by slots.
    pub fn growth(&self, input: SignalId) -> i128 {
        let runs = |&&(part, _): &&(u32, i128)| self.0.slots.lanes[part as usize].gate != Gate::Shut;
        self.0.wave.signal(input).slots.news.iter().filter(runs).map(|&(_, growth)| growth).sum()
    }

    /// Offers each run that the wiring leaves as it is, of each key that has no input in error. `take` counts it as it
    /// would be counted among all of its key's news. Or it gives `None` before it tells anything, and the words stay.
    #[inline]
    pub fn each(
        self,
        intake: &KeyedIntake,
        mut take: impl FnMut(FedRun, PlacedKey, &mut O::Words, &mut SlotOutput) -> Option<()>,
    ) {
        self.each_with_watched(intake, |_, run, key, words, out| take(run, key, words, out));
    }

    /// The same, and before those the runs of the [watched](SlotPlan::watching) source, for which `take` gets true.
    #[inline]
    pub fn each_with_watched(
        self,
        intake: &KeyedIntake,
        mut take: impl FnMut(bool, FedRun, PlacedKey, &mut O::Words, &mut SlotOutput) -> Option<()>,
    ) {
        let Offered { wave, parts, slots: SignalSlots { table, column, plan, lanes, feed, given, news, .. }, declined } =
            self.0;
        let (table, column, has_errors) = (&wave.tables[*table], *column, intake.has_errors(wave));
        let joins_sums = wave.graph().rule_set() >= RuleSet::Six;
        let word_count = size_of::<O::Words>() / size_of::<i64>();
        let (has_words, mappings) = (word_count > 0, table.mappings());
        let column = if has_words { column.expect("it has words").of_len(WORDS + word_count) } else { mappings };
        let (watched, lanes) =
            (plan.and_then(|plan| plan.watched).map(|source| Lead::whole(source, true)), &mut lanes[..]);
        let leads = intake.leads(wave).iter().enumerate().map(|(place, lead)| (Some(place), lead));
        for (place, lead) in watched.iter().map(|lead| (None, lead)).chain(leads) {
            let runs = wave.signal(lead.input).slots.feed.runs(lead.tap.supply);
            let (whole, heads, mut cold_until) = (lead.whole_times(), &runs.heads[..], 0);
            let declined_before = declined.len();
            for (nth, fed) in runs.iter().enumerate() {
                if let Some(ahead) = heads.get(nth + RUNS_AHEAD).map(|it| table.row(it.slot)) {
                    ahead.prefetch(mappings);
                    has_words.then(|| ahead.prefetch(column));
                }
                if has_words && nth < cold_until {
                    let ahead = heads.get(nth + RUNS_AHEAD / 2);
                    ahead.into_iter().for_each(|it| prefetch_state::<O>(parts, (table, column), it.slot));
                }
                let (key, slot) = (fed.head.key, fed.head.slot);
                let (lane, row) = (&mut lanes[slot.part as usize], table.row(slot));
                let is_usual = lane.gate == Gate::Offered
                    && (whole.start <= fed.times().start && fed.times().end <= whole.end)
                    && (!has_errors || is_sound(intake, &wave, slot, key));
                let cells = if has_words { row.words(column) } else { &[] };
                let marks = if has_words { cells[MARK].get() } else { 0 };
                let words = match marks & (mark::HAS_WORDS | mark::DECLINED) {
                    _ if !is_usual => None,
                    _ if !has_words => Some(O::Words::default()),
                    mark::HAS_WORDS => Some(load::<O>(cells)),
                    0 => {
                        cold_until = nth + COLD_RUNS;
                        pack::<O>(parts, slot, key)
                    }
                    _ => None,
                };
                let mut out = SlotOutput { taken: fed, feed, given, joins_sums, has_told: false };
                if let Some(mut words) = words
                    && take(
                        place.is_none(),
                        fed,
                        PlacedKey { key, part: slot.part, row: Some(row) },
                        &mut words,
                        &mut out,
                    )
                    .is_some()
                {
                    if has_words {
                        words.as_ref().iter().zip(&cells[WORDS..]).for_each(|(&word, cell)| cell.set(word));
                        lane.note_change(slot, &cells[MARK], mark::HAS_WORDS | mark::NEW_WORDS);
                        if out.has_told && news.last().is_none_or(|last| last.0 != slot.part) {
                            news.push((slot.part, 0));
                        }
                    }
                } else if lane.gate != Gate::Shut {
                    has_words.then(|| cells[MARK].set(marks | mark::DECLINED));
                    declined.push(Declined { slot, lead: place, run: fed.run() });
                }
            }
            work::note_slotted_runs(heads.len() - (declined.len() - declined_before));
        }
        for cell in declined.iter().filter(|_| has_words).map(|it| &table.words(it.slot, column)[MARK]) {
            cell.set(cell.get() & !mark::DECLINED);
        }
    }
}

#[inline(never)]
fn is_sound(intake: &KeyedIntake, wave: &KeyedWave, slot: KeySlot, key: u64) -> bool {
    intake.check(wave.part(slot.part), key).is_ok()
}

#[inline(never)]
fn pack<O: Slotted>(parts: &[Option<Box<HeldPart>>], slot: KeySlot, key: u64) -> Option<O::Words> {
    O::pack(state_of::<O>(parts, slot).expect("only owned parts are offered runs"), key)
}

#[inline(never)]
fn prefetch_state<O: Slotted>(
    parts: &[Option<Box<HeldPart>>],
    (table, column): (&RowTable, SlotColumn),
    slot: KeySlot,
) {
    if table.words(slot, column)[MARK].get() & mark::HAS_WORDS == 0 {
        state_of::<O>(parts, slot).into_iter().for_each(|state| O::prefetch_key(state, table.key(slot)));
    }
}

fn state_of<O: Slotted>(parts: &[Option<Box<HeldPart>>], slot: KeySlot) -> Option<&O::State> {
    let HeldPart { body: PartBody::Reactor(running), .. } = parts[slot.part as usize].as_deref()? else { return None };
    Some(running.state.downcast_ref().expect(OWN))
}

impl Lane {
    #[inline(always)]
    pub(super) fn note_change(&mut self, slot: KeySlot, marks: &Cell<i64>, more: i64) {
        if marks.replace(marks.get() | more | mark::LISTED) & mark::LISTED == 0 {
            self.changed.push(slot);
        }
    }

    pub(super) fn catch_up(&mut self, plan: &SlotPlan, state: &mut AnyState) {
        if std::mem::take(&mut self.is_behind) {
            (plan.note_skipped)(state, self.clock_ms);
        }
    }
}

/// The words of the part that runs.
#[derive(Clone, Copy)]
pub(crate) struct OwnWords<'a> {
    pub(super) table: &'a RowTable,
    pub(super) column: Option<SlotColumn>,
    pub(super) changed: &'a [KeySlot],
}

impl<'a> PartView<'a> {
    /// The runs of the [watched](SlotPlan::watching) source that it must count. `None` if those are all in its news.
    pub fn declined_of_watched(self) -> Option<impl Iterator<Item = Run<'a>>> {
        Some(self.declined?.iter().filter(|it| it.lead.is_none()).map(|it| it.run))
    }

    /// Whether [`run_slots`](Slotted::run_slots) has had all that an input has made in this part.
    pub fn has_offered_all(self, input: SignalId) -> bool {
        self.declined.is_some() && self.news(input).is_fed
    }

    /// Takes a key's words out of its row. Gives them if its state lags behind them.
    #[inline]
    pub fn evict<O: Slotted>(self, key: u64) -> Option<O::Words> {
        let OwnWords { table, column, .. } = self.own?;
        let (column, slot) = (column?, table.find(self.index, key)?);
        let cells = table.words(slot, column);
        let marks = cells[MARK].replace(cells[MARK].get() & !(mark::HAS_WORDS | mark::NEW_WORDS));
        (marks & mark::NEW_WORDS != 0).then(|| load::<O>(cells))
    }

    /// Brings the state of all keys up to their words, which stay. It comes before a look at all keys.
    pub fn write_back<O: Slotted>(self, state: &mut O::State) {
        self.own
            .iter()
            .for_each(|own| own.each_new(mark::NEW_WORDS, true, |key, cells| O::unpack(state, key, load::<O>(cells))));
    }
}

impl SignalSlots {
    pub(crate) fn own<'a>(&'a self, tables: &'a [RowTable], index: u32) -> Option<OwnWords<'a>> {
        let changed = self.lanes.get(index as usize).map_or(&[][..], |lane| &lane.changed);
        Some(OwnWords { table: tables.get(self.table)?, column: self.column, changed })
    }

    /// Comes before a part runs.
    pub(crate) fn catch_up(&mut self, index: u32, state: &mut AnyState) {
        self.plan.iter().for_each(|plan| self.lanes[index as usize].catch_up(plan, state));
    }

    /// And this after.
    pub(crate) fn note_run(&mut self, index: u32, running: &Running, clock_ms: u64) {
        if let Some(plan) = &self.plan {
            let lane = &mut self.lanes[index as usize];
            (lane.is_calm, lane.clock_ms) = (running.quarantine.is_empty() && (plan.is_calm)(&running.state), clock_ms);
        }
    }

    pub(crate) fn note_quarantine(&mut self, index: u32) {
        self.lanes.get_mut(index as usize).into_iter().for_each(|lane| lane.is_calm = false);
    }
}

impl KeyedSignal {
    /// Offers a reactor the wave's runs, once it has begun. Adds to the parts that must run, which are rising, and gives
    /// the runs that those must count. `None` if no part has news.
    pub(crate) fn run_slots<'w>(
        &mut self,
        wave: KeyedWave<'w>,
        has_bars: bool,
        indexes: &mut Vec<u32>,
    ) -> Option<Vec<Declined<'w>>> {
        let (Some(plan), KeyedRole::Reactor(reactor)) = (self.slots.plan, &mut self.role) else { return None };
        let (clock_ms, operator): (_, &mut dyn AnyOperator) = (wave.facts.arrival().clock_ms(), &mut *reactor.operator);
        let (mut has_news, known) = (false, indexes.len());
        let quiet = reactor.aligned.iter().flat_map(|&place| &wave.signals[place].slots.news).map(|&(index, _)| index);
        let mut opened = Vec::new();
        for index in indexes.iter().copied().chain(quiet) {
            let lane = &mut self.slots.lanes[index as usize];
            if lane.is_calm && lane.clock_ms <= clock_ms && !has_bars {
                (lane.gate, lane.clock_ms, lane.is_behind, has_news) = (Gate::Offered, clock_ms, true, true);
            } else {
                opened.push(index);
            }
        }
        opened.sort_unstable();
        opened.dedup();
        for index in opened {
            let Some(HeldPart { body: PartBody::Reactor(running), .. }) = self.parts[index as usize].as_deref_mut()
            else {
                continue;
            };
            self.slots.catch_up(index, &mut running.state);
            let part = PartView { own: self.slots.own(wave.tables, index), ..wave.part(index) };
            let is_free = running.quarantine.is_empty() && !has_bars;
            self.slots.lanes[index as usize].gate = match running.quarantine.stops_all() {
                true => Gate::Shut,
                false if is_free && (plan.open)(operator, &mut running.state, part) => Gate::Offered,
                false => Gate::Declined,
            };
            has_news = true;
            indexes.push(index);
        }
        has_news.then_some(())?;
        let mut declined = Vec::new();
        (plan.run)(operator, Offered { wave, parts: &self.parts, slots: &mut self.slots, declined: &mut declined });
        declined.sort_by_key(|it| it.slot.part);
        indexes.extend(declined.iter().map(|it| it.slot.part));
        if indexes.len() > known {
            indexes.sort_unstable();
            indexes.dedup();
        }
        if !self.slots.is_quiet {
            self.tell_parts();
        }
        Some(declined)
    }

    /// Moves the runs that it has made from its feed to its parts' news.
    fn tell_parts(&mut self) {
        let mut feed = std::mem::take(&mut self.slots.feed);
        for fed in feed.runs(Supply::Own).iter() {
            self.touch(fed.head.slot.part).expect("it is owned").news.amounts.push(fed.run());
        }
        feed.clear();
        self.slots.feed = feed;
        self.slots.news.clear();
    }
}
