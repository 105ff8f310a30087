//! The statements of an `invoice`. One [`Terms`] serves any number of keys, each of which has a [`Book`] with a [`Page`] for
//! each period.
//!
//! A page keeps a few numbers for each line, and no amounts. What those cannot tell is asked of the [`Past`].

mod book;
mod coverage;
mod gaps;
mod grid;
mod page;
mod readings;
mod sources;
mod spells;
mod terms;

pub(crate) use crate::model::terms::{Invoice, Item};
pub(crate) use book::{Book, MeterReach, Tip, TipWords};
pub(crate) use coverage::Changed;
pub(crate) use grid::by_quarters;
pub(crate) use page::Page;
pub(crate) use readings::Readings;
pub(crate) use sources::Source;
pub(crate) use spells::{SpellList, SpellTable};
pub(crate) use terms::{LineInput, Terms};

use crate::SignalId;
use crate::types::amounts::Amounts;
use std::borrow::Cow;
use std::ops::Range;

/// The facts behind one book, as they are after the open wave.
pub(crate) trait Past {
    /// Adds the input's amounts in these times, and maybe others. Tells the times for which some are lost.
    fn amounts(&self, input: &LineInput, times: Range<u64>, out: &mut Amounts) -> Option<Range<u64>>;

    fn readings(&self, source: SignalId) -> Readings<'_>;

    /// What the open wave has changed of those, [joined](Changed::joined).
    fn changed(&self, source: SignalId) -> Cow<'_, [Changed]>;

    /// Whether it will bring these times in later waves, as amounts of no input, since they are too long for one.
    fn puts_off(&self, _times: &Range<u64>) -> bool {
        false
    }
}
