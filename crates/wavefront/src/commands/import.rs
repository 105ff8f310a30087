//! `wavefront import`.

use super::target::Target;
use crate::import::{self, FILE_BYTES_MAX, Import, Spelling};
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use wavefront_client::Client;

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with the columns source and value, and if wanted key and time (or at_ms)
    file: PathBuf,
    /// Runs with the same name continue one another [default: the file's name without its extension]
    #[arg(long)]
    name: Option<String>,
    /// Leave out the readings that stand in this file, which was imported before
    #[arg(long, value_name = "FILE")]
    except: Vec<PathBuf>,
    /// Count every row, even one that seems to repeat another row or an earlier import
    #[arg(long)]
    all_new: bool,
    /// Check the file against the graph and print its updates as JSON, but import nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { file, name, except, all_new, dry_run, spelling, target } = args;
    let bytes = load(&file)?;
    target.with_client(async |client: Client| {
        let (signals, graph) = client.signals(&["*"]).await?;
        let prepare = |bytes: Vec<u8>| {
            let mut sheet = import::read(&bytes, &spelling, &signals)?;
            for earlier in &except {
                let leave_out = import::read(&load(earlier)?, &spelling, &signals).and_then(|it| sheet.leave_out(&it));
                let rows = leave_out.with_context(|| format!("--except {}", earlier.display()))?;
                let _ = writeln!(io::stderr(), "{rows} rows stand in {}, and are left out", earlier.display());
            }
            if !all_new {
                sheet.refuse_repeats()?;
            }
            anyhow::Ok(sheet)
        };
        let sheet = prepare(bytes).with_context(|| format!("nothing of {} was imported", file.display()))?;
        for column in &sheet.columns_left_out {
            let _ = writeln!(io::stderr(), "the column {column:?} is left out");
        }
        if dry_run {
            return super::print::finish(print_updates(&sheet));
        }
        let stem = file.file_stem().unwrap_or_default().to_string_lossy();
        let (is_name_given, name) = (name.is_some(), name.as_deref().unwrap_or(&stem));
        let import = Import { client: &client, graph, sheet: &sheet, name, is_name_given, is_all_new: all_new };
        let tally = import.run(progress(sheet.updates.len())?).await.with_context(|| file.display().to_string())?;

        let mut summary = format!("imported {} of {} rows", tally.new, sheet.updates.len());
        summary.extend(tally.wave.map(|wave| format!(", the last in wave {wave}")));
        summary.extend((tally.earlier > 0).then(|| format!("; {} were imported before, as {name:?}", tally.earlier)));
        super::print::finish(writeln!(io::stdout(), "{summary}"))
    })
}

fn load(path: &Path) -> Result<Vec<u8>> {
    load_within_limit(path).with_context(|| format!("cannot read {}", path.display()))
}

fn load_within_limit(path: &Path) -> Result<Vec<u8>> {
    let too_large = format!("a file may have {} MiB: split it", FILE_BYTES_MAX >> 20);
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    ensure!(file.metadata()?.len() <= FILE_BYTES_MAX, too_large);
    // A pipe has no length.
    ensure!(file.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)? as u64 <= FILE_BYTES_MAX, too_large);
    Ok(bytes)
}

/// A bar on a terminal, and elsewhere a line for each tenth.
fn progress(rows: usize) -> Result<impl FnMut(usize)> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
    let (bar, mut tenths) = (ProgressBar::new(rows as u64).with_style(style), 0);
    Ok(move |done: usize| {
        bar.set_position(done as u64);
        if bar.is_hidden() && done < rows && std::mem::replace(&mut tenths, done * 10 / rows) < tenths {
            let _ = writeln!(io::stderr(), "{done} of {rows} rows");
        }
    })
}

fn print_updates(sheet: &import::Sheet) -> io::Result<()> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    for update in &sheet.updates {
        let (source, key, value) = (serde_json::to_string(sheet.source_of(update))?, update.key, &update.value);
        let at_ms = update.at_ms.map_or(String::new(), |at_ms| format!(r#","at_ms":{at_ms}"#));
        writeln!(out, r#"{{"source":{source},"key":{key},"value":{value}{at_ms}}}"#)?;
    }
    out.flush()
}
