//! Decides which writers the leader lends to which shards, and when it takes them back. Only speed depends on that.
//!
//! Writers of large batches go as soon as those keep coming, since live writes would wait behind them. Others go only
//! when the leader has more than a lane's worth. `journal/express-lane.md` has the reasons.

use super::allowance::LaneAllowance;
use crate::context::Context;
use crate::ingest::admission::{BySize, Size};
use crate::program::batch;
use crate::protocol::block::LogCommand;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::loans::{ByWriter, Handover, Loan, LoanNews, Step, Traffic, WriterTally};
use crate::protocol::message::Question;
use crate::protocol::sharding::{Shard, shard_of};
use crate::types::timeout::{MEMORY_US, OPERATION_US, OVERDUE, RETRY, REVIEW_US, TICK_US};
use crate::types::{Micros, NodeId, Wave, planted};
use bytes::Bytes;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

/// Large batches may have the first of these parts of the leader's lane, and come back once they fit in the second.
const BULK_PARTS: (u64, u64) = (16, 64);
/// Fewer in a span are no bulk load, whatever their size.
const BULK_BATCHES_MIN: usize = 3;
/// A load has only just begun when its writers are lent, so each is taken to send at least so many.
const BULK_BATCHES_PER_S: u64 = 4;
/// A wave lends writers with so many receipts at most, and only as far as the allowance has their bytes.
const RECEIPTS_MAX: usize = 24_000;
const RECEIPT_BYTES: usize = 20;
/// In one wave, as far as the allowance has room for their rows. Each of those stands still until its row is back.
const RECALLS_MAX: usize = 256;
const ROW_BYTES_MAX: usize = 64 * RECEIPT_BYTES;
/// More come back only while the leader's table is small, since each checkpoint has all of that, with their receipts.
const FEW_WRITERS: usize = 1024;
/// Gateways that hold this part of a lane's second have more than a backlog.
const FLOOD_PART: u64 = 4;
/// For so long, an overloaded leader keeps only this part of what it has carried. The shards' waves are work for it too.
const CROWDED_PART: u64 = 8;
const UNLOADING_US: Micros = 2 * REVIEW_US;
/// A shard's writers have by then told their new rates.
const SETTLING_US: Micros = 3 * REVIEW_US / 2;

/// Which ways the batches take.
#[derive(Clone, Copy, Default)]
pub struct WriterLanes {
    /// Whether the leader takes none.
    pub is_hashed: bool,
    /// Whether any shard is awake.
    pub has_shards: bool,
}

#[derive(Default)]
pub struct Lender {
    pub allowance: LaneAllowance,
    /// After a restart, the backlog of alarms looks like a load. In a shard it would wait for the replay of all bulk.
    pub keeps_small_writers: bool,
    span: LendingSpan,
    /// The leader's own bytes a second, in the last span.
    own: BySize<u64>,
    /// Whether that was more than its lane.
    was_over: bool,
    /// The bytes a second that the leader carried when it was last overloaded, with when.
    capacity: Option<(u64, Micros)>,
    lent: ByWriter<Lent>,
    /// The writers that are to be lent, each with its shard if that is chosen.
    leaving: ByWriter<(Traffic, Option<Shard>)>,
    returning: ByWriter<Handover>,
    /// The small writers that gateways have asked about since the last wave, each with the size of a batch.
    crowd: ByWriter<usize>,
    /// When the gateways last held more than the lane can work off.
    flooded_us: Option<Micros>,
    /// When each shard's primary last had more batches than it could send, and when it last got or lost a writer.
    pressed_us: BTreeMap<Shard, Micros>,
    changed_us: BTreeMap<Shard, Micros>,
    /// A gateway may use a shard for a while after its last loan.
    awake_until_us: Micros,
    /// How many shards had writers at the last review.
    awake: usize,
    reviewed_us: Micros,
}

/// The batches that have come for the leader's own writers since some time. One that is sent again counts again.
#[derive(Default)]
struct LendingSpan {
    since_us: Micros,
    tally: WriterTally,
    bytes: u64,
    large_bytes: u64,
    large_batches: usize,
}

impl LendingSpan {
    fn ms(&self, cx: &Context) -> u64 {
        cx.since(self.since_us).max(TICK_US) / 1000
    }
}

#[derive(Default)]
struct Lent {
    traffic: Traffic,
    told_us: Micros,
    since_us: Micros,
    recalled_us: Option<Micros>,
    /// The shard that it is recalled for.
    next: Option<Shard>,
}

impl Lent {
    fn new(cx: &Context, traffic: Traffic) -> Self {
        Self { traffic, told_us: cx.mono_us(), since_us: cx.mono_us(), ..Self::default() }
    }

    fn size(&self) -> Size {
        Size::of(self.traffic.batch_bytes)
    }

    /// It halves with each report that fails to come.
    fn rate(&self, cx: &Context) -> u64 {
        self.traffic.bytes >> (cx.since(self.told_us) / REVIEW_US).saturating_sub(1).min(63)
    }
}

/// The wave that is being made, after its own batches.
pub struct Books<'a> {
    pub wave: Wave,
    pub shards: usize,
    pub dedup_table: &'a mut DedupTable,
    pub log_commands: &'a mut Vec<LogCommand>,
}

impl Books<'_> {
    fn enter(&mut self, handover: Handover) {
        self.dedup_table.hand_over(&handover, false);
        self.log_commands.push(LogCommand::Handover(handover.into()));
    }

    fn shard_of(&self, writer: &[u8]) -> Option<Shard> {
        Some(self.dedup_table.loans()?.get(writer)?.shard)
    }
}

impl Lender {
    pub fn is_awake(&self, cx: &Context, dedup_table: &DedupTable) -> bool {
        cx.mono_us() < self.awake_until_us || dedup_table.loans().is_some_and(|loans| !loans.is_empty())
    }

    pub fn wants_wave(&self) -> bool {
        !self.returning.is_empty() || !self.leaving.is_empty()
    }

    pub fn on_offer(&mut self, cx: &Context, shard: Shard, is_pressed: bool) {
        self.awake_until_us = cx.mono_us() + MEMORY_US;
        self.pressed_us.extend(is_pressed.then_some((shard, cx.mono_us())));
    }

    /// It must be of this term, so that the runner has run this leader's log.
    pub fn on_news(&mut self, cx: &Context, dedup_table: &DedupTable, news: LoanNews) {
        match news {
            LoanNews::Row(writer, wave, row) => {
                let loan = dedup_table.loans().and_then(|loans| loans.get(&writer));
                if let Some(loan) = loan.filter(|loan| loan.recalled.is_some_and(|recalled| recalled <= wave)) {
                    self.returning
                        .insert(writer.clone(), Handover { writer, shard: loan.shard, step: Step::Return(row) });
                }
            }
            LoanNews::Traffic(all) => {
                for (writer, traffic) in all {
                    let Some(lent) = self.lent.get_mut(&writer) else { continue };
                    let bytes = traffic.bytes.max(lent.rate(cx) / 2);
                    (lent.traffic, lent.told_us) = (Traffic { bytes, ..traffic }, cx.mono_us());
                }
            }
        }
    }

    /// Adds a wave's hand-overs.
    pub fn on_closing(&mut self, cx: &mut Context, mut books: Books) {
        let carried = self.allowance.carried.take();
        // The span is to show who fills the leader. Once that is known to be too many, most have yet to send again.
        let span_us = if self.is_unloading(cx) { TICK_US } else { REVIEW_US };
        let is_over = cx.since(self.span.since_us) >= span_us && (self.is_unloading(cx) || !self.allowance.is_full());
        if carried.is_some() || is_over || self.span.bytes > cx.settings.lane_bytes_per_s {
            self.end_span(cx, carried);
        }
        for (writer, handover) in self.returning.drain(..self.returning.len().min(self.recalls_max())) {
            cx.debug("writer_returned", format!("{} from shard {}", name(&writer), handover.shard));
            self.changed_us.insert(handover.shard, cx.mono_us());
            self.awake_until_us = cx.mono_us() + MEMORY_US;
            books.enter(handover);
            let lent = self.lent.swap_remove(&writer).filter(|lent| lent.next.is_some());
            self.leaving.extend(lent.map(|lent| (writer, (lent.traffic, lent.next))));
        }
        if !self.crowd.is_empty() {
            self.weigh_crowd(cx);
        }
        if !self.leaving.is_empty() {
            self.lend(cx, &mut books);
        }
        if cx.since(self.reviewed_us) >= RETRY.base_us {
            self.reviewed_us = cx.mono_us();
            self.review(cx, &mut books);
        }
    }

    fn recalls_max(&self) -> usize {
        (self.allowance.limit_bytes() / ROW_BYTES_MAX).clamp(1, RECALLS_MAX)
    }

    /// Whether the leader has just been overloaded, and lends all but a little.
    pub fn is_unloading(&self, cx: &Context) -> bool {
        self.capacity.is_some_and(|(_, at_us)| cx.since(at_us) < UNLOADING_US)
    }

    fn is_flooded(&self, cx: &Context) -> bool {
        self.flooded_us.is_some_and(|at_us| cx.since(at_us) < UNLOADING_US)
    }

    /// What each gateway that asks may send. While their writers are being lent, batches would only be sent back.
    pub fn share_bytes(&self, cx: &Context) -> usize {
        if self.is_flooded(cx) || self.is_unloading(cx) { 0 } else { self.allowance.share_bytes() }
    }

    /// Their batches wait at the gateways, so the leader need not have seen the load to hand it on.
    fn weigh_crowd(&mut self, cx: &Context) {
        let crowd = take(&mut self.crowd);
        if self.allowance.held_bytes(cx) as u64 > self.lane_bytes(cx) / FLOOD_PART {
            self.flooded_us = Some(cx.mono_us());
        }
        if self.is_flooded(cx) || self.is_unloading(cx) {
            for (writer, batch_bytes) in crowd {
                let traffic = Traffic { bytes: BULK_BATCHES_PER_S * batch_bytes as u64, batch_bytes };
                self.leaving.entry(writer).or_insert((traffic, None));
            }
        }
    }

    /// Whether it is to be lent in a later wave.
    pub fn is_leaving(&self, writer: &[u8]) -> bool {
        self.leaving.contains_key(writer)
    }

    /// Counts batches as they come, since what a full leader lets in would hide the need.
    pub fn on_asked(&mut self, cx: &Context, loans: &ByWriter<Loan>, from: NodeId, question: &Question) {
        let is_own = |writer: &[u8]| loans.is_empty() || !loans.contains_key(writer);
        match *question {
            Question::Owner(ref writer, bytes) if is_own(writer) => {
                self.on_large(cx, writer, bytes.min(u32::MAX as usize))
            }
            Question::Crowd { ref writers, held_bytes } => {
                self.allowance.on_gateway_full(cx, from, held_bytes);
                for &(ref writer, batch_bytes) in writers.iter().filter(|(writer, _)| is_own(writer)) {
                    match Size::of(batch_bytes) {
                        Size::Small => _ = self.crowd.insert(Bytes::copy_from_slice(writer), batch_bytes),
                        Size::Large => self.on_large(cx, writer, batch_bytes.min(u32::MAX as usize)),
                    }
                }
            }
            _ => {}
        }
        for entry in batch::entries(question.entries()).filter(|entry| is_own(entry.writer)) {
            self.span.bytes += entry.whole.len() as u64;
            if Size::of(self.span.tally.count(entry.writer, entry.whole.len())) == Size::Large {
                self.on_large(cx, entry.writer, entry.whole.len());
            }
        }
    }

    fn on_large(&mut self, cx: &Context, writer: &[u8], batch_bytes: usize) {
        let span = &mut self.span;
        (span.large_bytes, span.large_batches) = (span.large_bytes + batch_bytes as u64, span.large_batches + 1);
        if span.large_bytes > cx.settings.lane_bytes_per_s / BULK_PARTS.0 && span.large_batches >= BULK_BATCHES_MIN {
            let bytes = span.tally.of(writer, span.ms(cx)).bytes.max(BULK_BATCHES_PER_S * batch_bytes as u64);
            self.leaving.insert(Bytes::copy_from_slice(writer), (Traffic { bytes, batch_bytes }, None));
        }
    }

    /// What a lane carries. Where small machines or slow links let the leader carry less, a shard is no better off.
    fn lane_bytes(&self, cx: &Context) -> u64 {
        let measured = self.capacity.filter(|&(_, at_us)| cx.since(at_us) < OPERATION_US);
        measured.map_or(u64::MAX, |(bytes, _)| bytes).min(cx.settings.lane_bytes_per_s)
    }

    fn end_span(&mut self, cx: &Context, carried: Option<u64>) {
        let mut span = replace(&mut self.span, LendingSpan { since_us: cx.mono_us(), ..LendingSpan::default() });
        let mut all = Vec::from_iter(span.tally.take(span.ms(cx)));
        all.retain(|(writer, _)| !self.lent.contains_key(writer) && !self.leaving.contains_key(writer));
        all.sort_by_key(|(_, traffic)| Reverse(traffic.bytes));
        let mut left: u64 = all.iter().map(|(_, traffic)| traffic.bytes).sum();
        // Small writers would fare worse behind bulk than they do here.
        let carried = carried.filter(|_| !self.lent.values().any(|it| it.size() == Size::Large));
        self.capacity = carried.map(|bytes| (bytes, cx.mono_us())).or(self.capacity);
        let lane_bytes = self.lane_bytes(cx);
        // A load may begin late in a span, which would understate each writer. And one burst is no reason to move.
        let was_over = replace(&mut self.was_over, left > lane_bytes);
        let kept_bytes = match self.is_unloading(cx) {
            true => lane_bytes / CROWDED_PART,
            false if was_over && self.was_over => lane_bytes / 2,
            false => left,
        };
        self.own = BySize::default();
        for (writer, traffic) in all {
            if left > kept_bytes {
                left -= traffic.bytes;
                self.leaving.insert(writer, (traffic, None));
            } else {
                self.own[Size::of(traffic.batch_bytes)] += traffic.bytes;
            }
        }
    }

    /// Each shard's bytes a second.
    fn loads(&self, cx: &Context, books: &Books) -> Vec<u64> {
        let mut loads = vec![0; books.shards];
        for (writer, lent) in &self.lent {
            let shard = lent.next.or(books.shard_of(writer).filter(|_| lent.recalled_us.is_none()));
            shard.into_iter().for_each(|shard| loads[shard as usize] += lent.rate(cx));
        }
        loads
    }

    fn is_pressed(&self, cx: &Context, shard: usize) -> bool {
        self.pressed_us.get(&(shard as Shard)).is_some_and(|&at_us| cx.since(at_us) < REVIEW_US)
    }

    pub fn pressed_shards(&self, cx: &Context) -> usize {
        self.pressed_us.values().filter(|&&at_us| cx.since(at_us) < REVIEW_US).count()
    }

    /// Whether writers have lately sent less than they would like to, so that their rates say little.
    fn is_throttling(&self, cx: &Context) -> bool {
        let full_us = self.capacity.iter().map(|(_, at_us)| at_us).chain(&self.flooded_us);
        self.pressed_us.values().chain(full_us).any(|&at_us| cx.since(at_us) < MEMORY_US)
    }

    fn lightest(&self, cx: &Context, loads: &[u64]) -> usize {
        (0..loads.len()).min_by_key(|&shard| (self.is_pressed(cx, shard), loads[shard])).expect("it lends to some")
    }

    /// Each shard that is awake costs every node a packet and a sync, so the first that has room is taken. While
    /// nobody knows how much is to come, all are.
    fn lend(&mut self, cx: &mut Context, books: &mut Books) {
        let (mut loads, mut receipts) = (self.loads(cx, books), 0);
        let (mut leaving, is_throttling) = (take(&mut self.leaving).into_iter(), self.is_throttling(cx));
        let is_flood = self.flooded_us.is_some_and(|at_us| cx.since(at_us) < MEMORY_US);
        let receipts_max = RECEIPTS_MAX.min(self.allowance.limit_bytes() / RECEIPT_BYTES);
        while receipts <= receipts_max
            && let Some((writer, (traffic, chosen))) = leaving.next()
        {
            let is_kept = self.keeps_small_writers && Size::of(traffic.batch_bytes) == Size::Small;
            if is_kept || books.shard_of(&writer).is_some() {
                continue;
            }
            let has_room =
                |&shard: &usize| loads[shard] + traffic.bytes <= self.lane_bytes(cx) / 2 && !self.is_pressed(cx, shard);
            let first = || (0..loads.len()).find(has_room).filter(|_| !is_throttling);
            let fitting = || first().unwrap_or_else(|| self.lightest(cx, &loads)) as Shard;
            // A flood's rates are unknown, and all shards that it has reached first are pressed.
            let by_hash = || shard_of(&writer, loads.len()) as Shard;
            let chosen = chosen.or_else(|| (is_flood && Size::of(traffic.batch_bytes) == Size::Small).then(by_hash));
            let (shard, mut row) = (chosen.unwrap_or_else(fitting), books.dedup_table.row(&writer));
            if planted!(cx, ReceiptsNotLent) {
                row.writer.receipts.clear();
            }
            cx.debug("writer_lent", format!("{} to shard {shard}", name(&writer)));
            loads[shard as usize] += traffic.bytes;
            self.changed_us.insert(shard, cx.mono_us());
            self.lent.insert(writer.clone(), Lent::new(cx, traffic));
            receipts += row.writer.receipts.len() + 2;
            books.enter(Handover { writer, shard, step: Step::Lend(row) });
        }
        self.leaving.extend(leaving);
    }

    fn review(&mut self, cx: &mut Context, books: &mut Books) {
        // Those of an earlier leader.
        for (writer, loan) in books.dedup_table.loans().into_iter().flatten() {
            let inherit = || Lent { recalled_us: loan.recalled.and(Some(0)), ..Lent::new(cx, Traffic::default()) };
            self.lent.entry(writer.clone()).or_insert_with(inherit);
        }
        let awake = BTreeSet::from_iter(books.dedup_table.loans().into_iter().flatten().map(|(_, it)| it.shard)).len();
        if replace(&mut self.awake, awake) != awake {
            cx.info("awake_shards_changed", format!("to {awake} of {}, for {} writers", books.shards, self.lent.len()));
        }
        let is_unanswered = |it: &Lent| it.recalled_us.is_some_and(|at_us| cx.is_past(at_us, OVERDUE));
        let mut places = Vec::from_iter((0..self.lent.len()).filter(|&place| is_unanswered(&self.lent[place])));
        places.extend(self.that_fit_back(cx, books.dedup_table.room()));
        if places.is_empty() {
            places = self.rebalance(cx, books);
        }
        for place in places {
            let (writer, lent) = self.lent.get_index_mut(place).expect("it was just found");
            let shard = books.shard_of(writer).expect("it is lent");
            cx.debug("writer_recalled", format!("{} from shard {shard}", name(writer)));
            lent.recalled_us = Some(cx.mono_us());
            books.enter(Handover { writer: writer.clone(), shard, step: Step::Recall(books.wave) });
        }
    }

    /// The places of the lightest writers, as far as the leader has room for their traffic, and its table for them.
    fn that_fit_back(&mut self, cx: &Context, room: usize) -> Vec<usize> {
        let (lane_bytes, fixed_us) = (self.lane_bytes(cx), cx.settings.fixed_loan_ms.map(|ms| ms.saturating_mul(1000)));
        // Throttled writers look light. But a few small ones are not to wait behind bulk for as long as that lasts.
        let small: u64 = self.lent.values().filter(|it| it.size() == Size::Small).map(|it| it.rate(cx)).sum();
        let is_known = fixed_us.is_some() || !self.is_throttling(cx);
        let may_return = |it: &Lent| is_known || (it.size() == Size::Small && small <= lane_bytes / 4);
        let is_ripe = |it: &Lent| it.recalled_us.is_none() && cx.since(it.since_us) >= fixed_us.unwrap_or(MEMORY_US);
        let mut places = Vec::from_iter((0..self.lent.len()).filter(|&place| is_ripe(&self.lent[place])));
        places.retain(|&place| may_return(&self.lent[place]));
        places.sort_by_key(|&place| self.lent[place].rate(cx));
        let under_way = self.lent.values().filter(|it| it.recalled_us.is_some()).count();
        let room = if self.lent.len() <= FEW_WRITERS { usize::MAX } else { room.saturating_sub(under_way) };
        // Each recall stops its writer for a round trip, and among very many the leader has enough to do without a storm.
        let is_storm = cx.bus.net.slack.is_large_cluster() && small > lane_bytes;
        let own_max = lane_bytes / if is_storm { BULK_PARTS.1 } else { 2 };
        let room = room.min(self.recalls_max());
        let fits = |&place: &usize| {
            let (rate, size) = (self.lent[place].rate(cx), self.lent[place].size());
            let has_room = self.own.values().sum::<u64>() + rate <= own_max
                && (size == Size::Small || self.own[size] + rate <= lane_bytes / BULK_PARTS.1);
            self.own[size] += if has_room { rate } else { 0 };
            has_room || rate == 0 || fixed_us.is_some()
        };
        places.into_iter().filter(fits).take(room).collect()
    }

    /// The places of the writers that are to go from each shard that has too much to the lightest.
    fn rebalance(&mut self, cx: &Context, books: &Books) -> Vec<usize> {
        let (mut loads, mut places, recalls_max) = (self.loads(cx, books), vec![], self.recalls_max());
        for shard in 0..books.shards {
            let (to, load) = (self.lightest(cx, &loads), loads[shard]);
            let is_settled = self.changed_us.get(&(shard as Shard)).is_none_or(|&at_us| cx.since(at_us) > SETTLING_US);
            let is_full = load > self.lane_bytes(cx) || self.is_pressed(cx, shard);
            // So many writers even out. A throttled shard only looks light, and each move stops a writer.
            let is_full = is_full && !(cx.bus.net.slack.is_large_cluster() && self.lent.len() > FEW_WRITERS);
            if !is_settled || !is_full || 2 * loads[to] >= load || self.is_pressed(cx, to) {
                continue;
            }
            for (place, (writer, lent)) in self.lent.iter_mut().enumerate() {
                let (rate, is_own) = (lent.rate(cx), books.shard_of(writer) == Some(shard as Shard));
                let may_go = is_own && lent.recalled_us.is_none() && places.len() < recalls_max;
                if may_go && rate > 0 && loads[to] + 2 * rate <= loads[shard] {
                    (loads[shard], loads[to], lent.next) = (loads[shard] - rate, loads[to] + rate, Some(to as Shard));
                    self.changed_us.extend([shard, to].map(|shard| (shard as Shard, cx.mono_us())));
                    places.push(place);
                }
            }
        }
        places
    }
}

fn name(writer: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(writer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::sharding::Sharding;

    /// How many of 100 small writers are lent, once the leader has proved to be overloaded.
    fn lent_by_a_full_leader(loaders: usize) -> usize {
        let (cx, mut lender, mut dedup_table) = (&mut Context::for_tests(), Lender::default(), DedupTable::new(1000));
        dedup_table.share_out(Sharding { shards: 4, lends: true });
        for wave in 1..100 {
            cx.now.mono_us = wave * 20_000;
            let loans = dedup_table.loans().unwrap();
            for loader in 0..loaders {
                lender.on_asked(cx, loans, cx.me, &Question::Owner(format!("loader {loader}").into(), 300_000));
            }
            for name in (0..100).map(|it| format!("small {it}")).filter(|it| !loans.contains_key(it.as_bytes())) {
                lender.span.tally.count(name.as_bytes(), 300);
            }
            lender.allowance.review(cx, 0);
            lender.allowance.carried = (wave == 40).then_some(500_000);
            lender.on_closing(cx, Books { wave, shards: 4, dedup_table: &mut dedup_table, log_commands: &mut vec![] });
        }
        dedup_table.loans().unwrap().keys().filter(|name| name.starts_with(b"small")).count()
    }

    #[test]
    fn only_bulk_is_lent_to_shards_that_still_replay() {
        let mut lender = Lender { keeps_small_writers: true, ..Lender::default() };
        let (cx, mut table) = (&mut Context::for_tests(), DedupTable::new(1000));
        table.share_out(Sharding { shards: 4, lends: true });
        for (writer, batch_bytes) in [("alarms", 300), ("bulk", 300_000)] {
            lender.leaving.insert(writer.into(), (Traffic { bytes: 1 << 20, batch_bytes }, None));
        }
        lender.allowance.review(cx, 0);
        lender.on_closing(cx, Books { wave: 1, shards: 4, dedup_table: &mut table, log_commands: &mut vec![] });
        assert_eq!(Vec::from_iter(table.loans().unwrap().keys().map(|it| &it[..])), [b"bulk"]);
    }

    #[test]
    fn a_crowd_of_quiet_writers_comes_back_only_as_far_as_the_table_has_room() {
        for (lent, recalled) in [(1000, 1000), (3000, 500)] {
            let (cx, mut lender, mut table) = (&mut Context::for_tests(), Lender::default(), DedupTable::new(1000));
            table.share_out(Sharding { shards: 4, lends: true });
            lender.leaving.extend((0..lent).map(|it| (it.to_string().into(), Default::default())));
            for wave in 1..100 {
                cx.now.mono_us = wave * 200_000;
                lender.allowance.review(cx, 0);
                lender.on_closing(cx, Books { wave, shards: 4, dedup_table: &mut table, log_commands: &mut vec![] });
            }
            assert_eq!(table.loans().unwrap().values().filter(|it| it.recalled.is_some()).count(), recalled);
        }
    }

    #[test]
    fn a_full_leader_lends_small_writers_but_not_to_wait_behind_bulk() {
        let [alone, beside_bulk] = [0, 8].map(lent_by_a_full_leader);
        assert!(alone > 80 && beside_bulk == 0, "{alone} and {beside_bulk}");
    }
}
