//! A kind with its params. The graph asks it questions, and only an engine makes reactors from it.

use crate::{Result, RuleSet, Tracking};
use std::any::Any;
use std::ops::Deref;
use std::sync::Arc;

#[derive(Clone)]
pub(crate) struct Recipe {
    pub tuning: Arc<dyn Tuning>,
    /// The same as an `Arc` of the engine's [`Maker`](crate::engine::runner::Maker).
    pub maker: Arc<dyn Any + Send + Sync>,
}

impl Deref for Recipe {
    type Target = dyn Tuning;

    fn deref(&self) -> &Self::Target {
        &*self.tuning
    }
}

pub(crate) trait Tuning: Send + Sync {
    /// Also tries `cost_ns`, which has no way to fail later.
    fn check(&self, inputs: usize) -> Result<()>;
    fn cost_ns(&self, inputs: usize) -> u64;
    fn tracking(&self) -> Option<Tracking>;
    fn since(&self) -> RuleSet;
    fn step_ms(&self) -> Option<u64>;
    fn input_of_dates(&self) -> Option<&str>;
    /// False if the kind's `Default` saves no bytes.
    fn starts_with_state(&self) -> bool;
}
