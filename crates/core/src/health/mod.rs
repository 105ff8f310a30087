//! One verdict for each node, from how it answers the leader's heartbeats and what it says of itself.

mod detector;
mod memory_use;
mod symptoms;

pub use detector::{Detector, PROMPT_US, Verdict};
pub use memory_use::MemoryUse;
pub use symptoms::{CRAWLING_RATIO, Symptoms};
