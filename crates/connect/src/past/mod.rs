//! Reads what the connectors of earlier releases left in a cluster.

#[cfg(feature = "kafka")]
pub mod packed;
#[cfg(feature = "postgres")]
pub mod tables;
