//! What a bill's price was at any time.

use super::kinds::{Model, Stateless, number};
use super::merge::{Merger, unwritten};
use super::{Signals, params};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use wavefront_graph::limits::FORMULA_SIGNALS_MAX;
use wavefront_graph::{Clocks, Graph, Instance, Merge, SignalId, Value, WaveTime};

/// A time, and then a place within its millisecond: readings come first, and then the waves by their numbers.
pub type Moment = (u64, u64);

/// The standard kinds that have state, so that no price can be worked out through them.
const STATEFUL: [&str; 9] = ["threshold", "total", "count", "window", "peak", "register", "bill", "digest", "so_far"];

/// A price with all the definitions that it has had.
pub struct Prices {
    pub present: Price,
    /// Each with the time at which it ended, rising.
    earlier: Vec<(u64, Price)>,
    /// One that ends with the next wave.
    replaced: Option<Price>,
    /// The sources that have left it, by name.
    former: Vec<(String, Option<SignalId>)>,
}

pub enum Price {
    /// A `last` or `sum_by_key` source, with the updates of each key. Those of a `last` source are all under key 0.
    Source {
        /// `None` once it has left the graph.
        id: Option<SignalId>,
        name: String,
        merge: Merge,
        unwritten: Option<i64>,
        initial: i64,
        keys: BTreeMap<u64, Updates>,
    },
    Tariff(Box<Instance>),
    Stateless(Stateless, Vec<Price>),
    /// Any other signal, with its value after each wave that changed it.
    Other(SignalId, BTreeMap<Moment, Option<i64>>),
}

/// By moment and key.
type Updates = BTreeMap<(Moment, u64), i64>;

/// Why a signal is no formula over dated sources and tariffs.
pub enum NoFormula {
    Surely,
    /// It depends on a kind that is not written here.
    Unknown,
}

fn good(value: &Value) -> Option<i64> {
    (!value.is_error()).then(|| number(value))
}

impl Prices {
    pub fn new(present: Price, former: Vec<(String, Option<SignalId>)>) -> Self {
        Self { present, earlier: Vec::new(), replaced: None, former }
    }

    /// Goes on from these, whose signals may have other numbers.
    pub fn inherit(&mut self, old: Self, is_redefined: bool) {
        let (mut last, mut ids) = (old.present, self.former.clone());
        self.present.each_source(&mut |source, new_id, keys| {
            last.each_source(&mut |was, _, kept| {
                if was == source {
                    keys.clone_from(kept);
                    ids.push((source.0.to_owned(), *new_id));
                }
            });
        });
        (self.earlier, self.replaced) = (old.earlier, old.replaced);
        match (&mut self.present, last) {
            (Price::Other(_, values), Price::Other(_, kept)) => *values = kept,
            (_, last) if is_redefined && self.replaced.is_none() => self.replaced = Some(last),
            _ => {}
        }
        for price in self.earlier.iter_mut().map(|(_, price)| price).chain(&mut self.replaced) {
            price.each_source(&mut |(name, _), id, _| {
                *id = id.and(ids.iter().find(|it| it.0 == name).and_then(|it| it.1))
            });
        }
    }

    /// Tells whether a new definition holds from this wave on.
    pub fn begin(&mut self, time_ms: u64) -> bool {
        self.replaced.take().map(|price| self.earlier.push((time_ms, price))).is_some()
    }

    /// Takes in a wave. Gives the earliest moment whose price may have changed.
    pub fn follow(&mut self, signals: &Signals) -> Option<Moment> {
        let formulas = self.earlier.iter_mut().filter(|(_, price)| !matches!(price, Price::Other(..)));
        let earlier = formulas.filter_map(|(end_ms, price)| price.follow(signals).filter(|(ms, _)| ms < end_ms));
        earlier.chain(self.present.follow(signals)).min()
    }

    /// Up to which time an earlier definition with sources held.
    pub fn open_before_ms(&self) -> u64 {
        self.earlier.iter().rfind(|(_, price)| !price.sources().is_empty()).map_or(0, |&(end_ms, _)| end_ms)
    }

    /// The one in force at that moment, and when it ended.
    fn then(&mut self, (ms, _): Moment) -> (Option<u64>, &mut Price) {
        let earlier = self.earlier.iter_mut().find(|(end_ms, _)| ms < *end_ms);
        earlier.map_or((None, &mut self.present), |(end_ms, price)| (Some(*end_ms), price))
    }

    /// `None` for an error. A tariff goes by `date_ms`.
    pub fn at(&mut self, moment: Moment, date_ms: u64) -> Option<i64> {
        self.then(moment).1.at(moment, date_ms)
    }

    pub fn next_change(&mut self, after: Moment) -> Option<Moment> {
        let (end_ms, price) = self.then(after);
        price.next_change(after).into_iter().chain(end_ms.map(|end_ms| (end_ms, 0))).min()
    }
}

impl Price {
    pub fn new(graph: &Graph, specs: &super::Specs, id: SignalId) -> Option<Self> {
        match Self::formula(graph, specs, id, &mut BTreeSet::new()) {
            Ok(formula) => Some(formula),
            Err(NoFormula::Surely) => Some(Self::Other(id, BTreeMap::new())),
            Err(NoFormula::Unknown) => None,
        }
    }

    pub fn formula(
        graph: &Graph,
        specs: &super::Specs,
        id: SignalId,
        seen: &mut BTreeSet<SignalId>,
    ) -> Result<Self, NoFormula> {
        seen.insert(id);
        let kind = super::standard_kind(graph, id);
        match kind {
            _ if seen.len() > FORMULA_SIGNALS_MAX || STATEFUL.contains(&kind) => Err(NoFormula::Surely),
            _ if graph.is_source(id) && graph.merge(id) == Merge::Sum => Err(NoFormula::Surely),
            _ if graph.is_source(id) => {
                let (unwritten, initial) = (good(&unwritten(graph, id)), number(graph.initial(id)));
                Ok(Self::Source {
                    id: Some(id),
                    name: graph.name(id).into(),
                    merge: graph.merge(id),
                    unwritten,
                    initial,
                    keys: BTreeMap::new(),
                })
            }
            "tariff" => {
                let mut tariff = Box::new(graph.instance(id));
                tariff.start([]);
                Ok(Self::Tariff(tariff))
            }
            _ => {
                let inputs = graph.inputs(id).iter().map(|&input| Self::formula(graph, specs, input, seen));
                let inputs = inputs.collect::<Result<_, _>>()?;
                let kind = Model::is_whole(graph, id).then(|| Stateless::new(kind, params(graph, specs, id)));
                Ok(Self::Stateless(kind.flatten().ok_or(NoFormula::Unknown)?, inputs))
            }
        }
    }

    /// All that a formula's value depends on but the updates. `None` if the signal is no formula.
    pub fn definition(graph: &Graph, specs: &super::Specs, id: SignalId) -> Option<String> {
        fn describe(graph: &Graph, specs: &super::Specs, id: SignalId) -> String {
            if graph.is_source(id) {
                return format!("{:?}", (graph.name(id), graph.merge(id), graph.initial(id), unwritten(graph, id)));
            }
            let inputs: Vec<_> = graph.inputs(id).iter().map(|&input| describe(graph, specs, input)).collect();
            format!("{} {} ({})", graph.kind(id), params(graph, specs, id), inputs.join(", "))
        }
        let is_other = matches!(Self::formula(graph, specs, id, &mut BTreeSet::new()), Err(NoFormula::Surely));
        (!is_other).then(|| describe(graph, specs, id))
    }

    /// Starts from what the sources remember.
    pub fn recall(&mut self, mergers: &[Merger]) {
        match self {
            Self::Source { id: Some(id), merge, keys, .. } => {
                for (place @ (_, key), value) in mergers[id.index()].remembered() {
                    keys.entry(if *merge == Merge::Last { 0 } else { key }).or_default().insert(place, value);
                }
            }
            Self::Stateless(_, inputs) => inputs.iter_mut().for_each(|input| input.recall(mergers)),
            _ => {}
        }
    }

    fn each_source(
        &mut self,
        visit: &mut impl FnMut((&str, Merge), &mut Option<SignalId>, &mut BTreeMap<u64, Updates>),
    ) {
        match self {
            Self::Source { id, name, merge, keys, .. } => visit((name, *merge), id, keys),
            Self::Stateless(_, inputs) => inputs.iter_mut().for_each(|input| input.each_source(visit)),
            _ => {}
        }
    }

    pub fn sources(&self) -> Vec<SignalId> {
        match self {
            Self::Source { id, .. } => Vec::from_iter(*id),
            Self::Stateless(_, inputs) => inputs.iter().flat_map(Self::sources).collect(),
            _ => vec![],
        }
    }

    fn follow(&mut self, signals: &Signals) -> Option<Moment> {
        match self {
            Self::Source { id, merge, keys, .. } => {
                let id = (*id)?;
                let take = |change: &wavefront_graph::Change<Value>| {
                    let place = change.at_ms.map_or((signals.now(), u64::MAX), |at_ms| ((at_ms, 0), change.key));
                    let key = if *merge == Merge::Last { 0 } else { change.key };
                    keys.entry(key).or_default().insert(place, change.new.as_ref().map_or(0, number));
                    place.0
                };
                signals.changes[id.index()].iter().map(take).min()
            }
            Self::Tariff(_) => None,
            Self::Stateless(_, inputs) => inputs.iter_mut().filter_map(|input| input.follow(signals)).min(),
            Self::Other(id, values) => {
                let value = good(&signals.values[id.index()]);
                let moment = if values.is_empty() { (0, 0) } else { signals.now() };
                (values.values().next_back() != Some(&value)).then(|| {
                    values.insert(moment, value);
                    moment
                })
            }
        }
    }

    fn at(&mut self, moment: Moment, date_ms: u64) -> Option<i64> {
        match self {
            Self::Source { merge, unwritten, initial, keys, .. } => {
                let latest = keys.values().filter_map(|updates| updates.range(..=(moment, u64::MAX)).next_back());
                let Some(sum) = latest.map(|(_, &value)| i128::from(value)).reduce(|a, b| a + b) else {
                    return *unwritten;
                };
                let base = if *merge == Merge::Last { 0 } else { *initial };
                (sum + i128::from(base)).try_into().ok()
            }
            Self::Tariff(tariff) => {
                // Clocks that fell make it look at its calendar again.
                let time =
                    WaveTime { time_ms: date_ms, clocks: Some(Clocks { behind_ms: 0, fell: true }), outage_ms: 0 };
                good(tariff.step(1, time, []))
            }
            Self::Stateless(kind, inputs) => {
                let values: Option<Vec<_>> = inputs.iter_mut().map(|input| input.at(moment, date_ms)).collect();
                kind.of(values?.into_iter())?.try_into().ok()
            }
            Self::Other(_, values) => *values.range(..=moment).next_back()?.1,
        }
    }

    fn next_change(&self, after: Moment) -> Option<Moment> {
        match self {
            Self::Source { keys, .. } => {
                let later = (Excluded((after, u64::MAX)), Unbounded);
                keys.values().filter_map(|updates| Some(updates.range(later).next()?.0.0)).min()
            }
            Self::Tariff(_) => None,
            Self::Stateless(_, inputs) => inputs.iter().filter_map(|input| input.next_change(after)).min(),
            Self::Other(_, values) => values.range((Excluded(after), Unbounded)).next().map(|(&moment, _)| moment),
        }
    }
}
