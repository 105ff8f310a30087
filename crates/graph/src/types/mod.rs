//! The plain data that every layer names: values, times, errors, exact sums and calendars.

pub(crate) mod amounts;
pub(crate) mod append;
pub(crate) mod aside;
pub(crate) mod calendar;
pub(crate) mod change;
pub(crate) mod dating;
pub(crate) mod error;
pub(crate) mod exact;
pub(crate) mod fact;
pub(crate) mod failure;
pub mod guard;
pub(crate) mod holidays;
pub(crate) mod key_delta;
pub mod limits;
pub(crate) mod local_time;
pub(crate) mod names;
pub(crate) mod piece;
pub(crate) mod quality;
pub(crate) mod rule_set;
pub(crate) mod series;
pub(crate) mod time;
pub(crate) mod traits;
pub(crate) mod value;
pub mod work;
pub(crate) mod zones;
