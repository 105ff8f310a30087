//! A set of small numbers that hands them back in rising order, at a cost that follows its members.

/// A bit for each number, and above them a bit for each word that may not be zero.
pub(crate) struct Marks {
    words: Vec<u64>,
    summary: Vec<u64>,
}

impl Marks {
    pub fn new(size: usize) -> Self {
        Self { words: vec![0; size.div_ceil(64)], summary: vec![0; size.div_ceil(64 * 64)] }
    }

    #[inline]
    pub fn insert(&mut self, number: u32) {
        let index = number as usize / 64;
        self.summary[index / 64] |= 1 << (index % 64);
        self.words[index] |= 1 << (number % 64);
    }

    #[inline]
    pub fn insert_all(&mut self, numbers: &[u32]) {
        numbers.iter().for_each(|&number| self.insert(number));
    }

    pub fn contains(&self, number: u32) -> bool {
        self.words[number as usize / 64] >> (number % 64) & 1 == 1
    }

    pub fn count(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Removes the least member from this number on.
    pub fn take_from(&mut self, from: u32) -> Option<u32> {
        let start = from as usize / 64;
        let rest = |index: usize| self.words[index] & (u64::MAX << if index == start { from % 64 } else { 0 });
        let index = (start..self.words.len()).find(|&index| rest(index) != 0)?;
        let bit = rest(index).trailing_zeros();
        self.words[index] ^= 1 << bit;
        Some(index as u32 * 64 + bit)
    }

    /// The least member, given that there is none below `floor`.
    #[inline]
    pub fn first(&mut self, floor: u32) -> Option<u32> {
        let mut index = floor as usize / 64;
        while *self.words.get(index)? == 0 {
            self.summary[index / 64] &= !(1 << (index % 64));
            let group = index / 64 + self.summary[index / 64..].iter().position(|&bits| bits != 0)?;
            index = group * 64 + self.summary[group].trailing_zeros() as usize;
        }
        Some(index as u32 * 64 + self.words[index].trailing_zeros())
    }

    /// Removes the members below `end`, given the least of all.
    #[inline]
    pub fn drain_below(&mut self, mut first: u32, end: u32, mut each: impl FnMut(u32)) {
        while first < end {
            let (index, base) = (first as usize / 64, first / 64 * 64);
            let mut taken = self.words[index] & (u64::MAX >> 64_u32.saturating_sub(end - base));
            self.words[index] ^= taken;
            while taken != 0 {
                each(base + taken.trailing_zeros());
                taken &= taken - 1;
            }
            first = if base + 64 < end { self.first(base + 64).unwrap_or(end) } else { end };
        }
    }
}
