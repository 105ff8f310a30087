//! Tells which of two moments a local time means, in the hour that the clocks show twice.
//!
//! A broker repeats messages in their order and only on a new connection, which begins with no meter known. So a repeat
//! gets the answer of its first delivery, or none.

use crate::moment::Moment;
use crate::recent::Recent;

/// How far a device's clock may be from the one that tells when its message was sent.
const SKEW_MS_MAX: u64 = 10 * 60_000;
const METERS_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Folds(Recent<Pace, METERS_MAX>);

/// Of one meter's local times so far.
#[derive(Default)]
struct Pace {
    newest_ms: Option<u64>,
    /// From the time before the newest. None for good once the meter has gone back, since its order then proves nothing.
    step_ms: Option<u64>,
    has_gone_back: bool,
    /// It sends its times before they come, as of prices. When it sends then tells nothing.
    is_ahead: bool,
}

impl Folds {
    /// `sent_ms` is when the message was sent, at the latest. None if both moments are possible.
    pub fn settle(&mut self, meter: u64, moment: Moment, sent_ms: u64) -> Option<u64> {
        let pace = self.0.entry(meter);
        // Only a time that has one meaning can show that the meter is ahead no more.
        pace.is_ahead &= moment.first_ms != moment.last_ms;
        pace.is_ahead |= sent_ms + SKEW_MS_MAX < moment.first_ms;
        let at_ms = pace.choose(moment, sent_ms)?;
        pace.note(at_ms);
        Some(at_ms)
    }
}

impl Pace {
    fn choose(&self, Moment { first_ms, last_ms }: Moment, sent_ms: u64) -> Option<u64> {
        if first_ms == last_ms || !self.is_ahead && sent_ms + SKEW_MS_MAX < last_ms {
            return Some(first_ms);
        }
        let newest_ms = self.newest_ms?;
        let is_live = !self.is_ahead && (first_ms..=last_ms).contains(&newest_ms) && sent_ms <= last_ms + SKEW_MS_MAX;
        let due_ms = self.step_ms.map(|step_ms| newest_ms + step_ms);
        is_live.then_some(last_ms).or(due_ms.filter(|due_ms| [first_ms, last_ms].contains(due_ms)))
    }

    fn note(&mut self, at_ms: u64) {
        self.has_gone_back |= Some(at_ms) < self.newest_ms;
        if Some(at_ms) != self.newest_ms {
            self.step_ms = self.newest_ms.filter(|_| !self.has_gone_back).map(|newest_ms| at_ms - newest_ms);
        }
        self.newest_ms = self.newest_ms.max(Some(at_ms));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE_MS: u64 = 60_000;
    const HOUR_MS: u64 = 60 * MINUTE_MS;
    const CHANGE_MS: u64 = 100 * HOUR_MS;

    fn shown(at_ms: u64) -> Moment {
        let first_ms = at_ms - HOUR_MS * u64::from((CHANGE_MS..CHANGE_MS + HOUR_MS).contains(&at_ms));
        Moment {
            first_ms,
            last_ms: first_ms + HOUR_MS * u64::from((CHANGE_MS - HOUR_MS..CHANGE_MS).contains(&first_ms)),
        }
    }

    fn night(step_ms: u64) -> Vec<u64> {
        (CHANGE_MS - 4 * HOUR_MS..CHANGE_MS + 3 * HOUR_MS).step_by(step_ms as usize).collect()
    }

    fn connection(times: &[u64], sent_ms: impl Fn(u64) -> u64) -> Vec<Option<u64>> {
        let mut folds = Folds::default();
        times.iter().map(|&at_ms| folds.settle(0, shown(at_ms), sent_ms(at_ms))).collect()
    }

    #[test]
    fn a_steady_meter_is_settled_and_no_repeat_gets_another_time() {
        for times in [1, 15, 30, 60].map(|minutes| night(minutes * MINUTE_MS)) {
            for delay_minutes in [-5, 0, 15, 55, 60, 65, 600] {
                let sent_ms = |at_ms: u64| at_ms.saturating_add_signed(delay_minutes * MINUTE_MS as i64);
                assert!(connection(&times, sent_ms).into_iter().eq(times.iter().copied().map(Some)));
                for repeats in (0..times.len()).map(|first| &times[first..]) {
                    let answers = connection(repeats, sent_ms);
                    assert!(answers.iter().zip(repeats).all(|(answer, &at_ms)| answer.is_none_or(|it| it == at_ms)));
                }
            }
        }
    }

    #[test]
    fn times_that_are_sent_ahead_are_settled_by_their_spacing_alone() {
        for times in [15, 60].map(|minutes| night(minutes * MINUTE_MS)) {
            assert_eq!(connection(&times, |_| CHANGE_MS / 2), Vec::from_iter(times.iter().copied().map(Some)));
        }
        assert_eq!(connection(&[CHANGE_MS], |_| CHANGE_MS / 2), [None]);
    }

    #[test]
    fn a_live_meter_is_settled_though_it_was_once_ahead() {
        let (mut folds, times) = (Folds::default(), night(15 * MINUTE_MS));
        folds.settle(0, shown(times[2]), times[0]);
        for at_ms in times {
            assert_eq!(folds.settle(0, shown(at_ms), at_ms), Some(at_ms));
        }
    }

    #[test]
    fn an_unsteady_meter_is_settled_only_live() {
        let times = [-70, -49, -21, -3, 8, 31, 59].map(|minutes| CHANGE_MS.saturating_add_signed(minutes * 60_000));
        assert_eq!(connection(&times, |at_ms| at_ms + 1000), times.map(Some));
        assert_eq!(connection(&times, |_| 2 * CHANGE_MS)[1..], [None; 6]);
    }

    #[test]
    fn an_hour_that_is_sent_again_is_not_taken_for_the_second() {
        let times: Vec<_> = night(15 * MINUTE_MS).windows(5).flatten().copied().collect();
        let answers = connection(&times, |_| 2 * CHANGE_MS);
        assert!(answers.iter().zip(times).all(|(answer, at_ms)| answer.is_none_or(|it| it == at_ms)));
    }
}
