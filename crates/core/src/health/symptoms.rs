//! What a node can tell by itself about its links, its memory and its share of a processor.

use crate::types::{Memory, Micros};
use serde::{Deserialize, Serialize};

const SLUGGISH_US: Micros = 25_000;
const CRAWLING_RATIO: Micros = 25;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Symptoms {
    /// A running mean of how late its timers run.
    lateness_us: Micros,
    pub has_flaky_links: bool,
    pub memory: Memory,
}

impl Symptoms {
    pub fn on_tick(&mut self, overslept_us: Micros) {
        // One long stall does not make a node sluggish.
        self.lateness_us = (3 * self.lateness_us + overslept_us.min(3 * SLUGGISH_US)) / 4;
    }

    pub fn is_sluggish(&self) -> bool {
        self.lateness_us > SLUGGISH_US
    }

    pub fn is_any(&self) -> bool {
        self.is_sluggish() || self.has_flaky_links
    }

    /// On a starved machine all nodes are late, and the one with the most to do is the latest. That is not far worse.
    pub fn are_far_worse_than(&self, other: &Self) -> bool {
        self.lateness_us > SLUGGISH_US.max(CRAWLING_RATIO * other.lateness_us)
            || (self.has_flaky_links && !other.is_any())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_crawls_is_far_worse_off_than_one_whose_links_it_makes_flaky() {
        let (mut crawling, other) =
            (Symptoms::default(), Symptoms { lateness_us: 100, has_flaky_links: true, ..Symptoms::default() });
        (0..3).for_each(|_| crawling.on_tick(200_000));
        assert!(crawling.are_far_worse_than(&other) && !other.are_far_worse_than(&crawling));
    }

    #[test]
    fn one_stall_is_not_sluggish_but_two_are() {
        let mut symptoms = Symptoms::default();
        symptoms.on_tick(5_000_000);
        assert!(!symptoms.is_any());
        symptoms.on_tick(100_000);
        assert!(symptoms.is_any());
    }
}
