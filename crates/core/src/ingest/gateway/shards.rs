//! The lines to the shards' primaries.

use super::BatchPlace;
use super::line::{Line, Sort};
use super::queue::{Copies, Pending, Queue};
use crate::context::Context;
use crate::context::bus::Route;
use crate::ingest::admission::{Gate, Size};
use crate::ingest::lane::Lane;
use crate::ingest::refusals::Refusals;
use crate::ingest::valve::Valve;
use crate::program::{Program, batch};
use crate::protocol::message::{Answer, Message, Question, ToPrimary};
use crate::protocol::sharding::{Shard, Stamp};
use crate::protocol::view::ClusterState;
use crate::types::roster::Roster;
use crate::types::timeout::{LAG, MEMORY_US};
use crate::types::{Micros, NodeId, Refusal};
use enum_map::EnumMap;
use std::collections::BTreeMap;

/// What a question rests on: the primary, the stamp, and the relay.
type ShardFooting = (NodeId, Stamp, Option<NodeId>);

#[derive(Default)]
pub struct ShardLines {
    lines: Vec<Line<ShardFooting>>,
    /// For each line, the batches since its queue was last seen to move.
    bytes_behind: Vec<EnumMap<Lane, usize>>,
    /// A batch that a primary refuses has filled its link already, and one that waits long is sent again.
    valves: Vec<EnumMap<Lane, Valve>>,
    /// When each line last got a large batch.
    large_us: BTreeMap<Shard, Micros>,
    stamp: Option<Stamp>,
    /// Batches had to start again for the present stamp, and no primary has answered since.
    pub is_set_back: bool,
}

fn next_hop(queue: &Queue<ShardFooting>) -> Option<NodeId> {
    queue.asked().map(|(primary, _, relay)| relay.unwrap_or(primary))
}

/// Whether its link has a queue. Quick refusals keep the answers prompt all the same.
fn is_jammed(cx: &Context, queue: &Queue<ShardFooting>) -> bool {
    next_hop(queue).is_some_and(|node| cx.bus.net.is_jammed(node, cx.mono_us(), LAG))
}

impl ShardLines {
    /// Gives the questions that were for another number of shards.
    pub fn resize(&mut self, cx: &Context, count: usize) -> Vec<Pending> {
        if count == self.lines.len() {
            return vec![];
        }
        self.lines.iter_mut().for_each(|line| line.close(cx));
        (self.bytes_behind, self.valves) =
            (vec![EnumMap::default(); count], (0..count).map(|_| EnumMap::default()).collect());
        let old = std::mem::replace(&mut self.lines, (0..count).map(|_| Line::default()).collect());
        old.into_iter().flat_map(|line| line.queue.abandon()).collect()
    }

    pub fn admits(
        &mut self,
        cx: &mut Context,
        (program, refusals): (Option<&Program>, &Refusals),
        (shard, (epoch, lane)): (Shard, Sort),
        entry: &batch::Entry,
    ) -> bool {
        let (line, bytes_behind) = (&self.lines[shard as usize], &mut self.bytes_behind[shard as usize][lane]);
        let waited_us = line.queue.waiting_us(cx);
        let with_it = if Gate::LINE.is_queued(cx, waited_us) { *bytes_behind + entry.whole.len() } else { 0 };
        let [behind, load] =
            [with_it, line.bytes_of(lane)].map(|bytes| refusals.counted(cx, [entry.writer].into_iter(), bytes));
        let full = cx.tempo.full[lane.size as usize];
        let admits = (full.is_empty() || program.is_none_or(|it| !it.regions_reached(epoch, entry).meets(full)))
            && Gate::LINE.admits(cx, behind, waited_us)
            && self.valves[shard as usize][lane].admits(cx, load, || is_jammed(cx, &line.queue));
        *bytes_behind = if admits { with_it } else { with_it.min(*bytes_behind) };
        admits
    }

    pub fn add(&mut self, cx: &Context, shard: Shard, place: BatchPlace, sort: Sort, entry: &[u8]) {
        self.large_us.extend((sort.1.size == Size::Large).then_some((shard, cx.mono_us())));
        self.lines[shard as usize].add_batch(cx, place, sort, entry);
    }

    pub fn close(&mut self, cx: &Context, shard: Shard) {
        self.lines.get_mut(shard as usize).into_iter().for_each(|line| line.close(cx));
    }

    pub fn oldest_write_us(&self, shard: Shard) -> Option<Micros> {
        self.lines.get(shard as usize)?.queue.oldest_write_us()
    }

    pub fn remove(
        &mut self,
        cx: &Context,
        ticket: u64,
        copies: Copies,
        answers: &[Answer],
    ) -> Option<(Shard, Pending)> {
        (0..).zip(&mut self.lines).zip(&mut self.valves).find_map(|((shard, line), valves)| {
            let pending = line.queue.remove(ticket, copies)?;
            // A batch that was packed for the last program is refused, and its writer has yet to get through.
            self.is_set_back &= matches!(answers.first(), Some(Answer::Refused(Refusal::Unavailable(_))));
            let valve = &mut valves[pending.lane];
            match answers.iter().any(|answer| matches!(answer, Answer::Refused(Refusal::Overloaded))) {
                _ if pending.since_us < cx.holds_until_us => {}
                true => valve.on_failed(cx, pending.load_bytes),
                false => valve.on_passed(cx, pending.load_bytes, cx.since(pending.since_us)),
            }
            Some((shard, pending))
        })
    }

    pub fn tick(&mut self, cx: &mut Context) -> Vec<Pending> {
        let mut late = vec![];
        for (line, valves) in self.lines.iter_mut().zip(&mut self.valves) {
            for pending in line.queue.tick(cx, next_hop(&line.queue)) {
                valves[pending.lane].on_failed(cx, pending.load_bytes);
                late.push(pending);
            }
        }
        late
    }

    pub fn flush(&mut self, cx: &mut Context, cluster: Option<(&ClusterState, &Roster)>) {
        if let Some(stamp) = cluster.map(|(cluster_state, roster)| cluster_state.stamp(roster))
            && self.stamp.replace(stamp) != Some(stamp)
        {
            self.lines.iter_mut().for_each(|line| line.close(cx));
            self.is_set_back = self.lines.iter().any(|line| line.queue.oldest_write_us().is_some());
        }
        for (shard, line) in (0..).zip(&mut self.lines) {
            line.close(cx);
            let Some((cluster_state, roster)) = cluster.filter(|_| !line.queue.is_empty()) else { continue };
            let Some(primary) = cluster_state.primary(shard) else { continue };
            // A relay saves large batches no packet.
            let is_bulky = self.large_us.get(&shard).is_some_and(|&at_us| cx.since(at_us) < MEMORY_US);
            let route = if is_bulky && cx.spares_live_path() { Route::Direct } else { Route::FanIn(shard as usize) };
            let stamp = cluster_state.stamp(roster);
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
    use crate::ingest::gateway::{Gateway, Owners};
    use crate::protocol::Reply;
    use crate::protocol::loans::Owner;

    /// What a client hears when its batch has gone to this many primaries in turn, and the last refuses it.
    fn refusal_after(primaries: u64, refusal: Refusal) -> Refusal {
        let cx = &mut Context::for_tests();
        let mut gateway = Gateway::default();
        gateway.shards.resize(cx, 1);
        gateway.owners = Owners::of_shards(1, true);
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

    fn lending_gateway(cx: &Context) -> Gateway {
        let mut gateway = Gateway { owners: Owners::of_shards(1, false), ..Gateway::default() };
        gateway.shards.resize(cx, 1);
        gateway
    }

    /// Gives the ticket of the last question.
    fn ask_leader(cx: &mut Context, gateway: &mut Gateway, leader: u32) -> u64 {
        let (term, mut last_ticket) = (crate::types::Term::default().next(leader), 0);
        gateway.flush(cx, None, None);
        gateway.leader.queue.flush(cx, (term, None), |_, ticket, _| last_ticket = ticket);
        last_ticket
    }

    /// Gives the ticket of the last question, and the length of each batch.
    fn ask_shard(cx: &mut Context, gateway: &mut Gateway) -> (u64, Vec<usize>) {
        let (stamp, mut asked) = (Stamp { roster: Default::default(), generation: 0 }, (0, vec![]));
        gateway.flush(cx, None, None);
        gateway.shards.lines[0].queue.flush(cx, (NodeId(0), stamp, None), |_, ticket, pending| {
            asked.0 = ticket;
            asked.1.extend(batch::entries(pending.question.entries()).map(|entry| entry.runs.len()));
        });
        asked
    }

    #[test]
    fn a_batch_that_may_be_saved_on_one_lane_is_not_told_by_the_other_that_it_saved_nothing() {
        for leaders in [1, 2] {
            let cx = &mut Context::for_tests();
            let mut gateway = lending_gateway(cx);
            gateway.write(cx, (7, None), 0, crate::ingest::entry_of(0));
            let ticket = (0..leaders).fold(0, |_, leader| ask_leader(cx, &mut gateway, leader));
            gateway.on_answers(cx, ticket, vec![Answer::Moved(Owner::Shard(0))]);
            let (ticket, _) = ask_shard(cx, &mut gateway);
            gateway.on_answers(cx, ticket, vec![Answer::Refused(Refusal::Overloaded)]);
            let Some(Output::Reply { id: 7, reply: Reply::Refused(refusal) }) = cx.outputs.pop() else {
                panic!("the client was not refused")
            };
            assert_eq!((refusal == Refusal::Overloaded, gateway.bytes), (leaders == 1, 0), "{refusal}");
        }
    }

    #[test]
    fn a_bulky_batch_and_those_behind_it_wait_for_the_leaders_word() {
        let cx = &mut Context::for_tests();
        be_one_of(cx, 32);
        let mut gateway = lending_gateway(cx);
        [(1, 40_000), (2, 10)]
            .into_iter()
            .for_each(|(id, len)| gateway.write(cx, (id, None), 0, crate::ingest::entry_of(len)));
        assert!(ask_shard(cx, &mut gateway).1.is_empty());
        let ticket = ask_leader(cx, &mut gateway, 0);
        assert_eq!(gateway.leader.queue.oldest_write_us(), None);
        gateway.on_answers(cx, ticket, vec![Answer::Moved(Owner::Shard(0))]);
        let (_, lengths) = ask_shard(cx, &mut gateway);
        assert!(lengths.len() == 2 && lengths[0] > lengths[1], "{lengths:?}");
    }

    fn be_one_of(cx: &mut Context, members: u64) {
        cx.bus.set_version(crate::types::Version::SEVEN);
        cx.bus.net.members = (0..members).map(NodeId).collect();
    }

    /// One of 32, which has been given so many batches of 1,000 bytes. With the ticket of its question for the owner.
    fn gateway_past_its_share(cx: &mut Context, batches: u64) -> (Gateway, u64) {
        be_one_of(cx, 32);
        let mut gateway = lending_gateway(cx);
        (0..batches).for_each(|id| gateway.write(cx, (id, None), 0, crate::ingest::entry_of(1000)));
        let ticket = ask_leader(cx, &mut gateway, 0);
        (gateway, ticket)
    }

    #[test]
    fn the_leader_gets_no_more_than_it_has_granted() {
        let cx = &mut Context::for_tests();
        let (mut gateway, ticket) = gateway_past_its_share(cx, 2000);
        let sent_kib = |gateway: &Gateway| gateway.leader.bytes_of(Lane::PROMPT).div_ceil(1 << 10);
        assert_eq!(sent_kib(&gateway), 4);
        gateway.on_answers(cx, ticket, vec![Answer::Moved(Owner::Leader), Answer::Share(100 << 10)]);
        ask_leader(cx, &mut gateway, 0);
        assert_eq!(sent_kib(&gateway), 100);
    }

    #[test]
    fn a_redirected_batch_waits_for_room_at_its_shard_and_is_refused_if_none_comes() {
        for has_room_later in [true, false] {
            let cx = &mut Context::for_tests();
            let mut gateway = lending_gateway(cx);
            // It is packed for another program, and so counts as reaching all regions.
            gateway.write(cx, (7, None), 1, crate::ingest::entry_of(40_000));
            let ticket = ask_leader(cx, &mut gateway, 0);
            let spec = serde_json::from_str(r#"{"sources": [{"name": "a"}]}"#).unwrap();
            let graph = wavefront_graph::Graph::new(&spec, &cx.kinds).unwrap();
            gateway.program = Some(crate::program::Genesis::new(graph, 1).unwrap().program);
            cx.tempo.full[Size::Large as usize] = crate::program::regions::Regions::ALL;
            gateway.on_answers(cx, ticket, vec![Answer::Moved(Owner::Shard(0))]);
            assert!(ask_shard(cx, &mut gateway).1.is_empty());
            if has_room_later {
                cx.tempo = Default::default();
            }
            cx.now.mono_us += 400_000;
            gateway.tick(cx);
            let sent = ask_shard(cx, &mut gateway).1.len();
            let is_refusal =
                |it: &&Output| matches!(it, Output::Reply { reply: Reply::Refused(Refusal::Overloaded), .. });
            assert_eq!(
                (sent, cx.outputs.iter().filter(is_refusal).count()),
                if has_room_later { (1, 0) } else { (0, 1) }
            );
        }
    }

    #[test]
    fn what_is_held_for_a_leader_that_never_answers_is_given_up() {
        let cx = &mut Context::for_tests();
        let (mut gateway, _) = gateway_past_its_share(cx, 100);
        cx.now.mono_us += crate::types::timeout::LASTING_US;
        gateway.tick(cx);
        gateway.flush(cx, None, None);
        let is_in_doubt =
            |it: &&Output| matches!(it, Output::Reply { reply: Reply::Refused(Refusal::Unavailable(_)), .. });
        assert_eq!((cx.outputs.iter().filter(is_in_doubt).count(), gateway.bytes), (100, 0));
    }

    #[test]
    fn a_writers_batches_keep_their_order_while_it_moves() {
        let cx = &mut Context::for_tests();
        let mut gateway = lending_gateway(cx);
        let [first, second] = [1, 2].map(|id| {
            gateway.write(cx, (id, None), 0, crate::ingest::entry_of(id as usize * 10));
            ask_leader(cx, &mut gateway, 0)
        });
        gateway.on_answers(cx, second, vec![Answer::Moved(Owner::Shard(0))]);
        gateway.write(cx, (3, None), 0, crate::ingest::entry_of(30));
        assert!(ask_shard(cx, &mut gateway).1.is_empty());
        gateway.on_answers(cx, first, vec![Answer::Moved(Owner::Shard(0))]);
        let (_, lengths) = ask_shard(cx, &mut gateway);
        assert!(lengths.len() == 3 && lengths.is_sorted(), "{lengths:?}");
    }
}
