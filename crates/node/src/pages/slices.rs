//! A page is checked in slices, so that one reading does not take reading and hashing all of it.

use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const COUNT: usize = 8;
const BYTES_MIN: usize = 4 << 10;

/// A checksum for each slice of a page.
#[derive(Clone, Copy)]
pub struct Checksums([u32; COUNT]);

fn slice_bytes(page_len: usize) -> usize {
    page_len.div_ceil(COUNT).max(BYTES_MIN)
}

/// The whole slices that have these bytes of a page.
pub fn around(wanted: Range<usize>, page_len: usize) -> Range<usize> {
    let size = slice_bytes(page_len);
    wanted.start / size * size..wanted.end.next_multiple_of(size).min(page_len)
}

fn sums(bytes: &[u8], page_len: usize) -> impl Iterator<Item = u32> {
    bytes.chunks(slice_bytes(page_len)).map(|slice| xxh3_64(slice) as u32)
}

impl Checksums {
    pub fn of(page: &[u8]) -> Self {
        let mut sums = sums(page, page.len());
        Self(std::array::from_fn(|_| sums.next().unwrap_or(0)))
    }

    /// Of whole slices that begin at this place.
    pub fn confirm(&self, start: usize, bytes: &[u8], page_len: usize) -> bool {
        sums(bytes, page_len).zip(&self.0[start / slice_bytes(page_len)..]).all(|(sum, &kept)| sum == kept)
    }
}
