//! What the fuzzers need of pages and rows.

use super::days::OpenDays;
use super::page::{PageLayout, PageReader, SealedPage};
use super::row::StoreRow;
use super::{Datum, Place, ScanExtent};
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
    SealedPage::new(
        &Vec::from_iter((0..12_u64).zip(values.into_iter().cycle()).map(datum).map(Into::into)),
        PageLayout::ByDays,
    )
    .chunk()
    .bytes()
}

/// Reads and cuts any bytes as a key's open days. `None` if they are refused.
pub fn fuzz_row(bytes: &[u8]) -> Option<()> {
    let row: StoreRow = postcard::from_bytes(bytes).ok()?;
    for datum in row.scan(ScanExtent { last: Place::last(0, u64::MAX), ..ScanExtent::from(Place::MIN) }).take(150) {
        assert!(row.without(&datum).is_none_or(|(_, rest)| rest.count() <= 2));
    }
    Some(())
}

pub fn sample_row() -> Bytes {
    let datum = |time_ms, value| Datum { time_ms, count: 1, value: Some(value), ..Datum::default() };
    let mut days = OpenDays::default();
    days.add(&datum(0, Value::Int(5)), 20_000_000, &[5, 7, 300, -9, 1 << 40, 0]);
    days.add(&datum(200_000_000, Value::Float(0.5)), 0, &[]);
    days.add(&datum(200_000_009, Value::Float(0.125)), 0, &[]);
    postcard::to_stdvec(&days.row(0).expect("it has been added")).expect("numbers encode").into()
}
