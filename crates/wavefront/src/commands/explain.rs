//! `wavefront explain`.

use super::archive;
use super::target::Target;
use crate::App;
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_core::Wave;
use wavefront_core::history::{Account, Explanation, Moment, Written};

/// Without `--all`: of one signal's causes or updates.
const SHOWN_MAX: usize = 10;
const INDENTS_MAX: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// The signal's name
    signal: String,
    /// The wave to explain [default: the last in which the signal changed]
    #[arg(long)]
    wave: Option<Wave>,
    /// Ask this file from `export`, and no cluster
    #[arg(long, value_name = "FILE", requires = "wave", conflicts_with_all = ["http", "dir"])]
    archive: Option<PathBuf>,
    /// Show every cause and update, not only the first few of each signal
    #[arg(long)]
    all: bool,
    /// Print all of it as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { signal, wave, archive, all, json, target }: Args, app: &App) -> Result<ExitCode> {
    let explanation: Explanation = match archive.zip(wave) {
        Some((file, wave)) => archive::read(&file, |archive| archive.explain(app.kinds(), &signal, wave))?,
        None => {
            let (node, _) = target.find()?;
            let request = node.get("explain").query("signal", &signal);
            node.answer(request.query_pairs(wave.map(|wave| ("wave", wave.to_string()))).call())?
        }
    };
    let text = match json {
        true => serde_json::to_string(&explanation)? + "\n",
        false => tree(&explanation, wave.is_none(), if all { usize::MAX } else { SHOWN_MAX })?,
    };
    super::print::finish(io::stdout().write_all(text.as_bytes()))
}

fn tree(explanation: &Explanation, is_searched: bool, shown_max: usize) -> Result<String> {
    let Explanation { ref signal, wave, time_ms, changed, ref signals } = *explanation;
    let (mut out, when) = (String::new(), archive::describe(Moment { wave, time_ms }));
    match (changed, is_searched) {
        (true, _) => writeln!(out, "{signal} changed in {when}")?,
        (false, false) => writeln!(out, "{signal} did not change in {when}")?,
        (false, true) => writeln!(out, "{signal} has not changed in the history that is kept; this is {when}")?,
    }
    let accounts: BTreeMap<&String, &Account> = signals.iter().map(|account| (&account.name, account)).collect();
    let (mut stack, mut seen) = (vec![(0, signal)], BTreeSet::new());
    while let Some((depth, name)) = stack.pop() {
        let Some(Account { kind, before, value, causes, steady, updates, left_out, .. }) = accounts.get(name) else {
            continue;
        };
        let indent = "  ".repeat(depth.min(INDENTS_MAX));
        let course = if before == value { format!("stays {value}") } else { format!("{before} → {value}") };
        if !seen.insert(name) {
            writeln!(out, "{indent}{name} ({kind}): {course}, as above")?;
            continue;
        }
        let is_unprompted = before != value && causes.is_empty() && updates.is_empty() && *left_out == 0;
        let remark = if is_unprompted { ", by the passing of time or a change of the graph" } else { "" };
        writeln!(out, "{indent}{name} ({kind}): {course}{remark}")?;
        for Written { writer, seq, key, value, at_ms, revision, .. } in updates.iter().take(shown_max) {
            let date = at_ms.map(|at_ms| format!(", at_ms {at_ms}")).unwrap_or_default();
            let date = date + &revision.map(|revision| format!(", revision {revision}")).unwrap_or_default();
            writeln!(out, "{indent}  {} wrote {value} (seq {seq}, key {key}{date})", writer.escape_debug())?;
        }
        let unchanged: Vec<_> = steady.iter().take(shown_max).map(|it| format!("{} = {}", it.name, it.value)).collect();
        if !unchanged.is_empty() {
            writeln!(out, "{indent}  unchanged: {}", unchanged.join(", "))?;
        }
        let beyond = |count: usize| count.saturating_sub(shown_max);
        match (beyond(causes.len()) + beyond(updates.len()), beyond(steady.len()) + left_out) {
            (0, 0) => {}
            (0, others) => writeln!(out, "{indent}  not shown: {others} more")?,
            (news, _) => writeln!(out, "{indent}  not shown without --all: {news} more changes")?,
        }
        stack.extend(causes.iter().take(shown_max).rev().map(|cause| (depth + 1, cause)));
    }
    Ok(out)
}
