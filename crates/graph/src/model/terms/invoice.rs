//! What an `invoice` charges for.

use super::Item;
use crate::types::calendar::{DayStart, Period, Zone};
use crate::types::error::excerpt;
use crate::types::holidays::{Holiday, Times};
use crate::types::traits::{Named, Purpose};
use crate::{Error, ExactSum, Number, Result, RuleSet};
use serde::{Deserialize, Serialize};

const LINES_MAX: usize = 100;
const HIGHEST_MAX: u16 = 100;
const NAME_BYTES_MAX: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "N: Number")]
pub struct InvoiceParams<N = i64> {
    pub zone: Zone,
    pub period: Period,
    /// Midnight, if left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub day_from: Option<DayStart>,
    #[serde(default)]
    pub settle_after_ms: u64,
    #[serde(default)]
    pub holidays: Vec<Holiday>,
    /// The source whose readings tell from when and until when the meter has reported.
    pub meter: Option<String>,
    /// As its last reading, this value retires the meter. So does the `no_meter` of a total that reads the meter.
    pub no_meter: Option<f64>,
    /// The source of ints that tells which plan holds when.
    pub plan: Option<String>,
    pub lines: Vec<Line<N>>,
}

/// One line of each statement: what it measures, in which times, which band of that counts, and at what price.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "N: Number")]
pub struct Line<N = i64> {
    pub name: String,
    /// The running total whose growth it measures.
    pub of: Option<String>,
    /// In place of that, the stretches of the calendar that it counts.
    pub each: Option<Period>,
    /// It measures the mean growth in so many of the highest intervals.
    pub highest: Option<u16>,
    /// A quarter hour, if left out.
    pub interval: Option<Period>,
    #[serde(default)]
    pub one_a_day: bool,
    /// Always, if left out.
    pub when: Option<Vec<Times>>,
    /// Any plan or none, if left out.
    pub plans: Option<Vec<u32>>,
    pub above: Option<N>,
    pub up_to: Option<N>,
    /// Its quantity is 1 if the measure ends in the band, and else 0.
    #[serde(default)]
    pub flat: bool,
    pub price: N,
    pub divisor: Option<N>,
}

impl<N: Number> Line<N> {
    /// Whether it tells the quarter hours of a period apart.
    pub(crate) fn is_fine(&self) -> bool {
        self.highest.is_some() || self.when.is_some() || self.plans.is_some()
    }

    pub(crate) fn has_a_bound_below_zero(&self) -> bool {
        self.above.into_iter().chain(self.up_to).any(|bound| bound < N::default())
    }

    /// Whether it charges for a measure of 0, as the lowest bracket of a fixed fee may. That is a standing charge too.
    pub(crate) fn brackets_zero(&self) -> bool {
        self.flat
            && self.above.is_some_and(|above| above < N::default())
            && self.up_to.is_none_or(|it| it >= N::default())
    }

    fn capped(&self, measure: N) -> N {
        self.up_to.filter(|&up_to| up_to < measure).unwrap_or(measure)
    }

    fn in_band(&self, measure: N) -> N {
        self.capped(self.above.filter(|&above| above > measure).unwrap_or(measure))
    }

    pub(crate) fn priced(&self, measure: N, rule_set: RuleSet) -> Result<Item<N>> {
        let top = self.capped(measure);
        let quantity = match self.above {
            _ if self.flat => i8::from(top == measure && measure > self.above.unwrap_or_default()).into(),
            // The measure runs from 0, so a band below 0 has only a part of a negative one.
            _ if rule_set >= RuleSet::Five => {
                self.in_band(measure).minus(self.in_band(N::default())).ok_or_else(Error::overflow)?
            }
            Some(above) if top > above => top.minus(above).ok_or_else(Error::overflow)?,
            Some(_) => N::default(),
            None => top,
        };
        self.item(quantity)
    }

    /// The same for the measure `sum` ÷ `parts`, of ints. Only the line's part of it has to fit.
    pub(crate) fn priced_exactly(&self, mut sum: N::Sum, parts: N, rule_set: RuleSet) -> Result<Item<N>> {
        if let Ok(measure) = sum.divided_by(parts) {
            return self.priced(measure, rule_set);
        }
        let is_positive = sum.divided_by(N::GREATEST)? > N::default();
        match if is_positive { self.up_to } else { self.above } {
            bound if self.flat => self.item(i8::from(is_positive && bound.is_none()).into()),
            Some(bound) => self.priced(bound, rule_set),
            None => {
                sum.remove_product(self.in_band(N::default()), parts);
                self.item(sum.divided_by(parts)?)
            }
        }
    }

    fn item(&self, quantity: N) -> Result<Item<N>> {
        let mut cost = N::Sum::default();
        cost.add_product(quantity, self.price);
        Ok(Item { quantity, amount: cost.divided_by(self.divisor.unwrap_or(1.into()))? })
    }

    fn check(&self, params: &InvoiceParams<N>) -> Result<()> {
        let (ranks, when) = (self.highest.is_some(), self.when.as_deref().unwrap_or_default());
        let is_short = |it| matches!(it, Period::QuarterHour | Period::HalfHour | Period::Hour | Period::Day);
        let faults = [
            (
                self.name.is_empty() || self.name.len() > NAME_BYTES_MAX,
                &*format!("name must have 1 to {NAME_BYTES_MAX} bytes"),
            ),
            (params.lines.iter().filter(|other| other.name == self.name).count() > 1, "another line has that name"),
            (self.of.is_some() == self.each.is_some(), r#"it takes either `of`, an input, or `each`, such as "day""#),
            (
                self.each.is_some() && params.meter.is_none() && params.plan.is_none(),
                "`each` counts from the first reading of the param `meter`, or else of `plan`, so give one of those",
            ),
            (ranks && self.of.is_none(), "`highest` goes with `of`"),
            (
                self.highest.is_some_and(|it| !(1..=HIGHEST_MAX).contains(&it)),
                &format!("`highest` runs from 1 to {HIGHEST_MAX}"),
            ),
            (!ranks && (self.interval.is_some() || self.one_a_day), "`interval` and `one_a_day` go with `highest`"),
            (!self.interval.is_none_or(is_short), "`interval` is quarter_hour, half_hour, hour or day"),
            (self.when.is_some() && when.is_empty(), "`when` lists no times: leave it out for all"),
            (
                !when.iter().all(|times| times.from.begins_a_quarter() && times.to.begins_a_quarter()),
                "the times in `when` must lie on quarter hours",
            ),
            (self.plans.as_ref().is_some_and(Vec::is_empty), "`plans` lists none: leave it out for all"),
            (self.plans.is_some() && params.plan.is_none(), "`plans` needs the param `plan`"),
            (
                self.above.zip(self.up_to).is_some_and(|(above, up_to)| up_to <= above),
                "`up_to` must be more than `above`",
            ),
            (self.divisor.is_some_and(|divisor| divisor <= N::default()), "`divisor` must be more than 0"),
        ];
        faults.into_iter().find(|fault| fault.0).map_or(Ok(()), |(_, fault)| Err(Error::new(fault)))?;
        when.iter().try_for_each(|times| times.view().check(&params.holidays))
    }
}

impl<N: Number> InvoiceParams<N> {
    pub(crate) fn check(&self) -> Result<()> {
        if !(1..=LINES_MAX).contains(&self.lines.len()) {
            return Err(Error::new(format!("`lines` must have 1 to {LINES_MAX} entries, not {}", self.lines.len())));
        }
        if self.no_meter.is_some() && self.meter.is_none() {
            return Err(Error::new("`no_meter` goes with `meter`"));
        }
        self.lines.iter().enumerate().try_for_each(|(nth, line)| {
            line.check(self).map_err(|fault| Error::new(format!("lines[{nth}], {:?}: {fault}", excerpt(&line.name))))
        })
    }

    pub(crate) fn named(&self) -> Vec<Named> {
        let named =
            |param: String, input: &Option<String>, purpose| Some(Named { param, input: input.clone()?, purpose });
        let of_line = |(nth, line): (_, &Line<N>)| {
            named(
                format!("lines[{nth}].of"),
                &line.of,
                if line.is_fine() { Purpose::EachAmount } else { Purpose::Sums },
            )
        };
        let sources =
            [named("meter".into(), &self.meter, Purpose::Dates), named("plan".into(), &self.plan, Purpose::Mapping)];
        self.lines.iter().enumerate().map(of_line).chain(sources).flatten().collect()
    }
}

impl<N: Number> InvoiceParams<N> {
    /// Refuses a line that would be charged from a key's first wave on, and so depend on when its readings came.
    pub(crate) fn check_brackets(&self) -> Result<(), String> {
        let line = self.lines.iter().find(|line| line.brackets_zero() && self.meter.is_none() && self.plan.is_none());
        let fault =
            "a `flat` bracket around 0 is charged from the first reading of `meter` or `plan`, so give one of those";
        line.map_or(Ok(()), |line| Err(format!("line {:?}: {fault}", excerpt(&line.name))))
    }
}
