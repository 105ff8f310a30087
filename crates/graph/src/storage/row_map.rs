//! A hash map from keys to small rows, for maps of which a country's meters fill thousands.
//!
//! A row lies beside its key, so finding it takes one cache miss, which can be [started early](RowMap::prefetch). The
//! map grows by quarters. The standard one takes two misses, and doubles. Each step of a search among wide rows would be
//! a further miss, so those have a byte each by which it goes.

use prefetch_index::prefetch_index;
use std::num::NonZeroU64;

/// Linear probing.
#[derive(Clone, Debug)]
pub(crate) struct RowMap<T> {
    /// Some are always free.
    slots: Box<[Option<(NonZeroU64, T)>]>,
    /// If the rows are wide: a byte of each one's hash, or 0 where it is free.
    tags: Box<[u8]>,
    filled: usize,
    of_zero: Option<Box<T>>,
}

impl<T> Default for RowMap<T> {
    fn default() -> Self {
        Self { slots: Box::default(), tags: Box::default(), filled: 0, of_zero: None }
    }
}

/// Spreads any pattern of keys, and in another way for each seed.
#[inline]
pub(crate) fn mix(key: u64, seed: u64) -> u64 {
    let wide = u128::from(key ^ seed.wrapping_mul(0xa076_1d64_78bd_642f)) * 0xe703_7ed1_a0b4_28db;
    ((wide >> 64) as u64 ^ wide as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl<T> RowMap<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.filled + usize::from(self.of_zero.is_some())
    }

    const SLOT_BYTES: usize = size_of::<Option<(NonZeroU64, T)>>();
    const IS_WIDE: bool = Self::SLOT_BYTES > 40;

    /// With the key's tag. Each size has its own order. Else a map that is filled from a larger one would get all keys in
    /// one place.
    #[inline(always)]
    fn home(&self, key: u64) -> (usize, u8) {
        let count = self.slots.len() as u64;
        let hash = mix(key, count);
        (((u128::from(hash) * u128::from(count)) >> 64) as usize, (hash >> 24) as u8 | 1)
    }

    #[inline(always)]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.slots.len() { 0 } else { place + 1 }
    }

    /// The first place from this one on that is free or may have the tag.
    #[inline(always)]
    fn skip_others(&self, mut place: usize, tag: u8) -> usize {
        while Self::IS_WIDE && self.tags.get(place).is_some_and(|&other| other != tag && other != 0) {
            place = self.after(place);
        }
        place
    }

    /// The key's place, or else a free one for it if the map has any.
    #[inline(always)]
    fn find(&self, key: u64) -> Result<usize, usize> {
        let (mut place, tag) = self.home(key);
        loop {
            place = self.skip_others(place, tag);
            match self.slots.get(place) {
                Some(Some((other, _))) if other.get() == key => return Ok(place),
                Some(Some(_)) => place = self.after(place),
                _ => return Err(place),
            }
        }
    }

    /// Brings these keys' rows into the processor's cache. Their misses overlap here, and would not in the work itself.
    #[inline]
    pub fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        keys.clone().take_while(|_| Self::IS_WIDE).for_each(|key| prefetch_index(&self.tags, self.home(key).0));
        // A search among narrow rows mostly ends within a line. The hint takes any index, also one beyond its slice.
        let (start, bytes): (&[u8], _) = (&[], if Self::IS_WIDE { Self::SLOT_BYTES.min(320) } else { 64 });
        for (home, tag) in keys.map(|key| self.home(key)).take_while(|_| self.filled > 0) {
            let row = self.slots.as_ptr().wrapping_add(self.skip_others(home, tag));
            let address = row.addr().wrapping_sub(start.as_ptr().addr());
            (0..=bytes.div_ceil(64))
                .for_each(|line| prefetch_index(start, address.wrapping_add((64 * line).min(bytes - 1))));
        }
    }

    /// For the row that is about to be there.
    fn put_tag(&mut self, place: usize, key: u64) {
        if Self::IS_WIDE {
            self.tags[place] = self.home(key).1;
        }
    }

    #[inline]
    pub fn get(&self, key: u64) -> Option<&T> {
        if key == 0 {
            return self.of_zero.as_deref();
        }
        self.slots[self.find(key).ok()?].as_ref().map(|(_, row)| row)
    }

    #[inline]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        if key == 0 {
            return self.of_zero.as_deref_mut();
        }
        self.slots[self.find(key).ok()?].as_mut().map(|(_, row)| row)
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, key: u64, new: impl FnOnce() -> T) -> &mut T {
        let Some(stored) = NonZeroU64::new(key) else { return self.of_zero.get_or_insert_with(|| new().into()) };
        let place = self.find(key).unwrap_or_else(|free| self.occupy(key, free));
        &mut self.slots[place].get_or_insert_with(|| (stored, new())).1
    }

    #[inline]
    pub fn insert(&mut self, key: u64, row: T) -> Option<T> {
        let mut row = Some(row);
        let stored = self.get_or_insert_with(key, || row.take().expect("it is asked for once"));
        row.map(|row| std::mem::replace(stored, row))
    }

    /// Gives the place for a new key.
    #[inline(never)]
    fn occupy(&mut self, key: u64, mut free: usize) -> usize {
        self.filled += 1;
        if Self::slots_for(self.filled) > self.slots.len() {
            self.make_room(self.filled + self.filled.div_ceil(4));
            free = self.find(key).expect_err("it is new");
        }
        self.put_tag(free, key);
        free
    }

    /// A search by tags may be longer.
    fn slots_for(len: usize) -> usize {
        len + len.div_ceil(if Self::IS_WIDE { 8 } else { 4 })
    }

    /// For so many rows, which are no fewer than it has.
    pub fn make_room(&mut self, len: usize) {
        let old = std::mem::replace(&mut self.slots, (0..Self::slots_for(len)).map(|_| None).collect());
        self.tags = vec![0; if Self::IS_WIDE { self.slots.len() } else { 0 }].into();
        for (key, row) in old.into_iter().flatten() {
            let free = self.find(key.get()).expect_err("each key comes once");
            self.put_tag(free, key.get());
            self.slots[free] = Some((key, row));
        }
    }

    /// If it is mostly empty.
    pub fn shrink(&mut self) {
        if 4 * self.filled < self.slots.len() {
            self.make_room(self.filled);
        }
    }

    pub fn remove(&mut self, key: u64) -> Option<T> {
        if key == 0 {
            return self.of_zero.take().map(|row| *row);
        }
        let mut gap = self.find(key).ok()?;
        let (removed, mut place, count) = (self.slots[gap].take(), self.after(gap), self.slots.len());
        // A search stops at a gap, so the rows that were pushed past this one move up.
        while let Some((other, _)) = &self.slots[place] {
            let steps_from = |start: usize| (place + count - start) % count;
            if steps_from(self.home(other.get()).0) >= steps_from(gap) {
                Self::IS_WIDE.then(|| self.tags.swap(gap, place));
                self.slots.swap(std::mem::replace(&mut gap, place), place);
            }
            place = self.after(place);
        }
        Self::IS_WIDE.then(|| self.tags[gap] = 0);
        self.filled -= 1;
        removed.map(|(_, row)| row)
    }

    /// In an order that depends on its history.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let others = self.slots.iter().flatten().map(|(key, row)| (key.get(), row));
        self.of_zero.iter().map(|row| (0, &**row)).chain(others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeMap;

    #[test]
    fn it_acts_as_a_map() {
        acts_as_a_map::<1>();
        acts_as_a_map::<9>();
    }

    fn acts_as_a_map<const WORDS: usize>() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for (count, shift) in [(2, 0), (9, 60), (70, 0), (900, 32)] {
            let (mut map, mut model) = (RowMap::default(), BTreeMap::new());
            for step in 0..8000_u64 {
                let key = random.random_range(0..count) << shift;
                map.prefetch([key].into_iter());
                assert_eq!((map.get(key), map.len()), (model.get(&key), model.len()));
                match random.random_ratio(1, 3) {
                    true => assert_eq!(map.remove(key), model.remove(&key)),
                    false => assert_eq!(map.insert(key, [step; WORDS]), model.insert(key, [step; WORDS])),
                }
            }
            assert_eq!(BTreeMap::from_iter(map.iter().map(|(key, &row)| (key, row))), model);
        }
    }
}
