//! A signal during a wave. The engine and a lone instance both fill these in, and views read them.

use crate::{Reading, Value};

const NONE: u32 = u32::MAX;

/// All that reactors read in a wave. A *slot* numbers the signals and then the tallies.
#[derive(Default)]
pub struct Board {
    pub signals: Vec<Live>,
    /// Each stands for sources that are read by the same lists of [`Tally`](crate::Tally).
    pub tallies: Vec<Tallied>,
    /// The updates to those sources whose readers want each one, chained by source.
    pub log: Vec<Logged>,
}

pub struct Logged {
    reading: Reading<Value>,
    next: u32,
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
}

impl Board {
    /// Keeps an update to a source for [`Board::readings`].
    pub fn log(&mut self, slot: u32, reading: Reading<Value>) {
        let (signal, place) = (&mut self.signals[slot as usize], self.log.len() as u32);
        match self.log.get_mut(signal.last_logged as usize) {
            Some(last) => last.next = place,
            None => signal.first_logged = place,
        }
        signal.last_logged = place;
        self.log.push(Logged { reading, next: NONE });
    }

    #[inline]
    pub fn readings<'a>(&'a self, signal: &'a Live) -> impl Iterator<Item = Reading<&'a Value>> {
        let is_own = !signal.is_source && signal.has_changed && !signal.value.is_error();
        let next = |entry: &&Logged| self.log.get(entry.next as usize);
        let logged = std::iter::successors(self.log.get(signal.first_logged as usize), next);
        is_own.then(|| Reading::new(&signal.value)).into_iter().chain(logged.map(|Logged { reading, .. }| Reading {
            value: &reading.value,
            key: reading.key,
            at_ms: reading.at_ms,
        }))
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
            Some(signal) if signal.is_source => self.logged_sum(signal),
            Some(signal) => i128::from(as_int(&signal.value) * i64::from(signal.has_changed)),
            None => self.tallies[slot as usize - self.signals.len()].sum,
        }
    }

    #[inline(never)]
    fn logged_sum(&self, source: &Live) -> i128 {
        self.readings(source).map(|reading| i128::from(as_int(reading.value))).sum()
    }
}

/// It fills one cache line.
#[repr(align(64))]
pub struct Live {
    pub update_count: u32,
    first_logged: u32,
    last_logged: u32,
    pub is_source: bool,
    has_changed: bool,
    pub value: Value,
    /// Valid while `has_changed`.
    previous: Value,
}

impl Live {
    pub fn new(value: Value, is_source: bool) -> Self {
        let (first_logged, last_logged, previous) = (NONE, NONE, Value::Int(0));
        Self { update_count: 0, first_logged, last_logged, is_source, has_changed: false, value, previous }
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
        self.update_count |= u32::from(!self.is_source);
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
        self.update_count |= u32::from(self.has_changed & !self.is_source);
        Some(self.has_changed)
    }

    #[inline]
    pub fn end_wave(&mut self) {
        (self.update_count, self.has_changed, self.first_logged, self.last_logged) = (0, false, NONE, NONE);
    }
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
