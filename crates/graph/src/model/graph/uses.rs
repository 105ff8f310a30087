//! What an engine holds for a reactor that it owns.

use crate::model::kinds::Port;
use crate::{Feed, Graph, SignalId, Sort, Tracking};
use std::collections::BTreeSet;
use std::ops::BitOrAssign;

/// A set of ways to hold a signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Use(u8);

impl Use {
    pub const NONE: Self = Self(0);
    /// A source whose updates are only tallied.
    pub(crate) const HELD: Self = Self(1);
    pub(crate) const EACH_UPDATE: Self = Self(0b11);
    /// A copy of a source that has its value has all else too.
    pub const VALUE: Self = Self(0b111);
    /// Another engine's reactor, with what is recorded of it.
    pub const FACTS: Self = Self(0b1111);
    pub const OWN: Self = Self(0b1_1111);

    /// Whether what an engine saves with this use suffices for the other.
    pub fn covers(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl BitOrAssign for Use {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Graph {
    /// All that a signal's engine holds for it, each with what it does with it. A signal may come several times.
    ///
    /// It takes and gives part ids in place of keyed signals, whose own ids use nothing. A reactor that gathers over
    /// keys uses its partial parts, and only those use its inputs.
    #[doc(hidden)]
    pub fn uses(&self, id: SignalId) -> impl Iterator<Item = (SignalId, Use)> {
        let keyed = self.keyed_uses(id);
        let ported = (keyed.is_none() && !self.is_source(id)).then(|| self.ported(id)).into_iter().flatten();
        let others = keyed.unwrap_or_else(|| self.further_uses(id));
        ported.map(move |(input, port)| (input, self.use_at(id, input, port))).chain(others)
    }

    /// What its engine holds for it beside its present inputs. Some of those may come too.
    #[doc(hidden)]
    pub fn held(&self, id: SignalId) -> Vec<SignalId> {
        self.further_uses(id).into_iter().map(|(held, _)| held).collect()
    }

    /// All that is [held](Self::held) and is no input, each after its reactor, rising.
    #[doc(hidden)]
    pub fn all_held(&self) -> &[(SignalId, SignalId)] {
        &self.all_readers().further
    }

    /// Those of its [readers](Self::readers) that have it among their inputs.
    pub fn present_readers(&self, id: SignalId) -> Vec<SignalId> {
        let further = &self.all_readers().further;
        self.readers(id).iter().copied().filter(|&reader| further.binary_search(&(reader, id)).is_err()).collect()
    }

    /// For a reactor that watches meters: each input, with each signal whose keys are that input's meters.
    #[doc(hidden)]
    pub fn leaves(&self, reactor: SignalId) -> Vec<(SignalId, SignalId)> {
        self.inputs(reactor).iter().flat_map(|input| self.leaves_of(input).iter().map(|&leaf| (*input, leaf))).collect()
    }

    pub(super) fn leaves_of<'a>(&'a self, input: &'a SignalId) -> &'a [SignalId] {
        if self.is_tracking(*input) { self.inputs(*input) } else { std::slice::from_ref(input) }
    }

    /// The signals that must stay ahead of a reactor, whatever it lists after an edit.
    pub(super) fn forerunners(&self, reactor: SignalId) -> Vec<SignalId> {
        self.forerunners_by_past_rules(reactor).unwrap_or_else(|| {
            let is_dated = |port: &Port| self.has_dated_wiring(reactor) && self.setup(reactor).takes_amounts(port);
            let present = self
                .ported(reactor)
                .filter(|(input, port)| !self.is_source(*input) && (port.reads_past || is_dated(port)));
            present.map(|(input, _)| input).chain(self.reseated(reactor)).chain(self.changed_prices(reactor)).collect()
        })
    }

    /// Whether the reactor can tell the input's value. A user's kind may ask of any one input whether it is missing.
    pub(crate) fn reads_value(&self, reactor: SignalId, input: SignalId, port: &Port) -> bool {
        let may_be_missing = || self.is_source(input) && self.options(input).starts_empty;
        port.reads_value || (port.reads_each_update && self.setup(reactor).has_own_kind() && may_be_missing())
    }

    fn use_at(&self, reactor: SignalId, input: SignalId, port: &Port) -> Use {
        match self.is_source(input) {
            _ if self.is_tracking(reactor) => self.use_of_facts(input),
            // Only a copy that has the value has the undated updates.
            true if self.may_restate_the_past() && self.keeps_undated(input) => Use::VALUE,
            true if self.reports_unkept() && self.wants_pieces(reactor) => Use::VALUE,
            true if !self.reads_value(reactor, input, port) && port.reads_each_update => Use::EACH_UPDATE,
            true if !self.reads_value(reactor, input, port) => Use::HELD,
            _ => Use::VALUE,
        }
    }

    pub(super) fn use_of_facts(&self, id: SignalId) -> Use {
        if self.is_source(id) { Use::VALUE } else { Use::FACTS }
    }

    fn further_uses(&self, id: SignalId) -> Vec<(SignalId, Use)> {
        if self.is_source(id) {
            return Vec::new();
        }
        if let Some(uses) = self.uses_by_past_rules(id).or_else(|| self.uses_of_parts(id)) {
            return uses;
        }
        let (setup, with_facts) = (self.setup(id), |held| (held, self.use_of_facts(held)));
        let ports = setup.kind.ports.iter().filter(|port| setup.takes_amounts(port));
        let formers = ports.flat_map(|port| self.reseated(id).map(move |input| (input, self.use_at(id, input, port))));
        let (mut uses, mut may_reprice) = (Vec::from_iter(formers), false);
        uses.extend(self.inherited_price_sources(id).inspect(|_| may_reprice = true).map(with_facts));
        uses.extend(self.former_level_sources(id).map(|source| (source, Use::EACH_UPDATE)));
        for (price, used) in self.price_uses(id) {
            uses.extend(used.sources.iter().copied().chain(used.is_ever_by_waves.then_some(price)).map(with_facts));
            may_reprice |= used.is_ever_by_waves || used.can_come_late();
        }
        if may_reprice && setup.kind.traits.sort == Sort::Adding {
            let needs_only_readings = |held| self.is_source(held) && !self.keeps_undated(held);
            let pulled = self.pulled(id).into_iter();
            uses.extend(
                pulled.map(|held| if needs_only_readings(held) { (held, Use::HELD) } else { with_facts(held) }),
            );
        }
        if setup.kind.traits.names_inputs {
            uses.extend(self.named_sources(id).map(|(source, _)| with_facts(source)));
        }
        if setup.recipe.tracking() == Some(Tracking::Newest) {
            uses.extend(self.leaves(id).into_iter().map(|(_, leaf)| with_facts(leaf)));
        }
        uses
    }

    /// The signals whose facts tell all the reactor's amounts.
    fn pulled(&self, reactor: SignalId) -> Vec<SignalId> {
        let (mut found, mut unvisited, mut pulled) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut first = Some(reactor);
        while let Some(id) = first.take().or_else(|| unvisited.pop()) {
            for input in self.meters(id).chain(self.reseated(id)) {
                let has_own_facts = self.is_source(input) || self.has_own_amounts(input);
                if !has_own_facts && self.feed(id, input) == Feed::Amounts && !self.has_own_kind(input) {
                    unvisited.extend(found.insert(input).then_some(input));
                } else if has_own_facts || self.keeps_series(input) {
                    pulled.push(input);
                }
            }
        }
        pulled
    }
}
