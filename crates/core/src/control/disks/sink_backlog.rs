//! Stops writes before the disks are full of history that a named sink is owed.
//!
//! A sink is *overdue* if the disks lack the room to write all state again beside its history. Large checkpoints then
//! wait, and writes are refused unless the sink soon commits.

use crate::context::Context;
use crate::control::checkpoints::Checkpoints;
use crate::types::timeout::{BEHIND, PROMISE};
use crate::types::{Micros, Wave};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct SinkBacklog {
    /// By sink: a node has found nothing for it after the first wave, up to the second. And when it said so,
    /// which it does again and again while the sink is connected.
    quiet: BTreeMap<String, ((Wave, Wave), Micros)>,
    /// The sink that is furthest behind. And since when any has been overdue.
    pub furthest: Option<String>,
    since_us: Option<Micros>,
    refuses_writes: bool,
}

impl SinkBacklog {
    pub fn on_quiet(&mut self, cx: &Context, sink: String, span: (Wave, Wave)) {
        self.quiet.insert(sink, (span, cx.mono_us()));
    }

    pub fn has_any(&self) -> bool {
        self.since_us.is_some()
    }

    /// The sink for which writes are refused.
    pub fn blocker(&self) -> Option<String> {
        self.furthest.clone().filter(|_| self.refuses_writes)
    }

    /// The wave after which a sink is owed frames.
    fn owed_after(&self, sink: &str, position: Wave) -> Wave {
        match self.quiet.get(sink) {
            Some(&((after, through), _)) if after <= position => position.max(through),
            _ => position,
        }
    }

    /// The wave after which the history must stay. A sink that gets no frames has nothing to commit, and would stop
    /// writes for good. So once its position is in their way, it holds only what it is owed.
    pub fn held(
        &self,
        checkpoints: &Checkpoints,
        sinks: &BTreeMap<String, Wave>,
        tight_through: Wave,
        is_blocked: bool,
    ) -> Option<Wave> {
        let is_in_the_way = is_blocked || checkpoints.unowed_through() < tight_through.min(checkpoints.floor());
        let holding = sinks.iter().filter(|(_, position)| **position >= checkpoints.history());
        holding.map(|(sink, &position)| if is_in_the_way { self.owed_after(sink, position) } else { position }).min()
    }

    /// Takes the waves up to which history must go for the state to fit once more, and for the log to grow at all.
    pub fn review(
        &mut self,
        cx: &mut Context,
        checkpoints: &Checkpoints,
        sinks: &BTreeMap<String, Wave>,
        (tight_through, full_through): (Wave, Wave),
    ) {
        self.quiet.retain(|sink, (_, told_us)| sinks.contains_key(sink) && !cx.is_past(*told_us, BEHIND));
        let holding = sinks.iter().filter(|(_, position)| **position >= checkpoints.history());
        let worst = holding.map(|(sink, &position)| (self.owed_after(sink, position), sink)).min();
        let floor = worst.and_then(|(wave, _)| checkpoints.locate(wave)).map_or(Wave::MAX, |bookmark| bookmark.floor);
        // Nothing after the latest floor could go anyway.
        let is_in_the_way = |through: Wave| floor < through.min(checkpoints.floor());
        let since_us = self.since_us.unwrap_or(cx.mono_us());
        self.furthest = worst.map(|(_, sink)| sink.clone());
        self.since_us = is_in_the_way(tight_through).then_some(since_us);
        let refuses = self.has_any() && (is_in_the_way(full_through) || cx.is_past(since_us, PROMISE));
        if !std::mem::replace(&mut self.refuses_writes, refuses)
            && let Some(sink) = self.blocker()
        {
            cx.warn("sink_stops_writes", format!("writes are refused until the sink {sink:?} commits or is dropped"));
        }
    }
}
