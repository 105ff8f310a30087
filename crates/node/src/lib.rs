//! Runs a Wavefront node on real sockets, disks and threads.
