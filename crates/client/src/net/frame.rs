//! What a sink receives.

use super::Error;
use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, OnceLock};
use wavefront_graph::{Data, Labels, Naming, SignalId, Value};
use wavefront_proto::{Signal, Signals};

/// The values of one wave: those that changed, or all in a snapshot. Every earlier wave is complete.
#[derive(Clone)]
pub struct Frame {
    pub wave: u64,
    pub time_ms: u64,
    pub snapshot: bool,
    /// The matching signals that a change of the graph removed in this wave.
    pub removed: Vec<String>,
    values: Vec<(SignalId, Value)>,
    names: Arc<Names>,
}

/// The signals of one subscription.
#[derive(Default)]
pub(super) struct Names {
    pub graph: u64,
    signals: Vec<Signal>,
    by_name: OnceLock<HashMap<String, SignalId>>,
}

impl Names {
    pub fn new(Signals { graph, signals, .. }: Signals) -> Arc<Self> {
        Arc::new(Self { graph, signals, by_name: OnceLock::new() })
    }

    fn signal(&self, id: SignalId) -> Option<&Signal> {
        self.signals.get(self.signals.binary_search_by_key(&id.0, |signal| signal.number).ok()?)
    }

    fn name(&self, id: SignalId) -> &str {
        self.signal(id).map_or("", |signal| &signal.name)
    }

    fn find(&self, name: &str) -> Option<SignalId> {
        let index = || self.signals.iter().map(|signal| (signal.name.clone(), SignalId(signal.number))).collect();
        self.by_name.get_or_init(index).get(name).copied()
    }
}

impl Frame {
    pub(super) fn new(frame: &wavefront_proto::Frame, names: Arc<Names>) -> Self {
        Self {
            wave: frame.wave,
            time_ms: frame.time_ms,
            snapshot: frame.snapshot,
            removed: frame.removed.clone(),
            values: frame.unpack(),
            names,
        }
    }

    /// `None` if the signal is not in this frame, and an error if its value is one or has another type.
    pub fn get<T: Data>(&self, name: &str) -> Option<Result<T, Error>> {
        Some(T::from_value(self.value(name)?).map_err(|error| Error::NoValue(error.to_string())))
    }

    pub fn value(&self, name: &str) -> Option<&Value> {
        let at = self.values.binary_search_by_key(&self.names.find(name)?, |(id, _)| *id).ok()?;
        Some(&self.values[at].1)
    }

    /// `int`, `float`, `bool`, `keyed` or the name of a user's type, in this wave's graph. A signal with `per` is `keyed`.
    pub fn value_type(&self, name: &str) -> Option<&str> {
        let signal = self.names.signal(self.names.find(name)?)?;
        Some(if signal.per.is_empty() { &signal.r#type } else { "keyed" })
    }

    /// Where a signal's keys and values have names.
    pub fn naming(&self, name: &str) -> Naming {
        self.names.find(name).and_then(|id| self.names.signal(id)).map(super::lookup::naming).unwrap_or_default()
    }

    pub(super) fn labelled(&self, labels: &mut Labels) -> Self {
        let mut frame = self.clone();
        for (id, value) in &mut frame.values {
            let Some(signal) = self.names.signal(*id) else { continue };
            match (super::lookup::naming(signal), signal.per.is_empty()) {
                (naming, _) if naming.is_empty() => {}
                (naming, true) => *value = labels.value(&naming, value),
                (naming, false) => *value = labels.keyed_json(&naming, value),
            }
        }
        frame
    }

    /// Each signal's name and value.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &Value)> {
        self.values.iter().map(|(id, value)| (self.names.name(*id), value))
    }

    /// The values under the signal numbers of this wave's [graph](super::Client::graph), rising.
    pub fn by_number(&self) -> &[(SignalId, Value)] {
        &self.values
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty() && self.removed.is_empty()
    }
}

impl fmt::Debug for Frame {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {} at {} ", if self.snapshot { "snapshot" } else { "wave" }, self.wave, self.time_ms)?;
        out.debug_map().entries(self.iter()).finish()
    }
}
