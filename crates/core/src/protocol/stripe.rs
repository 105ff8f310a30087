//! How stripes are named, and what nodes say of them. `journal/cold-pages.md` has the rule that keeps them.
//!
//! A *stripe* is some sealed pages of one cell, end to end. It is coded once, and lies outside the checkpoint's floor.

use super::cuts::Cuts;
use crate::types::roster::{Incarnation, Slot};
use crate::types::{NodeId, Term, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_128;

/// A leader gives these out, and none twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StripeId {
    pub term: Term,
    pub number: u64,
}

/// A stripe in one code. States name only its `id`, so coding it again changes none of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Coding {
    /// That of a stripe's first coding is its `id`.
    pub name: StripeId,
    pub id: StripeId,
    /// So many fragments rebuild it.
    pub k: u16,
    pub len: u32,
}

/// A page in a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColdPlace {
    pub hash: [u8; 16],
    pub stripe: StripeId,
    pub stripe_len: u32,
    pub offset: u32,
    pub len: u32,
}

/// Runs of consecutive names: rising, apart, and each within a term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Gaps", try_from = "Gaps")]
pub struct StripeSet(Vec<Range<StripeId>>);

/// For each term: the numbers that are left out before a run, and those in it.
type Gaps = Vec<(Term, Vec<(u64, u32)>)>;

/// A stripe that is yet to be named, by a hash of its pages' hashes. So no name can come to mean other pages.
pub type Digest = u128;

/// A stripe, or one page of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wanted {
    pub id: StripeId,
    pub len: u32,
    pub page: Option<ColdPlace>,
}

/// The codings of which one run of a node has a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub incarnation: Incarnation,
    /// Rises with each change.
    pub serial: u64,
    pub slot: Slot,
    /// Synced, for that slot, and sound as far as it knows.
    pub held: StripeSet,
    /// For any slot, unless a read has shown it to be of no use.
    pub present: StripeSet,
    /// The wave of the last [`StripeVerdict`] that it has had.
    pub swept: Wave,
}

/// A run of a node has read all its fragments and its log since it was asked for the audit with this number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audited {
    pub number: u64,
    pub incarnation: Incarnation,
    /// Of the first listing that tells what it has found.
    pub serial: u64,
    /// Only the leaders of version 5 read these two.
    pub whole_through: Wave,
    pub cuts: Cuts,
}

/// What a saved checkpoint's catalog lets nodes delete. It stays true, whichever leader tells it and however late.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StripeVerdict {
    /// A wave that was saved by then, which tells it from other verdicts.
    pub wave: Wave,
    pub listed: StripeSet,
    pub horizon: StripeId,
}

/// A node is to send these members their fragments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CodeOrder {
    pub coding: Coding,
    /// For a new stripe, whose pages one of its runners has. Any other is rebuilt from its fragments.
    pub pages: Option<Digest>,
    pub to: Vec<(NodeId, Slot)>,
    /// Whether a checkpoint, a replica or a change of the members waits for it. Else it gets the time that other jobs leave.
    pub is_urgent: bool,
}

/// What a runner is to do with the sealed pages of the state that it writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealing {
    /// Whether it may still ask for new stripes.
    pub is_open: bool,
    /// The new stripes that the state may name.
    pub covered: Vec<(Digest, StripeId)>,
    /// Too little is left of these, so their pages need others.
    pub lost: Vec<StripeId>,
}

impl StripeId {
    #[must_use]
    pub fn next(self) -> Self {
        Self { number: self.number.saturating_add(1), ..self }
    }
}

impl std::fmt::Display for StripeId {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{:x}_{}", self.term.to_bits(), self.number)
    }
}

impl std::str::FromStr for StripeId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (term, number) = text.split_once('_').unwrap_or_default();
        Ok(Self { term: Term::from_bits(u64::from_str_radix(term, 16)?), number: number.parse()? })
    }
}

impl Coding {
    /// What it takes on each member's disk, about.
    pub fn share_bytes(self) -> u64 {
        u64::from(self.len).div_ceil(self.k.max(1).into())
    }
}

impl ColdPlace {
    /// For this page alone.
    pub fn alone(self) -> Wanted {
        Wanted { page: Some(self), ..self.with_its_stripe() }
    }

    pub fn with_its_stripe(self) -> Wanted {
        Wanted { id: self.stripe, len: self.stripe_len, page: None }
    }

    /// A copy of its bytes, so that it keeps no stripe in memory. `None` if the stripe has others there.
    pub fn page(&self, stripe: &[u8]) -> Option<Bytes> {
        let page = stripe.get(self.offset as usize..)?.get(..self.len as usize)?;
        (xxh3_128(page).to_le_bytes() == self.hash).then(|| Bytes::copy_from_slice(page))
    }
}

impl StripeVerdict {
    pub fn condemns(&self, name: StripeId) -> bool {
        crate::types::rules::is_garbage(name, self.listed.contains(name), self.horizon)
    }
}

impl StripeSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn runs(&self) -> &[Range<StripeId>] {
        &self.0
    }

    pub fn contains(&self, name: StripeId) -> bool {
        self.0.get(self.0.partition_point(|run| run.end <= name)).is_some_and(|run| run.start <= name)
    }

    pub fn iter(&self) -> impl Iterator<Item = StripeId> {
        self.0.iter().flat_map(|run| (run.start.number..run.end.number).map(|number| StripeId { number, ..run.start }))
    }
}

impl FromIterator<StripeId> for StripeSet {
    fn from_iter<I: IntoIterator<Item = StripeId>>(names: I) -> Self {
        let mut names = Vec::from_iter(names);
        names.sort();
        names.dedup();
        let runs = names.chunk_by(|name, next| name.next() == *next);
        Self(runs.map(|run| run[0]..run[run.len() - 1].next()).collect())
    }
}

impl From<StripeSet> for Gaps {
    fn from(set: StripeSet) -> Self {
        let of_term = |runs: &[Range<StripeId>]| {
            let mut end = 0;
            let gap = |run: &Range<StripeId>| {
                let (first, before) = (run.start.number, std::mem::replace(&mut end, run.end.number));
                (first - before, (run.end.number - first) as u32)
            };
            (runs[0].start.term, runs.iter().map(gap).collect())
        };
        set.0.chunk_by(|run, next| run.start.term == next.start.term).map(of_term).collect()
    }
}

impl TryFrom<Gaps> for StripeSet {
    type Error = &'static str;

    fn try_from(gaps: Gaps) -> Result<Self, Self::Error> {
        let mut runs = Vec::<Range<StripeId>>::new();
        for (term, gaps) in gaps {
            let mut end = StripeId { term, number: 0 };
            for (gap, count) in gaps {
                let start = StripeId { term, number: end.number.saturating_add(gap) };
                end.number = start.number.saturating_add(count.into());
                if start == end || runs.last().is_some_and(|last| last.end >= start) {
                    return Err("the names do not rise");
                }
                runs.push(start..end);
            }
        }
        Ok(Self(runs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn a_set_has_just_its_names_and_reads_back(names in prop::collection::btree_set((0..3u64, 0..40u64), 0..90)) {
            let id = |(term, number)| StripeId { term: Term::from_bits(term), number };
            let set = StripeSet::from_iter(names.iter().rev().copied().map(id));
            prop_assert!(set.iter().eq(names.iter().copied().map(id)));
            for name in (0..4).flat_map(|term| (0..42).map(move |number| (term, number))) {
                prop_assert_eq!(set.contains(id(name)), names.contains(&name));
            }
            prop_assert_eq!(postcard::from_bytes::<StripeSet>(&crate::types::encode(&set)).unwrap(), set);
        }
    }
}
