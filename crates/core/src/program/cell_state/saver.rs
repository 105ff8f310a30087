//! Saves a cell again and again, each time at the cost of what changed.
//!
//! Signals' roots lie in one log of packs, and their small chunks in another. Large chunks and pages stay as they
//! are. The layout depends only on the states at the saves so far, and [`StateSaver::open`] recovers all that it depends on. So twins
//! that save at the same waves make the same chunks, whichever checkpoints they started from.

use super::freezer::{ChangedStates, Encoded};
use super::packs::Packs;
use super::{SignalStates, Sizes, StateTail, bare_root};
use crate::types::{encode, encode_onto};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Chunk, Graph, RuleSet, SavedState, SignalId, SignalState, append};
use xxhash_rust::xxh3::xxh3_64;

/// These three are in units of the size at which tables cut their chunks.
const FLAT_MAX: usize = 4;
const PACK: usize = 16;
const PACKED_BELOW_ONE_IN: usize = 4;

#[derive(Default)]
pub struct StateSaver {
    /// Once it is, it stays so.
    is_packed: bool,
    /// Until then, all states.
    listed: ChangedStates,
    is_renumbered: bool,
    /// By signal: the serial numbers of its chunks, which are shorter than their hashes, and then its state.
    roots: Packs,
    /// These three by serial number.
    small: Packs,
    large: BTreeMap<u64, Chunk>,
    uses: FxHashMap<u64, (u128, u32)>,
    serials: FxHashMap<u128, u64>,
    next_serial: u64,
    /// The bytes of each signal, and the [`hash_of`] its chunks.
    signals: BTreeMap<SignalId, (u64, u128)>,
    /// Uses of chunks that end with the next save, once that has counted the new ones.
    ending: Vec<u64>,
}

/// The chunks are the packs of roots, the packs of small chunks, and the large chunks.
#[derive(Serialize, Deserialize)]
pub(super) struct Layout {
    root_packs: usize,
    small_packs: usize,
    large: Vec<u64>,
    next_serial: u64,
    /// Of all chunks, so that equal roots have equal chunks.
    hash: u128,
    pub sizes: Sizes,
    /// Of the users' reactors that have changed since the last save, rising.
    pub digests: Vec<(SignalId, u32)>,
}

impl StateSaver {
    pub(super) fn open(layout: Layout, chunks: &[Chunk]) -> Option<(Self, SignalStates)> {
        let (root_packs, rest) = chunks.split_at_checked(layout.root_packs)?;
        let (small_packs, large) = rest.split_at_checked(layout.small_packs)?;
        let mut saver = Self {
            is_packed: true,
            roots: Packs::open(root_packs)?,
            small: Packs::open(small_packs)?,
            large: layout.large.into_iter().zip(large.iter().cloned()).collect(),
            next_serial: layout.next_serial,
            ..Self::default()
        };
        let mut states = SignalStates::new();
        for number in saver.roots.numbers() {
            let (serials, mut state): (Vec<u64>, SignalState) = postcard::from_bytes(saver.roots.get(number)?).ok()?;
            for serial in serials {
                let small = || saver.small.get(serial).cloned().map(Chunk::new);
                let chunk = saver.large.get(&serial).cloned().or_else(small)?;
                saver.serials.insert(chunk.hash(), serial);
                saver.uses.entry(serial).or_insert((chunk.hash(), 0)).1 += 1;
                state.chunks.push(chunk);
            }
            let signal = SignalId(number.try_into().ok()?);
            saver.signals.insert(signal, (state.bytes() as u64, hash_of(&state.chunks)));
            states.push((signal, state));
        }
        let unused = saver.small.numbers().into_iter().filter(|serial| !saver.uses.contains_key(serial));
        unused.for_each(|serial| saver.small.remove(serial));
        Some((saver, states))
    }

    /// Reads only these signals, and the indexes of the packs that it must.
    pub(super) fn read(layout: Layout, chunks: &[Chunk], signals: &BTreeSet<SignalId>) -> Option<SignalStates> {
        let (root_packs, rest) = chunks.split_at_checked(layout.root_packs)?;
        let (small_packs, large) = rest.split_at_checked(layout.small_packs)?;
        let large: BTreeMap<u64, &Chunk> = layout.large.into_iter().zip(large).collect();
        let roots = Packs::find(root_packs, signals.iter().map(|signal| signal.0.into()).collect())?;
        let serials = roots.values().flat_map(serials_in).filter(|serial| !large.contains_key(serial));
        let small = Packs::find(small_packs, serials.collect())?;
        let chunk =
            |serial| large.get(&serial).copied().cloned().or_else(|| small.get(&serial).cloned().map(Chunk::new));
        let state = |(number, item): (u64, Bytes)| {
            let (serials, state): (Vec<u64>, SignalState) = postcard::from_bytes(&item).ok()?;
            let chunks = serials.into_iter().map(chunk).collect::<Option<_>>()?;
            Some((SignalId(number as u32), SignalState { chunks, ..state }))
        };
        roots.into_iter().map(state).collect()
    }

    /// As of the last save, unless that listed the states in its root.
    pub fn state_of(&self, signal: SignalId) -> Option<SignalState> {
        let (serials, state): (Vec<u64>, SignalState) = postcard::from_bytes(self.roots.get(signal.0.into())?).ok()?;
        let chunk =
            |serial| self.large.get(&serial).cloned().or_else(|| self.small.get(serial).cloned().map(Chunk::new));
        Some(SignalState { chunks: serials.into_iter().map(chunk).collect::<Option<_>>()?, ..state })
    }

    /// For a new engine, whose signals may have other ids. The chunks that it still has are not written again.
    #[must_use]
    pub fn renumbered(self) -> Self {
        Self { is_renumbered: true, listed: ChangedStates::default(), ..self }
    }

    /// The log cannot say that a root has ended. So unless these states replace all, it begins again.
    fn end_roots_beside(&mut self, states: &[Encoded]) {
        let mut new = states.iter().map(|state| state.signal);
        if !self.signals.keys().all(|&old| new.find(|&signal| signal >= old) == Some(old)) {
            let roots = std::mem::take(&mut self.roots);
            self.ending.extend(roots.numbers().into_iter().filter_map(|number| roots.get(number)).flat_map(serials_in));
            self.signals.clear();
        }
    }

    /// The changes are always those of the same engine, whose first are all its states.
    pub fn save(&mut self, graph: &Graph, changes: ChangedStates) -> SavedState {
        let (chunk_bytes, changes) = (graph.kinds().chunk_bytes(), std::mem::take(&mut self.listed).then(changes));
        let states = changes.latest();
        if std::mem::take(&mut self.is_renumbered) {
            self.end_roots_beside(&states);
        }
        if !self.is_packed
            && let Some(root) = flat_root(&states, FLAT_MAX * chunk_bytes)
        {
            self.listed = ChangedStates::copy_of(&states);
            return root.into();
        }
        self.is_packed = true;
        let (own_kinds, mut digests, item) = (graph.own_kinds(), Vec::new(), &mut Vec::new());
        let is_users = |signal| !own_kinds.is_empty() && own_kinds.contains(graph.kind(graph.visible(signal)));
        // Small pages die as they are merged into large ones, so those pay for the packs that this leaves sparse. A part's
        // large chunks are mostly new readings.
        let pays = |signal| graph.rule_set() < RuleSet::Seven || graph.part(signal).is_none();
        let mut new_large = 0;
        for state in states {
            let first_serial = self.next_serial;
            if self.put(state, chunk_bytes / PACKED_BELOW_ONE_IN, item) && is_users(state.signal) {
                digests.push((state.signal, digest_of(state.bytes.to_vec(), state.chunks)));
            }
            if self.next_serial > first_serial && pays(state.signal) {
                new_large += self.large.range(first_serial..).map(|(_, chunk)| chunk.len()).sum::<usize>();
            }
        }
        std::mem::take(&mut self.ending).into_iter().for_each(|serial| self.end_use(serial));

        let mut chunks: Vec<_> = self.roots.seal(PACK * chunk_bytes, 0).cloned().collect();
        let root_packs = chunks.len();
        chunks.extend(self.small.seal(PACK * chunk_bytes, new_large).cloned());
        let small_packs = chunks.len() - root_packs;
        chunks.extend(self.large.values().cloned());
        let sizes = Sizes::by_signal(graph, self.signals.iter().map(|(&signal, &(bytes, _))| (signal, bytes)));
        let (large, next_serial) = (self.large.keys().copied().collect(), self.next_serial);
        let hash = hash_of(&chunks);
        let layout = Layout { root_packs, small_packs, large, next_serial, hash, sizes, digests };
        SavedState { root: bare_root(&StateTail::Packed(layout)), chunks }
    }

    /// Tells whether the state differs from the last.
    fn put(
        &mut self,
        Encoded { signal, bytes, size, chunks }: Encoded,
        packed_below: usize,
        item: &mut Vec<u8>,
    ) -> bool {
        let (number, hash) = (signal.0.into(), hash_of(chunks));
        let mut serials = self.roots.get(number).map(serials_in).unwrap_or_default();
        if self.signals.insert(signal, (size as u64, hash)).is_none_or(|(_, old)| old != hash) {
            self.ending.append(&mut serials);
            serials.extend(chunks.iter().map(|chunk| self.begin_use(chunk, packed_below)));
        }
        item.clear();
        append(item, &serials).expect("numbers encode");
        item.extend_from_slice(bytes);
        let differs = self.roots.get(number).is_none_or(|old| old != item);
        if differs {
            self.roots.put(number, Bytes::copy_from_slice(item));
        }
        differs
    }

    fn begin_use(&mut self, chunk: &Chunk, packed_below: usize) -> u64 {
        let serial = *self.serials.entry(chunk.hash()).or_insert(self.next_serial);
        if serial == self.next_serial {
            self.next_serial += 1;
            match chunk.len() < packed_below && !chunk.is_pageable() {
                true => self.small.put(serial, chunk.bytes()),
                false => _ = self.large.insert(serial, chunk.clone()),
            }
        }
        self.uses.entry(serial).or_insert((chunk.hash(), 0)).1 += 1;
        serial
    }

    fn end_use(&mut self, serial: u64) {
        let (hash, uses) = self.uses.get_mut(&serial).expect("each use has begun");
        *uses -= 1;
        if *uses == 0 {
            self.serials.remove(hash);
            self.uses.remove(&serial);
            self.small.remove(serial);
            self.large.remove(&serial);
        }
    }
}

/// The root of [`flat`](super::flat), if the state is small and has no chunks.
fn flat_root(states: &[Encoded], bytes_max: usize) -> Option<Bytes> {
    let mut listed = Vec::new();
    for state in states {
        if !state.chunks.is_empty() || listed.len() + state.size > bytes_max {
            return None;
        }
        listed = encode_onto(&state.signal, listed);
        listed.extend_from_slice(state.bytes);
    }
    Some([encode(&states.len()), listed, encode(&Vec::<SignalId>::new())].concat().into())
}

fn serials_in(item: &Bytes) -> Vec<u64> {
    postcard::from_bytes(item).expect("it was read or written before")
}

fn hash_of(chunks: &[Chunk]) -> u128 {
    const ODD: u128 = 0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835;
    chunks.iter().fold(0, |hash, chunk| hash.wrapping_mul(ODD) ^ chunk.hash())
}

pub(super) fn digest(state: &SignalState) -> u32 {
    digest_of(encode(state), &state.chunks)
}

fn digest_of(encoded: Vec<u8>, chunks: &[Chunk]) -> u32 {
    xxh3_64(&encode_onto(&hash_of(chunks), encoded)) as u32
}
