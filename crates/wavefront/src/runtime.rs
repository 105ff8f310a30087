//! The async runtime of a command.

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Runtime};

/// One for each thread, so that no wake-up crosses threads.
pub fn runtime() -> Result<Runtime> {
    Builder::new_current_thread().enable_all().build().context("cannot start a runtime")
}
