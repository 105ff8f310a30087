//! A reactor with `per` must show what one plain reactor for each key shows. This judges the kinds with a state that
//! the oracle does not work out by key, such as windows and users' kinds.

use super::{Scene, limits_of};
use crate::oracle::number::Number;
use crate::oracle::{fresh, whole_engine};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, GraphSpec, ReactorSpec, SignalId, SourceSpec, Update, WakeSet, WaveTime};

/// Each takes an engine, so only the first keys have a twin.
const KEYS_MAX: usize = 32;
const REMEMBERED: u32 = 1_000_000;
const TAKING_UPDATES: [&str; 3] = ["window", "peak", "count"];

/// Of the founding graph. A reactor is followed until an edit changes it or anything upstream.
#[derive(Default)]
pub struct Twins {
    plain: Option<Arc<Graph>>,
    /// By name, each reactor that is followed, with all upstream of it.
    followed: BTreeMap<String, GraphSpec>,
    engines: BTreeMap<u64, Engine>,
    /// A reading of these keys has come and gone in one wave. That makes no key, but a plain reactor hears of it.
    unlike: BTreeSet<u64>,
    /// Every wave with its plain updates, for the keys to come.
    past: Vec<(u64, WaveTime, Vec<Update>)>,
}

/// `None` if a plain signal cannot stand in for some part of it before the key exists.
fn upstream(graph: &Graph, reactor: SignalId) -> Option<BTreeSet<SignalId>> {
    let (mut found, mut unvisited) = (BTreeSet::from([reactor]), graph.inputs(reactor).to_vec());
    while let Some(id) = unvisited.pop() {
        let is_aligned = graph.inputs(id).iter().all(|&input| graph.per(input) == graph.per(id));
        // A `linear` may have an offset. A divisor leaves no whole updates, and without keys the age of a sum's
        // increments depends on their order.
        let is_alike = match graph.kind(id) {
            "register" | "energy" => true,
            _ if fresh::KINDS.contains(&graph.kind(reactor)) => false,
            kind => kind != "linear" || (TAKING_UPDATES.contains(&graph.kind(reactor)) && !graph.divides(id)),
        };
        let is_metered = graph.per(id).is_some() && graph.has_increments(id) && is_aligned && is_alike;
        (graph.is_source(id) || is_metered || !(graph.rests_on_keys(id) || graph.has_own_kind(id))).then_some(())?;
        unvisited.extend(if found.insert(id) { graph.inputs(id) } else { &[] });
    }
    Some(found)
}

fn without_keys(graph: &Graph, signals: &BTreeSet<SignalId>) -> GraphSpec {
    let (spec, is_wanted) = (graph.to_spec(), |name: &str| graph.find(name).is_some_and(|id| signals.contains(&id)));
    let sources = spec.sources.into_iter().filter(|it| is_wanted(&it.name));
    let ahead_ms = |name: &str| graph.find(name).map_or(0, |source| limits_of(graph, source).0);
    let reactors = spec.reactors.into_iter().filter(|it| is_wanted(&it.name));
    GraphSpec {
        sources: sources
            .map(|it| SourceSpec { per: None, ahead_ms: ahead_ms(&it.name), remember: Some(REMEMBERED), ..it })
            .collect(),
        reactors: reactors.map(|it| ReactorSpec { per: None, ..it }).collect(),
        ..GraphSpec::default()
    }
}

fn run(engine: &mut Engine, wave: u64, time: WaveTime, updates: impl Iterator<Item = Update>) {
    engine.begin(wave, time);
    updates.for_each(|update| engine.write_update(engine.slot(update.source).expect("it has all"), update));
    engine.run(&mut |_, _| {});
}

impl Twins {
    pub fn of(graph: &Graph) -> Self {
        let has_state = |&id: &SignalId| {
            graph.has_own_kind(id)
                || ["threshold", "digest", "model"]
                    .iter()
                    .chain(&TAKING_UPDATES)
                    .chain(&fresh::KINDS)
                    .any(|it| *it == graph.kind(id))
        };
        let reactors =
            graph.parted_ids().filter(|&id| !graph.is_source(id) && graph.space(id).is_some()).filter(has_state);
        let parts = BTreeMap::from_iter(reactors.filter_map(|id| Some((id, upstream(graph, id)?))));
        let all = without_keys(graph, &parts.values().flatten().copied().collect());
        Self {
            plain: (!parts.is_empty()).then(|| Graph::new(&all, graph.kinds()).ok().map(Arc::new)).flatten(),
            followed: parts.iter().map(|(&id, part)| (graph.name(id).into(), without_keys(graph, part))).collect(),
            ..Self::default()
        }
    }

    /// An edit runs every key of a user's kind, which that can tell.
    pub fn carry(&mut self, old: &Graph, new: &Graph) {
        self.followed.retain(|name, part| {
            let id = new.find(name).filter(|&id| !new.has_own_kind(id) && new.predecessor(id, old).is_some());
            id.and_then(|id| upstream(new, id)).is_some_and(|signals| without_keys(new, &signals) == *part)
        });
    }

    pub fn step(&mut self, graph: &Graph, wave: u64, time: WaveTime, updates: &[Update]) {
        // No wave leaves a plain model asleep, so from here on it has other steps.
        let is_stepper = |name: &str| graph.find(name).is_some_and(|id| graph.kind(id) == "model");
        self.followed.retain(|name, _| !(time.asleep().has(WakeSet::of(name)) && is_stepper(name)));
        let Some(plain) = self.plain.as_ref().filter(|_| !self.followed.is_empty()) else { return };
        let renumber = |it: &Update| Some(Update { source: plain.find(graph.name(it.source))?, ..it.clone() });
        let key_of = |update: &Update| graph.space(update.source).map(|_| update.key);
        for key in updates.iter().filter_map(key_of) {
            if self.engines.len() < KEYS_MAX && !self.engines.contains_key(&key) {
                let engine = self.engines.entry(key).or_insert(whole_engine(plain));
                self.past.iter().for_each(|(wave, time, updates)| run(engine, *wave, *time, updates.iter().cloned()));
            }
        }
        for gone in updates.iter().filter(|it| it.value.is_none()) {
            let has_come = |it: &Update| {
                it.value.is_some() && (it.source, it.key, it.at_ms) == (gone.source, gone.key, gone.at_ms)
            };
            self.unlike.extend(key_of(gone).filter(|_| updates.iter().any(has_come)));
        }
        for (&key, engine) in &mut self.engines {
            run(
                engine,
                wave,
                time,
                updates.iter().filter(|it| key_of(it).is_none_or(|it| it == key)).filter_map(renumber),
            );
        }
        self.past.push((wave, time, updates.iter().filter(|it| key_of(it).is_none()).filter_map(renumber).collect()));
    }

    pub fn check(&self, scene: Scene, id: SignalId, key: u64) -> Result<(), String> {
        let name = scene.graph.name(id);
        let twin = || self.engines.get(&key)?.value(self.plain.as_ref()?.find(name)?);
        let Some((shown, twin)) = scene
            .shown_of(id, key)
            .zip(twin())
            .filter(|_| self.followed.contains_key(name) && !self.unlike.contains(&key))
        else {
            return Ok(());
        };
        let agrees = Number::of(shown).zip(Number::of(twin)).is_some_and(|(shown, twin)| shown.agrees_with(twin));
        let is_right = agrees || shown == twin || (shown.is_error() && twin.is_error());
        if is_right { Ok(()) } else { Err(format!("without keys it is {twin}")) }
    }
}
