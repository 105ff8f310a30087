//! A job: chooses the pages of a state that are to go into new stripes.

use crate::context::job::Task;
use crate::protocol::state::{ChunkEntry, Hash, hash_of};
use crate::protocol::stripe::{ColdPlace, Digest, StripeId};
use crate::types::Progress;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::{Chunk, Prospect, SavedState};
use xxhash_rust::xxh3::xxh3_128;

/// Pages wait in blobs until they make up this part of `stripe_bytes`. Each stripe is a file on every node.
const LEAST_PART: usize = 8;
/// For one checkpoint. The rest go into blobs, and wait for the next.
const STRIPES_MAX: usize = 16;
/// What is left in a stripe is packed anew once it is less than this part of it.
const LIVE_PART_MIN: u64 = 2;
/// So that a stripe's length, and any place in it, fits its type.
const STRIPE_BYTES_MAX: usize = 1 << 30;

pub struct PlanStripes {
    pub saved: Arc<SavedState>,
    /// Of the latest checkpoint.
    pub stored: Vec<ChunkEntry>,
    pub lost: Vec<StripeId>,
    pub stripe_bytes: usize,
}

/// The pages of one stripe.
#[derive(Clone)]
pub struct Planned {
    pub digest: Digest,
    pub len: u32,
    pub pages: Vec<Chunk>,
}

impl Planned {
    fn new(pages: Vec<Chunk>) -> Self {
        let hashes = Vec::from_iter(pages.iter().flat_map(hash_of));
        Self { digest: xxh3_128(&hashes), len: pages.iter().map(Chunk::len).sum::<usize>() as u32, pages }
    }

    pub fn entries(&self, stripe: StripeId) -> impl Iterator<Item = ChunkEntry> {
        self.pages.iter().scan(0, move |end, page| {
            let len = page.len() as u32;
            let offset = std::mem::replace(end, *end + len);
            Some(ChunkEntry::Cold(ColdPlace { hash: hash_of(page), stripe, stripe_len: self.len, offset, len }))
        })
    }
}

impl Task for PlanStripes {
    /// With the entries that it was given.
    type Outcome = (Vec<Planned>, Vec<ChunkEntry>);

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        *work_ns += size_of_val(&self.stored[..]) as u64;
        (self.plan(STRIPES_MAX), self.stored)
    }
}

impl PlanStripes {
    pub fn plan(&self, stripes_max: usize) -> Vec<Planned> {
        let &Self { ref saved, ref stored, ref lost, stripe_bytes } = self;
        let cold: FxHashMap<Hash, &ColdPlace> =
            stored.iter().filter_map(ChunkEntry::cold).map(|it| (it.hash, it)).collect();
        let (mut seen, mut live) = (FxHashSet::default(), BTreeMap::<StripeId, (u64, u64)>::new());
        let pages = saved.pages().filter(|page| seen.insert(page.hash()));
        let pages = Vec::from_iter(pages.map(|page| (page, cold.get(&hash_of(page)).copied())));
        for place in pages.iter().filter_map(|&(_, place)| place) {
            live.entry(place.stripe).or_insert((0, place.stripe_len.into())).0 += u64::from(place.len);
        }
        live.retain(|id, &mut (live, len)| live * LIVE_PART_MIN < len || lost.contains(id));
        let is_due = |(page, place): &(&Chunk, Option<&ColdPlace>)| {
            place.map_or(page.is_sealed(), |place| live.contains_key(&place.stripe))
        };
        // Pages that are likely to be merged get stripes of their own, which then go whole.
        let due = pages.into_iter().filter(is_due);
        let (lasting, passing): (Vec<_>, Vec<_>) = due.partition(|(page, _)| page.prospect() == Prospect::Lasting);
        let is_worthwhile = |pages: &Vec<(&Chunk, Option<&ColdPlace>)>| {
            let left = BTreeSet::from_iter(pages.iter().filter_map(|(_, place)| place.map(|it| it.stripe)));
            let freed: u64 = left.iter().map(|id| live[id]).map(|(live, len)| len.saturating_sub(live)).sum();
            let bytes = pages.iter().map(|(page, _)| page.len()).sum::<usize>();
            bytes > 0
                && (bytes + freed as usize >= stripe_bytes / LEAST_PART || lost.iter().any(|id| left.contains(id)))
        };
        let stripes = [lasting, passing].into_iter().filter(is_worthwhile).flat_map(|pages| {
            let pages = pages.into_iter().map(|(page, _)| page).collect();
            cut_evenly(pages, stripe_bytes.clamp(1, STRIPE_BYTES_MAX), stripes_max)
        });
        stripes.take(stripes_max).collect()
    }
}

/// Neighbours in the state's order mostly expire together.
fn cut_evenly(pages: Vec<&Chunk>, stripe_bytes: usize, stripes_max: usize) -> Vec<Planned> {
    let bytes = pages.iter().map(|page| page.len()).sum::<usize>();
    let (even_bytes, mut end) = (bytes.div_ceil(bytes.div_ceil(stripe_bytes)), 0);
    let numbered = Vec::from_iter(pages.into_iter().map(|page| {
        end += page.len();
        ((end - page.len()) / even_bytes, page)
    }));
    let stripes = numbered.chunk_by(|one, next| one.0 == next.0).take(stripes_max);
    stripes.map(|pages| Planned::new(pages.iter().map(|&(_, page)| page.clone()).collect())).collect()
}
