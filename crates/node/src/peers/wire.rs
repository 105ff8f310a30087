//! The bytes of a peer connection: packets that each follow their length, the first of which is a hello.

use bytes::Bytes;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::iter::once;
use wavefront_core::Class;

const HELLO_BYTES_MAX: usize = 1024;
/// What may wait for one peer.
const QUEUED_BYTES_MAX: usize = 64 << 20;
const PARTS_PER_WRITE_MAX: usize = 256;
const HEADER_BYTES: usize = 4;

/// A packet with its length in front.
pub fn frame(packet: &[u8]) -> Vec<u8> {
    [&(packet.len() as u32).to_le_bytes()[..], packet].concat()
}

pub fn not_a_peer() -> io::Error {
    invalid(
        "it is not a Wavefront peer: is a client port mixed up with a peer port, or has only one side --tls?".into(),
    )
}

pub fn invalid(cause: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}

/// Packets on their way to one peer, in order of class.
#[derive(Default)]
pub struct Outbox {
    packets: VecDeque<Queued>,
    /// How much of the first packet, header included, is written.
    written: usize,
    queued_bytes: usize,
}

struct Queued {
    header: [u8; HEADER_BYTES],
    body: Vec<Bytes>,
    len: usize,
    class: Class,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns false if the packet was dropped.
    pub fn push(&mut self, class: Class, body: Vec<Bytes>) -> bool {
        let len: usize = body.iter().map(Bytes::len).sum();
        if self.queued_bytes + len > QUEUED_BYTES_MAX {
            return false;
        }
        self.queued_bytes += len;
        let begun = usize::from(self.written > 0);
        let place = self.packets.iter().rposition(|packet| packet.class <= class).map_or(begun, |last| last + 1);
        self.packets.insert(place, Queued { header: (len as u32).to_le_bytes(), body, len, class });
        true
    }

    /// Takes over packets of which nothing is written, as far as there is room.
    pub fn append(&mut self, later: Self) {
        later.packets.into_iter().for_each(|packet| _ = self.push(packet.class, packet.body));
    }

    /// Starts the first packet again, for another connection.
    pub fn rewind(&mut self) {
        self.written = 0;
    }

    /// Writes until the outbox is empty or the stream is full.
    pub fn write_to(&mut self, stream: &mut impl Write) -> io::Result<()> {
        while !self.is_empty() {
            let parts = self
                .packets
                .iter()
                .flat_map(|packet| once(&packet.header[..]).chain(packet.body.iter().map(|part| &part[..])));
            let mut skipped = self.written;
            let unwritten = parts.filter_map(|part| {
                let rest = part.get(skipped..).filter(|rest| !rest.is_empty());
                skipped = skipped.saturating_sub(part.len());
                rest
            });
            let slices: Vec<IoSlice> = unwritten.map(IoSlice::new).take(PARTS_PER_WRITE_MAX).collect();
            match stream.write_vectored(&slices) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(written) => self.advance(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn advance(&mut self, bytes: usize) {
        self.written += bytes;
        while let Some(sent) = self.packets.pop_front_if(|first| HEADER_BYTES + first.len <= self.written) {
            self.written -= HEADER_BYTES + sent.len;
            self.queued_bytes -= sent.len;
        }
    }
}

/// Cuts a stream into packets. Each gets an allocation of its own, so that keeping one keeps no buffer alive.
#[derive(Default)]
pub struct Inbox {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    body: Vec<u8>,
    has_first_packet: bool,
}

pub enum Reading {
    /// The stream had fewer bytes than were asked for.
    Drained,
    More,
}

pub fn read_some<'a>(stream: &mut impl Read, scratch: &'a mut [u8]) -> io::Result<(&'a [u8], Reading)> {
    let len = match stream.read(scratch) {
        Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
        Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
        outcome => outcome?,
    };
    Ok((&scratch[..len], if len < scratch.len() { Reading::Drained } else { Reading::More }))
}

impl Inbox {
    /// Reads once, through a `scratch` buffer that all connections share.
    pub fn read_from(
        &mut self,
        stream: &mut impl Read,
        scratch: &mut [u8],
        packets: &mut Vec<Bytes>,
    ) -> io::Result<Reading> {
        let (bytes, reading) = read_some(stream, scratch)?;
        self.feed(bytes, packets)?;
        Ok(reading)
    }

    pub fn feed(&mut self, mut bytes: &[u8], packets: &mut Vec<Bytes>) -> io::Result<()> {
        loop {
            self.header_filled += bytes.read(&mut self.header[self.header_filled..])?;
            if self.header_filled < HEADER_BYTES {
                return Ok(());
            }
            let len = u32::from_le_bytes(self.header) as usize;
            if len > if self.has_first_packet { QUEUED_BYTES_MAX } else { HELLO_BYTES_MAX } {
                return Err(not_a_peer());
            }
            let missing = len - self.body.len();
            self.body.try_reserve_exact(missing).map_err(io::Error::other)?;
            let (part, rest) = bytes.split_at(missing.min(bytes.len()));
            self.body.extend_from_slice(part);
            if self.body.len() < len {
                return Ok(());
            }
            packets.push(std::mem::take(&mut self.body).into());
            (self.header_filled, self.has_first_packet, bytes) = (0, true, rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    /// Takes `room` bytes and is then full.
    struct Socket {
        bytes: Vec<u8>,
        room: usize,
    }

    impl Write for Socket {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.write_vectored(&[IoSlice::new(bytes)])
        }

        fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
            let before = self.bytes.len();
            self.bytes.extend(slices.iter().flat_map(|slice| slice.iter()).take(self.room));
            let taken = self.bytes.len() - before;
            self.room -= taken;
            if taken == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(taken) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn packets_survive_any_cutting(
            sent in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..40), 0..80),
            room in 1..3000usize,
            read_len in 1..100usize,
        ) {
            let (mut outbox, mut socket) = (Outbox::default(), Socket { bytes: vec![], room });
            for packet in &sent {
                prop_assert!(outbox.push(Class::Live, packet.chunks(7).map(Bytes::copy_from_slice).collect()));
            }
            while !outbox.is_empty() {
                socket.room = room;
                outbox.write_to(&mut socket).unwrap();
            }
            let (mut inbox, mut stream, mut received) = (Inbox::default(), &socket.bytes[..], vec![]);
            while inbox.read_from(&mut stream, &mut vec![0; read_len], &mut received).is_ok() {}
            prop_assert_eq!(received, sent);
            prop_assert_eq!(outbox.queued_bytes, 0);
        }
    }

    #[test]
    fn a_packet_passes_those_of_later_classes_unless_they_are_begun() {
        let (mut outbox, mut socket) = (Outbox::default(), Socket { bytes: vec![], room: HEADER_BYTES + 1 });
        outbox.push(Class::Bulk, vec!["begun".into()]);
        outbox.write_to(&mut socket).unwrap();
        let later = [(Class::Bulk, "state"), (Class::Live, "wave"), (Class::Control, "beat"), (Class::Control, "vote")];
        later.into_iter().for_each(|(class, text)| assert!(outbox.push(class, vec![text.into()])));
        socket.room = usize::MAX;
        outbox.write_to(&mut socket).unwrap();
        let mut received = vec![];
        Inbox::default().feed(&socket.bytes, &mut received).unwrap();
        assert_eq!(received, ["begun", "beat", "vote", "wave", "state"]);
    }

    #[test]
    fn a_full_outbox_drops_packets_until_it_is_written() {
        let (mut outbox, large) = (Outbox::default(), vec![Bytes::from(vec![0; QUEUED_BYTES_MAX])]);
        assert!(outbox.push(Class::Live, large.clone()));
        assert!(!outbox.push(Class::Live, large.clone()));
        outbox.write_to(&mut io::sink()).unwrap();
        assert!(outbox.push(Class::Live, large));
    }

    #[test]
    fn strangers_are_named() {
        let error = Inbox::default().feed(b"GET / HTTP/1.1\r\n", &mut vec![]).unwrap_err();
        assert!(error.to_string().contains("not a Wavefront peer"));
    }
}
