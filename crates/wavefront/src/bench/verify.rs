//! Compares every frame and every final value with the oracle's.

use super::Plan;
use super::crowd::Truth;
use super::receipts::Landed;
use super::sinks::Heard;
use anyhow::{Result, bail, ensure};
use std::time::{Duration, Instant};
use wavefront_client::Frame;
use wavefront_graph::SignalId;
use wavefront_workload::Oracle;

/// Reads the sink's signals at a past wave. It only helps to name a wrong value.
pub type ReadAt<'a> = &'a (dyn Fn(u64) -> Option<Frame> + Sync);

pub struct Verifier<'a> {
    plan: &'a Plan,
    read_at: ReadAt<'a>,
    oracle: Oracle,
    is_sink: Vec<bool>,
    pub truth: Truth,
}

impl<'a> Verifier<'a> {
    /// `first` was read before the run.
    pub fn new(plan: &'a Plan, first: &Frame, read_at: ReadAt<'a>) -> Result<Self> {
        let mut is_sink = vec![false; plan.graph.len()];
        plan.load.schedule.sinks.iter().for_each(|id| is_sink[id.index()] = true);
        let oracle = Oracle::of_fixed_graph(plan.graph.clone(), plan.load.schedule.has_dates());
        let verifier = Self { plan, read_at, oracle, is_sink, truth: Truth::default() };
        if let Some(difference) = verifier.difference(first) {
            bail!(
                "this cluster has had writes before ({difference}), so its outputs cannot be verified: \
                 start a fresh one, or add --no-verify"
            );
        }
        Ok(verifier)
    }

    pub fn check_snapshot(&mut self, snapshot: &Heard) -> Result<()> {
        let values =
            Vec::from_iter(self.plan.load.schedule.sinks.iter().map(|&id| (id, self.oracle.snapshot(id, None))));
        let is_right = snapshot.hash == Heard::hash(values.iter().map(|(id, value)| (*id, value)));
        ensure!(is_right, "the sink's snapshot is not the graph's initial values");
        self.truth.begin(self.plan, &self.oracle, snapshot)
    }

    pub fn check_wave(&mut self, before: &Heard, frame: &Heard, batches: &mut [Landed], start: Instant) -> Result<()> {
        let Heard { wave, time_ms, hash, .. } = *frame;
        ensure!(time_ms >= before.time_ms, "time falls in wave {wave}");
        batches.sort_by_key(|batch| batch.index);
        if let Some(pair) = batches.windows(2).find(|pair| pair[0].index == pair[1].index) {
            bail!("two batches have index {} in wave {wave}", pair[0].index);
        }
        let stream = |batch: &Landed| &self.plan.load.schedule.streams[batch.stream as usize];
        let reach = |batch: &Landed| stream(batch).reach(batch.number);
        let updates = |batch: &Landed| stream(batch).updates(batch.number);
        let time = wavefront_graph::WaveTime::from(before.time_ms).then(time_ms, time_ms);
        let mut changed = self.oracle.step_batches(wave, time, batches, reach, updates).to_vec();
        let due_us = batches.iter().map(|batch| stream(batch).due_us(batch.number)).min();
        self.truth.note(frame, due_us.map(|due_us| start + Duration::from_micros(due_us)), &changed, &self.oracle);
        changed.retain(|id| self.is_sink[id.index()]);
        if hash != self.hash(&changed) {
            let detail = (self.read_at)(wave).and_then(|frame| self.difference(&frame));
            let detail = detail.as_deref().unwrap_or("a later read does not show how");
            bail!("the frame of wave {wave} is wrong: {detail}");
        }
        Ok(())
    }

    /// `last` is of the wave that was checked last.
    pub fn check_final(&self, last: &Frame) -> Result<()> {
        self.difference(last).map_or(Ok(()), |difference| bail!("a final value is wrong: {difference}"))
    }

    fn hash(&self, signals: &[SignalId]) -> u64 {
        Heard::hash(signals.iter().map(|&id| (id, self.oracle.value(id))))
    }

    /// A read has all keys of a keyed output, where a frame has those that changed.
    fn difference(&self, read: &Frame) -> Option<String> {
        let (id, found) = read.by_number().iter().find(|(id, value)| *value != self.oracle.snapshot(*id, None))?;
        Some(format!("{} is {found}, not {}", self.plan.graph.name(*id), self.oracle.snapshot(*id, None)))
    }
}
