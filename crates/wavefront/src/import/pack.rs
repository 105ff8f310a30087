//! Packs the rows of one stage into batches.

use super::Sheet;
use super::agenda::{Agenda, Sent};
use super::entry::Entry;
use super::newest::Newest;
use super::progress::{Extent, Round};
use super::record::Hull;
use super::row::{Row, Standing};
use super::sheet::{Groups, standing};
use super::sort::{Item, Sorted};
use anyhow::Result;
use std::borrow::Borrow;
use wavefront_client::Joiner;
use wavefront_proto::BATCH_UPDATES_MAX;

/// Of sources without `per`, unless they are of one time that is played.
pub const BATCH_ROWS_MAX: u64 = 8192;
/// Runs race for each `seq`, so only one batch can be on its way. These are large enough to hide its round trip.
const KEYED_ROWS_MAX: u64 = 250_000;
const KEYED_UPDATES_MAX: usize = 50_000;
const GROUPS_PER_TURN: u64 = 4096;

/// One batch, and what it means for the record.
#[derive(Default)]
pub struct BatchLoad {
    pub updates: Joiner,
    /// The round's rows among its groups, by kind.
    pub rows: [Extent; 3],
    pub lines: Hull,
    pub groups: u64,
    /// The number of the last among all groups.
    pub through: u64,
    /// Of the groups that it sends: how many they are, how many of them no earlier pass has sent, and their times.
    pub due: u64,
    pub fresh: u64,
    pub times: Hull,
    plain_groups: u64,
    /// Of the newest readings: the last key, the size before it, and the most that any key has added.
    key: Option<u64>,
    before_key: [u64; 2],
    key_max: [u64; 2],
}

impl BatchLoad {
    /// Whether it is as large as this, in groups or in updates, or would be before it has all of a next key's.
    fn lacks_room_for(&mut self, key: u64, size_max: [u64; 2]) -> bool {
        let (size, mut needed) = ([self.groups, self.updates.update_count() as u64], [1; 2]);
        if self.key.replace(key) != Some(key) {
            self.key_max = [0, 1].map(|it| self.key_max[it].max(size[it] - self.before_key[it]).max(1));
            (self.before_key, needed) = (size, self.key_max);
        }
        (0..2).any(|it| size[it] + needed[it] > size_max[it])
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// Those of all rounds, in as few batches as can be. Their rounds then count them, but leave them out.
    Newest,
    Round(Round),
}

#[derive(Clone, Copy)]
pub struct Packing<'a> {
    pub sheet: &'a Sheet<'a>,
    pub agenda: &'a Agenda,
    pub stage: Stage,
    pub newest: &'a Newest,
    pub earlier: &'a [Sent],
    pub is_played: bool,
    pub groups_max: u64,
}

impl Packing<'_> {
    #[inline]
    fn takes(&self, row: &Row) -> bool {
        match self.stage {
            Stage::Newest => self.newest.has(row) && self.agenda.round(row).is_some(),
            Stage::Round(round) => self.agenda.round(row) == Some(round),
        }
    }
}

pub struct Packer<'a, T: Item> {
    packing: Packing<'a>,
    /// Its last is yet to be packed.
    groups: Groups<'a, T>,
}

impl<'a, T: Item + Borrow<Row>> Packer<'a, T> {
    /// It begins behind the group with this number.
    pub fn new(packing: Packing<'a>, rows: &'a Sorted<T>, after: u64) -> Result<Self> {
        let mut groups = Groups::of(rows)?;
        while groups.next()?.is_some() && groups.count <= after {}
        Ok(Self { packing, groups })
    }

    /// It lets the batch before it travel meanwhile.
    pub async fn next(&mut self) -> Result<Option<BatchLoad>> {
        let (packing, mut load, mut first_ms) = (self.packing, BatchLoad::default(), None);
        while let Some(group) = self.groups.last() {
            let mut rows = group.iter().filter(|row| packing.takes(row)).peekable();
            if let Some(row) = rows.peek() {
                if self.is_full(&mut load, *first_ms.get_or_insert(row.time_ms), row) {
                    break;
                }
                for row in rows {
                    load.rows[row.kind as usize].add(row);
                    load.lines.add(Some(row.line));
                }
                self.add_group(&mut load)?;
            }
            self.groups.next()?;
            if self.groups.count.is_multiple_of(GROUPS_PER_TURN) {
                tokio::task::yield_now().await;
            }
        }
        Ok(Some(load).filter(|load| load.groups > 0))
    }

    fn is_full(&self, load: &mut BatchLoad, first_ms: u64, next: &Row) -> bool {
        let Packing { stage, is_played, groups_max, .. } = self.packing;
        if stage == Stage::Newest {
            return load.lacks_room_for(next.key, [groups_max, BATCH_UPDATES_MAX as u64]);
        }
        let is_large = load.plain_groups >= BATCH_ROWS_MAX
            || load.groups >= KEYED_ROWS_MAX
            || load.updates.update_count() >= KEYED_UPDATES_MAX;
        load.groups >= groups_max
            || if is_played { next.time_ms != first_ms || first_ms == 0 && is_large } else { is_large }
    }

    #[inline]
    fn add_group(&mut self, load: &mut BatchLoad) -> Result<()> {
        let Self { packing: Packing { sheet, agenda, stage, newest, earlier, .. }, groups } = self;
        let group = groups.last().expect("it has a row of the round");
        let row = standing(group);
        (load.groups, load.through) = (load.groups + 1, groups.count);
        load.plain_groups += u64::from(!row.has(Entry::KEYED));
        if agenda.due(group).is_none_or(|round| ![Stage::Newest, Stage::Round(round)].contains(stage)) {
            return Ok(());
        }
        load.due += 1;
        load.fresh += u64::from(!earlier.iter().any(|sent| sent.has(group, groups.count)));
        load.times.add(row.at_ms());
        if *stage != Stage::Newest && newest.has(row) {
            return Ok(());
        }
        match row.has(Entry::IN_SERIES) {
            true => load.updates.push(sheet.sent_update(row)?),
            false => load.updates.push_single(sheet.sent_update(row)?),
        }
        for row in group.iter().filter(|row| matches!(row.standing, Standing::Replaced | Standing::Follows)) {
            load.updates.push_single(sheet.sent_update(row)?);
        }
        Ok(())
    }
}
