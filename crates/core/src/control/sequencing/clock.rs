//! The two times of a wave: the median of the nodes' clocks, and wave time, which follows it but never falls.

use super::median::{Median, SLOW_PERCENT};
use super::poll::Poll;
use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::log::election::campaign::Clocks;
use crate::log::time::STEP_MS_MAX;
use crate::protocol::block::SetBack;
use crate::protocol::message::ClockReading;
use crate::types::roster::Roster;
use crate::types::timeout::Timeout;
use crate::types::{Micros, NodeId, Wave};
use std::collections::BTreeSet;
use wavefront_graph::WaveTime;

/// A new leader whose voters' clocks leave the time open waits this long for the others', before it makes a wave.
const MORE_CLOCKS: Timeout = Timeout::round_trip(300_000);

pub struct Clock {
    /// The time of the last wave before this term.
    pub inherited_ms: u64,
    median: Median,
    awaits_until_us: Micros,
    last: WaveTime,
    /// A wave time and when it was, from which wave time goes on slowly if the median does not overtake it.
    slow_from: (u64, Micros),
    /// The members whose clocks are far from the median.
    pub wrong: BTreeSet<NodeId>,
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
        cx.now.clock_ms(Poll::of_walls(roster, clocks).after(cx.now.clock_offset_ms(0)))
    }

    pub fn new(cx: &Context, (wave, last): (Wave, WaveTime), clocks: &Clocks, roster: &Roster) -> Self {
        let logged_ms = cx.now.clock_offset_ms(last.clock_ms());
        let median = Median::new(cx, (wave, last), clocks, roster);
        let offset_ms = median.offset_ms;
        // The time without a leader counts too. Clocks that have passed wave time may have jumped, and say nothing of it.
        let gap_ms = if cx.now.clock_ms(offset_ms) < last.time_ms { (offset_ms - logged_ms).max(0) as u64 } else { 0 };
        Self {
            inherited_ms: last.time_ms,
            median,
            awaits_until_us: cx.mono_us() + cx.allow(MORE_CLOCKS),
            last,
            slow_from: (last.time_ms + gap_ms * SLOW_PERCENT / 100, cx.mono_us()),
            wrong: BTreeSet::new(),
        }
    }

    pub fn adjust(&mut self, cx: &mut Context, roster: &Roster, peers: &Peers, wave: Wave) {
        let offset_of = |id| peers.get(id).filter(|peer| peer.is_up())?.clock_offset_ms;
        let Some(target_ms) = self.median.follow(cx, &Poll::among(roster, offset_of), wave) else { return };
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

    /// When the term's first wave may be made. One whose time lags would set live readings aside.
    pub fn first_wave_us(&self) -> Micros {
        if self.median.is_lower_bound() { self.awaits_until_us } else { 0 }
    }

    pub fn last(&self) -> WaveTime {
        self.last
    }

    fn is_ahead(&self) -> bool {
        self.last.time_ms > self.last.clock_ms()
    }

    /// Wave time less the median of the clocks as they are now.
    pub fn ahead_ms(&self) -> i64 {
        (self.last.time_ms - self.last.clock_ms()) as i64 - self.median.jump_ms()
    }

    /// What the last wave's block is to tell later leaders.
    pub fn set_back(&self) -> Option<SetBack> {
        self.median.expected_return().filter(|_| self.is_ahead())
    }

    pub fn read(&self, cx: &Context) -> ClockReading {
        self.median.read(cx)
    }

    /// The time that a wave would get now, if that is later than the last one's.
    pub fn later_time(&self, cx: &Context) -> Option<WaveTime> {
        Some(self.time(cx)).filter(|time| time.time_ms > self.last.time_ms)
    }

    fn time(&self, cx: &Context) -> WaveTime {
        let (median_ms, (from_ms, from_us)) = (cx.now.clock_ms(self.median.offset_ms), self.slow_from);
        let time_ms = median_ms.max(from_ms + cx.since(from_us) * SLOW_PERCENT / 100_000);
        // Small corrections are no reason for the two to part, or for the median to fall.
        let clock_ms = match self.last.clock_ms() {
            last_ms if last_ms > median_ms + STEP_MS_MAX => median_ms,
            last_ms if self.is_ahead() => last_ms.max(median_ms),
            _ if time_ms > median_ms + STEP_MS_MAX => median_ms,
            _ => time_ms,
        };
        self.last.then(time_ms, clock_ms).with_doubt(self.median.doubt_ms())
    }

    pub fn next(&mut self, cx: &mut Context) -> WaveTime {
        if crate::types::planted!(cx, ClockFollowed) {
            return cx.now.wall_ms.into();
        }
        let was_ahead = self.is_ahead();
        self.last = self.time(cx);
        if self.last.time_ms == cx.now.clock_ms(self.median.offset_ms) {
            self.slow_from = (self.last.time_ms, cx.mono_us());
        }
        self.median.is_unseen &= self.is_ahead();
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

    const HOUR_MS: i64 = 3_600_000;
    const START_MS: i64 = 1_800_000_000_000;

    fn clock() -> Clock {
        let mut median = Median::default();
        median.offset_ms = START_MS;
        Clock {
            inherited_ms: 0,
            median,
            awaits_until_us: 0,
            last: (START_MS as u64).into(),
            slow_from: (START_MS as u64, 0),
            wrong: BTreeSet::new(),
        }
    }

    /// One wave each millisecond, while the clocks are off by so much.
    fn run(clock: &mut Clock, cx: &mut Context, error_ms: i64, ms: u64) -> WaveTime {
        for _ in 0..ms {
            cx.now.mono_us += 1000;
            clock.median.follow(cx, &Poll::new(vec![START_MS + error_ms], 1), 1);
            let before = clock.last;
            assert!(clock.next(cx).time_ms >= before.time_ms);
        }
        clock.last
    }

    #[test]
    fn a_short_jump_ahead_is_not_followed() {
        let (mut clock, mut cx) = (clock(), Context::for_tests());
        run(&mut clock, &mut cx, HOUR_MS, 1);
        let doubted = WaveTime::from(START_MS as u64 + 50_001).with_doubt(HOUR_MS as u64);
        assert_eq!(run(&mut clock, &mut cx, HOUR_MS, 50_000), doubted);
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
}
