//! What clients saw of waves that were later withheld. The oracle has the quarantine in them, and the clients must not.
//! Nor may they have seen different numbers.

use super::Explained;
use super::ledger::{Ledger, Sighting};
use crate::report::{Promise, Violation};
use crate::time::seconds;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_core::Wave;
use wavefront_graph::{Graph, SignalId, Value};

#[derive(Default)]
pub(super) struct Withheld<'a> {
    /// The reactors that this wave is withheld for, and all downstream of them.
    signals: BTreeSet<SignalId>,
    causes: Vec<&'a str>,
    seen: RefCell<BTreeMap<SignalId, i64>>,
}

impl<'a> Withheld<'a> {
    pub fn in_wave(ledger: &'a Ledger, graph: &Graph, wave: Wave) -> Self {
        let mut withheld = Self::default();
        for (name, (_, cause)) in &ledger.quarantines {
            if ledger.withheld.get(name).is_some_and(|waves| waves.contains(&wave)) {
                let mut found = Vec::from_iter(graph.find(&name.0));
                while let Some(signal) = found.pop() {
                    found.extend(graph.readers(signal).iter().filter(|_| !withheld.has(signal)));
                    withheld.signals.insert(signal);
                }
                withheld
                    .causes
                    .extend(ledger.openly_stopped.get(name).is_none_or(|&from| wave < from).then_some(&**cause));
            }
        }
        withheld
    }

    pub fn has(&self, signal: SignalId) -> bool {
        self.signals.contains(&signal)
    }

    pub fn is_empty(&self) -> bool {
        self.signals.is_empty()
    }

    pub fn is_about(&self, graph: &Graph, explained: &Explained) -> bool {
        !self.is_empty() && graph.find(&explained.found.signal).is_some_and(|signal| self.has(signal))
    }

    pub fn check(&self, Sighting { at, client, frame, .. }: &Sighting) -> Result<(), Violation> {
        let is_rewritten = |(signal, value): &&(SignalId, Value)| match value {
            _ if !self.has(*signal) => false,
            Value::Error(error) => self.causes.iter().any(|it| error.contains(it)),
            &Value::Int(int) => *self.seen.borrow_mut().entry(*signal).or_insert(int) != int,
            _ => false,
        };
        let Some((_, value)) = frame.values.iter().find(is_rewritten) else { return Ok(()) };
        let message = format!("c{client} got {value:?} in wave {}, which others may have seen otherwise", frame.wave);
        Err(Violation { promise: Promise::GlitchFree, at_s: seconds(*at), message })
    }
}
