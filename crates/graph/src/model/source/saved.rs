//! A source's state between two waves.

use super::dates::KeyDates;
use super::logbook::Logbook;
use super::merged::{MergeStage, Merged, SavedMerge};
use super::{Rules, Sources, standing};
use crate::model::graph::SourceSetup;
use crate::storage::chunk::scoped;
use crate::types::append::append;
use crate::{Chunk, Error, Result, Value};
use std::borrow::Cow;

/// A state's first byte. That of an earlier format is below 8.
const FORM: u8 = 8;

/// The dates are the greatest, and for each 0 or how far it lies before that, plus 1.
type SavedSource = (u8, SavedMerge, (u64, Vec<u64>), Option<Box<Logbook>>);

pub(crate) type SourceState = (Merged, KeyDates, Option<Box<Logbook>>);

pub(crate) struct SourceSaver<'a> {
    sources: &'a Sources,
    dates: Cow<'a, [KeyDates]>,
}

impl SourceSaver<'_> {
    /// Within a [scope](scoped). All copies of a source that have its value save the same.
    pub fn save(&self, slot: u32, setup: &SourceSetup, out: &mut Vec<u8>) {
        let KeyDates(dates) = self.dates.get(slot as usize).copied().unwrap_or_default();
        let newest = dates.into_iter().max().unwrap_or(0);
        let used = dates.iter().rposition(|&date| date > 0).map_or(0, |last| last + 1);
        let ages = dates.map(|date| if date == 0 { 0 } else { newest - date + 1 });
        let merged = self.sources.merged[slot as usize].save(setup);
        append(out, &(FORM, merged, (newest, &ages[..used]), self.sources.book(slot)))
            .expect("numbers and text encode");
    }
}

impl Sources {
    /// Makes the next [`saver`](Self::saver) cheap.
    pub fn enter_dates(&mut self) {
        self.dates.enter_notes(self.stamp);
    }

    pub fn saver(&self) -> SourceSaver<'_> {
        SourceSaver { sources: self, dates: self.dates.complete() }
    }

    /// Adds a saved source as the next slot, within the [scope](scoped) of its chunks. Gives the bytes after its own.
    pub fn restore<'a>(
        &mut self,
        setup: &SourceSetup,
        rules: Rules,
        is_read: bool,
        value: &Value,
        bytes: &'a [u8],
    ) -> Result<&'a [u8]> {
        let ((FORM, merged, (newest, ages), book), rest) = postcard::take_from_bytes::<SavedSource>(bytes)? else {
            return Err(Error::new("it is that of another format"));
        };
        let merged = if is_read { Merged::restore(setup, value, merged)? } else { Merged::default() };
        let date = |key| ages.get(key).filter(|&&age| is_read && age > 0).map_or(0, |age| newest.wrapping_sub(age - 1));
        self.adopt(setup, rules, (merged, KeyDates(std::array::from_fn(date)), book));
        Ok(rest)
    }

    /// Between waves, gives what a save and a restore would, and leaves the slot blank.
    pub fn take_state(&mut self, slot: u32) -> SourceState {
        self.enter_dates();
        let mut merged = std::mem::take(&mut self.merged[slot as usize]);
        if merged.stage == MergeStage::Plain {
            merged.stage = MergeStage::Written;
        }
        (merged, self.dates.get(slot), self.details[slot as usize].book.take())
    }

    /// Adds a source that has a past as the next slot. The rules may have changed since.
    pub fn adopt(&mut self, setup: &SourceSetup, rules: Rules, parts: SourceState) {
        let (slot, (merged, dates, mut book)) = (self.len(), parts);
        if merged.merge.is_none() || !rules.keeps_undated {
            book.iter_mut().for_each(|book| book.series.drop_undated());
        } else if book.as_ref().is_none_or(|book| !book.series.has_undated()) {
            standing::begin_keeping(&merged, dates, &mut book);
        }
        self.due.extend(book.as_ref().and_then(|book| book.first_due_ms()).map(|due_ms| (due_ms, slot as u32)));
        self.push(setup, rules, false);
        (self.merged[slot], self.details[slot].book) = (merged, book);
        self.note_review(slot as u32);
        if dates.0.iter().any(|&date| date > 0) {
            *self.dates.of(slot) = dates;
        }
    }
}

/// Whether a saved source is of the present format.
pub(crate) fn is_present(root: &[u8]) -> bool {
    root.first() == Some(&FORM)
}

/// A saved source, with each value in it converted to another `Custom` type. Bytes after its own are dropped.
pub(crate) fn convert(
    root: &[u8],
    chunks: &[Chunk],
    convert: impl Fn(&Value) -> Result<Value>,
) -> Result<(Vec<u8>, Vec<Chunk>)> {
    let mut saved = scoped(chunks, || postcard::from_bytes::<SavedSource>(root)).0?;
    saved.3.iter_mut().try_for_each(|book| book.convert(&convert))?;
    let (root, chunks) = scoped(&[], || postcard::to_stdvec(&saved));
    Ok((root?, chunks))
}
