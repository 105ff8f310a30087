//! What a reactor sees of its inputs in one wave.

use super::former_inputs::Trial;
use super::former_inputs::{AMENDED, APART, PRESENT};
use super::ports::reads::{self, Reads};
use crate::Reading;
use crate::engine::live::{Board, Live, Role, SlotNames, Wires};
use crate::types::change::REPORT;
use crate::{Amend, Amount, Change, Data, Error, Growth, Number, Result, RuleSet, Value};
use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::sync::LazyLock;

/// Stands for an input that a list has lost.
static FORMER: LazyLock<Live> =
    LazyLock::new(|| Live::new(Value::Error("it is no longer an input".into()), Role::Readings));

/// One input in one wave.
pub struct InputView<'a, T, R = reads::All> {
    signal: &'a Live,
    pub(crate) board: &'a Board,
    pub(crate) names: &'a dyn SlotNames,
    pub(crate) slot: u32,
    index: usize,
    /// The slots of its list, if it is in one.
    list: &'a [u32],
    /// Its name, if the list has lost it.
    former: Option<&'a str>,
    types: PhantomData<(T, R)>,
}

impl<'a, T: Data, R: Reads> InputView<'a, T, R> {
    /// Its place in its list of inputs.
    #[inline]
    pub fn index(&self) -> usize {
        self.board.note(PRESENT);
        self.index
    }

    /// The signal's name, which stays when a change of the graph moves it in the list.
    pub fn name(&self) -> &'a str {
        self.former.unwrap_or_else(|| self.names.name(self.slot))
    }

    /// How many updates it has in this wave. A revision is none, and a reactor's change to an error is one.
    #[inline]
    pub fn update_count(&self) -> u64 {
        self.board.has_looked_back.set(true);
        self.signal.update_count.into()
    }

    /// Passes on the input's error. A source's updates stay good when its value overflows, so that is no error to a
    /// reactor which reads only those.
    pub fn check(&self) -> Result<()> {
        match &self.board.intake.fault {
            Some(fault) => Err(fault.clone()),
            None if self.former.is_some() => Ok(()),
            None => check::<R>(self.signal),
        }
    }

    /// The value at the end of this wave, or the error that the input shows.
    #[inline]
    pub fn value(&self) -> Result<T>
    where
        R: reads::Value,
    {
        self.board.note(PRESENT);
        T::from_value(&self.signal.value)
    }

    /// The value at the end of the wave before.
    #[inline]
    pub fn previous(&self) -> Result<T>
    where
        R: reads::Value,
    {
        self.board.has_looked_back.set(true);
        self.board.note(PRESENT);
        T::from_value(self.signal.previous())
    }

    /// The values of this wave's updates, in the order written. A resend, a revision and a change to an error have none.
    pub fn updates(&self) -> impl Iterator<Item = T> + use<'a, T, R>
    where
        R: reads::EachUpdate,
    {
        self.readings().map(|reading| reading.value)
    }

    /// The same updates, with their keys and times.
    pub fn readings(&self) -> impl Iterator<Item = Reading<T>> + use<'a, T, R>
    where
        R: reads::EachUpdate,
    {
        self.all_changes().filter_map(Change::into_reading)
    }

    /// This wave's updates and revisions, in the order written.
    ///
    /// After a change of the graph, they end with those that undo the revisions of what the reactor never counted.
    pub fn changes(&self) -> impl Iterator<Item = Change<T>> + use<'a, T, R>
    where
        R: reads::EachUpdate,
    {
        self.board.note(if self.former.is_some() { AMENDED } else { APART * u8::from(!self.list.is_empty()) });
        let is_first = || self.list.iter().position(|&slot| slot == self.slot) == Some(self.index);
        let board = self.board;
        let places = (!board.amends.is_empty()).then(|| board.amend_places.borrow().get(self.name()).cloned());
        let places = places.flatten().filter(|_| self.former.is_some() || is_first()).unwrap_or_default();
        let amends = places.into_iter().map(move |place| typed(&board.amends[place].change));
        self.listed_changes().chain(amends).chain(self.tried_changes())
    }

    fn tried_changes(&self) -> Vec<Change<T>> {
        match &*self.board.trial.borrow() {
            Trial::Changes(changes) if self.index == 0 && (self.former.is_some() || !self.list.is_empty()) => {
                self.board.note(AMENDED);
                changes.iter().map(typed).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Without its [amends](crate::past::counted).
    pub(crate) fn listed_changes(&self) -> impl Iterator<Item = Change<T>> + use<'a, T, R> {
        let has_dates = self.board.has_dates;
        self.all_changes().map(move |change| Change { at_ms: change.at_ms.filter(|_| has_dates), ..change })
    }

    /// With dates even in a wave of format 1, in which they do not count.
    fn all_changes(&self) -> impl Iterator<Item = Change<T>> + use<'a, T, R> {
        self.board.has_looked_back.set(true);
        let own = self.signal.new_value().map(|value| Reading::new(read_back(T::from_value(value))).into());
        own.into_iter().chain(self.board.changes(self.signal).map(typed))
    }

    /// Its [reports](REPORT) if it makes any, and else these changes.
    fn reports_or(&self, changes: impl Iterator<Item = Change<T>>) -> impl Iterator<Item = Change<T>> {
        let is_metered = self.signal.role == Role::Increments;
        let reports = self.logged().take_while(move |_| is_metered).filter(|change| change.origin == REPORT);
        let mut reports = reports.map(typed).peekable();
        let is_silent = reports.peek().is_none();
        reports.chain(changes.take_while(move |_| is_silent))
    }

    /// What tells of its meters' newest updates.
    pub(crate) fn news(&self) -> impl Iterator<Item = Change<T>>
    where
        R: reads::EachUpdate,
    {
        self.reports_or(self.listed_changes())
    }

    /// The dates of what tells that its meters still report.
    pub(crate) fn signs_of_life(&self) -> impl Iterator<Item = Option<u64>> {
        self.reports_or(self.all_changes()).filter(|change| change.old.is_none()).map(|change| change.at_ms)
    }

    /// See [`Board::splits`].
    pub(crate) fn splits(&self) -> impl Iterator<Item = (&'a Change<Value>, i64)> {
        self.board.splits(self.signal)
    }

    /// What a running total has grown by in this wave, by date. It may be empty if the change of the value says it all.
    pub fn growth(&self) -> impl Iterator<Item = Growth<T>> + use<'a, T, R>
    where
        T: Number,
    {
        let (board, signal) = (self.board, self.signal);
        let own = move || board.logged(signal).filter(|change| change.origin.is_none());
        // A source's changes are kept only if some reader in the same engine asks for them.
        let is_total = !signal.role.is_source() || (signal.role == Role::Events && R::EACH_UPDATE);
        let is_dated = || board.has_dates && own().any(|change| change.at_ms.is_some());
        let has_no_value = (!R::VALUE || signal.value.is_error()) && board.rule_set > RuleSet::Two;
        let is_told =
            is_total && (!signal.role.is_source() || has_no_value || signal.previous().is_error() || is_dated());
        own().take_while(move |_| is_told).cloned().flat_map(Change::amounts).flat_map(|it| read_back(Growth::read(it)))
    }

    /// What a `sum` source that had no value has begun to add to.
    pub(crate) fn start_of_events(&self) -> Option<T> {
        let is_first = self.signal.role == Role::Events && Error::is_missing(self.signal.previous());
        is_first.then(|| T::from_value(self.names.initial(self.slot).unwrap_or(&Value::Int(0))).ok())?
    }

    /// Whether a change of the graph has moved its value in this wave, so that only [`growth`](Self::growth) is growth.
    pub(crate) fn has_jumped(&self) -> bool {
        self.signal.role == Role::Values && self.logged().any(|change| *change == Change::JUMP)
    }

    /// Whether it has no value for lack of readings, as opposed to any other error.
    pub fn is_missing(&self) -> bool {
        Error::is_missing(&self.signal.value)
    }

    pub(crate) fn signal(&self) -> &'a Live {
        self.signal
    }

    pub(crate) fn logged(&self) -> impl Iterator<Item = &'a Change<Value>> + use<'a, T, R> {
        self.board.logged(self.signal)
    }
}

impl<T: Data> InputView<'_, T, reads::OverTime> {
    /// The earliest time for which a later wave can change its value, given the time of this one. A late reading of
    /// a source that it had before a change of the graph can go further back.
    #[inline]
    pub fn open_from_ms(&self, wave_time_ms: u64) -> u64 {
        if self.board.past.has_leaves(self.slot) { 0 } else { wave_time_ms }
    }
}

pub(crate) fn typed<T: Data>(change: &Change<Value>) -> Change<T> {
    read_back(change.try_map(T::from_value))
}

fn read_back<T>(read: Result<T>) -> T {
    read.unwrap_or_else(|error| panic!("an update does not read back: {error}"))
}

fn check<R: Reads>(signal: &Live) -> Result<()> {
    match &signal.value {
        Value::Error(cause) if R::VALUE || !signal.role.is_source() => Err(Error::passed_on(cause.clone())),
        _ => Ok(()),
    }
}

#[cold]
fn check_all<R: Reads>(board: &Board, slots: &[u32]) -> Result<()> {
    board.intake.fault.clone().map_or(Ok(()), Err)?;
    slots.iter().filter_map(|&slot| board.signals.get(slot as usize)).try_for_each(check::<R>)
}

impl Wires<'_> {
    /// What a reactor shows that has given this error. No other input's error hides an unknown one, as a `close` must
    /// wait for that.
    #[cold]
    pub(crate) fn gravest(&self, error: Error) -> Error {
        if self.board.rule_set == RuleSet::Two || !error.gives_way() {
            return error;
        }
        let signals = self.slots.iter().filter_map(|&slot| self.board.signals.get(slot as usize));
        let reactors = signals.filter(|signal| !signal.role.is_source());
        reactors.filter_map(|signal| check::<reads::All>(signal).err()).find(Error::is_unknown).unwrap_or(error)
    }
}

/// A list of inputs in one wave. Everything but `iter` and `values` costs only what was updated.
pub struct InputsView<'a, T, R = reads::All> {
    pub(crate) wires: Wires<'a>,
    types: PhantomData<(T, R)>,
}

impl<'a, T: Data, R: Reads> InputsView<'a, T, R> {
    /// Fails if the reactor has no right value, whatever its inputs show.
    #[inline]
    pub(crate) fn check_own_past(&self) -> Result<()> {
        let board = self.wires.board;
        board.intake.fault.clone().filter(|_| board.rule_set >= crate::RuleSet::Six).map_or(Ok(()), Err)
    }

    pub(crate) fn new(wires: Wires<'a>) -> Self {
        Self { wires, types: PhantomData }
    }

    #[inline]
    pub(crate) fn at(&self, index: usize) -> InputView<'a, T, R> {
        let (Wires { board, names, .. }, slot) = (self.wires, self.wires.slots[index]);
        let (signal, list) = (&board.signals[slot as usize], self.wires.slots);
        InputView { signal, board, names, slot, index, list, former: None, types: PhantomData }
    }

    /// The one input of a port that is no list.
    #[inline]
    pub(crate) fn single(&self) -> InputView<'a, T, R> {
        InputView { list: &[], ..self.at(0) }
    }

    pub(crate) fn trial(&self) -> Trial {
        self.wires.board.trial.borrow().clone()
    }

    pub(crate) fn note(&self, asked: u8) {
        self.wires.board.note(asked);
    }

    pub(crate) fn listed(&self) -> impl Iterator<Item = InputView<'a, T, R>> + use<'a, T, R> {
        let inputs = Self::new(self.wires);
        (0..self.wires.slots.len()).map(move |index| inputs.at(index))
    }

    fn listed_with_news(&self) -> impl Iterator<Item = InputView<'a, T, R>> + use<'a, T, R> {
        self.wires.board.has_looked_back.set(true);
        let inputs = Self::new(self.wires);
        self.wires.changed.iter().map(move |&edge| inputs.at((edge - inputs.wires.first_edge) as usize))
    }

    /// So many of its inputs, and then the former ones that have corrections, if it is [shown](super::former_inputs) those.
    #[inline]
    fn with_former<F: Fn(usize) -> usize>(
        &self,
        count: usize,
        index: F,
    ) -> impl ExactSizeIterator<Item = InputView<'a, T, R>> + use<'a, T, R, F> {
        let (inputs, Wires { board, names, slots, .. }) = (Self::new(self.wires), self.wires);
        let former = if board.amends.is_empty() { Vec::new() } else { self.former() };
        (0..count + former.len()).map(move |place| match place.checked_sub(count) {
            None => inputs.at(index(place)),
            Some(nth) => {
                let (index, former) = (slots.len() + nth, Some(former[nth]));
                InputView {
                    signal: &FORMER,
                    board,
                    names,
                    slot: u32::MAX,
                    index,
                    list: &[],
                    former,
                    types: PhantomData,
                }
            }
        })
    }

    #[cold]
    fn former(&self) -> Vec<&'a str> {
        if !self.wires.board.shows_former.get() {
            let is_needed = self.wires.slots.is_empty() && matches!(self.trial(), Trial::Changes(_));
            return Vec::from_iter(is_needed.then_some(""));
        }
        let mut names = BTreeSet::from_iter(self.wires.board.amends.iter().map(|amend| &*amend.input));
        self.listed_with_news().for_each(|input| _ = names.remove(input.name()));
        names.into_iter().collect()
    }

    #[inline]
    fn changed_slots(&self) -> impl Iterator<Item = u32> {
        self.wires.board.has_looked_back.set(true);
        self.wires.changed_slots()
    }

    /// In a graph's first wave, what others have [handed over](crate::model::graph::handovers).
    pub(crate) fn handed(&self) -> Vec<u8> {
        self.wires.board.handed.take()
    }

    /// Each with its change in the list's type.
    pub(crate) fn amends(&self) -> impl Iterator<Item = (&'a Amend, Change<T>)> + use<'a, T, R> {
        self.note(AMENDED);
        self.wires.board.amends.iter().map(|amend| (amend, typed(&amend.change)))
    }

    /// How many updates all inputs have in this wave.
    #[inline]
    pub fn update_count(&self) -> u64 {
        self.changed_slots().map(|slot| self.wires.board.update_count(slot)).sum()
    }

    /// The exact sum of this wave's updates, and of what its revisions add.
    #[inline]
    pub fn update_sum(&self) -> T::Sum
    where
        T: Number,
        R: reads::Sum,
    {
        // A wave has under 2^32 updates, and a list under 2^31 inputs, so this cannot overflow.
        let board = self.wires.board;
        board.note(AMENDED);
        let ints = || self.changed_slots().map(|slot| board.update_sum(slot)).sum::<i128>() + board.amends_sum();
        T::sum_of_tally(ints).unwrap_or_else(|| {
            let mut sum = T::Sum::default();
            let changes = InputsView::<T>::new(self.wires).changes();
            changes.flat_map(Change::amounts).for_each(|amount| amount.add_to(&mut sum));
            sum
        })
    }

    /// Visits the part of [`update_sum`](Self::update_sum) that has dates, and gives the sum of the rest.
    /// A `Tally` of ints gives one amount for each date, oldest first, or more if their sum does not fit a value.
    #[inline]
    pub fn split_sum(&self, mut dated: impl FnMut(Amount<T>)) -> T::Sum
    where
        T: Number,
        R: reads::Sum,
    {
        let board = self.wires.board;
        if !R::EACH_UPDATE && !T::IS_EXACT && !board.amends.is_empty() {
            return self.split_without_undone(dated);
        }
        if R::EACH_UPDATE || !T::IS_EXACT || !board.has_dates || board.rule_set == RuleSet::Two {
            return self.split_as_held(dated);
        }
        let mut amounts = Vec::new();
        let undated = self.split_as_held(|amount| amounts.push(amount));
        // The correction of what it never counted leaves no trace.
        let amended = BTreeSet::from_iter(board.amends.iter().map(|amend| amend.change.at_ms));
        crate::types::change::join_by_date(amounts, |amount| {
            if amount.value != T::default() || !amended.contains(&amount.at_ms) {
                dated(amount);
            }
        });
        undated
    }

    /// Floats are not joined by date, so each cancels with its own undoing.
    #[cold]
    fn split_without_undone(&self, dated: impl FnMut(Amount<T>)) -> T::Sum
    where
        T: Number,
        R: reads::Sum,
    {
        let mut by_date = std::collections::BTreeMap::<_, Vec<Amount<T>>>::new();
        let undated = self.split_as_held(|amount| {
            let alike = by_date.entry(amount.at_ms).or_default();
            match alike.iter().rposition(|it| {
                (it.value, it.until_ms) == (amount.value, amount.until_ms) && it.is_taken_back != amount.is_taken_back
            }) {
                Some(place) => _ = alike.swap_remove(place),
                None => alike.push(amount),
            }
        });
        by_date.into_values().flatten().for_each(dated);
        undated
    }

    /// How a tally's amounts are grouped depends on what else the engine holds.
    #[inline]
    fn split_as_held(&self, mut dated: impl FnMut(Amount<T>)) -> T::Sum
    where
        T: Number,
        R: reads::Sum,
    {
        let (board, mut sum) = (self.wires.board, self.update_sum());
        if !board.has_dates {
            return sum;
        }
        let mut each = |amount: Amount<T>| {
            amount.undone().add_to(&mut sum);
            dated(amount);
        };
        for slot in self.changed_slots().map(|slot| slot as usize) {
            let Some(signal) = board.signals.get(slot) else {
                for &Amount { at_ms, until_ms, value, is_taken_back } in &board.amounts[slot - board.signals.len()] {
                    each(Amount { at_ms, until_ms, value: T::from_int(value), is_taken_back });
                }
                continue;
            };
            board
                .changes(signal)
                .filter(|it| it.at_ms.is_some())
                .map(typed)
                .flat_map(Change::amounts)
                .for_each(&mut each);
        }
        self.amends().map(|(_, it)| it).filter(|it| it.at_ms.is_some()).flat_map(Change::amounts).for_each(each);
        sum
    }

    /// The dates of this wave's revisions, in any order.
    #[cold]
    pub(crate) fn revised_dates(&self) -> Vec<u64> {
        let board = self.wires.board;
        let slots = BTreeSet::from_iter(self.changed_slots());
        let tallied = board.revised.iter().filter(|(tally, _)| slots.contains(&(board.signals.len() as u32 + tally)));
        let changes = self.dated_signals().flat_map(|signal| board.changes(signal));
        let revisions = changes.chain(board.amends.iter().map(|amend| &amend.change)).filter(|it| it.old.is_some());
        revisions.filter_map(|change| change.at_ms).chain(tallied.map(|&(_, at_ms)| at_ms)).collect()
    }

    /// How many earlier updates this wave takes back with nothing in their place, as a `register` may.
    #[inline]
    pub fn withdrawn_count(&self) -> u64 {
        self.dated_signals()
            .flat_map(|signal| self.wires.board.changes(signal))
            .filter(|it| it.new.is_none() && !it.is_paired)
            .count() as u64
    }

    /// By how many this wave's updates, less the withdrawn ones, are more than the increments that they are parts of.
    #[inline]
    pub(crate) fn spare_part_count(&self) -> i64 {
        self.dated_signals().flat_map(|signal| self.wires.board.splits(signal)).map(|(_, more)| more).sum()
    }

    #[inline]
    fn dated_signals(&self) -> impl Iterator<Item = &'a Live> {
        let board = self.wires.board;
        self.changed_slots().take_while(|_| board.has_dates).filter_map(|at| board.signals.get(at as usize))
    }

    /// Passes on the first input's error, if any has one. See [`InputView::check`].
    #[inline]
    pub fn check(&self) -> Result<()> {
        if self.wires.has_errors { check_all::<R>(self.wires.board, self.wires.slots) } else { Ok(()) }
    }
}

impl<'a, T: Data, R: reads::EachInput> InputsView<'a, T, R> {
    pub fn len(&self) -> usize {
        self.wires.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.wires.slots.is_empty()
    }

    /// # Panics
    /// If the list has no such input.
    #[inline]
    pub fn get(&self, index: usize) -> InputView<'a, T, R> {
        self.note(PRESENT);
        self.at(index)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = InputView<'a, T, R>> + use<'a, T, R> {
        self.with_former(self.len(), |index| index)
    }

    /// The inputs that have an update or a new value in this wave, in the list's order.
    ///
    /// A kind that asks inputs for their `changes`, and never for a place or a value, also gets the former inputs that
    /// correct what it counted, here and from `iter`.
    #[inline]
    pub fn changed(&self) -> impl ExactSizeIterator<Item = InputView<'a, T, R>> + use<'a, T, R> {
        let Wires { board, changed, first_edge, .. } = self.wires;
        board.has_looked_back.set(true);
        let is_tried = !board.amends.is_empty() && !self.is_empty() && matches!(self.trial(), Trial::Changes(_));
        let index = move |place| changed.get(place).map_or(0, |&edge: &u32| (edge - first_edge) as usize);
        self.with_former(changed.len() + usize::from(is_tried), index)
    }

    pub fn values(&self) -> impl Iterator<Item = Result<T>> + use<'a, T, R>
    where
        R: reads::Value,
    {
        self.listed().map(|input| T::from_value(&input.signal.value))
    }

    /// The values of this wave's updates: input by input, and for each in the order written.
    pub fn updates(&self) -> impl Iterator<Item = T> + use<'a, T, R>
    where
        R: reads::EachUpdate,
    {
        self.changed().flat_map(|input| input.updates())
    }

    /// The same updates, with their keys and times.
    pub fn readings(&self) -> impl Iterator<Item = Reading<T>> + use<'a, T, R>
    where
        R: reads::EachUpdate,
    {
        self.changed().flat_map(|input| input.readings())
    }

    /// This wave's updates and revisions, input by input.
    ///
    /// After a change of the graph, they end with the revisions of what it counted of former inputs, and with those
    /// that undo the revisions of what it never counted.
    pub fn changes(&self) -> impl Iterator<Item = Change<T>> + use<'a, T, R>
    where
        R: reads::EachUpdate,
    {
        self.listed_with_news().flat_map(|input| input.listed_changes()).chain(self.amends().map(|(_, change)| change))
    }
}
