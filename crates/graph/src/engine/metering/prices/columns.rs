//! A plain price at regular times, as a column of ints that all runs of those times share.
//!
//! Each entry is what [`parts`] gives for its step, so a column only skips work.

use super::formula::{Barred, PriceFormula, barred};
use super::{Price, UnitCost, Version, parts};
use crate::types::amounts::{Run, Shape};
use crate::types::piece::{Piece, Scalar};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// The entry of a step that has no one price that is an int.
pub(crate) const IRREGULAR: i64 = i64::MIN;
const UNWORKED: i64 = i64::MIN + 1;
const BLOCK_STEPS: u64 = 128;
/// For each price. It holds two years of quarter hours twice.
const BLOCKS_MAX: usize = 1200;
/// As many as the quarter hours of two years.
const BORROWING_MAX: usize = 1 << 16;
/// Meters with shorter steps, or with steps that begin at times of their own, would seldom share an entry.
const STEP_MS_MIN: u64 = 1000;

/// Whether its steps have entries.
#[inline]
pub(crate) fn is_on_a_grid(run: Run) -> bool {
    run.step_ms >= STEP_MS_MIN && run.start_ms.is_multiple_of(run.step_ms)
}

/// By schedule.
#[derive(Default)]
pub(super) struct Columns(FxHashMap<usize, Blocks>);

#[derive(Default)]
struct Blocks {
    all: FxHashMap<ColumnPlace, Box<[i64; BLOCK_STEPS as usize]>>,
    /// The last wave that it has been brought up to.
    wave: Option<u64>,
    /// That wave has changed the price, so the former one has blocks of its own.
    has_moved: bool,
    kept_from_ms: u64,
    /// Readers that have given up other kinds than these get other prices.
    barred: Option<Barred>,
    /// It learns of every wave that may change the price.
    is_followed: bool,
    /// By time, whether it [borrows](Price::borrows), until the price has news.
    borrowing: FxHashMap<u64, bool>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ColumnPlace {
    step_ms: u64,
    number: u64,
    is_point: bool,
    is_former: bool,
}

impl Blocks {
    fn forget(&mut self, times: &Range<u64>) {
        for (&ColumnPlace { step_ms, number, .. }, block) in &mut self.all {
            let place = |step: u64| step.saturating_sub(number * BLOCK_STEPS).min(BLOCK_STEPS) as usize;
            block[place(times.start / step_ms)..place(times.end.div_ceil(step_ms))].fill(UNWORKED);
        }
    }

    fn catch_up(&mut self, price: &Price) {
        if barred() != self.barred {
            *self = Self { barred: barred(), is_followed: self.is_followed, ..Self::default() };
        }
        if self.wave.replace(price.arrival.wave) == Some(price.arrival.wave) {
            return;
        }
        if self.has_moved || !self.is_followed {
            self.all.retain(|place, _| self.is_followed && !place.is_former);
        }
        let (moved, kept_from_ms) = (price.moved(), price.kept_from_ms());
        if std::mem::replace(&mut self.kept_from_ms, kept_from_ms) != kept_from_ms {
            self.forget(&(0..kept_from_ms));
            self.borrowing.clear();
        }
        if !self.is_followed {
            self.borrowing.clear();
        }
        // What was the present price is the former one now.
        let is_moved = |&ColumnPlace { step_ms, number, .. }: &ColumnPlace| {
            let [start_ms, end_ms] = [number, number + 1].map(|it| (it * BLOCK_STEPS).saturating_mul(step_ms));
            moved.iter().any(|times| times.start < end_ms && start_ms < times.end)
        };
        let former = self.all.iter().take_while(|_| !moved.is_empty()).filter(|(place, _)| is_moved(place));
        let former =
            Vec::from_iter(former.map(|(&place, block)| (ColumnPlace { is_former: true, ..place }, block.clone())));
        moved.iter().for_each(|times| self.forget(times));
        self.all.extend(former);
        self.has_moved = !moved.is_empty();
    }
}

impl Price<'_> {
    /// No fact that tells it from this time on has expired.
    fn kept_from_ms(&self) -> u64 {
        let of_basis = self.schedule.stretches().flat_map(|(basis, _)| {
            let series = basis.formula.iter().flat_map(PriceFormula::sources).map(|source| self.series(source.id));
            let record = basis.recorded.and_then(|price| self.facts.record(price));
            series
                .map(|it| it.kept_from_ms().max(it.gap_ms()))
                .chain(record.map(|it| it.kept_from_ms().saturating_add(1)))
        });
        of_basis.max().unwrap_or(0)
    }

    /// Lets a plain price's columns outlast their wave. Call it from then on in every wave that has news of the price.
    pub fn keep_columns(&self) {
        let mut columns = self.facts.prices().columns.borrow_mut();
        let blocks = columns.0.entry(self.schedule.number).or_default();
        blocks.catch_up(self);
        blocks.is_followed = true;
        blocks.borrowing.clear();
    }

    /// Of a plain price: whether an amount of this time [takes a later one](Self::borrows_until_ms).
    pub fn borrows(&self, time_ms: u64) -> bool {
        if self.facts.graph().runs_own_price(self.facts.reactor()) {
            return false;
        }
        let mut columns = self.facts.prices().columns.borrow_mut();
        let blocks = columns.0.entry(self.schedule.number).or_default();
        blocks.catch_up(self);
        if blocks.borrowing.len() >= BORROWING_MAX {
            blocks.borrowing.clear();
        }
        *blocks.borrowing.entry(time_ms).or_insert_with(|| self.borrows_until_ms(time_ms).is_some())
    }

    /// Gives each step of a run its price, or [`IRREGULAR`].
    pub fn column(&self, run: Run, version: Version, column: &mut Vec<i64>) {
        column.clear();
        self.extend_with(run, version, column);
    }

    /// The same after what the column has.
    pub fn extend_with(&self, run: Run, version: Version, column: &mut Vec<i64>) {
        let (first, mut time_ms) = (column.len(), run.start_ms);
        while time_ms < run.times().end && is_on_a_grid(run) {
            time_ms = self.with_plain(time_ms, version, |plain, until_ms| {
                let steps = run.steps_in(&(time_ms..until_ms));
                if !steps.is_empty() {
                    column.resize(first + steps.start, IRREGULAR);
                    plain.extend_column(run.steps(steps), version, column);
                }
            });
        }
        column.resize(first + run.ints.len(), IRREGULAR);
    }

    fn extend_column(&self, run: Run, version: Version, column: &mut Vec<i64>) {
        let mut columns = self.facts.prices().columns.borrow_mut();
        let blocks = columns.0.entry(self.schedule.number).or_default();
        blocks.catch_up(self);
        if blocks.all.len() > BLOCKS_MAX {
            blocks.all.clear();
        }
        let (step_ms, is_point) = (run.step_ms, run.shape == Shape::Point);
        let is_former = version != Version::Present && blocks.has_moved;
        let version = if is_former { Version::Former } else { Version::Present };
        let mut step = run.start_ms / step_ms;
        let end = step + run.ints.len() as u64;
        while step < end {
            let place = ColumnPlace { step_ms, number: step / BLOCK_STEPS, is_point, is_former };
            let block = blocks.all.entry(place).or_insert_with(|| Box::new([UNWORKED; _]));
            let (first, len) = (step % BLOCK_STEPS, (end - step).min(BLOCK_STEPS - step % BLOCK_STEPS));
            let entries = &mut block[first as usize..][..len as usize];
            if entries.contains(&UNWORKED) {
                for (at_ms, entry) in
                    (step..).map(|step| step * step_ms).zip(&mut *entries).filter(|it| *it.1 == UNWORKED)
                {
                    *entry =
                        self.entry(&Piece::span(at_ms, if is_point { at_ms } else { at_ms + step_ms }, 1), version);
                }
            }
            column.extend_from_slice(entries);
            step += len;
        }
    }

    fn entry(&self, step: &Piece, version: Version) -> i64 {
        match parts(step, *self, [version]).next() {
            Some((part, [UnitCost::Known(Scalar::Int(price))])) if part == *step && price > UNWORKED => price,
            _ => IRREGULAR,
        }
    }
}
