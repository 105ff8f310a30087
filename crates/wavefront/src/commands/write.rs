//! `wavefront write`.

use super::print;
use super::target::Target;
use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::Timestamp;
use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;
use wavefront_client::{AnyKey, Batch, Client, Error, Options, Receipt};
use wavefront_graph::limits::REVISION_MAX;
use wavefront_graph::{Kinds, Quality, SignalId, Update, Value};

/// How long after it has given up a write can be repeated under the name that it made up.
const REPEATABLE_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct WriteArgs {
    /// Sources, each followed by its value as JSON; all land in one wave. With --at, null withdraws a reading
    #[arg(required = true, value_names = ["SOURCE", "VALUE"], num_args = 2.., allow_negative_numbers = true)]
    updates: Vec<String>,
    /// The key of the updates, which a source with `per` needs: a number or a name [default: 0]
    #[arg(long)]
    key: Option<AnyKey>,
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

pub fn run(args: WriteArgs) -> Result<ExitCode> {
    let WriteArgs { updates, key, at, until, revision, estimated, writer, seq, timeout_s, json, target } = args;
    let (pairs, rest) = updates.as_chunks::<2>();
    ensure!(rest.is_empty(), "{:?} has no value: follow each source with one", rest[0]);
    let ms = |time: Option<Timestamp>| time.map(|time| u64::try_from(time.as_millisecond())).transpose();
    let (at_ms, until_ms) = (ms(at).context("--at is before 2000")?, ms(until).context("--until is before 2000")?);
    let blank =
        Update { at_ms, until_ms, revision, ..Update::new(SignalId(0), key.as_ref().map_or(0, AnyKey::key), None) };
    let blank = blank.with_quality(if estimated { Quality::Estimated } else { Quality::Actual });
    let updates = pairs.iter().map(|pair| named(pair, blank.clone())).collect::<Result<_>>()?;
    let (timeout, started) = (Duration::from_secs(timeout_s.into()), Instant::now());
    target.with_client_of(Options { call_timeout: timeout, ..Options::default() }, async |client: Client| {
        let batch = batch_of(&client, updates, key, writer.as_deref().zip(seq)).await?;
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

/// Looks the sources up if a key or a value may be a name, or the key may not be for all of them.
async fn batch_of(
    client: &Client,
    mut updates: Vec<(&str, Update)>,
    key: Option<AnyKey>,
    numbered: Option<(&str, u64)>,
) -> Result<Batch> {
    let text_of = |update: &Update| serde_json::from_str::<String>(&update.written_value().to_string()).ok();
    let (name, mut names) = (key.as_ref().and_then(AnyKey::name), vec![]);
    let has_names = name.is_some() || updates.iter().any(|(_, update)| text_of(update).is_some());
    let shares_key = key.as_ref().is_some_and(|key| key.key() != 0) && updates.iter().any(|it| it.0 != updates[0].0);
    let found = match has_names || shares_key {
        false => vec![],
        true => match client.signals(&Vec::from_iter(updates.iter().map(|&(source, _)| source))).await {
            Err(Error::Invalid(_)) if numbered.is_some() || !has_names => vec![],
            found => found?.0,
        },
    };
    if let Some(price) = found.iter().find(|it| it.is_price && shares_key && found.iter().any(|it| !it.is_price)) {
        let is_repeat = match numbered {
            Some((writer, seq)) => seq < client.next_seq(writer).await?,
            None => false,
        };
        ensure!(
            is_repeat,
            "the price {:?} is the same for all meters, and with a meter's key it would outrank its own correction: \
             write it by itself, without --key",
            price.name
        );
    }
    let mut fits = true;
    for (source, update) in &mut updates {
        let Some(signal) = found.iter().find(|it| it.name == *source) else { continue };
        if let Some(name) = name.filter(|_| !signal.keeps_names) {
            let space = signal.naming.keys.as_ref();
            names.push((space.with_context(|| format!("source {source:?}: {}", name.unasked_for()))?, name.clone()));
        }
        if let Some((space, text)) = signal.naming.values.as_ref().zip(text_of(update)) {
            let (int, name) = AnyKey::mapped(&text).map_err(|cause| anyhow!("the value for {source:?}: {cause}"))?;
            update.value = Some(Value::Int(int));
            names.extend(name.map(|name| (space, name)));
        }
        let (kinds, value_type) = (Kinds::standard(), signal.value_type.as_str());
        let is_known = kinds.type_names().any(|known| known == value_type);
        let is_unfit = is_known && update.value.clone().is_some_and(|value| kinds.admit(value_type, value).is_err());
        fits &= signal.is_source && !signal.keeps_names && !is_unfit;
    }
    let mut batch = Batch::of_names(updates);
    // The cluster tells why it refuses such a batch, which is to leave no name behind.
    names.into_iter().filter(|_| fits).for_each(|(space, name)| batch.add_name(space, name));
    Ok(if key.is_some() { batch } else { batch.without_keys() })
}

/// The name is not looked up, since a repeat is owed its receipt even if the source is gone.
fn named([name, text]: &[String; 2], blank: Update) -> Result<(&str, Update)> {
    ensure!(!name.contains('*'), "{name:?} is a pattern: name one source");
    let json = serde_json::from_str::<serde_json::Value>(text).ok();
    let json = json.with_context(|| format!("{text:?} is not a value: write one like 812, 0.5, true, or JSON"))?;
    let withdraws = json.is_null() && blank.at_ms.is_some();
    Ok((name, Update { value: (!withdraws).then(|| Value::from_json(&json)), ..blank }))
}
