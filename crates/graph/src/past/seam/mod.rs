//! All that live code may name of `past`. The methods that `past` gives live code are here too.

mod engine;
mod graph;
pub(crate) mod history;

pub(crate) use super::board::OldBoard;
pub(crate) use super::counted::Counted;
pub(crate) use super::engine::OldEngine;
pub(crate) use super::graph::former_prices::FormerPrices;
pub(crate) use super::graph::formers::Former;
pub(crate) use super::graph::recollection::Recollections;
pub(crate) use super::graph::tenures::Tenure;
pub(crate) use super::graph::untraced::Untraced;
pub(crate) use super::graph::uses::Wants;
pub(crate) use super::graph::{Traces, convert_source};
pub(crate) use super::history::{InheritedPrice, OldPast, Stays, Tape, converting_histories, stay_hash_of};
pub(crate) use super::standard::bill::Legacy;
pub(crate) use super::standard::periods::Opening;
pub(crate) use super::standard::register as register_old_kinds;
pub(crate) use super::upgrade::converting;
pub(crate) use super::upgrade::meters::{census, complete_peak, energy, peak, register};
