//! A signal during a wave. The engine and a lone instance both fill these in, and views read them.

use crate::{Reading, Value};

const NONE: u32 = u32::MAX;

/// The wave's updates to those sources whose readers want each one, chained by source.
pub type UpdateLog = Vec<Logged>;

pub struct Logged {
    reading: Reading<Value>,
    next: u32,
}

pub struct Live {
    /// Of the int and bool updates.
    pub update_sum: i128,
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
        Self {
            update_sum: 0,
            update_count: 0,
            first_logged,
            last_logged,
            is_source,
            has_changed: false,
            value,
            previous,
        }
    }

    #[inline]
    pub fn previous(&self) -> &Value {
        if self.has_changed { &self.previous } else { &self.value }
    }

    /// Tells whether the value differs. A reactor's new value is also its one update.
    #[inline]
    pub fn set(&mut self, value: Value) -> bool {
        if self.value == value {
            return false;
        }
        if !self.is_source {
            (self.update_count, self.update_sum) = (1, as_int(&value).into());
        }
        let replaced = std::mem::replace(&mut self.value, value);
        if !self.has_changed {
            (self.previous, self.has_changed) = (replaced, true);
        }
        true
    }

    /// The usual case of [`Live::set`] for a source, without moving whole values. `None` if the value is no int now.
    #[inline]
    pub fn set_source_int(&mut self, int: i64) -> Option<bool> {
        let (Value::Int(value), Value::Int(previous)) = (&mut self.value, &mut self.previous) else { return None };
        *previous = std::mem::replace(value, int);
        self.has_changed = *previous != int;
        Some(self.has_changed)
    }

    /// Counts an update to a source.
    #[inline]
    pub fn tally(&mut self, value: &Value) {
        self.update_count += 1;
        self.update_sum += i128::from(as_int(value));
    }

    /// Keeps an update to a source for [`Live::readings`].
    pub fn log(&mut self, log: &mut UpdateLog, reading: Reading<Value>) {
        let place = log.len() as u32;
        match log.get_mut(self.last_logged as usize) {
            Some(last) => last.next = place,
            None => self.first_logged = place,
        }
        self.last_logged = place;
        log.push(Logged { reading, next: NONE });
    }

    pub fn readings<'a>(&'a self, log: &'a UpdateLog) -> impl Iterator<Item = Reading<&'a Value>> {
        let own = (!self.is_source && self.has_changed && !self.value.is_error()).then(|| Reading::new(&self.value));
        let logged = std::iter::successors(log.get(self.first_logged as usize), |entry| log.get(entry.next as usize));
        own.into_iter().chain(logged.map(|Logged { reading, .. }| Reading {
            value: &reading.value,
            key: reading.key,
            at_ms: reading.at_ms,
        }))
    }

    #[inline]
    pub fn end_wave(&mut self) {
        (self.update_sum, self.update_count, self.has_changed) = (0, 0, false);
        (self.first_logged, self.last_logged) = (NONE, NONE);
    }
}

#[inline]
fn as_int(value: &Value) -> i64 {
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
    pub(crate) signals: &'a [Live],
    pub(crate) log: &'a UpdateLog,
    pub(crate) names: &'a dyn SlotNames,
    /// Where in `signals` each input is.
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
