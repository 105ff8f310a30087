//! The hour that comes twice when the clocks go back. The order of a meter's rows tells which time is which.

use super::times::Stamp;
use std::ops::Range;

/// Two nights on which the clocks go back are months apart.
const NIGHT_MS: u64 = 24 * 3_600_000;

/// Settles one meter's stamps, which are in the file's order. Returns the places of each night that stays in doubt.
pub fn settle(stamps: &mut [Stamp]) -> Vec<Range<usize>> {
    let is_same_night =
        |a: &Stamp, b: &Stamp| a.is_in_doubt() && b.is_in_doubt() && a.earlier.abs_diff(b.earlier) < NIGHT_MS;
    let lengths: Vec<_> = stamps.chunk_by(is_same_night).map(<[_]>::len).collect();
    let (mut start, mut in_doubt) = (0_usize, Vec::new());
    for length in lengths {
        let (first, end) = (stamps[start], start + length);
        let is_newest_first = match start.checked_sub(1) {
            Some(before) => stamps[before].earlier > first.earlier,
            None => stamps.get(end).is_some_and(|after| after.earlier < first.earlier),
        };
        if first.is_in_doubt() && !settle_night(&mut stamps[start..end], is_newest_first) {
            in_doubt.push(start..end);
        }
        start = end;
    }
    in_doubt
}

/// The clock must step back exactly once.
fn settle_night(night: &mut [Stamp], is_newest_first: bool) -> bool {
    let is_step_back = |&place: &usize| {
        let (one, next) = (night[place - 1].earlier, night[place].earlier);
        if is_newest_first { next >= one } else { next <= one }
    };
    let [step] = (1..night.len()).filter(is_step_back).collect::<Vec<_>>()[..] else { return false };
    for (place, stamp) in night.iter_mut().enumerate() {
        *stamp = stamp.settled((place < step) == is_newest_first);
    }
    true
}
