//! Reads a run of old waves with their blobs, and cuts the fragments that nodes lack of them.

use super::recode::{Rebuilt, Recode, Recoded};
use crate::context::Context;
use crate::context::blob_cache::BlobFetch;
use crate::context::job::JobId;
use crate::log::block_fetch::{BlockFetch, FetchState};
use crate::net::LINKS_MAX;
use crate::protocol::backfill::StretchStart;
use crate::protocol::fragment::Fragment;
use crate::protocol::repair::{RepairOrder, RepairOutcome};
use crate::protocol::view::View;
use crate::types::timeout::TICK_US;
use crate::types::{Micros, NodeId, Wave};

const STRETCH_BYTES_MIN: usize = 2 << 20;
/// A stretch costs some packets for each member, and each of those as much as half of this.
const STRETCH_BYTES_PER_MEMBER: usize = 64 << 10;
const STRETCH_BYTES_MAX: usize = 16 << 20;

/// A stretch has as many waves as are likely to come to this, with their blobs. It ends early at twice as much.
pub fn stretch_bytes(cx: &Context) -> usize {
    (cx.bus.net.members.len() * STRETCH_BYTES_PER_MEMBER).clamp(STRETCH_BYTES_MIN, STRETCH_BYTES_MAX)
}

pub struct Stretch {
    step: StretchStep,
    first: Wave,
    last: Wave,
    bytes: usize,
    bytes_max: usize,
    began_us: Micros,
}

enum StretchStep {
    Reading(BlockFetch),
    Recoding(JobId),
    Fetching(Vec<Rebuilt>, BlobFetch),
}

/// Among many members the keepers cannot serve all cutters, and to ask all takes four times the packets that are needed.
/// Each cutter begins with itself.
fn likely_holders(cx: &Context, view: &View, order: &RepairOrder) -> Option<Vec<NodeId>> {
    let from_me = view.up.iter().copied().cycle().skip(view.up.partition_point(|&node| node < cx.me));
    let others = from_me.take(view.up.len()).filter(|&node| node != view.leader && !order.is_for(node, order.first));
    let holders = Vec::from_iter(others.take(usize::from(order.k) / 4 * 5 + 4));
    (cx.bus.net.members.len() > LINKS_MAX && holders.len() >= order.k.into()).then_some(holders)
}

impl Stretch {
    pub fn start(cx: &mut Context, view: &View, order: &RepairOrder) -> Self {
        let &RepairOrder { first, last, .. } = order;
        let step = StretchStep::Reading(match likely_holders(cx, view, order) {
            Some(holders) => BlockFetch::start_among(cx, holders, first, last),
            None => BlockFetch::start(cx, view, first, last),
        });
        Self { step, first, last, bytes: 0, bytes_max: 2 * stretch_bytes(cx), began_us: cx.mono_us() }
    }

    pub fn is_fetching(&self, token: u64) -> bool {
        matches!(&self.step, StretchStep::Reading(block_fetch) if block_fetch.token == token)
    }

    pub fn on_fetched(&mut self, view: &View, from: NodeId, fragments: Vec<Fragment>) {
        if let StretchStep::Reading(block_fetch) = &mut self.step {
            block_fetch.on_fetched(view, from, fragments);
        }
    }

    /// Gives an outcome only if a wave was not found.
    pub fn poll(&mut self, cx: &mut Context, view: &View, order: &RepairOrder) -> Option<RepairOutcome> {
        match &mut self.step {
            // Fragments are slower to rebuild from, so a slower node's whole blocks get a moment.
            StretchStep::Reading(block_fetch) if block_fetch.is_answered() || cx.since(self.began_us) > TICK_US => {
                match block_fetch.poll(cx, view) {
                    FetchState::Waiting => {}
                    FetchState::Missing { all_answered } => {
                        // A member that is down may hold the wave, so it is waited for as long as it is a member.
                        let for_good = all_answered && cx.bus.net.members.iter().all(|&id| block_fetch.has_asked(id));
                        return Some(RepairOutcome::Missing {
                            wave: self.first,
                            for_good,
                            has_timed_out: !all_answered,
                        });
                    }
                    FetchState::Blocks(piles) => {
                        self.step = StretchStep::Recoding(cx.work(Recode::Rebuild(piles, view.term)));
                    }
                }
            }
            StretchStep::Fetching(blocks, blob_fetch) => {
                match blob_fetch.poll_coded(&mut cx.blob_cache, cx.now.mono_us) {
                    Ok(None) => {}
                    Ok(Some(blobs)) => {
                        let recode = Recode::Cut(std::mem::take(blocks), blobs, order.clone());
                        self.step = StretchStep::Recoding(cx.work(recode));
                    }
                    Err(lost) => {
                        let mut waves =
                            blocks.iter().flat_map(|block| block.blob_refs.iter().map(|_| block.whole.wave));
                        let wave = waves.nth(blob_fetch.found()).expect("a fetch that fails lacks a blob");
                        let has_timed_out = !lost.for_good && !blob_fetch.is_in_doubt(&cx.blob_cache);
                        return Some(RepairOutcome::Missing { wave, for_good: lost.for_good, has_timed_out });
                    }
                }
            }
            _ => {}
        }
        None
    }

    /// Takes the outcome of its job. It is over once it gives a cut.
    pub fn on_recoded(&mut self, job: JobId, recoded: Recoded, order: &RepairOrder) -> Option<StretchStart> {
        if !matches!(self.step, StretchStep::Recoding(own) if own == job) {
            return None;
        }
        let mut blocks = match recoded {
            Recoded::Cut(portions) => {
                return Some(StretchStart { waves: self.last + 1 - self.first, bytes: self.bytes, portions });
            }
            Recoded::Rebuilt(blocks) => blocks,
        };
        // The first may be one that a reader could not get.
        for block in blocks.iter_mut().skip(1).filter(|it| !order.has_taker(it.whole.wave)) {
            block.blob_refs.clear();
        }
        blocks.retain(|block| {
            let fits = self.bytes < self.bytes_max;
            self.bytes += if fits { block.bytes() } else { 0 };
            fits
        });
        let Some(last) = blocks.last() else { return Some(StretchStart::default()) };
        self.last = last.whole.wave;
        let blob_fetch = BlobFetch::new(blocks.iter().flat_map(|block| block.blob_refs.iter().cloned()).collect());
        self.step = StretchStep::Fetching(blocks, blob_fetch);
        None
    }
}
