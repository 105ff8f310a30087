//! The largest graph that is accepted, and other stated bounds.

pub const FILE_BYTES_MAX: u64 = 2 << 30;
pub const SIGNALS_MAX: usize = 50_000_000;
/// Of all reactors' inputs together.
pub const EDGES_MAX: usize = 500_000_000;
pub const NAME_BYTES_MAX: usize = 1024;
/// Of all names together.
pub const NAMES_BYTES_MAX: usize = 2 << 30;
/// Of one value of a [`Custom`](crate::Custom) type that a client writes, as JSON.
pub const VALUE_BYTES_MAX: usize = 64 << 10;
/// A reading dated further than this after its wave's time counts as undated.
pub const CLOCK_LEAD_MS_MAX: u64 = 1000;
/// A client may date a reading from the year 2000 to 2200.
pub const AT_MS_MIN: u64 = 946_684_800_000;
pub const AT_MS_MAX: u64 = 7_258_118_400_000;
/// A reading dated up to this far ahead of the clocks is due at once.
pub const DUE_LEAD_MS: u64 = 60_000;
