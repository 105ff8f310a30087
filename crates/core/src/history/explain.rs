//! Why a signal changed in a wave: the inputs that changed, down to the updates and their writers.

use super::doubts::Doubts;
use super::explain_keys::{ByKey, Focus};
use super::playback::{Bench, Evaluator, Playback, PlaybackState};
use crate::program::batch;
use crate::protocol::block::Block;
use crate::protocol::findings::{Account, Alarm, Crossing, Explanation, Steady, Written};
use crate::types::{Moment, Refusal, Wave};
use indexmap::{IndexMap, IndexSet};
use rustc_hash::FxBuildHasher;
use serde_json::json;
use std::collections::BTreeMap;
use wavefront_graph::{Graph, KeyedParts, Rise, SignalId, Table, Value};

const SIGNALS_MAX: usize = 10_000;
const STEADY_MAX: usize = 16;
const UPDATES_MAX: usize = 100_000;

/// Its playback starts before the wave, and covers all upstream of the signal.
pub struct Explainer {
    pub playback: Playback,
    pub doubts: Doubts<Explanation>,
    signal: String,
    key: Option<u64>,
    wave: Wave,
    /// Of a key: its last change in the playback, and that of its part before the playback.
    last_change: Option<Wave>,
    unsearched: Option<Wave>,
}

impl Explainer {
    pub fn new(playback: Playback, doubts: Doubts<Explanation>, signal: String, key: Option<u64>, wave: Wave) -> Self {
        Self { playback, doubts, signal, key, wave, last_change: None, unsearched: None }
    }

    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Option<Explanation>, Refusal> {
        self.playback.feed(blocks).map_err(Refusal::Invalid)?;
        while bench.has_time() && self.step(bench).map_err(Refusal::Invalid)? {
            if let Some(found) = self.doubts.take()? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Runs the next wave, if it is here.
    fn step(&mut self, bench: &mut Bench) -> Result<bool, String> {
        self.playback.reads_checkpoints = self.doubts.need_evidence();
        let Some((block, state)) = self.playback.advance()? else { return Ok(false) };
        let (graph, evaluator, mut found) = (state.program.graph(), &mut state.evaluator, None);
        let followed = self.key.filter(|_| block.wave <= self.wave);
        let followed = followed.and_then(|key| Some((graph.find(&self.signal)?, key)));
        let of_part = || followed.and_then(|(signal, key)| evaluator.outputs(graph.id_of_key(signal, key)));
        self.unsearched.get_or_insert_with(|| of_part().map_or(0, |outputs| outputs.last_change));
        if block.wave == self.wave {
            let found = found.insert(explain(&self.signal, self.key, &block, state, bench)?);
            if self.key.is_some() {
                found.last_change = found.changed.then_some(block.wave).or(self.last_change);
                found.unsearched = self.unsearched.filter(|&wave| wave > 0 && found.last_change.is_none());
            }
        } else {
            let value = |evaluator: &Evaluator| followed.and_then(|(signal, key)| evaluator.key_value(signal, key));
            let before = value(evaluator);
            evaluator.step(&block, bench, |_| {});
            self.last_change = (value(evaluator) != before).then_some(block.wave).or(self.last_change);
        }
        self.doubts.on_block(block, state)?;
        found.into_iter().for_each(|found| self.doubts.hold(self.wave, found));
        Ok(true)
    }
}

fn explain(
    name: &str,
    key: Option<u64>,
    block: &Block,
    state: &mut PlaybackState,
    bench: &mut Bench,
) -> Result<Explanation, String> {
    let graph = state.program.graph().clone();
    let target = graph.find(name).ok_or_else(|| format!("the graph had no signal {name:?} in wave {}", block.wave))?;
    match (graph.per(target), key) {
        (Some(per), None) => return Err(format!("{name:?} has a value for each {per}: name one key")),
        (None, Some(_)) => return Err(format!("{name:?} has no `per`: leave the key out")),
        _ => {}
    }
    let mut by_key = ByKey::before_wave(&graph, &state.evaluator);
    let before: Vec<Option<Value>> = graph.ids().map(|signal| state.evaluator.value(signal).cloned()).collect();
    let keys_before = state.evaluator.keys(target).cloned();
    updates(block, state).for_each(|(source, _, update)| by_key.note_update(source, &update));
    by_key.note_past_mappings(&state.evaluator);
    let mut has_news = vec![false; graph.len()];
    state.evaluator.step(block, bench, |signal| has_news[signal.index()] = true);
    let changed = key.map_or(has_news[target.index()], |key| by_key.has_changed(&state.evaluator, target, key));
    updates(block, state).for_each(|(source, ..)| has_news[source.index()] = true);
    by_key.trace_prices(target);
    // Only the key itself matters of the signals that are read key by key.
    let mut keys = BTreeMap::from_iter(key.map(|key| (target, Focus::Key(key))));

    let backdated = state.evaluator.backdated();

    const HELD: &str = "the scope holds all upstream of the signal";
    let values = |signal: SignalId, key: Option<Focus>| match graph.space(signal) {
        Some(_) => by_key.values(&state.evaluator, signal, key),
        None => (before[signal.index()].clone().expect(HELD), state.evaluator.value(signal).expect(HELD).clone()),
    };
    let mut accounts = IndexMap::<SignalId, Account, FxBuildHasher>::default();
    let mut listed = IndexSet::<SignalId, FxBuildHasher>::from_iter([target]);
    while let Some(&signal) = listed.get_index(accounts.len()) {
        let (mut causes, mut steady) = (vec![], vec![]);
        let mut inputs: IndexSet<SignalId, FxBuildHasher> = graph.inputs(signal).iter().copied().collect();
        // A former input may have had a correction.
        let amending = IndexSet::<SignalId, FxBuildHasher>::from_iter(state.evaluator.amended_by(signal));
        let own_key = keys.get(&signal).copied();
        let key_of = |input| by_key.focus(&state.evaluator, (signal, own_key), input);
        // A reactor's past can change while its value stays.
        let is_cause = |input: SignalId| {
            match key_of(input) {
                Some(Focus::Key(key)) => return by_key.is_moved(&state.evaluator, input, key, &has_news),
                Some(group) if !by_key.has_news_of(&state.evaluator, input, group) => return by_key.is_repriced(input),
                _ => {}
            }
            has_news[input.index()]
                || by_key.is_repriced(input)
                || backdated.contains(&(input, signal))
                || (amending.contains(&input) && !graph.is_source(input))
        };
        inputs.extend(amending.iter().filter(|&&input| is_cause(input)));
        for &input in &inputs {
            if !is_cause(input) {
                let shown = || Steady {
                    name: graph.name(input).into(),
                    key: key_of(input).and_then(Focus::key),
                    value: values(input, key_of(input)).1,
                };
                steady.extend((steady.len() < STEADY_MAX).then(shown));
            } else if listed.len() < SIGNALS_MAX || listed.contains(&input) {
                if listed.insert(input) {
                    keys.extend(key_of(input).map(|key| (input, key)));
                }
                causes.push(graph.name(input).into());
            }
        }
        let (before, value) = values(signal, own_key);
        let account = Account {
            name: graph.name(signal).into(),
            key: own_key.and_then(Focus::key),
            kind: graph.kind(signal).into(),
            before,
            value,
            left_out: inputs.len() - causes.len() - steady.len(),
            causes,
            steady,
            updates: vec![],
        };
        accounts.insert(signal, account);
    }

    // No reactor reads a keyed output, so only the one that is explained can be such.
    if let Some(keys) = keys_before {
        show_same_keys(&mut accounts[0], &keys, changed);
    }

    let mut room = UPDATES_MAX;
    for (source, (writer, seq, index), update) in updates(block, state) {
        match accounts
            .get_mut(&source)
            .filter(|_| by_key.is_in(&state.evaluator, keys.get(&source).copied(), update.key))
        {
            Some(account) if room == 0 => account.left_out += 1,
            Some(account) => {
                let writer = String::from_utf8_lossy(writer).into();
                account.updates.push(Written::new(graph.rule_set(), writer, seq, index, &update));
                room -= 1;
            }
            None => {}
        }
    }
    let signals = accounts.into_values().collect();
    let outputs = state.evaluator.outputs(target).filter(|_| key.is_none()).unwrap_or_default();
    let rise = key.map_or(outputs.rise, |key| state.evaluator.engine().key_rise(target, key));
    let (last_change, alarm) =
        (Some(outputs.last_change).filter(|&wave| wave > 0), alarm(&graph, target, block.wave, rise));
    Ok(Explanation {
        signal: name.into(),
        key,
        unsearched: None,
        wave: block.wave,
        time_ms: block.time_ms,
        changed,
        last_change,
        alarm,
        signals,
    })
}

/// A keyed signal's value is its last change, which in the wave before was of other keys.
fn show_same_keys(account: &mut Account, before: &Table<u64, Value>, has_changed: bool) {
    let as_change = |keys: Vec<u64>| {
        let keys =
            BTreeMap::from_iter(keys.into_iter().map(|key| (key, before.get(key).map(|it| json!(it.as_json())))));
        Value::from_json(&json!({"changed": keys}))
    };
    if !has_changed && !account.value.is_error() {
        account.value = as_change(Vec::new());
    }
    if !account.before.is_error() {
        account.before = as_change(KeyedParts::of(&account.value).changed_keys().collect());
    }
}

fn alarm(graph: &Graph, signal: SignalId, wave: Wave, rise: Option<Box<Rise>>) -> Option<Box<Alarm>> {
    if graph.is_source(signal) || graph.value_type(signal).name() != "bool" {
        return None;
    }
    let rose = rise.as_ref().and_then(|rise| rise.rose).map(|(wave, time_ms)| Moment { wave, time_ms });
    let crossing = rise.and_then(|rise| Some((rise.began, rise.crossing?)));
    let noted = crossing.as_ref().and_then(|((wave, _), crossing)| Some((*wave, crossing.params.as_deref()?)));
    let (params_wave, params) = noted.unwrap_or((wave, graph.params(signal)));
    let params = serde_json::from_str(params).unwrap_or_default();
    let crossed =
        crossing.map(|((wave, time_ms), it)| Crossing { wave, time_ms, input: it.input, value: it.value, why: None });
    Some(Box::new(Alarm { params, params_wave, present_params: None, rose, crossed }))
}

/// Each update with its source, and its batch's writer, seq and index.
fn updates<'a>(
    block: &'a Block,
    state: &'a PlaybackState,
) -> impl Iterator<Item = (SignalId, (&'a [u8], u64, u32), wavefront_graph::Update)> {
    state.indexes.iter().copied().chain(0..).zip(batch::entries(&block.batches)).flat_map(move |(index, entry)| {
        batch::runs(entry.runs).filter(|run| !batch::updates(run.updates).provenance.is_replaced).flat_map(move |run| {
            let sources = state.program.routes[run.route as usize].sources();
            batch::updates(run.updates)
                .filter(|update| !update.is_replaced)
                .flat_map(wavefront_graph::Update::singles)
                .map(move |update| (sources[update.source.index()], (entry.writer, entry.seq, index), update))
        })
    })
}
