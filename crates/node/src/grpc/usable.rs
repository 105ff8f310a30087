//! What `Resolve` shows to a token that is limited to patterns.

use super::status;
use crate::Handle;
use crate::access::{Denial, Grant};
use crate::selecting::{Patterns, select};
use tonic::Status;
use wavefront_core::Selection;

/// Those of the matching signals that the caller may read or write. It learns nothing of the others.
pub async fn select_usable(handle: &Handle, caller: &Grant, patterns: Patterns) -> Result<Selection, Status> {
    if caller.may_read("*") {
        return select(handle, patterns, false).await.map_err(status);
    }
    let (program, grant) = (handle.program().map_err(status)?, caller.clone());
    let (selection, is_complete) = patterns
        .among(program, move |graph, (id, name)| grant.may_read(name) || graph.is_source(id) && grant.may_write(name))
        .await;
    let hidden = || Denial::Forbidden(format!("a pattern matches no signal that {} may use", caller.holder)).into();
    is_complete.then_some(selection).ok_or_else(hidden)
}
