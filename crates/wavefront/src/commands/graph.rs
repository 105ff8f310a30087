//! `wavefront graph log` and `wavefront graph revert`.

use super::apply::{Change, print_outcome};
use super::target::Target;
use crate::courier::Courier;
use anstream::print;
use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde_json::json;
use std::fmt::Write as _;
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_core::LoggedChange;
use wavefront_graph::Edit;
use wavefront_node::{ChangeList, ChangeReport};

#[derive(clap::Args)]
pub struct GraphArgs {
    #[command(subcommand)]
    step: GraphStep,
}

#[derive(clap::Subcommand)]
enum GraphStep {
    /// List the changes of the graph, the newest first: who made each, when, and what it did
    Log {
        /// Print it as JSON, with each change's undo
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Take a change back, by a new change
    Revert {
        /// As `wavefront graph log` prints it
        id: u64,
        #[command(flatten)]
        change: Change,
    },
}

pub fn run(GraphArgs { step }: GraphArgs) -> Result<ExitCode> {
    match step {
        GraphStep::Log { json, target } => {
            let list = fetch(&mut Courier::new(&target.nodes()?)?)?;
            let text = if json { serde_json::to_string(&list)? + "\n" } else { table(&list.changes)? };
            super::print::finish(io::stdout().write_all(text.as_bytes()))
        }
        GraphStep::Revert { id, change } => {
            let report = revert(id, &change)?;
            print!("{}", report.plan);
            print_outcome(&report);
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn fetch(courier: &mut Courier) -> Result<ChangeList> {
    let (node, response) = courier.send(|node| node.get("graph/log").call())?;
    node.answer(response)
}

fn table(changes: &[LoggedChange]) -> Result<String> {
    let mut out = String::from(if changes.is_empty() { "no change of the graph is on record\n" } else { "" });
    for LoggedChange { id, wave, time_ms, holder, from_ms, edit, .. } in changes {
        write!(out, "{id}  wave {wave}  {:.0}", time(*time_ms)?)?;
        holder.iter().try_for_each(|holder| write!(out, "  by {holder}"))?;
        from_ms.map(date).transpose()?.into_iter().try_for_each(|from| write!(out, "  from {from}"))?;
        writeln!(out, "\n    {}", edit.as_ref().map_or("(too large to keep)", |edit| edit.get()))?;
    }
    Ok(out)
}

fn time(ms: u64) -> Result<Timestamp> {
    Ok(Timestamp::from_millisecond(ms.try_into()?)?)
}

/// As `--from` takes it.
fn date(from_ms: u64) -> Result<String> {
    Ok(if from_ms == 0 { "always".into() } else { time(from_ms)?.to_string() })
}

fn revert(id: u64, change: &Change) -> Result<ChangeReport> {
    let (from_ms, mut courier) = (change.date_ms()?, change.courier()?);
    let entry = fetch(&mut courier)?.changes.into_iter().find(|entry| entry.id == id);
    let entry = entry.with_context(|| format!("the log has no change {id}: `wavefront graph log` lists them"))?;
    let (edit, undo) = (entry.edit.zip(entry.undo))
        .with_context(|| format!("change {id} was too large to keep: apply the earlier graph's file instead"))?;
    if let (Some(held_ms), None) = (entry.from_ms, from_ms) {
        let held = date(held_ms)?;
        bail!("change {id} holds from {held}, so give a date: --from {held} takes all of it back");
    }
    let undo: Edit = serde_json::from_str(undo.get())?;
    // Both plans are on one base, and the change names it, so no other can come between.
    loop {
        let stale =
            || format!("change {id} is no longer in force as it was made, so take the later changes back first");
        let repeat: ChangeReport = match courier
            .send(|node| node.post("graph", json!({"edit": edit, "dry_run": true}).to_string().as_bytes()))?
        {
            (node, Ok(response)) if response.status() == 400 => node.answer(Ok(response)).with_context(stale)?,
            (node, response) => node.answer(response)?,
        };
        ensure!(repeat.plan.is_empty(), "{}. These parts differ from it:\n{}", stale(), repeat.plan.to_string().trim());
        let planned: ChangeReport = courier.ask("graph", &change.dry_run_of("edit", &undo, from_ms))?;
        match planned.base == repeat.base {
            true if change.dry_run => return Ok(planned),
            true => return change.send(&mut courier, &undo, from_ms, planned.base),
            false => {}
        }
    }
}
