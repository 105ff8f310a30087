//! Reads and subscriptions. Nothing here sends a client a wave that is not saved.

pub mod inquiries;
mod lanes;
mod watch;

pub use watch::{Surroundings, Wish};

use crate::context::Context;
use crate::context::job::JobId;
use crate::history::replay::Replayed;
use crate::program::codec;
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{Answer, Flow, Message, Slice, Stream};
use crate::protocol::view::ClusterState;
use crate::protocol::{Frame, Reply, RequestId, Selection};
use crate::types::{Invariant, NodeId, Refusal, Wave, holds};
use rand::Rng;
use std::collections::BTreeMap;
use watch::Watch;

const REQUESTS_MAX: usize = 65_536;
/// Each holds a copy of the cells that it depends on.
const REPLAYS_MAX: usize = 16;

#[derive(Default)]
pub struct Sinks {
    watches: BTreeMap<u64, Watch>,
    /// The watch of each request.
    requests: BTreeMap<RequestId, u64>,
}

/// One frame from cells' slices. Where a signal comes twice, the later slice holds the newer value.
fn merge(selection: &Selection, since: Wave, wave: Wave, snapshot: bool, slices: Vec<Slice>) -> Frame {
    let mut values: Vec<_> = slices.iter().flat_map(|slice| codec::changes(&slice.bytes)).collect();
    values.reverse();
    values.sort_by_key(|&(signal, _)| signal);
    values.dedup_by_key(|&mut (signal, _)| signal);
    let time = slices.iter().map(|slice| slice.time).max_by_key(|time| time.time_ms).unwrap_or_default();
    selection.frame(wave, time, snapshot, values, since)
}

impl Sinks {
    pub fn open(&mut self, around: &mut Surroundings, id: RequestId, selection: Selection, wish: Wish) {
        let refusal = if selection.patterns.is_empty() {
            Refusal::Invalid("no signal was asked for: name at least one".into())
        } else if self.requests.len() >= REQUESTS_MAX {
            Refusal::Overloaded
        } else {
            let token = around.cx.rng.random();
            self.requests.insert(id, token);
            self.watches.insert(token, Watch::new(around, token, id, selection, wish));
            return;
        };
        around.cx.reply(id, Reply::Refused(refusal));
    }

    pub fn cancel(&mut self, id: RequestId) {
        if let Some(watch) = self.requests.remove(&id).and_then(|token| self.watches.get_mut(&token)) {
            watch.subscribers.retain(|&subscriber| subscriber != id);
        }
    }

    pub fn is_watching(&self) -> bool {
        !self.watches.is_empty()
    }

    pub fn refuse_all(&mut self, cx: &mut Context, refusal: &Refusal) {
        while let Some((&token, _)) = self.watches.first_key_value() {
            self.end(cx, token, Some(refusal));
        }
    }

    fn end(&mut self, cx: &mut Context, token: u64, refusal: Option<&Refusal>) {
        let Some(watch) = self.watches.remove(&token) else { return };
        for id in watch.subscribers.iter().chain([&watch.opener]) {
            if self.requests.get(id) == Some(&token) {
                self.requests.remove(id);
            }
        }
        if let Some(refusal) = refusal {
            watch.subscribers.iter().for_each(|&id| cx.reply(id, Reply::Refused(refusal.clone())));
        }
    }

    pub fn on_cluster_state(&mut self, new: &ClusterState) {
        self.watches.values_mut().for_each(|watch| watch.follow(new));
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, token: u64, stream: Stream, flow: Flow) {
        match self.watches.get_mut(&token) {
            Some(watch) => watch.on_flow(cx, from, stream, flow),
            None => cx.send(from, Message::Stop(stream)),
        }
    }

    pub fn on_answer(&mut self, around: &mut Surroundings, token: u64, answer: Answer) {
        let others = self.watches.iter().filter(|&(&other, watch)| other != token && watch.is_replaying());
        let is_busy = || others.count() >= REPLAYS_MAX;
        let answer = if matches!(answer, Answer::Located(_)) && is_busy() {
            Answer::Refused(Refusal::Overloaded)
        } else {
            answer
        };
        if let Some(Err(refusal)) = self.watches.get_mut(&token).map(|watch| watch.on_answer(around, answer)) {
            self.end(around.cx, token, Some(&refusal));
        }
    }

    pub fn on_fetched(&mut self, cluster_state: &ClusterState, from: NodeId, token: u64, fragments: Vec<Fragment>) {
        if let Some(watch) = self.watches.values_mut().find(|watch| watch.is_fetching(token)) {
            watch.on_fetched(cluster_state, from, token, fragments);
        }
    }

    pub fn on_replayed(&mut self, around: &mut Surroundings, job: JobId, replayed: Replayed) {
        let Some((&token, watch)) = self.watches.iter_mut().find(|(_, watch)| watch.has_job(job)) else { return };
        if let Err(refusal) = replayed.and_then(|(subject, found)| watch.on_replayed(around, job, subject, found)) {
            self.end(around.cx, token, Some(&refusal));
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let stalled = self.watches.iter_mut().filter_map(|(&token, watch)| Some((token, watch.tick(cx).err()?)));
        for (token, refusal) in stalled.collect::<Vec<_>>() {
            cx.debug("watch_stalled", String::new());
            self.end(cx, token, Some(&refusal));
        }
        self.share();
    }

    /// Subscribers who want the same and stand at the same wave need only one watch.
    fn share(&mut self) {
        let (mut hosts, mut guests) = (BTreeMap::new(), vec![]);
        for (&token, watch) in &self.watches {
            let Some(position) = watch.live_position() else { continue };
            let host = *hosts.entry((position, &watch.selection.patterns)).or_insert(token);
            guests.extend((host != token).then_some((token, host)));
        }
        for (guest, host) in guests {
            let subscribers = self.watches.remove(&guest).map(|watch| watch.subscribers).unwrap_or_default();
            self.requests.extend(subscribers.iter().map(|&id| (id, host)));
            self.watches.entry(host).and_modify(|watch| watch.subscribers.extend(subscribers));
        }
    }

    pub fn flush(&mut self, around: &mut Surroundings) {
        let mut ended = vec![];
        for (&token, watch) in &mut self.watches {
            let refusal = watch.flush(around).err();
            if refusal.is_some() || watch.subscribers.is_empty() {
                ended.push((token, refusal));
            }
        }
        ended.into_iter().for_each(|(token, refusal)| self.end(around.cx, token, refusal.as_ref()));
    }

    pub fn queued_bytes(&self) -> usize {
        self.watches.values().map(Watch::queued_bytes).sum()
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.requests.values().all(|token| self.watches.contains_key(token)));
        for (token, watch) in &self.watches {
            holds!(watch.subscribers.iter().all(|id| self.requests.get(id) == Some(token)));
        }
        Ok(())
    }
}
