//! Withdraws what NEM12's gaps cover. Earlier files may have had other intervals, and a withdrawal takes only those that
//! begin with it.

use super::Import;
use super::draft::{Draft, Said};
use super::marks::shared;
use super::meters::Meter;
use super::notes::{amend, read};
use super::pack::BATCH_ROWS_MAX;
use super::sheet::signal;
use super::sort::{Item, Sorter};
use super::times::Stamp;
use super::trial::WRITER_LIFETIME;
use super::values::Quality;
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use wavefront_client::Batch;
use wavefront_graph::{SignalId, Update};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const MINUTE_MS: u64 = 60_000;
/// The format's intervals are multiples of this.
const STEP_MS: u64 = 5 * MINUTE_MS;
/// Each withdrawal takes one of the places that a source without `per` remembers, and those are sized for quarter hours.
const COARSE_STEP_MS: u64 = 15 * MINUTE_MS;
/// Of one meter, the latest. Its source has forgotten the times of any others.
const GAPS_NOTED_MAX: usize = 1000;

/// Intervals in a row of one day's record, which are all gaps or all values.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct GapStretch {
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

impl Item for GapStretch {
    type Key = Self;

    fn key(&self) -> Self {
        *self
    }
}

pub struct Gap {
    meter: (SignalId, u64),
    times_ms: Range<u64>,
    revision: u64,
}

/// The meters of sources without `per` whose readings may begin between the withdrawals of another file's gap.
#[derive(Default)]
pub struct FineMeters(BTreeMap<(SignalId, u64), Vec<(u64, u64)>>);

impl FineMeters {
    pub fn add_day(&mut self, meter: Meter, interval_ms: u64, midnight_ms: u64, revision: u64) {
        if meter.source.per.is_none() && !interval_ms.is_multiple_of(COARSE_STEP_MS) {
            self.0.entry((meter.source.id, meter.key.unwrap_or(0))).or_default().push((midnight_ms, revision));
        }
    }
}

/// The start, the end and the revision of each coarse gap that imports have withdrawn of one meter.
type Noted = BTreeSet<(u64, u64, u64)>;

#[derive(Default)]
pub struct Stretches<'a> {
    all: Sorter<GapStretch>,
    meters: HashMap<u64, Meter<'a>>,
}

impl<'a> Stretches<'a> {
    pub fn add_day(&mut self, meter: Meter<'a>, day: GapStretch, qualities: &[Quality]) {
        self.meters.insert(meter.number as u64, meter);
        let (is_gap, mut from_ms) = (|quality: &Quality| *quality == Quality::Gap, day.midnight_ms);
        for run in qualities.chunk_by(|one, next| is_gap(one) == is_gap(next)) {
            let (to_ms, values) =
                (from_ms + run.len() as u64 * day.interval_ms, if is_gap(&run[0]) { 0 } else { run.len() as u64 });
            self.all.push(GapStretch { meter: meter.number as u64, from_ms, to_ms, values, ..day });
            from_ms = to_ms;
        }
    }

    pub fn withdraw_gaps(self, draft: &mut Draft) -> Result<()> {
        let (sorted, mut day) = (self.all.finish()?, Vec::<GapStretch>::new());
        let (mut all, day_of) = (sorted.cursor()?, |it: &GapStretch| (it.meter, it.midnight_ms, it.part));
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
fn withdraw(meter: Meter, gap: &GapStretch, day: &[GapStretch], draft: &mut Draft) -> Result<()> {
    let &GapStretch { line, from_ms, to_ms, interval_ms, revision, serial, .. } = gap;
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
            _ => draft.coarse_gaps.push(Gap { meter, times_ms, revision }),
        }
    }
    Ok(())
}

fn writer_of_gaps(Import { sheet, .. }: &Import<'_>, (source, key): (SignalId, u64)) -> String {
    shared(&format!("gaps-{key}-{}", signal(sheet.signals, source).born_in), sheet.name(source))
}

/// Notes the file's gaps for older files that come later, and gives those of newer files that came before it.
async fn exchange_gaps(import: &Import<'_>) -> Result<Vec<Gap>> {
    let (Import { client, sheet, .. }, mut found) = (*import, Vec::new());
    for gaps in sheet.coarse_gaps.chunk_by(|one, next| one.meter == next.meter) {
        let note = |noted: &mut Noted| {
            noted.extend(gaps.iter().map(|gap| (gap.times_ms.start, gap.times_ms.end, gap.revision)));
            while noted.len() > GAPS_NOTED_MAX {
                noted.pop_first();
            }
        };
        amend(client, &writer_of_gaps(import, gaps[0].meter), note).await?;
    }
    for (&meter, days) in &sheet.fine_meters.0 {
        let noted = read::<Noted>(client, &writer_of_gaps(import, meter)).await?.1.unwrap_or_default();
        let outranks = |&(from_ms, to_ms, revision): &(u64, u64, u64)| {
            days.iter().any(|&(day_ms, own)| own < revision && day_ms < to_ms && from_ms < day_ms + 24 * 60 * MINUTE_MS)
        };
        found.extend(noted.into_iter().filter(outranks).map(|it| Gap { meter, times_ms: it.0..it.1, revision: it.2 }));
    }
    Ok(found)
}

/// Comes after the file's rows. Looks for the readings that begin between a gap's withdrawals, and withdraws those too.
pub async fn withdraw_the_rest(import: &Import<'_>) -> Result<()> {
    let (Import { client, sheet, graph, .. }, of_others) = (*import, exchange_gaps(import).await?);
    let mut writer = client.writer_for(WRITER_LIFETIME);
    for gaps in [&sheet.coarse_gaps, &of_others].into_iter().flat_map(|it| it.chunk_by(|a, b| a.meter == b.meter)) {
        let ((source, key), mut sent) = (gaps[0].meter, BTreeSet::new());
        let unknown =
            || format!("its rows are imported, but gaps may have left shorter intervals in {:?}", sheet.name(source));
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

/// The times of the readings that still count in one meter's gaps, each with its gap's revision.
async fn left_in(import: &Import<'_>, gaps: &[Gap]) -> Result<Vec<(u64, u64)>> {
    let (source, key) = gaps[0].meter;
    let widen = |all: Range<u64>, gap: &Gap| all.start.min(gap.times_ms.start)..all.end.max(gap.times_ms.end);
    let hull = gaps.iter().fold(gaps[0].times_ms.clone(), widen);
    let mut series = import.client.series(import.sheet.name(source), hull).key(key).read().await?;
    let (_, rows) = series.next().await?.unwrap_or_default();
    let mut left = Vec::new();
    for Gap { times_ms, revision, .. } in gaps {
        let [first, end] = [times_ms.start, times_ms.end].map(|ms| rows.partition_point(|row| row.at_ms < ms));
        let between = rows[first..end].iter().filter(|row| !row.at_ms.is_multiple_of(COARSE_STEP_MS));
        left.extend(between.map(|row| (row.at_ms, *revision)));
    }
    Ok(left)
}
