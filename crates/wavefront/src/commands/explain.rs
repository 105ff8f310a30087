//! `wavefront explain`.

use super::archive;
use super::key_names::KeyNames;
use super::target::Target;
use crate::App;
use crate::rereadable::Rereadable;
use anyhow::Result;
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use wavefront_core::Wave;
use wavefront_core::history::{Account, Alarm, Crossing, Explanation, Moment, Written};
use wavefront_graph::AnyKey;
use wavefront_node::Time;

/// Without `--all`: of one signal's causes or updates.
const SHOWN_MAX: usize = 10;
const INDENTS_MAX: usize = 32;

#[derive(clap::Args)]
pub struct ExplainArgs {
    /// The signal's name
    signal: String,
    /// The key to explain, of a signal with `per`
    #[arg(long)]
    key: Option<AnyKey>,
    /// The wave to explain [default: the last in which the signal changed]
    #[arg(long)]
    wave: Option<Wave>,
    /// Explain its last change up to this time: 2027-01-05T13:02:11Z, "90m ago" or Unix milliseconds
    #[arg(long, value_name = "TIME", conflicts_with = "wave")]
    at: Option<Time>,
    /// Ask this file from `export`, and no cluster
    #[arg(long, value_name = "FILE", conflicts_with_all = ["http", "dir"])]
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

pub fn run(
    ExplainArgs { signal, key, wave, at, archive, all, json, target }: ExplainArgs,
    app: &App,
) -> Result<ExitCode> {
    let answer: Box<RawValue> = match archive {
        Some(file) => {
            let number = key.as_ref().map(AnyKey::key);
            serde_json::value::to_raw_value(&from_archive(
                &Rereadable::new(&file)?.path,
                app,
                (&signal, number),
                wave,
                at,
            )?)?
        }
        None => {
            let (node, _) = target.find()?;
            let moment = wave.map(|wave| ("wave", wave)).or(at.map(|Time(time_ms)| ("at", time_ms)));
            let request = node
                .get("explain")
                .query("signal", &signal)
                .query_pairs(key.as_ref().map(|key| ("key", key.to_string())));
            node.answer(request.query_pairs(moment.map(|(key, number)| (key, number.to_string()))).call())?
        }
    };
    let (explanation, mut names) = KeyNames::split_off(&answer)?;
    key.into_iter().for_each(|key| names.add(key));
    let text = match json {
        true => format!("{answer}\n"),
        false => story(&explanation, &names, wave.is_none(), if all { usize::MAX } else { SHOWN_MAX })?,
    };
    super::print::finish(io::stdout().write_all(text.as_bytes()))
}

fn from_archive(
    file: &Path,
    app: &App,
    (signal, key): (&str, Option<u64>),
    wave: Option<Wave>,
    at: Option<Time>,
) -> Result<Explanation> {
    let explain = |wave| archive::read(file, |archive| archive.explain_key(app.kinds(), signal, key, wave));
    let (first, last) = archive::read(file, |archive| Ok((archive.first().wave, archive.last().wave)))?;
    let dated = at.map(|Time(time_ms)| archive::read(file, |archive| archive.wave_at(time_ms))).transpose()?;
    let mut found = explain(wave.or(dated).unwrap_or(last))?;
    let earlier = |than: Wave| move |wave: &Wave| (first + 1..than).contains(wave);
    if let Some(change) = found.last_change.filter(earlier(found.wave)).filter(|_| wave.is_none()) {
        found = explain(change)?;
    }
    if let Some(crossed) = found.alarm.as_mut().and_then(|alarm| alarm.crossed.as_mut()).filter(|_| found.changed) {
        let why = Some(crossed.wave).filter(earlier(found.wave)).map(explain).transpose()?;
        crossed.why = why.map(|why| Explanation { alarm: None, ..why });
    }
    Ok(found)
}

fn story(explanation: &Explanation, names: &KeyNames, is_searched: bool, shown_max: usize) -> Result<String> {
    let Explanation { ref signal, wave, time_ms, changed, last_change, ref alarm, .. } = *explanation;
    let (mut out, when) = (String::new(), archive::describe(Moment { wave, time_ms }));
    match (last_change, is_searched) {
        _ if changed => writeln!(out, "{signal} changed in {when}")?,
        (_, false) => writeln!(out, "{signal} did not change in {when}")?,
        (Some(last), true) => {
            writeln!(out, "{signal} last changed in wave {last}, which cannot be had; this is {when}")?
        }
        (None, true) if let Some(through) = explanation.unsearched => {
            writeln!(out, "{signal} has no recent change, and the search stopped at wave {through}; this is {when}")?
        }
        (None, true) => writeln!(out, "{signal} has no change on record; this is {when}")?,
    }
    let Some(Alarm { params, params_wave, present_params, rose, crossed }) = alarm.as_deref() else {
        return tree(out, explanation, names, signal, shown_max);
    };
    let present = present_params.iter().map(|params| ("now".into(), params));
    for (when, params) in [(format!("in wave {params_wave}"), params)].into_iter().chain(present) {
        let limits = params.as_object().into_iter().flatten().map(|(name, value)| format!("{name} {value}"));
        let limits = limits.collect::<Vec<_>>().join(", ");
        if !limits.is_empty() {
            writeln!(out, "its limits {when}: {limits}")?;
        }
    }
    if let Some(rose) = rose.filter(|rose| rose.wave != wave) {
        writeln!(out, "it rose in {}", archive::describe(rose))?;
    }
    if let Some(&Crossing { wave, time_ms, ref input, ref value, .. }) = crossed.as_ref() {
        writeln!(out, "{input} crossed the limit with {value} in {}", archive::describe(Moment { wave, time_ms }))?;
    }
    out = tree(out, explanation, names, signal, shown_max)?;
    match crossed {
        Some(Crossing { why: Some(why), input, wave, .. }) => {
            writeln!(out, "in wave {wave}:")?;
            let has_news = why.signals.iter().any(|account| account.name == *input);
            tree(out, why, names, if has_news { input } else { signal }, shown_max)
        }
        _ => Ok(out),
    }
}

fn tree(
    mut out: String,
    Explanation { signals, .. }: &Explanation,
    names: &KeyNames,
    signal: &String,
    shown_max: usize,
) -> Result<String> {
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
        for Written { writer, seq, key, value, at_ms, until_ms, revision, quality, .. } in
            updates.iter().take(shown_max)
        {
            let date = at_ms.map(|at_ms| format!(", at_ms {at_ms}")).unwrap_or_default();
            let date = date + &until_ms.map(|until_ms| format!(", until_ms {until_ms}")).unwrap_or_default();
            let date = date + &revision.map(|revision| format!(", revision {revision}")).unwrap_or_default();
            let date = date + if quality.is_actual() { "" } else { ", estimated" };
            writeln!(
                out,
                "{indent}  {} wrote {value} (seq {seq}, key {}{date})",
                writer.escape_debug(),
                names.of(*key)
            )?;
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
