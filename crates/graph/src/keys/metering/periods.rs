//! What `so_far` and `close` share by key: a small row with each key's periods, and one wake-up for each part.

use super::doubts::{doubts_of, is_dated};
use super::grain::{common, period_of};
use super::intake::KeyNews;
use super::pull::join;
use super::{Intake, Sought, Teller};
use crate::keys::{Amounts, KeyMap, KeyedWave, Operator, Operators, Output, PartView, Reach, Run};
use crate::metering::periods::{Booked, Calendar, Periods, book};
use crate::metering::piece::Phase;
use crate::metering::prices::Version;
use crate::{Error, ExactSum, IntSum, Number, Result, SeriesRow, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::ops::Range;

/// What a kind makes of one key's periods.
pub(crate) trait PeriodKind<N: Number>: Send + 'static {
    type Periods: Periods<N> + Default + Serialize + DeserializeOwned;

    /// The sums in which a period's growth is added up.
    fn sums(periods: &mut Self::Periods) -> &mut BTreeMap<u64, Booked<N::Sum>>;

    /// Comes after a wave's amounts.
    fn settle(&self, periods: &mut Self::Periods, doubts: &mut Doubts, now: Now) -> Result<Settled>;

    /// The key's value once its open period has grown to this sum. `None` if that changes nothing.
    fn grown(sum: i64) -> Option<Value>;

    /// All that it has closed or that are due, each with its amount.
    fn statements(&self, _: &Self::Periods, _: Option<&Doubts>, _clock_ms: u64, _name: &str) -> Vec<SeriesRow> {
        Vec::new()
    }
}

pub(crate) struct Now<'a> {
    pub calendar: &'a Calendar,
    pub clock_ms: u64,
    /// The input's error, unless the key's doubts tell which periods that concerns.
    pub input: Result<()>,
    /// The time of the last of the wave's amounts.
    pub last_ms: Option<u64>,
}

pub(crate) struct Settled {
    pub value: Result<Value>,
    /// When the key must be settled again, by the clocks.
    pub due_ms: u64,
    /// Until then, ints in this period only need adding up.
    pub open: Option<Range<u64>>,
}

/// The periods of one key that have an amount which nobody knows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    pub periods: BTreeMap<u64, Booked<IntSum>>,
    /// The starts of those that were last closed in doubt, by their end.
    pub closed: BTreeMap<u64, u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Row {
    due_ms: u64,
    open: Range<u64>,
    /// The open period's sum, which the packed periods lack.
    sum: i64,
    #[serde(serialize_with = "crate::append::put_bytes", deserialize_with = "crate::append::take_bytes")]
    packed: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    pub(super) all: KeyMap<Row>,
    pub(super) doubts: KeyMap<Doubts>,
    /// The keys that are due at once. No other is before `due_ms`.
    backlog: BTreeSet<u64>,
    due_ms: u64,
    /// The clocks of the last run.
    clock_ms: u64,
}

struct ByPeriods<N, K> {
    kind: K,
    /// With the calendars before and after the latest edit.
    setup: Option<(Intake, Result<[Calendar; 2]>)>,
    number: PhantomData<fn(N)>,
}

pub(crate) fn by_periods<N: Number, K: PeriodKind<N>>(kind: K) -> Operators {
    Operators::of(ByPeriods { kind, setup: None, number: PhantomData::<fn(N)> })
}

impl Row {
    pub fn unpack<N: Number, K: PeriodKind<N>>(&self) -> K::Periods {
        let unpack = || postcard::from_bytes(&self.packed).expect("a row has what its kind has packed");
        let mut periods = if self.packed.is_empty() { K::Periods::default() } else { unpack() };
        if self.sum != 0 {
            let empty = Booked { start_ms: self.open.start, ..Booked::default() };
            K::sums(&mut periods).entry(self.open.end).or_insert(empty).amount.add(N::from_int(self.sum));
        }
        periods
    }

    fn pack<N: Number, K: PeriodKind<N>>(mut periods: K::Periods, due_ms: u64, open: Option<Range<u64>>) -> Self {
        let sums = K::sums(&mut periods);
        let sum_of = |open: &Range<u64>| match sums.get(&open.end) {
            Some(booked) => super::grain::as_int::<N>(&booked.amount).filter(|_| booked.start_ms == open.start),
            None => N::IS_EXACT.then_some(0),
        };
        let (sum, open) = open.and_then(|open| Some((sum_of(&open)?, open))).unwrap_or_default();
        sums.remove(&open.end);
        let mut packed = postcard::to_stdvec(&periods).expect("numbers encode");
        packed.shrink_to_fit();
        Self { due_ms, open, sum, packed }
    }

    /// The usual case. Tells whether it applies.
    fn grow(&mut self, amounts: &Amounts) -> bool {
        let add = |sum: i64, run: Run| {
            let mut own = IntSum::from(i128::from(sum));
            run.add_to::<i64>(&mut own);
            own.get().ok().filter(|_| common(run.times(), self.open.clone()) == run.times())
        };
        let is_usual = !self.open.is_empty() && amounts.pieces.is_empty() && amounts.doubts.is_empty();
        is_usual && amounts.runs().try_fold(self.sum, add).map(|sum| self.sum = sum).is_some()
    }
}

/// Adds amounts to their periods, and their doubts to those of the key.
fn add<N: Number>(
    amounts: &Amounts,
    phase: Phase,
    calendar: &Calendar,
    periods: &mut impl Periods<N>,
    doubts: &mut Doubts,
) -> Result<()> {
    let mut sums = Amounts::default();
    let bounds = |time_ms| periods.around(time_ms, calendar).unwrap_or(time_ms..u64::MAX);
    let mut teller = Teller::<N>::new(0, Some(&bounds), &mut sums);
    amounts.runs().for_each(|run| teller.run(run));
    teller.finish();
    for doubt in &amounts.doubts {
        book::<i64>(&doubt.clone().in_phase(phase), &mut doubts.periods, |time_ms| periods.around(time_ms, calendar))?;
    }
    let pieces = sums.runs().flat_map(Run::pieces).chain(sums.pieces.iter().chain(&amounts.pieces).cloned());
    pieces.into_iter().try_for_each(|piece| periods.add(&piece.in_phase(phase), calendar))
}

impl<N: Number, K: PeriodKind<N>> ByPeriods<N, K> {
    /// Books a key's news, and in an edit's wave all that it restates.
    fn follow(
        &self,
        part: PartView,
        news: &mut KeyNews,
        periods: &mut K::Periods,
        doubts: &mut Doubts,
    ) -> Result<&Calendar> {
        let (intake, calendars) = self.setup.as_ref().expect("the wave has begun");
        let [former, calendar] = calendars.as_ref().map_err(Error::clone)?;
        periods.begin(calendar, part.wave.facts.arrival().clock_ms())?;
        if part.wave.facts.is_edit_wave() {
            let from_ms = calendar.differs_from(former);
            let bounds = |time_ms| common(period_of(former, time_ms), period_of(calendar, time_ms));
            let has_old_bounds = calendar.zone_updates() > 0;
            let bounds = if has_old_bounds { None } else { Some(&bounds as &dyn Fn(_) -> _) };
            let sought = Sought { part, key: news.key, times: from_ms.unwrap_or(u64::MAX)..u64::MAX, bounds };
            let mut restated = Amounts::default();
            join(&mut news.lost, intake.restate(Version::Former, &sought, &mut restated));
            restated.undo();
            news.amounts.extend(&restated);
            add(news.amounts, Phase::Former, former, periods, doubts)?;
            from_ms.into_iter().try_for_each(|from_ms| periods.start_anew(from_ms, calendar))?;
            news.amounts.clear();
            join(&mut news.lost, intake.restate(Version::Present, &sought, news.amounts));
        }
        news.amounts.doubts.extend(doubts_of(&news.lost, part.wave));
        add(news.amounts, Phase::Now, calendar, periods, doubts)?;
        doubts.periods.retain(|_, doubt| doubt.amount != IntSum::default());
        Ok(calendar)
    }
}

impl<N: Number, K: PeriodKind<N>> Operator for ByPeriods<N, K> {
    type State = Rows;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        self.setup.get_or_insert_with(|| {
            let (graph, id) = (wave.graph(), wave.facts.reactor());
            let calendar = |dated| Calendar::in_graph(graph, dated, id);
            (Intake::of(wave), calendar(graph.dated_before()).and_then(|it| Ok([it, calendar(graph.dated())?])))
        });
        Reach::None
    }

    fn statements(&self, rows: &Rows, key: u64, clock_ms: u64, name: &str) -> Vec<SeriesRow> {
        let all = |row: &Row| self.kind.statements(&row.unpack::<N, K>(), rows.doubts.get(key), clock_ms, name);
        rows.all.get(key).map(all).unwrap_or_default()
    }

    fn run(&mut self, rows: &mut Rows, part: PartView, out: &mut Output) {
        let (intake, _) = self.setup.as_ref().expect("the wave has begun");
        let (facts, shown, name) = (part.wave.facts, out.shown, part.wave.graph().name(intake.id));
        let (clock_ms, mut due) = (facts.arrival().clock_ms(), Vec::from_iter(std::mem::take(&mut rows.backlog)));
        let is_all_due = clock_ms < std::mem::replace(&mut rows.clock_ms, clock_ms) || facts.is_edit_wave();
        if is_all_due || rows.due_ms <= clock_ms {
            due.extend(
                rows.all.unordered().filter(|(_, row)| is_all_due || row.due_ms <= clock_ms).map(|(key, _)| key),
            );
            let later = rows.all.unordered().map(|(_, row)| row.due_ms).filter(|&due_ms| due_ms > clock_ms);
            rows.due_ms = later.min().unwrap_or(u64::MAX);
        }
        rows.all.prefetch(intake.likely_keys(part));
        intake.each_key(part, shown, due, |mut news| {
            let (key, input) = (news.key, intake.check(part, news.key));
            let row = rows.all.entry(key);
            if !is_all_due && clock_ms < row.due_ms && input.is_ok() && row.grow(news.amounts) {
                return K::grown(row.sum).into_iter().for_each(|value| out.set(key, value));
            }
            let (mut periods, mut doubts) = (row.unpack::<N, K>(), rows.doubts.remove(key).unwrap_or_default());
            let settled = self.follow(part, &mut news, &mut periods, &mut doubts).and_then(|calendar| {
                // Its doubts may all lie before this reactor's wiring.
                let (graph, total) = (facts.graph(), facts.graph().inputs(intake.id)[0]);
                let is_dated =
                    |it: &Error| is_dated(it, graph, total) || (it.is_unknown() && !doubts.periods.is_empty());
                let is_dated = input.as_ref().is_err_and(is_dated);
                let last_ms = news.amounts.times().end.checked_sub(1);
                let now = Now { calendar, clock_ms, input: if is_dated { Ok(()) } else { input }, last_ms };
                self.kind.settle(&mut periods, &mut doubts, now)
            });
            let Settled { value, due_ms, open } =
                settled.unwrap_or_else(|error| Settled { value: Err(error), due_ms: u64::MAX, open: None });
            *row = Row::pack::<N, K>(periods, due_ms, open);
            if !doubts.periods.is_empty() || !doubts.closed.is_empty() {
                rows.doubts.insert(key, doubts);
            }
            if due_ms <= clock_ms {
                _ = rows.backlog.insert(key)
            } else {
                rows.due_ms = rows.due_ms.min(due_ms)
            }
            out.set(key, value.unwrap_or_else(|error| error.into_value(name)));
        });
        if !rows.all.is_empty() {
            out.wake_at_clock(if rows.backlog.is_empty() { rows.due_ms } else { 0 });
        }
    }
}
