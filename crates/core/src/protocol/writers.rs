//! What is known of each writer's batches. There may be any number of writers.
//!
//! The busiest are at hand under their names. All others *rest* in a table, under a hash of the name, of which a
//! checkpoint writes only what changed. A name is forgotten only once it has ended, since a late copy of any other's
//! first batch could not be told from a new writer's.

use super::sharding;
use crate::types::{Receipt, Settings};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use wavefront_graph::{Table, use_default_chunks};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const RECEIPTS_MAX: usize = 64;
/// A writer that has not written for so many days keeps only its last receipt.
const UNUSED_DAYS: u64 = 35;
/// Each new writer looks at this many busy ones, so about one in this many is kept past its end.
const SWEEP_DRAWS: u64 = 8;
/// How many writers one batch may put to rest, and how many resting ones each of those looks at.
const STEPS: usize = 4;
/// Writers that take turns would each be woken for every batch, at fifty times its cost. So from version 6 on, up to this
/// many times the busy ones stay at hand while they have written within this time.
const ACTIVE_TIMES: usize = 16;
const ACTIVE_MS: u64 = 5_000;

/// The first half decides the shard.
type NameHash = (u64, u64);

/// A clone shares nearly all, so a checkpoint takes one without holding up the wave.
#[derive(Clone, Default)]
pub struct Writers {
    pub(super) busy: Busy,
    pub(super) resting: Resting,
    /// The last that each writer has sent, if any.
    pub(super) notes: Table<NameHash, Bytes>,
}

pub(super) type Busy = IndexMap<Bytes, Arc<Writer>, FxBuildHasher>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Resting {
    /// Each with the time at which its name ends.
    table: Table<NameHash, (Option<u64>, Writer)>,
    /// Where the sweep goes on.
    cursor: NameHash,
    /// It is stored, so that every node arrives at the same table.
    busy_max: usize,
}

/// All that is known of one writer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Row {
    pub writer: Writer,
    note: Option<Bytes>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Writer {
    pub seq: u64,
    /// Of the latest batches, ending with `seq`.
    pub receipts: VecDeque<KeptReceipt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptReceipt {
    pub receipt: Receipt,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

impl Default for Resting {
    fn default() -> Self {
        Self { table: Table::default(), cursor: (0, 0), busy_max: Settings::default().busy_writers }
    }
}

impl Writer {
    fn last_ms(&self) -> u64 {
        self.receipts.back().map_or(0, |kept| kept.receipt.time_ms)
    }
}

impl Writers {
    pub fn new(busy_max: usize) -> Self {
        Self { resting: Resting { busy_max, ..Resting::default() }, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.busy.len() + self.resting.table.len()
    }

    pub fn busy_max(&self) -> usize {
        self.resting.busy_max
    }

    /// Also gives its place among the busy.
    #[inline]
    pub fn get(&self, name: &[u8]) -> Option<(Option<usize>, Cow<'_, Writer>)> {
        match self.busy.get_full(name) {
            Some((place, _, writer)) => Some((Some(place), Cow::Borrowed(writer))),
            None => self.resting.table.get(hash(name)).map(|(_, writer)| (None, Cow::Owned(writer))),
        }
    }

    /// Notes a writer's next batch. `place` is what [`Self::get`] gave.
    #[inline]
    pub fn push(&mut self, name: &[u8], place: Option<usize>, kept: KeptReceipt) {
        let place = place.unwrap_or_else(|| {
            use_default_chunks();
            let writer = self.resting.table.remove(hash(name)).unwrap_or_default().1;
            self.busy.insert_full(Bytes::copy_from_slice(name), writer.into()).0
        });
        let writer = Arc::make_mut(&mut self.busy[place]);
        if writer.receipts.len() == RECEIPTS_MAX {
            writer.receipts.pop_front();
        }
        writer.seq += 1;
        writer.receipts.push_back(kept);
    }

    pub fn note(&self, name: &[u8]) -> Option<Bytes> {
        self.notes.get(hash(name))
    }

    #[cold]
    pub fn set_note(&mut self, name: &[u8], note: &[u8]) {
        use_default_chunks();
        self.notes.insert(hash(name), Bytes::copy_from_slice(note));
    }

    pub fn row(&self, name: &[u8]) -> Row {
        Row { writer: self.get(name).map(|(_, writer)| writer.into_owned()).unwrap_or_default(), note: self.note(name) }
    }

    /// For a writer that it does not know. One that has ended and was forgotten stays so.
    pub fn insert(&mut self, name: &Bytes, Row { writer, note }: &Row) {
        self.busy.extend((writer.seq > 0).then(|| (Bytes::copy_from_slice(name), writer.clone().into())));
        note.iter().for_each(|note| self.set_note(name, note));
    }

    pub fn remove(&mut self, name: &[u8]) {
        use_default_chunks();
        if self.busy.swap_remove(name).is_none() {
            self.resting.table.remove(hash(name));
        }
        self.notes.remove(hash(name));
    }

    /// Forgets some busy writers that have ended. A new one calls it.
    pub fn sweep_busy(&mut self, newcomer: &[u8], time_ms: u64) {
        for draw in 0..SWEEP_DRAWS {
            let place = self.draw(newcomer, draw);
            if let Some((name, _)) = self.busy.get_index(place).filter(|(name, _)| has_ended(name, time_ms)) {
                use_default_chunks();
                self.notes.remove(hash(name));
                self.busy.swap_remove_index(place);
            }
        }
    }

    fn draw(&self, name: &[u8], seed: u64) -> usize {
        xxh3_64_with_seed(name, seed).checked_rem(self.busy.len() as u64).unwrap_or(0) as usize
    }

    /// Puts some to rest while too many are busy: each time the one of two that wrote less lately. Gives their number.
    #[inline]
    pub fn thin_out(&mut self, latest: &[u8], time_ms: u64, spares_active: bool) -> u64 {
        let spares_active = spares_active && self.busy.len() <= self.resting.busy_max.saturating_mul(ACTIVE_TIMES);
        let steps = self.busy.len().saturating_sub(self.resting.busy_max).min(STEPS) as u64;
        for step in 0..steps {
            let drawn = [0, 1].map(|which| self.draw(latest, time_ms << 8 | step << 1 | which));
            let place = drawn.into_iter().min_by_key(|&place| self.busy[place].last_ms()).expect("there are two");
            if spares_active && self.busy[place].last_ms() + ACTIVE_MS > time_ms {
                return step;
            }
            let (name, writer) = self.busy.swap_remove_index(place).expect("it was drawn from them");
            use_default_chunks();
            self.resting.table.insert(hash(&name), (end_ms(&name), Arc::unwrap_or_clone(writer)));
            self.resting.sweep(time_ms, &mut self.notes);
        }
        steps
    }

    /// Takes over writers of which it knows none.
    pub fn absorb(&mut self, other: Self) {
        self.busy.extend(other.busy);
        use_default_chunks();
        other.notes.iter().for_each(|(key, note)| _ = self.notes.insert(key, note));
        match self.resting.table.is_empty() {
            true => self.resting.table = other.resting.table,
            false => other.resting.table.iter().for_each(|(key, row)| _ = self.resting.table.insert(key, row)),
        }
    }

    /// Gives all writers away, by shard.
    pub fn share_out(&mut self, shards: usize) -> Vec<Self> {
        let all = std::mem::replace(self, Self::new(self.busy_max()));
        if shards == 1 {
            return vec![all];
        }
        let mut shares = vec![self.clone(); shards];
        for (name, writer) in all.busy {
            shares[sharding::shard_of(&name, shards)].busy.insert(name, writer);
        }
        use_default_chunks();
        for (key, row) in all.resting.table.iter() {
            shares[sharding::shard_of_hash(key.0, shards)].resting.table.insert(key, row);
        }
        for (key, note) in all.notes.iter() {
            shares[sharding::shard_of_hash(key.0, shards)].notes.insert(key, note);
        }
        shares
    }
}

impl Resting {
    /// Frees what the next few no longer need.
    fn sweep(&mut self, time_ms: u64, notes: &mut Table<NameHash, Bytes>) {
        let mut rows: Vec<_> = self.table.range(self.cursor..).take(STEPS + 1).collect();
        self.cursor = rows.get(STEPS).map_or((0, 0), |&(key, _)| key);
        rows.truncate(STEPS);
        for (key, (end_ms, mut writer)) in rows {
            if end_ms.is_some_and(|end_ms| end_ms < time_ms) {
                self.table.remove(key);
                notes.remove(key);
            } else if writer.receipts.len() > 1 && writer.last_ms() + UNUSED_DAYS * 86_400_000 < time_ms {
                writer.receipts.drain(..writer.receipts.len() - 1);
                self.table.insert(key, (end_ms, writer));
            }
        }
    }
}

fn hash(name: &[u8]) -> NameHash {
    (xxh3_64(name), xxh3_64_with_seed(name, 1))
}

fn end_ms(name: &[u8]) -> Option<u64> {
    str::from_utf8(name).ok()?.rsplit_once("@until-")?.1.parse().ok()
}

/// Whether the name ends in `@until-` and a Unix time in milliseconds that has passed. Wave time never falls, so such a
/// writer can be forgotten: a late copy of one of its batches is refused, not applied again.
pub fn has_ended(name: &[u8], time_ms: u64) -> bool {
    end_ms(name).is_some_and(|end_ms| end_ms < time_ms)
}
