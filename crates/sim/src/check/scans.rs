//! Holds the scans that clients got against the oracle.

use crate::report::{Promise, Violation};
use crate::time::{Micros, seconds};
use std::sync::Arc;
use wavefront_core::Wave;
use wavefront_graph::{SignalId, Value};
use wavefront_workload::Oracle;

/// A read of all keys of some signals, page by page.
#[derive(Clone)]
pub(crate) struct Scan {
    pub at: Micros,
    pub node: usize,
    pub names: Arc<[String]>,
    pub wave: Wave,
    pub values: Vec<(SignalId, Value)>,
}

/// A row for each plain value and each key, in order.
fn rows(values: &[(SignalId, Value)]) -> Vec<(SignalId, Option<u64>, Option<Value>)> {
    let mut rows = Vec::new();
    for (signal, value) in values {
        match value {
            Value::Keys(keys) => rows.extend(keys.iter().map(|(key, value)| (*signal, Some(key), value))),
            plain => rows.push((*signal, None, Some(plain.clone()))),
        }
    }
    rows.sort_by_key(|&(signal, key, _)| (signal, key));
    rows
}

impl Scan {
    /// The oracle has run its wave.
    pub fn check(&self, oracle: &Oracle) -> Result<(), Violation> {
        let signals = self.names.iter().filter_map(|name| oracle.graph().find(name));
        let (right, told) =
            (rows(&Vec::from_iter(signals.map(|id| (id, oracle.snapshot(id, None))))), rows(&self.values));
        let mut pairs = (0..right.len().max(told.len())).map(|place| (right.get(place), told.get(place)));
        pairs.find(|(right, told)| right != told).map_or(Ok(()), |(right, told)| {
            let Self { node, names, wave, .. } = self;
            let message = format!(
                "the scan of wave {wave} from n{node} has a wrong row; {told:?} stands for {right:?}, of {names:?}"
            );
            Err(Violation { promise: Promise::GlitchFree, at_s: seconds(self.at), message })
        })
    }
}
