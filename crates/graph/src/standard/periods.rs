//! The kinds that divide a running total, such as a bill, into the periods of a local calendar.

use crate::engine::keyed::metering::{KeyedClose, KeyedSoFar, by_periods};
use crate::engine::keyed::{Operators, Site};
use crate::engine::metering::long_spans::LongSpans;
use crate::engine::metering::periods::{Calendar, Periods, RecentPeriods, Stated, Statements};
use crate::engine::plain::Facts;
use crate::engine::rows::Asked;
use crate::model::terms::{Closing, PeriodParams, Statement};
use crate::past::seam::Opening;
use crate::types::calendar::{DayStart, Period, Zone};
use crate::types::piece::{Phase, Piece};
use crate::types::traits::{Sort, Traits};
use crate::{
    Custom, Data, Dated, Error, ExactSum, Feeds, Input, Number, Reactor, Result, RuleSet, SeriesRow, SetAside, View,
    Wave,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;
use std::ops::Range;

/// Longer periods are too few to make even a [long span](LongSpans) slow.
const SHORT_PERIOD_MS_MAX: u64 = 3_600_000;

const TRAITS: Traits = Traits { dated_params: &["zone", "period", "day_from"], ..Traits::of(Sort::Following) };

/// For a [`Close`] that waits for late readings.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettlingParams {
    pub zone: Zone,
    pub period: Period,
    /// Midnight, if left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub day_from: Option<DayStart>,
    /// A period first closes this long after its end.
    pub settle_after_ms: u64,
}

/// The params of a [`Close`]: [`PeriodParams`] or [`SettlingParams`].
pub trait Settling: DeserializeOwned + Send + Sync + 'static {
    fn calendar(&self) -> PeriodParams;
    fn settle_after_ms(&self) -> u64;
}

impl Settling for PeriodParams {
    fn calendar(&self) -> PeriodParams {
        self.clone()
    }

    fn settle_after_ms(&self) -> u64 {
        0
    }
}

impl Settling for SettlingParams {
    fn calendar(&self) -> PeriodParams {
        PeriodParams { zone: self.zone.clone(), period: self.period, day_from: self.day_from }
    }

    fn settle_after_ms(&self) -> u64 {
        self.settle_after_ms
    }
}

impl<N> Feeds<Statement<N>> for Closing<N> {}

/// What both kinds keep to follow their input.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Follower<N: Number> {
    /// Of a level. What it grows by during an error counts when it has a value again.
    last_good: Option<N>,
    opening: Option<Box<Opening<N>>>,
    #[serde(skip)]
    calendar: Option<Box<Calendar>>,
}

fn calendar_of(facts: Facts, dated: Dated, present: &impl Settling) -> Result<Calendar> {
    let (graph, id) = (facts.graph(), facts.reactor());
    // Reading params anew would give each reactor its own copy of the zone's rules.
    let newest = graph.dated().params(id).pop().map(|(_, json)| json);
    Calendar::of(dated, id, |json| {
        if Some(json) == newest.as_deref() { Ok(present.calendar()) } else { graph.read_params(json) }
    })
}

impl<N: Number> Follower<N> {
    fn after(opening: Opening<N>) -> Self {
        Self { last_good: opening.last_good(), opening: Some(opening.into()), calendar: None }
    }

    /// Books the wave's growth. A kind that keeps all its periods has a place for `long` spans.
    fn follow<P: Settling>(
        &mut self,
        input: &View<Input<N>>,
        wave: &Wave<P>,
        periods: &mut impl Periods<N>,
        mut long: Option<&mut LongSpans>,
    ) -> Result<&Calendar> {
        let facts = input.facts().expect("only the present engine runs it");
        let step = self.step(input, wave).filter(|_| !facts.leaves_level_untaken());
        let calendar = match &mut self.calendar {
            Some(calendar) => calendar,
            none => none.insert(calendar_of(facts, facts.graph().dated(), wave.params())?.into()),
        };
        periods.begin(calendar, wave.clock_ms())?;
        let first_ms = self.opening.as_mut().map_or(0, |opening| opening.set_aside(input.pieces(), wave));
        let pieces = || input.pieces().iter().chain(step.iter().flatten()).filter_map(|it| it.clip(first_ms..u64::MAX));
        let is_long = |piece: &Piece| LongSpans::is_long(&piece.window(), wave.rule_set());
        let mut has_new_periods = false;
        if facts.is_edit_wave() {
            let former = calendar_of(facts, facts.graph().dated_before(), wave.params())?;
            has_new_periods = calendar.differs_from(&former).is_some();
            let mut taken_back = pieces().filter(|it| it.phase == Phase::Former && (has_new_periods || !is_long(it)));
            taken_back.try_for_each(|piece| periods.add(&piece, &former))?;
            if let Some(from_ms) = calendar.differs_from(&former) {
                long.take()
                    .into_iter()
                    .flat_map(LongSpans::take_all)
                    .try_for_each(|piece| periods.add(&piece, &former))?;
                periods.start_anew(from_ms, calendar)?;
            }
        }
        for piece in pieces().filter(|it| it.phase != Phase::Former || (!has_new_periods && is_long(it))) {
            let is_short = |period: Range<u64>| period.end - period.start <= SHORT_PERIOD_MS_MAX;
            let is_slow = is_long(&piece) && is_short(calendar.around(piece.from_ms)?);
            match long.as_mut().filter(|_| is_slow) {
                Some(long) => long.push(0, piece),
                None => periods.add(&piece, calendar)?,
            }
        }
        let mut due = long.into_iter().flat_map(|long| long.take_due(wave.time_ms()));
        due.try_for_each(|(_, piece)| periods.add(&piece, calendar))?;
        if let Some(opening) = &mut self.opening {
            step.iter().filter(|_| input.value().is_ok()).for_each(|step| opening.doubt(step));
            opening.follow(input.pieces(), facts, input.is_level(), periods, calendar)?;
        }
        Ok(calendar)
    }

    /// By how much a level has moved, other than by an edit.
    fn step<P>(&mut self, level: &View<Input<N>>, wave: &Wave<P>) -> Option<[Piece; 2]> {
        let before = level.rebased().map_or(level.previous().ok().or(self.last_good), Result::ok);
        self.last_good = level.value().ok().or(before).filter(|_| level.is_level());
        let (before, now) = (before?, self.last_good?);
        Some([Piece::undated(wave.arrival(), before).undone(), Piece::undated(wave.arrival(), now)])
    }

    fn amount_of(&self, period: Range<u64>, amount: &N::Sum) -> Result<N> {
        self.opening.as_ref().map_or_else(|| amount.get(), |opening| opening.amount_of(period, amount))
    }
}

/// `so_far`: how much its input has grown in the present period.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct SoFar<N: Number = i64> {
    follower: Follower<N>,
    periods: RecentPeriods<N>,
}

impl<N: Number> Reactor for SoFar<N> {
    type Inputs = Input<N>;
    type Output = N;
    type Params = PeriodParams;
    const VERSION: u32 = 3;
    const TRAITS: Traits = TRAITS;

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<PeriodParams>) -> Result<N> {
        if wave.is_start() {
            wave.wake_at_clock(0);
            return total.check().map(|()| N::default());
        }
        let present = self.follower.follow(&total, wave, &mut self.periods, None)?.around(wave.clock_ms())?;
        wave.wake_at_clock(present.end);
        let amount = self.periods.amount(&present);
        total.check()?;
        total.facts().map_or(Ok(()), |facts| facts.check_period(&present))?;
        self.follower.amount_of(present, &amount?)
    }

    fn since(params: &PeriodParams) -> RuleSet {
        params.period.since(params.day_from)
    }

    fn operators(_: &PeriodParams, _: Site) -> Result<Operators> {
        Ok(by_periods::<N, _>(KeyedSoFar))
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let new = |(opening, periods)| Self { follower: Follower::after(opening), periods };
        Some(Opening::of_so_far(version, state)?.map(new))
    }
}

/// `close`: the statement of the period that it closed last. Each closes when it is due, and again whenever it changes.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Close<N: Number = i64, P = PeriodParams> {
    follower: Follower<N>,
    statements: Statements<N>,
    #[serde(skip_serializing_if = "Backlog::is_empty", deserialize_with = "crate::types::append::take_if_any")]
    backlog: Backlog,
    #[serde(skip)]
    params: PhantomData<fn(P)>,
}

/// What a [`Close`] leaves to later waves.
#[derive(Default, Serialize, Deserialize)]
struct Backlog {
    long: LongSpans,
    /// The times whose statements are yet to be revoked.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "crate::types::append::take_if_any")]
    spoiled: Option<Range<u64>>,
}

impl Backlog {
    fn is_empty(&self) -> bool {
        self.long.is_empty() && self.spoiled.is_none()
    }

    fn next_spoiled<N: Number>(&mut self, statements: &Statements<N>) -> Option<Range<u64>> {
        let times = self.spoiled.take().filter(|it| !it.is_empty())?;
        let (end_ms, stated) = statements.stated.at_or_after(times.start + 1).filter(|it| it.1.start_ms < times.end)?;
        self.spoiled = Some(end_ms..times.end);
        Some(stated.start_ms..end_ms)
    }
}

impl<N: Number, P> Default for Close<N, P> {
    fn default() -> Self {
        Self {
            follower: Follower::default(),
            statements: Statements::default(),
            backlog: Backlog::default(),
            params: PhantomData,
        }
    }
}

impl<N: Number, P: Settling> Reactor for Close<N, P>
where
    Statement<N>: Custom,
{
    type Inputs = Input<N>;
    type Output = Closing<N>;
    type Params = P;
    const VERSION: u32 = 3;
    const TRAITS: Traits = Traits { has_statements: true, ..TRAITS };

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<Closing<N>> {
        if wave.is_start() {
            wave.wake_at_clock(0);
            return Ok(Closing::default());
        }
        let calendar = self.follower.follow(&total, wave, &mut self.statements, Some(&mut self.backlog.long))?;
        self.backlog.spoiled = total.facts().and_then(Facts::newly_spoiled).or(self.backlog.spoiled.take());
        // A statement would lack an amount that nobody knows, so periods wait until the input is known again.
        if let Some(error) = total.check().err().filter(Error::is_unknown) {
            return Err(error);
        }
        let (clock_ms, waiting_ms) = (wave.clock_ms(), self.backlog.long.last_end_ms(calendar));
        let due_ms = match self.backlog.next_spoiled(&self.statements) {
            Some(period) => {
                self.statements.close_again(period);
                0
            }
            None => self.statements.close_one(calendar, clock_ms, wave.params().settle_after_ms(), waiting_ms)?,
        };
        wave.wake_at_clock(due_ms.min(self.backlog.long.wake_ms(clock_ms)));
        let end_ms = self.statements.last_ms;
        let Some(Stated { start_ms, amount, revision }) = self.statements.stated.get(end_ms) else {
            return Ok(Closing::default());
        };
        let sound = total.facts().map_or(Ok(()), |facts| facts.check_period(&(start_ms..end_ms)));
        let amount = sound.and_then(|()| self.follower.amount_of(start_ms..end_ms, &amount));
        let amount = amount.map_err(|error| error.of_period([start_ms, end_ms, revision], wave.rule_set()))?;
        Ok(Closing { start_ms, end_ms, amount, revision: Some(revision) })
    }

    fn statements(&self, params: &P, asked: Asked, Site { graph, id }: Site) -> Vec<SeriesRow> {
        let stated = self.statements.current(asked, params.settle_after_ms(), std::iter::empty()).into_iter();
        let waiting_ms = self.backlog.long.until_ms();
        let row = |(end_ms, Stated { start_ms, amount, revision })| {
            let amount = self.follower.amount_of(start_ms..end_ms, &amount).and_then(Data::into_value);
            let amount = if start_ms < waiting_ms { Err(LongSpans::error()) } else { amount };
            let value = amount.unwrap_or_else(|error| error.into_value(graph.name(id)));
            SeriesRow { at_ms: start_ms, value, statement: Some((end_ms, revision)), details: None }
        };
        stated.map(row).collect()
    }

    fn since(params: &P) -> RuleSet {
        SoFar::<N>::since(&params.calendar())
    }

    fn operators(params: &P, Site { graph, .. }: Site) -> Result<Operators> {
        Ok(by_periods::<N, _>(KeyedClose { settle_after_ms: params.settle_after_ms(), rule_set: graph.rule_set() }))
    }

    fn set_aside(&self) -> Option<&SetAside> {
        self.follower.opening.as_ref().map(|opening| &opening.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let new = |(opening, statements)| Self {
            follower: Follower::after(opening),
            statements,
            backlog: Backlog::default(),
            params: PhantomData,
        };
        Some(Opening::of_close(version, state)?.map(new))
    }
}
