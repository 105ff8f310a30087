//! A flat container, so that a graph takes a few allocations whatever its size.

use std::ops::Index;

/// A list of lists.
pub struct Lists<T = u32> {
    /// List `n` is `items[starts[n]..starts[n + 1]]`.
    starts: Vec<u32>,
    items: Vec<T>,
}

impl<T: Copy> Lists<T> {
    pub(crate) fn new() -> Self {
        Self { starts: vec![0], items: Vec::new() }
    }

    /// Sorts each item into the list that it is paired with, keeping their order.
    pub fn grouped(lists: usize, pairs: impl Iterator<Item = (usize, T)> + Clone, filler: T) -> Self {
        let mut starts = vec![0_u32; lists + 2];
        pairs.clone().for_each(|(list, _)| starts[list + 2] += 1);
        (2..starts.len()).for_each(|list| starts[list] += starts[list - 1]);
        let mut items = vec![filler; starts[lists + 1] as usize];
        pairs.for_each(|(list, item)| {
            items[starts[list + 1] as usize] = item;
            starts[list + 1] += 1;
        });
        starts.pop();
        Self { starts, items }
    }

    pub fn push(&mut self, list: impl IntoIterator<Item = T>) {
        self.items.extend(list);
        self.starts.push(self.items.len() as u32);
    }

    #[inline]
    pub fn get(&self, list: usize) -> &[T] {
        &self.items[self.starts[list] as usize..self.starts[list + 1] as usize]
    }

    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "nothing needs it")]
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    /// All lists, one after another.
    pub fn items(&self) -> &[T] {
        &self.items
    }

    pub fn map<U>(self, convert: impl FnMut(T) -> U) -> Lists<U> {
        Lists { starts: self.starts, items: self.items.into_iter().map(convert).collect() }
    }

    pub fn shrink_to_fit(&mut self) {
        self.starts.shrink_to_fit();
        self.items.shrink_to_fit();
    }
}

impl Lists {
    /// Makes a set of each row, in rising order.
    pub fn from_rows(rows: impl Iterator<Item = impl IntoIterator<Item = u32>>) -> Self {
        let (mut lists, mut set) = (Self::new(), Vec::new());
        for row in rows {
            set.extend(row);
            set.sort_unstable();
            set.dedup();
            lists.push(set.drain(..));
        }
        lists
    }

    /// For each number below `bound`, the lists that hold it.
    pub fn transposed(&self, bound: usize) -> Self {
        let pairs = |list| self.get(list).iter().map(move |&item| (item as usize, list as u32));
        Self::grouped(bound, (0..self.len()).flat_map(pairs), 0)
    }
}

impl Index<u32> for Lists {
    type Output = [u32];

    #[inline]
    fn index(&self, list: u32) -> &[u32] {
        self.get(list as usize)
    }
}
