//! Events that begin among what their key has let expire, and reach beyond that.
//!
//! A store takes nothing of such a time. But an edit or a price may still concern the rest of the span, so these are
//! kept apart, by their last milliseconds.

use super::datum::{Datum, Direction};
use super::keyed::KeyedStore;
use std::ops::Range;

/// As its store has it: a point, with the span as its tag.
pub(super) fn by_end(event: Datum) -> Datum {
    Datum { time_ms: event.end_ms() - 1, span_ms: 0, tag: event.span_ms, ..event }
}

/// The key's events that touch these times.
pub(super) fn touching(store: &KeyedStore, key: u64, times: Range<u64>) -> impl Iterator<Item = Datum> {
    let later = store.range((key, store.head(key)), times.start..=u64::MAX, Direction::Rising);
    let events = later.map(|it| Datum { time_ms: it.time_ms + 1 - it.tag, span_ms: it.tag, tag: 0, ..it });
    events.filter(move |event| event.time_ms < times.end)
}
