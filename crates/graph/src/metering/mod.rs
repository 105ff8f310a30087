//! Dated amounts: where they come from, what they cost, and which period they belong to.

pub(crate) mod periods;
pub(crate) mod piece;
pub(crate) mod prices;
pub(crate) mod tracks;
