//! The open part of a store: a log of what has been written since it was last sealed.
//!
//! A write only appends, so a save has nothing to encode and writes each entry once. The index, which chains each key's
//! entries and has its head, follows from the log and is never saved.

use super::datum::{Datum, Direction, Place};
use super::keyed::KeyHead;
use super::run::Extent;
use super::stretch::{self, Stretch};
use crate::append::append;
use crate::chunk::chunk_bytes;
use crate::{Chunk, Table};
use rustc_hash::FxHashMap;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use std::sync::OnceLock;

/// The log is cut into blocks of this part of a chunk. Every save writes the rest again.
const BLOCK_PART: usize = 16;
const WRITTEN: &str = "a chunk is known by its hash, so it has the entries that were written";

/// The heads as they were when the log began.
pub(super) type Heads = Table<u64, KeyHead>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OpenLog {
    blocks: Vec<Chunk>,
    #[serde(serialize_with = "crate::append::put_bytes", deserialize_with = "take_tail")]
    tail: Vec<u8>,
    #[serde(skip)]
    index: OnceLock<Box<Index>>,
}

/// Stored. An entry with several data is followed by the difference of each further int from the one before.
#[derive(Serialize, Deserialize)]
enum Entry {
    Data { first: Datum, step_ms: u64, len: usize, is_new: bool },
    Head(u64, KeyHead),
}

#[derive(Clone, Default)]
pub(super) struct Index {
    tips: FxHashMap<u64, Tip>,
    links: Vec<Link>,
    /// Where each block ends in the log.
    ends: Vec<usize>,
    /// How many data it has, and how many of those came alone and without a column.
    pub len: usize,
    pub lone_count: usize,
}

#[derive(Clone, Copy)]
struct Tip {
    head: KeyHead,
    last: u32,
}

/// One entry with data.
#[derive(Clone, Copy)]
struct Link {
    /// No datum of its key up to this entry is later.
    reach_ms: u64,
    position: u32,
    before: u32,
}

/// In place of a link's number.
const NONE: u32 = u32::MAX;

impl Index {
    pub fn key_count(&self) -> usize {
        self.tips.len()
    }

    pub fn entry_count(&self) -> usize {
        self.links.len()
    }

    #[inline]
    fn tip(&mut self, key: u64, heads: &Heads) -> &mut Tip {
        self.tips.entry(key).or_insert_with(|| Tip { head: heads.get(key).unwrap_or_default(), last: NONE })
    }

    /// Gives the key's head.
    #[inline]
    fn link(&mut self, (first, step_ms, len): (&Datum, u64, usize), is_new: bool, at: usize, heads: &Heads) -> KeyHead {
        let (number, last_ms) = (self.links.len() as u32, first.time_ms + (len as u64 - 1) * step_ms);
        let tip = self.tip(first.key, heads);
        let reach_ms = if is_new { tip.head.add(first, last_ms, len) } else { tip.head.newest_ms() };
        let (before, head) = (std::mem::replace(&mut tip.last, number), tip.head);
        // That spares looking at the link before, which is seldom in the cache.
        let reach_ms = match reach_ms == last_ms {
            true => last_ms,
            false => self.links.get(before as usize).map_or(0, |link| link.reach_ms).max(last_ms),
        };
        self.links.push(Link { reach_ms, position: at.try_into().expect("a log is sealed long before"), before });
        (self.len, self.lone_count) = (self.len + len, self.lone_count + usize::from(step_ms == 0));
        head
    }

    fn chain(&self, key: u64) -> impl Iterator<Item = &Link> {
        let last = self.tips.get(&key).and_then(|tip| self.links.get(tip.last as usize));
        std::iter::successors(last, |link| self.links.get(link.before as usize))
    }
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let (item, rest) = postcard::take_from_bytes(bytes).expect(WRITTEN);
    *bytes = rest;
    item
}

/// Goes past one entry. `None` unless it can be read.
fn skip_entry(bytes: &mut &[u8]) -> Option<Entry> {
    let (entry, mut rest) = postcard::take_from_bytes(bytes).ok()?;
    if let Entry::Data { ref first, step_ms, len, .. } = entry {
        (len as u64).checked_sub(1)?.checked_mul(step_ms)?.checked_add(first.time_ms)?;
        (len == 1 || (first.int().is_some() && step_ms > 0)).then_some(())?;
        for _ in 1..len {
            rest = postcard::take_from_bytes::<i64>(rest).ok()?.1;
        }
    }
    *bytes = rest;
    Some(entry)
}

fn take_tail<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    let tail: Vec<u8> = crate::append::take_bytes(deserializer)?;
    let mut rest = &tail[..];
    while !rest.is_empty() {
        skip_entry(&mut rest).ok_or_else(|| D::Error::custom("a series' open data are malformed"))?;
    }
    Ok(tail)
}

impl OpenLog {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.tail.is_empty()
    }

    /// From a half to all of a size, so that stores which fill alike are not sealed in one wave.
    pub fn staggered(&self, size: usize) -> usize {
        size - self.blocks.first().map_or(0, |block| block.hash() as usize % (size / 2 + 1))
    }

    #[inline]
    pub fn index(&self, heads: &Heads) -> &Index {
        self.index.get_or_init(|| self.read_index(heads))
    }

    #[cold]
    fn read_index(&self, heads: &Heads) -> Box<Index> {
        let (mut index, mut end) = (Box::<Index>::default(), 0);
        for mut bytes in self.blocks.iter().map(|block| &block.pieces()[0][..]).chain([&self.tail[..]]) {
            end += bytes.len();
            index.ends.push(end);
            while !bytes.is_empty() {
                let position = end - bytes.len();
                match skip_entry(&mut bytes).expect(WRITTEN) {
                    Entry::Head(key, head) => index.tip(key, heads).head = head,
                    Entry::Data { first, step_ms, len, is_new } => {
                        index.link((&first, step_ms, len), is_new, position, heads);
                    }
                }
            }
        }
        index.ends.pop();
        index
    }

    /// `None` unless the key is in the log.
    #[inline]
    pub fn head(&self, key: u64, heads: &Heads) -> Option<KeyHead> {
        (!self.is_empty()).then(|| Some(self.index(heads).tips.get(&key)?.head))?
    }

    /// In order of key.
    pub fn heads(&self, heads: &Heads) -> Vec<(u64, KeyHead)> {
        let tips = (!self.is_empty()).then(|| &self.index(heads).tips).into_iter().flatten();
        let mut all = Vec::from_iter(tips.map(|(&key, tip)| (key, tip.head)));
        all.sort_unstable_by_key(|&(key, _)| key);
        all
    }

    #[inline]
    fn append<T>(&mut self, heads: &Heads, write: impl FnOnce(&mut Index, &mut Vec<u8>, usize) -> T) -> T {
        self.index(heads);
        let index = self.index.get_mut().expect("it has just been read");
        let start = index.ends.last().copied().unwrap_or(0);
        let position = start + self.tail.len();
        let outcome = write(index, &mut self.tail, position);
        if self.tail.len() >= chunk_bytes() / BLOCK_PART {
            index.ends.push(start + self.tail.len());
            self.blocks.push(Chunk::new(bytes::Bytes::copy_from_slice(&self.tail)));
            self.tail.clear();
        }
        outcome
    }

    pub fn set_head(&mut self, key: u64, head: KeyHead, heads: &Heads) {
        self.append(heads, |index, tail, _| {
            append(tail, &Entry::Head(key, head)).expect("numbers encode");
            index.tip(key, heads).head = head;
        });
    }

    /// Adds a datum, and one a step later for each of `more`. They hide those of their places. Gives the key's head.
    #[inline]
    pub fn push(&mut self, first: Datum, step_ms: u64, more: &[i64], is_new: bool, heads: &Heads) -> KeyHead {
        self.append(heads, |index, tail, position| {
            let (len, mut last) = (1 + more.len(), first.int().unwrap_or(0));
            let head = index.link((&first, step_ms, len), is_new, position, heads);
            append(tail, &Entry::Data { first, step_ms, len, is_new }).expect("numbers and text encode");
            for &int in more {
                append(tail, &int.wrapping_sub(std::mem::replace(&mut last, int))).expect("numbers encode");
            }
            head
        })
    }

    /// What an entry has in the extent.
    fn entry(&self, index: &Index, link: &Link, extent: &Extent) -> Option<Stretch> {
        let position = link.position as usize;
        let block = index.ends.partition_point(|&end| end <= position);
        let bytes = self.blocks.get(block).map_or(&self.tail[..], |block| &block.pieces()[0]);
        let mut bytes = &bytes[position - block.checked_sub(1).map_or(0, |before| index.ends[before])..];
        let Entry::Data { first, step_ms, len, .. } = take(&mut bytes) else { unreachable!("only those have links") };
        if first.time_ms > extent.last.time_ms || first.time_ms + (len as u64 - 1) * step_ms < extent.first.time_ms {
            return None;
        }
        let whole = match first.int().filter(|_| len > 1) {
            Some(mut int) => {
                let mut ints = Vec::with_capacity(len);
                ints.push(int);
                ints.extend((1..len).map(|_| {
                    int = int.wrapping_add(take(&mut bytes));
                    int
                }));
                Stretch::new(first, step_ms, ints)
            }
            None => first.into(),
        };
        let is_inside = extent.first.time_ms < whole.first.time_ms && whole.last_ms() < extent.last.time_ms;
        if is_inside { Some(whole) } else { whole.into_part(extent) }
    }

    /// The data of one key, rising.
    pub fn read(&self, extent: &Extent, heads: &Heads) -> Vec<Stretch> {
        if self.is_empty() {
            return Vec::new();
        }
        let index = self.index(heads);
        let links = index.chain(extent.first.key).take_while(|link| link.reach_ms >= extent.first.time_ms);
        let mut layers = Vec::from_iter(links.filter_map(|link| self.entry(index, link, extent)));
        layers.reverse();
        if layers.len() > 1 { stretch::merge(layers) } else { layers }
    }

    /// The same, one by one. A falling scan mostly ends soon, so it reads ever longer windows of time.
    pub fn scan<'a>(&'a self, extent: Extent, heads: &'a Heads) -> impl Iterator<Item = Datum> + 'a {
        let (key, direction) = (extent.first.key, extent.direction);
        let (mut rest, mut entries) = (Some(extent).filter(|_| !self.is_empty()), 1);
        let (mut window, mut open) = (Vec::new().into_iter(), None::<(Stretch, std::ops::Range<usize>)>);
        std::iter::from_fn(move || {
            loop {
                if let Some((stretch, rows)) = &mut open
                    && let Some(row) = direction.next(rows)
                {
                    return Some(stretch.get(row));
                }
                if let Some(stretch) = direction.next(&mut window) {
                    let rows = 0..Stretch::len(&stretch);
                    open = Some((stretch, rows));
                    continue;
                }
                let mut part = rest.take()?;
                if direction == Direction::Falling {
                    let links = self.index(heads).chain(key).skip_while(|it| it.reach_ms >= part.last.time_ms);
                    let below = links.map(|link| link.reach_ms).nth(entries).filter(|&it| it >= part.first.time_ms);
                    rest = below.map(|below_ms| Extent { last: Place::last(key, below_ms), ..part });
                    part.first = below.map_or(part.first, |below_ms| Place::first(key, below_ms + 1));
                    entries *= 4;
                }
                window = self.read(&part, heads).into_iter();
            }
        })
    }

    /// Empties it into the heads, and gives all its data, rising.
    pub fn drain(&mut self, heads: &mut Heads) -> Vec<Stretch> {
        let (changed, mut data) = (self.heads(heads), Vec::new());
        for &(key, _) in &changed {
            let all = Extent { last: Place::last(key, u64::MAX), ..Extent::from(Place::first(key, 0)) };
            data.append(&mut self.read(&all, heads));
        }
        changed.into_iter().for_each(|(key, head)| _ = heads.insert(key, head));
        *self = Self::default();
        data
    }
}
