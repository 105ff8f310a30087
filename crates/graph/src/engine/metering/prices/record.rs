//! The values that a price had in the waves. They may be written in every wave, and are seldom read.

use super::{Quote, Stamp};
use crate::types::append::append;
use crate::{Chunk, Result, Spell, Value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Begins an entry in postcard. Any other is three bytes: the steps of the time, of the wave and of an int.
const LONG: u8 = u8::MAX;
/// A lookup decodes one block.
const BLOCK_ENTRIES: u8 = 128;
/// So many full blocks become a chunk, which a checkpoint writes only once.
const BUNDLE_BLOCKS: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    open: Block,
    /// Of the open block: how many entries it has, and its last if that is an int.
    count: u8,
    last: Option<(Stamp, i64)>,
    sealed: Option<Box<Sealed>>,
    /// At least so many of the last entries are short, and so can be read backwards.
    #[serde(skip)]
    short_count: u8,
}

/// The full blocks, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Sealed {
    /// Each with its first stamp.
    bundles: VecDeque<(Stamp, Chunk)>,
    loose: Vec<Bytes>,
    /// So many of the first no longer count.
    expired: usize,
}

/// Entries, of which the first is long.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Block(
    #[serde(serialize_with = "crate::types::append::put_bytes", deserialize_with = "crate::types::append::take_bytes")]
    Vec<u8>,
);

impl Record {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// It knows the value from this time on.
    pub fn kept_from_ms(&self) -> u64 {
        let sealed = self.sealed_from(Stamp::default()).next().and_then(|block| first(&block));
        sealed.or_else(|| first(&self.open.0)).map_or(u64::MAX, |stamp| stamp.time_ms)
    }

    /// Stamps must rise. It keeps the newest `room` entries, and up to two blocks more.
    #[inline]
    pub fn push(&mut self, stamp: Stamp, value: &Value, room: usize) {
        if let (Some((last, last_int)), &Value::Int(int)) = (self.last, value)
            && self.count < BLOCK_ENTRIES
            && let Ok(gap_ms) = u8::try_from(stamp.time_ms.wrapping_sub(last.time_ms))
            && gap_ms != LONG
            && let Ok(waves) = u8::try_from(stamp.wave.wrapping_sub(last.wave))
            && let Ok(step) = i8::try_from(int.wrapping_sub(last_int))
        {
            self.open.0.extend_from_slice(&[gap_ms, waves, step as u8]);
            (self.count, self.short_count, self.last) = (self.count + 1, self.short_count + 1, Some((stamp, int)));
        } else {
            self.push_long(stamp, value, room);
        }
    }

    #[inline(never)]
    fn push_long(&mut self, stamp: Stamp, value: &Value, room: usize) {
        if self.count >= BLOCK_ENTRIES {
            self.sealed.get_or_insert_default().push(&self.open.0, room.div_ceil(BLOCK_ENTRIES.into()));
            self.open.0.clear();
            (self.count, self.last) = (0, None);
        }
        let base = self.last.map_or(Stamp::default(), |(stamp, _)| stamp);
        let entry = (LONG, stamp.time_ms.wrapping_sub(base.time_ms), stamp.wave.wrapping_sub(base.wave), value);
        append(&mut self.open.0, &entry).expect("numbers and values encode");
        (self.count, self.short_count) = (self.count + 1, 0);
        self.last = if let &Value::Int(int) = value { Some((stamp, int)) } else { None };
    }

    /// The last value up to this stamp. Before the first that it keeps, none is known.
    pub(super) fn as_of(&self, stamp: Stamp) -> Quote {
        self.among_newest(stamp).unwrap_or_else(|| self.search(stamp))
    }

    /// A live reading is only a few waves old.
    fn among_newest(&self, stamp: Stamp) -> Option<Quote> {
        let ((mut since, mut int), mut next) = (self.last?, None);
        let mut steps = self.open.0.as_rchunks().1.iter().rev().take(self.short_count.into());
        while since > stamp {
            let &[gap_ms, waves, step] = steps.next()?;
            (next, int) = (Some(since), int.wrapping_sub((step as i8).into()));
            since = Stamp { time_ms: since.time_ms - u64::from(gap_ms), wave: since.wave - u64::from(waves) };
        }
        Some(Quote { since, next, value: Some(Value::Int(int)), ..Quote::FORGOTTEN })
    }

    fn search(&self, stamp: Stamp) -> Quote {
        let (mut older, mut quote) = (None, Quote::FORGOTTEN);
        if let Some(open_from) = self.sealed.as_ref().and_then(|_| first(&self.open.0)).filter(|&it| it > stamp) {
            let mut blocks = self.sealed_from(stamp).peekable();
            let begun = std::iter::from_fn(|| blocks.next_if(|block| first(block) <= Some(stamp)));
            older = Some(begun.last().unwrap_or_default());
            quote.next = blocks.next().map_or(Some(open_from), |block| first(&block));
        }
        for (since, value) in entries(older.as_deref().unwrap_or(&self.open.0)) {
            if since > stamp {
                quote.next = Some(since);
                break;
            }
            (quote.since, quote.value) = (since, Some(value));
        }
        quote
    }

    /// When the value was an error.
    pub fn errors(&self) -> Vec<Spell> {
        let (mut spells, mut since) = (Vec::new(), None);
        for block in self.blocks() {
            for (Stamp { time_ms, wave }, value) in entries(&block) {
                match value.is_error() {
                    true => _ = since.get_or_insert((time_ms, wave)),
                    false => spells.extend(since.take().map(|since| since..(time_ms, wave))),
                }
            }
        }
        spells.into_iter().chain(since.map(|since| since..(u64::MAX, 0))).collect()
    }

    pub fn convert(&mut self, convert: impl Fn(&Value) -> Result<Value>) -> Result<()> {
        for block in std::mem::take(self).blocks() {
            for (stamp, value) in entries(&block) {
                self.push(stamp, &if value.is_error() { value } else { convert(&value)? }, usize::MAX);
            }
        }
        Ok(())
    }

    fn blocks(&self) -> impl Iterator<Item = Bytes> {
        self.sealed_from(Stamp::default()).chain([Bytes::copy_from_slice(&self.open.0)])
    }

    /// They begin with the block that has this stamp, or a few before it.
    fn sealed_from(&self, stamp: Stamp) -> impl Iterator<Item = Bytes> {
        self.sealed.iter().flat_map(move |sealed| {
            let start = sealed.bundles.partition_point(|&(first, _)| first <= stamp).saturating_sub(1);
            let bundled = sealed.bundles.range(start..).flat_map(|(_, bundle)| blocks_in(&bundle.bytes()));
            bundled.chain(sealed.loose.iter().cloned()).skip(if start == 0 { sealed.expired } else { 0 })
        })
    }
}

impl Sealed {
    fn push(&mut self, block: &[u8], blocks_max: usize) {
        self.loose.push(Bytes::copy_from_slice(block));
        if self.loose.len() >= BUNDLE_BLOCKS {
            let bundle = postcard::to_stdvec(&self.loose).expect("bytes encode").into_boxed_slice();
            self.bundles.push_back((first(&self.loose[0]).unwrap_or_default(), Chunk::new(bundle.into())));
            self.loose.clear();
        }
        let blocks = self.bundles.len() * BUNDLE_BLOCKS + self.loose.len();
        self.expired = self.expired.max(blocks.saturating_sub(blocks_max));
        while self.expired >= BUNDLE_BLOCKS && self.bundles.pop_front().is_some() {
            self.expired -= BUNDLE_BLOCKS;
        }
    }
}

fn blocks_in(bundle: &Bytes) -> Vec<Bytes> {
    let blocks: Vec<&[u8]> = postcard::from_bytes(bundle).unwrap_or_default();
    blocks.into_iter().map(|block| bundle.slice_ref(block)).collect()
}

fn first(block: &[u8]) -> Option<Stamp> {
    entries(block).next().map(|(stamp, _)| stamp)
}

fn entries(mut bytes: &[u8]) -> impl Iterator<Item = (Stamp, Value)> {
    let mut last = None::<(Stamp, i64)>;
    std::iter::from_fn(move || {
        let (base, int) = last.unwrap_or_default();
        let (gap_ms, waves, value): (u64, u64, _);
        ((gap_ms, waves, value), bytes) = match *bytes {
            [LONG, ref rest @ ..] => postcard::take_from_bytes(rest).ok()?,
            [gap_ms, waves, step, ref rest @ ..] => {
                ((gap_ms.into(), waves.into(), Value::Int(int.wrapping_add((step as i8).into()))), rest)
            }
            _ => return None,
        };
        let stamp = Stamp { time_ms: base.time_ms.wrapping_add(gap_ms), wave: base.wave.wrapping_add(waves) };
        last = if let Value::Int(int) = value { Some((stamp, int)) } else { None };
        Some((stamp, value))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use xxhash_rust::xxh3::xxh3_64;

    fn entries(count: u64) -> Vec<(Stamp, Value)> {
        let entry = |stamp: &mut Stamp, nth: u64| {
            let draw = xxh3_64(&nth.to_le_bytes());
            *stamp = Stamp { time_ms: stamp.time_ms + draw % 3 * 130, wave: stamp.wave + 1 + (draw >> 8) % 300 };
            let values = [Value::Int(draw as i64), Value::Float(0.5), Value::Error("no".into())];
            Some((*stamp, values.get((draw >> 32) as usize % 20).cloned().unwrap_or(Value::Int(draw as i64 % 90))))
        };
        (0..count).scan(Stamp::default(), entry).collect()
    }

    #[test]
    fn it_tells_each_value_within_its_room_and_none_that_is_wrong() {
        let (entries, mut record) = (entries(2000), Record::default());
        entries.iter().for_each(|(stamp, value)| record.push(*stamp, value, 1024));
        for (nth, pair) in entries.windows(2).enumerate() {
            for quote in [pair[0].0, pair[1].0.before().unwrap()].map(|stamp| record.as_of(stamp)) {
                if nth >= 2000 - 1024 || quote.value.is_some() {
                    assert_eq!(
                        (quote.since, quote.value.unwrap(), quote.next),
                        (pair[0].0, pair[0].1.clone(), Some(pair[1].0))
                    );
                }
            }
        }
        assert_eq!(record.as_of(entries[700].0).value, None);
    }

    #[test]
    fn reading_backwards_finds_what_a_search_does() {
        let (entries, mut record, mut found) = (entries(2000), Record::default(), 0);
        for (nth, (stamp, value)) in entries.iter().enumerate() {
            record.push(*stamp, value, 1024);
            for stamp in entries[nth.saturating_sub(4)..=nth].iter().flat_map(|it| [it.0, it.0.before().unwrap()]) {
                let (Some(one), other) = (record.among_newest(stamp), record.search(stamp)) else { continue };
                assert_eq!((one.since, one.value, one.next), (other.since, other.value, other.next));
                found += usize::from(one.next.is_some());
            }
        }
        assert!(found > 1000, "{found}");
    }

    #[test]
    fn a_save_has_only_the_newest_entries_in_its_root() {
        let mut record = Record::default();
        (1..20_000).for_each(|wave| record.push(Stamp { time_ms: wave, wave }, &Value::Int(wave as i64 % 9), 8000));
        let (root, chunks) = crate::storage::chunk::scoped(&[], || postcard::to_stdvec(&record).unwrap());
        assert!(root.len() < 2000 && chunks.len() <= 17, "{} bytes, {} chunks", root.len(), chunks.len());
        let restored: Record = crate::storage::chunk::scoped(&chunks, || postcard::from_bytes(&root).unwrap()).0;
        assert_eq!(restored.as_of(Stamp { time_ms: 12_000, wave: 12_000 }).value, Some(Value::Int(3)));
        assert_eq!(restored.kept_from_ms(), 1 + (19_998 / 128 - 63) * 128);
    }

    #[test]
    fn damaged_bytes_cause_no_panic() {
        let mut record = Record::default();
        entries(100).iter().for_each(|(stamp, value)| record.push(*stamp, value, 1024));
        for draw in (0..20_000u64).map(|seed| xxh3_64(&seed.to_le_bytes())) {
            let mut damaged = record.clone();
            damaged.open.0[(draw >> 8) as usize % record.open.0.len()] = draw as u8;
            assert!(super::entries(&damaged.open.0).count() <= record.open.0.len() / 3);
        }
    }
}
