//! How long bills and their sums take from a receipt until a sink holds its wave.

use super::super::tally::{Latencies, Marks, Spread};
use super::super::{Site, micros_since};
use super::results::follow;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::Instant;
use wavefront_workload::national::National;

/// Keys are hashed to cells, so these many meet all of a large cluster's.
const METERS: u64 = 500;
/// A receipt may be told long after its frame has come.
const FRAMES_KEPT: usize = 100_000;

/// Each output has a sink of its own, since a frame waits for the slowest of its signals. They end when this is dropped.
pub struct Waits([Arc<Mutex<OutputWaits>>; 2]);

impl Waits {
    /// Returns once the sinks have their snapshots.
    pub fn start(site: &Site, national: National, marks: &Marks, has_timeline: bool) -> Result<Self> {
        let watch = |name, signals, keys| {
            let output = Arc::new(Mutex::new(OutputWaits::new(name, marks.clone(), has_timeline)));
            let (watched, (started, has_started)) = (Arc::downgrade(&output), mpsc::channel());
            follow(site, signals, keys, move |heard| {
                let Some(output) = watched.upgrade() else { return false };
                let noted = heard.map(|(frame, at)| output.lock().on_frame(frame.wave, at));
                if let Err(mpsc::SendError(Err(error))) = started.send(noted) {
                    eprintln!("the sink of {name} has ended: {error:#}");
                }
                true
            })?;
            has_started.recv()?.with_context(|| format!("the sink of {name} has no snapshot")).map(|()| output)
        };
        let keys = Vec::from_iter((0..national.meters.min(METERS)).map(|meter| national.key(meter)));
        Ok(Self([watch("bills", vec!["bill"], Some(keys))?, watch("sums", vec!["supplier/bill", "all/bill"], None)?]))
    }

    pub fn on_receipt(&self, wave: u64, at: Instant) {
        self.0.iter().for_each(|output| output.lock().on_receipt(wave, at));
    }

    /// Of bills and of sums, for the receipts that came from that mark on.
    pub fn since_mark(&self, mark: usize) -> [Option<Spread>; 2] {
        self.0.each_ref().map(|output| output.lock().since_mark(mark, Instant::now()))
    }
}

struct OutputWaits {
    name: &'static str,
    marks: Marks,
    /// Receipts whose wave the sink lacks.
    open: BTreeSet<(u64, Instant)>,
    frames: BTreeMap<u64, Instant>,
    by_mark: BTreeMap<usize, Latencies>,
    /// Its start, the latest second in which a wait has ended, and that second's waits.
    timeline: Option<(Instant, u64, Latencies)>,
}

impl OutputWaits {
    fn new(name: &'static str, marks: Marks, has_timeline: bool) -> Self {
        let (open, frames, by_mark) = Default::default();
        let timeline = has_timeline.then(|| (Instant::now(), 0, Latencies::default()));
        Self { name, marks, open, frames, by_mark, timeline }
    }

    fn on_receipt(&mut self, wave: u64, at: Instant) {
        match self.frames.range(wave..).next() {
            Some((_, &shown_at)) => self.record(at, shown_at),
            None => _ = self.open.insert((wave, at)),
        }
    }

    fn on_frame(&mut self, wave: u64, at: Instant) {
        self.frames.entry(wave).or_insert(at);
        if self.frames.len() > FRAMES_KEPT {
            self.frames.pop_first();
        }
        while let Some(&(_, saved_at)) = self.open.first().filter(|(awaited, _)| *awaited <= wave) {
            self.open.pop_first();
            self.record(saved_at, at);
        }
    }

    fn record(&mut self, saved_at: Instant, shown_at: Instant) {
        let wait_us = micros_since(saved_at, shown_at);
        if let Some(mark) = self.marks.before(saved_at) {
            self.by_mark.entry(mark).or_default().record(wait_us);
        }
        let Some((start, second, waits)) = &mut self.timeline else { return };
        let shown_s = (shown_at.saturating_duration_since(*start)).as_secs();
        if shown_s > *second {
            if !waits.is_empty() {
                eprintln!("second {second}: {}, {}", self.name, std::mem::take(waits).spread());
            }
            *second = shown_s;
        }
        waits.record(wait_us);
    }

    /// A wave that is still awaited counts with its wait so far.
    fn since_mark(&self, mark: usize, now: Instant) -> Option<Spread> {
        let mut waits = self.by_mark.get(&mark).cloned().unwrap_or_default();
        let open = self.open.iter().filter(|(_, at)| self.marks.before(*at) == Some(mark));
        open.for_each(|&(_, at)| waits.record(micros_since(at, now)));
        (!waits.is_empty()).then(|| waits.spread())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_wait_counts_whether_its_receipt_is_told_early_or_late_and_if_no_frame_ends_it() {
        let marks = Marks::default();
        let (start, mut waits) = (marks.set(), OutputWaits::new("bills", marks, false));
        let at = |ms| start + Duration::from_millis(ms);
        let longest_ms = |waits: &OutputWaits, now_ms| {
            serde_json::json!(waits.since_mark(0, at(now_ms)))["max"].as_f64().map(|ms| ms.round() as u64)
        };
        assert_eq!(longest_ms(&waits, 0), None);
        waits.on_receipt(5, at(10));
        waits.on_frame(4, at(20));
        waits.on_frame(5, at(40));
        assert_eq!(longest_ms(&waits, 500), Some(30));
        waits.on_frame(7, at(100));
        waits.on_frame(8, at(300));
        waits.on_receipt(6, at(50));
        assert_eq!(longest_ms(&waits, 500), Some(50));
        waits.on_receipt(9, at(310));
        assert_eq!(longest_ms(&waits, 500), Some(190));
    }
}
