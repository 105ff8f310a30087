//! Flat containers, so that a graph takes a few allocations whatever its size.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

/// A list of lists.
pub(crate) struct Lists<T> {
    /// List `n` is `items[starts[n]..starts[n + 1]]`.
    starts: Vec<u32>,
    items: Vec<T>,
}

impl<T: Copy> Lists<T> {
    pub fn new() -> Self {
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

    pub fn item_count(&self) -> usize {
        self.items.len()
    }

    pub fn shrink_to_fit(&mut self) {
        self.starts.shrink_to_fit();
        self.items.shrink_to_fit();
    }
}

/// Distinct names, numbered in the order added.
pub(crate) struct Names {
    text: String,
    starts: Vec<u32>,
    numbers: HashTable<u32>,
}

impl Names {
    pub fn with_capacity(names: usize) -> Self {
        let mut starts = Vec::with_capacity(names + 1);
        starts.push(0);
        Self { text: String::new(), starts, numbers: HashTable::with_capacity(names) }
    }

    /// Tells whether the name is new. If not, nothing is added.
    pub fn push(&mut self, name: &str) -> bool {
        if self.find(name).is_some() {
            return false;
        }
        let Self { text, starts, numbers } = self;
        let rehash = |&number: &u32| xxh3_64(slice(text, starts, number as usize).as_bytes());
        numbers.insert_unique(xxh3_64(name.as_bytes()), starts.len() as u32 - 1, rehash);
        text.push_str(name);
        starts.push(text.len() as u32);
        true
    }

    #[inline]
    pub fn get(&self, number: usize) -> &str {
        slice(&self.text, &self.starts, number)
    }

    #[inline]
    pub fn find(&self, name: &str) -> Option<u32> {
        self.numbers.find(xxh3_64(name.as_bytes()), |&number| self.get(number as usize) == name).copied()
    }

    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    pub fn shrink_to_fit(&mut self) {
        self.text.shrink_to_fit();
    }
}

#[inline]
fn slice<'a>(text: &'a str, starts: &[u32], number: usize) -> &'a str {
    &text[starts[number] as usize..starts[number + 1] as usize]
}
