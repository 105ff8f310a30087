//! Brings selections to another graph. A search through all names for each of a crowd's globs would take seconds.

use crate::program::Program;
use crate::protocol::Selection;
use std::sync::Arc;
use wavefront_graph::{PatternSet, SignalId};

/// Finding the names that are new costs about as much as this many searches.
const SEARCHES_MAX: usize = 8;

/// Remembers the last pair of graphs.
#[derive(Default)]
pub struct RenumberingCache {
    graph_ids: (u64, u64),
    searches: usize,
    /// The signals of the second graph whose names the first lacks.
    added: Option<Arc<[SignalId]>>,
}

impl RenumberingCache {
    /// The same as [`Selection::on`], for a selection that has all signals of its patterns.
    pub fn on(&mut self, selection: &Selection, program: &Arc<Program>) -> Selection {
        self.prepare(selection, program)()
    }

    /// Does the part of [`Self::on`] that selections share, and gives the rest.
    pub fn prepare<'a>(
        &mut self,
        selection: &'a Selection,
        program: &'a Arc<Program>,
    ) -> impl FnOnce() -> Selection + use<'a> {
        let added = self.added(selection, program);
        move || {
            let Some(added) = added else { return selection.on(program) };
            let (old, new, patterns) =
                (selection.program.graph(), program.graph(), PatternSet::new(&selection.patterns));
            let kept = selection.signals.iter().filter_map(|&id| new.find(old.name(id)));
            let wanted = added.iter().copied().filter(|&id| patterns.matches(new.name(id)));
            let mut signals: Vec<_> = kept.chain(wanted).collect();
            signals.sort();
            Selection { program: program.clone(), signals: signals.into(), ..selection.clone() }
        }
    }

    /// `None` while searching costs less. At worst, each glob costs a search.
    fn added(&mut self, selection: &Selection, program: &Program) -> Option<Arc<[SignalId]>> {
        let (graph_ids, globs) = ((selection.program.graph_id(), program.graph_id()), selection.globs().count());
        if graph_ids.0 == graph_ids.1 || globs == 0 {
            return None;
        }
        if self.graph_ids != graph_ids {
            *self = Self { graph_ids, ..Self::default() };
        }
        self.searches += globs;
        let (old, new) = (selection.program.graph(), program.graph());
        let find = || new.ids().filter(|&id| old.find(new.name(id)).is_none()).collect();
        (self.searches > SEARCHES_MAX).then(|| self.added.get_or_insert_with(find).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::Genesis;
    use proptest::prelude::*;
    use std::collections::BTreeSet;
    use wavefront_graph::{Graph, GraphSpec, Kinds};

    fn program(names: BTreeSet<String>) -> Arc<Program> {
        let sources = Vec::from_iter(names.iter().map(|name| format!(r#"{{"name": "{name}"}}"#))).join(",");
        let spec = GraphSpec::from_json(&format!(r#"{{"sources": [{sources}]}}"#)).unwrap();
        Genesis::new(Graph::new(&spec, &Kinds::standard()).unwrap(), 1).unwrap().program().clone()
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn it_finds_what_a_search_finds(
            names in prop::array::uniform2(prop::collection::btree_set("[ab]{1,4}", 1..20)),
            lists in prop::collection::vec(prop::collection::vec("[ab*]{1,3}", 1..3), 30),
        ) {
            let ([old, new], mut renumbering) = (names.map(program), RenumberingCache::default());
            for patterns in lists {
                let selection = Selection::lenient(old.clone(), patterns.into());
                prop_assert_eq!(renumbering.on(&selection, &new).signals, selection.on(&new).signals);
            }
        }
    }
}
