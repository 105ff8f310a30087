//! One member's part of a stripe, as it is sent and as it lies in a file.
//!
//! ```text
//! file = "WFC" version(1) crc32c(4) postcard(Header) shard
//! ```
//!
//! The slots below `k` have the plain bytes, and the others a Reed-Solomon code of them. Slots come and go, so a shard
//! must not depend on how many there are. That holds for the low-rate code, and not for the one that blocks use.

use super::stripe::{Coding, ColdPlace, Listing, StripeId, Wanted};
use crate::types::roster::Slot;
use bytes::Bytes;
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{LowRateDecoder, LowRateEncoder, RateDecoder, RateEncoder};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

const MAGIC: [u8; 4] = *b"WFC\x01";
const BODY_AT: usize = MAGIC.len() + 4;
/// The library keeps its output the same between versions only for whole chunks of this size.
const CHUNK_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub cluster: u64,
    pub coding: Coding,
    pub slot: Slot,
    /// Of the whole stripe.
    pub hash: u128,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StripeFragment {
    pub header: Header,
    /// Or only its [`Columns`] for one page, which come without the stripe's hash.
    pub shard: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum StripeMessage {
    /// A fragment's file. The answer is the receiver's next listing.
    Keep(Bytes),
    Fetch(Wanted),
    /// With what the sender has of it, in any code.
    Fetched(Wanted, Vec<StripeFragment>),
    /// A founder asks what the receiver holds for this cluster and slot. Only a release with version 5 is asked.
    List(u64, Slot),
    Listed(Arc<Listing>),
}

/// The part of every shard that it takes to rebuild one page. If the page lies in two shards, it wraps around.
#[derive(Clone, Copy)]
pub struct Columns {
    place: ColdPlace,
    shard_len: usize,
    first: usize,
    len: usize,
}

/// It tells all that a listing needs, so that a start reads no file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub cluster: u64,
    pub id: StripeId,
    /// Of the coding.
    pub name: StripeId,
    pub k: u16,
    pub slot: Slot,
}

fn shard_len(coding: Coding) -> usize {
    (coding.share_bytes() as usize).max(1).next_multiple_of(CHUNK_BYTES)
}

impl Columns {
    pub fn of(place: ColdPlace, k: u16) -> Self {
        let shard_len = shard_len(Coding { name: place.stripe, id: place.stripe, k, len: place.stripe_len });
        let start = place.offset as usize % shard_len;
        let (first, len) = (start - start % CHUNK_BYTES, start % CHUNK_BYTES + place.len.max(1) as usize);
        Self { place, shard_len, first, len: len.next_multiple_of(CHUNK_BYTES).min(shard_len) }
    }

    /// Those that have the page's plain bytes.
    pub fn slots(self) -> Range<usize> {
        let start = self.place.offset as usize;
        start / self.shard_len..(start + self.place.len as usize).div_ceil(self.shard_len)
    }

    /// Where they are in a file of this size. `None` if it is too short.
    pub fn in_file(self, file_len: u64) -> Option<Vec<Range<u64>>> {
        let (at, end) = (file_len.checked_sub(self.shard_len as u64)?, self.first + self.len);
        let ranges = [self.first..end.min(self.shard_len), 0..end.saturating_sub(self.shard_len)].into_iter();
        Some(ranges.filter(|it| !it.is_empty()).map(|it| at + it.start as u64..at + it.end as u64).collect())
    }

    /// The page, from those slots or from any `k`. `None` unless it has its hash.
    pub fn join(self, fragments: &[StripeFragment]) -> Option<Bytes> {
        let (shards, mut page) = (plain_shards(fragments, self.slots())?, vec![]);
        let start = self.place.offset as usize;
        for (slot, shard) in self.slots().zip(shards) {
            let (base, whole) = (slot * self.shard_len, start..start + self.place.len as usize);
            let columns = whole.start.max(base) - base..whole.end.min(base + self.shard_len) - base;
            let from = (columns.start + self.shard_len - self.first) % self.shard_len;
            page.extend(shard.iter().cycle().skip(from).take(columns.len()));
        }
        ColdPlace { offset: 0, ..self.place }.page(&page)
    }
}

/// The shards of these slots below `k`. What the fragments lack of them is decoded, which takes `k` different slots.
fn plain_shards(fragments: &[StripeFragment], slots: Range<usize>) -> Option<Vec<Bytes>> {
    let (k, len) = fragments.first().map(|it| (usize::from(it.header.coding.k), it.shard.len()))?;
    let slot = |it: &StripeFragment| usize::from(it.header.slot);
    let given = |index| fragments.iter().find(|it| slot(it) == index || k == 1).map(|it| it.shard.clone());
    if let Some(shards) = slots.clone().map(given).collect() {
        return Some(shards);
    }
    let recovery_count = fragments.iter().map(|it| (slot(it) + 1).saturating_sub(k)).max()?;
    let mut decoder = LowRateDecoder::new(k, recovery_count, len, DefaultEngine::new(), None).ok()?;
    for fragment in fragments {
        match slot(fragment).checked_sub(k) {
            Some(index) => decoder.add_recovery_shard(index, &fragment.shard).ok()?,
            None => decoder.add_original_shard(slot(fragment), &fragment.shard).ok()?,
        }
    }
    let restored = decoder.decode().ok()?;
    slots.map(|index| given(index).or_else(|| restored.restored_original(index).map(Bytes::copy_from_slice))).collect()
}

impl StripeFragment {
    /// The files for these slots.
    pub fn cut(cluster: u64, coding: Coding, plain: &[u8], slots: &[Slot]) -> Vec<Bytes> {
        let (k, len, hash) = (usize::from(coding.k), shard_len(coding), xxh3_128(plain));
        let mut padded = plain.to_vec();
        padded.resize(k * len, 0);
        let recovery_count = slots.iter().map(|&slot| (usize::from(slot) + 1).saturating_sub(k)).max().unwrap_or(0);
        let mut encoder = (k > 1 && recovery_count > 0).then(|| {
            let mut encoder = LowRateEncoder::new(k, recovery_count, len, DefaultEngine::new(), None)?;
            padded.chunks(len).try_for_each(|shard| encoder.add_original_shard(shard)).map(|()| encoder)
        });
        let encoder = encoder.as_mut().map(|encoder| encoder.as_mut().expect("a roster fits the code"));
        let recovery = encoder.map(|encoder| encoder.encode().expect("it has every shard"));
        let file = |&slot: &Slot| {
            let shard = match (usize::from(slot).checked_sub(k), &recovery) {
                (Some(index), Some(recovery)) => recovery.recovery(index).expect("it was asked for"),
                _ => &padded[usize::from(slot) % k * len..][..len],
            };
            let mut file = Vec::with_capacity(len + 2 * CHUNK_BYTES);
            file.extend(MAGIC.into_iter().chain([0; 4]));
            let mut file = crate::types::encode_onto(&Header { cluster, coding, slot, hash }, file);
            file.extend_from_slice(shard);
            let checksum = crc32c::crc32c(&file[BODY_AT..]);
            file[MAGIC.len()..BODY_AT].copy_from_slice(&checksum.to_le_bytes());
            file.into()
        };
        slots.iter().map(file).collect()
    }

    /// `None` if the file is damaged.
    pub fn open(file: &Bytes) -> Option<Self> {
        let (checksum, body) = file.strip_prefix(&MAGIC)?.split_first_chunk()?;
        (crc32c::crc32c(body) == u32::from_le_bytes(*checksum)).then(|| Self::of_body(file.slice(BODY_AT..)))?
    }

    /// What follows the checksum.
    pub fn of_body(body: Bytes) -> Option<Self> {
        let (header, shard): (Header, _) = postcard::take_from_bytes(&body).ok()?;
        (header.coding.k > 0 && shard.len() == shard_len(header.coding))
            .then(|| Self { header, shard: body.slice_ref(shard) })
    }

    pub fn file_name(&self) -> FileName {
        let Header { cluster, coding: Coding { id, name, k, .. }, slot, .. } = self.header;
        FileName { cluster, id, name, k, slot }
    }

    /// The plain bytes, from `k` fragments of one coding with different slots. `None` unless they have its hash.
    pub fn join(fragments: &[Self]) -> Option<Bytes> {
        let Header { coding, hash, .. } = fragments.first()?.header;
        let mut plain = plain_shards(fragments, 0..coding.k.into())?.concat();
        plain.truncate(coding.len as usize);
        (xxh3_128(&plain) == hash).then(|| plain.into())
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{:016x}-{}-{}-{}-{}", self.cluster, self.id, self.name, self.k, self.slot)
    }
}

impl FileName {
    pub fn parse(text: &str) -> Option<Self> {
        let [cluster, id, name, k, slot] = Vec::from_iter(text.split('-'))[..] else { return None };
        let (cluster, slot) = (u64::from_str_radix(cluster, 16).ok()?, slot.parse().ok()?);
        Some(Self { cluster, id: id.parse().ok()?, name: name.parse().ok()?, k: k.parse().ok()?, slot })
            .filter(|it| it.to_string() == text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn cut(len: usize, k: u16, slots: &[Slot]) -> (Bytes, Vec<Bytes>) {
        let plain: Bytes = (0..len).map(|at| (at % 251 + at / 4093) as u8).collect();
        let coding = Coding { name: StripeId::default().next(), id: StripeId::default(), k, len: len as u32 };
        let files = StripeFragment::cut(7, coding, &plain, slots);
        (plain, files)
    }

    /// Fragments of one stripe are cut years apart, by different releases, and must fit together.
    #[test]
    fn the_files_never_change() {
        let mut checksum = 0;
        for (len, k, n) in [(1, 1, 3), (130, 2, 5), (5_000, 6, 15), (100_001, 60, 150), (70_000, 400, 1000)] {
            let (_, files) = cut(len, k, &Vec::from_iter(0..n));
            checksum = files.iter().fold(checksum, |checksum, file| crc32c::crc32c_append(checksum, file));
            for slot in [0, k - 1, k, (k + n) / 2, n - 1] {
                assert_eq!(cut(len, k, &[slot]).1[0], files[usize::from(slot)], "slot {slot} of {n}");
                assert_eq!(cut(len, k, &[slot, 3 * n]).1[0], files[usize::from(slot)], "slot {slot} of {n}");
            }
        }
        assert_eq!(checksum, 2_668_127_662);
    }

    proptest! {
        #![proptest_config(proptest::test_runner::Config { cases: 64, ..crate::types::seeded_cases() })]

        #[test]
        fn any_k_slots_rebuild_it_though_each_was_cut_by_itself(
            len in 1..3000usize, slots in prop::collection::btree_set(0..24 as Slot, 1..9), bit: usize,
        ) {
            let k = slots.len() as u16;
            let files = Vec::from_iter(slots.iter().map(|&slot| cut(len, k, &[slot]).1.remove(0)));
            let mut fragments = Vec::from_iter(files.iter().map(|file| StripeFragment::open(file).unwrap()));
            prop_assert_eq!(StripeFragment::join(&fragments), Some(cut(len, k, &[]).0));
            prop_assert_eq!(FileName::parse(&fragments[0].file_name().to_string()), Some(fragments[0].file_name()));

            let (plain, (offset, page_len)) = (cut(len, k, &[]).0, (bit % len, 1 + bit / len % (len - bit % len)));
            let (hash, stripe) = (xxh3_128(&plain[offset..][..page_len]).to_le_bytes(), StripeId::default());
            let place = ColdPlace { hash, stripe, stripe_len: len as u32, offset: offset as u32, len: page_len as u32 };
            let columns = Columns::of(place, k);
            let part = |file: &Bytes| {
                let ranges = columns.in_file(file.len() as u64).unwrap();
                let shard = ranges.into_iter().flat_map(|it| file.slice(it.start as usize..it.end as usize)).collect();
                StripeFragment { shard, ..StripeFragment::open(file).unwrap() }
            };
            for files in [&files, &cut(len, k, &Vec::from_iter(columns.slots().map(|slot| slot as Slot))).1] {
                prop_assert_eq!(columns.join(&Vec::from_iter(files.iter().map(part))), place.page(&plain));
            }

            let mut rotten = files[0].to_vec();
            rotten[bit / 8 % files[0].len()] ^= 1 << (bit % 8);
            prop_assert!(StripeFragment::open(&rotten.into()).is_none());
            fragments.iter_mut().for_each(|it| it.shard = it.shard.iter().map(|byte| !byte).collect());
            prop_assert_eq!(StripeFragment::join(&fragments), None);
        }
    }
}
