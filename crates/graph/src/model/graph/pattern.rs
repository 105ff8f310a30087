//! Patterns: names in which `*` stands for any run of characters.

use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

pub fn pattern_matches(pattern: &str, name: &str) -> bool {
    Glob::new(pattern).map_or(pattern == name, |glob| glob.matches(name))
}

struct Glob<'a> {
    prefix: &'a str,
    middle: Vec<&'a str>,
    suffix: &'a str,
}

impl<'a> Glob<'a> {
    /// `None` for a plain name.
    pub fn new(pattern: &'a str) -> Option<Self> {
        let mut parts = pattern.split('*');
        let (prefix, suffix) = (parts.next()?, parts.next_back()?);
        Some(Self { prefix, middle: parts.filter(|part| !part.is_empty()).collect(), suffix })
    }

    /// The earliest match of each part leaves the most room for the rest, so there is no backtracking.
    pub fn matches(&self, name: &str) -> bool {
        let inner = name.strip_prefix(self.prefix).and_then(|rest| rest.strip_suffix(self.suffix));
        inner
            .and_then(|inner| self.middle.iter().try_fold(inner, |rest, part| Some(rest.split_once(part)?.1)))
            .is_some()
    }

    /// In the order in which they are matched.
    fn pieces(&self) -> impl Iterator<Item = (PatternPlace, &'a [u8])> {
        let ends = [(PatternPlace::Start, self.prefix), (PatternPlace::End, self.suffix)];
        let all = ends.into_iter().chain(self.middle.iter().map(|&part| (PatternPlace::Anywhere, part)));
        all.filter(|(_, text)| !text.is_empty()).map(|(place, text)| (place, text.as_bytes()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum PatternPlace {
    Start,
    End,
    Anywhere,
}

/// Many patterns, which a name meets all at once. The globs form a tree of their pieces, so what they share is matched
/// once, and a piece that the name lacks rules out all below it.
pub struct PatternSet<'a> {
    /// The patterns without a `*`.
    pub(super) names: BTreeSet<&'a str>,
    /// Each with the fork at which it ends.
    pub(super) globs: Vec<(&'a str, usize)>,
    /// The first is the root.
    pub(super) forks: Vec<Fork>,
    branches: FxHashMap<(usize, PatternPlace, &'a [u8]), usize>,
}

#[derive(Default)]
pub(super) struct Fork {
    pub ends_a_glob: bool,
    /// Of the pieces that lead on.
    lengths: Vec<(PatternPlace, usize)>,
}

impl<'a> PatternSet<'a> {
    pub fn new(patterns: &'a [impl AsRef<str>]) -> Self {
        let (globs, names): (BTreeSet<_>, _) = patterns.iter().map(AsRef::as_ref).partition(|it| it.contains('*'));
        let mut set = Self { names, globs: vec![], forks: vec![Fork::default()], branches: FxHashMap::default() };
        for (pattern, glob) in globs.into_iter().filter_map(|pattern| Some((pattern, Glob::new(pattern)?))) {
            let end = glob.pieces().fold(0, |fork, (place, text)| set.branch(fork, place, text));
            set.forks[end].ends_a_glob = true;
            set.globs.push((pattern, end));
        }
        set
    }

    fn branch(&mut self, fork: usize, place: PatternPlace, text: &'a [u8]) -> usize {
        *self.branches.entry((fork, place, text)).or_insert_with(|| {
            if !self.forks[fork].lengths.contains(&(place, text.len())) {
                self.forks[fork].lengths.push((place, text.len()));
            }
            self.forks.push(Fork::default());
            self.forks.len() - 1
        })
    }

    /// Whether any of the patterns does.
    pub fn matches(&self, name: &str) -> bool {
        let mut matches = self.names.contains(name);
        self.walk(0, name.as_bytes(), &mut |fork| matches |= self.forks[fork].ends_a_glob);
        matches
    }

    /// Visits each fork once that the rest of a name leads to, beginning with this one.
    pub(super) fn walk(&self, fork: usize, rest: &[u8], visit: &mut impl FnMut(usize)) {
        visit(fork);
        let branches: &FxHashMap<(usize, PatternPlace, &[u8]), _> = &self.branches;
        for &(place, len) in self.forks[fork].lengths.iter().filter(|(_, len)| *len <= rest.len()) {
            let last = rest.len() - len;
            let starts = match place {
                PatternPlace::Start => 0..1,
                PatternPlace::End => last..last + 1,
                PatternPlace::Anywhere => 0..last + 1,
            };
            for start in starts.clone() {
                let piece = &rest[start..start + len];
                if let Some(&next) = branches.get(&(fork, place, piece))
                    && !(starts.start..start).any(|earlier| rest[earlier..].starts_with(piece))
                {
                    self.walk(
                        next,
                        if place == PatternPlace::End { &rest[..start] } else { &rest[start + len..] },
                        visit,
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_tried_on_few_of_many_patterns() {
        let spelt = |number: usize| format!("{number:012b}").replace('0', "a*").replace('1', "b*");
        for shape in ["m/N/*", "*/N/kwh", "m/*/N/kwh", "*/N/*", "m/*/N/*h", "*", "*0*S", "m/*S/kwh"] {
            let fill = |number: usize| shape.replace('N', &number.to_string()).replace('S', &spelt(number));
            let patterns = Vec::from_iter((0..4096).map(fill));
            let set = PatternSet::new(&patterns);
            for name in ["m/7/kwh", "m/7/4095/kwh", "m/000000012345/kwh", "other"] {
                let mut forks = 0;
                set.walk(0, name.as_bytes(), &mut |_| forks += 1);
                assert!(forks <= 5, "{forks} for {shape} on {name}");
            }
        }
    }
}
