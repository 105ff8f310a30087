//! The kinds that add up, price and divide amounts, by key.
//!
//! No kind keeps an amount that has its price. A wave's amounts are first booked as the wave before would have booked them. Where a price,
//! a mapping or a wiring has changed, the key's amounts are then [pulled](Puller) from the facts, and moved.

mod bill;
mod close;
mod costs;
mod deferred;
mod dividing;
mod doubts;
mod early;
mod grain;
mod intake;
mod invoice;
mod linear;
mod mapping;
mod periods;
mod plans;
mod pull;
mod so_far;
mod total;
mod waiting;
mod wiring;

pub(crate) use bill::KeyedBill;
pub(crate) use close::KeyedClose;
pub(crate) use deferred::{Deferred, Deferring};
pub(crate) use doubts::{doubt_in, doubts_of, is_dated};
pub(crate) use grain::{Bounds, Grain, Sums, Teller, common, takes_amounts};
pub(crate) use intake::{KeyNews, KeyedIntake, amounts_of, value_of};
pub(crate) use invoice::KeyedInvoices;
pub(crate) use linear::KeyedLinear;
pub(crate) use mapping::Mapping;
pub(crate) use periods::by_periods;
pub(crate) use pull::{Puller, Sought};
pub(crate) use so_far::KeyedSoFar;
pub(crate) use total::KeyedTotal;
pub(crate) use wiring::{Lead, leads_of};
