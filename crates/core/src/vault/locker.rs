//! The scraps on a node's disk. They share the records, and so the syncs, of its pieces of the log.

use super::{Key, Scrap, VaultMessage};
use crate::context::Context;
use crate::log::piece::Code;
use crate::log::record::{self, Found};
use crate::post::{Lane, Route};
use crate::wire::Message;
use crate::{DiskOp, DiskRange, NodeId, Output, Wave};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::mem::take;

/// Neighbouring records share an entry up to this size, which keeps the index small.
const EXTENT_BYTES: u64 = 256 << 10;
const READS_MAX: usize = 256;

#[derive(Default)]
pub struct Locker {
    queue: Vec<Scrap>,
    /// For the scraps in the queue, and for those that are being written.
    queued: Vec<Owed>,
    appending: Vec<Owed>,
    /// Each with the least and the most `until` in it.
    extents: Vec<(DiskRange, Wave, Wave)>,
    reads: BTreeMap<u64, (NodeId, Vec<Key>)>,
}

/// An acknowledgement.
struct Owed {
    to: NodeId,
    key: Key,
    code: Code,
    lane: usize,
}

impl Locker {
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn accept(&mut self, to: NodeId, scrap: Scrap, lane: usize) {
        self.queued.push(Owed { to, key: scrap.key, code: scrap.code, lane });
        self.queue.push(scrap);
    }

    pub fn start_append(&mut self) -> Vec<Scrap> {
        self.appending = take(&mut self.queued);
        take(&mut self.queue)
    }

    /// Returns the last wave that may rest on the record.
    pub fn on_synced(&mut self, cx: &mut Context, at: DiskRange) -> Wave {
        let synced = take(&mut self.appending);
        for &Owed { to, key, code, lane } in &synced {
            let kept = VaultMessage::Kept { key, code, incarnation: cx.incarnation };
            cx.post.send_by(Route::FanIn(Lane::One(lane)), to, Message::Vault(kept));
        }
        self.note(at, synced.iter().map(|owed| owed.key))
    }

    /// Indexes a record, and returns the last wave that may rest on it.
    pub fn note(&mut self, at: DiskRange, keys: impl Iterator<Item = Key>) -> Wave {
        let spans = keys.map(|key| (key.until, key.until));
        let Some((least, most)) = spans.reduce(|all, one| (all.0.min(one.0), all.1.max(one.1))) else { return 0 };
        match self.extents.last_mut() {
            Some((extent, first, last))
                if extent.segment == at.segment && at.offset + at.len - extent.offset <= EXTENT_BYTES =>
            {
                (extent.len, *first, *last) = (at.offset + at.len - extent.offset, least.min(*first), most.max(*last));
            }
            _ => self.extents.push((at, least, most)),
        }
        most
    }

    pub fn forget(&mut self, segment: u64) {
        self.extents.retain(|(extent, ..)| extent.segment != segment);
    }

    pub fn on_fetch(&mut self, cx: &mut Context, asker: NodeId, keys: Vec<Key>) {
        let may_hold = |first: Wave, last: Wave| keys.iter().any(|key| (first..=last).contains(&key.until));
        let found = self.extents.iter().filter(|&&(_, first, last)| may_hold(first, last));
        let (ranges, token): (Vec<DiskRange>, _) = (found.map(|&(at, ..)| at).collect(), cx.token());
        if ranges.is_empty() {
            cx.send(asker, Message::Vault(VaultMessage::Fetched { keys, scraps: vec![] }));
        } else if self.reads.len() < READS_MAX {
            self.reads.insert(token, (asker, keys));
            cx.output(Output::Disk(DiskOp::Read { token, ranges }));
        }
    }

    pub fn on_read(&mut self, cx: &mut Context, token: u64, chunks: &[Bytes]) {
        let Some((asker, keys)) = self.reads.remove(&token) else { return };
        let records = chunks.iter().flat_map(|chunk| record::scan(chunk));
        let scraps =
            records.flat_map(|found| if let Ok(Found::Record(_, record)) = found { record.scraps } else { vec![] });
        let scraps = scraps.filter(|scrap| keys.contains(&scrap.key)).collect();
        cx.send(asker, Message::Vault(VaultMessage::Fetched { keys, scraps }));
    }
}
