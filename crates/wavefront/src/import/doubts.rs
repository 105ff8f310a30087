//! Holds back the rows whose times depend on their meter's other rows, until the whole file is read.

use super::draft::Settled;
use super::entry::Entry;
use super::folds;
use super::sort::{Item, Sorter};
use super::spans::End;
use super::times::{COUNTED_HOURS, Clock, Stamp};
use anyhow::Result;
use std::collections::BTreeMap;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

const IN_DOUBT: u64 = u64::MAX;

#[derive(Default)]
pub struct Doubts {
    /// By meter, the time of its last row, or 0 or [`IN_DOUBT`].
    last_ms: Vec<u64>,
    nights: Sorter<Nightly>,
    ends: Sorter<OpenEnded>,
}

/// A row of a time that came twice, or only the time of its meter's row before or after such rows.
#[derive(Clone, Copy, Immutable, IntoBytes, TryFromBytes)]
#[repr(C)]
struct Nightly {
    entry: Entry,
    later_ms: u64,
    end: [u64; 3],
}

impl Item for Nightly {
    type Key = (u32, u64, u64, bool);

    fn key(&self) -> Self::Key {
        (self.entry.source, self.entry.key, self.entry.place.rows_before, self.later_ms != self.entry.time_ms)
    }
}

/// A row whose end has no zone of its own. Whether the clocks changed before it shows in the start of the next interval.
#[derive(Clone, Copy, Immutable, IntoBytes, TryFromBytes)]
#[repr(C)]
struct OpenEnded {
    entry: Entry,
    /// If they did, or else 0.
    other_end_ms: u64,
    has_clear_time: [bool; 8],
}

impl Item for OpenEnded {
    type Key = (u32, u64, u64);

    fn key(&self) -> Self::Key {
        (self.entry.source, self.entry.key, self.entry.time_ms)
    }
}

impl Doubts {
    #[inline]
    pub fn push(&mut self, meter: usize, entry: Entry, stamp: Stamp, settled: &mut Settled) {
        self.last_ms.resize(self.last_ms.len().max(meter + 1), 0);
        let own_ms = if stamp.is_in_doubt() { IN_DOUBT } else { stamp.earlier };
        let last_ms = std::mem::replace(&mut self.last_ms[meter], own_ms);
        let time_ms = last_ms.min(own_ms);
        if last_ms.max(own_ms) == IN_DOUBT && (1..IN_DOUBT).contains(&time_ms) {
            self.nights.push(Nightly { entry: Entry { time_ms, ..entry }, later_ms: time_ms, end: End::pack(None) });
        }
        match own_ms {
            IN_DOUBT => self.nights.push(Nightly { entry, later_ms: stamp.later, end: End::pack(stamp.end) }),
            _ => pass_on(entry, stamp, &mut self.ends, settled),
        }
    }

    pub fn settle(self, settled: &mut Settled) -> Result<()> {
        let Self { nights, mut ends, .. } = self;
        let mut of_meter = Vec::<Nightly>::new();
        nights.finish()?.scan(|row| {
            if of_meter.last().is_some_and(|last| last.entry.meter() != row.entry.meter()) {
                settle_nights(&mut of_meter, &mut ends, settled);
            }
            of_meter.push(*row);
        })?;
        settle_nights(&mut of_meter, &mut ends, settled);
        settle_ends(ends, settled)
    }
}

#[inline]
fn pass_on(mut entry: Entry, stamp: Stamp, ends: &mut Sorter<OpenEnded>, settled: &mut Settled) {
    settled.stamp(&mut entry, stamp);
    let has_clear_time = stamp.clock == Clock::Showed && !stamp.is_in_doubt();
    match stamp.end.and_then(|end| end.if_clocks_changed(stamp.earlier)) {
        Some(other) => {
            let other_end_ms = other.after(stamp.earlier).unwrap_or(0);
            ends.push(OpenEnded { entry, other_end_ms, has_clear_time: [has_clear_time; 8] });
        }
        None => settled.push(entry, has_clear_time),
    }
}

/// Takes all rows, which are of one meter.
fn settle_nights(rows: &mut Vec<Nightly>, ends: &mut Sorter<OpenEnded>, settled: &mut Settled) {
    let stamp = |it: &Nightly| Stamp { later: it.later_ms, end: End::unpack(it.end), ..Stamp::at(it.entry.time_ms) };
    let mut stamps = Vec::from_iter(rows.iter().map(stamp));
    for night in folds::settle(&mut stamps) {
        if let Some(row) = rows[night].iter().find(|row| row.entry.has_value()) {
            let problem = "this time came twice, as the clocks went back, and the order of the meter's rows does \
                           not tell which is meant: add its offset, such as +01:00";
            settled.problems.add(row.entry.line, format_args!("{problem}, or {COUNTED_HOURS}"));
        }
    }
    let own = rows.drain(..).zip(stamps).filter(|(row, _)| row.later_ms != row.entry.time_ms);
    own.for_each(|(row, stamp)| pass_on(row.entry, stamp, ends, settled));
}

fn settle_ends(rows: Sorter<OpenEnded>, settled: &mut Settled) -> Result<()> {
    // By the start that would show that their other end is right.
    let mut waiting = BTreeMap::<(_, u64), OpenEnded>::new();
    let mut settle = |row: OpenEnded, end_ms| settled.push(Entry { end_ms, ..row.entry }, row.has_clear_time[0]);
    rows.finish()?.scan(|&row| {
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= row.key()) {
            let ((start, _), earlier) = first.remove_entry();
            settle(earlier, if start == row.key() { earlier.other_end_ms } else { earlier.entry.end_ms });
        }
        match row.other_end_ms {
            0 => settle(row, row.entry.end_ms),
            end_ms => _ = waiting.insert(((row.entry.source, row.entry.key, end_ms), row.entry.place.rows_before), row),
        }
    })?;
    waiting.into_values().for_each(|row| settle(row, row.entry.end_ms));
    Ok(())
}
