//! Dated changes that can be taken back, as sources make them and accumulators pass them on.

use super::quality::Grade;
use crate::{Data, ExactSum, Number, Reading, Result, RuleSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// An update, a new reading, or another value for a reading that was seen before.
///
/// To follow an input in any order of arrival, undo `old` and apply `new`, both as of `at_ms`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change<T> {
    pub key: u64,
    /// `None` for an undated update, which belongs to its wave's time.
    pub at_ms: Option<u64>,
    /// The end of its span, if it has one. Serde leaves it out, so keep it in a field of its own.
    #[serde(skip)]
    pub until_ms: Option<u64>,
    /// The value that is taken back.
    pub old: Option<T>,
    /// `None` if the reading is withdrawn.
    pub new: Option<T>,
    /// Nothing of this key that is dated before this time will change again, so it need not be remembered.
    /// It is `u64::MAX` for an update that has no identity.
    pub final_ms: u64,
    /// A hash of the name of a source further upstream, if the change is that source's and only passes through.
    #[doc(hidden)]
    pub origin: Option<u64>,
    /// A hash of the inputs by which a register has passed it on, or 0.
    #[doc(hidden)]
    pub via: u64,
    /// It is one of the two changes by which an interval takes the place of a reading without an end. Together they are a revision.
    #[doc(hidden)]
    #[serde(skip)]
    pub is_paired: bool,
    /// Of the old and the new reading. Version 6 tells none.
    #[doc(hidden)]
    #[serde(skip)]
    pub grades: [Grade; 2],
}

/// The `origin` of a report, in which a `register` or an `energy` tells the `fresh` kinds of a meter that had readings,
/// whatever those add. `new` is the meter's newest increment if that fits, and `at_ms` the latest date among the readings. It has an
/// `old` if they were all revisions.
pub(crate) const REPORT: Option<u64> = Some(0);
/// The `origin` of a split, in which a `register` tells of increments that are too wide for a value, and so come in parts.
/// `new` is by how many the parts beyond the first have become more, for its meter and date.
pub(crate) const SPLIT: Option<u64> = Some(1);
/// The `origin` of a handover, which says that the increments of its date are for those who read their signal at that time.
pub(crate) const HANDOVER: Option<u64> = Some(2);

/// An update without identity.
impl<T> From<Reading<T>> for Change<T> {
    fn from(Reading { value, key, at_ms }: Reading<T>) -> Self {
        Self {
            until_ms: None,
            key,
            at_ms,
            old: None,
            new: Some(value),
            final_ms: u64::MAX,
            origin: None,
            via: 0,
            is_paired: false,
            grades: Default::default(),
        }
    }
}

impl<T> Change<T> {
    /// The update, unless this changes an earlier one.
    pub fn into_reading(self) -> Option<Reading<T>> {
        let Self { key, at_ms, old: None, new: Some(value), is_paired: false, .. } = self else { return None };
        Some(Reading { value, key, at_ms })
    }

    /// Like the key, but it tells apart the meters that have the same key on different inputs of a `register` or `energy`.
    pub fn meter(&self) -> u64 {
        self.key ^ self.via
    }

    pub(crate) fn is_new(&self) -> bool {
        self.old.is_none() && self.origin.is_none() && !self.is_paired
    }

    #[inline]
    pub(crate) fn try_map<'a, U>(&'a self, convert: impl Fn(&'a T) -> Result<U>) -> Result<Change<U>> {
        let (old, new) = (self.old.as_ref().map(&convert).transpose()?, self.new.as_ref().map(&convert).transpose()?);
        Ok(Change {
            key: self.key,
            at_ms: self.at_ms,
            until_ms: self.until_ms,
            old,
            new,
            final_ms: self.final_ms,
            origin: self.origin,
            via: self.via,
            is_paired: self.is_paired,
            grades: self.grades,
        })
    }

    /// What it does to a sum.
    pub fn amounts(self) -> impl Iterator<Item = Amount<T>> {
        let amount = move |is_taken_back| {
            move |value| Amount { at_ms: self.at_ms, until_ms: self.until_ms, value, is_taken_back }
        };
        self.old.map(amount(true)).into_iter().chain(self.new.map(amount(false)))
    }
}

/// Among changes with one cause, [pairs](Change::is_paired) each reading without an end that goes with the interval that comes.
pub(crate) fn pair_ends<T>(changes: &mut [Change<T>], rule_set: RuleSet) {
    let mut gone = BTreeMap::new();
    for place in (0..changes.len()).take_while(|_| rule_set >= RuleSet::Five) {
        let change = &changes[place];
        match (change.at_ms, change.until_ms, &change.old, &change.new) {
            (Some(at_ms), None, Some(_), None) => _ = gone.insert((change.meter(), at_ms), place),
            (Some(at_ms), Some(_), None, Some(_)) => {
                if let Some(first) = gone.remove(&(change.meter(), at_ms)) {
                    (changes[first].is_paired, changes[place].is_paired) = (true, true);
                }
            }
            _ => {}
        }
    }
}

/// A term that joins a sum or leaves it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amount<N> {
    pub at_ms: Option<u64>,
    /// As in a [`Change`].
    #[serde(skip)]
    pub until_ms: Option<u64>,
    pub value: N,
    pub is_taken_back: bool,
}

impl<N: Data> Amount<N> {
    /// With its sign turned.
    #[must_use]
    pub fn undone(self) -> Self {
        Self { is_taken_back: !self.is_taken_back, ..self }
    }
}

impl<N: Number> Amount<N> {
    pub fn undated(value: N) -> Self {
        Self { until_ms: None, at_ms: None, value, is_taken_back: false }
    }

    #[inline]
    pub fn add_to(self, sum: &mut N::Sum) {
        if self.is_taken_back { sum.remove(self.value) } else { sum.add(self.value) }
    }
}

impl<N> From<Amount<N>> for Change<N> {
    fn from(Amount { at_ms, until_ms, value, is_taken_back }: Amount<N>) -> Self {
        let (old, new) = if is_taken_back { (Some(value), None) } else { (None, Some(value)) };
        Self {
            key: 0,
            at_ms,
            until_ms,
            old,
            new,
            final_ms: u64::MAX,
            origin: None,
            via: 0,
            is_paired: false,
            grades: Default::default(),
        }
    }
}

/// Adds up the ints of each date, so that the ledger does not depend on how the engine grouped them.
pub(crate) fn join_by_date<N: Number>(mut amounts: Vec<Amount<N>>, mut each: impl FnMut(Amount<N>)) {
    if !N::IS_EXACT {
        return amounts.into_iter().for_each(each);
    }
    amounts.sort_unstable_by_key(|amount| (amount.at_ms, amount.until_ms));
    for alike in amounts.chunk_by(|one, next| (one.at_ms, one.until_ms) == (next.at_ms, next.until_ms)) {
        let (mut sum, amount) = (N::Sum::default(), |value| Amount { value, is_taken_back: false, ..alike[0] });
        alike.iter().for_each(|amount| amount.add_to(&mut sum));
        crate::types::exact::parts(sum).map(amount).for_each(&mut each);
    }
}
