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
use crate::engine::author::registering::StandardKinds;
use crate::standard::{FallbackPrice, LenientEnergy, LenientRegister, SteppedWindow};
use accumulate::{OldCount, OldTotal};
use bill::OldBill;
use by_key::OldTotalByKey;
use combine::{OldLinear, OldSum};
use energy::OldEnergy;
use fresh::OldFresh;
use peak::OldPeak;
use periods::{OldClose, OldSoFar};
use register::OldRegister;
use serde::de::DeserializeOwned;
use stale::{OldFreshKeys, OldFreshSum, OldStaleKeys};
use window::OldWindow;

pub(crate) fn register(kinds: StandardKinds) -> StandardKinds {
    crate::standard::with_both_forms!(
        kinds, "sum" => OldSum, "linear" => OldLinear, "total" => OldTotal, "count" => OldCount, "window" => OldWindow, "bill" => OldBill,
        "peak" => OldPeak, "close" => OldClose, "so_far" => OldSoFar, "register" => OldRegister, "fresh_sum" => OldFreshSum,
        "total_by_key" => OldTotalByKey
    )
    .overload::<OldBill<i64, FallbackPrice<i64>>>("bill")
    .overload::<OldBill<f64, FallbackPrice<f64>>>("bill")
    .overload::<OldWindow<i64, SteppedWindow>>("window")
    .overload::<OldWindow<f64, SteppedWindow>>("window")
    .kind::<OldFresh>("fresh")
    .kind::<OldFreshKeys>("fresh_keys")
    .kind::<OldStaleKeys>("stale_keys")
    .kind::<OldEnergy>("energy")
    .overload::<OldEnergy<LenientEnergy>>("energy")
    .overload::<OldRegister<i64, LenientRegister>>("register")
    .overload::<OldRegister<f64, LenientRegister>>("register")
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
