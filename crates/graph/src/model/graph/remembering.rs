//! How many readings the sources remember by default. A larger graph gives less, but an edit takes nothing from a source that stays.

use crate::types::limits::{prices_remembered, readings_remembered};
use crate::{Graph, SignalId};

/// Runs of sources, each as the number of the first after it, and what they had in a smaller graph.
pub(super) type Remembering = Vec<(u32, u32)>;

impl Graph {
    /// How many readings the source remembers of each key.
    pub fn remember(&self, source: SignalId) -> u32 {
        let as_a_price = self.is_price_source(source).then(|| prices_remembered(self.demands().price_sources));
        self.remember_as_a_meter(source).max(as_a_price.unwrap_or(0))
    }

    #[doc(hidden)]
    pub fn remember_as_a_meter(&self, source: SignalId) -> u32 {
        self.options(source).remember.unwrap_or_else(|| self.default_remember(source))
    }

    fn default_remember(&self, source: SignalId) -> u32 {
        let kept = self.remembering.get(self.remembering.partition_point(|&(end, _)| end <= source.0));
        kept.map_or(0, |&(_, count)| count).max(readings_remembered(self.source_count()))
    }

    pub(super) fn with_remembering_after(self, old: &Graph, namesakes: &[Option<SignalId>]) -> Self {
        let (default, mut remembering) = (readings_remembered(self.source_count()), Remembering::new());
        for (was, end) in namesakes[..self.source_count()].iter().zip(1..) {
            let was = was.filter(|&was| old.is_source(was));
            let kept = was.map(|was| old.default_remember(was)).filter(|&count| count > default).unwrap_or(0);
            remembering.pop_if(|&mut (_, count)| count == kept);
            remembering.push((end, kept));
        }
        remembering.pop_if(|&mut (_, count)| count == 0);
        Self { remembering, ..self }
    }
}
