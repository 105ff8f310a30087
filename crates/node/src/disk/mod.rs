//! The disk's two threads: one appends, and one reads and deletes, so that an append waits for nothing else.

mod anchors;
mod appender;
mod folder;

pub use anchors::{Anchors, default_anchor};
pub use folder::Folder;

use crate::mailbox::{Mailbox, Message};
use crate::process::{named, spawn_vital};
use appender::Appender;
use bytes::Bytes;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use wavefront_core::{AnchorWrite, DiskOp, Input};

struct Append {
    segment: u64,
    offset: u64,
    bytes: Bytes,
    anchor: AnchorWrite,
}

type Errand = Box<dyn FnOnce(&Folder) + Send>;

/// Its queues hold only what the node has asked for and waits on.
pub struct Disk {
    folder: Arc<Folder>,
    mailbox: Arc<Mailbox>,
    appends: Sender<Append>,
    errands: Option<Sender<Errand>>,
}

impl Disk {
    pub fn new(folder: Folder, mut anchors: Anchors, mailbox: Arc<Mailbox>) -> io::Result<Self> {
        let folder = Arc::new(folder);
        let (mut appender, answers) = (Appender::new(folder.clone()), mailbox.clone());
        let appends = serve("disk-append", move |Append { segment, offset, bytes, anchor }| {
            let outcome = appender.append(segment, offset, &bytes);
            let outcome = outcome.map_err(|error| format!("cannot write segment {segment}: {error}"));
            let outcome = outcome
                .and_then(|()| anchors.write(&anchor).map_err(|error| format!("cannot write the anchor: {error}")));
            answers.send(Message::Input(Input::Appended(outcome)));
        })?;
        Ok(Self { folder, mailbox, appends, errands: None })
    }

    /// Fails only if a thread cannot be started. The disk's own errors go to the node.
    pub fn submit(&mut self, operation: DiskOp) -> io::Result<()> {
        match operation {
            DiskOp::Append { segment, offset, bytes, anchor } => {
                self.appends.send(Append { segment, offset, bytes, anchor }).map_err(io::Error::other)
            }
            DiskOp::Read { token, ranges } => {
                let mailbox = self.mailbox.clone();
                self.run_errand(Box::new(move |folder| {
                    let read = |range| {
                        folder.read(range).inspect_err(|error| tracing::warn!(?range, %error, "cannot read")).ok()
                    };
                    let chunks = ranges.into_iter().map(|range| read(range).unwrap_or_default()).collect();
                    mailbox.send(Message::Input(Input::Read { token, chunks }));
                }))
            }
            DiskOp::Measure => {
                let mailbox = self.mailbox.clone();
                self.run_errand(Box::new(move |folder| {
                    mailbox.send(Message::Input(Input::Measured(folder.room().ok())))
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

fn serve<T: Send + 'static>(name: &str, work: impl FnMut(T) + Send + 'static) -> io::Result<Sender<T>> {
    let (sender, receiver) = channel();
    spawn_vital(named(name), move || receiver.into_iter().for_each(work))?;
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mailbox::testing::Reader;
    use wavefront_core::DiskRange;

    fn append(segment: u64, offset: u64, bytes: &'static [u8]) -> DiskOp {
        DiskOp::Append { segment, offset, bytes: bytes.into(), anchor: AnchorWrite::default() }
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
        assert_eq!(chunks, [&b""[..], b"othr"]);
        assert_eq!(disk.folder.segments().unwrap(), [2]);
    }

    #[test]
    fn a_failed_append_is_reported_and_a_later_one_works() {
        let (dir, mut reader) = (tempfile::tempdir().unwrap(), Reader::new());
        let mut disk =
            Disk::new(Folder::lock(dir.path()).unwrap(), Anchors::default(), reader.mailbox.clone()).unwrap();
        std::fs::create_dir(disk.folder.path_of(1)).unwrap();
        disk.submit(append(1, 0, b"lost")).unwrap();
        assert!(matches!(reader.next_input(), Input::Appended(Err(cause)) if cause.contains("segment 1")));
        disk.submit(append(2, 0, b"kept")).unwrap();
        assert!(matches!(reader.next_input(), Input::Appended(Ok(()))));
    }
}
