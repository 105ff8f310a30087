//! Each change of a roster's sides is a link in a chain of hashes, so two histories of one cluster cannot be confused.
//!
//! A change waits until the one before is settled. So only the last link may yet be abandoned, and all rosters of one
//! history agree on the others.

use super::roster::RosterVersion;
use serde::{Deserialize, Serialize};

/// A node that has missed more changes than this takes the newer roster on trust.
const LINKS_MAX: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    /// How often the sides have changed.
    length: u64,
    /// The last ones. The founding, and the changes in a folder of format 1, all have the hash 0.
    links: Vec<Link>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Link {
    #[serde(with = "postcard::fixint::le")]
    hash: u32,
    /// The leader's clock. It only decides which side of a fork gives way.
    wall_ms: u64,
}

/// The end of a chain, which every packet and anchor carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Era {
    pub number: u64,
    pub hash: u32,
    /// The hash of the link before, which is settled.
    pub parent: u32,
}

impl Era {
    /// Whether a link that the other proves to be settled is missing here. Nodes of the two eras then ignore each other.
    pub fn is_outgrown_by(self, other: Self) -> bool {
        match other.number.checked_sub(self.number) {
            None => false,
            Some(0) => self.parent != other.parent,
            Some(1) => self.hash != other.parent,
            Some(_) => true,
        }
    }
}

impl Chain {
    /// That of a roster of format 1, which only counted.
    pub fn unlinked(length: u64) -> Self {
        Self { length, links: vec![] }
    }

    /// `None` for one that is yet to come, or forgotten.
    fn link(&self, number: u64) -> Option<Link> {
        let age = usize::try_from(self.length.checked_sub(number)?).ok()?;
        let unlinked = (self.links.len() < LINKS_MAX).then(Link::default);
        self.links.iter().rev().nth(age).copied().or(unlinked)
    }

    pub fn era(&self) -> Era {
        let hash = |number| self.link(number).unwrap_or_default().hash;
        Era { number: self.length, hash: hash(self.length), parent: hash(self.length.saturating_sub(1)) }
    }

    /// With a change that the roster of this version makes.
    pub fn extended(&self, version: RosterVersion, wall_ms: u64) -> Self {
        let link = Link { hash: crc32c::crc32c(&crate::types::encode(&(self.era(), version))), wall_ms };
        let kept = &self.links[self.links.len().saturating_sub(LINKS_MAX - 1)..];
        Self { length: self.length + 1, links: [kept, &[link]].concat() }
    }

    /// If the two have settled different changes: whether this one's came later.
    pub fn fork_from(&self, other: &Self) -> Option<bool> {
        let settled = (0..self.length.min(other.length)).rev().take(LINKS_MAX);
        let pairs = settled.map_while(|number| self.link(number).zip(other.link(number)));
        let (own, others) = pairs.take_while(|(own, others)| own.hash != others.hash).last()?;
        Some((own.wall_ms, own.hash) > (others.wall_ms, others.hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Term;
    use proptest::prelude::*;

    fn grown(from: &Chain, branch: u32, changes: u64) -> Chain {
        let version = |change| (Term::default().next(branch), change);
        (0..changes).fold(from.clone(), |chain, change| chain.extended(version(change), u64::from(branch) * 1000))
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn branches_talk_until_one_has_settled_a_change_and_fork_once_both_have(
            unlinked in 0..3u64, shared in prop_oneof![0..3u64, Just(300)], first in 0..6u64, second in 0..6u64,
        ) {
            let trunk = grown(&Chain::unlinked(unlinked), 1, shared);
            let (a, b) = (grown(&trunk, 2, first), grown(&trunk, 3, second));
            let are_apart = a.era().is_outgrown_by(b.era()) || b.era().is_outgrown_by(a.era());
            prop_assert_eq!(are_apart, first.max(second) >= 2);
            prop_assert!(second >= 2 || !a.era().is_outgrown_by(b.era()));
            let is_fork = first.min(second) >= 2;
            prop_assert_eq!((a.fork_from(&b), b.fork_from(&a)), (is_fork.then_some(false), is_fork.then_some(true)));
        }
    }
}
