//! Finds the sums that one amount reaches along many paths, as when each subtotal gets a percentage of itself.
//!
//! An amount travels once along each path, so each such layer would double the work. Where that is exact, the sum
//! [joins](crate::engine::plain::pieces::join) what has parted. Any other graph of too many paths is refused.

use crate::{Graph, GraphError, RuleSet, SignalId, Sort};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Up to so many paths of ints stay apart.
const APART_MAX: u32 = 4;
/// Floats stay apart up to this, since only then do they add up the same in any order.
const UNJOINED_MAX: u32 = 32;

#[derive(Default)]
pub(super) struct Paths {
    joining: BTreeSet<SignalId>,
    /// The totals whose amounts reach one of those.
    feeding: BTreeSet<SignalId>,
    /// Each with the signal whose amounts reach it too often.
    overrun: BTreeMap<SignalId, SignalId>,
}

/// Of the signals behind a sum, one whose amounts reach it most often, and how often. It stands for all the others.
type PathOrigin = (SignalId, u32);

/// Gives a sum's own, and whether that comes by several of its inputs.
fn together(inputs: impl Iterator<Item = PathOrigin>) -> Option<(PathOrigin, bool)> {
    let mut counts = FxHashMap::<SignalId, (u32, bool)>::default();
    for (origin, more) in inputs {
        counts
            .entry(origin)
            .and_modify(|(count, meets)| (*count, *meets) = (count.saturating_add(more), true))
            .or_insert((more, false));
    }
    let most = counts.into_iter().max_by_key(|&(origin, (count, _))| (count, Reverse(origin)));
    most.map(|(origin, (count, meets))| ((origin, count), meets))
}

impl Graph {
    /// Whether a sum makes one of the parts of an amount that reach it along several paths.
    pub(crate) fn joins_paths(&self, id: SignalId) -> bool {
        self.rule_set() >= RuleSet::Five
            && !self.is_source(id)
            && self.is_sum_of_totals(id)
            && self.paths().joining.contains(&id)
    }

    /// Whether a total must tell each amount. One that a path had summed would not be joined, and so round otherwise.
    pub(crate) fn feeds_a_join(&self, id: SignalId) -> bool {
        self.rule_set() >= RuleSet::Five && self.paths().feeding.contains(&id)
    }

    /// Whether any sum of floats joins paths.
    pub(super) fn joins_floats(&self) -> bool {
        self.find_paths().joining.iter().any(|&id| self.setup(id).takes_floats())
    }

    /// Refuses too many paths that cannot be joined, unless the `old` graph had them.
    pub(super) fn check_paths(&self, old: Option<&Graph>) -> Result<(), GraphError> {
        let had = |id| {
            old.is_some_and(|old| old.find(self.name(id)).is_some_and(|was| old.paths().overrun.contains_key(&was)))
        };
        // The graph has no dates yet, so nothing may be kept of this.
        let overrun = (self.rule_set() >= RuleSet::Five).then(|| self.find_paths().overrun);
        let Some((id, origin)) = overrun.into_iter().flatten().find(|(id, _)| !had(*id)) else { return Ok(()) };
        let problem = format!(
            "each amount of {:?} would reach it more than {UNJOINED_MAX} times, and float weights or prices, a `divisor` \
             of ints or a reader of single updates keep those apart: add a percentage with one `linear`, such as of the weight 1.05",
            crate::types::error::excerpt(self.name(origin))
        );
        Err(GraphError::about("reactor", self.name(id), problem))
    }

    fn is_sum_of_totals(&self, reactor: SignalId) -> bool {
        self.setup(reactor).kind.traits.sort == Sort::Relaying && self.is_total(reactor) && !self.gathers(reactor)
    }

    fn paths(&self) -> &Paths {
        self.demands().paths.get_or_init(|| self.find_paths())
    }

    fn find_paths(&self) -> Paths {
        // For each sum, back to the nearest divisor, and with all that no sum has joined.
        let (mut paths, mut origins) = (Paths::default(), FxHashMap::<SignalId, [PathOrigin; 2]>::default());
        let mut ids = self.ids().skip(self.source_count());
        let counted = std::cell::LazyCell::new(|| self.read_one_by_one());
        let spares_floats = self.rule_set() >= RuleSet::Six && !self.lineage.joins_floats_early;
        // The totals whose amounts have float factors. A sum of those is rounded.
        let mut weighed = FxHashSet::default();
        self.each_reactor(|setup, inputs| {
            let (id, kind) = (ids.next().expect("each has one"), &self.setups[setup].kind);
            let weighs = kind.traits.weights.is_some() || kind.ports.iter().any(|port| port.reads_past);
            if self.setups[setup].takes_floats() && (weighs || inputs.iter().any(|it| weighed.contains(it))) {
                weighed.extend(self.is_total(id).then_some(id));
            }
            if kind.traits.sort != Sort::Relaying || !self.is_total(id) || self.gathers(id) {
                return;
            }
            let of = |nth: usize| together(inputs.iter().map(|it| origins.get(it).map_or((*it, 1), |own| own[nth])));
            let (Some((undivided, meets)), Some((mut unjoined, _))) = (of(0), of(1)) else { return };
            if meets && undivided.1 > APART_MAX && !counted.contains(&id) {
                let is_spared = spares_floats && self.setups[setup].takes_floats() && undivided.1 <= UNJOINED_MAX;
                paths.joining.extend((!is_spared).then_some(id));
                // A graph that has such a sum keeps it, and takes its amounts back as it has added them.
                let rounds = self.rule_set() >= RuleSet::Six && weighed.contains(&id) && undivided.1 > UNJOINED_MAX;
                paths.overrun.extend(rounds.then_some((id, undivided.0)));
                unjoined.1 = inputs.iter().filter_map(|it| origins.get(it)).map(|own| own[1].1).fold(1, u32::max);
            }
            paths.overrun.extend((unjoined.1 > UNJOINED_MAX).then_some((id, unjoined.0)));
            origins.insert(id, [if self.divides_by(id, &self.setups[setup]) { (id, 1) } else { undivided }, unjoined]);
        });
        let mut unvisited = Vec::from_iter(paths.joining.iter().copied().filter(|&id| self.setup(id).takes_floats()));
        let mut rounds = false;
        while let Some(id) = unvisited.pop() {
            rounds |= self.setup(id).takes_floats() && self.setup(id).kind.traits.weights.is_some();
            let new = self.inputs(id).iter().copied().filter(|&input| paths.feeding.insert(input));
            unvisited.extend(new.filter(|&input| !self.is_source(input) && self.is_sum_of_totals(input)));
        }
        paths.feeding.retain(|_| rounds);
        paths
    }

    /// The totals whose increments some reader takes as updates, also through sums.
    fn read_one_by_one(&self) -> BTreeSet<SignalId> {
        let mut found = BTreeSet::new();
        self.each_reactor_backwards(|id, setup, inputs| {
            let is_linear = matches!(setup.kind.traits.sort, Sort::Relaying | Sort::Following) && !found.contains(&id);
            let takes_updates =
                setup.has_own_kind() || setup.kind.ports.iter().any(|it| it.reads_each_update || !it.reads_value);
            if !is_linear && (takes_updates || setup.kind.traits.sort != Sort::Level) {
                found.extend(inputs.iter().copied().chain(self.reseated(id)).filter(|&it| self.has_increments(it)));
            }
        });
        found
    }
}
