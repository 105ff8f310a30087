//! What a relay holds back, so that the messages of many senders reach one receiver in one packet.
//!
//! It waits until all who have lately sent to that receiver have done so again, or else for a part of a wave. So what
//! only one node sends is never held up.

use super::Haste;
use crate::types::{Class, Micros, NodeId};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Longer than an idle cluster's wave.
const SWEEP_TICKS: u32 = 5;

/// A message, how it travels, and the node that it is from.
pub type HeldMessage = ((Class, Haste), NodeId, Bytes);

#[derive(Default)]
pub struct Relay {
    /// By receiver.
    rounds: FxHashMap<NodeId, RelayRound>,
    /// The receivers for which something is held, and until when.
    due: BTreeMap<NodeId, Micros>,
    ticks: u32,
}

#[derive(Default)]
struct RelayRound {
    number: u64,
    /// Each sender's last round, and whether it has sent since the last sweep.
    senders: FxHashMap<NodeId, (u64, bool)>,
    arrived: usize,
    held: Vec<HeldMessage>,
}

impl Relay {
    pub fn hold(&mut self, to: NodeId, message: HeldMessage, until_us: Micros) {
        let round = self.rounds.entry(to).or_default();
        let (last, is_active) = round.senders.entry(message.1).or_insert((u64::MAX, true));
        // Stragglers have had their time, and the next round has begun.
        if *last == round.number && round.held.is_empty() {
            (round.number, round.arrived) = (round.number + 1, 0);
        }
        round.arrived += usize::from(*last != round.number);
        (*last, *is_active) = (round.number, true);
        round.held.push(message);
        let due_us = self.due.entry(to).and_modify(|due_us| *due_us = until_us.min(*due_us)).or_insert(until_us);
        if round.arrived >= round.senders.len() {
            (round.number, round.arrived, *due_us) = (round.number + 1, 0, 0);
        }
    }

    pub fn deadline_us(&self) -> Micros {
        self.due.values().copied().min().unwrap_or(Micros::MAX)
    }

    pub fn release(&mut self, now_us: Micros) -> impl Iterator<Item = (NodeId, Vec<HeldMessage>)> {
        let due = self.due.extract_if(.., move |_, due_us| *due_us <= now_us);
        due.filter_map(|(to, _)| Some((to, std::mem::take(&mut self.rounds.get_mut(&to)?.held))))
    }

    pub fn tick(&mut self) {
        self.ticks = (self.ticks + 1) % SWEEP_TICKS;
        if self.ticks == 0 {
            self.sweep();
        }
    }

    /// Stops waiting for those who have sent nothing since the last sweep.
    fn sweep(&mut self) {
        self.rounds.retain(|_, RelayRound { number, senders, arrived, held }| {
            senders.retain(|_, (_, is_active)| std::mem::take(is_active));
            *arrived = senders.values().filter(|(last, _)| last == number).count();
            !senders.is_empty() || !held.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: NodeId = NodeId(0);
    const LIVE: (Class, Haste) = (Class::Live, Haste::Prompt);

    /// How many messages leave, once these senders have sent one each.
    fn released(relay: &mut Relay, senders: &[u64], now_us: Micros) -> usize {
        senders.iter().for_each(|&from| relay.hold(TO, (LIVE, NodeId(from), Bytes::new()), now_us + 5));
        relay.release(now_us).map(|(_, held)| held.len()).sum()
    }

    #[test]
    fn it_waits_for_the_usual_senders_but_not_for_long() {
        let mut relay = Relay::default();
        assert_eq!(released(&mut relay, &[1, 2, 3, 1], 0), 4);
        assert_eq!(released(&mut relay, &[1, 2], 10), 0);
        assert_eq!(released(&mut relay, &[3], 11), 3);
        assert_eq!(released(&mut relay, &[1, 2], 20), 0);
        assert_eq!(released(&mut relay, &[], 25), 2);
        assert_eq!(released(&mut relay, &[3], 26), 1, "a straggler is not held up too");
    }

    #[test]
    fn a_message_that_may_linger_holds_up_no_other() {
        let mut relay = Relay::default();
        released(&mut relay, &[1, 2, 3, 1], 0);
        assert_eq!(released(&mut relay, &[1], 10) + released(&mut relay, &[], 15), 1);
        released(&mut relay, &[2, 3], 20);
        relay.hold(TO, (LIVE, NodeId(1), Bytes::new()), 100);
        assert_eq!([released(&mut relay, &[2], 30), released(&mut relay, &[], 35)], [0, 2]);
    }

    #[test]
    fn a_sender_that_has_stopped_is_forgotten() {
        let mut relay = Relay::default();
        released(&mut relay, &[1, 2, 1], 0);
        for now_us in [10, 20] {
            relay.sweep();
            released(&mut relay, &[1], now_us);
        }
        assert_eq!(relay.deadline_us(), Micros::MAX);
    }
}
