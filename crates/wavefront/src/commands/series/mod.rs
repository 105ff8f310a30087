//! `wavefront series`.

mod csv;
mod parquet;
mod spool;
mod table;

pub(super) use csv::key_cell;

use super::print;
use super::target::Target;
use crate::whole_file::{self, Readers};
use anyhow::{Context, Result};
use jiff::{SignedDuration, Timestamp};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use table::SeriesTable;
use wavefront_client::{AnyKey, Client, SeriesRow};
use wavefront_node::Time;

#[derive(clap::Args)]
pub struct SeriesArgs {
    /// The name of a source, a running total, a level, a close or an invoice
    signal: String,
    /// Print the rows from this time on: 2027-01-05T13:02:11Z, "90m ago" or Unix milliseconds
    #[arg(long, value_name = "TIME")]
    from: Time,
    /// Print the rows that begin before this time [default: now]
    #[arg(long, value_name = "TIME")]
    to: Option<Time>,
    /// Print only this key [default: all]
    #[arg(long)]
    key: Option<AnyKey>,
    /// Print a running total's growth, or a level's values, in steps of this length, such as 15m or 24h
    #[arg(long, value_name = "LENGTH")]
    step: Option<SignedDuration>,
    /// Print a line of JSON for each key, in place of CSV
    #[arg(long)]
    json: bool,
    /// Write this file, whole or not at all. If its name ends in .parquet, it is Parquet
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// In CSV, leave out the tab that keeps a spreadsheet from changing a long key or a name
    #[arg(long)]
    bare_keys: bool,
    #[command(flatten)]
    target: Target,
}

trait Printer {
    fn print(&mut self, key: &AnyKey, rows: &[SeriesRow]) -> Result<()>;

    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}

pub fn run(args: SeriesArgs) -> Result<ExitCode> {
    match args.output.clone() {
        Some(path) => {
            whole_file::write_with(&path, Readers::AsUmaskAllows, |file| write(args, file)).map(|()| ExitCode::SUCCESS)
        }
        None => write(args, io::stdout())
            .map_or_else(|error| print::finish(Err(error.downcast()?)), |()| Ok(ExitCode::SUCCESS)),
    }
}

fn write(args: SeriesArgs, out: impl Write + Send) -> Result<()> {
    let SeriesArgs { signal, from: Time(from_ms), to, key, step, json, output, bare_keys, target } = args;
    let is_parquet = output.is_some_and(|path| path.extension().is_some_and(|it| it.eq_ignore_ascii_case("parquet")));
    let to_ms = to.map_or_else(|| Timestamp::now().as_millisecond() as u64, |Time(to_ms)| to_ms);
    let step_ms = step.map(|step| u64::try_from(step.as_millis()).unwrap_or(0));
    let mut out = io::BufWriter::with_capacity(1 << 16, out);
    target.with_client(async |client: Client| {
        let key = client.keys(&[&signal], key.as_slice()).await?.pop();
        let mut answer = client.series(&signal, from_ms..to_ms).key(key).step_ms(step_ms).read().await?;
        let found = client.signals(&[&signal]).await?.0.into_iter().find(|it| it.name == signal);
        let found = found.context("the signal has left the graph")?;
        let (mut next, mut earlier) = (answer.next_named().await?, spool::Spool::new());
        // Only a table with an estimate has the columns for one.
        let may_have_estimates = found.takes_estimates && answer.is_by_key && !json;
        while let Some((key, rows)) = next.take_if(|(_, rows)| may_have_estimates && !table::has_estimate(rows)) {
            earlier.push(key, &rows)?;
            next = answer.next_named().await?;
        }
        let first_rows = next.as_ref().map_or(&[][..], |(_, rows)| rows);
        let table = SeriesTable::of(&found, answer.is_by_key, first_rows);
        let mut printer: Box<dyn Printer> = match () {
            () if json => Box::new(JsonLines { out: &mut out, wave: answer.wave, has_keys: answer.is_by_key }),
            () if is_parquet => Box::new(parquet::Parquet::new(&mut out, table)?),
            () => Box::new(csv::Csv::new(&mut out, table, bare_keys)?),
        };
        earlier.drain(|key, rows| printer.print(key, rows))?;
        while let Some((key, rows)) = next {
            printer.print(&key, &rows)?;
            next = answer.next_named().await?;
        }
        if let Some(until_ms) = answer.forgotten_until_ms {
            eprintln!("updates from before {} may be missing, since they are not kept", time(until_ms));
        }
        printer.finish()
    })?;
    Ok(out.flush()?)
}

pub(super) fn time(time_ms: u64) -> String {
    Timestamp::from_millisecond(time_ms as i64).map_or_else(|_| time_ms.to_string(), |time| time.to_string())
}

struct JsonLines<W> {
    out: W,
    wave: u64,
    has_keys: bool,
}

impl<W: Write> Printer for JsonLines<W> {
    fn print(&mut self, key: &AnyKey, rows: &[SeriesRow]) -> Result<()> {
        let key = if self.has_keys { format!(r#""key":{},"#, serde_json::json!(key)) } else { String::new() };
        let rows = serde_json::to_string(&Vec::from_iter(rows.iter().map(SeriesRow::as_json)))?;
        Ok(writeln!(self.out, r#"{{"wave":{},{key}"rows":{rows}}}"#, self.wave)?)
    }
}
