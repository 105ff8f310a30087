//! Lists the readings that were set aside, whichever protocol asks.

use crate::Handle;
use crate::access::Caller;
use crate::scanning::{self, Scan};
use crate::selecting::{Patterns, select};
use futures_util::TryStreamExt;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_core::history::{Finding, Inquiry, SetAsideBy, SetAsideReport};
use wavefront_core::{Refusal, Selection};
use wavefront_graph::{Graph, SetAside, SignalId};

/// Of the matching signals that the caller may read or write. Only one that may read all learns that a pattern matches nothing.
pub async fn list(handle: &Handle, caller: &Caller, patterns: Patterns) -> Result<SetAsideReport, Refusal> {
    let selection = if caller.may_read("*") {
        select(handle, patterns, false).await?
    } else {
        patterns.among(handle.program()?, |_, _| true).await.0
    };
    let report = ask(&handle.on_behalf_of(caller), selection.clone()).await?;
    Ok(shown_to(caller, selection.program.graph(), report))
}

fn shown_to(caller: &Caller, graph: &Graph, mut report: SetAsideReport) -> SetAsideReport {
    let may_write = |name: &str| caller.may_write(name) && graph.source(name).is_ok();
    report.signals.retain(|signal| caller.may_read(&signal.name) || may_write(&signal.name));
    if !caller.may_read("*") {
        // A reactor lists the readings of the sources behind it.
        let is_foreign = |name: &str| graph.find(name).is_none_or(|id| !may_read_upstream(caller, graph, id));
        report.signals.iter_mut().filter(|signal| is_foreign(&signal.name)).for_each(|signal| signal.readings.clear());
    }
    report
}

fn may_read_upstream(caller: &Caller, graph: &Graph, signal: SignalId) -> bool {
    let (mut seen, mut unvisited) = (BTreeSet::new(), vec![signal]);
    while let Some(id) = unvisited.pop() {
        let inputs = graph.inputs(id).iter().copied().chain(graph.former_prices(id));
        unvisited.extend(inputs.filter(|&input| seen.insert(input)));
    }
    seen.into_iter().all(|id| caller.may_read(graph.name(id)))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::Grant;
    use wavefront_graph::{Aside, Cause, GraphSpec, Kinds, Value};

    #[test]
    fn a_reactor_lists_no_reading_of_a_source_beyond_the_token() {
        let spec = r#"{"sources": [{"name": "dial"}],
            "reactors": [{"name": "used", "kind": "register", "inputs": ["dial"]}]}"#;
        let graph = Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap();
        let shown = |read: &[&str]| {
            let reading = Aside { wave: 1, key: 0, at_ms: 1, value: Value::Int(777), cause: Cause::Forgotten };
            let signals = vec![SetAsideBy { name: "used".into(), count: 1, readings: vec![reading.into()] }];
            let caller = Grant { read: read.iter().map(|&it| it.into()).collect(), ..Grant::default() }.into();
            let report = shown_to(&caller, &graph, SetAsideReport { wave: 1, signals });
            (report.signals[0].count, report.signals[0].readings.len())
        };
        assert_eq!([shown(&["used"]), shown(&["used", "dial"]), shown(&["*"])], [(1, 0), (1, 1), (1, 1)]);
    }
}
