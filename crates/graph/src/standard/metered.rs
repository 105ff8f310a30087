//! What `register` and `energy` share: they only add up their inputs' [tracks](crate::engine::metering::tracks).

use super::total::add_up;
use crate::{Aside, Cause, Error, ExactSum, Number, Result, SetAside, Updates, View, Wave};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Of the readings that it has left out.
const LISTED_MAX: usize = 100;

/// The params of a `register` or an `energy`, whose increments follow a `T`.
pub trait Metering<T>: Default + DeserializeOwned + Send + Sync + 'static {
    fn tuning(&self) -> T;

    /// Whether it goes on without a reading that is older than updates that are forgotten.
    fn leaves_out_forgotten(&self) -> bool {
        false
    }

    /// Whether its dials run both ways.
    fn is_net(&self) -> bool {
        false
    }

    /// The reading which says that a meter has been taken out.
    fn no_meter(&self) -> Option<i64> {
        None
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct TrackedTotal<N: Number> {
    pub total: N::Sum,
    pub aside: SetAside,
    /// The time of a reading that it could not count. While there is one, the total is unknown.
    pub unknown_ms: Option<u64>,
}

impl<N: Number> TrackedTotal<N> {
    pub(super) fn react<T, P: Metering<T>>(&mut self, inputs: &View<Updates<N>>, wave: &Wave<P>) -> Result<N> {
        add_up(&mut self.total, inputs, wave);
        for change in inputs.left_out() {
            let (Some(at_ms), Some(value)) = (change.at_ms, change.new.clone().or(change.old.clone())) else {
                continue;
            };
            let aside = Aside { wave: wave.number(), key: change.key, at_ms, value, cause: Cause::Forgotten };
            self.aside.push(aside, LISTED_MAX);
            self.unknown_ms.get_or_insert(at_ms);
        }
        for last in inputs.unconfirmed() {
            let (key, at_ms, value) = (last.key, last.at_ms(), last.value.clone());
            self.aside.push_once(Aside { wave: wave.number(), key, at_ms, value, cause: Cause::Doubted }, LISTED_MAX);
        }
        self.unknown_ms.take_if(|_| wave.params().leaves_out_forgotten());
        self.unknown_ms.map_or_else(|| inputs.check(), |at_ms| Err(Error::left_out(at_ms)))?;
        self.total.get()
    }
}
