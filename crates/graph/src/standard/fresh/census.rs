//! Sorts the meters behind a reactor into those that still report and those that have gone silent.
//!
//! When a meter last reported is a fact of its own signal, so a reader that is added or rewired is right at once.

use crate::engine::keyed::KeyView;
use crate::engine::live::Wires;
use crate::engine::metering::tracks::{Gain, is_no_meter};
use crate::engine::plain::Facts;
use crate::model::source::merged::UNKNOWN_KEY;
use crate::storage::store::Series;
use crate::types::outages::Outages;
use crate::types::time::GAP_MS_MAX;
use crate::{Data, Error, ExactSum, Graph, Number, RuleSet, SignalId, Tracking, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Census<N: Number> {
    pub outages: Outages,
    #[serde(skip)]
    pub roll: Option<Box<Roll<N>>>,
}

/// How much a reactor tells of its meters.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Detail {
    Inputs,
    Keys,
    Values,
    Rates { per_ms: u64 },
}

#[derive(Clone, Copy)]
pub(super) struct LastReport<N> {
    heard_ms: u64,
    value: Result<N, Lack>,
}

/// Why a report has no value.
#[derive(Clone, Copy)]
pub(super) enum Lack {
    TooWide,
    Forgotten,
    /// It is an undated event from before anything watched its source.
    Unkept,
    /// The reading is a dial's first, or was not believed.
    Rise,
    /// It stands for [meters that nothing has noted](UNKNOWN_KEY).
    Keys,
    /// It says that the meter has been taken out.
    Meter,
}

/// An input's place, a key, and the place of its feeder.
type MeterId = (usize, u64, usize);

/// A signal whose keys are meters of an input: the input itself, or one of those whose tracks it adds up.
#[derive(Clone, Copy, PartialEq)]
struct Feeder {
    id: SignalId,
    input: usize,
    behind: Option<Tracking>,
}

#[derive(Default)]
pub(crate) struct Roll<N: Number> {
    /// By id.
    feeders: Vec<Feeder>,
    fresh: BTreeMap<MeterId, LastReport<N>>,
    /// The same, each after its `heard_ms`.
    ageing: BTreeSet<(u64, MeterId)>,
    stale: BTreeSet<MeterId>,
    /// They are neither fresh nor stale.
    retired: BTreeSet<MeterId>,
    /// These three are of the fresh ones.
    pub(super) inputs: usize,
    sum: N::Sum,
    /// By [`Lack`].
    lacking: [usize; Lack::Meter as usize],
    /// Some meter is fresh only since outages do not count.
    is_overdue: bool,
    /// Some source has had meters that nothing has noted.
    has_lost_keys: bool,
}

impl<N: Number> Census<N> {
    /// Without `ms`, no meter goes stale.
    pub(super) fn take<T: Data, P>(
        &mut self,
        inputs: &View<Updates<T>>,
        detail: Detail,
        ms: Option<u64>,
        wave: &mut Wave<P>,
    ) -> &Roll<N> {
        let (Self { outages, roll }, facts, view) = (self, inputs.facts(), inputs.wires.names.key());
        let now_ms = wave.time_ms();
        if facts.is_edit_wave() {
            outages.follow(&facts.graph().outages());
        }
        outages.note(wave.moment.time, ms.unwrap_or(u64::MAX));
        // A start has no time by which to tell an age.
        if wave.is_start() {
            wave.wake_at(0);
            return roll.insert(Box::default());
        }
        let is_anew = roll.as_ref().is_none_or(|roll| roll.feeders.is_empty());
        let roll = roll.get_or_insert_default();
        let due = if is_anew { roll.list(facts, view) } else { roll.news(facts, inputs.wires) };
        for meter @ (_, key, place) in due {
            roll.enter(meter, roll.feeders[place].report(facts, view, key, detail));
        }
        // It must hear of outages in which nothing is fresh too, since a reading from within one may come later.
        wave.wake_after_outage();
        roll.is_overdue = false;
        let Some(ms) = ms else { return roll };
        let has_values = matches!(detail, Detail::Values | Detail::Rates { .. }) && wave.rule_set() >= RuleSet::Seven;
        while let Some(&(heard_ms, meter)) = roll.ageing.first() {
            let mut left_ms = ms.saturating_sub(outages.age_ms(heard_ms, now_ms));
            if left_ms > 0 {
                match ms.saturating_sub(now_ms.saturating_sub(heard_ms)) {
                    _ if !has_values => {}
                    0 => roll.is_overdue = true,
                    true_ms => left_ms = true_ms,
                }
                // Each key runs after an outage anyway.
                wave.wake_at(now_ms.saturating_add(if view.is_some() { left_ms } else { left_ms.min(GAP_MS_MAX) }));
                break;
            }
            roll.remove_fresh(meter);
            roll.stale.insert(meter);
        }
        roll
    }
}

impl Graph {
    /// Whether no reactor combines it with another signal or key, or takes it to have held all through an outage.
    fn stands_alone(&self, id: SignalId) -> bool {
        let mut unvisited = self.readers(id).to_vec();
        while let Some(reader) = unvisited.pop() {
            let setup = self.setup(reader);
            let has_delay =
                || ["on_delay_ms", "off_delay_ms"].iter().any(|it| setup.params_json()[it].as_u64() > Some(0));
            let is_model = setup.kind.traits.is_formula && setup.has_state();
            if self.inputs(reader).len() > 1
                || self.gathers(reader)
                || is_model
                || (setup.kind.traits.is_alarm && has_delay())
            {
                return false;
            }
            // No value passes an alarm.
            unvisited.extend(self.readers(reader).iter().filter(|_| !setup.kind.traits.is_alarm));
        }
        true
    }
}

impl Detail {
    fn of<N: Number>(self, gain: &Gain) -> Result<N, Lack> {
        let mut sum = N::Sum::default();
        gain.pieces.iter().for_each(|part| part.add_to::<N>(&mut sum));
        let value = match self {
            Self::Rates { .. } if gain.span_ms == 0 => return Err(Lack::Rise),
            Self::Rates { per_ms } => {
                let rate = sum.get().map(|rise| rise.to_float() * per_ms as f64 / gain.span_ms as f64);
                rate.and_then(f64::into_value).and_then(|rate| N::from_value(&rate))
            }
            _ => sum.get(),
        };
        value.or(Err(Lack::TooWide))
    }
}

impl Feeder {
    fn all(facts: Facts) -> Vec<Self> {
        let (graph, mut all) = (facts.graph(), Vec::new());
        for (input, &id) in graph.inputs(facts.reactor()).iter().enumerate() {
            match graph.is_tracking(id).then(|| graph.setup(id).recipe.tracking()).flatten() {
                None => all.push(Self { id, input, behind: None }),
                behind => all.extend(graph.inputs(id).iter().map(|&id| Self { id, input, behind })),
            }
        }
        all.sort_by_key(|feeder| feeder.id);
        all
    }

    fn report<N: Number>(self, facts: Facts, view: Option<KeyView>, key: u64, detail: Detail) -> Option<LastReport<N>> {
        let (tracks, series) = match view.filter(|_| facts.graph().space(self.id).is_some()) {
            Some(view) if !facts.graph().is_source(self.id) => {
                let (heard_ms, value) = view.heard(self.id)?;
                let value = if detail == Detail::Values {
                    N::from_value(value).or(Err(Lack::TooWide))
                } else {
                    Ok(N::default())
                };
                return Some(LastReport { heard_ms, value });
            }
            Some(view) => view.source(self.id).map(|source| (source.tracks(), source.series()))?,
            None => (facts.tracks(self.id)?, facts.series(self.id).unwrap_or(Series::empty())),
        };
        let newest = tracks.newest()?;
        let heard_ms = newest.heard_ms(key).max(newest.unkeyed_ms.filter(|_| detail == Detail::Inputs))?;
        let no_meter = self.behind.and_then(Tracking::no_meter);
        let value = match self.behind {
            _ if key == UNKNOWN_KEY && view.is_none() => Err(Lack::Keys),
            _ if no_meter.is_some() && is_no_meter(no_meter, &newest.value(key, series)?) => Err(Lack::Meter),
            _ if matches!(detail, Detail::Inputs | Detail::Keys) => Ok(N::default()),
            None => match newest.value(key, series)? {
                value if value.is_error() && facts.graph().is_source(self.id) => Err(Lack::Unkept),
                value => N::from_value(&value).or(Err(Lack::TooWide)),
            },
            Some(of) => tracks
                .last_gain(of, series, key, facts.graph().rule_set())
                .ok_or(Lack::Forgotten)
                .and_then(|gain| detail.of(&gain)),
        };
        Some(LastReport { heard_ms, value })
    }
}

impl<N: Number> Roll<N> {
    /// Of the fresh meters. Their values from before an outage are never added to later ones, here or in any reader.
    pub(super) fn total<T: Data, P>(&self, inputs: &View<Updates<T>>, wave: &Wave<P>) -> crate::Result<N> {
        if !self.is_overdue {
            return self.sum_of_fresh();
        }
        let facts = inputs.facts();
        let may_hold = || !wave.inputs_are_new() && facts.graph().stands_alone(facts.reactor());
        let sum = self.sum_of_fresh().ok();
        let shown = N::from_value(wave.shown).ok().filter(|&shown| sum == Some(shown) && may_hold());
        shown.ok_or_else(|| Error::new("a meter has had no fresh reading since an outage of the cluster"))
    }

    pub(super) fn fresh_count(&self) -> crate::Result<i64> {
        if self.lacking[Lack::Keys as usize] > 0 {
            return Err(Error::new("its source had undated updates of other meters before this reactor read it"));
        }
        Ok(self.fresh.len() as i64)
    }

    pub(super) fn stale(&self) -> crate::Result<&BTreeSet<MeterId>> {
        if self.has_lost_keys {
            return Err(Error::new(
                "its source had undated updates before this reactor read it, and did not keep their keys: \
                 send the readings to a new source, and read that",
            ));
        }
        Ok(&self.stale)
    }

    /// Where all are retired, nothing flows.
    fn sum_of_fresh(&self) -> crate::Result<N> {
        self.fresh_count()?;
        if self.lacking[Lack::Forgotten as usize] > 0 {
            return Err(Error::new(
                "a meter's readings are withdrawn back to an expired one, whose amount is forgotten",
            ));
        }
        if self.lacking[Lack::Unkept as usize] > 0 {
            return Err(Error::new(
                "a meter's last event came before this reactor read it, and its value was not kept",
            ));
        }
        if self.lacking[Lack::TooWide as usize] > 0 {
            return Err(Error::overflow());
        }
        let are_all_retired = !self.retired.is_empty() && self.fresh.is_empty() && self.stale.is_empty();
        let is_known = self.fresh.len() > self.lacking[Lack::Rise as usize] || are_all_retired;
        if is_known { self.sum.get() } else { Err(Error::missing()) }
    }

    /// Finds its feeders, and gives all that may be meters of theirs.
    fn list(&mut self, facts: Facts, view: Option<KeyView>) -> BTreeSet<MeterId> {
        self.feeders = Feeder::all(facts);
        let meters = self.feeders.iter().enumerate().flat_map(|(place, &Feeder { id, input, .. })| {
            let keys = facts.tracks(id).and_then(|tracks| tracks.newest()).into_iter().flat_map(|it| it.keys());
            let own = view.filter(|_| facts.graph().space(id).is_some()).map_or(Some(0), |view| view.key);
            keys.chain(own).map(move |key| (input, key, place))
        });
        meters.collect()
    }

    /// The meters that have a change in this wave.
    fn news<'a>(&self, facts: Facts<'a>, wires: Wires<'a>) -> BTreeSet<MeterId> {
        let meters = facts.news(wires.names.holdings().map(|_| wires)).flat_map(|id| {
            let first = self.feeders.partition_point(|feeder| feeder.id < id);
            let feeders = (first..).zip(&self.feeders[first..]).take_while(move |(_, feeder)| feeder.id == id);
            // A level has no changes but those of its value, which is key 0.
            let level = facts.changes(id).next().is_none().then_some(0);
            let keys = move || facts.changed_keys(id).chain(level);
            feeders.flat_map(move |(place, feeder)| keys().map(move |key| (feeder.input, key, place)))
        });
        meters.collect()
    }

    fn has_fresh(&self, input: usize) -> bool {
        self.fresh.range((input, 0, 0)..(input + 1, 0, 0)).next().is_some()
    }

    /// As fresh, until its age is looked at.
    fn enter(&mut self, meter: MeterId, report: Option<LastReport<N>>) {
        self.remove_fresh(meter);
        self.stale.remove(&meter);
        self.retired.remove(&meter);
        let Some(report) = report else { return };
        if let Err(Lack::Meter) = report.value {
            self.retired.insert(meter);
            return;
        }
        self.has_lost_keys |= matches!(report.value, Err(Lack::Keys));
        self.inputs += usize::from(!self.has_fresh(meter.0));
        report.value.err().into_iter().for_each(|lack| self.lacking[lack as usize] += 1);
        self.sum.add(report.value.unwrap_or_default());
        self.ageing.insert((report.heard_ms, meter));
        self.fresh.insert(meter, report);
    }

    fn remove_fresh(&mut self, meter: MeterId) {
        let Some(report) = self.fresh.remove(&meter) else { return };
        self.inputs -= usize::from(!self.has_fresh(meter.0));
        report.value.err().into_iter().for_each(|lack| self.lacking[lack as usize] -= 1);
        self.sum.remove(report.value.unwrap_or_default());
        self.ageing.remove(&(report.heard_ms, meter));
    }
}
