//! The kinds that every program has. They use only what any reactor can use.
//!
//! Most come in two forms. In a graph file the `i64` form is chosen if all inputs are ints or bools and all params
//! are whole numbers, and otherwise the `f64` form.

mod accumulate;
mod bill;
mod by_key;
mod calendar;
mod combine;
mod energy;
mod fresh;
mod growing;
mod known;
mod meters;
mod peak;
mod periods;
mod register;
mod spans;
mod stale;
mod tariff;
mod threshold;
mod window;

use crate::{Kinds, Result};
pub use accumulate::{Count, Digest, DigestParams, Total};
pub(crate) use bill::combine as join_by_date;
pub use bill::{Bill, Fallback, FallbackPrice};
pub use by_key::TotalByKey;
pub use calendar::{Day, DayOfMonth, Period, TimeOfDay, Zone};
pub use combine::{Extreme, Linear, LinearParams, Max, Min, Sum};
pub use energy::{Energy, EnergyParams, LenientEnergy};
pub use fresh::{Fresh, FreshParams};
pub use known::{CountKnown, SumKnown};
pub use meters::Metering;
pub use peak::{Peak, PeakParams};
pub use periods::{Close, Closing, PeriodParams, SoFar, Statement};
pub use register::{LenientRegister, Register, RegisterParams};
use serde::de::DeserializeOwned;
pub use stale::{FreshKeys, FreshSum, Stale, StaleKeys};
pub use tariff::{Rate, Tariff, TariffParams};
pub use threshold::{Limits, LowerLimit, Threshold, ThresholdParams};
pub use window::{Extent, SteppedWindow, Window, WindowParams};

pub(crate) fn register(kinds: Kinds) -> Kinds {
    macro_rules! with_both_forms {
        ($($name:literal => $kind:ident),*) => {
            kinds$(.kind::<$kind<i64>>($name).overload::<$kind<f64>>($name))*
        };
    }
    with_both_forms!(
        "sum" => Sum, "min" => Min, "max" => Max, "linear" => Linear, "threshold" => Threshold,
        "total" => Total, "count" => Count, "window" => Window, "bill" => Bill, "peak" => Peak,
        "tariff" => Tariff, "close" => Close, "so_far" => SoFar, "register" => Register, "sum_known" => SumKnown,
        "fresh_sum" => FreshSum, "total_by_key" => TotalByKey
    )
    .kind::<Digest>("digest")
    .overload::<Threshold<i64, LowerLimit<i64>>>("threshold")
    .overload::<Threshold<f64, LowerLimit<f64>>>("threshold")
    .overload::<Bill<i64, FallbackPrice<i64>>>("bill")
    .overload::<Bill<f64, FallbackPrice<f64>>>("bill")
    .overload::<Window<i64, SteppedWindow>>("window")
    .overload::<Window<f64, SteppedWindow>>("window")
    .kind::<Fresh>("fresh")
    .kind::<FreshKeys>("fresh_keys")
    .kind::<StaleKeys>("stale_keys")
    .kind::<CountKnown>("count_known")
    .kind::<Energy>("energy")
    .overload::<Energy<LenientEnergy>>("energy")
    .overload::<Register<i64, LenientRegister>>("register")
    .overload::<Register<f64, LenientRegister>>("register")
}

/// Reads the fields that a kind had in the version `then`, if the state is of that.
fn saved_as<T: DeserializeOwned, R>(
    then: u32,
    version: u32,
    state: &[u8],
    new: impl FnOnce(T) -> R,
) -> Option<Result<R>> {
    (version == then).then(|| Ok(new(postcard::from_bytes(state)?)))
}
