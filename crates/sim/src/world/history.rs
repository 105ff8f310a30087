//! When old history is owed.
//!
//! A node votes again before it has its share of old history back. So history outlasts the loss of any minority of the
//! disks, counted from the last moment at which every member said that it lacked nothing.

use std::collections::BTreeSet;
use wavefront_core::Wave;

#[derive(Default)]
pub(super) struct History {
    /// The nodes that last said that they lack nothing.
    whole: BTreeSet<usize>,
    /// Since all were whole: who has lost history, and the fewest members that were staying.
    lost: BTreeSet<usize>,
    staying_min: usize,
    pub is_forfeit: bool,
    /// The leader's floor when it was first asked after room had lacked. What went does not come back when more nodes join.
    given_up: Wave,
    lacked_room: bool,
    /// Those whose disks have been filling, and those of them that have said that they leave history to the others.
    pub crowded: BTreeSet<usize>,
    pub shed: BTreeSet<usize>,
}

impl History {
    pub fn on_status(&mut self, node: usize, is_whole: bool) {
        match is_whole {
            true => self.whole.insert(node),
            false => self.whole.remove(&node),
        };
    }

    pub fn on_lost(&mut self, node: usize) {
        self.whole.remove(&node);
        self.lost.insert(node);
    }

    /// Whether history may be only with these members. It is still owed, but not before they return.
    pub fn is_out_of_reach(&self, absent: impl Iterator<Item = usize>) -> bool {
        let lacking = BTreeSet::from_iter(self.lost.union(&self.shed).copied().chain(absent));
        self.is_forfeit || self.is_beyond_minority(lacking.len())
    }

    /// Whether so many disks are short of room that the oldest history may go.
    fn lacks_room(&self) -> bool {
        !self.crowded.is_empty() && self.is_beyond_minority(self.lost.union(&self.crowded).count())
    }

    /// `floor` is the wave after which the leader says that it has history.
    pub fn on_floor(&mut self, floor: Wave) {
        if self.lacked_room {
            self.given_up = self.given_up.max(floor);
        }
        self.lacked_room = self.lacks_room();
    }

    pub fn is_owed_after(&self, wave: Wave) -> bool {
        !self.is_forfeit && !self.lacked_room && !self.lacks_room() && wave >= self.given_up
    }

    fn is_beyond_minority(&self, count: usize) -> bool {
        count > 0 && 2 * count >= self.staying_min
    }

    pub fn reassess(&mut self, staying: impl Iterator<Item = usize> + Clone) {
        let count = staying.clone().count();
        self.staying_min = self.staying_min.min(count);
        self.lacked_room |= self.lacks_room();
        self.is_forfeit |= self.is_beyond_minority(self.lost.len());
        if staying.into_iter().all(|node| self.whole.contains(&node)) {
            (self.lost, self.staying_min) = (BTreeSet::new(), count);
        }
    }
}
