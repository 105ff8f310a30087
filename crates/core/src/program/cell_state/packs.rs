//! Small items by number, in a log of large chunks. A save appends what changed, and rewrites what is mostly dead.

use crate::types::encode;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::Chunk;

/// With more packs than this under a quarter of the full size, the smaller half of them are joined.
const SMALL_PACKS_MAX: usize = 32;
/// Spare bytes go to packs of which more than this part is dead.
const DEAD_PART: usize = 8;
const UNSEALED: u64 = u64::MAX;

#[derive(Default)]
pub struct Packs {
    /// Oldest first.
    packs: BTreeMap<u64, ItemPack>,
    /// The live ones, each with its pack.
    items: FxHashMap<u64, (u64, Bytes)>,
    unsealed: Vec<u64>,
}

/// The items' numbers and lengths, and then their bytes. An item replaces that of its number in any older pack.
struct ItemPack {
    chunk: Chunk,
    numbers: Vec<u64>,
    bytes: usize,
    live_bytes: usize,
}

/// Those of a pack's items that are wanted.
fn items_in(pack: &Chunk, mut is_wanted: impl FnMut(u64) -> bool) -> Option<Vec<(u64, Bytes)>> {
    let (first, pieces) = pack.pieces().split_first()?;
    let (index, mut rest): (Vec<(u64, usize)>, _) = postcard::take_from_bytes(first).ok()?;
    let mut items = vec![];
    for (place, (number, len)) in index.into_iter().enumerate() {
        let inner = if pieces.is_empty() { rest.split_off(..len)? } else { &[] };
        if is_wanted(number) {
            items.push((number, pieces.get(place).map_or_else(|| first.slice_ref(inner), Bytes::clone)));
        }
    }
    Some(items)
}

impl Packs {
    pub fn open(chunks: &[Chunk]) -> Option<Self> {
        let mut packs = Self::default();
        for chunk in chunks {
            packs.push(chunk.clone(), items_in(chunk, |_| true)?);
        }
        Some(packs)
    }

    /// The newest items of these numbers. It goes no further back than it must.
    pub fn find(chunks: &[Chunk], mut wanted: BTreeSet<u64>) -> Option<BTreeMap<u64, Bytes>> {
        let (mut found, mut older) = (BTreeMap::new(), chunks.iter());
        while !wanted.is_empty() {
            found.extend(items_in(older.next_back()?, |number| wanted.remove(&number))?);
        }
        Some(found)
    }

    pub fn get(&self, number: u64) -> Option<&Bytes> {
        self.items.get(&number).map(|(_, bytes)| bytes)
    }

    /// Of the sealed items, rising.
    pub fn numbers(&self) -> Vec<u64> {
        let mut numbers: Vec<_> = self.packs.keys().flat_map(|&pack| self.live(pack)).collect();
        numbers.sort_unstable();
        numbers
    }

    pub fn put(&mut self, number: u64, bytes: Bytes) {
        self.replace(number, UNSEALED, bytes);
        self.unsealed.push(number);
    }

    /// Nothing notes this in the log: whoever opens it must remove the item again.
    pub fn remove(&mut self, number: u64) {
        let removed = self.items.remove(&number);
        self.bury(removed);
    }

    /// Packs what was put, and gives all packs. It may move `spare_bytes` more, to be rid of what is dead sooner.
    pub fn seal(&mut self, pack_bytes: usize, spare_bytes: usize) -> impl Iterator<Item = &Chunk> {
        let mut numbers = std::mem::take(&mut self.unsealed);
        let new_bytes: usize = numbers.iter().filter_map(|&number| self.get(number)).map(Bytes::len).sum();
        for pack in self.to_rewrite(new_bytes, spare_bytes, pack_bytes) {
            numbers.extend(self.live(pack));
            self.packs.remove(&pack);
        }
        // The packs that went may have had the highest ids, which are about to be used again.
        let taken = numbers.into_iter().filter_map(|number| Some((number, self.items.remove(&number)?.1)));
        let mut taken = taken.collect::<Vec<_>>().into_iter().peekable();
        while taken.peek().is_some() {
            let mut bytes = 0;
            let fits = |(_, item): &(u64, Bytes), bytes: usize| bytes == 0 || bytes + item.len() <= pack_bytes;
            let next = || taken.next_if(|item| fits(item, bytes)).inspect(|(_, item)| bytes += item.len());
            let items: Vec<_> = std::iter::from_fn(next).collect();
            let index = encode(&items.iter().map(|(number, item)| (number, item.len())).collect::<Vec<_>>());
            let pieces = [index.into()].into_iter().chain(items.iter().map(|(_, item)| item.clone()));
            self.push(Chunk::of_pieces(pieces.collect()), items);
        }
        self.packs.values().map(|pack| &pack.chunk)
    }

    /// The emptiest go first, and only so many that a save stays in proportion to what changed.
    fn to_rewrite(&self, new_bytes: usize, mut spare_bytes: usize, pack_bytes: usize) -> Vec<u64> {
        let mut by_live: Vec<_> = self.packs.iter().collect();
        by_live.sort_by_key(|(_, pack)| pack.live_bytes);
        let is_paid_for = |(_, pack): &mut (_, &ItemPack)| {
            let is_worthwhile = pack.bytes - pack.live_bytes > pack.bytes / DEAD_PART;
            is_worthwhile
                && spare_bytes > 0
                && spare_bytes.checked_sub(pack.live_bytes).map(|left| spare_bytes = left).is_some()
        };
        let paid_for = Vec::from_iter(by_live.extract_if(.., is_paid_for));
        let (half_dead, rest): (Vec<_>, Vec<_>) = by_live.into_iter().partition(|(_, it)| 2 * it.live_bytes < it.bytes);
        let mut moved = 0;
        let is_affordable = |(_, pack): &(_, &ItemPack)| {
            let earlier = moved;
            moved += pack.live_bytes;
            earlier <= 2 * new_bytes
        };
        let small = rest.iter().take_while(|(_, pack)| pack.live_bytes < pack_bytes / 4).count();
        let joined = rest.into_iter().take(if small > SMALL_PACKS_MAX { small / 2 } else { 0 });
        half_dead.into_iter().take_while(is_affordable).chain(joined).chain(paid_for).map(|(&id, _)| id).collect()
    }

    fn live(&self, pack: u64) -> impl Iterator<Item = u64> {
        let is_here = move |number: &u64| self.items.get(number).is_some_and(|&(home, _)| home == pack);
        self.packs[&pack].numbers.iter().copied().filter(is_here)
    }

    fn push(&mut self, chunk: Chunk, items: Vec<(u64, Bytes)>) {
        let id = self.packs.last_key_value().map_or(0, |(id, _)| id + 1);
        let (numbers, bytes) = (items.iter().map(|item| item.0).collect(), items.iter().map(|item| item.1.len()).sum());
        self.packs.insert(id, ItemPack { chunk, numbers, bytes, live_bytes: bytes });
        items.into_iter().for_each(|(number, item)| self.replace(number, id, item));
    }

    fn replace(&mut self, number: u64, pack: u64, bytes: Bytes) {
        let replaced = self.items.insert(number, (pack, bytes));
        self.bury(replaced);
    }

    fn bury(&mut self, item: Option<(u64, Bytes)>) {
        if let Some((pack, bytes)) = item
            && let Some(pack) = self.packs.get_mut(&pack)
        {
            pack.live_bytes -= bytes.len();
        }
    }
}
