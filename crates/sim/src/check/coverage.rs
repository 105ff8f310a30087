//! Measures how much of a run the promise of 2 s was enforced for, since a check that is mostly waived proves little.

use crate::report::Enforcement;
use crate::time::{Micros, SECOND};

/// The promised longest time from an acknowledgement to its effect at a sink.
pub(crate) const LAG_MAX: Micros = 2 * SECOND;

#[derive(Default)]
pub(crate) struct Coverage {
    /// Over all of the run, and over the part in which some fault was in force.
    pub overall: Enforcement,
    pub under_faults: Enforcement,
    /// The samples that no deadline has covered yet: when each was taken, and whether under a fault.
    open: Vec<(Micros, bool)>,
}

impl Coverage {
    /// Call it for every `interval` in which an intact majority is connected. `owed_since` is since when a sink has been
    /// owed its frames. A duty that ends within [`LAG_MAX`] can fail no check, so it counts for nothing.
    pub fn sample(&mut self, now: Micros, interval: Micros, is_under_fault: bool, owed_since: Option<Micros>) {
        self.overall.majority_us += interval;
        self.under_faults.majority_us += interval * Micros::from(is_under_fault);
        self.open.push((now, is_under_fault));
        let Some(since) = owed_since.filter(|&since| now >= since + LAG_MAX) else { return };
        for (_, was_under_fault) in self.open.drain(..).filter(|&(at, _)| at >= since) {
            self.overall.enforced_us += interval;
            self.under_faults.enforced_us += interval * Micros::from(was_under_fault);
        }
    }
}
