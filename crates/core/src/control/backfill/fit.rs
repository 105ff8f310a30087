//! Compares the codes that the members tell, and finds the fragments of the first cut that do not fit the others.
//!
//! Of each wave one family of codes counts: the one with the most holders to spare. `crates/model` checks the rule.

use crate::protocol::codes::{CodeBook, CodeList, HeldCodes, PAGE_WAVES, differing_pages};
use crate::protocol::cuts::{Runs, hold};
use crate::types::{NodeId, Wave};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;
use std::sync::Arc;

/// By the pages' first waves.
pub type Fits = Arc<BTreeMap<Wave, Arc<PageFit>>>;

/// What is compared in a tick, in members times runs of waves. A new leader of many members has far more to do.
const WORK_MAX: usize = 500_000;
/// What a member's list takes beside its runs.
const WORK_PER_KIND: usize = 16;

#[derive(Default)]
pub struct Fitter {
    books: BTreeMap<NodeId, Arc<CodeBook>>,
    /// The pages in which those differ from the books that the fits are of.
    stale: BTreeSet<Wave>,
    fits: Fits,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct PageFit {
    /// The waves of which a member has another code, or an index that another member has too.
    pub misfits: BTreeMap<NodeId, Runs>,
    /// Those of which it has what a repair has cut.
    pub refilled: BTreeMap<NodeId, Runs>,
    /// From each of these waves on, the largest `k` of the family that counts. It is 0 where nobody tells a code.
    pub ks: Vec<(Wave, u16)>,
}

/// One member's list, as the waves go by.
struct ListReader<'a, Rest: Iterator> {
    id: NodeId,
    list: &'a CodeList,
    /// For each kind, the number of its family.
    families: Vec<usize>,
    runs: Peekable<Rest>,
}

impl Fitter {
    pub fn begin(&mut self, books: BTreeMap<NodeId, Arc<CodeBook>>) {
        let (old, none) = (std::mem::replace(&mut self.books, books), Arc::default());
        for id in old.keys().chain(self.books.keys().filter(|id| !old.contains_key(id))) {
            self.stale.extend(differing_pages(old.get(id).unwrap_or(&none), self.books.get(id).unwrap_or(&none)));
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.stale.is_empty()
    }

    /// Compares some of the pages that have changed. Gives the fits once none is left.
    pub fn advance(&mut self) -> Option<Fits> {
        let mut work = 0;
        while work < WORK_MAX
            && let Some(page) = self.stale.pop_first()
        {
            let is_told = self.books.values().any(|book| book.contains_key(&page));
            match is_told.then(|| PageFit::new(page, &self.books, &mut work)) {
                Some(fit) if self.fits.get(&page).is_some_and(|known| **known == fit) => {}
                Some(fit) => _ = Arc::make_mut(&mut self.fits).insert(page, fit.into()),
                None => _ = Arc::make_mut(&mut self.fits).remove(&page),
            }
        }
        (!self.is_busy()).then(|| self.fits.clone())
    }
}

impl PageFit {
    fn new(page: Wave, books: &BTreeMap<NodeId, Arc<CodeBook>>, work: &mut usize) -> Self {
        let (mut fit, mut ks) = (Self::default(), [0; PAGE_WAVES as usize]);
        for part in 0..2 {
            let lists = books.iter().filter_map(|(&id, book)| Some((id, &book.get(&page)?[part])));
            *work += fit.compare(page, lists, &mut ks);
        }
        fit.ks = (page..).zip(ks).collect();
        fit.ks.dedup_by_key(|&mut (_, k)| k);
        fit.ks.shrink_to_fit();
        fit
    }

    /// Returns the work that it took.
    fn compare<'a>(
        &mut self,
        page: Wave,
        lists: impl Iterator<Item = (NodeId, &'a CodeList)>,
        ks: &mut [u16],
    ) -> usize {
        let (mut numbers, mut family_ks, mut is_start) = (BTreeMap::new(), vec![], vec![false; ks.len() + 1]);
        let mut number = |kind: &HeldCodes| {
            *numbers.entry(kind.family()).or_insert_with(|| {
                family_ks.push(kind.k());
                family_ks.len() - 1
            })
        };
        let reader = |(id, list): (_, &'a CodeList)| ListReader {
            id,
            list,
            families: list.kinds.iter().map(&mut number).collect(),
            runs: list.runs().peekable(),
        };
        let mut readers = Vec::from_iter(lists.map(reader));
        for (first, last, _) in readers.iter().flat_map(|it| it.list.runs()) {
            (is_start[first], is_start[last + 1]) = (true, true);
        }
        let starts = Vec::from_iter((0..is_start.len()).filter(|&at| is_start[at]));
        let (mut told, mut counts, mut taken) = (vec![], vec![0; family_ks.len()], TakenIndexes::default());
        for (&start, &end) in starts.iter().zip(starts.iter().skip(1)) {
            told.clear();
            told.extend(readers.iter_mut().filter_map(|reader| reader.at(start)));
            told.iter().for_each(|&(_, family, _)| counts[family] += 1);
            let spare = |&family: &usize| (counts[family] - i32::from(family_ks[family]), family);
            let Some(best) = told.iter().map(|&(_, family, _)| family).max_by_key(spare) else { continue };
            ks[start..end].iter_mut().for_each(|k| *k = family_ks[best].max(*k));
            let (first, last) = (page + start as Wave, page + end as Wave - 1);
            for &(id, family, kind) in &told {
                counts[family] = 0;
                if family != best || !taken.take(kind, end) {
                    hold(self.misfits.entry(id).or_default(), first, last);
                } else if kind.is_refilled() {
                    hold(self.refilled.entry(id).or_default(), first, last);
                }
            }
        }
        readers.iter().map(|it| starts.len() + WORK_PER_KIND * it.families.len()).sum::<usize>() + ks.len()
    }

    /// The largest among these waves, if any code is told of them.
    pub fn k(&self, first: Wave, last: Wave) -> Option<u16> {
        let start = self.ks.partition_point(|&(wave, _)| wave <= first).saturating_sub(1);
        self.ks[start..].iter().take_while(|&&(wave, _)| wave <= last).map(|&(_, k)| k).max().filter(|&k| k > 0)
    }
}

impl<'a, Rest: Iterator<Item = (usize, usize, usize)>> ListReader<'a, Rest> {
    /// Takes the places in the page in rising order.
    fn at(&mut self, place: usize) -> Option<(NodeId, usize, &'a HeldCodes)> {
        while self.runs.next_if(|&(_, last, _)| last < place).is_some() {}
        let &(.., kind) = self.runs.peek().filter(|&&(first, ..)| first <= place)?;
        Some((self.id, self.families[kind], &self.list.kinds[kind]))
    }
}

/// For each code of a family and each index, the last turn in which a member had it. So it need never be cleared.
#[derive(Default)]
struct TakenIndexes(Vec<Vec<usize>>);

impl TakenIndexes {
    /// Returns whether all were free. Turns are above 0.
    fn take(&mut self, kind: &HeldCodes, turn: usize) -> bool {
        self.0.resize(self.0.len().max(kind.codes.len()), vec![]);
        let mut were_free = true;
        for (turns, &(_, index)) in self.0.iter_mut().zip(&kind.codes) {
            let Some(index) = index.map(usize::from) else { continue };
            turns.resize(turns.len().max(index + 1), 0);
            were_free &= std::mem::replace(&mut turns[index], turn) != turn;
        }
        were_free
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::codes::page_of;
    use crate::protocol::cuts::has;
    use crate::protocol::erasure::Code;
    use proptest::prelude::*;

    /// Each member's code and index for a few waves, which span two pages.
    type Held = Vec<[Option<(u16, u16)>; 6]>;
    const FIRST: Wave = PAGE_WAVES - 3;

    fn books(held: &Held) -> BTreeMap<NodeId, Arc<CodeBook>> {
        let book = |waves: &[Option<(u16, u16)>; 6]| {
            let mut book = CodeBook::new();
            for (wave, (k, index)) in (FIRST..).zip(waves).filter_map(|(wave, it)| Some((wave, (*it)?))) {
                let kind = HeldCodes::of([(Code { k, n: 9 }, Some(index))]).unwrap();
                Arc::make_mut(book.entry(page_of(wave)).or_default())[usize::from(wave % 2 == 0)]
                    .push(wave, wave, &kind);
            }
            Arc::new(book)
        };
        (0..).map(NodeId).zip(held.iter().map(book)).collect()
    }

    /// In a storm, `k` follows the size of each wave.
    #[test]
    fn a_long_history_of_many_members_is_compared_bit_by_bit_and_only_once() {
        let book = |index| {
            let mut page = <[CodeList; 2]>::default();
            for wave in 0..PAGE_WAVES {
                let code = Code { k: 10 + (wave * 7 % 12) as u16, n: 150 };
                page[0].push(wave, wave, &HeldCodes::of([(code, Some(index))]).unwrap());
            }
            assert!(crate::types::encode(&page).len() < PAGE_WAVES as usize / 4 * 5);
            let page = Arc::new(page);
            (NodeId(index.into()), Arc::new(CodeBook::from_iter((0..30).map(|at| (at * PAGE_WAVES, page.clone())))))
        };
        let (mut fitter, mut books) = (Fitter::default(), BTreeMap::from_iter((0..150).map(book)));
        fitter.begin(books.clone());
        assert!((5..20).contains(&std::iter::from_fn(|| fitter.advance().is_none().then_some(())).count()));
        books.values_mut().for_each(|book| _ = Arc::make_mut(book).pop_last());
        fitter.begin(books);
        assert!(fitter.advance().is_some_and(|fits| fits.len() == 29 && fits.values().all(|it| it.misfits.is_empty())));
    }

    fn held() -> impl Strategy<Value = Held> {
        prop::collection::vec([(); 6].map(|()| prop::option::weighted(0.8, (2..4u16, 0..12u16))), 0..9)
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn those_that_count_have_one_code_and_each_index_once(before in held(), held in held()) {
            let (mut fitter, none) = (Fitter::default(), Arc::default());
            let [_, fits] = [&before, &held].map(|held| {
                fitter.begin(books(held));
                fitter.advance().unwrap()
            });
            for (at, wave) in (FIRST..FIRST + 6).enumerate() {
                let fit = fits.get(&page_of(wave)).unwrap_or(&none);
                let fits = |id| !fit.misfits.get(&NodeId(id)).is_some_and(|runs| has(runs, wave));
                let counted = Vec::from_iter((0..).zip(&held).filter(|it| fits(it.0)).filter_map(|it| it.1[at]));
                let all = BTreeSet::from_iter(held.iter().filter_map(|it| it[at]).filter(|it| Some(it.0) == fit.k(wave, wave)));
                prop_assert_eq!((counted.len(), BTreeSet::from_iter(counted)), (all.len(), all));
                prop_assert_eq!(fit.k(wave, wave).is_some(), held.iter().any(|it| it[at].is_some()));
            }
        }
    }
}
