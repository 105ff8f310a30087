//! The values of a `close` and an `invoice`.

use crate::{Custom, Number};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How much a running total grew from `start_ms` up to, but not including, `end_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statement<N = i64> {
    pub start_ms: u64,
    pub end_ms: u64,
    pub amount: N,
}

/// A [`Statement`] with its revision. A reader may take either type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closing<N = i64> {
    pub start_ms: u64,
    pub end_ms: u64,
    pub amount: N,
    /// 0 when the period first closes. `None` before any has, and in waves of format 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

impl Custom for Statement<i64> {
    const NAME: &str = "statement";
}

impl Custom for Statement<f64> {
    const NAME: &str = "float_statement";
}

impl<N: Number> Custom for Closing<N>
where
    Statement<N>: Custom,
{
    const NAME: &str = Statement::<N>::NAME;
}

/// One period's statement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Invoice<N = i64> {
    pub start_ms: u64,
    pub end_ms: u64,
    /// The sum of the lines' amounts.
    pub amount: N,
    /// 0 when the period first closes, and `None` before any has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    /// The amount, less the last one that was stated for this period.
    pub difference: N,
    /// Whether the `meter` has reported up to the period's end, and left no gap in it. `None` without that param.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub complete: Option<bool>,
    /// How much of the period no interval covers, between each key's first and last. This and the next are `None`
    /// without a `meter`, and for a period with readings from before version 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_ms: Option<u64>,
    /// How much of it estimates cover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub estimated_ms: Option<u64>,
    pub lines: BTreeMap<String, Item<N>>,
}

impl Custom for Invoice<i64> {
    const NAME: &str = "itemized_statement";
}

impl Custom for Invoice<f64> {
    const NAME: &str = "float_itemized_statement";
}

/// What one line comes to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Item<N = i64> {
    pub quantity: N,
    pub amount: N,
}
