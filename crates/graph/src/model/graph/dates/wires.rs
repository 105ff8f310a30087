//! Which inputs a reactor has at which times.

use super::chronicle::{Chronicle, Measure, Seat};
use super::steps::{Axis, Succession};
use super::{Dated, UNLISTED};
use crate::{Graph, SignalId, Tracking, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// One listing of an input, for a stretch of time in which the reactor counts it in one way.
#[derive(Clone, Debug, PartialEq)]
pub struct Wire {
    pub input: SignalId,
    /// Among those that the kind declares.
    pub port: u8,
    pub from_ms: u64,
    pub until_ms: u64,
    /// The wave times of the undated amounts that it takes. If that is another stretch, one of the two is empty.
    pub undated: Range<u64>,
    /// 1, unless the kind has [weights](crate::Traits::weights).
    pub weight: Value,
    /// The [dated params](crate::Traits::dated_params), as a JSON object.
    pub params: Arc<str>,
    pub tracking: Option<Tracking>,
}

impl Dated<'_> {
    /// Whether its wires are its present inputs, for all times.
    pub fn is_timeless(self, reactor: SignalId) -> bool {
        self.chronicle(reactor).is_none_or(|it| it.seats.is_empty() && it.measure.is_none())
    }

    /// By input, and then by time. Prices and removed signals are not among them.
    pub fn wires(self, reactor: SignalId) -> Vec<Wire> {
        let mut wires = self.wires_by_one_time(reactor);
        let mut undated = self.by_either_time().nth(1).map(|dated| dated.wires_by_one_time(reactor));
        if !wires.is_empty() && self.graph.setup(reactor).kind.traits.names_inputs {
            self.prolong_totals(undated.get_or_insert_with(|| wires.clone()));
        }
        if let Some(undated) = undated.filter(|undated| *undated != wires) {
            wires.iter_mut().for_each(|wire| wire.undated = 0..0);
            wires.extend(undated.into_iter().map(|wire| Wire { from_ms: 0, until_ms: 0, ..wire }));
            wires.sort_by_key(|wire| wire.input);
        }
        wires
    }

    /// Clocks that are set back put an undated amount in an earlier period, whose params may still name a former total.
    /// So its wires go on, and the params alone decide whether the amount counts.
    fn prolong_totals(self, undated: &mut [Wire]) {
        let by_input = undated.chunk_by_mut(|one, next| one.input == next.input);
        for wires in by_input.filter(|wires| self.graph.is_total(wires[0].input)) {
            let mut until_ms = u64::MAX;
            for stretch in wires.chunk_by_mut(|one, next| one.from_ms == next.from_ms).rev() {
                stretch.iter_mut().for_each(|wire| wire.undated.end = until_ms);
                until_ms = stretch[0].from_ms;
            }
        }
    }

    pub(super) fn wires_by_one_time(self, reactor: SignalId) -> Vec<Wire> {
        let (measures, mut wires) = (self.measures(reactor), Vec::new());
        for (input, steps) in self.seats(reactor) {
            for (mut from_ms, end_ms, seats) in steps.by(self.axis).stretches().filter(|(.., seats)| !seats.is_empty())
            {
                while from_ms < end_ms {
                    let (&Measure { ref params, tracking }, until_ms) = measures.by(self.axis).at(from_ms);
                    let until_ms = until_ms.min(end_ms);
                    for Seat { port, weight } in seats.iter().cloned() {
                        let (undated, params) = (from_ms..until_ms, params.clone());
                        wires.push(Wire { input, port, from_ms, until_ms, undated, weight, params, tracking });
                    }
                    from_ms = until_ms;
                }
            }
        }
        wires
    }

    /// Its [dated params](crate::Traits::dated_params), each with the time from which they hold.
    pub fn params(self, reactor: SignalId) -> Vec<(u64, Arc<str>)> {
        self.measures(reactor).by(self.axis).map(|measure| measure.params.clone()).into_vec()
    }

    /// Before this time it had an input that has been removed.
    pub fn removed_until_ms(self, reactor: SignalId) -> u64 {
        self.chronicle(reactor).map_or(0, |chronicle| chronicle.removed_until_ms)
    }

    /// Which signal is the `nth` that it reads over time, and from when. A removed one has an id beyond the graph's.
    pub fn prices(self, reactor: SignalId, nth: usize) -> Vec<(u64, SignalId)> {
        let present = || self.graph.read_over_time(reactor).nth(nth).expect("it reads so many");
        let listed = |prices: &Vec<SignalId>| prices.get(nth).copied().filter(|&price| price != UNLISTED);
        self.all_prices(reactor).by(self.axis).map(|prices| listed(prices).unwrap_or_else(present)).into_vec()
    }

    /// All signals that it reads over time, and from when. A lookup's list may have been shorter or longer.
    pub fn price_lists(self, reactor: SignalId) -> Vec<(u64, Vec<SignalId>)> {
        self.all_prices(reactor).by(self.axis).clone().into_vec()
    }

    /// The reactor has no running total before this time.
    pub(crate) fn first_ms(self, reactor: SignalId) -> u64 {
        self.graph.first_ms_by(reactor, self.chronicle(reactor)).unwrap_or(0)
    }

    pub(super) fn seats(self, id: SignalId) -> BTreeMap<SignalId, Succession<Vec<Seat>>> {
        self.graph.seats_by(id, self.chronicle(id))
    }

    /// `None` if the reactor has never had that input.
    pub(super) fn seating(self, id: SignalId, input: SignalId) -> Option<Succession<Vec<Seat>>> {
        self.seats(id).remove(&input)
    }

    pub(super) fn measures(self, reactor: SignalId) -> Succession<Measure> {
        self.graph.measures_by(reactor, self.chronicle(reactor))
    }

    pub(super) fn all_prices(self, reactor: SignalId) -> Succession<Vec<SignalId>> {
        let kept = self.chronicle(reactor).and_then(|chronicle| chronicle.prices.clone());
        kept.unwrap_or_else(|| Succession::always(self.graph.read_over_time(reactor).collect()))
    }
}

/// What a chronicle tells, with what it leaves out.
impl Graph {
    pub(super) fn seats_by(
        &self,
        id: SignalId,
        chronicle: Option<&Chronicle>,
    ) -> BTreeMap<SignalId, Succession<Vec<Seat>>> {
        let present = self.present_seats(id).into_iter().map(|(input, seats)| (input, Succession::always(seats)));
        let mut seats = BTreeMap::from_iter(present);
        seats.extend(chronicle.into_iter().flat_map(|chronicle| chronicle.seats.clone()));
        seats
    }

    pub(super) fn measures_by(&self, reactor: SignalId, chronicle: Option<&Chronicle>) -> Succession<Measure> {
        let kept = chronicle.and_then(|chronicle| chronicle.measure.clone());
        kept.unwrap_or_else(|| Succession::always(self.present_measure(reactor)))
    }

    /// Until when it has had amounts, by any path, of the signals that the latest edit removes.
    pub(crate) fn dropped_until_ms(&self, reactor: SignalId) -> Option<u64> {
        let (mut seen, mut unvisited) = (BTreeSet::from([reactor]), vec![reactor]);
        while let Some(id) = unvisited.pop() {
            let inputs = self.dated_before().wires(id).into_iter().map(|wire| wire.input);
            unvisited.extend(inputs.filter(|&input| self.has_dated_wiring(input) && seen.insert(input)));
        }
        let amendments = seen.iter().filter_map(|id| self.dates.annals.amendments.get(id));
        amendments.flat_map(|it| &it.removed).map(|&(_, until_ms)| until_ms).max()
    }

    /// From when it has had some running total as an input.
    pub(super) fn first_ms_by(&self, reactor: SignalId, chronicle: Option<&Chronicle>) -> Option<u64> {
        let totals = self.seats_by(reactor, chronicle).into_iter().filter(|(input, _)| self.is_total(*input));
        let starts =
            totals.filter_map(|(_, steps)| Some(steps.by(Axis::Clocks).stretches().find(|it| !it.2.is_empty())?.0));
        starts.chain(chronicle.and_then(|chronicle| chronicle.first_ms)).min()
    }
}
