//! Other traffic, such as Halvard's storm, for as long as the national load lasts. Every frame of its sink is checked.

use super::super::judge::Judge;
use super::super::load::{self, Lane};
use super::super::receipts::Receipts;
use super::super::sinks::Sinks;
use super::super::tally::{Marks, Spread, Tally};
use super::super::verify::Verifier;
use super::super::{LEAD, Options, Plan, Site, join};
use super::waits::Waits;
use anyhow::{Result, ensure};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};
use wavefront_graph::Graph;
use wavefront_workload::Traffic;

/// It is repeated for at most so long.
const SECONDS_MAX: f64 = 2.0 * 86_400.0;

pub struct Weathered {
    /// From due time to the sink, of the batches that were due from each mark on.
    pub latency_ms: Vec<Spread>,
    pub problem: Option<String>,
}

/// Plays it during the work, which sets the marks.
pub fn during<T>(
    site: &Site,
    traffic: Traffic,
    options: Options,
    marks: &Marks,
    waits: &Waits,
    work: impl FnOnce() -> T,
) -> Result<(T, Weathered)> {
    let seconds = SECONDS_MAX.min(traffic.seconds() * Traffic::ROUNDS_MAX);
    let (mut plan, _) = Plan::new(site, &traffic.lasting(seconds)?, options)?;
    plan.graph = Arc::new(without_keys(&site.graph)?);
    let plan = &Arc::new(plan);
    let read_at = |_| None;
    let first = site.control.block_on(site.client.read(&plan.patterns))?;
    let verifier = (!plan.options.no_verify).then(|| Verifier::new(plan, &first, &read_at)).transpose()?;
    let lanes = Lane::on_grpc(&plan.load, 0)?;
    let (sinks, records) = Sinks::start(plan)?;
    let (outboxes, receipts): (Vec<_>, _) = lanes.iter().map(|_| mpsc::channel()).unzip();
    let (start, struck_at) = (Instant::now() + LEAD, OnceLock::new());
    plan.begin_at(start)?;
    let mut judge = Judge::new(plan, receipts, records, verifier, Tally::new(plan, start, &struck_at).by(marks))?;
    let reports = outboxes.into_iter().map(|outbox| {
        move |receipts: Receipts| {
            receipts
                .first_heard_us
                .iter()
                .for_each(|&(wave, us)| waits.on_receipt(wave, start + Duration::from_micros(us)));
            outbox.send(receipts).is_ok()
        }
    });
    let (done, last_wave) = std::thread::scope(|scope| {
        let following = scope.spawn(|| judge.follow());
        let playing = scope.spawn(|| load::play(lanes.into_iter().zip(reports), start));
        let done = work();
        plan.load.end_after(start.elapsed());
        let end = || {
            let played = join(playing.join());
            let last_wave = site.control.block_on(site.client.read(&plan.patterns)).map(|last| last.wave);
            sinks.finish(*last_wave.as_ref().unwrap_or(&0))?;
            played.and(join(following.join())).and(Ok(last_wave?))
        };
        (done, end())
    });
    let failure = last_wave.and_then(|wave| judge.advance(wave)).err().map(|error| format!("{error:#}"));
    let (tally, problem) = judge.findings();
    Ok((done, Weathered { latency_ms: tally.by_mark(), problem: problem.or(failure) }))
}

/// The same numbers for the same signals, with a plain sum in place of each that has or reads keys. So the oracle can
/// follow the rest without hearing of the national load.
fn without_keys(graph: &Graph) -> Result<Graph> {
    let mut spec = graph.to_spec();
    let sources = spec.sources.iter_mut().filter_map(|it| it.per.take().map(|_| it.name.clone()));
    let mut keyed = Vec::from_iter(sources);
    keyed.extend(spec.reactors.iter().filter(|it| it.per.is_some()).map(|it| it.name.clone()));
    for reactor in spec.reactors.iter_mut().filter(|it| it.inputs.iter().any(|input| keyed.contains(input))) {
        (reactor.kind, reactor.per, reactor.params) = ("sum".into(), None, serde_json::Value::Null);
    }
    spec.keys.clear();
    let plain = Graph::new(&spec, graph.kinds())?;
    ensure!(graph.ids().all(|id| graph.name(id) == plain.name(id)), "the graph has another order without its keys");
    Ok(plain)
}
