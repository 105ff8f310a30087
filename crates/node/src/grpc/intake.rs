//! Tells when so many clients write through this node that they should spread out.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// Long enough that the burst after a failover does not count as a crowd.
const PERIOD: Duration = Duration::from_millis(250);
/// What a batch and a message cost beyond their updates, in bytes of updates.
const BATCH_COST: usize = 100;
const MESSAGE_COST: usize = 500;
/// Roughly half a core.
const COST_PER_PERIOD_MAX: usize = 3_750_000;

/// The write traffic of all streams together.
#[derive(Default)]
pub struct Intake(Mutex<Option<Period>>);

struct Period {
    started: Instant,
    cost: usize,
}

impl Intake {
    /// Counts one message, and tells whether the node is crowded.
    pub fn count(&self, batches: usize, bytes: usize) -> bool {
        let (now, mut period) = (Instant::now(), self.0.lock());
        period.take_if(|period| now >= period.started + PERIOD);
        let period = period.get_or_insert(Period { started: now, cost: 0 });
        period.cost += MESSAGE_COST + batches * BATCH_COST + bytes;
        period.cost > COST_PER_PERIOD_MAX
    }
}
