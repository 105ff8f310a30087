//! The signals that an engine holds. Their places in rising order are their slots.

use crate::SignalId;

/// A bitmap with counts finds a place. Neighbours share a cache line there, which they would not in a hash table.
pub(super) struct Ids {
    rising: Vec<SignalId>,
    /// For each 64 ids, those that it has, and how many come before them.
    words: Vec<(u64, u32)>,
}

impl Ids {
    #[inline]
    pub fn place(&self, id: SignalId) -> Option<usize> {
        let (&(bits, before), bit) = (self.words.get(id.index() / 64)?, 1 << (id.0 % 64));
        (bits & bit != 0).then(|| (before + (bits & (bit - 1)).count_ones()) as usize)
    }
}

impl std::ops::Deref for Ids {
    type Target = [SignalId];

    #[inline]
    fn deref(&self) -> &[SignalId] {
        &self.rising
    }
}

/// In any order, and with repeats.
impl FromIterator<SignalId> for Ids {
    fn from_iter<I: IntoIterator<Item = SignalId>>(ids: I) -> Self {
        let mut words = Vec::<(u64, u32)>::new();
        for id in ids {
            words.resize(words.len().max(id.index() / 64 + 1), (0, 0));
            words[id.index() / 64].0 |= 1 << (id.0 % 64);
        }
        let mut rising = Vec::with_capacity(words.iter().map(|(bits, _)| bits.count_ones() as usize).sum());
        for (&mut (mut bits, ref mut before), first) in words.iter_mut().zip((0..).step_by(64)) {
            *before = rising.len() as u32;
            while bits != 0 {
                rising.push(SignalId(first + bits.trailing_zeros()));
                bits &= bits - 1;
            }
        }
        Self { rising, words }
    }
}
