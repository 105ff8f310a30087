//! Statements with lines: use by rate, tiers, standing charges and charges on the highest intervals.

use crate::engine::keyed::metering::KeyedInvoices;
use crate::engine::keyed::{Amounts, Operators, Site};
use crate::engine::metering::QUARTER_HOUR_MS;
use crate::engine::metering::invoices::{
    Book, Changed, LineInput, Page, Past, Readings, SpellTable, Terms, by_quarters,
};
use crate::engine::metering::long_spans::LongSpans;
use crate::engine::metering::periods::Stated;
use crate::engine::plain::Facts;
use crate::engine::rows::Asked;
use crate::model::terms::{Invoice, InvoiceParams};
use crate::types::piece::Piece;
use crate::types::traits::{Named, Sort, Traits};
use crate::{
    Custom, Error, ExactSum, Inputs, Number, Reactor, Result, RuleSet, SeriesRow, SignalId, Table, View, Wave,
};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;

/// `invoice`: the statement of the period that it closed last. Each closes when it is due, and again whenever it changes.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Invoices<N: Number = i64> {
    book: Book<N, Table<u64, Stated<Page<N>>>, SpellTable>,
    /// Each input's growth, by the [hash](LineInput::hash) of its name and the quarter hour. Its sources may forget sooner.
    quarters: Table<(u64, u64), N::Sum>,
    /// By the hash of their input. One of no input only opens its periods.
    #[serde(skip_serializing_if = "LongSpans::is_empty", deserialize_with = "crate::types::append::take_if_any")]
    long: LongSpans,
    #[serde(skip)]
    terms: Option<Box<Terms<N>>>,
}

struct KeptFacts<'a, N: Number> {
    facts: Facts<'a>,
    quarters: &'a Table<(u64, u64), N::Sum>,
    long: RefCell<&'a mut LongSpans>,
}

impl<N: Number> Past for KeptFacts<'_, N> {
    fn amounts(&self, input: &LineInput, times: Range<u64>, out: &mut Amounts) -> Option<Range<u64>> {
        let [first, end] = [times.start / QUARTER_HOUR_MS, times.end.div_ceil(QUARTER_HOUR_MS)];
        for ((_, quarter), sum) in self.quarters.range((input.hash, first)..(input.hash, end)) {
            // The first period may begin within a quarter hour.
            let place = Piece::point((quarter + 1) * QUARTER_HOUR_MS - 1, 0);
            Piece::of_sum::<N>(&place, &sum, |piece| out.pieces.push(piece));
        }
        None
    }

    fn puts_off(&self, times: &Range<u64>) -> bool {
        let is_long = LongSpans::is_long(times, self.facts.graph().rule_set());
        is_long.then(|| self.long.borrow_mut().push(0, Piece::span(times.start, times.end, 0))).is_some()
    }

    fn readings(&self, source: SignalId) -> Readings<'_> {
        let series = self.facts.series(source).expect("what a reactor uses is held");
        Readings { series, tracks: self.facts.tracks(source), keys: series.keys().collect() }
    }

    fn changed(&self, source: SignalId) -> Cow<'_, [Changed]> {
        Changed::joined(self.facts.changes(source).filter_map(Changed::of)).into()
    }
}

impl<N: Number> Invoices<N> {
    fn keep(&mut self, hash: u64, amounts: &Amounts) {
        by_quarters::<N>(amounts, 0..u64::MAX, |quarter, growth| {
            let mut sum = self.quarters.get((hash, quarter)).unwrap_or_default();
            sum.add_sum(growth);
            match sum == N::Sum::default() {
                true => self.quarters.remove((hash, quarter)),
                false => self.quarters.insert((hash, quarter), sum),
            };
        });
    }
}

impl<N: Number> Reactor for Invoices<N>
where
    Invoice<N>: Custom,
{
    type Inputs = Inputs<N>;
    type Output = Invoice<N>;
    type Params = InvoiceParams<N>;
    const TRAITS: Traits = Traits {
        dated_params: &["zone", "period", "day_from", "holidays", "meter", "plan", "lines"],
        has_statements: true,
        names_inputs: true,
        ..Traits::of(Sort::Following)
    };

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<Invoice<N>> {
        if wave.is_start() {
            wave.wake_at_clock(0);
            return Ok(Invoice::default());
        }
        let (facts, settle_after_ms) = (inputs.facts(), wave.params().settle_after_ms);
        let terms = self.terms.take().map_or_else(|| Terms::of(facts.graph(), facts.reactor()).map(Box::new), Ok)?;
        let mut news = vec![Amounts::default(); terms.inputs.len() + 1];
        for (id, pieces) in inputs.pieces_by_input() {
            let place = terms.inputs.iter().position(|input| input.id == Some(id)).expect("it is wired");
            for piece in pieces.iter().filter(|it| !it.is_unknown()).cloned() {
                match LongSpans::is_long(&piece.window(), terms.rule_set) {
                    true => self.long.push(terms.inputs[place].hash, piece),
                    false => news[place].pieces.push(piece),
                }
            }
        }
        for (hash, piece) in self.long.take_due(wave.time_ms()) {
            news[terms.inputs.iter().take_while(|input| input.hash != hash).count()].pieces.push(piece);
        }
        terms.inputs.iter().zip(&news).for_each(|(input, amounts)| self.keep(input.hash, amounts));
        let (terms, book) = (&**self.terms.insert(terms), &mut self.book);
        let changed_ms =
            |id| facts.has_news(id).then(|| facts.changes(id).filter_map(|it| it.at_ms).fold(u64::MAX, u64::min));
        let past = KeptFacts::<N> { facts, quarters: &self.quarters, long: RefCell::new(&mut self.long) };
        book.follow(terms, &past, facts, &news, changed_ms)?;
        // A statement would lack an amount that nobody knows, so periods wait until the input is known again.
        inputs.listed().find_map(|input| input.check().err().filter(Error::is_unknown)).map_or(Ok(()), Err)?;
        let waiting_ms = self.long.last_end_ms(&terms.calendar);
        let (closed, due_ms) = book.close_one(terms, wave.clock_ms(), settle_after_ms, waiting_ms);
        wave.wake_at_clock(due_ms.min(self.long.wake_ms(wave.clock_ms())));
        let invoice = closed.unwrap_or_else(|| book.last(terms, waiting_ms))?;
        facts.check_period(&(invoice.start_ms..invoice.end_ms)).map(|()| invoice)
    }

    fn check(params: &Self::Params, _: usize) -> Result<()> {
        params.check()
    }

    fn since(params: &Self::Params) -> RuleSet {
        let periods = params.lines.iter().filter_map(|line| line.each);
        periods.fold(params.period.since(params.day_from), |since, each| since.max(each.since(None)))
    }

    fn is_outdated(&self, rule_set: RuleSet) -> bool {
        self.book.is_outdated(rule_set)
    }

    fn input_of_dates(params: &Self::Params) -> Option<&str> {
        params.meter.as_deref().filter(|_| params.lines.iter().all(|line| line.of != params.meter))
    }

    fn named_inputs(graph: &crate::Graph, params: &str) -> Vec<Named> {
        graph.read_params::<InvoiceParams<N>>(params).map(|params| params.named()).unwrap_or_default()
    }

    fn statements(&self, params: &Self::Params, asked: Asked, Site { graph, id }: Site) -> Vec<SeriesRow> {
        let rows = |terms: Terms<N>| {
            self.book.rows(
                &terms,
                asked,
                params.settle_after_ms,
                self.long.last_end_ms(&terms.calendar),
                graph.name(id),
            )
        };
        Terms::of(graph, id).map(rows).unwrap_or_default()
    }

    fn operators(params: &Self::Params, site: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedInvoices::<N>::new(site, params.settle_after_ms)))
    }
}
