//! Whether a runner could stop without a wait for its twin.

use crate::context::Context;
use crate::control::overview::Overview;
use crate::types::Micros;

/// What a stop may cost, because the runner that is left is so far behind.
const BEHIND_US_MAX: Micros = 300_000;

impl Overview<'_> {
    pub fn are_twins_level(&self, cx: &Context) -> bool {
        let wanted = cx.settings.runners.min(self.membership.cluster_size());
        (0..).zip(self.assignments).all(|(cell, nodes)| {
            let runners = || nodes.iter().filter_map(|&node| self.peers.runner(node, cell));
            let lags_us = || runners().map(|runner| self.pace.lag_us(cx, runner.wave));
            let limit_us = lags_us().min().unwrap_or(0) + BEHIND_US_MAX;
            // Paired runners wait for each other, so every one counts.
            let needed = if runners().any(|runner| runner.is_paired) { wanted.max(nodes.len()) } else { wanted };
            lags_us().filter(|&lag_us| lag_us <= limit_us).count() >= needed
        })
    }
}
