//! The quarter hours of one period, as each line sees them.

use crate::engine::metering::QUARTER_HOUR_MS;
use crate::model::terms::{InvoiceParams, Line};
use crate::types::amounts::Amounts;
use crate::types::calendar::{Day, Period};
use crate::types::piece::Piece;
use crate::{ExactSum, Number, Result};
use std::ops::Range;

/// A *place* counts the quarter hours from the period's first.
pub(super) struct Grid {
    /// Counted from 1970.
    quarters: Range<u64>,
    pub lines: Vec<Ruling>,
    /// The places at which the times of some line begin or end.
    turns: Vec<u32>,
}

#[derive(Default)]
pub(super) struct Ruling {
    /// By place, whether it is among the line's times. Empty if all are.
    times: Vec<bool>,
    /// The places that begin what it counts or ranks,
    pub starts: Vec<u32>,
    /// and those that begin a stretch in which only one of those ranks.
    pub heats: Vec<u32>,
}

impl Ruling {
    pub fn holds_at(&self, place: u32) -> bool {
        self.times.get(place as usize).is_none_or(|&holds| holds)
    }
}

impl Grid {
    pub fn new<N>(
        InvoiceParams { zone, day_from, holidays, lines, .. }: &InvoiceParams<N>,
        period: &Range<u64>,
    ) -> Result<Self> {
        let quarters = period.start / QUARTER_HOUR_MS..period.end.div_ceil(QUARTER_HOUR_MS);
        let starts = |of: Option<Period>| {
            let (mut places, mut from_ms) = (Vec::new(), period.start);
            while let Some(of) = of.filter(|_| from_ms < period.end) {
                crate::types::work::step();
                let [start_ms, end_ms] = zone.around_from(of, *day_from, from_ms)?;
                places.extend((start_ms >= period.start).then(|| (start_ms / QUARTER_HOUR_MS - quarters.start) as u32));
                from_ms = end_ms;
            }
            Result::<_>::Ok(places)
        };
        let local = |quarter| zone.local_time(quarter * QUARTER_HOUR_MS).map(|it| (it, Day::of(it.date(), holidays)));
        let is_timed = lines.iter().any(|line| line.when.is_some());
        let locals = quarters.clone().take_while(|_| is_timed).map(local).collect::<Result<Vec<_>>>()?;
        let ruling = |line: &Line<N>| {
            let holds = |&(local, day): &_| line.when.iter().flatten().any(|times| times.view().hold_at(local, day));
            let interval = line.highest.map(|_| line.interval.unwrap_or(Period::QuarterHour));
            Ok(Ruling {
                times: locals.iter().take_while(|_| line.when.is_some()).map(holds).collect(),
                starts: starts(line.each.or(interval))?,
                heats: starts(if line.one_a_day { Some(Period::Day) } else { interval })?,
            })
        };
        let lines = lines.iter().map(ruling).collect::<Result<Vec<_>>>()?;
        let is_turn = |&place: &u32| lines.iter().any(|line| line.holds_at(place - 1) != line.holds_at(place));
        Ok(Self { turns: (1..locals.len() as u32).filter(is_turn).collect(), lines, quarters })
    }

    /// The places around this one that are among the times of the same lines.
    pub fn stretch(&self, place: u32) -> Range<u64> {
        let (earlier, later) = self.turns.split_at(self.turns.partition_point(|&turn| turn <= place));
        earlier.last().map_or(0, |&turn| turn.into())..later.first().map_or(u64::MAX, |&turn| turn.into())
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let of_line = |it: &Ruling| size_of::<Ruling>() + it.times.len() + 4 * (it.starts.len() + it.heats.len());
        size_of::<Self>() + 4 * self.turns.len() + self.lines.iter().map(of_line).sum::<usize>()
    }

    pub fn len(&self) -> usize {
        (self.quarters.end - self.quarters.start) as usize
    }

    /// That of the first for one before it, and the length for one after the last.
    pub fn place(&self, quarter: u64) -> u32 {
        (quarter.clamp(self.quarters.start, self.quarters.end) - self.quarters.start) as u32
    }

    pub fn time_ms(&self, place: u32) -> u64 {
        (self.quarters.start + u64::from(place)) * QUARTER_HOUR_MS
    }
}

/// Gives what lies in these times, in parts that each lie in one quarter hour. Those are counted from 1970.
pub(crate) fn by_quarters<N: Number>(amounts: &Amounts, times: Range<u64>, mut each: impl FnMut(u64, &N::Sum)) {
    let cut = |piece: &Piece, each: &mut dyn FnMut(u64, &N::Sum)| {
        let Some(piece) = piece.clip(times.clone()) else { return };
        for quarter in piece.from_ms / QUARTER_HOUR_MS..piece.to_ms.div_ceil(QUARTER_HOUR_MS) {
            let part = piece.clip(quarter * QUARTER_HOUR_MS..(quarter + 1) * QUARTER_HOUR_MS);
            part.into_iter().for_each(|part| each(quarter, &part.sum::<N>()));
        }
    };
    amounts.pieces.iter().for_each(|piece| cut(piece, &mut each));
    for run in amounts.runs() {
        run.clip(times.clone(), |part| match part {
            Ok(run) if QUARTER_HOUR_MS.is_multiple_of(run.step_ms) && run.start_ms.is_multiple_of(run.step_ms) => {
                for (step, &int) in run.ints.iter().enumerate() {
                    let mut sum = N::Sum::default();
                    if run.is_taken_back {
                        sum.remove(N::from_int(int))
                    } else {
                        sum.add(N::from_int(int))
                    }
                    each(run.time_ms(step) / QUARTER_HOUR_MS, &sum);
                }
            }
            Ok(run) => run.pieces().for_each(|piece| cut(&piece, &mut each)),
            Err(piece) => cut(&piece, &mut each),
        });
    }
}
