//! Hashes that saved states rest on.

/// Each part of a key space has one range of these, however many parts there are. No two keys have the same.
/// Saved states rest on it, so it must never change.
#[inline]
pub(crate) fn scatter(key: u64) -> u64 {
    // The finalizer of SplitMix64, of which only the high half is needed.
    let mixed = (key ^ (key >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb)
}

/// How saved states know a signal, whose number changes with the graph.
pub(crate) fn name_hash(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}
