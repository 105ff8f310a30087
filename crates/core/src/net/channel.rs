//! The messages of one class to one peer: in order and once, until the sender gives up on them.
//!
//! TCP does this within a connection. A channel outlasts connections and changes of path, and sends a segment again only
//! when the receiver has shown it to be missing. So a slow link never gets a second copy.

use super::packet::{Haste, SegmentPlace};
use crate::types::{Class, Invariant, Micros, holds};
use bytes::Bytes;
use std::collections::VecDeque;

/// A message of a higher class waits for no more than one segment. Within these limits, that is about a burst of the path.
pub const SEGMENT_BYTES_MIN: usize = 16 << 10;
const SEGMENT_BYTES_MAX: [usize; Class::COUNT] = [256 << 10, 256 << 10, 64 << 10];
/// Acknowledgements that come seldom show no bursts.
const UNHURRIED_SEGMENT_BYTES: usize = 64 << 10;
/// A peer that is this far behind loses further messages.
const QUEUED_BYTES_MAX: [usize; Class::COUNT] = [64 << 20, 64 << 20, MESSAGE_BYTES_MAX];
/// The driver has room for this much of each class.
const IN_FLIGHT_BYTES_MAX: usize = 16 << 20;
const MESSAGE_BYTES_MAX: usize = 1 << 30;

/// A message for a channel.
pub struct Outgoing {
    pub parts: Vec<Bytes>,
    /// It is dropped while another with this key is on its way.
    pub key: Option<u64>,
    pub haste: Haste,
}

pub struct Sender {
    class: Class,
    /// All that are not acknowledged. The first has the number `base`, and the first `sent` are on their way.
    segments: VecDeque<ChannelSegment>,
    base: u64,
    sent: usize,
    pass: u8,
    probed_us: Micros,
    pub bytes: usize,
    pub bytes_in_flight: usize,
}

struct ChannelSegment {
    parts: Vec<Bytes>,
    len: usize,
    offset: usize,
    total: usize,
    key: Option<u64>,
    haste: Haste,
    queued_us: Micros,
    sent_us: Option<Micros>,
    is_resent: bool,
}

/// What an acknowledgement has freed.
#[derive(Clone, Copy, Default)]
pub struct Freed {
    pub bytes: usize,
    /// When the last of it was sent, if that was only once.
    pub sent_us: Option<Micros>,
}

impl Sender {
    /// `base` must be past all numbers that this run of the node has used for the peer.
    pub fn new(class: Class, base: u64) -> Self {
        Self { class, segments: VecDeque::new(), base, sent: 0, pass: 0, probed_us: 0, bytes: 0, bytes_in_flight: 0 }
    }

    /// Returns how many segments it made.
    pub fn push(
        &mut self,
        Outgoing { parts: message, key, haste }: Outgoing,
        burst_bytes: usize,
        now_us: Micros,
    ) -> usize {
        let total: usize = message.iter().map(Bytes::len).sum();
        let is_repeat = || key.is_some() && self.segments.iter().any(|segment| segment.key == key);
        if self.bytes > QUEUED_BYTES_MAX[self.class as usize] || total > MESSAGE_BYTES_MAX || is_repeat() {
            return 0;
        }
        let size = burst_bytes.clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX[self.class as usize]);
        let size = if haste == Haste::Prompt { size } else { size.max(UNHURRIED_SEGMENT_BYTES) };
        let mut rest = VecDeque::from(message);
        for offset in (0..total).step_by(size) {
            let len = size.min(total - offset);
            let parts =
                if offset + len == total { std::mem::take(&mut rest).into() } else { split_off(&mut rest, len) };
            let (queued_us, sent_us) = (now_us, None);
            self.segments.push_back(ChannelSegment {
                parts,
                len,
                offset,
                total,
                key,
                haste,
                queued_us,
                sent_us,
                is_resent: false,
            });
        }
        self.bytes += total;
        total.div_ceil(size)
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        self.sent < self.segments.len()
    }

    /// When the oldest message was queued that is not known to have arrived. Its grace does not count as a wait.
    pub fn queued_us(&self) -> Option<Micros> {
        self.segments.front().map(|segment| segment.queued_us + segment.haste.grace_us())
    }

    /// The least of the segments that are on their way.
    pub fn grace_us(&self) -> Option<Micros> {
        let mut graces = self.segments.iter().take(self.sent).map(|segment| segment.haste.grace_us());
        let first = graces.next()?;
        Some(if first == 0 || graces.any(|us| us == 0) { 0 } else { first })
    }

    /// When the oldest segment left that is on its way.
    pub fn sent_us(&self) -> Option<Micros> {
        self.segments.front().filter(|_| self.sent > 0)?.sent_us
    }

    pub fn next_segment(&mut self, now_us: Micros) -> Option<(SegmentPlace, Haste, Vec<Bytes>)> {
        let place = self.probe();
        let segment = self.segments.get_mut(self.sent).filter(|_| self.bytes_in_flight < IN_FLIGHT_BYTES_MAX)?;
        segment.is_resent = segment.sent_us.replace(now_us).is_some();
        (self.sent, self.bytes_in_flight) = (self.sent + 1, self.bytes_in_flight + segment.len);
        Some((
            SegmentPlace { offset: segment.offset as u32, total: segment.total as u32, ..place },
            segment.haste,
            segment.parts.clone(),
        ))
    }

    pub fn probe(&self) -> SegmentPlace {
        let Self { class, base, pass, .. } = *self;
        SegmentPlace { class, base, after_base: self.sent as u32, pass, offset: 0, total: 0 }
    }

    /// If the last segments were lost, no later one shows it. So they are followed by a probe now and then.
    pub fn tail_probe(&mut self, now_us: Micros, patience_us: Micros) -> Option<SegmentPlace> {
        let sent_us = self.sent_us()? + self.grace_us()?;
        let is_due = now_us > sent_us.max(self.probed_us) + patience_us;
        is_due.then(|| {
            self.probed_us = now_us;
            self.probe()
        })
    }

    pub fn on_ack(&mut self, next: u64, gap: Option<u8>) -> Freed {
        let mut freed = Freed::default();
        while let Some(segment) = self.segments.pop_front_if(|_| self.base < next) {
            if self.sent > 0 {
                (self.sent, self.bytes_in_flight) = (self.sent - 1, self.bytes_in_flight - segment.len);
            }
            (self.base, self.bytes) = (self.base + 1, self.bytes - segment.len);
            freed = Freed { bytes: freed.bytes + segment.len, sent_us: segment.sent_us.filter(|_| !segment.is_resent) };
        }
        if gap == Some(self.pass) {
            self.rewind();
        }
        freed
    }

    pub fn rewind(&mut self) {
        (self.sent, self.bytes_in_flight, self.pass) = (0, 0, self.pass.wrapping_add(1));
    }

    /// Gives up on all that it holds.
    pub fn reset(&mut self) {
        *self =
            Self { pass: self.pass.wrapping_add(1), ..Self::new(self.class, self.base + self.segments.len() as u64) };
    }

    pub fn invariant(&self) -> Invariant {
        let bytes_in = |count| self.segments.iter().take(count).map(|segment| segment.len).sum::<usize>();
        holds!(self.sent <= self.segments.len());
        holds!(self.bytes == bytes_in(self.segments.len()));
        holds!(self.bytes_in_flight == bytes_in(self.sent));
        Ok(())
    }
}

fn split_off(parts: &mut VecDeque<Bytes>, mut len: usize) -> Vec<Bytes> {
    let mut front = vec![];
    while let Some(part) = parts.pop_front_if(|part| part.len() <= len) {
        len -= part.len();
        front.push(part);
    }
    front.extend(parts.front_mut().map(|part| part.split_to(len)));
    front
}

#[derive(Default)]
pub struct Receiver {
    next: u64,
    /// The pass of a segment that came out of turn, until the sender is told.
    gap: Option<u8>,
    /// The start of a message.
    partial: Vec<u8>,
}

impl Receiver {
    /// Gives a message once it is whole.
    pub fn on_segment(&mut self, place: SegmentPlace, bytes: Bytes) -> Option<Bytes> {
        if self.is_reset_by(place) {
            *self = Self { next: place.base, ..Self::default() };
        }
        let (number, total) = (place.base.saturating_add(place.after_base.into()), place.total as usize);
        if number > self.next {
            self.gap = Some(place.pass);
        }
        if number != self.next || total == 0 {
            return None;
        }
        (self.next, self.gap) = (number.saturating_add(1), None);
        // Its start went to an earlier run of this node.
        if place.offset as usize != self.partial.len() {
            self.partial = vec![];
            return None;
        }
        if bytes.len() == total {
            return Some(bytes);
        }
        self.partial.try_reserve_exact(total.min(MESSAGE_BYTES_MAX).saturating_sub(self.partial.len())).ok()?;
        self.partial.extend_from_slice(&bytes);
        (self.partial.len() >= total).then(|| std::mem::take(&mut self.partial).into())
    }

    /// Whether the sender has given up on segments that never came.
    pub fn is_reset_by(&self, place: SegmentPlace) -> bool {
        place.base > self.next
    }

    pub fn has_gap(&self) -> bool {
        self.gap.is_some()
    }

    pub fn ack(&mut self) -> (u64, Option<u8>) {
        (self.next, self.gap.take())
    }

    pub fn bytes(&self) -> usize {
        self.partial.len()
    }
}
