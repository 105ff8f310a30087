//! The time-outs that all layers share, from the shortest to the longest.
//!
//! In a large cluster everything queues for longer, and a false alarm sets all of its nodes to work. So a [`Timeout`]
//! allows some multiple of a *slack*, which is 0 up to `patient_from_nodes`.
//!
//! While most nodes are late, the cause is *load*, and whatever is sent again or begun anew only adds to it. So each
//! time-out that sets off such work also allows for the load. Those that refuse work, or keep a promise, do not.

use super::Micros;

/// One burst of sending, syncing or computing takes about this long, so that nothing waits longer behind it.
pub const BURST_US: Micros = 25_000;
/// An acknowledgement or a report waits this long for a packet to ride with.
pub const ACK_DELAY_US: Micros = 40_000;
/// How often time-outs are looked at, and a busy leader is heard. Only waves and elections need a finer clock.
pub const TICK_US: Micros = 50_000;
/// In a large cluster, bulk work is handed on this often, since each time costs very many packets.
pub const BULK_GAP_US: Micros = 100_000;
/// A node that is well has answered by then, besides its round trip. Whoever has a choice then asks another.
pub const ANSWER: Timeout = Timeout::one_way(200_000).plus_load();
/// A request that has no answer is sent again.
pub const RETRY: Timeout = Timeout::round_trip(250_000).plus_load();
/// Slowness matters once it puts a runner, or saving, this far behind.
pub const LAG: Timeout = Timeout::one_way(300_000);
/// A stream of waves or of syncs has stopped: even an idle cluster makes two waves in this time.
pub const OVERDUE: Timeout = Timeout::one_way(450_000);
/// Half of [`PROMISE`]. What is this far behind is no longer waited for, nor given more to do.
pub const BEHIND: Timeout = Timeout::one_way(1_000_000);
/// How often loads and free space are looked at.
pub const REVIEW_US: Micros = 1_000_000;
/// Outputs are promised within this time, so by then a failure has been dealt with.
pub const PROMISE: Timeout = Timeout::round_trip(2_000_000);
/// A node has missed a roster or a view if it answers what was sent this much later. Only relays let one pass the other.
pub const OVERTAKING: Timeout = Timeout::round_trip(60_000).plus_load();
/// A request fails, and what was kept for it is let go.
pub const GIVE_UP_US: Micros = 3_000_000;
/// How long a fault counts against a node or a path, and a measurement holds.
pub const MEMORY_US: Micros = 5_000_000;
/// A fault that has gone on for this long is not expected to pass.
pub const LASTING_US: Micros = 10_000_000;
/// For what an operator has asked, and for work on a whole graph.
pub const OPERATION_US: Micros = 60_000_000;

/// The pace of one transfer among several on a link of a few Mbit/s. Work that is no slower is not begun anew.
pub const US_PER_BYTE_MAX: Micros = 8;

const SLACK_US_PER_NODE: Micros = 400;
/// Anything longer is taken for a queue, and not for distance.
pub const ROUND_TRIP_US_MAX: Micros = 400_000;

/// The most that is allowed for load.
const LOAD_US_MAX: Micros = PROMISE.base_us;
/// The allowance halves in about two seconds, or the work that it has held back would bring the load back.
const LOAD_EBB_PART: Micros = 64;

#[derive(Clone, Copy, Default)]
pub struct Slack {
    size_us: Micros,
    load_us: Micros,
}

#[derive(Clone, Copy)]
pub struct Timeout {
    /// What it is in a small cluster.
    pub base_us: Micros,
    slack_percent: Micros,
    allows_for_load: bool,
}

impl Slack {
    pub fn resize(&mut self, nodes: usize, patient_from_nodes: usize) {
        self.size_us = nodes.saturating_sub(patient_from_nodes) as Micros * SLACK_US_PER_NODE;
    }

    /// Allows at least this much for load.
    pub fn bear(&mut self, load_us: Micros) {
        self.load_us = self.load_us.max(load_us.min(LOAD_US_MAX));
    }

    pub fn tick(&mut self) {
        self.load_us -= self.load_us.div_ceil(LOAD_EBB_PART);
    }

    pub fn load_us(self) -> Micros {
        self.load_us
    }

    /// The part of that which no single stall can have left behind.
    pub fn lasting_load_us(self) -> Micros {
        self.load_us.saturating_sub(ANSWER.base_us)
    }

    pub fn is_loaded(self) -> bool {
        self.lasting_load_us() > 0
    }

    pub fn is_large_cluster(self) -> bool {
        self.size_us > 0
    }

    pub fn allow(self, timeout: Timeout) -> Micros {
        let load_us = if timeout.allows_for_load { self.load_us } else { 0 };
        timeout.base_us + self.size_us * timeout.slack_percent / 100 + load_us
    }
}

impl Timeout {
    pub const fn with_slack_percent(base_us: Micros, slack_percent: Micros) -> Self {
        Self { base_us, slack_percent, allows_for_load: false }
    }

    /// For what must be noticed soon even in a large cluster.
    pub const fn urgent(base_us: Micros) -> Self {
        Self::with_slack_percent(base_us, 50)
    }

    pub const fn one_way(base_us: Micros) -> Self {
        Self::with_slack_percent(base_us, 100)
    }

    pub const fn round_trip(base_us: Micros) -> Self {
        Self::with_slack_percent(base_us, 200)
    }

    pub const fn plus(self, us: Micros) -> Self {
        Self { base_us: self.base_us + us, ..self }
    }

    pub const fn plus_load(self) -> Self {
        Self { allows_for_load: true, ..self }
    }

    /// Backs off. The slack stays as it is.
    pub const fn doubled(self, times: usize) -> Self {
        Self { base_us: self.base_us << times, ..self }
    }
}

/// When to try again. The wait doubles twice, since the last try may only be slow.
#[derive(Clone, Copy, Default)]
pub struct Retry {
    tried_us: Micros,
    pub repeats: u32,
}

impl Retry {
    pub fn after(tried_us: Micros) -> Self {
        Self { tried_us, repeats: 0 }
    }

    /// Whether it is time, in which case the try is counted.
    pub fn try_again(&mut self, now_us: Micros, patience_us: Micros) -> bool {
        let is_due = now_us > self.tried_us + (patience_us << self.repeats.min(2));
        if is_due {
            *self = Self { tried_us: now_us, repeats: self.repeats.saturating_add(1) };
        }
        is_due
    }
}
