//! Small sets of nodes.

use std::{fmt, ops, str::FromStr};

/// The most nodes that a model can hold.
pub const NODES_MAX: usize = 5;

/// A set of nodes, written as their digits: `024`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Nodes(u8);

impl Nodes {
    /// Every subset of the first `count` nodes.
    pub(crate) fn subsets(count: usize) -> impl Iterator<Item = Nodes> {
        (0..1 << count).map(Nodes)
    }

    pub(crate) fn has(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    pub(crate) fn set(&mut self, node: usize, present: bool) {
        self.0 = self.0 & !(1 << node) | u8::from(present) << node;
    }

    pub(crate) fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = usize> {
        (0..NODES_MAX).filter(move |&node| self.has(node))
    }

    pub(crate) fn filter(self, keep: impl Fn(usize) -> bool) -> Nodes {
        self.iter().filter(|&node| keep(node)).collect()
    }
}

impl FromIterator<usize> for Nodes {
    fn from_iter<I: IntoIterator<Item = usize>>(nodes: I) -> Self {
        Nodes(nodes.into_iter().fold(0, |bits, node| bits | 1 << node))
    }
}

impl ops::BitAnd for Nodes {
    type Output = Nodes;
    fn bitand(self, other: Nodes) -> Nodes {
        Nodes(self.0 & other.0)
    }
}

impl ops::BitOr for Nodes {
    type Output = Nodes;
    fn bitor(self, other: Nodes) -> Nodes {
        Nodes(self.0 | other.0)
    }
}

impl ops::Sub for Nodes {
    type Output = Nodes;
    fn sub(self, other: Nodes) -> Nodes {
        Nodes(self.0 & !other.0)
    }
}

impl FromStr for Nodes {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let nodes: Option<Nodes> = text.chars().map(|c| c.to_digit(NODES_MAX as u32).map(|n| n as usize)).collect();
        nodes.filter(|nodes| nodes.count() > 0).ok_or(format!("expected digits below {NODES_MAX}, such as 012"))
    }
}

impl fmt::Debug for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
