//! Finds out, beside the client's own calls, which nodes there are and which of them serve.

use super::{CONNECT_TIMEOUT, Cluster, Failure, Stub, random};
use crate::logic::NodeIndex;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tonic::{Response, Status};
use wavefront_proto::{ListNodesRequest, Nodes};

const SURVEY_EVERY: Duration = Duration::from_secs(1);
/// Blamed nodes that one survey asks whether they are well again.
const PROBES_MAX: usize = 8;
/// Advertised addresses that are tried at a time, until one has answered.
const SCOUTS: usize = 3;
/// A search for a ready node asks another this often, without waiting for the earlier ones.
const SEARCH_STEP: Duration = Duration::from_millis(50);

pub async fn start(cluster: &Arc<Cluster>) {
    // The first sinks stay where they start, so it is worth a moment to know whether they may use all nodes.
    let scout = cluster.clone();
    let _ = timeout(SEARCH_STEP, tokio::spawn(async move { scout.try_advertised(0).await })).await;
    tokio::spawn(keep_surveying(Arc::downgrade(cluster)));
}

impl Cluster {
    /// Asks ever more nodes until one says that it is ready.
    pub async fn find_ready(&self) -> NodeIndex {
        let (mut open, mut steps) = (FuturesUnordered::new(), interval(SEARCH_STEP));
        let mut turn = random() as usize % self.lock().routes.usable();
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(ready) = open.next() => if let Some(node) = ready {
                    return node;
                },
                _ = steps.tick() => {
                    let state = &mut *self.lock();
                    turn = state.routes.members().find(|&node| node > turn).unwrap_or(0);
                    let answer = timeout(SURVEY_EVERY, list_nodes(state.shared(turn)));
                    open.push(answer.map(move |answer| matches!(answer, Ok(Ok(_))).then_some(turn)));
                }
            }
        }
    }

    /// Lets the client use the addresses that nodes advertise, once one of them is seen to lead to its cluster.
    async fn try_advertised(&self, turn: usize) {
        let mut answers: FuturesUnordered<_> = {
            let state = self.lock();
            let untried = state.routes.usable()..state.nodes.len();
            let some =
                untried.clone().cycle().skip(turn * SCOUTS % untried.len().max(1)).take(SCOUTS.min(untried.len()));
            let ask = |node| {
                let mut stub = state.dial(node);
                timeout(CONNECT_TIMEOUT, async move { stub.list_nodes(ListNodesRequest {}).await })
            };
            some.map(ask).collect()
        };
        while let Some(answer) = answers.next().await {
            if matches!(answer, Ok(Ok(list)) if self.lock().is_own(list.get_ref())) {
                return self.lock().routes.keep_to_given(false);
            }
        }
    }

    /// Learns the members and the leader from the node in use, and asks some blamed nodes whether they are well.
    async fn survey(&self, turn: usize) {
        let (in_use, asked) = {
            let state = &mut *self.lock();
            state.routes.set_spread(self.now() < state.spread_until);
            let (in_use, mut members) = (state.routes.for_sink(0), Vec::from_iter(state.routes.members()));
            let first = turn * PROBES_MAX % members.len();
            members.rotate_left(first);
            let others = members.into_iter().filter(|&node| node != in_use);
            let blamed: Vec<_> = others.filter(|&node| state.routes.is_blamed(node)).take(PROBES_MAX).collect();
            (in_use, blamed.into_iter().chain([in_use]).map(|node| (node, state.shared(node))).collect::<Vec<_>>())
        };
        let ask = |(node, stub)| async move {
            let outcome = timeout(SURVEY_EVERY, list_nodes(stub)).await;
            let state = &mut *self.lock();
            match outcome {
                Ok(Ok(list)) if !state.is_own(list.get_ref()) => state.routes.handle_lost(self.now(), node),
                Ok(Ok(list)) if node == in_use => state.learn(self.now(), list.get_ref()),
                Ok(Ok(_)) => state.routes.handle_served(self.now(), node),
                failed => {
                    let failure = failed.ok().and_then(Result::err).map(Failure::from);
                    if state.may_be_a_balancer(node) || matches!(failure, Some(Failure::OtherCluster(_))) {
                        state.hang_up(node);
                    }
                    if node == in_use {
                        state.routes.handle_silence(self.now(), node);
                    }
                }
            }
        };
        futures_util::future::join_all(asked.into_iter().map(ask)).await;
    }
}

/// Fails unless the node is ready.
pub async fn list_nodes(mut stub: Stub) -> Result<Response<Nodes>, Status> {
    let list = stub.list_nodes(ListNodesRequest {}).await?;
    if list.get_ref().ready { Ok(list) } else { Err(Status::unavailable("the node is not ready")) }
}

async fn keep_surveying(cluster: Weak<Cluster>) {
    for turn in 0.. {
        sleep(SURVEY_EVERY).await;
        let Some(cluster) = cluster.upgrade() else { return };
        tokio::join!(cluster.survey(turn), cluster.try_advertised(turn + 1));
    }
}
