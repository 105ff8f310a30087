//! Dated amounts: where they come from, what they cost, and which period they belong to.

pub(crate) mod batches;
pub(crate) mod invoices;
pub(crate) mod lapsed;
pub(crate) mod long_spans;
pub(crate) mod periods;
pub(crate) mod pile;
pub(crate) mod prices;
pub(crate) mod quotient;
pub(crate) mod tracks;

pub(crate) use crate::types::calendar::QUARTER_HOUR_MS;
pub(crate) use crate::types::timeline::{first_difference, step_at};
