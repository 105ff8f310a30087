//! Simulated time: microseconds since the machines were switched on.

pub(crate) use wavefront_core::Micros;

pub(crate) const MILLISECOND: Micros = 1_000;
pub(crate) const SECOND: Micros = 1_000_000;

/// The true Unix time at which every run begins.
const START_UNIX_MS: u64 = 1_800_000_000_000;

pub(crate) fn from_seconds(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

pub(crate) fn from_millis(millis: f64) -> Micros {
    (millis * 1e3).round() as Micros
}

pub(crate) fn seconds(time: Micros) -> f64 {
    time as f64 / 1e6
}

/// What a perfect clock shows.
pub(crate) fn unix_ms(time: Micros) -> u64 {
    START_UNIX_MS + time / MILLISECOND
}
