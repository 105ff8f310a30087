//! Patterns: names in which `*` stands for any run of characters.

use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

pub fn pattern_matches(pattern: &str, name: &str) -> bool {
    Glob::new(pattern).map_or(pattern == name, |glob| glob.matches(name))
}

pub(super) struct Glob<'a> {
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

    /// Every name that it matches has all of these.
    fn pieces(&self) -> impl Iterator<Item = Piece<'a>> {
        let ends = [(Place::Start, self.prefix), (Place::End, self.suffix)];
        let all = ends.into_iter().chain(self.middle.iter().map(|&part| (Place::Anywhere, part)));
        all.filter(|(_, text)| !text.is_empty()).map(|(place, text)| (place, text.as_bytes()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Place {
    Start,
    End,
    Anywhere,
}

type Piece<'a> = (Place, &'a [u8]);

/// Many patterns, of which a name is tried on only a few: each glob is filed under the piece that fewest others have.
pub struct PatternSet<'a> {
    /// The patterns without a `*`.
    pub(super) names: BTreeSet<&'a str>,
    pub(super) globs: Vec<(&'a str, Glob<'a>)>,
    filed: FxHashMap<Piece<'a>, Vec<usize>>,
    /// Of the pieces that something is filed under.
    lengths: Vec<(Place, usize)>,
}

impl<'a> PatternSet<'a> {
    pub fn new(patterns: &'a [impl AsRef<str>]) -> Self {
        let (globs, names): (BTreeSet<_>, _) = patterns.iter().map(AsRef::as_ref).partition(|it| it.contains('*'));
        let globs = Vec::from_iter(globs.into_iter().filter_map(|pattern| Some((pattern, Glob::new(pattern)?))));
        let mut counts = FxHashMap::<Piece, usize>::default();
        globs.iter().flat_map(|(_, glob)| glob.pieces()).for_each(|piece| *counts.entry(piece).or_default() += 1);
        let (mut filed, mut lengths) = (FxHashMap::<Piece, Vec<usize>>::default(), BTreeSet::new());
        for (number, (_, glob)) in globs.iter().enumerate() {
            let rarest = glob.pieces().min_by_key(|piece| counts[piece]).unwrap_or((Place::Start, b""));
            filed.entry(rarest).or_default().push(number);
            lengths.insert((rarest.0, rarest.1.len()));
        }
        Self { names, globs, filed, lengths: Vec::from_iter(lengths) }
    }

    /// Whether any of the patterns does.
    pub fn matches(&self, name: &str) -> bool {
        self.names.contains(name) || self.candidates(name).any(|number| self.globs[number].1.matches(name))
    }

    /// The numbers of the globs that may match.
    pub(super) fn candidates<'b>(&'b self, name: &'b str) -> impl Iterator<Item = usize> + 'b {
        let (name, filed): (_, &FxHashMap<Piece<'b>, _>) = (name.as_bytes(), &self.filed);
        let pieces = self.lengths.iter().filter(move |(_, len)| *len <= name.len()).flat_map(move |&(place, len)| {
            let last = name.len() - len;
            let starts = match place {
                Place::Start => 0..1,
                Place::End => last..last + 1,
                Place::Anywhere => 0..last + 1,
            };
            starts.map(move |start| (place, &name[start..start + len]))
        });
        pieces.filter_map(|piece| filed.get(&piece)).flatten().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_tried_on_few_of_many_patterns() {
        for shape in ["m/N/*", "*/N/kwh", "m/*/N/kwh", "*/N/*", "m/*/N/*h", "*"] {
            let patterns = Vec::from_iter((0..4096).map(|number| shape.replace('N', &number.to_string())));
            let set = PatternSet::new(&patterns);
            for name in ["m/7/kwh", "m/7/4095/kwh", "other"] {
                assert!(set.candidates(name).count() <= 2, "{shape} on {name}");
            }
        }
    }
}
