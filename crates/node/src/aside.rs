//! Lists the readings that were set aside, whichever protocol asks.

use crate::Handle;
use crate::access::Caller;
use crate::scanning::{self, Scan};
use crate::selecting::{Patterns, select};
use futures_util::TryStreamExt;
use std::collections::BTreeMap;
use wavefront_core::history::{Finding, Inquiry, SetAsideBy, SetAsideReport};
use wavefront_core::{Refusal, Selection};
use wavefront_graph::{Graph, SetAside};

/// Of the matching signals that the caller may read or write. Only one that may read all learns that a pattern matches nothing.
pub async fn list(handle: &Handle, caller: &Caller, patterns: Patterns) -> Result<SetAsideReport, Refusal> {
    let selection = if caller.may_read("*") {
        select(handle, patterns, false).await?
    } else {
        patterns.among(handle.program()?, |_, _| true).await.0
    };
    let mut report = ask(&handle.on_behalf_of(caller), selection.clone()).await?;
    let graph = selection.program.graph();
    let may_write = |name: &str| caller.may_write(name) && graph.source(name).is_ok();
    report.signals.retain(|signal| caller.may_read(&signal.name) || may_write(&signal.name));
    Ok(report)
}

async fn ask(handle: &Handle, mut selection: Selection) -> Result<SetAsideReport, Refusal> {
    let mut tries = 0;
    while selection.program.graph().has_keys() {
        match scanning::begin(handle, &selection.program, Inquiry::SetAside(selection.clone()), &mut tries).await? {
            Some(scan) => return gather(scan, selection.program.graph()).await,
            None => selection = selection.on(&handle.program()?),
        }
    }
    match handle.find(Inquiry::SetAside(selection)).await? {
        Finding::SetAside(report) => Ok(report),
        _ => unreachable!("the node answers each inquiry in kind"),
    }
}

async fn gather(Scan { wave, mut pages, .. }: Scan, graph: &Graph) -> Result<SetAsideReport, Refusal> {
    let mut lists = BTreeMap::<_, SetAside>::new();
    while let Some(scanned) = pages.try_next().await? {
        for page in scanned.set_aside() {
            let unreadable = || Refusal::Unavailable("a node has sent a list that cannot be read".into());
            for (signal, more) in page.ok_or_else(unreadable)? {
                let list = lists.entry(signal).or_default();
                *list = SetAside::merged([&*list, &more]);
            }
        }
    }
    let named = |(signal, SetAside { count, readings })| SetAsideBy {
        name: graph.name(signal).to_owned(),
        count,
        readings: readings.into_iter().map(Into::into).collect(),
    };
    Ok(SetAsideReport { wave, signals: lists.into_iter().map(named).collect() })
}
