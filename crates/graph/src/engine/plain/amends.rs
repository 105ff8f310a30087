//! Dated wiring for users' kinds.
//!
//! Such a kind sees each change of an input as often as it now lists that input. *Amends* make up the difference to
//! the wiring of the change's own date.

use super::Supplies;
use super::taps::{Supply, Tap};
use crate::engine::live::Role;
use crate::types::piece::{Piece, Scalar};
use crate::{Amend, Amending, Change, ExactSum, Value};
use std::collections::BTreeMap;
use std::ops::Range;

impl<'a, S: Supplies<'a>> Amends<'a> for S {}

pub(crate) trait Amends<'a>: Supplies<'a> {
    fn amend(self, slot: u32, taps: &[Tap], listed: u32, amends: &mut Vec<Amend>) {
        for change in self.board().changes(&self.board().signals[slot as usize]) {
            let (wholes, parts) = self.wired(change, taps);
            self.add_amends(slot, change, wholes - i64::from(listed), amends);
            parts.iter().for_each(|part| self.add_amends(slot, part, 1, amends));
        }
    }

    /// Moves the readings that lay ahead when an edit changed their wiring.
    fn amend_for_edit(self, slot: u32, from_ms: u64, taps: [&[Tap]; 2], amends: &mut Vec<Amend>) {
        // The updates of a total without increments are its new values, which have no dates.
        let has_amounts = self.board().signals[slot as usize].role != Role::Values;
        if !has_amounts || taps[0] == taps[1] || taps.iter().copied().flatten().any(|tap| tap.supply != Supply::Own) {
            return;
        }
        for change in self.standing_before_wave(slot, from_ms) {
            let [(had, lost), (has, gained)] = taps.map(|taps| self.wired(&change, taps));
            self.add_amends(slot, &change, has - had, amends);
            if lost != gained {
                lost.iter().for_each(|part| self.add_amends(slot, part, -1, amends));
                gained.iter().for_each(|part| self.add_amends(slot, part, 1, amends));
            }
        }
    }

    /// The dated updates from this time on, as they were before the open wave.
    fn standing_before_wave(self, slot: u32, from_ms: u64) -> Vec<Change<Value>> {
        let (id, mut standing) = (self.id(slot), BTreeMap::<_, Vec<Change<Value>>>::new());
        let place = |change: &Change<Value>| (change.meter(), change.at_ms, change.until_ms);
        let mut add = |change: Change<Value>| standing.entry(place(&change)).or_default().push(change);
        match self.facts().graph().is_source(id) {
            true => self.each_reading(slot, from_ms, &mut add),
            false => self.each_restated(slot, Supply::Own, from_ms, &mut |piece| {
                super::pieces::each_change(&piece, self.facts().graph().value_type(id), &mut add);
            }),
        }
        let changes = Vec::from_iter(self.board().changes(&self.board().signals[slot as usize]));
        for change in changes.into_iter().rev().filter(|it| it.until_ms.or(it.at_ms) >= Some(from_ms)) {
            let alike = standing.entry(place(change)).or_default();
            alike.iter().position(|it| it.new == change.new).map(|place| alike.remove(place));
            alike.extend(change.old.clone().map(|old| Change { old: None, new: Some(old), ..change.clone() }));
        }
        standing.into_values().flatten().filter(|change| change.at_ms.is_some()).collect()
    }

    /// How many of the taps let all of a change through, and the parts that the others do.
    fn wired(self, change: &Change<Value>, taps: &[Tap]) -> (i64, Vec<Change<Value>>) {
        let Some(at_ms) = change.at_ms else {
            return (
                taps.iter().filter(|tap| tap.undated.contains(&self.facts().time().time_ms)).count() as i64,
                Vec::new(),
            );
        };
        let is_number = matches!(change.new.as_ref().or(change.old.as_ref()), Some(Value::Int(_) | Value::Float(_)));
        let span = at_ms..change.until_ms.filter(|_| is_number).unwrap_or(at_ms + 1);
        let windows = taps.iter().map(|tap| span.start.max(tap.dated.start)..span.end.min(tap.dated.end));
        let (wholes, parts): (Vec<_>, Vec<_>) = windows.filter(|it| !it.is_empty()).partition(|it| *it == span);
        (wholes.len() as i64, parts.into_iter().map(|window| part(change, &span, window)).collect())
    }

    /// Adds the change so many times, or its opposite.
    fn add_amends(self, slot: u32, change: &Change<Value>, times: i64, amends: &mut Vec<Amend>) {
        amends.extend((0..times.unsigned_abs() as u32).map(|nth| {
            let (input, mut change) = (self.facts().graph().name(self.id(slot)).into(), change.clone());
            if times < 0 {
                std::mem::swap(&mut change.old, &mut change.new);
            }
            Amend { input, change, sort: Amending::Adds(nth) }
        }));
    }
}

fn part(change: &Change<Value>, span: &Range<u64>, window: Range<u64>) -> Change<Value> {
    let cut = |whole: &Value| {
        let part = Piece::span(span.start, span.end, Scalar::of_value(whole)?).clip(window.clone())?;
        match whole {
            Value::Int(_) => part.sum::<i64>().get().ok().map(Value::Int),
            _ => part.sum::<f64>().get().ok().map(Value::Float),
        }
    };
    let (old, new) = (change.old.as_ref().and_then(cut), change.new.as_ref().and_then(cut));
    Change { at_ms: Some(window.start), until_ms: Some(window.end), old, new, ..change.clone() }
}
