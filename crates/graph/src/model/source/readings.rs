//! Tells a new reading from a resend, a correction and a repeat of a value that has been corrected.
//!
//! A key and time have one reading for each span. A fact without a span is a value for those, also for later
//! ones, so its own reading stays beside them, though it no longer counts.

use super::logbook::{FactIntake, Logbook, Unusual, datum_of};
use super::overlaps::SHORT_SPAN_MS_MAX;
use super::review::RankedBy;
use crate::limits::DUE_LEAD_MS;
use crate::storage::store::{Datum, Direction, KeyHead, KnownBy};
use crate::{Cause, OnConflict, Revision, RuleSet, Run, Sender, Shape};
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
pub(super) struct Addressed {
    pub reading: Datum,
    pub is_stored: bool,
}

impl Logbook {
    /// `None` if these readings must be judged one by one.
    pub fn judge_run(&mut self, run: Run, revision: impl Into<Revision>, clock_ms: u64) -> Option<Arrived> {
        let (gap_ms, revision) = (self.series.gap_ms(), revision.into());
        if (!revision.quality.is_actual() && matches!(self.ranked_by, RankedBy::Dial(_)))
            || (self.unshown.is_some() && (self.is_unranked(run.key) || self.is_near_estimates(run.key, run.times())))
        {
            return None;
        }
        let (store, last) = (&mut self.series.dated, run.ints.len() - 1);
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
        match self.may_concern_a_gap(fact) && !is_replaced && intake.rules.rule_set >= RuleSet::Seven {
            true => self.take_beside_gaps(fact, sender, intake),
            false => self.take_ranked(fact, is_replaced, sender, intake),
        }
    }

    /// Takes a fact that has the revision by which it ranks.
    #[inline]
    pub(super) fn take_ranked(
        &mut self,
        fact: &Datum,
        is_replaced: bool,
        sender: Sender,
        intake: &mut FactIntake,
    ) -> Result<(), Cause> {
        let head = self.series.dated.head(fact.key);
        let is_held = self.unusual.as_ref().is_some_and(|it| it.held.at(fact.key, fact.time_ms).next().is_some());
        let is_prompt = intake.is_due(fact) && !is_held && !is_replaced;
        if is_prompt && fact.time_ms >= head.end_ms().max(head.horizon_ms()) {
            self.count_alone(None, fact, head.horizon_ms(), intake);
        } else if is_prompt && fact.span_ms == 0 && head.span_ms_max == 0 {
            self.check_remembered(fact, false, head, intake)?;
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
        // One without an end may have been meant for another interval than counts now.
        let is_known = |it: &Addressed| it.is_stored && it.reading.span_ms == 0 && !revises(fact, &it.reading);
        let is_known = fact.span_ms == 0 && intake.rules.rule_set >= RuleSet::Seven && addressed.iter().any(is_known);
        if addressed.iter().any(|it| rivals(fact, &it.reading)) && self.may_be_repeat(fact, is_known, sender) {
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
        let (matching, keeps_ranks) =
            (self.checked_matching(fact, head, intake)?, intake.rules.rule_set >= RuleSet::Seven);
        let addressed = if keeps_ranks { addressed(fact, matching) } else { addressed_by_version_6(fact, matching) };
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
            // Of two facts with one revision the later stands. The ranking sees to the rest.
            if keeps_ranks && reading.span_ms != fact.span_ms && (reading.span_ms == 0 || !rivals(fact, &reading)) {
                continue;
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
        self.rank_beside_expired(reading, head, intake);
        self.check_remembered(reading, reading.span_ms > 0, head, intake)?;
        self.recount(vec![reading.clone()], head.horizon_ms(), intake);
        Ok(())
    }

    /// The [matching](Self::matching) readings, unless the fact comes too late.
    pub(super) fn checked_matching(
        &mut self,
        fact: &Datum,
        head: KeyHead,
        intake: &mut FactIntake,
    ) -> Result<Vec<Addressed>, Cause> {
        self.rank_beside_expired(fact, head, intake);
        let matching = self.matching(fact);
        // An interval that is held is judged when it is due, and until then keeps nothing from counting.
        let has_span = fact.span_ms > 0 || matching.iter().any(|it| it.is_stored && it.reading.span_ms > 0);
        self.check_remembered(fact, has_span, head, intake).map(|()| matching)
    }

    /// The readings of its time whose end is the fact's, as they were last sent. No end matches any.
    pub(super) fn matching(&self, fact: &Datum) -> Vec<Addressed> {
        let &Datum { key, time_ms, span_ms, .. } = fact;
        let (store, point) = (&self.series.dated, Datum { span_ms: 0, ..fact.clone() });
        let stored = match span_ms {
            0 => Either::Left(store.range((key, store.head(key)), time_ms..=time_ms, Direction::Rising)),
            _ => Either::Right([point.place(), fact.place()].into_iter().filter_map(|place| store.get(place))),
        };
        let held = self.unusual.iter().flat_map(|it| it.held.at(key, time_ms));
        let held = held.filter(|it| it.span_ms == span_ms || it.span_ms.min(span_ms) == 0).cloned();
        let with = |is_stored| move |reading| Addressed { reading, is_stored };
        stored.map(|it| self.as_sent(it)).map(with(true)).chain(held.map(with(false))).collect()
    }

    /// An interval needs its neighbours' neighbours too, since those decide whether a neighbour counts without it.
    /// One that has lost already does so beside any further value.
    fn check_remembered(&self, fact: &Datum, has_span: bool, head: KeyHead, intake: &FactIntake) -> Result<(), Cause> {
        let horizon_ms = head.horizon_ms();
        let may_change = |it: Datum| it.count > 0 || fact.value.is_none() || intake.rules.rule_set < RuleSet::Seven;
        let is_beside_expired =
            || horizon_ms > 0 && self.reaching(fact.key, horizon_ms - 1, fact.time_ms).any(may_change);
        let is_forgotten = fact.time_ms < horizon_ms || (has_span && is_beside_expired());
        if is_forgotten { Err(Cause::Forgotten) } else { Ok(()) }
    }

    /// Files and brokers deliver again, so their values replace others only if the reading provably never had them.
    fn may_be_repeat(&self, fact: &Datum, is_known: bool, sender: Sender) -> bool {
        let may_have_had = || {
            let unusual = self.unusual.as_ref()?;
            let is_recorded = unusual.replaced.as_ref().is_some_and(|replaced| {
                fact.time_ms < replaced.head(fact.key).first_ms || replaced.get(as_replaced(fact).place()).is_some()
            });
            Some(is_recorded || fact.time_ms < unusual.unrecorded_before_ms)
        };
        let is_repeatable = sender.origin != 0 && sender.on_conflict != OnConflict::AllNew;
        is_repeatable && (is_known || fact.time_ms < sender.doubted_before_ms || may_have_had() == Some(true))
    }

    pub fn note_replaced(&mut self, reading: &Datum) {
        let (replaced, datum) = (self.unusual().replaced.get_or_insert_default(), as_replaced(reading));
        if replaced.get(datum.place()).is_none() {
            replaced.insert(datum);
        }
    }
}

/// Those that a fact may revise or rival. Its own reading is always among them.
fn addressed(fact: &Datum, mut all: Vec<Addressed>) -> Vec<Addressed> {
    let counts = |it: &Addressed| it.is_stored && it.reading.span_ms > 0 && it.reading.count > 0;
    if fact.span_ms == 0 && fact.value.is_some() && all.iter().any(counts) {
        all.retain(|it| it.reading.span_ms == 0 || !it.is_stored || counts(it));
    }
    if fact.span_ms == 0 && all.iter().any(|it| it.reading.span_ms == 0 && it.reading.revision() > fact.revision()) {
        all.retain(|it| it.reading.span_ms == 0);
    }
    if all.iter().all(|it| it.reading.span_ms != fact.span_ms) {
        all.push(Addressed { reading: fact.clone(), is_stored: false });
    }
    all
}

/// There a fact without an end gives its value and its revision to all intervals of its time.
fn addressed_by_version_6(fact: &Datum, mut all: Vec<Addressed>) -> Vec<Addressed> {
    let span_ms = fact.span_ms;
    if all.iter().all(|it| it.reading.span_ms != span_ms) {
        let point = all.iter().map(|it| &it.reading).find(|reading| reading.span_ms == 0);
        all.push(Addressed { reading: Datum { span_ms, ..point.unwrap_or(fact).clone() }, is_stored: false });
    }
    all.retain(|it| span_ms == 0 || it.reading.span_ms == span_ms);
    all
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
    let sent = reading.clone().with_revision(reading.revision());
    Datum { span_ms: sent.value.is_none().into(), count: 0, known_by: KnownBy::Content, ..sent }
}
