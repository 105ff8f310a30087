//! How bytes and results are pinned.

use xxhash_rust::xxh3::xxh3_64;

pub fn digest(bytes: &[u8]) -> String {
    format!("{:016x} ({} bytes)", xxh3_64(bytes), bytes.len())
}

/// Unlike `expect_file!`, this cannot be told to write the file again.
#[track_caller]
pub fn assert_released(released: &str, present: &str) {
    for (released, present) in released.lines().zip(present.lines()) {
        assert_eq!(released, present, "a released version has changed");
    }
    assert_eq!(released, present);
}
