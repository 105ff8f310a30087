//! Patterns: names in which `*` stands for any run of characters.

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
