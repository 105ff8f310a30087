//! Reads the results out, and compares them with the reference's.

use super::super::Site;
use super::super::tally::Latencies;
use super::results::Keyed;
use anyhow::{Context, Result, ensure};
use std::ops::Range;
use std::time::Instant;
use wavefront_graph::{SeriesRow, Value};
use wavefront_workload::national::{
    DAY_MS, Field, GROUPS, INVOICE, MeterAccount, National, NationalBooks, QUARTER_MS, Reference,
};

/// What was wrong first, and how many things were compared.
#[derive(Default)]
pub struct Verdict {
    pub compared: u64,
    pub wrong: u64,
    pub problem: Option<String>,
}

impl Verdict {
    pub fn require(&mut self, is_right: bool, problem: impl FnOnce() -> String) {
        self.compared += 1;
        self.wrong += u64::from(!is_right);
        if !is_right && self.problem.is_none() {
            eprintln!("WRONG: {}", self.problem.insert(problem()));
        }
    }

    fn same_rows(&mut self, found: &[SeriesRow], wanted: &[(u64, i64)], signal: &str, key: u64) {
        for place in 0..found.len().max(wanted.len()) {
            let found = found.get(place).map(|row| (row.at_ms, row.value.clone()));
            let wanted = wanted.get(place).map(|&(at_ms, value)| (at_ms, Value::Int(value)));
            self.require(found == wanted, || format!("the series of {signal} {key} has {found:?}, not {wanted:?}"));
        }
    }
}

pub struct NationalReader<'a> {
    pub site: &'a Site,
    pub national: National,
    pub verdict: Verdict,
}

impl NationalReader<'_> {
    /// Hands over each key's rows, and gives the time that it took.
    fn rows(
        &self,
        signal: &str,
        key: Option<u64>,
        times_ms: Range<u64>,
        step_ms: Option<u64>,
        mut each: impl FnMut(u64, Vec<SeriesRow>),
    ) -> Result<u64> {
        let (start, asked) = (Instant::now(), self.site.client.series(signal, times_ms).key(key).step_ms(step_ms));
        let read = async {
            let mut pages = asked.read().await?;
            while let Some((key, rows)) = pages.next().await? {
                each(key, rows);
            }
            anyhow::Ok(start.elapsed().as_micros() as u64)
        };
        self.site.control.block_on(read).with_context(|| format!("cannot read the series of {signal}"))
    }

    /// Reads one meter's readings back, and gives the time that it took.
    pub fn readings(&mut self, account: &MeterAccount, key: u64, field: Field, times_ms: Range<u64>) -> Result<u64> {
        let mut found = Vec::new();
        let took_us = self.rows(field.name(), Some(key), times_ms.clone(), None, |_, rows| found = rows)?;
        self.verdict.same_rows(&found, &account.readings(field, times_ms), field.name(), key);
        Ok(took_us)
    }

    /// Of some meters all over, how long it takes to read the dial, and the bill by quarter hours.
    pub fn last_30_days(&mut self, reference: &Reference, count: u64) -> Result<[Latencies; 2]> {
        let National { meters, end_ms, .. } = self.national;
        let (times_ms, mut took) = (end_ms - 30 * DAY_MS..end_ms, [Latencies::default(), Latencies::default()]);
        for meter in (0..count).map(|nth| meters - 1 - meters * nth / count) {
            let (account, key, mut found) = (reference.account(meter), self.national.key(meter), Vec::new());
            took[0].record(self.readings(&account, key, Field::Dial, times_ms.clone())?);
            took[1].record(self.rows("bill", Some(key), times_ms.clone(), Some(QUARTER_MS), |_, rows| found = rows)?);
            let steps = times_ms.clone().step_by(QUARTER_MS as usize);
            let costs = steps.map(|at_ms| (at_ms, account.growth(at_ms..at_ms + QUARTER_MS).1));
            found.retain(|row| row.value != Value::Int(0));
            self.verdict.same_rows(&found, &Vec::from_iter(costs.filter(|&(_, cost)| cost != 0)), "bill", key);
        }
        Ok(took)
    }

    /// Reads the invoices of the last month that has ended, and counts them.
    pub fn month(&self, reference: &Reference) -> Result<u64> {
        let ended = reference.months.partition_point(|&bound| bound <= self.national.end_ms);
        let (start_ms, mut count) = (reference.months[ended.saturating_sub(2)], 0);
        self.rows(INVOICE, None, start_ms..start_ms + 1, None, |_, rows| count += rows.len() as u64)?;
        Ok(count)
    }

    /// Every key of every signal, and every statement. An invoice must be out if its month ended `settle_ms` ago.
    pub fn everything(&mut self, reference: &Reference, settle_ms: u64) -> Result<()> {
        let (books, national) = (&reference.books(), self.national);
        let meters = (national.meters, &|key| national.meter(key));
        for field in [Field::PlanOf, Field::FeederOf, Field::SupplierOf, Field::Dial] {
            self.keys(field.name(), meters, |_| |meter| books.source(meter, field))?;
        }
        self.keys("price", meters, |time_ms| {
            let prices = reference.present_prices(time_ms);
            move |meter| prices[books.source(meter, Field::PlanOf) as usize]
        })?;
        let totals = [
            ("used", "all/energy", NationalBooks::used as fn(&NationalBooks, u64) -> i64),
            ("bill", "all/bill", NationalBooks::bill),
        ];
        let last = self.site.control.block_on(self.site.client.read(["all/*"]))?;
        for (signal, all, total) in totals {
            self.keys(signal, meters, |_| |meter| total(books, meter))?;
            let (found, sum) = (last.value(all), (0..national.meters).map(|meter| total(books, meter)).sum());
            self.verdict.require(found == Some(&Value::Int(sum)), || format!("{all} is {found:?}, not {sum}"));
        }
        self.statements(INVOICE, meters, &reference.months, national.end_ms - settle_ms, |it| books.months(it))?;
        for (group, days) in GROUPS.iter().zip(&books.groups) {
            let groups = (days.len() as u64, &|key| Some(key).filter(|&key| key < days.len() as u64));
            self.keys(group.name, groups, |_| |key| days[key as usize].iter().sum())?;
            self.statements(group.daily, groups, &reference.days, national.end_ms, |key| &days[key as usize])?;
        }
        Ok(())
    }

    /// A key that should be 0 may be absent. `wanted_at` gets the read's time.
    fn keys<F: Fn(u64) -> i64>(
        &mut self,
        signal: &str,
        (count, number): (u64, &impl Fn(u64) -> Option<u64>),
        wanted_at: impl FnOnce(u64) -> F,
    ) -> Result<()> {
        let (Self { site, verdict, .. }, mut is_read) = (self, vec![false; count as usize]);
        let read = async {
            let mut parts = site.client.read_in_parts([signal]).await?;
            let mut part = parts.next().await?;
            let wanted = wanted_at(part.as_ref().context("it has no part")?.time_ms);
            while let Some(frame) = part {
                for (key, found) in Keyed::of(&frame, signal)?.keys {
                    let is_again = number(key).is_some_and(|it| std::mem::replace(&mut is_read[it as usize], true));
                    ensure!(!is_again, "it has the key {key} twice");
                    let wanted = number(key).map_or(0, &wanted);
                    verdict.require(found == wanted, || format!("{signal} {key} is {found}, not {wanted}"));
                }
                part = parts.next().await?;
            }
            for absent in (0..count).filter(|&number| !is_read[number as usize]) {
                verdict.require(wanted(absent) == 0, || format!("{signal} lacks number {absent} of its keys"));
            }
            Ok(())
        };
        site.control.block_on(read).with_context(|| format!("cannot read {signal}"))
    }

    /// Each period that has ended by `closed_ms` has one, unless its amount is 0.
    fn statements<'b>(
        &mut self,
        signal: &str,
        (count, number): (u64, &impl Fn(u64) -> Option<u64>),
        bounds: &[u64],
        closed_ms: u64,
        amounts: impl Fn(u64) -> &'b [i64],
    ) -> Result<()> {
        let (mut verdict, mut is_read) = (std::mem::take(&mut self.verdict), vec![false; count as usize]);
        let mut compare = |name: &dyn std::fmt::Display, amounts: &[i64], rows: &[SeriesRow]| {
            let mut rows = rows.iter().peekable();
            for (period, &amount) in bounds.windows(2).zip(amounts) {
                let row = rows.next_if(|row| row.at_ms == period[0]);
                let is_right = row.map_or(amount == 0 || period[1] > closed_ms, |row| {
                    row.value == Value::Int(amount) && row.statement.is_some_and(|(end_ms, _)| end_ms == period[1])
                });
                verdict.require(is_right, || format!("{signal} {name} states {row:?} for {period:?}, not {amount}"));
            }
            let stray = rows.next();
            verdict.require(stray.is_none(), || format!("{signal} {name} states {stray:?}, which is no period"));
        };
        let nothing = vec![0; bounds.len()];
        self.rows(signal, None, bounds[0]..bounds[bounds.len() - 1], None, |key, rows| {
            let number = number(key).inspect(|&number| is_read[number as usize] = true);
            compare(&key, number.map_or(&nothing, |number| amounts(number)), &rows);
        })?;
        for absent in (0..count).filter(|&number| !is_read[number as usize]) {
            compare(&format_args!("number {absent}"), amounts(absent), &[]);
        }
        self.verdict = verdict;
        Ok(())
    }
}
