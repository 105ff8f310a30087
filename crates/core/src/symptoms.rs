//! What a node can tell by itself about its link from the leader and its share of a processor.

use crate::Micros;
use serde::{Deserialize, Serialize};

/// One long stall does not make a node sluggish, and one outage does not make its link lossy.
const LATENESS_US_MAX: Micros = 80_000;
const MISSED_MAX: u64 = 2;
const SLUGGISH_US: Micros = 25_000;
const LOSSY_PERMILLE: u32 = 150;

/// Running means.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Symptoms {
    lateness_us: Micros,
    missed_permille: u32,
    #[serde(skip)]
    serial: u64,
}

impl Symptoms {
    pub fn on_tick(&mut self, overslept_us: Micros) {
        self.lateness_us = (3 * self.lateness_us + overslept_us.min(LATENESS_US_MAX)) / 4;
    }

    pub fn on_beat(&mut self, serial: u64) {
        if serial > self.serial {
            for _ in 0..(serial - self.serial - 1).min(MISSED_MAX) {
                self.missed_permille += (1000 - self.missed_permille) / 14;
            }
            (self.missed_permille, self.serial) = (self.missed_permille * 13 / 14, serial);
        }
    }

    pub fn on_new_leader(&mut self) {
        (self.missed_permille, self.serial) = (0, 0);
    }

    pub fn is_lossy(&self) -> bool {
        self.missed_permille > LOSSY_PERMILLE
    }

    pub fn is_sluggish(&self) -> bool {
        self.lateness_us > SLUGGISH_US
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
