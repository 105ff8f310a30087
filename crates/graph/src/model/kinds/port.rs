//! What a kind says of one of its inputs.

use crate::ValueType;

/// One declared input or list of inputs.
#[derive(Clone, Copy)]
pub struct Port {
    pub value_type: ValueType,
    pub is_list: bool,
    pub reads_value: bool,
    pub reads_each_update: bool,
    pub reads_past: bool,
}

impl Port {
    /// Whether the engine may give it one tally in place of many sources.
    pub(crate) fn is_tally(&self) -> bool {
        self.is_list && !self.reads_value && !self.reads_each_update
    }
}
