//! What the members have last told of their history.

use super::fit::{Fits, Fitter};
use crate::context::Context;
use crate::net::LINKS_MAX;
use crate::protocol::codes::{CodeBook, CodeNews};
use crate::protocol::repair::{HistoryRoom, Stock};
use crate::types::{Micros, NodeId};
use std::collections::BTreeMap;
use std::sync::Arc;

const NEWS_GAP_US: Micros = 400_000;

#[derive(Default)]
pub struct Stocks {
    pub taken: BTreeMap<NodeId, ToldStock>,
    /// Of the codes in just those.
    pub fits: Fits,
    /// They are taken once their codes are compared.
    compared: BTreeMap<NodeId, ToldStock>,
    fitter: Fitter,
    /// Newer ones, whether any is the first of its run, and when such were last taken in.
    news: BTreeMap<NodeId, ToldStock>,
    has_first: bool,
    taken_us: Micros,
    /// Since version 7.
    pub rooms: BTreeMap<NodeId, HistoryRoom>,
}

pub struct ToldStock {
    pub stock: Arc<Stock>,
    /// Since version 7.
    pub book: Option<Arc<CodeBook>>,
}

impl Stocks {
    /// Returns whether it is of use, or old. Otherwise it amends a book that has not come.
    pub fn on_stock(&mut self, from: NodeId, stock: Arc<Stock>, codes: Option<CodeNews>) -> bool {
        let of_run = |known: &&ToldStock| known.stock.incarnation == stock.incarnation;
        let known = [&self.news, &self.compared, &self.taken].into_iter().find_map(|all| all.get(&from)).filter(of_run);
        let mut book = match (known, codes.as_ref().and_then(|codes| codes.base)) {
            (Some(known), _) if known.stock.serial >= stock.serial => return true,
            (_, None) => Arc::default(),
            (Some(ToldStock { stock, book: Some(book) }), Some(base)) if stock.serial == base => book.clone(),
            _ => return false,
        };
        let book = codes.map(|codes| {
            codes.apply_to(&mut book);
            book
        });
        self.has_first |= known.is_none();
        self.news.insert(from, ToldStock { stock, book });
        true
    }

    /// Among many members some stock changes in each tick, and each change is judged. So unless somebody waits for that,
    /// news is taken in together, as if it had been that much longer on its way.
    pub fn take_news(&mut self, cx: &Context, is_awaited: bool) {
        let is_due = is_awaited || cx.bus.net.members.len() <= LINKS_MAX || cx.since(self.taken_us) > NEWS_GAP_US;
        if (is_due || self.has_first) && !self.fitter.is_busy() {
            (self.compared, self.has_first, self.taken_us) = (std::mem::take(&mut self.news), false, cx.mono_us());
            let all = self.taken.iter().filter(|(id, _)| !self.compared.contains_key(id)).chain(&self.compared);
            self.fitter.begin(all.filter_map(|(&id, told)| Some((id, told.book.clone()?))).collect());
        }
        if let Some(fits) = self.fitter.advance() {
            self.taken.append(&mut self.compared);
            self.fits = fits;
        }
    }

    /// Whether that takes several ticks, as it does for a new leader with a long history.
    pub fn is_comparing(&self) -> bool {
        self.fitter.is_busy() || self.has_first
    }

    pub fn retain(&mut self, is_member: impl Fn(NodeId) -> bool) {
        [&mut self.taken, &mut self.news].into_iter().for_each(|all| all.retain(|&id, _| is_member(id)));
        self.rooms.retain(|&id, _| is_member(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_stock_counts_with_another_ones_codes() {
        let mut stocks = Stocks::default();
        let mut tell = |incarnation, serial, base| {
            let (stock, pages) = (Stock { incarnation, serial, ..Stock::default() }, [(serial, Some(Arc::default()))]);
            let is_taken = stocks.on_stock(NodeId(0), stock.into(), Some(CodeNews { base, pages: pages.into() }));
            stocks.take_news(&Context::for_tests(), true);
            (is_taken, Vec::from_iter(stocks.taken.values().flat_map(|it| it.book.as_ref().unwrap().keys().copied())))
        };
        assert_eq!(tell(1, 2, Some(1)), (false, vec![]));
        assert_eq!([tell(1, 2, None), tell(1, 3, Some(2))], [(true, vec![2]), (true, vec![2, 3])]);
        assert_eq!([tell(1, 5, Some(4)), tell(1, 2, None)], [(false, vec![2, 3]), (true, vec![2, 3])]);
        assert_eq!([tell(2, 4, Some(3)), tell(2, 4, None)], [(false, vec![2, 3]), (true, vec![4])]);
    }
}
