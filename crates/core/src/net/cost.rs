//! What packets cost: on this machine, as its driver measures it, and on the smallest that a node is meant for.

use crate::types::Micros;
use crate::types::window::Window;

/// The mean is of about this many packets.
const PACKETS: u64 = 4096;
/// A write that took longer was interrupted by something else.
const PACKET_US_MAX: Micros = 200;

#[derive(Default)]
pub struct PacketCost {
    packets: u64,
    took_us: Micros,
}

impl PacketCost {
    pub fn note(&mut self, packets: usize, took_us: Micros) {
        self.packets += packets as u64;
        self.took_us += took_us.min(packets as u64 * PACKET_US_MAX);
        if self.packets > PACKETS {
            (self.packets, self.took_us) = (self.packets / 2, self.took_us / 2);
        }
    }

    pub fn of(&self, packets: usize) -> Micros {
        self.took_us * packets as u64 / self.packets.max(1)
    }
}

/// On a small virtual machine a packet costs as much as this many bytes, of which a core carries 50 MB a second.
const PACKET_AS_BYTES: usize = 1_500;
/// A tenth of that core, in the span that is looked back on.
const HEAVY_BYTES: usize = 2_500_000;
const LOAD_SPAN_US: Micros = 500_000;

#[derive(Default)]
pub struct LinkLoad(Window);

impl LinkLoad {
    pub fn count(&mut self, now_us: Micros, bytes: usize) {
        self.0.count(now_us, PACKET_AS_BYTES + bytes, LOAD_SPAN_US);
    }

    pub fn is_heavy(&self, now_us: Micros) -> bool {
        self.0.bytes(now_us) > HEAVY_BYTES
    }
}
