use super::*;
use crate::access::{NODE_NAME, Tls};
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
    reconnected: Vec<NodeId>,
}

impl End {
    fn new() -> Self {
        Self::with(None)
    }

    fn with(tls: Option<LatestTls>) -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, reader) = (listener.local_addr().unwrap().to_string(), Reader::new());
        let peers = Peers::new(
            Identity::new(&address, &[]),
            listener,
            reader.poll.registry(),
            reader.mailbox.clone(),
            tls,
            None,
        )
        .unwrap();
        Self {
            address: address.into(),
            reader,
            peers,
            clock: Clock::start(),
            packets: vec![],
            lost: vec![],
            reconnected: vec![],
        }
    }

    fn id(&self) -> NodeId {
        NodeId::of(&self.address)
    }

    fn send(&mut self, address: &Arc<str>, packet: impl Into<Bytes>) {
        self.peers.queue(NodeId::of(address), address.clone(), Class::Live, vec![packet.into()]);
        self.peers.send(self.clock.mono_us());
    }

    fn on_messages(&mut self, messages: Vec<Message>, now: Micros) {
        for message in messages {
            match message {
                Message::Resolved { peer, addresses } => self.peers.on_resolved(peer, addresses, now),
                Message::Written(loan) => self.peers.on_written(*loan, now),
                _ => panic!("not the transport's"),
            }
        }
    }

    fn turn(&mut self) {
        let (mut events, mut inputs, mut messages) = (mio::Events::with_capacity(64), vec![], vec![]);
        self.reader.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        let now = self.clock.mono_us();
        events.iter().for_each(|event| self.peers.on_event(event, now));
        self.reader.mailbox.take(&mut messages);
        self.on_messages(messages, now);
        self.peers.receive(now, &mut inputs);
        self.peers.send(now);
        for input in inputs {
            match input {
                Input::Packet { from, bytes } => self.packets.push((from, bytes)),
                Input::PeerLost(peer) => self.lost.push(peer),
                Input::Reconnected(peer) => self.reconnected.push(peer),
                Input::OtherCluster(_) => {}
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
    exchange(End::new(), End::new());
}

#[test]
fn so_does_one_with_tls() {
    let (authority, identity) = self_signed(NODE_NAME);
    let (_sender, tls) = tokio::sync::watch::channel(Arc::new(Tls::new(&authority, &identity).unwrap()));
    exchange(End::with(Some(tls.clone())), End::with(Some(tls)));
}

#[test]
fn a_connection_that_is_lent_in_every_turn_is_still_read() {
    let (mut a, mut b, mut c) = (End::new(), End::new(), End::new());
    let addresses = [b.address.clone(), c.address.clone()];
    addresses.iter().for_each(|address| a.send(address, "first"));
    until([&mut a, &mut b, &mut c], |[_, others @ ..]| others.iter().all(|end| end.packets.len() == 1));
    b.send(&a.address, "answer");
    let (large, mut inputs) = (Bytes::from(vec![0; bulk::BYTES_MIN]), vec![]);
    // No event ever reaches `a`, as if each had come while the connection was away.
    until([&mut b, &mut c], |_| {
        let mut messages = vec![];
        a.reader.mailbox.take(&mut messages);
        a.on_messages(messages, 0);
        a.peers.receive(0, &mut inputs);
        addresses.iter().for_each(|to| a.peers.queue(NodeId::of(to), to.clone(), Class::Live, vec![large.clone()]));
        a.peers.send(0);
        !inputs.is_empty()
    });
    assert!(matches!(&inputs[0], Input::Packet { bytes, .. } if bytes == "answer"));
}

#[test]
fn large_queues_for_several_peers_arrive_in_order_though_one_peer_ends() {
    let (mut a, mut b, mut c, mut ending) = (End::new(), End::new(), End::new(), End::new());
    let addresses = [b.address.clone(), c.address.clone(), ending.address.clone()];
    addresses.iter().for_each(|address| a.send(address, "first"));
    until([&mut a, &mut b, &mut c, &mut ending], |[_, others @ ..]| others.iter().all(|end| end.packets.len() == 1));
    drop(ending);
    let packets: Vec<Bytes> = (0..40).map(|index| vec![index; 2 * bulk::BYTES_MIN].into()).collect();
    for address in &addresses {
        packets
            .iter()
            .for_each(|packet| a.peers.queue(NodeId::of(address), address.clone(), Class::Live, vec![packet.clone()]));
    }
    a.peers.send(a.clock.mono_us());
    until([&mut a, &mut b, &mut c], |[a, b, c]| b.packets.len() + c.packets.len() == 82 && !a.lost.is_empty());
    assert!([b, c].iter().all(|end| end.packets[1..].iter().map(|(_, packet)| packet).eq(&packets)));
    assert_eq!(a.lost[0], NodeId::of(&addresses[2]));
}

#[test]
fn a_trusted_certificate_of_another_name_makes_no_peer() {
    use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
    let ((authority, identity), (other, other_identity)) = (self_signed(NODE_NAME), self_signed("printer"));
    let tls = Tls::new(&[&authority[..], &other].concat(), &identity).unwrap();
    let (_sender, tls) = tokio::sync::watch::channel(Arc::new(tls));
    let mut node = End::with(Some(tls));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(&authority).unwrap()).unwrap();
    let chain = vec![CertificateDer::from_pem_slice(&other).unwrap()];
    let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let config = config.with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(&other_identity).unwrap());
    let session = rustls::ClientConnection::new(config.unwrap().into(), NODE_NAME.try_into().unwrap()).unwrap();
    let mut stream = rustls::StreamOwned::new(session, std::net::TcpStream::connect(&*node.address).unwrap());
    let hello = Identity::new("printer:1", &[]).hello(Some(node.id()));
    let visitor = std::thread::spawn(move || {
        stream.write_all(&[hello, wire::frame(b"a packet")].concat()).unwrap();
        io::Read::read(&mut stream, &mut [0]).unwrap_or(0)
    });
    until([&mut node], |_| visitor.is_finished());
    assert!(visitor.join().unwrap() == 0 && node.packets.is_empty());
}

/// The certificate, and the same with its key.
fn self_signed(name: &str) -> (Vec<u8>, Vec<u8>) {
    let (mut params, key) =
        (rcgen::CertificateParams::new([name.into()]).unwrap(), rcgen::KeyPair::generate().unwrap());
    params.distinguished_name.push(rcgen::DnType::CommonName, name);
    let certificate = params.self_signed(&key).unwrap().pem();
    (certificate.clone().into(), (certificate + &key.serialize_pem()).into())
}

fn exchange(mut a: End, mut b: End) {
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
    silent.write_all(&a.peers.identity.hello(Some(b.id()))).unwrap();
    until([&mut b], |[b]| !b.peers.peers.is_empty());
    a.send(&b.address, "back again");
    until([&mut a, &mut b], |[_, b]| !b.packets.is_empty());
    b.send(&a.address, "welcome");
    until([&mut a, &mut b], |[a, _]| !a.packets.is_empty());
    assert!(b.lost.is_empty());
}

#[test]
fn only_a_connection_on_which_tcp_backs_off_is_replaced_and_the_peer_is_not_lost() {
    let (mut a, mut b) = (End::new(), End::new());
    a.send(&b.address, "first");
    until([&mut a, &mut b], |[a, b]| b.packets.len() == 1 && a.peers.connections.values().all(|c| c.greeted.is_some()));
    a.peers.redial(b.id(), 0);
    assert_eq!(a.peers.connections.len(), 1);

    b.peers.connections.values().for_each(|it| drop_all_packets(&it.stream));
    // However slow this test is, the kernel must not end the connection first.
    a.peers.connections.values().for_each(|it| socket2::SockRef::from(&it.stream).set_tcp_user_timeout(None).unwrap());
    a.send(&b.address, "stuck");
    until([&mut a, &mut b], |[a, b]| {
        a.peers.redial(b.id(), a.clock.mono_us());
        a.reconnected == [b.id()]
    });
    a.send(&b.address, "second");
    until([&mut a, &mut b], |[_, b]| b.packets.len() == 2);
    assert!(b.packets[1].1 == "second" && a.lost.is_empty() && b.lost.is_empty());
    b.send(&a.address, "answer");
    until([&mut a, &mut b], |[a, _]| !a.packets.is_empty());
}

#[test]
fn a_dial_whose_other_end_vanishes_in_the_tls_handshake_is_given_up() {
    let (authority, identity) = self_signed(NODE_NAME);
    let (_sender, tls) = tokio::sync::watch::channel(Arc::new(Tls::new(&authority, &identity).unwrap()));
    let (mut a, listener) = (End::with(Some(tls)), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let address: Arc<str> = listener.local_addr().unwrap().to_string().into();
    a.send(&address, "anyone?");
    until([&mut a], |[a]| a.peers.connections.values().any(|it| it.is_open));
    let (other_end, _) = listener.accept().unwrap();
    other_end.peek(&mut [0]).unwrap();
    // The first flight is acknowledged by now, so TCP has nothing to send again.
    std::thread::sleep(Duration::from_millis(300));
    drop_all_packets(&other_end);
    until([&mut a], |[a]| a.lost == [NodeId::of(&address)]);
}

#[test]
fn only_so_many_silent_peers_are_dialled_again_at_once_and_the_others_follow() {
    let (mut a, mut ends) = (End::new(), Vec::from_iter((0..80).map(|_| End::new())));
    for end in &ends {
        drop_all_packets(&end.peers.listener);
        a.send(&end.address, "lost");
    }
    until([&mut a], |[a]| a.lost.len() == ends.len() && a.peers.peers.values().all(|peer| !peer.is_waiting));
    ends.iter().for_each(|end| a.send(&end.address, "again"));
    assert_eq!(a.peers.connections.len(), 32);

    ends.iter().for_each(|end| socket2::SockRef::from(&end.peers.listener).detach_filter().unwrap());
    until([&mut a], |[a]| {
        for end in ends.iter_mut().filter(|end| end.packets.is_empty()) {
            a.send(&end.address, "again");
            end.turn();
        }
        ends.iter().all(|end| !end.packets.is_empty())
    });
}

/// A socket filter that returns 0 does that.
fn drop_all_packets(socket: &impl std::os::fd::AsFd) {
    let filter = [socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)];
    socket2::SockRef::from(socket).attach_filter(&filter).unwrap();
}

#[test]
fn a_peer_dialled_by_an_alias_answers_under_its_own_address() {
    let (mut a, mut b) = (End::new(), End::new());
    let alias: Arc<str> = b.address.replace("127.0.0.1", "localhost").into();
    a.peers.identity = Identity::new(&a.address, &[alias.to_string()]);
    // The name may stand for an IPv6 address too, where nobody listens.
    until([&mut a, &mut b], |[a, b]| {
        a.send(&alias, "hello");
        !b.packets.is_empty()
    });
    b.send(&a.address, "answer");
    until([&mut a, &mut b], |[a, _]| !a.packets.is_empty());
    assert_eq!(a.packets[0].0, b.id());
    a.peers.follow_roster(None, |_| true, 0);
    until([&mut a], |[a]| a.lost.contains(&NodeId::of(&alias)));
}

#[test]
fn a_dial_that_reaches_another_node_delivers_nothing_and_leaves_that_nodes_connection_alone() {
    let (mut a, mut b, gone) = (End::new(), End::new(), NodeId::of("gone:1"));
    a.send(&b.address, "first");
    until([&mut a, &mut b], |[a, b]| b.packets.len() == 1 && a.peers.connections.values().all(|c| c.greeted.is_some()));
    a.peers.queue(gone, b.address.clone(), Class::Live, vec!["not for b".into()]);
    until([&mut a, &mut b], |[a, _]| !a.lost.is_empty());
    a.send(&b.address, "second");
    until([&mut a, &mut b], |[_, b]| b.packets.len() == 2);
    assert!(b.packets[1].1 == "second" && a.lost == [gone] && b.lost.is_empty());
}

#[test]
fn a_node_of_another_cluster_is_no_peer_even_at_the_right_address() {
    let (mut a, mut b) = (End::new(), End::new());
    b.peers.follow_roster(Some(ClusterId(2)), |_| true, 0);
    a.send(&b.address, "may I join?");
    until([&mut a, &mut b], |[a, b]| b.packets.len() == 1 && a.peers.connections.values().all(|c| c.greeted.is_some()));
    a.peers.follow_roster(Some(ClusterId(1)), |_| true, 0);
    until([&mut a, &mut b], |[a, _]| a.lost.len() == 1);
    a.send(&b.address, "not for b");
    until([&mut a, &mut b], |[a, _]| a.lost.len() == 2);
    assert_eq!(b.packets.len(), 1);
}
