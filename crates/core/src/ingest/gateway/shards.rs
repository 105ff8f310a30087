//! Sends each batch to the primary of its writer's shard, and puts a request's answers together again.

use super::Client;
use super::line::Line;
use super::queue::{Copies, Pending, Queue};
use crate::context::Context;
use crate::context::bus::Route;
use crate::ingest::admission::Gate;
use crate::ingest::lane::Lane;
use crate::ingest::refusals::Refusals;
use crate::ingest::valve::Valve;
use crate::program::{Program, batch};
use crate::protocol::RequestId;
use crate::protocol::message::{Answer, Message, Question, ToPrimary};
use crate::protocol::sharding::{self, Stamp};
use crate::protocol::view::ClusterState;
use crate::types::roster::Roster;
use crate::types::timeout::LAG;
use crate::types::{NodeId, Refusal};
use enum_map::EnumMap;
use rustc_hash::FxHashMap;

/// What a question rests on: the primary, the stamp, and the relay.
type Way = (NodeId, Stamp, Option<NodeId>);

#[derive(Default)]
pub struct Shards {
    lines: Vec<Line<(RequestId, usize), Way>>,
    /// For each line, the batches since its queue was last seen to move.
    bytes_behind: Vec<EnumMap<Lane, usize>>,
    /// A batch that a primary refuses has filled its link already, and one that waits long is sent again.
    valves: Vec<Valve>,
    requests: FxHashMap<RequestId, Request>,
    stamp: Option<Stamp>,
    /// Batches had to start again for the present stamp, and no primary has answered since.
    pub is_set_back: bool,
}

struct Request {
    client: Client,
    answers: Vec<Answer>,
    missing: usize,
}

fn next_hop(queue: &Queue<Way>) -> Option<NodeId> {
    queue.asked().map(|(primary, _, relay)| relay.unwrap_or(primary))
}

/// Whether its link has a queue. Quick refusals keep the answers prompt all the same.
fn is_jammed(cx: &Context, queue: &Queue<Way>) -> bool {
    next_hop(queue).is_some_and(|node| cx.bus.net.is_jammed(node, cx.mono_us(), LAG))
}

impl Shards {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Gives the questions that were for another number of shards.
    pub fn resize(&mut self, cx: &Context, count: usize) -> Vec<Pending> {
        if count == self.lines.len() {
            return vec![];
        }
        self.lines.iter_mut().for_each(|line| line.close(cx));
        (self.bytes_behind, self.valves) =
            (vec![EnumMap::default(); count], (0..count).map(|_| Valve::default()).collect());
        let old = std::mem::replace(&mut self.lines, (0..count).map(|_| Line::default()).collect());
        old.into_iter().flat_map(|line| line.queue.abandon()).collect()
    }

    /// Returns the bytes that it took, and how many batches it refused.
    pub fn write(
        &mut self,
        cx: &mut Context,
        (program, refusals): (Option<&Program>, &mut Refusals),
        client: Client,
        epoch: u64,
        entries: &[u8],
    ) -> (usize, usize) {
        let (mut answers, mut missing, mut bytes) = (vec![], 0, 0);
        for entry in batch::entries(entries) {
            let shard = sharding::shard_of(entry.writer, self.lines.len());
            let lane = Lane::of(cx, program, epoch, entry.whole);
            let (line, bytes_behind) = (&mut self.lines[shard], &mut self.bytes_behind[shard][lane]);
            let waited_us = line.queue.waiting_us(cx);
            let is_queued = Gate::LINE.is_queued(cx, waited_us);
            *bytes_behind = if is_queued { *bytes_behind + entry.whole.len() } else { 0 };
            answers.push(Answer::Refused(Refusal::Overloaded));
            let [behind, load] = [*bytes_behind, line.bytes_of(lane)]
                .map(|bytes| refusals.counted(cx, [entry.writer].into_iter(), bytes));
            let full = cx.tempo.full[lane.size as usize];
            if (!full.is_empty() && program.is_some_and(|program| program.regions_reached(epoch, &entry).meets(full)))
                || !Gate::LINE.admits(cx, behind, waited_us)
                || !self.valves[shard].admits(cx, load, || is_jammed(cx, &line.queue))
            {
                refusals.on_refused(cx, entry.writer);
                continue;
            }
            line.add(cx, (client.0, answers.len() - 1), (epoch, lane), entry.whole.into());
            (missing, bytes) = (missing + 1, bytes + entry.whole.len());
        }
        let refused = answers.len() - missing;
        match missing {
            0 => super::reply(cx, client, answers.into_iter()),
            _ => _ = self.requests.insert(client.0, Request { client, answers, missing }),
        }
        (bytes, refused)
    }

    pub fn remove(&mut self, cx: &Context, ticket: u64, copies: Copies, answers: &[Answer]) -> Option<Pending> {
        self.lines.iter_mut().zip(&mut self.valves).find_map(|(line, valve)| {
            let pending = line.queue.remove(ticket, copies)?;
            // A batch that was packed for the last program is refused, and its writer has yet to get through.
            self.is_set_back &= matches!(answers.first(), Some(Answer::Refused(Refusal::Unavailable(_))));
            match answers.first() {
                _ if pending.since_us < cx.holds_until_us => {}
                Some(Answer::Refused(Refusal::Overloaded)) => {
                    valve.on_failed(cx, pending.load_bytes, cx.since(pending.since_us))
                }
                _ => valve.on_passed(cx, pending.load_bytes, cx.since(pending.since_us)),
            }
            Some(pending)
        })
    }

    pub fn settle(&mut self, cx: &mut Context, answers: impl Iterator<Item = ((RequestId, usize), Answer)>) {
        for ((id, place), answer) in answers {
            let Some(request) = self.requests.get_mut(&id) else { continue };
            (request.answers[place], request.missing) = (answer, request.missing - 1);
            if request.missing == 0
                && let Some(Request { client, answers, .. }) = self.requests.remove(&id)
            {
                super::reply(cx, client, answers.into_iter());
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context) -> Vec<Pending> {
        let mut late = vec![];
        for (line, valve) in self.lines.iter_mut().zip(&mut self.valves) {
            for pending in line.queue.tick(cx, next_hop(&line.queue)) {
                valve.on_failed(cx, pending.load_bytes, cx.since(pending.since_us));
                late.push(pending);
            }
        }
        late
    }

    pub fn flush(&mut self, cx: &mut Context, cluster: Option<(&ClusterState, &Roster)>) {
        if let Some(stamp) = cluster.map(|(cluster_state, roster)| cluster_state.stamp(roster))
            && self.stamp.replace(stamp) != Some(stamp)
        {
            self.is_set_back = !self.requests.is_empty();
        }
        for (shard, line) in (0..).zip(&mut self.lines) {
            line.close(cx);
            let Some((cluster_state, roster)) = cluster else { continue };
            let Some(primary) = cluster_state.primary(shard) else { continue };
            let (stamp, route) = (cluster_state.stamp(roster), Route::FanIn(shard as usize));
            line.queue.flush(cx, (primary, stamp, cx.bus.relay_for(route, primary)), |cx, ticket, pending| {
                let (Some(member), Question::Writes { epoch, entries }) = (roster.member(primary), &pending.question)
                else {
                    return;
                };
                let (incarnations, epoch, entries) = ((member.incarnation, cx.incarnation), *epoch, entries.clone());
                let ask = ToPrimary { incarnations, stamp, ticket, epoch, entries };
                cx.bus.send_by(route, primary, Message::ToPrimary(shard, ask));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Output;
    use crate::protocol::Reply;

    /// What a client hears when its batch has gone to this many primaries in turn, and the last refuses it.
    fn refusal_after(primaries: u64, refusal: Refusal) -> Refusal {
        let cx = &mut Context::for_tests();
        let mut gateway = crate::ingest::gateway::Gateway::default();
        gateway.shards.resize(cx, 1);
        gateway.write(cx, (7, None), 0, crate::ingest::entry_of(0));
        let (line, stamp) = (&mut gateway.shards.lines[0], Stamp { roster: Default::default(), generation: 0 });
        line.close(cx);
        let mut last_ticket = 0;
        for primary in 0..primaries {
            line.queue.flush(cx, (NodeId(primary), stamp, None), |_, ticket, _| last_ticket = ticket);
        }
        gateway.on_answers(cx, last_ticket, vec![Answer::Refused(refusal)]);
        match cx.outputs.pop() {
            Some(Output::Reply { id: 7, reply: Reply::Refused(refusal) }) => refusal,
            _ => panic!("the client was not refused"),
        }
    }

    #[test]
    fn a_batch_that_was_sent_twice_is_not_told_that_it_saved_nothing() {
        for refusal in [Refusal::Overloaded, Refusal::SequenceGap { expected: 3 }, Refusal::Invalid("no".into())] {
            assert_eq!(refusal_after(1, refusal.clone()), refusal);
            assert!(matches!(refusal_after(2, refusal), Refusal::Unavailable(_)));
        }
        assert_eq!(refusal_after(2, Refusal::SequenceReused), Refusal::SequenceReused);
    }
}
