//! What a client is told of one wave.

use crate::program::Program;
use crate::types::Wave;
use std::sync::Arc;
use wavefront_graph::{KeyDelta, SignalId, Value};

/// A value's place in a frame, and a place among its keys.
type FramePlace = (usize, usize);

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    /// The one in force in this wave, to which the signals' numbers belong.
    pub program: Arc<Program>,
    pub wave: Wave,
    pub time_ms: u64,
    /// The median of the nodes' clocks, if the wave logged another than `time_ms`. A snapshot does not tell.
    pub clock_ms: Option<u64>,
    pub snapshot: bool,
    /// In rising order of signal.
    pub values: Vec<(SignalId, Value)>,
    /// The selected signals that a change of the graph removed in this wave.
    pub removed: Vec<String>,
}

impl Frame {
    pub(crate) const VALUE_BYTES: usize = size_of::<(SignalId, Value)>();

    /// Another frame of the same wave.
    pub(crate) fn with(&self, values: Vec<(SignalId, Value)>, removed: Vec<String>) -> Self {
        Self { program: self.program.clone(), values, removed, ..*self }
    }

    /// The bytes of its signals with `per`.
    pub fn key_bytes(&self) -> usize {
        let parted = self.program.graph().has_keys().then_some(&self.values).into_iter().flatten();
        parted.map(|(_, value)| if let Value::Keys(keys) = value { keys.as_bytes().len() } else { 0 }).sum()
    }

    /// Its values from a place on, as far as about so many [`key_bytes`](Self::key_bytes) reach, and the place of the
    /// rest. A signal with `per` may be split. The first place is the default.
    pub fn part(
        &self,
        (mut nth, mut from): FramePlace,
        mut bytes: usize,
    ) -> (Vec<(SignalId, Value)>, Option<FramePlace>) {
        let mut values = vec![];
        while let Some((signal, value)) = self.values.get(nth).filter(|_| bytes > 0) {
            let (own, rest) = match value {
                Value::Keys(keys) => {
                    let (own, rest) = keys.piece(from, bytes);
                    bytes = bytes.saturating_sub(own.as_bytes().len());
                    (Value::Keys(own), rest)
                }
                other => (other.clone(), None),
            };
            values.push((*signal, own));
            (nth, from) = rest.map_or((nth + 1, 0), |rest| (nth, rest));
        }
        (values, (nth < self.values.len()).then_some((nth, from)))
    }

    /// Leaves one value for each signal with `per`, of which each cell has reported its own keys.
    pub(crate) fn join_parts(values: &mut Vec<(SignalId, Value)>) {
        let (mut joined, mut rest) = (Vec::with_capacity(values.len()), std::mem::take(values).into_iter().peekable());
        while let Some((signal, value)) = rest.next() {
            let Value::Keys(first) = value else {
                joined.push((signal, value));
                continue;
            };
            let mut deltas = vec![first];
            while let Some((_, Value::Keys(delta))) = rest.next_if(|&(next, _)| next == signal) {
                deltas.push(delta);
            }
            let whole = if deltas.iter().any(KeyDelta::is_whole) {
                KeyDelta::merged(&deltas)
            } else {
                KeyDelta::joined(&deltas)
            };
            joined.push((signal, Value::Keys(whole)));
        }
        *values = joined;
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty() && self.removed.is_empty()
    }

    /// Roughly the memory that holding it costs.
    pub fn weight_bytes(&self) -> usize {
        let text_bytes = |(_, value): &(SignalId, Value)| match value {
            Value::Json(text) | Value::Error(text) => text.len(),
            Value::Keys(keys) => keys.as_bytes().len(),
            _ => 0,
        };
        size_of::<Self>() + size_of_val(&self.values[..]) + self.values.iter().map(text_bytes).sum::<usize>()
    }
}
