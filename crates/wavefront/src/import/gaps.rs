//! Withdraws what NEM12's gaps cover. Earlier files may have had other intervals, and a withdrawal takes only those that
//! begin with it. An older file may also come later, so each meter's gaps are kept in a shared note.

use super::Import;
use super::draft::{Draft, Said};
use super::entry::RowKind;
use super::marks::{hash, shared};
use super::meters::Meter;
use super::notes::{amend, read};
use super::pack::BATCH_ROWS_MAX;
use super::sheet::signal;
use super::sort::{Item, Sorter};
use super::times::Stamp;
use super::trial::WRITER_LIFETIME;
use super::values::Quality;
use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use wavefront_client::Batch;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_graph::{SignalId, Update};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const MINUTE_MS: u64 = 60_000;
/// The format's intervals are multiples of this.
const STEP_MS: u64 = 5 * MINUTE_MS;
/// Each withdrawal takes one of the places that a source without `per` remembers, and those are sized for quarter hours.
const COARSE_STEP_MS: u64 = 15 * MINUTE_MS;
/// As many as fit a note. The latest stay.
const NOTED_MAX: usize = 2800;

/// The start, the end and the revision of each of a meter's gaps.
type Noted = BTreeSet<[u64; 3]>;

/// Intervals in a row of one day's record, which are all gaps or all values.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Stretch {
    pub meter: u64,
    pub midnight_ms: u64,
    /// Which of the joined files it is in.
    pub part: u64,
    pub line: u64,
    pub from_ms: u64,
    pub to_ms: u64,
    pub interval_ms: u64,
    pub revision: u64,
    /// A hash of the device's serial number.
    pub serial: u64,
    /// How many of its intervals have values.
    pub values: u64,
}

impl Item for Stretch {
    type Key = Self;

    fn key(&self) -> Self {
        *self
    }
}

pub struct Gap {
    meter: (SignalId, u64),
    times_ms: Range<u64>,
    revision: u64,
    /// It is an earlier import's. Its source may have been removed and added again since, and so have forgotten it.
    is_noted: bool,
}

#[derive(Default)]
pub struct Stretches<'a> {
    all: Sorter<Stretch>,
    meters: HashMap<u64, Meter<'a>>,
}

impl<'a> Stretches<'a> {
    pub fn add_day(&mut self, meter: Meter<'a>, day: Stretch, qualities: &[Quality]) {
        self.meters.insert(meter.number as u64, meter);
        let (is_gap, mut from_ms) = (|quality: &Quality| *quality == Quality::Gap, day.midnight_ms);
        for run in qualities.chunk_by(|one, next| is_gap(one) == is_gap(next)) {
            let (to_ms, values) =
                (from_ms + run.len() as u64 * day.interval_ms, if is_gap(&run[0]) { 0 } else { run.len() as u64 });
            self.all.push(Stretch { meter: meter.number as u64, from_ms, to_ms, values, ..day });
            from_ms = to_ms;
        }
    }

    pub fn withdraw_gaps(self, draft: &mut Draft) -> Result<()> {
        let (sorted, mut day) = (self.all.finish()?, Vec::<Stretch>::new());
        let (mut all, day_of) = (sorted.cursor()?, |it: &Stretch| (it.meter, it.midnight_ms, it.part));
        loop {
            let next = all.next()?;
            if next.map(day_of) != day.first().map(day_of) {
                let mut gaps = day.iter().filter(|stretch| stretch.values == 0);
                gaps.try_for_each(|gap| withdraw(self.meters[&gap.meter], gap, &day, draft))?;
                day.clear();
            }
            let Some(&next) = next else { return Ok(()) };
            day.push(next);
        }
    }
}

/// On the day of an exchange, each device has a record, with a gap where the other has its values.
fn withdraw(meter: Meter, gap: &Stretch, day: &[Stretch], draft: &mut Draft) -> Result<()> {
    let &Stretch { line, from_ms, to_ms, interval_ms, revision, serial, .. } = gap;
    let overlapping = day.iter().filter(|it| it.values > 0 && it.from_ms < to_ms && from_ms < it.to_ms);
    let spared = overlapping.filter(|it| it.serial != serial || it.revision == revision);
    let spared = Vec::from_iter(spared.map(|it| it.from_ms..it.to_ms));
    let step_ms = interval_ms.min(if meter.source.per.is_some() { STEP_MS } else { COARSE_STEP_MS });
    let steps = |start_ms: u64| {
        let end_ms = start_ms + interval_ms;
        (start_ms..end_ms).step_by(step_ms as usize).map(move |at_ms| at_ms..end_ms.min(at_ms + step_ms))
    };
    let steps = (from_ms..to_ms).step_by(interval_ms as usize).flat_map(steps);
    for times_ms in steps.filter(|step| !spared.iter().any(|times| times.contains(&step.start))) {
        let stamp = Some(Stamp::at(times_ms.start));
        draft.push(meter, Said { line, stamp, revision, value: None, quality: Quality::Gap })?;
        let meter = (meter.source.id, meter.key.unwrap_or(0));
        match draft.coarse_gaps.last_mut() {
            _ if step_ms <= STEP_MS => {}
            Some(last) if (last.meter, last.times_ms.end, last.revision) == (meter, times_ms.start, revision) => {
                last.times_ms.end = times_ms.end;
            }
            _ => draft.coarse_gaps.push(Gap { meter, times_ms, revision, is_noted: false }),
        }
    }
    Ok(())
}

/// Comes after the file's rows. Looks for the readings that begin between their withdrawals, and withdraws those too.
pub async fn withdraw_the_rest(import: &Import<'_>) -> Result<()> {
    let Import { client, sheet, graph, .. } = *import;
    let mut writer = client.writer_for(WRITER_LIFETIME);
    // In this order, of two imports that run together at least one sees both the gaps and the readings.
    let notes = stream::iter(by_meter(&sheet.coarse_gaps)).map(|gaps| note(import, gaps));
    notes.buffered(BATCHES_IN_FLIGHT_MAX).try_collect::<()>().await?;
    let noted = of_later_files(import).await?;
    for gaps in by_meter(&sheet.coarse_gaps).chain(by_meter(&noted)) {
        let ((source, key), mut sent) = (gaps[0].meter, BTreeSet::new());
        let unknown = || {
            format!("its rows are imported, but its gaps may have left shorter intervals in {:?}", sheet.name(source))
        };
        let withdrawal =
            |&(at_ms, revision): &(u64, u64)| Update { at_ms: Some(at_ms), revision, ..Update::new(source, key, None) };
        // A withdrawal lets the readings count that had lost to its own.
        loop {
            let mut left = left_in(import, gaps).await.with_context(unknown)?;
            left.retain(|&reading| sent.insert(reading));
            if left.is_empty() {
                break;
            }
            for chunk in left.chunks(BATCH_ROWS_MAX as usize) {
                writer.write(Batch::of_updates(graph, chunk.iter().map(withdrawal))).await.with_context(unknown)?;
            }
        }
    }
    Ok(())
}

fn by_meter(gaps: &[Gap]) -> impl Iterator<Item = &[Gap]> {
    gaps.chunk_by(|one, next| one.meter == next.meter)
}

fn writer_of_gaps(import: &Import<'_>, (source, key): (SignalId, u64)) -> String {
    let source = import.sheet.name(source);
    shared(&format!("gaps-{}", hash(&(source, key))), source)
}

async fn note(import: &Import<'_>, gaps: &[Gap]) -> Result<()> {
    let add = |noted: &mut Noted| {
        noted.extend(gaps.iter().map(|gap| [gap.times_ms.start, gap.times_ms.end, gap.revision]));
        while noted.len() > NOTED_MAX {
            noted.pop_first();
        }
    };
    amend(import.client, &writer_of_gaps(import, gaps[0].meter), add).await
}

/// The noted gaps between whose withdrawals this file may have put readings of a lower revision.
async fn of_later_files(import: &Import<'_>) -> Result<Vec<Gap>> {
    let mut meters = BTreeMap::new();
    import.sheet.rows.scan(|row| {
        let (meter, at_ms, revision) = (row.meter(), row.time_ms, row.revision);
        let is_between = at_ms.is_multiple_of(STEP_MS) && !at_ms.is_multiple_of(COARSE_STEP_MS);
        if row.kind == RowKind::Reading && is_between && signal(import.sheet.signals, meter.0).per.is_none() {
            let [first_ms, last_ms, lowest] = meters.entry(meter).or_insert([at_ms, at_ms, revision]);
            (*first_ms, *last_ms, *lowest) = (at_ms.min(*first_ms), at_ms.max(*last_ms), revision.min(*lowest));
        }
    })?;
    let look = async |(meter, [first_ms, last_ms, lowest]): (_, [u64; 3])| {
        let (_, noted) = read::<Noted>(import.client, &writer_of_gaps(import, meter)).await?;
        let covers =
            |&[from_ms, to_ms, revision]: &[u64; 3]| from_ms < last_ms && first_ms < to_ms && lowest < revision;
        let gap =
            |[from_ms, to_ms, revision]: [u64; 3]| Gap { meter, times_ms: from_ms..to_ms, revision, is_noted: true };
        Ok(Vec::from_iter(noted.into_iter().flatten().filter(covers).map(gap)))
    };
    stream::iter(meters).map(look).buffered(BATCHES_IN_FLIGHT_MAX).try_concat().await
}

/// The times of the readings that still count in one meter's gaps, each with its gap's revision.
async fn left_in(import: &Import<'_>, gaps: &[Gap]) -> Result<Vec<(u64, u64)>> {
    let (source, key) = gaps[0].meter;
    let widen = |all: Range<u64>, gap: &Gap| all.start.min(gap.times_ms.start)..all.end.max(gap.times_ms.end);
    let hull = gaps.iter().fold(gaps[0].times_ms.clone(), widen);
    let mut series = import.client.series(import.sheet.name(source), hull).key(key).read().await?;
    let (_, rows) = series.next().await?.unwrap_or_default();
    let mut left = Vec::new();
    for Gap { times_ms, revision, is_noted, .. } in gaps {
        let [first, end] = [times_ms.start, times_ms.end].map(|ms| rows.partition_point(|row| row.at_ms < ms));
        let between = rows[first..end].iter().filter(|row| !row.at_ms.is_multiple_of(COARSE_STEP_MS));
        let follows_withdrawal =
            |at_ms: u64| rows.binary_search_by_key(&(at_ms - at_ms % COARSE_STEP_MS), |row| row.at_ms).is_err();
        if !is_noted || between.clone().any(|row| follows_withdrawal(row.at_ms)) {
            left.extend(between.map(|row| (row.at_ms, *revision)));
        }
    }
    Ok(left)
}
