//! Patterns: names in which `*` stands for any run of characters.

use crate::error::excerpt;
use crate::{Graph, GraphError, SignalId};

impl Graph {
    /// The signals that match any pattern, rising. A pattern that matches none is an error.
    pub fn select(&self, patterns: &[&str]) -> Result<Vec<SignalId>, GraphError> {
        let mut patterns = patterns.to_vec();
        patterns.sort_unstable();
        patterns.dedup();
        let mut is_selected = vec![false; self.len()];
        for pattern in patterns {
            let mut matched = 0;
            let mut select = |id: SignalId| (is_selected[id.index()], matched) = (true, matched + 1);
            match Glob::new(pattern) {
                Some(glob) => self.ids().filter(|&id| glob.matches(self.name(id))).for_each(&mut select),
                None => self.find(pattern).into_iter().for_each(&mut select),
            }
            if matched == 0 {
                return Err(GraphError::new(format!(
                    "the pattern {:?} matches no signal of the graph",
                    excerpt(pattern)
                )));
            }
        }
        Ok(self.ids().filter(|id| is_selected[id.index()]).collect())
    }
}

struct Glob<'a> {
    prefix: &'a str,
    middle: Vec<&'a str>,
    suffix: &'a str,
}

impl<'a> Glob<'a> {
    /// `None` for a plain name.
    fn new(pattern: &'a str) -> Option<Self> {
        let mut parts = pattern.split('*');
        let (prefix, suffix) = (parts.next()?, parts.next_back()?);
        Some(Self { prefix, middle: parts.filter(|part| !part.is_empty()).collect(), suffix })
    }

    /// The earliest match of each part leaves the most room for the rest, so there is no backtracking.
    fn matches(&self, name: &str) -> bool {
        let inner = name.strip_prefix(self.prefix).and_then(|rest| rest.strip_suffix(self.suffix));
        inner
            .and_then(|inner| self.middle.iter().try_fold(inner, |rest, part| Some(rest.split_once(part)?.1)))
            .is_some()
    }
}
