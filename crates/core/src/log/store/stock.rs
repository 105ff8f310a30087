//! What a node tells the leader that it holds of the history, and how it takes in what it lacks.

use super::{Store, Stored};
use crate::context::Context;
use crate::protocol::backfill::Portion;
use crate::protocol::codes::CodeBook;
use crate::protocol::cuts::{self, CutId};
use crate::protocol::message::Message;
use crate::protocol::repair::{HistoryRoom, RepairMessage, Stock};
use crate::protocol::view::Footing;
use crate::types::{NodeId, Term, Version, Wave};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Stocktaking {
    stock: Arc<Stock>,
    /// All that it was made from. Going through the index takes too long to do each time.
    basis: StockBasis,
    /// The last that it has finished.
    audit: (Term, u64),
    /// By the first roster that named this run. Each election moves that wave, though nothing is lost.
    listed_from: Option<Wave>,
    /// The cutters that wait to hear that there is room for more, each with its burst.
    waiting: Vec<(NodeId, u64)>,
}

#[derive(Default, PartialEq)]
struct StockBasis {
    kept: Wave,
    footing: Footing,
    through: Wave,
    dropped_through: Wave,
    sound_from: Wave,
    audit: (Term, u64),
    revision: u64,
    incomplete: usize,
    recounts: u64,
    has_read_all: bool,
    tells_codes: bool,
}

impl Store {
    /// Call it once the node has read all that it holds for this audit.
    pub fn on_audited(&mut self, audit: (Term, u64)) {
        self.stocktaking.audit = audit;
    }

    /// `kept` is the last wave that disks need not keep.
    pub fn stock(&mut self, cx: &Context, kept: Wave, footing: Footing) -> Arc<Stock> {
        // After a start no leader has sent a roster yet, and without a slot no coded wave counts as held.
        self.take_slot(cx);
        let me = self.roster().and_then(|roster| roster.member(cx.me)).filter(|me| me.incarnation == cx.incarnation);
        self.stocktaking.listed_from = self.stocktaking.listed_from.or(me.map(|me| me.since));
        let since = self.stocktaking.listed_from.unwrap_or(Wave::MAX);
        let sound_from = since.max(self.doubted_through() + 1);
        let (Stored { index, inventory, ledger, scrub, checkpoint, .. }, taking) =
            (&mut self.state, &mut self.stocktaking);
        let (through, dropped_through, audit) = (*checkpoint, self.budget.dropped_through(), taking.audit);
        let (revision, incomplete) = (index.revision(), inventory.missing.len());
        let (recounts, has_read_all, tells_codes) =
            (index.recounts, scrub.has_read_all(), cx.bus.version() >= Version::SEVEN);
        let basis = StockBasis {
            kept,
            footing,
            through,
            dropped_through,
            sound_from,
            audit,
            revision,
            incomplete,
            recounts,
            has_read_all,
            tells_codes,
        };
        if recounts != taking.basis.recounts {
            ledger.on_changed(0, Wave::MAX);
        }
        if basis != taking.basis || (tells_codes && ledger.has_changed(through)) {
            let (incarnation, serial) = (cx.incarnation, taking.stock.serial + 1);
            let held = index.stock(kept + 1, through, tells_codes);
            let mut stock = Stock { incarnation, serial, audit, footing, through, dropped_through, sound_from, ..held };
            for (&wave, _) in inventory.missing.iter().filter(|(_, keys)| !keys.is_empty()) {
                let coded = stock.coded.values_mut().map(|(_, runs)| runs);
                coded.chain([&mut stock.whole]).for_each(|runs| cuts::release_run(runs, wave, wave));
            }
            for &wave in &inventory.recut {
                let first = stock.coded.get_mut(&CutId::FIRST).map(|(_, runs)| runs);
                first.into_iter().chain([&mut stock.whole]).for_each(|runs| cuts::release_run(runs, wave, wave));
            }
            if tells_codes {
                ledger.revise((kept + 1, through), index);
            }
            // Until it has read all it is no replica, so what it wrongly tells is among what a minority may lose.
            if let Some((_, runs)) = stock.coded.get_mut(&CutId::FIRST).filter(|_| has_read_all) {
                ledger.unknown.iter().for_each(|(&first, &last)| cuts::release_run(runs, first, last));
            }
            (taking.stock, taking.basis) = (stock.into(), basis);
        }
        taking.stock.clone()
    }

    /// What goes with the last stock, from version 7 on.
    pub fn codes(&self) -> Option<(Arc<CodeBook>, HistoryRoom)> {
        let ledger = &self.state.ledger;
        let room =
            || HistoryRoom { recut_bytes: self.budget.recut_bytes, has_recuts: ledger.recuts().next().is_some() };
        self.stocktaking.basis.tells_codes.then(|| (ledger.book.clone(), room()))
    }

    /// The waves of the last stock's first cut.
    pub(super) fn first_cut(&self) -> impl Iterator<Item = (Wave, Wave)> {
        self.stocktaking
            .stock
            .coded
            .get(&CutId::FIRST)
            .into_iter()
            .flat_map(|(_, runs)| runs.iter().map(|(&first, &last)| (first, last)))
    }

    /// Takes those of the portions that it lacks. So no repeat is stored twice, however late the leader's news is.
    pub fn on_burst(&mut self, cx: &Context, cutter: NodeId, burst: u64, mut portions: Vec<Portion>) {
        self.stocktaking.waiting.push((cutter, burst));
        let Some(slot) = self.slot(cx) else { return };
        let appending = self.appending.iter().flat_map(|append| &append.record.fragments);
        let unsynced = BTreeSet::from_iter(appending.chain(self.refills.fragments()).map(|it| it.wave));
        let StockBasis { kept, footing, .. } = self.stocktaking.basis;
        let (stock, offered) = (self.stock(cx, kept, footing), portions.len());
        let cut = |portion: &Portion| CutId::of(&portion.fragment, 0).on_slot(slot);
        let lacks = |cut, wave| wave <= stock.through && !stock.holds(cut, wave) && !unsynced.contains(&wave);
        portions.retain(|portion| cut(portion).is_some_and(|cut| lacks(cut, portion.fragment.wave)));
        let next = portions.last().and_then(|last| cut(last).map(|cut| (cut, last.fragment.wave + 1)));
        let awaits_more =
            portions.len() == offered && next.is_some_and(|(cut, wave)| wave <= self.state.floor && lacks(cut, wave));
        let (fragments, blob_fragments): (Vec<_>, Vec<_>) =
            portions.into_iter().map(|it| (it.fragment, it.blob_fragments)).unzip();
        self.accept_refill(cx, fragments, blob_fragments.concat());
        self.refills.wait(cx, awaits_more);
    }

    /// The cutters go no faster than this disk.
    pub fn answer_cutters(&mut self, cx: &mut Context) {
        if !self.refills.is_backed_up() {
            for (cutter, burst) in self.stocktaking.waiting.drain(..) {
                cx.send(cutter, Message::Repair(RepairMessage::Taken(burst)));
            }
        }
    }
}
