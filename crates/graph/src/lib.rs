//! Reactors, signals and graphs for Wavefront.
