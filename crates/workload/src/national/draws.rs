//! Random numbers that are functions of what they are drawn for.

use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;
use std::f64::consts::TAU;

const FACTORS: [u64; 2] = [0xBF58_476D_1CE4_E5B9, 0x94D0_49BB_1331_11EB];
/// Those factors' inverses, modulo 2^64.
const INVERSES: [u64; 2] = [0x96DE_1B17_3F11_9089, 0x3196_42B2_D24D_8EC3];

/// SplitMix64's last step, which maps all numbers one to one.
#[inline]
pub fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(FACTORS[0]);
    let x = (x ^ x >> 27).wrapping_mul(FACTORS[1]);
    x ^ x >> 31
}

pub fn unmix(x: u64) -> u64 {
    let x = (x ^ x >> 31 ^ x >> 62).wrapping_mul(INVERSES[1]);
    let x = (x ^ x >> 27 ^ x >> 54).wrapping_mul(INVERSES[0]);
    x ^ x >> 30 ^ x >> 60
}

/// A run of numbers for one purpose.
pub struct Dice(u64);

impl Dice {
    #[inline]
    pub fn new(subject: u64, purpose: u8, number: u32) -> Self {
        Self(mix(subject ^ mix(u64::from(purpose) << 32 | u64::from(number))))
    }

    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        mix(self.0)
    }

    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    #[inline]
    pub fn chance(&mut self, times: u64, out_of: u64) -> bool {
        self.below(out_of) < times
    }

    /// A place in a list of running sums of weights.
    pub fn weighted(&mut self, sums: &[u64]) -> usize {
        let target = self.below(sums[sums.len() - 1]);
        sums.partition_point(|&sum| sum <= target)
    }
}

/// Log-normal numbers with about this mean, cut off at three sigmas.
pub fn log_normal(seed: u64, mean: f64, sigma: f64) -> impl Iterator<Item = u64> {
    let mut rng = SplitMix64::seed_from_u64(seed);
    std::iter::repeat_with(move || {
        let normal = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt() * (TAU * rng.random::<f64>()).cos();
        (mean * (sigma * normal.clamp(-3.0, 3.0) - sigma * sigma / 2.0).exp()).round() as u64
    })
}

pub fn running_sums(weights: impl Iterator<Item = u64>) -> Vec<u64> {
    let add = |sum: &mut u64, weight| {
        *sum += weight;
        Some(*sum)
    };
    weights.scan(0, add).collect()
}
