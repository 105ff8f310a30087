//! Rows as they are written, sent and gathered.

use super::steps::{CUT, RowSteps, Ruler};
use super::{GapQuery, SeriesQuery, coarse, gaps};
use crate::engine::plain::pieces;
use crate::model::source::HeldFacts;
use crate::storage::store::{Lost, Sample, Series, samples};
use crate::types::amounts::Amounts;
use crate::types::piece::Piece;
use crate::types::quality::Grade;
use crate::{Data, Error, Graph, Quality, Result, Value};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub(crate) const FORGOTTEN: &str = "the amounts of this time are not kept";
pub(crate) const UNPRICED: &str = "an amount of this time has no price";
/// Of one key, and of all groups together.
const ROWS_MAX: usize = 2_000_000;
/// A page ends with the key that brings it to so many rows, or to so many amounts that were added up.
pub(super) const PAGE_ROWS: usize = 8192;
const PAGE_AMOUNTS: usize = 2_000_000;
/// What a key counts as, beside those.
const KEY_AMOUNTS: usize = 256;
const USUAL_STEP_MS: u64 = 900_000;
const USUAL_STEPS_MAX: u64 = 40_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeriesRow {
    /// A reading's time, or the start of a step or a period.
    pub at_ms: u64,
    pub value: Value,
    /// The period's end, and the revision.
    pub statement: Option<(u64, u64)>,
    /// The further fields of an `invoice`'s statement, or a reading's [estimate](Self::estimate) and [key](Self::key), as a JSON object.
    pub details: Option<Arc<str>>,
}

/// What a source's row tells of an estimate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EstimateRow {
    pub quality: Quality,
    /// The end of its interval.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub until_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct ReadingDetails {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<u64>,
    #[serde(flatten)]
    estimate: Option<EstimateRow>,
}

impl SeriesRow {
    fn of_reading(&self) -> Option<ReadingDetails> {
        serde_json::from_str(self.details.as_deref().filter(|_| self.statement.is_none())?).ok()
    }

    /// Among the readings of all keys of a plain source: its own, unless that is 0.
    pub fn key(&self) -> Option<u64> {
        self.of_reading()?.key
    }

    /// `None` unless it is the row of an estimate.
    pub fn estimate(&self) -> Option<EstimateRow> {
        self.of_reading()?.estimate
    }

    /// The form that clients see: `[at_ms, value]`, the same with the fields of an estimate, or a statement.
    pub fn as_json(&self) -> impl Serialize + '_ {
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Json<V> {
            Pair(u64, V),
            Estimate(u64, V, EstimateRow),
            Statement {
                start_ms: u64,
                end_ms: u64,
                amount: V,
                revision: u64,
                #[serde(flatten)]
                details: Option<serde_json::Map<String, serde_json::Value>>,
            },
        }
        let details = self.statement.and(self.details.as_deref()).and_then(|text| serde_json::from_str(text).ok());
        match (self.at_ms, self.value.as_json(), self.statement) {
            (start_ms, amount, Some((end_ms, revision))) => {
                Json::Statement { start_ms, end_ms, amount, revision, details }
            }
            (at_ms, value, None) => match self.estimate() {
                Some(estimate) => Json::Estimate(at_ms, value, estimate),
                None => Json::Pair(at_ms, value),
            },
        }
    }
}

/// Some keys' rows. A key is in only one page, and in none if it has no rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RowPage {
    pub keys: Vec<(u64, Vec<SeriesRow>)>,
    /// Updates from before this time, and within the query's, are missing since they are not kept.
    pub forgotten_until_ms: Option<u64>,
    sums: SheetSums,
}

/// By key. A signal has only one sort.
#[derive(Clone, Default, Serialize, Deserialize)]
struct SheetSums {
    ints: BTreeMap<u64, RowSteps<i64>>,
    floats: BTreeMap<u64, RowSteps<f64>>,
}

impl SheetSums {
    fn take_rows(&mut self, ruler: &Ruler, name: &str) -> Option<(u64, Vec<SeriesRow>)> {
        let of_ints = self.ints.pop_first().map(|(key, steps)| (key, steps.into_rows(ruler, name)));
        of_ints.or_else(|| self.floats.pop_first().map(|(key, steps)| (key, steps.into_rows(ruler, name))))
    }

    fn len(&self) -> usize {
        self.ints.values().map(RowSteps::len).chain(self.floats.values().map(RowSteps::len)).sum()
    }
}

impl RowPage {
    pub fn row_count(&self) -> usize {
        self.keys.iter().map(|(_, rows)| rows.len()).sum()
    }

    /// For rows that must be in memory together.
    pub(super) fn check_count(rows: usize) -> Result<()> {
        let cause =
            || format!("the series has more than {ROWS_MAX} rows: ask for one key, longer steps or a shorter time");
        if rows > ROWS_MAX { Err(Error::new(cause())) } else { Ok(()) }
    }
}

/// A page that is being written.
pub(crate) struct Sheet<'a> {
    pub query: &'a SeriesQuery,
    /// See [`Series::skew_ms`].
    pub skew_ms: u64,
    graph: &'a Graph,
    ruler: Ruler,
    is_float: bool,
    /// Steps that are finer than what is kept.
    untold: Vec<Range<u64>>,
    page: RowPage,
    rows: usize,
    amounts: usize,
}

macro_rules! with_steps {
    ($sheet:expr, $key:expr, |$steps:ident| $body:expr) => {{
        let is_float = $sheet.is_float;
        if is_float {
            let $steps = $sheet.page.sums.floats.entry($key).or_default();
            $body
        } else {
            let $steps = $sheet.page.sums.ints.entry($key).or_default();
            $body
        }
    }};
}

impl<'a> Sheet<'a> {
    pub fn new(query: &'a SeriesQuery, graph: &'a Graph) -> Self {
        let own = graph.value_type(query.signal);
        let is_keyed_output = own.is_keyed() && !graph.is_source(query.signal);
        let is_float =
            if is_keyed_output { graph.setup(query.signal).kind.ports[0].value_type } else { own } == f64::TYPE;
        let reads_inputs = query.step_ms.is_some() && (query.is_scattered || !graph.gathers(query.signal));
        let untold = if reads_inputs && graph.has_keys() {
            coarse::untold(graph, query.signal, &query.ruler())
        } else {
            Vec::new()
        };
        Self {
            query,
            skew_ms: 0,
            graph,
            untold,
            ruler: query.ruler(),
            is_float,
            page: RowPage::default(),
            rows: 0,
            amounts: 0,
        }
    }

    /// Those in which to look for its amounts, since an undated one is found by its wave's time.
    pub fn times(&self) -> Range<u64> {
        self.query.times.start.saturating_sub(self.skew_ms)..self.query.times.end.saturating_add(self.skew_ms)
    }

    /// Gives the times around one that no step cuts.
    pub fn bounds(&self) -> impl Fn(u64) -> Range<u64> + use<> {
        let ruler = self.ruler.clone();
        move |time_ms| match time_ms {
            _ if time_ms < ruler.times.start => 0..ruler.times.start,
            _ if time_ms >= ruler.times.end => ruler.times.end..u64::MAX,
            _ => ruler.around(time_ms),
        }
    }

    /// An undated amount goes by the clocks, if the query of that time is sure to find it.
    fn dated<'p>(&self, piece: &'p Piece) -> Cow<'p, Piece> {
        match piece.arrival.is_some_and(|it| (1..=self.skew_ms).contains(&it.behind_ms.unsigned_abs())) {
            true => Cow::Owned(Piece { arrival: None, ..piece.clone() }),
            false => Cow::Borrowed(piece),
        }
    }

    /// A plain signal's amounts are all of key 0.
    pub fn add_piece(&mut self, key: u64, piece: &Piece) {
        self.amounts += 16;
        let piece = self.dated(piece);
        with_steps!(self, key, |steps| steps.add_piece(&piece, &self.ruler));
    }

    pub fn add_amounts(&mut self, key: u64, amounts: &Amounts) {
        // A bill gives sums, and does not tell how many amounts it has priced for them.
        self.amounts +=
            (self.query.times.end.saturating_sub(self.query.times.start) / USUAL_STEP_MS).min(USUAL_STEPS_MAX) as usize;
        for run in amounts.runs() {
            self.amounts += run.ints.len();
            with_steps!(self, key, |steps| steps.add_run(run, &self.ruler));
        }
        amounts.pieces.iter().for_each(|piece| self.add_piece(key, piece));
        for doubt in &amounts.doubts {
            let doubt = self.dated(doubt);
            with_steps!(self, key, |steps| steps.add_doubt(&doubt, &self.ruler));
        }
    }

    /// The steps that these times touch show an error.
    pub fn make_unknown(&mut self, key: u64, times: Range<u64>, cause: &str) {
        if times.start.max(self.query.times.start) < times.end.min(self.query.times.end) {
            with_steps!(self, key, |steps| steps.make_unknown(times, cause));
        }
    }

    /// Follows each key's amounts or readings.
    pub fn lose(&mut self, key: u64, Lost { dated, undated }: Lost) {
        self.untold.clone().into_iter().for_each(|times| self.make_unknown(key, times, CUT));
        for times in dated.into_iter().chain(undated) {
            if self.query.step_ms.is_some() {
                self.make_unknown(key, times, FORGOTTEN);
            } else if times.start.max(self.query.times.start) < times.end.min(self.query.times.end) {
                self.page.forgotten_until_ms = self.page.forgotten_until_ms.max(Some(times.end));
            }
        }
    }

    /// While what the reactor has `shown` is unknown, and for no particular period, any statement may be out of date.
    pub fn push_statements(&mut self, key: u64, rows: Vec<SeriesRow>, shown: Option<&Value>, name: &str) {
        let is_unknown = |error: Error| error.is_unknown() && error.dated_by() != Some(name);
        let unknown = shown.filter(|shown| shown.is_error() && i64::from_value(shown).is_err_and(is_unknown));
        for row in rows {
            let details = row.details.filter(|_| unknown.is_none());
            self.push(key, SeriesRow { value: unknown.cloned().unwrap_or(row.value), details, ..row });
        }
    }

    /// Each key's must come together.
    pub fn push(&mut self, key: u64, row: SeriesRow) {
        self.rows += 1;
        match self.page.keys.last_mut().filter(|(last, _)| *last == key) {
            _ if !self.query.times.contains(&row.at_ms) => {}
            Some((_, rows)) if rows.len() <= ROWS_MAX => rows.push(row),
            Some(_) => {}
            None => self.page.keys.push((key, vec![row])),
        }
    }

    /// Adds a source's updates of one key to the rows of another. Those that are `held` until their time are no growth yet.
    pub fn read_source(&mut self, series: &Series, held: Option<&HeldFacts>, of_key: u64, key: u64) {
        if let Some(GapQuery { every_ms }) = self.query.gaps {
            // A key without gaps has no rows, and yet fills the page's share of work.
            self.amounts += series
                .len(Some(of_key))
                .min(self.query.times.end.saturating_sub(self.query.times.start) / USUAL_STEP_MS)
                as usize;
            let gaps = gaps::gaps(series, of_key, self.query.times.clone(), every_ms);
            return gaps.into_iter().for_each(|gap| self.push(key, gap.into_row()));
        }
        let own_key = Some(of_key).filter(|_| of_key != key && self.query.key.is_none());
        let reading = |sample, grade| reading(sample, grade, own_key);
        let held = held.filter(|_| self.query.step_ms.is_none());
        let foreseen = held.and_then(|held| held.foreseen(&series.dated, of_key, self.times(), self.graph.rule_set()));
        let has_dated = foreseen.is_some();
        for datum in foreseen.into_iter().flatten() {
            let grade = datum.grade();
            samples([datum].into_iter()).for_each(|sample| self.push(key, reading(sample, grade)));
        }
        series.graded_of(of_key, self.times(), |kept, grade| match (kept, self.query.step_ms) {
            (Ok(_) | Err(Sample { arrival: None, .. }), _) if has_dated => {}
            (Ok(run), Some(_)) => {
                self.amounts += run.ints.len();
                with_steps!(self, key, |steps| steps.add_run(run, &self.ruler));
            }
            (Err(sample), Some(_)) => self.add_piece(key, &pieces::of_sample(sample)),
            (Ok(run), None) => (0..run.ints.len()).for_each(|step| self.push(key, reading(run.sample(step), grade))),
            (Err(sample), None) => self.push(key, reading(sample, grade)),
        });
    }

    /// To be called after each key. Tells whether the page has room for another.
    pub fn end_key(&mut self) -> bool {
        self.amounts += KEY_AMOUNTS;
        while !self.query.is_scattered
            && let Some((key, rows)) = self.page.sums.take_rows(&self.ruler, self.graph.name(self.query.signal))
        {
            self.rows += rows.len();
            self.page.keys.extend((!rows.is_empty()).then_some((key, rows)));
        }
        self.rows < PAGE_ROWS && self.amounts < PAGE_AMOUNTS
    }

    pub fn finish(mut self) -> Result<RowPage> {
        self.end_key();
        self.page.keys.iter_mut().for_each(|(_, rows)| rows.sort_by_key(|row| row.at_ms));
        self.page.keys.iter().try_for_each(|(_, rows)| RowPage::check_count(rows.len())).map(|()| self.page)
    }
}

fn reading(Sample { time_ms, until_ms, value, .. }: Sample, grade: Grade, key: Option<u64>) -> SeriesRow {
    let estimate = (grade != Grade::Actual).then_some(EstimateRow { quality: Quality::Estimated, until_ms });
    let details = (key.is_some() || estimate.is_some()).then_some(ReadingDetails { key, estimate });
    let details = details.map(|it| serde_json::to_string(&it).expect("numbers encode").into());
    SeriesRow { at_ms: time_ms, value, statement: None, details }
}

/// Adds up the shares that the parts of a gathering kind's input have in the rows of a [scattered](SeriesQuery::is_scattered) query.
pub struct Gathering {
    ruler: Ruler,
    name: Arc<str>,
    sums: SheetSums,
}

impl Gathering {
    pub fn new(query: &SeriesQuery, graph: &Graph) -> Self {
        Self { ruler: query.ruler(), name: graph.name(query.signal).into(), sums: SheetSums::default() }
    }

    pub fn add(&mut self, RowPage { sums, .. }: RowPage) -> Result<()> {
        sums.ints.into_iter().for_each(|(key, steps)| self.sums.ints.entry(key).or_default().add(steps));
        sums.floats.into_iter().for_each(|(key, steps)| self.sums.floats.entry(key).or_default().add(steps));
        RowPage::check_count(self.sums.len())
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.sums.ints.values().map(RowSteps::bytes).chain(self.sums.floats.values().map(RowSteps::bytes)).sum()
    }

    /// Once all shares are in.
    pub fn next_page(&mut self) -> Option<RowPage> {
        let (mut page, mut count) = (RowPage::default(), 0);
        while count < PAGE_ROWS
            && let Some((key, rows)) = self.sums.take_rows(&self.ruler, &self.name)
        {
            count += rows.len();
            page.keys.extend((!rows.is_empty()).then_some((key, rows)));
        }
        (count > 0).then_some(page)
    }
}
