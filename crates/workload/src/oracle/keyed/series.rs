//! What a series of a signal that rests on keys may have.

use super::amounts::{Share, Walk};
use super::sums::Sums;
use super::{KeyJudge, Scene};
use crate::oracle::kinds::says;
use crate::oracle::number::Number;
use crate::oracle::rules::readings::Entry;
use crate::oracle::rules::time::NEVER;
use std::cell::Cell;
use std::collections::BTreeSet;
use wavefront_graph::{Merge, SeriesQuery, SeriesRow, SignalId, Value};

impl KeyJudge {
    pub fn check_series(
        &self,
        scene: Scene,
        query: &SeriesQuery,
        told: &[(u64, Vec<SeriesRow>)],
    ) -> Result<(), String> {
        let all = scene.graph.per(query.signal).map(|space| self.keys.get(space).cloned().unwrap_or_default());
        let keys = query.key.map(|key| BTreeSet::from([key])).or(all).unwrap_or([0].into());
        if let Some((key, _)) = told.iter().find(|(key, _)| !keys.contains(key)) {
            return Err(format!("has a key that it should not; {key}"));
        }
        let walk = Walk { scene, members: &self.members, is_open: Cell::new(false) };
        for key in keys.into_iter().filter(|_| !scene.doubts[query.signal.index()].is_open) {
            let rows = Vec::from_iter(told.iter().filter(|(own, _)| *own == key).flat_map(|(_, rows)| rows));
            let checked = match query.step_ms {
                _ if !rows.is_sorted_by_key(|row| row.at_ms) => Err("they are out of order".into()),
                Some(step_ms) if !scene.graph.is_total(query.signal) => {
                    self.check_level(scene, query, step_ms, key, &rows)
                }
                Some(step_ms) => self.check_steps(&walk, query, step_ms, key, &rows),
                None if scene.graph.is_source(query.signal) => self.check_readings(scene, query, key, &rows),
                None => self.check_statements(&walk, query, key, &rows),
            };
            checked.map_err(|why| format!("has wrong rows; of key {key}, {why}"))?;
        }
        Ok(())
    }

    /// One that waits for its time is a row too, in place of any that it will replace.
    /// Those that may have expired, and undated updates, may be missing.
    fn check_readings(&self, scene: Scene, query: &SeriesQuery, key: u64, rows: &[&SeriesRow]) -> Result<(), String> {
        let (written, none) = (&scene.facts.written[query.signal.index()], Default::default());
        let meter = written.meters.get(&key).unwrap_or(&none);
        let (all, rivals) = (meter.entries.items(), meter.rivals(|_: &Entry| true));
        let has_readings = scene.graph.merge(query.signal) != Merge::Sum;
        let foreseen = |place: usize| match (&all[place], written.is_ranked) {
            (it, true) if it.at.is_dated() => {
                Some(rivals.standing(it)).filter(|shown| shown.counts && !it.is_contradicted)?.value
            }
            (it, _) => it.value.clone().filter(|_| !has_readings || !all.iter().any(|rival| it.gives_way_to(rival))),
        };
        let mut entries = Vec::from_iter((0..all.len()).filter_map(|place| Some((&all[place], foreseen(place)?))));
        let horizon_ms = self.retention.horizon_ms(scene.graph, query.signal);
        entries.retain(|(it, _)| [it.at.time_ms, it.at.date_ms].iter().any(|ms| query.times.contains(ms)));
        entries.sort_by_key(|(it, _)| !it.at.is_dated());
        for SeriesRow { at_ms, value, .. } in rows {
            let place =
                entries.iter().position(|(it, own)| [it.at.time_ms, it.at.date_ms].contains(at_ms) && own == value);
            entries.remove(place.ok_or_else(|| format!("no reading is {value} at {at_ms}"))?);
        }
        let missing = entries.iter().map(|(it, _)| it).find(|it| it.at.is_dated() && it.at.time_ms >= horizon_ms);
        missing.map_or(Ok(()), |it| Err(format!("the reading at {} is missing", it.at.time_ms)))
    }

    fn check_steps(
        &self,
        walk: &Walk,
        query: &SeriesQuery,
        step_ms: u64,
        key: u64,
        rows: &[&SeriesRow],
    ) -> Result<(), String> {
        let (scene, id, times) = (walk.scene, query.signal, &query.times);
        let around = |ms: u64| match ms.checked_sub(times.start).map(|since| ms - since % step_ms) {
            None => (0, times.start),
            Some(_) if ms >= times.end => (times.end, NEVER),
            Some(start_ms) => (start_ms, times.end.min(start_ms + step_ms)),
        };
        let sums = Sums::of(walk, id, key, Share::Whole, around);
        let starts = sums.amounts.keys().map(|end_ms| around(end_ms - 1).0).filter(|ms| times.contains(ms));
        let horizon_ms = scene.graph.ids().map(|id| self.retention.horizon_ms(scene.graph, id)).max().unwrap_or(0);
        // Nobody needs a source's undated events, and readers of groups have only the steps that those keep.
        let may_lack_steps = scene.facts.written[id.index()].undated_count > 0
            || (scene.graph.space(id).is_none() && says(&scene.values[id.index()], "unknown, since"))
            || scene.graph.inputs(id).iter().any(|&input| rests_on_groups(scene, input));
        for start_ms in starts.chain(rows.iter().map(|row| row.at_ms)).filter(|_| !sums.is_open) {
            let told = rows.iter().find(|row| row.at_ms == start_ms).map_or(&Value::Int(0), |row| &row.value);
            let is_excused = told.is_error() && (may_lack_steps || start_ms < horizon_ms);
            if around(start_ms).0 != start_ms || !(is_excused || allows(&sums, around(start_ms).1, told)) {
                return Err(format!("the step from {start_ms} has {}, not {told}", sums.amount(around(start_ms).1)));
            }
        }
        Ok(())
    }

    fn check_statements(&self, walk: &Walk, query: &SeriesQuery, key: u64, rows: &[&SeriesRow]) -> Result<(), String> {
        let (scene, id) = (walk.scene, query.signal);
        let definition = &scene.facts.definitions[id.index()];
        let sums = Sums::of(walk, id, key, Share::Whole, |ms| definition.period_around(ms));
        let settle_after_ms = definition.form.newest().params["settle_after_ms"].as_u64().unwrap_or(0);
        let shown = scene.shown_of(id, key).filter(|it| says(it, "unknown, since"));
        // Without keys, a reactor cannot tell which periods lack a price.
        let waits = shown.is_some() && scene.graph.space(id).is_none();
        let end_of = |row: &SeriesRow| row.statement.map_or(0, |(end_ms, _)| end_ms);
        let is_wrong = |row: &&&SeriesRow| shown != Some(&row.value) && !allows(&sums, end_of(row), &row.value);
        if let Some(row) = rows.iter().filter(|_| !sums.is_open).find(is_wrong) {
            return Err(format!(
                "the period up to {} has {}, not {}",
                end_of(row),
                sums.amount(end_of(row)),
                row.value
            ));
        }
        let is_missing = |&&end_ms: &&u64| {
            // An edit's date may begin the first period.
            let is_asked =
                [definition.period_around(end_ms - 1).0, end_ms - 1].iter().all(|ms| query.times.contains(ms));
            let is_due = end_ms + settle_after_ms <= scene.now.date_ms;
            is_asked && is_due && !allows(&sums, end_ms, &Value::Int(0)) && rows.iter().all(|row| end_of(row) != end_ms)
        };
        let missing = sums.amounts.keys().filter(|_| !sums.is_open && !waits).find(is_missing);
        missing.map_or(Ok(()), |end_ms| Err(format!("the period up to {end_ms} is missing")))
    }
}

fn allows(sums: &Sums, end_ms: u64, told: &Value) -> bool {
    let (right, is_unpriced) = (sums.amount(end_ms), sums.unpriced.contains(&end_ms));
    Number::of(told).map_or(is_unpriced || right.to_value().is_none(), |told| !is_unpriced && told.agrees_with(right))
}

fn rests_on_groups(scene: Scene, id: SignalId) -> bool {
    scene.is_gathering(id) || scene.graph.inputs(id).iter().any(|&input| rests_on_groups(scene, input))
}
