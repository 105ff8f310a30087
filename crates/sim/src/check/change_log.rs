//! Judges the log of changes by what the operator has sent and been told.

use crate::editions::{Editions, OPERATOR};
use std::collections::BTreeMap;
use wavefront_core::{LoggedChange, Reply, Wave};
use wavefront_graph::{Edit, Graph, GraphSpec};

/// `waves` has the answer to each change that is in force, and `advised_ms` the dates that some were sent again with.
pub fn judge(
    reply: &Reply,
    editions: &Editions,
    waves: &[Wave],
    advised_ms: &BTreeMap<usize, u64>,
) -> Result<(), String> {
    let Reply::ChangeLog(log) = reply else { return Err("it was not given".into()) };
    let entries = log.entries()?;
    if entries.len() != waves.len() {
        return Err(format!("it has {} entries for {} changes", entries.len(), waves.len()));
    }
    for (entry, edition) in entries.iter().zip((1..=waves.len()).rev()) {
        let from_ms = advised_ms.get(&edition).copied();
        judge_entry(entry, editions, edition, waves, from_ms)
            .map_err(|fault| format!("change {edition} has {fault}"))?;
    }
    Ok(())
}

fn judge_entry(
    entry: &LoggedChange,
    editions: &Editions,
    edition: usize,
    waves: &[Wave],
    advised_ms: Option<u64>,
) -> Result<(), &'static str> {
    let require = |holds: bool, fault| holds.then_some(()).ok_or(fault);
    let (apply, (sent, drawn_ms)) = (editions.apply(edition, advised_ms), &editions.edits[edition - 1]);
    require((entry.id, entry.base) == (apply.edition(), apply.base), "other ids")?;
    // A repeat after a new cut is answered with the wave of that.
    let earlier = waves[..edition - 1].last().copied().unwrap_or(0);
    require((earlier + 1..=waves[edition - 1]).contains(&entry.wave), "another wave")?;
    require(entry.holder.as_deref() == Some(OPERATOR), "another holder")?;
    require(entry.from_ms == *drawn_ms || (advised_ms.is_some() && entry.from_ms == advised_ms), "another date")?;
    let Some((edit, undo)) = entry.edit.as_ref().zip(entry.undo.as_ref()) else { return Ok(()) };
    let parse = |json: &str| serde_json::from_str::<Edit>(json).map_err(|_| "a damaged edit");
    require(parse(edit.get())? == *sent, "another edit")?;
    // Not every graph may follow every other, but an undo is refused only if the earlier graph's file would be.
    let ((old, _), (new, _)) = (&editions.graphs[edition - 1], &editions.graphs[edition]);
    match new.edited(&parse(undo.get())?) {
        Ok(back) => require(is_alike(&back.graph, old), "an undo that leads elsewhere"),
        Err(_) => require(new.edited(&new.edit_to(old)).is_err(), "an undo that is refused"),
    }
}

/// Inputs may come back in another order. An edit for that also states the sources under the alarms that it touches.
fn is_alike(back: &Graph, old: &Graph) -> bool {
    let (mut rest, GraphSpec { sources, reactors, .. }) = (back.edit_to(old), back.to_spec());
    rest.sources.retain(|spec| !sources.contains(spec));
    rest.reactors.retain(|spec| {
        let Some(mut own) = reactors.iter().find(|it| it.name == spec.name).cloned() else { return true };
        own.inputs.sort_by_key(|input| spec.inputs.iter().position(|it| it == input));
        own != *spec
    });
    rest == Edit::default()
}
