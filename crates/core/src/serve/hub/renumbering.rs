//! Brings selections to another graph. A search through all names for each of a crowd's globs would take seconds.

use crate::program::Program;
use crate::protocol::Selection;
use std::sync::Arc;
use wavefront_graph::{SignalId, pattern_matches};

/// Finding the names that are new costs about as much as this many searches.
const SEARCHES_MAX: usize = 8;

/// Remembers the last pair of graphs.
#[derive(Default)]
pub struct Renumbering {
    graph_ids: (u64, u64),
    searches: usize,
    /// The signals of the second graph whose names the first lacks.
    added: Option<Vec<SignalId>>,
}

impl Renumbering {
    /// The same as [`Selection::on`], for a selection that has all signals of its patterns.
    pub fn on(&mut self, selection: &Selection, program: &Arc<Program>) -> Selection {
        let graph_ids = (selection.program.graph_id(), program.graph_id());
        if graph_ids.0 == graph_ids.1 || selection.globs().next().is_none() {
            return selection.on(program);
        }
        if self.graph_ids != graph_ids {
            *self = Self { graph_ids, ..Self::default() };
        }
        self.searches += 1;
        if self.searches <= SEARCHES_MAX {
            return selection.on(program);
        }
        let (old, new) = (selection.program.graph(), program.graph());
        let added =
            self.added.get_or_insert_with(|| new.ids().filter(|&id| old.find(new.name(id)).is_none()).collect());
        let is_wanted = |id: &SignalId| selection.patterns.iter().any(|it| pattern_matches(it, new.name(*id)));
        let kept = selection.signals.iter().filter_map(|&id| new.find(old.name(id)));
        let mut signals: Vec<_> = kept.chain(added.iter().copied().filter(is_wanted)).collect();
        signals.sort();
        Selection { program: program.clone(), signals: signals.into(), ..selection.clone() }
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
            let ([old, new], mut renumbering) = (names.map(program), Renumbering::default());
            for patterns in lists {
                let selection = Selection::lenient(old.clone(), patterns.into());
                prop_assert_eq!(renumbering.on(&selection, &new).signals, selection.on(&new).signals);
            }
        }
    }
}
