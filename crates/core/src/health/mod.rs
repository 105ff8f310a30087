//! One verdict for each node, from how it answers the leader's heartbeats and what it says of itself.

mod detector;
mod symptoms;

pub use detector::{Detector, Verdict};
pub use symptoms::{CRAWLING_RATIO, Symptoms};
