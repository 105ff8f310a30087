//! A running sum for each key.

use crate::{ExactSum, Keyed, Number, Reactor, Result, Table, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// `total_by_key`: as `total`, for each key by itself. Inputs that have the same key add up in it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldTotalByKey<N: Number = i64> {
    totals: Table<u64, N::Sum>,
    /// The keys that have grown since the last output, which was before an input became an error.
    unshown: BTreeSet<u64>,
}

impl<N: Number> Reactor for OldTotalByKey<N> {
    type Inputs = Updates<N>;
    type Output = Keyed<N>;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<N>> {
        for change in inputs.changes() {
            self.unshown.insert(change.key);
            self.totals.update(change.key, |total| change.amounts().for_each(|amount| amount.add_to(total)));
        }
        inputs.check()?;
        let mut totals = Keyed::default();
        for key in std::mem::take(&mut self.unshown) {
            totals.set_result(key, self.totals.get(key).unwrap_or_default().get());
        }
        Ok(totals)
    }

    fn cost_ns(_: &(), _: usize) -> u64 {
        2000
    }
}
