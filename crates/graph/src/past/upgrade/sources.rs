//! Turns a source's state of format 1, 2 or 3 into one of the present rules.
//!
//! Its value stays. What the old state did not record becomes a horizon, before which the source refuses to guess.

use crate::limits::{CLOCK_LEAD_MS_MAX, DUE_LEAD_MS};
use crate::model::source::dates::{KeyDates, stamp};
use crate::model::source::logbook::Logbook;
use crate::model::source::merged::{FIRST_UNDATED, KEYED, Merged, UNKNOWN_KEY};
use crate::model::source::{Rules, Sources, standing};
use crate::past::engine::source::{OldSource, Restored};
use crate::past::memory::Memory;
use crate::storage::chunk::scoped;
use crate::storage::store::Datum;
use crate::{Graph, Merge, Result, RuleSet, SignalId, SignalState, WaveTime};
use itertools::Itertools;
use std::collections::BTreeMap;

/// Takes the owner's state in the `old` graph, and gives the source as slot 0. `time` is that of the upgrade.
pub(crate) fn upgrade(
    (old, id): (&Graph, SignalId),
    state: &SignalState,
    (rules, is_price): (Rules, bool),
    time: WaveTime,
) -> Result<Sources> {
    let setup = old.source_setup(id);
    let mut restored = scoped(&state.chunks, || OldSource::restore(setup, true, &state.value, &state.state)).0?;
    leave_format_one(&mut restored, time);
    let memory = restored.memory.take().unwrap_or_default();
    let (mut merged, mut dates, mut book) = (Merged::new(setup), KeyDates::default(), Logbook::default());
    if setup.merge != Merge::Sum {
        copy_undated(&restored, &memory, time, &mut merged, &mut dates);
        if is_price && !merged.is_by_key() {
            // To a price, only the value matters.
            merged.set_undated_key(0);
        }
        for Datum { key, time_ms, value, .. } in copy_readings(&memory, &mut book) {
            let stamp = stamp(Some(time_ms), 0);
            value.iter().for_each(|value| standing::offer(&mut merged, &mut dates, &mut book, (key, stamp, value)));
        }
        if memory.first_ms > 0 && !restored.is_unwritten {
            book.series.dated.lose(0..memory.first_ms.min(time.clock_ms()));
        }
        if let Some(edited_ms) = old.untraced_until_ms(id).filter(|_| memory.has_readings()) {
            book.unusual().untraced_before_ms = edited_ms;
        }
        memory.held().for_each(|reading| book.unusual().held.insert(reading));
        let stopped_ms = if old.rule_set() == RuleSet::Two { Some(time.time_ms) } else { old.tuner().stopped_ms };
        let lead_ms = DUE_LEAD_MS.max(rules.ahead_ms);
        copy_replaced(&memory, stopped_ms.map_or(0, |ms| ms.saturating_add(lead_ms).saturating_add(1)), &mut book);
    } else {
        if !restored.is_unwritten {
            // Neither events nor dates were kept, so either sort may have come at any time.
            merged = Merged::restore(setup, &state.value, restored.source.sum_less(&setup.initial))?;
            (dates.0[0], dates.0[FIRST_UNDATED]) = (stamp(None, time.time_ms.saturating_sub(1)), stamp(None, 0));
            book.series.dated.lose(0..time.clock_ms());
            book.series.note_gap(time.clock_ms());
            book.unusual().unrecorded_before_ms = time.clock_ms() + DUE_LEAD_MS + 1;
        }
        for event in memory.held() {
            book.hold_event(&event);
            book.unusual().unrecorded_before_ms = book.unusual().unrecorded_before_ms.max(event.time_ms + 1);
        }
    }
    copy_refusals(&memory, &mut book);
    let book = (!book.series.dated.is_blank() || book.unusual.is_some()).then(|| Box::new(book));
    let mut sources = Sources::default();
    sources.adopt(setup, rules, (merged, dates, book));
    Ok(sources)
}

/// As the past engine does in its first wave after those of format 1.
fn leave_format_one(restored: &mut Restored, time: WaveTime) {
    if let Some(last_ms) = restored.last_old_wave_ms {
        let first_ms = if last_ms == 0 { time.time_ms } else { last_ms + CLOCK_LEAD_MS_MAX + 1 };
        (restored.dates, restored.memory.get_or_insert_default().first_ms) = (None, first_ms);
        restored.source.forget_high_dates();
    }
}

/// The last undated update of each key, whether a reading stands in its place or not.
fn copy_undated(old: &Restored, memory: &Memory, time: WaveTime, merged: &mut Merged, dates: &mut KeyDates) {
    let (source, old_dates) = (&old.source, old.dates.unwrap_or_default());
    // Format 1 left no dates.
    let format_one_ms = memory.first_ms.min(time.time_ms).saturating_sub(1);
    for update in memory.recall_outdone().chain(source.recall(old_dates)) {
        let stamp = stamp(None, if update.final_ms == 0 { format_one_ms } else { update.final_ms });
        update.new.iter().for_each(|value| standing::write(merged, dates, None, (update.key, stamp, value)));
    }
    if !merged.is_by_key() && dates.0[0] > 0 {
        dates.0[FIRST_UNDATED] = source.first_undated(old_dates).unwrap_or(stamp(None, 0));
        dates.0[KEYED] = source.lost_key_stamp(old_dates).unwrap_or(0);
        merged.set_undated_key(if dates.0[KEYED] >= dates.0[0] { UNKNOWN_KEY } else { 0 });
    }
}

/// Gives each key's newest. A key that has forgotten some did not keep the last of those, so its oldest becomes that.
fn copy_readings(memory: &Memory, book: &mut Logbook) -> Vec<Datum> {
    let (store, mut newest) = (&mut book.series.dated, Vec::<Datum>::new());
    for reading in memory.readings() {
        let is_oldest = newest.pop_if(|last| last.key == reading.key).is_none();
        newest.push(reading.clone());
        if is_oldest && memory.has_forgotten(reading.key) {
            store.forget_through(reading)
        } else {
            store.insert(reading)
        }
    }
    store.expire(u64::MAX, 0);
    newest
}

/// Only rule set 3 recorded replaced values, and only so many of a reading.
fn copy_replaced(memory: &Memory, unrecorded_before_ms: u64, book: &mut Logbook) {
    let unrecorded = memory.readings().chain(memory.held()).map(|it| (it.key, it.time_ms));
    let unrecorded = unrecorded.filter(|&(_, at_ms)| at_ms < unrecorded_before_ms);
    let mut horizons = BTreeMap::<u64, u64>::new();
    for (key, at_ms) in unrecorded.chain(memory.corrections.iter().flat_map(|it| it.incomplete())) {
        horizons.entry(key).and_modify(|last_ms| *last_ms = at_ms.max(*last_ms)).or_insert(at_ms);
    }
    for (key, time_ms) in horizons {
        book.unusual().replaced.get_or_insert_default().forget_through(Datum { key, time_ms, ..Datum::default() });
    }
    memory.replaced().for_each(|replaced| book.note_replaced(&replaced));
    book.unusual.iter_mut().flat_map(|it| &mut it.replaced).for_each(|replaced| replaced.expire(u64::MAX, 0));
}

fn copy_refusals(memory: &Memory, book: &mut Logbook) {
    let kept_out = memory.corrections.iter().flat_map(|corrections| &corrections.kept_out.readings);
    let mut aside = memory.aside().cloned().unwrap_or_default();
    aside.readings = aside.readings.iter().merge_by(kept_out, |one, other| one.wave <= other.wave).cloned().collect();
    if !aside.readings.is_empty() || memory.first_ms > 0 {
        (book.unusual().aside, book.unusual().forgotten_before_ms) = (aside, memory.first_ms);
    }
}
