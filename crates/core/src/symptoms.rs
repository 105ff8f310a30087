//! What a node can tell by itself about its links and its share of a processor.

use crate::Micros;
use serde::{Deserialize, Serialize};

/// One long stall does not make a node sluggish, and one outage does not make its link lossy.
const LATENESS_US_MAX: Micros = 80_000;
const MISSED_MAX: u64 = 2;
pub const SLUGGISH_US: Micros = 25_000;
const CRAWLING_RATIO: Micros = 25;
/// Two missed beats are more than this, and one is less.
const DOUBTFUL_PERMILLE: u32 = 100;
const LOSSY_PERMILLE: u32 = 150;

/// A running mean of how many of a numbered series went missing.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Losses {
    permille: u32,
    #[serde(skip)]
    serial: u64,
}

impl Losses {
    pub fn after(serial: u64) -> Self {
        Self { permille: 0, serial }
    }

    /// Returns whether it is the latest.
    pub fn on_serial(&mut self, serial: u64) -> bool {
        if serial <= self.serial {
            return false;
        }
        for _ in 0..(serial - self.serial - 1).min(MISSED_MAX) {
            self.permille += (1000 - self.permille) / 14;
        }
        (self.permille, self.serial) = (self.permille * 13 / 14, serial);
        true
    }

    pub fn is_lossy(&self) -> bool {
        self.permille > LOSSY_PERMILLE
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Symptoms {
    /// A running mean.
    lateness_us: Micros,
    beats: Losses,
    /// Unlike missed beats, this cannot be the leader's fault.
    pub has_lossy_links: bool,
}

impl Symptoms {
    pub fn on_tick(&mut self, overslept_us: Micros) {
        self.lateness_us = (3 * self.lateness_us + overslept_us.min(LATENESS_US_MAX)) / 4;
    }

    pub fn on_beat(&mut self, serial: u64) {
        // Those before the first were not sent to this node.
        if self.beats.serial == 0 {
            self.beats = Losses::after(serial);
        }
        self.beats.on_serial(serial);
    }

    pub fn on_new_leader(&mut self) {
        self.beats = Losses::default();
    }

    pub fn is_lossy(&self) -> bool {
        self.beats.is_lossy() || self.has_lossy_links
    }

    pub fn misses_beats(&self) -> bool {
        self.beats.permille > DOUBTFUL_PERMILLE
    }

    pub fn is_sluggish(&self) -> bool {
        self.lateness_us > SLUGGISH_US
    }

    pub fn crawls_beside(&self, other: &Self) -> bool {
        self.lateness_us > SLUGGISH_US.max(CRAWLING_RATIO * other.lateness_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(serials: &[u64]) -> Symptoms {
        let mut symptoms = Symptoms::default();
        serials.iter().for_each(|&serial| symptoms.on_beat(serial));
        symptoms
    }

    #[test]
    fn one_outage_is_no_lossy_link_but_two_are() {
        assert!(!after(&[1, 2, 500, 501]).is_lossy());
        assert!(after(&[1, 4, 7]).is_lossy());
    }

    #[test]
    fn one_stall_is_not_sluggish_but_two_are() {
        let mut symptoms = Symptoms::default();
        symptoms.on_tick(5_000_000);
        assert!(!symptoms.is_sluggish());
        symptoms.on_tick(100_000);
        assert!(symptoms.is_sluggish());
    }
}
