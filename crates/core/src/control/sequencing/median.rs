//! The median of the nodes' clocks, as the leader keeps it on its steady clock.
//!
//! Only a majority of all members can move it, so the clocks of a minority count for nothing, even while the rest are
//! out of reach. What a step ahead closes and expires never comes back, so it takes one at once only to a time that it
//! has had reason to expect.

use super::poll::{Poll, STEP_MS};
use crate::context::Context;
use crate::log::election::campaign::Clocks;
use crate::log::time::slew_ms_max;
use crate::protocol::block::SetBack;
use crate::protocol::message::ClockReading;
use crate::types::roster::Roster;
use crate::types::{Micros, Wave};
use wavefront_graph::WaveTime;

/// Any other step ahead waits until the clocks have insisted on it for this long.
const INSIST_US: Micros = 60_000_000;
/// How far the leader's steady clock may take it beyond what a majority has reached.
const LEAD_MS_MAX: i64 = STEP_MS / 2;
/// How long an outage may have been in which the clocks were set back. A wrong year is still doubted.
const OUTAGE_MS_MAX: i64 = 86_400_000;
/// The pace of wave time while it is ahead: a half, and a margin for the drift of the steady clock.
pub(super) const SLOW_PERCENT: u64 = 51;

/// How long wave time stays ahead of clocks that are so far behind it.
fn catch_up_us(behind_ms: i64) -> Micros {
    behind_ms.unsigned_abs().saturating_mul(100_000) / (100 - SLOW_PERCENT)
}

/// All its times are offsets from the steady clock.
#[derive(Default)]
pub struct Median {
    pub offset_ms: i64,
    set_back: Wave,
    /// When it last took a step.
    stepped_us: Micros,
    /// That step was a jump on which the clocks insisted. Any other time they may have kept since long before this term.
    has_jumped: bool,
    /// While it is only a lower bound: the latest time that can be right, and when that was so.
    ceiling: Option<(i64, Micros)>,
    /// The times from which it was set back, each with until when the clocks may return to it.
    former: Vec<(i64, Micros)>,
    /// See [`SetBack::is_unseen`].
    pub is_unseen: bool,
    /// Times ahead of it, rising, each with since when the clocks have been that far without a break.
    insisted: Vec<(i64, Micros)>,
    /// The latest time that could be right when a majority was last heard.
    latest_ms: Option<i64>,
}

impl Median {
    /// Goes on after the log's last wave: as the last leader kept the time, or else by the clocks.
    pub fn new(cx: &Context, (wave, last): (Wave, WaveTime), clocks: &Clocks, roster: &Roster) -> Self {
        let (logged_ms, walls) = (cx.now.clock_offset_ms(last.clock_ms()), Poll::of_walls(roster, clocks));
        let (set_back, offset_ms, ceiling_ms) = match Poll::hand_over(roster, clocks, logged_ms) {
            Some((best, ms)) => (best.set_back, ms, Some(best.ms).filter(|&best_ms| best_ms > ms + LEAD_MS_MAX)),
            None => (wave, walls.after(logged_ms), walls.latest()),
        };
        let wave_ms = cx.now.clock_offset_ms(last.time_ms);
        let known_ms = clocks.former_ms.max(Some(offset_ms.saturating_add(clocks.set_back.by_ms)));
        let former_ms = known_ms.filter(|_| wave_ms > offset_ms + STEP_MS).unwrap_or(wave_ms).max(wave_ms);
        let former = (former_ms, cx.mono_us() + catch_up_us(wave_ms - offset_ms).max(INSIST_US));
        Self {
            offset_ms,
            set_back,
            stepped_us: cx.mono_us(),
            has_jumped: false,
            ceiling: ceiling_ms.filter(|_| !walls.bears_out(offset_ms)).map(|ms| (ms, cx.mono_us())),
            former: Vec::from_iter((former_ms > offset_ms).then_some(former)),
            is_unseen: clocks.set_back.is_unseen || offset_ms + STEP_MS < logged_ms,
            insisted: vec![],
            latest_ms: walls.may_have_reached().or(walls.latest()),
        }
    }

    /// Gives where the poll puts it, which it may not have followed.
    pub fn follow(&mut self, cx: &mut Context, poll: &Poll, wave: Wave) -> Option<i64> {
        self.latest_ms = poll.may_have_reached().or(self.latest_ms);
        let (Some(reached_ms), Some(mut target_ms)) = (poll.reached(), poll.pull(self.offset_ms)) else {
            self.insisted.clear();
            return None;
        };
        // A clock that steps back is wrong. If one falls behind bit by bit, it may be the leader's that slews.
        if (LEAD_MS_MAX..=STEP_MS).contains(&(self.offset_ms - reached_ms)) {
            target_ms = target_ms.min(reached_ms + LEAD_MS_MAX);
            self.ceiling.get_or_insert((self.offset_ms + STEP_MS, cx.mono_us()));
        }
        let have_insisted = self.insisted.iter().any(|&(_, us)| cx.since(us) >= INSIST_US);
        let believed_ms = self.believe(cx, target_ms);
        let step_ms = believed_ms - self.offset_ms;
        if step_ms < -STEP_MS {
            self.set_back = wave.max(self.set_back + 1);
            // Of two times, the one that the clocks have kept for longer is the likelier to be right.
            let kept_us = cx.since(self.stepped_us).max(if self.has_jumped { 0 } else { catch_up_us(step_ms) });
            self.former.push((self.offset_ms, cx.mono_us() + kept_us.max(INSIST_US)));
        }
        if step_ms.abs() > STEP_MS {
            cx.warn("clocks_followed", format!("the median of the clocks moved by {} s", step_ms / 1000));
            (self.stepped_us, self.has_jumped) = (cx.mono_us(), have_insisted && step_ms > 0);
        }
        self.offset_ms = believed_ms;
        self.ceiling.take_if(|_| poll.bears_out(believed_ms));
        Some(target_ms)
    }

    /// How far it may go towards the time that most clocks show.
    fn believe(&mut self, cx: &mut Context, target_ms: i64) -> i64 {
        self.former.retain(|&(_, until_us)| cx.mono_us() < until_us);
        let is_news = self.insisted.is_empty();
        let held = self.insisted.partition_point(|&(ms, _)| ms + STEP_MS < target_ms);
        let newest = self.insisted.get(held).map_or((target_ms, cx.mono_us()), |&(ms, us)| (ms.min(target_ms), us));
        self.insisted.splice(held.., [newest]);

        let insisted = self.insisted.iter().filter(|&&(_, us)| cx.since(us) >= INSIST_US).map(|&(ms, _)| ms);
        let ceiling = self.ceiling.map(|(ms, us)| ms + slew_ms_max(cx.since(us) as i64 / 1000));
        // Clocks that go far past an expected time have not come back to it.
        let outage_ms = if self.is_unseen { OUTAGE_MS_MAX } else { 0 };
        let expected = self.former.iter().map(|&(ms, _)| ms + outage_ms).chain(ceiling);
        let expected = expected.filter(|ms| target_ms <= ms + INSIST_US as i64 / 1000);
        let allowed_ms = insisted.chain(expected).fold(self.offset_ms, i64::max);
        if target_ms <= allowed_ms + STEP_MS {
            self.insisted.clear();
            return target_ms;
        }
        self.insisted.retain(|&(ms, _)| ms > allowed_ms);
        if is_news {
            let jump_s = (target_ms - allowed_ms) / 1000;
            let news = format!("most clocks jumped {jump_s} s ahead; wave time follows if they stay so for a minute");
            cx.warn("clocks_jumped", news);
        }
        allowed_ms
    }

    pub fn expected_return(&self) -> Option<SetBack> {
        let by_ms = self.former.iter().map(|&(ms, _)| ms - self.offset_ms).max()?;
        Some(SetBack { by_ms, is_unseen: self.is_unseen })
    }

    /// How far the clocks have jumped ahead of it.
    pub fn jump_ms(&self) -> i64 {
        self.insisted.last().map_or(0, |&(ms, _)| ms - self.offset_ms)
    }

    /// How far the right time may be ahead of it: after a jump, or while unheard clocks could outvote a slow one.
    pub fn doubt_ms(&self) -> u64 {
        self.latest_ms.map(|ms| ms - self.offset_ms).filter(|&ms| ms > STEP_MS).map_or(0, i64::unsigned_abs)
    }

    pub fn is_lower_bound(&self) -> bool {
        self.ceiling.is_some()
    }

    /// For the next leader, who must not take a lower bound for the time.
    pub fn read(&self, cx: &Context) -> ClockReading {
        let reading = ClockReading { set_back: self.set_back, ms: self.offset_ms }.shown(cx.now);
        if self.is_lower_bound() { reading.voided() } else { reading }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// Each stretch gives the clocks that are heard of three, and its seconds. Gives the median after each.
    fn run(stretches: &[(&[i64], u64)]) -> Vec<i64> {
        let (mut median, mut cx) = (Median::default(), Context::for_tests());
        let run = |&(heard, seconds): &(&[i64], u64)| {
            for _ in 0..seconds {
                cx.now.mono_us += 1_000_000;
                median.follow(&mut cx, &Poll::new(heard.to_vec(), 3), 1);
            }
            median.offset_ms
        };
        stretches.iter().map(run).collect()
    }

    #[test]
    fn a_short_jump_is_not_followed_whatever_came_before() {
        let jump = (&[HOUR_MS; 3][..], 5);
        assert_eq!(run(&[(&[-5000; 3], 2), jump]), [-5000, -5000]);
        assert_eq!(run(&[(&[3000; 3], 59), jump, (jump.0, 56)]), [0, 3000, HOUR_MS]);
        assert_eq!(run(&[jump, (&[0], 70), jump]), [0, 0, 0]);
    }

    #[test]
    fn clocks_return_at_once_to_the_time_that_they_have_kept_for_longer() {
        let (right, slow, fast) = (&[0; 3], &[-HOUR_MS; 3], &[HOUR_MS; 3]);
        assert_eq!(run(&[(right, 900), (slow, 300), (right, 1)]), [0, -HOUR_MS, 0]);
        assert_eq!(run(&[(fast, 300), (right, 900), (fast, 5)]), [HOUR_MS, 0, 0]);
    }

    #[test]
    fn clocks_return_at_once_to_the_time_that_a_young_leader_took_over() {
        let (right, slow) = (&[0; 3], &[-HOUR_MS; 3]);
        assert_eq!(run(&[(right, 5), (slow, 900), (&[HOUR_MS; 3], 5), (right, 1)]), [0, -HOUR_MS, -HOUR_MS, 0]);
    }

    #[test]
    fn it_is_in_doubt_while_most_clocks_may_be_ahead_of_it() {
        let (mut median, mut cx) = (Median::default(), Context::for_tests());
        let mut doubt_ms = |heard: &[i64]| {
            median.follow(&mut cx, &Poll::new(heard.to_vec(), 3), 1);
            median.doubt_ms() as i64
        };
        assert_eq!(doubt_ms(&[0, 0, HOUR_MS]), 0, "a minority changes nothing");
        assert_eq!(doubt_ms(&[0, HOUR_MS]), HOUR_MS);
        assert_eq!(doubt_ms(&[0, HOUR_MS, 2 * HOUR_MS]), HOUR_MS);
        assert_eq!(doubt_ms(&[]), HOUR_MS, "silence ends no doubt");
        assert_eq!(doubt_ms(&[0, 500]), 0);
    }

    #[test]
    fn of_two_clocks_that_drift_apart_it_keeps_to_the_earlier_until_a_third_is_heard() {
        let heard = Vec::from_iter((1..=100).map(|second| [0, -80 * second]));
        let mut stretches = Vec::from_iter(heard.iter().map(|it| (&it[..], 1)));
        stretches.push((&[0, 0, -8000], 1));
        assert_eq!(run(&stretches)[99..], [-7500, 0]);
        assert_eq!(run(&[(&[0, -8000], 100)]), [0]);
    }
}
