//! The deterministic simulator of Wavefront.
