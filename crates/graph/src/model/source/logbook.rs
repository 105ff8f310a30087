//! The facts that a source has had, by which it judges the next.
//!
//! Its judgements depend on the source's own updates and the waves' times alone, so every copy decides alike.

use super::Rules;
use super::crowds::Crowd;
use super::events::Imported;
use super::held::HeldFacts;
use super::review::RankedBy;
use super::sent::Unshown;
use crate::limits::DUE_LEAD_MS;
use crate::storage::store::{Datum, KeyedStore, KnownBy, Series};
use crate::{Aside, Cause, Change, Fact, Reading, Result, RuleSet, Sender, SetAside, Table, Value, WaveTime};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Logbook {
    pub series: Series,
    /// Of the reading that gives a `last` source its value.
    pub newest_key: u64,
    /// By key, the stamp and value of the last undated update that a reading stands in place of, until withdrawn.
    pub superseded: Option<Box<Table<u64, (u64, Value)>>>,
    pub unusual: Option<Box<Unusual>>,
    pub(super) ranked_by: RankedBy,
    pub(super) unshown: Option<Box<Unshown>>,
}

/// Stored. The first two have the bytes of the `Option` that version 6 has here.
#[derive(Serialize, Deserialize)]
enum SavedLogbookRest<U, S> {
    None,
    Unusual(U),
    Ranked(Option<U>, RankedBy, Option<S>),
    /// Most sources have no more, and each save of one would pay for it.
    Seven,
}

impl Serialize for Logbook {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let rest = match (self.unusual.as_ref(), self.ranked_by) {
            (unusual, RankedBy::Six) => unusual.map_or(SavedLogbookRest::None, SavedLogbookRest::Unusual),
            (None, RankedBy::Seven) if self.unshown.is_none() => SavedLogbookRest::Seven,
            (unusual, ranked_by) => SavedLogbookRest::Ranked(unusual, ranked_by, self.unshown.as_ref()),
        };
        (&self.series, self.newest_key, &self.superseded, rest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Logbook {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let (series, newest_key, superseded, rest) = Deserialize::deserialize(deserializer)?;
        let (unusual, ranked_by, unshown) = match rest {
            SavedLogbookRest::None => (None, RankedBy::Six, None),
            SavedLogbookRest::Unusual(unusual) => (Some(unusual), RankedBy::Six, None),
            SavedLogbookRest::Seven => (None, RankedBy::Seven, None),
            SavedLogbookRest::Ranked(unusual, ranked_by, unshown) => (unusual, ranked_by, unshown),
        };
        Ok(Self { series, newest_key, superseded, unusual, ranked_by, unshown })
    }
}

/// What most sources never have.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Unusual {
    pub held: HeldFacts,
    pub aside: SetAside,
    /// The values that readings have had at their revisions.
    pub replaced: Option<Box<KeyedStore>>,
    /// The keys, times and spans of long intervals.
    pub long_spans: Option<Box<KeyedStore>>,
    pub imported: Option<Box<Imported>>,
    /// Nobody can tell whether a fact before this time has counted.
    pub forgotten_before_ms: u64,
    /// `replaced` and `imported` may lack something that is dated before this time.
    pub unrecorded_before_ms: u64,
    /// Nobody recorded which reactors had its readings from before this time, so none of those can be taken back.
    pub untraced_before_ms: u64,
    /// See [`Logbook::note_horizon`].
    pub first_horizon_ms: Option<u64>,
    /// The same for each key of a keyed source that first came once amounts may have expired.
    pub later_horizons: Table<u64, u64>,
    /// Of the open wave, by key.
    #[serde(skip)]
    pub crowds: BTreeMap<u64, Crowd>,
}

/// What a fact is judged by, and where its effects go.
pub(crate) struct FactIntake<'a> {
    pub rules: Rules,
    pub wave: u64,
    pub clock_ms: u64,
    /// The right time may be so much later. Facts of that time are live, so they wait and are not set aside.
    pub doubt_ms: u64,
    /// Of a keyed price or mapping: amounts before this time have expired, whatever the clocks say now.
    pub expired_ms: u64,
    /// Of a keyed price or mapping: the same part of the sources whose amounts it concerns.
    pub meters: &'a [&'a Series],
    pub changes: &'a mut Vec<Change<Value>>,
}

impl FactIntake<'_> {
    pub fn is_due(&self, datum: &Datum) -> bool {
        super::held::due_ms(datum) <= self.clock_ms + DUE_LEAD_MS
    }

    pub fn change(&mut self, datum: &Datum, old: Option<Value>, new: Option<Value>, final_ms: u64) {
        if old == new {
            return;
        }
        let dated = Change::from(Reading { value: Value::Int(0), key: datum.key, at_ms: Some(datum.time_ms) });
        self.changes.push(Change { until_ms: datum.until_ms(), old, new, final_ms, ..dated });
    }
}

/// As a reading that counts.
pub(crate) fn datum_of(Fact { key, at_ms, until_ms, value, revision, .. }: Fact) -> Datum {
    let span_ms = until_ms.map_or(0, |until_ms| until_ms.saturating_sub(at_ms));
    Datum { key, time_ms: at_ms, span_ms, tag: revision, count: 1, value, ..Datum::default() }
}

impl Logbook {
    pub fn unusual(&mut self) -> &mut Unusual {
        self.unusual.get_or_insert_default()
    }

    pub fn take(&mut self, fact: Fact, is_event: bool, sender: Sender, intake: &mut FactIntake) {
        let (is_replaced, datum) = (fact.is_replaced, datum_of(fact));
        let latest_ms = intake.clock_ms.saturating_add(intake.doubt_ms);
        let is_early = datum.time_ms.saturating_sub(latest_ms) > DUE_LEAD_MS.max(intake.rules.ahead_ms);
        let is_late = self.unusual.as_ref().is_some_and(|it| datum.time_ms < it.forgotten_before_ms);
        let outcome = match () {
            () if is_early => Err(Cause::TooFarAhead),
            () if datum.time_ms < intake.rules.untraced_ms => Err(Cause::Forgotten),
            () if is_late || self.could_change_expired(&datum, intake) => Err(Cause::Forgotten),
            () if is_event => self.take_event(&datum, is_replaced, sender, intake),
            () => self.take_reading(&datum, is_replaced, sender, intake),
        };
        if let Some(cause) = outcome.err().filter(|&cause| !is_replaced || cause == Cause::Conflict) {
            self.set_aside(&datum, cause, intake);
        }
    }

    #[cold]
    pub fn set_aside(&mut self, datum: &Datum, cause: Cause, intake: &FactIntake) {
        let value = datum.value.clone().unwrap_or_else(|| Value::Json("null".into()));
        let aside = Aside { wave: intake.wave, key: datum.key, at_ms: datum.time_ms, value, cause };
        self.unusual().aside.push(aside, intake.rules.remember as usize);
    }

    pub fn first_due_ms(&self) -> Option<u64> {
        self.unusual.as_ref()?.held.first_due_ms()
    }

    /// Lets in the held facts whose time has come.
    pub fn release(&mut self, intake: &mut FactIntake) {
        while let Some(datum) = self.unusual().held.pop_due(intake.clock_ms) {
            if datum.known_by == KnownBy::Content {
                (0..datum.count).for_each(|_| self.count_event(&datum, intake));
            } else if let Err(cause) = self.release_reading(&datum, intake) {
                self.set_aside(&datum, cause, intake);
            }
        }
    }

    /// Ends a wave that wrote to it.
    pub fn expire(&mut self, &Rules { remember, spared_ms, rule_set, .. }: &Rules, time: WaveTime) {
        let time = WaveTime { time_ms: time.time_ms.saturating_sub(spared_ms), ..time };
        let long_spans = self.unusual.as_mut().and_then(|it| it.long_spans.as_deref_mut());
        for store in long_spans.into_iter().chain([&mut self.series.dated]) {
            store.awaits_longest = rule_set >= RuleSet::Five;
        }
        self.series.expire(remember, time);
        if let Some(Unusual { replaced, long_spans, imported, .. }) = self.unusual.as_deref_mut() {
            replaced.iter_mut().for_each(|replaced| replaced.expire(remember.into(), u64::MAX));
            long_spans.iter_mut().for_each(|spans| spans.expire(remember.into(), time.clock_ms()));
            imported.iter_mut().for_each(|imported| imported.end_wave());
        }
    }

    /// Lets the facts from before this time expire, of all keys.
    pub fn expire_before(&mut self, time_ms: u64, time: WaveTime) {
        self.series.expire_before(time_ms, time);
        if let Some(Unusual { replaced, long_spans, .. }) = self.unusual.as_deref_mut() {
            [replaced, long_spans].into_iter().flatten().for_each(|it| it.expire_before(time_ms, time.clock_ms()));
        }
        self.forget_all_expired();
    }

    /// Values that were set aside stay as they were sent.
    pub fn convert(&mut self, convert: &dyn Fn(&Value) -> Result<Value>) -> Result<()> {
        if let Some(Unusual { held, replaced, .. }) = self.unusual.as_deref_mut() {
            let converted = |it: Datum| Ok(Datum { value: it.value.as_ref().map(convert).transpose()?, ..it });
            *held = std::iter::from_fn(|| held.pop_due(u64::MAX)).map(converted).collect::<Result<_>>()?;
            if let Some(replaced) = replaced {
                // A value that has no form in the new type cannot come again.
                **replaced = replaced.converted(&|value| Ok(convert(value).ok()))?;
            }
        }
        if let Some(superseded) = self.superseded.as_deref_mut() {
            let converted = superseded.iter().map(|(key, (stamp, value))| Ok((key, (stamp, convert(&value)?))));
            *superseded = converted.collect::<Result<_>>()?;
        }
        self.unshown.iter_mut().try_for_each(|unshown| unshown.convert(convert))?;
        self.series.convert(convert)
    }
}
