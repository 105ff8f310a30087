//! The disk's threads: one appends, one reads and deletes, and two write and read the cold files. So an append waits for nothing else.

mod anchors;
mod appender;
mod cold;
mod folder;
mod membership;
mod reserve;

pub use anchors::{Anchors, default_anchor};
pub use folder::Folder;
pub use membership::{may_hold_a_member, was_anchored_in_a_cluster};
pub use reserve::is_lack_of_room;

use crate::mailbox::{Mailbox, Message};
use crate::process::{named, spawn_vital};
use appender::Appender;
use bytes::Bytes;
use cold::ColdFolder;
use rustix::io::Errno;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use wavefront_core::{AnchorWrite, DiskError, DiskFault, DiskOp, DiskRead, FileOp, Input};

struct Append {
    segment: u64,
    offset: u64,
    bytes: Bytes,
    anchor: AnchorWrite,
    may_use_reserve: bool,
    /// The node counts on the room of the deletions that it has queued here.
    errands: Option<Sender<Errand>>,
}

type FileReads = Vec<(wavefront_core::FileName, Option<Vec<std::ops::Range<u64>>>)>;
type Errand = Box<dyn FnOnce(&Folder) + Send>;

/// Its queues hold only what the node has asked for and waits on.
pub struct Disk {
    folder: Arc<Folder>,
    mailbox: Arc<Mailbox>,
    appends: Sender<Append>,
    files: Sender<FileOp>,
    file_reads: Sender<(u64, FileReads)>,
    errands: Option<Sender<Errand>>,
}

impl Disk {
    pub fn new(folder: Folder, mut anchors: Anchors, mailbox: Arc<Mailbox>) -> io::Result<Self> {
        let folder = Arc::new(folder);
        let (mut appender, answers) = (Appender::new(folder.clone()), mailbox.clone());
        let appends =
            serve("disk-append", move |Append { segment, offset, bytes, anchor, may_use_reserve, errands }| {
                let outcome = appender
                    .append(segment, offset, &bytes, may_use_reserve, || errands.iter().for_each(await_errands));
                let outcome = outcome.map_err(|error| described(&format!("cannot write segment {segment}"), &error));
                // It may lie on another disk, where no segment's deletion would make room.
                let of_anchor =
                    |error| DiskError { fault: DiskFault::Other, ..described("cannot write the anchor", &error) };
                let outcome = outcome.and_then(|()| anchors.write(&anchor).map_err(of_anchor));
                answers.send(Message::Input(Input::Appended(outcome)));
            })?;
        let (cold, answers) = (ColdFolder::within(folder.path()), mailbox.clone());
        let pages = folder.pages.clone();
        let files = serve("disk-cold", move |operation| {
            answers.send(Message::Input(Input::Filed(cold.carry_out(operation, &pages))))
        })?;
        let (cold, answers) = (ColdFolder::within(folder.path()), mailbox.clone());
        let file_reads = serve("disk-cold-read", move |(token, files): (u64, FileReads)| {
            let read = |(name, ranges)| cold.read(name, ranges).map_err(|error| fault_of(&error));
            answers.send(Message::Input(Input::FilesRead { token, contents: files.into_iter().map(read).collect() }))
        })?;
        Ok(Self { folder, mailbox, appends, files, file_reads, errands: None })
    }

    /// Fails only if a thread cannot be started. The disk's own errors go to the node.
    pub fn submit(&mut self, operation: DiskOp) -> io::Result<()> {
        match operation {
            DiskOp::Append { segment, offset, bytes, anchor, may_use_reserve } => {
                let errands = self.errands.clone();
                self.appends
                    .send(Append { segment, offset, bytes, anchor, may_use_reserve, errands })
                    .map_err(io::Error::other)
            }
            DiskOp::Read { token, ranges } => {
                let mailbox = self.mailbox.clone();
                self.run_errand(Box::new(move |folder| {
                    let read = |at| {
                        let bytes = folder.read(at).inspect_err(|error| tracing::warn!(?at, %error, "cannot read"));
                        DiskRead { at, bytes: bytes.map_err(|error| fault_of(&error)) }
                    };
                    let chunks = ranges.into_iter().map(read).collect();
                    mailbox.send(Message::Input(Input::Read { token, chunks }));
                }))
            }
            DiskOp::File(operation) => self.files.send(operation).map_err(io::Error::other),
            DiskOp::ReadFiles { token, files } => self.file_reads.send((token, files)).map_err(io::Error::other),
            DiskOp::Measure => {
                let mailbox = self.mailbox.clone();
                self.run_errand(Box::new(move |folder| {
                    let measure = folder.measure().map_err(|error| described("cannot use the data folder", &error));
                    mailbox.send(Message::Input(Input::Measured(measure)))
                }))
            }
            DiskOp::Delete { segment } => self.run_errand(Box::new(move |folder| {
                if let Err(error) = folder.delete(segment) {
                    tracing::warn!(segment, %error, "cannot delete a segment");
                }
            })),
        }
    }

    fn run_errand(&mut self, errand: Errand) -> io::Result<()> {
        let errands = match &self.errands {
            Some(errands) => errands,
            None => {
                let folder = self.folder.clone();
                self.errands.insert(serve("disk-read", move |errand: Errand| errand(&folder))?)
            }
        };
        errands.send(errand).map_err(|error| io::Error::other(error.to_string()))
    }
}

fn await_errands(errands: &Sender<Errand>) {
    let (done, wait) = channel::<()>();
    _ = errands.send(Box::new(move |_| drop(done)));
    _ = wait.recv();
}

fn described(what: &str, error: &io::Error) -> DiskError {
    DiskError { fault: fault_of(error), text: format!("{what}: {error}") }
}

fn fault_of(error: &io::Error) -> DiskFault {
    match (error.kind(), Errno::from_io_error(error)) {
        _ if reserve::is_lack_of_room(error) => DiskFault::NoSpace,
        (ErrorKind::NotFound | ErrorKind::UnexpectedEof, _) => DiskFault::Missing,
        // The others are how file systems tell of a bad checksum.
        (_, Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)) => DiskFault::Device,
        _ => DiskFault::Other,
    }
}

fn serve<T: Send + 'static>(name: &str, work: impl FnMut(T) + Send + 'static) -> io::Result<Sender<T>> {
    let (sender, receiver) = channel();
    spawn_vital(named(name), move || receiver.into_iter().for_each(work))?;
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mailbox::testing::Reader;
    use std::fs;
    use std::path::Path;
    use wavefront_core::DiskRange;

    fn append(segment: u64, offset: u64, bytes: &'static [u8]) -> DiskOp {
        DiskOp::Append { segment, offset, bytes: bytes.into(), anchor: AnchorWrite::default(), may_use_reserve: false }
    }

    #[test]
    fn appended_bytes_are_read_back_until_deleted() {
        let (dir, mut reader) = (tempfile::tempdir().unwrap(), Reader::new());
        let mut disk =
            Disk::new(Folder::lock(dir.path()).unwrap(), Anchors::default(), reader.mailbox.clone()).unwrap();
        for operation in [append(1, 0, b"one"), append(2, 0, b"two"), append(2, 3, b"three")] {
            disk.submit(operation).unwrap();
            assert!(matches!(reader.next_input(), Input::Appended(Ok(()))));
        }
        disk.submit(DiskOp::Delete { segment: 1 }).unwrap();
        let ranges = vec![DiskRange { segment: 1, offset: 0, len: 3 }, DiskRange { segment: 2, offset: 2, len: 4 }];
        disk.submit(DiskOp::Read { token: 7, ranges }).unwrap();
        let Input::Read { token: 7, chunks } = reader.next_input() else { panic!("not the read") };
        let contents: Vec<_> = chunks.into_iter().map(|chunk| chunk.bytes).collect();
        assert_eq!(contents, [Err(DiskFault::Missing), Ok(Bytes::from("othr"))]);
        assert_eq!(disk.folder.segments().unwrap(), [2]);
    }

    #[test]
    fn nothing_is_synced_into_a_file_or_a_folder_that_is_gone() {
        let harms: [fn(&Path, &Path) -> io::Result<()>; 4] = [
            |_, file| fs::remove_file(file),
            |dir, file| fs::copy(file, dir.join("copy")).and_then(|_| fs::rename(dir.join("copy"), file)),
            |dir, _| fs::remove_dir_all(dir),
            |dir, _| fs::rename(dir, dir.with_extension("old")).and_then(|()| fs::create_dir(dir)),
        ];
        for (harm, has_folder) in harms.into_iter().zip([true, true, false, false]) {
            let (parent, mut reader) = (tempfile::tempdir().unwrap(), Reader::new());
            let dir = parent.path().join("data");
            let mut disk = Disk::new(Folder::lock(&dir).unwrap(), Anchors::default(), reader.mailbox.clone()).unwrap();
            let file = disk.folder.path_of(1);
            let mut fault = |operation| match disk.submit(operation).map(|()| reader.next_input()).unwrap() {
                Input::Appended(Err(error)) | Input::Measured(Err(error)) => Some(error.fault),
                _ => None,
            };
            assert_eq!(fault(append(1, 0, b"one")), None);
            harm(&dir, &file).unwrap();
            assert_eq!(fault(append(1, 3, b"two")), Some(DiskFault::Missing));
            let expected = (!has_folder).then_some(DiskFault::Missing);
            assert_eq!([append(2, 0, b"new"), DiskOp::Measure].map(fault), [expected; 2]);
        }
    }

    #[test]
    fn a_failed_append_is_reported_and_a_later_one_works() {
        let (dir, mut reader) = (tempfile::tempdir().unwrap(), Reader::new());
        let mut disk =
            Disk::new(Folder::lock(dir.path()).unwrap(), Anchors::default(), reader.mailbox.clone()).unwrap();
        std::fs::create_dir(disk.folder.path_of(1)).unwrap();
        disk.submit(append(1, 0, b"lost")).unwrap();
        assert!(matches!(reader.next_input(), Input::Appended(Err(cause)) if cause.text.contains("segment 1")));
        disk.submit(append(2, 0, b"kept")).unwrap();
        assert!(matches!(reader.next_input(), Input::Appended(Ok(()))));
    }
}
