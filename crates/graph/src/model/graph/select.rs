//! Finds the signals that patterns match.

use super::pattern::PatternSet;
use crate::types::error::excerpt;
use crate::{Graph, GraphError, SignalId};

impl Graph {
    /// The signals that match any pattern, rising. A pattern that matches none is an error.
    pub fn select(&self, patterns: &[&str]) -> Result<Vec<SignalId>, GraphError> {
        match self.search(&PatternSet::new(patterns), |_| true) {
            (signals, None) => Ok(signals),
            (_, Some(pattern)) => {
                Err(GraphError::new(format!("the pattern {:?} matches no signal of the graph", excerpt(pattern))))
            }
        }
    }

    /// The visible signals that match any pattern, rising, and a pattern that matches none of them.
    pub fn search<'a>(
        &self,
        patterns: &PatternSet<'a>,
        is_visible: impl Fn((SignalId, &str)) -> bool,
    ) -> (Vec<SignalId>, Option<&'a str>) {
        let (mut selected, mut unmatched) = (Vec::new(), None);
        for &name in &patterns.names {
            match self.find(name).filter(|&id| is_visible((id, name))) {
                Some(id) => selected.push(id),
                None => unmatched = unmatched.or(Some(name)),
            }
        }
        let (mut has_matched, mut ends) = (vec![false; patterns.forks.len()], vec![]);
        if !patterns.globs.is_empty() {
            self.each_name(|id, name| {
                ends.clear();
                patterns.walk(0, name.as_bytes(), &mut |fork| {
                    ends.extend(patterns.forks[fork].ends_a_glob.then_some(fork))
                });
                if !ends.is_empty() && is_visible((id, name)) {
                    ends.iter().for_each(|&end| has_matched[end] = true);
                    selected.push(id);
                }
            });
        }
        selected.sort();
        selected.dedup();
        (selected, unmatched.or_else(|| Some(patterns.globs.iter().find(|&&(_, end)| !has_matched[end])?.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GraphSpec, Kinds, Merge, SourceSpec, pattern_matches};
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use std::collections::BTreeSet;

    #[test]
    fn a_search_finds_what_trying_every_pattern_on_every_name_finds() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut words = |letters: &[char], most| -> BTreeSet<String> {
            let count = rng.random_range(1..=most);
            let mut word = || (0..rng.random_range(1..6)).map(|_| *letters.choose(&mut rng).unwrap()).collect();
            (0..count).map(|_| word()).collect()
        };
        for _ in 0..500 {
            let source = |name| SourceSpec::new(name, "int", Merge::Last, serde_json::Value::Null);
            let sources = words(&['a', 'b', 'é'], 60).into_iter().map(source).collect();
            let graph = Graph::new(&GraphSpec { sources, ..GraphSpec::default() }, &Kinds::standard()).unwrap();
            let patterns = Vec::from_iter(words(&['a', 'b', 'é', '*', '*'], 6));
            let (set, visible) = (PatternSet::new(&patterns), || graph.ids().filter(|id| id.0 % 4 > 0));
            let is_wanted = |id: &SignalId| patterns.iter().any(|pattern| pattern_matches(pattern, graph.name(*id)));
            let is_unmatched = |pattern: &str| !visible().any(|id| pattern_matches(pattern, graph.name(id)));

            let (found, unmatched) = graph.search(&set, |(id, _)| id.0 % 4 > 0);
            assert_eq!(found, Vec::from_iter(visible().filter(is_wanted)), "{patterns:?}");
            assert_eq!(unmatched.map(is_unmatched), patterns.iter().any(|it| is_unmatched(it)).then_some(true));
            assert!(graph.ids().all(|id| set.matches(graph.name(id)) == is_wanted(&id)), "{patterns:?}");
        }
    }
}
