//! What a source remembers of its readings, by which it tells a new one from a resend and a revision.
//!
//! It depends on the source's own updates and the waves' times alone, so every copy of the source decides alike.

mod corrections;
mod readings;
mod upgrade;

pub(crate) use corrections::Corrections;
pub use corrections::Provenance;

use crate::limits::DUE_LEAD_MS;
use crate::past::series::{Revised, time_of};
use crate::{Aside, Cause, Change, Reading, Result, RuleSet, SetAside, Table, Value};
use readings::OldReadings;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A dated update.
#[derive(Clone)]
pub(crate) struct DatedUpdate {
    pub key: u64,
    pub at_ms: u64,
    pub value: Value,
    pub revision: u64,
}

/// What a source's setup says about its readings.
#[derive(Clone, Copy, Default)]
pub(crate) struct OldRules {
    pub remember: u32,
    /// False for a `sum` source, whose updates are events.
    pub has_identity: bool,
    pub ahead_ms: u64,
    pub rule_set: RuleSet,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Memory {
    readings: OldReadings,
    /// Readings before this time count as forgotten, whatever their key.
    pub first_ms: u64,
    /// Of the reading that gives a `last` source its value.
    pub newest_key: u64,
    rare: Option<Box<Rare>>,
    /// If some reader has a [tenure](crate::Tenure) of it. These four are saved after all that format 2 saved.
    #[serde(skip)]
    pub latecomers: Option<Box<crate::past::counted::Latecomers>>,
    #[serde(skip)]
    pub corrections: Option<Box<Corrections>>,
    /// By key, the stamp and the value of the last undated update that a later reading stands in place of.
    /// Only a copy that has the source's value keeps them.
    #[serde(skip)]
    pub outdone: Option<Box<Table<u64, (u64, Revised)>>>,
    /// For the keys of a `last` source that have readings, the stamp of the last undated update that was or may have
    /// been theirs. The same copies keep them.
    #[serde(skip)]
    pub followed: Option<Box<Table<u64, u64>>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Rare {
    /// The values and revisions that wait for their time, by time and key. Only events are ever several.
    held: BTreeMap<(u64, u64), Vec<(Value, u64)>>,
    aside: SetAside,
}

pub(crate) enum Taken {
    Changed(Change<Value>),
    /// It waits for its time.
    Held,
    /// It was known, or is set aside.
    Nothing,
}

impl Memory {
    pub fn is_blank(&self) -> bool {
        !self.has_readings() && self.first_ms == 0 && self.latecomers.is_none()
    }

    pub fn has_readings(&self) -> bool {
        !self.readings.is_empty() || self.rare.is_some()
    }

    /// The date of its newest reading that has counted.
    pub fn newest_ms(&self) -> Option<u64> {
        self.readings.newest_ms()
    }

    /// The usual case of [`take`](Self::take): an int that is due, and the newest of a low key. False if it is not that.
    #[inline(always)]
    pub fn take_newest(&mut self, key: u64, at_ms: u64, int: i64, rules: OldRules, clock_ms: u64) -> bool {
        let is_due = at_ms <= clock_ms + DUE_LEAD_MS && self.rare.as_ref().is_none_or(|rare| rare.held.is_empty());
        let is_late = self.latecomers.as_ref().is_some_and(|latecomers| at_ms <= latecomers.newest_ms);
        is_due && !is_late && self.readings.push_int(key, at_ms, int, rules.remember as usize)
    }

    pub fn take(
        &mut self,
        mut reading: DatedUpdate,
        provenance: Provenance,
        rules: OldRules,
        wave: u64,
        clock_ms: u64,
    ) -> Taken {
        let lead_ms = reading.at_ms.saturating_sub(clock_ms);
        if lead_ms > DUE_LEAD_MS.max(rules.ahead_ms) {
            return self.set_aside(reading, Cause::TooFarAhead, rules, wave);
        }
        // After the clocks fell, a reading can be both early and forgotten. Its writer must hear of that now.
        let is_early = lead_ms > DUE_LEAD_MS && rules.has_identity && rules.rule_set > RuleSet::Two;
        if reading.at_ms < self.first_ms || (is_early && reading.at_ms < self.readings.first_ms(reading.key)) {
            return self.set_aside(reading, Cause::Forgotten, rules, wave);
        }
        if rules.has_identity && rules.rule_set > RuleSet::Two && !self.admits(&reading, provenance, wave) {
            return Taken::Nothing;
        }
        if rules.has_identity && self.rare.is_some() {
            self.merge_with_held(&mut reading);
        }
        let DatedUpdate { key, at_ms, revision, .. } = reading;
        if lead_ms > DUE_LEAD_MS {
            self.rare().held.entry((at_ms, key)).or_default().push((reading.value, revision));
            return Taken::Held;
        }
        let (mut old, mut final_ms) = (None, u64::MAX);
        if rules.has_identity {
            if at_ms < self.readings.first_ms(key) {
                return self.set_aside(reading, Cause::Forgotten, rules, wave);
            }
            match self.readings.get(key, at_ms) {
                Some((_, standing)) if standing > revision => return Taken::Nothing,
                known => old = known.map(|(value, _)| value),
            }
            final_ms = self.readings.set(key, at_ms, &reading.value, revision, rules.remember as usize);
            if old.as_ref() == Some(&reading.value) {
                return Taken::Nothing;
            }
        }
        Taken::Changed(Change {
            until_ms: None,
            key,
            at_ms: Some(at_ms),
            old,
            new: Some(reading.value),
            final_ms,
            origin: None,
            is_paired: false,
            grades: Default::default(),
            via: 0,
        })
    }

    /// Notes a correction. False if the reading would undo one that it must leave.
    fn admits(&mut self, reading: &DatedUpdate, provenance: Provenance, wave: u64) -> bool {
        match self.standing(reading) {
            Some((value, revision)) if revision == reading.revision && value != reading.value => {
                let corrections = self.corrections.get_or_insert_default();
                corrections.forget(reading.key, self.readings.first_ms(reading.key));
                return corrections.admit(reading, value, provenance, wave);
            }
            Some((_, revision)) if revision < reading.revision => {
                self.corrections.iter_mut().for_each(|corrections| corrections.supersede(reading));
            }
            None if provenance.yields => {
                let corrections = self.corrections.get_or_insert_default();
                corrections.begin(reading, provenance.file);
                corrections.forget(reading.key, self.readings.first_ms(reading.key));
            }
            _ => {}
        }
        true
    }

    /// Notes a correction that was made within a file.
    pub fn note_replaced(&mut self, reading: &DatedUpdate, Provenance { file, insists, .. }: Provenance) {
        let Some((value, _)) = self.standing(reading).filter(|(_, revision)| *revision == reading.revision) else {
            return;
        };
        if value != reading.value {
            let corrections = self.corrections.get_or_insert_default();
            corrections.forget(reading.key, self.readings.first_ms(reading.key));
            corrections.note_replaced(reading, file);
        } else if insists {
            self.corrections.iter_mut().for_each(|corrections| corrections.adopt(reading, file));
        }
    }

    /// The value and revision that this reading has, or will have when it is due.
    fn standing(&self, &DatedUpdate { key, at_ms, .. }: &DatedUpdate) -> Option<(Value, u64)> {
        let held = self.rare.as_ref().and_then(|rare| rare.held.get(&(at_ms, key))?.last().cloned());
        self.readings.get(key, at_ms).into_iter().chain(held).max_by_key(|&(_, revision)| revision)
    }

    /// Fetches what a new reading of this key will touch.
    #[inline]
    pub fn warm(&self, key: u64) -> u64 {
        self.readings.warm(key)
    }

    fn rare(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    #[cold]
    fn merge_with_held(&mut self, reading: &mut DatedUpdate) {
        let held = self.rare().held.remove(&(reading.at_ms, reading.key)).into_iter().flatten();
        if let Some(standing) = held.into_iter().find(|&(_, revision)| revision > reading.revision) {
            (reading.value, reading.revision) = standing;
        }
    }

    #[cold]
    fn set_aside(
        &mut self,
        DatedUpdate { key, at_ms, value, .. }: DatedUpdate,
        cause: Cause,
        rules: OldRules,
        wave: u64,
    ) -> Taken {
        self.rare().aside.push(Aside { wave, key, at_ms, value, cause }, rules.remember as usize);
        Taken::Nothing
    }

    /// The time of the first reading that is held.
    pub fn due_ms(&self) -> Option<u64> {
        Some(self.rare.as_ref()?.held.first_key_value()?.0.0)
    }

    /// Gives up the held readings whose time has come, for [`take`](Self::take).
    pub fn release(&mut self, clock_ms: u64) -> Vec<DatedUpdate> {
        let mut due = Vec::new();
        while self.due_ms().is_some_and(|due_ms| due_ms <= clock_ms)
            && let Some(((at_ms, key), held)) = self.rare().held.pop_first()
        {
            due.extend(held.into_iter().map(|(value, revision)| DatedUpdate { key, at_ms, value, revision }));
        }
        due
    }

    pub fn aside(&self) -> Option<&SetAside> {
        self.rare.as_ref().map(|rare| &rare.aside)
    }

    /// Converts the remembered and the held values. Those that were set aside stay as they were sent.
    pub fn convert(&mut self, convert: &impl Fn(&Value) -> Result<Value>) -> Result<()> {
        for (value, _) in self.rare.iter_mut().flat_map(|rare| rare.held.values_mut()).flatten() {
            *value = convert(value)?;
        }
        self.corrections.iter_mut().for_each(|corrections| corrections.convert(convert));
        for outdone in self.outdone.as_deref_mut().into_iter() {
            let converted = outdone.iter().map(|(key, (stamp, value))| Ok((key, (stamp, value.convert(convert)?))));
            *outdone = converted.collect::<Result<_>>()?;
        }
        self.readings.convert(convert)
    }

    #[cold]
    pub fn note_outdone(&mut self, key: u64, stamp: u64, value: &Value) {
        self.outdone.get_or_insert_default().insert(key, (stamp, Revised::new(value, 0)));
    }

    pub fn has_key(&self, key: u64) -> bool {
        self.readings.has_key(key)
    }

    #[cold]
    pub fn note_followed(&mut self, key: u64, stamp: u64) {
        self.followed.get_or_insert_default().insert(key, stamp);
    }

    /// Each with its time as its `final_ms`, as what came before it is not known.
    pub fn recall_outdone(&self) -> impl Iterator<Item = Change<Value>> {
        self.outdone.iter().flat_map(|outdone| outdone.iter()).map(|(key, (stamp, value))| {
            let update = Reading { value: value.into_parts().0, key, at_ms: None };
            Change { final_ms: time_of(stamp), ..update.into() }
        })
    }

    /// Every remembered reading, as if it were new.
    pub fn recall(&self) -> impl Iterator<Item = Change<Value>> {
        self.as_changes(self.readings.iter())
    }

    /// Only so many of each key, newest first.
    pub fn recall_last(&self, count: usize) -> impl Iterator<Item = Change<Value>> {
        self.as_changes(self.readings.last(count))
    }

    fn as_changes(&self, readings: impl Iterator<Item = ((u64, u64), Value)>) -> impl Iterator<Item = Change<Value>> {
        readings.map(|((key, at_ms), value)| {
            let final_ms = self.readings.first_ms(key);
            Change {
                until_ms: None,
                key,
                at_ms: Some(at_ms),
                old: None,
                new: Some(value),
                final_ms,
                origin: None,
                is_paired: false,
                grades: Default::default(),
                via: 0,
            }
        })
    }
}
