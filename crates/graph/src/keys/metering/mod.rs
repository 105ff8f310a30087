//! The kinds that add up, price and divide amounts, by key.

mod total;

pub(crate) use total::KeyedTotal;
