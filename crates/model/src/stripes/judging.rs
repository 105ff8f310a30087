//! The rule itself: all that the leader concludes from the nodes' word.

use wavefront_core::rules::{code_fits, holders_needed, is_covered, is_handed_over, minority};

use super::state::{StripeNode, StripeRole, StripeState, Word};
use super::{StripeRule, Stripes};

impl Stripes {
    /// The codes that some checkpoint which is saved, or may yet be, rests on. `None` while the leader cannot tell.
    pub(super) fn needed(&self, state: &StripeState) -> Option<impl Iterator<Item = usize> + use<>> {
        let saved = state.saved.filter(|_| !state.is_written || self.keeps(StripeRule::OldCode));
        let written = (state.is_written && self.keeps(StripeRule::UnsavedStripes)).then(|| state.next_code());
        let known = [saved, written].map(|code| code.filter(|_| state.has_catalog));
        (state.has_catalog || !self.keeps(StripeRule::CatalogFirst)).then(|| known.into_iter().flatten())
    }

    /// Whether `k` fragments are left, whichever minority of either side is lost.
    pub(super) fn is_covered(&self, state: &StripeState, code: usize) -> bool {
        self.are_enough(state, code, |node| node.is_counted(code))
    }

    fn are_enough(&self, state: &StripeState, code: usize, holds: impl Fn(&StripeNode) -> bool) -> bool {
        is_covered(state.sides(holds), self.k[code])
    }

    /// Whether a checkpoint may name it.
    pub(super) fn may_name(&self, state: &StripeState, code: usize) -> bool {
        let is_majority = |&(n, holders): &(usize, usize)| holders >= holders_needed(n, 1).max(self.k[code]);
        match self.keeps(StripeRule::CodedQuorum) {
            true => self.is_covered(state, code),
            false => state.sides(|node| node.is_counted(code)).iter().all(is_majority),
        }
    }

    /// A replica lacks nothing, or only what is covered without it.
    pub(super) fn is_replica(&self, state: &StripeState, node: &StripeNode) -> bool {
        let holds = |other: &StripeNode, code| {
            other.is_counted(code) || (!other.is_heard() && !self.keeps(StripeRule::SilenceLacks))
        };
        let is_covered = |code| self.are_enough(state, code, |other| holds(other, code));
        let is_excused = |code| node.is_counted(code) || is_covered(code) || !self.keeps(StripeRule::Replicas);
        node.has_joined() && node.is_heard() && self.needed(state).is_some_and(|mut codes| codes.all(is_excused))
    }

    /// As the status works it out, with no regard to stripes. `None` if too few are replicas even now.
    pub(super) fn can_lose(&self, state: &StripeState) -> Option<usize> {
        let sides = state.sides(|node| self.is_replica(state, node));
        sides.into_iter().map(|(n, replicas)| replicas.checked_sub(n - minority(n))).min().flatten()
    }

    /// Whether the new side is large enough for every code, so that the change can end.
    pub(super) fn may_begin(&self, joint: &StripeState) -> bool {
        let [_, (n, _)] = joint.sides(|_| true);
        let fits = |code: usize| code_fits(n, self.k[code]) || !self.keeps(StripeRule::Width);
        self.needed(joint).is_some_and(|mut codes| codes.all(fits))
    }

    /// The `k` of the new code that a drain needs, if too few of those that stay are left for the saved one.
    pub(super) fn narrower_k(&self, state: &StripeState) -> Option<usize> {
        let is_present = |node: &StripeNode| !node.is_away();
        let ([_, (n, left)], k) = (state.sides(is_present), self.k[state.saved?]);
        let is_needed = state.change().drained > 0 && left < holders_needed(n, k) && self.keeps(StripeRule::Narrowing);
        (1..k).rfind(|&k| is_needed && is_covered(state.sides(is_present), k))
    }

    /// Whether the new side may go on alone.
    pub(super) fn may_finish(&self, state: &StripeState) -> bool {
        let change = state.change();
        let is_proven = |node: &StripeNode| node.is_audited || !change.needs_audit() || !self.keeps(StripeRule::Audit);
        let is_excused = |node: &StripeNode| match node.word {
            Word::Gone => change.excuses(node.has_joined(), true) && self.keeps(StripeRule::GoneExcused),
            Word::Silent => change.excuses(node.has_joined(), false) || !self.keeps(StripeRule::SilenceIsNoLoss),
            Word::Awaited => !self.keeps(StripeRule::OnlyGoneExcused),
            Word::Holds(_) => false,
        };
        let is_done = |code: usize| {
            let [_, (n, holders)] = state.sides(|it| it.is_counted(code) && is_proven(it));
            let [_, (_, gone)] = state.sides(is_excused);
            is_handed_over(n, holders, gone, self.k[code]) || (holders + gone == n && !self.keeps(StripeRule::Width))
        };
        !self.keeps(StripeRule::Handover) || self.needed(state).is_some_and(|mut codes| codes.all(is_done))
    }

    /// Whether repair owes the node this fragment. A learner may get its own ahead of the change.
    pub(super) fn is_owed(&self, state: &StripeState, node: &StripeNode, code: usize) -> bool {
        let is_needed = self.needed(state).is_some_and(|mut codes| codes.any(|it| it == code));
        let is_wanted = node.role == StripeRole::Learner || !self.is_covered(state, code);
        is_needed && is_wanted && !node.is_counted(code) && (node.is_heard() || !self.keeps(StripeRule::ListingFirst))
    }
}
