//! What the leader and the nodes tell each other of [fingerprints](crate::protocol::fingerprints).

use crate::context::Context;
use crate::control::Leader;
use crate::program::plan::CellId;
use crate::protocol::fingerprints::{Fingerprints, Recorded, recorded_cells};
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::stream::Course;
use crate::types::NodeId;

impl Leader {
    /// While a quarantine that rewinds is being saved, the register is of neither course.
    fn recorded_course(&self) -> Option<Course> {
        let is_kept = !recorded_cells(&self.program).is_empty();
        (is_kept && self.dedup_table.pending_rewind(self.replicator.saved).is_none()).then(|| self.course())
    }

    pub(in crate::control) fn on_released(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        course: Course,
        news: &Fingerprints,
    ) {
        if self.recorded_course() == Some(course) {
            self.seeding.on_released(from, news);
            if let Some((writer, wave, base, saving)) = self.seeding.early_states.remove(&news.cell) {
                self.on_saving(cx, (writer, news.cell), wave, base, saving);
            }
        }
    }

    pub(in crate::control) fn send_fingerprints(&self, cx: &mut Context, node: NodeId, cell: CellId) {
        if let Some((course, logged)) = self.recorded_course().zip(self.seeding.register.logged(cell)) {
            self.send(cx, node, LeaderMessage::Fingerprints(course, self.replicator.saved, logged));
        }
    }

    pub(in crate::control) fn tell_what_is_recorded(&self, cx: &mut Context, nodes: &[NodeId]) {
        let (Some(course), saved) = (self.recorded_course(), self.replicator.saved) else { return };
        let lags = self.seeding.register.saved(saved).map(|wave| saved.saturating_sub(wave)).collect();
        let message = LeaderMessage::Recorded(Recorded { course, saved, lags });
        cx.bus.multicast(nodes.iter().copied(), &Message::FromLeader(self.term, message));
    }
}
