//! Keys for meters that have names and no numbers.

/// A key that is made from a name has 53 bits, so that JavaScript and spreadsheets can hold it.
const HASH_BITS_DROPPED: u32 = 11;

/// The key that `import --hash-keys` and the connectors make from this name.
pub fn key_of(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> HASH_BITS_DROPPED
}

/// Whether a key is given by a name, and not by a number in any spelling.
pub fn is_key_name(text: &str) -> bool {
    text.parse::<f64>().is_err() && text.contains(char::is_alphabetic)
}
