//! What `Resolve` shows to a token that is limited to patterns.

use super::status;
use crate::Handle;
use crate::access::{Denial, Grant};
use crate::selecting::select;
use crate::serving::aside_if;
use tonic::Status;
use wavefront_core::{Refusal, Selection};
use wavefront_graph::pattern_matches;

/// Those of the matching signals that the caller may read or write. It learns nothing of the others.
pub async fn select_usable(handle: &Handle, caller: &Grant, patterns: Vec<String>) -> Result<Selection, Status> {
    if caller.may_read("*") {
        return select(handle, patterns, false).await.map_err(status);
    }
    let hidden = || Denial::Forbidden(format!("a pattern matches no signal that {} may use", caller.holder)).into();
    let Selection { program, patterns, signals, keys } =
        select(handle, patterns, false).await.map_err(|refusal| match refusal {
            Refusal::Invalid(_) => hidden(),
            refusal => status(refusal),
        })?;
    let caller = caller.clone();
    let narrow = move || {
        let graph = program.graph();
        let is_usable =
            |&id: &_| caller.may_read(graph.name(id)) || graph.is_source(id) && caller.may_write(graph.name(id));
        let signals: Vec<_> = signals.iter().copied().filter(is_usable).collect();
        let has_match = |pattern: &String| match graph.find(pattern) {
            Some(id) => signals.binary_search(&id).is_ok(),
            None => signals.iter().any(|&id| pattern_matches(pattern, graph.name(id))),
        };
        patterns.iter().all(has_match).then(|| Selection {
            program: program.clone(),
            patterns,
            signals: signals.into(),
            keys,
        })
    };
    aside_if(true, narrow).await.ok_or_else(hidden)
}
