//! Reads the states that rule set three left of the kinds that follow meters.

use crate::past::standard::{energy::OldEnergy, fresh, peak, register::OldRegister, stale::OldFreshSum};
use crate::standard::fresh::census::Census;
use crate::standard::metered::TrackedTotal;
use crate::standard::{Peak, PeakParams};
use crate::types::outages::Outages;
use crate::{Data, Graph, Number, Reactor, Result, SignalId, Tracking, Value};
use std::collections::BTreeMap;

/// What a reactor knew that its inputs did not keep. Those go by the hashes of their names, and meters by that and the key.
#[derive(Default)]
pub(crate) struct Testimony {
    pub meters: BTreeMap<(u64, u64), MeterRecollection>,
    /// Each meter's newest update, with its stamp.
    pub reports: BTreeMap<(u64, u64), (u64, Value)>,
    /// The wave time of each input's last sign of life.
    pub heard_ms: BTreeMap<u64, u64>,
    /// Each with the time from which it held.
    pub trackings: Vec<(u64, Tracking)>,
}

/// One meter's samples, but for the readings that its source has.
pub(crate) struct MeterRecollection {
    /// The stamp of the last that was forgotten, and the value that was believed then. Format 1 left no stamp.
    pub floor: Option<(u64, Value)>,
    /// Each with its stamp, and how far the clocks were behind.
    pub samples: Vec<(u64, i64, Value)>,
}

pub(crate) struct Bequest<N: Number> {
    pub total: TrackedTotal<N>,
    pub testimony: Testimony,
}

/// A cluster runs a wave by rule set three before it leaves that, and so has no state of an earlier version.
fn read<R: Reactor, T>(version: u32, state: &[u8], convert: impl FnOnce(R) -> T) -> Option<Result<T>> {
    (version == R::VERSION).then(|| Ok(convert(postcard::from_bytes(state)?)))
}

pub(crate) fn register<N: Number>(version: u32, state: &[u8]) -> Option<Result<TrackedTotal<N>>> {
    read(version, state, |old: OldRegister<N>| old.bequeath().total)
}

pub(crate) fn energy(version: u32, state: &[u8]) -> Option<Result<TrackedTotal<f64>>> {
    read(version, state, |old: OldEnergy| old.bequeath().total)
}

pub(crate) fn peak<N: Number>(version: u32, state: &[u8]) -> Option<Result<Peak<N>>> {
    read(version, state, <Peak<N> as From<peak::OldPeak<N>>>::from)
}

/// By rule set two, a peak for ever kept only the highest. If it has not run since, any lower update may be missing.
pub(crate) fn complete_peak<N: Number>(peak: &mut Peak<N>, params: &PeakParams<N>) {
    if peak.clock_ms == 0 && params.ms.is_none() {
        peak.undated.dropped = peak.undated.list.front().map(|&(_, highest)| (u64::MAX, highest));
    }
}

/// The states of all four `fresh` kinds begin alike.
pub(crate) fn census<N: Number>(version: u32, state: &[u8]) -> Option<Result<Census<N>>> {
    let census = |uptime: fresh::Uptime| Census { outages: Outages(uptime.outages), roll: None };
    (version == <fresh::OldFresh>::VERSION).then(|| Ok(census(postcard::from_bytes(state)?)))
}

/// Nothing if the state is of the present rules.
pub(super) fn testimony(graph: &Graph, reactor: SignalId, version: u32, state: &[u8]) -> Result<Testimony> {
    let told = match (graph.kind(reactor), graph.value_type(reactor) == i64::TYPE) {
        _ if graph.has_own_kind(reactor) => None,
        ("register", true) => read(version, state, |old: OldRegister<i64>| old.bequeath().testimony),
        ("register", false) => read(version, state, |old: OldRegister<f64>| old.bequeath().testimony),
        ("energy", _) => read(version, state, |old: OldEnergy| old.bequeath().testimony),
        ("fresh", _) => read(version, state, fresh::OldFresh::testify),
        ("fresh_sum", true) => read(version, state, OldFreshSum::<i64>::testify),
        ("fresh_sum" | "fresh_keys" | "stale_keys", _) => read(version, state, OldFreshSum::<f64>::testify),
        _ => None,
    };
    Ok(told.transpose()?.unwrap_or_default())
}
