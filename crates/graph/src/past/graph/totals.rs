//! What `so_far` and `close` must know of their input beside its values.

use crate::{Data, Graph, SignalId};
use std::collections::BTreeSet;

const RUNNING_TOTALS: [&str; 4] = ["total", "bill", "register", "energy"];

#[derive(Clone, Copy, Default)]
pub(crate) struct Followed {
    /// A signal of the same name and another [shape](Graph::shape) has started afresh.
    pub shape: u64,
    /// It is a float that passes on all its growth, also while it is an error. So its rounded values add nothing.
    pub tells_all: bool,
    /// An [untraced](super::untraced) edit may have put it in place of another input.
    pub is_untraced: bool,
    pub is_source: bool,
}

impl Graph {
    /// The input, if the reactor is one of those two.
    pub(in crate::past) fn followed_by(&self, reactor: SignalId) -> Option<SignalId> {
        self.is_mended(self.kind(reactor), &["so_far", "close"]).then(|| self.inputs(reactor)[0])
    }

    pub(in crate::past) fn followed(&self, input: SignalId) -> Followed {
        Followed {
            shape: self.shape(input),
            tells_all: self.value_type(input) == f64::TYPE && self.tells_all(input),
            is_untraced: self.untraced_until_ms(input).is_some(),
            is_source: self.is_source(input),
        }
    }

    fn tells_all(&self, id: SignalId) -> bool {
        let (mut found, mut unvisited) = (BTreeSet::from([id]), vec![id]);
        while let Some(id) = unvisited.pop() {
            if self.is_mended(self.kind(id), &["sum"]) {
                unvisited.extend(self.inputs(id).iter().filter(|&&input| found.insert(input)));
            } else if !self.is_mended(self.kind(id), &RUNNING_TOTALS) {
                return false;
            }
        }
        true
    }
}
