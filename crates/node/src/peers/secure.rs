//! Mutual TLS over a socket that never blocks.

use super::wire::{Inbox, Reading, read_some};
use crate::access::Tls;
use bytes::Bytes;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::sync::Arc;

/// What is sealed at a time. More would only wait here instead of in the outbox.
const SEALED_BYTES_MAX: usize = 256 << 10;

pub struct Session {
    connection: rustls::Connection,
    /// Until the other side has proved to be a node.
    unchecked: Option<Arc<Tls>>,
}

impl Session {
    pub fn new(tls: Arc<Tls>, is_dialled: bool) -> io::Result<Self> {
        let mut connection = tls.peer_session(is_dialled).map_err(refusal)?;
        connection.set_buffer_limit(Some(SEALED_BYTES_MAX));
        Ok(Self { connection, unchecked: Some(tls) })
    }

    /// Whether the other side is a node by these certificates. One that has not shown its own yet is judged later.
    pub fn check(&mut self, tls: &Arc<Tls>) -> io::Result<()> {
        if self.connection.is_handshaking() {
            self.unchecked = Some(tls.clone());
            return Ok(());
        }
        tls.check_node(self.connection.peer_certificates().unwrap_or_default()).map_err(refusal)?;
        self.unchecked = None;
        Ok(())
    }

    /// Reads the socket once.
    pub fn read(
        &mut self,
        socket: &mut (impl Read + Write),
        scratch: &mut [u8],
        inbox: &mut Inbox,
        packets: &mut Vec<Bytes>,
    ) -> io::Result<Reading> {
        let (mut sealed, reading) = read_some(socket, scratch)?;
        while !sealed.is_empty() {
            if self.connection.read_tls(&mut sealed)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if let Err(error) = self.connection.process_new_packets() {
                // The alert tells the other side why.
                let _ = self.flush(socket);
                return Err(refusal(error));
            }
            if let Some(tls) = self.unchecked.clone() {
                self.check(&tls)?;
            }
            let mut reader = self.connection.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                inbox.feed(plain, packets)?;
                let len = plain.len();
                reader.consume(len);
            }
        }
        // A failed write shows again as the end of the stream, after the packets that are still to be read.
        let _ = self.flush(socket);
        Ok(reading)
    }

    /// Writes what is sealed, until the socket is full.
    pub fn flush(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.connection.wants_write() {
            match self.connection.write_tls(socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => _ = outcome?,
            }
        }
        Ok(())
    }

    /// Takes bytes before the handshake has ended too, and sends them after it.
    pub fn writer<'a>(&'a mut self, socket: &'a mut impl Write) -> impl Write + 'a {
        Sealer { session: self, socket }
    }
}

struct Sealer<'a, S> {
    session: &'a mut Session,
    socket: &'a mut S,
}

impl<S: Write> Write for Sealer<'_, S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        let taken = self.session.connection.writer().write_vectored(slices)?;
        self.flush()?;
        if taken == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(taken) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.session.flush(self.socket)
    }
}

fn refusal(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{error}: do both sides have --tls with this cluster's keys?"))
}
