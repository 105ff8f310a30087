//! Holds `can_lose` against the bytes on the disks: whichever replicas are wiped, the others can rebuild all history and state.

use crate::report::Promise;
use crate::scenario::node_named;
use crate::time::{MILLISECOND, Micros};
use crate::world::World;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_core::{DiskRange, Piece, Status, StoredFragment};

/// The disks are read again no sooner than this, and later in proportion to their bytes.
const REST: Micros = 200 * MILLISECOND;
const BYTES_PER_MICROSECOND: u64 = 8;

/// Who has what of one piece.
#[derive(Debug, Default)]
struct Holders {
    whole: BTreeSet<usize>,
    /// By code and index.
    coded: BTreeMap<(u16, u16), BTreeMap<u16, usize>>,
    names: BTreeSet<Piece>,
}

impl Holders {
    /// Whether it can be rebuilt after the loss of any so many of the holders.
    fn outlives(&self, lost: usize) -> bool {
        let has_enough = |(&(k, _), nodes): (&(u16, u16), &BTreeMap<u16, usize>)| {
            let others = BTreeSet::from_iter(nodes.values().filter(|node| !self.whole.contains(node)));
            self.whole.len() + others.len() >= usize::from(k) + lost
        };
        self.whole.len() > lost || self.coded.iter().any(has_enough)
    }
}

impl World<'_> {
    /// Takes the status of a leader that is in touch.
    pub(in crate::world) fn audit_history(&mut self, leader: usize, status: &Status) {
        if status.can_lose < std::mem::replace(&mut self.health.history.can_lose, status.can_lose) {
            self.stage.counters.add("can_lose_fell");
        }
        let (now, history) = (self.stage.now, &self.health.history);
        let replicas = status.nodes.iter().filter(|it| it.replica).filter_map(|it| node_named(&it.name));
        let claim = (Vec::from_iter(replicas), status.can_lose);
        let is_owed = !self.health.doomed && self.health.sinks_are_owed_history() && status.can_lose > 0;
        if !is_owed || claim == history.audited.0 || now < history.audited.1 {
            return;
        }
        // A replica may not know yet that it is one of the minority, and one without room leaves history to the others.
        let is_spent = |node: &usize| self.health.is_harmed(*node) || history.crowded(0).any(|it| it == *node);
        let (spent, sound): (Vec<usize>, Vec<usize>) = claim.0.iter().copied().partition(is_spent);
        let Some(lost) = claim.1.checked_sub(spent.len()) else { return };
        let Some(process) = &self.machines[leader].process else { return };
        let blocks = BTreeSet::from_iter(process.core.saved_history());
        let (mut pieces, mut bytes, mut excess) = (BTreeMap::<Piece, Holders>::new(), 0, None);
        for &node in &sound {
            let (disk, mut repaired) = (&self.machines[node].disk, 0);
            let read = |(segment, len)| StoredFragment::all_in(&disk.read(&DiskRange { segment, offset: 0, len }));
            for StoredFragment { piece, coding, names, is_repaired } in disk.files().flat_map(read) {
                repaired += usize::from(is_repaired && blocks.contains(&piece));
                let holders = pieces.entry(piece).or_default();
                holders.names.extend(names);
                match coding {
                    Some((code, index)) => _ = holders.coded.entry(code).or_default().insert(index, node),
                    None => _ = holders.whole.insert(node),
                }
            }
            bytes += disk.bytes();
            // A block gets one fragment for each loss, and one for a new code.
            let repairs_max = blocks.iter().map(|block| disk.rots.get(block).unwrap_or(&1) + 1).sum::<usize>();
            excess = excess.or((repaired > repairs_max).then_some((node, repaired)));
        }
        let with_blobs = |block: &Piece| {
            let names = pieces.get(block).into_iter().flat_map(|it| it.names.iter().copied());
            Vec::from_iter([*block].into_iter().chain(names).map(|piece| (*block, piece)))
        };
        let at_risk =
            blocks.iter().flat_map(with_blobs).find(|(_, it)| !pieces.get(it).is_some_and(|it| it.outlives(lost)));
        if let Some((block, piece)) = at_risk {
            let holders = pieces.get(&piece);
            let message =
                format!("history would not outlive {lost} of {sound:?}: {piece:?} of {block:?} has {holders:?}");
            self.stage.violate(Promise::Truthful, message);
        }
        if let Some((node, repaired)) = excess {
            let message = format!("repairs have left n{node} with {repaired} fragments of {} blocks", blocks.len());
            self.stage.violate(Promise::Bounded, message);
        }
        self.stage.counters.add("history_audited");
        self.health.history.audited = (claim, now + REST.max(bytes / BYTES_PER_MICROSECOND));
    }
}
