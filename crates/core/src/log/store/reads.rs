//! Serves old fragments from the disk to whoever fetches them.

use super::Store;
use crate::context::{Context, DiskOp, DiskRange, DiskRead, Output};
use crate::protocol::message::Message;
use crate::store::record;
use crate::types::{NodeId, Wave};
use bytes::Bytes;

const READ_BYTES_MAX: u64 = 2 << 20;
/// The answers of all who are asked come at once, and must not swamp a small machine.
const ALL_READS_BYTES_MAX: u64 = 4 * READ_BYTES_MAX;
const READS_MAX: usize = 64;

pub(super) struct LogRead {
    asker: NodeId,
    token: u64,
    first: Wave,
    last: Wave,
}

impl Store {
    pub fn on_fetch(&mut self, cx: &mut Context, asker: NodeId, token: u64, asked: usize, (first, last): (Wave, Wave)) {
        if self.reads.len() < READS_MAX {
            let bytes_max = (ALL_READS_BYTES_MAX / asked.max(1) as u64).min(READ_BYTES_MAX);
            let (read, ranges) = (cx.token(), self.state.index.locate(first, last, bytes_max));
            self.reads.insert(read, LogRead { asker, token, first, last });
            match ranges.is_empty() {
                true => self.on_read(cx, read, vec![]),
                false => cx.output(Output::Disk(DiskOp::Read { token: read, ranges })),
            }
        }
    }

    pub fn on_read(&mut self, cx: &mut Context, read: u64, chunks: Vec<DiskRead>) {
        if self.on_scrub_read(cx, read, &chunks) || self.on_sweep_read(cx, read, &chunks) {
            return;
        }
        let scrub = &mut self.state.scrub;
        let content = |DiskRead { at, bytes }| match bytes {
            Ok(bytes) => Some((at, bytes)),
            Err(fault) if scrub.is_lost(cx, at.segment, fault) => Some((at, Bytes::new())),
            Err(_) => {
                scrub.suspect(cx, at.segment);
                None
            }
        };
        // An answer would say that the disk has nothing more, and history is given up on that word. The asker tries again.
        let contents: Option<Vec<_>> = Vec::from_iter(chunks.into_iter().map(content)).into_iter().collect();
        let damaged = match self.reads.remove(&read) {
            Some(reading) => contents.map_or(vec![], |contents| self.answer(cx, reading, contents)),
            None => self.state.blob_index.on_read(cx, read, contents, self.state.secret),
        };
        for segment in damaged {
            if !self.state.scrub.is_damaged(segment) {
                self.state.scrub.suspect(cx, segment);
            }
        }
    }

    /// Gives the segments that it found damaged.
    fn answer(&mut self, cx: &mut Context, reading: LogRead, contents: Vec<(DiskRange, Bytes)>) -> Vec<u64> {
        let (mut fragments, mut damaged) = (vec![], vec![]);
        for (at, bytes) in contents {
            let (records, is_whole) = record::intact(&bytes, at.len, self.state.secret);
            let all = records.into_iter().flat_map(|record| record.fragments);
            fragments.extend(all.filter(|fragment| (reading.first..=reading.last).contains(&fragment.wave)));
            // What has rotted becomes a gap, which the leader fills.
            if !is_whole && self.state.index.mark_damaged(at) {
                cx.warn("history_rotted", format!("segment {} is damaged after byte {}", at.segment, at.offset));
                damaged.push(at.segment);
            }
        }
        cx.send(reading.asker, Message::Fetched { token: reading.token, fragments });
        damaged
    }
}
