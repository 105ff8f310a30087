//! The last so many milliseconds, as `window` and `peak` saw them.

use crate::standard::recency::Recency;
use crate::{RuleSet, Wave};

/// By rule set two, readings too age by wave time.
pub(super) fn last<P>(ms: u64, wave: &Wave<P>) -> Recency {
    let mut recency = Recency::new(ms, wave);
    if wave.rule_set() == RuleSet::Two {
        recency.date_ms = wave.time_ms();
    }
    recency
}
