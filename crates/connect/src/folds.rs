//! Tells which of two moments a local time means, in the hour that the clocks show twice.
//!
//! A broker repeats messages in their order and only on a new connection, which begins with no meter known. So a repeat
//! gets the answer of its first delivery, or none.
//!
//! Where only a meter's spacing speaks for a moment, that is a guess: it may have skipped or resent the hour. Its later
//! times confirm the guess, and none is saved before they have. One that its batch cannot wait for is set aside, since
//! its message must be acknowledged, and is still saved if this process sees it confirmed.

use crate::ends::Ends;
use crate::moment::Moment;
use crate::recent::Recent;
use crate::row::Row;
use std::collections::HashMap;
use std::ops::RangeInclusive;

/// How far a device's clock may be from the one that tells when its message was sent.
const SKEW_MS_MAX: u64 = 10 * 60_000;
const METERS_MAX: usize = 1 << 20;
/// Of guessed readings. Any more are only set aside.
const KEPT_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct Folds {
    paces: Recent<Pace, METERS_MAX>,
    /// By meter, the guessed times that await its next ones.
    open: HashMap<u64, RangeInclusive<u64>>,
    belied: Unconfirmed,
    /// By meter, the readings of its guessed times, each with the number of its batch.
    kept: HashMap<u64, Vec<(u64, Row)>>,
    kept_bytes: usize,
    batch: u64,
    /// They were set aside in an earlier batch.
    confirmed: Vec<Row>,
    pub ends: Ends,
}

/// By meter, the times that were guessed and may not count.
#[derive(Default)]
pub struct Unconfirmed(HashMap<u64, Vec<RangeInclusive<u64>>>);

impl Unconfirmed {
    pub fn has(&self, meter: u64, at_ms: u64) -> bool {
        self.0.get(&meter).is_some_and(|all| all.iter().any(|times| times.contains(&at_ms)))
    }

    fn add(&mut self, (meter, times): (u64, RangeInclusive<u64>)) {
        self.0.entry(meter).or_default().push(times);
    }
}

/// Of one meter's local times so far.
#[derive(Default)]
struct Pace {
    newest_ms: Option<u64>,
    /// From the time before the newest. None for good once the meter has gone back, since its order then proves nothing.
    step_ms: Option<u64>,
    has_gone_back: bool,
    /// It sends its times before they come, as of prices. When it sends then tells nothing.
    is_ahead: bool,
    delays: Option<Delays>,
    /// If the newest time is a guess: whether it was taken for the second hour.
    guessed_second_hour: Option<bool>,
}

/// How long after their times a meter's readings have been sent.
#[derive(Clone, Copy)]
struct Delays {
    least_ms: i64,
    most_ms: i64,
    first_sent_ms: u64,
    last_sent_ms: u64,
}

impl Folds {
    /// `sent_ms` is when the message was sent, at the latest. None if both moments are possible.
    pub fn settle(&mut self, meter: u64, moment: Moment, sent_ms: u64) -> Option<u64> {
        let pace = self.paces.entry(meter);
        // Only a time that has one meaning can show that the meter is ahead no more.
        pace.is_ahead &= moment.first_ms != moment.last_ms;
        pace.is_ahead |= sent_ms + SKEW_MS_MAX < moment.first_ms;
        let mut take_kept = || {
            let kept = self.kept.remove(&meter).unwrap_or_default();
            self.kept_bytes -= kept.iter().map(|(_, row)| row.bytes()).sum::<usize>();
            kept
        };
        if pace.belies(moment) {
            pace.guessed_second_hour = None;
            take_kept();
            self.open.remove_entry(&meter).into_iter().for_each(|guess| self.belied.add(guess));
        }
        let (at_ms, is_guess) = pace.choose(moment, sent_ms)?;
        if is_guess {
            self.open.entry(meter).and_modify(|times| *times = *times.start()..=at_ms).or_insert(at_ms..=at_ms);
        } else {
            let (guess, kept) = (self.open.remove_entry(&meter), take_kept());
            match pace.is_continued_by(moment, at_ms) {
                true => self.confirmed.extend(kept.into_iter().filter(|it| it.0 < self.batch).map(|it| it.1)),
                false => guess.into_iter().for_each(|guess| self.belied.add(guess)),
            }
        }
        pace.guessed_second_hour = is_guess.then_some(at_ms == moment.last_ms);
        pace.delays = Some(Delays::with(pace.delays, at_ms, sent_ms));
        pace.note(at_ms);
        Some(at_ms)
    }

    /// Takes the row whose time it has just settled.
    pub fn keep_if_guessed(&mut self, row: &Row) {
        let is_guess = |meter: &u64| {
            self.open.get(meter).map(|times| *times.end()) == row.date.and_then(|it| it.at_ms).or(Some(0))
        };
        if let Some(meter) = row.stream.filter(is_guess).filter(|_| self.kept_bytes < KEPT_BYTES_MAX) {
            self.kept_bytes += row.bytes();
            self.kept.entry(meter).or_default().push((self.batch, row.clone()));
        }
    }

    /// For rows that do not count for another cause.
    pub fn forget_guesses(&mut self, rows: &[Row]) {
        let kept = rows.iter().filter_map(|row| self.kept.remove(&row.stream?)).flatten();
        self.kept_bytes -= kept.map(|(_, row)| row.bytes()).sum::<usize>();
    }

    pub fn take_confirmed(&mut self) -> Vec<Row> {
        std::mem::take(&mut self.confirmed)
    }

    pub fn awaits_later_times(&self) -> bool {
        !self.open.is_empty()
    }

    /// Of the times that it has given since the last call.
    pub fn take_unconfirmed(&mut self) -> Unconfirmed {
        self.batch += 1;
        self.open.drain().for_each(|guess| self.belied.add(guess));
        std::mem::take(&mut self.belied)
    }
}

impl Delays {
    fn with(known: Option<Self>, at_ms: u64, sent_ms: u64) -> Self {
        let delay_ms = sent_ms as i64 - at_ms as i64;
        let (least_ms, most_ms, first_sent_ms) =
            known.map_or((delay_ms, delay_ms, sent_ms), |it| (it.least_ms, it.most_ms, it.first_sent_ms));
        Self { least_ms: least_ms.min(delay_ms), most_ms: most_ms.max(delay_ms), first_sent_ms, last_sent_ms: sent_ms }
    }

    /// What was sent all at once shows no habit.
    fn allow(self, at_ms: u64, sent_ms: u64) -> bool {
        let usual = self.least_ms - SKEW_MS_MAX as i64..=self.most_ms + SKEW_MS_MAX as i64;
        self.last_sent_ms <= self.first_sent_ms + SKEW_MS_MAX || usual.contains(&(sent_ms as i64 - at_ms as i64))
    }
}

impl Pace {
    /// Also tells whether only the spacing speaks for it.
    fn choose(&self, Moment { first_ms, last_ms }: Moment, sent_ms: u64) -> Option<(u64, bool)> {
        if first_ms == last_ms || !self.is_ahead && sent_ms + SKEW_MS_MAX < last_ms {
            return Some((first_ms, false));
        }
        let (newest_ms, delays) = self.newest_ms.zip(self.delays)?;
        let is_live = !self.is_ahead && (first_ms..=last_ms).contains(&newest_ms) && sent_ms <= last_ms + SKEW_MS_MAX;
        let due_ms = self.step_ms.map(|step_ms| newest_ms + step_ms);
        let at_ms = is_live.then_some(last_ms).or(due_ms.filter(|due_ms| [first_ms, last_ms].contains(due_ms)))?;
        let [is_usual, is_other_usual] = [at_ms, first_ms + last_ms - at_ms].map(|it| delays.allow(it, sent_ms));
        (is_usual || !is_other_usual).then_some((at_ms, !is_live && is_usual == is_other_usual))
    }

    /// Whether this time shows that the guessed hour has come only once, or comes a third time.
    fn belies(&self, Moment { first_ms, last_ms }: Moment) -> bool {
        let Some((newest_ms, step_ms)) = self.newest_ms.zip(self.step_ms) else { return false };
        self.guessed_second_hour.is_some_and(|is_second_hour| match is_second_hour {
            false => first_ms == last_ms && first_ms > newest_ms,
            true => first_ms < last_ms && 2 * last_ms - first_ms == newest_ms + step_ms,
        })
    }

    fn is_continued_by(&self, moment: Moment, at_ms: u64) -> bool {
        let Some(newest_ms) = self.newest_ms.filter(|&newest_ms| newest_ms < at_ms) else { return false };
        moment.first_ms == moment.last_ms || self.step_ms == Some(at_ms - newest_ms)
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
        let answers = Vec::from_iter(times.iter().map(|&at_ms| folds.settle(0, shown(at_ms), sent_ms(at_ms))));
        let unconfirmed = folds.take_unconfirmed();
        answers.into_iter().map(|answer| answer.filter(|&at_ms| !unconfirmed.has(0, at_ms))).collect()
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
    fn a_live_meter_that_skips_or_resends_the_first_hour_is_not_misdated() {
        let (all, first_hour) = (night(15 * MINUTE_MS), CHANGE_MS - HOUR_MS..CHANGE_MS);
        let skipped = Vec::from_iter(all.iter().copied().filter(|at_ms| !first_hour.contains(at_ms)));
        let hourly = |at_ms: u64| (at_ms + 1).next_multiple_of(HOUR_MS);
        assert_none_misdated(&skipped, |at_ms| at_ms);
        assert_none_misdated(&skipped, hourly);
        assert_none_misdated(&[&all[..16], &all[12..]].concat(), hourly);
    }

    /// Until the hour after, its messages are those of a meter that skips nothing.
    #[test]
    fn a_backlog_that_skips_or_resends_the_first_hour_is_not_misdated_wherever_it_ends() {
        let all = night(15 * MINUTE_MS);
        for times in [[&all[..12], &all[16..]].concat(), [&all[..16], &all[12..]].concat()] {
            (0..=times.len()).for_each(|len| assert_none_misdated(&times[..len], |_| 2 * CHANGE_MS));
        }
    }

    #[track_caller]
    fn assert_none_misdated(times: &[u64], sent_ms: impl Fn(u64) -> u64) {
        for (answer, &at_ms) in connection(times, sent_ms).into_iter().zip(times) {
            assert!(answer.is_none_or(|it| it == at_ms), "{at_ms} is misdated");
        }
    }

    #[test]
    fn an_hour_that_is_sent_again_is_not_taken_for_the_second() {
        let times: Vec<_> = night(15 * MINUTE_MS).windows(5).flatten().copied().collect();
        let answers = connection(&times, |_| 2 * CHANGE_MS);
        assert!(answers.iter().zip(times).all(|(answer, at_ms)| answer.is_none_or(|it| it == at_ms)));
    }
}
