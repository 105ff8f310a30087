//! The kinds that every program has. They use only what any reactor can use.
//!
//! Most come in two forms. In a graph file the `i64` form is chosen if all inputs are ints or bools and all params
//! are whole numbers, and otherwise the `f64` form.

mod accumulate;
mod calendar;
mod combine;
mod fresh;
mod peak;
mod periods;
mod register;
mod tariff;
mod threshold;
mod window;

use crate::Kinds;
pub use accumulate::{Bill, Count, Digest, DigestParams, Total};
pub use calendar::{Day, Period, TimeOfDay, Zone};
pub use combine::{Extreme, Linear, LinearParams, Max, Min, Sum};
pub use fresh::{Fresh, FreshParams};
pub use peak::{Peak, PeakParams};
pub use periods::{Close, PeriodParams, SoFar, Statement};
pub use register::{Register, RegisterParams};
pub use tariff::{Rate, Tariff, TariffParams};
pub use threshold::{Threshold, ThresholdParams};
pub use window::{Window, WindowParams};

pub(crate) fn register(kinds: Kinds) -> Kinds {
    macro_rules! with_both_forms {
        ($($name:literal => $kind:ident),*) => {
            kinds$(.kind::<$kind<i64>>($name).overload::<$kind<f64>>($name))*
        };
    }
    with_both_forms!(
        "sum" => Sum, "min" => Min, "max" => Max, "linear" => Linear, "threshold" => Threshold,
        "total" => Total, "count" => Count, "window" => Window, "bill" => Bill, "peak" => Peak,
        "tariff" => Tariff, "close" => Close, "so_far" => SoFar
    )
    .kind::<Digest>("digest")
    .kind::<Register>("register")
    .kind::<Fresh>("fresh")
}
