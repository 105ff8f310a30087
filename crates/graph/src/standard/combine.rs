//! Functions of the inputs' present values. They save nothing: each keeps a cache, so as to visit only what changed.

use crate::{Levels, Number, Reactor, Result, View, Wave};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "N: Number")]
pub struct LinearParams<N = i64> {
    /// One for each input.
    pub weights: Vec<N>,
    #[serde(default)]
    pub offset: N,
    #[serde(default = "one")]
    pub divisor: N,
}

fn one<N: Number>() -> N {
    N::from(1)
}

impl<N: Number> LinearParams<N> {
    /// With offset 0 and divisor 1.
    pub fn weights(weights: impl Into<Vec<N>>) -> Self {
        Self { weights: weights.into(), offset: N::default(), divisor: one() }
    }
}

/// `min`: the least of the inputs' values.
pub type Min<N = i64> = Extreme<N, false>;
/// `max`: the greatest of the inputs' values.
pub type Max<N = i64> = Extreme<N, true>;

/// [`Min`] or [`Max`].
#[derive(Default, Serialize, Deserialize)]
pub struct Extreme<N: Number, const IS_MAX: bool> {
    /// A tournament: the second half is the inputs, and entry `n` is the winner of entries `2n` and `2n + 1`.
    #[serde(skip)]
    cache: Vec<N>,
}

impl<N: Number, const IS_MAX: bool> Extreme<N, IS_MAX> {
    const LOSER: N = if IS_MAX { N::LEAST } else { N::GREATEST };

    /// Tells whether the match has a new winner.
    fn play(&mut self, entry: usize) -> bool {
        let (left, right) = (self.cache[2 * entry], self.cache[2 * entry + 1]);
        let winner = if left.compare(right).is_gt() == IS_MAX { left } else { right };
        std::mem::replace(&mut self.cache[entry], winner).compare(winner).is_ne()
    }
}

impl<N: Number, const IS_MAX: bool> Reactor for Extreme<N, IS_MAX> {
    type Inputs = Levels<N>;
    type Output = N;
    type Params = ();

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<N> {
        if self.cache.is_empty() {
            self.cache.resize(inputs.len(), Self::LOSER);
            self.cache.extend(inputs.values().map(|value| value.unwrap_or(Self::LOSER)));
            (1..inputs.len()).rev().for_each(|entry| _ = self.play(entry));
        }
        for input in inputs.changed() {
            let mut entry = inputs.len() + input.index();
            self.cache[entry] = input.value().unwrap_or(Self::LOSER);
            while entry > 1 && self.play(entry / 2) {
                entry /= 2;
            }
        }
        inputs.check()?;
        Ok(self.cache[1])
    }
}
