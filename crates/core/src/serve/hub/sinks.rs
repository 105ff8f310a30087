//! The waves in which a named sink has had nothing to commit.

use super::audience::{Group, Reader};
use crate::protocol::block::Quiet;
use crate::types::Wave;
use wavefront_graph::RuleSet;

pub struct Sink {
    pub name: String,
    /// As in [`Reading::Subscribe`](crate::Reading::Subscribe).
    pub sieve: u8,
    /// It has had no values after the first of these waves, and through the second.
    pub empty: (Wave, Wave),
}

impl Sink {
    pub fn new(name: String, sieve: u8, after: Wave) -> Self {
        Self { name, sieve, empty: (after, after) }
    }

    pub fn note_empty(&mut self, after: Option<Wave>, through: Wave) {
        self.empty = (after.unwrap_or(self.empty.0), through);
    }

    pub fn quiet(&self, group: &Group, reader: &Reader) -> Option<Quiet> {
        let unsent = (reader.quiet_after, reader.after?);
        // A node of version 4 would not find a position that holds for one sieve alone.
        let sieve = if group.selection.program.graph().rule_set() >= RuleSet::Five { self.sieve } else { 0 };
        let (after, through) = match self.empty {
            _ if sieve != self.sieve => unsent,
            (after, through) if through >= unsent.0 => (after, unsent.1),
            _ if sieve == 0 => unsent,
            sifted => sifted,
        };
        (after < through).then(|| Quiet { reader: group.as_reader_of(self.name.clone(), sieve), after, through })
    }
}
