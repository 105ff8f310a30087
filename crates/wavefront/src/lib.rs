//! A distributed runtime for glitch-free reactive programs.

mod app;
mod commands;

pub use app::App;
