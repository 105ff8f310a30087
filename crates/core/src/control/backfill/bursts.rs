//! Sends the takers what was cut for them, a burst at a time, as fast as their links and disks take it beside the live waves.

use crate::context::Context;
use crate::net::LINKS_MAX;
use crate::protocol::backfill::Portion;
use crate::protocol::message::Message;
use crate::protocol::repair::RepairMessage;
use crate::protocol::view::View;
use crate::types::timeout::{BEHIND, BURST_US};
use crate::types::{Class, Micros, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A burst's bytes, for all takers together. Heartbeats may wait behind each.
const BURST_BYTES_MIN: usize = 16 << 10;
const BURST_BYTES_MAX: usize = 2 << 20;
/// Among many members, the same for each taker. With less, its packets would cost more than its bytes.
const TAKER_BYTES: (usize, usize) = (32 << 10, 128 << 10);

#[derive(Default)]
pub struct Bursts {
    pub queue: VecDeque<Portion>,
    /// It doubles while a full burst is taken about as soon as a round trip allows, and halves if one takes much longer.
    bytes: usize,
    sent: Option<Burst>,
}

struct Burst {
    token: u64,
    sent_us: Micros,
    takers: usize,
    awaited: BTreeSet<NodeId>,
    round_trip_us: Micros,
    is_full: bool,
}

impl Bursts {
    pub fn is_done(&self) -> bool {
        self.queue.is_empty() && self.sent.is_none()
    }

    pub fn on_taken(&mut self, taker: NodeId, token: u64) {
        if let Some(burst) = self.sent.as_mut().filter(|burst| burst.token == token) {
            burst.awaited.remove(&taker);
        }
    }

    pub fn flush(&mut self, cx: &mut Context, view: &View) {
        if let Some(burst) = self.sent.take_if(|burst| burst.is_over(cx, view)) {
            let (delay_us, span_us) =
                (cx.since(burst.sent_us).saturating_sub(burst.round_trip_us), burst.round_trip_us.max(BURST_US));
            if delay_us > 2 * span_us {
                self.bytes /= 2;
            } else if delay_us < span_us && burst.is_full {
                self.bytes *= 2;
            }
            // What a silent taker misses stays due.
            if cx.is_past(burst.sent_us, BEHIND) {
                self.queue.retain(|portion| !burst.awaited.contains(&portion.node));
            }
        }
        if self.sent.is_none() && !self.queue.is_empty() {
            self.send(cx, view);
        }
    }

    fn send(&mut self, cx: &mut Context, view: &View) {
        let is_large = cx.bus.net.members.len() > LINKS_MAX;
        let takers = if is_large { BTreeSet::from_iter(self.queue.iter().map(|it| it.node)).len() } else { 0 };
        let (least, most) = (takers * TAKER_BYTES.0, takers * TAKER_BYTES.1);
        self.bytes = self.bytes.clamp(least.max(BURST_BYTES_MIN), most.max(BURST_BYTES_MAX));
        let (mut bytes, mut by_taker) = (0, BTreeMap::<NodeId, Vec<Portion>>::new());
        self.queue.retain(|portion| view.is_up(portion.node));
        while let Some(portion) = self.queue.pop_front_if(|_| bytes < self.bytes) {
            bytes += portion.weight();
            by_taker.entry(portion.node).or_default().push(portion);
        }
        let (token, sent_us, awaited) = (cx.token(), cx.mono_us(), BTreeSet::from_iter(by_taker.keys().copied()));
        let round_trip_us =
            awaited.iter().filter_map(|&it| cx.bus.net.round_trip_us(cx.bus.first_hop(it))).max().unwrap_or(0);
        let (takers, is_full) = (awaited.len(), bytes >= self.bytes);
        self.sent = Some(Burst { token, sent_us, takers, awaited, round_trip_us, is_full });
        for (taker, portions) in by_taker {
            cx.send(taker, Message::Repair(RepairMessage::Burst(token, portions)));
        }
    }
}

impl Burst {
    fn is_over(&self, cx: &Context, view: &View) -> bool {
        let net = &cx.bus.net;
        let is_on_its_way = |taker| {
            let hop = cx.bus.first_hop(taker);
            net.is_sending(hop, Class::Bulk, self.sent_us) && !net.is_stalled(hop)
        };
        let is_awaited = |&&it: &&NodeId| view.is_up(it) && (!cx.is_past(self.sent_us, BEHIND) || is_on_its_way(it));
        self.awaited.iter().filter(is_awaited).count() <= self.takers / 4
    }
}
