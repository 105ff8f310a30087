//! `wavefront write`.

use super::print;
use super::target::Target;
use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;
use wavefront_client::{Batch, Client, Error, Options, Receipt};
use wavefront_graph::limits::REVISION_MAX;
use wavefront_graph::{Quality, SignalId, Update, Value};

/// How long after it has given up a write can be repeated under the name that it made up.
const REPEATABLE_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct Args {
    /// Sources, each followed by its value as JSON; all land in one wave. With --at, null withdraws a reading
    #[arg(required = true, value_names = ["SOURCE", "VALUE"], num_args = 2.., allow_negative_numbers = true)]
    updates: Vec<String>,
    /// The key of the updates, which a source with `per` needs [default: 0]
    #[arg(long)]
    key: Option<u64>,
    /// When the reading was taken, such as 2027-01-05T14:30:00+01:00
    #[arg(long, value_name = "TIME")]
    at: Option<Timestamp>,
    /// The end of the reading's interval
    #[arg(long, value_name = "TIME", requires = "at")]
    until: Option<Timestamp>,
    /// Of readings with one source, key and time, the highest revision stands, and among equals the latest
    #[arg(long, default_value_t = 0, requires = "at", value_parser = clap::value_parser!(u64).range(..=REVISION_MAX))]
    revision: u64,
    /// The values are estimates, which give way to every actual reading
    #[arg(long, requires = "at")]
    estimated: bool,
    /// With --seq, makes the command safe to repeat [default: a new name, good for a day]
    #[arg(long, value_name = "NAME", requires = "seq")]
    writer: Option<String>,
    /// The number of this batch among the writer's, from 1
    #[arg(long, requires = "writer")]
    seq: Option<u64>,
    /// How long to keep trying
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    timeout_s: u32,
    /// Print the receipt as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

/// The parser takes `-1e-5` for flags. With a space before it, it is the same JSON.
pub fn shielded(word: OsString) -> OsString {
    let is_mistaken =
        |text: &&str| text.starts_with('-') && text[1..].contains(['-', '+']) && text.parse::<f64>().is_ok();
    word.to_str().filter(is_mistaken).map(|text| format!(" {text}").into()).unwrap_or(word)
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { updates, key, at, until, revision, estimated, writer, seq, timeout_s, json, target } = args;
    let (pairs, rest) = updates.as_chunks::<2>();
    ensure!(rest.is_empty(), "{:?} has no value: follow each source with one", rest[0]);
    let ms = |time: Option<Timestamp>| time.map(|time| u64::try_from(time.as_millisecond())).transpose();
    let (at_ms, until_ms) = (ms(at).context("--at is before 2000")?, ms(until).context("--until is before 2000")?);
    let blank = Update { at_ms, until_ms, revision, ..Update::new(SignalId(0), key.unwrap_or(0), None) };
    let blank = blank.with_quality(if estimated { Quality::Estimated } else { Quality::Actual });
    let batch = Batch::of_names(pairs.iter().map(|pair| named(pair, blank.clone())).collect::<Result<_>>()?);
    let batch = if key.is_some() { batch } else { batch.without_keys() };
    let (timeout, started) = (Duration::from_secs(timeout_s.into()), Instant::now());
    target.with_client_of(Options { call_timeout: timeout, ..Options::default() }, async |client: Client| {
        let mut writer = match writer.zip(seq) {
            Some((name, seq)) => client.named_writer(&name, seq),
            None => client.writer_for(timeout.saturating_add(REPEATABLE_FOR)),
        };
        let undecided = format!(
            "so the write may or may not be saved: repeat it with --writer {} --seq {}, and it counts once",
            shlex::try_quote(writer.name())?,
            writer.next_seq()
        );
        let [mut interrupt, mut terminate] = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        let outcome = tokio::select! {
            biased;
            outcome = writer.write(batch) => outcome,
            () = sleep(timeout.saturating_sub(started.elapsed())) => match client.last_deferral() {
                Some(cause) => bail!("{cause}\nNo receipt came in {timeout_s} s, {undecided}"),
                None => bail!("no answer in {timeout_s} s, {undecided}"),
            },
            _ = interrupt.recv() => bail!("interrupted, {undecided}"),
            _ = terminate.recv() => bail!("terminated, {undecided}"),
        };
        let Receipt { wave, time_ms, index } = match outcome {
            Err(Error::Stopped(cause)) => bail!("{cause}, {undecided}"),
            outcome => outcome?,
        };
        print::finish(match json {
            true => writeln!(io::stdout(), r#"{{"wave":{wave},"time_ms":{time_ms},"index":{index}}}"#),
            false => writeln!(io::stdout(), "saved in wave {wave}"),
        })
    })
}

/// The name is not looked up, since a repeat is owed its receipt even if the source is gone.
fn named([name, text]: &[String; 2], blank: Update) -> Result<(&str, Update)> {
    ensure!(!name.contains('*'), "{name:?} is a pattern: name one source");
    let json = serde_json::from_str::<serde_json::Value>(text).ok();
    let json = json.with_context(|| format!("{text:?} is not a value: write one like 812, 0.5, true, or JSON"))?;
    let withdraws = json.is_null() && blank.at_ms.is_some();
    Ok((name, Update { value: (!withdraws).then(|| Value::from_json(&json)), ..blank }))
}
