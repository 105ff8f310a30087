//! The batches that wait for a wave. While all fit, they go in as they came. Otherwise holders take turns, and each
//! holder's writers take turns, with one batch at a time.
//!
//! A writer's batches keep their order, also to be refused. So no copy is saved after a later one was refused.

use super::backlogs::Backlogs;
use crate::context::Context;
use crate::ingest::admission::{Gate, Size, holder_of};
use crate::ingest::gauge::Turn;
use crate::ingest::inflows::ClaimTally;
use crate::ingest::unanswered::Unanswered;
use crate::program::inflows::Demand;
use crate::program::regions::Regions;
use crate::program::{Program, batch};
use crate::protocol::message::Answer;
use crate::types::timeout::{MEMORY_US, Timeout};
use crate::types::{Micros, NodeId};
use bytes::Bytes;
use enum_map::EnumMap;
use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::collections::VecDeque;
use std::mem::take;
use xxhash_rust::xxh3::xxh3_64;

/// Questions past this are dropped, and their nodes ask again. Large ones may take half.
const BYTES_MAX: usize = 128 << 20;
/// Only waves bring the runners' reports soon, so a batch that waits for room asks for one this often.
const POLL_US: Micros = 10_000;
/// A batch that has no room by then is answered, since its gateway would soon ask again.
const WAIT_MAX: Timeout = Timeout::one_way(800_000);
const PLACES_MAX: usize = 1 << 16;
/// A wave takes no further question apart after so many batches. Each costs a few microseconds, however small it is.
const BATCHES_APART_MAX: usize = 8 << 10;

/// A node, and the ticket of its question.
pub type Asker = (NodeId, u64);

/// The wave that is being made.
pub trait Intake {
    fn backlogs(&mut self) -> &mut Backlogs;

    /// How many more bytes it takes in batches of this size.
    fn room(&self, size: Size) -> usize;

    /// Of one batch, under the program in force.
    fn demand(&self, epoch: u64, entry: &[u8]) -> Demand;

    /// Whether a shard has the writer of this batch.
    fn is_lent(&self, entry: &[u8]) -> bool;

    /// Answers each batch, and says how many bytes went in. Without room, only those that were saved before get receipts.
    fn admit(&mut self, epoch: u64, entries: &Bytes, has_room: bool) -> (Vec<Answer>, usize);

    fn answer(&mut self, asker: Asker, answers: Vec<Answer>);
}

#[derive(Default)]
pub struct Turns {
    /// Those since the last wave, and any that it had no time for. They are taken apart only if they must wait longer.
    fresh: Vec<QueuedQuestion>,
    /// What those claim, unless one must be taken apart.
    tally: ClaimTally,
    writers: IndexMap<u64, QueuedWriter, FxBuildHasher>,
    /// The questions that were taken apart.
    unanswered: Unanswered<Asker>,
    /// The places of the writers that were refused and of the holders, each with when it was last used.
    kept: FxHashMap<u64, (TurnPlace, Micros)>,
    holders: FxHashMap<u64, (u64, Micros)>,
    last_place: u64,
    swept_us: Micros,
    pub bytes: usize,
    due_us: Option<Micros>,
    /// Whether the batches' demands are of an earlier program.
    has_stale_demands: bool,
    /// Whether the last wave was full.
    pub has_leftovers: bool,
}

struct QueuedQuestion {
    asker: Asker,
    epoch: u64,
    entries: Bytes,
    reach: Regions,
    bytes: EnumMap<Size, usize>,
    /// Whether the tally lacks some of its demand.
    is_untallied: bool,
    since_us: Micros,
}

#[derive(Clone, Copy)]
struct TurnPlace {
    /// The lowest goes first.
    number: u64,
    /// Whether the writer was passed over before it was refused.
    is_owed: bool,
}

struct QueuedWriter {
    holder: u64,
    place: TurnPlace,
    /// Every wave looks at each writer's next batch, so that lies here. Most have no other.
    next: Option<QueuedBatch>,
    later: VecDeque<QueuedBatch>,
}

impl QueuedWriter {
    fn push(&mut self, batch: QueuedBatch) {
        if self.next.is_some() { self.later.push_back(batch) } else { self.next = Some(batch) }
    }

    fn batches(&mut self) -> impl Iterator<Item = &mut QueuedBatch> {
        self.next.iter_mut().chain(&mut self.later)
    }

    fn pop(&mut self) -> Option<QueuedBatch> {
        std::mem::replace(&mut self.next, self.later.pop_front())
    }
}

struct QueuedBatch {
    asker: Asker,
    /// Within its question.
    index: usize,
    epoch: u64,
    entry: Bytes,
    reach: Regions,
    demand: Demand,
    since_us: Micros,
}

impl QueuedBatch {
    fn size(&self) -> Size {
        Size::of(self.entry.len())
    }

    fn is_shut_out(&self, place: TurnPlace, backlogs: &Backlogs, paused: Option<Size>) -> bool {
        let (size, is_passed_over) = (self.size(), self.is_passed_over(place, backlogs));
        paused == Some(size)
            || !backlogs.admit(self.reach, size, is_passed_over)
            || !backlogs.inflows.admit(size, &self.demand, is_passed_over)
    }

    fn is_passed_over(&self, place: TurnPlace, backlogs: &Backlogs) -> bool {
        let (size, turn) = (self.size(), Turn { place: place.number, since_us: self.since_us });
        place.is_owed
            || backlogs.have_passed_over(self.reach, size, turn)
            || backlogs.inflows.have_passed_over(size, &self.demand, turn)
    }

    /// One that was passed over goes as soon as it is let in, since its regions may not stay open together.
    fn due_us(&self, place: TurnPlace, backlogs: &Backlogs) -> Micros {
        if self.is_passed_over(place, backlogs) { 0 } else { backlogs.due_us(self.reach) }
    }
}

impl Turns {
    /// When some batch wants a wave.
    pub fn due_us(&self) -> Option<Micros> {
        self.due_us
    }

    pub fn push(
        &mut self,
        cx: &Context,
        (program, backlogs): (&Program, &mut Backlogs),
        asker: Asker,
        epoch: u64,
        entries: Bytes,
    ) {
        let (mut reach, mut bytes, mut due_us) = (Regions::NONE, EnumMap::default(), Micros::MAX);
        let mut is_untallied = false;
        for entry in batch::entries(&entries) {
            is_untallied |= match epoch == program.epoch() {
                true => !self.tally.add(cx, program, &entry),
                false => program.may_have_demand(epoch, &entry),
            };
            let (own, size) = (program.regions_reached(epoch, &entry), Size::of(entry.whole.len()));
            (reach, bytes[size]) = (reach | own, bytes[size] + entry.whole.len());
            due_us = if due_us == 0 { 0 } else { due_us.min(backlogs.due_us(own)) };
            if size == Size::Small {
                backlogs.note_small(own);
            }
        }
        if self.bytes < if bytes[Size::Large] > 0 { BYTES_MAX / 2 } else { BYTES_MAX } {
            let due_us = if entries.is_empty() { 0 } else { due_us };
            (self.bytes, self.due_us) =
                (self.bytes + entries.len(), Some(self.due_us.map_or(due_us, |it| it.min(due_us))));
            self.fresh.push(QueuedQuestion {
                asker,
                epoch,
                entries,
                reach,
                bytes,
                is_untallied,
                since_us: cx.mono_us(),
            });
        }
    }

    /// For a new program. The wait for it was no queue.
    pub fn restart(&mut self, cx: &Context) {
        let fresh = self.fresh.iter_mut().map(|it| (&mut it.reach, &mut it.since_us));
        let batches = self.writers.values_mut().flat_map(QueuedWriter::batches);
        for (reach, since_us) in fresh.chain(batches.map(|it| (&mut it.reach, &mut it.since_us))) {
            (*reach, *since_us) = (Regions::ALL, cx.mono_us());
        }
        (self.due_us, self.has_stale_demands) = (self.due_us.and(Some(0)), true);
        self.tally.clear();
    }

    /// Fills a wave, but not with batches of the `paused` size. Gives the regions for which it was too small, and how
    /// many writers were refused.
    pub fn fill(
        &mut self,
        cx: &Context,
        program: &Program,
        wave: &mut impl Intake,
        paused: Option<Size>,
    ) -> (Regions, usize) {
        (self.due_us, self.has_leftovers) = (None, false);
        if take(&mut self.has_stale_demands) {
            self.fresh.iter_mut().for_each(|it| it.is_untallied = !program.inflows().all.is_empty());
            let batches = self.writers.values_mut().flat_map(QueuedWriter::batches);
            batches.for_each(|batch| batch.demand = wave.demand(batch.epoch, &batch.entry));
        }
        let may_all_go = self.writers.is_empty() && paused.is_none() && self.does_all_fit(cx, wave);
        let do_all_go = may_all_go && wave.backlogs().inflows.feed_all(cx, &self.tally);
        self.tally.clear();
        if do_all_go {
            for QueuedQuestion { asker, epoch, entries, reach, bytes, .. } in self.fresh.drain(..) {
                let (answers, mut taken) = wave.admit(epoch, &entries, true);
                for (size, bytes) in bytes.into_iter().filter(|&(_, bytes)| bytes > 0) {
                    wave.backlogs().feed(cx, reach, (size, bytes.min(taken)), 0);
                    taken = taken.saturating_sub(bytes);
                }
                wave.answer(asker, answers);
            }
            self.bytes = 0;
            return (Regions::NONE, 0);
        }
        self.take_apart(program, wave);
        self.send_on(cx, wave);
        self.serve(cx, wave, Size::Small, paused);
        self.serve(cx, wave, Size::Large, paused);
        let refused = self.shed(cx, wave);
        self.writers.retain(|_, writer| writer.next.is_some());

        let (backlogs, mut hurried) = (&*wave.backlogs(), Regions::NONE);
        for (place, next) in self.writers.values().filter_map(|writer| Some((writer.place, writer.next.as_ref()?))) {
            if !hurried.is_empty() && (next.reach - hurried).is_empty() {
                continue;
            }
            let own_us = if next.is_shut_out(place, backlogs, paused) { cx.mono_us() + POLL_US } else { 0 };
            let due_us = own_us.max(next.due_us(place, backlogs));
            self.due_us = Some(self.due_us.map_or(due_us, |it| it.min(due_us)));
            if due_us <= cx.mono_us() {
                hurried |= next.reach;
            }
        }
        self.has_leftovers = wave.room(Size::Small) == 0 && !hurried.is_empty();
        if !self.fresh.is_empty() {
            self.due_us = Some(0);
        }
        (hurried, refused)
    }

    fn does_all_fit(&self, cx: &Context, wave: &mut impl Intake) -> bool {
        let bytes = EnumMap::from_fn(|size| self.fresh.iter().map(|it| it.bytes[size]).sum());
        let fits = self.bytes <= wave.room(Size::Small) && bytes[Size::Large] <= wave.room(Size::Large);
        let (backlogs, reach) = (&*wave.backlogs(), self.fresh.iter().map(|it| it.reach).collect());
        fits && backlogs.has_room_for(reach, bytes)
            && self.fresh.iter().all(|it| !it.is_untallied && backlogs.due_us(it.reach) <= cx.mono_us())
    }

    fn next_place(&mut self) -> TurnPlace {
        self.last_place += 1;
        TurnPlace { number: self.last_place, is_owed: false }
    }

    fn take_apart(&mut self, program: &Program, wave: &mut impl Intake) {
        let (mut fresh, mut batches) = (take(&mut self.fresh).into_iter(), 0);
        while batches < BATCHES_APART_MAX
            && let Some(QueuedQuestion { asker, epoch, entries, since_us, .. }) = fresh.next()
        {
            let mut count = 0;
            for entry in batch::entries(&entries) {
                let (name, last) = (xxh3_64(entry.writer), self.next_place());
                let writer = self.writers.entry(name).or_insert_with(|| QueuedWriter {
                    holder: xxh3_64(holder_of(entry.writer)),
                    place: self.kept.remove(&name).map_or(last, |(place, _)| place),
                    next: None,
                    later: VecDeque::new(),
                });
                let (reach, entry) = (program.regions_reached(epoch, &entry), entries.slice_ref(entry.whole));
                let demand = wave.demand(epoch, &entry);
                writer.push(QueuedBatch { asker, index: count, epoch, entry, reach, demand, since_us });
                count += 1;
            }
            match count {
                0 => wave.answer(asker, vec![]),
                _ => self.unanswered.expect(asker, count),
            }
            batches += count;
        }
        let is_untallied = !program.inflows().all.is_empty();
        self.fresh.extend(fresh.map(|question| QueuedQuestion { is_untallied, ..question }));
    }

    /// The batches of lent writers need no room here, and their gateways hold all later ones until these are back.
    fn send_on(&mut self, cx: &Context, wave: &mut impl Intake) {
        for index in 0..self.writers.len() {
            while self.writers[index].next.as_ref().is_some_and(|next| wave.is_lent(&next.entry)) {
                self.settle_next(cx, wave, index, false);
            }
        }
    }

    /// Gives turns for batches up to this size.
    fn serve<I: Intake>(&mut self, cx: &Context, wave: &mut I, size_max: Size, paused: Option<Size>) {
        let may_go = |writer: &QueuedWriter, wave: &mut I| {
            writer.next.as_ref().is_some_and(|next| {
                next.size() <= size_max
                    && wave.room(next.size()) > 0
                    && !next.is_shut_out(writer.place, wave.backlogs(), paused)
                    && next.due_us(writer.place, wave.backlogs()) <= cx.mono_us()
            })
        };
        // A region that is fed anyway is open to those that waited for it, so a second round may find more.
        while wave.room(size_max) > 0 {
            let mut ready = Vec::from_iter(self.writers.values().zip(0..).filter(|(it, _)| may_go(it, wave)).map(
                |(writer, index)| {
                    (
                        self.holders.get(&writer.holder).map(|&(place, _)| place),
                        writer.holder,
                        writer.place.number,
                        index,
                    )
                },
            ));
            if ready.is_empty() {
                return;
            }
            // They are nearly in order, of which only this sort makes use.
            ready.sort();
            let lines = ready.chunk_by(|one, next| one.1 == next.1);
            let mut holders = VecDeque::from_iter(lines.map(|line| VecDeque::from_iter(line.iter().map(|it| it.3))));
            while wave.room(size_max) > 0
                && let Some(mut line) = holders.pop_front()
            {
                let index: usize = line.pop_front().expect("a holder is in line for its writers");
                if may_go(&self.writers[index], wave) {
                    self.settle_next(cx, wave, index, true);
                    let (place, writer) = (self.next_place(), &mut self.writers[index]);
                    writer.place = place;
                    self.holders.insert(writer.holder, (place.number, cx.mono_us()));
                    line.extend(writer.next.is_some().then_some(index));
                }
                holders.extend((!line.is_empty()).then_some(line));
            }
        }
    }

    fn settle_next(&mut self, cx: &Context, wave: &mut impl Intake, writer: usize, has_room: bool) {
        let batch = self.writers[writer].pop().expect("a writer waits with a batch");
        self.bytes -= batch.entry.len();
        let (own, taken) = wave.admit(batch.epoch, &batch.entry, has_room);
        if taken > 0 {
            let (backlogs, place) = (wave.backlogs(), self.writers[writer].place.number);
            backlogs.feed(cx, batch.reach, (batch.size(), taken), place);
            backlogs.inflows.feed(cx, batch.size(), &batch.demand, place);
        }
        if let Some(answers) = self.unanswered.settle(batch.asker, batch.index, own) {
            wave.answer(batch.asker, answers);
        }
    }

    /// Refuses the writers that have waited long, from the back of the line. They keep their places.
    fn shed(&mut self, cx: &Context, wave: &mut impl Intake) -> usize {
        if cx.since(self.swept_us) > MEMORY_US {
            self.swept_us = cx.mono_us();
            self.kept.retain(|_, (_, used_us)| cx.since(*used_us) < MEMORY_US);
            self.holders.retain(|_, (_, used_us)| cx.since(*used_us) < MEMORY_US);
        }
        let backlogs = &*wave.backlogs();
        let mut queued = Vec::from_iter(self.writers.values().zip(0..).filter_map(|(writer, index)| {
            let next = writer.next.as_ref().filter(|next| Gate::GATEWAY.is_queued(cx, cx.since(next.since_us)))?;
            let waited_us = cx.since(next.since_us).saturating_sub(backlogs.gap_us(next.reach));
            // Even a short queue is answered before its gateways ask again.
            let is_overdue = Gate::GATEWAY.is_queued(cx, waited_us / 2)
                || (cx.is_past(next.since_us, WAIT_MAX) && next.is_shut_out(writer.place, backlogs, None));
            let is_queued = is_overdue || Gate::GATEWAY.is_queued(cx, waited_us);
            is_queued.then_some((next.size(), writer.place.number, is_overdue, index))
        }));
        queued.sort_unstable();
        let mut refused = 0;
        for (_, _, is_overdue, index) in queued.into_iter().rev() {
            if self.bytes > cx.settings.queue_bytes || is_overdue {
                let &QueuedWriter { mut place, ref next, .. } = &self.writers[index];
                place.is_owed = next.as_ref().is_some_and(|next| next.is_passed_over(place, wave.backlogs()));
                refused += 1;
                while self.writers[index].next.is_some() {
                    self.settle_next(cx, wave, index, false);
                }
                let name = self.writers.get_index(index).map(|(&name, _)| name);
                self.kept.extend(name.filter(|_| self.kept.len() < PLACES_MAX).map(|it| (it, (place, cx.mono_us()))));
            }
        }
        refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::Genesis;
    use wavefront_graph::{Graph, Kinds};

    /// It has room for each batch by itself, and notes the tickets that it answers.
    #[derive(Default)]
    struct NarrowWave(Backlogs, Vec<u64>);

    impl Intake for NarrowWave {
        fn backlogs(&mut self) -> &mut Backlogs {
            &mut self.0
        }

        fn room(&self, _: Size) -> usize {
            1
        }

        fn demand(&self, _: u64, _: &[u8]) -> Demand {
            vec![]
        }

        fn is_lent(&self, _: &[u8]) -> bool {
            false
        }

        fn admit(&mut self, _: u64, _: &Bytes, _: bool) -> (Vec<Answer>, usize) {
            (vec![Answer::Done], 0)
        }

        fn answer(&mut self, (_, ticket): Asker, _: Vec<Answer>) {
            self.1.push(ticket);
        }
    }

    #[test]
    fn a_flood_of_tiny_batches_is_worked_off_over_many_waves_and_in_order() {
        let spec = serde_json::from_str(r#"{"sources": [{"name": "a"}]}"#).unwrap();
        let program = Genesis::new(Graph::new(&spec, &Kinds::standard()).unwrap(), 1).unwrap().program;
        let (cx, mut turns, mut wave) = (&Context::for_tests(), Turns::default(), NarrowWave::default());
        let entries = Bytes::from(crate::ingest::entry_of(0).repeat(BATCHES_APART_MAX / 8));
        for ticket in 0..40 {
            turns.push(cx, (&program, &mut wave.0), (cx.me, ticket), program.epoch(), entries.clone());
        }
        for waves in 1..=5 {
            assert!(turns.due_us().is_some());
            turns.fill(cx, &program, &mut wave, None);
            assert_eq!(wave.1, Vec::from_iter(0..8 * waves));
        }
        assert_eq!((turns.due_us(), turns.bytes), (None, 0));
    }
}
