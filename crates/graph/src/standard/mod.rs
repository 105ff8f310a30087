//! The kinds that every program has.
//!
//! Most come in two forms. In a graph file the `i64` form is chosen if all inputs are ints or bools and all params
//! are whole numbers, and otherwise the `f64` form.

mod combine;
mod digest;
mod energy;
mod formula;
pub(crate) mod fresh;
mod invoice;
mod keyed;
mod known;
mod latch;
pub(crate) mod metered;
pub(crate) mod peak;
pub(crate) mod recency;
mod register;
mod tariff;
mod threshold;
mod total;
mod window;

use crate::engine::author::registering::StandardKinds;
pub use crate::model::terms::{
    Closing, Invoice, InvoiceParams, Item, Line, LinearParams, NO_GROUP, PeriodParams, PickParams, Statement,
};
pub use crate::types::calendar::{Day, DayOfMonth, DayStart, Period, TimeOfDay, Zone};
pub use crate::types::holidays::{Holiday, Times};
pub use combine::{Extreme, Linear, Max, Min, Sum};
pub use digest::{Digest, DigestParams};
pub use formula::{Formula, FormulaParams, Model, ModelParams, Yield};
pub use invoice::Invoices;
pub use keyed::{GroupSum, Lookup, Pick, Ranking, SumOfKeys, TOP_MAX, Top, TopParams};
pub use known::{CountKnown, SumKnown};
pub use latch::Latch;
pub use tariff::{HolidayTariff, Rate, Rates, Tariff, TariffParams};
pub use threshold::{Limits, LowerLimit, Threshold, ThresholdParams};

pub use energy::{Energy, EnergyParams, LenientEnergy, PowerParams};
pub use fresh::{Fresh, FreshKeys, FreshParams, FreshSum, MeanRate, RateParams, Stale, StaleCount, StaleKeys};
pub use metered::Metering;
pub use peak::{Peak, PeakParams};
pub use register::{DialParams, LenientRegister, Register, RegisterParams};
pub use total::{Count, Total, TotalByKey};
pub use window::{Extent, SteppedWindow, Window, WindowParams};

mod bill;
mod periods;
pub use bill::{Bill, Fallback, FallbackPrice};
pub use periods::{Close, Settling, SettlingParams, SoFar};

macro_rules! with_both_forms {
    ($kinds:expr, $($name:literal => $kind:ident),*) => {
        $kinds$(.kind::<$kind<i64>>($name).overload::<$kind<f64>>($name))*
    };
}
pub(crate) use with_both_forms;

pub(crate) fn register(kinds: StandardKinds) -> StandardKinds {
    with_formulas(with_billing(with_meters(with_levels(with_keys(kinds)))))
}

/// These come first, so that they get a form for each type that the others bring.
fn with_keys(kinds: StandardKinds) -> StandardKinds {
    let kinds = kinds
        .kind::<Lookup<bool>>("lookup")
        .overload::<Lookup<i64>>("lookup")
        .overload::<Lookup<f64>>("lookup")
        .kind::<Pick<bool>>("pick")
        .overload::<Pick<i64>>("pick")
        .overload::<Pick<f64>>("pick");
    with_both_forms!(kinds, "group_sum" => GroupSum, "top" => Top)
        .overload::<SumOfKeys<i64>>("group_sum")
        .overload::<SumOfKeys<f64>>("group_sum")
}

fn with_levels(kinds: StandardKinds) -> StandardKinds {
    with_both_forms!(
        kinds, "sum" => Sum, "min" => Min, "max" => Max, "linear" => Linear, "threshold" => Threshold,
        "sum_known" => SumKnown
    )
    .kind::<Digest>("digest")
    .kind::<Latch>("latch")
    .kind::<CountKnown>("count_known")
    .overload::<Threshold<i64, LowerLimit<i64>>>("threshold")
    .overload::<Threshold<f64, LowerLimit<f64>>>("threshold")
}

fn with_formulas(kinds: StandardKinds) -> StandardKinds {
    kinds
        .kind::<Formula<f64>>("formula")
        .overload::<Formula<i64>>("formula")
        .overload::<Formula<bool>>("formula")
        .kind::<Model<f64>>("model")
        .overload::<Model<i64>>("model")
        .overload::<Model<bool>>("model")
}

fn with_meters(kinds: StandardKinds) -> StandardKinds {
    with_both_forms!(
        kinds, "total" => Total, "count" => Count, "window" => Window, "peak" => Peak, "register" => Register,
        "fresh_sum" => FreshSum, "total_by_key" => TotalByKey
    )
    .overload::<Window<i64, SteppedWindow>>("window")
    .overload::<Window<f64, SteppedWindow>>("window")
    .kind::<Fresh>("fresh")
    .kind::<FreshKeys>("fresh_keys")
    .kind::<StaleKeys>("stale_keys")
    .kind::<StaleCount>("stale_count")
    .kind::<MeanRate>("rate")
    .kind::<Energy>("energy")
    .overload::<Energy<LenientEnergy>>("energy")
    .overload::<Energy<PowerParams>>("energy")
    .overload::<Register<i64, LenientRegister>>("register")
    .overload::<Register<f64, LenientRegister>>("register")
    .overload::<Register<i64, DialParams>>("register")
    .overload::<Register<f64, DialParams>>("register")
}

fn with_billing(kinds: StandardKinds) -> StandardKinds {
    with_both_forms!(kinds, "bill" => Bill, "tariff" => Tariff, "close" => Close, "so_far" => SoFar, "invoice" => Invoices)
        .overload::<Bill<i64, FallbackPrice<i64>>>("bill")
        .overload::<Bill<f64, FallbackPrice<f64>>>("bill")
        .migration(Bill::widened::<()>)
        .migration(Bill::widened::<FallbackPrice<f64>>)
        .overload::<Tariff<i64, HolidayTariff<i64>>>("tariff")
        .overload::<Tariff<f64, HolidayTariff<f64>>>("tariff")
        .overload::<Close<i64, SettlingParams>>("close")
        .overload::<Close<f64, SettlingParams>>("close")
}
