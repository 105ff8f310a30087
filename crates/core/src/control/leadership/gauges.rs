//! Figures that change with every wave and that only the leader has. They go into its own status, and cost nothing else.

use crate::control::Leader;
use crate::types::{Moment, SinkStatus, Status};

const SINKS_LISTED_MAX: usize = 100;

impl Leader {
    pub fn add_gauges(&self, status: &mut Status) {
        let present = Moment { wave: self.sequencer.last, time_ms: self.sequencer.time_ms };
        let mut sinks: Vec<_> = self.dedup_table.sinks.iter().map(|(name, &wave)| (wave, name)).collect();
        sinks.sort_unstable();
        let describe = |&(wave, name): &(_, &String)| {
            let time_ms = self.checkpoints.bookmarks(usize::MAX).estimate_time_ms(wave, present);
            SinkStatus { name: name.clone(), wave, lag_ms: present.time_ms.saturating_sub(time_ms) }
        };
        status.sinks = sinks.iter().take(SINKS_LISTED_MAX).map(describe).collect();

        let cells = (0..).zip(&self.placement.assignments).take(self.program.cells.len());
        let counts = cells.map(|(cell, nodes)| {
            nodes.iter().filter_map(|&node| self.peers.runner(node, cell)?.readings_set_aside).max()
        });
        (status.readings_set_aside, status.storage) = (counts.sum(), Some(self.storage_status()));
    }
}
