//! Writers and sinks for a Wavefront cluster.
