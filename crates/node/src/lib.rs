//! Runs a [`wavefront_core::Node`] on Linux's sockets, disks and threads.
//!
//! One thread owns the node and its peers' sockets, so a packet is read, handled and answered without a thread hop.
//! All that can block or take long is done by other threads, which start when first needed and answer through one
//! mailbox: the disk, reactors, the readers' hub, and clients' connections.

#[cfg(not(target_os = "linux"))]
compile_error!("a Wavefront node needs Linux");

pub mod access;
mod aside;
mod budget;
mod clock;
mod disk;
mod driver;
mod grpc;
mod handle;
#[cfg(feature = "mimalloc")]
mod hoard;
mod http;
mod key_names;
mod mailbox;
mod memory;
mod metrics;
mod naming;
mod pages;
mod parts;
mod past;
mod peers;
mod process;
mod readers;
mod requests;
mod scanning;
mod selecting;
mod series;
mod serving;
mod shared_frame;
mod shares;
mod sieve;
mod stalls;
mod start;
mod stop;
mod subscription;
mod workers;

pub use disk::{may_hold_a_member, was_anchored_in_a_cluster};
pub use handle::{Answer, Handle};
pub use http::{ChangeList, ChangeReport, ErrorBody, NodeReport};
pub use past::{Time, WaveOrTime};
pub use peers::LinkDelay;
pub use process::{raise_open_file_limit, resident_bytes};
pub use shared_frame::SharedFrame;
pub use start::{Error, Options, run};
pub use subscription::Subscription;
pub use wavefront_proto::CLUSTER_KEY;

/// Begins a writer's name that goes on with a word, a slash and a source. No holder's name has a slash.
pub const SHARED_MARK: &str = "import-mark/";
pub use workers::guard_authors_code;
