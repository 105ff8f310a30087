//! Everything that passes between a [`Node`](crate::Node) and its driver.

mod config;
mod io;
mod requests;
mod selection;
mod status;

pub use config::*;
pub use io::*;
pub use requests::*;
pub use selection::*;
pub use status::*;
