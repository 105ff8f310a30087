//! The writer's and the sink's logic against a toy cluster, in simulated time.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use std::collections::BTreeMap;
use wavefront_client::logic::*;

const MS: Micros = 1000;

fn receipt(seq: u64) -> Receipt {
    Receipt { wave: seq, time_ms: 0, index: 0 }
}

fn sent(writer: &mut WriterLogic<u64>, now: Micros, routes: &mut Routes) -> Vec<Ticket> {
    std::iter::from_fn(|| writer.poll_send(now, routes).map(|attempt| attempt.ticket)).collect()
}

fn writer_with(batches: u64) -> WriterLogic<u64> {
    let mut writer = WriterLogic::new(0, 1, 1000);
    (1..=batches).for_each(|batch| assert_eq!(writer.push(batch), Ok(batch)));
    writer
}

enum Packet {
    Request(Ticket, u64),
    Response(Ticket, Answer),
}

/// Saves batches in order, keeps 64 receipts, and refuses at random.
fn serve(saved: &mut Vec<u64>, ticket: Ticket, batch: u64, random: &mut impl Rng) -> Answer {
    let expected = saved.len() as u64 + 1;
    match random.random_range(0..50) {
        0 => return Answer::Overloaded,
        1 => return Answer::Unavailable,
        _ if ticket.seq > expected => return Answer::SequenceGap { expected },
        _ if ticket.seq + 64 < expected => return Answer::AlreadySaved,
        _ if ticket.seq == expected => saved.push(batch),
        _ => assert_eq!(saved[ticket.seq as usize - 1], batch),
    }
    if random.random_bool(0.02) { Answer::Lost } else { Answer::Saved(receipt(ticket.seq)) }
}

#[test]
fn every_batch_is_saved_once_with_its_receipt_despite_loss_reordering_and_a_dead_node() {
    for seed in 0..200 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut writer, mut routes) = (writer_with(300), Routes::new(3, seed));
        let (mut now, mut saved, mut settled, mut packets, mut count) = (0, vec![], 0, BTreeMap::new(), 0);
        let mut post = |packets: &mut BTreeMap<_, _>, random: &mut Xoshiro256PlusPlus, now: Micros, packet| {
            let delay = if random.random_bool(0.03) { random.random_range(0..400 * MS) } else { 2 * MS };
            count += 1;
            packets.extend((!random.random_bool(0.01)).then_some(((now + delay, count), packet)));
        };
        loop {
            while let Some(Settled { seq, batch, outcome }) = writer.poll_settled() {
                settled += 1;
                assert_eq!((seq, batch, outcome), (settled, settled, Outcome::Saved(receipt(settled))), "seed {seed}");
            }
            if settled == 300 {
                break;
            }
            while let Some(Attempt { ticket, batch }) = writer.poll_send(now, &mut routes) {
                post(&mut packets, &mut random, now, Packet::Request(ticket, *batch));
            }
            let deadline = writer.deadline().expect("a writer with open batches has a deadline");
            assert!(now < deadline && deadline < 120_000 * MS, "seed {seed}");
            now = packets.first_key_value().map_or(deadline, |((at, _), _)| deadline.min(*at));
            match packets.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove()) {
                Some(Packet::Request(ticket, batch)) if ticket.node != 0 => {
                    let answer = serve(&mut saved, ticket, batch, &mut random);
                    post(&mut packets, &mut random, now, Packet::Response(ticket, answer));
                }
                Some(Packet::Response(ticket, answer)) => writer.handle_answer(now, &mut routes, ticket, answer),
                _ => {}
            }
        }
        assert_eq!(saved, (1..=300).collect::<Vec<_>>());
    }
}

#[test]
fn a_silent_leader_is_left_after_250_ms_and_not_tried_again_while_another_node_answers() {
    let (mut writer, mut routes) = (writer_with(100), Routes::new(3, 1));
    routes.set_leader(Some(2));
    let first = sent(&mut writer, 0, &mut routes);
    assert!(first.len() == 64 && first.iter().all(|ticket| ticket.node == 2));
    let mut now = writer.deadline().unwrap();
    assert_eq!(now, 250 * MS);
    while now < 600 * MS {
        let again = sent(&mut writer, now, &mut routes);
        assert!(again[0].seq == 1 && again[0].node != 2);
        writer.handle_answer(now, &mut routes, again[0], Answer::Unavailable);
        now = writer.deadline().unwrap();
    }
}

#[test]
fn a_writer_stays_for_as_long_as_its_node_says_that_it_holds() {
    let (mut writer, mut routes) = (writer_with(1), Routes::new(3, 1));
    let node = sent(&mut writer, 0, &mut routes)[0].node;
    for now in [200 * MS, 400 * MS, 600 * MS] {
        writer.handle_holding(now, node);
        assert!(sent(&mut writer, now + 249 * MS, &mut routes).is_empty());
    }
    writer.handle_holding(800 * MS, (node + 1) % 3);
    assert_ne!(sent(&mut writer, 850 * MS, &mut routes)[0].node, node);
}

#[test]
fn a_client_tries_one_neighbour_of_a_failed_node_and_then_another_zone() {
    for seed in 0..20 {
        let mut routes = Routes::new(15, seed);
        (0..15).for_each(|node| routes.set_zone(node, &(node % 5).to_string()));
        routes.set_leader(Some(0));
        let zones = [0, 1, 2].map(|now| {
            let node = sent(&mut writer_with(1), now, &mut routes)[0].node;
            routes.handle_lost(now, node);
            node % 5
        });
        assert!(zones[..2] == [0, 0] && zones[2] != 0, "{zones:?}");
    }
}

#[test]
fn patience_follows_slow_answers_and_comes_back() {
    let (mut writer, mut routes) = (writer_with(1), Routes::new(1, 1));
    let ticket = sent(&mut writer, 0, &mut routes)[0];
    writer.handle_answer(200 * MS, &mut routes, ticket, Answer::Saved(receipt(1)));
    assert_eq!((routes.patience_us(200 * MS), routes.patience_us(5000 * MS)), (400 * MS, 250 * MS));
}

#[test]
fn patience_does_not_fade_while_a_batch_waits() {
    let (mut writer, mut routes) = (writer_with(1), Routes::new(1, 1));
    let ticket = sent(&mut writer, 0, &mut routes)[0];
    let mut now = 240 * MS;
    writer.handle_answer(now, &mut routes, ticket, Answer::Saved(receipt(1)));
    assert!(writer.poll_settled().is_some() && writer.push(2).is_ok());
    for _ in 0..3 {
        assert_eq!(sent(&mut writer, now, &mut routes).len(), 1);
        now += 480 * MS;
        assert_eq!(writer.deadline(), Some(now));
    }
}

#[test]
fn overload_brings_a_pause_and_a_smaller_window() {
    let (mut writer, mut routes) = (writer_with(64), Routes::new(1, 1));
    for ticket in sent(&mut writer, 0, &mut routes) {
        writer.handle_answer(0, &mut routes, ticket, Answer::Overloaded);
    }
    assert!(sent(&mut writer, MS, &mut routes).is_empty());
    assert_eq!(sent(&mut writer, 5 * MS, &mut routes).len(), 32);
}

#[test]
fn a_large_batch_is_sent_again_less_often_in_an_overload() {
    let sendings = |batch_bytes| {
        let (mut writer, mut routes, mut count) = (writer_with(1), Routes::new(1, 1), 0);
        writer.set_batch_bytes(batch_bytes);
        for now in (0..3000).map(|ms| ms * MS) {
            for ticket in sent(&mut writer, now, &mut routes) {
                writer.handle_answer(now, &mut routes, ticket, Answer::Overloaded);
                count += 1;
            }
        }
        count
    };
    let [unknown, small, large, huge] = [0, 8_000, 135_000, 16_000_000].map(sendings);
    assert!(unknown == small && large < small / 2 && huge >= 3, "{small}, {large} and {huge}");
}

#[test]
fn a_forbidden_batch_is_called_unsaved_only_if_it_was_sent_once() {
    for (is_answer_lost, expected) in [(false, Outcome::Rejected("no".into())), (true, Outcome::Abandoned("no".into()))]
    {
        let (mut writer, mut routes) = (writer_with(1), Routes::new(2, 1));
        let mut ticket = sent(&mut writer, 0, &mut routes)[0];
        if is_answer_lost {
            ticket = sent(&mut writer, 1000 * MS, &mut routes)[0];
        }
        writer.handle_answer(1000 * MS, &mut routes, ticket, Answer::Forbidden("no".into()));
        assert_eq!(writer.poll_settled().unwrap().outcome, expected);
    }
}

#[test]
fn an_unfit_batch_is_called_unsaved_only_if_each_sending_was_turned_away() {
    let gap = Answer::SequenceGap { expected: 1 };
    for (earlier, expected) in [
        (vec![], Outcome::Rejected("no".into())),
        (vec![gap.clone(), Answer::Overloaded], Outcome::Rejected("no".into())),
        (vec![Answer::Unavailable], Outcome::Abandoned("no".into())),
        (vec![Answer::Lost, gap], Outcome::Abandoned("no".into())),
    ] {
        let (mut writer, mut routes) = (writer_with(1), Routes::new(2, 1));
        for (second, answer) in (0..).zip(earlier.into_iter().chain([Answer::Unfit("no".into())])) {
            let now = second * 1000 * MS;
            let ticket = sent(&mut writer, now, &mut routes)[0];
            for repeated in [answer.clone(), answer] {
                writer.handle_answer(now, &mut routes, ticket, repeated);
            }
        }
        assert_eq!(writer.poll_settled().unwrap().outcome, expected);
    }
}

#[test]
fn a_rejected_batch_stops_the_writer_but_not_the_batches_before_it() {
    let (mut writer, mut routes) = (writer_with(3), Routes::new(1, 1));
    let tickets = sent(&mut writer, 0, &mut routes);
    writer.handle_answer(0, &mut routes, tickets[1], Answer::Rejected("bad".into()));
    writer.handle_answer(0, &mut routes, tickets[0], Answer::Saved(receipt(1)));
    writer.push(4).unwrap();
    let outcomes: Vec<_> = std::iter::from_fn(|| writer.poll_settled()).map(|settled| settled.outcome).collect();
    let abandoned = Outcome::Abandoned("bad".into());
    assert_eq!(outcomes, [Outcome::Saved(receipt(1)), Outcome::Rejected("bad".into()), abandoned.clone(), abandoned]);
    assert!(sent(&mut writer, 1000 * MS, &mut routes).is_empty() && writer.deadline().is_none());
}

#[test]
fn a_writer_that_starts_past_its_next_seq_is_told_so() {
    let (mut writer, mut routes) = (WriterLogic::new(0, 9, 1), Routes::new(1, 1));
    writer.push(0).unwrap();
    let ticket = sent(&mut writer, 0, &mut routes)[0];
    writer.handle_answer(0, &mut routes, ticket, Answer::SequenceGap { expected: 4 });
    assert_eq!(writer.poll_settled().unwrap().outcome, Outcome::Rejected("this writer's next seq is 4, not 9".into()));
}

#[test]
fn one_slow_receipt_does_not_make_a_writer_wait_over_3_s_on_each_dead_node() {
    let (mut writer, mut routes, mut now) = (writer_with(2), Routes::new(9, 0), 2000 * MS);
    let first = sent(&mut writer, 0, &mut routes)[0];
    writer.handle_answer(now, &mut routes, first, Answer::Saved(receipt(1)));
    for _ in 0..8 {
        sent(&mut writer, now, &mut routes);
        let deadline = writer.deadline().unwrap();
        assert!(deadline <= now + 3000 * MS, "{} ms", (deadline - now) / MS);
        now = deadline;
    }
}

#[test]
fn a_sink_resumes_elsewhere_after_silence_and_never_goes_back() {
    let (mut sink, mut routes) = (SinkLogic::new(0, None), Routes::new(3, 1));
    let first = sink.poll_subscribe(0, &mut routes).unwrap();
    assert!(first.after.is_none() && sink.handle_frame(MS, &mut routes, first.round, 7));
    assert_eq!(sink.poll_subscribe(300 * MS, &mut routes), None);
    let second = sink.poll_subscribe(351 * MS, &mut routes).unwrap();
    assert!(second.node != first.node && second.after == Some(7));
    let mut accepts = |round, wave| sink.handle_frame(360 * MS, &mut routes, round, wave);
    assert!(!accepts(first.round, 9) && !accepts(second.round, 7) && accepts(second.round, 8));
}

#[test]
fn a_sink_leaves_a_second_mute_node_as_soon_as_another_is_found() {
    let (mut sink, mut routes) = (SinkLogic::new(0, Some(3)), Routes::new(3, 1));
    let first = sink.poll_subscribe(0, &mut routes).unwrap();
    assert!(!sink.has_met_silence());
    let second = sink.poll_subscribe(351 * MS, &mut routes).unwrap();
    assert!(sink.has_met_silence() && sink.handle_found(500 * MS, &routes, second.node).is_none());
    let ready = 3 - first.node - second.node;
    let third = sink.handle_found(500 * MS, &routes, ready).unwrap();
    assert_eq!((third.node, third.after), (ready, Some(3)));
    assert!(!sink.handle_frame(510 * MS, &mut routes, second.round, 4));
    assert!(sink.handle_frame(510 * MS, &mut routes, third.round, 4) && !sink.has_met_silence());
}

#[test]
fn a_sink_waits_for_a_node_that_is_working_on_old_history() {
    let (mut sink, mut routes) = (SinkLogic::new(0, Some(3)), Routes::new(3, 1));
    let round = sink.poll_subscribe(0, &mut routes).unwrap().round;
    for now in (1..200).map(|step| step * 100 * MS) {
        sink.handle_working(now, round);
        assert_eq!(sink.poll_subscribe(now, &mut routes), None);
    }
    assert!(sink.handle_frame(20_000 * MS, &mut routes, round, 4));
}

#[test]
fn a_refusal_that_a_later_one_overtook_is_not_waited_out() {
    let (mut writer, mut routes) = (writer_with(8), Routes::new(3, 0));
    let tickets = sent(&mut writer, 0, &mut routes);
    // A gateway refuses at once, and the leader only after a wave.
    writer.handle_answer(MS, &mut routes, tickets[6], Answer::Overloaded);
    writer.handle_answer(2 * MS, &mut routes, tickets[0], Answer::Overloaded);
    assert_eq!(sent(&mut writer, 20 * MS, &mut routes).first().map(|ticket| ticket.seq), Some(1));
}

#[test]
fn spread_writers_keep_to_many_given_nodes_and_otherwise_use_the_whole_list() {
    let homes = |given: usize, seed| {
        let mut routes = Routes::new(given, seed);
        (given..1000).for_each(|_| _ = routes.add_node());
        routes.set_spread(true);
        (0..100).map(|writer| routes.for_writer(writer)).collect::<std::collections::BTreeSet<_>>()
    };
    for seed in [0, 7, 999, u64::MAX] {
        let (near, far) = (homes(26, seed), Vec::from_iter(homes(3, seed)));
        assert!(near.len() == 8 && near.iter().all(|&node| node < 26));
        assert!(far.len() == 8 && far.windows(2).all(|pair| pair[1] - pair[0] == 125));
    }
}

#[test]
fn nodes_that_have_left_are_not_tried_until_they_are_listed_again() {
    let mut routes = Routes::new(1, 1);
    (1..30).for_each(|_| _ = routes.add_node());
    (0..27).for_each(|node| routes.handle_left(MS, node));
    let mut tried = std::collections::BTreeSet::new();
    for now in (1..100).map(|step| step * 2000 * MS) {
        let node = routes.for_writer(0);
        tried.insert(node);
        routes.handle_lost(now, node);
    }
    assert_eq!(Vec::from_iter(tried), [0, 27, 28, 29]);
    routes.handle_listed(5);
    assert_eq!(routes.for_writer(0), 5);
}

#[test]
fn nothing_is_sent_again_while_a_message_is_arriving() {
    let (mut writer, mut sink, mut routes) = (writer_with(1), SinkLogic::new(0, None), Routes::new(3, 1));
    let node = sent(&mut writer, 0, &mut routes)[0].node;
    sink.poll_subscribe(0, &mut routes).unwrap();
    for now in (1..=300).map(|step| step * 200 * MS) {
        writer.handle_arriving(now, &mut routes, node);
        sink.handle_arriving(now, &routes);
        assert_eq!((sent(&mut writer, now, &mut routes), sink.poll_subscribe(now, &mut routes)), (vec![], None));
    }
    assert_eq!(sent(&mut writer, 63_000 * MS, &mut routes).len(), 1);
    assert!(sink.poll_subscribe(63_000 * MS, &mut routes).is_some());
}
