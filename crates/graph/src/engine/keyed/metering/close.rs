//! `close`, by key. A period with an amount that nobody knows closes as an error, and again once that is known.

use super::grain::as_int;
use super::periods::{Doubts, Now, PeriodKind, SettledPeriod};
use crate::engine::metering::periods::{Booked, PackedStatements, Periods, Stated, StatedPeriods, Statements};
use crate::engine::rows::Asked;
use crate::model::terms::{Closing, Statement};
use crate::{Custom, Data, Error, ExactSum, Number, Result, RuleSet, SeriesRow, Value};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

pub(crate) struct KeyedClose {
    pub settle_after_ms: u64,
    pub rule_set: RuleSet,
}

fn check_known(end_ms: u64, doubts: Option<&Doubts>) -> Result<()> {
    if doubts.is_some_and(|doubts| doubts.closed.contains_key(&end_ms)) { Err(Error::in_doubt()) } else { Ok(()) }
}

fn statement<N: Number>(end_ms: u64, stated: Stated<N::Sum>, doubts: Option<&Doubts>) -> Result<Value>
where
    Statement<N>: Custom,
{
    check_known(end_ms, doubts)?;
    let Stated { start_ms, amount, revision } = stated;
    Closing { start_ms, end_ms, amount: amount.get()?, revision: Some(revision) }.into_value()
}

/// What all keys share until their first statement.
fn no_statement<N: Number>() -> Result<Value> {
    static OF_INTS: LazyLock<Result<Value>> = LazyLock::new(|| Closing::<i64>::default().into_value());
    static OF_FLOATS: LazyLock<Result<Value>> = LazyLock::new(|| Closing::<f64>::default().into_value());
    if N::IS_EXACT { OF_INTS.clone() } else { OF_FLOATS.clone() }
}

impl Doubts {
    /// The periods that have come into doubt or out of it since they were closed, or that were not closed yet.
    fn unshown(&self) -> impl Iterator<Item = Range<u64>> {
        let new = self.periods.iter().filter(|(end_ms, _)| !self.closed.contains_key(end_ms));
        let old = self.closed.iter().filter(|(end_ms, _)| !self.periods.contains_key(end_ms));
        old.map(|(&end_ms, &start_ms)| start_ms..end_ms).chain(new.map(|(&end_ms, it)| it.start_ms..end_ms))
    }
}

impl<N: Number> PeriodKind<N> for KeyedClose
where
    Statement<N>: Custom,
{
    type Periods = Statements<N, PackedStatements>;

    fn sums(statements: &mut Self::Periods) -> &mut BTreeMap<u64, Booked<N::Sum>> {
        &mut statements.unstated
    }

    fn settle(&self, statements: &mut Self::Periods, doubts: &mut Doubts, now: Now) -> Result<SettledPeriod> {
        let (Now { calendar, clock_ms, expired_ms, input, last_ms }, settle_after_ms) = (now, self.settle_after_ms);
        // A statement would lack an amount that nobody knows, so periods wait until the input is known again.
        input.err().filter(Error::is_unknown).map_or(Ok(()), Err)?;
        let stated = |statements: &Self::Periods, end_ms| StatedPeriods::<N::Sum>::get(&statements.stated, end_ms);
        let has_no_beginning = doubts.periods.first_key_value().is_some_and(|(_, first)| first.start_ms == 0);
        let due_ms_of = |statements: &Self::Periods, period: &Range<u64>| match stated(statements, period.end) {
            Some(_) => 0,
            None if has_no_beginning && period.end <= expired_ms => u64::MAX,
            None if period.end <= statements.next.start => period.end.saturating_add(settle_after_ms),
            None => u64::MAX,
        };
        let again = doubts.unshown().find(|period| due_ms_of(statements, period) <= clock_ms);
        let due_ms = match again {
            Some(period) => {
                statements.close_again(period);
                0
            }
            None => statements.close_one(calendar, clock_ms, settle_after_ms, 0)?,
        };
        let (end_ms, last) = (statements.last_ms, stated(statements, statements.last_ms));
        match doubts.periods.get(&end_ms) {
            Some(doubt) => doubts.closed.insert(end_ms, doubt.start_ms),
            None => doubts.closed.remove(&end_ms),
        };
        let due_ms = doubts.unshown().map(|period| due_ms_of(statements, &period)).fold(due_ms, u64::min);
        let open = statements.around(last_ms.unwrap_or(clock_ms), calendar)?;
        let is_later = open.end.saturating_add(settle_after_ms) >= due_ms && stated(statements, open.end).is_none();
        let is_plain = statements.fixed.is_empty() && doubts.periods.is_empty() && doubts.closed.is_empty();
        let is_last =
            |last: &&Stated<N::Sum>| open == (last.start_ms..end_ms) && !statements.unstated.contains_key(&end_ms);
        let closed = last.as_ref().filter(|last| is_plain && is_last(last)).and_then(
            |&Stated { start_ms, ref amount, revision }| {
                Some((end_ms, Stated { start_ms, amount: as_int::<N>(amount)?, revision }))
            },
        );
        let value = last.map_or_else(no_statement::<N>, |last| {
            let period = [last.start_ms, end_ms, last.revision];
            statement::<N>(end_ms, last, Some(doubts)).map_err(|error| error.of_period(period, self.rule_set))
        });
        Ok(SettledPeriod { value, due_ms, open: is_later.then_some(open), closed })
    }

    fn grown(_: i64) -> Option<i64> {
        None
    }

    fn stated(end_ms: u64, stated: Stated<N::Sum>) -> Result<Value> {
        statement::<N>(end_ms, stated, None)
    }

    fn keep(statements: &mut Self::Periods, end_ms: u64, stated: Stated<N::Sum>) {
        statements.stated.insert(end_ms, stated);
    }

    fn statements(
        &self,
        statements: &Self::Periods,
        doubts: Option<&Doubts>,
        asked: Asked,
        name: &str,
    ) -> Vec<SeriesRow> {
        let row = |(end_ms, Stated { start_ms, amount, revision }): (u64, Stated<N::Sum>)| {
            let is_doubted = doubts.is_some_and(|doubts| doubts.periods.contains_key(&end_ms));
            let amount = if is_doubted { Err(Error::in_doubt()) } else { amount.get().and_then(Data::into_value) };
            let value = amount.unwrap_or_else(|error| error.into_value(name));
            SeriesRow { at_ms: start_ms, value, statement: Some((end_ms, revision)), details: None }
        };
        let stale = doubts.into_iter().flat_map(Doubts::unshown);
        statements.current(asked, self.settle_after_ms, stale).into_iter().map(row).collect()
    }
}
