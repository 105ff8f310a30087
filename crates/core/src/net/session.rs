//! All that passes between this node and one peer: a channel for each class, over one path.

use super::ceiling::{Arrived, QUEUE_US_MAX};
use super::channel::{Freed, Outgoing, Receiver, Sender};
use super::packet::{Ack, Haste, SegmentPlace};
use super::path::{Path, Via};
use crate::types::timeout::{ACK_DELAY_US, ANSWER, BURST_US};
use crate::types::window::Window;
use crate::types::{Class, Micros, NodeId};
use bytes::Bytes;
use std::collections::BTreeMap;

/// So much is acknowledged at once, however little haste it was in. Its sender holds it until then.
const UNACKNOWLEDGED_BYTES_MAX: usize = 1 << 20;

pub struct Session {
    pub senders: [Sender; Class::COUNT],
    receivers: [Receiver; Class::COUNT],
    pub path: Path,
    acknowledged: Window,
    /// The run of the peer that the receivers belong to.
    peer_run: Option<u32>,
    owed: Option<OwedAck>,
    /// Whether the peer's last segment came on a detour.
    is_peer_on_detour: bool,
    /// The nodes that wait to be offered this path, and the way back to each.
    pub seekers: BTreeMap<NodeId, Via>,
    /// When a message was last queued, and when a packet last came.
    pub queued_us: Micros,
    pub heard_us: Option<Micros>,
    /// When a segment of a long bulk message last came.
    pub streamed_us: Micros,
    /// The path's round trip before the bulk that is on its way, whose queue draws it out.
    idle_round_trip_us: Option<Micros>,
}

/// An acknowledgement. It rides with the next segment, or else goes alone at a tick.
struct OwedAck {
    /// It goes back the way that the segment came, which is known to work.
    via: Via,
    /// When it has waited long enough, and when the last segment came that it is for.
    due_us: Micros,
    came_us: Micros,
    bytes: usize,
    is_urgent: bool,
}

impl Session {
    pub fn new(base: u64, now_us: Micros) -> Self {
        Self {
            senders: Class::ALL.map(|class| Sender::new(class, base)),
            receivers: Default::default(),
            path: Path::default(),
            acknowledged: Window::default(),
            peer_run: None,
            owed: None,
            is_peer_on_detour: false,
            seekers: BTreeMap::new(),
            queued_us: now_us,
            heard_us: None,
            streamed_us: 0,
            idle_round_trip_us: None,
        }
    }

    /// Returns how many segments it made.
    pub fn push(&mut self, class: Class, message: Outgoing, segment_bytes_min: usize, now_us: Micros) -> usize {
        self.queued_us = now_us;
        if class == Class::Bulk && self.bulk().is_empty() {
            self.idle_round_trip_us = self.path.round_trip_us;
        }
        let burst_bytes = self.acknowledged.bytes_in(now_us, BURST_US).max(segment_bytes_min);
        self.senders[class as usize].push(message, burst_bytes, now_us)
    }

    pub fn bulk(&self) -> &Sender {
        &self.senders[Class::Bulk as usize]
    }

    pub fn bytes(&self) -> usize {
        self.senders.iter().map(|sender| sender.bytes).chain(self.receivers.iter().map(Receiver::bytes)).sum()
    }

    pub fn needs_route(&self) -> bool {
        self.path.is_stalled() && (self.oldest_us().is_some() || self.path.is_detour())
    }

    pub fn on_packet(&mut self, run: u32, now_us: Micros) {
        self.heard_us = Some(now_us);
        if self.peer_run.replace(run).is_some_and(|old| old != run) {
            (self.receivers, self.owed) = Default::default();
            self.path.on_peer_restarted();
        }
    }

    pub fn on_segment(
        &mut self,
        (place, haste): (SegmentPlace, Haste),
        bytes: Bytes,
        via: Via,
        now_us: Micros,
    ) -> Option<Bytes> {
        if place.class == Class::Bulk && bytes.len() < place.total as usize {
            self.streamed_us = now_us;
        }
        let receiver = &mut self.receivers[place.class as usize];
        let is_doubted = place.total == 0 || receiver.is_reset_by(place);
        let unacknowledged = self.owed.as_ref().map_or(0, |owed| owed.bytes) + bytes.len();
        let message = receiver.on_segment(place, bytes);
        let is_long = if haste == Haste::Prompt { place.offset > 0 } else { unacknowledged > UNACKNOWLEDGED_BYTES_MAX };
        // The sender waits for credit, or doubts its path.
        let is_urgent = place.class == Class::Bulk || is_long || is_doubted || receiver.has_gap();
        let due_us =
            self.owed.iter().map(|owed| owed.due_us).fold(now_us + ACK_DELAY_US + haste.grace_us(), Micros::min);
        // The peer has found the link broken, and a route that works in both directions.
        let has_turned_off = !via.is_empty() && !self.is_peer_on_detour;
        self.is_peer_on_detour = !via.is_empty();
        if has_turned_off && !self.path.is_detour() {
            self.turn(via.clone(), now_us);
        } else if !via.is_empty() {
            self.path.on_found(&via);
        }
        self.owed = Some(OwedAck {
            via,
            due_us,
            came_us: now_us,
            bytes: unacknowledged,
            is_urgent: is_urgent || self.owes_urgent_ack(),
        });
        message
    }

    pub fn on_ack(&mut self, ack: Ack, now_us: Micros) -> Arrived {
        let freed = Class::ALL.map(|class| {
            let (next, gap) = ack.channels[class as usize];
            self.senders[class as usize].on_ack(next, gap)
        });
        self.acknowledged.count(now_us, freed.iter().map(|freed| freed.bytes).sum(), ANSWER.base_us);
        let sent_us = freed.iter().filter_map(|freed| freed.sent_us).max();
        let sample_us = sent_us.and_then(|sent_us| now_us.checked_sub(sent_us + Micros::from(ack.held_us)));
        self.path.on_ack(now_us, sample_us, self.senders.iter().filter_map(Sender::grace_us).min());
        self.idle_round_trip_us = self.idle_round_trip_us.into_iter().chain(self.path.round_trip_us).min();
        let allowed_us = self.idle_round_trip_us.map(|us| 2 * us + QUEUE_US_MAX);
        let leaves_queue = self.bulk().sent_us().zip(allowed_us).is_some_and(|(at_us, us)| now_us > at_us + us);
        let Freed { bytes, sent_us } = freed[Class::Bulk as usize];
        let took_us = sent_us.map_or(0, |sent_us| now_us.saturating_sub(sent_us + Micros::from(ack.held_us)));
        Arrived { bytes, took_us, allowed_us: allowed_us.unwrap_or(QUEUE_US_MAX), leaves_queue }
    }

    pub fn owes_urgent_ack(&self) -> bool {
        self.owed.as_ref().is_some_and(|owed| owed.is_urgent)
    }

    /// The acknowledgement that is owed, if a packet on this path may take it.
    pub fn ack_for(&mut self, via: &Via, now_us: Micros) -> Option<Ack> {
        let owed = self.owed.take_if(|owed| owed.via == *via)?;
        let held_us = now_us.saturating_sub(owed.came_us).try_into().unwrap_or(u32::MAX);
        Some(Ack { run: self.peer_run?, channels: self.receivers.each_mut().map(Receiver::ack), held_us })
    }

    pub fn lone_ack(&mut self, now_us: Micros) -> Option<(Via, Ack)> {
        let via = self.owed.as_ref().filter(|owed| owed.is_urgent || now_us > owed.due_us)?.via.clone();
        self.ack_for(&via, now_us).map(|ack| (via, ack))
    }

    pub fn turn(&mut self, via: Via, now_us: Micros) {
        self.path.take(via, now_us);
        self.rewind();
    }

    pub fn rewind(&mut self) {
        self.idle_round_trip_us = None;
        self.senders.iter_mut().for_each(Sender::rewind);
    }

    pub fn reset(&mut self) {
        self.senders.iter_mut().for_each(Sender::reset);
    }

    /// When the oldest message was queued that is not known to have arrived.
    pub fn oldest_us(&self) -> Option<Micros> {
        self.senders.iter().filter_map(Sender::queued_us).min()
    }
}
