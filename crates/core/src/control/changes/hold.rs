//! What happens between the old program's last wave and the new one's first.
//!
//! The cells' states go into an ordinary checkpoint, and their runners make the transfers. The leader reads only the small
//! transfers and those that it starts signals from, and makes each new cell's patch.

use super::jobs::{Carried, CarryOver};
use crate::context::Context;
use crate::context::job::JobId;
use crate::context::pages::Home;
use crate::control::checkpoints::pack::Pack;
use crate::control::disks::space::Allowance;
use crate::program::change::Bridge;
use crate::program::moves::{Purpose, Transfer};
use crate::protocol::blob::{BlobRef, Kept};
use crate::protocol::message::TransferNews;
use crate::protocol::sharding::Sharding;
use crate::protocol::state::{CellState, Found};
use crate::protocol::view::View;
use crate::store::StateFetch;
use crate::store::quorum::COPIED_BYTES_MAX;
use crate::store::state_write::StatePacker;
use crate::types::roster::Roster;
use crate::types::{Micros, NodeId, Wave};
use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::sync::Arc;
use wavefront_graph::WaveTime;

pub struct Hold {
    /// The old program's last.
    pub wave: Wave,
    pub time: WaveTime,
    bridge: Arc<Bridge>,
    /// The new program's.
    pub sharding: Sharding,
    /// The memory that each node had free when it began. Empty unless all have told that.
    rooms: Vec<u64>,
    transfers: Vec<Option<CellState>>,
    /// The large transfers, each with the first runner that has asked to write it, and its size. They are allowed
    /// together, so that none is written for a change that cannot fit.
    asked: BTreeMap<usize, (NodeId, usize)>,
    /// Those of the transfers and the patches.
    blob_refs: Vec<BlobRef>,
    step: HoldStep,
    /// When it began, and when it last saved or fetched a blob.
    began_us: Micros,
    advanced_us: Micros,
}

enum HoldStep {
    Collecting,
    Collected(Pack),
    Fetching(Pack, Box<StateFetch>),
    Carrying(JobId),
    Writing(Box<Carried>),
}

impl Hold {
    pub fn new(
        cx: &Context,
        (wave, time): (Wave, WaveTime),
        bridge: Arc<Bridge>,
        sharding: Sharding,
        rooms: Vec<u64>,
    ) -> Self {
        let (transfers, advanced_us) = (vec![None; bridge.moves.transfers.len()], cx.mono_us());
        Self {
            wave,
            time,
            bridge,
            sharding,
            rooms,
            transfers,
            asked: BTreeMap::new(),
            blob_refs: vec![],
            step: HoldStep::Collecting,
            began_us: advanced_us,
            advanced_us,
        }
    }

    /// Since when it has got no further. Transfers do not count while a cell is behind.
    pub fn stalled_us(&self) -> Micros {
        if matches!(self.step, HoldStep::Collecting) { self.began_us } else { self.advanced_us }
    }

    pub fn on_collected(&mut self, mut pack: Pack) {
        pack.dedup_table.lift_quarantines(&self.bridge, self.wave);
        self.step = HoldStep::Collected(pack);
    }

    /// Returns whether the size of every transfer is known with that, and not before.
    pub fn on_transfer(&mut self, cx: &Context, from: NodeId, number: usize, news: TransferNews) -> bool {
        let was_sized = self.is_sized();
        match (self.transfers.get_mut(number), news) {
            (Some(None), TransferNews::Needs(bytes)) => _ = self.asked.entry(number).or_insert((from, bytes)),
            (Some(None), TransferNews::Advanced) => self.advanced_us = cx.mono_us(),
            (Some(transfer @ None), TransferNews::Made(state, blob_refs)) => {
                *transfer = Some(state);
                self.blob_refs.extend(blob_refs);
            }
            _ => {}
        }
        !was_sized && self.is_sized()
    }

    fn is_sized(&self) -> bool {
        self.transfers.iter().enumerate().all(|(number, made)| made.is_some() || self.asked.contains_key(&number))
    }

    /// Gives the transfers that were asked for, if the disks have room for them and for patches as large.
    pub fn allow(&self, allowance: &mut Allowance) -> Option<Vec<(usize, (NodeId, usize))>> {
        let is_patched = |number: usize| self.is_always_read(&self.bridge.moves.transfers[number]);
        let cost = self.asked.iter().map(|(&number, &(_, bytes))| if is_patched(number) { 2 * bytes } else { bytes });
        let fits = allowance.covers(cost.sum()) && allowance.draw(self.asked.values().map(|(_, bytes)| bytes).sum());
        fits.then(|| self.asked.clone().into_iter().collect())
    }

    pub fn job(&self) -> Option<JobId> {
        if let HoldStep::Carrying(job) = self.step { Some(job) } else { None }
    }

    /// Returns whether the disks have room for the patches, and for what those add to each whole checkpoint.
    pub fn on_carried(&mut self, carried: Carried, allowance: &mut Allowance) -> bool {
        let bytes: usize = carried.patches.iter().map(|patch| patch.deposits.bytes).sum();
        let replaced = self.transfers.iter().flatten().map(|state| state.bytes).sum();
        self.step = HoldStep::Writing(carried.into());
        allowance.draw(bytes + bytes.saturating_sub(replaced))
    }

    pub fn on_kept(&mut self, cx: &Context, from: NodeId, kept: Kept) {
        let HoldStep::Writing(carried) = &mut self.step else { return };
        if carried.patches.iter_mut().any(|patch| patch.deposits.on_kept(cx, from, kept)) {
            self.advanced_us = cx.mono_us();
        }
    }

    /// Takes the next steps, and tells whether the new program's first checkpoint is ready.
    pub fn advance(&mut self, cx: &mut Context, view: &View, roster: &Arc<Roster>) -> bool {
        self.step = match replace(&mut self.step, HoldStep::Collecting) {
            HoldStep::Collected(pack) if self.transfers.iter().all(Option::is_some) => {
                let reshared = pack.draft.deduplicators.iter().filter(|_| pack.sharding() != self.sharding);
                let read = self.read_transfers().filter(|(_, is_read)| *is_read).map(|(state, _)| state);
                let home = Home { states: read.chain(reshared.cloned()).collect(), wave: self.wave, owner: None };
                let fetch = StateFetch::hot(cx, home.into(), Found::default());
                self.fetch(cx, pack, fetch.into())
            }
            HoldStep::Fetching(pack, fetch) => self.fetch(cx, pack, fetch),
            step => step,
        };
        let HoldStep::Writing(carried) = &mut self.step else { return false };
        let under_way = carried.patches.iter().map(|patch| patch.deposits.bytes_under_way()).sum();
        let mut room = COPIED_BYTES_MAX.saturating_sub(under_way);
        carried.patches.iter_mut().for_each(|patch| _ = patch.deposits.flush(cx, view, roster, &mut room));
        carried.patches.iter().all(|patch| patch.deposits.is_done())
    }

    /// In a new cut, every cell would else read nearly all transfers.
    fn is_always_read(&self, transfer: &Transfer) -> bool {
        transfer.purpose != Purpose::Moving || self.bridge.origins.is_empty()
    }

    /// Each transfer, and whether the leader reads it.
    fn read_transfers(&self) -> impl Iterator<Item = (CellState, bool)> {
        self.transfers
            .iter()
            .flatten()
            .zip(&self.bridge.moves.transfers)
            .map(|(state, transfer)| (state.clone(), self.is_always_read(transfer) || !state.has_blobs()))
    }

    fn fetch(&mut self, cx: &mut Context, pack: Pack, mut fetch: Box<StateFetch>) -> HoldStep {
        let Ok(Some(found)) = fetch.poll(cx) else {
            self.advanced_us = self.advanced_us.max(fetch.advanced_us);
            return HoldStep::Fetching(pack, fetch);
        };
        let (bridge, transfers, packer) =
            (self.bridge.clone(), self.read_transfers().collect(), StatePacker::new(cx, self.wave));
        HoldStep::Carrying(cx.work(CarryOver {
            pack,
            bridge,
            sharding: self.sharding,
            time: self.time,
            transfers,
            found,
            packer,
            rooms: (self.rooms.clone(), cx.settings.runners),
        }))
    }

    /// Gives the checkpoint that is ready, and the blobs that it adds to those of the old cells.
    pub fn finish(mut self) -> Option<(Box<Carried>, Vec<BlobRef>)> {
        let HoldStep::Writing(mut carried) = self.step else { return None };
        self.blob_refs.extend(carried.patches.iter_mut().flat_map(|patch| take(&mut patch.blob_refs)));
        Some((carried, self.blob_refs))
    }
}
