//! What runners say of their states at a checkpoint, and the leader's answers.

use super::collection::StateWriters;
use crate::context::Context;
use crate::context::bus::Route;
use crate::control::Leader;
use crate::control::runners::quarantine::must_states_agree;
use crate::program::plan::CellId;
use crate::protocol::message::{LeaderMessage, Message, Saving};
use crate::protocol::state::{Found, Top};
use crate::types::{NodeId, Wave};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

impl Leader {
    /// `base` is the checkpoint that the runner started from.
    pub(in crate::control) fn on_saving(
        &mut self,
        cx: &mut Context,
        runner: (NodeId, CellId),
        wave: Wave,
        base: Wave,
        saving: Saving,
    ) {
        let (from, cell) = runner;
        // A runner that starts from the checkpoint before must be held to the outputs that have led to this state.
        if matches!(saving, Saving::State { .. })
            && self.checkpoints.collection(wave).is_some()
            && self.seeding.register.settle(cell, wave).is_some_and(|last| last < wave)
        {
            self.seeding.early_states.insert(cell, (from, wave, base, saving));
            return;
        }
        let of_root = |root: Bytes| (xxh3_128(&root), Some(root));
        let evidence = match &saving {
            Saving::Held { hash, .. } => Some((*hash, None)),
            Saving::Root(root) => Some(of_root(root.clone())),
            Saving::State { state, .. } if matches!(state.top, Top::Head(_)) => {
                state.head(&Found::default()).ok().map(|head| of_root(head.root))
            }
            Saving::State { .. } | Saving::Needs(_) | Saving::Stripes(_) | Saving::Advanced | Saving::Worked(_) => None,
        };
        let may_be_kept = self.checkpoints.collection(wave).is_some() || self.checkpoints.collected() == wave;
        let evidence = evidence.filter(|_| must_states_agree(&self.dedup_table.quarantines, base, wave, may_be_kept));
        // No checkpoint may take the state of a changed program, or the others would differ from it after a restart.
        if let Some((hash, _)) = evidence
            && self.builds.is_odd(from, &self.placement.assignments[cell as usize])
        {
            match self.inspector.state_hash(cell, wave) {
                None => return drop(self.builds.unconfirmed.insert(cell, (from, wave, base, saving))),
                Some(known) if known == hash => _ = self.builds.confirmed.insert((from, cell)),
                Some(_) => return self.builds.blame(cx, from, format!("the state that it saved after wave {wave}")),
            }
        }
        if evidence.is_some_and(|(hash, root)| self.inspector.on_state(cx, &self.program, (cell, wave), hash, root)) {
            let twins = &self.placement.assignments[cell as usize];
            twins.iter().for_each(|&twin| self.send(cx, twin, LeaderMessage::WantRoot(cell, wave)));
        }
        match (saving, self.checkpoints.collection(wave)) {
            (Saving::Held { is_large, .. }, Some(collection)) => {
                collection.on_held(cx, from, cell, is_large);
                self.order_write(cx, cell);
            }
            (request @ Saving::Needs(bytes), Some(collection)) => collection.on_request(cx, runner, bytes, request),
            (Saving::Stripes(asked), Some(collection)) => {
                let bytes = asked.iter().map(|&(_, len)| len as usize).sum();
                collection.on_request(cx, runner, bytes, Saving::Stripes(asked))
            }
            (Saving::Worked(work_us), _) => self.on_worked(cx, runner, (wave, work_us)),
            (Saving::Advanced, Some(collection)) => collection.on_advanced(cx, from),
            (Saving::State { state, blobs }, _) => {
                if let Some((draft, dedup_table)) = self.checkpoints.on_state(cx, runner, wave, state, blobs) {
                    self.on_collected(cx, draft, dedup_table);
                }
            }
            _ => {}
        }
        self.give_turns(cx);
        if self.builds.unconfirmed.get(&cell).is_some_and(|it| self.inspector.state_hash(cell, it.1).is_some())
            && let Some((odd, wave, base, saving)) = self.builds.unconfirmed.remove(&cell)
        {
            self.on_saving(cx, (odd, cell), wave, base, saving);
        }
    }

    fn give_turns(&mut self, cx: &mut Context) {
        let wave = self.checkpoints.started();
        while let Some((runner, request)) = self.checkpoints.collection(wave).and_then(|it| it.next_request(cx)) {
            match request {
                Saving::Needs(bytes) => self.on_needs(cx, runner, bytes),
                Saving::Stripes(asked) => self.on_stripes(cx, runner, wave, asked),
                _ => unreachable!("only those wait for turns"),
            }
        }
    }

    fn on_needs(&mut self, cx: &mut Context, runner @ (_, cell): (NodeId, CellId), bytes: usize) {
        match self.checkpoints.on_needs(runner, bytes) {
            true => self.order_write(cx, cell),
            false if self.changes.is_holding() => self.on_hold_too_large(cx),
            false => {
                if !self.stripes.on_too_large(cx) {
                    self.checkpoints.renewer.on_too_large(self.checkpoints.allowance.drawn + bytes);
                }
                self.checkpoints.make_room(cx)
            }
        }
    }

    pub(in crate::control) fn order_writes(&mut self, cx: &mut Context) {
        self.checkpoints.hurry(self.changes.is_near() || self.membership.wants_checkpoint());
        self.give_turns(cx);
        (0..self.placement.assignments.len() as CellId).for_each(|cell| self.order_write(cx, cell));
    }

    pub(in crate::control) fn order_write(&mut self, cx: &mut Context, cell: CellId) {
        let runners = StateWriters { peers: &self.peers, assignments: &self.placement.assignments };
        if let Some((writer, mut order)) = self.checkpoints.order(cx, runners, cell) {
            order.sealing = self.sealing(cx, cell, order.wave);
            cx.bus.send_by(Route::Tree, writer, Message::FromLeader(self.term, LeaderMessage::Write(order)));
        }
    }
}
