//! Why a signal changed in a wave: the inputs that changed, down to the updates and their writers.

use super::playback::{Bench, Playback, PlaybackState};
use crate::program::batch;
use crate::protocol::block::Block;
use crate::protocol::findings::{Account, Alarm, Crossing, Explanation, Steady, Written};
use crate::types::{Moment, Wave};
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
    pub signal: String,
    pub wave: Wave,
}

impl Explainer {
    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Option<Explanation>, String> {
        self.playback.feed(blocks)?;
        while bench.has_time()
            && let Some((block, state)) = self.playback.advance()?
        {
            if block.wave == self.wave {
                return explain(&self.signal, &block, state, bench).map(Some);
            }
            state.evaluator.step(&block, bench, |_| {});
        }
        Ok(None)
    }
}

fn explain(name: &str, block: &Block, state: &mut PlaybackState, bench: &mut Bench) -> Result<Explanation, String> {
    let graph = state.program.graph().clone();
    let target = graph.find(name).ok_or_else(|| format!("the graph had no signal {name:?} in wave {}", block.wave))?;
    let before: Vec<Option<Value>> = graph.ids().map(|signal| state.evaluator.value(signal).cloned()).collect();
    let keys_before = state.evaluator.keys(target).cloned();
    let mut has_news = vec![false; graph.len()];
    state.evaluator.step(block, bench, |signal| has_news[signal.index()] = true);
    let changed = has_news[target.index()];
    updates(block, state).for_each(|(source, ..)| has_news[source.index()] = true);

    let backdated = state.evaluator.backdated();

    const HELD: &str = "the scope holds all upstream of the signal";
    let value = |signal| state.evaluator.value(signal).expect(HELD).clone();
    let mut accounts = IndexMap::<SignalId, Account, FxBuildHasher>::default();
    let mut listed = IndexSet::<SignalId, FxBuildHasher>::from_iter([target]);
    while let Some(&signal) = listed.get_index(accounts.len()) {
        let (mut causes, mut steady) = (vec![], vec![]);
        let mut inputs: IndexSet<SignalId, FxBuildHasher> = graph.inputs(signal).iter().copied().collect();
        // A former input may have had a correction.
        let amending = IndexSet::<SignalId, FxBuildHasher>::from_iter(state.evaluator.amended_by(signal));
        // A reactor's past can change while its value stays.
        let is_cause = |input: SignalId| {
            has_news[input.index()]
                || backdated.contains(&(input, signal))
                || (amending.contains(&input) && !graph.is_source(input))
        };
        inputs.extend(amending.iter().filter(|&&input| is_cause(input)));
        for &input in &inputs {
            if !is_cause(input) {
                let shown = || Steady { name: graph.name(input).into(), value: value(input) };
                steady.extend((steady.len() < STEADY_MAX).then(shown));
            } else if listed.len() < SIGNALS_MAX || listed.contains(&input) {
                listed.insert(input);
                causes.push(graph.name(input).into());
            }
        }
        let account = Account {
            name: graph.name(signal).into(),
            kind: graph.kind(signal).into(),
            before: before[signal.index()].clone().expect(HELD),
            value: value(signal),
            left_out: inputs.len() - causes.len() - steady.len(),
            causes,
            steady,
            updates: vec![],
        };
        accounts.insert(signal, account);
    }

    // No reactor reads a keyed signal, so only the one that is explained can be such.
    if let Some(keys) = keys_before {
        show_same_keys(&mut accounts[0], &keys, changed);
    }

    let mut room = UPDATES_MAX;
    for (source, (writer, seq, index), update) in updates(block, state) {
        match accounts.get_mut(&source) {
            Some(account) if room == 0 => account.left_out += 1,
            Some(account) => {
                let writer = String::from_utf8_lossy(writer).into();
                account.updates.push(Written::new(writer, seq, index, &update));
                room -= 1;
            }
            None => {}
        }
    }
    let signals = accounts.into_values().collect();
    let outputs = state.evaluator.outputs(target).expect(HELD);
    let (last_change, alarm) =
        (Some(outputs.last_change).filter(|&wave| wave > 0), alarm(&graph, target, block.wave, outputs.rise));
    Ok(Explanation {
        signal: name.into(),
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
