//! Stops writes before the disks would have to delete history that a named sink is owed.
//!
//! A sink is *in arrears* if the disks lack the room to write all state again beside its history. Large checkpoints then
//! wait, and writes are refused unless the sink soon commits.

use super::checkpoints::Checkpoints;
use crate::context::Context;
use crate::types::timeout::{BEHIND, PROMISE};
use crate::types::{Micros, Wave};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Arrears {
    /// By sink: a node has found nothing for it after the first wave, up to the second. And when it said so,
    /// which it does again and again while the sink is connected.
    quiet: BTreeMap<String, ((Wave, Wave), Micros)>,
    /// The sink that is furthest behind, and since when any has been in arrears.
    worst: Option<(String, Micros)>,
    refuses_writes: bool,
}

impl Arrears {
    pub fn on_quiet(&mut self, cx: &Context, sink: String, span: (Wave, Wave)) {
        self.quiet.insert(sink, (span, cx.mono_us()));
    }

    pub fn has_any(&self) -> bool {
        self.worst.is_some()
    }

    /// The sink for which writes are refused.
    pub fn blocker(&self) -> Option<String> {
        self.worst.as_ref().filter(|_| self.refuses_writes).map(|(sink, _)| sink.clone())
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
        // A sink that gets no frames has nothing to commit, and would stop writes for good.
        let owed_after = |sink: &String, position: Wave| match self.quiet.get(sink) {
            Some(&((after, through), _)) if after <= position => position.max(through),
            _ => position,
        };
        let holding = sinks.iter().filter(|(_, position)| tight_through > 0 && **position >= checkpoints.history());
        let worst = holding.map(|(sink, &position)| (owed_after(sink, position), sink)).min();
        let floor = worst.and_then(|(wave, _)| checkpoints.locate(wave)).map_or(Wave::MAX, |bookmark| bookmark.floor);
        // Nothing after the latest floor could go anyway.
        let is_in_the_way = |through: Wave| floor < through.min(checkpoints.floor());
        let since_us = self.worst.take().map_or(cx.mono_us(), |(_, since_us)| since_us);
        self.worst = worst.filter(|_| is_in_the_way(tight_through)).map(|(_, sink)| (sink.clone(), since_us));
        let refuses = self.has_any() && (is_in_the_way(full_through) || cx.is_past(since_us, PROMISE));
        if !std::mem::replace(&mut self.refuses_writes, refuses)
            && let Some(sink) = self.blocker()
        {
            cx.warn("sink_stops_writes", format!("writes are refused until the sink {sink:?} commits or is dropped"));
        }
    }
}
