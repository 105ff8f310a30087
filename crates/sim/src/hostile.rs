//! Reactors that misbehave on purpose, which a scenario can add to any graph.

use crate::editions::Editions;
use crate::random::Random;
use crate::scenario::{Erring, GraphPlan};
use crate::time::{from_seconds, unix_ms};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::cell::{Cell, RefCell};
use std::sync::Arc;
use wavefront_core::Progress;
use wavefront_graph::guard::Watch;
use wavefront_graph::{Error, Graph, GraphSpec, Kinds, Level, Merge, Reactor, ReactorSpec, Result, SignalId};
use wavefront_graph::{SourceSpec, Update, Updates, Value, View, Wave};
use wavefront_workload::KeyedTraffic;

pub(crate) const PANICS: &str = "sim_panics";
pub(crate) const FAILS_BY_KEY: &str = "sim_fails_by_key";
const HANGS: &str = "sim_hangs";
const HANGS_BY_KEY: &str = "sim_hangs_by_key";
const DIFFERS: &str = "sim_differs";
const ERRS: &str = "sim_errs";
const SPOILS: &str = "sim_spoils";
const LINGERS: &str = "sim_lingers";
/// The kinds that a cluster is right to quarantine.
pub(crate) const STOPPABLE: [&str; 6] = [HANGS, HANGS_BY_KEY, DIFFERS, ERRS, SPOILS, LINGERS];

/// Whether it has a reactor whose copies are meant to differ.
pub(crate) fn has_differing(graph: &Graph) -> bool {
    graph.own_kinds().contains(DIFFERS)
}

/// Counts its runs, and panics after counting if its input is a multiple of 5.
#[derive(Default, Serialize, Deserialize)]
struct Panics {
    runs: i64,
}

impl Reactor for Panics {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.runs += 1;
        if input.value()? % 5 == 0 {
            // Unlike `panic!`, this takes no backtrace, which would slow down a sweep.
            std::panic::resume_unwind(Box::new("a poison update"));
        }
        Ok(self.runs)
    }
}

/// Adds up its updates, and counts one more once its input has been quiet for a while. Some sums make it fail or panic.
#[derive(Default, Serialize, Deserialize)]
struct FailsByKey {
    sum: i64,
    due_ms: Option<u64>,
}

impl Reactor for FailsByKey {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.sum += i64::from(self.due_ms.take_if(|due_ms| *due_ms <= wave.time_ms()).is_some());
        for update in input.updates() {
            (self.sum, self.due_ms) = (self.sum.wrapping_add(update), Some(wave.time_ms() + 900));
        }
        self.due_ms.into_iter().for_each(|due_ms| wave.wake_at(due_ms));
        match self.sum % 7 {
            3 => std::panic::resume_unwind(Box::new("a poison update")),
            5 => Err(Error::new("it does not like this sum")),
            _ => Ok(self.sum),
        }
    }
}

/// Repeats its input until a given time, and from then on would never return.
#[derive(Default, Serialize, Deserialize)]
struct Hangs;

#[derive(Deserialize)]
struct Onset {
    from_ms: u64,
}

impl Reactor for Hangs {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = Onset;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Onset>) -> Result<i64> {
        let from_ms = wave.params().from_ms;
        if wave.time_ms() < from_ms {
            wave.wake_at(from_ms);
        } else {
            hang();
        }
        input.value()
    }
}

/// Adds up its updates, and would never return from [`POISON`].
#[derive(Default, Serialize, Deserialize)]
struct HangsByKey(i64);

const POISON: i64 = 666_666;

impl Reactor for HangsByKey {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        if input.updates().any(|update| update == POISON) {
            hang();
        }
        self.0 = input.updates().fold(self.0, i64::wrapping_add);
        Ok(self.0)
    }
}

fn poisoned_source(number: usize) -> String {
    format!("sim/hostile/poisoned/{number}")
}

/// The updates on which keys hang, each with the second of the traffic at which it is due.
pub(crate) fn poison(plan: &GraphPlan, graph: &Graph) -> Vec<(f64, Update)> {
    let update =
        |((number, &at), key)| Some((at, Update::new(graph.find(&poisoned_source(number))?, key, Value::Int(POISON))));
    plan.hanging_keys_at.iter().enumerate().zip(KeyedTraffic::keys(u64::MAX)).filter_map(update).collect()
}

/// Repeats its input until a given time, and from then on adds a number that differs from machine to machine.
#[derive(Default, Serialize, Deserialize)]
struct Differs;

impl Reactor for Differs {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = Onset;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Onset>) -> Result<i64> {
        let from_ms = wave.params().from_ms;
        if wave.time_ms() < from_ms {
            wave.wake_at(from_ms);
            return input.value();
        }
        Ok(input
            .value()
            .unwrap_or(0)
            .wrapping_add(JOB.with_borrow(|job| job.as_ref().map_or(0, |job| 1 + job.node as i64))))
    }
}

/// Repeats its input. At a given time some runners go astray, all in the same way, and add 1 from then on.
#[derive(Default, Serialize, Deserialize)]
struct Errs {
    is_astray: Option<bool>,
}

impl Reactor for Errs {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = Erring;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Erring>) -> Result<i64> {
        let (&Erring { at, node, late_ms, within_ms }, time_ms) = (wave.params(), wave.time_ms());
        if time_ms < unix_ms(from_seconds(at)) {
            wave.wake_at(unix_ms(from_seconds(at)));
            return input.value();
        }
        let errs = |job: &Setting| {
            job.runs_at_ms.is_some_and(|now_ms| {
                let is_past = |ms| now_ms > time_ms.saturating_add(ms);
                node == Some(job.node) || late_ms.is_some_and(is_past) || !within_ms.is_none_or(is_past)
            })
        };
        let is_astray = self.is_astray.get_or_insert_with(|| JOB.with_borrow(|job| job.as_ref().is_some_and(errs)));
        Ok(input.value().unwrap_or(0).wrapping_add(i64::from(*is_astray)))
    }
}

/// Counts its runs in a state that postcard cannot read, and from a given time on in one that nothing can.
#[derive(Default, Serialize, Deserialize)]
struct Spoils {
    count: Soundness,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Soundness {
    #[default]
    None,
    Sound {
        runs: i64,
    },
    #[serde(skip_deserializing)]
    Spoilt {
        runs: i64,
    },
}

impl Reactor for Spoils {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = Onset;

    fn react(&mut self, _: View<Self::Inputs>, wave: &mut Wave<Onset>) -> Result<i64> {
        let runs = if let Soundness::Sound { runs } | Soundness::Spoilt { runs } = self.count { runs + 1 } else { 0 };
        self.count =
            if wave.time_ms() < wave.params().from_ms { Soundness::Sound { runs } } else { Soundness::Spoilt { runs } };
        Ok(runs)
    }
}

/// Repeats its input, but is slow over the waves from before its process began, as on a machine that is busy starting.
#[derive(Default, Serialize, Deserialize)]
struct Lingers;

#[derive(Deserialize)]
struct Slowness {
    /// How many times the time-out it then takes.
    timeouts: u64,
}

impl Reactor for Lingers {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = Slowness;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Slowness>) -> Result<i64> {
        let is_too_slow = |job: &Setting| {
            (1..job.started_ms.unwrap_or(0)).contains(&wave.time_ms()) && wave.params().timeouts > job.patience
        };
        if JOB.with_borrow(|job| job.as_ref().is_some_and(is_too_slow)) {
            hang();
        }
        input.value()
    }
}

/// Where a job runs.
pub(crate) struct Setting {
    pub progress: Arc<Progress>,
    pub node: usize,
    /// When the process began, as Unix time, if its machine is still busy starting.
    pub started_ms: Option<u64>,
    /// The Unix time, if it is a runner's job.
    pub runs_at_ms: Option<u64>,
    pub patience: u64,
}

/// A reactor, its key if it has `per`, and a wave.
type Hang = (SignalId, Option<u64>, u64);

thread_local! {
    static JOB: RefCell<Option<Setting>> = const { RefCell::new(None) };
    static HUNG: Cell<Option<Hang>> = const { Cell::new(None) };
}

/// A simulation cannot afford a real endless loop. The job's result is thrown away instead.
fn hang() {
    let call = Watch::of_this_thread().look();
    let running = |job: &Option<Setting>| Some((call?.signal?, call?.key, job.as_ref()?.progress.wave()));
    HUNG.set(HUNG.get().or(JOB.with_borrow(running)));
}

/// Runs a job, and tells in which reactor and wave a watchdog would have stopped it.
pub(crate) fn watch_for_hangs<T>(setting: Setting, job: impl FnOnce() -> T) -> (T, Option<Hang>) {
    JOB.set(Some(setting));
    HUNG.set(None);
    let done = job();
    JOB.set(None);
    (done, HUNG.take())
}

/// Whether any of these signals of the first graph waits for a reactor that hangs, in that graph or a later one.
/// Those that depend on it do, and so does its source if only users' kinds read that, as it then has no other cell.
pub(crate) fn may_hang(editions: &Editions, signals: &[SignalId]) -> bool {
    editions.graphs.iter().any(|(graph, _)| {
        // Only its own reader reads a hostile reactor.
        let hangs = |&signal: &SignalId| [HANGS, HANGS_BY_KEY].contains(&graph.kind(signal));
        let is_own = |&signal: &SignalId| graph.own_kinds().contains(graph.kind(signal));
        let relies = |signal: &SignalId| is_own(signal) || graph.inputs(*signal).iter().any(is_own);
        let waits = |signal: &SignalId| hangs(signal) || graph.inputs(*signal).iter().any(hangs);
        let mut signals = signals.iter().filter_map(|&signal| graph.find(editions.name(signal)));
        signals.any(|signal| match graph.is_source(signal) {
            true => graph.readers(signal).iter().all(relies) && graph.readers(signal).iter().any(waits),
            false => waits(&signal),
        })
    })
}

/// A reactor of this keyed source, and the sum of its keys.
fn by_key(name: String, kind: &str, source: &SourceSpec) -> [ReactorSpec; 2] {
    let reactor = |name, kind: &str, per, input| ReactorSpec {
        name,
        kind: kind.into(),
        per,
        inputs: vec![input],
        params: json!(null),
    };
    [
        reactor(format!("{name}/all"), "group_sum", None, name.clone()),
        reactor(name, kind, source.per.clone(), source.name.clone()),
    ]
}

/// Each hostile reactor reads a source, and is itself read together with another, so that its errors travel.
pub(crate) fn add(plan: &GraphPlan, spec: &mut GraphSpec, kinds: Kinds, random: &mut Random) -> Kinds {
    let panics = std::iter::repeat_n((PANICS, json!(null)), plan.panicking);
    let from = |kind| move |&at: &f64| (kind, json!({"from_ms": unix_ms(from_seconds(at))}));
    let (hangs, differs) = (plan.hanging_at.iter().map(from(HANGS)), plan.differing_at.iter().map(from(DIFFERS)));
    let spoils = plan.unsavable_at.iter().map(from(SPOILS));
    let lingers = plan.slow_replays.iter().map(|timeouts| (LINGERS, json!({"timeouts": timeouts})));
    let sources: Vec<_> =
        spec.sources.iter().filter(|source| source.value_type == "int" && source.per.is_none()).collect();
    let errs = plan.erring.iter().map(|erring| (ERRS, json!(erring)));
    let all = panics.chain(hangs).chain(differs).chain(lingers).chain(spoils).chain(errs);
    for (number, (kind, params)) in all.enumerate() {
        let (Some(first), Some(second)) = (sources.choose(random), sources.choose(random)) else { break };
        let name = format!("sim/hostile/{number}");
        let inputs = vec![name.clone(), second.name.clone()];
        spec.reactors.push(ReactorSpec {
            per: None,
            name: format!("{name}/reader"),
            kind: "sum".into(),
            inputs,
            params: json!(null),
        });
        spec.reactors.push(ReactorSpec {
            name,
            kind: kind.into(),
            per: None,
            inputs: vec![first.name.clone()],
            params,
        });
    }
    let keyed = Vec::from_iter(spec.sources.iter().filter(|source| source.value_type == "int" && source.per.is_some()));
    for number in 0..plan.failing_by_key {
        let Some(source) = keyed.choose(random) else { break };
        spec.reactors.extend(by_key(format!("sim/hostile/by_key/{number}"), FAILS_BY_KEY, source));
    }
    let space = keyed.first().and_then(|source| source.per.clone());
    for name in (0..plan.hanging_keys_at.len()).filter(|_| space.is_some()).map(poisoned_source) {
        let source = SourceSpec { per: space.clone(), ..SourceSpec::new(name, "int", Merge::Last, json!(null)) };
        spec.reactors.extend(by_key(format!("{}/sum", source.name), HANGS_BY_KEY, &source));
        spec.sources.push(source);
    }
    let kinds = kinds.kind::<Spoils>(SPOILS).kind::<FailsByKey>(FAILS_BY_KEY).kind::<Errs>(ERRS);
    // Nodes tell each other their kinds, so one more would shift the timing of every recorded seed.
    let kinds = if plan.hanging_keys_at.is_empty() { kinds } else { kinds.kind::<HangsByKey>(HANGS_BY_KEY) };
    kinds.kind::<Panics>(PANICS).kind::<Hangs>(HANGS).kind::<Differs>(DIFFERS).kind::<Lingers>(LINGERS)
}
