//! A signal's amounts: those that the open wave has changed, and all that stand in a stretch of time.

use super::facts::Facts;
use super::pieces;
use super::taps::{Supply, all_taps};
use crate::engine::live::Board;
use crate::storage::store::Lost;
use crate::types::piece::{Phase, Piece};
use crate::{Change, SignalId, Value};
use std::ops::Range;

/// A chain of sums may be as long as the graph.
const STACK_BYTES: (usize, usize) = (64 << 10, 1 << 20);

type Behind<'a> = &'a mut dyn FnMut(SignalId, Supply, &mut dyn FnMut(Piece)) -> Lost;

/// Where a reactor finds its inputs' amounts: among an engine's plain signals, or for one key. Slots are those of the board.
pub(crate) trait Supplies<'a>: Copy {
    fn facts(self) -> Facts<'a>;
    fn board(self) -> &'a Board;
    fn id(self, slot: u32) -> SignalId;
    /// What the open wave has changed.
    fn each_change(self, slot: u32, supply: Supply, each: &mut dyn FnMut(&Piece));
    /// All amounts from this time on, as they are after the first wave of an edit.
    fn each_restated(self, slot: u32, supply: Supply, from_ms: u64, each: &mut dyn FnMut(Piece));
    /// The same for the updates that a source keeps.
    fn each_reading(self, slot: u32, from_ms: u64, each: &mut dyn FnMut(Change<Value>));
}

impl<'a> Supplies<'a> for Facts<'a> {
    fn facts(self) -> Self {
        self
    }

    fn board(self) -> &'a Board {
        self.board
    }

    fn id(self, slot: u32) -> SignalId {
        Facts::id(self, slot)
    }

    fn each_change(self, slot: u32, supply: Supply, each: &mut dyn FnMut(&Piece)) {
        self.each_changed(slot, supply, each);
    }

    fn each_restated(self, slot: u32, supply: Supply, from_ms: u64, each: &mut dyn FnMut(Piece)) {
        self.restate(slot, supply, from_ms, each);
    }

    fn each_reading(self, slot: u32, from_ms: u64, each: &mut dyn FnMut(Change<Value>)) {
        let series = self.held.series(slot).expect("a source has one");
        series.kept(from_ms..u64::MAX, &mut |sample| each(pieces::change_of_sample(sample)));
    }
}

impl Facts<'_> {
    /// Whether the engine itself knows what the signal's amounts consist of.
    pub fn is_standard(self, id: SignalId) -> bool {
        !self.graph().is_source(id) && !self.graph().is_users(id)
    }

    fn each_changed(self, slot: u32, supply: Supply, each: &mut dyn FnMut(&Piece)) {
        let (id, signal, arrival) = (self.id(slot), &self.board.signals[slot as usize], self.held.arrival());
        match supply {
            Supply::Track(of) => self.tracks(id).into_iter().flat_map(|tracks| tracks.pieces(of)).for_each(each),
            Supply::Values => {
                signal.new_value().iter().for_each(|it| each(&Piece::undated(arrival, pieces::scalar(it))))
            }
            Supply::Own => {
                if !self.is_standard(id) {
                    self.board.logged(signal).flat_map(|it| pieces::of_change(it, arrival)).for_each(|it| each(&it));
                }
                self.held.pieces.get(&slot).into_iter().flatten().filter(|it| !it.is_unknown()).for_each(each);
            }
        }
    }

    /// What the open wave has changed.
    pub fn each_change_of(self, id: SignalId, supply: Supply, each: &mut dyn FnMut(&Piece)) {
        self.each_change(self.slot(id), supply, each);
    }

    /// A signal's amounts that touch these times, uncut. `None` if they follow from those of its inputs.
    pub fn own_amounts(
        self,
        id: SignalId,
        supply: Supply,
        times: Range<u64>,
        each: &mut dyn FnMut(Piece),
    ) -> Option<Lost> {
        if let Some(ledger) = self.ledger(id).filter(|_| supply == Supply::Own) {
            return Some(ledger.each_plain(times, each));
        }
        let slot = self.held.slot(id);
        match slot.and_then(|slot| self.held.facts.get(&slot)?.quotient.as_ref()) {
            Some(quotient) if supply == Supply::Own => Some(quotient.amounts(times, self.graph(), id, each)),
            _ if supply == Supply::Own && self.is_standard(id) => None,
            _ => Some(slot.and_then(|slot| self.each_kept(slot, supply, times, each)).unwrap_or_default()),
        }
    }

    /// It also gives the times for which some are lost.
    fn restate(self, slot: u32, supply: Supply, from_ms: u64, each: &mut dyn FnMut(Piece)) {
        let mut give = |piece: Piece| piece.wired_in(from_ms..u64::MAX).into_iter().for_each(&mut *each);
        if supply == Supply::Own && self.is_standard(self.id(slot)) {
            let all = self.held.pieces.get(&slot).into_iter().flatten();
            return all.filter(|piece| piece.phase == Phase::Restated).cloned().for_each(give);
        }
        let mut lost = self.each_kept(slot, supply, from_ms..u64::MAX, &mut give).unwrap_or_else(|| {
            // No edit that needs the past of such a signal is saved.
            self.each_change(slot, supply, &mut |piece| give(piece.clone()));
            Lost { dated: Some(0..self.held.time.clock_ms()), undated: None }
        });
        if self.graph().reports_unkept() {
            lost = self.with_unkept(slot, lost);
        }
        lost.dated.into_iter().chain(lost.undated).filter(|it| !it.is_empty()).map(Piece::unknown).for_each(give);
    }

    /// The kept amounts that touch these times, uncut. `None` if the signal has no series.
    pub(super) fn each_kept(
        self,
        slot: u32,
        supply: Supply,
        times: Range<u64>,
        each: &mut dyn FnMut(Piece),
    ) -> Option<Lost> {
        let series = self.held.series(slot)?;
        match supply {
            Supply::Track(of) => Some(self.tracks(self.id(slot))?.amounts(of, series, times, each)),
            _ => {
                series.kept(times, &mut |sample| each(pieces::of_sample(sample)));
                Some(series.lost())
            }
        }
    }

    /// All amounts that a reactor's inputs have in these times, as they are after the open wave, by its dated wiring.
    pub fn pull(self, reactor: SignalId, times: Range<u64>, each: &mut dyn FnMut(Piece)) -> Lost {
        self.through_wires(reactor, times.clone(), each, &mut |input, supply, give| {
            self.own_amounts(input, supply, times.clone(), give)
                .unwrap_or_else(|| self.pull(input, times.clone(), give))
        })
    }

    /// Lets through what `behind` gives of each input, as the reactor's dated wiring does.
    pub(super) fn through_wires(
        self,
        reactor: SignalId,
        times: Range<u64>,
        each: &mut dyn FnMut(Piece),
        behind: Behind,
    ) -> Lost {
        let (graph, mut lost) = (self.graph(), Lost { dated: None, undated: None });
        widen(&mut lost.dated, Some(0..graph.dated().removed_until_ms(reactor)), &(0..u64::MAX));
        lost.undated.clone_from(&lost.dated);
        for (input, tap) in all_taps(graph, reactor) {
            let touches = |held: &Range<u64>| held.start < times.end && times.start < held.end;
            if !touches(&tap.dated) && !touches(&tap.undated) {
                continue;
            }
            let mut give = |piece: Piece| {
                let part = tap.part(&piece).and_then(|part| part.wired_in(times.clone()));
                part.into_iter().for_each(|part| deeper(|| each(part)));
            };
            let behind = deeper(|| behind(input, tap.supply, &mut give));
            widen(&mut lost.dated, behind.dated, &tap.dated);
            widen(&mut lost.undated, behind.undated, &tap.undated);
        }
        lost
    }
}

pub(crate) fn deeper<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_BYTES.0, STACK_BYTES.1, work)
}

/// Adds to a hull the part of `more` that lies `within`.
pub(crate) fn widen(hull: &mut Option<Range<u64>>, more: Option<Range<u64>>, within: &Range<u64>) {
    let part = more.map(|more| more.start.max(within.start)..more.end.min(within.end)).filter(|it| !it.is_empty());
    *hull = hull.take().into_iter().chain(part).reduce(|one, other| one.start.min(other.start)..one.end.max(other.end));
}
