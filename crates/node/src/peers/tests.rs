use super::*;
use crate::clock::Clock;
use crate::mailbox::testing::Reader;
use std::io::Write;
use std::time::Duration;

/// One end of the transport, without a node.
struct End {
    address: Arc<str>,
    reader: Reader,
    peers: Peers,
    clock: Clock,
    packets: Vec<(NodeId, Bytes)>,
    lost: Vec<NodeId>,
}

impl End {
    fn new() -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, reader) = (listener.local_addr().unwrap().to_string(), Reader::new());
        let peers = Peers::new(&address, listener, reader.poll.registry(), reader.mailbox.clone(), None).unwrap();
        Self { address: address.into(), reader, peers, clock: Clock::start(), packets: vec![], lost: vec![] }
    }

    fn id(&self) -> NodeId {
        NodeId::of(&self.address)
    }

    fn send(&mut self, address: &Arc<str>, packet: impl Into<Bytes>) {
        self.peers.queue(NodeId::of(address), address.clone(), vec![packet.into()]);
        self.peers.send(self.clock.mono_us());
    }

    fn turn(&mut self) {
        let (mut events, mut inputs, mut messages) = (mio::Events::with_capacity(64), vec![], vec![]);
        self.reader.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        let now = self.clock.mono_us();
        events.iter().for_each(|event| self.peers.on_event(event, now));
        self.reader.mailbox.take(&mut messages);
        for message in messages {
            let Message::Resolved { peer, addresses } = message else { panic!("not a look-up") };
            self.peers.on_resolved(peer, addresses, now);
        }
        self.peers.receive(now, &mut inputs);
        self.peers.send(now);
        for input in inputs {
            match input {
                Input::Packet { from, bytes } => self.packets.push((from, bytes)),
                Input::PeerLost(peer) => self.lost.push(peer),
                _ => panic!("not a peer's input"),
            }
        }
    }
}

fn until<const N: usize>(mut ends: [&mut End; N], mut is_done: impl FnMut(&mut [&mut End; N]) -> bool) {
    let clock = Clock::start();
    while !is_done(&mut ends) {
        assert!(clock.mono_us() < 60_000_000, "it never happened");
        ends.iter_mut().for_each(|end| end.turn());
    }
}

#[test]
fn one_connection_carries_large_and_small_packets_both_ways() {
    let (mut a, mut b) = (End::new(), End::new());
    let large: Bytes = (0..20_000_000u32).map(|index| (index % 251) as u8).collect();
    a.send(&b.address, large.clone());
    a.send(&b.address, "small");
    until([&mut a, &mut b], |[_, b]| b.packets.len() == 2);
    assert!(b.packets == [(a.id(), large), (a.id(), "small".into())]);
    b.send(&a.address, "answer");
    until([&mut a, &mut b], |[a, _]| !a.packets.is_empty());
    assert_eq!(a.packets, [(b.id(), "answer".into())]);
    assert_eq!((a.peers.connections.len(), b.peers.connections.len()), (1, 1));
}

#[test]
fn crossed_dials_lose_nothing() {
    let (mut a, mut b) = (End::new(), End::new());
    a.send(&b.address, "from a");
    b.send(&a.address, "from b");
    until([&mut a, &mut b], |[a, b]| a.packets.len() == 1 && b.packets.len() == 1);
    assert!(a.lost.is_empty() && b.lost.is_empty());
}

#[test]
fn a_peer_that_dies_is_lost_after_its_last_packet_and_on_each_refusal() {
    let (mut a, mut b) = (End::new(), End::new());
    a.send(&b.address, "first");
    until([&mut a, &mut b], |[a, b]| b.packets.len() == 1 && a.peers.connections.values().all(|c| c.greeted.is_some()));
    a.send(&b.address, "last");
    let (id, address) = (a.id(), a.address.clone());
    drop(a);
    until([&mut b], |[b]| b.lost == [id]);
    assert_eq!(b.packets[1], (id, "last".into()));
    b.send(&address, "anyone?");
    until([&mut b], |[b]| b.lost == [id, id]);
}

#[test]
fn a_new_connection_replaces_one_that_died_in_silence() {
    let (mut a, mut b) = (End::new(), End::new());
    let mut silent = std::net::TcpStream::connect(&*b.address).unwrap();
    silent.write_all(&wire::hello(&a.address)).unwrap();
    until([&mut b], |[b]| !b.peers.peers.is_empty());
    a.send(&b.address, "back again");
    until([&mut a, &mut b], |[_, b]| !b.packets.is_empty());
    b.send(&a.address, "welcome");
    until([&mut a, &mut b], |[a, _]| !a.packets.is_empty());
    assert!(b.lost.is_empty());
}

#[test]
fn a_peer_dialled_by_an_alias_answers_under_its_own_address() {
    let (mut a, mut b) = (End::new(), End::new());
    let alias = b.address.replace("127.0.0.1", "localhost").into();
    // The name may stand for an IPv6 address too, where nobody listens.
    until([&mut a, &mut b], |[a, b]| {
        a.send(&alias, "hello");
        !b.packets.is_empty()
    });
    b.send(&a.address, "answer");
    until([&mut a, &mut b], |[a, _]| !a.packets.is_empty());
    assert_eq!(a.packets[0].0, b.id());
}
