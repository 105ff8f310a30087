//! Tells running totals from levels, and what each reader takes of its inputs.

use super::Setup;
use crate::model::kinds::Port;
use crate::{Data, Graph, Keying, Merge, SignalId, Sort};
use std::collections::BTreeSet;

/// What a reader takes of an input, beside its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feed {
    /// Those of a source.
    Updates,
    /// The dated growth of a running total.
    Amounts,
    /// A level's new values.
    Values,
}

/// What follows for a signal from its kind and its inputs.
#[derive(Clone, Copy, Default)]
pub(super) struct Nature {
    pub is_total: bool,
    has_increments: bool,
    pub has_own_kind: bool,
    relays_own_kind: bool,
    /// It is a running total, or downstream of one.
    pub rests_on_total: bool,
    rests_on_keys: bool,
    /// It is no function of readings and time alone, so as a price it goes by the waves.
    has_memory: bool,
}

impl Setup {
    pub(super) fn has_own_kind(&self) -> bool {
        self.kind.codec.is_authors()
    }

    /// Whether what comes in at this port can be an amount.
    pub(crate) fn takes_amounts(&self, port: &Port) -> bool {
        !port.reads_past && (!self.has_own_kind() || port.reads_each_update || !port.reads_value)
    }

    pub(super) fn has_dated_wiring(&self, nature: Nature) -> bool {
        match self.kind.traits.sort {
            Sort::Level => nature.is_total || (self.has_own_kind() && self.has_state()),
            Sort::Relaying => nature.is_total,
            Sort::Counting | Sort::Adding | Sort::Following => true,
        }
    }

    /// Whether it adds up its inputs' tracks.
    pub(super) fn is_tracking(&self) -> bool {
        self.kind.traits.sort == Sort::Adding && self.recipe.tracking().is_some()
    }

    pub(super) fn feed(&self, input: Nature, is_source: bool) -> Feed {
        let takes_growth = matches!(self.kind.traits.sort, Sort::Relaying | Sort::Following);
        match (is_source, takes_growth) {
            (true, false) => Feed::Updates,
            _ if self.is_tracking() => Feed::Values,
            _ if input.has_increments || (input.is_total && (takes_growth || self.has_own_kind())) => Feed::Amounts,
            _ => Feed::Values,
        }
    }

    fn nature(&self, has_state: bool, inputs: impl Iterator<Item = Nature> + Clone) -> Nature {
        let (kind, has_own_kind) = (&self.kind, self.has_own_kind());
        // A kind that gathers adds up its last input, and may have a mapping before that.
        let summed = inputs.clone().skip(if kind.traits.keying == Keying::Gathers { kind.ports.len() - 1 } else { 0 });
        let relays = kind.traits.sort == Sort::Relaying && summed.clone().all(|input| input.is_total);
        // Only its runs show whether a user's kind passes its growth on. What it does not pass on lies at its wave.
        let may_pass_on = has_own_kind
            && (kind.output == i64::TYPE || kind.output == f64::TYPE)
            && kind.ports.iter().any(|port| self.takes_amounts(port))
            && (has_state || inputs.clone().any(|input| input.is_total));
        let has_increments = kind.has_increments || (relays && summed.clone().all(|input| input.has_increments));
        let is_total = kind.traits.sort == Sort::Adding || relays || may_pass_on || has_increments;
        let rests_on_total = is_total || inputs.clone().any(|input| input.rests_on_total);
        let rests_on_keys = inputs.clone().any(|input| input.rests_on_keys);
        let has_memory = !self.is_pure() || inputs.clone().any(|input| input.has_memory);
        let relays_own_kind = relays && summed.clone().any(|input| input.has_own_kind || input.relays_own_kind);
        Nature { is_total, has_increments, has_own_kind, relays_own_kind, rests_on_total, rests_on_keys, has_memory }
    }
}

impl Graph {
    /// Whether its growth consists of dated amounts.
    #[doc(hidden)]
    pub fn is_total(&self, id: SignalId) -> bool {
        self.natures()[id.index()].is_total
    }

    /// Whether it relays the amounts of a user's kind, whose start only a run can tell.
    pub(crate) fn relays_own_kind(&self, id: SignalId) -> bool {
        self.natures()[id.index()].relays_own_kind
    }

    /// Whether it has `per`, or is downstream of a signal that has.
    #[doc(hidden)]
    pub fn rests_on_keys(&self, id: SignalId) -> bool {
        self.has_keys() && self.natures()[id.index()].rests_on_keys
    }

    /// Tells so of most such prices, and opens no section for it.
    pub(super) fn is_surely_by_waves(&self, price: SignalId) -> bool {
        self.natures().get(price.index()).is_some_and(|it| it.has_memory && !it.rests_on_keys)
    }

    /// Whether its updates are its amounts, in place of its new values.
    #[doc(hidden)]
    pub fn has_increments(&self, id: SignalId) -> bool {
        self.natures()[id.index()].has_increments
    }

    #[doc(hidden)]
    pub fn feed(&self, reactor: SignalId, input: SignalId) -> Feed {
        self.setup(reactor).feed(self.natures()[input.index()], self.is_source(input))
    }

    /// Whether it takes each amount by the wiring of its date. Any other signal goes by its present inputs.
    #[doc(hidden)]
    pub fn has_dated_wiring(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.setup(id).has_dated_wiring(self.natures()[id.index()])
    }

    /// Whether it is a running total of ints that has a divisor at some time. Its amounts then depend on its past.
    #[doc(hidden)]
    pub fn divides(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.divides_by(id, self.setup(id))
    }

    /// Whether it is a plain running total of ints that has a divisor, or that an edit could give one.
    pub(crate) fn keeps_numerator(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.keeps_numerator_by(id, self.setup(id))
    }

    pub(super) fn keeps_numerator_by(&self, reactor: SignalId, setup: &Setup) -> bool {
        let can_divide = setup.kind.traits.divisor.is_some() && setup.kind.output == i64::TYPE;
        can_divide && self.is_total(reactor) && !self.has_parts(reactor)
    }

    /// Whether it is a running total whose amounts cannot be told from its inputs' facts in the reader's engine. It keeps them.
    #[doc(hidden)]
    pub fn has_own_amounts(&self, id: SignalId) -> bool {
        self.divides(id) || (self.gathers(id) && self.is_total(id))
    }

    pub(super) fn divides_by(&self, reactor: SignalId, setup: &Setup) -> bool {
        let Some(name) = setup.kind.traits.divisor else { return false };
        (setup.kind.output == i64::TYPE && self.is_total(reactor))
            && (has_divisor(&setup.params, name)
                || self.changed_measures(reactor).any(|it| has_divisor(&it.params, name)))
    }

    /// Whether the latest edit gives it its first divisor. It then needs all its earlier amounts, since those decide
    /// how the later ones round.
    pub(crate) fn begins_to_divide(&self, id: SignalId) -> bool {
        let had_one = |name| self.dated_before().params(id).iter().any(|(_, params)| has_divisor(params, name));
        self.divides(id) && !self.setup(id).kind.traits.divisor.is_some_and(had_one)
    }

    /// The date of its first divisor.
    pub(crate) fn undivided_until_ms(&self, id: SignalId) -> u64 {
        let has_one = |params: &str| self.setup(id).kind.traits.divisor.is_some_and(|name| has_divisor(params, name));
        self.dated().params(id).iter().find(|(_, params)| has_one(params)).map_or(0, |&(from_ms, _)| from_ms)
    }

    /// Before this time it had amounts of removed signals, which its inputs cannot tell again.
    pub(crate) fn untold_until_ms(&self, id: SignalId) -> u64 {
        self.pulled_by(id).into_iter().map(|id| self.dated().removed_until_ms(id)).max().unwrap_or(0)
    }

    /// The total, and those behind it that work out their amounts from their inputs' when it asks for them.
    pub(super) fn pulled_by(&self, id: SignalId) -> BTreeSet<SignalId> {
        let has_all = |it| self.is_source(it) || (self.has_own_amounts(it) && !self.begins_to_divide(it));
        let (mut seen, mut unvisited) = (BTreeSet::from([id]), vec![id]);
        while let Some(id) = unvisited.pop() {
            unvisited
                .extend(self.dated().wires(id).iter().map(|it| it.input).filter(|&it| !has_all(it) && seen.insert(it)));
        }
        seen
    }

    /// Whether its wiring holds from an edit's wave, whatever date that has.
    pub(crate) fn is_wired_by_the_wave(&self, reactor: SignalId) -> bool {
        self.setup(reactor).kind.traits.sort == Sort::Counting
    }

    pub(crate) fn is_tracking(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.setup(id).is_tracking()
    }

    /// Rising.
    pub(super) fn reactors_of(&self, sort: Sort) -> Vec<SignalId> {
        let (mut found, mut ids) = (Vec::new(), self.ids().skip(self.source_count()));
        self.each_reactor(|setup, _| found.extend(ids.next().filter(|_| self.setups[setup].kind.traits.sort == sort)));
        found
    }

    /// By signal. The first call reads all reactors' inputs.
    pub(super) fn natures(&self) -> &[Nature] {
        self.natures.get_or_init(|| {
            let mut natures = vec![Nature::default(); self.source_count()];
            if self.source_setups.iter().any(|setup| setup.merge == Merge::Sum) {
                for (nature, setup) in natures.iter_mut().zip(self.each_setup()) {
                    let is_total = self.source_setups[setup].merge == Merge::Sum;
                    (nature.is_total, nature.rests_on_total) = (is_total, is_total);
                }
            }
            self.parted_ids()
                .take_while(|&id| self.is_source(id))
                .for_each(|id| natures[id.index()].rests_on_keys = true);
            natures.reserve_exact(self.len() - self.source_count());
            let has_state = Vec::from_iter(self.setups.iter().map(|it| it.has_own_kind() && it.has_state()));
            self.each_reactor(|setup, inputs| {
                natures.push(self.setups[setup].nature(has_state[setup], inputs.iter().map(|it| natures[it.index()])));
            });
            natures
        })
    }
}

fn has_divisor(params: &str, name: &str) -> bool {
    serde_json::from_str(params).is_ok_and(|all: serde_json::Value| all.get(name).is_some_and(|it| it != 1))
}
