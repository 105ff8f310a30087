//! Writers and sinks for a Wavefront cluster. They retry, move to another node and resume by themselves.
//!
//! ```no_run
//! # #[cfg(feature = "network")]
//! # async fn example() -> Result<(), wavefront_client::Error> {
//! use wavefront_client::{Batch, Client};
//!
//! let client = Client::connect(["127.0.0.1:7400"]).await?;
//! let meter = client.source::<i64>("tx/17").await?;
//! let receipt = client.writer().write(Batch::new().with(&meter, 812)).await?;
//!
//! let mut sink = client.sink(["grid/*"]);
//! let frame = sink.next().await?;
//! assert!(frame.wave >= receipt.wave);
//! println!("{:?}", frame.get::<i64>("grid/load"));
//! # Ok(())
//! # }
//! ```

pub mod logic;
#[cfg(feature = "network")]
mod net;

pub use logic::Receipt;
#[cfg(feature = "network")]
pub use net::*;
