//! Finds the signals that patterns match.

use super::pattern::Glob;
use crate::error::excerpt;
use crate::{Graph, GraphError, SignalId};

impl Graph {
    /// The signals that match any pattern, rising. A pattern that matches none is an error.
    pub fn select(&self, patterns: &[&str]) -> Result<Vec<SignalId>, GraphError> {
        let mut patterns = patterns.to_vec();
        patterns.sort_unstable();
        patterns.dedup();
        let (mut selected, mut globs) = (Vec::new(), Vec::new());
        for pattern in patterns {
            match Glob::new(pattern) {
                Some(glob) => globs.push((pattern, glob, false)),
                None => selected.push(self.find(pattern).ok_or_else(|| no_match(pattern))?),
            }
        }
        if !globs.is_empty() {
            self.each_name(|id, name| {
                for (_, _, has_matched) in globs.iter_mut().filter(|(_, glob, _)| glob.matches(name)) {
                    *has_matched = true;
                    selected.extend((selected.last() != Some(&id)).then_some(id));
                }
            });
        }
        if let Some((pattern, ..)) = globs.iter().find(|(_, _, has_matched)| !has_matched) {
            return Err(no_match(pattern));
        }
        selected.sort();
        selected.dedup();
        Ok(selected)
    }
}

fn no_match(pattern: &str) -> GraphError {
    GraphError::new(format!("the pattern {:?} matches no signal of the graph", excerpt(pattern)))
}
