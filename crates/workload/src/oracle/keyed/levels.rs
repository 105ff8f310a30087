//! What a level's series must have: each value from scratch, by the updates that were due at its time.

use super::Scene;
use super::amounts::group_or_none;
use super::quotes::target;
use crate::oracle::kinds::says;
use crate::oracle::number::Number;
use crate::oracle::rules::readings::Entry;
use crate::oracle::rules::stateless::Stateless;
use crate::oracle::{is_float, params};
use std::collections::BTreeSet;
use wavefront_graph::{Merge, SeriesQuery, SeriesRow, SignalId, Value};

/// After the name of a source.
const UNKEPT: &str = ": the updates of this time are not kept";

#[derive(Clone, Copy, Debug)]
enum RightLevel {
    /// The signal lacks the key.
    Absent,
    Is(Number),
    Missing,
    /// An error, which may be one for lack of a reading.
    Fails,
    /// It rests on which sort of error another signal has.
    Open,
}

impl RightLevel {
    fn number(self) -> Option<Number> {
        if let Self::Is(number) = self { Some(number) } else { None }
    }

    fn sum(terms: impl Iterator<Item = Self> + Clone) -> Self {
        match terms.clone().map(Self::number).sum() {
            Some(sum) => Self::Is(sum),
            None if terms.clone().any(|it| matches!(it, Self::Open)) => Self::Open,
            None if terms.clone().any(|it| matches!(it, Self::Fails)) => Self::Fails,
            None => Self::Missing,
        }
    }
}

#[derive(Clone, Copy)]
struct Then<'a> {
    scene: Scene<'a>,
    /// Of all spaces.
    members: &'a BTreeSet<u64>,
    time_ms: u64,
}

impl<'a> Then<'a> {
    /// Of each of the source's meters, for one key of a reader: its newest update, and when it was last heard of.
    fn meters(self, id: SignalId, key: u64) -> Vec<(&'a Entry, u64)> {
        let graph = self.scene.graph;
        let due_ms = |it: &Entry| if graph.is_mapping(id) { it.at.time_ms } else { it.end_ms() };
        let all = self.scene.facts.written[id.index()].meters.iter();
        let newest = all.filter(|&(&own, _)| graph.space(id).is_none() || own == key).filter_map(|(_, meter)| {
            let due = meter.entries.items().iter().filter(|it| it.counts && due_ms(it) <= self.time_ms);
            Some((due.clone().next_back()?, due.map(due_ms).max()?))
        });
        newest.collect()
    }

    fn source(self, id: SignalId, key: u64) -> RightLevel {
        let (graph, meters) = (self.scene.graph, self.meters(id, key));
        let number = |value: Option<Number>| value.map_or(RightLevel::Open, RightLevel::Is);
        match meters.iter().map(|(newest, _)| newest).max_by_key(|it| it.at) {
            None if graph.space(id).is_some() => RightLevel::Absent,
            None => self.initial(id),
            Some(_) if graph.merge(id) == Merge::SumByKey => {
                let initial = Number::of(graph.initial(id));
                number(meters.iter().map(|(newest, _)| newest.number()).chain([initial]).sum())
            }
            // The order of one wave's updates is not kept here.
            Some(last) if !last.at.is_dated() && meters.iter().filter(|it| it.0.at == last.at).count() > 1 => {
                RightLevel::Open
            }
            Some(last) => number(last.number()),
        }
    }

    fn initial(self, id: SignalId) -> RightLevel {
        let graph = self.scene.graph;
        let has_one = graph.is_source(id) && !graph.options(id).starts_empty;
        has_one.then(|| Number::of(graph.initial(id))).flatten().map_or(RightLevel::Missing, RightLevel::Is)
    }

    /// What a reactor reads of an input.
    fn read(self, id: SignalId, key: u64) -> RightLevel {
        match self.shown(id, key) {
            RightLevel::Absent => self.initial(id),
            other => other,
        }
    }

    fn mapped(self, mapping: SignalId, key: u64) -> Option<u64> {
        target(self.read(mapping, key).number().and_then(Number::to_value).as_ref())
    }

    fn present(self, id: SignalId, keys: impl Iterator<Item = u64>) -> Vec<RightLevel> {
        keys.map(|key| self.shown(id, key)).filter(|it| !matches!(it, RightLevel::Absent)).collect()
    }

    fn shown(self, id: SignalId, key: u64) -> RightLevel {
        let (graph, all) = (self.scene.graph, self.members.iter().copied());
        if graph.is_source(id) {
            return self.source(id, key);
        }
        let (kind, inputs, params) = (self.scene.kind(id), graph.inputs(id), params(graph, id));
        let has_key =
            |&input: &SignalId| graph.space(input).is_some() && !matches!(self.shown(input, key), RightLevel::Absent);
        let right = match (kind, inputs) {
            ("pick", &[input]) => self.read(input, params["key"].as_u64().unwrap_or(0)),
            ("group_sum", &[input]) => RightLevel::sum(self.present(input, all).into_iter()),
            ("group_sum", &[mapping, input]) => {
                let members = self.present(input, all.filter(|&it| group_or_none(self.mapped(mapping, it)) == key));
                if members.is_empty() { RightLevel::Absent } else { RightLevel::sum(members.into_iter()) }
            }
            ("lookup", [mapping, ..]) if !has_key(mapping) => RightLevel::Absent,
            ("lookup", &[mapping, ref choices @ ..]) => match (self.mapped(mapping, key), graph.space(choices[0])) {
                (Some(to), Some(_)) => self.read(choices[0], to),
                (to, _) => to.and_then(|to| choices.get(to as usize)).map_or(RightLevel::Fails, |&it| self.read(it, 0)),
            },
            _ if graph.space(id).is_some() && !inputs.iter().any(has_key) => RightLevel::Absent,
            ("fresh_sum" | "stale_count", _) => {
                let meters = inputs.iter().flat_map(|&input| self.meters(input, key));
                let is_fresh = |&(_, heard_ms): &(_, u64)| Some(self.time_ms - heard_ms) < params["ms"].as_u64();
                let (fresh, stale): (Vec<_>, Vec<_>) = meters.partition(is_fresh);
                match (kind, fresh.iter().map(|(newest, _)| newest.number()).sum::<Option<Number>>()) {
                    ("stale_count", _) => RightLevel::Is((stale.len() as i128).into()),
                    (_, sum) => sum.filter(|_| !fresh.is_empty()).map_or(RightLevel::Missing, RightLevel::Is),
                }
            }
            _ => {
                let rule = Stateless::new(kind, &params, is_float(graph, id)).expect("no other kind has a series");
                let read = Vec::from_iter(inputs.iter().map(|&input| self.read(input, key)));
                match (rule.of(read.iter().map(|it| it.number())), RightLevel::sum(read.iter().copied())) {
                    (Some(_), RightLevel::Fails) | (_, RightLevel::Open) => RightLevel::Open,
                    (number, _) => number.map_or(RightLevel::Fails, RightLevel::Is),
                }
            }
        };
        let typed = |number: Number| number.to_float_if(is_float(graph, id));
        right.number().map(typed).map_or(right, |it| it.to_value().map_or(RightLevel::Fails, |_| RightLevel::Is(it)))
    }

    /// Whether the key rested on this source then, by an update that a cluster may have let go of.
    fn may_be_unkept(self, id: SignalId, key: u64, (source, horizon_ms): (SignalId, u64)) -> bool {
        let graph = self.scene.graph;
        let of = |input, key| self.may_be_unkept(input, key, (source, horizon_ms));
        if graph.is_source(id) {
            return id == source && self.may_be_gone(id, key, horizon_ms);
        }
        let all = || self.members.iter().copied();
        match (self.scene.kind(id), graph.inputs(id)) {
            ("pick", &[input]) => of(input, params(graph, id)["key"].as_u64().unwrap_or(0)),
            ("group_sum", &[input]) => all().any(|member| of(input, member)),
            // A key whose mapping is gone may have been in any group.
            ("group_sum", &[mapping, input]) => {
                all().any(|it| of(mapping, it) || (group_or_none(self.mapped(mapping, it)) == key && of(input, it)))
            }
            ("lookup", &[mapping, ref choices @ ..]) => {
                let named = |to| match graph.space(choices[0]) {
                    Some(_) => of(choices[0], to),
                    None => choices.get(to as usize).is_some_and(|&it| of(it, 0)),
                };
                of(mapping, key) || self.mapped(mapping, key).is_some_and(named)
            }
            (_, inputs) => inputs.iter().any(|&input| of(input, key)),
        }
    }

    /// That is the time of its expired readings, and all before its last update without a time.
    fn may_be_gone(self, source: SignalId, key: u64, horizon_ms: u64) -> bool {
        let written = &self.scene.facts.written[source.index()];
        let mut meters = written.meters.iter().filter(|it| self.scene.graph.space(source).is_none() || *it.0 == key);
        meters.any(|(_, meter)| {
            let (entries, kept_ms) = (meter.entries.items().iter(), horizon_ms.max(written.kept_from_ms));
            let expired = || entries.clone().filter(|it| it.at.is_dated() && it.at.time_ms < kept_ms);
            (expired().any(|it| it.at.time_ms <= self.time_ms) && expired().any(|it| it.end_ms() > self.time_ms))
                || entries.clone().any(|it| !it.at.is_dated() && it.at.time_ms > self.time_ms)
        })
    }
}

impl super::KeyJudge {
    pub(super) fn check_level(
        &self,
        scene: Scene,
        query: &SeriesQuery,
        step_ms: u64,
        key: u64,
        rows: &[&SeriesRow],
    ) -> Result<(), String> {
        let mut rows = rows.iter().peekable();
        let unkept_source = |told: &Value| {
            let Value::Error(cause) = told else { return None };
            let source = scene.graph.find(cause.strip_suffix(UNKEPT)?)?;
            Some((source, self.retention.horizon_ms(scene.graph, source)))
        };
        for time_ms in (query.times.start..query.times.end.min(scene.now.date_ms + 1)).step_by(step_ms as usize) {
            let then = Then { scene, members: &self.members, time_ms };
            let told = rows.next_if(|row| row.at_ms == time_ms).map(|row| &row.value);
            let right = then.shown(query.signal, key);
            let is_allowed = match (right, told) {
                (_, Some(told)) if says(told, UNKEPT) => {
                    unkept_source(told).is_some_and(|source| then.may_be_unkept(query.signal, key, source))
                }
                (_, Some(told)) if says(told, "for lack of a reading") => false,
                (RightLevel::Open, _) | (RightLevel::Absent | RightLevel::Missing | RightLevel::Fails, None) => true,
                (RightLevel::Is(right), Some(told)) => Number::of(told).is_some_and(|it| it.agrees_with(right)),
                (right, told) => matches!((right, told), (RightLevel::Fails, Some(Value::Error(_)))),
            };
            if !is_allowed {
                return Err(format!("at {time_ms} it has {told:?} for {right:?}"));
            }
        }
        rows.next().map_or(Ok(()), |row| Err(format!("no step up to the present is at {}", row.at_ms)))
    }
}
