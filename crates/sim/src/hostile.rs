//! Reactors that misbehave on purpose, which a scenario can add to any graph.

use crate::random::Random;
use crate::scenario::GraphPlan;
use crate::time::{from_seconds, unix_ms};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::cell::{Cell, RefCell};
use std::sync::Arc;
use wavefront_core::Progress;
use wavefront_graph::{GraphSpec, Kinds, Level, Reactor, ReactorSpec, Result, SignalId, View, Wave};

pub(crate) const PANICS: &str = "sim_panics";
pub(crate) const HANGS: &str = "sim_hangs";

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

/// Repeats its input until a given time, and from then on would never return.
#[derive(Default, Serialize, Deserialize)]
struct Hangs;

#[derive(Deserialize)]
struct HangsParams {
    from_ms: u64,
}

impl Reactor for Hangs {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = HangsParams;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<HangsParams>) -> Result<i64> {
        let from_ms = wave.params().from_ms;
        if wave.time_ms() < from_ms {
            wave.wake_at(from_ms);
        } else if HUNG.get().is_none() {
            // A simulation cannot afford a real endless loop. The job's result is thrown away instead.
            HUNG.set(JOB.with_borrow(|job| job.as_ref()?.running()));
        }
        input.value()
    }
}

thread_local! {
    static JOB: RefCell<Option<Arc<Progress>>> = const { RefCell::new(None) };
    static HUNG: Cell<Option<(SignalId, u64)>> = const { Cell::new(None) };
}

/// Runs a job, and tells in which reactor and wave it would have stopped for ever, as a watchdog would see it.
pub(crate) fn watch_for_hangs<T>(progress: Arc<Progress>, job: impl FnOnce() -> T) -> (T, Option<(SignalId, u64)>) {
    JOB.set(Some(progress));
    HUNG.set(None);
    let done = job();
    JOB.set(None);
    (done, HUNG.take())
}

/// Each hostile reactor reads a source, and is itself read together with another, so that its errors travel.
pub(crate) fn add(plan: &GraphPlan, spec: &mut GraphSpec, kinds: Kinds, random: &mut Random) -> Kinds {
    let panics = std::iter::repeat_n((PANICS, json!(null)), plan.panicking);
    let hangs = plan.hanging_at.iter().map(|&at| (HANGS, json!({"from_ms": unix_ms(from_seconds(at))})));
    let sources: Vec<_> = spec.sources.iter().filter(|source| source.value_type == "int").collect();
    for (number, (kind, params)) in panics.chain(hangs).enumerate() {
        let (Some(first), Some(second)) = (sources.choose(random), sources.choose(random)) else { break };
        let name = format!("sim/hostile/{number}");
        let inputs = vec![name.clone(), second.name.clone()];
        spec.reactors.push(ReactorSpec {
            name: format!("{name}/reader"),
            kind: "sum".into(),
            inputs,
            params: json!(null),
        });
        spec.reactors.push(ReactorSpec { name, kind: kind.into(), inputs: vec![first.name.clone()], params });
    }
    kinds.kind::<Panics>(PANICS).kind::<Hangs>(HANGS)
}
