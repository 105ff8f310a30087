//! The batches that wait at a primary for a blob. While all fit, they go in as they came. Otherwise writers take turns.

use super::admission::{BySize, Gate, Size};
use super::gauge::Turn;
use super::inflows::Inflows;
use super::lane::Lane;
use super::loads::RegionLoads;
use super::refusals::Refusals;
use super::unanswered::Unanswered;
use crate::context::Context;
use crate::context::bus::Route;
use crate::program::inflows::Demand;
use crate::program::regions::Regions;
use crate::program::{Program, batch};
use crate::protocol::message::{Answer, Message};
use crate::protocol::sharding::Stamp;
use crate::types::timeout::GIVE_UP_US;
use crate::types::{Micros, NodeId, Refusal};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use std::mem::take;
use xxhash_rust::xxh3::xxh3_64;

/// Each size of batch has this part of the links, however much there is of the other.
const OWN_PART: usize = 4;

/// When a question came, and a number of its own.
type Whole = (Micros, u64);

#[derive(Default)]
pub struct Waiting {
    pub open: Vec<Asked>,
    pub refusals: Refusals,
    pub inflows: Inflows,
    pub loads: RegionLoads,
    /// Whether it has refused batches since the last blob, or had more small ones than a blob takes.
    pub is_pressed: bool,
    unanswered: Unanswered<Whole>,
}

#[derive(Clone, Copy)]
pub struct WaitingAsker {
    pub node: NodeId,
    pub ticket: u64,
    /// So many of its last batches were past the credit.
    pub refused: usize,
    /// If its question was taken apart, which batch this is.
    pub part: Option<(Whole, usize)>,
}

pub struct Asked {
    pub asker: WaitingAsker,
    pub stamp: Stamp,
    pub epoch: u64,
    pub entries: Bytes,
    pub lane: Lane,
    turn: Turn,
    /// These are known once it is a single batch.
    writer: u64,
    demand: Demand,
}

/// What the next blob may take.
pub struct BlobRoom {
    /// What is on the links, and how much may be.
    pub bytes: BySize<usize>,
    pub bytes_max: usize,
    /// What is left for small batches in this blob.
    pub small_bytes: usize,
}

impl BlobRoom {
    fn has_room(&self, size: Size) -> bool {
        (self.bytes.values().sum::<usize>() <= self.bytes_max || self.bytes[size] < self.bytes_max / OWN_PART)
            && (size == Size::Large || self.small_bytes > 0)
    }

    fn take(&mut self, size: Size, bytes: usize) {
        self.bytes[size] += bytes;
        self.small_bytes = self.small_bytes.saturating_sub(if size == Size::Small { bytes } else { 0 });
    }
}

impl Asked {
    pub fn new(cx: &Context, asker: WaitingAsker, stamp: Stamp, epoch: u64, entries: Bytes, lane: Lane) -> Self {
        let turn = Turn { place: cx.mono_us(), since_us: cx.mono_us() };
        Self { asker, stamp, epoch, entries, lane, turn, writer: 0, demand: vec![] }
    }

    fn reach(&self, program: &Program) -> Regions {
        batch::entries(&self.entries).map(|entry| program.regions_reached(self.epoch, &entry)).collect()
    }
}

impl Waiting {
    /// For a new program. The deduplicator refuses what was packed for the last.
    pub fn restart(&mut self) {
        self.inflows.restart();
        self.loads = RegionLoads::default();
        self.open.iter_mut().for_each(|asked| asked.demand.clear());
    }

    pub fn tick(&mut self, cx: &Context) {
        self.refusals.tick(cx);
        self.open.retain(|asked| cx.since(asked.turn.since_us) < GIVE_UP_US);
        self.unanswered.retain(|&(since_us, _)| cx.since(since_us) < 2 * GIVE_UP_US);
    }

    /// What the links and the cells have room for. Of the rest, those that have waited long are refused, so that they
    /// are answered before their gateways ask again.
    pub fn take_what_fits(
        &mut self,
        cx: &mut Context,
        (program, stamp): (&Program, Stamp),
        room: BlobRoom,
    ) -> Vec<Asked> {
        let mut taken = Vec::from_iter(self.open.extract_if(.., |asked| asked.stamp == stamp));
        let bytes: usize = taken.iter().map(|asked| asked.entries.len()).chain(room.bytes.into_values()).sum();
        let is_costly = |it: &Asked| batch::entries(&it.entries).any(|entry| program.may_have_demand(it.epoch, &entry));
        let mut all = BySize::<(Regions, usize)>::default();
        for asked in &taken {
            let (reach, bytes) = &mut all[asked.lane.size];
            (*reach, *bytes) = (*reach | asked.reach(program), *bytes + asked.entries.len());
        }
        if bytes > room.bytes_max
            || all[Size::Small].1 > room.small_bytes
            || !self.loads.have_room_for(cx, all)
            || (!program.inflows().all.is_empty() && taken.iter().any(is_costly))
        {
            let line = self.line_up(cx, program, take(&mut taken));
            taken = self.serve(cx, program, line, room);
        } else {
            all.into_iter().for_each(|(size, (reach, bytes))| self.loads.feed(cx, (reach, size), bytes, 0));
        }
        self.loads.close(cx);
        self.refusals.on_served(taken.iter().flat_map(|asked| writers(&asked.entries)));
        taken
    }

    /// Each writer's next batch, and then each one's second. Those go first who have waited or been refused for longest.
    fn line_up(&mut self, cx: &mut Context, program: &Program, open: Vec<Asked>) -> Vec<Asked> {
        let (mut line, questions): (Vec<_>, Vec<_>) = open.into_iter().partition(|asked| asked.asker.part.is_some());
        for Asked { asker, stamp, epoch, entries, lane, turn, .. } in questions {
            let (whole, before) = ((turn.since_us, cx.token()), line.len());
            line.extend(batch::entries(&entries).enumerate().map(|(index, entry)| {
                let refused_us = cx.mono_us() - self.refusals.waited_us(cx, [entry.writer].into_iter());
                Asked {
                    asker: WaitingAsker { part: Some((whole, index)), ..asker },
                    stamp,
                    epoch,
                    entries: entries.slice_ref(entry.whole),
                    lane,
                    turn: Turn { place: turn.place.min(refused_us), ..turn },
                    writer: xxh3_64(entry.writer),
                    demand: if epoch == program.epoch() { program.demand(&entry) } else { vec![] },
                }
            }));
            self.unanswered.expect(whole, line.len() - before);
        }
        let mut ranks = FxHashMap::<u64, (usize, u64)>::default();
        let mut ranked = Vec::from_iter(line.into_iter().map(|asked| {
            let rank = ranks.entry(asked.writer).or_default();
            *rank = (rank.0 + 1, asked.turn.place);
            (*rank, asked)
        }));
        ranked.sort_by_cached_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, asked)| asked).collect()
    }

    fn serve(&mut self, cx: &mut Context, program: &Program, line: Vec<Asked>, mut room: BlobRoom) -> Vec<Asked> {
        // A writer's batches keep their order, also to be refused.
        let (mut taken, mut held, mut refused) = (vec![], FxHashSet::default(), FxHashSet::default());
        for asked in line {
            let size = asked.lane.size;
            let reach = (asked.reach(program), size);
            let is_admitted = || {
                let is_passed_over = self.inflows.have_passed_over(size, &asked.demand, asked.turn)
                    || self.loads.have_passed_over(cx, reach, asked.turn);
                self.inflows.admit(size, &asked.demand, is_passed_over) && self.loads.admit(cx, reach, is_passed_over)
            };
            if room.has_room(size) && !held.contains(&asked.writer) && is_admitted() {
                self.inflows.feed(cx, size, &asked.demand, asked.turn.place);
                self.loads.feed(cx, reach, asked.entries.len(), asked.turn.place);
                room.take(size, asked.entries.len());
                taken.push(asked);
                continue;
            }
            held.insert(asked.writer);
            if refused.contains(&asked.writer) || Gate::PRIMARY.is_queued(cx, cx.since(asked.turn.since_us)) {
                refused.insert(asked.writer);
                cx.debug("shed_at_head", String::new());
                self.refuse(cx, asked.asker, &asked.entries);
            } else {
                self.open.push(asked);
            }
        }
        self.is_pressed |= room.small_bytes == 0;
        self.inflows.close(cx, None);
        taken
    }

    pub fn refuse(&mut self, cx: &mut Context, asker: WaitingAsker, entries: &[u8]) {
        self.is_pressed = true;
        writers(entries).for_each(|writer| self.refusals.on_refused(cx, writer));
        self.answer(cx, asker, batch::entries(entries).map(|_| Answer::Refused(Refusal::Overloaded)).collect());
    }

    pub fn answer(
        &mut self,
        cx: &mut Context,
        WaitingAsker { node, ticket, refused, part }: WaitingAsker,
        own: Vec<Answer>,
    ) {
        let answers = match part {
            Some((whole, index)) => self.unanswered.settle(whole, index, own),
            None => Some(own),
        };
        let Some(mut answers) = answers else { return };
        answers.extend((0..refused).map(|_| Answer::Refused(Refusal::Overloaded)));
        cx.bus.send_by(Route::FanOut(0), node, Message::FromPrimary { ticket, answers });
    }
}

pub fn writers(entries: &[u8]) -> impl Iterator<Item = &[u8]> {
    batch::entries(entries).map(|entry| entry.writer)
}
