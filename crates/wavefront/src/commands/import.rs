//! `wavefront import`.

use super::target::Target;
use crate::import::{self, Answers, Edition, Import, LastLine, Options, Sheet};
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_client::Client;

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with columns such as source, key, value and time, or a NEM12 file. It may be zipped
    file: PathBuf,
    /// Runs with the same name continue one another [default: the file's name without its extension]
    #[arg(long)]
    name: Option<String>,
    /// Give each time a wave of its own, so that alarms and peaks of sums see every moment of the file
    #[arg(long)]
    play: bool,
    /// Check the file against the graph and print its updates as JSON, but import nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    answers: Answers,
}

pub fn run(Args { file, name, play, dry_run, target, options, answers }: Args) -> Result<ExitCode> {
    let (bytes, is_being_written) = import::load(&file).with_context(|| format!("cannot read {}", file.display()))?;
    target.with_client(async |client: Client| {
        let (signals, graph) = client.signals(&["*"]).await?;
        let stem = file.file_stem().unwrap_or_default().to_string_lossy();
        let (is_name_given, name) = (name.is_some(), name.as_deref().unwrap_or(&stem));
        let nothing = || format!("nothing of {} was imported", file.display());
        let text = import::decode(&bytes, options.encoding).with_context(nothing)?;
        let last_line = LastLine::of(name, &text);
        // A dry run needs no right to write, which looking for a mark does.
        let is_unfinished = is_being_written || !dry_run && last_line.is_unfinished(&client).await?;
        let sheet = import::read(&text, is_unfinished, &options, &signals).with_context(nothing)?;
        drop(text);
        let edition = Edition::of(&file, &bytes);
        drop(bytes);
        if dry_run {
            let _ = writeln!(io::stderr(), "{} rows would be sent{}", sheet.update_count(), left_out(&sheet));
            return super::print::finish(print_updates(&sheet));
        }
        last_line.note(&client).await?;
        let import = Import { client: &client, graph, sheet: &sheet, edition, name, is_name_given, answers, is_played: play };
        let notify = |notice: &str| _ = writeln!(io::stderr(), "{}: {notice}", file.display());
        let tally =
            import.run(progress(sheet.update_count())?, notify).await.with_context(|| file.display().to_string())?;

        let (new, all) = (tally.rows(), sheet.update_count());
        let mut summary = format!("imported {new} of {all} rows");
        summary.extend(tally.wave.map(|wave| format!(", the last in wave {wave}")));
        summary.extend((new < all).then(|| format!("; {} were imported before, as {name:?}", all - new)));
        let printed = writeln!(io::stdout(), "{summary}{}", left_out(&sheet));
        ensure!(
            !sheet.left_out.is_cut,
            "the last line of {} was left out, as it has no line break and {}",
            file.display(),
            match is_being_written {
                true => "a program is still writing the file.\nRun the same command again when that program has ended the line or closed the file.",
                false => "may be half written: the file ended with one at an earlier import.\nIf it is whole, add the line break. Then run the same command again.",
            }
        );
        super::print::finish(printed)
    })
}

/// What the file holds besides the rows that are sent.
fn left_out(sheet: &Sheet) -> String {
    let counts = [
        (sheet.left_out.gaps, "gaps with no value"),
        (sheet.left_out.superseded, "repeated or revised by another row"),
        (sheet.left_out.unwanted, "left out by --only"),
        (sheet.left_out.is_cut.into(), "lines that are still being written"),
    ];
    counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("; {what}: {count}")).collect()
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

fn print_updates(sheet: &Sheet) -> io::Result<()> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    for update in sheet.updates() {
        let (source, key, value) =
            (serde_json::to_string(sheet.source_of(&update))?, update.key, update.written_value());
        let at_ms = update.at_ms.map_or(String::new(), |at_ms| format!(r#","at_ms":{at_ms}"#));
        let until_ms = update.until_ms.map_or(String::new(), |until_ms| format!(r#","until_ms":{until_ms}"#));
        let revision = if update.revision > 0 { format!(r#","revision":{}"#, update.revision) } else { String::new() };
        writeln!(out, r#"{{"source":{source},"key":{key},"value":{value}{at_ms}{until_ms}{revision}}}"#)?;
    }
    out.flush()
}
