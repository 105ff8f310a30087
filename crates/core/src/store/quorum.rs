//! Counts the members that have synced one encoding of a block or a blob.

use crate::context::Context;
use crate::protocol::erasure::Code;
use crate::types::NodeId;
use crate::types::roster::{Incarnation, Member, Roster};
use crate::types::rules::continues;
use std::sync::Arc;

/// With a bare majority, each node gets nearly the whole block. Past this many copies, one chunk is under way at a
/// time, of this size for all nodes together. More would hold up the heartbeats behind it.
pub const COPIES_MAX: usize = 12;
pub const COPIED_BYTES_MAX: usize = 2 << 20;

pub struct Quorum {
    pub roster: Arc<Roster>,
    pub code: Code,
    holders: Vec<bool>,
    count: usize,
    /// Fewer cannot be enough, which spares most answers a pass over the roster.
    least: usize,
}

impl Quorum {
    pub fn new(roster: &Arc<Roster>, code: Code) -> Self {
        let (holders, least) = (vec![false; roster.members.len()], roster.holders_needed(code.k.into()));
        Self { roster: roster.clone(), code, holders, count: 0, least }
    }

    /// Whether the member in this place of the roster has synced its part.
    pub fn holds(&self, position: usize) -> bool {
        self.holders[position]
    }

    /// For a block. Returns whether it is now saved.
    pub fn count_in(&mut self, cx: &Context, from: NodeId, incarnation: Incarnation) -> bool {
        self.count_if(cx, from, |member| member.counts(incarnation))
    }

    /// A blob is of no term, so it does not matter what promises the run that has synced it may have forgotten.
    pub fn count_in_for_blob(&mut self, cx: &Context, from: NodeId, incarnation: Incarnation) -> bool {
        self.count_if(cx, from, |member| continues(member.incarnation, incarnation))
    }

    fn count_if(&mut self, cx: &Context, from: NodeId, counts: impl Fn(&Member) -> bool) -> bool {
        let Some(position) = self.roster.position(from).filter(|&at| counts(&self.roster.members[at])) else {
            return false;
        };
        self.count += usize::from(!std::mem::replace(&mut self.holders[position], true));
        if crate::types::planted!(cx, SavedOnTwoNodes) && self.count >= 2 {
            return true;
        }
        if crate::types::planted!(cx, CodeIgnoredInQuorum) {
            return self.roster.saves(1, |position, _| self.holders[position]);
        }
        self.count >= self.least && self.roster.saves(self.code.k.into(), |position, _| self.holders[position])
    }
}
