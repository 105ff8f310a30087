//! What a level would have shown at each step, had every reading arrived when it was due.
//!
//! A scratch engine runs the level's [`upstream`] with one wave for each step. The sources are read for a stretch of
//! steps at a time.

mod keys;
mod past;
mod upstream;

pub(crate) use past::{KeyPast, SourcePast};

use super::sheet::{PAGE_ROWS, RowPage, SeriesRow};
use super::{SeriesQuery, extract::past_rules};
use crate::engine::plain::ByRules;
use crate::{Engine, Error, Graph, Merge, Result, SignalId, Value};
use keys::WantedKeys;
use past::{KeyReport, UpdateOrder};
use std::collections::BTreeMap;
use std::ops::Range;
use upstream::{Upstream, UpstreamInlet};

/// Of steps times the keys of the sources.
const WORK_MAX: u64 = 50_000_000;
/// The same for one stretch.
const STRETCH_WORK: u64 = 250_000;
const WORK_NS: u64 = 300;
const UNKEPT: &str = "the updates of this time are not kept";

/// The rows of a level, made stretch by stretch from an engine that has its sources and stays at one wave.
pub struct LevelRows {
    upstream: Upstream,
    scratch: Engine,
    /// How many steps it has run.
    wave: u64,
    /// By inlet: that of a plain `last` source's value, which the newest of all its keys gives.
    orders: Vec<Option<UpdateOrder>>,
    keys: WantedKeys,
    /// The only one that is asked for.
    key: Option<u64>,
    /// The times that are left.
    times: Range<u64>,
    step_ms: u64,
    /// The times that are left of [steps without a row](WantedKeys::former_groups), falling.
    silent: Vec<u64>,
    /// Of all sources.
    key_count: u64,
    rows: BTreeMap<u64, Vec<SeriesRow>>,
}

/// What one stretch tells the scratch engine of a source's key.
struct StretchNews {
    inlet: usize,
    key: u64,
    report: KeyReport,
}

impl Engine {
    fn source_past(&self, source: SignalId) -> Result<SourcePast<'_>> {
        let ByRules::Present(circuit) = &self.0 else { return Err(past_rules()) };
        Ok(circuit.source_past(source))
    }
}

impl LevelRows {
    pub fn new(engine: &Engine, query: &SeriesQuery) -> Result<Self> {
        let ByRules::Present(circuit) = &engine.0 else { return Err(past_rules()) };
        let times = query.times.start..query.times.end.min(circuit.last_wave().1.clock_ms() + 1);
        let step_ms = query.step_ms.expect("the query of a level has steps");
        let upstream = Upstream::of(engine.graph(), query.signal)?;
        let pasts = upstream.inlets.iter().filter_map(|it| Some((it.shown?, it.source)));
        let pasts = pasts.chain(upstream.inlets.iter().filter_map(|it| Some((it.heard?, it.source))));
        let pasts = BTreeMap::from_iter(pasts.map(|(id, source)| (id, circuit.source_past(source))));
        let keys = WantedKeys::new(&upstream.graph, upstream.level, query.key, &pasts, times.start);
        let silent = Vec::from_iter(keys.former_groups(&upstream.graph, &pasts, (&times, step_ms)).into_iter().rev());
        let key_count = upstream.inlets.iter().map(|inlet| inlet.keys(&keys).len().max(1) as u64).sum();
        let step_count = times.end.saturating_sub(times.start).div_ceil(step_ms);
        if (step_count + silent.len() as u64).saturating_mul(key_count) > WORK_MAX {
            let problem = format!("the steps times the keys of its sources come to more than {WORK_MAX}");
            return Err(Error::new(format!("{problem}: ask for one key, longer steps or a shorter time")));
        }
        RowPage::check_count(step_count as usize * keys.of(upstream.level).len())?;
        let scratch = Engine::new(upstream.graph.clone(), &Vec::from_iter(upstream.graph.units()), &mut |_| None)?;
        let (key, orders, rows) = (query.key, vec![None; upstream.inlets.len()], BTreeMap::new());
        Ok(Self { upstream, scratch, wave: 0, orders, keys, key, times, step_ms, silent, key_count, rows })
    }

    pub fn is_done(&self) -> bool {
        self.times.is_empty()
    }

    /// Runs the next stretch, and gives a guess at the time that this takes.
    pub fn work(&mut self, engine: &Engine) -> Result<u64> {
        let (steps, have_rows): (Vec<_>, Vec<_>) =
            (0..(STRETCH_WORK / self.key_count).max(1)).map_while(|_| self.next_step()).unzip();
        let (mut news, mut unkept) = (Vec::from_iter(steps.iter().map(|_| Vec::new())), Vec::new());
        for (inlet, own) in self.upstream.inlets.iter().enumerate() {
            let source = engine.source_past(own.source)?;
            unkept.extend(source.unkept().into_iter().map(|times| (inlet, 0, times)));
            let lost_keys_ms = source.lost_keys_ms().filter(|_| own.heard.is_some());
            unkept.extend(lost_keys_ms.map(|last_ms| (inlet, 0, 0..last_ms.saturating_add(own.heard_for_ms))));
            for &key in own.keys(&self.keys).iter() {
                let past = source.of_key(key);
                unkept.extend(past.unkept().map(|times| (inlet, key, times)));
                past.follow(&steps, |step, report| news[step].push(StretchNews { inlet, key, report }));
            }
        }
        unkept.retain(|(.., times)| steps.first().is_some_and(|&first| first < times.end));
        for ((&time_ms, news), has_rows) in steps.iter().zip(news).zip(have_rows) {
            self.wave += 1;
            self.scratch.begin(self.wave, time_ms);
            news.into_iter().for_each(|news| self.write(news));
            self.scratch.run(&mut |_, _| {});
            let unkept = unkept.iter().filter(|(.., times)| times.contains(&time_ms));
            if has_rows {
                self.add_rows(time_ms, unkept.map(|&(inlet, key, _)| (inlet, key)), engine.graph());
            }
        }
        Ok(WORK_NS * self.key_count * steps.len() as u64)
    }

    /// Its time, and whether it has rows.
    fn next_step(&mut self) -> Option<(u64, bool)> {
        let next_ms = self.times.clone().next()?;
        if let Some(time_ms) = self.silent.pop_if(|&mut it| it < next_ms) {
            return Some((time_ms, false));
        }
        self.times.start = next_ms.saturating_add(self.step_ms);
        Some((next_ms, true))
    }

    fn write(&mut self, StretchNews { inlet, key, report }: StretchNews) {
        let Self { scratch, orders, .. } = self;
        let (graph, UpstreamInlet { shown, heard, .. }) = (&self.upstream.graph, self.upstream.inlets[inlet]);
        let slot = |id| scratch.slot(id).expect("it holds all");
        let [shown_slot, heard_slot] = [shown, heard].map(|id| id.map(slot));
        if let Some(slot) = heard_slot {
            scratch.write(slot, key, report.value.clone(), Some(report.heard_ms), 0);
        }
        let Some((id, slot)) = shown.zip(shown_slot) else { return };
        if graph.space(id).is_none() && graph.merge(id) == Merge::Last {
            if orders[inlet] > Some(report.order) {
                return;
            }
            orders[inlet] = Some(report.order);
        }
        scratch.write(slot, key, report.value, None, 0);
    }

    /// `unkept` has the inlets and keys of which nobody knows what they showed then.
    fn add_rows(&mut self, at_ms: u64, unkept: impl Iterator<Item = (usize, u64)>, real: &Graph) {
        let (Upstream { graph, level, inlets }, scratch) = (&self.upstream, &self.scratch);
        let errors = Vec::from_iter(unkept.flat_map(|(inlet, key)| {
            let UpstreamInlet { source, shown, heard, .. } = inlets[inlet];
            shown.into_iter().chain(heard).map(move |id| (id, key, source))
        }));
        let unknown = self.keys.unknown(scratch, *level, errors);
        let mut values = BTreeMap::from_iter(match (graph.space(*level), self.key) {
            (None, _) => Vec::from_iter(scratch.value(*level).map(|value| (0, value.clone()))),
            (_, Some(key)) => Vec::from_iter(scratch.key_value(*level, key).map(|value| (key, value))),
            (_, None) => {
                let all = scratch.key_values(*level).flat_map(|(_, values)| values.unordered());
                all.map(|(key, value)| (key, value.clone())).collect()
            }
        });
        for (key, source) in unknown.into_iter().filter(|&(key, _)| self.key.is_none_or(|own| own == key)) {
            values.insert(key, Error::new(UNKEPT).into_value(real.name(source)));
        }
        for (key, value) in values.into_iter().filter(|(_, value): &(_, Value)| !Error::is_missing(value)) {
            self.rows.entry(key).or_default().push(SeriesRow { at_ms, value, statement: None, details: None });
        }
    }

    /// Once it is done. There is at least one.
    pub fn into_pages(self) -> Vec<RowPage> {
        let (mut pages, mut count) = (vec![RowPage::default()], 0);
        for (key, rows) in self.rows {
            if count >= PAGE_ROWS {
                pages.push(RowPage::default());
                count = 0;
            }
            count += rows.len();
            pages.last_mut().expect("it began with one").keys.push((key, rows));
        }
        pages
    }
}
