//! Logs where the time of a late wave goes.

use crate::context::Context;
use crate::control::overview::Overview;
use crate::program::plan::CellId;
use crate::types::Micros;
use crate::types::timeout::BEHIND;

/// A lasting delay is logged ever more rarely, down to once in `BEHIND` doubled this often.
const DOUBLINGS_MAX: usize = 6;

#[derive(Default)]
pub struct Delays {
    logged_us: Micros,
    repeats: usize,
}

impl Delays {
    pub fn review(&mut self, cx: &mut Context, overview: &Overview) {
        let Overview { pace, replicator, .. } = overview;
        let done = pace.released().min(replicator.saved);
        let age_us = pace.lag_us(cx, done);
        if age_us <= BEHIND.base_us || done == 0 {
            return self.repeats = 0;
        }
        if !cx.is_past(self.logged_us, BEHIND.doubled(self.repeats)) {
            return;
        }
        (self.logged_us, self.repeats) = (cx.mono_us(), (self.repeats + 1).min(DOUBLINGS_MAX));
        let cause = match pace.hindmost_cell(overview.program).filter(|_| replicator.saved > done) {
            Some(cell) => describe_cell(cx, overview, cell),
            None => format!("a quorum of disks: {}", replicator.describe_oldest()),
        };
        let detail = format!(
            "wave {} has waited {} ms for {cause}; waves are {} ms apart and saved in {} ms, with {} ms allowed for load",
            done + 1,
            age_us / 1000,
            pace.gap_us / 1000,
            replicator.latency_us / 1000,
            cx.bus.net.slack.load_us() / 1000,
        );
        cx.info("wave_late", detail);
    }
}

fn describe_cell(cx: &Context, overview: &Overview, cell: CellId) -> String {
    let describe = |&node| {
        let address = cx.bus.net.address(node).unwrap_or("a node");
        match overview.peers.runner(node, cell) {
            None => format!("{address} has yet to start"),
            Some(runner) => format!(
                "{address} is at wave {} with {} to run, each in {} ms of which {} are work, and its job has run {} ms",
                runner.wave,
                runner.backlog,
                runner.turnaround_us / 1000,
                runner.work_us / 1000,
                runner.busy_us / 1000,
            ),
        }
    };
    let runners = Vec::from_iter(overview.assignments.get(cell as usize).into_iter().flatten().map(describe));
    let kind = if (cell as usize) < overview.program.cells.len() { "cell" } else { "the deduplicator in cell" };
    format!("{kind} {cell} ({})", runners.join("; "))
}
