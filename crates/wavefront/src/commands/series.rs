//! `wavefront series`.

use super::print;
use super::target::Target;
use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_client::{Client, Rows, SeriesRow};
use wavefront_graph::Value;
use wavefront_node::Time;

#[derive(clap::Args)]
pub struct Args {
    /// The name of a source, a running total or a close
    signal: String,
    /// The first time: 2027-01-05T13:02:11Z, "90m ago" or Unix milliseconds
    #[arg(long, value_name = "TIME")]
    from: Time,
    /// The time at which it ends [default: now]
    #[arg(long, value_name = "TIME")]
    to: Option<Time>,
    /// Print only this key [default: all]
    #[arg(long)]
    key: Option<u64>,
    /// Print a running total's growth in steps of this length, such as 15m or 24h
    #[arg(long, value_name = "LENGTH")]
    step: Option<SignedDuration>,
    /// Print a line of JSON for each key, in place of CSV
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { signal, from: Time(from_ms), to, key, step, json, target }: Args) -> Result<ExitCode> {
    let to_ms = to.map_or_else(|| Timestamp::now().as_millisecond() as u64, |Time(to_ms)| to_ms);
    let step_ms = step.map(|step| u64::try_from(step.as_millis()).unwrap_or(0));
    target.with_client(async |client: Client| {
        let mut answer = client.series(&signal, from_ms..to_ms).key(key).step_ms(step_ms).read().await?;
        let (mut out, mut has_header) = (io::BufWriter::new(io::stdout().lock()), false);
        while let Some((key, rows)) = answer.next().await? {
            let key = answer.is_by_key.then_some(key);
            let printed = match json {
                true => print_json(&mut out, &answer, key, &rows),
                false => print_csv(&mut out, std::mem::replace(&mut has_header, true), key, &rows),
            };
            if printed.is_err() {
                return print::finish(printed);
            }
        }
        if let Some(until_ms) = answer.forgotten_until_ms {
            eprintln!("updates from before {} may be missing, since they are not kept", time(until_ms));
        }
        print::finish(out.flush())
    })
}

fn time(time_ms: u64) -> String {
    Timestamp::from_millisecond(time_ms as i64).map_or_else(|_| time_ms.to_string(), |time| time.to_string())
}

fn print_json(out: &mut impl Write, answer: &Rows, key: Option<u64>, rows: &[SeriesRow]) -> io::Result<()> {
    let key = key.map(|key| format!(r#""key":{key},"#)).unwrap_or_default();
    write!(out, r#"{{"wave":{},{key}"rows":"#, answer.wave)?;
    serde_json::to_writer(&mut *out, &Vec::from_iter(rows.iter().map(SeriesRow::as_json)))?;
    writeln!(out, "}}")
}

fn print_csv(out: &mut impl Write, has_header: bool, key: Option<u64>, rows: &[SeriesRow]) -> io::Result<()> {
    let mut table = csv::Writer::from_writer(vec![]);
    if !has_header {
        let has_statements = rows.iter().any(|row| row.statement.is_some());
        let names = if has_statements { &["start", "end", "amount", "revision"][..] } else { &["time", "value"] };
        table.write_record(key.map(|_| "key").iter().chain(names))?;
    }
    for SeriesRow { at_ms, value, statement, .. } in rows {
        let (end, revision) = statement.map(|(end_ms, revision)| (time(end_ms), revision.to_string())).unzip();
        let fields = [key.map(|key| key.to_string()), Some(time(*at_ms)), end, Some(Value::to_string(value)), revision];
        table.write_record(fields.iter().flatten())?;
    }
    out.write_all(&table.into_inner().map_err(|error| error.into_error())?)
}
