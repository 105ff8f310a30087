//! The open part of a store: a log of what has been written since it was last sealed.
//!
//! A write only appends, so a save has nothing to encode and writes each entry once. The index, which chains each key's
//! entries and has its head, follows from the log and is never saved.

use super::datum::{Datum, Direction, KnownBy, Place};
use super::keyed::KeyHead;
use super::neighbours::Neighbours;
use super::rises;
use super::run::ScanExtent;
use super::stretch::{self, Stretch, batch_len_max};
use crate::storage::chunk::chunk_bytes;
use crate::storage::row_map::RowMap;
use crate::types::append::append;
use crate::{Chunk, Table};
use bytes::Bytes;
use itertools::Itertools;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::OnceLock;

/// The log is cut into blocks, which grow from the first of these parts of a chunk to the second. Saves copy the smaller
/// blocks into packs.
const BLOCK_PARTS: [usize; 2] = [16, 4];
/// They cut the rest into pieces of this part, and write only what is then left over again and again.
const PIECE_PART: usize = 64;
const WRITTEN: &str = "a chunk is known by its hash, so it has the entries that were written";

/// Each head as it was last set, with how many of the log's data it has taken.
pub(super) type Heads = Table<u64, (KeyHead, usize)>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OpenLog {
    blocks: Vec<Chunk>,
    #[serde(serialize_with = "put_tail", deserialize_with = "take_tail")]
    tail: Vec<u8>,
    #[serde(skip)]
    index: OnceLock<Box<Index>>,
}

/// Stored. It is followed by the difference of each further int from the one before: as [`rises`] in a column, and else
/// as varints, to which more can be added.
#[derive(Serialize, Deserialize)]
struct LogEntry {
    #[serde(serialize_with = "put_datum", deserialize_with = "take_datum")]
    first: Datum,
    step_ms: u64,
    len: usize,
    origin: DataOrigin,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum DataOrigin {
    /// New data that came one by one, or together.
    Lone,
    Column,
    Replacement,
}

/// The span, the tag, the count, the number and the order of a usual reading, which take no room.
const USUAL: (u64, u64, u64, u32, KnownBy) = (0, 0, 1, 0, KnownBy::Span);

fn put_datum<S: Serializer>(datum: &Datum, serializer: S) -> Result<S::Ok, S::Error> {
    let rest = Some((datum.span_ms, datum.tag, datum.count, datum.number, datum.known_by)).filter(|it| *it != USUAL);
    (datum.key, datum.time_ms, rest, &datum.value).serialize(serializer)
}

fn take_datum<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Datum, D::Error> {
    let (key, time_ms, rest, value) = <(_, _, Option<_>, _)>::deserialize(deserializer)?;
    let (span_ms, tag, count, number, known_by) = rest.unwrap_or(USUAL);
    Ok(Datum { key, time_ms, span_ms, tag, count, number, known_by, value })
}

impl LogEntry {
    fn last_ms(&self) -> u64 {
        self.first.time_ms + (self.len as u64 - 1) * self.step_ms
    }
}

#[derive(Clone, Default)]
pub(super) struct Index {
    /// Of the log's keys, and of those that have had a column in an earlier log, since they are likely to come again.
    tips: RowMap<RowTip>,
    keys: Vec<u64>,
    /// Those that had no head when they came.
    unstored: Vec<u64>,
    links: Vec<LogLink>,
    /// Where each block ends in the log.
    ends: Vec<usize>,
    /// How many data it has, and how many of those came alone and without a column.
    pub len: usize,
    pub lone_count: usize,
    /// A store with open days keeps its heads there, so the tips know nothing of the times of what is replaced.
    has_replacements: bool,
}

#[derive(Clone, Copy)]
struct RowTip {
    head: KeyHead,
    /// As in [`Heads`].
    taken: u32,
    /// [`NONE`] unless the key is in the log.
    last: u32,
}

/// One entry.
#[derive(Clone, Copy)]
struct LogLink {
    /// No datum of its key up to this entry is later.
    reach_ms: u64,
    position: u32,
    before: u32,
}

/// In place of a link's number.
const NONE: u32 = u32::MAX;

impl Index {
    pub fn key_count(&self) -> usize {
        self.keys.len()
    }

    pub fn entry_count(&self) -> usize {
        self.links.len()
    }

    /// Takes the log's last entry, of which it has had so many data already. Gives the key's head.
    #[inline]
    fn link(&mut self, entry: &LogEntry, had: usize, position: usize, heads: &Heads) -> KeyHead {
        let (LogEntry { first, step_ms, len, origin }, last_ms) = (entry, entry.last_ms());
        let tip = self.tips.get_or_insert_with(first.key, || {
            let stored = heads.get(first.key);
            self.unstored.extend(stored.is_none().then_some(first.key));
            let (head, taken) = stored.unwrap_or_default();
            RowTip { head, taken: taken as u32, last: NONE }
        });
        if tip.last == NONE {
            self.keys.push(first.key);
        }
        let counted = had + (tip.taken as usize).saturating_sub(self.len);
        if *origin != DataOrigin::Replacement && counted < *len {
            let time_ms = first.time_ms + counted as u64 * step_ms;
            tip.head.add(&Datum { time_ms, value: None, ..*first }, last_ms, len - counted);
        }
        let (before, head) = (if had > 0 { self.links.pop().map_or(NONE, |it| it.before) } else { tip.last }, tip.head);
        tip.last = self.links.len() as u32;
        // That spares looking at the link before, which is seldom in the cache.
        self.has_replacements |= *origin == DataOrigin::Replacement;
        let reach_ms = match head.newest_ms() == last_ms && !self.has_replacements {
            true => last_ms,
            false => self.links.get(before as usize).map_or(0, |link| link.reach_ms).max(last_ms),
        };
        self.links.push(LogLink { reach_ms, position: position.try_into().expect("it is sealed long before"), before });
        self.len += len - had;
        self.lone_count += if *origin == DataOrigin::Column { 0 } else { len - had };
        head
    }

    fn chain(&self, key: u64) -> impl Iterator<Item = &LogLink> {
        let last = self.tips.get(key).and_then(|tip| self.links.get(tip.last as usize));
        std::iter::successors(last, |link| self.links.get(link.before as usize))
    }
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    crate::types::append::take(bytes).expect(WRITTEN)
}

/// Goes past one entry, and gives it with its last int, or a column with its first. `None` unless it can be read.
fn skip_entry(bytes: &mut &[u8]) -> Option<(LogEntry, i64)> {
    let (entry, mut rest) = postcard::take_from_bytes::<LogEntry>(bytes).ok()?;
    let LogEntry { ref first, step_ms, len, .. } = entry;
    (len as u64).checked_sub(1)?.checked_mul(step_ms)?.checked_add(first.time_ms)?;
    (len == 1 || (first.int().is_some() && step_ms > 0)).then_some(())?;
    let mut int = first.int().unwrap_or(0);
    if entry.origin == DataOrigin::Column && len > 1 {
        rises::take(&mut rest, len - 1)?;
    }
    for _ in (1..len).take_while(|_| entry.origin != DataOrigin::Column) {
        let (difference, next) = postcard::take_from_bytes(rest).ok()?;
        (int, rest) = (int.wrapping_add(difference), next);
    }
    *bytes = rest;
    Some((entry, int))
}

fn put_tail<S: Serializer>(tail: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Saved<'a>(Vec<Chunk>, #[serde(serialize_with = "crate::types::append::put_bytes")] &'a [u8]);

    let pieces = tail.chunks_exact((chunk_bytes() / PIECE_PART).max(PIECE_PART));
    let chunks = pieces.clone().map(|piece| Chunk::new(Bytes::copy_from_slice(piece)));
    Saved(chunks.collect(), pieces.remainder()).serialize(serializer)
}

fn take_tail<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    let (pieces, rest) = <(Vec<Chunk>, Bytes)>::deserialize(deserializer)?;
    let tail = Vec::from_iter(pieces.iter().map(Chunk::bytes).chain([rest])).concat();
    let mut rest = &tail[..];
    while !rest.is_empty() {
        skip_entry(&mut rest).ok_or_else(|| D::Error::custom("a series' open data are malformed"))?;
    }
    Ok(tail)
}

/// Adds a datum to the last entry, which begins `at` this place, if it goes on regularly from there. A source of one
/// meter then saves a few bytes for each open reading.
fn lengthen(tail: &mut Vec<u8>, at: usize, next: &Datum) -> Option<LogEntry> {
    let (mut entry, differences) = postcard::take_from_bytes::<LogEntry>(&tail[at..]).expect(WRITTEN);
    let step_ms = next.time_ms.saturating_sub(entry.last_ms());
    let is_regular = step_ms > 0 && (entry.len == 1 || entry.step_ms == step_ms) && entry.len < batch_len_max();
    let int = next.int().filter(|_| is_regular && entry.origin == DataOrigin::Lone && entry.first.joins(next))?;
    let (end, (_, last)) = (tail.len() - differences.len(), skip_entry(&mut &tail[at..]).expect(WRITTEN));
    (entry.step_ms, entry.len) = (step_ms, entry.len + 1);
    tail.splice(at..end, postcard::to_stdvec(&entry).expect("numbers encode"));
    append(tail, &int.wrapping_sub(last)).expect("numbers encode");
    Some(entry)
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

    /// The next read or write makes it again.
    pub fn drop_index(&mut self) {
        self.index.take();
        self.tail.shrink_to_fit();
    }

    #[cold]
    fn read_index(&self, heads: &Heads) -> Box<Index> {
        let (mut index, mut end) = (Box::<Index>::default(), 0);
        for mut bytes in self.blocks.iter().map(|block| &block.pieces()[0][..]).chain([&self.tail[..]]) {
            end += bytes.len();
            index.ends.push(end);
            while !bytes.is_empty() {
                let position = end - bytes.len();
                index.link(&skip_entry(&mut bytes).expect(WRITTEN).0, 0, position, heads);
            }
        }
        index.ends.pop();
        index
    }

    /// `None` if `heads` has it as it stands.
    #[inline]
    pub fn head(&self, key: u64, heads: &Heads) -> Option<KeyHead> {
        let index = if self.is_empty() { self.index.get()? } else { self.index(heads) };
        Some(index.tips.get(key)?.head)
    }

    pub fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        if let Some(index) = self.index.get() {
            index.tips.prefetch(keys);
        }
    }

    /// Of the keys in the log, rising.
    pub fn heads(&self, heads: &Heads) -> Vec<(u64, KeyHead)> {
        let Some(Index { tips, keys, .. }) = (!self.is_empty()).then(|| self.index(heads)) else { return Vec::new() };
        let mut keys = keys.clone();
        keys.sort_unstable();
        keys.into_iter().map(|key| (key, tips.get(key).expect("it is in the log").head)).collect()
    }

    pub fn set_head(&mut self, key: u64, head: KeyHead, heads: &mut Heads) {
        // Only a key of the log has its head set again when that is sealed.
        let index = (!self.is_empty()).then(|| self.index(heads)).filter(|index| index.chain(key).next().is_some());
        heads.insert(key, (head, index.map_or(0, |index| index.len)));
        self.index.get_mut().and_then(|index| index.tips.get_mut(key)).into_iter().for_each(|tip| tip.head = head);
    }

    /// Adds a datum, and to a column one a step later for each of `more`. They hide those of their places. Gives the key's head.
    #[inline]
    pub fn push(&mut self, first: Datum, step_ms: u64, more: &[i64], origin: DataOrigin, heads: &Heads) -> KeyHead {
        self.index(heads);
        let (index, tail) = (self.index.get_mut().expect("it has just been read"), &mut self.tail);
        let (start, int) = (index.ends.last().copied().unwrap_or(0), first.int().unwrap_or(0));
        let at = index.links.last().and_then(|link| (link.position as usize).checked_sub(start));
        let is_keys_last =
            |at: &usize| index.chain(first.key).next().is_some_and(|it| it.position as usize == start + at);
        let at = at.filter(|_| origin == DataOrigin::Lone && first.known_by == KnownBy::Span).filter(is_keys_last);
        let head = match at.and_then(|at| Some((at, lengthen(tail, at, &first)?))) {
            Some((at, entry)) => index.link(&entry, entry.len - 1, start + at, heads),
            None => {
                let entry = LogEntry { first, step_ms, len: 1 + more.len(), origin };
                let head = index.link(&entry, 0, start + tail.len(), heads);
                append(tail, &entry).expect("numbers and text encode");
                if !more.is_empty() {
                    rises::put(tail, int, more);
                }
                head
            }
        };
        if tail.len() >= start.clamp(chunk_bytes() / BLOCK_PARTS[0], chunk_bytes() / BLOCK_PARTS[1]) {
            index.ends.push(start + tail.len());
            self.blocks.push(Chunk::new(Bytes::copy_from_slice(tail)));
            tail.clear();
        }
        head
    }

    /// What an entry has in the extent.
    fn entry(&self, index: &Index, link: &LogLink, extent: &ScanExtent) -> Option<Stretch> {
        let position = link.position as usize;
        let block = index.ends.partition_point(|&end| end <= position);
        let bytes = self.blocks.get(block).map_or(&self.tail[..], |block| &block.pieces()[0]);
        let mut bytes = &bytes[position - block.checked_sub(1).map_or(0, |before| index.ends[before])..];
        let LogEntry { first, step_ms, len, origin } = take(&mut bytes);
        if first.time_ms > extent.last.time_ms || first.time_ms + (len as u64 - 1) * step_ms < extent.first.time_ms {
            return None;
        }
        let whole = match first.int().filter(|_| len > 1) {
            Some(mut int) => {
                let mut ints = Vec::with_capacity(len);
                ints.push(int);
                match origin {
                    DataOrigin::Column => {
                        rises::add_up(int, rises::take(&mut bytes, len - 1).expect(WRITTEN), &mut ints)
                    }
                    _ => ints.extend((1..len).map(|_| {
                        int = int.wrapping_add(take(&mut bytes));
                        int
                    })),
                }
                Stretch::new(first, step_ms, ints)
            }
            None => first.into(),
        };
        let is_inside = extent.first.time_ms < whole.first.time_ms && whole.last_ms() < extent.last.time_ms;
        if is_inside { Some(whole) } else { whole.into_part(extent) }
    }

    /// The datum of an extent of one place.
    pub fn get(&self, place: &ScanExtent, heads: &Heads) -> Option<Datum> {
        let index = (!self.is_empty()).then(|| self.index(heads))?;
        let mut links = index.chain(place.first.key).take_while(|link| link.reach_ms >= place.first.time_ms);
        links.find_map(|link| self.entry(index, link, place)).map(|found| found.first)
    }

    pub fn offer_to(&self, found: &mut Neighbours, heads: &Heads) {
        let Some(index) = (!self.is_empty()).then(|| self.index(heads)) else { return };
        // Whatever lies before the nearest that it has found makes no difference.
        for link in index.chain(found.extent.first.key) {
            if link.reach_ms < found.before.as_ref().map_or(found.extent.first.time_ms, |it| it.time_ms + 1) {
                break;
            }
            self.entry(index, link, &found.extent).into_iter().for_each(|stretch| found.offer_stretch(&stretch));
        }
    }

    #[inline]
    pub fn warm(&self, key: u64) -> u64 {
        let Some(index) = self.index.get() else { return 0 };
        let links = index.chain(key).next().into_iter().chain(index.links.last());
        links.fold(self.tail.last().map_or(0, |&byte| byte.into()), |any, link| any | link.reach_ms)
    }

    /// The data of one key, rising.
    pub fn read(&self, extent: &ScanExtent, heads: &Heads) -> Vec<Stretch> {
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
    pub fn scan<'a>(&'a self, extent: ScanExtent, heads: &'a Heads) -> impl Iterator<Item = Datum> + 'a {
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
                    rest = below.map(|below_ms| ScanExtent { last: Place::last(key, below_ms), ..part });
                    part.first = below.map_or(part.first, |below_ms| Place::first(key, below_ms + 1));
                    entries *= 4;
                }
                window = self.read(&part, heads).into_iter();
            }
        })
    }

    /// All its data, rising.
    pub fn all(&self, heads: &Heads) -> Vec<Stretch> {
        let index = self.index(heads);
        let (mut data, mut links) = (Vec::with_capacity(index.keys.len()), Vec::new());
        for &key in index.keys.iter().sorted_unstable() {
            let all = ScanExtent { last: Place::last(key, u64::MAX), ..ScanExtent::from(Place::first(key, 0)) };
            links.extend(index.chain(key));
            let layers = links.drain(..).rev().filter_map(|link| self.entry(index, link, &all));
            layers.for_each(|layer| stretch::overlay(&mut data, layer));
        }
        data
    }

    /// Empties it into the heads, and gives all its data.
    pub fn drain(&mut self, heads: &mut Heads) -> Vec<Stretch> {
        let (changed, data) = (self.heads(heads), self.all(heads));
        let Index { mut tips, unstored, len, lone_count, .. } = *self.index.take().expect("it has just been read");
        *self = Self::default();
        if 2 * lone_count < len {
            changed.iter().for_each(|&(key, head)| _ = tips.insert(key, RowTip { head, taken: 0, last: NONE }));
            self.index = Box::new(Index { tips, ..Index::default() }).into();
        }
        let new_count = unstored.into_iter().filter(|&key| heads.get(key).is_none()).count();
        heads.insert_sorted(changed.into_iter().map(|(key, head)| (key, (head, 0))).collect(), new_count);
        data
    }
}
