//! Lists the readings that were set aside, whichever protocol asks.

use crate::Handle;
use crate::access::Grant;
use crate::selecting::{Patterns, select};
use crate::serving::in_time;
use wavefront_core::Refusal;
use wavefront_core::history::{Finding, Inquiry, SetAsideReport};

/// Of the matching signals that the caller may read or write. Only one that may read all learns that a pattern matches nothing.
pub async fn list(handle: &Handle, caller: &Grant, patterns: Patterns) -> Result<SetAsideReport, Refusal> {
    let selection = if caller.may_read("*") {
        select(handle, patterns, false).await?
    } else {
        patterns.among(handle.program()?, |_, _| true).await.0
    };
    let Finding::SetAside(mut report) = in_time(handle.inquire(Inquiry::SetAside(selection.clone()))).await? else {
        unreachable!("the node answers each inquiry in kind")
    };
    let graph = selection.program.graph();
    let may_write = |name: &str| caller.may_write(name) && graph.source(name).is_ok();
    report.signals.retain(|signal| caller.may_read(&signal.name) || may_write(&signal.name));
    Ok(report)
}
