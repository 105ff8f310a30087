//! What the disks keep, and whether they have room for more.

pub mod credit;
mod forecast;
pub mod reserves;
pub mod retention;
pub mod room;
mod sink_backlog;
pub mod space;
