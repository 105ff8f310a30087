//! Puts the keyed signals of a graph in groups, so that the parts of a group with one number can share a cell.
//!
//! Keyed signals have odd *tiers* and plain ones even tiers. An edge stays within a tier only between two plain signals,
//! or from a part to the same part of another signal. So nothing that is plain waits for keys that it does not rest on.

use super::reliance::{Reliance, reliances};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Graph, Part, SignalId};

/// A keyed signal's own parts, or the partial ones of a reactor that gathers. It is named by the first.
type Side = Part;

/// Every edge between two groups leads to the later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SignalGroup {
    pub tier: u32,
    /// Its place among the graph's.
    pub space: usize,
    reliance: Reliance,
}

#[derive(Default)]
pub(super) struct Tiers {
    pub groups: BTreeMap<Side, SignalGroup>,
    /// Of the plain signals that rest on keys. All others have 0.
    pub plain: BTreeMap<SignalId, u32>,
    /// Of those others, the ones that keyed signals rest on. They get cells of their own. Else a batch for any signal
    /// beside them would count as reaching the keyed cells, and wait for those.
    pub feeding: BTreeSet<SignalId>,
    /// Whether one cell will do for them: they are cheap, and none has a user's kind that the others would wait for.
    pub is_feeding_light: bool,
}

/// What a wave may cost the [feeding](Tiers::feeding) signals together.
const FEEDING_NS_MAX: u64 = 200_000;

/// A reactor's side, with the sides and the plain signals that it uses.
struct TierReader {
    side: Side,
    space: usize,
    aligned: BTreeSet<Side>,
    whole: BTreeSet<Side>,
    plain: BTreeSet<SignalId>,
}

impl Tiers {
    pub fn new(graph: &Graph) -> Self {
        let sides = graph.part_ids().filter_map(|id| graph.part(id)).filter(|part| part.index == 0);
        let (sources, reactors): (Vec<_>, Vec<_>) = sides.partition(|side| graph.is_source(side.signal));
        let readers = Vec::from_iter(reactors.into_iter().map(|side| TierReader::new(graph, side)));
        let (reliances, mut floors) = (reliances(graph), vec![1; graph.spaces().len()]);
        let mut best = Self::earliest(graph, &readers, &reliances, &floors);
        // Each group keeps its own copy of the readings, so a space's reactors wait for its last if that joins some.
        for space in 0..floors.len() {
            let last = best.groups.values().filter(|group| group.space == space).map(|group| group.tier).max();
            let before = std::mem::replace(&mut floors[space], last.unwrap_or(1));
            match Self::earliest(graph, &readers, &reliances, &floors) {
                later if later.group_count() < best.group_count() => best = later,
                _ => floors[space] = before,
            }
        }
        for source in sources {
            let space = space_of(graph, source);
            let own = readers.iter().filter(|it| it.aligned.contains(&source)).map(|it| best.groups[&it.side]);
            let any = || best.groups.values().copied().filter(|it| it.space == space && it.reliance == 0).min();
            let home = own.min_by_key(|group| (group.reliance.count_ones(), *group)).or_else(any);
            best.groups.insert(source, home.unwrap_or(SignalGroup { tier: 1, space, reliance: 0 }));
        }
        best.find_feeding(graph, &readers);
        best
    }

    fn find_feeding(&mut self, graph: &Graph, readers: &[TierReader]) {
        let mut found = BTreeSet::from_iter(readers.iter().flat_map(|reader| &reader.plain).copied());
        let (mut unvisited, mut left_ns) = (Vec::from_iter(found.iter().copied()), Some(FEEDING_NS_MAX));
        while let Some(id) = unvisited.pop() {
            left_ns = left_ns.and_then(|ns| ns.checked_sub(graph.cost_hint_ns(id))).filter(|_| !graph.has_own_kind(id));
            let plain = graph.uses(id).map(|(used, _)| used).filter(|&used| graph.part(used).is_none());
            unvisited.extend(plain.filter(|&used| found.insert(used)));
        }
        found.retain(|id| !self.plain.contains_key(id));
        (self.feeding, self.is_feeding_light) = (found, left_ns.is_some());
    }

    fn group_count(&self) -> usize {
        BTreeSet::from_iter(self.groups.values()).len()
    }

    /// Of the reactors. No side comes before the floor of its space.
    fn earliest(graph: &Graph, readers: &[TierReader], reliances: &[Reliance], floors: &[u32]) -> Self {
        let (mut tiers, mut passed) = (Self::default(), SignalId(0));
        for TierReader { side, space, aligned, whole, plain } in readers {
            tiers.spread(graph, std::mem::replace(&mut passed, side.signal)..side.signal);
            let tier_of = |side| tiers.groups.get(side).map(|group: &SignalGroup| group.tier);
            let tier = (aligned.iter().filter_map(tier_of))
                .chain(whole.iter().filter_map(tier_of).map(|tier| tier + 2))
                .chain(plain.iter().filter_map(|id| tiers.plain.get(id)).map(|tier| tier + 1))
                .fold(floors[*space], u32::max);
            let reliance = reliances[side.signal.index() - graph.source_count()];
            tiers.groups.insert(*side, SignalGroup { tier, space: *space, reliance });
            tiers.plain.extend(graph.space(side.signal).is_none().then_some((side.signal, tier + 1)));
        }
        tiers.spread(graph, passed..SignalId(graph.len() as u32));
        tiers
    }

    /// Hands the tiers of these plain signals on to their plain readers.
    fn spread(&mut self, graph: &Graph, mut ids: std::ops::Range<SignalId>) {
        while let Some((&id, &tier)) = self.plain.range(ids.clone()).next() {
            for &reader in graph.readers(id).iter().filter(|&&reader| !graph.has_parts(reader)) {
                self.plain.entry(reader).and_modify(|own| *own = tier.max(*own)).or_insert(tier);
            }
            ids.start = SignalId(id.0 + 1);
        }
    }
}

impl TierReader {
    fn new(graph: &Graph, side: Side) -> Self {
        let (aligned, whole, plain) = Default::default();
        let mut reader = Self { side, space: space_of(graph, side), aligned, whole, plain };
        for (id, _) in graph.uses(graph.part_id(side)) {
            match graph.part(id) {
                None => reader.plain.insert(id),
                Some(part) if part.index == 0 && !part.is_partial && space_of(graph, part) == reader.space => {
                    reader.aligned.insert(part)
                }
                Some(part) => reader.whole.insert(Part { index: 0, ..part }),
            };
        }
        reader
    }
}

fn space_of(graph: &Graph, part: Part) -> usize {
    graph.spaces().partition_point(|space| space.name < graph.space_of_part(part).name)
}
