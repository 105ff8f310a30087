//! What the disks hold of one stripe, and what the leader believes of that.

use std::hash::{Hash, Hasher};

use wavefront_core::rules::{SideChange, minority};

pub const NODES_MAX: usize = 9;
/// The stripe's first code, and a narrower one that may replace it.
pub const CODES: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StripeRole {
    #[default]
    Learner,
    Joining,
    Full,
    Leaving,
}

/// The roles on the old side of a roster, and on the new. They are the same nodes unless it is joint.
pub const SIDES: [[StripeRole; 2]; 2] =
    [[StripeRole::Full, StripeRole::Leaving], [StripeRole::Full, StripeRole::Joining]];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fragment {
    #[default]
    Missing,
    Sound,
    /// Its file is listed, until the scrub reads it.
    Rotten,
    /// It is from a slot that is now another member's, and so adds nothing to that member's fragment.
    Stray,
    /// A power cut takes it.
    Unsynced,
}

/// Whether a node is one of the minority that may lose their disks. No node knows this: it is the assumption.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StripeHarm {
    #[default]
    None,
    Unreported,
    /// It stays so until the leader calls the node a replica.
    Reported,
}

/// What the leader has of a node's present run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Word {
    #[default]
    Awaited,
    /// It has been silent for some seconds, and may have lost nothing.
    Silent,
    /// It has been silent for so long that it is given up, and is one of the minority.
    Gone,
    Holds([bool; CODES]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StripeNode {
    pub role: StripeRole,
    pub fragments: [Fragment; CODES],
    pub harm: StripeHarm,
    pub word: Word,
    /// Whether it has read its fragments since the change began.
    pub is_audited: bool,
}

impl StripeNode {
    pub fn is_away(&self) -> bool {
        matches!(self.word, Word::Silent | Word::Gone)
    }

    pub fn is_heard(&self) -> bool {
        matches!(self.word, Word::Holds(_))
    }

    pub fn is_counted(&self, code: usize) -> bool {
        matches!(self.word, Word::Holds(codes) if codes[code])
    }

    pub fn can_give(&self, code: usize) -> bool {
        matches!(self.fragments[code], Fragment::Sound | Fragment::Unsynced)
    }

    pub fn has_joined(&self) -> bool {
        SIDES[0].contains(&self.role)
    }

    /// No code's name is used twice, so what is left of one that was dropped is as good as deleted.
    pub fn drop_code(&mut self, code: usize) {
        self.fragments[code] = Fragment::Missing;
        if let Word::Holds(codes) = &mut self.word {
            codes[code] = false;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StripeState {
    pub(super) all: [StripeNode; NODES_MAX],
    pub(super) count: usize,
    /// The code that the latest saved checkpoint names. Without one, the pages are still in that checkpoint's blobs.
    pub(super) saved: Option<usize>,
    /// Whether a checkpoint that names the next code is in the log, and may yet be saved or lost.
    pub(super) is_written: bool,
    /// Whether the leader has read the catalog.
    pub(super) has_catalog: bool,
    /// How many changes of the members have ended.
    pub(super) changes: usize,
    /// Whether a fragment was sent to a node that had it.
    pub(super) has_wasted: bool,
}

/// States that differ only in the nodes' numbers are one.
impl Hash for StripeState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut all = self.all;
        all[..self.count].sort_unstable();
        (&all[..self.count], self.saved, self.is_written, self.has_catalog, self.changes, self.has_wasted).hash(hasher);
    }
}

impl StripeState {
    pub(super) fn nodes(&self) -> &[StripeNode] {
        &self.all[..self.count]
    }

    pub(super) fn nodes_mut(&mut self) -> &mut [StripeNode] {
        &mut self.all[..self.count]
    }

    pub(super) fn tally(&self, test: impl Fn(&StripeNode) -> bool) -> usize {
        self.nodes().iter().filter(|node| test(node)).count()
    }

    /// For the old side and the new: its size, and how many of its members pass the test.
    pub(super) fn sides(&self, test: impl Fn(&StripeNode) -> bool) -> [(usize, usize); 2] {
        SIDES.map(|roles| {
            let is_on = |node: &StripeNode| roles.contains(&node.role);
            (self.tally(is_on), self.tally(|node| is_on(node) && test(node)))
        })
    }

    pub(super) fn is_joint(&self) -> bool {
        self.tally(|node| matches!(node.role, StripeRole::Joining | StripeRole::Leaving)) > 0
    }

    /// Only a member that is given up is evicted.
    pub(super) fn change(&self) -> SideChange {
        let leavers =
            |is_gone| self.tally(|node| node.role == StripeRole::Leaving && (node.word == Word::Gone) == is_gone);
        let joiners = self.tally(|node| node.role == StripeRole::Joining);
        SideChange { joiners, drained: leavers(false), evicted: leavers(true) }
    }

    pub(super) fn has_quorum(&self) -> bool {
        self.sides(StripeNode::is_away).iter().all(|&(n, away)| away <= minority(n))
    }

    /// The code that is being deposited, or that the written checkpoint names.
    pub(super) fn next_code(&self) -> usize {
        self.saved.map_or(0, |code| code + 1)
    }

    /// Makes this saved code the first, which leaves room for another.
    pub(super) fn keep_only(&mut self, code: usize) {
        self.saved = Some(0);
        for node in self.nodes_mut() {
            node.fragments.swap(0, code);
            if let Word::Holds(codes) = &mut node.word {
                codes.swap(0, code);
            }
            node.drop_code(1);
        }
    }

    /// The assumption: those that have lost something, and are not yet replicas again, are a minority of each side.
    /// It limits only faults. An operator who changes the members knows nothing of it.
    pub(super) fn is_fair(&self) -> bool {
        self.sides(|node| node.harm != StripeHarm::None).iter().all(|&(n, harmed)| harmed <= minority(n))
    }
}
