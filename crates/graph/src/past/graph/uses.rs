//! What a reactor needs of its inputs by past rules.

use crate::model::kinds::Port;
use crate::types::change::{HANDOVER, REPORT, SPLIT};
use crate::{Change, Graph, RuleSet, SignalId, Value};

/// The news of an input for which a reactor runs, beside its updates. What other readers need does not run it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Wants(u8);

impl Wants {
    /// A source's value that changes without an update, as with a new `initial`.
    pub const VALUE: Self = Self(1);
    /// The sorts of changes that a reactor [passes on](super::Passing).
    const OWN: Self = Self(2);
    const SOURCES: Self = Self(4);
    const REPORTS: Self = Self(8);
    pub const ALL: Self = Self(15);

    #[inline]
    pub fn sort_of(passed: &Change<Value>) -> Self {
        match passed.origin {
            None | SPLIT | HANDOVER => Self::OWN,
            REPORT => Self::REPORTS,
            Some(_) => Self::SOURCES,
        }
    }

    #[inline]
    pub fn has(self, news: Self) -> bool {
        self.0 & news.0 != 0
    }

    #[must_use]
    pub fn with(self, news: Self, is_wanted: bool) -> Self {
        Self(self.0 | (news.0 * u8::from(is_wanted)))
    }
}

impl Graph {
    pub(in crate::past) fn read_value(&self, reactor: SignalId, input: SignalId, port: &Port) -> bool {
        port.reads_value || (self.rule_set() > RuleSet::Two && self.reads_value(reactor, input, port))
    }

    pub(in crate::past) fn wants(&self, reactor: SignalId, input: SignalId, port: &Port) -> Wants {
        if self.rule_set() == RuleSet::Two {
            return Wants::ALL;
        }
        if self.is_source(input) {
            return Wants::default().with(Wants::VALUE, self.read_value(reactor, input, port));
        }
        let passing = self.passing(reactor);
        let relays = passing.own && self.setup(reactor).is_stateless(self.rule_set());
        Wants::VALUE
            .with(Wants::OWN, port.reads_each_update || relays || self.setup(input).kind.has_increments)
            .with(Wants::SOURCES, port.reads_past || passing.sources)
            .with(Wants::REPORTS, self.hears_reports(self.kind(reactor)))
    }

    /// Whether it is of a kind that goes on from what a source knows when that becomes its input.
    pub(in crate::past) fn follows_meters(&self, id: SignalId) -> bool {
        self.hears_reports(self.kind(id)) || self.keeps_samples(id)
    }

    /// Whether it is a `register` or an `energy`, which keep what they counted of an input that they lose.
    pub(in crate::past) fn keeps_samples(&self, id: SignalId) -> bool {
        self.is_mended(self.kind(id), &["register", "energy"])
    }

    /// Whether the kind reads [reports](REPORT).
    pub(super) fn hears_reports(&self, kind: &str) -> bool {
        self.is_mended(kind, &["fresh", "fresh_sum", "fresh_keys", "stale_keys"])
    }

    /// Whether it is one of these standard kinds, and past rule set two.
    pub(super) fn is_mended(&self, kind: &str, among: &[&str]) -> bool {
        self.rule_set() > RuleSet::Two && among.contains(&kind) && self.kinds.is_standard(kind)
    }

    /// The sources of the formulas that a signal reads over time.
    pub(in crate::past) fn formula_sources(&self, id: SignalId) -> Vec<SignalId> {
        let formulas = (!self.is_source(id)).then(|| self.formulas(id)).into_iter().flatten();
        formulas.flat_map(|formula| Vec::from_iter(formula.sources().map(|(source, _)| source))).collect()
    }
}
