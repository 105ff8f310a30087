//! `wavefront graph log` and `wavefront graph revert`.

use super::apply::{Change, print_report};
use super::target::Target;
use crate::courier::Courier;
use anyhow::{Context, Result};
use jiff::Timestamp;
use std::fmt::Write as _;
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_core::LoggedChange;
use wavefront_node::ChangeList;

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
        GraphStep::Revert { id, change } => revert(id, &change).map(|()| ExitCode::SUCCESS),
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

fn revert(id: u64, change: &Change) -> Result<()> {
    let (from_ms, mut courier) = (change.date_ms()?, change.courier()?);
    let mut report = change.make(&mut courier, "revert", &id, from_ms)?;
    let removal = report.edit.take();
    if change.dry_run {
        report.plan.removed.extend(removal.iter().flat_map(|it| it.remove.clone()));
    }
    print_report(&report);
    if let Some(removal) = removal.filter(|_| !change.dry_run) {
        let left = || format!("change {id} is taken back, but {} is still to be removed", removal.remove.join(","));
        print_report(&change.make(&mut courier, "edit", &removal, None).with_context(left)?);
    }
    Ok(())
}
