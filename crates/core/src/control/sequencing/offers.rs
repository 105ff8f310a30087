//! The blobs that primaries have saved, until a wave takes them.
//!
//! They all go together, once one of their batches is due. So slow regions get few waves, and hold up no other batch.

use super::backlogs::Backlogs;
use crate::context::Context;
use crate::program::cell_set::CellSet;
use crate::protocol::blob::BlobRef;
use crate::protocol::block::LogCommand;
use crate::protocol::message::{IDLE_WAVE_US, Offer};
use crate::protocol::sharding::{Shard, Stamp};
use crate::types::roster::Incarnation;
use crate::types::{Micros, NodeId, Wave};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

/// So much is worth a wave, whatever that costs. In a large cluster it must be this much for each member.
const WAITING_BYTES_MAX: usize = 256 << 10;
const WAITING_BYTES_PER_MEMBER: usize = 24 << 10;

#[derive(Default)]
pub struct Offers {
    /// Each with the cells that it feeds, from version 6 on.
    waiting: Vec<(Offer, Option<CellSet>)>,
    /// When the first of those came.
    since_us: Micros,
    /// The last blob of each primary under this stamp. One that was refused a batch must not come again and save it.
    last: BTreeMap<(NodeId, Incarnation, Shard), u64>,
    stamp: Option<Stamp>,
    /// The shards that were in the last wave, and have offered nothing since.
    missing: BTreeSet<Shard>,
}

impl Offers {
    /// From when they are to go into this wave.
    pub fn due_us(&self, cx: &Context, backlogs: &Backlogs, wave: Wave) -> Micros {
        let members = if cx.spares_live_path() { cx.bus.net.members.len() } else { 0 };
        let bytes_max = WAITING_BYTES_MAX.max(WAITING_BYTES_PER_MEMBER * members);
        let (mut due_us, mut bytes) = (Micros::MAX, 0);
        for (Offer { blob_ref, reaches, .. }, _) in &self.waiting {
            bytes += blob_ref.len;
            if reaches.is_empty() || bytes >= bytes_max || wave >= blob_ref.key.until {
                return 0;
            }
            // Any longer, and primaries and gateways would take the wait for a queue.
            due_us = due_us.min(self.since_us + IDLE_WAVE_US);
            due_us = reaches.iter().map(|&reach| backlogs.due_us(reach)).fold(due_us, Micros::min);
        }
        due_us
    }

    pub fn is_any_missing(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn push(&mut self, cx: &Context, from: NodeId, (offer, cells): (Offer, Option<CellSet>), present: Stamp) {
        if self.stamp.replace(present) != Some(present) {
            self.last.clear();
        }
        let last = self.last.entry((from, offer.incarnation, offer.shard)).or_default();
        if offer.stamp == present && offer.blob_ref.key.id > *last {
            *last = offer.blob_ref.key.id;
            self.missing.remove(&offer.shard);
            if self.waiting.is_empty() {
                self.since_us = cx.mono_us();
            }
            self.waiting.push((offer, cells));
        }
    }

    /// A blob under an older roster is left out: a later checkpoint would be taken to have replaced it.
    pub fn take(
        &mut self,
        cx: &Context,
        (wave, present): (Wave, Stamp),
        backlogs: &mut Backlogs,
        log_commands: &mut Vec<LogCommand>,
    ) -> Vec<(Shard, BlobRef)> {
        let mut due = if self.due_us(cx, backlogs, wave) <= cx.mono_us() { take(&mut self.waiting) } else { vec![] };
        self.missing = due.iter().map(|(offer, _)| offer.shard).collect();
        due.retain(|(offer, _)| offer.stamp == present && wave <= offer.blob_ref.key.until);
        due.sort_by_key(|(offer, _)| offer.shard);
        // Its bytes are saved already, so only the pace counts.
        backlogs.note_fed(due.iter().flat_map(|(offer, _)| &offer.reaches).copied().collect());
        for own in due.chunk_by(|(one, _), (next, _)| one.shard == next.shard).filter(|own| own[0].1.is_some()) {
            let cells = own.iter().flat_map(|(_, cells)| cells).flat_map(CellSet::iter);
            log_commands.push(LogCommand::Feeds(own[0].0.shard, cells.collect()));
        }
        due.into_iter().map(|(offer, _)| (offer.shard, offer.blob_ref)).collect()
    }
}
