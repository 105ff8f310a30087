//! Names of nodes, clusters and waves, and the units of time.

use serde::{Deserialize, Serialize};

/// The number of a wave, which is also its place in the log. The first is 1.
pub type Wave = u64;

/// Microseconds on a clock that never goes back.
pub type Micros = u64;

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub mono_us: Micros,
    /// Unix time, which may jump.
    pub wall_ms: u64,
}

impl Now {
    /// What to add to this node's steady clock to get that wall clock.
    pub fn clock_offset_ms(self, wall_ms: u64) -> i64 {
        wall_ms as i64 - (self.mono_us / 1000) as i64
    }

    pub fn clock_ms(self, offset_ms: i64) -> u64 {
        (self.mono_us / 1000).saturating_add_signed(offset_ms)
    }
}

/// The hash of a node's peer address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    pub fn of(address: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(address.as_bytes()))
    }

    /// As the status shows it.
    pub fn to_hex(self) -> String {
        format!("{:016x}", self.0)
    }

    pub fn from_hex(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_hex() == text)
    }
}

/// Drawn at the founding, so it tells apart clusters that have the same name, graph and addresses. Never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl std::fmt::Display for ClusterId {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

/// A packet goes before all that wait in later classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// Heartbeats, votes and acknowledgements.
    Control,
    /// Writes, and the waves that are being saved and run.
    Live,
    /// States, programs and history.
    Bulk,
}

impl Class {
    pub const COUNT: usize = 3;
    pub const ALL: [Self; Self::COUNT] = [Self::Control, Self::Live, Self::Bulk];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub wave: Wave,
    pub time_ms: u64,
}
