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

#[derive(Clone, Copy, Debug)]
enum Right {
    /// The signal lacks the key.
    Absent,
    Is(Number),
    Missing,
    /// An error, which may be one for lack of a reading.
    Fails,
    /// It rests on which sort of error another signal has.
    Open,
}

impl Right {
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

    fn source(self, id: SignalId, key: u64) -> Right {
        let (graph, meters) = (self.scene.graph, self.meters(id, key));
        let number = |value: Option<Number>| value.map_or(Right::Open, Right::Is);
        match meters.iter().map(|(newest, _)| newest).max_by_key(|it| it.at) {
            None if graph.space(id).is_some() => Right::Absent,
            None => self.initial(id),
            Some(_) if graph.merge(id) == Merge::SumByKey => {
                let initial = Number::of(graph.initial(id));
                number(meters.iter().map(|(newest, _)| newest.number()).chain([initial]).sum())
            }
            // The order of one wave's updates is not kept here.
            Some(last) if !last.at.is_dated() && meters.iter().filter(|it| it.0.at == last.at).count() > 1 => {
                Right::Open
            }
            Some(last) => number(last.number()),
        }
    }

    fn initial(self, id: SignalId) -> Right {
        let graph = self.scene.graph;
        let has_one = graph.is_source(id) && !graph.options(id).starts_empty;
        has_one.then(|| Number::of(graph.initial(id))).flatten().map_or(Right::Missing, Right::Is)
    }

    /// What a reactor reads of an input.
    fn read(self, id: SignalId, key: u64) -> Right {
        match self.shown(id, key) {
            Right::Absent => self.initial(id),
            other => other,
        }
    }

    fn mapped(self, mapping: SignalId, key: u64) -> Option<u64> {
        target(self.read(mapping, key).number().and_then(Number::to_value).as_ref())
    }

    fn present(self, id: SignalId, keys: impl Iterator<Item = u64>) -> Vec<Right> {
        keys.map(|key| self.shown(id, key)).filter(|it| !matches!(it, Right::Absent)).collect()
    }

    fn shown(self, id: SignalId, key: u64) -> Right {
        let (graph, all) = (self.scene.graph, self.members.iter().copied());
        if graph.is_source(id) {
            return self.source(id, key);
        }
        let (kind, inputs, params) = (self.scene.kind(id), graph.inputs(id), params(graph, id));
        let has_key =
            |&input: &SignalId| graph.space(input).is_some() && !matches!(self.shown(input, key), Right::Absent);
        let right = match (kind, inputs) {
            ("pick", &[input]) => self.read(input, params["key"].as_u64().unwrap_or(0)),
            ("group_sum", &[input]) => Right::sum(self.present(input, all).into_iter()),
            ("group_sum", &[mapping, input]) => {
                let members = self.present(input, all.filter(|&it| group_or_none(self.mapped(mapping, it)) == key));
                if members.is_empty() { Right::Absent } else { Right::sum(members.into_iter()) }
            }
            ("lookup", [mapping, ..]) if !has_key(mapping) => Right::Absent,
            ("lookup", &[mapping, ref choices @ ..]) => match (self.mapped(mapping, key), graph.space(choices[0])) {
                (Some(to), Some(_)) => self.read(choices[0], to),
                (to, _) => to.and_then(|to| choices.get(to as usize)).map_or(Right::Fails, |&it| self.read(it, 0)),
            },
            _ if graph.space(id).is_some() && !inputs.iter().any(has_key) => Right::Absent,
            ("fresh_sum" | "stale_count", _) => {
                let meters = inputs.iter().flat_map(|&input| self.meters(input, key));
                let is_fresh = |&(_, heard_ms): &(_, u64)| Some(self.time_ms - heard_ms) < params["ms"].as_u64();
                let (fresh, stale): (Vec<_>, Vec<_>) = meters.partition(is_fresh);
                match (kind, fresh.iter().map(|(newest, _)| newest.number()).sum::<Option<Number>>()) {
                    ("stale_count", _) => Right::Is((stale.len() as i128).into()),
                    (_, sum) => sum.filter(|_| !fresh.is_empty()).map_or(Right::Missing, Right::Is),
                }
            }
            _ => {
                let rule = Stateless::new(kind, &params, is_float(graph, id)).expect("no other kind has a series");
                let read = Vec::from_iter(inputs.iter().map(|&input| self.read(input, key)));
                match (rule.of(read.iter().map(|it| it.number())), Right::sum(read.iter().copied())) {
                    (Some(_), Right::Fails) | (_, Right::Open) => Right::Open,
                    (number, _) => number.map_or(Right::Fails, Right::Is),
                }
            }
        };
        let typed = |number: Number| number.to_float_if(is_float(graph, id));
        right.number().map(typed).map_or(right, |it| it.to_value().map_or(Right::Fails, |_| Right::Is(it)))
    }

    /// Whether a cluster may have let go of an update on which the signal rested then.
    fn may_be_unkept(self, id: SignalId, horizon_ms: u64) -> bool {
        let written = &self.scene.facts.written[id.index()];
        let mut entries = written.meters.values().flat_map(|meter| meter.entries.items());
        let may_be_gone = |it: &Entry| !it.at.is_dated() || it.at.time_ms < horizon_ms.max(written.kept_from_ms);
        match self.scene.graph.is_source(id) {
            true => entries.any(|it| may_be_gone(it) && it.end_ms() > self.time_ms),
            false => self.scene.graph.inputs(id).iter().any(|&input| self.may_be_unkept(input, horizon_ms)),
        }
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
        let (mut rows, horizon_ms) = (rows.iter().peekable(), self.horizon_ms(scene.graph));
        for time_ms in (query.times.start..query.times.end.min(scene.now.date_ms + 1)).step_by(step_ms as usize) {
            let then = Then { scene, members: &self.members, time_ms };
            let told = rows.next_if(|row| row.at_ms == time_ms).map(|row| &row.value);
            let right = then.shown(query.signal, key);
            let is_allowed = match (right, told) {
                (_, Some(told)) if says(told, "are not kept") => then.may_be_unkept(query.signal, horizon_ms),
                (_, Some(told)) if says(told, "for lack of a reading") => false,
                (Right::Open, _) | (Right::Absent | Right::Missing | Right::Fails, None) => true,
                (Right::Is(right), Some(told)) => Number::of(told).is_some_and(|it| it.agrees_with(right)),
                (right, told) => matches!((right, told), (Right::Fails, Some(Value::Error(_)))),
            };
            if !is_allowed {
                return Err(format!("at {time_ms} it has {told:?} for {right:?}"));
            }
        }
        rows.next().map_or(Ok(()), |row| Err(format!("no step up to the present is at {}", row.at_ms)))
    }
}
