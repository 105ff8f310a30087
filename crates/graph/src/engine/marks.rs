//! A set of small numbers that hands them back in rising order, at a cost that follows its members.

/// A bit for each number, and above them a bit for each word that is not zero.
pub(super) struct Marks {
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
        let word = &mut self.words[index];
        if *word == 0 {
            self.summary[index / 64] |= 1 << (index % 64);
        }
        *word |= 1 << (number % 64);
    }

    /// The least member, given that there is none below `floor`.
    #[inline]
    pub fn first(&self, floor: u32) -> Option<u32> {
        let start = floor as usize / (64 * 64);
        let group = start + self.summary.get(start..)?.iter().position(|&bits| bits != 0)?;
        let index = group * 64 + self.summary[group].trailing_zeros() as usize;
        Some(index as u32 * 64 + self.words[index].trailing_zeros())
    }

    /// Moves the members below `end` to `out`, given that there is none below `floor`.
    #[inline]
    pub fn drain_below(&mut self, mut floor: u32, end: u32, out: &mut Vec<u32>) {
        while let Some(first) = self.first(floor).filter(|&first| first < end) {
            let (index, base) = (first as usize / 64, first / 64 * 64);
            let mut taken = self.words[index] & (u64::MAX >> 64_u32.saturating_sub(end - base));
            self.words[index] ^= taken;
            if self.words[index] == 0 {
                self.summary[index / 64] &= !(1 << (index % 64));
            }
            out.extend((0..taken.count_ones()).map(|_| {
                let bit = taken.trailing_zeros();
                taken &= taken - 1;
                base + bit
            }));
            floor = base + 64;
            if floor >= end {
                break;
            }
        }
    }
}
