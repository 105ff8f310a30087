//! Serves old fragments from the disk to whoever fetches them.

use super::Store;
use crate::context::{Context, DiskOp, DiskRange, Output};
use crate::protocol::message::Message;
use crate::store::record::{self, Found};
use crate::types::{NodeId, Wave};
use bytes::Bytes;

const READ_BYTES_MAX: u64 = 2 << 20;
/// The answers of all who are asked come at once, and must not swamp a small machine.
const ALL_READS_BYTES_MAX: u64 = 4 * READ_BYTES_MAX;
const READS_MAX: usize = 64;

pub(super) struct Reading {
    asker: NodeId,
    token: u64,
    first: Wave,
    last: Wave,
    ranges: Vec<DiskRange>,
}

impl Store {
    pub fn on_fetch(&mut self, cx: &mut Context, asker: NodeId, token: u64, asked: usize, (first, last): (Wave, Wave)) {
        if self.reads.len() < READS_MAX {
            let bytes_max = (ALL_READS_BYTES_MAX / asked.max(1) as u64).min(READ_BYTES_MAX);
            let (read, ranges) = (cx.token(), self.state.index.locate(first, last, bytes_max));
            self.reads.insert(read, Reading { asker, token, first, last, ranges: ranges.clone() });
            match ranges.is_empty() {
                true => self.on_read(cx, read, &[]),
                false => cx.output(Output::Disk(DiskOp::Read { token: read, ranges })),
            }
        }
    }

    pub fn on_read(&mut self, cx: &mut Context, read: u64, chunks: &[Bytes]) {
        self.on_scrub_read(cx, read, chunks);
        let Some(Reading { asker, token, first, last, ranges }) = self.reads.remove(&read) else { return };
        let mut fragments = vec![];
        for (at, chunk) in ranges.into_iter().zip(chunks) {
            let mut intact = 0;
            for found in record::scan(chunk) {
                let Ok(Found::Record(range, record)) = found else { continue };
                intact += range.len() as u64;
                fragments
                    .extend(record.fragments.into_iter().filter(|fragment| (first..=last).contains(&fragment.wave)));
            }
            // What has rotted becomes a gap, which the leader fills.
            if intact < at.len && self.state.index.mark_damaged(at) {
                cx.warn("history_rotted", format!("segment {} is damaged after byte {}", at.segment, at.offset));
            }
        }
        cx.send(asker, Message::Fetched { token, fragments });
    }
}
