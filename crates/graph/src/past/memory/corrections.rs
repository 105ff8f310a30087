//! What corrections have replaced, so that a file which still has the old value does not bring it back.

use super::DatedUpdate;
use crate::past::counted::forget_final;
use crate::{Aside, Cause, Result, SetAside, Table, Value};
use serde::{Deserialize, Serialize};

/// To a file, a reading that has had more values than this counts as having had any.
const FORMER_MAX: usize = 16;

/// Where a batch of updates comes from. The default is that of a plain write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    /// Stands for the file that holds them, or is 0. A file may take back its own corrections, and no others.
    pub file: u64,
    /// It is meant to take back others' too.
    pub insists: bool,
    /// They are no updates, but values that later rows of the file have replaced.
    /// If it `insists`, one of them that stands becomes this file's own.
    pub is_replaced: bool,
    /// They may be repeats, so they change no value but one that the same `file` gave.
    pub yields: bool,
    /// They are a device's last word, so one that has come before is among the values that were replaced last.
    pub is_latest: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Corrections {
    /// By key and time. Only readings that were corrected without a higher revision are here, and those that began by yielding.
    pasts: Table<(u64, u64), OldValues>,
    /// The rows of files that would have undone one.
    pub kept_out: SetAside,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct OldValues {
    /// The file of the value that stands.
    file: u64,
    /// The latest last.
    former: Vec<Value>,
    had_more: bool,
}

impl OldValues {
    fn push(&mut self, value: Value) {
        if self.former.len() == FORMER_MAX {
            self.former.remove(0);
            self.had_more = true;
        }
        self.former.push(value);
    }
}

impl Corrections {
    /// Takes another value for a reading, of the same revision as the one that stands. False if it is kept out.
    pub(super) fn admit(&mut self, reading: &DatedUpdate, standing: Value, provenance: Provenance, wave: u64) -> bool {
        let &DatedUpdate { key, at_ms, ref value, .. } = reading;
        let mut past = self.pasts.get((key, at_ms)).unwrap_or_default();
        let is_foreign = provenance.file != 0 && provenance.file != past.file;
        let may_be_old = provenance.yields || past.former.contains(value) || (past.had_more && !provenance.is_latest);
        if is_foreign && !provenance.insists && may_be_old {
            self.kept_out.push(Aside { wave, key, at_ms, value: value.clone(), cause: Cause::Corrected }, usize::MAX);
            return false;
        }
        past.former.retain(|it| it != value);
        past.push(standing);
        self.pasts.insert((key, at_ms), OldValues { file: provenance.file, ..past });
        true
    }

    /// Takes a value that the reading had in this file, before the one that stands.
    pub(super) fn note_replaced(&mut self, &DatedUpdate { key, at_ms, ref value, .. }: &DatedUpdate, file: u64) {
        let mut past = self.pasts.get((key, at_ms)).unwrap_or(OldValues { file, ..OldValues::default() });
        if !past.had_more && !past.former.contains(value) {
            past.push(value.clone());
            self.pasts.insert((key, at_ms), past);
        }
    }

    /// Lets this file take back the value that stands, which it holds too.
    pub(super) fn adopt(&mut self, &DatedUpdate { key, at_ms, .. }: &DatedUpdate, file: u64) {
        if let Some(past) = self.pasts.get((key, at_ms)) {
            self.pasts.insert((key, at_ms), OldValues { file, ..past });
        }
    }

    /// Takes a reading's first value, which this file may then correct though it yields.
    pub(super) fn begin(&mut self, reading: &DatedUpdate, file: u64) {
        self.pasts.insert((reading.key, reading.at_ms), OldValues { file, ..OldValues::default() });
    }

    /// A higher revision keeps the earlier values out by itself.
    pub(super) fn supersede(&mut self, reading: &DatedUpdate) {
        self.pasts.remove((reading.key, reading.at_ms));
    }

    /// Each with its reading's key and time.
    pub(super) fn replaced(&self) -> impl Iterator<Item = ((u64, u64), Value)> {
        self.pasts.iter().flat_map(|(place, past)| past.former.into_iter().map(move |value| (place, value)))
    }

    /// The keys and times of the readings that have had more values than that.
    pub fn incomplete(&self) -> impl Iterator<Item = (u64, u64)> {
        self.pasts.iter().filter(|(_, past)| past.had_more).map(|(place, _)| place)
    }

    pub(super) fn forget(&mut self, key: u64, first_ms: u64) {
        forget_final(&mut self.pasts, key, first_ms);
    }

    /// A value that has no form in the new type cannot come again, and is dropped.
    pub(super) fn convert(&mut self, convert: &impl Fn(&Value) -> Result<Value>) {
        let converted = |former: Vec<Value>| former.iter().flat_map(convert).collect();
        let past = |past: OldValues| OldValues { former: converted(past.former), ..past };
        self.pasts = self.pasts.iter().map(|(place, it)| (place, past(it))).collect();
    }
}
