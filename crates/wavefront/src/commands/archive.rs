//! `wavefront backup` and `wavefront export`, and how other commands get at an archive.

use super::target::Target;
use crate::courier::Courier;
use crate::operator::Remote;
use crate::whole_file::{self, Readers};
use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};
use ureq::Body;
use ureq::http::Response;
use wavefront_core::history::{Archive, ArchiveError, Moment, Shelf};
use wavefront_node::{Time, WaveOrTime};

/// A download that breaks off begins again, on whichever node is ready then.
const DOWNLOADS_MAX: usize = 3;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    output: Output,
    /// Leave out what this earlier backup has; a restore then needs both. Repeat it for each that is to be left out
    #[arg(long, value_name = "EARLIER")]
    adds_to: Vec<PathBuf>,
}

#[derive(clap::Args)]
struct Output {
    /// Where to write it; a file that is there is replaced only by a whole new one, and a pipe gets it once it is whole
    file: PathBuf,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    output: Output,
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
        download(target, |node| node.get("export").query_pairs(query.clone()).call(), file)
    }
}

/// Gives the number of bytes, and leaves the file ready to be read.
fn download(
    target: &Target,
    request: impl Fn(&Remote) -> Result<Response<Body>, ureq::Error>,
    file: &mut File,
) -> Result<u64> {
    let (mut courier, mut downloads) = (Courier::new(&target.nodes()?)?, 1..DOWNLOADS_MAX);
    loop {
        let (node, response) = courier.send(&request)?;
        let copied = io::copy(&mut Counted::new(node.body(response)?.into_reader(), "the archive"), file);
        file.rewind()?;
        if copied.is_ok() || downloads.next().is_none() {
            return copied.context("the archive broke off");
        }
        file.set_len(0)?;
    }
}

pub fn backup(BackupArgs { output: Output { file, target }, adds_to }: BackupArgs) -> Result<ExitCode> {
    let is_replaced =
        |earlier: &PathBuf| earlier.canonicalize().ok().is_some_and(|it| Some(it) == file.canonicalize().ok());
    ensure!(!adds_to.iter().any(is_replaced), "a backup cannot replace one that it adds to: give it another name");
    let earlier = read_all(&adds_to, Archive::read_through)?;
    let known = Vec::from_iter(earlier.iter().flat_map(|(archive, _)| archive.hashes()).flatten());
    let request =
        |node: &Remote| if known.is_empty() { node.get("backup").call() } else { node.post_bytes("backup", &known) };
    let (_, last, bytes) = save(&file, &earlier, |draft| download(&target, request, draft))?;
    let beside = String::from_iter(adds_to.iter().map(|path| format!(", with {}", path.display())));
    report(&file, &format!("the cluster as of {}, in {bytes} bytes{beside}", describe(last)));
    Ok(ExitCode::SUCCESS)
}

pub fn export(ExportArgs { output: Output { file, target }, stretch }: ExportArgs) -> Result<ExitCode> {
    let (first, last, bytes) = save(&file, &[], |draft| stretch.download(&target, draft))?;
    report(&file, &format!("all after {} up to {}, in {bytes} bytes", describe(first), describe(last)));
    Ok(ExitCode::SUCCESS)
}

/// A pipe may be the standard output, where nothing must follow the archive.
fn report(path: &Path, content: &str) {
    let line = format!("{} holds {content}", path.display());
    if whole_file::is_stream(path) { eprintln!("{line}") } else { println!("{line}") }
}

/// The file gets its name once it is synced and has been read back.
fn save(
    path: &Path,
    earlier: &[(ArchiveFile, &Path)],
    fetch: impl FnOnce(&mut File) -> Result<u64>,
) -> Result<(Moment, Moment, u64)> {
    whole_file::write_with(path, Readers::Owner, |draft| {
        let bytes =
            fetch(draft).with_context(|| format!("no whole archive came, and {} is as it was", path.display()))?;
        let checked = open(draft.try_clone()?, "the new archive").and_then(|mut archive| {
            check_cluster(&archive, earlier)?;
            earlier.iter().for_each(|(earlier, _)| archive.add_to(earlier));
            let outcome = (archive.first(), archive.last(), bytes);
            archive.check().map(|()| outcome)
        });
        checked.with_context(|| format!("cannot use the archive that came, and {} is as it was", path.display()))
    })
}

pub type ArchiveFile = Archive<BufReader<Counted<File>>>;

struct OnDisk(File);

impl Shelf for OnDisk {
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.0.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }
}

/// Its chunks are read again as they are needed, so a pipe is first copied to a temporary file.
pub fn open(mut file: File, name: &str) -> Result<ArchiveFile, ArchiveError> {
    if !file.metadata()?.is_file() {
        let mut stream = std::mem::replace(&mut file, tempfile::tempfile()?);
        io::copy(&mut stream, &mut file)?;
    }
    file.rewind()?;
    let shelf = Arc::new(OnDisk(file.try_clone()?));
    Archive::open_with(BufReader::new(Counted::new(file, name)), Some(shelf))
}

pub fn read<T>(path: &Path, work: impl FnOnce(ArchiveFile) -> Result<T, ArchiveError>) -> Result<T> {
    let opened = File::open(path).map_err(Into::into).and_then(|file| open(file, &path.display().to_string()));
    opened.and_then(work).with_context(|| format!("cannot use {}", path.display()))
}

/// They must be of one cluster.
fn read_all(
    paths: &[PathBuf],
    work: fn(ArchiveFile) -> Result<ArchiveFile, ArchiveError>,
) -> Result<Vec<(ArchiveFile, &Path)>> {
    let mut all = vec![];
    for path in paths {
        all.push((read(path, |archive| check_cluster(&archive, &all).and_then(|()| work(archive)))?, &**path));
    }
    Ok(all)
}

fn check_cluster(archive: &ArchiveFile, others: &[(ArchiveFile, &Path)]) -> Result<(), ArchiveError> {
    let mut ids =
        others.iter().filter_map(|(other, path)| Some((archive.cluster()?, other.cluster()?, path.display())));
    ids.find(|(own, other, _)| own != other).map_or(Ok(()), |(own, other, path)| {
        let remedy = "name only backups of one cluster";
        Err(format!("it is of the cluster {own:016x}, and {path} is of the cluster {other:016x}: {remedy}").into())
    })
}

/// The newest of these, with the chunks of all.
pub fn read_newest<T>(paths: &[PathBuf], work: impl FnOnce(ArchiveFile) -> Result<T, ArchiveError>) -> Result<T> {
    let mut all = read_all(paths, Ok)?;
    // Those that name no cluster may be of several, whose waves say nothing of each other.
    all.sort_by_key(|(archive, _)| (archive.last().time_ms, archive.last().wave));
    let (mut newest, path) = all.pop().context("no backup was named")?;
    all.into_iter().for_each(|(earlier, _)| newest.add_to(&earlier));
    work(newest).with_context(|| format!("cannot use {}", path.display()))
}

/// Tells on the standard error how far a long read has come.
pub struct Counted<R> {
    reader: R,
    name: String,
    bytes: u64,
    told: Instant,
}

impl<R> Counted<R> {
    fn new(reader: R, name: &str) -> Self {
        Self { reader, name: name.into(), bytes: 0, told: Instant::now() }
    }
}

impl<R: Read> Read for Counted<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.reader.read(buffer)?;
        self.bytes += len as u64;
        if self.told.elapsed() >= PROGRESS_EVERY && self.bytes >= 1_000_000 {
            self.told = Instant::now();
            _ = writeln!(io::stderr(), "read {} MB of {}", self.bytes / 1_000_000, self.name);
        }
        Ok(len)
    }
}

/// Such as `wave 812 (2027-01-05T12:00:00.250Z)`.
pub fn describe(Moment { wave, time_ms }: Moment) -> String {
    match jiff::Timestamp::from_millisecond(time_ms as i64) {
        Ok(time) => format!("wave {wave} ({time:.3})"),
        Err(_) => format!("wave {wave}"),
    }
}
