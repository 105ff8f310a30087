//! The client that speaks gRPC, on tokio.

mod aliases;
mod batch;
mod client;
mod cluster;
mod credentials;
mod error;
mod frame;
mod joiner;
mod keys;
mod linger;
mod link;
mod lookup;
mod parts;
mod pool;
mod pulse;
mod series;
mod sink;
mod throttle;
mod writer;

pub use batch::{Batch, Series, Source};
pub use client::{Client, Options};
pub use credentials::Credentials;
pub use error::Error;
pub use frame::Frame;
pub use joiner::Joiner;
pub use keys::is_key_name;
pub use lookup::SignalInfo;
pub use parts::Parts;
pub use pool::{Retries, WriterId, WriterPool};
pub use series::{Gaps, GapsRead, Rows, SeriesRead};
pub use sink::Sink;
pub use wavefront_graph::{AnyKey, EstimateRow, Gap, GapCause, KeyName, Quality, SeriesRow, key_of};
pub use wavefront_proto::Only;
pub use writer::{Pending, Writer};
