//! Gives cells to the parts of keyed signals. `journal/parts-in-cells.md` has the reasons.
//!
//! A key space is divided into runs of parts, and each [group](super::tiers) of the space has one cell for each run. A
//! run may be split, and is never joined or shifted. So no change of the cut moves a reading.

use super::budget::cheap_cells;
use super::tiers::{SignalGroup, Tiers};
use super::{Cut, KeptCut};
use crate::program::plan::CellId;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Graph, KeySpace, Part, SignalId};

/// Fewer keys do not pay for a cell's links, unless a node would be idle without it.
const KEYS_PER_CELL: u64 = 4096;
/// A group has news whenever one of its keys has, which in a large cluster is in most waves. See `journal/billing-costs.md`.
const GROUPS_PER_CELL: u64 = 512;
const NODES_PER_GROUP_CELL: u64 = 8;
/// A cell runs on one thread. With twins, these keep eight cores of a node busy,
const CELLS_PER_NODE: u64 = 4;
/// and with more than these the links of the cells that gather cost more than that gains.
const CELLS_FOR_CORES_MAX: u64 = 64;
/// What a wave may cost a part, and each key that the part is expected to have.
const PART_NS: u64 = 200;
const KEY_NS: u64 = 1;

/// For each key space by name, the first part of each run.
#[derive(Default)]
pub(super) struct Divisions(BTreeMap<String, BTreeSet<u32>>);

/// Cells are numbered in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CellPlace {
    /// `None` for the [feeding](Tiers::feeding) signals.
    tier: Option<u32>,
    /// `None` for plain signals.
    group: Option<SignalGroup>,
    /// The first part of the run, or the cell of the plain cut.
    number: u32,
}

impl Divisions {
    pub fn of(graph: &Graph, cell_of: impl Fn(SignalId) -> CellId) -> Self {
        let mut divisions = Self::default();
        for (id, part) in graph.part_ids().filter_map(|id| Some((id, graph.part(id)?))) {
            if part.index == 0 || cell_of(id) != cell_of(SignalId(id.0 - 1)) {
                divisions.0.entry(graph.space_of_part(part).name.clone()).or_default().insert(part.index);
            }
        }
        divisions
    }

    /// Splits the run that has this part.
    pub fn split(&mut self, space: &KeySpace, index: u32, count: u64) {
        let starts = self.0.entry(space.name.clone()).or_insert_with(|| [0].into());
        let start = *starts.range(..=index).next_back().expect("a run starts at 0");
        let len = u64::from(starts.range(index + 1..).next().unwrap_or(&space.parts) - start);
        starts.extend((0..count.min(len)).map(|nth| start + (nth * len / count.min(len)) as u32));
    }

    /// Divides the spaces that are new. With `grows`, it also splits those that have far too few cells for these nodes.
    fn fit(&mut self, graph: &Graph, nodes: usize, grows: bool) {
        for space in graph.spaces() {
            let (wanted, starts) = (cell_count(graph, space, nodes as u64), self.0.get(&space.name));
            if starts.is_none() || grows {
                let starts = starts.cloned().unwrap_or_else(|| [0].into());
                let each = (wanted + starts.len() as u64 / 2) / starts.len() as u64;
                starts.into_iter().for_each(|start| self.split(space, start, each.max(1)));
            }
        }
    }
}

/// Each cell of the space that is gathered over has a link to each of the groups' space, so that one spreads less widely.
fn cell_count(graph: &Graph, space: &KeySpace, nodes: u64) -> u64 {
    let on_all_nodes = cheap_cells(nodes, u64::MAX);
    let has_groups = |id| graph.space(id) == Some(space) && graph.gathered_space(id).is_some_and(|it| it != space);
    let for_groups = (space.expected / GROUPS_PER_CELL).min(nodes / NODES_PER_GROUP_CELL).max(1);
    let least = if graph.parted_ids().any(has_groups) { for_groups.min(on_all_nodes) } else { on_all_nodes };
    (space.expected / KEYS_PER_CELL).clamp(least, on_all_nodes.max(CELLS_FOR_CORES_MAX.min(CELLS_PER_NODE * nodes)))
}

pub(super) fn part_ns(space: &KeySpace) -> u64 {
    PART_NS + KEY_NS * space.expected.min(u32::MAX.into()) / u64::from(space.parts)
}

impl KeptCut {
    /// Splits the key spaces that have too few cells for a cluster of `nodes`.
    pub fn spread_keys(&mut self, graph: &Graph, nodes: usize) {
        self.divisions.fit(graph, nodes, true);
    }

    /// Splits the cell that has this part, and with it those of other groups that have the same run.
    pub fn split_keys(&mut self, graph: &Graph, part: Part, count: u64) {
        self.divisions.split(graph.space_of_part(part), part.index, count);
    }

    /// The whole cut, and for each of its cells the old one that it continues. `home` gives a part's old cell.
    pub fn with_parts(
        mut self,
        graph: &Graph,
        nodes: usize,
        home: impl Fn(SignalId) -> Option<CellId>,
    ) -> (Cut, Vec<Option<CellId>>) {
        if !graph.has_keys() {
            return (self.cut, self.origins);
        }
        self.divisions.fit(graph, nodes, false);
        let tiers = Tiers::new(graph);
        let of_part = |part: Part| {
            let (group, starts) =
                (tiers.groups[&Part { index: 0, ..part }], &self.divisions.0[&graph.space_of_part(part).name]);
            let number = *starts.range(..=part.index).next_back().expect("a run starts at 0");
            CellPlace { tier: Some(group.tier), group: Some(group), number }
        };
        let place = |id: SignalId| match graph.part(id).or_else(|| graph.part(graph.parts_of(id, false).next()?)) {
            Some(part) => of_part(part),
            None if tiers.feeding.contains(&id) => {
                let number = if tiers.is_feeding_light { 0 } else { self.cut.cell_of[id.index()] };
                CellPlace { tier: None, group: None, number }
            }
            None => {
                let tier = Some(tiers.plain.get(&id).copied().unwrap_or(0));
                CellPlace { tier, group: None, number: self.cut.cell_of[id.index()] }
            }
        };
        let places = Vec::from_iter(graph.ids().chain(graph.part_ids()).map(place));
        let mut origins = BTreeMap::<CellPlace, Option<CellId>>::new();
        for id in graph.units() {
            let (place, is_plain) = (places[id.index()], id.index() < graph.len());
            let origin = origins.entry(place).or_default();
            // Sources come first, so a cell goes on from the one that has its readings.
            *origin = origin
                .or_else(|| if is_plain { self.origins[self.cut.cell_of[id.index()] as usize] } else { home(id) });
        }
        for (id, part) in graph.part_ids().filter_map(|id| Some((id, graph.part(id)?))) {
            let origin = origins.get_mut(&places[id.index()]).expect("each place is listed");
            let is_aligned =
                |other: Part| (other.index, graph.space_of_part(other)) == (part.index, graph.space_of_part(part));
            let used = || graph.uses(id).map(|(used, _)| used).filter(|&it| graph.part(it).is_some_and(is_aligned));
            *origin = origin.or_else(|| used().find_map(&home));
        }
        let used = Vec::from_iter(origins.keys());
        let cell_of = places.iter().map(|place| used.partition_point(|other| *other < place) as CellId).collect();
        (Cut { cell_of, cells: used.len() as u32 }, origins.into_values().collect())
    }
}
