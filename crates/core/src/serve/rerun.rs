//! A feed of old waves, which are computed again. It goes only as fast as the hub takes its frames.

use super::lanes::Lanes;
use super::{ServeStep, Surroundings, tell};
use crate::context::job::JobId;
use crate::history::replay::{Replay, ReplaySubject, Replayed, Yield};
use crate::history::withheld::Withheld;
use crate::protocol::Selection;
use crate::protocol::feeds::{End, FeedId, FeedReply, Goal, HANDFUL_BYTES};
use crate::protocol::message::{Answer, Question};
use crate::types::{Invariant, Micros, Refusal};

pub struct Rerun {
    pub token: u64,
    id: FeedId,
    selection: Selection,
    /// What is still owed.
    goal: Goal,
    lanes_max: usize,
    /// Its state has turned out too large to be replayed all at once.
    is_by_cell: bool,
    /// `None` until the leader has told where to begin.
    lanes: Option<Lanes>,
    /// Whether the hub is ready for more.
    may_send: bool,
    withheld: Withheld,
    moved_us: Micros,
}

impl Rerun {
    pub fn new(
        around: &mut Surroundings,
        (token, id): (u64, FeedId),
        selection: Selection,
        goal: Goal,
        lanes_max: usize,
    ) -> Self {
        around.ask(token, Question::Locate(goal.wave()));
        let (withheld, moved_us) = (Withheld::default(), around.cx.mono_us());
        // Each lane would hold all those keys again.
        let has_keys = selection.signals.iter().any(|&signal| selection.program.graph().rests_on_keys(signal));
        let lanes_max = if has_keys { 1 } else { lanes_max };
        Self {
            token,
            id,
            selection,
            goal,
            lanes_max,
            is_by_cell: false,
            lanes: None,
            may_send: true,
            withheld,
            moved_us,
        }
    }

    pub fn on_answer(&mut self, around: &mut Surroundings, answer: Answer) -> ServeStep {
        let (cx, cluster_state) = (&mut *around.cx, around.cluster_state);
        match (answer, &mut self.lanes, self.goal) {
            // It is for a further lane, which the replay can do without.
            (Answer::Refused(Refusal::HistoryGone { .. }), Some(_), _) => {}
            (Answer::Refused(Refusal::HistoryGone { oldest }), None, Goal::FramesAfter(wave)) if oldest <= wave => {}
            (Answer::Refused(refusal), ..) => return Err(around.refuse(refusal)),
            (Answer::Located(bookmark), Some(lanes), _) => lanes.on_located(cx, cluster_state, bookmark),
            (Answer::Located(bookmark), None, Goal::SnapshotAt(wave))
                if bookmark.wave == wave && bookmark.is_carried() =>
            {
                around.ask(self.token, Question::Locate(wave - 1));
            }
            // An answer for its earlier lanes may come late.
            (Answer::Located(bookmark), None, goal) if bookmark.wave <= goal.wave() => {
                cx.debug("replay", format!("from wave {}", bookmark.wave));
                self.lanes =
                    Some(Lanes::new(cx, cluster_state, self.selection.clone(), goal, bookmark, self.is_by_cell));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn on_more(&mut self) {
        self.may_send = true;
    }

    pub fn replays(&mut self) -> impl Iterator<Item = &mut Replay> {
        self.lanes.iter_mut().flat_map(Lanes::replays_mut)
    }

    fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.lanes.iter().flat_map(Lanes::replays).filter_map(Replay::job)
    }

    pub fn has_job(&self, id: JobId) -> bool {
        self.jobs().any(|job| job == id)
    }

    pub fn on_replayed(&mut self, around: &mut Surroundings, job: JobId, replayed: Replayed) -> ServeStep {
        let (mut subject, found) = replayed.map_err(|refusal| around.refuse(refusal))?;
        if matches!(&*subject, ReplaySubject::Passes(passes) if passes.is_done()) {
            around.cx.debug("replayed_by_cell", format!("after wave {}", self.goal.wave()));
        }
        subject.playback().into_iter().for_each(|playback| self.withheld.learn_from(playback));
        if let Some(lanes) = &mut self.lanes {
            lanes.on_replayed(job, subject, if let Yield::Frames(frames) = found { frames } else { vec![] });
        }
        self.moved_us = around.cx.mono_us();
        Ok(())
    }

    pub fn tick(&mut self, around: &mut Surroundings) -> ServeStep {
        let waits = self.lanes.iter().flat_map(|lanes| lanes.replays().next()).any(Replay::waits_for_memory);
        if !self.may_send || waits || self.jobs().next().is_some() {
            self.moved_us = around.cx.mono_us();
        }
        around.check_progress(self.moved_us)
    }

    pub fn flush(&mut self, around: &mut Surroundings) -> ServeStep {
        self.send(around)?;
        let Some(lanes) = &mut self.lanes else { return Ok(()) };
        // From an earlier wave it only needs to reach the frames that the runners keep.
        if self.goal.wave() >= around.cluster_state.marks.checkpoint {
            lanes.replays_mut().try_for_each(|replay| around.hasten(replay)).map_err(|it| around.refuse(it))?;
        }
        // The frames that lead up to a missing wave go first, so that their sinks ask for that one next.
        if let Err(refusal) = lanes.flush(around.cx, around.cluster_state) {
            let is_too_large = lanes.replays().any(|replay| replay.is_too_large);
            self.send_up_to(around, usize::MAX)?;
            // A sink is owed its waves, while a read can ask for less.
            if is_too_large && matches!(self.goal, Goal::FramesAfter(_)) {
                (self.is_by_cell, self.lanes_max) = (true, 1);
                return self.locate_again(around);
            }
            return self.on_failed(around, refusal);
        }
        if lanes.is_spent() {
            return self.locate_again(around);
        }
        if let Some(wave) = lanes.seek(around.cluster_state, self.lanes_max) {
            around.ask(self.token, Question::Locate(wave));
        }
        Ok(())
    }

    /// Its checkpoint may have expired, and a later one still come before the wave that is wanted.
    fn on_failed(&mut self, around: &mut Surroundings, refusal: Refusal) -> ServeStep {
        if !matches!(refusal, Refusal::HistoryGone { oldest } if oldest <= self.goal.wave()) {
            return Err(around.refuse(refusal));
        }
        self.locate_again(around)
    }

    fn locate_again(&mut self, around: &mut Surroundings) -> ServeStep {
        around.cx.debug("replay_located_again", String::new());
        around.ask(self.token, Question::Locate(self.goal.wave()));
        self.lanes = None;
        Ok(())
    }

    fn send(&mut self, around: &mut Surroundings) -> ServeStep {
        if self.may_send { self.send_up_to(around, HANDFUL_BYTES) } else { Ok(()) }
    }

    fn send_up_to(&mut self, around: &mut Surroundings, bytes: usize) -> ServeStep {
        let (cluster_state, mut refusal) = (around.cluster_state, None);
        let mut frames = self.lanes.as_mut().map_or(vec![], |lanes| lanes.take(bytes));
        let allowed = frames.iter().take_while(|frame| {
            refusal = self.withheld.check(cluster_state, frame.wave, frame.snapshot).err();
            refusal.is_none()
        });
        let allowed = allowed.count();
        frames.truncate(allowed);
        let reached = frames.last().map(|frame| frame.wave);
        if reached.is_some() {
            (self.may_send, self.moved_us) = (false, around.cx.mono_us());
            tell(around.cx, self.id, FeedReply::Frames(frames));
        }
        match (refusal, reached, self.goal) {
            (Some(refusal), ..) => Err(around.refuse(refusal)),
            (_, Some(_), Goal::SnapshotAt(_)) => Err(None),
            // Runners keep at least the frames since the checkpoint.
            (_, Some(wave), _) if wave >= cluster_state.marks.checkpoint => Err(Some(End::Done)),
            (_, Some(wave), _) => {
                self.goal = Goal::FramesAfter(wave);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.lanes.as_ref().map_or(0, Lanes::queued_bytes)
    }

    pub fn invariant(&self) -> Invariant {
        self.lanes.as_ref().map_or(Ok(()), |lanes| lanes.invariant(self.lanes_max))
    }
}
