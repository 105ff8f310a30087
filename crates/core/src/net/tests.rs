//! Transports on a small network with a virtual clock.

use super::{Haste, Packet, Transport};
use crate::types::{Class, Micros, NodeId};
use bytes::Bytes;
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

const STEP_US: Micros = 5_000;
const TICK_US: Micros = 50_000;

/// The delays after which a packet between two nodes arrives: none if it is lost, and two if it is repeated.
type Links = Box<dyn FnMut(usize, usize) -> Vec<Micros>>;

struct Network {
    nodes: Vec<Transport>,
    links: Links,
    now_us: Micros,
    under_way: Vec<(Micros, usize, Bytes)>,
    bytes_sent: usize,
    packets: usize,
    packets_to_last: usize,
    /// By the last node.
    received: Vec<(Class, Bytes)>,
    random: Random,
    /// What each byte of the first node takes, and until when its link is busy.
    uplink: (Micros, Micros),
}

fn id(node: usize) -> NodeId {
    NodeId::of(&format!("n{node}"))
}

fn broken_between(is_broken: impl Fn(usize, usize) -> bool + 'static) -> Links {
    Box::new(move |from, to| if is_broken(from, to) { vec![] } else { vec![STEP_US] })
}

impl Network {
    fn new(count: usize, links: Links) -> Self {
        let node = |own| {
            let mut transport = Transport::new(format!("n{own}").into(), 1);
            transport.members = (0..count).map(|node| transport.learn(&format!("n{node}"))).collect();
            transport
        };
        let (nodes, random) = ((0..count).map(node).collect(), Random::seed_from_u64(1));
        let (under_way, received, uplink) = Default::default();
        Self {
            nodes,
            links,
            now_us: 0,
            under_way,
            bytes_sent: 0,
            packets: 0,
            packets_to_last: 0,
            received,
            random,
            uplink,
        }
    }

    /// From the first node to the last.
    fn send(&mut self, class: Class, message: impl Into<Bytes>, key: Option<u64>) {
        let last = id(self.nodes.len() - 1);
        self.nodes[0].send(last, (class, Haste::Prompt), vec![message.into()], key, self.now_us);
    }

    fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms * 1000 / STEP_US {
            self.now_us += STEP_US;
            let (now_us, count) = (self.now_us, self.nodes.len());
            for (_, to, packet) in self.under_way.extract_if(.., |(at_us, ..)| *at_us <= now_us) {
                let message = self.nodes[to].receive(packet, now_us).ok().unwrap().filter(|_| to == count - 1);
                self.received.extend(message.map(|it| (it.class, it.bytes)));
            }
            for (from, node) in self.nodes.iter_mut().enumerate() {
                if now_us.is_multiple_of(TICK_US) {
                    node.tick(now_us, 0, &mut self.random);
                }
                let mut packets = vec![];
                node.flush(now_us, |packet| packets.push(packet));
                for Packet { to, parts, .. } in packets {
                    let (to, packet) = ((0..count).find(|&node| id(node) == to).unwrap(), Bytes::from(parts.concat()));
                    self.bytes_sent += packet.len();
                    self.packets += 1;
                    self.packets_to_last += usize::from(to == count - 1);
                    if from == 0 {
                        self.uplink.1 = self.uplink.1.max(now_us) + self.uplink.0 * packet.len() as Micros;
                    }
                    let left_us = if from == 0 { self.uplink.1 } else { now_us };
                    self.under_way
                        .extend((self.links)(from, to).into_iter().map(|us| (left_us + us, to, packet.clone())));
                }
            }
        }
    }

    fn texts(&self) -> Vec<&[u8]> {
        self.received.iter().map(|(_, bytes)| &bytes[..]).collect()
    }
}

proptest! {
    #![proptest_config(crate::types::seeded_cases())]

    #[test]
    fn each_class_arrives_whole_once_and_in_order(
        seed: u64,
        sizes in prop::collection::vec((0..Class::COUNT, prop_oneof![9 => 1..50usize, 1 => 60_000..300_000usize]), 1..20),
    ) {
        let mut random = Random::seed_from_u64(seed);
        let links = move |_, _| match random.random_range(0..20) {
            0 | 1 => vec![],
            2 => vec![STEP_US, random.random_range(0..300_000)],
            3 => vec![random.random_range(0..300_000)],
            _ => vec![STEP_US],
        };
        let mut network = Network::new(3, Box::new(links));
        let mut sent: Vec<_> = (0..).zip(sizes).map(|(fill, (class, len))| (Class::ALL[class], Bytes::from(vec![fill; len]))).collect();
        for (class, message) in &sent {
            network.send(*class, message.clone(), None);
            network.run_ms(10);
        }
        network.run_ms(8_000);
        [&mut sent, &mut network.received].into_iter().for_each(|all| all.sort_by_key(|&(class, _)| class));
        prop_assert!(network.received == sent);
        prop_assert_eq!(network.nodes.iter().map(Transport::bytes).sum::<usize>(), 0);
    }
}

#[test]
fn a_link_that_is_broken_either_way_is_gone_around_until_it_works_again() {
    for broken in [(0, 2), (2, 0)] {
        let mut network = Network::new(3, broken_between(move |from, to| (from, to) == broken));
        network.send(Class::Live, "first", None);
        network.run_ms(600);
        assert_eq!((network.texts(), network.nodes[0].bytes()), (vec![&b"first"[..]], 0));
        assert!(!network.nodes[0].on_disconnected(id(2)), "the peer is not lost with its link");
        network.links = broken_between(|_, _| false);
        network.run_ms(6_000);
        assert!(network.nodes[0].on_disconnected(id(2)));
    }
}

#[test]
fn a_round_trip_that_was_held_up_does_not_put_off_a_detour() {
    let links = |from, to| match (from, to) {
        (0, 2) => vec![4_000_000],
        (2, 0) => vec![STEP_US],
        _ => vec![],
    };
    let mut network = Network::new(3, Box::new(links));
    network.send(Class::Live, "held up", None);
    network.nodes[0].ping(id(2), 0);
    network.run_ms(9_000);
    assert!(network.nodes[0].round_trip_us(id(2)) > Some(4_000_000));
    network.links = broken_between(|from, to| (from, to) == (0, 2));
    network.send(Class::Live, "prompt", None);
    network.run_ms(1_000);
    assert_eq!(network.texts(), [&b"held up"[..], b"prompt"]);
}

#[test]
fn two_nodes_that_each_reach_the_leader_by_a_detour_reach_each_other() {
    let mut network = Network::new(5, broken_between(|from, to| from.abs_diff(to) > 1));
    for end in [0, 4] {
        network.nodes[end].leader = Some(id(2));
        network.nodes[end].send(id(2), (Class::Control, Haste::Prompt), vec!["report".into()], None, 0);
        network.nodes[2].send(id(end), (Class::Control, Haste::Prompt), vec!["beat".into()], None, 0);
    }
    network.run_ms(600);
    network.send(Class::Live, "frame", None);
    network.run_ms(1_000);
    assert_eq!(network.texts(), [&b"beat"[..], b"frame"]);
}

#[test]
fn the_one_node_that_reaches_both_sides_is_found_at_the_first_try() {
    for bridge in 1..29 {
        let is_broken = move |from, to| from != bridge && to != bridge && (from < 15) != (to < 15);
        let mut network = Network::new(30, broken_between(is_broken));
        network.send(Class::Live, "frame", None);
        network.run_ms(550);
        assert_eq!(network.texts(), [b"frame"], "through n{bridge}");
    }
}

#[test]
fn nodes_far_from_the_one_link_between_two_sides_reach_each_other() {
    let (leader, link) = (8, (4, 5));
    let is_broken = move |from: usize, to: usize| (from < 5) != (to < 5) && (from.min(to), from.max(to)) != link;
    let mut network = Network::new(10, broken_between(is_broken));
    for node in (0..10).filter(|&node| node != leader) {
        network.nodes[node].send(id(leader), (Class::Control, Haste::Prompt), vec!["report".into()], None, 0);
    }
    network.run_ms(1_000);
    network.send(Class::Live, "frame", None);
    network.run_ms(600);
    assert_eq!(network.texts(), [b"frame"]);
}

#[test]
fn a_slow_peer_that_all_seek_gets_one_probe_from_each() {
    let mut network = Network::new(20, Box::new(|from, _| vec![if from == 19 { 5_000_000 } else { STEP_US }]));
    network.nodes[..19]
        .iter_mut()
        .for_each(|node| node.send(id(19), (Class::Control, Haste::Prompt), vec!["report".into()], None, 0));
    network.run_ms(1_500);
    assert_eq!(network.packets_to_last, 19 * 5, "a report and four probes");
}

#[test]
fn only_members_and_peers_in_use_stay_in_the_directory() {
    let mut network = Network::new(2, broken_between(|_, _| false));
    let own = &mut network.nodes[0];
    let others = [own.learn("visitor"), own.learn_for_good("seed"), id(1)];
    network.run_ms(11_000);
    let (own, mut dialled) = (&mut network.nodes[0], vec![]);
    others.iter().for_each(|&other| own.ping(other, network.now_us));
    own.flush(network.now_us, |packet| dialled.push(packet.address.to_string()));
    dialled.sort();
    assert_eq!(dialled, ["n1", "seed"]);
}

#[test]
fn a_pause_before_a_message_was_sent_does_not_put_off_its_stall() {
    let mut network = Network::new(2, broken_between(|_, _| true));
    network.send(Class::Live, "first", None);
    network.run_ms(5);
    network.nodes[0].tick(network.now_us, 10_000_000, &mut network.random);
    network.run_ms(400);
    assert!(network.nodes[0].is_stalled(id(1)));
}

#[test]
fn a_steady_series_is_acknowledged_seldom_and_still_finds_its_way_round_a_broken_link() {
    let mut network = Network::new(3, broken_between(|_, _| false));
    let series = |network: &mut Network, haste| {
        let before = network.packets - network.packets_to_last;
        for _ in 0..20 {
            network.nodes[0].send(id(2), (Class::Live, haste), vec!["frame".into()], None, network.now_us);
            network.run_ms(100);
        }
        network.packets - network.packets_to_last - before
    };
    assert_eq!([Haste::Prompt, Haste::Steady].map(|haste| series(&mut network, haste)), [20, 4]);
    let (own, now_us) = (&network.nodes[0], network.now_us);
    assert!(
        !own.is_flaky(id(2), now_us) && !own.is_poor(id(2), now_us) && own.round_trip_us(id(2)) == Some(STEP_US * 2)
    );
    network.links = broken_between(|from, to| (from, to) == (0, 2));
    series(&mut network, Haste::Steady);
    assert_eq!(network.received.len(), 60);
}

#[test]
fn a_prompt_message_behind_an_unhurried_one_shows_a_stall_as_soon_as_ever() {
    let mut network = Network::new(2, broken_between(|_, _| true));
    network.nodes[0].send(id(1), (Class::Live, Haste::Lingering), vec!["frame".into()], None, 0);
    network.run_ms(400);
    assert!(!network.nodes[0].is_stalled(id(1)));
    let mut network = Network::new(2, broken_between(|_, _| true));
    network.nodes[0].send(id(1), (Class::Live, Haste::Lingering), vec!["frame".into()], None, 0);
    network.send(Class::Live, "wave", None);
    network.run_ms(400);
    assert!(network.nodes[0].is_stalled(id(1)));
}

#[test]
fn a_slow_peer_gets_no_second_copy() {
    let mut network = Network::new(3, Box::new(|_, to| vec![if to == 2 { 1_500_000 } else { STEP_US }]));
    network.send(Class::Live, vec![0; 1 << 20], None);
    network.run_ms(5_000);
    assert_eq!(network.received.len(), 1);
    assert!(network.bytes_sent < (1 << 20) + 4096, "{}", network.bytes_sent);
}

#[test]
fn bulk_waits_for_credit_is_passed_by_the_rest_and_is_not_queued_twice() {
    let mut network = Network::new(2, broken_between(|_, _| false));
    (0..2).for_each(|_| network.send(Class::Bulk, vec![0; 8 << 20], Some(7)));
    network.run_ms(5);
    assert!(network.bytes_sent < 1 << 20 && network.nodes[0].is_bulk_queued());
    network.send(Class::Control, "beat", None);
    network.run_ms(1_000);
    assert_eq!(network.received.iter().map(|(_, bytes)| bytes.len()).collect::<Vec<_>>(), [4, 8 << 20]);
}

#[test]
fn bulk_fills_a_slow_link_but_no_queue_and_is_known_to_be_coming() {
    let mut network = Network::new(2, broken_between(|_, _| false));
    network.uplink.0 = 1;
    network.send(Class::Control, "beat", None);
    network.run_ms(200);
    network.send(Class::Bulk, vec![0; 9_000_000], None);
    for beats in 2..6 {
        network.run_ms(2_000);
        network.send(Class::Control, "beat", None);
        network.run_ms(200);
        assert_eq!(network.received.len(), beats);
        assert!(network.nodes[1].awaited_since(id(0), 0) + TICK_US > network.now_us);
    }
    network.run_ms(700);
    assert_eq!(network.received.len(), 6);
}

#[test]
fn the_first_large_bulk_on_a_slow_link_holds_up_no_heartbeat() {
    let mut network = Network::new(2, broken_between(|_, _| false));
    network.uplink.0 = 4;
    // These come to more than the usual window, and show nothing of the link.
    for _ in 0..100 {
        network.send(Class::Bulk, vec![0; 8_000], None);
        network.run_ms(100);
    }
    network.send(Class::Bulk, vec![0; 1_000_000], None);
    for beats in 1..10 {
        network.run_ms(5);
        network.send(Class::Control, "beat", None);
        network.run_ms(300);
        assert_eq!(network.received.len(), 100 + beats);
    }
}

#[test]
fn a_session_gives_up_on_a_silent_peer_and_goes_on_once_it_is_back() {
    let mut network = Network::new(2, broken_between(|_, _| true));
    network.send(Class::Live, "stale", None);
    network.run_ms(2_500);
    assert_eq!(network.nodes[0].bytes(), 0);
    network.links = broken_between(|_, _| false);
    network.send(Class::Live, "fresh", None);
    network.run_ms(100);
    assert_eq!((network.texts(), network.nodes[0].is_stalled(id(1))), (vec![&b"fresh"[..]], false));
}

#[test]
fn a_message_to_another_name_of_a_peer_leaves_their_session_alone() {
    let mut network = Network::new(2, broken_between(|_, _| false));
    network.send(Class::Control, "first", None);
    // A session that began now would number its segments far above those of the control class.
    (0..10).for_each(|_| network.send(Class::Live, "other", None));
    network.run_ms(20);
    let alias = network.nodes[0].learn("another name");
    network.nodes[0].send_lone(alias, vec!["hello".into()]);
    let Network { nodes, under_way, now_us, .. } = &mut network;
    nodes[0].flush(*now_us, |packet| under_way.push((*now_us, 1, packet.parts.concat().into())));
    network.send(Class::Control, "second", None);
    network.run_ms(20);
    let control = network.received.iter().filter(|(class, _)| *class == Class::Control);
    assert_eq!(Vec::from_iter(control.map(|(_, bytes)| bytes)), ["first", "hello", "second"]);
}

#[test]
fn segments_are_small_until_the_path_has_carried_much() {
    let mut network = Network::new(2, broken_between(|_, _| false));
    let mut packets_for_a_message = || {
        let before = network.packets_to_last;
        network.send(Class::Live, vec![0; 1 << 20], None);
        network.run_ms(20);
        network.packets_to_last - before
    };
    let counts = [(); 10].map(|()| packets_for_a_message());
    assert_eq!((counts[0], counts[9]), (64, 4));
}
