//! The dated updates of a `sum` source. Each counts, unless an import sends it again.

use super::logbook::{FactIntake, Logbook};
use crate::storage::store::{Datum, Direction, KeyedStore, KnownBy, ScanExtent};
use crate::{Cause, OnConflict, Sender, Table};
use serde::{Deserialize, Serialize};

/// Every imported event that has counted. Events are *equal* if they have the same key, time and value.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Imported {
    /// Numbered from 1, since an id would take eight bytes with each event.
    origins: Table<u64, u64>,
    /// Numbered from 1 among equals. One that had the same number in its file has its origin as its tag.
    counted: KeyedStore,
    /// The others, by their numbers in their files and their origins.
    renumbered: KeyedStore,
}

impl Imported {
    fn has(&self, event: &Datum, origin: u64) -> bool {
        let place = self.origins.get(origin).map(|tag| Datum { tag, ..event.clone() }.place());
        place.is_some_and(|place| self.counted.get(place).or_else(|| self.renumbered.get(place)).is_some())
    }

    fn count_equals(&self, event: &Datum) -> u32 {
        let place = |number, tag| Datum { number, tag, ..event.clone() }.place();
        let extent = ScanExtent { first: place(0, 0), last: place(u32::MAX, u64::MAX), direction: Direction::Falling };
        self.counted.scan(self.counted.head(event.key), extent).next().map_or(0, |last| last.number)
    }

    fn add(&mut self, event: Datum, origin: u64, equals: u32) {
        let next = self.origins.len() as u64 + 1;
        let tag = self.origins.get(origin).or_else(|| self.origins.insert(origin, next)).unwrap_or(next);
        if event.number == equals + 1 {
            return self.counted.insert(Datum { tag, ..event });
        }
        self.counted.insert(Datum { number: equals + 1, ..event.clone() });
        self.renumbered.insert(Datum { tag, ..event });
    }

    /// Nothing expires.
    pub fn end_wave(&mut self) {
        self.counted.expire(u64::MAX, 0);
        self.renumbered.expire(u64::MAX, 0);
    }
}

impl Logbook {
    /// A trial is only judged, so that an import can refuse a whole file before any of it counts.
    pub(super) fn take_event(
        &mut self,
        fact: &Datum,
        is_trial: bool,
        sender: Sender,
        intake: &mut FactIntake,
    ) -> Result<(), Cause> {
        let has_identity = sender.origin != 0 && fact.tag != 0;
        if fact.value.is_none() || (has_identity && !self.import(fact, is_trial, sender)?) || is_trial {
            return Ok(());
        }
        if intake.is_due(fact) {
            self.count_event(fact, intake)
        } else {
            self.hold_event(fact)
        }
        Ok(())
    }

    pub fn hold_event(&mut self, fact: &Datum) {
        let (held, event) = (&mut self.unusual().held, Datum { tag: 0, known_by: KnownBy::Content, ..fact.clone() });
        let count = 1 + held.remove(event.place()).map_or(0, |equal| equal.count);
        held.insert(Datum { count, ..event });
    }

    pub(super) fn count_event(&mut self, event: &Datum, intake: &mut FactIntake) {
        let Some(value) = event.value.clone() else { return };
        intake.change(event, None, Some(value.clone()), u64::MAX);
        self.series.push_event(event.key, event.time_ms, event.until_ms(), value);
    }

    /// Whether the event is new. The fact's revision is its number among its file's equal rows.
    fn import(&mut self, fact: &Datum, is_trial: bool, sender: Sender) -> Result<bool, Cause> {
        let number = fact.tag.try_into().map_err(|_| Cause::Conflict)?;
        let event = Datum { span_ms: 0, tag: 0, number, known_by: KnownBy::Content, ..fact.clone() };
        let is_doubted = fact.time_ms < self.unusual().unrecorded_before_ms;
        let imported = self.unusual().imported.get_or_insert_default();
        let equals = imported.count_equals(&event);
        if equals > 0 && imported.has(&event, sender.origin) {
            return Ok(false);
        }
        // Not only one of the same number: two tills may have counted one each, and a merged file then has both.
        let may_have_counted = number <= equals;
        match sender.on_conflict {
            OnConflict::SameEvents if may_have_counted => return Ok(false),
            OnConflict::SetAside | OnConflict::Continues if may_have_counted => return Err(Cause::Conflict),
            OnConflict::SetAside | OnConflict::SameEvents if is_doubted => return Err(Cause::Conflict),
            _ if is_trial => {}
            _ => imported.add(event, sender.origin, equals),
        }
        Ok(true)
    }
}
