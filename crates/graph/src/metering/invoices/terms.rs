//! What an `invoice` charges in each period, over all its edits.

use super::grid::Grid;
use super::readings::plan_in;
use crate::metering::periods::Calendar;
use crate::metering::{QUARTER_HOUR_MS, first_difference, step_at};
use crate::standard::{InvoiceParams, PeriodParams};
use crate::traits::Purpose;
use crate::{Dated, Graph, Number, PriceForm, Result, SignalId, Term};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// Of all grids that are kept at hand: about two years.
const QUARTERS_MAX: usize = 70_000;

pub(crate) struct Terms<N> {
    pub calendar: Calendar,
    /// The running totals that it has ever had.
    pub inputs: Vec<Input>,
    /// Those that have ever been its meter or its plan.
    pub sources: Vec<Input>,
    /// The start of the first period that the latest edit has changed.
    pub(super) edited_ms: Option<u64>,
    /// Whether it has changed the `initial` of a plan.
    pub(super) is_replanned: bool,
    pub(super) no_meter: Option<f64>,
    editions: Vec<(u64, Edition<N>)>,
    grids: RefCell<Grids>,
}

/// By their periods, with how many quarter hours they have together.
type Grids = (BTreeMap<(u64, u64), Arc<Grid>>, usize);

pub(crate) struct Input {
    /// Of its name, which outlasts an edit.
    pub hash: u64,
    /// `None` once it is removed.
    pub id: Option<SignalId>,
    /// Some line tells its amounts from their sum over a period.
    pub is_fine: bool,
}

/// The params that hold for some periods.
pub(super) struct Edition<N> {
    pub params: InvoiceParams<N>,
    /// For each line, its place among the inputs.
    pub inputs: Vec<Option<usize>>,
    /// These two are places among the sources.
    pub meter: Option<usize>,
    pub plan: Option<usize>,
    /// What holds before the plan's first reading, each from its quarter hour on.
    pub first_plans: Vec<(u64, Option<u32>)>,
}

fn first_plans(dated: Dated, source: SignalId) -> Vec<(u64, Option<u32>)> {
    let unwritten = |form: &PriceForm| match form.terms() {
        [Term::Source { unwritten, .. }] => plan_in(unwritten),
        _ => None,
    };
    dated
        .price_forms(source)
        .iter()
        .map(|(from_ms, form)| (from_ms.div_ceil(QUARTER_HOUR_MS), unwritten(form)))
        .collect()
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
        let (inputs, sources, mut editions) = (list(true), list(false), Vec::new());
        let input = |&name: &&str| Input {
            hash: xxh3_64(name.as_bytes()),
            id: graph.find(name).filter(|it| wired.contains(it)),
            is_fine: named.iter().any(|it| it.input == name && it.purpose == Purpose::EachAmount),
        };
        let held = BTreeSet::from_iter(graph.named_sources(id).map(|(source, _)| source));
        let source = |name: &&str| Input { id: graph.find(name).filter(|it| held.contains(it)), ..input(name) };
        let mut is_replanned = false;
        for (from_ms, json) in dated.params(id) {
            let params: InvoiceParams<N> = graph.read_params(&json)?;
            let place = |names: &[&str], name: &Option<String>| names.binary_search(&name.as_deref()?).ok();
            let (meter, plan) = (place(&sources, &params.meter), place(&sources, &params.plan));
            let mapping = plan.and_then(|place| source(&sources[place]).id);
            let [former, first_plans] = [before, dated].map(|it| mapping.map_or(Vec::new(), |id| first_plans(it, id)));
            is_replanned |= former != first_plans;
            let inputs = params.lines.iter().map(|line| place(&inputs, &line.of)).collect();
            editions.push((from_ms, Edition { params, inputs, meter, plan, first_plans }));
        }
        let periods = editions.iter().map(|(from_ms, Edition { params, .. })| {
            (*from_ms, PeriodParams { zone: params.zone.clone(), period: params.period })
        });
        let calendar = Calendar::new(periods, dated.first_ms(id))?;
        let edited_ms = match first_difference(&before.params(id), &dated.params(id)) {
            _ if before.first_ms(id) != calendar.first_ms => Some(0),
            Some(from_ms) if from_ms > calendar.first_ms => Some(calendar.around(from_ms - 1)?.end),
            from_ms => from_ms.map(|_| 0),
        };
        let (inputs, sources) = (inputs.iter().map(input).collect(), sources.iter().map(source).collect());
        let InvoiceParams::<N> { no_meter, .. } = graph.read_params(graph.params(id))?;
        Ok(Self { calendar, inputs, sources, edited_ms, is_replanned, no_meter, editions, grids: RefCell::default() })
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
        let (grids, quarters) = &mut *self.grids.borrow_mut();
        if let Some(grid) = grids.get(&(period.start, period.end)) {
            return Ok(grid.clone());
        }
        if *quarters > QUARTERS_MAX {
            (*grids, *quarters) = Default::default();
        }
        let grid = Arc::new(Grid::new(&self.edition(period.start).params, period)?);
        *quarters += grid.len();
        grids.insert((period.start, period.end), grid.clone());
        Ok(grid)
    }
}
