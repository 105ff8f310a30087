//! The bounds of a reactor's periods, over all changes of its `zone`, `period` and `day_from`.

use crate::model::terms::PeriodParams;
use crate::types::calendar::{DayStart, Period, Zone};
use crate::types::timeline::{first_difference, step_at};
use crate::{Dated, Graph, Result, SignalId};
use std::cell::Cell;
use std::ops::Range;

pub(crate) struct Calendar {
    /// Each from the start of its first period on.
    stretches: Vec<(u64, PeriodParams)>,
    /// The reactor has no amounts before this, so the period that holds it starts here.
    pub first_ms: u64,
    /// The periods that were asked for last, the latest first. The next amount is likely to be in one of them too.
    last: Cell<[(u64, u64); 4]>,
}

impl Calendar {
    /// `params` are each from their date on, and the first from 0. The period that is open at a change runs to its end.
    pub fn new(params: impl IntoIterator<Item = (u64, PeriodParams)>, first_ms: u64) -> Result<Self> {
        let mut calendar = Self { stretches: Vec::new(), first_ms: 0, last: Cell::default() };
        for (from_ms, params) in params {
            let start_ms = if calendar.stretches.is_empty() { 0 } else { calendar.find(from_ms - 1)?.end };
            calendar.stretches.retain(|(earlier_ms, _)| *earlier_ms < start_ms);
            calendar.stretches.push((start_ms, params));
        }
        Ok(Self { first_ms, ..calendar })
    }

    /// That of a reactor, whose params `read` takes from their JSON.
    pub fn of(dated: Dated, id: SignalId, read: impl Fn(&str) -> Result<PeriodParams>) -> Result<Self> {
        let params = dated.params(id).into_iter().map(|(from_ms, json)| Ok((from_ms, read(&json)?)));
        let wires = dated.wires(id).into_iter().filter(|wire| wire.from_ms < wire.until_ms);
        let first_ms = wires.map(|wire| wire.from_ms).min().filter(|_| dated.removed_until_ms(id) == 0);
        Self::new(params.collect::<Result<Vec<_>>>()?, first_ms.unwrap_or(0))
    }

    /// The same, whatever other dated params its kind has.
    pub fn in_graph(graph: &Graph, dated: Dated, id: SignalId) -> Result<Self> {
        Self::of(dated, id, |json| Self::among(graph, json))
    }

    /// Reads its own among any params.
    pub fn among(graph: &Graph, json: &str) -> Result<PeriodParams> {
        #[derive(serde::Deserialize)]
        struct Among {
            zone: Zone,
            period: Period,
            day_from: Option<DayStart>,
        }
        graph.read_params(json).map(|Among { zone, period, day_from }| PeriodParams { zone, period, day_from })
    }

    #[inline]
    pub fn around(&self, time_ms: u64) -> Result<Range<u64>> {
        let last @ [first, second, third, _] = self.last.get();
        let known = last.into_iter().map(|(start_ms, end_ms)| start_ms..end_ms).find(|it| it.contains(&time_ms));
        let keep = |period: &Range<u64>| self.last.set([(period.start, period.end), first, second, third]);
        known.map_or_else(|| self.find(time_ms).inspect(keep), Ok)
    }

    fn find(&self, time_ms: u64) -> Result<Range<u64>> {
        let (PeriodParams { zone, period, day_from }, times) = step_at(&self.stretches, time_ms);
        let [start_ms, end_ms] = zone.around_from(*period, *day_from, time_ms)?;
        Ok(start_ms.max(times.start).max(if self.first_ms < end_ms { self.first_ms } else { 0 })..end_ms)
    }

    /// From which bound of both on its periods are others.
    pub fn differs_from(&self, other: &Self) -> Option<u64> {
        let named =
            |(from_ms, it): &(u64, PeriodParams)| (*from_ms, (String::from(it.zone.clone()), it.period, it.day_from));
        let [own, others] = [self, other].map(|calendar| Vec::from_iter(calendar.stretches.iter().map(named)));
        first_difference(&own, &others)
    }

    /// How often the graph has taken newer rules for its present zone.
    pub fn zone_updates(&self) -> u32 {
        self.stretches.last().map_or(0, |(_, params)| params.zone.updates())
    }
}
