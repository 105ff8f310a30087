//! `wavefront set-aside`.

use super::key_names::KeyNames;
use super::target::Target;
use anyhow::Result;
use serde_json::value::RawValue;
use std::fmt::Write as _;
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_core::history::{SetAsideBy, SetAsideReading, SetAsideReport};
use wavefront_graph::Cause;

#[derive(clap::Args)]
pub struct AsideArgs {
    /// Names of signals, in which * stands for any run of characters
    #[arg(default_value = "*", value_name = "PATTERN")]
    patterns: Vec<String>,
    /// Print it as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(AsideArgs { patterns, json, target }: AsideArgs) -> Result<ExitCode> {
    let (node, _) = target.find()?;
    let answer: Box<RawValue> = node.answer(node.get("set-aside").query("signals", patterns.join(",")).call())?;
    let (report, names) = KeyNames::split_off(&answer)?;
    let text = if json { format!("{answer}\n") } else { table(&report, &names)? };
    super::print::finish(io::stdout().write_all(text.as_bytes()))
}

fn table(SetAsideReport { wave, signals }: &SetAsideReport, names: &KeyNames) -> Result<String> {
    let mut out = String::new();
    if signals.is_empty() {
        writeln!(out, "no reading was set aside up to wave {wave}")?;
    }
    for SetAsideBy { name, count, readings } in signals {
        let listed = readings.iter().filter(|reading| reading.cause != Cause::Corrected).count();
        let mut shown = String::from_iter((listed as u64 != *count).then(|| format!(", of which the last {listed}")));
        shown.extend((listed < readings.len()).then_some(", and old values that would have undone corrections"));
        writeln!(out, "{name}: {count} set aside{shown}")?;
        for SetAsideReading { wave, key, at_ms, value, cause } in readings {
            let time = i64::try_from(*at_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
            let time = time.map_or_else(|| format!("at_ms {at_ms}"), |time| time.to_string());
            let cause = match cause {
                Cause::TooFarAhead => "further ahead than the source takes",
                Cause::Forgotten => "older than what is remembered",
                Cause::Doubted => "doubted: it is implausible, and the last before its meter was taken out",
                Cause::Corrected => "a correction has replaced it",
                Cause::Conflict => "conflict: it may be a repeat as well as news",
                Cause::Overlap | Cause::OverlapUntil(_) => "overlap: another reading counts in its place",
            };
            writeln!(out, "  {value} at {time} (key {}, wave {wave}): {cause}", names.of(*key))?;
        }
    }
    if signals.iter().flat_map(|signal| &signal.readings).any(|reading| reading.cause == Cause::Conflict) {
        writeln!(out, "To settle a conflict, write the right value with --at and a higher --revision,")?;
        writeln!(out, "or import its file again with --same-events or --all-new.")?;
    }
    Ok(out)
}
