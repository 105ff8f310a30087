//! The lost amounts of one key that a mapping has given to another group than the one that has them.
//!
//! Both groups are in doubt, until the mapping names that one again.

use crate::engine::keyed::metering::common;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Their times, each with the group that has the amounts. Rising, and none overlaps another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Strays(Vec<(Range<u64>, u64)>);

impl Strays {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes a change of the mapping in these times. Gives their parts, each with the group that has its amounts.
    pub fn remap(&mut self, times: Range<u64>, [old, new]: [u64; 2]) -> Vec<(Range<u64>, u64)> {
        let within = |range: Range<u64>| {
            let parts = self.0.iter().map(move |(own, group)| (common(own.clone(), range.clone()), *group));
            parts.filter(|(part, _)| !part.is_empty())
        };
        let (mut parts, mut from_ms) = (Vec::new(), times.start);
        for (part, group) in within(times.clone()) {
            parts.extend([(std::mem::replace(&mut from_ms, part.end)..part.start, old), (part, group)]);
        }
        parts.push((from_ms..times.end, old));
        parts.retain(|(part, _)| !part.is_empty());
        let astray = parts.iter().filter(|&&(_, group)| group != new).cloned();
        self.0 = within(0..times.start).chain(astray).chain(within(times.end..u64::MAX)).collect();
        parts
    }
}
