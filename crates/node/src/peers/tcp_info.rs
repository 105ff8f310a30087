//! What the kernel knows of a connection. No safe library reads `TCP_INFO`.

#![allow(unsafe_code)]

use std::os::fd::AsRawFd;

/// How often in a row the retransmission timer has run out. It is 0 if that cannot be told.
pub fn retransmits(socket: &impl AsRawFd) -> u8 {
    // The start of `struct tcp_info`: two states, and then this count.
    let mut info = [0u8; 3];
    let mut len = info.len() as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes.
    unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut len)
    };
    info[2]
}
