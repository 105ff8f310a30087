//! The leader's failure detector for one node.

use crate::types::timeout::{ANSWER, MEMORY_US, OPERATION_US, ROUND_TRIP_US_MAX, Slack, TICK_US, Timeout};
use crate::types::{Invariant, Micros, holds};

/// An idle cluster's heartbeat, an answer, and a second try on another path.
const SILENCE: Timeout = Timeout::urgent(550_000).plus_load();
/// An answer may wait for a tick, and for others to ride with.
pub const PROMPT_US: Micros = 2 * TICK_US;
/// Queues grow from one answer to the next by no more than this factor. A longer wait was a stall, which is over.
const GROWTH_MAX: Micros = 3;
const DOUBLINGS_MAX: u32 = 4;

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Up,
    /// It answers, but holds others up. Its work moves elsewhere.
    Slow,
    /// Its answer is late. Nothing is taken from it yet, but nothing new is staked on it.
    Suspect,
    Down,
}

#[derive(Default)]
pub struct Detector {
    is_down: bool,
    is_late: bool,
    /// Whether it is down for its silence, and not for a connection that closed.
    has_fallen_silent: bool,
    /// When the latest heartbeat was sent that it has answered. Time in which the leader stood still is added.
    pub heard_us: Micros,
    /// The same with nothing added: when it was last known to live.
    pub alive_us: Micros,
    /// When a heartbeat was sent that it has yet to answer, and by when it should.
    owed: Option<(Micros, Micros)>,
    /// How long its last answer took beyond its path, as far as queues can explain that.
    wait_us: Micros,
    /// When that answer came, and all the time that it took beyond its path.
    pub last_answer: (Micros, Micros),
    /// Nothing has come from it since the last leader was lost.
    pub is_unheard: bool,
    slow_until_us: Option<Micros>,
    /// The same for the sake of its zone, and when it last gave a reason of its own.
    shunned_until_us: Option<Micros>,
    pub ailed_us: Option<Micros>,
    /// How often it has lately come back from a silence, and when last.
    returns: (u32, Micros),
    /// The least of recent round trips: that of the path, without the queues on it.
    pub round_trip_us: Option<Micros>,
}

impl Detector {
    pub fn new(is_up: bool, heard_us: Micros) -> Self {
        Self { is_down: !is_up, heard_us, alive_us: heard_us, ..Self::default() }
    }

    pub fn verdict(&self) -> Verdict {
        match (self.is_down, self.is_late, self.is_slow()) {
            (true, ..) => Verdict::Down,
            (_, true, _) => Verdict::Suspect,
            (.., true) => Verdict::Slow,
            _ => Verdict::Up,
        }
    }

    /// Whether it is slow whenever it is not worse.
    pub fn is_slow(&self) -> bool {
        self.slow_until_us.is_some() || self.is_shunned()
    }

    pub fn is_shunned(&self) -> bool {
        self.shunned_until_us.is_some()
    }

    pub fn shun_until(&mut self, until_us: Micros) {
        self.shunned_until_us = Some(until_us);
    }

    pub fn has_fallen_silent(&self) -> bool {
        self.has_fallen_silent
    }

    pub fn path_us(&self) -> Micros {
        self.round_trip_us.unwrap_or(ROUND_TRIP_US_MAX / 4).min(ROUND_TRIP_US_MAX)
    }

    pub fn on_heartbeat_sent(&mut self, now_us: Micros, slack: Slack) {
        if !self.is_down && self.owed.is_none() {
            self.owed = Some((now_us, now_us + slack.allow(ANSWER) + self.path_us()));
        }
    }

    /// For a node that had not answered the election when it was won.
    pub fn await_promise(&mut self, now_us: Micros, within_us: Micros) {
        (self.owed, self.is_unheard) = (Some((now_us, now_us + within_us)), true);
    }

    /// It is down then, unless it answers.
    pub fn give_up_at(&mut self, time_us: Micros, slack: Slack) {
        self.heard_us = self.heard_us.min(time_us.saturating_sub(slack.allow(SILENCE) + self.path_us()));
    }

    pub fn on_promise(&mut self, now_us: Micros) {
        if !self.is_down && self.is_unheard {
            self.on_answer(now_us, now_us);
        }
    }

    /// How late its answers come. A node that is silent is not late: only an answer shows load.
    pub fn lateness_us(&self) -> Micros {
        self.wait_us.saturating_sub(PROMPT_US)
    }

    /// How much later than its last answer a packet shows it alive. That has a limit, since it may be deaf.
    pub fn stirred_us(&self, packet_us: Micros) -> Micros {
        packet_us.saturating_sub(self.heard_us + self.path_us()).min(SILENCE.base_us)
    }

    /// It has answered the heartbeat that was sent then.
    pub fn on_answer(&mut self, now_us: Micros, sent_us: Micros) {
        (self.heard_us, self.alive_us) = (self.heard_us.max(sent_us), self.alive_us.max(sent_us));
        if let Some((owed_us, _)) = self.owed.take_if(|(owed_us, _)| *owed_us <= sent_us) {
            let wait_us = now_us.saturating_sub(owed_us + self.path_us());
            self.last_answer = (now_us, wait_us);
            self.wait_us = wait_us.min(GROWTH_MAX * self.wait_us.max(TICK_US));
            (self.is_late, self.is_unheard) = (false, false);
        }
    }

    /// Takes it for up, unless it only answers old heartbeats: then it is too slow to be given work.
    pub fn revive(&mut self, age_us: Micros, slack: Slack) -> bool {
        let is_recent = age_us < slack.allow(SILENCE) / 2 + self.path_us();
        self.is_down &= !is_recent;
        self.has_fallen_silent &= self.is_down;
        is_recent
    }

    pub fn mark_slow(&mut self, now_us: Micros) {
        self.slow_until_us = self.slow_until_us.max(Some(now_us + MEMORY_US));
        self.ailed_us = Some(now_us);
    }

    /// A host that is short of cores answers again as soon as it has nothing to do. So from its second return on, a node
    /// counts as slow, for twice as long each time.
    pub fn on_return(&mut self, now_us: Micros) {
        let (count, last_us) = self.returns;
        let earlier = if now_us < last_us + 2 * OPERATION_US { count } else { 0 };
        self.returns = (earlier + 1, now_us);
        let until_us = (earlier > 0).then(|| now_us + (MEMORY_US << earlier.min(DOUBLINGS_MAX)));
        self.slow_until_us = self.slow_until_us.max(until_us);
        self.ailed_us = self.ailed_us.max(until_us.and(Some(now_us)));
    }

    pub fn mark_down(&mut self) {
        self.is_down = true;
    }

    /// Returns whether it has been silent for too long. `excused_us` is time that the leader itself has lost, and
    /// `grace_us` is allowed on top.
    pub fn tick(&mut self, now_us: Micros, excused_us: Micros, grace_us: Micros, slack: Slack) -> bool {
        self.heard_us = (self.heard_us + excused_us).min(now_us);
        self.slow_until_us.take_if(|until_us| now_us > *until_us);
        self.shunned_until_us.take_if(|until_us| now_us > *until_us);
        if let Some((_, due_us)) = self.owed.as_mut().filter(|_| !self.is_down && !self.is_late) {
            *due_us += excused_us;
            self.is_late = now_us > *due_us;
        }
        let is_silent = !self.is_down && now_us > self.heard_us + slack.allow(SILENCE) + self.path_us() + grace_us;
        self.has_fallen_silent |= is_silent;
        is_silent
    }

    pub fn invariant(&self) -> Invariant {
        // Only an answer that is owed can clear these.
        holds!(self.owed.is_some() || !(self.is_late || self.is_unheard));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict_at_ms(detector: &mut Detector, ms: u64, excused_ms: u64) -> Verdict {
        if detector.tick(ms * 1000, excused_ms * 1000, 0, Slack::default()) {
            detector.mark_down();
        }
        detector.verdict()
    }

    #[test]
    fn a_silent_node_is_suspect_and_then_down_but_not_for_the_leaders_own_pause() {
        let mut detector = Detector { round_trip_us: Some(0), ..Detector::new(true, 0) };
        detector.on_heartbeat_sent(0, Slack::default());
        let verdicts =
            [(1_100, 1_000), (1_250, 0), (1_600, 0)].map(|(ms, lost)| verdict_at_ms(&mut detector, ms, lost));
        assert_eq!(verdicts, [Verdict::Up, Verdict::Suspect, Verdict::Down]);
        detector.on_answer(1_600_000, 0);
        assert!(!detector.revive(1_600_000, Slack::default()) && detector.revive(1_000, Slack::default()));
        assert_eq!(detector.verdict(), Verdict::Up);
    }

    #[test]
    fn packets_put_the_verdict_off_but_do_not_save_a_deaf_node() {
        let down_at_ms = |last_packet_ms: u64| {
            let mut detector = Detector { round_trip_us: Some(0), ..Detector::new(true, 0) };
            (0..).step_by(50).find(|&ms| {
                let grace_us = detector.stirred_us(last_packet_ms.min(ms) * 1000);
                detector.tick(ms * 1000, 0, grace_us, Slack::default())
            })
        };
        assert_eq!([0, 300, u64::MAX].map(down_at_ms), [600, 900, 1_150].map(Some));
    }

    #[test]
    fn a_node_that_keeps_falling_silent_is_slow_for_ever_longer() {
        let mut detector = Detector::new(true, 0);
        let slow_s = [0, 10, 30, 60, 300].map(|return_s| {
            detector.on_return(return_s * 1_000_000);
            let is_slow = |&s: &u64| {
                detector.on_answer(s * 1_000_000, s * 1_000_000);
                verdict_at_ms(&mut detector, s * 1000, 0) == Verdict::Slow
            };
            (return_s + 1..).take_while(is_slow).count()
        });
        assert_eq!(slow_s, [0, 10, 20, 40, 0]);
    }

    #[test]
    fn a_slow_node_recovers() {
        let mut detector = Detector::new(true, 0);
        detector.mark_slow(0);
        let verdicts = [4_900, 5_100].map(|ms| {
            detector.on_answer(ms * 1000, ms * 1000);
            verdict_at_ms(&mut detector, ms, 0)
        });
        assert_eq!(verdicts, [Verdict::Slow, Verdict::Up]);
    }
}
