//! What a time on a meter's clock may mean when the clocks change.

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

/// The offsets of the first and the last moment that it may mean. `None` if the clocks skipped it.
#[doc(hidden)]
pub fn offsets_of(local: DateTime, zone: &TimeZone, is_end: bool) -> Option<[Offset; 2]> {
    let offsets = |local| match zone.to_ambiguous_timestamp(local).offset() {
        AmbiguousOffset::Unambiguous { offset } => [Some(offset); 2],
        AmbiguousOffset::Fold { before, after } => [Some(before), Some(after)],
        AmbiguousOffset::Gap { .. } => [None; 2],
    };
    // An interval that ends as the clocks change may be stamped by the clock of before the change.
    let just_before = is_end.then(|| offsets(local.saturating_sub(SignedDuration::from_nanos(1))));
    let all = offsets(local).into_iter().chain(just_before.into_iter().flatten()).flatten();
    Some([all.clone().max()?, all.min()?])
}
