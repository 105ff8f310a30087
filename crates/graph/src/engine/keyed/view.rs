//! What an operator may read.

use super::circuit::KeyedSignal;
use super::part::{HeldPart, PartBody};
use super::quarantine::Quarantine;
use super::slots::{Declined, OwnWords, RowTable};
use super::{KeyMap, Ledger, News, SourcePart};
use crate::engine::metering::prices::{KeyedFacts, KeyedSource};
use crate::engine::plain::Facts;
use crate::storage::store::Series;
use crate::{Graph, SignalId, Value};
use bytes::Bytes;
use std::cell::RefCell;
use std::sync::Arc;

/// The open wave, with all that the graph says a reactor [uses](Graph::uses), as it is after that wave.
#[derive(Clone, Copy)]
pub(crate) struct KeyedWave<'a> {
    /// The plain signals and their prices. Its [`reactor`](Facts::reactor) is the one that runs.
    pub facts: Facts<'a>,
    /// Those that come before the reactor.
    pub(super) signals: &'a [KeyedSignal],
    pub(super) plain: &'a [SignalId],
    pub(super) tables: &'a [RowTable],
}

impl<'a> KeyedWave<'a> {
    pub fn graph(self) -> &'a Arc<Graph> {
        self.facts.graph()
    }

    /// Whether any plain signal that the reactor uses has a new value, an update or a dated change.
    pub fn has_plain_news(self) -> bool {
        self.plain.iter().any(|&id| self.facts.has_news(id))
    }

    /// What the partial sides of this gathering reactor have told, in no order.
    pub fn gathered(self) -> &'a [Bytes] {
        self.facts.gathered()
    }

    /// The parts of a keyed signal that have news here.
    pub fn touched(self, id: SignalId) -> &'a [u32] {
        &self.signal(id).touched
    }

    /// All parts of a keyed signal that are here.
    pub fn held(self, id: SignalId) -> impl Iterator<Item = PartView<'a>> {
        (0..).zip(&self.signal(id).parts).filter(|(_, part)| part.is_some()).map(move |(index, _)| self.part(index))
    }

    /// Whether any of them has a new value or a dated change.
    pub fn has_news(self, id: SignalId) -> bool {
        self.touched(id).iter().any(|&index| !self.part(index).news(id).is_empty())
    }

    pub fn part(self, index: u32) -> PartView<'a> {
        PartView { wave: self, index, is_new: false, quarantine: None, starts: None, own: None, declined: None }
    }

    /// Whether any key of a signal is in error here.
    pub fn has_errors(self, id: SignalId) -> bool {
        self.signal(id).error_count > 0
    }

    pub(super) fn signal(self, id: SignalId) -> &'a KeyedSignal {
        &self.signals[KeyedSignal::place(self.signals, id, false).expect("what a reactor uses is held")]
    }
}

/// The parts that have one number.
#[derive(Clone, Copy)]
pub(crate) struct PartView<'a> {
    pub wave: KeyedWave<'a>,
    pub index: u32,
    /// The part that runs has never run before.
    pub is_new: bool,
    pub(super) quarantine: Option<&'a Quarantine>,
    /// If an edit adds it in this wave.
    pub(super) starts: Option<&'a RefCell<KeyMap<Value>>>,
    /// Of the part that runs.
    pub(super) own: Option<OwnWords<'a>>,
    /// If its runs have been offered by slots, those that are left.
    pub(super) declined: Option<&'a [Declined<'a>]>,
}

impl<'a> PartView<'a> {
    fn held(self, id: SignalId) -> &'a HeldPart {
        self.wave.signal(id).parts[self.index as usize].as_deref().expect("what a part uses is held")
    }

    /// Whether no author's code may run for this key of the part that runs. The frame gives it its value.
    pub fn is_quarantined(self, key: u64) -> bool {
        self.quarantine.is_some_and(|quarantine| quarantine.stops(key))
    }

    pub fn values(self, id: SignalId) -> &'a KeyMap<Value> {
        &self.held(id).values
    }

    /// A key's value before the open wave, which may be the one that it [starts](super::KeyStarts) with.
    pub fn before(self, id: SignalId, key: u64) -> Option<&'a Value> {
        let (news, value) = (self.news(id), || self.values(id).get(key));
        match &news.starts {
            Some(starts) => starts.get(key).or_else(value),
            None => news.previous(key).unwrap_or_else(value),
        }
    }

    /// Whether only an edit has changed the key.
    pub fn has_jumped(self, id: SignalId, key: u64) -> bool {
        self.news(id).jumped.binary_search(&key).is_ok()
    }

    /// Whether anything else has.
    pub fn has_moved(self, id: SignalId, key: u64) -> bool {
        self.before(id, key) != self.values(id).get(key) && !self.has_jumped(id, key)
    }

    /// The same for an input, which may be plain.
    pub fn has_input_moved(self, id: SignalId, key: u64) -> bool {
        let facts = self.wave.facts;
        match facts.graph().space(id) {
            Some(_) => self.has_moved(id, key),
            None => facts.signal(id).has_changed() && !facts.signal(id).has_jumped,
        }
    }

    pub fn is_added(self) -> bool {
        self.starts.is_some()
    }

    /// Notes what a key of the part that runs makes of its inputs' values [before](Self::before), if an edit adds that now.
    pub fn start(self, key: u64, value: impl FnOnce() -> Value) {
        self.starts.map(|starts| starts.borrow_mut().insert(key, value()));
    }

    /// Whether this signal's part is here, and has no value for the key.
    pub fn lacks(self, id: SignalId, key: u64) -> bool {
        let signal = KeyedSignal::place(self.wave.signals, id, false).map(|place| &self.wave.signals[place]);
        signal.and_then(|it| it.parts[self.index as usize].as_ref()).is_some_and(|part| part.values.get(key).is_none())
    }

    pub fn has_errors(self, id: SignalId) -> bool {
        self.held(id).error_count > 0
    }

    pub fn news(self, id: SignalId) -> &'a News {
        &self.held(id).news
    }

    pub fn ledger(self, id: SignalId) -> Option<&'a Ledger> {
        self.held(id).ledger.as_deref()
    }

    /// `None` for a reactor.
    pub fn source(self, id: SignalId) -> Option<&'a SourcePart> {
        if let PartBody::Source(source) = &self.held(id).body { Some(source) } else { None }
    }
}

impl KeyedFacts for KeyedWave<'_> {
    fn newest_in_row(&self, id: SignalId, key: u64) -> Option<(u64, i64)> {
        self.signal(id).mapping_in_row(self.tables, key)
    }

    fn source(&self, id: SignalId, key: u64) -> KeyedSource<'_> {
        let signal = self.signal(id);
        let part = signal.space.part_of(key);
        let held = signal.parts[part as usize].as_deref().expect("what a part uses is held");
        match (&held.body, &held.ledger) {
            (PartBody::Source(source), _) => {
                KeyedSource { part, series: source.series(), changes: &held.news.changes, newest: Some(&source.newest) }
            }
            (_, Some(ledger)) => KeyedSource { part, series: &ledger.values, changes: &ledger.changes, newest: None },
            _ => KeyedSource { part, series: Series::empty(), changes: &[], newest: None },
        }
    }
}
