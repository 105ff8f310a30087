//! Files of readings: [`read`] turns one into updates, and [`Import`] saves each of them once.

mod header;
mod marks;
mod numbers;
mod once;
mod repeats;
mod sheet;
mod times;

pub use once::Import;
pub use sheet::{FILE_BYTES_MAX, Sheet, Spelling, read};

const EXCERPT_CHARS_MAX: usize = 60;

/// A cell as a message quotes it.
fn excerpt(cell: &str) -> String {
    let start: String = cell.chars().take(EXCERPT_CHARS_MAX).collect();
    format!("{start:?}{}", if start.len() < cell.len() { "…" } else { "" })
}
