//! A job: finds what of a state is not yet in a blob, and packs that into new ones.

use crate::context::job::Task;
use crate::protocol::blob::{BlobRef, Key};
use crate::protocol::message::Renewal;
use crate::protocol::state::{CellState, ChunkEntry, Hash, Head, Place, Top, hash_of};
use crate::protocol::stripe::ColdPlace;
use crate::types::{Progress, Settings};
use bytes::Bytes;
use fastcdc::v2020::{AVERAGE_MAX, AVERAGE_MIN, FastCDC};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use wavefront_graph::{Chunk, SavedState};

/// What is left in a blob is written again once it is less than this part of it. So a restore reads little in vain.
const LIVE_PART_MIN: usize = 3;
/// But only once more than this part of all its blobs is dead. In a load, what is left is mostly about to die too.
const DEAD_PART_MAX: usize = 3;
/// Where a blob's packets cost more than its bytes, it has this many times `blob_bytes`. As much may be under way.
const LARGE_BLOB_TIMES: usize = 2;
/// A state has at most so many blobs of less than this part of `blob_bytes`. Each costs a restore a read on every node.
const SMALL_BLOBS_MAX: usize = 32;
const SMALL_PART: usize = 8;
/// Pieces are this part of `blob_bytes`, on average. See `journal/checkpoints-of-what-changed.md`.
const PIECE_PART: usize = 256;
/// A chunk of one piece and more than this part of `blob_bytes` is a plain state, and no table has cut it.
const UNCUT_PART: usize = 4;
/// A blob costs a packet to each member and one back, which is as much as this many bytes that pass the leader.
const INLINE_BYTES_PER_MEMBER: usize = 256;
/// Of all cells together.
const INLINE_BYTES_MAX: usize = 4 << 20;
/// The top of a state in blobs passes the leader twice, so it is held to this part of what may be inline.
const TOP_PART: usize = 8;

#[derive(Clone, Copy)]
pub struct Limits {
    /// A larger state goes into blobs.
    pub inline_bytes: usize,
    pub blob_bytes: usize,
    /// How far a blob is filled.
    pub filled_bytes: usize,
}

impl Limits {
    pub fn new(settings: &Settings, members: usize, cells: usize) -> Self {
        let worthwhile = (INLINE_BYTES_PER_MEMBER * members).min(INLINE_BYTES_MAX / cells.max(1));
        let blob_bytes = settings.blob_bytes.clamp(1, AVERAGE_MAX);
        let filled_bytes = blob_bytes * if members >= settings.live_path_from_nodes { LARGE_BLOB_TIMES } else { 1 };
        Self { inline_bytes: worthwhile.min(settings.large_state_bytes), blob_bytes, filled_bytes }
    }

    pub fn inlines(&self, saved: &SavedState) -> bool {
        saved.bytes() <= self.inline_bytes && saved.pages().next().is_none()
    }
}

pub struct PackState {
    pub saved: SavedState,
    /// Of the latest checkpoint, and then of any new stripes.
    pub stored: Vec<ChunkEntry>,
    pub renewal: Renewal,
    pub limits: Limits,
    /// That of the first new blob.
    pub key: Key,
}

pub struct Packed {
    pub state: CellState,
    /// All that it has in blobs.
    pub entries: Vec<ChunkEntry>,
    /// The new ones, each in parts that it shares with the state.
    pub blobs: Vec<(BlobRef, Vec<Chunk>)>,
}

impl Task for PackState {
    type Outcome = Packed;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Packed {
        let Self { saved, stored, renewal, limits, key } = self;
        let known = reusable(&stored, renewal, limits);
        let mut packer = Packer { known, limits, key, head_places: vec![], blobs: vec![], cut_bytes: 0 };
        let head = Head { root: saved.root.clone(), chunks: packer.put_chunks(&saved.chunks, &stored) };
        let top = packer.put_head(crate::types::encode(&head).into());
        let Packer { head_places, blobs, cut_bytes, .. } = packer;
        let state = CellState::new(top, &head, &head_places);
        let entries: Vec<ChunkEntry> =
            head.chunks.into_iter().chain(head_places.into_iter().map(ChunkEntry::Whole)).collect();
        *work_ns += (cut_bytes + size_of_val(&entries[..])) as u64;
        Packed { state, entries, blobs }
    }
}

/// The places that are not due to be written again.
fn reusable(stored: &[ChunkEntry], renewal: Renewal, limits: Limits) -> FxHashMap<Hash, Place> {
    let mut known: FxHashMap<Hash, Place> =
        stored.iter().flat_map(ChunkEntry::places).map(|&place| (place.hash, place)).collect();
    let mut blobs = BTreeMap::<Key, (usize, usize)>::new();
    for place in known.values() {
        blobs.entry(place.blob).or_insert((0, place.blob_len as usize)).0 += place.len as usize;
    }
    let (all_live, all) = blobs.values().fold((0, 0), |sums, (live, len)| (sums.0 + live, sums.1 + len));
    let keeps_sparse = renewal.is_put_off() || all.saturating_sub(all_live) * DEAD_PART_MAX <= all;
    blobs.retain(|key, &mut (live, len)| {
        key.checkpoint() >= renewal.floor && (live * LIVE_PART_MIN >= len || keeps_sparse)
    });
    let mut renewed = 0;
    // Rounding up would count as new writes, and so call for more renewal.
    while let Some(oldest) = blobs.first_entry().filter(|oldest| oldest.key().until <= renewal.before)
        && renewed + if renewed > 0 { oldest.get().0 / 2 } else { 0 } < renewal.bytes
    {
        renewed += oldest.remove().0;
    }
    let is_small = |&(live, _): &(usize, usize)| live < limits.blob_bytes / SMALL_PART;
    if blobs.values().filter(|blob| is_small(blob)).count() > SMALL_BLOBS_MAX {
        blobs.retain(|_, blob| !is_small(blob));
    }
    known.retain(|_, place| blobs.contains_key(&place.blob));
    known
}

struct Packer {
    known: FxHashMap<Hash, Place>,
    limits: Limits,
    key: Key,
    head_places: Vec<Place>,
    blobs: Vec<(BlobRef, Vec<Chunk>)>,
    cut_bytes: usize,
}

impl Packer {
    /// A chunk that is stored keeps its cuts, so that only new bytes are looked at.
    fn put_chunks(&mut self, chunks: &[Chunk], stored: &[ChunkEntry]) -> Vec<ChunkEntry> {
        let cold: FxHashMap<Hash, ColdPlace> =
            stored.iter().filter_map(ChunkEntry::cold).map(|&it| (it.hash, it)).collect();
        let cold = |chunk: &Chunk| cold.get(&hash_of(chunk)).copied().filter(|_| chunk.is_pageable());
        let stored = stored.iter().filter(|entry| entry.cold().is_none());
        let stored: FxHashMap<Hash, &ChunkEntry> = stored.filter_map(|entry| Some((entry.hash()?, entry))).collect();
        let (uncut_bytes, mut new) = (self.limits.blob_bytes / UNCUT_PART, vec![]);
        let mut parts_of = |chunk: &Chunk| -> Vec<Hash> {
            let places = stored.get(&hash_of(chunk)).map(|entry| entry.places());
            let parts = match places {
                _ if cold(chunk).is_some() => vec![],
                Some(all) if all.iter().all(|it| self.known.contains_key(&it.hash)) => {
                    return all.iter().map(|place| place.hash).collect();
                }
                Some([_, _, ..]) if !chunk.is_pageable() => self.cut(&chunk.bytes()),
                None if chunk.len() > uncut_bytes && chunk.pieces().len() == 1 => self.cut(&chunk.bytes()),
                _ => vec![chunk.clone()],
            };
            new.extend_from_slice(&parts);
            parts.iter().map(hash_of).collect()
        };
        let parts: Vec<Vec<Hash>> = chunks.iter().map(&mut parts_of).collect();
        // A restore fetches no blob of pages.
        let (pages, others): (Vec<_>, Vec<_>) = new.into_iter().partition(Chunk::is_pageable);
        self.put(&pages);
        self.put(&others);
        let entry = |(chunk, parts): (&Chunk, Vec<Hash>)| match parts[..] {
            _ if let Some(place) = cold(chunk) => ChunkEntry::Cold(place),
            [whole] if chunk.is_pageable() => ChunkEntry::Page(self.known[&whole]),
            [whole] => ChunkEntry::Whole(self.known[&whole]),
            _ => ChunkEntry::Pieces(hash_of(chunk), parts.iter().map(|part| self.known[part]).collect()),
        };
        chunks.iter().zip(parts).map(entry).collect()
    }

    fn put_head(&mut self, head: Bytes) -> Top {
        let top_bytes = self.limits.inline_bytes / TOP_PART;
        if head.len() <= top_bytes {
            return Top::Head(head);
        }
        let (mut bytes, mut depth) = (head, 0);
        loop {
            let pieces = self.cut(&bytes);
            self.put(&pieces);
            let places: Vec<Place> = pieces.iter().map(|piece| self.known[&hash_of(piece)]).collect();
            self.head_places.extend(&places);
            // A list that would be one piece is not worth another round trip to each reader.
            if size_of_val(&places[..]) <= top_bytes.max(self.piece_bytes()) {
                return Top::Pieces { depth, places };
            }
            (bytes, depth) = (crate::types::encode(&places).into(), depth + 1);
        }
    }

    fn piece_bytes(&self) -> usize {
        (self.limits.blob_bytes / PIECE_PART).max(AVERAGE_MIN).next_power_of_two()
    }

    /// The content decides where the cuts are, so that a change moves only those next to it.
    fn cut(&mut self, bytes: &Bytes) -> Vec<Chunk> {
        self.cut_bytes += bytes.len();
        let cuts = FastCDC::new(bytes, self.piece_bytes() / 2, self.piece_bytes(), self.piece_bytes() * 4);
        cuts.map(|cut| Chunk::new(bytes.slice(cut.offset..cut.offset + cut.length))).collect()
    }

    /// Gives a place to each that has none.
    fn put(&mut self, chunks: &[Chunk]) {
        let (mut open, mut len) = (vec![], 0);
        for chunk in chunks {
            if !self.known.contains_key(&hash_of(chunk)) {
                if len + chunk.len() > self.limits.filled_bytes {
                    self.close(std::mem::take(&mut open), std::mem::take(&mut len));
                }
                let (hash, blob, offset) = (hash_of(chunk), self.key, len as u32);
                self.known.insert(hash, Place { hash, blob, blob_len: 0, offset, len: chunk.len() as u32 });
                len += chunk.len();
                open.push(chunk);
            }
        }
        self.close(open, len);
    }

    fn close(&mut self, chunks: Vec<&Chunk>, len: usize) {
        if chunks.is_empty() {
            return;
        }
        for chunk in &chunks {
            self.known.entry(hash_of(chunk)).and_modify(|place| place.blob_len = len as u32);
        }
        let parts = chunks.into_iter().cloned().collect();
        self.blobs.push((BlobRef { key: self.key, len, keepers: vec![] }, parts));
        self.key.id += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::state::{Found, Reach};
    use crate::types::Wave;
    use proptest::prelude::*;
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    /// A cell's blobs, and its latest checkpoint.
    struct Shelf {
        blobs: BTreeMap<Key, Bytes>,
        state: CellState,
        entries: Vec<ChunkEntry>,
        wave: Wave,
        limits: Limits,
    }

    impl Shelf {
        fn new(blob_bytes: usize) -> Self {
            let (blobs, state, entries) = Default::default();
            Self {
                blobs,
                state,
                entries,
                wave: 0,
                limits: Limits { inline_bytes: 1024, blob_bytes, filled_bytes: blob_bytes },
            }
        }

        /// Returns the bytes that it wrote. What is older than the floor is deleted.
        fn save(&mut self, saved: &SavedState, renewal: Renewal) -> usize {
            self.wave += 1;
            let (stored, key) = (self.entries.clone(), Key::for_state(self.wave, 0));
            let task = PackState { saved: saved.clone(), stored, renewal, limits: self.limits, key };
            let Packed { state, entries, blobs } = task.run(&Progress::default(), &mut 0);
            let written = blobs.iter().map(|(blob_ref, _)| blob_ref.len).sum::<usize>() + state.top_bytes();
            let content = |parts: Vec<Chunk>| Vec::from_iter(parts.iter().map(Chunk::bytes)).concat().into();
            self.blobs.extend(blobs.into_iter().map(|(blob_ref, parts)| (blob_ref.key, content(parts))));
            self.blobs.retain(|key, _| key.checkpoint() >= state.floor);
            (self.state, self.entries) = (state, entries);
            written
        }

        fn restore(&self) -> (SavedState, Found) {
            let mut found = Found::default();
            while let missing @ [_, ..] = &self.state.missing(&found, Reach::Chunks)[..] {
                found.blobs.extend(missing.iter().map(|it| (it.key, self.blobs[&it.key].slice(..it.len))));
            }
            (self.state.open(&found).unwrap(), found)
        }
    }

    fn noise(random: &mut Xoshiro256PlusPlus, len: usize) -> Vec<u8> {
        (0..len).map(|_| random.random()).collect()
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn every_checkpoint_reads_back_from_the_blobs_after_its_floor(
            seed: u64, blob_bytes in 1..5000usize, steps in prop::collection::vec((0..3000usize, 0..3000usize), 1..12),
        ) {
            let (mut random, mut shelf) = (Xoshiro256PlusPlus::seed_from_u64(seed), Shelf::new(blob_bytes));
            let (mut root, mut chunks) = (vec![], Vec::<Chunk>::new());
            for (len, bytes) in steps {
                let at = random.random_range(0..=root.len());
                root.splice(at..at, noise(&mut random, len));
                chunks.retain(|_| random.random_ratio(3, 4));
                chunks.extend([Chunk::new(noise(&mut random, len / 2).into()), Chunk::new(Bytes::new())]);
                let saved = SavedState { root: root.clone().into(), chunks: chunks.clone() };
                let floor = shelf.wave.saturating_sub(5);
                shelf.save(&saved, Renewal { floor, before: Wave::MAX, bytes });
                let (restored, found) = shelf.restore();
                prop_assert_eq!(restored, saved);
                prop_assert!(shelf.state.floor >= floor);
                prop_assert_eq!(shelf.state.entries(&found).unwrap().len(), shelf.entries.len());
            }
        }
    }

    #[test]
    fn a_checkpoint_costs_what_changed_and_a_restore_what_is_alive() {
        let (mut random, mut shelf) = (Xoshiro256PlusPlus::seed_from_u64(1), Shelf::new(1 << 16));
        let (mut plain, root) = (noise(&mut random, 100_000), Bytes::from(noise(&mut random, 20_000)));
        let mut chunks: Vec<_> = (0..200).map(|_| Chunk::new(noise(&mut random, 1000).into())).collect();
        chunks.push(Chunk::new(plain.clone().into()));
        let whole = shelf.save(&SavedState { root: root.clone(), chunks: chunks.clone() }, Renewal::default());
        let mut written = 0;
        for _ in 0..200 {
            plain.insert(random.random_range(0..plain.len()), 7);
            chunks[200] = Chunk::new(plain.clone().into());
            chunks[random.random_range(0..200)] = Chunk::new(noise(&mut random, 1000).into());
            written += shelf.save(&SavedState { root: root.clone(), chunks: chunks.clone() }, Renewal::default());
        }
        assert!(written / 200 < whole / 30, "{written} bytes for a state of {whole}");
        let (_, found) = shelf.restore();
        assert!(found.blobs.values().map(Bytes::len).sum::<usize>() <= LIVE_PART_MIN * whole);
        assert!(found.blobs.len() < 2 * SMALL_BLOBS_MAX, "{} blobs", found.blobs.len());
    }

    #[test]
    fn a_checkpoint_that_is_awaited_leaves_the_blobs_that_are_mostly_dead() {
        let (mut random, mut shelf) = (Xoshiro256PlusPlus::seed_from_u64(1), Shelf::new(20_000));
        let chunks = Vec::from_iter((0..100).map(|_| Chunk::new(noise(&mut random, 2000).into())));
        shelf.save(&SavedState { root: Bytes::new(), chunks: chunks.clone() }, Renewal::default());
        let fifth = SavedState { root: Bytes::new(), chunks: chunks.into_iter().step_by(5).collect() };
        let awaited = Renewal { before: 0, ..Renewal::default() };
        let [_, spared, routine] = [awaited, awaited, Renewal::default()].map(|renewal| shelf.save(&fifth, renewal));
        assert!(spared < 2000 && routine >= 40_000, "{spared} and {routine}");
        assert_eq!(shelf.restore().0, fifth);
    }

    #[test]
    fn a_sparse_blob_among_full_ones_is_left_to_die() {
        let (mut random, mut shelf) = (Xoshiro256PlusPlus::seed_from_u64(1), Shelf::new(20_000));
        let mut chunks = Vec::from_iter((0..100).map(|_| Chunk::new(noise(&mut random, 2000).into())));
        shelf.save(&SavedState { root: Bytes::new(), chunks: chunks.clone() }, Renewal::default());
        let rest = SavedState { root: Bytes::new(), chunks: chunks.split_off(8) };
        let [_, written] = [(); 2].map(|()| shelf.save(&rest, Renewal::default()));
        assert!(written < 4000, "{written}");
    }

    #[test]
    fn renewal_raises_the_floor_a_few_blobs_at_a_time() {
        let (mut random, mut shelf) = (Xoshiro256PlusPlus::seed_from_u64(1), Shelf::new(10_000));
        let chunks = (0..100).map(|_| Chunk::new(noise(&mut random, 2000).into())).collect();
        let saved = SavedState { root: Bytes::new(), chunks };
        shelf.save(&saved, Renewal::default());
        while shelf.state.floor < 2 {
            assert!(shelf.save(&saved, Renewal { floor: 0, before: 2, bytes: 20_000 }) < 30_000 && shelf.wave < 15);
        }
        assert_eq!(shelf.restore().0, saved);
    }
}
