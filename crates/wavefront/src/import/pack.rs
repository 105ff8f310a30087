//! Packs the rows of one round into batches.

use super::Sheet;
use super::agenda::{Agenda, Sent};
use super::entry::{Entry, Form};
use super::progress::{Extent, Round};
use super::record::Hull;
use super::row::{Row, Standing};
use super::sheet::{Groups, standing};
use anyhow::Result;
use wavefront_graph::Update;

/// Of sources without `per`, unless they are of one time that is played.
pub const BATCH_ROWS_MAX: u64 = 8192;
/// Runs race for each `seq`, so only one batch can be on its way. These are large enough to hide its round trip.
const KEYED_ROWS_MAX: u64 = 250_000;
const KEYED_UPDATES_MAX: usize = 50_000;
const GROUPS_PER_TURN: u64 = 4096;

/// One batch, and what it means for the record.
#[derive(Default)]
pub struct Load {
    pub updates: Vec<Update>,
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
}

#[derive(Clone, Copy)]
pub struct Packing<'a> {
    pub sheet: &'a Sheet<'a>,
    pub agenda: &'a Agenda,
    pub round: Round,
    pub earlier: &'a [Sent],
    pub is_played: bool,
    pub groups_max: u64,
}

pub struct Packer<'a> {
    packing: Packing<'a>,
    /// Its last is yet to be packed.
    groups: Groups<'a>,
    /// The first reading of a series that may go on, with its step.
    series: Option<(Entry, u64)>,
    ints: Vec<i64>,
}

impl<'a> Packer<'a> {
    /// It begins behind the group with this number.
    pub fn new(packing: Packing<'a>, after: u64) -> Result<Self> {
        let mut groups = packing.sheet.groups()?;
        while groups.next()?.is_some() && groups.count <= after {}
        Ok(Self { packing, groups, series: None, ints: Vec::new() })
    }

    /// It lets the batch before it travel meanwhile.
    pub async fn next(&mut self) -> Result<Option<Load>> {
        let (Packing { agenda, round, .. }, mut load, mut first_ms) = (self.packing, Load::default(), None);
        while let Some(group) = self.groups.last() {
            let mut rows = group.iter().filter(|row| agenda.round(row) == Some(round)).peekable();
            if let Some(row) = rows.peek() {
                if self.is_full(&load, *first_ms.get_or_insert(row.time_ms), row.time_ms) {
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
        end_series(self.packing.sheet, &mut self.series, &mut self.ints, &mut load)?;
        Ok(Some(load).filter(|load| load.groups > 0))
    }

    fn is_full(&self, load: &Load, first_ms: u64, next_ms: u64) -> bool {
        let is_large = load.plain_groups >= BATCH_ROWS_MAX
            || load.groups >= KEYED_ROWS_MAX
            || load.updates.len() >= KEYED_UPDATES_MAX;
        let Packing { is_played, groups_max, .. } = self.packing;
        load.groups >= groups_max || if is_played { next_ms != first_ms || first_ms == 0 && is_large } else { is_large }
    }

    #[inline]
    fn add_group(&mut self, load: &mut Load) -> Result<()> {
        let Self { packing: Packing { sheet, agenda, round, earlier, .. }, groups, series, ints } = self;
        let group = groups.last().expect("it has a row of the round");
        let row = standing(group);
        (load.groups, load.through) = (load.groups + 1, groups.count);
        load.plain_groups += u64::from(!row.has(Entry::KEYED));
        if agenda.due(group) != Some(*round) {
            return Ok(());
        }
        load.due += 1;
        load.fresh += u64::from(!earlier.iter().any(|sent| sent.has(group, groups.count)));
        load.times.add(row.at_ms());
        let fits = group.len() == 1 && row.has(Entry::IN_SERIES) && row.form == Form::Int;
        if !fits || !series.as_mut().is_some_and(|(first, step_ms)| goes_on(first, step_ms, ints.len() as u64, row)) {
            end_series(sheet, series, ints, load)?;
        }
        if fits {
            series.get_or_insert_with(|| (row.entry, length_ms(row)));
            ints.push(row.bits as i64);
            return Ok(());
        }
        for row in [row].into_iter().chain(group.iter().filter(|row| row.standing == Standing::Replaced)) {
            load.updates.push(sheet.sent_update(row)?);
        }
        Ok(())
    }
}

fn length_ms(entry: &Entry) -> u64 {
    entry.end_ms.saturating_sub(entry.time_ms)
}

/// Readings without intervals get their step from the second.
#[inline]
fn goes_on(first: &Entry, step_ms: &mut u64, count: u64, next: &Row) -> bool {
    let is_alike = (first.meter(), first.revision, length_ms(first)) == (next.meter(), next.revision, length_ms(next));
    if is_alike && *step_ms == 0 {
        *step_ms = next.time_ms.saturating_sub(first.time_ms);
    }
    is_alike && *step_ms > 0 && next.time_ms == first.time_ms + count * *step_ms
}

fn end_series(sheet: &Sheet, series: &mut Option<(Entry, u64)>, ints: &mut Vec<i64>, load: &mut Load) -> Result<()> {
    if let Some((first, step_ms)) = series.take() {
        let first = sheet.update(&first)?;
        load.updates.extend(if ints.len() == 1 { Some(first) } else { first.with_ints(step_ms, 0, ints.clone()) });
        ints.clear();
    }
    Ok(())
}
