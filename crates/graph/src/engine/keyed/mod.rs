//! Keyed signals, which have a value for each key of a space and are held part by part.
//!
//! A [`KeyedCircuit`] has the parts that one engine owns or reads. Each keyed reactor has an [`Operator`], which runs
//! for each part with news. The frame around it keeps the values, and saves, mirrors and wakes the parts. The usual
//! runs of a wave go by [`slots`], once for all parts.

mod circuit;
mod generic;
pub(crate) mod groups;
mod growth;
mod lapses;
mod ledger;
pub(crate) mod metering;
mod operator;
mod part;
mod quarantine;
mod queue;
mod rows;
mod saved;
mod slots;
mod source;
mod start;
mod starts;
mod view;

pub use crate::storage::key_map::KeyMap;
pub(crate) use crate::types::amounts::Amounts;
pub use crate::types::amounts::{Run, Shape};
pub use crate::types::key_delta::KeyDelta;
pub(crate) use circuit::KeyedCircuit;
pub(crate) use generic::{KeyView, PerKey, absent_value};
pub(crate) use groups::{deal_report, have_moved_keys};
pub(crate) use ledger::Ledger;
pub(crate) use operator::{Operator, Output, Reach};
pub use operator::{Operators, Site};
pub(crate) use part::{News, Told};
pub(crate) use saved::{convert_part, has_grown, kept_by_part};
pub(crate) use slots::{FedRun, NewestMappings, Offer, PlacedKey, SlotPlan, Slotted};
pub(crate) use source::SourcePart;
pub(crate) use starts::KeyStarts;
pub(crate) use view::{KeyedWave, PartView};
