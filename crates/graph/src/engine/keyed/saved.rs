//! Reads and converts a part's saved state, for a change of the graph.

use super::{KeyMap, SourcePart};
use crate::storage::chunk::scoped;
use crate::types::append::append;
use crate::types::piece::Scalar;
use crate::{Chunk, Kept, Result, SignalState, Value};

/// The state's chunks are in scope.
pub(crate) fn kept_by_part(state: &SignalState, is_source: bool) -> Result<Kept> {
    if !is_source || state.state.is_empty() {
        return Ok(Kept { has_updates: state.outputs.last_change > 0, from_ms: u64::MAX, ..Kept::default() });
    }
    let (values, source): (KeyMap<Value>, SourcePart) = postcard::from_bytes(&state.state)?;
    Ok(source.kept(!values.is_empty()))
}

/// Whether any key of a reactor's part shows something but 0. The state's chunks are in scope.
pub(crate) fn has_grown(state: &SignalState) -> Result<bool> {
    let (values, _) = postcard::take_from_bytes::<KeyMap<Value>>(&state.state)?;
    Ok(values.unordered().any(|(_, value)| Scalar::of_value(value).is_none_or(|it| it.to_float() != 0.0)))
}

/// With each value that a key shows, or that a source keeps, in another `Custom` type.
pub(crate) fn convert_part(
    state: &SignalState,
    is_source: bool,
    convert: &dyn Fn(&Value) -> Result<Value>,
) -> Result<(Vec<u8>, Vec<Chunk>)> {
    // An operator's own bytes name chunks by their places, so those stay.
    let (root, chunks) = scoped(&state.chunks, || {
        let ((old, rest), mut root) = (postcard::take_from_bytes::<KeyMap<Value>>(&state.state)?, Vec::new());
        let mut values = KeyMap::default();
        for (key, value) in old.iter() {
            values.insert(key, if value.is_error() { value.clone() } else { convert(value)? });
        }
        append(&mut root, &values)?;
        if !is_source {
            return Result::<_>::Ok([&root, rest].concat());
        }
        let mut source: SourcePart = postcard::from_bytes(rest)?;
        source.convert(convert)?;
        append(&mut root, &source)?;
        Ok(root)
    });
    Ok((root?, chunks))
}
