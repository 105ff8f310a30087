//! The two times of a wave: the median of the nodes' clocks, and wave time, which follows it but never falls.
//!
//! The leader reads both from its steady clock. Only a majority of all members can move the median, so the clocks of a
//! minority count for nothing, even while the rest are out of reach.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::log::election::campaign::Clocks;
use crate::log::time::STEP_MS_MAX;
use crate::protocol::message::ClockReading;
use crate::types::roster::Roster;
use crate::types::{Micros, NodeId, Wave};
use std::collections::BTreeSet;
use wavefront_graph::WaveTime;

/// Wave time can never come back, so it takes a larger step only once the clocks have insisted on it for this long.
const INSIST_US: Micros = 60_000_000;
/// The pace of wave time while it is ahead: a half, and a margin for the drift of the steady clock.
const SLOW_PERCENT: u64 = 51;

pub struct Clock {
    /// The time of the last wave before this term.
    pub inherited_ms: u64,
    /// The median less the steady clock.
    offset_ms: i64,
    /// How far the clocks have jumped ahead of that.
    jump_ms: i64,
    /// When a majority last bore the median out. Until one has, it is only a lower bound.
    agreed_us: Option<Micros>,
    set_back: Wave,
    last: WaveTime,
    /// A wave time and when it was, from which wave time goes on slowly if the median does not overtake it.
    slow_from: (u64, Micros),
    /// The members whose clocks are far from the median.
    pub wrong: BTreeSet<NodeId>,
}

/// The offsets of the clocks that were heard, rising.
struct Poll {
    offsets_ms: Vec<i64>,
    majority: usize,
}

impl Poll {
    fn new(mut offsets_ms: Vec<i64>, members: usize) -> Self {
        offsets_ms.sort_unstable();
        Self { offsets_ms, majority: members / 2 + 1 }
    }

    /// Moves an offset only as far as a majority of all members is beyond it. With all heard, that gives their median.
    fn pull(&self, offset_ms: i64) -> Option<i64> {
        let spare = self.offsets_ms.len().checked_sub(self.majority)?;
        Some(offset_ms.max(self.offsets_ms[spare]).min(self.offsets_ms[self.majority - 1]))
    }

    fn bears_out(&self, offset_ms: i64) -> bool {
        self.offsets_ms.iter().filter(|other| other.abs_diff(offset_ms) <= STEP_MS_MAX).count() >= self.majority
    }

    /// The earliest time that can be right, with nothing to go by but the log. Clocks behind that are wrong, unless most are.
    fn after(&self, logged_ms: i64) -> i64 {
        let behind = self.offsets_ms.partition_point(|offset| offset + (STEP_MS_MAX as i64) < logged_ms);
        let earliest = self.offsets_ms.get(behind).filter(|_| 2 * behind < self.offsets_ms.len());
        let offset_ms = earliest.map_or(logged_ms, |&earliest| earliest.max(logged_ms));
        self.pull(offset_ms).unwrap_or(offset_ms)
    }
}

/// A node that has yet to join has no say in the time.
fn voices(roster: &Roster) -> impl Iterator<Item = NodeId> {
    roster.members.iter().filter(|member| member.has_joined()).map(|member| member.id)
}

fn poll(clocks: &Clocks, roster: &Roster) -> Poll {
    Poll::new(voices(roster).filter_map(|id| clocks.walls_ms.get(&id).copied()).collect(), voices(roster).count())
}

impl crate::control::Leader {
    /// Those that it holds after this wave, saved or not.
    pub fn blocks_after(&self, wave: Wave) -> impl Iterator<Item = &crate::protocol::block::Block> {
        self.sequencer.tail.after(wave)
    }
}

impl Clock {
    /// The median of the clocks with which a cluster is founded.
    pub fn first_ms(cx: &Context, clocks: &Clocks, roster: &Roster) -> u64 {
        cx.now.clock_ms(poll(clocks, roster).after(cx.now.clock_offset_ms(0)))
    }

    /// Goes on after the log's last wave: as the last leader kept the time, or else by the clocks.
    pub fn new(cx: &Context, (wave, last): (Wave, WaveTime), clocks: &Clocks, roster: &Roster) -> Self {
        let logged_ms = cx.now.clock_offset_ms(last.clock_ms());
        let (set_back, offset_ms) = match clocks.kept {
            Some(kept) => (kept.set_back, kept.ms.max(logged_ms)),
            None => (wave, poll(clocks, roster).after(logged_ms)),
        };
        // The time without a leader counts too. Clocks that have passed wave time may have jumped, and say nothing of it.
        let gap_ms = if cx.now.clock_ms(offset_ms) < last.time_ms { (offset_ms - logged_ms).max(0) as u64 } else { 0 };
        Self {
            inherited_ms: last.time_ms,
            offset_ms,
            jump_ms: 0,
            agreed_us: clocks.kept.map(|_| cx.mono_us()),
            set_back,
            last,
            slow_from: (last.time_ms + gap_ms * SLOW_PERCENT / 100, cx.mono_us()),
            wrong: BTreeSet::new(),
        }
    }

    pub fn adjust(&mut self, cx: &mut Context, roster: &Roster, peers: &Peers, wave: Wave) {
        let offset_of = |id| peers.get(id).filter(|peer| peer.is_up())?.clock_offset_ms;
        let poll = Poll::new(voices(roster).filter_map(offset_of).collect(), voices(roster).count());
        let Some(target_ms) = poll.pull(self.offset_ms) else { return };
        self.follow(cx, target_ms, poll.bears_out(target_ms), wave);
        self.wrong.retain(|&id| roster.member(id).is_some());
        for member in &roster.members {
            let Some(error_ms) = offset_of(member.id).map(|offset_ms| offset_ms - target_ms) else { continue };
            if error_ms.unsigned_abs() <= STEP_MS_MAX {
                self.wrong.remove(&member.id);
            } else if error_ms.unsigned_abs() > 2 * STEP_MS_MAX && self.wrong.insert(member.id) {
                cx.warn("clock_wrong", format!("the clock of {} is off by {} s", member.profile.name, error_ms / 1000));
            }
        }
    }

    fn follow(&mut self, cx: &mut Context, target_ms: i64, is_borne_out: bool, wave: Wave) {
        let step_ms = target_ms - self.offset_ms;
        // Clocks that were set back may well be set right again.
        let is_doubted = step_ms > STEP_MS_MAX as i64
            && !self.is_ahead()
            && self.agreed_us.is_some_and(|agreed_us| cx.since(agreed_us) < INSIST_US);
        if is_doubted {
            if std::mem::replace(&mut self.jump_ms, step_ms) == 0 {
                let news = format!(
                    "most clocks jumped {} s ahead; wave time follows if they stay so for a minute",
                    step_ms / 1000
                );
                cx.warn("clocks_jumped", news);
            }
            return;
        }
        if step_ms.unsigned_abs() > STEP_MS_MAX {
            cx.warn("clocks_followed", format!("the median of the clocks moved by {} s", step_ms / 1000));
            self.set_back = if step_ms < 0 { wave.max(self.set_back + 1) } else { self.set_back };
        }
        (self.offset_ms, self.jump_ms) = (target_ms, 0);
        self.agreed_us = (is_borne_out || self.agreed_us.is_some()).then_some(cx.mono_us());
    }

    pub fn last(&self) -> WaveTime {
        self.last
    }

    fn is_ahead(&self) -> bool {
        self.last.time_ms > self.last.clock_ms()
    }

    /// Wave time less the median of the clocks as they are now.
    pub fn ahead_ms(&self) -> i64 {
        (self.last.time_ms - self.last.clock_ms()) as i64 - self.jump_ms
    }

    pub fn read(&self, cx: &Context) -> ClockReading {
        ClockReading { set_back: self.set_back, ms: self.offset_ms }.shown(cx.now)
    }

    /// The time that a wave would get now, if that is later than the last one's.
    pub fn later_time(&self, cx: &Context) -> Option<WaveTime> {
        Some(self.time(cx)).filter(|time| time.time_ms > self.last.time_ms)
    }

    fn time(&self, cx: &Context) -> WaveTime {
        let (median_ms, (from_ms, from_us)) = (cx.now.clock_ms(self.offset_ms), self.slow_from);
        let time_ms = median_ms.max(from_ms + cx.since(from_us) * SLOW_PERCENT / 100_000);
        // Small corrections are no reason for the two to part, or for the median to fall.
        let clock_ms = match self.last.clock_ms() {
            last_ms if last_ms > median_ms + STEP_MS_MAX => median_ms,
            last_ms if self.is_ahead() => last_ms.max(median_ms),
            _ if time_ms > median_ms + STEP_MS_MAX => median_ms,
            _ => time_ms,
        };
        self.last.then(time_ms, clock_ms)
    }

    pub fn next(&mut self, cx: &mut Context) -> WaveTime {
        if crate::types::planted!(cx, ClockFollowed) {
            return cx.now.wall_ms.into();
        }
        let was_ahead = self.is_ahead();
        self.last = self.time(cx);
        if self.last.time_ms == cx.now.clock_ms(self.offset_ms) {
            self.slow_from = (self.last.time_ms, cx.mono_us());
        }
        match (was_ahead, self.is_ahead()) {
            (false, true) => {
                let ahead_s = self.ahead_ms() / 1000;
                cx.warn(
                    "time_ahead",
                    format!("wave time is {ahead_s} s ahead of the clocks, and runs at half speed until they catch up"),
                );
            }
            (true, false) => cx.info("time_caught_up", "wave time agrees with the clocks again".into()),
            _ => {}
        }
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const HOUR_MS: i64 = 3_600_000;
    const START_MS: i64 = 1_800_000_000_000;

    fn clock() -> Clock {
        Clock {
            inherited_ms: 0,
            offset_ms: START_MS,
            jump_ms: 0,
            agreed_us: Some(0),
            set_back: 0,
            last: (START_MS as u64).into(),
            slow_from: (START_MS as u64, 0),
            wrong: BTreeSet::new(),
        }
    }

    /// One wave each millisecond, while the clocks are off by so much.
    fn run(clock: &mut Clock, cx: &mut Context, error_ms: i64, ms: u64) -> WaveTime {
        for _ in 0..ms {
            cx.now.mono_us += 1000;
            clock.follow(cx, START_MS + error_ms, true, 1);
            let before = clock.last;
            assert!(clock.next(cx).time_ms >= before.time_ms);
        }
        clock.last
    }

    #[test]
    fn a_short_jump_ahead_is_not_followed() {
        let (mut clock, mut cx) = (clock(), Context::for_tests());
        assert_eq!(run(&mut clock, &mut cx, HOUR_MS, 50_000), (START_MS as u64 + 50_000).into());
        assert_eq!(clock.ahead_ms(), -HOUR_MS);
    }

    #[test]
    fn after_a_long_one_time_runs_at_half_speed_until_the_clocks_have_caught_up() {
        let (mut clock, mut cx) = (clock(), Context::for_tests());
        let ahead = run(&mut clock, &mut cx, 20_000, 90_000);
        assert_eq!(ahead, (START_MS as u64 + 110_000).into());
        let slow = run(&mut clock, &mut cx, 0, 10_000);
        assert!((5_000..5_200).contains(&(slow.time_ms - ahead.time_ms)));
        assert_eq!(slow.clock_ms(), START_MS as u64 + 100_000);
        assert_eq!(run(&mut clock, &mut cx, 0, 35_000), (START_MS as u64 + 135_000).into());
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn a_minority_moves_nothing_whoever_is_heard(
            errors in prop::collection::vec(-48 * HOUR_MS..48 * HOUR_MS, 0..5),
            more_right in 1..4usize,
            heard in any::<u16>(),
        ) {
            let all = [errors.clone(), vec![0; errors.len() + more_right]].concat();
            let offsets = all.iter().enumerate().filter(|(at, _)| heard >> at & 1 == 1).map(|(_, &it)| it).collect();
            let poll = Poll::new(offsets, all.len());
            prop_assert!(poll.pull(0).is_none_or(|offset| offset == 0));
            // After an outage of an hour, it does not pass the right time.
            prop_assert!(poll.pull(0).is_none() || poll.after(-HOUR_MS) <= 0);
        }
    }
}
