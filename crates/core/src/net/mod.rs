//! How bytes get from node to node: sessions, priorities, credit, relays, and ways around a broken link.
//!
//! Nothing here knows what a message says. Safety rests on none of it: the layers above cope with any message that is
//! lost, repeated or late.

mod ceiling;
mod channel;
mod cost;
mod directory;
mod groups;
mod haulage;
mod packet;
mod path;
mod relay;
mod session;
#[cfg(test)]
mod tests;
mod transport;

pub use cost::PacketCost;
pub use groups::{Duty, Groups};
pub use haulage::Cargo;
pub use packet::{Haste, Kind, PacketHead};
pub use relay::Relay;
pub use transport::{Arrival, ForeignPacket, Packet, Transport};

use crate::types::Micros;

/// A node that serves, or is served by, more than this many others in each wave is a *hub*, and uses relays.
pub const LINKS_MAX: usize = 32;

/// A fault may set every node to look for a leader or a route, and a connection costs far more than a packet. So the
/// whole cluster opens about this many at a time for each such purpose.
const DIALS_MAX: usize = 3_600;

/// How many connections each member may open at a time, or how many members may each dial all others.
pub fn dials_each(members: usize) -> usize {
    DIALS_MAX.div_ceil(members.max(1))
}

/// Follows the least of recent samples: at once downwards, and slowly upwards.
pub fn least_of_late(least_us: Option<Micros>, sample_us: Micros) -> Micros {
    least_us.map_or(sample_us, |least_us| sample_us.min(least_us + least_us / 64 + 1))
}
