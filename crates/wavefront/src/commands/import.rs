//! `wavefront import`.

use super::target::Target;
use crate::import::{Answers, Content, Edition, Import, ImportOptions, Input, LastLine, Reader, SavedNames, Sheet};
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_client::Client;
use wavefront_graph::Labels;

/// A smaller file is checked too quickly to show how far that has come.
const LARGE_FILE_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// A CSV or Parquet file with columns such as source, key, value and time, or a NEM12 file. It may be zipped or gzipped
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
    options: ImportOptions,
    #[command(flatten)]
    answers: Answers,
}

pub fn run(ImportArgs { file, name, play, dry_run, target, options, answers }: ImportArgs) -> Result<ExitCode> {
    let (content, is_being_written) =
        Content::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
    target.with_client(async |client: Client| {
        let (signals, graph, survey) = client.survey().await?;
        let stem = file.file_stem().unwrap_or_default().to_string_lossy();
        let (is_name_given, name) = (name.is_some(), name.as_deref().unwrap_or(&stem));
        let nothing = || format!("nothing of {} was imported", file.display());
        let (edition, is_large) = (Edition::of(&file, &content).with_context(nothing)?, content.len() > LARGE_FILE_BYTES);
        let mut input = Input::new(content, options.encoding).with_context(nothing)?;
        let (mut last_line, mut is_cut) = (None, false);
        if let Some(text) = input.text() {
            // A dry run needs no right to write, which looking for a mark does.
            let has_lost_break = !dry_run && last_line.insert(LastLine::of(name, text)?).is_unfinished(&client).await?;
            is_cut = (is_being_written || has_lost_break) && text.cut_unended()?;
        }
        let mut checked = progress(100, "{wide_bar} {pos}% checked", |percent| format!("{percent}% checked"))?;
        let show = &mut |share: f64| { if is_large { checked((100.0 * share) as u64) } };
        let mut saved_names = SavedNames::default();
        let mut sheet = loop {
            let reader = Reader { input: &input, options: &options, signals: &signals, saved_names: &saved_names, is_played: play, progress: show };
            let sheet = reader.read();
            if !saved_names.ask(&client).await.with_context(nothing)? {
                break sheet.and_then(|sheet| sheet.check_days(&survey).map(|()| sheet)).with_context(nothing)?;
            }
        };
        sheet.left_out.is_cut = is_cut;
        drop((input, checked));
        let all = sheet.update_count();
        if dry_run {
            let _ = writeln!(io::stderr(), "{all} rows would be sent{}", left_out(&sheet));
            return super::print::finish(print_updates(&sheet));
        }
        if let Some(last_line) = last_line {
            last_line.note(&client).await?;
        }
        for (space, names) in &sheet.names {
            client.save_names(space, names).await.with_context(nothing)?;
        }
        let (client, survey, zone) = (&client, &survey, options.time_zone.as_ref());
        let import = Import { client, graph, survey, sheet: &sheet, zone, edition, name, is_name_given, answers, is_played: play };
        let notify = |notice: &str| _ = writeln!(io::stderr(), "{}: {notice}", file.display());
        let template = "{wide_bar} {human_pos} of {human_len} rows, {eta} left";
        let sent = progress(all, template, |rows| format!("{rows} of {all} rows"))?;
        let tally = import.run(sent, notify).await.with_context(|| file.display().to_string())?;

        let new = tally.rows;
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
        (sheet.left_out.titles, "titles"),
        (sheet.left_out.is_cut.into(), "lines that are still being written"),
    ];
    counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("; {what}: {count}")).collect()
}

/// A bar on a terminal, and elsewhere a line for each tenth.
fn progress(all: u64, template: &str, line: impl Fn(u64) -> String) -> Result<impl FnMut(u64)> {
    let (bar, mut tenths) = (ProgressBar::new(all).with_style(ProgressStyle::with_template(template)?), 0);
    Ok(move |done: u64| {
        bar.set_position(done);
        if bar.is_hidden() && done < all && std::mem::replace(&mut tenths, done * 10 / all) < tenths {
            let _ = writeln!(io::stderr(), "{}", line(done));
        }
    })
}

fn print_updates(sheet: &Sheet) -> io::Result<()> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    let mut labels = Labels::default();
    for (space, names) in &sheet.names {
        labels.learn(space.clone(), names.iter().map(|name| (name.key(), Some(name.clone()))));
    }
    for update in sheet.updates().map_err(io::Error::other)? {
        let update = update.map_err(io::Error::other)?;
        let (source, naming) = (serde_json::to_string(sheet.source_of(&update))?, sheet.naming_of(&update));
        let key = serde_json::to_string(&labels.key(naming.keys.as_deref(), update.key))?;
        let value = labels.value(naming, &update.written_value());
        let at_ms = update.at_ms.map_or(String::new(), |at_ms| format!(r#","at_ms":{at_ms}"#));
        let until_ms = update.until_ms.map_or(String::new(), |until_ms| format!(r#","until_ms":{until_ms}"#));
        let (number, quality) = match sheet.is_estimate(&update) {
            true => (update.revision_number(), r#","quality":"estimated""#),
            false => (update.revision, ""),
        };
        let revision = if number > 0 { format!(r#","revision":{number}"#) } else { String::new() };
        writeln!(out, r#"{{"source":{source},"key":{key},"value":{value}{at_ms}{until_ms}{revision}{quality}}}"#)?;
    }
    out.flush()
}
