//! `wavefront backup` and `wavefront export`, and how other commands get at an archive.

use super::target::Target;
use crate::courier::Courier;
use crate::whole_file::{self, Readers};
use anstream::{eprintln, println};
use anyhow::{Context, Result};
use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use wavefront_core::history::{Archive, ArchiveError, Moment};
use wavefront_node::{Time, WaveOrTime};

/// A download that breaks off begins again, on whichever node is ready then.
const DOWNLOADS_MAX: usize = 3;

#[derive(clap::Args)]
pub struct BackupArgs {
    /// Where to write it; a file that is there is replaced only by a whole new one, and a pipe gets it once it is whole
    file: PathBuf,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    output: BackupArgs,
    #[command(flatten)]
    stretch: Stretch,
}

#[derive(clap::Args)]
pub struct Stretch {
    /// Begin after this wave or time, or at the checkpoint before it [default: the oldest that is kept]
    #[arg(long, value_name = "WAVE|TIME")]
    after: Option<WaveOrTime>,
    /// End with this wave or time, or at the checkpoint after it [default: the present]
    #[arg(long, value_name = "WAVE|TIME")]
    to: Option<WaveOrTime>,
    /// Only from the checkpoint before this time to the one after it: 2027-01-05T13:02:11Z, "90m ago" or Unix milliseconds
    #[arg(long, value_name = "TIME", conflicts_with_all = ["after", "to"])]
    at: Option<Time>,
}

impl Stretch {
    pub fn download(&self, target: &Target, file: &mut File) -> Result<u64> {
        let bounds = [("after", self.after), ("to", self.to), ("at", self.at.map(WaveOrTime::Time))].into_iter();
        let query = Vec::from_iter(bounds.filter_map(|(key, wave)| Some((key, wave?.to_string()))));
        download(target, "export", &query, file)
    }
}

/// Gives the number of bytes, and leaves the file ready to be read.
fn download(target: &Target, route: &str, query: &[(&str, String)], file: &mut File) -> Result<u64> {
    let (mut courier, mut downloads) = (Courier::new(&target.nodes()?)?, 1..DOWNLOADS_MAX);
    loop {
        let (node, response) = courier.send(|node| node.get(route).query_pairs(query.to_vec()).call())?;
        let copied = io::copy(&mut node.body(response)?.into_reader(), file);
        file.rewind()?;
        if copied.is_ok() || downloads.next().is_none() {
            return copied.context("the archive broke off");
        }
        file.set_len(0)?;
    }
}

pub fn backup(BackupArgs { file, target }: BackupArgs) -> Result<ExitCode> {
    let (_, last, bytes) = save(&file, |draft| download(&target, "backup", &[], draft))?;
    report(&file, &format!("the cluster as of {}, in {bytes} bytes", describe(last)));
    Ok(ExitCode::SUCCESS)
}

pub fn export(ExportArgs { output: BackupArgs { file, target }, stretch }: ExportArgs) -> Result<ExitCode> {
    let (first, last, bytes) = save(&file, |draft| stretch.download(&target, draft))?;
    report(&file, &format!("all after {} up to {}, in {bytes} bytes", describe(first), describe(last)));
    Ok(ExitCode::SUCCESS)
}

/// A pipe may be the standard output, where nothing must follow the archive.
fn report(path: &Path, content: &str) {
    let line = format!("{} holds {content}", path.display());
    if whole_file::is_stream(path) { eprintln!("{line}") } else { println!("{line}") }
}

/// The file gets its name once it is synced and has been read back.
fn save(path: &Path, fetch: impl FnOnce(&mut File) -> Result<u64>) -> Result<(Moment, Moment, u64)> {
    whole_file::write_with(path, Readers::Owner, |draft| {
        let bytes =
            fetch(draft).with_context(|| format!("no whole archive came, and {} is as it was", path.display()))?;
        let checked = Archive::open(BufReader::new(draft)).and_then(|archive| {
            let outcome = (archive.first(), archive.last(), bytes);
            archive.check().map(|()| outcome)
        });
        checked.with_context(|| format!("cannot use the archive that came, and {} is as it was", path.display()))
    })
}

pub fn read<T>(path: &Path, work: impl FnOnce(Archive<BufReader<File>>) -> Result<T, ArchiveError>) -> Result<T> {
    let open = || Archive::open(BufReader::new(File::open(path)?));
    open().and_then(work).with_context(|| format!("cannot use {}", path.display()))
}

/// Such as `wave 812 (2027-01-05T12:00:00.250Z)`.
pub fn describe(Moment { wave, time_ms }: Moment) -> String {
    match jiff::Timestamp::from_millisecond(time_ms as i64) {
        Ok(time) => format!("wave {wave} ({time:.3})"),
        Err(_) => format!("wave {wave}"),
    }
}
