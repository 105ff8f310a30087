//! A signal during a wave. The engine and a lone instance both fill these in, and views read them.

use crate::past::seam::{OldBoard, Wants};
use crate::types::change::SPLIT;
use crate::{Amount, Change, Graph, Merge, SignalId, Value};
use std::collections::BTreeMap;

const NONE: u32 = u32::MAX;

/// All that reactors read in a wave. A *slot* numbers the signals and then the tallies.
#[derive(Default)]
pub struct Board {
    pub signals: Vec<Live>,
    /// Each stands for sources that are read by the same lists of [`Tally`](crate::Tally).
    pub tallies: Vec<Tallied>,
    /// For each tally, the part of its sum that has dates.
    pub amounts: Vec<Vec<Amount<i64>>>,
    /// The tallies that have a revision in this wave, each with its date.
    pub(crate) revised: Vec<(u32, u64)>,
    /// The changes of those sources whose readers want each one, and those that reactors pass on, chained by signal.
    pub log: Vec<Logged>,
    /// For the list of the reactor that runs: see [`counted`](crate::past::counted).
    pub(crate) amends: Vec<crate::Amend>,
    /// For the standard kind that runs: what it is to count, the pieces that it passes on, and its new base.
    pub(crate) intake: crate::engine::plain::Intake,
    pub(crate) emitted: std::cell::RefCell<Vec<crate::types::piece::Piece>>,
    pub(crate) misplaced: std::cell::RefCell<Vec<crate::types::piece::Piece>>,
    pub(crate) new_base: std::cell::Cell<Option<Value>>,
    pub(crate) is_edit_wave: bool,
    /// Whether an output must read back as it is.
    pub(crate) checks_outputs: bool,
    /// False only if no date counts in this wave.
    pub has_dates: bool,
    /// For the reactor that runs: see [`InputsView::handed`](crate::InputsView::handed).
    pub(crate) handed: std::cell::Cell<Vec<u8>>,
    /// See [`Wave::room`](crate::Wave::room).
    pub room: usize,
    /// See [`Graph::dated_room`].
    pub(crate) dated_room: usize,
    pub rule_set: crate::RuleSet,
    /// Set when a reactor asks what is new in the wave, or what was before it.
    pub(crate) has_looked_back: std::cell::Cell<bool>,
    pub(crate) has_read_time: std::cell::Cell<bool>,
    /// For the reactor that runs: what it has [asked](crate::engine::author::former_inputs).
    pub(crate) asked: std::cell::Cell<u8>,
    /// By input, the places of its `amends`.
    pub(crate) amend_places: std::cell::RefCell<BTreeMap<std::sync::Arc<str>, Vec<usize>>>,
    pub(crate) shows_former: std::cell::Cell<bool>,
    pub(crate) needs_former: Option<crate::engine::author::former_inputs::NeedsFormer>,
    pub(crate) trial: std::cell::RefCell<crate::engine::author::former_inputs::Trial>,
    pub(crate) past: OldBoard,
}

pub struct Logged {
    change: Change<Value>,
    next: u32,
}

/// What a signal's updates are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Those of a `last` or `sum_by_key` source.
    Readings,
    /// Those of a `sum` source.
    Events,
    /// A reactor's new values.
    Values,
    /// What a reactor passes on.
    Increments,
}

impl Role {
    pub fn of(graph: &Graph, id: SignalId) -> Self {
        match graph.is_source(id) {
            true if graph.merge(id) == Merge::Sum => Self::Events,
            true => Self::Readings,
            false if graph.setup(id).kind.has_increments => Self::Increments,
            false => Self::Values,
        }
    }

    /// By the present rules, under which a sum may have increments too.
    pub fn in_graph(graph: &Graph, id: SignalId) -> Self {
        if !graph.is_source(id) && graph.has_increments(id) { Self::Increments } else { Self::of(graph, id) }
    }

    #[inline]
    pub fn is_source(self) -> bool {
        matches!(self, Self::Readings | Self::Events)
    }
}

/// Some updates of one wave. The sum is of ints and bools.
#[derive(Clone, Copy, Default)]
pub struct Tallied {
    pub sum: i128,
    pub count: u64,
}

impl Tallied {
    #[inline]
    pub fn add(&mut self, int: i64) {
        self.count += 1;
        self.sum += i128::from(int);
    }

    #[inline]
    pub fn join(&mut self, other: Self) {
        self.count += other.count;
        self.sum += other.sum;
    }

    #[must_use]
    pub fn less(self, part: Self) -> Self {
        Self { count: self.count - part.count, sum: self.sum - part.sum }
    }
}

impl Board {
    /// Keeps a change for [`Board::logged`].
    pub fn log(&mut self, slot: u32, change: Change<Value>) {
        let (signal, place) = (&mut self.signals[slot as usize], self.log.len() as u32);
        match self.log.get_mut(signal.last_logged as usize) {
            Some(last) => last.next = place,
            None => signal.first_logged = place,
        }
        signal.last_logged = place;
        self.log.push(Logged { change, next: NONE });
    }

    /// Keeps a change that a reactor passes on, and gives its sort if it is the first of that.
    pub(crate) fn pass(&mut self, slot: u32, change: Change<Value>) -> Option<Wants> {
        let (signal, sort) = (&mut self.signals[slot as usize], Wants::sort_of(&change));
        let is_first = !signal.passed.has(sort);
        signal.passed = signal.passed.with(sort, true);
        self.log_passed(slot, change);
        is_first.then_some(sort)
    }

    /// Keeps a change that a reactor passes on.
    pub(crate) fn log_passed(&mut self, slot: u32, change: Change<Value>) {
        let signal = &mut self.signals[slot as usize];
        signal.update_count += u32::from(signal.role == Role::Increments && change.is_new());
        self.has_dates = true;
        self.log(slot, change);
    }

    /// Adds a reading's change to a tally. Neighbours with one date, as in most batches, make one amount.
    #[inline(always)]
    pub fn tally(&mut self, tally: u32, at_ms: Option<u64>, old: Option<i64>, new: i64) {
        if let (Some(_), Some(at_ms)) = (old, at_ms) {
            self.revised.push((tally, at_ms));
        }
        let (amounts, tally) = (&mut self.amounts[tally as usize], &mut self.tallies[tally as usize]);
        tally.count += u64::from(old.is_none());
        let old = old.unwrap_or(0);
        tally.sum += i128::from(new) - i128::from(old);
        let amount = |value, is_taken_back| Amount { until_ms: None, at_ms, value, is_taken_back };
        let last = amounts.last_mut().filter(|last| last.at_ms == at_ms && !last.is_taken_back);
        match (last, new.checked_sub(old)) {
            (Some(last), Some(step)) if last.value.checked_add(step).is_some() => last.value += step,
            (_, Some(step)) => amounts.push(amount(step, false)),
            (_, None) => amounts.extend([amount(old, true), amount(new, false)]),
        }
    }

    #[inline]
    pub fn logged<'a>(&'a self, signal: &Live) -> impl Iterator<Item = &'a Change<Value>> + use<'a> {
        let next = |entry: &&Logged| self.log.get(entry.next as usize);
        std::iter::successors(self.log.get(signal.first_logged as usize), next).map(|entry| &entry.change)
    }

    /// The signal's own changes, unless its update is its new value.
    #[inline]
    pub fn changes<'a>(&'a self, signal: &Live) -> impl Iterator<Item = &'a Change<Value>> + use<'a> {
        let is_logged = signal.role != Role::Values;
        self.logged(signal).take_while(move |_| is_logged).filter(|change| change.origin.is_none())
    }

    /// The signal's [splits](SPLIT), each with its number of parts.
    pub(crate) fn splits<'a>(&'a self, signal: &Live) -> impl Iterator<Item = (&'a Change<Value>, i64)> + use<'a> {
        let is_metered = signal.role == Role::Increments;
        let splits = self.logged(signal).take_while(move |_| is_metered).filter(|change| change.origin == SPLIT);
        splits.map(|split| (split, split.new.as_ref().map_or(0, as_int)))
    }

    #[inline]
    pub fn update_count(&self, slot: u32) -> u64 {
        match self.signals.get(slot as usize) {
            Some(signal) => signal.update_count.into(),
            None => self.tallies[slot as usize - self.signals.len()].count,
        }
    }

    #[inline]
    pub fn update_sum(&self, slot: u32) -> i128 {
        match self.signals.get(slot as usize) {
            Some(signal) if signal.role != Role::Values => self.logged_sum(signal),
            Some(signal) => i128::from(as_int(&signal.value) * i64::from(signal.has_changed)),
            None => self.tallies[slot as usize - self.signals.len()].sum,
        }
    }

    #[inline(never)]
    fn logged_sum(&self, source: &Live) -> i128 {
        self.changes(source).map(added).sum()
    }

    #[inline]
    pub fn amends_sum(&self) -> i128 {
        self.amends.iter().map(|amend| added(&amend.change)).sum()
    }
}

/// It fills one cache line.
#[repr(align(64))]
pub struct Live {
    pub update_count: u32,
    first_logged: u32,
    last_logged: u32,
    pub role: Role,
    has_changed: bool,
    /// In this wave, a dated reading has reached it, and it has passed on amounts.
    pub is_moved: bool,
    pub has_passed: bool,
    /// Only this wave's edit has changed it.
    pub has_jumped: bool,
    passed: Wants,
    pub value: Value,
    /// Valid while `has_changed`.
    previous: Value,
}

impl Live {
    pub fn new(value: Value, role: Role) -> Self {
        let (first_logged, last_logged, previous) = (NONE, NONE, Value::Int(0));
        Self {
            update_count: 0,
            first_logged,
            last_logged,
            role,
            has_changed: false,
            is_moved: false,
            has_passed: false,
            has_jumped: false,
            passed: Wants::default(),
            value,
            previous,
        }
    }

    /// In a wave that may change its value.
    #[inline]
    pub fn moving(previous: &Value, value: &Value, role: Role) -> Self {
        let mut live = Self::new(previous.clone(), role);
        live.set(value.clone());
        live
    }

    #[inline]
    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// The update of a reactor whose updates are its new values.
    #[inline]
    pub fn new_value(&self) -> Option<&Value> {
        Some(&self.value).filter(|value| self.role == Role::Values && self.has_changed && !value.is_error())
    }

    #[inline]
    pub fn previous(&self) -> &Value {
        if self.has_changed { &self.previous } else { &self.value }
    }

    /// Tells whether the value differs. A reactor's new value is also its one update.
    pub fn set(&mut self, value: Value) -> bool {
        if self.value == value {
            return false;
        }
        self.update_count |= u32::from(self.role == Role::Values);
        let replaced = std::mem::replace(&mut self.value, value);
        if !self.has_changed {
            (self.previous, self.has_changed) = (replaced, true);
        }
        true
    }

    /// The usual case of [`Live::set`], without moving whole values. `None` if this is not that case.
    #[inline]
    pub fn set_int(&mut self, int: i64) -> Option<bool> {
        let Self { value: Value::Int(value), previous: Value::Int(previous), has_changed: false, .. } = self else {
            return None;
        };
        *previous = std::mem::replace(value, int);
        self.has_changed = *previous != int;
        self.update_count |= u32::from(self.has_changed & (self.role == Role::Values));
        Some(self.has_changed)
    }

    #[inline]
    pub fn end_wave(&mut self) {
        (self.update_count, self.has_changed, self.first_logged, self.last_logged) = (0, false, NONE, NONE);
        (self.is_moved, self.has_passed, self.has_jumped, self.passed) = (false, false, false, Wants::default());
    }
}

pub(crate) fn added(change: &Change<Value>) -> i128 {
    let int = |value: &Option<Value>| i128::from(value.as_ref().map_or(0, as_int));
    int(&change.new) - int(&change.old)
}

#[inline]
pub(crate) fn as_int(value: &Value) -> i64 {
    match value {
        Value::Int(int) => *int,
        Value::Bool(flag) => i64::from(*flag),
        _ => 0,
    }
}

pub(crate) trait SlotNames {
    fn name(&self, slot: u32) -> &str;

    /// What the present engine holds, if that runs the reactor.
    fn holdings(&self) -> Option<&crate::engine::plain::Holdings> {
        None
    }

    /// The key for which the reactor runs, if it has `per`.
    fn key(&self) -> Option<crate::engine::keyed::KeyView<'_>> {
        None
    }

    /// That of a source, where there is a graph to tell.
    fn initial(&self, _slot: u32) -> Option<&Value> {
        None
    }
}

/// A reactor's inputs, or a run of them, without their types.
#[derive(Clone, Copy)]
pub struct Wires<'a> {
    pub(crate) board: &'a Board,
    pub(crate) names: &'a dyn SlotNames,
    /// Where on the board each input is.
    pub(crate) slots: &'a [u32],
    /// The inputs with an update or a new value, rising, each as `first_edge` plus its index.
    pub(crate) changed: &'a [u32],
    pub(crate) first_edge: u32,
    /// False only if no input is an error.
    pub(crate) has_errors: bool,
}

impl Wires<'_> {
    #[inline]
    pub(crate) fn changed_slots(self) -> impl Iterator<Item = u32> {
        self.changed.iter().map(move |&edge| self.slots[(edge - self.first_edge) as usize])
    }

    /// Copies the changes of the sources upstream, each marked with its source.
    #[inline(never)]
    pub(crate) fn pass_sources(&self, passed: &mut Vec<Change<Value>>) {
        // By source: the input by which it came first. Any other brings the same changes.
        let mut first_edges = BTreeMap::new();
        for &edge in self.changed {
            let slot = self.slots[(edge - self.first_edge) as usize];
            let signal = &self.board.signals[slot as usize];
            let own = signal.role.is_source().then(|| crate::types::hashes::name_hash(self.names.name(slot)));
            passed.extend(self.board.logged(signal).filter_map(|change| {
                let origin = change.origin.or(own)?;
                let is_first =
                    self.board.rule_set == crate::RuleSet::Two || *first_edges.entry(origin).or_insert(edge) == edge;
                is_first.then(|| Change { origin: Some(origin), ..change.clone() })
            }));
        }
    }

    /// Splits off the first inputs.
    #[inline]
    pub(crate) fn take(&mut self, count: usize) -> Self {
        let (first_edge, end) = (self.first_edge, self.first_edge + count as u32);
        let changed_count = match count == self.slots.len() {
            true => self.changed.len(),
            false => self.changed.iter().take_while(|&&edge| edge < end).count(),
        };
        let (slots, changed);
        (slots, self.slots) = self.slots.split_at(count);
        (changed, self.changed) = self.changed.split_at(changed_count);
        self.first_edge = end;
        Self { slots, changed, first_edge, ..*self }
    }
}
