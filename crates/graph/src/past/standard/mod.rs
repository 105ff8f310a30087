//! The standard kinds as rule sets up to three have them. Those that are not here have stayed the same.

pub(crate) mod accumulate;
pub(crate) mod bill;
pub(crate) mod by_key;
pub(crate) mod combine;
pub(crate) mod energy;
pub(crate) mod fresh;
pub(crate) mod growing;
pub(crate) mod meters;
pub(crate) mod peak;
pub(crate) mod periods;
pub(crate) mod register;
pub(crate) mod spans;
pub(crate) mod stale;
pub(crate) mod window;

use crate::Result;
use crate::model::kinds::StandardKinds;
use crate::standard::{FallbackPrice, LenientEnergy, LenientRegister, SteppedWindow};
use accumulate::{Count, Total};
use bill::Bill;
use by_key::TotalByKey;
use combine::{Linear, Sum};
use energy::Energy;
use fresh::Fresh;
use peak::Peak;
use periods::{Close, SoFar};
use register::Register;
use serde::de::DeserializeOwned;
use stale::{FreshKeys, FreshSum, StaleKeys};
use window::Window;

pub(crate) fn register(kinds: StandardKinds) -> StandardKinds {
    crate::standard::with_both_forms!(
        kinds, "sum" => Sum, "linear" => Linear, "total" => Total, "count" => Count, "window" => Window, "bill" => Bill,
        "peak" => Peak, "close" => Close, "so_far" => SoFar, "register" => Register, "fresh_sum" => FreshSum,
        "total_by_key" => TotalByKey
    )
    .overload::<Bill<i64, FallbackPrice<i64>>>("bill")
    .overload::<Bill<f64, FallbackPrice<f64>>>("bill")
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

/// Reads the fields that a kind had in the version `then`, if the state is of that.
fn saved_as<T: DeserializeOwned, R>(
    then: u32,
    version: u32,
    state: &[u8],
    new: impl FnOnce(T) -> R,
) -> Option<Result<R>> {
    (version == then).then(|| Ok(new(postcard::from_bytes(state)?)))
}

/// Reads what one of these kinds saved under any of its versions.
fn read<R: crate::Reactor>(version: u32, state: &[u8]) -> Option<Result<R>> {
    saved_as(R::VERSION, version, state, |state| state).or_else(|| R::upgrade(version, state))
}
