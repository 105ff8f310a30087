//! A runner's end of the [fingerprints](crate::protocol::fingerprints): it tells the leader what it has released, and
//! finds out what the log binds it to.

use crate::context::Context;
use crate::program::plan::CellId;
use crate::protocol::fingerprints::Fingerprints;
use crate::protocol::message::FollowerMessage;
use crate::protocol::stream::Course;
use crate::protocol::view::ClusterState;
use crate::types::timeout::RETRY;
use crate::types::{Micros, Wave};

pub struct Clerk {
    course: Course,
    released: Fingerprints,
    /// The last of those that the leader was sent, and the last that is known to be saved.
    sent: Wave,
    recorded: Wave,
    /// What had been sent by some time, and so should be saved soon after.
    due: (Wave, Micros),
    /// All that the log had when this wave was saved.
    logged: Option<(Wave, Fingerprints)>,
    asked_us: Option<Micros>,
}

/// What the log says of a wave.
#[derive(PartialEq)]
pub enum Precedent {
    /// Nothing that the jury could overturn.
    None,
    Binding(u64),
    Awaited,
    /// A checkpoint has passed the wave.
    Forgotten,
}

impl Clerk {
    pub fn new(course: Course, cell: CellId, base: Wave) -> Self {
        let released = Fingerprints::new(cell, base);
        Self { course, released, sent: base, recorded: base, due: (base, 0), logged: None, asked_us: None }
    }

    pub fn follow(&mut self, course: Course) {
        if std::mem::replace(&mut self.course, course) != course {
            (self.sent, self.logged, self.asked_us) = (self.recorded, None, None);
        }
    }

    pub fn on_released(&mut self, hash: u64) {
        self.released.hashes.push(hash);
    }

    pub fn on_logged(&mut self, course: Course, saved: Wave, logged: Fingerprints) {
        if course == self.course {
            (self.logged, self.asked_us) = (Some((saved, logged)), None);
        }
    }

    fn since(&self, cluster_state: &ClusterState) -> Wave {
        cluster_state.view.juries.get(&self.released.cell).map_or(0, |jury| jury.since)
    }

    /// The last wave of a job that begins with `first`. A hang loses all waves of its job, so one that an earlier jury
    /// left unfinished runs alone.
    pub fn job_end(&self, cluster_state: &ClusterState, first: Wave) -> Wave {
        let recorded = cluster_state.recorded(self.released.cell).unwrap_or(self.recorded);
        if first < self.since(cluster_state) { recorded.max(first) } else { Wave::MAX }
    }

    /// For the next wave. Only the outputs of an earlier jury can be others than this one's.
    pub fn precedent(&self, cluster_state: &ClusterState) -> Precedent {
        let (cell, wave, since) = (self.released.cell, self.released.last() + 1, self.since(cluster_state));
        let is_news = cluster_state.recorded.as_ref().is_some_and(|it| it.saved >= since);
        match self.logged.as_ref().filter(|(saved, _)| *saved >= since) {
            _ if wave >= since => Precedent::None,
            Some((_, logged)) if wave <= logged.after => Precedent::Forgotten,
            Some((_, logged)) => logged.get(wave).map_or(Precedent::None, Precedent::Binding),
            None if is_news && cluster_state.recorded(cell).is_some_and(|last| last < wave) => Precedent::None,
            None => Precedent::Awaited,
        }
    }

    pub fn tick(&mut self, cx: &Context, cluster_state: &ClusterState) {
        self.recorded = cluster_state.recorded(self.released.cell).unwrap_or(self.recorded);
        self.released.forget_through(cluster_state.marks.checkpoint.min(self.recorded));
        if cx.is_past(self.due.1, RETRY) {
            let is_lost = self.recorded < self.due.0;
            self.due = (self.sent, cx.mono_us());
            self.sent = if is_lost { self.recorded } else { self.sent };
        }
        self.asked_us.take_if(|asked_us| cx.is_past(*asked_us, RETRY));
    }

    pub fn flush(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        let last = self.released.last();
        if self.sent < last {
            let news = self.released.part(std::mem::replace(&mut self.sent, last), last);
            cx.tell_leader(cluster_state, FollowerMessage::Released(self.course, news));
        }
        if self.asked_us.is_none() && self.precedent(cluster_state) == Precedent::Awaited {
            self.asked_us = Some(cx.mono_us());
            cx.tell_leader(cluster_state, FollowerMessage::WantFingerprints(self.released.cell));
        }
    }
}
