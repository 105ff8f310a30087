//! Reads and subscriptions. Nothing here sends a client a wave that is not saved.
//!
//! Clients talk to the [`hub`], which runs on another thread. The node only serves the hub's feeds, so its own work
//! does not grow with the readers.

pub mod hub;
pub mod inquiries;
mod lanes;
mod rerun;
mod scans;
mod watch;

use crate::context::job::JobId;
use crate::context::{Context, Output};
use crate::history::replay::{Replay, Replayed};
use crate::ingest::gateway::{Askers, Gateway};
use crate::protocol::feeds::{End, FeedId, FeedReply, FeedRequest, FromHub, Notice, ToHub};
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{Answer, FollowerMessage, Message, Question};
use crate::protocol::stream::{Flow, Stream};
use crate::protocol::view::ClusterState;
use crate::types::timeout::{BEHIND, GIVE_UP_US};
use crate::types::{Invariant, Micros, NodeId, Refusal, Wave, holds};
use rand::Rng;
use rerun::Rerun;
use std::collections::BTreeMap;
use watch::Watch;

/// The node's end of the hub's feeds.
#[derive(Default)]
pub struct Feeds {
    /// By token. Other nodes see it, so it is random and fits no feed of an earlier run.
    open: BTreeMap<u64, (FeedId, FeedSource)>,
    tokens: BTreeMap<FeedId, u64>,
}

enum FeedSource {
    Watch(Box<Watch>),
    Rerun(Box<Rerun>),
    /// Waits for the leader to tell a named sink's position.
    Position,
}

/// What a feed needs from the rest of the node.
pub struct Surroundings<'a> {
    pub cx: &'a mut Context,
    pub cluster_state: &'a ClusterState,
    /// The same before an edit, while the runners keep that program's frames.
    pub former: Option<&'a ClusterState>,
    pub gateway: &'a mut Gateway,
}

/// An error ends the feed, and tells the hub why unless it has had its last answer.
type ServeStep = Result<(), Option<End>>;

impl Surroundings<'_> {
    fn ask(&mut self, token: u64, question: Question) {
        self.gateway.ask(self.cx, Askers::Watch(token), question);
    }

    /// Has the leader take the checkpoint that a replay waits for. That finds it in the log, so the answer is for nobody.
    fn hasten(&mut self, replay: &mut Replay) -> Result<(), Refusal> {
        if let Some(wave) = replay.wants_checkpoint(self.cx, self.cluster_state)? {
            let token = self.cx.rng.random();
            self.ask(token, Question::Seal(Some(wave)));
        }
        Ok(())
    }

    fn refuse(&self, refusal: Refusal) -> Option<End> {
        Some(End::Refused { refusal, history: self.cluster_state.marks.history })
    }

    /// A feed that gets nowhere ends, so that its sinks try another node. Its own fetches and questions fail first.
    fn check_progress(&mut self, moved_us: Micros) -> ServeStep {
        if self.cx.since(moved_us) <= GIVE_UP_US + BEHIND.base_us {
            return Ok(());
        }
        self.cx.debug("watch_stalled", String::new());
        Err(self.refuse(Refusal::Unavailable("no frames are reaching this node".into())))
    }
}

fn tell(cx: &mut Context, id: FeedId, reply: FeedReply) {
    cx.output(Output::ToHub(ToHub(Notice::Feed(id, reply))));
}

fn refuse(cx: &mut Context, id: FeedId, refusal: Refusal) {
    tell(cx, id, FeedReply::Ended(End::Refused { refusal, history: Wave::MIN }));
}

impl Feeds {
    /// `around` is a refusal while the node is out of touch.
    pub fn on_request(&mut self, around: Result<&mut Surroundings, (&mut Context, Refusal)>, request: FromHub) {
        let (FromHub(id, request), known) = (request, &self.tokens);
        let (around, token) = match (&request, around) {
            (FeedRequest::Cancel, _) => return drop(self.tokens.remove(&id).and_then(|it| self.open.remove(&it))),
            (FeedRequest::More, _) => {
                match known.get(&id).and_then(|token| self.open.get_mut(token)) {
                    Some((_, FeedSource::Rerun(rerun))) => rerun.on_more(),
                    Some((_, FeedSource::Watch(watch))) => watch.on_more(),
                    _ => {}
                }
                return;
            }
            (FeedRequest::Quiet(quiet), Ok(around)) => {
                let warnings = &around.cluster_state.view.warnings;
                if !warnings.sinks_at_risk.is_empty() || warnings.has_full_disk {
                    around.cx.tell_leader(around.cluster_state, FollowerMessage::QuietSink(quiet.clone()));
                }
                return;
            }
            (FeedRequest::Quiet(..), Err(_)) => return,
            (_, Err((cx, refusal))) => return refuse(cx, id, refusal),
            (_, Ok(around)) => {
                let token = around.cx.rng.random();
                (around, token)
            }
        };
        let source = match request {
            FeedRequest::Watch { selection, cells, wish } => {
                match Watch::new(around, (token, id), selection, cells, wish) {
                    Ok(watch) => FeedSource::Watch(watch.into()),
                    Err(end) => return tell(around.cx, id, FeedReply::Ended(end)),
                }
            }
            FeedRequest::Replay { selection, goal, lanes } => {
                FeedSource::Rerun(Rerun::new(around, (token, id), selection, goal, lanes).into())
            }
            FeedRequest::Position(sink) => {
                around.ask(token, Question::Fresh { sink: Some(sink) });
                FeedSource::Position
            }
            FeedRequest::More | FeedRequest::Cancel | FeedRequest::Quiet(..) => unreachable!("they open nothing"),
        };
        self.tokens.insert(id, token);
        self.open.insert(token, (id, source));
    }

    pub fn is_watching(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn refuse_all(&mut self, cx: &mut Context, refusal: &Refusal) {
        self.open.clear();
        std::mem::take(&mut self.tokens).into_keys().for_each(|id| refuse(cx, id, refusal.clone()));
    }

    fn settle(&mut self, cx: &mut Context, token: u64, step: ServeStep) {
        if let Err(end) = step
            && let Some((id, _)) = self.open.remove(&token)
        {
            self.tokens.remove(&id);
            end.into_iter().for_each(|end| tell(cx, id, FeedReply::Ended(end)));
        }
    }

    fn step_all(
        &mut self,
        around: &mut Surroundings,
        mut act: impl FnMut(&mut FeedSource, &mut Surroundings) -> ServeStep,
    ) {
        let steps = self.open.iter_mut().map(|(&token, (_, source))| (token, act(source, around)));
        for (token, step) in steps.filter(|(_, step)| step.is_err()).collect::<Vec<_>>() {
            self.settle(around.cx, token, step);
        }
    }

    fn watches(&mut self) -> impl Iterator<Item = &mut Watch> {
        self.open
            .values_mut()
            .filter_map(|(_, it)| if let FeedSource::Watch(watch) = it { Some(&mut **watch) } else { None })
    }

    fn reruns(&mut self) -> impl Iterator<Item = &mut Rerun> {
        self.open
            .values_mut()
            .filter_map(|(_, it)| if let FeedSource::Rerun(rerun) = it { Some(&mut **rerun) } else { None })
    }

    pub fn on_cluster_state(&mut self, cx: &mut Context, old: Option<&ClusterState>, new: &ClusterState) {
        if old.is_none_or(|old| old.program != new.program) {
            cx.output(Output::ToHub(ToHub(Notice::Program(new.program.clone()))));
        }
        let steps: Vec<_> = self.watches().map(|watch| (watch.token, watch.follow(new))).collect();
        steps.into_iter().for_each(|(token, step)| self.settle(cx, token, step));
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, token: u64, stream: Stream, flow: Flow) {
        match self.open.get_mut(&token) {
            Some((_, FeedSource::Watch(watch))) => watch.on_flow(cx, from, stream, flow),
            _ => cx.send(from, Message::Stop(stream)),
        }
    }

    pub fn on_answer(&mut self, around: &mut Surroundings, token: u64, answer: Answer) {
        let step = match (self.open.get_mut(&token), answer) {
            (Some((_, FeedSource::Rerun(rerun))), answer) => rerun.on_answer(around, answer),
            (_, Answer::Refused(refusal)) => Err(around.refuse(refusal)),
            (Some((_, FeedSource::Watch(watch))), Answer::Fresh { wave, .. }) => return watch.fresh = Some(wave),
            (Some((id, FeedSource::Position)), Answer::Fresh { position, .. }) => {
                tell(around.cx, *id, FeedReply::Position(position));
                Err(None)
            }
            _ => Ok(()),
        };
        self.settle(around.cx, token, step);
    }

    pub fn on_fetched(&mut self, cluster_state: &ClusterState, from: NodeId, token: u64, fragments: Vec<Fragment>) {
        if let Some(replay) = self.reruns().flat_map(Rerun::replays).find(|replay| replay.log_reader.awaits(token)) {
            replay.log_reader.on_fetched(cluster_state, from, fragments);
        }
    }

    pub fn on_replayed(&mut self, around: &mut Surroundings, job: JobId, replayed: Replayed) {
        let Some(rerun) = self.reruns().find(|rerun| rerun.has_job(job)) else { return };
        let (token, step) = (rerun.token, rerun.on_replayed(around, job, replayed));
        self.settle(around.cx, token, step);
    }

    pub fn tick(&mut self, around: &mut Surroundings) {
        self.step_all(around, |source, around| match source {
            FeedSource::Watch(watch) => watch.tick(around),
            FeedSource::Rerun(rerun) => rerun.tick(around),
            FeedSource::Position => Ok(()),
        });
    }

    pub fn flush(&mut self, around: &mut Surroundings) {
        let inlets = self.watches().map(|watch| watch.inlets()).sum();
        self.step_all(around, |source, around| match source {
            FeedSource::Watch(watch) => watch.flush(around, inlets),
            FeedSource::Rerun(rerun) => rerun.flush(around),
            FeedSource::Position => Ok(()),
        });
    }

    pub fn queued_bytes(&self) -> usize {
        let bytes = |(_, source): &(FeedId, FeedSource)| match source {
            FeedSource::Watch(watch) => watch.queued_bytes(),
            FeedSource::Rerun(rerun) => rerun.queued_bytes(),
            FeedSource::Position => 0,
        };
        self.open.values().map(bytes).sum()
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.tokens.len() == self.open.len());
        for (token, (id, source)) in &self.open {
            holds!(self.tokens.get(id) == Some(token));
            if let FeedSource::Rerun(rerun) = source {
                rerun.invariant()?;
            }
        }
        Ok(())
    }
}
