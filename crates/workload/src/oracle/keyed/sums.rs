//! Each key's growth by periods. It is worked out from scratch whenever a fact behind it has changed.

use super::Scene;
use super::amounts::{Share, Walk};
use crate::oracle::number::Number;
use crate::oracle::rules::time::NEVER;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::SignalId;

/// By the end of the period. A running total has one period, which never ends.
#[derive(Default, PartialEq)]
pub struct Sums {
    pub amounts: BTreeMap<u64, Number>,
    /// The periods with an amount that has no price.
    pub unpriced: BTreeSet<u64>,
    pub is_open: bool,
    /// The end of the period that a running total or a `so_far` shows.
    pub present_ms: u64,
}

impl Sums {
    pub fn amount(&self, end_ms: u64) -> Number {
        self.amounts.get(&end_ms).copied().unwrap_or_default()
    }

    /// `around` gives the start and the end of the period that has a time.
    pub fn of(walk: &Walk, id: SignalId, key: u64, share: Share, around: impl Fn(u64) -> (u64, u64)) -> Self {
        let (mut sums, last) = (Self::default(), Cell::new((0, 0)));
        let end_of = |ms| {
            last.update(
                |(start_ms, end_ms)| if (start_ms..end_ms).contains(&ms) { (start_ms, end_ms) } else { around(ms) },
            );
            last.get().1
        };
        walk.growth(id, key, share, &end_of, &mut |part, lacks_price| {
            let end_ms = end_of(part.at.date_ms);
            *sums.amounts.entry(end_ms).or_default() += part.value;
            sums.unpriced.extend(lacks_price.then_some(end_ms));
        });
        Self { is_open: walk.is_open.take(), ..sums }
    }

    fn add(&mut self, other: &Self) {
        other.amounts.iter().for_each(|(&end_ms, &amount)| *self.amounts.entry(end_ms).or_default() += amount);
        self.unpriced.extend(&other.unpriced);
        self.is_open |= other.is_open;
    }
}

/// All that a reactor's growth rests on.
#[derive(Default)]
struct Basis {
    /// Each signal, and whether all its keys matter. If not, only the reactor's own key or a member's does.
    signals: BTreeMap<SignalId, bool>,
    has_groups: bool,
    /// A quotient of groups is no sum of its members' shares.
    divides_groups: bool,
}

impl Basis {
    /// `depth` counts the groups on the way, and a lookup in another space counts as two.
    fn add(&mut self, scene: Scene, id: SignalId, depth: u32, is_divided: bool) {
        if id.index() >= scene.graph.len() {
            return;
        }
        *self.signals.entry(id).or_default() |= depth > 1 || scene.graph.space(id).is_none();
        let (definition, is_gathering) = (&scene.facts.definitions[id.index()], scene.is_gathering(id));
        self.has_groups |= is_gathering;
        self.divides_groups |= is_gathering && is_divided;
        let inputs = definition.form.all().flat_map(|form| &form.inputs);
        let inputs = inputs.chain(definition.listings.iter().map(|it| &it.input));
        let inputs = BTreeSet::from_iter(inputs.chain(definition.price.iter().flat_map(|it| it.all())));
        for &input in inputs.into_iter().filter(|input| input.index() < scene.graph.len()) {
            let is_foreign = scene.kind(id) == "lookup" && scene.graph.per(input) != scene.graph.per(id);
            let depth = depth + u32::from(is_gathering) + 2 * u32::from(is_foreign);
            self.add(scene, input, depth, is_divided || definition.divides());
        }
    }
}

#[derive(Default)]
struct Known {
    whole: Sums,
    is_current: bool,
    /// Each with whether it is current.
    shares: BTreeMap<Share, (Sums, bool)>,
    /// Of a `so_far`, the one period that it needs.
    period: (u64, u64),
}

#[derive(Default)]
pub struct Memo(BTreeMap<SignalId, (Basis, BTreeMap<u64, Known>)>);

impl Memo {
    pub fn forget_what_is_outdated(&mut self, scene: Scene) {
        for id in scene.graph.ids() {
            let is_fact = scene.graph.is_source(id) || !scene.graph.rests_on_keys(id);
            let keys = if is_fact { &scene.facts.updates(id).touched } else { &scene.shown[id.index()].new_keys };
            for (basis, known) in self.0.values_mut().filter(|_| !keys.is_empty()) {
                let Some(&all_matter) = basis.signals.get(&id) else { continue };
                known.retain(|key, _| !all_matter && !basis.divides_groups && !keys.contains(key));
                for known in known.values_mut().filter(|_| basis.has_groups) {
                    keys.iter().for_each(|&key| known.shares.entry(Share::Member(key)).or_default().1 = false);
                    known.is_current = false;
                }
            }
        }
    }

    fn of(&mut self, scene: Scene, id: SignalId) -> &mut (Basis, BTreeMap<u64, Known>) {
        self.0.entry(id).or_insert_with(|| {
            let mut basis = Basis::default();
            basis.add(scene, id, 0, false);
            (basis, BTreeMap::new())
        })
    }

    pub fn divides_groups(&mut self, scene: Scene, id: SignalId) -> bool {
        self.of(scene, id).0.divides_groups
    }

    pub fn forget(&mut self, id: SignalId, key: u64) {
        self.0.get_mut(&id).map(|(_, known)| known.remove(&key));
    }

    /// Also tells whether they may differ from those of the last call.
    pub fn sums(&mut self, scene: Scene, members: &BTreeSet<u64>, id: SignalId, key: u64) -> (&Sums, bool) {
        let (basis, known) = self.of(scene, id);
        let (known, definition) = (known.entry(key).or_default(), &scene.facts.definitions[id.index()]);
        let (kind, now_ms) = (scene.kind(id), scene.now.date_ms);
        let mut is_new = !(known.period.0..known.period.1).contains(&now_ms);
        if is_new {
            let period = if kind == "so_far" { definition.period_around(now_ms) } else { (0, NEVER) };
            *known = Known { period, ..Known::default() };
        }
        if std::mem::replace(&mut known.is_current, true) {
            return (&known.whole, false);
        }
        let (walk, (start_ms, end_ms)) = (Walk { scene, members, is_open: Cell::new(false) }, known.period);
        let around = |ms| match ms {
            _ if kind == "close" => definition.period_around(ms),
            _ if ms < start_ms => (0, start_ms),
            _ if ms < end_ms => (start_ms, end_ms),
            _ => (end_ms, NEVER),
        };
        let is_split = basis.has_groups && !basis.divides_groups;
        let members = members.iter().filter(|_| is_split).map(|&member| Share::Member(member));
        for share in members.chain([if is_split { Share::Rest } else { Share::Whole }]) {
            let (sums, is_current) = known.shares.entry(share).or_default();
            if !std::mem::replace(is_current, true) {
                let before = std::mem::replace(sums, Sums::of(&walk, id, key, share, around));
                is_new |= before != *sums;
            }
        }
        if is_new {
            known.whole = Sums { present_ms: end_ms, ..Sums::default() };
            known.shares.values().for_each(|(sums, _)| known.whole.add(sums));
        }
        (&known.whole, is_new)
    }
}
