//! When old history is owed.
//!
//! A node votes again before it has its share of old history back. So history outlasts the loss of any minority of the
//! disks, counted from the last moment at which every member said that it lacked nothing.

mod audit;

use crate::time::{Micros, SECOND};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_core::Wave;

/// How full a disk is at least when history goes that no named sink holds. A node's budget is five eighths of its disk
/// or more, and it reaches that step at 3/4 of it, less a checkpoint that is under way.
const FULL_PERCENT: u64 = 40;
/// A node's budget in eighths of its disk, and the least that is left of it once the disk has failed for lack of room.
const BUDGET_EIGHTHS: [u64; 2] = [7, 5];
/// For this long after a disk was so full, history may still go for it.
const NEWS_MAX: Micros = 5 * SECOND;

/// The sixteenths of the budget that the log must fill for a warning, and for a refusal of writes.
const STEPS: [u64; 2] = [12, 13];
/// A drain writes the state twice, cuts the first of those again, and leaves room for one more.
const STATES_OF_A_DRAIN: u64 = 4;

/// What a leader may do about a named sink. The first two come early if the log would reach the second step with the
/// state written once more. A drain is judged by what it would leave on the disks.
#[derive(Clone, Copy)]
pub(crate) enum Blame {
    Warning,
    Refusal,
    DrainRefusal,
}

#[derive(Default)]
pub(super) struct History {
    /// The nodes that last said that they lack nothing.
    whole: BTreeSet<usize>,
    /// Since all were whole: who has lost history, and the fewest members that were staying.
    lost: BTreeSet<usize>,
    staying_min: usize,
    pub is_forfeit: bool,
    /// Whether a log has ever been larger than `history_disk_bytes`.
    pub exceeds_setting: bool,
    shortage: Shortage,
    /// The disks that have justified each [`Blame`].
    warnings: Spells,
    refusals: Spells,
    drain_refusals: Spells,
    /// The most members that were ever staying, which bounds the code of any history.
    staying_max: usize,
    /// Those that have failed for lack of room.
    pub overrun: BTreeSet<usize>,
    /// The wave and the size of the last checkpoint.
    pub checkpoint: u64,
    pub state_bytes: u64,
    /// Those that have been short of room, and have said that they leave history to the others.
    pub shed: BTreeSet<usize>,
    /// As a leader last said.
    can_lose: usize,
    /// The replicas and `can_lose` when the disks were last read, and when they may be read again.
    audited: ((Vec<usize>, usize), Micros),
}

#[derive(Default)]
struct Shortage {
    spells: Spells,
    /// Whether too many are, and whether they were when the leader was last asked or since.
    is_on: bool,
    was_on: bool,
    /// The leader's floor when it was first asked after that. What went does not come back when more nodes join.
    given_up: Wave,
}

/// The disks that have been so full, each with the time up to which it was.
#[derive(Default)]
struct Spells(BTreeMap<usize, Micros>);

impl Spells {
    fn note(&mut self, now: Micros, node: usize, is_full: bool) {
        if is_full {
            self.0.insert(node, Micros::MAX);
        } else if let Some(until) = self.0.get_mut(&node) {
            *until = now.min(*until);
        }
    }

    fn disks(&self, since: Micros) -> impl Iterator<Item = usize> {
        self.0.iter().filter(move |&(_, &until)| until >= since).map(|(&node, _)| node)
    }
}

fn is_beyond_minority(count: usize, members: usize) -> bool {
    count > 0 && 2 * count >= members
}

impl History {
    pub fn on_status(&mut self, node: usize, is_whole: bool) {
        match is_whole {
            true => self.whole.insert(node),
            false => self.whole.remove(&node),
        };
    }

    pub fn on_append(&mut self, now: Micros, node: usize, bytes: u64, room: u64) {
        let is_short = 100 * bytes > FULL_PERCENT * room;
        self.shortage.spells.note(now, node, is_short);
        let sixteenth = room * BUDGET_EIGHTHS[usize::from(self.overrun.contains(&node))] / 8 / 16;
        let is_tight = is_short && bytes + self.state_bytes > sixteenth * STEPS[1];
        self.refusals.note(now, node, is_tight);
        self.warnings.note(now, node, is_tight || bytes > sixteenth * STEPS[0]);
        // At worst a whole copy comes beside each fragment. The leader knows of rooms and logs only to about a percent.
        let widest_k = (self.staying_max as u64 / 2).max(1);
        let drained = bytes * (1 + widest_k) + STATES_OF_A_DRAIN * self.state_bytes;
        self.drain_refusals.note(now, node, drained > sixteenth * STEPS[0]);
    }

    /// The disks that have been full enough for that since then.
    pub fn justifying(&self, blame: Blame, since: Micros) -> impl Iterator<Item = usize> {
        match blame {
            Blame::Warning => self.warnings.disks(since),
            Blame::Refusal => self.refusals.disks(since),
            Blame::DrainRefusal => self.drain_refusals.disks(since),
        }
    }

    /// The nodes whose disks have been short of room since then.
    pub fn crowded(&self, since: Micros) -> impl Iterator<Item = usize> {
        self.shortage.spells.disks(since)
    }

    pub fn on_lost(&mut self, node: usize) {
        self.whole.remove(&node);
        self.lost.insert(node);
    }

    /// Whether history may be only with these members. It is still owed, but not before they return.
    pub fn is_out_of_reach(&self, absent: impl Iterator<Item = usize>) -> bool {
        let lacking = BTreeSet::from_iter(self.lost.union(&self.shed).copied().chain(absent));
        self.is_forfeit || is_beyond_minority(lacking.len(), self.staying_min)
    }

    /// `floor` is the wave after which the leader says that it has history.
    pub fn on_floor(&mut self, floor: Wave) {
        let shortage = &mut self.shortage;
        if std::mem::replace(&mut shortage.was_on, shortage.is_on) {
            shortage.given_up = shortage.given_up.max(floor);
        }
    }

    /// For a client that is no named sink.
    pub fn is_owed_after(&self, wave: Wave) -> bool {
        !self.is_forfeit && !self.shortage.was_on && wave >= self.shortage.given_up
    }

    pub fn reassess(&mut self, now: Micros, staying: impl Iterator<Item = usize> + Clone) {
        let count = staying.clone().count();
        (self.staying_min, self.staying_max) = (self.staying_min.min(count), self.staying_max.max(count));
        let shortage = &mut self.shortage;
        let mut lacking = BTreeSet::from_iter(shortage.spells.disks(now.saturating_sub(NEWS_MAX)));
        lacking.extend(self.lost.iter().filter(|_| !shortage.spells.0.is_empty()));
        shortage.is_on = is_beyond_minority(lacking.len(), self.staying_min);
        shortage.was_on |= shortage.is_on;
        self.is_forfeit |= is_beyond_minority(self.lost.len(), self.staying_min);
        if staying.into_iter().all(|node| self.whole.contains(&node)) {
            (self.lost, self.staying_min) = (BTreeSet::new(), count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sink_is_blamed_only_at_the_documented_steps() {
        let justified = |bytes: u64, state_bytes: u64, is_overrun: bool| {
            let mut history = History { state_bytes, ..History::default() };
            history.overrun.extend(is_overrun.then_some(0));
            history.on_append(0, 0, bytes << 10, 100 << 10);
            [Blame::Warning, Blame::Refusal].map(|blame| history.justifying(blame, 0).count())
        };
        assert_eq!([41, 65, 66, 71, 72].map(|kb| justified(kb, 0, false)), [[0, 0], [0, 0], [1, 0], [1, 0], [1, 1]]);
        assert_eq!([61, 62].map(|kb| justified(kb, 10 << 10, false)), [[0, 0], [1, 1]]);
        assert_eq!([46, 47, 51].map(|kb| justified(kb, 0, true)), [[0, 0], [1, 0], [1, 1]]);
        assert_eq!(justified(40, 40 << 10, true), [0, 0]);
    }

    #[test]
    fn a_drain_is_refused_for_a_sink_only_if_it_could_fill_the_disks() {
        let justified = |kb: u64| {
            let mut history = History { staying_max: 4, ..History::default() };
            history.on_append(0, 0, kb << 10, 100 << 10);
            history.justifying(Blame::DrainRefusal, 0).count()
        };
        assert_eq!([21, 22].map(justified), [0, 1]);
    }
}
