//! The slotted plan, which takes a wave's usual runs once for all parts.
//!
//! A key has a *slot*, which one lookup finds when the key is written. The slot's *row* has the key's values, its newest
//! mappings and a few words of each operator. A signal hands its runs to its readers in one [`SlotFeed`], each with its slot.
//! An operator may decline any run, which then goes to its part's [`run`](super::Operator::run). That defines the result.
//!
//! A row is a write-back cache over the parts' maps. The maps always have all keys and errors, and may lag in numbers
//! only. Nothing that an engine shows or saves depends on what the rows hold. See `journal/slots.md`.

mod feed;
mod layout;
mod mappings;
mod offer;
mod table;
mod values;
mod write_back;

pub(crate) use feed::FedRun;
pub(super) use feed::SlotFeed;
pub(super) use layout::{Lane, SignalSlots, lay_out};
pub(crate) use mappings::{NewestMappings, PlacedKey};
pub(super) use offer::{Declined, OwnWords};
pub(crate) use offer::{Offer, SlotPlan, Slotted};
pub(crate) use table::KeySlot;
pub(super) use table::{RowTable, SlotColumn};
pub(super) use values::Given;

/// Holds between waves. An error tells what is wrong.
pub(crate) type Invariant = Result<(), &'static str>;

pub(super) fn holds(is_true: bool, condition: &'static str) -> Invariant {
    is_true.then_some(()).ok_or(condition)
}
