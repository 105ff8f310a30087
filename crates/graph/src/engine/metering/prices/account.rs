//! What one bill owes. It keeps no amount that it can read again, so its state is a few words.

use super::held::billed;
use super::price::UnitCost;
use super::quarterly::Quarterly;
use super::{Holding, Price, Stamp, Version, When};
use crate::engine::metering::pile::Pile;
use crate::storage::store::Lost;
use crate::types::piece::{Original, Phase, Piece, Scalar};
use crate::{Error, Number, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// It keeps this many amounts without a price with their own dates, and further ones by quarter hour.
const UNPRICED_MAX: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Account<N: Number> {
    pub owed: N::Sum,
    /// No dated amount reaches beyond this.
    pub dated_until_ms: u64,
    /// Nor does one that lay ahead of the clocks when an edit removed its meter.
    stranded_until_ms: u64,
    unpriced: Option<Box<UnpricedAmounts<N>>>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct UnpricedAmounts<N: Number> {
    /// The undated amounts that wait for a good price. No series need have them.
    waiting: Pile<N>,
    /// The dated ones that wait lie in these times.
    waiting_dates: Option<Range<u64>>,
    /// The amounts whose price is forgotten, or fails.
    priceless: Pile<N>,
    /// A time for which it needed amounts that were forgotten.
    unknown_ms: Option<u64>,
    /// These two are of the open wave.
    #[serde(skip)]
    holding: Holding,
    #[serde(skip)]
    error: Option<Error>,
}

impl<N: Number> UnpricedAmounts<N> {
    fn first_unknown_ms(&self) -> Option<u64> {
        self.unknown_ms.or(self.priceless.first_ms())
    }
}

/// What all accounts of one bill have in common in a wave.
pub(crate) struct Pricing<'a, N> {
    pub price: Price<'a>,
    /// The price's present value, if that is good and is the one as of this wave.
    pub now: Option<N>,
    pub fallback: Option<N>,
    /// In an edit's first wave, from when all the bill's amounts are restated.
    pub restated_ms: Option<u64>,
    /// Gets each cost.
    pub emit: &'a mut dyn FnMut(Piece),
}

/// Visits the amounts in some times, and tells which are forgotten.
pub(crate) type Pull<'a> = &'a dyn Fn(Range<u64>, &mut dyn FnMut(Piece)) -> Lost;

/// Cuts a piece wherever its cost changes by one of these versions.
pub(crate) fn parts<const COUNT: usize>(
    piece: &Piece,
    price: Price,
    versions: [Version; COUNT],
) -> impl Iterator<Item = (Piece, [UnitCost; COUNT])> {
    let first = piece.arrival.map_or(When::dated(piece.from_ms), When::undated);
    let first = When { is_point: piece.is_point(), ..first };
    let step_from = move |from_ms: u64| {
        let time_ms = first.stamp.time_ms + (from_ms - piece.from_ms);
        let when = if from_ms == piece.from_ms { first } else { first.moved_to(Stamp::end_of(time_ms)) };
        let steps = versions.map(|version| price.cost(when, version));
        let length_ms = steps.iter().map(|(_, until_ms)| until_ms - time_ms).min().unwrap_or(u64::MAX);
        (from_ms..from_ms.saturating_add(length_ms), steps.map(|(cost, _)| cost))
    };
    let after = move |(times, _): &(Range<u64>, _)| (times.end < piece.to_ms).then(|| step_from(times.end));
    let mut steps = std::iter::successors(Some(step_from(piece.from_ms)), after).peekable();
    std::iter::from_fn(move || {
        let (mut times, costs) = steps.next()?;
        while let Some((more, _)) = steps.next_if(|(_, next)| *next == costs) {
            times.end = more.end;
        }
        Some((piece.clip(times)?, costs))
    })
}

/// What an amount costs at the present prices, part by part, or else the times of a part that has no price.
pub(crate) fn priced(piece: &Piece, price: Price, is_exact: bool) -> impl Iterator<Item = Result<Piece, Range<u64>>> {
    parts(piece, price, [Version::Present]).filter_map(move |(part, [cost])| match cost {
        UnitCost::Known(price) => Some(Ok(part.times(as_factor(price, is_exact)))),
        _ if if is_exact { is_nothing::<i64>(&part) } else { is_nothing::<f64>(&part) } => None,
        _ => Some(Err(part.window())),
    })
}

fn as_factor(price: Scalar, is_exact: bool) -> Scalar {
    if is_exact { price } else { Scalar::Float(price.to_float()) }
}

impl Account<i64> {
    pub fn widened(self) -> Account<f64> {
        let Self { owed, dated_until_ms, stranded_until_ms, unpriced } = self;
        let unpriced = unpriced.map(|ints| {
            let UnpricedAmounts { waiting, waiting_dates, priceless, unknown_ms, holding, error } = *ints;
            let (waiting, priceless) = (waiting.widened(), priceless.widened());
            Box::new(UnpricedAmounts { waiting, waiting_dates, priceless, unknown_ms, holding, error })
        });
        Account { owed: crate::types::exact::widened::<f64>(&owed), dated_until_ms, stranded_until_ms, unpriced }
    }
}

impl<N: Number> Account<N> {
    /// Whether a price that changes only from this wave on leaves it as it is.
    #[inline]
    pub fn is_settled(&self, time_ms: u64) -> bool {
        self.dated_until_ms <= time_ms && self.unpriced.is_none()
    }

    /// Fails if no number would be right.
    pub fn check(&self) -> Result<()> {
        let Some(unpriced) = &self.unpriced else { return Ok(()) };
        unpriced.error.clone().or_else(|| unpriced.first_unknown_ms().map(Error::unknown)).map_or(Ok(()), Err)
    }

    pub fn make_unknown(&mut self, at_ms: u64) {
        self.unpriced.get_or_insert_default().unknown_ms.get_or_insert(at_ms);
    }

    /// Comes first in a wave. What has waited for a price that is now barred was never billed, and so is held.
    pub fn begin(&mut self, price: Price) {
        let Some(UnpricedAmounts { waiting, holding, .. }) = self.unpriced.as_deref_mut() else { return };
        let is_barred = |piece: &Piece| parts(piece, price, [Version::Former]).any(|(_, [it])| it == UnitCost::Barred);
        if price.has_bars() && waiting.first().as_ref().is_some_and(is_barred) {
            for piece in std::mem::take(waiting).since(0) {
                if is_barred(&piece) { holding.add(piece, true) } else { waiting.add(piece) }
            }
        }
    }

    /// Takes one of a wave's amounts. [`Self::settle`] must follow the last, and brings them to the present price.
    pub fn take(&mut self, piece: &Piece, pricing: &mut Pricing<N>) {
        if piece.is_unknown() {
            self.note_pull(0..0, &Lost { dated: Some(piece.window()), undated: Some(piece.window()) }, pricing);
            return (pricing.emit)(piece.clone());
        }
        if piece.arrival.is_none() {
            self.dated_until_ms = self.dated_until_ms.max(piece.to_ms);
        }
        let version = match (piece.arrival == Some(pricing.price.arrival), pricing.now) {
            (true, Some(price)) => return self.charge(piece.clone(), UnitCost::Known(price.into()), pricing),
            (true, None) => Version::Present,
            _ if piece.phase == Phase::Former => Version::Former,
            _ => Version::Edited,
        };
        parts(piece, pricing.price, [version]).for_each(|(part, [cost])| self.charge_by(version, part, cost, pricing));
    }

    /// The same for a bill whose costs nobody reads one by one. Ints in a row that have one price are added up first.
    pub fn take_together(&mut self, mut pieces: &[Piece], pricing: &mut Pricing<N>) {
        let may_add_up = N::IS_EXACT && pieces.len() > 1 && pricing.price.holds_between_changes();
        let is_plain = |it: &Piece| {
            may_add_up && it.arrival.is_none() && it.phase == Phase::Now && matches!(it.original, Original::Even(_))
        };
        while let [first, rest @ ..] = pieces {
            let step = is_plain(first).then(|| pricing.price.cost(When::dated(first.from_ms), Version::Edited));
            let Some((cost @ UnitCost::Known(_), until_ms)) = step.filter(|step| first.to_ms <= step.1) else {
                self.take(first, pricing);
                pieces = rest;
                continue;
            };
            let is_within = |it: &&Piece| is_plain(it) && first.from_ms <= it.from_ms && it.to_ms <= until_ms;
            let mut sum = N::Sum::default();
            for piece in pieces.iter().take_while(is_within) {
                piece.add_to::<N>(&mut sum);
                (self.dated_until_ms, pieces) = (self.dated_until_ms.max(piece.to_ms), &pieces[1..]);
            }
            Piece::of_sum::<N>(&Piece::point(first.from_ms, 0), &sum, |all| self.charge(all, cost, pricing));
        }
    }

    /// Prices anew the amounts of the times whose price this wave has changed.
    pub fn settle(&mut self, pull: Pull, pricing: &mut Pricing<N>) {
        let (price, shifted, now) = (pricing.price, pricing.price.shifted(), Stamp::from(pricing.price.arrival));
        let clock_ms = price.arrival.clock_ms();
        if price.facts.is_edit_wave() && clock_ms < self.dated_until_ms && price.can_shift() {
            // Only an input that this edit removes is lost up to its wave's time.
            let is_stranded = pull(clock_ms..clock_ms, &mut |_| {}).dated.is_some_and(|lost| lost.end >= now.time_ms);
            self.stranded_until_ms = if is_stranded { self.dated_until_ms } else { self.stranded_until_ms };
        }
        for &Range { start, end } in shifted.iter() {
            if start >= now && start.time_ms >= self.dated_until_ms {
                break;
            }
            let times = start.time_ms..end.time_ms;
            let lost = match price.can_shift() {
                true => self.pull_anew(pull, times.clone(), pricing),
                // The meters' series are then not held here.
                false => Lost { dated: Some(0..self.dated_until_ms), undated: None },
            };
            self.note_pull(times.clone(), &lost, pricing);
            let dated = lost.dated.map(|lost| lost.start..lost.end.max(self.stranded_until_ms));
            self.check_lost(dated, &times, price, |_| true);
            let (undated, has_cost) = (lost.undated.filter(|_| start < now), |old| old != UnitCost::Awaited);
            self.check_lost(undated.clone(), &times, price, has_cost);
            // A date sees only the last wave of its millisecond, and an undated amount may be of an earlier one.
            let waves = undated.map(|lost| lost.start.max(times.start)..lost.end.min(times.end));
            let mut costs = waves.into_iter().flat_map(|waves| price.costs_in_waves(waves));
            let first = costs.find(|&(_, [old, new])| old != new && has_cost(old));
            first.into_iter().for_each(|(time_ms, _)| self.make_unknown(time_ms));
        }
        if self.unpriced.is_some() {
            self.settle_unpriced(!shifted.is_empty() || price.is_edited() || pricing.now.is_some(), pricing);
        }
    }

    /// Follows that, with the wave's amounts. What stays billed at a barred price is a part of what the bill restates,
    /// so the price runs once more on the facts that it has run on before.
    pub fn restate_barred(&mut self, amounts: &[Piece], pricing: &mut Pricing<N>) {
        let price = pricing.price;
        let Some(from_ms) = pricing.restated_ms.filter(|_| price.has_bars()) else { return };
        let earlier = |it: &Piece| it.wired_in(from_ms..u64::MAX).filter(|it| it.arrival != Some(price.arrival));
        let all = amounts.iter().filter(|it| it.phase == Phase::Restated && !it.is_unknown());
        let held = self.unpriced.as_ref().map(|it| it.priceless.since(0)).unwrap_or_default();
        for piece in billed::<N>(all.filter_map(earlier), held.iter().filter_map(earlier), price) {
            for (part, [cost]) in parts(&piece, price.rerunning(), [Version::Former]) {
                match cost {
                    UnitCost::Known(price) => {
                        let cost = part.times(as_factor(price, N::IS_EXACT));
                        (pricing.emit)(cost.clone().undone().in_phase(Phase::Former));
                        (pricing.emit)(cost.in_phase(Phase::Restated));
                    }
                    UnitCost::Awaited | UnitCost::Failed => {}
                    UnitCost::Barred | UnitCost::Forgotten => self.make_unknown(part.from_ms),
                }
            }
        }
    }

    fn note_pull(&mut self, times: Range<u64>, lost: &Lost, pricing: &Pricing<N>) {
        if pricing.price.has_bars() {
            self.unpriced.get_or_insert_default().holding.note_pull(times, lost);
        }
    }

    fn pull_anew(&mut self, pull: Pull, times: Range<u64>, pricing: &mut Pricing<N>) -> Lost {
        let mut quarterly = Quarterly::<N>::new(pricing.price);
        let lost = pull(times, &mut |piece| {
            if !quarterly.take(&piece) {
                self.price_anew(&piece, pricing);
            }
        });
        quarterly.finish(|growth| {
            growth.add_to::<N>(&mut self.owed);
            (pricing.emit)(growth);
        });
        lost
    }

    fn price_anew(&mut self, piece: &Piece, pricing: &mut Pricing<N>) {
        if piece.arrival == Some(pricing.price.arrival) {
            return;
        }
        for piece in phased(piece, pricing.restated_ms) {
            for (part, [old, new]) in parts(&piece, pricing.price, [Version::Edited, Version::Present]) {
                if old != new || old == UnitCost::Barred {
                    self.charge_by(Version::Edited, part.clone().undone(), old, pricing);
                    self.charge(part, new, pricing);
                } else if new == UnitCost::Forgotten && !is_nothing::<N>(&part) {
                    self.make_unknown(part.from_ms);
                }
            }
        }
    }

    /// The bill is unknown if a forgotten amount may now cost something else.
    fn check_lost(
        &mut self,
        lost: Option<Range<u64>>,
        times: &Range<u64>,
        price: Price,
        matters: fn(UnitCost) -> bool,
    ) {
        let lost = lost.filter(|lost| !lost.is_empty());
        let Some(lost) = lost.and_then(|lost| Piece::span(lost.start, lost.end, 0).clip(times.clone())) else { return };
        let mut parts = parts(&lost, price, [Version::Edited, Version::Present]);
        let may_differ = |part: &Piece, old, new| match new {
            UnitCost::Forgotten => true,
            UnitCost::Barred if old == new => price.may_have_moved(part, &price.own_moves()),
            _ => old != new,
        };
        if let Some((part, _)) = parts.find(|(part, [old, new])| matters(*old) && may_differ(part, *old, *new)) {
            self.make_unknown(part.from_ms);
        }
    }

    /// At the cost by this version of the price.
    fn charge_by(&mut self, version: Version, part: Piece, cost: UnitCost, pricing: &mut Pricing<N>) {
        if cost != UnitCost::Barred || version == Version::Present {
            return self.charge(part, cost, pricing);
        }
        let edited_ms = pricing.price.edited_ms(part.arrival.is_some()).filter(|_| version == Version::Edited);
        for own in phased(&part, edited_ms) {
            let is_before = own.phase == Phase::Now;
            // It stays billed, at a cost that only another run of the price can tell.
            if is_before && part.phase == Phase::Restated {
                (pricing.emit)(Piece::unknown(own.window()));
            }
            self.unpriced.get_or_insert_default().holding.add(own, is_before);
        }
    }

    fn charge(&mut self, part: Piece, cost: UnitCost, pricing: &mut Pricing<N>) {
        if matches!(part.original, Original::Lump(_)) && part.window() != (part.at_ms..part.until_ms) {
            self.make_unknown(part.at_ms);
        }
        let is_untold = cost == UnitCost::Forgotten || (cost == UnitCost::Failed && pricing.fallback.is_some());
        if is_untold && part.phase == Phase::Restated {
            (pricing.emit)(Piece::unknown(part.window()));
        }
        let price = match (cost, pricing.fallback) {
            _ if is_nothing::<N>(&part) => return,
            (UnitCost::Known(price), _) => as_factor(price, N::IS_EXACT),
            (UnitCost::Forgotten | UnitCost::Failed, Some(fallback)) => fallback.into(),
            (UnitCost::Failed, None) => return self.unpriced.get_or_insert_default().priceless.add_failed(&part),
            (UnitCost::Forgotten, None) => return self.keep_priceless(part),
            (UnitCost::Awaited, _) => return self.keep_waiting(part),
            (UnitCost::Barred, _) => return self.unpriced.get_or_insert_default().holding.add(part, false),
        };
        if price.to_float() != 0.0 {
            let cost = part.times(price);
            cost.add_to::<N>(&mut self.owed);
            (pricing.emit)(cost);
        }
    }

    #[cold]
    pub fn keep_priceless(&mut self, part: Piece) {
        let from_ms = part.from_ms;
        // Amounts of different prices could cancel in a lump.
        if !self.unpriced.get_or_insert_default().priceless.add_within(part, UNPRICED_MAX) {
            self.make_unknown(from_ms);
        }
    }

    #[cold]
    pub fn keep_waiting(&mut self, part: Piece) {
        let UnpricedAmounts { waiting, waiting_dates, .. } = &mut **self.unpriced.get_or_insert_default();
        if part.arrival.is_some() {
            waiting.add_within(part, UNPRICED_MAX);
        } else {
            let dates = waiting_dates.get_or_insert(part.window());
            *dates = dates.start.min(part.from_ms)..dates.end.max(part.to_ms);
        }
    }

    #[cold]
    fn settle_unpriced(&mut self, may_have_prices: bool, pricing: &mut Pricing<N>) {
        if pricing.price.has_bars() {
            self.settle_held(pricing);
        }
        if may_have_prices {
            self.end_waits(pricing);
        }
        if let (Some(unpriced), Some(_)) = (&mut self.unpriced, pricing.fallback) {
            for piece in std::mem::take(&mut unpriced.priceless).since(0) {
                for (piece, cost) in pricing.price.estimates(&piece) {
                    match cost {
                        UnitCost::Barred => self.unpriced.get_or_insert_default().priceless.add(piece),
                        _ => phased(&piece, pricing.restated_ms).for_each(|part| self.charge(part, cost, pricing)),
                    }
                }
            }
            self.unpriced.iter_mut().for_each(|unpriced| unpriced.unknown_ms = None);
        }
        self.unpriced.take_if(|it| {
            it.waiting_dates.is_none() && it.unknown_ms.or(it.waiting.first_ms()).or(it.priceless.first_ms()).is_none()
        });
        if let Some(it) = &mut self.unpriced {
            it.error = pricing.price.unknown(it.unknown_ms, &it.priceless);
        }
    }

    fn settle_held(&mut self, pricing: &mut Pricing<N>) {
        let (price, UnpricedAmounts { priceless, holding, .. }) =
            (pricing.price, &mut **self.unpriced.get_or_insert_default());
        // An edit of the price takes back all amounts from its date on.
        let [dated_ms, undated_ms] = [false, true].map(|is_undated| price.edited_ms(is_undated).unwrap_or(u64::MAX));
        let edited_ms = dated_ms.min(undated_ms);
        holding.note_pull(
            edited_ms..u64::MAX,
            &Lost { dated: Some(edited_ms..dated_ms), undated: Some(edited_ms..undated_ms) },
        );
        let settled = std::mem::take(holding).settle(priceless, price);
        for (part, cost) in settled.charges {
            let phase = if part.wired_times().start < edited_ms { Phase::Now } else { Phase::Former };
            self.charge(part.in_phase(phase), cost, pricing);
        }
        for times in settled.unknown {
            self.make_unknown(times.start);
            if edited_ms < times.end {
                (pricing.emit)(Piece::unknown(times));
            }
        }
    }

    /// Prices what has waited and no series has given back.
    fn end_waits(&mut self, pricing: &mut Pricing<N>) {
        let (price, unpriced) = (pricing.price, self.unpriced.get_or_insert_default());
        let (waiting, dates) = (std::mem::take(&mut unpriced.waiting), unpriced.waiting_dates.take());
        let restated_ms = pricing.restated_ms;
        for piece in waiting.since(0).iter().flat_map(|piece| phased(piece, restated_ms)) {
            for (part, [cost]) in parts(&piece, price, [Version::Present]) {
                // It has waited until now, so whatever is forgotten was an error.
                let now = || price.cost(When::undated(price.arrival), Version::Present).0;
                let cost = if cost == UnitCost::Forgotten { now() } else { cost };
                self.charge(part, if cost == UnitCost::Barred { UnitCost::Forgotten } else { cost }, pricing);
            }
        }
        let Some(dates) = dates.map(|dates| Piece::span(dates.start, dates.end, 0)) else { return };
        for (part, [cost]) in parts(&dates, price, [Version::Present]) {
            match cost {
                UnitCost::Known(_) | UnitCost::Failed => {}
                UnitCost::Awaited => self.keep_waiting(part),
                UnitCost::Forgotten | UnitCost::Barred => self.make_unknown(part.from_ms),
            }
        }
    }
}

/// Whether it costs nothing at any price, however it is cut later.
pub(crate) fn is_nothing<N: Number>(part: &Piece) -> bool {
    !matches!(part.original, Original::Divided(_)) && part.sum::<N>() == N::Sum::default()
}

/// What changes from an edit's date on is a part of what the bill restates.
fn phased(piece: &Piece, restated_ms: Option<u64>) -> impl Iterator<Item = Piece> + use<> {
    let from_ms = restated_ms.unwrap_or(u64::MAX);
    let parts = [(0..from_ms, Phase::Now), (from_ms..u64::MAX, Phase::Restated)];
    parts.map(|(times, phase)| Some(piece.wired_in(times)?.in_phase(phase))).into_iter().flatten()
}
