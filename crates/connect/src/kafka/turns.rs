//! Tells from a partition's timestamps when its records came. Producers set them, so any may be wrong, but the log's
//! order is right: only timestamps that agree with it are believed.

/// A record came no later than any of this many that begin with it.
pub const NEIGHBOURS: usize = 16;
/// The turn of a record whose time is not known, so that it holds up none behind it.
pub const AT_ONCE: i64 = 0;

/// Believes the longest sequence of times that never fall and are not in the future.
pub fn turns_ms(stamps: &[i64], now_ms: i64) -> Vec<i64> {
    let latest = |at| stamps[at..].iter().take(NEIGHBOURS).copied().fold(i64::MAX, i64::min);
    let times: Vec<_> = (0..stamps.len()).map(latest).collect();
    // For each length, the record that ends such a sequence earliest.
    let (mut ends, mut before) = (Vec::<usize>::new(), vec![None; times.len()]);
    for at in (0..times.len()).filter(|&at| times[at] <= now_ms) {
        let length = ends.partition_point(|&end| times[end] <= times[at]);
        before[at] = ends[..length].last().copied();
        match ends.get_mut(length) {
            Some(end) => *end = at,
            None => ends.push(at),
        }
    }
    let mut turns = vec![AT_ONCE; times.len()];
    for at in std::iter::successors(ends.last().copied(), |&at| before[at]) {
        turns[at] = times[at];
    }
    turns
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_from_a_wrong_clock_neither_holds_up_nor_hurries_the_others() {
        let now_ms = 100_000;
        for (wrong, longest) in [(5, 400), (50_000, 400), (now_ms + 1, 5000)] {
            for (start, length) in [0, 1, 500].into_iter().flat_map(|at| [1, 16, 20, longest].map(|it| (at, it))) {
                let mut stamps: Vec<_> = (1000..2000).collect();
                stamps.splice(start..start, vec![wrong; length]);
                let mut reached = 0;
                for (at, turn) in turns_ms(&stamps, now_ms).into_iter().enumerate() {
                    reached = turn.max(reached);
                    let is_beside = at < start && start - at < NEIGHBOURS;
                    assert!(stamps[at] == wrong || reached == stamps[at] || (is_beside && reached < stamps[at]));
                }
            }
        }
    }
}
