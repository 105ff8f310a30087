//! The series store, in which a signal's updates are kept once for all who read them again.
//!
//! [`Series`] is what readers see. Below it, a [`KeyedStore`] has a head for each key and a log of open data. That of a
//! keyed source also has open days. It seals the rest into buckets of time, which are made of sorted runs of bit-packed pages.

pub mod bits;
mod buckets;
mod datum;
mod day_logs;
mod days;
mod fuzz;
mod keyed;
mod neighbours;
mod open;
mod open_pages;
mod packed;
mod page;
mod page_list;
mod rises;
mod row;
mod run;
mod series;
mod straddlers;
mod stretch;
#[cfg(test)]
mod tests;
mod thousandths;
#[cfg(test)]
#[expect(clippy::disallowed_types, reason = "it times the store")]
mod timing_tests;

pub(crate) use datum::{Datum, Direction, KnownBy, Place};
pub use fuzz::{fuzz_page, fuzz_row, sample_page, sample_row};
pub(crate) use keyed::{KeyHead, KeyedStore};
pub(crate) use open_pages::keeping_pages_open;
pub(crate) use run::ScanExtent;
pub(crate) use series::{Lost, Sample, Series, samples};
pub(crate) use stretch::Stretch;
