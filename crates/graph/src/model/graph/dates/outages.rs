//! The outages from before an edit, which are no part of any age to the reactors that it adds.
//!
//! The graph's first source notes each. The edit asks it, and its settlement tells every engine. Version 4 has fixed the
//! fields of both messages, so an outage travels as a spell of errors: of no wave in the one, and of no signal in the other.

use super::{Kept, Spell};
use crate::types::outages::Outages;
use crate::{Graph, RuleSet, SignalId, Tracking};

const NO_WAVE: u64 = u64::MAX;
const NO_SIGNAL: SignalId = SignalId(u32::MAX);

impl Outages {
    fn of<'a>(spells: impl Iterator<Item = &'a Spell>) -> Self {
        Self(
            spells.filter(|spell| is_outage(spell)).map(|it| (it.end.0, it.end.0.saturating_sub(it.start.0))).collect(),
        )
    }

    pub(crate) fn spells(&self) -> impl Iterator<Item = Spell> {
        self.0.iter().map(|&(end_ms, length_ms)| (end_ms.saturating_sub(length_ms), NO_WAVE)..(end_ms, 0))
    }
}

pub(super) fn is_outage(spell: &Spell) -> bool {
    spell.start.1 == NO_WAVE
}

impl Graph {
    /// The source that notes outages. If it has keys, its first part does.
    pub(crate) fn timekeeper(&self) -> Option<SignalId> {
        (self.rule_set() >= RuleSet::Five && self.source_count() > 0).then_some(SignalId(0))
    }

    /// As of the latest edit that has asked for them.
    pub(crate) fn outages(&self) -> Outages {
        Outages::of(self.settlement().into_iter().flat_map(|it| &it.judgement.errors).map(|(_, spell)| spell))
    }

    /// That of the `old` graph, if this one has a use for its notes or may lose them.
    pub(super) fn asked_for_outages(&self, old: &Graph) -> Option<SignalId> {
        let watches_ages = self.setups.iter().any(|setup| setup.recipe.tracking() == Some(Tracking::Newest));
        let goes_on = |id, was| self.predecessor(id, old) == Some(was) && !self.converts(id, old, was);
        old.timekeeper().filter(|&was| watches_ages || !self.timekeeper().is_some_and(|id| goes_on(id, was)))
    }

    pub(super) fn judge_outages(&self, old: &Graph, kept: &impl Fn(SignalId) -> Kept) -> Vec<(SignalId, Spell)> {
        let mut all = Outages::of(self.asked_for_outages(old).map(kept).unwrap_or_default().errors.iter());
        all.follow(&old.outages());
        all.spells().map(|spell| (NO_SIGNAL, spell)).collect()
    }
}
