//! One part of a keyed signal, as an engine holds it.

use super::delta::DeltaWriter;
use super::operator::AnyState;
use super::quarantine::Quarantine;
use super::{Amounts, KeyMap, Ledger, SourcePart};
use crate::{Change, Outputs, Value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct HeldPart {
    pub values: KeyMap<Value>,
    /// How many of those are errors.
    pub error_count: usize,
    /// Of a reactor whose past its inputs' facts do not tell.
    pub ledger: Option<Box<Ledger>>,
    pub body: Body,
    pub news: News,
    pub outputs: Outputs,
    pub is_owned: bool,
    /// Another engine reads its amounts, or a twin must compare them.
    pub is_told: bool,
    pub is_touched: bool,
    pub is_unsaved: bool,
}

pub(super) enum Body {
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
}

/// What a part has done in the open wave.
#[derive(Default)]
pub(crate) struct News {
    /// The keys whose values have changed, rising, each with its value before.
    pub changed: Vec<(u64, Option<Value>)>,
    /// These two have its dated news between them, and each only once. A source's runs are new readings.
    pub amounts: Amounts,
    pub changes: Vec<Change<Value>>,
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
        self.changed.is_empty() && !self.has_dated()
    }

    pub fn has_dated(&self) -> bool {
        !self.amounts.is_empty() || !self.changes.is_empty()
    }

    /// `None` if the key's value has not changed.
    pub fn previous(&self, key: u64) -> Option<Option<&Value>> {
        let place = self.changed.binary_search_by_key(&key, |&(key, _)| key).ok()?;
        Some(self.changed[place].1.as_ref())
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
    pub fn new(values: KeyMap<Value>, body: Body, outputs: Outputs, is_owned: bool) -> Self {
        Self {
            error_count: values.unordered().filter(|(_, value)| value.is_error()).count(),
            values,
            ledger: None,
            body,
            news: News::default(),
            outputs,
            is_owned,
            is_told: false,
            is_touched: false,
            is_unsaved: true,
        }
    }

    /// Takes the values that keys were given in a wave, and notes those that differ.
    pub fn settle(&mut self, given: &mut Vec<(u64, Option<Value>)>, wave: u64, delta: &mut DeltaWriter) {
        given.reverse();
        given.sort_by_key(|&(key, _)| key);
        given.dedup_by_key(|&mut (key, _)| key);
        self.values.prefetch(given.iter().map(|&(key, _)| key));
        self.news.changed.reserve(given.len());
        let start = delta.bytes().len();
        for (key, value) in given.drain(..) {
            if self.values.get(key) != value.as_ref() {
                if self.is_owned {
                    delta.push(key, value.as_ref());
                }
                self.set(key, value);
            }
        }
        if delta.bytes().len() > start {
            self.outputs.note(wave, &Value::Int(xxh3_64(&delta.bytes()[start..]) as i64));
        }
    }

    /// Keys must come rising.
    pub fn set(&mut self, key: u64, value: Option<Value>) {
        self.error_count += usize::from(value.as_ref().is_some_and(Value::is_error));
        let before = match value {
            Some(value) => self.values.insert(key, value),
            None => self.values.remove(key),
        };
        self.error_count -= usize::from(before.as_ref().is_some_and(Value::is_error));
        self.news.changed.push((key, before));
    }
}
