//! A stand-in for a costly solver.

use crate::{Levels, Reactor, Result, Traits, View, Wave};
use serde::{Deserialize, Serialize};

/// `digest`: a hash of the inputs' values in every wave in which one had an update. An error is hashed as 0.
#[derive(Default, Serialize, Deserialize)]
pub struct Digest {
    hash: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DigestParams {
    /// Makes it as costly as a real solver.
    pub rounds: u32,
}

impl Default for DigestParams {
    fn default() -> Self {
        Self { rounds: 1 }
    }
}

impl Reactor for Digest {
    type Inputs = Levels<i64>;
    type Output = i64;
    type Params = DigestParams;
    const TRAITS: Traits = Traits { has_places: true, counts_updates: true, ..Traits::NONE };

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<DigestParams>) -> Result<i64> {
        if inputs.update_count() > 0 {
            for value in inputs.values() {
                self.hash = (self.hash ^ value.unwrap_or(0) as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            }
            for _ in 0..wave.params().rounds {
                self.hash = (self.hash ^ (self.hash >> 29)).wrapping_mul(0xBF58_476D_1CE4_E5B9).wrapping_add(1);
            }
        }
        inputs.check()?;
        Ok((self.hash >> 33) as i64)
    }

    fn cost_ns(params: &DigestParams, inputs: usize) -> u64 {
        40 + 4 * inputs as u64 + 2 * u64::from(params.rounds)
    }
}
