//! Keeps a late copy of a command from undoing what came after it.
//!
//! A client that gets no answer sends its command to another node, and the first copy may come at any later time. Each
//! copy names a wave that was saved before it was sent. The copy that takes effect does so in a later wave than any
//! that the others name, and puts up a fence there.

use crate::protocol::Command;
use crate::types::Wave;
use std::collections::BTreeMap;

/// Past this many, one fence stands for all.
const FENCES_MAX: usize = 10_000;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum FenceSubject {
    Sink(String),
    Member(String),
    Evicted(String),
}

impl FenceSubject {
    fn of(command: &Command) -> Option<Self> {
        Some(match command {
            Command::CommitSink { sink, .. } | Command::DropSink { sink } => Self::Sink(sink.clone()),
            Command::Drain { node, .. } => Self::Member(node.clone()),
            Command::Dismiss { node } => Self::Evicted(node.clone()),
            Command::ConfirmGraph { .. } | Command::ConfirmLeft { .. } => return None,
            Command::Vouch { .. } | Command::Recover { .. } => return None,
        })
    }
}

pub struct Fences {
    for_all: Wave,
    by_subject: BTreeMap<FenceSubject, Wave>,
    latest: Wave,
}

impl Fences {
    /// Earlier leaders may have put up fences as far as this wave.
    pub fn new(last: Wave) -> Self {
        Self { for_all: last, by_subject: BTreeMap::new(), latest: last }
    }

    /// Whether a command that was sent once `as_of` was saved may take effect in this wave.
    pub fn pass(&mut self, command: &Command, as_of: Wave, wave: Wave) -> bool {
        let Some(subject) = FenceSubject::of(command) else { return true };
        if !(self.by_subject.get(&subject).map_or(self.for_all, |&own| own)..wave).contains(&as_of) {
            return false;
        }
        // A commit only ever raises a position, so its copies do no harm until a drop.
        if !matches!(command, Command::CommitSink { .. }) {
            self.by_subject.insert(subject, wave);
            self.latest = wave;
        }
        if self.by_subject.len() > FENCES_MAX {
            *self = Self::new(wave);
        }
        true
    }

    pub fn latest(&self) -> Wave {
        self.latest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_stops_the_earlier_commands_of_its_subject_however_many_follow() {
        let drop = |number: usize| Command::DropSink { sink: number.to_string() };
        let commit = |number: usize| Command::CommitSink { sink: number.to_string(), wave: 1, holder: None };
        let mut fences = Fences::new(5);
        assert!(!fences.pass(&commit(0), 4, 10) && !fences.pass(&commit(0), 10, 10));
        assert!(fences.pass(&commit(0), 5, 10) && fences.pass(&drop(0), 5, 10) && fences.pass(&commit(1), 5, 11));
        for number in 1..2 * FENCES_MAX {
            let wave = 11 + number as Wave;
            assert!(fences.pass(&drop(number), wave - 1, wave) && fences.by_subject.len() <= FENCES_MAX);
            assert!(!fences.pass(&drop(0), 9, wave) && !fences.pass(&commit(number), wave - 1, wave + 1));
        }
    }
}
