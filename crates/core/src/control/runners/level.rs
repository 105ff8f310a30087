//! Whether a runner could stop without a wait for its twin.

use crate::context::Context;
use crate::control::overview::Overview;
use crate::protocol::message::RunnerReport;
use crate::types::Micros;

/// What a stop may cost, because the runner that is left is so far behind.
const BEHIND_US_MAX: Micros = 300_000;

impl Overview<'_> {
    pub fn are_twins_level(&self, cx: &Context) -> bool {
        let wanted = cx.settings.runners.min(self.membership.cluster_size());
        let jurors = wanted.max(cx.settings.compared_runners.min(self.membership.cluster_size()));
        !self.builds.has_misfit(|node| self.peers.is_up(node))
            && (0..).zip(self.assignments).all(|(cell, nodes)| {
                let runners = || nodes.iter().filter_map(|&node| self.peers.runner(node, cell));
                let lags_us = || runners().map(|runner| self.pace.lag_us(cx, runner.wave));
                let limit_us = lags_us().min().unwrap_or(0) + BEHIND_US_MAX;
                // Paired runners wait for each other, so every one counts.
                let is_compared = runners().any(|runner| runner.is_paired);
                let needed = if is_compared { jurors.max(nodes.len()) } else { wanted };
                // One that has given up, or has yet to be compared, may prove to differ.
                let is_sound = |runner: &RunnerReport| {
                    runner.stuck.is_none() && (!runner.is_paired || self.pace.lag_us(cx, runner.released) <= limit_us)
                };
                lags_us().filter(|&lag_us| lag_us <= limit_us).count() >= needed
                    && runners().all(is_sound)
                    && !(is_compared && nodes.iter().any(|&node| self.builds.is_untried(node, cell, nodes)))
            })
    }
}
