//! Tells a source from the earlier ones of its name, whose updates it does not have.

use crate::{ChangePlan, Graph, RuleSet, SignalId};
use std::collections::BTreeSet;

/// Runs of sources, each as the number of the first after it, and the edit that began them.
pub(super) type Births = Vec<(u32, u64)>;

impl Graph {
    /// The [edit](Self::edits) that added or replaced it. 0 if there was none since version 5 began.
    #[doc(hidden)]
    pub fn born_in(&self, source: SignalId) -> u64 {
        self.births.get(self.births.partition_point(|&(end, _)| end <= source.0)).map_or(0, |&(_, edit)| edit)
    }

    pub(super) fn with_births_after(self, old: &Graph, namesakes: &[Option<SignalId>], plan: &ChangePlan) -> Self {
        let (replaced, mut births) =
            (BTreeSet::from_iter(plan.replaced.iter().flat_map(|it| self.find(it))), Births::new());
        let sources = &namesakes[..if self.rule_set() >= RuleSet::Five { self.source_count() } else { 0 }];
        for (was, end) in sources.iter().zip(1..) {
            let was = was.filter(|_| !replaced.contains(&SignalId(end - 1)));
            let born_in = was.map_or(self.edits(), |was| old.born_in(was));
            births.pop_if(|&mut (_, edit)| edit == born_in);
            births.push((end, born_in));
        }
        births.pop_if(|&mut (_, edit)| edit == 0);
        Self { births, ..self }
    }
}
