//! The sources that an `invoice` has had as its meter or its plan, and how its totals read them.

use crate::engine::metering::tracks::is_no_meter;
use crate::model::source::dials::DialRules;
use crate::storage::store::Sample;
use crate::types::piece::Scalar;
use crate::{Graph, RuleSet, SignalId, Tracking, Value};
use std::collections::BTreeSet;
use std::ops::Range;

pub(crate) struct Source {
    /// It outlasts an edit, and is another for a later source of the same name.
    pub hash: u64,
    /// `None` once it is removed.
    pub id: Option<SignalId>,
    /// From when it has had its name, until the last period whose params have that name.
    pub times: Range<u64>,
    /// The invoice's own param.
    pub(super) no_meter: Option<f64>,
    /// What the totals behind the invoice make of its readings, each in its times.
    pub(super) trackings: Vec<(Tracking, Range<u64>)>,
    /// The same, only for the times in which their amounts reach the invoice.
    pub(super) needed: Vec<(Tracking, Range<u64>)>,
    /// How any `register` reads it, also one that is not behind the invoice.
    pub(super) dial: Option<DialRules>,
    /// See [`seams`].
    pub(super) seams: Vec<u64>,
}

impl Source {
    pub(super) fn is_no_meter(&self, Sample { time_ms, value, .. }: &Sample) -> bool {
        self.retires(*time_ms, value)
    }

    /// Whether it would [retire](Self::retires) at any time.
    #[inline]
    pub(super) fn may_retire(&self, ints: &[i64]) -> bool {
        self.no_meter.is_some_and(|code| ints.iter().any(|&int| int as f64 == code))
            || self.trackings.iter().filter_map(|(of, _)| of.no_meter()).any(|code| ints.contains(&code))
    }

    pub(super) fn retires(&self, time_ms: u64, value: &Value) -> bool {
        (self.no_meter.is_some() && Scalar::of_value(value).map(Scalar::to_float) == self.no_meter)
            || self.trackings.iter().any(|(of, times)| times.contains(&time_ms) && is_no_meter(of.no_meter(), value))
    }
}

/// Gives [`Source::trackings`], or else [`Source::needed`].
pub(super) fn trackings(
    graph: &Graph,
    invoice: SignalId,
    meter: SignalId,
    if_needed: bool,
) -> Vec<(Tracking, Range<u64>)> {
    if graph.rule_set() < RuleSet::Five || graph.tracks(meter).is_empty() {
        return Vec::new();
    }
    let (narrows, always) = (if_needed && graph.rule_set() >= RuleSet::Six, (0, u64::MAX));
    let (mut found, mut removed_ms, mut seen, mut unvisited) =
        (Vec::new(), 0, BTreeSet::new(), vec![(invoice, always)]);
    while let Some((id, (from_ms, until_ms))) = unvisited.pop() {
        removed_ms = graph.dated().removed_until_ms(id).max(removed_ms);
        for wire in graph.dated().wires(id) {
            let times = wire.from_ms.max(from_ms)..wire.until_ms.min(until_ms);
            let next = (wire.input, if narrows { (times.start, times.end) } else { always });
            if !times.is_empty() {
                found.extend(wire.tracking.filter(|_| wire.input == meter).map(|of| (of, times)));
                unvisited.extend((graph.has_dated_wiring(wire.input) && seen.insert(next)).then_some(next));
            }
        }
    }
    // A reader that was removed has left its track.
    let removed_ms = found.iter().map(|(_, times)| times.start).fold(removed_ms, u64::min);
    found.extend(graph.tracks(meter).iter().take_while(|_| removed_ms > 0).map(|&of| (of, 0..removed_ms)));
    found
}

/// The dates at which a total that brings a meter's `needed` rises took the place of another whose past it lacks. It sets
/// aside the start of the rise across that date.
pub(super) fn seams(graph: &Graph, invoice: SignalId, needed: &[(Tracking, Range<u64>)]) -> Vec<u64> {
    if graph.rule_set() < RuleSet::Seven || graph.unwired().next().is_none() {
        return Vec::new();
    }
    let (mut found, mut seen, mut unvisited) = (BTreeSet::new(), BTreeSet::new(), vec![(invoice, 0)]);
    while let Some((id, from_ms)) = unvisited.pop() {
        found.extend(graph.lapse(id).map(|lapse| lapse.until_ms).filter(|&seam_ms| from_ms <= seam_ms));
        let inputs = graph.dated().wires(id).into_iter().map(|wire| (wire.input, wire.from_ms.max(from_ms)));
        unvisited.extend(inputs.filter(|&next| graph.has_dated_wiring(next.0) && seen.insert(next)));
    }
    found.into_iter().filter(|&seam_ms| needed.iter().any(|(_, times)| times.start == seam_ms)).collect()
}
