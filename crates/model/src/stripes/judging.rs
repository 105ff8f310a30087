//! The rule itself: all that the leader concludes from the nodes' word.

use wavefront_core::rules::{code_fits, holders_needed, is_covered, is_handed_over, minority};

use super::state::{Node, Role, State, Word};
use super::{Rule, Stripes};

impl Stripes {
    /// The codes that some checkpoint which is saved, or may yet be, rests on. `None` while the leader cannot tell.
    pub(super) fn needed(&self, state: &State) -> Option<impl Iterator<Item = usize> + use<>> {
        let saved = state.saved.filter(|_| !state.is_written || self.keeps(Rule::OldCode));
        let written = (state.is_written && self.keeps(Rule::UnsavedStripes)).then(|| state.next_code());
        let known = [saved, written].map(|code| code.filter(|_| state.has_catalog));
        (state.has_catalog || !self.keeps(Rule::CatalogFirst)).then(|| known.into_iter().flatten())
    }

    /// Whether `k` fragments are left, whichever minority of either side is lost.
    pub(super) fn is_covered(&self, state: &State, code: usize) -> bool {
        self.are_enough(state, code, |node| node.is_counted(code))
    }

    fn are_enough(&self, state: &State, code: usize, holds: impl Fn(&Node) -> bool) -> bool {
        is_covered(state.sides(holds), self.k[code])
    }

    /// Whether a checkpoint may name it.
    pub(super) fn may_name(&self, state: &State, code: usize) -> bool {
        let is_majority = |&(n, holders): &(usize, usize)| holders >= holders_needed(n, 1).max(self.k[code]);
        match self.keeps(Rule::CodedQuorum) {
            true => self.is_covered(state, code),
            false => state.sides(|node| node.is_counted(code)).iter().all(is_majority),
        }
    }

    /// A replica lacks nothing, or only what is covered without it.
    pub(super) fn is_replica(&self, state: &State, node: &Node) -> bool {
        let holds =
            |other: &Node, code| other.is_counted(code) || (!other.is_heard() && !self.keeps(Rule::SilenceLacks));
        let is_covered = |code| self.are_enough(state, code, |other| holds(other, code));
        let is_excused = |code| node.is_counted(code) || is_covered(code) || !self.keeps(Rule::Replicas);
        node.has_joined() && node.is_heard() && self.needed(state).is_some_and(|mut codes| codes.all(is_excused))
    }

    /// As the status works it out, with no regard to stripes. `None` if too few are replicas even now.
    pub(super) fn can_lose(&self, state: &State) -> Option<usize> {
        let sides = state.sides(|node| self.is_replica(state, node));
        sides.into_iter().map(|(n, replicas)| replicas.checked_sub(n - minority(n))).min().flatten()
    }

    /// Whether the new side is large enough for every code, so that the change can end.
    pub(super) fn may_begin(&self, joint: &State) -> bool {
        let [_, (n, _)] = joint.sides(|_| true);
        let fits = |code: usize| code_fits(n, self.k[code]) || !self.keeps(Rule::Width);
        self.needed(joint).is_some_and(|mut codes| codes.all(fits))
    }

    /// The `k` of the new code that a drain needs, if too few of those that stay are left for the saved one.
    pub(super) fn narrower_k(&self, state: &State) -> Option<usize> {
        let is_present = |node: &Node| !node.is_away();
        let ([_, (n, left)], k) = (state.sides(is_present), self.k[state.saved?]);
        let is_needed = state.change().drained > 0 && left < holders_needed(n, k) && self.keeps(Rule::Narrowing);
        (1..k).rfind(|&k| is_needed && is_covered(state.sides(is_present), k))
    }

    /// Whether the new side may go on alone.
    pub(super) fn may_finish(&self, state: &State) -> bool {
        let change = state.change();
        let is_proven = |node: &Node| node.is_audited || !change.needs_audit() || !self.keeps(Rule::Audit);
        let is_excused = |node: &Node| match node.word {
            Word::Gone => change.excuses(node.has_joined(), true) && self.keeps(Rule::GoneExcused),
            Word::Silent => change.excuses(node.has_joined(), false) || !self.keeps(Rule::SilenceIsNoLoss),
            Word::Awaited => !self.keeps(Rule::OnlyGoneExcused),
            Word::Holds(_) => false,
        };
        let is_done = |code: usize| {
            let [_, (n, holders)] = state.sides(|it| it.is_counted(code) && is_proven(it));
            let [_, (_, gone)] = state.sides(is_excused);
            is_handed_over(n, holders, gone, self.k[code]) || (holders + gone == n && !self.keeps(Rule::Width))
        };
        !self.keeps(Rule::Handover) || self.needed(state).is_some_and(|mut codes| codes.all(is_done))
    }

    /// Whether repair owes the node this fragment. A learner may get its own ahead of the change.
    pub(super) fn is_owed(&self, state: &State, node: &Node, code: usize) -> bool {
        let is_needed = self.needed(state).is_some_and(|mut codes| codes.any(|it| it == code));
        let is_wanted = node.role == Role::Learner || !self.is_covered(state, code);
        is_needed && is_wanted && !node.is_counted(code) && (node.is_heard() || !self.keeps(Rule::ListingFirst))
    }
}
