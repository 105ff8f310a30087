//! How many nodes it takes to save a block, elect a leader or release a wave. The node and its models share these functions.
//! `journal/anchors-and-the-restart-rule.md` and `journal/two-of-three.md` have the arguments.

use super::chain::Era;

/// One run of a node: a random number. What a node promised in an earlier run, its disk may have forgotten, unless
/// an anchor has verified the restart. Then the two runs share their high bits.
pub type Incarnation = u64;

const RUN_BITS: u32 = 24;

/// Whether each of these runs remembers all that the other has synced.
pub fn continues(a: Incarnation, b: Incarnation) -> bool {
    (a ^ b) >> RUN_BITS == 0
}

/// Another run that [`continues`] this one.
pub fn successor(earlier: Incarnation, entropy: u64) -> Incarnation {
    earlier ^ (entropy >> (u64::BITS - RUN_BITS)).max(1)
}

/// How many of `n` nodes may be lost.
pub fn minority(n: usize) -> usize {
    n.saturating_sub(1) / 2
}

/// How many of `n` nodes must sync a block of which any `k` fragments rebuild it.
pub fn holders_needed(n: usize, k: usize) -> usize {
    (k + minority(n)).max(n - minority(n))
}

/// How many fragments rebuild a stripe that is coded for `n` members. From three up, at least one of them may lack it.
pub fn stripe_k(n: usize) -> usize {
    (2 * n / 5).max((n / 2).clamp(1, 2))
}

/// Whether `k` fragments are left, whichever minority of either side is lost. Each side comes as its size and its holders.
pub fn is_covered(sides: [(usize, usize); 2], k: usize) -> bool {
    sides.iter().all(|&(n, holders)| holders >= holders_needed(n, k))
}

/// Whether history is repaired that so many of `n` members lack: one more would take over half of its slack.
pub fn is_thin(n: usize, lacking: usize, k: usize) -> bool {
    lacking > 0 && 2 * (lacking + 1) > n.saturating_sub(holders_needed(n, k))
}

/// Whether `n` members may shrink to those that stay on their word for what they hold. That may be false on a minority of
/// the `n`, of which the leavers that are silent are a part.
pub fn keeps_minority(n: usize, staying: usize, silent_leavers: usize) -> bool {
    minority(n) <= minority(staying) + silent_leavers
}

/// Whether a side of `n` members may go on alone. Nothing waits for those that are [excused](SideChange::excuses), once
/// all the others hold it.
pub fn is_handed_over(n: usize, holders: usize, excused: usize, k: usize) -> bool {
    code_fits(n, k) && holders >= holders_needed(n, k).min(n - excused)
}

/// How many members a change of the roster adds and removes.
#[derive(Clone, Copy)]
pub struct SideChange {
    pub joiners: usize,
    pub drained: usize,
    pub evicted: usize,
}

impl SideChange {
    /// Whether it may end without a silent member of the new side. That one may return with a sound disk that never got
    /// its fragment. So joiners must make up for the leavers, or else it is given up and no disk is to be erased.
    pub fn excuses(self, is_on_old_side: bool, is_given_up: bool) -> bool {
        (is_on_old_side && self.drained + self.evicted <= self.joiners) || (is_given_up && self.drained == 0)
    }

    /// Whether it counts only the copies that were read since it was asked for. Damage that nobody has noticed may be
    /// on a minority of the old side, and on more of the new.
    pub fn needs_audit(self) -> bool {
        self.drained + self.evicted > 0
    }
}

/// Whether `n` members can cover a code at all.
pub fn code_fits(n: usize, k: usize) -> bool {
    holders_needed(n, k) <= n
}

/// Whether the catalog of a saved checkpoint lets the fragments of this name be deleted.
pub fn is_garbage<Name: Ord>(name: Name, is_listed: bool, horizon: Name) -> bool {
    !is_listed && name < horizon
}

/// How many of `n` machines are taken to go back to old images at once, anchors and all. By default any minority may.
/// That looks just like a power cut which leaves a machine dead, so then the cluster stalls.
pub fn old_images_max(n: usize, setting: Option<usize>) -> usize {
    setting.unwrap_or(n).min(minority(n))
}

/// Whether a damaged node's anchors name a later roster than the candidate's, with other sides. Each comes as its
/// version and era. Such a node counts as silent: the cluster may have grown since, and then the disks that it has
/// lost need not be a minority of the candidate's roster.
pub fn has_lost_change<Version: Ord>(anchored: (Version, Era), candidates: (Version, Era)) -> bool {
    anchored.0 > candidates.0 && anchored.1 != candidates.1
}

/// The members on one side of a roster, by what they told a candidate. Those in no other field were silent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub members: usize,
    /// The roster lists the run that answered as a voter.
    pub voters: usize,
    /// No voters, but an operator says that their disks have lost nothing.
    pub vouched: usize,
    /// No voters, and they cannot know whether their disks have lost something.
    pub unverified: usize,
    /// No voters, and they know that their disks have lost something.
    pub damaged: usize,
}

impl Census {
    pub fn silent(&self) -> usize {
        self.members - self.voters - self.vouched - self.unverified - self.damaged
    }

    /// The most members whose promises and fragments the candidate may not have heard of.
    pub fn doubt(&self, old_images: Option<usize>) -> usize {
        let unnoticed = self.unverified.min(old_images_max(self.members, old_images));
        self.silent() + self.damaged + unnoticed.min(minority(self.members).saturating_sub(self.damaged))
    }
}

/// What an election rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mandate {
    None,
    /// Enough answered to find the log, but a rival may be at work unheard, with promises that a disk has forgotten.
    /// So a fence comes first: as many sync a roster that names the runs that promised.
    Most,
    /// Everyone answered, so there is no rival.
    Everyone,
    /// A majority of voters, which forget nothing.
    Voters,
}

/// Whether a block that these nodes cannot rebuild was surely never saved. The sides differ only in a joint roster.
pub fn mandate([old, new]: [Census; 2], old_images: Option<usize>) -> Mandate {
    let both = |test: fn(Census) -> bool| test(old) && test(new);
    // The old side has all that was saved so far. The new one need only show that no later roster has saved more.
    let is_sure =
        old.doubt(old_images) <= minority(old.members) && new.doubt(old_images) < new.members - minority(new.members);
    if both(|side| side.members - side.voters <= minority(side.members)) {
        Mandate::Voters
    } else if !is_sure || !both(|side| side.silent() <= minority(side.members)) {
        Mandate::None
    } else if both(|side| side.silent() == 0) {
        Mandate::Everyone
    } else {
        Mandate::Most
    }
}

/// How many runners of a compared cell have a vote. Any two pairs of them share one.
pub const JURORS: usize = 3;
/// How many of those must have computed the same outputs before they leave the cell.
pub const AGREEING: usize = 2;

/// How many of the most senior runners vote on a wave. A juror that has left may have agreed with any that stays, so
/// none of those may be outvoted on a wave from before it left.
pub fn voters(is_before_a_juror_left: bool) -> usize {
    if is_before_a_juror_left { AGREEING } else { JURORS }
}

/// Whether every juror stays. Both lists of runners have the most senior first.
pub fn keeps_jurors<T: PartialEq>(old: &[T], new: &[T]) -> bool {
    new.starts_with(&old[..old.len().min(JURORS)])
}

/// Whether every juror stays but for those that have retired. They have no ballot on the waves that they never got, so
/// their successors may vote on those.
pub fn keeps_other_jurors<T: PartialEq>(old: &[T], new: &[T], has_retired: impl Fn(&T) -> bool) -> bool {
    let mut seats = new.iter();
    old.iter().take(JURORS).filter(|it| !has_retired(it)).all(|it| seats.next() == Some(it))
}

/// The jurors that have left, or have lost their seniority.
pub fn lost_jurors<'a, T: PartialEq>(old: &'a [T], new: &'a [T]) -> impl Iterator<Item = &'a T> {
    let is_lost = move |&(rank, juror): &(usize, &T)| {
        new.iter().position(|it| it == juror).is_none_or(|now| new[..now].iter().any(|it| !old[..rank].contains(it)))
    };
    old.iter().enumerate().take(JURORS).filter(is_lost).map(|(_, juror)| juror)
}

/// How many runners must have released a wave before a consumer takes it. With two, one that is lost cannot alone have
/// shown it to a client.
pub fn releases_needed(is_paired: bool, is_version_five: bool) -> usize {
    if is_paired && is_version_five { AGREEING } else { 1 }
}

/// Whether no consumer can have taken a wave. The `unknown` runners have not said that they never will release it. The
/// `seconders` have, but computed its outputs.
pub fn is_unseen(unknown: usize, seconders: usize, is_paired: bool, is_version_five: bool) -> bool {
    unknown < releases_needed(is_paired, is_version_five) || (is_paired && unknown + seconders < AGREEING)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter a node: silent (`-`), voter, restarted, damaged or vouched for (`o`).
    fn census(answers: &str) -> Census {
        let [voters, vouched, unverified, damaged] = ['v', 'o', 'r', 'd'].map(|it| answers.matches(it).count());
        Census { members: answers.len(), voters, vouched, unverified, damaged }
    }

    fn plain(answers: &str) -> Mandate {
        mandate([census(answers); 2], None)
    }

    #[test]
    fn by_default_restarted_ones_prove_nothing_unless_all_answer() {
        assert_eq!(plain("vvv--"), Mandate::Voters);
        assert_eq!(plain("vvr--"), Mandate::None);
        assert_eq!(plain("rrrrrrrr-"), Mandate::None);
        assert!((2..200).all(|restarted| plain(&("r".repeat(restarted) + "-")) == Mandate::None));
        assert_eq!(plain("rrrdd"), Mandate::Everyone);
        assert_eq!(plain("vvddd"), Mandate::None);
        assert_eq!(plain("ooor-"), Mandate::Most);
    }

    #[test]
    fn a_lower_setting_lets_some_stay_dead_after_a_power_cut() {
        let after_cut = |dead: usize| [Census { members: 150, unverified: 150 - dead, ..Census::default() }; 2];
        assert_eq!(mandate(after_cut(15), Some(59)), Mandate::Most);
        assert_eq!(mandate(after_cut(16), Some(59)), Mandate::None);
        assert_eq!(mandate(after_cut(1), Some(74)), Mandate::None);
    }

    #[test]
    fn a_begun_eviction_leaves_room_for_the_old_minority() {
        assert_eq!(mandate([census("vvvvddd"), census("vvvddd")], None), Mandate::Everyone);
        assert_eq!(mandate([census("vvvvddd"), census("vvddd")], None), Mandate::None);
    }

    #[test]
    fn a_verified_run_is_another_run() {
        for entropy in [0, 1, u64::MAX] {
            assert!(successor(7, entropy) != 7 && continues(7, successor(7, entropy)));
        }
        assert!(!continues(7, 7 | 1 << RUN_BITS));
    }
}
