//! A job: makes the next program. It keeps the cut where it can, since state is costly to move.

use super::cell_state::Sizes;
use super::change::Bridge;
use super::plan::{self, CellId, KeptCut};
use super::{Apply, Program};
use crate::program::change_log::{ChangeLog, LoggedChange};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::{Doubted, Edited, Graph, PatternSet, Recollections, SignalId};

/// An edit that adds and removes more than this part of the signals would leave the cells uneven.
const LARGE_EDIT_PART: usize = 4;
/// A cut may take this many more hops than a new one would, since that would move most of the state.
const SPARE_HOPS: u32 = 1;
pub const STALE_PLAN: &str = "the graph has changed since the plan: plan again";
const NAMES_SHOWN_MAX: usize = 10;

pub struct Prepare {
    pub old: Arc<Program>,
    pub goal: Intent,
    pub nodes: usize,
    /// Whether the state is so small that all of it may move.
    pub may_cut_anew: bool,
    pub entropy: u32,
    /// The leader's name.
    pub leader: String,
}

pub enum Intent {
    Edit {
        apply: Apply,
        holder: Option<String>,
        /// The changes so far.
        log: ChangeLog,
    },
    /// The same graph and cells, under the next rule set. No earlier release made a wave after this time.
    NewestRules {
        stopped_ms: u64,
        /// If the graph may have been edited, a time by which that was over.
        edited_ms: Option<u64>,
        /// If those are needed and missing, the program stays as it is, and its hold only gathers them.
        recollections: Recollections,
    },
    /// The same graph and cells, at this program's newest cluster version. Its recollections are gathered likewise.
    NewestVersion(Recollections),
    /// Cells that suit the cluster's size.
    Resize,
    /// These cells in parts of about so many bytes.
    Split(BTreeMap<CellId, Sizes>, u64),
}

impl Prepare {
    pub fn bridge(&self) -> Result<Bridge, String> {
        let (old, mut graph, mut relinked) = (&self.old, self.old.graph.clone(), vec![]);
        let namesakes = || Vec::from_iter(old.graph.ids().map(Some));
        let (kept, nodes) = match &self.goal {
            Intent::Edit { apply, holder, log } => return logged(self.edit(apply)?, apply, holder.clone(), log),
            &Intent::NewestRules { stopped_ms, edited_ms, ref recollections } => {
                if !recollections.is_empty() || graph.to_recollect().is_empty() {
                    let copy = graph.fold().open(graph.kinds()).map_err(|error| error.to_string())?;
                    graph =
                        Arc::new(copy.last_edited_by(edited_ms).recollecting(recollections.clone()).raised(stopped_ms));
                }
                (Some(self.present_cut()), old.nodes)
            }
            Intent::NewestVersion(recollections) => {
                relinked.extend(recollections.is_empty().then(|| graph.to_relink()).into_iter().flatten());
                if relinked.is_empty() {
                    let copy = graph.fold().open(graph.kinds()).map_err(|error| error.to_string())?;
                    graph = Arc::new(copy.under(graph.kinds().rule_sets()[1]).relinked(recollections));
                }
                (Some(self.present_cut()), old.nodes)
            }
            Intent::Resize if self.may_cut_anew => (None, self.nodes),
            Intent::Resize => {
                let mut kept = self.present_cut();
                kept.split_by_cost(&graph, self.nodes, 0..kept.cut.cells);
                kept.spread_keys(&graph, self.nodes);
                (Some(kept), self.nodes)
            }
            Intent::Split(cells, part_bytes) => {
                let (mut kept, even) = (self.present_cut(), |cell: CellId, sizes: &Sizes| {
                    let unlisted = sizes.total - sizes.largest.iter().map(|(_, bytes)| bytes).sum::<u64>();
                    unlisted.div_ceil(old.cells[cell as usize].owned().len().max(1) as u64)
                });
                let even: BTreeMap<CellId, u64> = cells.iter().map(|(&cell, it)| (cell, even(cell, it))).collect();
                let (origins, mut counts) = (kept.origins.clone(), vec![]);
                for (&cell, count) in cells.iter().map(|(cell, it)| (cell, (it.total / part_bytes).max(2))) {
                    match old.cells[cell as usize].owned().first().and_then(|&first| graph.part(first)) {
                        Some(part) => kept.split_keys(&graph, part, count),
                        None => counts.extend(origins.binary_search(&Some(cell)).map(|it| (it as CellId, count))),
                    }
                }
                kept.split(&graph, counts, |cell, signal| {
                    let cell = origins[cell as usize].expect("it is an old cell");
                    cells[&cell].largest.iter().find(|(id, _)| *id == signal).map_or(even[&cell], |&(_, bytes)| bytes)
                });
                (Some(kept), old.nodes)
            }
        };
        let (cut, origins) = match kept {
            Some(kept) => kept.with_parts(&graph, nodes, |part| Some(old.cell_of(part))),
            None => (plan::cut(&graph, nodes), vec![]),
        };
        let new = Program::new(self.epoch(), graph, &cut, nodes, vec![]);
        Ok(Bridge::new(old.clone(), new, origins, &namesakes(), &[], Doubted::default()).relinking(relinked))
    }

    fn epoch(&self) -> u64 {
        (u64::from(self.old.generation()) + 1) << 32 | u64::from(self.entropy)
    }

    fn present_cut(&self) -> KeptCut {
        KeptCut::present(&self.old.graph, self.old.cells.len() as u32, |id| self.old.cell_of(id))
    }

    fn edit(&self, apply: &Apply) -> Result<Bridge, String> {
        let Self { old, leader, .. } = self;
        let Edited { graph, plan, namesakes, doubted } = (old.graph.edited_as_packed(&apply.edit))
            .map_err(|error| format!("on {leader}, the node's reactor code cannot run the graph: {error}"))?;
        if Apply::id_of(&graph) != apply.graph_id() {
            return Err(STALE_PLAN.into());
        }
        check_drops(&plan.drops_state, &apply.drop_state)?;

        let graph = Arc::new(graph);
        let was = |id: SignalId| namesakes[id.index()].filter(|&was| old.graph.space(was).is_none());
        let mut kept = self.present_cut().edited(&graph, was);
        let added = graph.ids().filter(|id: &SignalId| namesakes[id.index()].is_none());
        let grown: BTreeSet<CellId> = added.map(|id| kept.cut.cell_of[id.index()]).collect();
        kept.split_by_cost(&graph, old.nodes, grown);
        if !plan.keys.is_empty() {
            kept.spread_keys(&graph, old.nodes);
        }
        let home = |part| graph.predecessor(part, &old.graph).map(|was| old.cell_of(was));
        let (cut, origins) = kept.with_parts(&graph, old.nodes, home);

        let program = |cut: &_, nodes| Program::new(self.epoch(), graph.clone(), cut, nodes, plan.removed.clone());
        let new = program(&cut, old.nodes);
        let is_large = (plan.added.len() + plan.removed.len()) * LARGE_EDIT_PART > old.graph.len();
        let anew = (self.may_cut_anew && (is_large || new.hops() > old.hops())).then(|| plan::cut(&graph, self.nodes));
        let (new, origins) = match anew.filter(|anew| is_large || anew.hops(&graph) + SPARE_HOPS < new.hops()) {
            Some(anew) => (program(&anew, self.nodes), vec![]),
            None => (new, origins),
        };
        Ok(Bridge::new(old.clone(), new, origins, &namesakes, &plan.migrated, doubted))
    }
}

fn logged(mut bridge: Bridge, apply: &Apply, holder: Option<String>, log: &ChangeLog) -> Result<Bridge, String> {
    let Bridge { old, new, .. } = &bridge;
    let (edit, from_ms, _) = Graph::unpack_edit(&apply.edit).map_err(|error| error.to_string())?;
    let (undo, aftermath) = old.graph.aftermath_of(&edit, &new.graph);
    let (edit, undo) = LoggedChange::edits(&edit, &undo);
    let aftermath = aftermath.filter(|_| edit.is_some()).and_then(LoggedChange::aftermath);
    let (id, base) = (new.edition(), old.edition());
    bridge.log =
        Some(log.with(LoggedChange { id, base, wave: 0, time_ms: 0, holder, from_ms, edit, undo, aftermath })?);
    Ok(bridge)
}

/// Refuses a change that drops a state which none of these patterns names.
pub fn check_drops(dropped: &[String], allowed: &[String]) -> Result<(), String> {
    let allowed = PatternSet::new(allowed);
    let refused: Vec<&str> = dropped.iter().filter(|name| !allowed.matches(name)).map(String::as_str).collect();
    if refused.is_empty() {
        return Ok(());
    }
    let shown = refused[..refused.len().min(NAMES_SHOWN_MAX)].join(", ");
    let more = refused.len().checked_sub(NAMES_SHOWN_MAX + 1).map_or(String::new(), |n| format!(" and {} more", n + 1));
    Err(format!("the change would drop the state of {shown}{more}: keep them, or name them in drop_state"))
}
