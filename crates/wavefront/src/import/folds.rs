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

fn settle_night(night: &mut [Stamp], is_newest_first: bool) -> bool {
    let Some(are_later) = one_after_another(night, is_newest_first).or_else(|| in_pairs(night)) else { return false };
    night.iter_mut().zip(are_later).for_each(|(stamp, is_later)| *stamp = stamp.settled(is_later));
    true
}

/// Which are of the second hour, if the clock steps back exactly once.
fn one_after_another(night: &[Stamp], is_newest_first: bool) -> Option<Vec<bool>> {
    let is_step_back = |&place: &usize| {
        let (one, next) = (night[place - 1].earlier, night[place].earlier);
        if is_newest_first { next >= one } else { next <= one }
    };
    let [step] = (1..night.len()).filter(is_step_back).collect::<Vec<_>>()[..] else { return None };
    Some((0..night.len()).map(|place| (place < step) == is_newest_first).collect())
}

/// The same for rows that are sorted by their clocks. The one that ends as the clocks go back shows the order of all pairs.
fn in_pairs(night: &[Stamp]) -> Option<Vec<bool>> {
    let is_paired = night.chunk_by(|one, next| one.earlier == next.earlier).all(|rows| rows.len() == 2);
    let must_be_earlier = |it: &Stamp| it.end.is_some_and(|end| end.second().after(it.later).is_none());
    let shown = Vec::from_iter((0..night.len()).filter(|&place| must_be_earlier(&night[place])));
    let [first] = shown[..] else { return None };
    is_paired.then(|| (0..night.len()).map(|place| place % 2 != first % 2).collect())
}
