//! What an `invoice` charges in each period, over all its edits.

use super::grid::Grid;
use super::readings::ReadingPlan;
use super::sources::{Source, seams, trackings};
use crate::engine::metering::periods::Calendar;
use crate::engine::metering::{QUARTER_HOUR_MS, first_difference, step_at};
use crate::model::source::dials::DialRules;
use crate::model::terms::{InvoiceParams, PeriodParams};
use crate::types::traits::Purpose;
use crate::{Dated, Graph, Number, PriceForm, Result, RuleSet, SignalId, Term};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// Of all grids that are kept at hand, without keys and with them. Each key may need them all in one wave.
const GRID_BYTES_MAX: [usize; 2] = [1 << 20, 64 << 20];

pub(crate) struct Terms<N> {
    pub calendar: Calendar,
    /// The running totals that it has ever had.
    pub inputs: Vec<LineInput>,
    /// Those that have ever been its meter or its plan.
    pub sources: Vec<Source>,
    /// The start of the first period that the latest edit has changed.
    pub(super) edited_ms: Option<u64>,
    /// Whether it has changed the `initial` of a plan.
    pub(super) is_replanned: bool,
    pub rule_set: RuleSet,
    editions: Vec<(u64, Edition<N>)>,
    grids: RefCell<Grids>,
    grid_bytes_max: usize,
}

/// By their periods, with how many bytes they have together.
type Grids = (BTreeMap<(u64, u64), Arc<Grid>>, usize);

type Places<'a> = BTreeMap<&'a str, Range<usize>>;

pub(crate) struct LineInput {
    /// Of its name, which outlasts an edit.
    pub hash: u64,
    /// `None` once it is removed.
    pub id: Option<SignalId>,
    /// Some line tells its amounts from their sum over a period.
    pub is_fine: bool,
    /// The times in which its lines have charged for a signal of its name that is gone.
    pub removed: Range<u64>,
}

/// The params that hold for some periods.
pub(super) struct Edition<N> {
    pub params: InvoiceParams<N>,
    /// For each line, its place among the inputs.
    pub inputs: Vec<Option<usize>>,
    /// These two are the places among the sources of all that have had the name, the oldest first.
    pub meter: Option<Range<usize>>,
    pub plan: Option<Range<usize>>,
    /// What holds before the plan's first reading, each from its quarter hour on.
    pub first_plans: Vec<(u64, ReadingPlan)>,
}

impl<N> Edition<N> {
    /// The sources from whose first reading `each` counts.
    pub fn counted(&self) -> Option<Range<usize>> {
        self.meter.clone().or(self.plan.clone())
    }
}

fn first_plans(dated: Dated, source: SignalId, rule_set: RuleSet) -> Vec<(u64, ReadingPlan)> {
    let unwritten = |form: &PriceForm| match form.terms() {
        [Term::Source { unwritten, .. }] if unwritten.is_error() && rule_set >= RuleSet::Five => ReadingPlan::Missing,
        [Term::Source { unwritten, .. }] => ReadingPlan::of(unwritten),
        _ => ReadingPlan::Other,
    };
    dated
        .price_forms(source)
        .iter()
        .map(|(from_ms, form)| (from_ms.div_ceil(QUARTER_HOUR_MS), unwritten(form)))
        .collect()
}

/// The hull of the times in which the params have this name. A name comes and goes only between periods.
fn times_of<N: Number>(name: &str, all: &[(u64, InvoiceParams<N>)]) -> Range<u64> {
    let naming = all.iter().filter(|(_, params)| params.named().iter().any(|it| it.input == name));
    naming.map(|(from_ms, _)| step_at(all, *from_ms).1).reduce(|one, next| one.start..next.end).unwrap_or_default()
}

impl<N: Number> Terms<N> {
    pub fn of(graph: &Graph, id: SignalId) -> Result<Self> {
        let (dated, before, named) = (graph.dated(), graph.dated_before(), graph.named_inputs(id));
        let wired = BTreeSet::from_iter([before, dated].iter().flat_map(|it| it.wires(id)).map(|wire| wire.input));
        let list = |are_totals: bool| {
            let named = named.iter().filter(|it| it.purpose.takes_amounts() == are_totals).map(|it| &*it.input);
            let totals = wired.iter().filter(|&&it| are_totals && graph.is_total(it)).map(|&it| graph.name(it));
            Vec::from_iter(BTreeSet::from_iter(named.chain(totals)))
        };
        let (inputs, rule_set) = (list(true), graph.rule_set());
        let read = |(from_ms, json): (u64, Arc<str>)| Ok((from_ms, graph.read_params(&json)?));
        let all = dated.params(id).into_iter().map(read).collect::<Result<Vec<(u64, InvoiceParams<N>)>>>()?;
        let input = |&name: &&str| {
            let (input, times) = (graph.find(name).filter(|it| wired.contains(it)), times_of(name, &all));
            let wires = dated.wires(id).into_iter().filter(|it| Some(it.input) == input && it.from_ms < it.until_ms);
            // Version 4 wired the namesake of a replaced total for all times.
            let replaced_ms = input.and_then(|input| dated.unwired_until_ms(input)).unwrap_or(0);
            let starts = wires.map(|it| it.from_ms.max(replaced_ms));
            LineInput {
                hash: xxh3_64(name.as_bytes()),
                id: input,
                is_fine: named.iter().any(|it| it.input == name && it.purpose == Purpose::EachAmount),
                removed: times.start..starts.fold(dated.removed_until_ms(id).min(times.end), u64::min),
            }
        };
        let (sources, places) = Self::sources(graph, id, list(false), &all)?;
        let (mut editions, mut is_replanned) = (Vec::new(), false);
        for (from_ms, params) in all.iter().cloned() {
            let [meter, plan] = [&params.meter, &params.plan].map(|name| places.get(name.as_deref()?).cloned());
            let mapping = plan.as_ref().and_then(|places| sources[places.end - 1].id);
            let [former, first_plans] =
                [before, dated].map(|it| mapping.map_or(Vec::new(), |id| first_plans(it, id, rule_set)));
            is_replanned |= former != first_plans;
            let inputs = params.lines.iter().map(|line| inputs.binary_search(&line.of.as_deref()?).ok()).collect();
            editions.push((from_ms, Edition { params, inputs, meter, plan, first_plans }));
        }
        let periods = editions.iter().map(|(from_ms, Edition { params, .. })| {
            (*from_ms, PeriodParams { zone: params.zone.clone(), period: params.period, day_from: params.day_from })
        });
        let calendar = Calendar::new(periods, dated.first_ms(id))?;
        let edited_ms = match first_difference(&before.params(id), &dated.params(id)) {
            _ if before.first_ms(id) != calendar.first_ms => Some(0),
            Some(from_ms) if from_ms > calendar.first_ms => Some(calendar.around(from_ms - 1)?.end),
            from_ms => from_ms.map(|_| 0),
        };
        let (names, removed_ms) = (inputs, dated.removed_until_ms(id));
        let (mut inputs, grids) = (Vec::from_iter(names.iter().map(input)), RefCell::default());
        let gone =
            names.iter().zip(&inputs).filter(|(_, it)| !it.removed.is_empty()).map(|it| times_of(it.0, &all).end);
        // Until version 5 is in force, nothing tells which total was replaced.
        if gone.chain(sources.iter().filter(|it| it.id.is_none()).map(|it| it.times.end)).all(|it| it < removed_ms) {
            inputs.iter_mut().for_each(|input| input.removed = 0..removed_ms);
        }
        let grid_bytes_max = GRID_BYTES_MAX[usize::from(graph.space(id).is_some())];
        Ok(Self { calendar, inputs, sources, edited_ms, is_replanned, rule_set, editions, grids, grid_bytes_max })
    }

    /// All that have had these names, and each name's places among them.
    fn sources<'a>(
        graph: &Graph,
        invoice: SignalId,
        names: Vec<&'a str>,
        all: &[(u64, InvoiceParams<N>)],
    ) -> Result<(Vec<Source>, Places<'a>)> {
        let InvoiceParams::<N> { no_meter, .. } = graph.read_params(graph.params(invoice))?;
        let held = BTreeSet::from_iter(graph.named_sources(invoice).map(|(source, _)| source));
        let (mut sources, mut places) = (Vec::new(), Places::new());
        for name in names {
            let (first, until_ms) = (sources.len(), times_of(name, all).end);
            for bearer in graph.bearers(name) {
                let (id, times) = (bearer.id.filter(|it| held.contains(it)), bearer.from_ms..until_ms);
                let [trackings, needed] =
                    [false, true].map(|if_needed| id.map_or(Vec::new(), |id| trackings(graph, invoice, id, if_needed)));
                let seams = seams(graph, invoice, &needed);
                let dial = id.and_then(|id| DialRules::of(graph, id));
                sources.push(Source { hash: bearer.hash, id, times, no_meter, trackings, needed, dial, seams });
            }
            places.insert(name, first..sources.len());
        }
        Ok((sources, places))
    }

    /// Those of a name's sources that had it before this time.
    pub(super) fn sources_before(&self, places: &Range<usize>, time_ms: u64) -> impl Iterator<Item = &Source> {
        self.sources[places.clone()].iter().take_while(move |source| source.times.start < time_ms)
    }

    /// Those that have been the meter by the end of this period.
    pub(super) fn meters(&self, period: &Range<u64>) -> impl Iterator<Item = &Source> {
        let (places, end_ms) = (self.edition(period.start).meter.as_ref(), period.end);
        places.into_iter().flat_map(move |places| self.sources_before(places, end_ms))
    }

    /// Whether the source of this place is the meter of any period.
    pub(super) fn is_meter(&self, source: usize) -> bool {
        self.editions().any(|(it, _)| it.meter.as_ref().is_some_and(|all| all.contains(&source)))
    }

    /// The source whose readings a [tip](super::Tip) follows: the last that is a meter, unless it is a plan too.
    pub fn present_meter(&self) -> Option<&Source> {
        let (place, source) =
            self.sources.iter().enumerate().rfind(|&(at, it)| it.id.is_some() && self.is_meter(at))?;
        let is_plan = self.editions().any(|(it, _)| it.plan.as_ref().is_some_and(|all| all.contains(&place)));
        (!is_plan).then_some(source)
    }

    /// Whether its lines need only each period's sum of one total of ints.
    pub fn only_adds_up(&self) -> bool {
        let is_coarse =
            |edition: &Edition<N>| !edition.params.lines.iter().any(|line| line.of.is_some() && line.is_fine());
        N::IS_EXACT && self.inputs.len() == 1 && self.editions.iter().all(|(_, edition)| is_coarse(edition))
    }

    /// A period goes by the params of its start.
    pub(super) fn edition(&self, start_ms: u64) -> &Edition<N> {
        step_at(&self.editions, start_ms).0
    }

    /// Each with its times.
    pub(super) fn editions(&self) -> impl Iterator<Item = (&Edition<N>, Range<u64>)> {
        self.editions.iter().map(|(from_ms, _)| step_at(&self.editions, *from_ms))
    }

    pub(super) fn grid(&self, period: &Range<u64>) -> Result<Arc<Grid>> {
        let (grids, bytes) = &mut *self.grids.borrow_mut();
        if let Some(grid) = grids.get(&(period.start, period.end)) {
            return Ok(grid.clone());
        }
        while *bytes > self.grid_bytes_max
            && let Some((_, oldest)) = grids.pop_first()
        {
            *bytes -= oldest.bytes();
        }
        let grid = Arc::new(Grid::new(&self.edition(period.start).params, period)?);
        *bytes += grid.bytes();
        grids.insert((period.start, period.end), grid.clone());
        Ok(grid)
    }
}
