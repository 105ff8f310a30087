//! A country's meters, each with its own bill: the graph, the readings, and what must come of them.
//!
//! Every reading is a function of the seed, its meter and its time. So any thread can send any share of the meters,
//! in any order, and the [`Reference`] can make them again.

mod draws;
mod graph;
mod load;
mod plans;
mod reference;

pub use graph::{GROUPS, Group, INVOICE, SETTLE_MS};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZoneDatabase;
pub use load::{Field, Load, Step, Write};
pub use reference::{MeterAccount, NationalBooks, Reference};
use serde::{Deserialize, Serialize};

pub const QUARTER_MS: u64 = 900_000;
pub const DAY_MS: u64 = 86_400_000;
const ZONE: &str = "Europe/Oslo";
const DAY_SLOTS: u32 = 96;
/// After the history and the day, so many quarter hours come one reading at a time.
const SINGLE_SLOTS: u32 = 4;
const METERS_PER_FEEDER: u64 = 400;
const SUPPLIERS: usize = 80;
/// Readings are kept this much longer than the history is.
const SPARE_DAYS: u32 = 10;

/// The file `national.json`. Time goes by *slots* of a quarter hour: `days` of history, one more day, and an hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct National {
    pub seed: u64,
    pub meters: u64,
    pub days: u32,
    /// Where the last slot ends.
    pub end_ms: u64,
}

impl National {
    pub const METERS_MAX: u64 = 100_000_000;
    pub const DAYS_MAX: u32 = 3_000;

    pub fn ending_at(now_ms: u64, meters: u64, days: u32, seed: u64) -> Self {
        Self { seed, meters, days, end_ms: now_ms - now_ms % QUARTER_MS }
    }

    /// Fails unless it can be played now.
    pub fn check(&self, now_ms: u64) -> Result<(), String> {
        if !(1..=Self::METERS_MAX).contains(&self.meters) || !(1..=Self::DAYS_MAX).contains(&self.days) {
            return Err(format!(
                "a national load has 1 to {} meters and 1 to {} days",
                Self::METERS_MAX,
                Self::DAYS_MAX
            ));
        }
        if !self.end_ms.is_multiple_of(QUARTER_MS)
            || !(now_ms.saturating_sub(2 * DAY_MS)..=now_ms).contains(&self.end_ms)
        {
            return Err("a national load must end on a quarter hour of the last two days: generate it again".into());
        }
        Ok(())
    }

    pub fn start_ms(&self) -> u64 {
        self.end_ms - u64::from(self.slots()) * QUARTER_MS
    }

    fn slots(&self) -> u32 {
        (self.days + 1) * DAY_SLOTS + SINGLE_SLOTS
    }

    fn time_ms(&self, slot: u32) -> u64 {
        self.start_ms() + u64::from(slot) * QUARTER_MS
    }

    fn feeders(&self) -> usize {
        (self.meters / METERS_PER_FEEDER).max(3) as usize
    }

    /// The key of the meter with this number.
    pub fn key(&self, meter: u64) -> u64 {
        draws::mix(meter.wrapping_add(draws::mix(self.seed)))
    }

    pub fn meter(&self, key: u64) -> Option<u64> {
        Some(draws::unmix(key).wrapping_sub(draws::mix(self.seed))).filter(|&meter| meter < self.meters)
    }

    /// The day of the month on which invoices begin. A short load takes its last, so that a month ends within it.
    fn month_from(&self) -> i8 {
        if self.days < 32 { local(self.end_ms - DAY_MS / 4).day() } else { 1 }
    }
}

fn local(time_ms: u64) -> DateTime {
    let zone = TimeZoneDatabase::bundled().get(ZONE).expect("the zone is bundled");
    zone.to_datetime(Timestamp::from_millisecond(time_ms as i64).expect("a load's times are near the present"))
}
