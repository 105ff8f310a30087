//! Compares every frame and every final value with the oracle's.

use super::Plan;
use super::load::Landed;
use super::sinks::{Heard, Records};
use anyhow::{Result, bail, ensure};
use wavefront_client::Frame;
use wavefront_workload::Oracle;

pub struct Verifier<'a> {
    plan: &'a Plan,
    oracle: Oracle,
}

impl<'a> Verifier<'a> {
    /// `first` has all signals, from before the run.
    pub fn new(plan: &'a Plan, first: &Frame) -> Result<Self> {
        let verifier = Self { plan, oracle: Oracle::new(plan.graph.clone()) };
        if let Some(difference) = verifier.difference(first) {
            bail!(
                "this cluster has had writes before ({difference}), so its outputs cannot be verified: \
                 start a fresh one, or add --no-verify"
            );
        }
        Ok(verifier)
    }

    /// `landed` is sorted, and `last` has all signals, from after the run. `read_at` only helps to name a wrong value.
    pub fn check(
        mut self,
        mut landed: &[Landed],
        records: &Records,
        last: &Frame,
        read_at: impl Fn(u64) -> Option<Frame>,
    ) -> Result<()> {
        let (graph, schedule, frames) = (&*self.plan.graph, &self.plan.schedule, &records.measured);
        if let Some(pair) =
            landed.windows(2).find(|pair| (pair[0].wave, pair[0].index) == (pair[1].wave, pair[1].index))
        {
            bail!("two batches have index {} in wave {}", pair[0].index, pair[0].wave);
        }
        let snapshot = Heard::hash(schedule.sinks.iter().map(|&id| (id, self.oracle.value(id))));
        ensure!(frames[0].hash == snapshot, "the sink's snapshot is not the graph's initial values");
        let mut is_sink = vec![false; graph.len()];
        schedule.sinks.iter().for_each(|id| is_sink[id.index()] = true);

        let (mut changed, mut has_last) = (Vec::new(), frames[0].wave == last.wave);
        for (before, &Heard { wave, time_ms, hash, .. }) in frames.iter().zip(&frames[1..]) {
            ensure!(time_ms >= before.time_ms, "time falls in wave {wave}");
            while let Some((batch, rest)) = landed.split_first().filter(|(batch, _)| batch.wave <= wave) {
                ensure!(batch.wave == wave, "a batch was saved in wave {}, which has no frame", batch.wave);
                let draws = schedule.streams[batch.stream as usize].draws(batch.number);
                draws.for_each(|draw| self.oracle.write(&draw.to_update(graph), time_ms));
                landed = rest;
            }
            changed.clear();
            changed.extend(self.oracle.finish(wave, time_ms).iter().filter(|id| is_sink[id.index()]));
            if hash != Heard::hash(changed.iter().map(|&id| (id, self.oracle.value(id)))) {
                let detail = read_at(wave).and_then(|frame| self.difference(&frame));
                bail!(
                    "the frame of wave {wave} is wrong: {}",
                    detail.as_deref().unwrap_or("a later read does not show how")
                );
            }
            if wave == last.wave {
                ensure!(landed.is_empty(), "the last read gave wave {wave}, older than an acknowledged one");
                ensure!(last.by_number().len() == graph.len(), "the last read leaves signals out");
                if let Some(difference) = self.difference(last) {
                    bail!("a final value is wrong: {difference}");
                }
                has_last = true;
            }
        }
        ensure!(has_last && landed.is_empty(), "the sink did not get wave {}, which a read gave", last.wave);
        records.others.iter().try_for_each(|other| agree(frames, other))
    }

    fn difference(&self, frame: &Frame) -> Option<String> {
        let (id, found) = frame.by_number().iter().find(|(id, value)| value != self.oracle.value(*id))?;
        Some(format!("{} is {found}, not {}", self.plan.graph.name(*id), self.oracle.value(*id)))
    }
}

/// Another subscriber started later than the measured sink, and may have ended at another wave.
fn agree(measured: &[Heard], other: &[Heard]) -> Result<()> {
    let shared = measured.iter().skip_while(|frame| frame.wave <= other[0].wave);
    for (expected, found) in shared.zip(&other[1..]) {
        let is_same = (expected.wave, expected.time_ms, expected.hash) == (found.wave, found.time_ms, found.hash);
        ensure!(is_same, "another subscriber's frames differ from the sink's at wave {}", expected.wave);
    }
    Ok(())
}
