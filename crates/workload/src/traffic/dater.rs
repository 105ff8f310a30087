//! Turns drawn updates into readings, as unruly as those of real meters.

use rand::Rng;
use rand::seq::IndexedRandom;
use wavefront_graph::limits::DUE_LEAD_MS;
use wavefront_graph::{Graph, Merge, Update, Value};

const MINUTE_MS: u64 = 60_000;
/// Half of all resends and revisions are of the latest so many readings.
const RECENT: usize = 20;

#[derive(Default)]
pub struct Dater {
    sent: Vec<Update>,
    intervals: f64,
}

impl Dater {
    /// This share of its readings are intervals. If there are any, some corrections are withdrawals.
    pub fn new(intervals: f64) -> Self {
        Self { sent: Vec::new(), intervals }
    }

    /// Makes this `share` of updates readings that are on time, late, early, repeated or revised. A source whose name
    /// has `/dial/` in it gets the values of a meter that counts up, and sometimes fails.
    pub fn date(&mut self, graph: &Graph, update: &mut Update, share: f64, now_ms: u64, random: &mut impl Rng) {
        if random.random_bool(share) {
            let recent = &self.sent[self.sent.len().saturating_sub(RECENT)..];
            let earlier = if random.random() { recent } else { &self.sent }.choose(random);
            let is_alike = |earlier: &&Update| graph.value_type(earlier.source) == graph.value_type(update.source);
            match (random.random_range(0..10), earlier.filter(is_alike)) {
                (0 | 1, Some(earlier)) => return update.clone_from(earlier),
                (2 | 3, Some(earlier)) => *update = Update { value: update.value.clone(), ..earlier.clone() },
                _ => update.at_ms = Some(reading_time(now_ms, random)),
            }
            update.revision = random.random_range(0..6_u64).saturating_sub(3);
        }
        if let (Some(Value::Int(value)), true) = (&mut update.value, graph.name(update.source).contains("/dial/")) {
            *value = dial(update.at_ms.unwrap_or(now_ms), random);
        }
        self.sent.extend(update.at_ms.map(|_| update.clone()));
        if let Some(at_ms) = update.at_ms.filter(|_| self.intervals > 0.0) {
            let length_ms =
                [1, 100, 100, 700, 4_000, MINUTE_MS, 15 * MINUTE_MS].choose(random).expect("there are some");
            update.until_ms = random.random_bool(self.intervals).then_some(at_ms + length_ms);
            update.value.take_if(|_| graph.merge(update.source) != Merge::Sum && random.random_ratio(1, 12));
        }
    }
}

fn reading_time(now_ms: u64, random: &mut impl Rng) -> u64 {
    match random.random_range(0..20) {
        0..6 => now_ms - random.random_range(0..100),
        // Round times, so that those of different keys and sources tie.
        6..11 => (now_ms - random.random_range(0..5_000)) / 100 * 100,
        11..14 => (now_ms - random.random_range(0..120 * MINUTE_MS)) / MINUTE_MS * MINUTE_MS,
        14 => now_ms - random.random_range(0..3_000 * MINUTE_MS),
        15 | 16 => now_ms + random.random_range(0..3_000),
        17 | 18 => now_ms + DUE_LEAD_MS - 2_000 + random.random_range(0..15_000),
        _ => now_ms + random.random_range(0..3_000 * MINUTE_MS),
    }
}

/// It shows 0 again every 100,000, which is a rollover to some registers and a new meter to others.
fn dial(at_ms: u64, random: &mut impl Rng) -> i64 {
    let shows = ((at_ms / 50 + 99_800) % 100_000) as i64;
    match random.random_range(0..40) {
        0 => 0,
        1 => u32::MAX.into(),
        2 => shows - random.random_range(0..500),
        3 => random.random_range(0..100_000),
        _ => shows + random.random_range(0..3),
    }
}
