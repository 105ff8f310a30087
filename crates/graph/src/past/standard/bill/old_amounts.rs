//! The amounts that only a bill's old ledger has: undated updates, the events of `sum` sources, and those of removed meters.

use crate::engine::metering::prices::{Price, Pull};
use crate::storage::store::Lost;
use crate::types::piece::{Arrival, Piece};
use crate::{ExactSum, Graph, Number, RuleSet, Table};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// By how much of their size two rule sets' sums of the same floats may differ.
const ROUNDING: f64 = 1e-9;

/// All amounts of a bill's meters, and those that the open wave has changed.
pub(crate) type MeterAmounts<'a> = (Pull<'a>, &'a [Piece]);

type AmountPlace = (u64, u32);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OldAmounts {
    /// Those from `until_ms` on are what the ledger had more or less than the series.
    pieces: Table<AmountPlace, Piece>,
    /// They stand in for the series before these times, of dated and of undated amounts.
    until_ms: [u64; 2],
    /// The times of those that the ledger cannot tell either.
    forgotten: Option<Range<u64>>,
}

/// What the series have of a bill's amounts at the upgrade.
pub(super) struct KeptAmounts<N: Number> {
    /// Those from before its wave.
    sums: OldSums<N>,
    first_ms: u64,
    pub until_ms: u64,
    lost: Lost,
}

/// By the times at which rule set three had them, and how far the clocks were behind undated ones.
#[derive(Default)]
struct OldSums<N: Number>(BTreeMap<(u64, u64, Option<i64>), N::Sum>);

impl<N: Number> OldSums<N> {
    fn add(&mut self, piece: &Piece) {
        let times = match piece.is_rise && piece.arrival.is_none() {
            true => piece.until_ms..piece.until_ms + 1,
            false => piece.wired_times(),
        };
        let place = (times.start, times.end, piece.arrival.map(|it| it.behind_ms));
        let sum = self.0.entry(place).or_default();
        piece.add_to::<N>(sum);
        if *sum == N::Sum::default() {
            self.0.remove(&place);
        }
    }

    fn pieces(&self) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for (&(time_ms, end_ms, behind_ms), sum) in &self.0 {
            let undated = |behind_ms| Piece::undated(Arrival { wave: 1, time_ms, behind_ms }, 0);
            let place = behind_ms.map_or(Piece::span(time_ms, end_ms, 0), undated);
            Piece::of_sum::<N>(&place, sum, |piece| pieces.push(piece));
        }
        pieces
    }
}

impl<N: Number> KeptAmounts<N> {
    pub fn at_upgrade(price: Price, (pull, changed): MeterAmounts) -> Self {
        let (mut sums, mut first_ms, mut until_ms) = (OldSums::default(), u64::MAX, price.arrival.time_ms);
        let mut note = |piece: Piece| {
            (first_ms, until_ms) = (first_ms.min(piece.from_ms), until_ms.max(piece.to_ms));
            sums.add(&piece);
        };
        let lost = if price.can_shift() { pull(0..u64::MAX, &mut note) } else { Lost::default() };
        if price.facts.graph().rule_set() >= RuleSet::Five {
            changed.iter().for_each(|piece| sums.add(&piece.clone().undone()));
            sums.0.remove(&(price.arrival.time_ms, price.arrival.time_ms + 1, Some(price.arrival.behind_ms)));
            first_ms = sums.0.keys().next().map_or(u64::MAX, |&(time_ms, ..)| time_ms);
        }
        Self { sums, first_ms, until_ms, lost }
    }
}

/// Until then an earlier release may have left no trace of a meter or an update, and no edit since says otherwise.
fn untold_until_ms(graph: &Graph) -> u64 {
    let upgrade = graph.upgrade().filter(|_| graph.rule_set() >= RuleSet::Five);
    upgrade
        .and_then(|it| Some((graph.untraced_meters_ms()? + 1).min(it.mended_from_ms.unwrap_or(u64::MAX))))
        .unwrap_or(0)
}

fn hull(all: impl IntoIterator<Item = Range<u64>>) -> Option<Range<u64>> {
    all.into_iter().filter(|it| !it.is_empty()).reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
}

impl OldAmounts {
    /// `counted` is the ledger, which has dropped the amounts of the `forgotten` times.
    pub(super) fn of<N: Number>(
        price: Price,
        counted: Vec<(AmountPlace, Piece)>,
        forgotten: Option<Range<u64>>,
        KeptAmounts { mut sums, first_ms, lost, .. }: KeptAmounts<N>,
    ) -> Self {
        // The ledger does not tell a reading from an event, so it can stand in only where the series have nothing.
        let [dated_ms, undated_ms] = [lost.dated, lost.undated].map(|lost| lost.map_or(0, |lost| lost.end));
        let until_ms = [if dated_ms <= first_ms { dated_ms } else { 0 }, undated_ms];
        let mut old = Self { until_ms, ..Self::default() };
        // No other bill can have counted an undated amount of this one's meters. The ledger only dropped it as settled.
        let has_time = |time_ms: u64| counted.binary_search_by_key(&time_ms, |(place, _)| place.0).is_ok();
        sums.0.retain(|&(time_ms, _, behind_ms), _| behind_ms.is_none() || has_time(time_ms));
        for (place, piece) in counted {
            sums.add(&piece.clone().undone());
            if old.stands_in(&piece) {
                old.pieces.insert(place, piece);
            }
        }
        let graph = price.facts.graph();
        let has_amounts = price.can_shift() && !graph.adds_up_a_sum(price.facts.reactor());
        let untold_ms = if has_amounts { untold_until_ms(graph) } else { 0 };
        old.forgotten = forgotten.filter(|it| !old.pieces.is_empty() || it.start < untold_ms);
        if old.pieces.is_empty() {
            old.until_ms = [0; 2];
        }
        if untold_ms > 0 {
            old.add_surplus(sums.pieces().into_iter().map(Piece::undone), untold_ms);
        }
        old
    }

    fn add_surplus(&mut self, surplus: impl Iterator<Item = Piece>, untold_ms: u64) {
        let surplus = Vec::from_iter(surplus.filter(|piece| !self.stands_in(piece)));
        if surplus.iter().all(Piece::is_point) {
            let untold = surplus.into_iter().filter(|piece| piece.wired_times().start < untold_ms);
            return untold.for_each(|piece| self.pieces.push(piece.wired_times().start, piece));
        }
        // The ledger has a span's amount at other times, so only their totals can be compared.
        let sizes = || surplus.iter().map(|piece| piece.sum::<f64>().get().unwrap_or(f64::MAX));
        if sizes().sum::<f64>().abs() > ROUNDING * sizes().map(f64::abs).sum::<f64>() {
            let untold = surplus.iter().map(Piece::wired_times).map(|times| times.start..times.end.min(untold_ms));
            self.forgotten = hull(untold.chain(self.forgotten.take()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.forgotten.is_none()
    }

    /// For when an edit has said which meters the bill had from this time on.
    pub(super) fn drop_surplus(&mut self, from_ms: u64) {
        let dated = self.pieces.range((from_ms.max(self.until_ms[0]), 0)..).filter(|(_, it)| it.arrival.is_none());
        Vec::from_iter(dated).into_iter().for_each(|(place, _)| _ = self.pieces.remove(place));
    }

    /// The times of the undated ones whose loss no series knows of. The bill cannot restate them.
    pub fn unrecorded(&self) -> Option<Range<u64>> {
        let later = self.pieces.range((self.until_ms[1], 0)..).map(|(_, piece)| piece);
        hull(later.filter(|piece| piece.arrival.is_some()).map(|piece| piece.wired_times()))
    }

    fn stands_in(&self, piece: &Piece) -> bool {
        piece.wired_times().start < self.until_ms[usize::from(piece.arrival.is_some())]
    }

    /// Pulls the amounts of the series together with these.
    pub fn complete(&self, graph: &Graph, pull: Pull, times: Range<u64>, each: &mut dyn FnMut(Piece)) -> Lost {
        // A dial's series has been given back some undated updates of the times that it has lost.
        let is_double = |it: &Piece| it.arrival.is_some() && self.stands_in(it) && graph.rule_set() >= RuleSet::Five;
        let lost = pull(times.clone(), &mut |piece| _ = (!is_double(&piece)).then(|| each(piece)));
        let pool = self.pieces.at_or_before((times.start.saturating_sub(1), u32::MAX));
        let cut =
            pool.filter(|((at_ms, _), pool)| *at_ms < times.start && at_ms + pool.to_ms - pool.from_ms > times.start);
        let (own, untold_ms) = (self.pieces.range((times.start, 0)..(times.end, 0)), untold_until_ms(graph));
        own.for_each(|(_, piece)| each(piece));
        let [dated, undated] =
            [(lost.dated, self.until_ms[0]), (lost.undated, self.until_ms[1])].map(|(lost, until_ms)| {
                let later = lost.map(|lost| lost.start.max(until_ms)..lost.end);
                let needed_ms = if until_ms > 0 { u64::MAX } else { untold_ms };
                let forgotten = self.forgotten.as_ref().map(|it| it.start..it.end.min(needed_ms));
                hull(later.into_iter().chain(forgotten).chain(cut.as_ref().map(|_| times.start..times.start + 1)))
            });
        Lost { dated, undated }
    }
}
