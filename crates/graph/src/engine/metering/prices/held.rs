//! The amounts whose price is barred.
//!
//! Each amount of such a time is either *held* in its bill's pile, or was billed before the bar at what the price still is.
//! So the billed ones are all of them less the pile. Before their price changes they are taken back, by running it once
//! more on the facts that it has run on before.

use super::{Price, UnitCost, Version, is_nothing, parts};
use crate::Number;
use crate::engine::metering::pile::Pile;
use crate::storage::store::Lost;
use crate::types::piece::{Original, Piece};
use itertools::Itertools;
use std::collections::BTreeSet;
use std::ops::Range;

/// An account holds this many amounts with their own dates, and further ones by quarter hour.
const HELD_MAX: usize = 4096;

/// Those that one account meets in one wave.
#[derive(Default)]
pub(crate) struct Holding {
    /// Given or taken back at the price before the wave.
    before: Vec<Piece>,
    pub after: Vec<Piece>,
    /// All amounts of these times have been taken back, but for those of the `lost` ones.
    pulled: Vec<Range<u64>>,
    /// Of dated amounts, and of undated ones.
    lost: [Vec<Range<u64>>; 2],
}

/// What the account must do for them.
#[derive(Default)]
pub(crate) struct Settled {
    pub charges: Vec<(Piece, UnitCost)>,
    /// Times of which nobody can tell what was billed.
    pub unknown: Vec<Range<u64>>,
    /// What has gone into the pile.
    pub held: Vec<Range<u64>>,
}

impl Holding {
    pub fn add(&mut self, part: Piece, is_before: bool) {
        if is_before { &mut self.before } else { &mut self.after }.push(part);
    }

    pub fn note_pull(&mut self, times: Range<u64>, lost: &Lost) {
        self.pulled.extend(Some(times).filter(|it| !it.is_empty()));
        self.lost[0].extend(lost.dated.clone());
        self.lost[1].extend(lost.undated.clone());
    }

    pub fn is_empty(&self) -> bool {
        self.before.is_empty() && self.after.is_empty() && self.pulled.is_empty()
    }

    #[cold]
    pub fn settle<N: Number>(self, pile: &mut Pile<N>, price: Price) -> Settled {
        let (Self { before: mut held, after, pulled, lost }, mut settled) = (self, Settled::default());
        if !pulled.is_empty() {
            let bounds = pulled.iter().chain(lost.iter().flatten()).flat_map(|it| [it.start, it.end]);
            let (bounds, moved) = (BTreeSet::from_iter(bounds.chain([0, u64::MAX])), price.own_moves());
            for piece in net::<N>([std::mem::take(pile).since(0), std::mem::take(&mut held)].concat()) {
                for (&start, &end) in bounds.iter().tuple_windows() {
                    let Some(piece) = piece.wired_in(start..end) else { continue };
                    let is_in = |all: &[Range<u64>]| all.iter().any(|times| times.contains(&start));
                    match is_in(&pulled) && !is_in(&lost[usize::from(piece.arrival.is_some())]) {
                        true => settled.take_back(&piece, price, &moved, &mut held),
                        false => held.push(piece),
                    }
                }
            }
        }
        for piece in net::<N>([held, after].concat()) {
            let (times, versions) = (piece.window(), [Version::Former, Version::Present]);
            if is_lump(&piece) && parts(&piece, price, versions).any(|(_, costs)| costs.contains(&UnitCost::Failed)) {
                pile.add_failed(&piece);
                continue;
            }
            // Amounts of different prices could cancel in a lump.
            if pile.add_within(piece, HELD_MAX) { &mut settled.held } else { &mut settled.unknown }.push(times);
        }
        settled
    }
}

impl Settled {
    /// The piece undoes amounts that were billed. What stays billed goes to `held`, where it cancels their new entry.
    fn take_back(&mut self, piece: &Piece, price: Price, moved: &[Range<u64>], held: &mut Vec<Piece>) {
        for (part, [old, new]) in parts(piece, price, [Version::Former, Version::Present]) {
            if old != UnitCost::Barred || (new == old && !price.may_have_moved(&part, moved)) {
                held.push(part);
                continue;
            }
            for (part, [cost]) in parts(&part, price.rerunning(), [Version::Former]) {
                if cost == UnitCost::Barred {
                    self.unknown.push(part.window());
                    held.push(part);
                } else {
                    self.charges.push((part, cost));
                }
            }
        }
    }
}

fn is_lump(piece: &Piece) -> bool {
    piece.is_point() || matches!(piece.original, Original::Lump(_))
}

/// Those of all the amounts that stay billed at a barred price.
pub(super) fn billed<N: Number>(
    all: impl Iterator<Item = Piece>,
    held: impl Iterator<Item = Piece>,
    price: Price,
) -> Vec<Piece> {
    let mut barred = Vec::new();
    for piece in all.chain(held.map(Piece::undone)) {
        let own = parts(&piece, price, [Version::Present]).filter(|(_, [cost])| *cost == UnitCost::Barred);
        barred.extend(own.map(|(part, _)| part));
    }
    net::<N>(barred)
}

/// What is left once all that undo each other are gone, however they were cut.
fn net<N: Number>(pieces: Vec<Piece>) -> Vec<Piece> {
    let cut = |piece: &Piece, time_ms| (piece.at_ms, piece.until_ms, time_ms);
    let cuts = BTreeSet::from_iter(pieces.iter().flat_map(|it| [cut(it, it.from_ms), cut(it, it.to_ms)]));
    let mut pile = Pile::<N>::default();
    for piece in &pieces {
        let own = cuts.range(cut(piece, piece.from_ms)..=cut(piece, piece.to_ms)).tuple_windows();
        let parts = own.filter_map(|(start, end)| piece.clip(start.2..end.2));
        parts.filter(|part| !is_nothing::<N>(part)).for_each(|part| pile.add(part));
    }
    pile.since(0)
}
