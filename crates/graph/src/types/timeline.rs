//! Lists of what holds from which time on.

use std::ops::Range;

/// What holds at a time, and for how long. Each step holds from its time until the next one's, and the first from 0.
pub(crate) fn step_at<T>(steps: &[(u64, T)], time_ms: u64) -> (&T, Range<u64>) {
    let next = steps.partition_point(|(from_ms, _)| *from_ms <= time_ms);
    let (from_ms, step) = &steps[next - 1];
    (step, *from_ms..steps.get(next).map_or(u64::MAX, |(from_ms, _)| *from_ms))
}

/// The first time at which other steps hold.
pub(crate) fn first_difference<T: PartialEq>(one: &[(u64, T)], other: &[(u64, T)]) -> Option<u64> {
    let times = one.iter().chain(other).map(|(from_ms, _)| *from_ms);
    times.filter(|&time_ms| step_at(one, time_ms).0 != step_at(other, time_ms).0).min()
}
