//! A hash map from keys to small rows, for maps of which a country's meters fill thousands.
//!
//! A row lies beside its key, so finding it takes one cache miss, which can be [started early](RowMap::prefetch). The
//! map grows by quarters. The standard one takes two misses, and doubles.

use prefetch_index::prefetch_index;
use std::num::NonZeroU64;

/// Linear probing.
#[derive(Clone, Debug)]
pub(crate) struct RowMap<T> {
    /// At least a fifth are free.
    slots: Box<[Option<(NonZeroU64, T)>]>,
    filled: usize,
    of_zero: Option<Box<T>>,
}

impl<T> Default for RowMap<T> {
    fn default() -> Self {
        Self { slots: Box::default(), filled: 0, of_zero: None }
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

    /// Each size has its own order. Else a map that is filled from a larger one would get all keys in one place.
    #[inline]
    fn home(&self, key: u64) -> usize {
        let count = self.slots.len() as u64;
        ((u128::from(mix(key, count)) * u128::from(count)) >> 64) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.slots.len() { 0 } else { place + 1 }
    }

    /// The key's place, or else a free one for it if the map has any.
    #[inline]
    fn find(&self, key: u64) -> Result<usize, usize> {
        let mut place = self.home(key);
        while let Some(Some((other, _))) = self.slots.get(place) {
            if other.get() == key {
                return Ok(place);
            }
            place = self.after(place);
        }
        Err(place)
    }

    /// Brings these keys' rows into the processor's cache. Their misses overlap here, and would not in the work itself.
    #[inline]
    pub fn prefetch(&self, keys: impl Iterator<Item = u64>) {
        // A search mostly ends within two rows. The hint takes any index, also one beyond its slice.
        let start: &[u8] = &[];
        let lines = (2 * size_of::<Option<(NonZeroU64, T)>>()).div_ceil(64).clamp(2, 6);
        for home in keys.map(|key| self.home(key)).take_while(|_| self.filled > 0) {
            let address = self.slots.as_ptr().wrapping_add(home).addr().wrapping_sub(start.as_ptr().addr());
            (0..lines).for_each(|line| prefetch_index(start, address.wrapping_add(64 * line)));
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
    fn occupy(&mut self, key: u64, free: usize) -> usize {
        self.filled += 1;
        if 5 * self.filled <= 4 * self.slots.len() {
            return free;
        }
        self.make_room(self.filled + self.filled.div_ceil(4));
        self.find(key).expect_err("it is new")
    }

    /// For so many rows, which are no fewer than it has.
    pub fn make_room(&mut self, len: usize) {
        let old = std::mem::replace(&mut self.slots, (0..len + len.div_ceil(4)).map(|_| None).collect());
        for (key, row) in old.into_iter().flatten() {
            let free = self.find(key.get()).expect_err("each key comes once");
            self.slots[free] = Some((key, row));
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
            if steps_from(self.home(other.get())) >= steps_from(gap) {
                self.slots.swap(std::mem::replace(&mut gap, place), place);
            }
            place = self.after(place);
        }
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
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for (count, shift) in [(2, 0), (9, 60), (70, 0), (900, 32)] {
            let (mut map, mut model) = (RowMap::default(), BTreeMap::new());
            for step in 0..8000 {
                let key = random.random_range(0..count) << shift;
                map.prefetch([key].into_iter());
                assert_eq!((map.get(key), map.len()), (model.get(&key), model.len()));
                match random.random_ratio(1, 3) {
                    true => assert_eq!(map.remove(key), model.remove(&key)),
                    false => assert_eq!(map.insert(key, step), model.insert(key, step)),
                }
            }
            assert_eq!(BTreeMap::from_iter(map.iter().map(|(key, &row)| (key, row))), model);
        }
    }
}
