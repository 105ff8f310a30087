//! Turns the values and states of one graph into those of the next.

use crate::engine::plain::{convert_state, only_record, refusal};
use crate::model::keyed::Keys;
use crate::types::guard::{Activity, isolate_for_a_writer, name_subject, on_signal, watched};
use crate::{Error, Graph, GraphError, SignalId, SignalState, Value};

impl Graph {
    /// What such a reactor starts from, given the state of the one that it replaces.
    #[doc(hidden)]
    pub fn carry_record(&self, id: SignalId, replaced: &SignalState) -> Result<SignalState, GraphError> {
        only_record(replaced).map_err(|error| refusal(self, id, &error))
    }

    /// A value of the signal that this one `was`, in this one's type.
    pub fn carry_value(&self, id: SignalId, old: &Graph, was: SignalId, value: Value) -> Result<Value, GraphError> {
        if self.has_other_keys(id, old, was) && !value.is_error() {
            return Ok(Keys::no_change());
        }
        let Some(convert) = self.conversion(id, old, was).filter(|_| !value.is_error()) else { return Ok(value) };
        if self.widens(id, old, was) {
            return convert(&value).map_err(|error| self.failed_conversion(id, &error));
        }
        let name = self.value_type(id).name();
        let converted = isolate_for_a_writer(move || {
            name_subject("the migration to type", name);
            on_signal(id, || convert(&value))
        });
        converted.flatten().map_err(|error| self.failed_conversion(id, &error))
    }

    /// As [`carry_value`](Self::carry_value), for all values in a saved state.
    pub fn carry_state(
        &self,
        id: SignalId,
        old: &Graph,
        was: SignalId,
        state: SignalState,
    ) -> Result<SignalState, GraphError> {
        if let Some(part) = self.part(id) {
            return self.carry_part(part.signal, old, old.visible(was), state);
        }
        let SignalState { value, mut state, outputs, mut chunks } = state;
        if let Some(convert) = self.conversion(id, old, was).filter(|_| !state.is_empty()) {
            crate::storage::chunk::set_chunk_bytes(self.kinds().chunk_bytes());
            let converted = || watched(Activity::State, || convert_state(old, was, &state, &chunks, &*convert));
            (state, chunks) = on_signal(id, converted).map_err(|error| self.failed_conversion(id, &error))?;
        }
        Ok(SignalState { value: self.carry_value(id, old, was, value)?, state, outputs, chunks })
    }

    fn carry_part(
        &self,
        id: SignalId,
        old: &Graph,
        was: SignalId,
        part: SignalState,
    ) -> Result<SignalState, GraphError> {
        let conversion = self.conversion(id, old, was);
        let Some(convert) = conversion.filter(|_| !part.state.is_empty()) else { return Ok(part) };
        crate::storage::chunk::set_chunk_bytes(self.kinds().chunk_bytes());
        let converted =
            || watched(Activity::State, || crate::engine::keyed::convert_part(&part, self.is_source(id), &*convert));
        let (state, chunks) = on_signal(id, converted).map_err(|error| self.failed_conversion(id, &error))?;
        Ok(SignalState { state, chunks, ..part })
    }

    fn failed_conversion(&self, id: SignalId, error: &Error) -> GraphError {
        let problem = format!("the migration to type {} failed: {error}", self.value_type(id).name());
        GraphError::about(self.role(id), self.name(id), problem)
    }
}
