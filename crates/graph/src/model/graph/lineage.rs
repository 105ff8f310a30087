//! What a graph takes over from the one that it replaces, beside its signals.

use super::Setup;
use crate::types::zones::Atlas;
use crate::{Graph, GraphError, RuleSet};

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Lineage {
    pub rule_set: RuleSet,
    pub edits: u64,
    /// If its rules were raised: no wave of the release before was later than this.
    pub stopped_ms: Option<u64>,
    /// The rules that followed past ones, unless that was rule set four.
    pub upgraded_to: Option<RuleSet>,
    /// A hash of the packed edit that led to it. Version 4 recorded none.
    pub made_by: Option<u64>,
    /// Version 5 has joined its floats along few paths, and what it has added must be taken back in the same way.
    pub joins_floats_early: bool,
}

impl Lineage {
    /// Of a graph that is stored without one.
    pub const UNSTATED: Self = Self {
        rule_set: RuleSet::Two,
        edits: 0,
        stopped_ms: None,
        upgraded_to: None,
        made_by: None,
        joins_floats_early: false,
    };
}

impl Graph {
    #[doc(hidden)]
    #[inline]
    pub fn rule_set(&self) -> RuleSet {
        self.lineage.rule_set
    }

    /// The same signals, computed by these rules.
    #[doc(hidden)]
    pub fn under(self, rule_set: RuleSet) -> Self {
        let (before, mut lineage) = (self.rule_set(), Lineage { rule_set, ..self.lineage });
        lineage.joins_floats_early |= before == RuleSet::Five && rule_set > before && self.joins_floats();
        let leaves_four = before == RuleSet::Four && rule_set > RuleSet::Four;
        let comes_to_six = !before.is_past() && before < RuleSet::Six && rule_set >= RuleSet::Six;
        let graph = if leaves_four && comes_to_six { self.marking_the_readers_of_sums() } else { self };
        let graph = if leaves_four { graph.noting_replacements() } else { graph }.with_lineage(lineage);
        if comes_to_six {
            graph.noting_former_levels().marking_the_untraced(before).noting_unrecorded_departures()
        } else if before == RuleSet::Six && rule_set > before {
            graph.marking_the_held_totals()
        } else {
            graph
        }
    }

    /// Until an upgrade is finished, the release before must be able to run it.
    pub(super) fn check_kinds_are_in_force(&self) -> Result<(), GraphError> {
        let is_early = |setup: &Setup| setup.recipe.since() > self.rule_set();
        let mut reactors = self.ids().skip(self.source_count());
        let early = self.setups.iter().any(is_early).then(|| reactors.find(|&id| is_early(self.setup(id))));
        early.flatten().map_or(Ok(()), |id| {
            let (kind, version) = (self.kind(id), self.setup(id).recipe.since().number());
            let problem =
                format!("this {kind} needs version {version}: upgrade every node, and run `wavefront upgrade finish`");
            Err(GraphError::about("reactor", self.name(id), problem))
        })
    }

    /// How many edits have led to it. Unlike its [digest](Self::digest), that never comes back when an edit is undone.
    #[doc(hidden)]
    pub fn edits(&self) -> u64 {
        self.lineage.edits
    }

    pub(crate) fn with_lineage(mut self, lineage: Lineage) -> Self {
        let kinds = self.kinds.under(lineage.rule_set);
        if kinds.are_past() != self.kinds.are_past() {
            let mut atlas = Atlas::pinned(kinds.zones(), self.zones.clone());
            for setup in self.setups.iter_mut().filter(|setup| !setup.kind.codec.is_authors()) {
                // Only params that past rules do not know can fail, and no stored graph of theirs has such.
                if let Ok(reopened) =
                    Setup::reopened(&kinds, &mut atlas, &setup.kind.name, setup.kind_hash, &setup.params)
                {
                    *setup = reopened;
                }
            }
        }
        let (readers, natures, demands) = Default::default();
        Self { kinds, lineage, past: self.past.unsurveyed(), readers, natures, demands, ..self }
    }
}
