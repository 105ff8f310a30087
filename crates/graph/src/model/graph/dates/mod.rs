//! The graph's past: from when each wiring and definition holds.
//!
//! An edit is made, and sent to all nodes, before its wave is known. So a graph keeps what was before its latest edit,
//! and what that changes. A small [`Settlement`] then gives the dates. What an engine holds never depends on that.

mod amending;
mod bearers;
pub(crate) mod chronicle;
mod divided;
mod forebears;
mod former_levels;
mod forms;
mod levels;
mod misfits;
pub(crate) mod moves;
mod needs;
mod outages;
mod overwritten;
mod recorded;
mod restating;
mod set_back;
mod shown;
pub(crate) mod starts;
pub(crate) mod steps;
mod untraced;
mod unwired;
mod watches;
mod whole_periods;
mod wires;

pub(super) use amending::Namings;
pub(super) use bearers::Handovers;
pub(super) use former_levels::FormerLevels;
pub use forms::{Errors, PriceForm, Spell, Term};
pub use needs::Kept;
pub(super) use needs::date;
pub(super) use overwritten::Overwritten;
pub use shown::EditDate;
pub(super) use untraced::UntracedMarks;
pub(crate) use unwired::{Lapse, Unwired};
pub use wires::Wire;

use crate::types::zones::Zones;
use crate::{Graph, SignalId, Tracking};
use chronicle::{Amendment, Chronicle, Measure, PricePart, Reseating};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use steps::{Axis, Succession};

/// Fills a place in a list of prices for the times in which only later places had one.
pub(crate) const UNLISTED: SignalId = SignalId(u32::MAX - 1);

/// What the leader learns as it puts an edit or an upgrade in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// The new graph's first wave, and its two times.
    pub wave: u64,
    pub clock_ms: u64,
    pub time_ms: u64,
    pub judgement: Judgement,
}

/// What the old graph's states have told of an edit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judgement {
    /// Those of the signals that were [asked](Graph::asked) about, and had had no update. Rising.
    pub unused: Vec<SignalId>,
    /// The dated amounts of the inputs that it removes lie before this time, which may be ahead of the clocks.
    pub removed_until_ms: u64,
    /// When the parts of prices that it removes were errors, as far as amounts may have taken a later price for that.
    /// The [outages] follow, and then the edit's [moment](Settlement::date_ms), if that is after the clocks.
    pub errors: Vec<(SignalId, Spell)>,
    /// The [sizes](Errors::bits) of those parts.
    pub bits: BTreeMap<SignalId, u8>,
}

/// When a cluster of an earlier release came under the present rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The first wave by those rules, and its clock.
    pub wave: u64,
    pub at_ms: u64,
    /// An earlier release may have edited the graph until then.
    pub edited_ms: Option<u64>,
    /// Those of its edits that were made before this time left no record.
    pub untraced_ms: u64,
    /// The least `from_ms` of the edits since.
    pub mended_from_ms: Option<u64>,
}

/// What is stored. Removed parts of prices are numbered on after the graph's signals.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Annals {
    /// As before the latest edit.
    chronicles: BTreeMap<SignalId, Chronicle>,
    amendments: BTreeMap<SignalId, Amendment>,
    from_ms: Option<u64>,
    latest: Latest,
    /// The names of the removed parts.
    retired: Vec<String>,
    /// The parts of prices whose facts the latest edit drops: each with its old id, and from when it was that signal.
    leaving: BTreeMap<SignalId, (SignalId, u64)>,
    /// The rules of the zones that only earlier definitions name.
    zones: Zones,
    /// The signals that some reactor has lost.
    lost: BTreeSet<SignalId>,
    /// The tracks of readers that were removed or retuned.
    left_tracks: BTreeSet<(SignalId, Tracking)>,
    upgrade: Option<Upgrade>,
    /// Readers, each with a source that left its price before the upgrade.
    inherited_prices: BTreeSet<(SignalId, SignalId)>,
    /// Whether an earlier edit was made while wave time and the clocks were apart.
    has_two_times: bool,
    /// These are stored apart, since version 4 had none.
    #[serde(skip)]
    pub(super) handovers: Handovers,
    /// The sums of ints that have had a [forebear](Graph::forebears), each with whether it began with that one's sum.
    #[serde(skip)]
    pub(super) successors: BTreeMap<SignalId, bool>,
    #[serde(skip)]
    pub(super) unwired: Unwired,
    /// See [`watches`].
    #[serde(skip)]
    pub(super) newly_watched: BTreeSet<SignalId>,
    /// These two are new in version 6.
    #[serde(skip)]
    pub(super) untraced: UntracedMarks,
    #[serde(skip)]
    pub(super) former_levels: FormerLevels,
    /// It is not stored, since an edit is judged before it is sent.
    #[serde(skip)]
    misfits: misfits::Misfits,
}

/// By reactor and input, the [steps](Reseating::steps) of the latest edit.
pub(super) type Seatings = BTreeMap<(SignalId, SignalId), Succession<Vec<chronicle::Seat>>>;

/// What led to a graph.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Latest {
    #[default]
    Founding,
    Upgrade,
    Edit,
    /// An edit whose date is earlier than that of any since the upgrade.
    Mending,
}

/// A graph's annals, with what is worked out from them.
#[derive(Default)]
pub(crate) struct Dates {
    pub(super) annals: Arc<Annals>,
    pub(super) settlement: OnceLock<Settlement>,
    /// By [`Era`], but for the first.
    outcomes: [OnceLock<Amended>; 3],
    may_restate_the_past: OnceLock<bool>,
    starts: OnceLock<starts::Starts>,
    lapses: OnceLock<BTreeMap<SignalId, Lapse>>,
}

struct Amended {
    chronicles: BTreeMap<SignalId, Chronicle>,
    restating: OnceLock<restating::Restating>,
    cuts: OnceLock<Vec<u64>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Era {
    Settled,
    /// The edit's wave is taken to be far ahead.
    Unsettled,
    /// As if the edit held for all times. At any time a price has either this form or that of before.
    Always,
    Before,
}

/// The graph's wirings and prices over time.
#[derive(Clone, Copy)]
pub struct Dated<'a> {
    graph: &'a Graph,
    era: Era,
    axis: Axis,
}

impl Settlement {
    const FAR_AHEAD: Self = Self {
        wave: u64::MAX,
        clock_ms: u64::MAX - 1,
        time_ms: u64::MAX - 1,
        judgement: Judgement { unused: Vec::new(), removed_until_ms: 0, errors: Vec::new(), bits: BTreeMap::new() },
    };

    /// From when the parts of an edit that take no date hold for readings. Only [set-back clocks](set_back) are earlier.
    pub fn date_ms(&self) -> u64 {
        let moment = self.judgement.errors.last().filter(|(of, _)| *of == UNLISTED);
        moment.map_or(0, |(_, spell)| spell.end.0).max(self.clock_ms)
    }

    fn is_unused(&self, was: SignalId) -> bool {
        self.judgement.unused.binary_search(&was).is_ok()
    }
}

impl Dates {
    pub(super) fn new(annals: Arc<Annals>, settlement: Option<Settlement>) -> Self {
        Self { annals, settlement: settlement.map(OnceLock::from).unwrap_or_default(), ..Self::default() }
    }

    /// Of a graph that is about to come under the present rules.
    pub fn of_upgrade(
        edited_ms: Option<u64>,
        untraced_ms: u64,
        chronicles: BTreeMap<SignalId, Chronicle>,
        inherited_prices: BTreeSet<(SignalId, SignalId)>,
    ) -> Self {
        let Settlement { wave, clock_ms, .. } = Settlement::FAR_AHEAD;
        let upgrade = Some(Upgrade { wave, at_ms: clock_ms, edited_ms, untraced_ms, mended_from_ms: None });
        Self::new(
            Annals { latest: Latest::Upgrade, upgrade, chronicles, inherited_prices, ..Annals::default() }.into(),
            None,
        )
    }
}

impl Annals {
    pub(super) fn is_blank(&self) -> bool {
        self.latest == Latest::Founding
    }

    pub(super) fn seatings(&self) -> Seatings {
        let all = self.amendments.iter().flat_map(|(&id, it)| it.seats.iter().map(move |it| (id, it)));
        all.filter_map(|(id, it)| Some(((id, it.input), it.steps.clone()?))).collect()
    }

    pub(super) fn set_seatings(&mut self, mut seatings: Seatings) {
        for (&id, amendment) in &mut self.amendments {
            amendment.seats.iter_mut().for_each(|it| it.steps = seatings.remove(&(id, it.input)));
        }
    }

    /// Whether ones that were decoded can be used with that graph.
    pub(super) fn fits(&self, graph: &Graph) -> bool {
        fn holds<T: Clone + PartialEq>(steps: &Option<Succession<T>>, test: impl Fn(&T) -> bool) -> bool {
            steps.as_ref().is_none_or(|steps| steps.is_in_order() && steps.values().all(test))
        }
        let exists = |id: &SignalId| id.index() < graph.len();
        let is_known = |id: &SignalId| id.index() < graph.len() + self.retired.len();
        let parts_fit = |id: &SignalId, measure: &Option<_>, prices: &Option<Succession<Vec<_>>>, definition: &_| {
            let is_reactor = exists(id) && !graph.is_source(*id);
            holds(measure, |_| is_reactor)
                && holds(prices, |prices| {
                    is_reactor && prices.iter().all(|it| it < id || *it == UNLISTED || (is_known(it) && !exists(it)))
                })
                && holds(definition, |part| match part {
                    PricePart::Source { .. } => graph.is_source(*id),
                    PricePart::Lookup => exists(id) && graph.looks_up(*id),
                    PricePart::Reactor { inputs, .. } => inputs.iter().all(is_known),
                    _ => true,
                })
        };
        let is_edge = |input: &SignalId, id: &SignalId| input < id && exists(id) && !graph.is_source(*id);
        let is_defined = |id| self.chronicles.get(&SignalId(id as u32)).is_some_and(|it| it.definition.is_some());
        self.chronicles.iter().all(|(id, it)| {
            parts_fit(id, &it.measure, &it.prices, &it.definition)
                && it.seats.iter().all(|(input, steps)| is_edge(input, id) && steps.is_in_order())
        }) && self.amendments.iter().all(|(id, it)| {
            exists(id)
                && parts_fit(id, &it.measure, &it.prices, &it.definition)
                && it.seats.iter().all(|reseating| is_edge(&reseating.input, id) && holds(&reseating.steps, |_| true))
        }) && (graph.len()..graph.len() + self.retired.len()).all(is_defined)
            && self.lost.iter().chain(self.left_tracks.iter().map(|(id, _)| id)).all(exists)
            && self.unwired.keys().chain(&self.newly_watched).all(|id| exists(id) && !graph.is_source(*id))
            && self.untraced.keys().all(exists)
            && self.former_levels.iter().all(|(id, levels)| exists(id) && levels.iter().all(|it| it.fits(graph)))
            && self.inherited_prices.iter().all(|(reader, source)| is_edge(source, reader) && graph.is_source(*source))
    }
}

impl Graph {
    /// As in force.
    #[doc(hidden)]
    pub fn dated(&self) -> Dated<'_> {
        self.dated_in(if self.settlement().is_some() { Era::Settled } else { Era::Unsettled })
    }

    /// As before the latest edit, in this graph's ids.
    #[doc(hidden)]
    pub fn dated_before(&self) -> Dated<'_> {
        self.dated_in(Era::Before)
    }

    /// Between them, they have every price that any settlement can give.
    pub(super) fn dated_either_way(&self) -> impl Iterator<Item = Dated<'_>> {
        [Era::Before, Era::Always].into_iter().flat_map(|era| self.dated_in(era).by_either_time())
    }

    fn dated_in(&self, era: Era) -> Dated<'_> {
        Dated { graph: self, era, axis: Axis::Clocks }
    }

    /// Whether [`Dated::for_undated`] changes nothing.
    #[doc(hidden)]
    pub fn has_one_time(&self) -> bool {
        !self.dates.annals.has_two_times && self.settlement().is_none_or(|it| it.clock_ms == it.time_ms)
    }

    /// Gives the latest edit its dates, unless it has them.
    #[doc(hidden)]
    pub fn settle(&self, settlement: Settlement) {
        if self.is_unsettled() {
            _ = self.dates.settlement.set(settlement);
        }
    }

    /// Whether it must be [settled](Self::settle) before it runs a wave.
    #[doc(hidden)]
    pub fn is_unsettled(&self) -> bool {
        !self.dates.annals.is_blank() && self.settlement().is_none()
    }

    #[doc(hidden)]
    pub fn settlement(&self) -> Option<&Settlement> {
        self.dates.settlement.get()
    }

    /// The first wave of the latest edit, or of the upgrade.
    #[doc(hidden)]
    pub fn edit_wave(&self) -> Option<u64> {
        self.settlement().map(|settlement| settlement.wave)
    }

    /// The date that the latest edit was given.
    #[doc(hidden)]
    pub fn edited_from_ms(&self) -> Option<u64> {
        self.dates.annals.from_ms
    }

    /// Without any, nothing of its wiring depends on the [settlement](Self::settle).
    pub(crate) fn has_dates(&self, reactor: SignalId) -> bool {
        let Annals { chronicles, amendments, former_levels, .. } = &*self.dates.annals;
        chronicles.contains_key(&reactor) || amendments.contains_key(&reactor) || former_levels.contains_key(&reactor)
    }

    /// Whether any signal, as a part of a price, has had another definition.
    pub(super) fn has_redefinitions(&self) -> bool {
        let Annals { chronicles, amendments, .. } = &*self.dates.annals;
        chronicles.values().any(|it| it.definition.is_some()) || amendments.values().any(|it| it.definition.is_some())
    }

    /// Whether its first wave may count amounts of earlier waves anew.
    pub(super) fn may_restate_the_past(&self) -> bool {
        // A running total may have had amounts though its value never changed, and is then wired for all times.
        let is_of_total =
            |it: &Reseating| it.timeless.condition().is_some() && !self.is_source(it.input) && self.is_total(it.input);
        let wires_a_total = || self.dates.annals.amendments.values().flat_map(|it| &it.seats).any(is_of_total);
        self.edited_from_ms().is_some()
            || self.is_upgrade()
            || !self.dates.annals.newly_watched.is_empty()
            || *self.dates.may_restate_the_past.get_or_init(|| self.new_dividers().next().is_some() || wires_a_total())
    }

    /// Whether its first wave is that of the upgrade.
    pub(crate) fn is_upgrade(&self) -> bool {
        self.dates.annals.latest == Latest::Upgrade
    }

    fn new_dividers(&self) -> impl Iterator<Item = SignalId> {
        let retuned = self.dates.annals.amendments.iter().filter(|(_, amendment)| amendment.measure.is_some());
        retuned.map(|(&id, _)| id).filter(|&id| self.begins_to_divide(id))
    }

    #[doc(hidden)]
    pub fn upgrade(&self) -> Option<Upgrade> {
        let Annals { upgrade, latest, .. } = *self.dates.annals;
        match self.settlement().filter(|_| latest == Latest::Upgrade) {
            Some(settlement) => upgrade.map(|it| Upgrade { wave: settlement.wave, at_ms: settlement.clock_ms, ..it }),
            None => upgrade,
        }
    }

    /// The latest edit's date, if that has lowered [`Upgrade::mended_from_ms`].
    #[doc(hidden)]
    pub fn mends_from_ms(&self) -> Option<u64> {
        self.edited_from_ms().filter(|_| self.dates.annals.latest == Latest::Mending)
    }

    /// The inputs whose wiring has ever changed, rising. The reactor may no longer list them.
    pub(super) fn reseated(&self, id: SignalId) -> impl Iterator<Item = SignalId> + Clone {
        self.dates.annals.chronicles.get(&id).into_iter().flat_map(|chronicle| chronicle.seats.keys().copied())
    }

    /// The prices that a reactor has had, if they have changed. Some may have been removed.
    pub(super) fn changed_prices(&self, id: SignalId) -> impl Iterator<Item = SignalId> {
        let prices = self.dates.annals.chronicles.get(&id).and_then(|chronicle| chronicle.prices.as_ref());
        prices.into_iter().flat_map(Succession::values).flatten().copied().filter(|&price| price != UNLISTED)
    }

    /// The sources that left a reactor's price before the upgrade. Only its own state tells which times they price.
    #[doc(hidden)]
    pub fn inherited_price_sources(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        self.dates.annals.inherited_prices.range((reactor, SignalId(0))..(reactor, reactor)).map(|&(_, source)| source)
    }

    pub(super) fn has_inherited_prices(&self) -> bool {
        !self.dates.annals.inherited_prices.is_empty()
    }

    /// Every time at which some wire begins or ends, before or after the latest edit, or from which amounts are restated. Rising.
    #[doc(hidden)]
    pub fn cuts(&self) -> &[u64] {
        let (dated, mut cuts) = (self.dated(), BTreeSet::new());
        let amended = dated.amended().expect("it is after the edit");
        amended.cuts.get_or_init(|| {
            for Chronicle { seats, measure, .. } in
                self.dates.annals.chronicles.values().chain(amended.chronicles.values())
            {
                cuts.extend(
                    seats.values().flat_map(Succession::times).chain(measure.iter().flat_map(Succession::times)),
                );
            }
            cuts.extend(dated.restating().restated.values().flatten().map(|&(_, from_ms)| from_ms));
            cuts.into_iter().collect()
        })
    }

    /// The measures that a reactor has before or after the latest edit, if they have changed.
    pub(super) fn changed_measures(&self, id: SignalId) -> impl Iterator<Item = &Measure> {
        let Annals { chronicles, amendments, .. } = &*self.dates.annals;
        let measures = [chronicles.get(&id).map(|it| &it.measure), amendments.get(&id).map(|it| &it.measure)];
        measures.into_iter().flatten().flatten().flat_map(Succession::values)
    }

    pub(crate) fn changed_trackings(&self, id: SignalId) -> impl Iterator<Item = Tracking> {
        self.changed_measures(id).filter_map(|measure| measure.tracking)
    }

    /// Those that go on though no reactor may read them.
    pub(super) fn left_tracks(&self) -> impl Iterator<Item = (SignalId, Tracking)> {
        self.dates.annals.left_tracks.iter().copied()
    }
}

impl<'a> Dated<'a> {
    /// The same by wave time, which undated amounts go by.
    #[must_use]
    pub fn for_undated(self) -> Self {
        Self { axis: Axis::WaveTime, ..self }
    }

    /// It by the clocks, and by wave time if that may differ.
    pub(super) fn by_either_time(self) -> impl Iterator<Item = Self> {
        [self, self.for_undated()].into_iter().take(if self.graph.has_one_time() { 1 } else { 2 })
    }

    fn chronicle(self, id: SignalId) -> Option<&'a Chronicle> {
        let amended = self.amended().and_then(|amended| amended.chronicles.get(&id));
        amended.or_else(|| self.graph.dates.annals.chronicles.get(&id))
    }

    fn amended(self) -> Option<&'a Amended> {
        let Dates { annals, settlement, outcomes, .. } = &self.graph.dates;
        Some(outcomes.get(self.era as usize)?.get_or_init(|| {
            let (from_ms, settlement) = match (self.era, settlement.get()) {
                (Era::Settled, Some(settlement)) => (annals.from_ms, settlement),
                (Era::Always, _) => (Some(0), &Settlement::FAR_AHEAD),
                _ => (annals.from_ms, &Settlement::FAR_AHEAD),
            };
            let blank = Chronicle::default();
            let apply = |(id, amendment): (&SignalId, &Amendment)| {
                (*id, amendment.applied_to(annals.chronicles.get(id).unwrap_or(&blank), from_ms, settlement))
            };
            Amended {
                chronicles: annals.amendments.iter().map(apply).collect(),
                restating: OnceLock::new(),
                cuts: OnceLock::new(),
            }
        }))
    }
}
