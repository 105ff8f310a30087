//! How much the leader takes into its own lane, and each gateway's share of that.
//!
//! A byte there costs the leader's thread and link a dozen. So the allowance starts at what any machine sends between two
//! heartbeats, and grows only as far as saves have shown that more gets through in time. Once it has stopped growing and
//! batches still pile up, the leader knows what it can carry. `journal/one-allowance.md` has the reasons.

use crate::context::Context;
use crate::control::Leader;
use crate::control::members::crowding::Crowding;
use crate::ingest::valve::{Baseline, Proven};
use crate::types::timeout::{OPERATION_US, RETRY, REVIEW_US, TICK_US, Timeout};
use crate::types::{Micros, NodeId, Wave};
use std::collections::{BTreeMap, VecDeque};

/// What its own bytes may add to a save, or as much as that takes without them.
const QUEUE: Timeout = Timeout::urgent(100_000);
const LINK_QUEUE: Timeout = Timeout::urgent(50_000);
/// The allowance lasts for so many waves, so that none keeps the leader from its heartbeats.
const WAVES: usize = 3;
/// A leader is overloaded once it has been full for the first of these times and falls far behind, or for the second and
/// does not catch up. A stall is one wave, however long.
const FULL_US: (Micros, Micros) = (150_000, 500_000);
const FULL_WAVES_MIN: usize = 3;

#[derive(Default)]
pub struct LaneAllowance {
    proven: Proven,
    /// That, or else what was lately saved.
    limit: usize,
    baseline: Baseline,
    unsaved: VecDeque<OwnWave>,
    /// Of those. Large batches do not use the allowance up, or live writes would wait for their saves.
    bytes: usize,
    small_bytes: usize,
    full: Option<FullSpell>,
    overloaded_us: Option<Micros>,
    /// The bytes a second that it has carried, if it has just proved to be overloaded.
    pub carried: Option<u64>,
    /// The gateways that have asked for a share, each with what it held and when.
    gateways: BTreeMap<NodeId, (usize, Micros)>,
}

struct OwnWave {
    wave: Wave,
    closed_us: Micros,
    bytes: usize,
    small_bytes: usize,
    /// All that was unsaved with it.
    load_bytes: usize,
    awaits_others: bool,
}

/// A run of waves that left batches over, for want of the leader's own thread or link.
struct FullSpell {
    since_us: Micros,
    /// As they were at its start.
    limit: usize,
    backlog_bytes: usize,
    waves: usize,
    carried_bytes: usize,
}

/// What holds up the batches that a wave has left over.
#[derive(Clone, Copy, PartialEq)]
enum Bottleneck {
    None,
    Leader,
    /// Distance or disks, which a shard would meet as well.
    Others,
}

impl LaneAllowance {
    /// `saved_bytes` is what the log has lately had under way without a queue.
    pub fn review(&mut self, cx: &Context, saved_bytes: usize) {
        self.limit = self.proven.bytes(cx).max(saved_bytes);
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit
    }

    pub fn has_room(&self) -> bool {
        self.small_bytes <= self.limit
    }

    pub fn wave_bytes(&self) -> usize {
        if self.has_room() { self.limit / WAVES } else { 0 }
    }

    pub fn on_saved(&mut self, cx: &Context, saved: Wave) {
        while let Some(own) = self.unsaved.pop_front_if(|own| own.wave <= saved) {
            (self.bytes, self.small_bytes) = (self.bytes - own.bytes, self.small_bytes - own.small_bytes);
            let took_us = cx.since(own.closed_us);
            let is_light = own.load_bytes <= Proven::first_bytes(cx) / (2 * WAVES);
            let least_us = self.baseline.after(took_us, is_light || own.awaits_others);
            self.proven.on_passed(own.load_bytes, took_us, least_us + least_us.max(cx.allow(QUEUE)));
            self.limit = self.limit.max(self.proven.bytes(cx));
        }
    }

    fn push(&mut self, cx: &Context, wave: Wave, (bytes, small_bytes): (usize, usize)) {
        (self.bytes, self.small_bytes) = (self.bytes + bytes, self.small_bytes + small_bytes);
        let (closed_us, load_bytes) = (cx.mono_us(), self.bytes);
        let own = OwnWave { wave, closed_us, bytes, small_bytes, load_bytes, awaits_others: false };
        self.unsaved.extend((bytes > 0).then_some(own));
    }

    /// Follows each wave, which has carried these bytes and left those waiting.
    fn judge(&mut self, cx: &Context, bottleneck: Bottleneck, bytes: usize, waiting_bytes: usize) {
        if let (Bottleneck::Others, Some(last)) = (bottleneck, self.unsaved.back_mut()) {
            last.awaits_others = true;
        }
        // The backlog of an election is no load.
        if bottleneck != Bottleneck::Leader || cx.is_holding() {
            return self.full = None;
        }
        let (limit, backlog_bytes) = (self.limit, waiting_bytes + self.held_bytes(cx));
        let is_known = self.was_overloaded(cx);
        let Some(spell) = self.full.as_mut().filter(|spell| 2 * limit < 3 * spell.limit) else {
            let since_us = cx.mono_us();
            return self.full = Some(FullSpell { since_us, limit, backlog_bytes, waves: 0, carried_bytes: 0 });
        };
        (spell.waves, spell.carried_bytes) = (spell.waves + 1, spell.carried_bytes + bytes);
        let full_us = cx.since(spell.since_us);
        let falls_behind = backlog_bytes > spell.backlog_bytes + spell.carried_bytes / 4;
        let is_overloaded = (falls_behind && full_us >= if is_known { TICK_US } else { FULL_US.0 })
            || (backlog_bytes >= spell.backlog_bytes && full_us >= FULL_US.1);
        if is_overloaded && spell.waves >= FULL_WAVES_MIN {
            self.carried = Some(spell.carried_bytes as u64 * 1_000_000 / full_us);
            (self.full, self.overloaded_us) = (None, Some(cx.mono_us()));
        }
    }

    pub fn is_full(&self) -> bool {
        self.full.is_some()
    }

    fn was_overloaded(&self, cx: &Context) -> bool {
        self.overloaded_us.is_some_and(|at_us| cx.since(at_us) < REVIEW_US)
    }

    pub fn on_gateway_full(&mut self, cx: &Context, gateway: NodeId, held_bytes: usize) {
        if self.gateways.insert(gateway, (held_bytes.min(u32::MAX as usize), cx.mono_us())).is_none() {
            self.gateways.retain(|_, (_, told_us)| cx.since(*told_us) < OPERATION_US);
        }
    }

    /// What waits at the gateways in small batches.
    pub fn held_bytes(&self, cx: &Context) -> usize {
        self.gateways.values().filter(|&&(_, told_us)| !cx.is_past(told_us, RETRY)).map(|&(bytes, _)| bytes).sum()
    }

    /// As much is on its way to the leader and back as is being saved.
    pub fn share_bytes(&self) -> usize {
        2 * self.limit / self.gateways.len().max(1)
    }
}

impl Leader {
    /// The wave that is being made has so many bytes of batches, and so many of them in large ones.
    pub(super) fn spend_allowance(&mut self, cx: &Context, wave: Wave, (bytes, large_bytes): (usize, usize)) {
        self.lender.allowance.push(cx, wave, (bytes, bytes - large_bytes));
        let unsaved_bytes = self.replicator.bytes() + self.sequencer.assembly.bytes + bytes;
        let awaits_saves = !self.lender.allowance.has_room() || unsaved_bytes >= self.replicator.bytes_max(cx);
        let bottleneck = match self.turns.has_leftovers {
            // Its queue may be at the gateways.
            false if self.lender.allowance.held_bytes(cx) > 0 && self.is_link_full(cx) => Bottleneck::Leader,
            false => Bottleneck::None,
            true if awaits_saves && !self.is_link_full(cx) => Bottleneck::Others,
            true => Bottleneck::Leader,
        };
        self.lender.allowance.judge(cx, bottleneck, bytes, self.turns.bytes);
        self.peers.crowding = self.crowding(cx);
    }

    /// A primary that is pressed by itself may well be sick.
    fn crowding(&self, cx: &Context) -> Crowding {
        let pressed = self.lender.pressed_shards(cx);
        let cells = if pressed >= self.shards().div_ceil(2).max(2) { self.program.cells.len() } else { usize::MAX };
        let runners = self.placement.assignments.iter().skip(cells).flatten().copied();
        Crowding(runners.chain(self.lender.is_unloading(cx).then_some(cx.me)).collect())
    }

    /// Blocks queue for most keepers, which slow disks or a lost site would not explain.
    fn is_link_full(&self, cx: &Context) -> bool {
        let keepers = || self.placement.keepers.iter().filter(|&&node| node != cx.me);
        2 * keepers().filter(|&&node| cx.bus.net.is_jammed(node, cx.mono_us(), LINK_QUEUE)).count() > keepers().count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader of 32 is offered so many bytes in each ms for 3 s. A byte takes its thread `byte_ns`, and a save `save_us`
    /// more. Gives its longest turn, and when it found itself overloaded.
    fn storm(bytes_per_ms: usize, byte_ns: u64, save_us: Micros) -> (Micros, Option<Micros>) {
        let (cx, mut allowance) = (&mut Context::for_tests(), LaneAllowance::default());
        cx.bus.net.members = (0..32).map(NodeId).collect();
        let (mut taken, mut longest_us, mut saves) = (0, 0, VecDeque::new());
        for wave in 1.. {
            while let Some((saved, _)) = saves.pop_front_if(|(_, at_us)| *at_us <= cx.mono_us()) {
                allowance.on_saved(cx, saved);
            }
            allowance.review(cx, 0);
            let waiting = bytes_per_ms * cx.mono_us() as usize / 1000 - taken;
            let bytes = waiting.min(allowance.wave_bytes());
            allowance.push(cx, wave, (bytes, bytes));
            let bottleneck = if allowance.has_room() { Bottleneck::Leader } else { Bottleneck::Others };
            allowance.judge(cx, if bytes < waiting { bottleneck } else { Bottleneck::None }, bytes, waiting - bytes);
            if allowance.carried.is_some() || cx.mono_us() > 3_000_000 {
                break;
            }
            let turn_us = 1000 + bytes as u64 * byte_ns / 1000;
            (taken, longest_us, cx.now.mono_us) = (taken + bytes, longest_us.max(turn_us), cx.mono_us() + turn_us);
            saves.push_back((wave, cx.mono_us() + save_us));
        }
        (longest_us, allowance.carried.map(|_| cx.mono_us()))
    }

    #[test]
    fn a_leader_that_cannot_carry_a_storm_knows_that_soon_and_keeps_its_turns_short() {
        for (bytes_per_ms, byte_ns) in [(1_000, 3_500), (4_000, 3_500), (200_000, 100)] {
            let (turn_us, found_us) = storm(bytes_per_ms, byte_ns, 10_000);
            assert!(turn_us < 100_000 && found_us.is_some_and(|us| us < 500_000), "{turn_us} and {found_us:?}");
        }
    }

    #[test]
    fn distance_and_slow_disks_are_no_overload() {
        for save_us in [1_000, 100_000, 500_000] {
            assert_eq!(storm(2_000, 50, save_us).1, None, "{save_us}");
        }
    }
}
