//! Graphs, traffic and a sequential oracle for testing Wavefront.
