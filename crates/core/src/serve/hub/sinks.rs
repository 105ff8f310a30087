//! The waves in which a named sink has had nothing to commit.

use super::audience::{ReaderGroup, Subscriber};
use crate::protocol::block::Quiet;
use crate::types::Wave;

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

    pub fn quiet(&self, group: &ReaderGroup, reader: &Subscriber) -> Option<Quiet> {
        let unsent = (reader.quiet_after, reader.after?);
        let (after, through) = match self.empty {
            (after, through) if through >= unsent.0 => (after, unsent.1),
            _ if self.sieve == 0 => unsent,
            sifted => sifted,
        };
        (after < through).then(|| Quiet { reader: group.as_reader_of(self.name.clone(), self.sieve), after, through })
    }
}
