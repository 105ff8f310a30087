//! The new stripes of the checkpoint that is being collected. Those that it does not name are given up with it.

use super::census::Roll;
use crate::context::Context;
use crate::program::plan::CellId;
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::stripe::{CodeOrder, Coding, Digest, StripeId};
use crate::types::timeout::BEHIND;
use crate::types::{Micros, NodeId, Term, Wave};
use std::collections::BTreeMap;

/// A runner's node sends no further stripe while so much is under way.
const WINDOW_BYTES: usize = 8 << 20;
/// The checkpoint waits for no slower pace than this.
const BYTES_PER_US_MIN: usize = 4;

#[derive(Default)]
pub struct Seals {
    pub wave: Wave,
    cells: BTreeMap<CellId, CellSeals>,
}

struct CellSeals {
    writer: NodeId,
    seals: Vec<StripeSeal>,
    /// Whether its writer still waits. Only after that does it learn any name.
    is_open: bool,
}

struct StripeSeal {
    digest: Digest,
    coding: Coding,
    step: SealStep,
}

#[derive(Clone, Copy, PartialEq)]
enum SealStep {
    Waiting,
    /// It is to be covered by then.
    Ordered(Micros),
    Covered,
}

impl Seals {
    pub fn new(wave: Wave) -> Self {
        Self { wave, cells: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// Whether the cell's stripes have been dealt with, or are under way.
    pub fn has(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    pub fn begin(&mut self, (writer, cell): (NodeId, CellId), granted: Vec<(Digest, Coding)>) {
        let seals = granted
            .into_iter()
            .map(|(digest, coding)| StripeSeal { digest, coding, step: SealStep::Waiting })
            .collect();
        self.cells.insert(cell, CellSeals { writer, seals, is_open: true });
    }

    /// What the cell's state may name, once it is no longer to wait.
    pub fn outcome(&self, cell: CellId) -> Option<Vec<(Digest, StripeId)>> {
        let seals = self.cells.get(&cell).filter(|cell| !cell.is_open)?.seals.iter();
        Some(seals.filter(|seal| seal.step == SealStep::Covered).map(|seal| (seal.digest, seal.coding.id)).collect())
    }

    pub fn codings(&self) -> impl Iterator<Item = Coding> {
        self.cells.values().flat_map(|cell| &cell.seals).map(|seal| seal.coding)
    }

    pub fn covered(&self) -> impl Iterator<Item = Coding> {
        self.cells
            .values()
            .flat_map(|cell| &cell.seals)
            .filter(|it| it.step == SealStep::Covered)
            .map(|seal| seal.coding)
    }

    pub fn waiting_writers(&self) -> impl Iterator<Item = NodeId> {
        self.cells.values().filter(|cell| cell.is_open).map(|cell| cell.writer)
    }

    /// Gives the cells that need wait no longer, each with whether some stripe of it has failed.
    pub fn advance(&mut self, cx: &mut Context, term: Term, roll: &Roll) -> Vec<(CellId, bool)> {
        let (mut under_way, mut closed) = (BTreeMap::<NodeId, usize>::new(), vec![]);
        for (&id, cell) in self.cells.iter_mut().filter(|(_, cell)| cell.is_open) {
            let mut has_failed = !roll.get(cell.writer).is_some_and(|row| row.is_up());
            for seal in &mut cell.seals {
                match seal.step {
                    SealStep::Ordered(_) if roll.covers(seal.coding) => seal.step = SealStep::Covered,
                    SealStep::Ordered(due_us) => {
                        has_failed |= cx.mono_us() > due_us || !roll.reaches(seal.coding.k.into());
                        *under_way.entry(cell.writer).or_default() += seal.coding.len as usize;
                    }
                    SealStep::Waiting | SealStep::Covered => {}
                }
            }
            cell.is_open = !has_failed && cell.seals.iter().any(|seal| seal.step != SealStep::Covered);
            closed.extend((!cell.is_open).then_some((id, has_failed)));
        }
        // A node that is about to be heard would else be left out, and then need a repair.
        let to = Vec::from_iter(roll.0.iter().filter(|row| row.is_up() && (row.is_next || row.sides.contains(&true))));
        for cell in self.cells.values_mut().filter(|cell| cell.is_open) {
            let bytes = under_way.entry(cell.writer).or_default();
            for StripeSeal { digest, coding, step } in
                cell.seals.iter_mut().filter(|seal| seal.step == SealStep::Waiting)
            {
                if *bytes >= WINDOW_BYTES {
                    break;
                }
                *bytes += coding.len as usize;
                *step = SealStep::Ordered(cx.mono_us() + cx.allow(BEHIND) + (*bytes / BYTES_PER_US_MIN) as Micros);
                let to = to.iter().map(|row| (row.id, row.slot)).collect();
                let order = CodeOrder { coding: *coding, pages: Some(*digest), to, is_urgent: true };
                cx.send(cell.writer, Message::FromLeader(term, LeaderMessage::Code(order)));
            }
        }
        closed
    }
}
