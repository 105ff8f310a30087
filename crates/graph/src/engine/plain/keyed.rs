//! Runs an engine's keyed signals between its plain ones.
//!
//! Each has a slot, so that it is written and imported like any other. The slot has no state and never has news.

use super::circuit::Circuit;
use super::passing::Tidings;
use super::{Facts, Passed};
use crate::types::guard::on_signal;
use crate::{SignalId, Value};
use bytes::Bytes;

impl Circuit {
    /// Reports the plain and the keyed sources in one order.
    #[inline(never)]
    pub(super) fn settle_all_sources(&mut self, changed: &mut dyn FnMut(SignalId, &Value)) {
        let mut changes = Vec::new();
        let mut note = |id, value: &Value| changes.push((id, value.clone()));
        self.settle_sources(&mut note);
        while self.keyed.next_id().is_some_and(|id| self.held.graph.is_source(id)) {
            self.run_keyed(&mut note);
        }
        changes.sort_by_key(|&(id, _)| id);
        changes.iter().for_each(|(id, value)| changed(*id, value));
    }

    #[inline(never)]
    pub(super) fn run_keyed(&mut self, changed: &mut dyn FnMut(SignalId, &Value)) {
        let id = self.keyed.next_id().expect("one is next");
        self.held.running = id;
        let facts = Facts::of(&self.held, &self.board);
        let ran = on_signal(id, || self.keyed.run_next(facts));
        ran.delta.into_iter().for_each(|delta| changed(id, &Value::Keys(delta)));
        self.passed_on.extend(ran.told.into_iter().map(|told| (id, Passed(Tidings::Keyed(told.into())))));
        self.passed_on.extend(ran.starts.into_iter().map(|(part, starts)| (id, Passed(Tidings::Starts(part, starts)))));
        self.passed_on.extend(ran.jumps.into_iter().map(|(part, keys)| (id, Passed(Tidings::JumpedKeys(part, keys)))));
        if ran.has_stopped {
            self.passed_on.push((id, Passed(Tidings::Stopped)));
            self.stop_gathering(id);
        }
        if let Some(gathered) = ran.gathered {
            self.passed_on.push((id, Passed(Tidings::Gathered(gathered.clone()))));
            self.hear_gathered(id, gathered);
        }
    }

    /// No result of the final side would be right without some of its keys.
    pub(super) fn stop_gathering(&mut self, id: SignalId) {
        for unit in self.held.graph.parts_of(id, false).chain([id]) {
            self.quarantine(unit, &"it lacks some keys, whose parts are quarantined".into());
        }
    }

    /// Takes what a partial side of this reactor tells. If the reactor is a plain one, it then runs.
    pub(super) fn hear_gathered(&mut self, id: SignalId, gathered: Bytes) {
        self.held.gathered.entry(id).or_default().push(gathered);
        if let Some(place) = self.place(id) {
            self.marked.insert(self.reactors[place].wake_edge);
        }
    }
}
