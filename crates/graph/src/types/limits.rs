//! The largest graph that is accepted, and other stated bounds.

pub const FILE_BYTES_MAX: u64 = 2 << 30;
pub const SIGNALS_MAX: usize = 50_000_000;
/// Of all reactors' inputs together.
pub const EDGES_MAX: usize = 500_000_000;
/// Of one key space, and of all keyed signals together.
pub const SPACE_PARTS_MAX: u32 = 4096;
pub const PARTS_MAX: u32 = 1 << 18;
pub const RETAIN_DAYS_MAX: u32 = 36_500;
pub const NAME_BYTES_MAX: usize = 1024;
/// Of all names together.
pub const NAMES_BYTES_MAX: usize = 2 << 30;
/// Of a key's name.
pub const KEY_NAME_BYTES_MAX: usize = 128;
/// Of the names or keys in one request to save or read names.
pub const NAMES_PER_REQUEST_MAX: usize = 1000;
/// Of one value of a [`Custom`](crate::Custom) type that a client writes, as JSON.
pub const VALUE_BYTES_MAX: usize = 64 << 10;
/// In a wave of format 1, a reading dated further than this after the wave's time counts as undated.
pub const CLOCK_LEAD_MS_MAX: u64 = 1000;
/// A client may date a reading from the year 2000 to 2200.
pub const AT_MS_MIN: u64 = 946_684_800_000;
pub const AT_MS_MAX: u64 = 7_258_118_400_000;
/// Of a reading.
pub const REVISION_MAX: u64 = u64::MAX >> 1;
/// A reading dated up to this far ahead of the clocks is due at once.
pub const DUE_LEAD_MS: u64 = 60_000;
/// Of what a reactor with `per` saves for one key.
pub const KEY_STATE_BYTES_MAX: usize = 1 << 20;
/// The most [room](crate::Wave::room) that such a reactor is offered for each key.
pub const KEY_ROOM: usize = KEY_STATE_BYTES_MAX / 64;
/// A mapping may be dated this far ahead.
pub const MAPPING_AHEAD_MS: u64 = 366 * 86_400_000;
/// A price is worked out as of a reading's time if it and all upstream of it are this many signals at most.
pub const FORMULA_SIGNALS_MAX: usize = 32;
/// A graph keeps this many earlier definitions of each part of a price, and this many bytes of all.
pub const FORMERS_MAX: usize = 256;
pub const FORMER_BYTES_MAX: usize = 4 << 20;

/// How many readings of each key a source remembers by default, in a graph with this many sources.
/// A small graph keeps a year of quarter hours, and one of up to 250,000 sources keeps 41 days.
pub fn readings_remembered(sources: usize) -> u32 {
    if sources <= 32 { 40_000 } else { (1_000_000_000 / sources).min(4000) as u32 }
}

/// How many readings of each key the source of a price remembers at least, among this many such sources.
pub fn prices_remembered(price_sources: usize) -> u32 {
    (1_000_000_000 / price_sources.max(250)) as u32
}

/// See [`Wave::room`](crate::Wave::room).
pub fn room(reactors: usize) -> usize {
    (8_000_000 / reactors.max(1)).clamp(1024, 500_000)
}
