//! What a node can tell by itself about its links, its memory and its share of a processor.

use crate::types::timeout::BEHIND;
use crate::types::{Memory, Micros};
use serde::{Deserialize, Serialize};

const SLUGGISH_US: Micros = 25_000;
const PUNCTUAL_US: Micros = 2_000;
/// On a busy machine, the longest wait for a processor is about this many times the mean.
const STALL_RATIO: Micros = 64;
/// A node crawls if it is this many times slower than another.
pub const CRAWLING_RATIO: Micros = 25;
/// A node talks to few others, and more than half of those may well be lossy ones. Past this, the fault is at its own end.
const FLAKY_PERCENT: u8 = 60;
const FAR_WORSE_PERCENT: u8 = 20;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Symptoms {
    /// A running mean of how late its timers run.
    lateness_us: Micros,
    /// Of its links in use.
    pub poor_links_percent: u8,
    pub memory: Memory,
    /// The most that it may use, or 0 if it cannot tell.
    pub memory_mib: u32,
}

impl Symptoms {
    pub fn on_tick(&mut self, overslept_us: Micros) {
        // One long stall does not make a node sluggish.
        self.lateness_us = (3 * self.lateness_us + overslept_us.min(3 * SLUGGISH_US)) / 4;
    }

    /// Of the timers and of the links, each by itself.
    pub fn median(all: impl Iterator<Item = Self>) -> Self {
        let (mut timers, mut links): (Vec<_>, Vec<_>) = all.map(|it| (it.lateness_us, it.poor_links_percent)).unzip();
        timers.sort_unstable();
        links.sort_unstable();
        let middle = timers.len().saturating_sub(1) / 2;
        let (lateness_us, poor_links_percent) =
            timers.get(middle).copied().zip(links.get(middle).copied()).unwrap_or_default();
        Self { lateness_us, poor_links_percent, ..Self::default() }
    }

    pub fn with_sound_links(self) -> Self {
        Self { poor_links_percent: 0, ..self }
    }

    pub fn with_punctual_timers(self) -> Self {
        Self { lateness_us: 0, ..self }
    }

    pub fn lateness_us(&self) -> Micros {
        self.lateness_us
    }

    pub fn is_sluggish(&self) -> bool {
        self.lateness_us > SLUGGISH_US
    }

    /// How long a node with such timers may stand still although it is sound.
    pub fn longest_stall_us(&self) -> Micros {
        self.lateness_us.saturating_sub(PUNCTUAL_US).saturating_mul(STALL_RATIO).min(BEHIND.base_us)
    }

    pub fn has_flaky_links(&self) -> bool {
        self.poor_links_percent > FLAKY_PERCENT
    }

    pub fn is_any(&self) -> bool {
        self.is_sluggish() || self.has_flaky_links()
    }

    /// On a starved machine all nodes are late, and the one with the most to do is the latest. That is not far worse.
    pub fn are_far_worse_than(&self, other: &Self) -> bool {
        let has_better_links = !other.has_flaky_links()
            || other.poor_links_percent <= self.poor_links_percent.saturating_sub(FAR_WORSE_PERCENT);
        self.lateness_us > SLUGGISH_US.max(CRAWLING_RATIO * other.lateness_us)
            || (self.has_flaky_links() && has_better_links && !other.is_sluggish())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_crawls_is_far_worse_off_than_one_whose_links_it_makes_flaky() {
        let (mut crawling, other) =
            (Symptoms::default(), Symptoms { lateness_us: 100, poor_links_percent: 100, ..Symptoms::default() });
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
