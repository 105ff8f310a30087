//! What a writer and a sink decide, without I/O. The network client and the simulator both drive these.
//!
//! The driver keeps one [`Routes`] for each client, and lends it to that client's [`WriterLogic`]s and
//! [`SinkLogic`]s. After each `push` or `handle_*` call, at each `deadline`, and whenever [`Routes::version`] changes,
//! it calls the `poll_*` methods until they return `None`.

mod routes;
mod sink;
mod writer;

pub use routes::{NodeIndex, Routes};
pub use sink::{SinkLogic, Subscription};
pub use writer::{Answer, Attempt, BATCHES_IN_FLIGHT_MAX, Outcome, Receipt, Settled, Ticket, WriterLogic};

/// Microseconds on a clock that never goes back.
pub type Micros = u64;

/// SplitMix64's finaliser: spreads keys over nodes and retries over time, with no entropy.
fn scatter(a: u64, b: u64) -> u64 {
    let x = a ^ b.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// A pause that doubles with each failure in a row, up to `max_us`, less up to a half so that clients drift apart.
fn back_off(first_us: Micros, max_us: Micros, failures: u32, salt: u64) -> Micros {
    let full = (first_us << failures.min(20)).min(max_us);
    full - scatter(salt, failures.into()) % (full / 2 + 1)
}
