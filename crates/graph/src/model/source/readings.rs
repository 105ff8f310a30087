//! Tells a new reading from a resend, a correction and a repeat of a value that has been corrected.
//!
//! A key and time have one reading for each span. A fact without a span is a value for all of them, also for later
//! ones, so its own reading stays beside them, though it no longer counts.

use super::logbook::{FactIntake, Logbook, Unusual, datum_of};
use super::overlaps::SHORT_SPAN_MS_MAX;
use crate::limits::DUE_LEAD_MS;
use crate::storage::store::{Datum, Direction, KeyHead, KnownBy};
use crate::{Cause, OnConflict, Revision, Run, Sender, Shape};
use itertools::Either;

/// What holds for all readings of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arrived {
    /// They count, and come after all that their key has had.
    Newest,
    /// They count, and their key has had nothing of their times.
    Late,
    /// They change nothing.
    Again,
    /// It is one, of a key that has no intervals, and has a higher revision than this int of its time.
    Revised { old: i64, final_ms: u64 },
}

/// A reading of which a fact gives a value.
struct Addressed {
    reading: Datum,
    is_stored: bool,
}

impl Logbook {
    /// `None` if these readings must be judged one by one.
    pub fn judge_run(&mut self, run: Run, revision: impl Into<Revision>, clock_ms: u64) -> Option<Arrived> {
        let gap_ms = self.series.gap_ms();
        let (store, last, revision) = (&mut self.series.dated, run.ints.len() - 1, revision.into());
        let (head, times) = (store.head(run.key), run.times());
        let is_usual = |it: &Unusual| {
            let is_held = || (0..=last).any(|step| it.held.at(run.key, run.time_ms(step)).next().is_some());
            run.start_ms >= it.forgotten_before_ms && (it.held.first_due_ms().is_none() || !is_held())
        };
        if run.start_ms < head.horizon_ms().max(gap_ms)
            || run.until_ms(last).unwrap_or(run.time_ms(last)) > clock_ms + DUE_LEAD_MS
            || (run.shape != Shape::Point && run.step_ms > SHORT_SPAN_MS_MAX)
            || !self.unusual.as_deref().is_none_or(is_usual)
        {
            return None;
        }
        if run.start_ms >= head.end_ms() {
            return Some(Arrived::Newest);
        }
        let from_ms = times.start.saturating_sub(head.span_ms_max.saturating_sub(1));
        let (mut known, span_ms) = (0, if run.shape == Shape::Point { 0 } else { run.step_ms });
        let all = match (run.ints, head.span_ms_max.max(span_ms)) {
            ([_], 0) => Either::Left(store.get_to_replace((run.key, head), run.start_ms).map(Into::into).into_iter()),
            _ => Either::Right(store.stretches((run.key, head), from_ms..=times.end - 1)),
        };
        for stored in all {
            let (first, sent) = (&stored.first, run.ints.get(known..known + stored.len())?);
            let is_in_step = first.time_ms == run.time_ms(known) && [0, run.step_ms].contains(&stored.step_ms());
            if let (Some(old), 1, [_], 0) = (first.int(), first.count, run.ints, head.span_ms_max.max(span_ms))
                && first.revision().quality == revision.quality
                && first.revision() < revision
                && self.unusual.as_ref().is_none_or(|it| run.start_ms >= it.untraced_before_ms)
            {
                return Some(Arrived::Revised { old, final_ms: head.horizon_ms() });
            }
            let stands = first.revision() > revision || (first.revision() == revision && stored.ints() == Some(sent));
            known += (is_in_step && first.span_ms == span_ms && stands).then_some(sent.len())?;
        }
        if known == 0 { Some(Arrived::Late) } else { (known == run.ints.len()).then_some(Arrived::Again) }
    }

    /// Adds readings that are [new](Arrived).
    pub fn add_run(&mut self, run: Run, revision: impl Into<Revision>) {
        self.series.dated.insert_column(first_of(run, revision.into()), run.step_ms, run.ints);
    }

    /// Takes a reading that is [revised](Arrived::Revised).
    pub fn revise(&mut self, run: Run, revision: Revision, old: i64, final_ms: u64, intake: &mut FactIntake) {
        let reading = first_of(run, revision);
        intake.change(&reading, Some(crate::Value::Int(old)), reading.value.clone(), final_ms);
        self.series.dated.replace(reading);
    }

    pub(super) fn take_reading(
        &mut self,
        fact: &Datum,
        is_replaced: bool,
        sender: Sender,
        intake: &mut FactIntake,
    ) -> Result<(), Cause> {
        let fact = &fact.clone().with_revision(Revision::unpack(fact.tag, intake.rules.rule_set));
        let head = self.series.dated.head(fact.key);
        let is_held = self.unusual.as_ref().is_some_and(|it| it.held.at(fact.key, fact.time_ms).next().is_some());
        let is_prompt = intake.is_due(fact) && !is_held && !is_replaced;
        if is_prompt && fact.time_ms >= head.end_ms().max(head.horizon_ms()) {
            self.count_alone(None, fact, head.horizon_ms(), intake);
        } else if is_prompt && fact.span_ms == 0 && head.span_ms_max == 0 {
            self.check_remembered(fact, false, head)?;
            let old = self.series.dated.get_to_replace((fact.key, head), fact.time_ms);
            let old = old.map(|reading| Addressed { reading, is_stored: true });
            let is_news = old.as_ref().is_none_or(|old| revises(fact, &old.reading));
            if self.may_revise(fact, old.as_slice(), sender, intake)? && is_news {
                let old = old.as_ref().map(|old| &old.reading);
                old.filter(|old| rivals(fact, old)).into_iter().for_each(|old| self.note_replaced(old));
                self.count_alone(old, fact, head.horizon_ms(), intake);
            }
        } else {
            self.take_any_reading((fact, head), is_replaced, sender, intake)?;
        }
        Ok(())
    }

    /// Whether the fact may take the place of these readings, as far as its revision lets it.
    fn may_revise(
        &self,
        fact: &Datum,
        addressed: &[Addressed],
        sender: Sender,
        intake: &FactIntake,
    ) -> Result<bool, Cause> {
        if addressed.iter().any(|it| rivals(fact, &it.reading)) && self.may_be_repeat(fact, sender) {
            return if sender.on_conflict == OnConflict::SameEvents { Ok(false) } else { Err(Cause::Conflict) };
        }
        let untraced_ms = self.unusual.as_ref().map_or(0, |it| it.untraced_before_ms);
        let is_corrected =
            |it: &Addressed| it.is_stored && it.reading.revision() <= fact.revision() && it.reading.value != fact.value;
        let is_untraced = fact.time_ms < untraced_ms.min(intake.rules.mended_from_ms.unwrap_or(u64::MAX));
        if is_untraced && addressed.iter().any(is_corrected) { Err(Cause::Forgotten) } else { Ok(true) }
    }

    #[inline(never)]
    fn take_any_reading(
        &mut self,
        (fact, head): (&Datum, KeyHead),
        is_replaced: bool,
        sender: Sender,
        intake: &mut FactIntake,
    ) -> Result<(), Cause> {
        let addressed = self.addressed(fact, head);
        // An interval that is held is judged when it is due, and until then keeps nothing from counting.
        let has_span = fact.span_ms > 0 || addressed.iter().any(|it| it.is_stored && it.reading.span_ms > 0);
        self.check_remembered(fact, has_span, head)?;
        if is_replaced {
            addressed.iter().any(|it| rivals(fact, &it.reading)).then(|| self.note_replaced(fact));
            return Ok(());
        }
        if !self.may_revise(fact, &addressed, sender, intake)? {
            return Ok(());
        }
        let mut changed = Vec::new();
        for Addressed { mut reading, is_stored } in addressed {
            let is_revised = revises(fact, &reading);
            if rivals(fact, &reading) {
                self.note_replaced(&reading);
            }
            if is_revised {
                reading = Datum { value: fact.value.clone(), ..reading }.with_revision(fact.revision());
            }
            if is_stored {
                changed.extend(is_revised.then_some(reading));
            } else if reading.span_ms == fact.span_ms && intake.is_due(fact) {
                self.unusual.iter_mut().for_each(|it| _ = it.held.remove(reading.place()));
                changed.push(reading);
            } else {
                self.unusual().held.insert(reading);
            }
        }
        self.recount(changed, head.horizon_ms(), intake);
        Ok(())
    }

    pub(super) fn release_reading(&mut self, reading: &Datum, intake: &mut FactIntake) -> Result<(), Cause> {
        let head = self.series.dated.head(reading.key);
        self.check_remembered(reading, reading.span_ms > 0, head)?;
        self.recount(vec![reading.clone()], head.horizon_ms(), intake);
        Ok(())
    }

    /// As they stand before the fact. Its own reading is always among them.
    fn addressed(&self, fact: &Datum, head: KeyHead) -> Vec<Addressed> {
        let &Datum { key, time_ms, span_ms, .. } = fact;
        let (store, point) = (&self.series.dated, Datum { span_ms: 0, ..fact.clone() });
        let stored = match span_ms {
            0 => Either::Left(store.range((key, head), time_ms..=time_ms, Direction::Rising)),
            _ => Either::Right([point.place(), fact.place()].into_iter().filter_map(|place| store.get(place))),
        };
        let held = self.unusual.iter().flat_map(|it| it.held.at(key, time_ms)).cloned();
        let with = |is_stored| move |reading| Addressed { reading, is_stored };
        let mut all: Vec<_> = stored.map(with(true)).chain(held.map(with(false))).collect();
        if all.iter().all(|it| it.reading.span_ms != span_ms) {
            let point = all.iter().map(|it| &it.reading).find(|reading| reading.span_ms == 0);
            all.push(with(false)(Datum { span_ms, ..point.unwrap_or(fact).clone() }));
        }
        all.retain(|it| span_ms == 0 || it.reading.span_ms == span_ms);
        all
    }

    /// An interval needs its neighbours' neighbours too, since those decide whether a neighbour counts without it.
    fn check_remembered(&self, fact: &Datum, has_span: bool, head: KeyHead) -> Result<(), Cause> {
        let horizon_ms = head.horizon_ms();
        let is_beside_expired =
            || horizon_ms > 0 && self.reaching(fact.key, horizon_ms - 1, fact.time_ms).next().is_some();
        let is_forgotten = fact.time_ms < horizon_ms || (has_span && is_beside_expired());
        if is_forgotten { Err(Cause::Forgotten) } else { Ok(()) }
    }

    /// Files and brokers deliver again, so their values replace others only if the reading provably never had them.
    fn may_be_repeat(&self, fact: &Datum, sender: Sender) -> bool {
        let may_have_had = || {
            let unusual = self.unusual.as_ref()?;
            let is_recorded = unusual.replaced.as_ref().is_some_and(|replaced| {
                fact.time_ms < replaced.head(fact.key).first_ms || replaced.get(as_replaced(fact).place()).is_some()
            });
            Some(is_recorded || fact.time_ms < unusual.unrecorded_before_ms)
        };
        let is_repeatable = sender.origin != 0 && sender.on_conflict != OnConflict::AllNew;
        is_repeatable && (fact.time_ms < sender.doubted_before_ms || may_have_had() == Some(true))
    }

    pub fn note_replaced(&mut self, reading: &Datum) {
        let (replaced, datum) = (self.unusual().replaced.get_or_insert_default(), as_replaced(reading));
        if replaced.get(datum.place()).is_none() {
            replaced.insert(datum);
        }
    }
}

#[inline]
fn first_of(run: Run, revision: Revision) -> Datum {
    datum_of(run.facts(0).next().expect("a run has a value")).with_revision(revision)
}

fn rivals(fact: &Datum, reading: &Datum) -> bool {
    reading.revision() == fact.revision() && reading.value != fact.value
}

fn revises(fact: &Datum, reading: &Datum) -> bool {
    rivals(fact, reading) || reading.revision() < fact.revision()
}

/// It stands for all spans of its time. A withdrawal has a span only so that its place is no value's.
fn as_replaced(reading: &Datum) -> Datum {
    Datum { span_ms: reading.value.is_none().into(), count: 0, known_by: KnownBy::Content, ..reading.clone() }
}
