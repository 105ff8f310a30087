//! What the graph keeps of one signal's past, and what an edit does to that.

use super::steps::Succession;
use super::{Errors, Settlement, UNLISTED};
use crate::types::limits::FORMULA_SIGNALS_MAX;
use crate::{Graph, Merge, SignalId, Tracking, Value};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Whatever it leaves out has always been as the graph lists it now.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chronicle {
    /// A former input stays here even if it is listed at no time, so that the order of signals depends on no date.
    pub seats: BTreeMap<SignalId, Succession<Vec<Seat>>>,
    pub measure: Option<Succession<Measure>>,
    /// The inputs that it reads over time.
    pub prices: Option<Succession<Vec<SignalId>>>,
    pub definition: Option<Succession<PricePart>>,
    /// Before this, it had an input that has been removed.
    pub removed_until_ms: u64,
    /// Of a reactor that names its inputs and has lost one for good: its [first time](Graph::first_ms_by) until then.
    pub first_ms: Option<u64>,
    /// Of a part of a price, for the times whose facts earlier edits have dropped.
    pub errors: Errors,
}

/// One listing of an input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub port: u8,
    pub weight: Value,
}

/// The params by which a reactor counts amounts.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Measure {
    /// A JSON object. Beside the dated params, it has the [start of the inputs](Graph::start_of_inputs).
    pub params: Arc<str>,
    pub tracking: Option<Tracking>,
}

/// A signal as a part of a price. Stored, so variants may only be appended.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum PricePart {
    Source {
        initial: Value,
        unwritten: Value,
    },
    Reactor {
        kind: String,
        kind_hash: u32,
        params: Arc<str>,
        inputs: Vec<SignalId>,
    },
    /// Only the waves tell its values.
    Opaque,
    /// Nothing tells them.
    Gone,
    /// A keyed reactor that names one of its own prices for each key.
    Lookup,
}

/// What the latest edit makes of a signal from its date on. Each part is as it would be if that date were 0.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Amendment {
    /// By input.
    pub seats: Vec<Reseating>,
    pub measure: Option<Succession<Measure>>,
    pub prices: Option<Succession<Vec<SignalId>>>,
    /// By their places, if the edit only adds to the list.
    pub added_prices: BTreeMap<usize, Timeless>,
    pub definition: Option<Succession<PricePart>>,
    /// Its inputs that the edit removes, in the old graph, each with the end of its last listing.
    pub removed: Vec<(SignalId, u64)>,
    /// It holds from the wave's clock, whatever date the edit has.
    pub goes_by_the_wave: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Reseating {
    pub input: SignalId,
    pub seats: Vec<Seat>,
    pub timeless: Timeless,
    /// Its seats over time, if they are not the same from the edit's date on. Version 6 had none.
    #[serde(skip)]
    pub steps: Option<Succession<Vec<Seat>>>,
}

/// Whether a wiring holds for all times.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Timeless {
    #[default]
    No,
    Yes,
    /// If this signal of the old graph has had no update.
    IfUnused(SignalId),
}

/// The first params, with the keys that an edit names or changes from the second to the third. `None` for no objects.
pub(super) fn amended_params(params: [&str; 3], named: &BTreeSet<String>) -> Option<Map<String, Json>> {
    let [own, then, now] = params.map(|json| serde_json::from_str::<Option<Map<_, _>>>(json).ok());
    let (mut own, then, now) = (own?.unwrap_or_default(), then?.unwrap_or_default(), now?.unwrap_or_default());
    let is_set = |key: &String| then.get(key) != now.get(key) || named.contains(key);
    own.retain(|key, _| !is_set(key));
    own.extend(now.clone().into_iter().filter(|(key, _)| is_set(key)));
    Some(own)
}

/// The list with these prices from that place on. All others keep their places.
pub(super) fn with_prices(list: &[SignalId], place: usize, prices: &[SignalId]) -> Vec<SignalId> {
    let mut list = list.to_vec();
    for (place, &price) in (place..).zip(prices) {
        list.resize(list.len().max(place + 1), UNLISTED);
        list[place] = price;
    }
    list
}

impl Measure {
    /// An earlier one, with the params that an edit names or changes from `then` to `now`.
    pub(super) fn amended(&self, then: &Self, now: &Self, named: &BTreeSet<String>) -> Self {
        let params = amended_params([self, then, now].map(|it| &*it.params), named).unwrap_or_default();
        let tracking = match [self, then, now].map(|it| it.tracking) {
            [Some(own), Some(then), Some(now)] => Some(own.amended(then, now, |param| named.contains(param))),
            _ => now.tracking,
        };
        Self { params: Json::Object(params).to_string().into(), tracking }
    }
}

impl PricePart {
    pub(super) fn inputs(&self) -> &[SignalId] {
        if let Self::Reactor { inputs, .. } = self { inputs } else { &[] }
    }

    pub(super) fn with_inputs(&self, convert: impl FnOnce(&[SignalId]) -> Vec<SignalId>) -> Self {
        let mut part = self.clone();
        if let Self::Reactor { inputs, .. } = &mut part {
            *inputs = convert(inputs);
        }
        part
    }
}

impl Reseating {
    /// As it would be if the edit's date were 0.
    pub fn later(&self) -> Succession<Vec<Seat>> {
        self.steps.clone().unwrap_or_else(|| Succession::always(self.seats.clone()))
    }
}

impl Timeless {
    pub fn condition(self) -> Option<SignalId> {
        if let Self::IfUnused(was) = self { Some(was) } else { None }
    }

    pub fn holds(self, settlement: &Settlement) -> bool {
        self == Self::Yes || self.condition().is_some_and(|was| settlement.is_unused(was))
    }
}

impl Amendment {
    /// `None` for the wave's clock.
    pub fn date(&self, from_ms: Option<u64>) -> Option<u64> {
        from_ms.filter(|_| !self.goes_by_the_wave)
    }

    /// The chronicle has every part that this sets.
    pub fn applied_to(&self, before: &Chronicle, from_ms: Option<u64>, settlement: &Settlement) -> Chronicle {
        fn splice<T: Clone + PartialEq>(
            steps: &mut Option<Succession<T>>,
            from_ms: [u64; 2],
            later: &Option<Succession<T>>,
        ) {
            if let Some((before, later)) = steps.as_ref().zip(later.as_ref()) {
                *steps = Some(before.spliced(from_ms, later)).filter(Succession::varies);
            }
        }
        let (mut after, from_ms) =
            (before.clone(), self.date(from_ms).map_or([settlement.date_ms(), settlement.time_ms], |it| [it; 2]));
        for reseating @ Reseating { input, seats, timeless, .. } in &self.seats {
            let from_ms = if timeless.holds(settlement) { [0; 2] } else { from_ms };
            let steps = after.seats.remove(input).map(|it| it.spliced(from_ms, &reseating.later()));
            after.seats.extend(steps.filter(|it| it.varies() || seats.is_empty()).map(|it| (*input, it)));
        }
        splice(&mut after.measure, from_ms, &self.measure);
        for (&place, _) in self.added_prices.iter().filter(|(_, timeless)| timeless.holds(settlement)) {
            let price = self.prices.as_ref().and_then(|prices| prices.latest().get(place)).unwrap_or(&UNLISTED);
            let fill = |own: &Vec<SignalId>| match own.get(place) {
                None | Some(&UNLISTED) => with_prices(own, place, &[*price]),
                Some(_) => own.clone(),
            };
            after.prices = after.prices.map(|prices| prices.map(fill));
        }
        splice(&mut after.prices, from_ms, &self.prices);
        splice(&mut after.definition, from_ms, &self.definition);
        let reached_ms = settlement.time_ms.max(settlement.judgement.removed_until_ms);
        for &(_, until_ms) in self.removed.iter().filter(|(was, _)| !settlement.is_unused(*was)) {
            after.removed_until_ms = after.removed_until_ms.max(until_ms.min(reached_ms));
        }
        after
    }
}

/// Each part of a chronicle, as the graph lists it now.
impl Graph {
    /// None if its wiring has no dates.
    pub(crate) fn present_seats(&self, id: SignalId) -> BTreeMap<SignalId, Vec<Seat>> {
        let mut seats = BTreeMap::<_, Vec<_>>::new();
        if !self.has_dated_wiring(id) {
            return seats;
        }
        let setup = self.setup(id);
        let weights = setup.kind.traits.weights.map(|name| setup.params_json()[name].take());
        for (place, (input, port)) in self.ported(id).enumerate().filter(|(_, (_, port))| setup.takes_amounts(port)) {
            let number = setup.kind.ports.iter().position(|other| std::ptr::eq(other, port));
            let weight = weights.as_ref().map_or(Value::Int(1), |weights| Value::from_json(&weights[place]));
            seats.entry(input).or_default().push(Seat { port: number.expect("it is one of them") as u8, weight });
        }
        seats
    }

    pub(crate) fn present_measure(&self, reactor: SignalId) -> Measure {
        let setup = self.setup(reactor);
        let (names, tracking) = (setup.kind.traits.dated_params, setup.recipe.tracking());
        let all = if names.is_empty() { Json::Null } else { setup.params_json() };
        let dated = names.iter().filter_map(|&name| Some((name.to_owned(), all.get(name)?.clone())));
        let start = setup.kind.traits.divisor.map(|_| self.start_of_inputs(reactor)).filter(|&start| start != 0);
        let dated = dated.chain(start.map(|start| ("start".to_owned(), start.into())));
        Measure { params: Json::Object(dated.collect()).to_string().into(), tracking }
    }

    pub(crate) fn present_part(&self, id: SignalId) -> PricePart {
        if self.is_source(id) {
            let setup = self.source_setup(id);
            return match setup.merge {
                Merge::Sum => PricePart::Opaque,
                _ => PricePart::Source { initial: setup.initial.clone(), unwritten: setup.unwritten(self.name(id)) },
            };
        }
        if self.looks_up(id) {
            return PricePart::Lookup;
        }
        let (setup, mut distinct) = (self.setup(id), BTreeSet::new());
        let is_one_of_few = |input| !distinct.insert(input) || distinct.len() < FORMULA_SIGNALS_MAX;
        if !setup.is_pure() || self.gathers(id) || !self.inputs(id).iter().all(is_one_of_few) {
            return PricePart::Opaque;
        }
        let (kind, params, inputs) = (setup.kind.name.clone(), setup.params.clone(), self.inputs(id).to_vec());
        PricePart::Reactor { kind, kind_hash: setup.kind_hash, params, inputs }
    }
}
