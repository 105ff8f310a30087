//! What an engine keeps of a signal, which follows from how its reactors read it.

use crate::{Graph, SignalId};
use std::ops::BitOrAssign;

/// A set of ways to hold a signal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Use(u8);

impl Use {
    pub const NONE: Self = Self(0);
    const HELD: u8 = 1;
    const EACH_UPDATE: u8 = 2;
    const PAST: u8 = 4;
    /// A copy of a source that has its value has all else too.
    pub const VALUE: Self = Self(0b1111);
    pub const OWN: Self = Self(0b1_1111);

    /// Whether what an engine saves with this use suffices for the other.
    pub fn covers(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl BitOrAssign for Use {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Graph {
    /// A signal's inputs, each with what its engine does with it.
    #[doc(hidden)]
    pub fn uses(&self, id: SignalId) -> impl Iterator<Item = (SignalId, Use)> {
        let ported = (!self.is_source(id)).then(|| self.ported(id)).into_iter().flatten();
        ported.map(|(input, port)| match port.reads_value || !self.is_source(input) {
            true => (input, Use::VALUE),
            false => {
                let (each_update, past) = (u8::from(port.reads_each_update), u8::from(port.reads_past));
                (input, Use(Use::HELD | (each_update * Use::EACH_UPDATE) | (past * Use::PAST)))
            }
        })
    }

    /// The sources of the formulas that a signal reads over time.
    #[doc(hidden)]
    pub fn formula_sources(&self, id: SignalId) -> Vec<SignalId> {
        let formulas = (!self.is_source(id)).then(|| self.formulas(id)).into_iter().flatten();
        formulas.flat_map(|formula| Vec::from_iter(formula.sources().map(|(source, _)| source))).collect()
    }
}
