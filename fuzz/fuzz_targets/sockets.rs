//! What a node takes from a socket before the core sees it: peers' framing, and gRPC's columns of updates.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/node/src/peers/handshake.rs"]
mod handshake;
#[allow(dead_code)]
#[path = "../../crates/node/src/peers/wire.rs"]
mod wire;

use prost::Message;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&chunk, bytes)) = input.split_first() else { return };
    let packets = |chunk: usize| {
        let (mut inbox, mut packets) = (wire::Inbox::default(), Vec::new());
        let _ = bytes.chunks(chunk).try_for_each(|part| inbox.feed(part, &mut packets));
        packets
    };
    let whole = packets(usize::MAX);
    assert_eq!(packets(usize::from(chunk) + 1), whole);
    let _ = whole.first().map(|hello| handshake::Hello::parse(hello));

    let mut quickly = wavefront_proto::Updates::default();
    assert_eq!(quickly.decode_quickly(bytes).err(), wavefront_proto::Updates::decode(bytes).err());
    if let Ok(updates) = wavefront_proto::Updates::decode(bytes) {
        assert_eq!(quickly.further_ints, updates.further_ints);
        assert!(updates.unpack().map_or(true, |unpacked| unpacked.count() == updates.sources.len()));
    }
});
