//! Files of readings: [`read`] turns one into updates, and [`Import`] saves each of them once.

mod header;
mod numbers;
mod once;
mod sheet;
mod times;

pub use once::Import;
pub use sheet::{FILE_BYTES_MAX, Sheet, Spelling, read};
