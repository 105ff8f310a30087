//! What the kernel knows of a connection. No safe library reads `TCP_INFO`.

#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use wavefront_core::Micros;

/// The places of `tcpi_retransmits` and `tcpi_last_ack_recv` in `struct tcp_info`.
const RETRANSMITS: usize = 2;
const LAST_ACK_MS: usize = 56;

fn field<const N: usize>(socket: &impl AsRawFd, offset: usize) -> Option<[u8; N]> {
    let mut info = [0u8; 64];
    let mut len = info.len() as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes.
    let outcome = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut len)
    };
    info.get(offset..len as usize).filter(|_| outcome == 0)?.first_chunk().copied()
}

/// How often in a row the retransmission timer has run out. It is 0 if that cannot be told.
pub fn retransmits(socket: &impl AsRawFd) -> u8 {
    field(socket, RETRANSMITS).map_or(0, u8::from_ne_bytes)
}

/// How long ago the other machine last acknowledged anything. Its kernel does that, whatever the process does.
pub fn last_ack_us(socket: &impl AsRawFd) -> Option<Micros> {
    field(socket, LAST_ACK_MS).map(|ms| 1000 * Micros::from(u32::from_ne_bytes(ms)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::{Duration, Instant};

    #[test]
    fn a_peer_that_never_reads_has_a_pulse_only_when_it_is_sent_something() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        assert!(last_ack_us(&stream).unwrap() > 250_000);
        let knocked = Instant::now();
        stream.write_all(b"knock").unwrap();
        while last_ack_us(&stream).unwrap() > knocked.elapsed().as_micros() as Micros + 100_000 {
            assert!(knocked.elapsed() < Duration::from_secs(60), "no acknowledgement came");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
