//! A level that an edit makes a running total gives its amounts from the edit's date on. A reader that has added up its
//! values since would count them twice.

use super::Kept;
use super::needs::date;
use crate::types::error::excerpt;
use crate::{Feed, Graph, GraphError, RuleSet, SignalId, Sort};

impl Graph {
    /// Each such level of the `old` graph, after a reader there that has had it since the date.
    pub(super) fn redated_levels(&self, old: &Graph) -> Vec<[SignalId; 2]> {
        let Some(from_ms) = self.edited_from_ms().filter(|_| self.rule_set() >= RuleSet::Five) else {
            return Vec::new();
        };
        let totals = self.dates.annals.amendments.keys().filter(|&&id| self.is_total(id));
        let levels = totals.filter_map(|&id| Some((id, self.predecessor(id, old).filter(|&was| !old.is_total(was))?)));
        let pairs = levels.flat_map(|(id, was)| old.readers(was).iter().map(move |&reader| (reader, id, was)));
        let counts_twice = |&(reader, id, was): &(_, _, _)| {
            let heir = self.find(old.name(reader)).filter(|&it| self.inherits(it, old, reader));
            matches!(old.setup(reader).kind.traits.sort, Sort::Adding | Sort::Following)
                && heir.is_some_and(|it| self.feed(it, id) == Feed::Amounts)
                && old.dated().wires(reader).iter().any(|it| it.input == was && from_ms < it.undated.end)
        };
        pairs.filter(counts_twice).map(|(reader, _, was)| [reader, was]).collect()
    }

    /// A reader whose levels have all been moved knows itself whether it has taken any values.
    pub(super) fn check_redated_levels(
        &self,
        old: &Graph,
        time_ms: u64,
        kept: &impl Fn(SignalId) -> Kept,
    ) -> Result<(), GraphError> {
        let Some(from_ms) = self.edited_from_ms().filter(|&it| it < time_ms) else { return Ok(()) };
        let is_moved = |reader, level| old.inputs(reader).contains(&level) && kept(reader).has_only_moved_levels();
        let mut all = self.redated_levels(old).into_iter();
        let Some([reader, level]) = all.find(|&[reader, level]| kept(level).has_updates && !is_moved(reader, level))
        else {
            return Ok(());
        };
        let problem = format!(
            "the edit cannot hold from {}, as it has added up the level {:?}, whose past is not kept: \
             make it without a date, or add this reactor anew under another name",
            date(from_ms),
            excerpt(old.name(level))
        );
        Err(GraphError::about("reactor", old.name(reader), problem))
    }
}

/// Version 4 has fixed its fields, and only sources and kinds that count updates need this one otherwise.
impl Kept {
    pub(crate) fn with_only_moved_levels(self) -> Self {
        Self { undated_until_ms: u64::MAX, ..self }
    }

    fn has_only_moved_levels(&self) -> bool {
        self.undated_until_ms == u64::MAX
    }
}
