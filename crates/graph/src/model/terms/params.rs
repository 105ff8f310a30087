//! The params of `linear`, `pick` and `so_far`.

use crate::Number;
use crate::types::calendar::{DayStart, Period, Zone};
use serde::{Deserialize, Serialize};

/// The group of the keys that have none.
pub const NO_GROUP: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PickParams {
    pub key: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "N: Number")]
pub struct LinearParams<N = i64> {
    /// One for each input.
    pub weights: Vec<N>,
    #[serde(default)]
    pub offset: N,
    #[serde(default = "one")]
    pub divisor: N,
}

fn one<N: Number>() -> N {
    N::from(1)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeriodParams {
    pub zone: Zone,
    pub period: Period,
    /// Midnight, if left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub day_from: Option<DayStart>,
}
