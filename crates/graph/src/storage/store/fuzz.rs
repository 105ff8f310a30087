//! What the fuzzers need of pages.

use super::Datum;
use super::page::{PageReader, SealedPage};
use crate::{Chunk, Value};
use bytes::Bytes;

/// Reads and searches any bytes as a page. `None` if they are refused.
pub fn fuzz_page(bytes: &[u8]) -> Option<()> {
    let mut reader = PageReader::new(&Chunk::new(Bytes::copy_from_slice(bytes)))?;
    for row in (0..reader.len()).take(150).chain((0..reader.len()).rev().take(20)) {
        let place = reader.get(row).place();
        assert!(row % 8 > 0 || reader.count_before(place, row % 16 == 0) <= reader.len());
    }
    Some(())
}

pub fn sample_page() -> Bytes {
    let values = [Some(Value::Int(-7)), Some(Value::Float(0.5)), Some(Value::Json("[1]".into())), None];
    let datum = |(row, value)| Datum { key: row / 5, time_ms: row * row, count: 1, value, ..Datum::default() };
    SealedPage::new(&Vec::from_iter((0..12_u64).zip(values.into_iter().cycle()).map(datum).map(Into::into)))
        .chunk()
        .bytes()
}
