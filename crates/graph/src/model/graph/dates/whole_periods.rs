//! A period goes by the params of its start, and an amount by the wiring of its own date. So a reactor whose params name
//! its inputs would leave amounts out, unless the two agree all through each period.

use super::Settlement;
use super::chronicle::Chronicle;
use super::needs::date;
use super::steps::{Axis, Succession};
use crate::model::calendar::Calendar;
use crate::types::error::excerpt;
use crate::{Error, Graph, GraphError, Result, SignalId, Sort};
use std::collections::BTreeSet;

impl Graph {
    /// Refuses the latest edit if they would not agree after this settlement.
    pub(super) fn check_whole_periods(&self, settlement: &Settlement) -> Result<(), GraphError> {
        let (annals, clock_ms) = (&self.dates.annals, settlement.clock_ms);
        let reactors = annals.chronicles.range(SignalId(self.source_count() as u32)..SignalId(self.len() as u32));
        for (&id, before) in reactors.filter(|(id, _)| self.setup(**id).kind.traits.names_inputs) {
            let amended = annals.amendments.get(&id).map(|it| it.applied_to(before, annals.from_ms, settlement));
            let since_ms = match &amended {
                // New rules of its zone may move the bounds that lie ahead.
                None => clock_ms,
                Some(after) if self.first_ms_by(id, Some(after)) != self.first_ms_by(id, Some(before)) => 0,
                Some(_) => annals.from_ms.unwrap_or(clock_ms).min(clock_ms),
            };
            self.check_periods_of(id, amended.as_ref().unwrap_or(before), since_ms, clock_ms)
                .map_err(|problem| GraphError::about("reactor", self.name(id), problem.to_string()))?;
        }
        Ok(())
    }

    /// The bounds of the periods around this time of all such reactors, rising. Those are the dates at which inputs can change.
    #[doc(hidden)]
    pub fn period_bounds_around(&self, time_ms: u64) -> BTreeSet<u64> {
        let reactors =
            self.reactors_of(Sort::Following).into_iter().filter(|&id| self.setup(id).kind.traits.names_inputs);
        let periods = reactors.flat_map(|id| Calendar::in_graph(self, self.dated(), id)?.around(time_ms));
        periods.flat_map(|period| [period.start, period.end]).collect()
    }

    fn check_periods_of(&self, id: SignalId, chronicle: &Chronicle, since_ms: u64, clock_ms: u64) -> Result<()> {
        let (seats, measures) = (self.seats_by(id, Some(chronicle)), self.measures_by(id, Some(chronicle)));
        let (params, first_ms) = (measures.by(Axis::Clocks), self.first_ms_by(id, Some(chronicle)).unwrap_or(0));
        let periods = params.stretches().map(|(from_ms, _, it)| Ok((from_ms, Calendar::among(self, &it.params)?)));
        let calendar = Calendar::new(periods.collect::<Result<Vec<_>>>()?, first_ms)?;
        let named_at = |time_ms| {
            let named = (self.setup(id).kind.named)(self, &params.at(time_ms).0.params);
            BTreeSet::from_iter(named.into_iter().map(|it| it.input))
        };
        let since_ms = since_ms.max(first_ms);
        let changes = seats.values().flat_map(Succession::times).chain(measures.times());
        let times = BTreeSet::from_iter(changes.chain([since_ms, clock_ms, chronicle.removed_until_ms]));
        for &time_ms in times.range(since_ms..) {
            let (named, at) = (named_at(time_ms), date(time_ms));
            let refuse = |name: &str, problem: String| Err(Error::new(format!("input {:?} {problem}", excerpt(name))));
            if time_ms > first_ms
                && let Some(name) = named.symmetric_difference(&named_at(time_ms - 1)).next()
                && let Some(period) = Some(calendar.around(time_ms - 1)?).filter(|it| it.end != time_ms)
            {
                let [start, end] = [period.start, period.end].map(date);
                let remedy = format!("date that change {start} or {end}, or rewire a total that it reads");
                return refuse(name, format!("would come or go at {at}, but a period keeps its inputs: {remedy}"));
            }
            if let Some(name) = named.iter().find(|name| time_ms >= clock_ms && self.find(name).is_none()) {
                let remedy = "disconnect it first, and remove it once its last period has ended";
                return refuse(name, format!("would be gone at {at}, but a period keeps its inputs: {remedy}"));
            }
            // Before that, a name may have been that of another signal.
            for (&input, steps) in
                seats.iter().filter(|it| self.is_total(*it.0) && time_ms >= chronicle.removed_until_ms)
            {
                let is_wired = !steps.by(Axis::Clocks).at(time_ms).0.is_empty();
                if is_wired != named.contains(self.name(input)) {
                    let state = if is_wired { "wired and not named" } else { "named and not wired" };
                    let remedy = "give its inputs and the params that name them the same date";
                    let problem = format!("would be {state} at {at}, but a period keeps its inputs: {remedy}");
                    return refuse(self.name(input), problem);
                }
            }
        }
        Ok(())
    }
}
