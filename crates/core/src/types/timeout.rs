//! Time-outs that grow with the cluster. In a large one everything queues for longer, and a false alarm sets all of
//! its nodes to work. So each allows some multiple of a *slack*, which is 0 up to `patient_from_nodes`.

use super::Micros;

const SLACK_US_PER_NODE: Micros = 400;
/// Anything longer is taken for a queue, and not for distance.
pub const ROUND_TRIP_US_MAX: Micros = 400_000;

#[derive(Clone, Copy, Default)]
pub struct Slack(Micros);

#[derive(Clone, Copy)]
pub struct Timeout {
    /// What it is in a small cluster.
    pub base_us: Micros,
    slack_percent: Micros,
}

impl Slack {
    pub fn new(nodes: usize, patient_from_nodes: usize) -> Self {
        Self(nodes.saturating_sub(patient_from_nodes) as Micros * SLACK_US_PER_NODE)
    }

    pub fn is_large_cluster(self) -> bool {
        self.0 > 0
    }

    pub fn allow(self, timeout: Timeout) -> Micros {
        timeout.base_us + self.0 * timeout.slack_percent / 100
    }
}

impl Timeout {
    pub const fn with_slack_percent(base_us: Micros, slack_percent: Micros) -> Self {
        Self { base_us, slack_percent }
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
