//! When a disk will have no room for writes, if it goes on filling as it has.

use crate::types::Micros;
use crate::types::timeout::LASTING_US;

/// With more, every other one goes, and they come half as often.
const SAMPLES_MAX: usize = 64;
/// Fewer show no trend.
const SAMPLES_MIN: usize = 4;
/// At this gap the samples span a day or two, and so the rhythm of meters that send once a day. Older ones then go.
const GAP_US_MAX: Micros = LASTING_US << 8;
const US_PER_MINUTE: Micros = 60_000_000;

#[derive(Default)]
pub(super) struct RoomOutlook {
    /// The room that was left at each time.
    samples: Vec<(Micros, u64)>,
    doublings: u32,
    pub minutes_left: Option<u32>,
}

impl RoomOutlook {
    pub fn note(&mut self, now_us: Micros, left: u64) {
        let gap_us = LASTING_US << self.doublings;
        if self.samples.last().is_none_or(|&(then_us, _)| now_us >= then_us + gap_us) {
            if self.samples.len() == SAMPLES_MAX && gap_us == GAP_US_MAX {
                self.samples.remove(0);
            } else if self.samples.len() == SAMPLES_MAX {
                self.samples = self.samples.iter().copied().step_by(2).collect();
                self.doublings += 1;
            }
            self.samples.push((now_us, left));
        }
        let minutes = self.bytes_per_minute().map(|rate| (left as f64 / rate) as u32);
        self.minutes_left = if left == 0 { Some(0) } else { minutes };
    }

    /// The median of the falls between samples that are half of them apart. So a disk that was enlarged, or one load
    /// of data, bends it only while that lies between most of those pairs.
    fn bytes_per_minute(&self) -> Option<f64> {
        let (older, newer) = self.samples.split_at(self.samples.len() / 2);
        let fall = |(&(from_us, before), &(to_us, after)): (&(Micros, u64), &(Micros, u64))| {
            (before as f64 - after as f64) * US_PER_MINUTE as f64 / (to_us - from_us) as f64
        };
        let mut falls = Vec::from_iter(older.iter().zip(newer).map(fall));
        falls.sort_unstable_by(f64::total_cmp);
        falls.get(falls.len() / 2).copied().filter(|&fall| fall > 0.0 && self.samples.len() >= SAMPLES_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 60;

    fn days_after(days: u64, left: impl Fn(u64) -> u64) -> Option<u64> {
        let mut outlook = RoomOutlook::default();
        (0..days * DAY).for_each(|minute| outlook.note(minute * US_PER_MINUTE, left(minute)));
        outlook.minutes_left.map(|minutes| (u64::from(minutes) + DAY / 2) / DAY)
    }

    #[test]
    fn it_follows_the_last_days() {
        assert_eq!(days_after(10, |minute| (100 * DAY - minute) << 20), Some(90));
        assert!(matches!(days_after(10, |minute| (100 * DAY - minute / DAY * DAY) << 20), Some(81..100)));
        assert_eq!(days_after(10, |minute| (100 * DAY - minute.min(5 * DAY)) << 20), None);
        assert_eq!(days_after(1, |_| 0), Some(0));
    }
}
