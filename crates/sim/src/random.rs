//! The only source of chance in a run.

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) type Random = Xoshiro256PlusPlus;

/// Each purpose has a stream of its own, so that taking a fault out of a scenario leaves the other draws as they were.
pub(crate) fn stream(seed: u64, purpose: &str, index: u64) -> Random {
    Random::seed_from_u64(mix(xxh3_64_with_seed(purpose.as_bytes(), seed), index))
}

/// Folds a word into a running hash. For a given word, distinct hashes stay distinct.
pub(crate) fn mix(hash: u64, word: u64) -> u64 {
    let product = (hash ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    product ^ (product >> 29)
}
