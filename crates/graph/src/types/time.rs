//! What a wave knows of the time.

use serde::{Deserialize, Serialize};

/// Wake-ups from this number up go by the clocks. No wave time comes near it.
pub(crate) const BY_CLOCKS: u64 = 3 << 62;
/// The wake-up for the first wave after an outage.
pub(crate) const AFTER_OUTAGE: u64 = u64::MAX - 1;
/// A working cluster makes a wave every 250 ms, so a longer gap than this is an outage.
pub(crate) const GAP_MS_MAX: u64 = 1000;

/// Wave time measures how long things take, and never falls. The clocks tell the date, and may have been set back.
/// While most clocks have been right, the two are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaveTime {
    pub time_ms: u64,
    /// `None` in a wave that was logged in format 1.
    pub clocks: Option<Clocks>,
    /// The time since the wave before, if that is over a second, and else 0. Formats 1 and 2 did not log it.
    pub outage_ms: u64,
}

/// The median of the nodes' clocks, as a wave logs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredClocks", into = "StoredClocks")]
pub struct Clocks {
    /// Wave time less the median.
    pub behind_ms: i64,
    /// The median is earlier than in the wave before.
    pub fell: bool,
    /// How far the right time may be ahead of the median, as while the leader doubts a jump. From version 6 on.
    pub doubt_ms: u64,
    /// The reactors with `per` that step in time, and that this wave does not wake. From version 7 on.
    pub asleep: WakeSet,
}

/// Some reactors, by their names. It is a Bloom filter, so one of thousands may be taken for a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WakeSet(u64);

impl WakeSet {
    pub fn of(reactor: &str) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_64(reactor.as_bytes()).to_le_bytes();
        hash[..4].iter().map(|byte| Self(1 << (byte % 64))).collect()
    }

    pub fn has(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<Self> for WakeSet {
    fn from_iter<T: IntoIterator<Item = Self>>(sets: T) -> Self {
        Self(sets.into_iter().fold(0, |all, set| all | set.0))
    }
}

#[derive(Serialize, Deserialize)]
struct StoredClocks {
    behind_ms: i64,
    course: Course,
}

/// The first two have the bytes of the `bool` that version 5 has here.
#[derive(Serialize, Deserialize)]
enum Course {
    Steady,
    Fell,
    InDoubt { fell: bool, doubt_ms: u64 },
    WithSleepers { fell: bool, doubt_ms: u64, asleep: u64 },
}

impl From<Clocks> for StoredClocks {
    fn from(Clocks { behind_ms, fell, doubt_ms, asleep: WakeSet(asleep) }: Clocks) -> Self {
        let course = match (fell, doubt_ms) {
            _ if asleep != 0 => Course::WithSleepers { fell, doubt_ms, asleep },
            (false, 0) => Course::Steady,
            (true, 0) => Course::Fell,
            _ => Course::InDoubt { fell, doubt_ms },
        };
        Self { behind_ms, course }
    }
}

impl From<StoredClocks> for Clocks {
    fn from(StoredClocks { behind_ms, course }: StoredClocks) -> Self {
        let (fell, doubt_ms, asleep) = match course {
            Course::Steady => (false, 0, 0),
            Course::Fell => (true, 0, 0),
            Course::InDoubt { fell, doubt_ms } => (fell, doubt_ms, 0),
            Course::WithSleepers { fell, doubt_ms, asleep } => (fell, doubt_ms, asleep),
        };
        Self { behind_ms, fell, doubt_ms, asleep: WakeSet(asleep) }
    }
}

impl WaveTime {
    /// The median of the nodes' clocks, or wave time if none was logged.
    pub fn clock_ms(self) -> u64 {
        self.time_ms.saturating_sub_signed(self.clocks.unwrap_or_default().behind_ms)
    }

    /// See [`Clocks::doubt_ms`].
    pub fn doubt_ms(self) -> u64 {
        self.clocks.map_or(0, |clocks| clocks.doubt_ms)
    }

    #[must_use]
    pub fn with_doubt(self, doubt_ms: u64) -> Self {
        Self { clocks: self.clocks.map(|clocks| Clocks { doubt_ms, ..clocks }), ..self }
    }

    /// See [`Clocks::asleep`].
    pub fn asleep(self) -> WakeSet {
        self.clocks.unwrap_or_default().asleep
    }

    #[must_use]
    pub fn with_asleep(self, asleep: WakeSet) -> Self {
        Self { clocks: self.clocks.map(|clocks| Clocks { asleep, ..clocks }), ..self }
    }

    /// The time of the next wave, in which the clocks show `clock_ms`.
    pub fn then(self, time_ms: u64, clock_ms: u64) -> Self {
        let behind_ms = time_ms.wrapping_sub(clock_ms) as i64;
        let gap_ms = time_ms.saturating_sub(self.time_ms);
        let outage_ms = if gap_ms > GAP_MS_MAX && self.time_ms > 0 { gap_ms } else { 0 };
        let clocks = Clocks { behind_ms, fell: clock_ms < self.clock_ms(), ..Clocks::default() };
        Self { time_ms, clocks: Some(clocks), outage_ms }
    }

    /// The wake-ups that are due: those by wave time, those by the clocks, and those that wait for an outage.
    pub(crate) fn due(self) -> [std::ops::RangeInclusive<u64>; 3] {
        let has_fallen = self.clocks.is_some_and(|clocks| clocks.fell);
        let last = if has_fallen { u64::MAX - 1 } else { BY_CLOCKS.saturating_add(self.clock_ms()) };
        [0..=self.time_ms, BY_CLOCKS..=last, AFTER_OUTAGE..=AFTER_OUTAGE - u64::from(self.outage_ms == 0)]
    }

    pub(crate) fn is_due(self, wake: u64) -> bool {
        self.due().iter().any(|due| due.contains(&wake))
    }
}

/// A wave whose time the clocks agree with.
impl From<u64> for WaveTime {
    fn from(time_ms: u64) -> Self {
        Self { time_ms, clocks: Some(Clocks::default()), outage_ms: 0 }
    }
}
