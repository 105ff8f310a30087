//! `wavefront replay`.

use super::archive::{self, Stretch, describe};
use super::key_names::Labeller;
use super::target::Target;
use crate::App;
use anyhow::{Context, Result};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use wavefront_core::history::{Difference, Divergence, Mismatch, Verification, WhatIf};

const SHOWN_MAX: usize = 20;

#[derive(clap::Args)]
pub struct ReplayArgs {
    /// A file from `export` [default: fetch the waves from the cluster]
    #[arg(conflicts_with_all = ["http", "dir", "after", "to"])]
    archive: Option<PathBuf>,
    /// Also run this graph on the same updates, and show what would have differed
    #[arg(long, value_name = "FILE")]
    graph: Option<PathBuf>,
    /// Compare only these of its signals
    #[arg(long, value_name = "PATTERN", value_delimiter = ',', default_value = "*", requires = "graph")]
    signals: Vec<String>,
    /// Print every difference, wave by wave, before the summary
    #[arg(long, requires = "graph")]
    each: bool,
    /// Print JSON, with the whole summary as the last line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    stretch: Stretch,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: ReplayArgs, app: &App) -> Result<ExitCode> {
    let mut out = BufWriter::new(io::stdout().lock());
    let other = args.graph.as_deref().map(|file| app.load_graph(Some(file)).map(Arc::new)).transpose()?;
    let asks_for_names = args.archive.is_none() && other.as_ref().is_some_and(|graph| graph.has_names());
    let node = asks_for_names.then(|| crate::operator::find(&args.target.nodes()?)).transpose()?;
    let mut labeller = Labeller::new(node.map(|(node, _)| node));
    let mut label = |signal: &str, difference: &Difference| {
        let naming = other.as_ref().and_then(|graph| Some(graph.naming(graph.find(signal)?))).unwrap_or_default();
        let was = difference.was.as_ref().map(|was| labeller.value(&naming, was));
        Difference { was, would_be: labeller.value(&naming, &difference.would_be), ..*difference }
    };
    let mut on_difference = |signal: &str, difference: &Difference| {
        let Some(difference) = args.each.then(|| label(signal, difference)) else { return };
        // An output that fails here fails again at the end.
        let _ = match args.json {
            false => writeln!(out, "wave {}: {signal} {}", difference.wave, contrast(&difference)),
            true => writeln!(out, "{}", serde_json::json!({ "signal": signal, "difference": difference })),
        };
    };
    let mut what_if = None;
    if let Some(graph) = other.clone() {
        let signals = graph.select(&args.signals.iter().map(String::as_str).collect::<Vec<_>>())?;
        what_if = Some(WhatIf { graph, signals, on_difference: &mut on_difference });
    }
    let mut verdict = match &args.archive {
        Some(file) => archive::read(file, |archive| archive.replay(app.kinds(), what_if))?,
        None => {
            let mut file = tempfile::tempfile().context("cannot make a temporary file for the cluster's archive")?;
            args.stretch.download(&args.target, &mut file)?;
            archive::open(file, "the cluster's archive")
                .and_then(|archive| archive.replay(app.kinds(), what_if))
                .context("cannot use the cluster's archive")?
        }
    };
    for Divergence { signal, first, last, .. } in &mut verdict.divergences {
        (*first, *last) = (label(signal, first), label(signal, last));
    }
    let printed = match args.json {
        true => writeln!(out, "{}", serde_json::to_string(&verdict)?),
        false => report(&mut out, &verdict),
    };
    super::print::finish(printed.and_then(|()| out.flush()))?;
    Ok(if verdict.mismatches.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn report(out: &mut impl Write, verdict: &Verification) -> io::Result<()> {
    let Verification { first, last, updates, outputs, checkpoints, mismatches, plan, divergences } = verdict;
    writeln!(out, "replayed all after {} up to {}", describe(*first), describe(*last))?;
    match mismatches.len() {
        _ if *checkpoints == 0 => writeln!(out, "there is no wave in it: replay a file from `export`, not `backup`")?,
        0 => writeln!(
            out,
            "equal to the cluster: {outputs} outputs from {updates} updates, at {checkpoints} checkpoints"
        )?,
        count => writeln!(out, "NOT EQUAL: {count} signals went otherwise. Is the code the same, and deterministic?")?,
    }
    list(out, mismatches, |Mismatch { signal, after, wave, recorded, replayed }| {
        format!("{signal}: in waves {} to {wave}; then {recorded} in the cluster, {replayed} here", after + 1)
    })?;
    let Some(plan) = plan else { return Ok(()) };
    write!(out, "\nwith the other graph:\n{plan}")?;
    plan.date_lines().try_for_each(|line| writeln!(out, "{line}"))?;
    writeln!(out, "signals that would have differed: {}", divergences.len())?;
    list(out, divergences, |Divergence { signal, waves, first, last }| {
        let end = if last.differs() { contrast(last) } else { "is the same".into() };
        format!("{signal}: in {waves} waves. In wave {} it {}. In the end it {end}", first.wave, contrast(first))
    })
}

fn list<T>(out: &mut impl Write, items: &[T], line: impl Fn(&T) -> String) -> io::Result<()> {
    items.iter().take(SHOWN_MAX).try_for_each(|item| writeln!(out, "  {}", line(item)))?;
    match items.len().saturating_sub(SHOWN_MAX) {
        0 => Ok(()),
        more => writeln!(out, "  and {more} more, which --json lists"),
    }
}

fn contrast(difference: &Difference) -> String {
    match (&difference.was, &difference.would_be) {
        (_, value) if !difference.differs() => format!("is {value} in both again"),
        (Some(was), would_be) => format!("would be {would_be}, not {was}"),
        (None, would_be) => format!("is new, and would be {would_be}"),
    }
}
