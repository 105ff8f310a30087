//! Everything that passes between a [`Node`](crate::Node) and its driver.

mod config;
mod ids;
mod io;
mod receipt;
mod requests;
mod selection;
mod status;

pub use config::*;
pub use ids::*;
pub use io::*;
pub use receipt::*;
pub use requests::*;
pub use selection::*;
pub use status::*;
