//! A Wavefront node as a state machine without I/O.
