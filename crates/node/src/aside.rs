//! Lists the readings that were set aside, whichever protocol asks.

use crate::Handle;
use crate::access::Grant;
use crate::selecting::select;
use crate::serving::{aside_if, in_time};
use wavefront_core::history::{Finding, Inquiry, SetAsideReport};
use wavefront_core::{Refusal, Selection};

/// Of the matching signals that the caller may read or write. Only one that may read all learns that a pattern matches nothing.
pub async fn list(handle: &Handle, caller: &Grant, patterns: Vec<String>) -> Result<SetAsideReport, Refusal> {
    let selection = if caller.may_read("*") {
        select(handle, patterns, false).await?
    } else {
        let program = handle.program()?;
        aside_if(true, move || Selection::lenient(program, patterns.into())).await
    };
    let Finding::SetAside(mut report) = in_time(handle.inquire(Inquiry::SetAside(selection.clone()))).await? else {
        unreachable!("the node answers each inquiry in kind")
    };
    let graph = selection.program.graph();
    let may_write = |name: &str| caller.may_write(name) && graph.source(name).is_ok();
    report.signals.retain(|signal| caller.may_read(&signal.name) || may_write(&signal.name));
    Ok(report)
}
