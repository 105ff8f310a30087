//! In which codes a node has its fragments of the first cut, so that the leader counts only those that fit together.
//!
//! A block or a blob is sent again in another code when nodes go missing, and with other indexes when the members
//! change. No holder need know of that, so each tells what it has. Since version 7.

use super::erasure::{Code, HeldCode};
use crate::program::codec::{Reader, put_varint};
use crate::types::Wave;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Codes are told and compared so many waves at a time.
pub const PAGE_WAVES: Wave = 1024;

/// What a node has of one block, or of all the blobs that it names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HeldCodes {
    /// Each once, in the order of the blobs.
    pub codes: Vec<HeldCode>,
    /// A checksum of which blob has which of them, if they are several.
    pub order: u32,
}

/// Those of a page's blocks, and of their blobs. A wave that a list leaves out is there whole, or not at all.
pub type CodePage = [CodeList; 2];

/// By the pages' first waves.
pub type CodeBook = BTreeMap<Wave, Arc<CodePage>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeList {
    pub kinds: Vec<HeldCodes>,
    /// In order, as varints: twice the place of the run's kind, plus 1 if the gap before it and its further waves follow.
    /// Under load nearly each wave is a run, and takes one byte. A run may take in whole copies.
    packed_runs: Vec<u8>,
    /// The place after the last run.
    end: u16,
}

/// What has changed in a node's book. Under load it has a run for nearly each wave, so it is not told again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CodeNews {
    /// The serial of the stock whose book this amends, unless it is all of the book.
    pub base: Option<u64>,
    pub pages: BTreeMap<Wave, Option<Arc<CodePage>>>,
}

pub fn page_of(wave: Wave) -> Wave {
    wave - wave % PAGE_WAVES
}

impl HeldCodes {
    /// `None` for whole copies, which fit any code. Beside a fragment, one stands for the code that it came with.
    pub fn of(pieces: impl IntoIterator<Item = HeldCode>) -> Option<Self> {
        let (mut codes, mut order) = (Vec::<HeldCode>::new(), 0);
        for (code, index) in pieces {
            let is_alike = |it: &HeldCode| it.0 == code && it.1.zip(index).is_none_or(|(own, index)| own == index);
            let place = (code.k > 1).then(|| codes.iter().position(is_alike).unwrap_or(codes.len()));
            match place.map(|place| codes.get_mut(place)) {
                Some(Some(known)) => known.1 = known.1.or(index),
                Some(None) => codes.push((code, index)),
                None => {}
            }
            order = crc32c::crc32c_append(order, &(place.map_or(0, |place| place + 1) as u32).to_le_bytes());
        }
        let order = if codes.len() > 1 { order } else { 0 };
        codes.iter().any(|(_, index)| index.is_some()).then_some(Self { codes, order })
    }

    /// Fragments fit together if this is the same, and their indexes differ.
    pub fn family(&self) -> (Vec<Code>, u32) {
        (self.codes.iter().map(|&(code, _)| code).collect(), self.order)
    }

    pub fn k(&self) -> u16 {
        self.codes.iter().map(|(code, _)| code.k).fold(1, u16::max)
    }

    pub fn is_refilled(&self) -> bool {
        self.codes.iter().any(|&(code, index)| code.slot_of(index).is_some())
    }
}

impl CodeList {
    /// Takes the waves of one page in order.
    pub fn push(&mut self, first: Wave, last: Wave, kind: &HeldCodes) {
        let place = self.kinds.iter().rposition(|known| known == kind).unwrap_or_else(|| {
            self.kinds.push(kind.clone());
            self.kinds.len() - 1
        });
        let (gap, further) = (first % PAGE_WAVES - Wave::from(self.end), last - first);
        put_varint(&mut self.packed_runs, 2 * place as u64 + u64::from(gap + further > 0));
        if gap + further > 0 {
            [gap, further].into_iter().for_each(|number| put_varint(&mut self.packed_runs, number));
        }
        self.end = (last % PAGE_WAVES + 1) as u16;
    }

    /// Each with its first and last place in the page, and that of its kind. They end where the list makes no sense.
    pub fn runs(&self) -> impl Iterator<Item = (usize, usize, usize)> {
        let (mut reader, mut end) = (Reader(&self.packed_runs), 0_u64);
        std::iter::from_fn(move || {
            let head = reader.varint().filter(|head| head / 2 < self.kinds.len() as u64)?;
            let (gap, further) = if head % 2 == 1 { (reader.varint()?, reader.varint()?) } else { (0, 0) };
            let first = end.checked_add(gap)?;
            end = first.checked_add(further).filter(|&last| last < PAGE_WAVES)? + 1;
            Some((first as usize, end as usize - 1, head as usize / 2))
        })
        .fuse()
    }
}

impl CodeNews {
    /// Takes the book that was last told, with its stock's serial.
    pub fn new(told: Option<(u64, &Arc<CodeBook>)>, book: &Arc<CodeBook>) -> Self {
        let (base, none) = (told.map(|(serial, _)| serial), Arc::default());
        let (old, mut pages) = (told.map_or(&none, |(_, old)| old), BTreeMap::new());
        pages.extend(differing_pages(old, book).map(|page| (page, book.get(&page).cloned())));
        Self { base, pages }
    }

    pub fn apply_to(self, book: &mut Arc<CodeBook>) {
        for (first, page) in self.pages {
            match page {
                Some(page) => Arc::make_mut(book).insert(first, page),
                None => Arc::make_mut(book).remove(&first),
            };
        }
    }
}

/// The keys of all entries that differ. Some may come twice.
pub fn differing_pages<'a, T: Eq>(
    a: &'a Arc<BTreeMap<Wave, T>>,
    b: &'a Arc<BTreeMap<Wave, T>>,
) -> impl Iterator<Item = Wave> {
    let keys = (!Arc::ptr_eq(a, b)).then(|| a.keys().chain(b.keys()));
    keys.into_iter().flatten().copied().filter(|page| a.get(page) != b.get(page))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn piece() -> impl Strategy<Value = HeldCode> {
        (1..4u16, prop::option::weighted(0.8, 0..3u16)).prop_map(|(k, index)| (Code { k, n: 9 }, index))
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn within_a_family_other_indexes_mean_fragments_that_fit(pairs in prop::collection::vec((piece(), piece()), 1..4)) {
            let (own, others): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
            if let Some((a, b)) = HeldCodes::of(own).zip(HeldCodes::of(others))
                && a.family() == b.family()
                && a.codes.iter().zip(&b.codes).all(|(a, b)| a.1.is_none() || a.1 != b.1)
            {
                let is_whole = |(code, index): HeldCode| code.k == 1 || index.is_none();
                prop_assert!(pairs.iter().all(|&(a, b)| is_whole(a) || is_whole(b) || (a.0 == b.0 && a.1 != b.1)));
            }
        }

        #[test]
        fn a_list_gives_back_its_runs(steps in prop::collection::vec((0..3u64, 0..3u64, 2..200u16), 0..150)) {
            let (mut list, mut end, mut runs) = (CodeList::default(), 0, vec![]);
            for (gap, further, k) in steps {
                let (first, last) = (end + gap, end + gap + further);
                list.push(PAGE_WAVES + first, PAGE_WAVES + last, &HeldCodes::of([(Code { k, n: 9 }, Some(0))]).unwrap());
                runs.push((first as usize, last as usize, k));
                end = last + 1;
            }
            prop_assert_eq!(Vec::from_iter(list.runs().map(|(first, last, kind)| (first, last, list.kinds[kind].k()))), runs);
        }

        /// It comes from another node.
        #[test]
        fn no_list_leaves_its_page(packed_runs in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..40)) {
            let list = CodeList { kinds: vec![HeldCodes { codes: vec![], order: 0 }; 2], packed_runs, end: 0 };
            prop_assert!(list.runs().all(|(first, last, kind)| first <= last && last < PAGE_WAVES as usize && kind < 2));
        }

        #[test]
        fn news_turns_one_book_into_the_next(books in [(); 2].map(|()| prop::collection::btree_map(0..6u64, 0..3u16, 0..6))) {
            let page = |end| Arc::new([CodeList { end, ..CodeList::default() }, CodeList::default()]);
            let [mut old, new] = books.map(|it| Arc::new(CodeBook::from_iter(it.into_iter().map(|(at, last)| (at, page(last))))));
            CodeNews::new(Some((1, &old)), &new).apply_to(&mut old);
            prop_assert!(old == new && CodeNews::new(Some((2, &old)), &new).pages.is_empty());
        }
    }
}
