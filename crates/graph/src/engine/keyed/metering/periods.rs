//! What `so_far` and `close` share by key: a small row with each key's periods, and one wake-up for each part.

use super::doubts::{doubts_of, is_dated};
use super::grain::{common, period_of};
use super::intake::KeyNews;
use super::pull::join;
use super::{KeyedIntake, Sought, Teller};
use crate::engine::keyed::{
    Amounts, KeyMap, KeyedWave, Offer, Operator, Operators, Output, PartView, Reach, Run, SlotPlan, Slotted,
};
use crate::engine::metering::periods::{Booked, Calendar, Periods, Stated, book};
use crate::engine::metering::prices::Version;
use crate::engine::rows::Asked;
use crate::model::source::expiry::expired_until_ms;
use crate::storage::store::Lost;
use crate::types::append::append;
use crate::types::piece::Phase;
use crate::{Error, ExactSum, Graph, IntSum, Number, Result, RuleSet, SeriesRow, SignalId, Value};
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
    fn settle(&self, periods: &mut Self::Periods, doubts: &mut Doubts, now: Now) -> Result<SettledPeriod>;

    /// The key's value once its open period has grown to this sum. `None` if that changes nothing.
    fn grown(sum: i64) -> Option<i64>;

    /// These two are for a kind that names a period as [closed last](SettledPeriod::closed). They show a statement of that, and
    /// keep it.
    fn stated(_end_ms: u64, _: Stated<N::Sum>) -> Result<Value> {
        unreachable!("it closes no period")
    }

    fn keep(_: &mut Self::Periods, _end_ms: u64, _: Stated<N::Sum>) {}

    /// All that it has closed or that are due, each with its amount.
    fn statements(&self, _: &Self::Periods, _: Option<&Doubts>, _: Asked, _name: &str) -> Vec<SeriesRow> {
        Vec::new()
    }
}

pub(crate) struct Now<'a> {
    pub calendar: &'a Calendar,
    pub clock_ms: u64,
    /// See [`expired_ms`].
    pub expired_ms: u64,
    /// The input's error, unless the key's doubts tell which periods that concerns.
    pub input: Result<()>,
    /// The time of the last of the wave's amounts.
    pub last_ms: Option<u64>,
}

pub(crate) struct SettledPeriod {
    pub value: Result<Value>,
    /// When the key must be settled again, by the clocks.
    pub due_ms: u64,
    /// Until then, ints in this period only need adding up.
    pub open: Option<Range<u64>>,
    /// Or else the end and the statement of the period that was closed last. Until then, a wave whose ints all lie in
    /// that only closes it again.
    pub closed: Option<(u64, Stated<i64>)>,
}

/// The periods of one key that have an amount which nobody knows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    pub periods: BTreeMap<u64, Booked<IntSum>>,
    /// The starts of those that were last closed in doubt, by their end.
    pub closed: BTreeMap<u64, u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PeriodRow {
    due_ms: u64,
    open: Range<u64>,
    /// That period's sum, which the packed periods lack,
    sum: i64,
    /// and how often it has been closed.
    closings: u64,
    #[serde(serialize_with = "crate::types::append::put_bytes", deserialize_with = "take_packed")]
    packed: Box<[u8]>,
}

fn take_packed<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Box<[u8]>, D::Error> {
    crate::types::append::take_bytes(deserializer).map(Vec::into_boxed_slice)
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PeriodRows {
    pub(super) all: KeyMap<PeriodRow>,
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
    setup: Option<(KeyedIntake, Result<[Calendar; 2]>)>,
    number: PhantomData<fn(N)>,
}

pub(crate) fn by_periods<N: Number, K: PeriodKind<N>>(kind: K) -> Operators {
    Operators::of(ByPeriods { kind, setup: None, number: PhantomData::<fn(N)> })
}

impl PeriodRow {
    pub fn unpack<N: Number, K: PeriodKind<N>>(&self) -> K::Periods {
        let unpack = || postcard::from_bytes(&self.packed).expect("a row has what its kind has packed");
        let mut periods = if self.packed.is_empty() { K::Periods::default() } else { unpack() };
        if let Some(stated) = self.stated::<N>() {
            K::keep(&mut periods, self.open.end, stated);
        } else if self.sum != 0 {
            let empty = Booked { start_ms: self.open.start, ..Booked::default() };
            K::sums(&mut periods).entry(self.open.end).or_insert(empty).amount.add(N::from_int(self.sum));
        }
        periods
    }

    fn stated<N: Number>(&self) -> Option<Stated<N::Sum>> {
        let revision = self.closings.checked_sub(1)?;
        Some(Stated { start_ms: self.open.start, amount: N::sum_of_tally(|| self.sum.into())?, revision })
    }

    fn pack<N: Number, K: PeriodKind<N>>(mut periods: K::Periods, settled: &SettledPeriod) -> Self {
        let (sums, due_ms, open) = (K::sums(&mut periods), settled.due_ms, settled.open.clone());
        let sum_of = |open: &Range<u64>| match sums.get(&open.end) {
            Some(booked) => super::grain::as_int::<N>(&booked.amount).filter(|_| booked.start_ms == open.start),
            None => N::IS_EXACT.then_some(0),
        };
        let (sum, open) = open.and_then(|open| Some((sum_of(&open)?, open))).unwrap_or_default();
        sums.remove(&open.end);
        let mut packed = Vec::with_capacity(256);
        append(&mut packed, &periods).expect("numbers encode");
        let row = Self { due_ms, open, sum, closings: 0, packed: packed[..].into() };
        match settled.closed {
            Some((end_ms, Stated { start_ms, amount, revision })) => {
                Self { open: start_ms..end_ms, sum: amount, closings: revision + 1, ..row }
            }
            None => row,
        }
    }

    /// The usual case of late amounts, which are all of a wave. Tells whether the sum is another, if it applies.
    fn close_again(&mut self, amounts: &Amounts) -> Option<bool> {
        (self.closings > 0 && amounts.pieces.is_empty() && amounts.doubts.is_empty()).then_some(())?;
        let sum = amounts
            .runs()
            .try_fold(i128::from(self.sum), |sum, run| lies_in(run.times(), &self.open).then(|| sum + run.total()))?;
        let has_grown = std::mem::replace(&mut self.sum, sum.try_into().ok()?) != self.sum;
        self.closings += u64::from(has_grown);
        Some(has_grown)
    }
}

#[inline(always)]
fn lies_in(times: Range<u64>, period: &Range<u64>) -> bool {
    period.start <= times.start && times.end <= period.end
}

/// Of the reactor that runs. A doubt without a beginning covers each period since 1970, and issues no first statement
/// for those that end by this time.
pub(super) fn expired_ms(wave: KeyedWave) -> u64 {
    let retain_ms = wave.graph().retain_ms(wave.facts.reactor()).filter(|_| wave.graph().rule_set() >= RuleSet::Five);
    retain_ms.map_or(0, |retain_ms| expired_until_ms(wave.facts.arrival().clock_ms(), retain_ms))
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
    /// Books a key's news, and in an edit's wave all that it restates. Gives the time of the last amount too.
    fn follow(
        &self,
        part: PartView,
        news: &mut KeyNews,
        periods: &mut K::Periods,
        doubts: &mut Doubts,
    ) -> Result<(&Calendar, Option<u64>)> {
        let (intake, calendars) = self.setup.as_ref().expect("the wave has begun");
        let [former, calendar] = calendars.as_ref().map_err(Error::clone)?;
        periods.begin(calendar, part.wave.facts.arrival().clock_ms())?;
        let (is_edit_wave, mut deferred) = (part.wave.facts.is_edit_wave(), Ok(0));
        if news.has_deferred {
            let (phase, calendar) = if is_edit_wave { (Phase::Former, former) } else { (Phase::Now, calendar) };
            intake.each_deferred(part, news.key, |amounts| {
                let add = |end_ms: u64| {
                    add(amounts, phase, calendar, periods, doubts).map(|()| end_ms.max(amounts.times().end))
                };
                deferred = deferred.clone().and_then(add);
            });
        }
        let end_ms = deferred.map(|end_ms| if is_edit_wave { 0 } else { end_ms })?;
        if is_edit_wave {
            let from_ms = calendar.differs_from(former);
            let bounds = |time_ms| common(period_of(former, time_ms), period_of(calendar, time_ms));
            let has_old_bounds = calendar.zone_updates() > 0;
            let bounds = if has_old_bounds { None } else { Some(&bounds as &dyn Fn(_) -> _) };
            let sought = Sought { part, key: news.key, times: from_ms.unwrap_or(u64::MAX)..u64::MAX, bounds };
            let mut restated = Amounts::default();
            join(&mut news.lost, sought.gather(&mut restated, |out| intake.restate(Version::Former, &sought, out)));
            restated.undo();
            news.amounts.extend(&restated);
            add(news.amounts, Phase::Former, former, periods, doubts)?;
            // A period that had only doubts may get a new start too.
            let moved_ms = from_ms.filter(|_| part.wave.graph().rule_set() >= RuleSet::Five);
            for (&end_ms, &start_ms) in moved_ms.iter().flat_map(|from_ms| doubts.closed.range(from_ms + 1..)) {
                K::sums(periods).entry(end_ms).or_insert_with(|| Booked { start_ms, ..Booked::default() });
            }
            from_ms.into_iter().try_for_each(|from_ms| periods.start_anew(from_ms, calendar))?;
            news.amounts.clear();
            join(&mut news.lost, sought.gather(news.amounts, |out| intake.restate(Version::Present, &sought, out)));
        }
        news.amounts.doubts.extend(doubts_of(&news.lost, part.wave));
        add(news.amounts, Phase::Now, calendar, periods, doubts)?;
        doubts.periods.retain(|_, doubt| doubt.amount != IntSum::default());
        Ok((calendar, news.amounts.times().end.max(end_ms).checked_sub(1)))
    }
}

impl<N: Number, K: PeriodKind<N>> Slotted for ByPeriods<N, K> {
    /// The open period's sum and times, and when the key is due.
    type Words = [i64; 4];

    fn pack(rows: &PeriodRows, key: u64) -> Option<Self::Words> {
        let PeriodRow { due_ms, open, sum, .. } = rows.all.get(key).filter(|row| row.closings == 0)?;
        Some([*sum, open.start.cast_signed(), open.end.cast_signed(), due_ms.cast_signed()])
    }

    fn prefetch_key(rows: &PeriodRows, key: u64) {
        rows.all.prefetch([key].into_iter());
    }

    fn expect(rows: &mut PeriodRows, count: usize) {
        rows.all.rows_mut().expect(count);
    }

    fn unpack(rows: &mut PeriodRows, key: u64, [sum, ..]: Self::Words) {
        rows.all.entry(key).sum = sum;
    }

    /// All keys are due once the clocks have gone back.
    fn open(&mut self, rows: &mut PeriodRows, part: PartView) -> bool {
        rows.clock_ms <= part.wave.facts.arrival().clock_ms()
    }

    fn note_skipped(rows: &mut PeriodRows, clock_ms: u64) {
        rows.clock_ms = clock_ms;
    }

    fn run_slots(&mut self, offer: Offer<Self>) {
        let (intake, _) = self.setup.as_ref().expect("the wave has begun");
        let clock_ms = offer.wave().facts.arrival().clock_ms();
        offer.each(intake, |fed, _, [sum, start_ms, end_ms, due_ms], out| {
            let open = start_ms.cast_unsigned()..end_ms.cast_unsigned();
            (clock_ms < due_ms.cast_unsigned() && lies_in(fed.times(), &open)).then_some(())?;
            *sum = fed.added_to(*sum)?;
            K::grown(*sum).into_iter().for_each(|int| out.set(int));
            Some(())
        });
    }
}

impl<N: Number, K: PeriodKind<N>> Operator for ByPeriods<N, K> {
    type State = PeriodRows;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        self.setup.get_or_insert_with(|| {
            let (graph, id) = (wave.graph(), wave.facts.reactor());
            let calendar = |dated| Calendar::in_graph(graph, dated, id);
            (KeyedIntake::of(wave), calendar(graph.dated_before()).and_then(|it| Ok([it, calendar(graph.dated())?])))
        });
        Reach::None
    }

    fn statements(&self, rows: &PeriodRows, key: u64, asked: Asked, name: &str) -> Vec<SeriesRow> {
        let all = |row: &PeriodRow| self.kind.statements(&row.unpack::<N, K>(), rows.doubts.get(key), asked, name);
        rows.all.get(key).map(all).unwrap_or_default()
    }

    fn slot_plan(&self, _: &Graph, _: SignalId) -> Option<SlotPlan> {
        N::IS_EXACT.then(SlotPlan::of::<Self>)
    }

    fn run(&mut self, rows: &mut PeriodRows, part: PartView, out: &mut Output) {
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
        let (mut all, expired_ms) = (rows.all.rows_mut(), expired_ms(part.wave));
        intake.each_key(part, intake.declined(part), shown, due, |mut news| {
            let (key, input) = (news.key, intake.check(part, news.key));
            let row = all.entry(key);
            part.evict::<Self>(key).into_iter().for_each(|[sum, ..]| row.sum = sum);
            let is_calm = !is_all_due && clock_ms < row.due_ms && input.is_ok() && news.lost == Lost::default();
            if is_calm && news.has_deferred && row.closings > 0 {
                intake.add_deferred_runs(part, &mut news);
            }
            if let Some(has_grown) = (is_calm && !news.has_deferred).then(|| row.close_again(news.amounts)).flatten() {
                let value = row.stated::<N>().filter(|_| has_grown).map(|stated| K::stated(row.open.end, stated));
                return value
                    .into_iter()
                    .for_each(|it| out.set(key, it.unwrap_or_else(|error| error.into_value(name))));
            }
            let (mut periods, mut doubts) = (row.unpack::<N, K>(), rows.doubts.remove(key).unwrap_or_default());
            let settled = self.follow(part, &mut news, &mut periods, &mut doubts).and_then(|(calendar, last_ms)| {
                // Its doubts may all lie before this reactor's wiring.
                let (graph, total) = (facts.graph(), facts.graph().inputs(intake.id)[0]);
                let is_dated =
                    |it: &Error| is_dated(it, graph, total) || (it.is_unknown() && !doubts.periods.is_empty());
                let is_dated = input.as_ref().is_err_and(is_dated);
                let now = Now { calendar, clock_ms, expired_ms, input: if is_dated { Ok(()) } else { input }, last_ms };
                self.kind.settle(&mut periods, &mut doubts, now)
            });
            let failed = |error| SettledPeriod { value: Err(error), due_ms: u64::MAX, open: None, closed: None };
            let settled = settled.unwrap_or_else(failed);
            *row = PeriodRow::pack::<N, K>(periods, &settled);
            let SettledPeriod { value, due_ms, .. } = settled;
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
