//! The step from one program to the next: what becomes of each signal's state, and of batches that were on their way.

use super::batch::{self, Batch, Entry};
use super::moves::Moves;
use super::plan::CellId;
use super::{PackedProgram, Program};
use crate::program::change_log::ChangeLog;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use wavefront_graph::{Doubted, GraphError, Part, SignalId, Update};

/// Two programs, and how their signals correspond.
pub struct Bridge {
    pub old: Arc<Program>,
    pub new: Arc<Program>,
    pub packed: PackedProgram,
    /// For each new cell, the old one that it continues, if any. Empty if the graph was cut anew.
    pub origins: Vec<Option<CellId>>,
    pub moves: Moves,
    pub renumbering: Renumbering,
    /// By old signal or part, the new one that takes over its state, and the other way round.
    pub(super) heirs: Vec<Option<SignalId>>,
    pub(super) predecessors: Vec<Option<SignalId>>,
    /// The plain signals that have no state, and the signals and parts that have that of another kind or type, rising.
    /// A new part starts empty where it runs.
    pub(super) started: Vec<SignalId>,
    pub(super) doubted: Doubted,
    /// The bills that its hold asks for their former prices. With any, it is only for that.
    pub relinked: Vec<SignalId>,
    /// The changes so far and this one, if it is an edit.
    pub log: Option<ChangeLog>,
}

/// The heirs of old signals: for each run of them, its first old and first new number, and its length.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Renumbering(Vec<[u32; 3]>);

impl Renumbering {
    fn of(heirs: &[Option<SignalId>]) -> Self {
        let mut runs = Vec::<[u32; 3]>::new();
        for (was, SignalId(heir)) in (0..).zip(heirs).filter_map(|(was, heir)| Some((was, (*heir)?))) {
            match runs.last_mut() {
                Some([old, new, len]) if (*old + *len, *new + *len) == (was, heir) => *len += 1,
                _ => runs.push([was, heir, 1]),
            }
        }
        Self(runs)
    }

    /// From new numbers to old ones.
    #[must_use]
    pub fn reversed(&self) -> Self {
        let mut runs = Vec::from_iter(self.0.iter().map(|&[old, new, len]| [new, old, len]));
        runs.sort_unstable();
        Self(runs)
    }

    pub fn heir(&self, SignalId(was): SignalId) -> Option<SignalId> {
        let [old, new, len] = self.0[self.0.partition_point(|&[old, ..]| old <= was).checked_sub(1)?];
        (was - old < len).then(|| SignalId(new + (was - old)))
    }
}

impl Program {
    /// Finds and checks each update's source by the name that comes with it.
    pub fn batch_by_name(&self, writer: &str, seq: u64, named: &[(&str, Update)]) -> Result<Batch, GraphError> {
        let mut updates = Vec::with_capacity(named.len());
        for alike in named.chunk_by(|one, next| one.0 == next.0) {
            let source = self.graph.source(alike[0].0)?;
            alike
                .iter()
                .for_each(|(_, update)| self.graph.push_update(&mut updates, Update { source, ..update.clone() }));
        }
        self.graph.admit_all(&mut updates)?;
        Ok(self.batch(writer, seq, &updates))
    }
}

impl Bridge {
    /// `namesakes` has the old signal with each new one's name.
    pub(super) fn new(
        old: Arc<Program>,
        new: Program,
        origins: Vec<Option<CellId>>,
        namesakes: &[Option<SignalId>],
        migrated: &[String],
        doubted: Doubted,
    ) -> Self {
        let graph = &new.graph;
        let predecessor = |id: SignalId| namesakes[id.index()].filter(|&was| graph.inherits(id, &old.graph, was));
        let of_part =
            |id| graph.part(id).and_then(|it| Some(old.graph.part_id(Part { signal: predecessor(it.signal)?, ..it })));
        let predecessors: Vec<_> = graph.ids().map(predecessor).chain(graph.part_ids().map(of_part)).collect();
        let kept = (0..).map(SignalId).zip(&predecessors).filter_map(|(id, was)| Some((id, (*was)?)));
        let mut heirs = vec![None; old.graph.id_count()];
        kept.for_each(|(id, was)| heirs[was.index()] = Some(id));
        let fresh = graph.ids().filter(|&id| predecessors[id.index()].is_none() && graph.space(id).is_none());
        let migrated = migrated.iter().filter_map(|name| graph.find(name)).flat_map(|id| graph.units_of(id));
        let mut started: Vec<_> = fresh.chain(migrated).collect();
        started.sort_unstable();
        let (packed, renumbering, new, moves) = (new.pack(), Renumbering::of(&heirs), Arc::new(new), Moves::default());
        let bridge = Self {
            old,
            new,
            packed,
            origins,
            moves,
            renumbering,
            heirs,
            predecessors,
            started,
            doubted,
            relinked: vec![],
            log: None,
        };
        Self { moves: Moves::of(&bridge), ..bridge }
    }

    pub(super) fn relinking(self, relinked: Vec<SignalId>) -> Self {
        if relinked.is_empty() {
            return self;
        }
        let bridge = Self { relinked, ..self };
        Self { moves: Moves::of(&bridge), ..bridge }
    }

    pub fn origin(&self, cell: usize) -> Option<CellId> {
        self.origins.get(cell).copied().flatten()
    }

    pub fn raises_rules(&self) -> bool {
        self.new.graph.rule_set() > self.old.graph.rule_set()
    }

    pub fn keeps_state(&self, name: &str) -> bool {
        self.old.graph.find(name).is_some_and(|signal| self.heirs[signal.index()].is_some())
    }

    /// Packs a batch of the old program for the new one. An error names the source that no longer fits.
    pub fn translate(&self, entry: &Entry) -> Result<Batch, String> {
        let (old, new, mut updates) = (&self.old.graph, &self.new.graph, vec![]);
        for run in batch::runs(entry.runs) {
            for update in batch::updates(run.updates) {
                let before = self.old.routes[run.route as usize].sources()[update.source.index()];
                let source = self.heirs[before.index()].map_or_else(|| new.source(old.name(before)), Ok);
                let source = source.map_err(|error| error.to_string())?;
                if old.space(before).is_none() {
                    new.check_keyless(source).map_err(|error| error.to_string())?;
                }
                let value = update.value.map(|value| new.carry_value(source, old, before, value)).transpose();
                let value = value.map_err(|error| error.to_string())?;
                new.push_update(&mut updates, Update { source, value, ..update });
            }
        }
        new.admit_all(&mut updates).map_err(|error| error.to_string())?;
        let first = batch::updates(batch::runs(entry.runs).next().map_or(&[], |run| run.updates));
        Ok(self
            .new
            .batch_with_digest(entry.writer, entry.seq, Some(entry.digest), &updates)
            .with_sender(first.sender)
            .with_digested_note(entry.note))
    }
}
