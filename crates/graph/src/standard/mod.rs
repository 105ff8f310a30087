//! The kinds that every program has.
//!
//! Most come in two forms. In a graph file the `i64` form is chosen if all inputs are ints or bools and all params
//! are whole numbers, and otherwise the `f64` form.

pub(crate) mod calendar;
mod combine;
mod digest;
mod known;
mod tariff;
mod threshold;

use crate::Kinds;
pub use calendar::{Day, DayOfMonth, Period, TimeOfDay, Zone};
pub use combine::{Extreme, Linear, LinearParams, Max, Min, Sum};
pub use digest::{Digest, DigestParams};
pub use known::{CountKnown, SumKnown};
pub use tariff::{Rate, Tariff, TariffParams};
pub use threshold::{Limits, LowerLimit, Threshold, ThresholdParams};

pub use crate::past::standard::accumulate::{Count, Total};
pub use crate::past::standard::by_key::TotalByKey;
pub use crate::past::standard::energy::{Energy, EnergyParams, LenientEnergy};
pub use crate::past::standard::fresh::{Fresh, FreshParams};
pub use crate::past::standard::meters::Metering;
pub use crate::past::standard::peak::{Peak, PeakParams};
pub use crate::past::standard::register::{LenientRegister, Register, RegisterParams};
pub use crate::past::standard::stale::{FreshKeys, FreshSum, Stale, StaleKeys};
pub use crate::past::standard::window::{Extent, SteppedWindow, Window, WindowParams};

mod bill;
mod periods;
pub use bill::{Bill, Fallback, FallbackPrice};
pub use periods::{Close, Closing, PeriodParams, Settling, SettlingParams, SoFar, Statement};

macro_rules! with_both_forms {
    ($kinds:expr, $($name:literal => $kind:ident),*) => {
        $kinds$(.kind::<$kind<i64>>($name).overload::<$kind<f64>>($name))*
    };
}
pub(crate) use with_both_forms;

pub(crate) fn register(kinds: Kinds) -> Kinds {
    with_billing(with_meters(with_levels(kinds)))
}

fn with_levels(kinds: Kinds) -> Kinds {
    with_both_forms!(
        kinds, "sum" => Sum, "min" => Min, "max" => Max, "linear" => Linear, "threshold" => Threshold,
        "sum_known" => SumKnown
    )
    .kind::<Digest>("digest")
    .kind::<CountKnown>("count_known")
    .overload::<Threshold<i64, LowerLimit<i64>>>("threshold")
    .overload::<Threshold<f64, LowerLimit<f64>>>("threshold")
}

fn with_meters(kinds: Kinds) -> Kinds {
    with_both_forms!(
        kinds, "total" => Total, "count" => Count, "window" => Window, "peak" => Peak, "register" => Register,
        "fresh_sum" => FreshSum, "total_by_key" => TotalByKey
    )
    .overload::<Window<i64, SteppedWindow>>("window")
    .overload::<Window<f64, SteppedWindow>>("window")
    .kind::<Fresh>("fresh")
    .kind::<FreshKeys>("fresh_keys")
    .kind::<StaleKeys>("stale_keys")
    .kind::<Energy>("energy")
    .overload::<Energy<LenientEnergy>>("energy")
    .overload::<Register<i64, LenientRegister>>("register")
    .overload::<Register<f64, LenientRegister>>("register")
}

fn with_billing(kinds: Kinds) -> Kinds {
    with_both_forms!(kinds, "bill" => Bill, "tariff" => Tariff, "close" => Close, "so_far" => SoFar)
        .overload::<Bill<i64, FallbackPrice<i64>>>("bill")
        .overload::<Bill<f64, FallbackPrice<f64>>>("bill")
        .overload::<Close<i64, SettlingParams>>("close")
        .overload::<Close<f64, SettlingParams>>("close")
}
