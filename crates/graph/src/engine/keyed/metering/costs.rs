//! What one key's amounts cost.

use super::Teller;
use super::doubts::doubt_about;
use super::waiting::Waits;
use crate::engine::keyed::{Amounts, KeyedWave, Run};
use crate::engine::metering::prices::{Holding, IRREGULAR, Price, Schedule, UnitCost, Version, is_nothing, parts};
use crate::types::piece::{Original, Piece, Scalar};
use crate::{IntSum, Number, RuleSet, SignalId};
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

/// The price of one bill.
pub(super) struct Costs {
    bill: SignalId,
    pub schedule: Arc<Schedule>,
    pub fallback: Option<Scalar>,
    /// Room for the former and the present prices of a run, and of a long span.
    columns: RefCell<[[Vec<i64>; 2]; 2]>,
}

/// What has got no price, beside what is told.
#[derive(Default)]
pub(super) struct Unpriced {
    /// The doubts of the amounts that wait for one.
    pub awaited: IntSum,
    /// The amounts whose price is forgotten.
    pub priceless: Vec<Piece>,
    pub holding: Holding,
}

/// Prices one key's amounts.
pub(super) struct Charging<'a, N: Number> {
    pub costs: &'a Costs,
    pub price: Price<'a>,
    pub teller: Teller<'a, N>,
    pub unpriced: Unpriced,
    /// Takes the amounts that begin or cease to wait for a price, until one comes that it cannot take.
    pub waits: Option<Waits<'a>>,
    /// The [plan](Price::plan_at) that was last looked up.
    plan: Option<(Arc<Schedule>, Range<u64>)>,
}

impl Costs {
    pub fn of(wave: KeyedWave, bill: SignalId) -> Self {
        let params = serde_json::from_str::<serde_json::Value>(wave.graph().params(bill)).unwrap_or_default();
        let fallback =
            params.get("fallback_price").and_then(|it| it.as_i64().map(Scalar::Int).or(it.as_f64().map(Scalar::Float)));
        Self {
            bill,
            schedule: wave.facts.prices().schedule(wave.graph(), bill, 0),
            fallback,
            columns: RefCell::default(),
        }
    }

    pub fn charging<'a, N: Number>(&'a self, wave: &'a KeyedWave, key: u64, teller: Teller<'a, N>) -> Charging<'a, N> {
        let price = Price::new(wave.facts.for_reactor(self.bill), &self.schedule).of_key(wave, key);
        Charging { costs: self, price, teller, unpriced: Unpriced::default(), waits: None, plan: None }
    }
}

/// Turns present prices into their steps from the former ones.
pub(super) fn subtract(present: &mut [i64], former: &[i64]) {
    for (new, &old) in present.iter_mut().zip(former) {
        let (step, has_overflowed) = new.overflowing_sub(old);
        *new = if has_overflowed | (*new == IRREGULAR) | (old == IRREGULAR) { IRREGULAR } else { step };
    }
}

impl<N: Number> Charging<'_, N> {
    fn is_of_this_wave(&self, piece: &Piece) -> bool {
        piece.arrival.is_some_and(|arrival| arrival.wave == self.price.arrival.wave)
    }

    /// This wave's undated amounts have the present price in any version.
    pub fn charge(&mut self, amounts: &Amounts, version: Version) {
        let prices = |this: &mut Self, run: Run, [column, _]: &mut [Vec<i64>; 2]| this.column(run, version, column);
        self.take(amounts, prices, |this, piece| this.charge_piece(piece, version));
        amounts.doubts.iter().for_each(|doubt| self.teller.doubt(doubt));
    }

    /// Brings amounts from their former price to their present one.
    pub fn charge_anew(&mut self, amounts: &Amounts) {
        let prices = |this: &mut Self, run: Run, [steps, former]: &mut [Vec<i64>; 2]| {
            this.column(run, Version::Former, former);
            this.column(run, Version::Present, steps);
            subtract(steps, former);
            // A reader that rounds each amount must get back the very one that it had.
            let changed =
                run.ints.iter().zip(&*steps).filter(|&(&int, &step)| int != 0 && ![0, IRREGULAR].contains(&step));
            if !this.teller.adds_up() && !this.teller.drops(|| changed.count()) {
                steps.iter_mut().filter(|step| **step != 0).for_each(|step| *step = IRREGULAR);
            }
        };
        self.take(amounts, prices, Self::charge_piece_anew);
    }

    /// `prices` puts those of a run into the first column. What has no such price goes to `irregular`.
    fn take(
        &mut self,
        amounts: &Amounts,
        prices: impl Fn(&mut Self, Run, &mut [Vec<i64>; 2]),
        irregular: impl Fn(&mut Self, &Piece),
    ) {
        let ([of_runs, of_spans], mut ints) = (&mut *self.costs.columns.borrow_mut(), Vec::new());
        let mut take_piece = |this: &mut Self, piece: &Piece| {
            // A rise across a gap may meet thousands of prices.
            let Some(run) = this.teller.adds_up().then(|| Run::of_quarters(piece, &mut ints)).flatten() else {
                return irregular(this, piece);
            };
            prices(this, run, of_spans);
            this.take_run(run, &of_spans[0], |steps| piece.clip(run.steps(steps).times()).into_iter(), &irregular);
            let ends = [0..run.start_ms, run.times().end..u64::MAX].map(|times| piece.clip(times));
            ends.iter().flatten().for_each(|end| irregular(this, end));
        };
        for run in amounts.runs() {
            prices(self, run, of_runs);
            self.take_run(run, &of_runs[0], |steps| run.steps(steps).pieces(), &mut take_piece);
        }
        amounts.pieces.iter().for_each(|piece| take_piece(self, piece));
    }

    fn column(&self, run: Run, version: Version, column: &mut Vec<i64>) {
        if N::IS_EXACT { self.price.column(run, version, column) } else { *column = vec![IRREGULAR; run.ints.len()] }
    }

    /// `pieces` gives what some of its steps are cut from.
    fn take_run<I: Iterator<Item = Piece>>(
        &mut self,
        run: Run,
        prices: &[i64],
        pieces: impl Fn(Range<usize>) -> I,
        mut irregular: impl FnMut(&mut Self, &Piece),
    ) {
        if !prices.contains(&IRREGULAR) {
            return self.teller.priced_run(run, prices, |step| pieces(step..step + 1).next());
        }
        let mut first = 0;
        for alike in prices.chunk_by(|one, next| (*one == IRREGULAR) == (*next == IRREGULAR)) {
            let steps = first..first + alike.len();
            match alike[0] {
                IRREGULAR => pieces(steps).for_each(|piece| irregular(self, &piece)),
                _ => self.teller.priced_run(run.steps(steps), alike, |it| pieces(first + it..first + it + 1).next()),
            }
            first += alike.len();
        }
    }

    /// Visits the [`parts`] of a piece. Within one plan, that spares looking it up for each.
    fn each_part<const COUNT: usize>(
        &mut self,
        piece: &Piece,
        versions: [Version; COUNT],
        mut each: impl FnMut(&mut Self, Piece, [UnitCost; COUNT]),
    ) {
        let is_dated = piece.arrival.is_none();
        let known = self.plan.take().filter(|(_, times)| times.contains(&piece.from_ms));
        let plan = known.or_else(|| is_dated.then(|| self.price.plan_at(piece.from_ms))?);
        let price = match &plan {
            Some((plan, times)) if is_dated && piece.to_ms <= times.end => Price::new(self.price.facts, plan),
            _ => self.price,
        };
        parts(piece, price, versions).for_each(|(part, costs)| each(self, part, costs));
        self.plan = plan;
    }

    fn charge_piece(&mut self, piece: &Piece, version: Version) {
        let version = if self.is_of_this_wave(piece) { Version::Present } else { version };
        self.each_part(piece, [version], |this, part, [cost]| this.book_by(version, part, cost));
    }

    fn charge_piece_anew(&mut self, piece: &Piece) {
        if self.is_of_this_wave(piece) {
            return;
        }
        self.each_part(piece, [Version::Former, Version::Present], |this, part, [old, new]| {
            if old != new || old == UnitCost::Barred {
                this.book_by(Version::Former, part.clone().undone(), old);
                this.book(part, new);
            }
        });
    }

    pub fn book(&mut self, part: Piece, cost: UnitCost) {
        self.book_by(Version::Present, part, cost);
    }

    /// A part of a float may round to 0, and yet has its share in the [doubt](doubt_about) about the whole.
    fn is_doubted_by_length(&self, part: &Piece, cost: UnitCost) -> bool {
        matches!(cost, UnitCost::Awaited | UnitCost::Failed)
            && matches!(part.original, Original::Even(Scalar::Float(_)))
            && self.price.facts.graph().rule_set() >= RuleSet::Seven
            && !is_nothing::<N>(&Piece { from_ms: part.at_ms, to_ms: part.until_ms, ..part.clone() })
    }

    /// At the cost by this version of the price.
    fn book_by(&mut self, version: Version, part: Piece, cost: UnitCost) {
        let is_cut_lump = matches!(part.original, Original::Lump(_)) && part.window() != (part.at_ms..part.until_ms);
        let price = match (cost, self.costs.fallback) {
            _ if is_cut_lump && self.costs.fallback.is_none() => return self.unpriced.priceless.push(part),
            _ if is_nothing::<N>(&part) && !self.is_doubted_by_length(&part, cost) => return,
            (UnitCost::Known(price), _) | (UnitCost::Forgotten, Some(price)) => price,
            (UnitCost::Forgotten, None) => return self.unpriced.priceless.push(part),
            (UnitCost::Barred, _) => return self.unpriced.holding.add(part, version == Version::Former),
            (UnitCost::Awaited | UnitCost::Failed, _) => {
                let doubt = doubt_about(part.clone());
                self.waits.take_if(|_| part.wired_times() != part.window());
                self.waits.iter_mut().for_each(|waits| waits.add(&part, &doubt));
                doubt.add_to::<i64>(&mut self.unpriced.awaited);
                return self.teller.doubt(&doubt);
            }
        };
        if price.to_float() != 0.0 {
            self.teller.piece(&part.times(if N::IS_EXACT { price } else { Scalar::Float(price.to_float()) }));
        }
    }
}
