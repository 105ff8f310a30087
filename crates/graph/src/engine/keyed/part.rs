//! One part of a keyed signal, as an engine holds it.

use super::metering::Deferred;
use super::operator::AnyState;
use super::quarantine::Quarantine;
use super::{Amounts, KeyMap, KeyStarts, Ledger, SourcePart};
use crate::storage::key_map::RowsMut;
use crate::types::amounts::empty_for_next_wave;
use crate::types::key_delta::DeltaWriter;
use crate::{Change, Outputs, SetAside, Value};
use serde::{Deserialize, Serialize};
use std::cell::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct HeldPart {
    /// Its ints may lag behind the [rows](super::slots).
    pub values: KeyMap<Value>,
    /// If so, a copy that does not, once it has been asked for.
    pub current_values: OnceCell<Option<KeyMap<Value>>>,
    /// How many of those are errors.
    pub error_count: usize,
    /// Of a reactor whose past its inputs' facts do not tell.
    pub ledger: Option<Box<Ledger>>,
    pub body: PartBody,
    pub news: News,
    pub outputs: Outputs,
    pub is_owned: bool,
    /// Another engine reads its amounts, or a twin must compare them.
    pub is_told: bool,
    /// All that take its amounts are standard kinds in this engine, and so can work them out again.
    pub may_defer: bool,
    pub is_touched: bool,
    pub is_unsaved: bool,
}

pub(super) enum PartBody {
    Source(Box<SourcePart>),
    Reactor(Running),
    /// Of another engine's reactor.
    Mirror,
}

pub(super) struct Running {
    pub state: AnyState,
    pub wakes: Vec<u64>,
    pub has_run: bool,
    pub quarantine: Quarantine,
    /// See [`lapses`](super::lapses).
    pub lapsed: SetAside,
}

/// What a part has done in the open wave.
#[derive(Default)]
pub(crate) struct News {
    /// The keys whose values have changed, rising, each with its value before.
    pub changed: Vec<(u64, Option<Value>)>,
    /// The places among those of the keys that are or were absent or in error.
    pub unsound: Vec<u32>,
    /// In the wave of the edit that adds the reactor.
    pub(super) starts: Option<KeyStarts>,
    /// The keys that only an edit has changed, rising.
    pub(super) jumped: Vec<u64>,
    /// By how much the others have grown together, unless some have no ints.
    int_growth: i128,
    has_other_values: bool,
    /// These two have its dated news between them, and each only once. A source's runs are new readings.
    pub amounts: Amounts,
    pub changes: Vec<Change<Value>>,
    /// And these stand for further amounts.
    pub deferred: Vec<Deferred>,
    /// A source's tracks have more to tell than runs.
    pub(super) has_tracked: bool,
    /// Slotted readers have got all of it by slots.
    pub is_fed: bool,
}

/// A part's amounts and changes, for other engines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Told {
    pub(super) part: u32,
    amounts: Amounts,
    /// Each with its `until_ms`, which serde leaves out.
    changes: Vec<(Change<Value>, Option<u64>)>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.changed.is_empty() && !self.has_dated() && !self.has_tracked
    }

    pub fn has_dated(&self) -> bool {
        !self.amounts.is_empty() || !self.changes.is_empty() || !self.deferred.is_empty()
    }

    /// Its [growth](Self::int_growth), if it has nothing else but runs.
    pub(super) fn usual_growth(&self) -> Option<i128> {
        let Amounts { pieces, doubts, numerators, .. } = &self.amounts;
        let has_only_runs = pieces.is_empty() && doubts.is_empty() && numerators.is_empty() && self.changes.is_empty();
        self.int_growth().filter(|_| has_only_runs && !self.has_tracked && self.deferred.is_empty())
    }

    /// `None` if the key's value has not changed.
    pub fn previous(&self, key: u64) -> Option<Option<&Value>> {
        let place = self.changed.binary_search_by_key(&key, |&(key, _)| key).ok()?;
        Some(self.changed[place].1.as_ref())
    }

    /// By how much the sum of the part's values has grown, if nothing but ints has changed.
    pub fn int_growth(&self) -> Option<i128> {
        (self.unsound.is_empty() && !self.has_other_values).then_some(self.int_growth)
    }

    /// Tells by how many the part's errors have grown.
    #[inline]
    fn note_change(&mut self, key: u64, before: Option<Value>, after: Option<&Value>) -> isize {
        let [was_error, is_error] = [before.as_ref(), after].map(|value| value.is_some_and(Value::is_error));
        match (&before, after) {
            (&Some(Value::Int(old)), Some(&Value::Int(new))) => self.int_growth += i128::from(new) - i128::from(old),
            (Some(_), Some(_)) if !was_error && !is_error => self.has_other_values = true,
            _ => self.unsound.push(self.changed.len() as u32),
        }
        self.changed.push((key, before));
        isize::from(is_error) - isize::from(was_error)
    }

    pub(super) fn end_wave(&mut self) {
        let (mut changed, mut amounts) = (std::mem::take(&mut self.changed), std::mem::take(&mut self.amounts));
        empty_for_next_wave(&mut changed);
        amounts.end_wave();
        *self = Self { changed, amounts, ..Self::default() };
    }

    pub(super) fn told(&self, part: u32) -> Told {
        let changes = self.changes.iter().map(|change| (change.clone(), change.until_ms)).collect();
        Told { part, amounts: self.amounts.clone(), changes }
    }

    pub(super) fn hear(&mut self, Told { amounts, changes, .. }: Told) {
        self.amounts = amounts;
        self.changes = changes.into_iter().map(|(change, until_ms)| Change { until_ms, ..change }).collect();
    }
}

impl HeldPart {
    pub fn new(values: KeyMap<Value>, body: PartBody, outputs: Outputs, is_owned: bool) -> Self {
        Self {
            error_count: values.unordered().filter(|(_, value)| value.is_error()).count(),
            values,
            current_values: OnceCell::new(),
            ledger: None,
            body,
            news: News::default(),
            outputs,
            is_owned,
            is_told: false,
            may_defer: false,
            is_touched: false,
            is_unsaved: true,
        }
    }

    /// Takes the values that keys were given in a wave, and notes those that differ.
    pub fn settle(&mut self, given: &mut Vec<(u64, Option<Value>)>, wave: u64, delta: &mut DeltaWriter) {
        if given.is_empty() {
            return;
        }
        keep_last(given);
        self.news.changed.reserve(given.len());
        let (start, mut values) = (delta.bytes().len(), self.values.rows_mut());
        for (key, value) in given.drain(..) {
            if values.get(key) != value.as_ref() {
                if self.is_owned {
                    delta.push(key, value.as_ref());
                }
                self.error_count = self.error_count.wrapping_add_signed(set(&mut values, &mut self.news, key, value));
            }
        }
        self.note_outputs(wave, &delta.bytes()[start..]);
    }

    /// The same for one key, without the outputs. Keys must come rising.
    pub fn settle_key(&mut self, key: u64, value: Option<Value>, delta: &mut DeltaWriter) {
        if self.values.get(key) != value.as_ref() {
            if self.is_owned {
                delta.push(key, value.as_ref());
            }
            self.set(key, value);
        }
    }

    /// Takes its share of a wave's delta.
    pub fn note_outputs(&mut self, wave: u64, delta: &[u8]) {
        if !delta.is_empty() {
            self.outputs.note(wave, &Value::Int(xxh3_64(delta) as i64));
        }
    }

    /// Keys must come rising.
    pub fn set(&mut self, key: u64, value: Option<Value>) {
        let more_errors = set(&mut self.values.rows_mut(), &mut self.news, key, value);
        self.error_count = self.error_count.wrapping_add_signed(more_errors);
    }
}

/// Leaves the last value that each key was given, rising.
pub(super) fn keep_last(given: &mut Vec<(u64, Option<Value>)>) {
    if !given.is_sorted_by(|one, next| one.0 < next.0) {
        given.sort_by_key(|&(key, _)| key);
        given.dedup_by(|later, earlier| (later.0 == earlier.0).then(|| std::mem::swap(later, earlier)).is_some());
    }
}

/// Tells by how many the errors have grown.
#[inline]
fn set(values: &mut RowsMut<Value>, news: &mut News, key: u64, value: Option<Value>) -> isize {
    let before = match value.clone() {
        Some(value) => values.at(key).insert(key, value),
        None => values.at(key).remove(key),
    };
    news.note_change(key, before, value.as_ref())
}
