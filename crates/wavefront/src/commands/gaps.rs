//! `wavefront gaps`.

use super::print;
use super::series::{key_cell, time};
use super::target::Target;
use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_client::{AnyKey, Client, Gap};
use wavefront_node::Time;

#[derive(clap::Args)]
pub struct GapsArgs {
    /// The name of a source with `per` and merge `last`
    source: String,
    /// Print the gaps from this time on: 2027-01-05T13:02:11Z, "90m ago" or Unix milliseconds
    #[arg(long, value_name = "TIME")]
    from: Time,
    /// Print the gaps before this time [default: now]
    #[arg(long, value_name = "TIME")]
    to: Option<Time>,
    /// Print only this key [default: all]
    #[arg(long)]
    key: Option<AnyKey>,
    /// The most that a reading without an end covers, such as 15m [default: the time to the next reading]
    #[arg(long, value_name = "LENGTH")]
    every: Option<SignedDuration>,
    /// Leave out the tab that keeps a spreadsheet from changing a long key or a name
    #[arg(long)]
    bare_keys: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: GapsArgs) -> Result<ExitCode> {
    write(args).map_or_else(|error| print::finish(Err(error.downcast()?)), |()| Ok(ExitCode::SUCCESS))
}

fn write(GapsArgs { source, from: Time(from_ms), to, key, every, bare_keys, target }: GapsArgs) -> Result<()> {
    let to_ms = to.map_or_else(|| Timestamp::now().as_millisecond() as u64, |Time(to_ms)| to_ms);
    let every_ms = every.map(|every| u64::try_from(every.as_millis()).unwrap_or(0));
    let mut out = io::BufWriter::new(io::stdout());
    target.with_client(async |client: Client| {
        let key = client.keys(&[&source], key.as_slice()).await?.pop();
        let mut answer = client.gaps(&source, from_ms..to_ms).key(key).every_ms(every_ms).read().await?;
        writeln!(out, "{}start,end,cause", if key.is_none() { "key," } else { "" })?;
        while let Some((own, gaps)) = answer.next_named().await? {
            let own = if key.is_none() { key_cell(&own, bare_keys) + "," } else { String::new() };
            for Gap { start_ms, end_ms, cause } in gaps {
                writeln!(out, "{own}{},{},{}", time(start_ms), time(end_ms), cause.name())?;
            }
        }
        Ok(())
    })?;
    Ok(out.flush()?)
}
