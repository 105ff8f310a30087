//! The calls of an engine that only past rules know. Under the present rules they do nothing.

use super::OldEngine;
use crate::engine::plain::ByRules;
use crate::{Engine, Graph, GraphError, Provenance, SetAside, SignalId, SignalState, Slot, Value};

#[doc(hidden)]
impl Engine {
    #[inline]
    fn past(&mut self) -> Option<&mut OldEngine> {
        if let ByRules::Past(engine) = &mut self.0 { Some(engine) } else { None }
    }

    pub fn kept_out(&self, id: SignalId) -> Option<&SetAside> {
        if let ByRules::Past(engine) = &self.0 { engine.kept_out(id) } else { None }
    }

    pub fn note_time_of_states(&mut self, time_ms: u64) {
        self.past().into_iter().for_each(|engine| engine.note_time_of_states(time_ms));
    }

    #[inline]
    pub fn set_provenance(&mut self, provenance: Provenance) {
        self.past().into_iter().for_each(|engine| engine.set_provenance(provenance));
    }

    pub fn note_replaced(&mut self, slot: Slot, key: u64, value: Value, at_ms: Option<u64>, revision: u64) {
        if let Some(engine) = self.past() {
            engine.note_replaced(slot, key, value, at_ms, revision);
        }
    }

    pub fn take_over<'a>(
        &mut self,
        old: &Graph,
        saved: impl Fn(SignalId) -> Option<&'a SignalState>,
    ) -> Result<(), GraphError> {
        self.past().map_or(Ok(()), |engine| engine.take_over(old, saved))
    }
}
