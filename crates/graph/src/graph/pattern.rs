//! Patterns: names in which `*` stands for any run of characters.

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
}
