//! Gives sources and tracked reactors their facts, when an engine first takes states of rule set three.
//!
//! Only a meter's readers kept its undated updates and events. They are heard as *witnesses*, by every engine that holds
//! the meter, so that all begin with the same series.

use super::meters::{MeterRecollection, Testimony};
use super::wiring::examine;
use crate::engine::metering::tracks::Tracks;
use crate::engine::plain::{Saved, SignalFacts, put_facts, refusal, source_rules, split_facts};
use crate::past::series::time_of;
use crate::storage::store::{Sample, Series};
use crate::types::hashes::name_hash;
use crate::types::piece::{Arrival, Scalar};
use crate::{
    Data, Graph, GraphError, Merge, Result, RuleSet, SignalId, SignalState, Value, ValueType, WaveTime, Wire, scoped,
};
use std::collections::{BTreeMap, BTreeSet};

impl Graph {
    /// The reactors whose whole states an engine needs to convert this signal's, if the graph is that of an upgrade.
    pub(in crate::past) fn upgrade_witnesses(&self, id: SignalId) -> impl Iterator<Item = SignalId> {
        let readers = if self.tracks(id).is_empty() { &[] } else { self.readers(id) };
        readers.iter().copied().filter(|&reader| self.setup(reader).recipe.tracking().is_some())
    }
}

/// Starts an engine from states that are converted as it asks for them.
pub(crate) fn converting<T>(
    graph: &Graph,
    saved: Saved,
    start: impl FnOnce(Saved) -> Result<T, GraphError>,
) -> Result<T, GraphError> {
    let Some(settlement) = graph.settlement().filter(|it| graph.upgrade().is_some_and(|up| up.wave == it.wave)) else {
        return start(saved);
    };
    let time = WaveTime::default().then(settlement.time_ms, settlement.clock_ms);
    let (fetched, heard, testimony) = Default::default();
    let (mut converter, mut failure) = (Converter { graph, saved, time, fetched, heard, testimony }, Ok(()));
    let started =
        start(&mut |id| converter.state(id).map_err(|error| failure = Err(refusal(graph, id, &error))).ok()?);
    failure.and(started)
}

struct Converter<'a, 's> {
    graph: &'a Graph,
    saved: Saved<'s>,
    time: WaveTime,
    /// The witnesses' states, since each can be asked for only once.
    fetched: BTreeMap<SignalId, SignalState>,
    heard: BTreeSet<SignalId>,
    /// That of all those.
    testimony: Testimony,
}

impl Converter<'_, '_> {
    fn state(&mut self, id: SignalId) -> Result<Option<SignalState>> {
        let Some(mut saved) = self.fetched.remove(&id).or_else(|| (self.saved)(id)) else { return Ok(None) };
        let is_past = match self.graph.is_source(id) {
            _ if saved.state.is_empty() => false,
            true => !crate::model::source::is_present(&saved.state),
            false => {
                !self.graph.tracks(id).is_empty() && scoped(&saved.chunks, || split_facts(&saved.state)).0?.0.is_none()
            }
        };
        if is_past {
            self.graph.upgrade_witnesses(id).try_for_each(|witness| self.hear(witness))?;
            if self.graph.is_source(id) {
                self.convert_source(id, &mut saved)?
            } else {
                self.convert_reactor(id, &mut saved)
            }
        }
        Ok(Some(saved))
    }

    /// The result does not depend on the order in which they are heard.
    fn hear(&mut self, witness: SignalId) -> Result<()> {
        let Some(saved) = self.heard.insert(witness).then(|| (self.saved)(witness)).flatten() else { return Ok(()) };
        let (_, told) = if saved.state.is_empty() { Default::default() } else { examine(self.graph, witness, &saved)? };
        self.fetched.insert(witness, saved);
        let worth = |it: &MeterRecollection| (it.samples.len(), postcard::to_stdvec(&(&it.floor, &it.samples)).ok());
        join(&mut self.testimony.meters, told.meters, worth);
        join(&mut self.testimony.reports, told.reports, |(stamp, value)| (*stamp, matches!(value, Value::Int(_))));
        join(&mut self.testimony.heard_ms, told.heard_ms, |&heard_ms| heard_ms);
        Ok(())
    }

    fn convert_source(&self, id: SignalId, saved: &mut SignalState) -> Result<()> {
        let Self { graph, time, .. } = *self;
        let rules = source_rules(graph, id);
        let mut sources = super::sources::upgrade((graph, id), saved, (rules, graph.is_price_source(id)), time)?;
        let standing = sources.standing_undated(0);
        if of_input(&self.testimony.meters, graph.name(id)).next().is_some() {
            sources.begin(0, time);
            self.recollect(id, sources.series_mut(0), &standing);
            sources.end_wave();
        }
        let mut facts = SignalFacts::default();
        facts.tracks = self.tracks(id, sources.series(0), standing);
        saved.state.clear();
        ((), saved.chunks) = scoped(&[], || {
            sources.saver().save(0, graph.source_setup(id), &mut saved.state);
            facts.tracks.iter().for_each(|_| put_facts(&mut saved.state, &facts));
        });
        Ok(())
    }

    fn convert_reactor(&self, id: SignalId, saved: &mut SignalState) {
        let (mut facts, mut series, mut root) = (SignalFacts::default(), Series::default(), Vec::new());
        if saved.outputs.last_change > 0 {
            series.begin_after(0..self.time.time_ms.min(self.time.clock_ms()), []);
        }
        self.recollect(id, &mut series, &[]);
        series.expire(u32::MAX, self.time);
        facts.tracks = self.tracks(id, &series, Vec::new());
        facts.series = Some(series);
        // Its tables stay in the root, since the reactor's own name their chunks by their places.
        crate::storage::chunk::unscoped(|| put_facts(&mut root, &facts));
        saved.state.splice(..0, root);
    }

    /// Adds the samples that only the witnesses had. What the series calls lost stays so, if they may not have had all.
    fn recollect(&self, id: SignalId, series: &mut Series, standing: &[Sample]) {
        let (value_type, lost) = (self.graph.value_type(id), series.lost());
        let has_readings = self.graph.is_source(id) && self.graph.merge(id) != Merge::Sum;
        let meters = || of_input(&self.testimony.meters, self.graph.name(id));
        // A key that no witness has may have had undated updates, and so starts afresh.
        let gaps = series.keys().filter(|&key| series.floor(key).is_none());
        let gaps =
            gaps.filter_map(|key| Some(undated(key, series.whole_from_ms(key).checked_sub(1)?, Value::forgotten())));
        let mut floors = BTreeMap::from_iter(gaps.chain(standing.iter().cloned()).map(|floor| (floor.key, floor)));
        for (key, MeterRecollection { floor, samples }) in meters() {
            let first_ms = samples.first().map_or(self.time.time_ms, |&(stamp, ..)| time_of(stamp));
            let format_one_ms = lost.dated.as_ref().map_or(first_ms, |it| it.end.min(first_ms)).saturating_sub(1);
            let floor = floor
                .as_ref()
                .filter(|(stamp, _)| !has_readings || stamp % 2 == 1 || *stamp == 0 || !samples.is_empty());
            let floor = floor.map(|(stamp, value)| {
                undated(key, if *stamp == 0 { format_one_ms } else { time_of(*stamp) }, typed(value, value_type))
            });
            let known = floors.remove(&key).filter(|known| samples.is_empty() && !known.value.is_error());
            floors.extend(floor.or(known).map(|floor| (key, floor)));
        }
        let dated = std::mem::take(series).dated;
        series.dated = dated;
        if lost.undated.is_some() || !floors.is_empty() {
            let (lost, floors_ms) = (lost.undated.unwrap_or_default(), floors.values().map(|it| it.time_ms + 1).max());
            let end_ms = if self.was_always_witnessed(id) { floors_ms.unwrap_or(0) } else { lost.end };
            series.begin_after(lost.start..lost.end.min(end_ms), floors.into_values());
        }
        for (key, &(stamp, behind_ms, ref value)) in
            meters().flat_map(|(key, it)| it.samples.iter().map(move |it| (key, it)))
        {
            let (time_ms, value) = (time_of(stamp), typed(value, value_type));
            match stamp % 2 {
                1 => series.push_undated(key, value, Arrival { wave: 1, time_ms, behind_ms }),
                _ if has_readings => {}
                _ => series.push_event(key, time_ms, None, value),
            }
        }
    }

    /// Whether no witness can have missed an update of it.
    fn was_always_witnessed(&self, id: SignalId) -> bool {
        let graph = self.graph;
        let Some(upgrade) = graph.upgrade().filter(|_| graph.rule_set() >= RuleSet::Five) else { return false };
        let has_tenures = graph.is_source(id) && graph.merge(id) != Merge::Sum && upgrade.untraced_ms == 0;
        let is_for_good = |wire: Wire| wire.input != id || (wire.from_ms, wire.until_ms) == (0, u64::MAX);
        let mut wires = graph.upgrade_witnesses(id).flat_map(|witness| graph.dated().wires(witness));
        upgrade.edited_ms.is_none() || (has_tenures && wires.all(is_for_good))
    }

    fn tracks(&self, id: SignalId, series: &Series, standing: Vec<Sample>) -> Option<Tracks> {
        let (graph, mut tracks) = (self.graph, Tracks::default());
        let is_unknown =
            |&(key, &(stamp, _)): &(u64, &(u64, Value))| stamp % 2 == 1 || series.newest_dated(key).is_none();
        let reports = of_input(&self.testimony.reports, graph.name(id)).filter(is_unknown);
        let reports =
            reports.map(|(key, (stamp, value))| undated(key, time_of(*stamp), typed(value, graph.value_type(id))));
        let standing = Vec::from_iter(reports.chain(standing));
        tracks.set(graph.tracks(id), (graph.rule_set(), None), series, || standing.clone());
        if let Some(newest) = tracks.newest_mut() {
            let keyed_ms = newest.keys().filter_map(|key| newest.heard_ms(key)).max();
            newest.unkeyed_ms =
                self.testimony.heard_ms.get(&name_hash(graph.name(id))).copied().filter(|&ms| Some(ms) > keyed_ms);
        }
        (!graph.tracks(id).is_empty()).then_some(tracks)
    }
}

fn join<K: Ord, V, W: Ord>(all: &mut BTreeMap<K, V>, more: BTreeMap<K, V>, worth: impl Fn(&V) -> W) {
    for (key, new) in more {
        if all.get(&key).is_none_or(|old| worth(old) < worth(&new)) {
            all.insert(key, new);
        }
    }
}

fn of_input<'a, V>(meters: &'a BTreeMap<(u64, u64), V>, name: &str) -> impl Iterator<Item = (u64, &'a V)> + use<'a, V> {
    meters.range((name_hash(name), 0)..=(name_hash(name), u64::MAX)).map(|(&(_, key), it)| (key, it))
}

/// Its wave is not known, and is given as the first.
fn undated(key: u64, time_ms: u64, value: Value) -> Sample {
    Sample::undated(key, value, Arrival { wave: 1, time_ms, behind_ms: 0 })
}

/// A witness has a value in its own type.
fn typed(value: &Value, value_type: ValueType) -> Value {
    match Scalar::of_value(value) {
        Some(number) if value_type == bool::TYPE => Value::Bool(number.to_float() != 0.0),
        Some(Scalar::Float(float)) if value_type == i64::TYPE => Value::Int(float as i64),
        _ => value.clone(),
    }
}
