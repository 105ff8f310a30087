//! The Reed-Solomon code behind [`Code::cut`].
//!
//! `reed-solomon-simd` keeps its output the same between versions only for whole chunks, so it never sees anything else.
//! A shard's last chunk is filled up here with numbers that are 0. The code of zeros is zeros, so they are not stored.

use bytes::Bytes;
use reed_solomon_simd::ReedSolomonEncoder;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The code treats each chunk of a shard by itself: the low bytes of 32 numbers, and then their high bytes.
const CHUNK_BYTES: usize = 64;
/// Of all shards together, what is coded at a time.
const STRIPES_BYTES: usize = 128 << 10;

/// Any `k` of `n` fragments rebuild a block. With `k` = 1 every fragment is the whole block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Code {
    pub k: u16,
    pub n: u16,
}

impl Code {
    /// Below this a fragment's header would outweigh what coding saves.
    const BYTES_MIN: usize = 48;

    pub fn fitting(bytes: usize, k: usize, n: usize) -> Self {
        Self { k: if bytes < Self::BYTES_MIN { 1 } else { k.clamp(1, n) as u16 }, n: n as u16 }
    }

    /// One that no node got by its position.
    pub fn by_slot(k: u16) -> Self {
        Self { k, n: k }
    }

    /// With at least as many parity shards as data shards, the library computes each parity shard alike however many
    /// there are. So further ones fit those that a wave was saved in.
    pub fn is_first_and_can_grow(self) -> bool {
        self.k == 1 || self.k <= self.n / 2
    }

    /// The slot that the shard with this index is for, if it lies beyond the first `n`.
    pub fn slot_of(self, index: Option<u16>) -> Option<u16> {
        index?.checked_sub(self.n)
    }

    /// How many shards it takes for this index to be among them.
    fn count_with(self, index: u16) -> usize {
        if index < self.n { self.n.into() } else { (usize::from(index) + 1).max(2 * usize::from(self.k)) }
    }

    /// One shard for each slot, with its index.
    pub fn cut_for(self, bytes: &Bytes, slots: &[u16]) -> Vec<(u16, Bytes)> {
        let Some(last) = slots.iter().max() else { return vec![] };
        let shards = self.shards(bytes, self.count_with(self.n + last));
        slots.iter().map(|slot| (self.n + slot, shards[usize::from(self.n + slot)].clone())).collect()
    }

    /// One shard for each node. Joined again, they end in some zeros.
    pub fn cut(self, bytes: &Bytes) -> Vec<Bytes> {
        self.shards(bytes, self.n.into())
    }

    fn shards(self, bytes: &Bytes, n: usize) -> Vec<Bytes> {
        let k = usize::from(self.k);
        if k == 1 {
            return vec![bytes.clone(); n];
        }
        let shard_len = bytes.len().div_ceil(k).next_multiple_of(2);
        let data = |index: usize| {
            let shard = bytes.slice(bytes.len().min(index * shard_len)..bytes.len().min((index + 1) * shard_len));
            match shard_len - shard.len() {
                0 => shard,
                short => [&shard[..], &vec![0; short]].concat().into(),
            }
        };
        let mut shards: Vec<Bytes> = (0..k).map(data).collect();
        if n > k {
            shards.extend(parity(&shards, n - k).expect("a roster fits the code").into_iter().map(Bytes::from));
        }
        shards
    }
}

/// A code, and which of its shards a node has. `None` is the whole.
pub type HeldCode = (Code, Option<u16>);

/// Whether a node that has got both knows that the others' shards may not fit together.
pub fn are_rivals((code, index): HeldCode, (other, other_index): HeldCode) -> bool {
    code.k.min(other.k) > 1 && (code != other || index.zip(other_index).is_some_and(|(own, other)| own != other))
}

/// Stripes stay in the cache, and give the same as one pass.
pub fn parity(data: &[Bytes], count: usize) -> Result<Vec<Vec<u8>>, reed_solomon_simd::Error> {
    let stripe_len = (STRIPES_BYTES / (data.len() + count)).max(1024).next_multiple_of(CHUNK_BYTES);
    let (len, mut row) = (data[0].len(), vec![]);
    let mut shards: Vec<Vec<u8>> = (0..count).map(|_| Vec::with_capacity(len)).collect();
    let mut encoder = ReedSolomonEncoder::new(data.len(), count, stripe_len.min(len).next_multiple_of(CHUNK_BYTES))?;
    for start in (0..len).step_by(stripe_len) {
        let stripe = start..len.min(start + stripe_len);
        encoder.reset(data.len(), count, stripe.len().next_multiple_of(CHUNK_BYTES))?;
        for shard in data {
            let mut part = &shard[stripe.clone()];
            if part.len() % CHUNK_BYTES != 0 {
                row.clear();
                widen(part, &mut row);
                part = &row;
            }
            encoder.add_original_shard(part)?;
        }
        let encoded = encoder.encode()?;
        shards.iter_mut().zip(encoded.recovery_iter()).for_each(|(shard, row)| narrow(row, stripe.len(), shard));
    }
    Ok(shards)
}

/// What is at hand of some bytes that were cut.
#[derive(Default)]
pub struct Shards {
    /// Those of different codes never mix.
    by_code: BTreeMap<Code, BTreeMap<u16, Bytes>>,
    whole: Option<(Code, Bytes)>,
}

impl Shards {
    pub fn add(&mut self, code: Code, index: Option<u16>, bytes: Bytes) {
        match index.filter(|_| code.k > 1) {
            None => (self.whole, self.by_code) = (Some((code, bytes)), BTreeMap::new()),
            Some(_) if self.code().is_some() => {}
            Some(index) => _ = self.by_code.entry(code).or_default().insert(index, bytes),
        }
    }

    /// How many more it takes at least. `None` until the first has told the code.
    pub fn lacking(&self) -> Option<usize> {
        self.by_code.iter().map(|(code, shards)| usize::from(code.k).saturating_sub(shards.len())).min()
    }

    /// The code in which they can be joined, if there are enough.
    pub fn code(&self) -> Option<Code> {
        let enough = self.by_code.iter().find(|(code, shards)| shards.len() >= usize::from(code.k));
        self.whole.as_ref().map(|(code, _)| code).or(enough.map(|(code, _)| code)).copied()
    }
}

/// Gives the bytes of each that has enough, with some zeros after them.
///
/// Setting up a decoder takes as long as decoding hundreds of small blocks, so all that have the same shards of the same
/// code share one.
pub fn join(all: &[&Shards]) -> Vec<Option<Bytes>> {
    let mut joined: Vec<_> = all.iter().map(|shards| Some(shards.whole.as_ref()?.1.clone())).collect();
    let mut alike = BTreeMap::<(Code, Vec<u16>), Vec<(usize, Vec<&[u8]>)>>::new();
    for (place, shards) in all.iter().enumerate() {
        let Some((&code, found)) = shards.code().and_then(|code| shards.by_code.get_key_value(&code)) else { continue };
        let parts: Vec<&[u8]> = found.values().map(|part| &part[..]).collect();
        if joined[place].is_none() && parts.iter().all(|part| part.len() == parts[0].len() && part.len() % 2 == 0) {
            alike.entry((code, found.keys().copied().collect())).or_default().push((place, parts));
        }
    }
    for ((code, indexes), group) in alike {
        let Some(restored) = restore(code, &indexes, &group) else { continue };
        let mut offset = 0;
        for (place, parts) in group {
            let len = parts[0].len();
            let mut bytes = Vec::with_capacity(len * parts.len());
            for index in 0..code.k {
                match indexes.binary_search(&index) {
                    Ok(position) => bytes.extend_from_slice(parts[position]),
                    Err(_) => narrow(&restored[&index.into()][offset..], len, &mut bytes),
                }
            }
            (joined[place], offset) = (Some(bytes.into()), offset + len.next_multiple_of(CHUNK_BYTES));
        }
    }
    joined
}

/// The data shards that are missing, each with those of the whole group end to end.
fn restore(code: Code, indexes: &[u16], group: &[(usize, Vec<&[u8]>)]) -> Option<BTreeMap<usize, Vec<u8>>> {
    if indexes.iter().all(|&index| index < code.k) {
        return Some(BTreeMap::new());
    }
    let row = |(position, &index): (usize, &u16)| {
        let mut row = vec![];
        group.iter().for_each(|(_, parts)| widen(parts[position], &mut row));
        (usize::from(index), row)
    };
    let k = usize::from(code.k);
    let (data, parity): (Vec<_>, Vec<_>) = indexes.iter().enumerate().map(row).partition(|&(index, _)| index < k);
    let parity = parity.into_iter().map(|(index, row)| (index - k, row));
    let count = code.count_with(*indexes.last()?);
    Some(reed_solomon_simd::decode(k, count.checked_sub(k)?, data, parity).ok()?.into_iter().collect())
}

/// Appends a shard, with its last chunk filled up.
fn widen(shard: &[u8], row: &mut Vec<u8>) {
    let (chunks, tail) = shard.split_at(shard.len() - shard.len() % CHUNK_BYTES);
    row.extend_from_slice(chunks);
    for half in tail.chunks((tail.len() / 2).max(1)) {
        row.extend_from_slice(half);
        row.resize(row.len() + CHUNK_BYTES / 2 - half.len(), 0);
    }
}

/// Undoes [`widen`] for the shard of this length at the start of the row.
fn narrow(row: &[u8], len: usize, bytes: &mut Vec<u8>) {
    let (chunks, last) = row.split_at(len - len % CHUNK_BYTES);
    bytes.extend_from_slice(chunks);
    last.chunks(CHUNK_BYTES / 2).take(2).for_each(|half| bytes.extend_from_slice(&half[..len % CHUNK_BYTES / 2]));
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Fragments of one block may be cut by different releases, and must fit together.
    #[test]
    fn fragments_of_any_length_are_those_of_format_1() {
        let mut checksum = 0;
        for (len, k, n) in [(48, 2, 7), (130, 2, 5), (256, 2, 7), (1_001, 38, 150), (300_007, 3, 9)] {
            let content: Bytes = (0..len).map(|at: usize| (at % 251 + at / 4093) as u8).collect();
            for shard in (Code { k, n }).cut(&content) {
                assert_eq!(shard.len(), len.div_ceil(k.into()).next_multiple_of(2));
                checksum = crc32c::crc32c_append(checksum, &shard);
            }
        }
        assert_eq!(checksum, 1_055_772_996);
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn shards_for_slots_fit_those_for_positions(
            content in prop::collection::vec(any::<u8>(), 1..3000),
            (k, n) in (2..70u16).prop_flat_map(|k| (Just(k), prop_oneof![Just(k), Just(2 * k), 2 * k..5 * k])),
            order in Just(Vec::from_iter(0..500u16)).prop_shuffle(),
            slots in prop_oneof![Just(1u16), 1..500u16],
        ) {
            let (code, content, mut shards) = (Code { k, n }, Bytes::from(content), Shards::default());
            let first = code.cut(&content);
            for index in order.into_iter().filter(|&index| index < n + slots).take(k.into()) {
                let for_slot = || code.cut_for(&content, &[index - n]).swap_remove(0).1;
                shards.add(code, Some(index), first.get(usize::from(index)).cloned().unwrap_or_else(for_slot));
            }
            prop_assert_eq!(join(&[&shards]).swap_remove(0).unwrap().slice(..content.len()), content);
        }

        #[test]
        fn many_are_joined_at_once_whatever_their_lengths_and_codes(
            contents in prop::collection::vec((prop::collection::vec(any::<u8>(), 1..700), 1..4u16, 0..3u16), 1..12),
        ) {
            let cut = |(content, k, first): &(Vec<u8>, u16, u16)| {
                let (code, mut shards) = (Code { k: *k, n: 7 }, Shards::default());
                for (index, shard) in (0..).zip(code.cut(&content.clone().into())).skip(2 * usize::from(*first)) {
                    shards.add(code, Some(index), shard);
                }
                shards
            };
            let all: Vec<Shards> = contents.iter().map(cut).collect();
            for ((content, ..), joined) in contents.iter().zip(join(&all.iter().collect::<Vec<_>>())) {
                prop_assert_eq!(&joined.unwrap()[..content.len()], &content[..]);
            }
        }
    }
}
