//! Puts receipts and frames together, wave by wave, for the figures and the verifier. It keeps no wave that it is done
//! with, so beside a long run it needs no more memory than beside a short one.

use super::Plan;
use super::crowd::Truth;
use super::receipts::{Landed, Receipts};
use super::sinks::{Heard, SinkRecords};
use super::tally::Tally;
use super::verify::Verifier;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use wavefront_client::Frame;
use wavefront_graph::guard::with_run_stack;

pub struct Judge<'a> {
    plan: &'a Plan,
    /// Each sending thread that has not ended, and its latest complete wave.
    lanes: Vec<(u64, Receiver<Receipts>)>,
    waves: BTreeMap<u64, Vec<Landed>>,
    measured: Receiver<Heard>,
    /// Each recording subscriber's frames, and the wave of its snapshot.
    others: Vec<(u64, Receiver<Heard>)>,
    /// The measured sink's latest frame that has been judged.
    position: Heard,
    verifier: Option<Verifier<'a>>,
    problem: Option<String>,
    /// The first wave whose indexes show a batch for which no writer here has a receipt.
    intruded: Option<u64>,
    tally: Tally<'a>,
}

impl<'a> Judge<'a> {
    pub fn new(
        plan: &'a Plan,
        lanes: Vec<Receiver<Receipts>>,
        SinkRecords { measured, others }: SinkRecords,
        verifier: Option<Verifier<'a>>,
        tally: Tally<'a>,
    ) -> Result<Self> {
        let position = measured.recv().context("the sink has no snapshot")?;
        let others = others.into_iter().filter_map(|frames| Some((frames.recv().ok()?.wave, frames))).collect();
        let lanes = lanes.into_iter().map(|lane| (0, lane)).collect();
        let (waves, problem, intruded) = Default::default();
        let mut judge = Self { plan, lanes, waves, measured, others, position, verifier, problem, intruded, tally };
        judge.verify(|verifier| verifier.check_snapshot(&position));
        Ok(judge)
    }

    /// The wave of the latest frame that has been judged.
    pub fn position(&self) -> u64 {
        self.position.wave
    }

    /// Goes on until all sending threads have ended.
    pub fn follow(&mut self) -> Result<()> {
        while let Some(slowest) = (0..self.lanes.len()).min_by_key(|&lane| self.lanes[lane].0) {
            self.advance(self.lanes[slowest].0)?;
            let Ok(receipts) = self.lanes[slowest].1.recv() else {
                self.lanes.swap_remove(slowest);
                continue;
            };
            self.lanes[slowest].0 = receipts.complete;
            self.tally.note_receipts(&receipts.first_heard_us);
            receipts.unpack(|wave, batch| {
                let stream = self.plan.load.schedule.streams.get(batch.stream as usize);
                ensure!(stream.is_some_and(|stream| batch.number < stream.batch_count()), "a receipt fits no batch");
                self.waves.entry(wave).or_default().push(batch);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// The pages hold all signals, and were read in turn after the run. Gives the figures, and what was wrong
    /// or else what a crowd should have heard.
    pub fn finish(mut self, pages: &[Frame]) -> Result<(Tally<'a>, Result<Truth, String>)> {
        self.follow()?;
        for page in pages {
            self.advance(page.wave)?;
            let is_fresh = self.waves.is_empty() && self.position.wave == page.wave;
            self.verify(|verifier| {
                ensure!(is_fresh, "a final read gave wave {}, older than a saved one", page.wave);
                verifier.check_final(page)
            });
        }
        let is_whole = pages.iter().flat_map(Frame::by_number).map(|(id, _)| *id).eq(self.plan.graph.ids());
        self.verify(|_| is_whole.then_some(()).context("the final reads leave signals out"));
        let problem = self.problem.map(|problem| match self.intruded {
            Some(wave) => format!(
                "{problem}. But wave {wave} holds a batch that this benchmark has no receipt for: \
                 if something else was writing to the cluster, stop it and start a fresh one"
            ),
            None => problem,
        });
        Ok((self.tally, problem.map_or_else(|| Ok(self.verifier.map(|it| it.truth).unwrap_or_default()), Err)))
    }

    /// For a run without final reads: the figures, and what was wrong.
    pub fn findings(self) -> (Tally<'a>, Option<String>) {
        (self.tally, self.problem)
    }

    pub fn advance(&mut self, complete: u64) -> Result<()> {
        while self.position.wave < complete {
            let frame = self.measured.recv().with_context(|| format!("the sink did not get wave {complete}"))?;
            let before = std::mem::replace(&mut self.position, frame);
            let mut batches = Vec::new();
            while let Some(entry) = self.waves.first_entry().filter(|entry| *entry.key() <= frame.wave) {
                let (wave, mut more) = entry.remove_entry();
                self.verify(|_| {
                    ensure!(wave == frame.wave, "a batch was saved in wave {wave}, which had no frame then");
                    Ok(())
                });
                batches.append(&mut more);
            }
            self.intruded = self.intruded.or_else(|| skips_an_index(&batches).then_some(frame.wave));
            self.tally.count(&frame, &batches);
            let start = self.tally.start;
            self.verify(|verifier| verifier.check_wave(&before, &frame, &mut batches, start));
            self.compare_others(&frame, &batches);
        }
        Ok(())
    }

    /// Another subscriber started later than the measured sink, and may have ended at another wave.
    fn compare_others(&mut self, frame: &Heard, batches: &[Landed]) {
        let mut all_agree = true;
        for (_, frames) in self.others.iter().filter(|(start, _)| *start < frame.wave) {
            let Ok(other) = frames.recv() else { continue };
            self.tally.count_other(&other, batches);
            all_agree &= (other.wave, other.time_ms, other.hash) == (frame.wave, frame.time_ms, frame.hash);
        }
        self.verify(|_| {
            ensure!(all_agree, "another subscriber's frames differ from the sink's at wave {}", frame.wave);
            Ok(())
        });
    }

    /// The first problem ends the checking, and the measuring goes on.
    fn verify(&mut self, check: impl FnOnce(&mut Verifier<'a>) -> Result<()>) {
        if let Some(Err(error)) = self.verifier.as_mut().map(|verifier| with_run_stack(|| check(verifier))) {
            if self.plan.is_long() {
                eprintln!("WRONG: {error:#}");
            }
            (self.verifier, self.problem) = (None, Some(format!("{error:#}")));
        }
    }
}

/// Each ingest shard counts a wave's batches from 0, with its own number in the top byte.
fn skips_an_index(batches: &[Landed]) -> bool {
    let mut counts = [0; 256];
    for Landed { index, .. } in batches {
        let count = &mut counts[(index >> 24) as usize];
        *count = (*count).max((index & 0xFF_FFFF) as usize + 1);
    }
    counts.iter().sum::<usize>() > batches.len()
}
