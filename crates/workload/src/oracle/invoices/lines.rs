//! What the statement of one period of an `invoice` is, given the facts.

use super::meters::Supply;
use crate::oracle::keyed::{Scene, Share, Walk};
use crate::oracle::number::Number;
use crate::oracle::rules::calendar::{Calendar, QUARTER_MS, Tariff};
use crate::oracle::rules::definition::{Definition, Rule};
use crate::oracle::rules::readings::Entry;
use crate::oracle::rules::time::{Moment, NEVER};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use wavefront_graph::{SignalId, Value};

/// The facts of one key of one reactor.
pub struct Account<'a> {
    scene: Scene<'a>,
    definition: &'a Definition,
    key: u64,
    /// By the input's name and the start of the quarter hour: the growth, and whether some of it has no price.
    growth: BTreeMap<(&'a str, u64), (Number, bool)>,
    /// It has no input before this time.
    first_ms: u64,
    is_float: bool,
}

pub struct RightLine {
    pub start_ms: u64,
    /// The quantity and the amount of each. `None` if an amount has no price or no plan.
    pub lines: Option<BTreeMap<String, [Number; 2]>>,
    /// Whether its `meter` has reported up to its end.
    pub has_reported: Option<bool>,
    /// How much of it is missing, and how much is estimated.
    pub shortfall: [u64; 2],
}

/// A float may differ by the roundings of both.
fn larger(one: Number, other: Number) -> Number {
    if other.exceeds(one) { other + one * Number::ZERO } else { one + other * Number::ZERO }
}

impl<'a> Account<'a> {
    pub fn of(walk: &Walk<'a>, id: SignalId, key: u64) -> Self {
        let (scene, definition) = (walk.scene, &walk.scene.facts.definitions[id.index()]);
        let (mut growth, mut first_ms) = (BTreeMap::<_, (Number, bool)>::new(), NEVER);
        let is_float = scene.graph.value_type(id).name().starts_with("float");
        for listing in &definition.listings {
            let steps =
                std::iter::successors(Some(0), |&ms| Some(listing.weights.next_step(ms)).filter(|&it| it < NEVER));
            first_ms = steps.filter(|&ms| !listing.weights.at(Moment::dated(ms)).is_empty()).fold(first_ms, u64::min);
        }
        for listing in &definition.listings {
            let cuts = |ms: u64| (ms + 1).next_multiple_of(QUARTER_MS).min(listing.weights.next_step(ms));
            walk.growth(listing.input, key, Share::Whole, &cuts, &mut |part, lacks_price| {
                // A line owes all that its input has in the period, so no edit may have unwired any of it.
                let is_owed = part.at.date_ms <= part.at.time_ms && part.at.date_ms >= first_ms;
                if is_owed || !listing.weights.at(part.at).is_empty() {
                    let quarter_ms = part.at.date_ms - part.at.date_ms % QUARTER_MS;
                    let sum = growth.entry((scene.graph.name(listing.input), quarter_ms)).or_default();
                    *sum = (sum.0 + part.value.to_float_if(is_float).rounded_like(part.whole), sum.1 || lacks_price);
                }
            });
        }
        // Undated updates are kept only from the edit on that needs them.
        let meters = definition.form.all().filter_map(|form| scene.graph.find(form.params["meter"].as_str()?));
        let is_partial = meters.map(|it| scene.facts.updates(it)).any(|it| it.undated_count > 0 && it.kept_from_ms > 0);
        walk.is_open.update(|is_open| is_open || is_partial || definition.listings.is_empty());
        Self { scene, definition, key, growth, first_ms, is_float }
    }

    /// The end of every period up to this time that may have a line other than 0.
    pub fn ends(&self, until_ms: u64) -> BTreeSet<u64> {
        let names = self.definition.form.all().flat_map(|form| [&form.params["meter"], &form.params["plan"]]);
        let readings = names.flat_map(|name| self.supply(name).readings()).map(|entry| entry.at.time_ms);
        let from_ms = readings.chain(self.growth.keys().map(|&(_, ms)| ms)).min().map(|ms| ms.max(self.first_ms));
        let bounds =
            std::iter::successors(from_ms.filter(|&ms| ms < until_ms), |&ms| Some(self.definition.period_around(ms).1));
        bounds.skip(1).take_while(|&end_ms| end_ms <= until_ms).collect()
    }

    /// The sources that are its meter at some time.
    pub fn meters(&self) -> BTreeSet<String> {
        self.definition.form.all().filter_map(|form| Some(form.params["meter"].as_str()?.to_owned())).collect()
    }

    /// The times whose gaps nothing tells, if a meter's readings before this time have expired.
    pub fn unknown(&self, meter: &str, kept_ms: u64) -> Option<Range<u64>> {
        self.supply(&meter.into()).unknown_until_ms(kept_ms).map(|until_ms| 0..until_ms)
    }

    /// What may be missing of a period if the readings up to some time before `kept_ms` go by a former `no_meter`.
    pub fn missing_by(&self, period: &Range<u64>, no_meter: Option<f64>, kept_ms: u64) -> Vec<u64> {
        let supply = || self.supply(&self.definition.form.at(Moment::dated(period.start)).params["meter"]);
        let expired = supply().readings().map(|it| it.at.time_ms).filter(|&ms| ms < kept_ms);
        expired.map(|last_ms| supply().with_former(no_meter, last_ms).shortfall(period)[0]).collect()
    }

    /// That of a meter's readings.
    pub fn hull(&self, meter: &str) -> Range<u64> {
        self.supply(&meter.into()).hull()
    }

    fn source(&self, name: &Json) -> Option<SignalId> {
        self.scene.graph.find(name.as_str()?)
    }

    fn supply(&self, name: &Json) -> Supply<'a> {
        Supply::of(self.scene, self.definition, self.source(name), self.key)
    }

    fn plan_at(&self, source: SignalId, readings: &[&Entry], ms: u64) -> Option<i64> {
        let last = readings.iter().filter(|it| it.at.time_ms <= ms).max_by_key(|it| it.at);
        match (last, &self.scene.facts.definitions[source.index()].form.at(Moment::dated(ms)).rule) {
            (Some(Entry { value: Some(Value::Int(plan)), .. }), _) => Some(*plan),
            (None, Rule::Source { initial: Value::Int(plan), starts_empty: false }) => Some(*plan),
            _ => None,
        }
    }

    /// `None` if no period ends then.
    pub fn statement(&self, end_ms: u64) -> Option<RightLine> {
        let (start_ms, _) =
            Some(self.definition.period_around(end_ms - 1)).filter(|it| it.1 == end_ms && self.first_ms < end_ms)?;
        let start_ms = start_ms.max(self.first_ms);
        let params = &self.definition.form.at(Moment::dated(start_ms)).params;
        let (mapping, readings) =
            (self.source(&params["plan"]), Vec::from_iter(self.supply(&params["plan"]).readings()));
        let quarters = (start_ms - start_ms % QUARTER_MS..end_ms).step_by(QUARTER_MS as usize);
        let plans =
            BTreeMap::from_iter(quarters.map(|ms| (ms, mapping.and_then(|it| self.plan_at(it, &readings, ms)))));

        let supply = self.supply(params.get("meter").unwrap_or(&params["plan"]));
        let (served, has_reported) =
            (supply.served(), params.get("meter").map(|_| supply.is_complete(&(start_ms..end_ms))));
        // By input, the quarter hours in which a line needs a plan that was never sent.
        let mut unplanned = BTreeMap::<_, BTreeSet<u64>>::new();
        let first_plan_ms = readings.iter().map(|it| it.at.time_ms).min();
        let gets_first_plan = |ms: u64| first_plan_ms.is_some_and(|first| (ms + 1..ms + QUARTER_MS).contains(&first));

        let item = |line: &'a Json| {
            let calendar = |period: &Json| {
                Calendar::new(&json!({"zone": params["zone"], "period": period, "day_from": params["day_from"]}))
                    .expect("it is known")
            };
            let rates = line["when"].as_array().cloned().unwrap_or(vec![json!({})]).into_iter().map(|mut times| {
                times["price"] = 1.into();
                times
            });
            let times = json!({"zone": params["zone"], "holidays": params["holidays"], "price": 0, "rates": Json::from_iter(rates)});
            let times = Tariff::new(&times).expect("the times are those of rates");
            let has_plan = |plan: Option<i64>| line["plans"].as_array().is_none_or(|all| all.contains(&json!(plan)));
            let counted =
                plans.iter().filter(|&(&ms, &plan)| has_plan(plan) && !times.at(ms).is_zero()).map(|(&ms, _)| ms);
            if let Some(input) = line["of"].as_str().filter(|_| line["plans"].is_array()) {
                let lacking = plans.iter().filter(|&(&ms, plan)| plan.is_none() && !times.at(ms).is_zero());
                unplanned
                    .entry(input)
                    .or_default()
                    .extend(lacking.map(|(&ms, _)| ms).filter(|&ms| !gets_first_plan(ms)));
            }
            let measure = match line["of"].as_str() {
                None => {
                    let each = calendar(&line["each"]);
                    let begins = |&ms: &u64| {
                        ms >= start_ms && served.contains(&ms) && (ms == served.start || each.around(ms).0 == ms)
                    };
                    Number::from(counted.filter(begins).count() as i128)
                }
                Some(input) if plans.keys().any(|&ms| self.growth.get(&(input, ms)).is_some_and(|it| it.1)) => {
                    return None;
                }
                Some(input) => {
                    let growth = counted.filter_map(|ms| Some((ms, self.growth.get(&(input, ms))?.0)));
                    match line["highest"].as_u64() {
                        Some(count) => {
                            let interval = line.get("interval").cloned().unwrap_or("quarter_hour".into());
                            let apart = if line["one_a_day"] == true { "day".into() } else { interval.clone() };
                            mean_of_highest(growth, count, start_ms, [&interval, &apart].map(calendar))
                        }
                        None => growth.map(|(_, growth)| growth).sum(),
                    }
                }
            };
            let has_meter = params.get("meter").or(params.get("plan")).is_some();
            let is_free =
                has_meter && line["flat"] == true && measure.is_zero() && !plans.keys().any(|ms| served.contains(ms));
            let item = if is_free { [measure; 2] } else { priced(line, measure.to_float_if(self.is_float)) };
            Some((line["name"].as_str()?.to_owned(), item))
        };
        let lines = params["lines"].as_array().into_iter().flatten().map(item).collect::<Option<_>>();
        let is_unused = |(input, quarters): (_, BTreeSet<u64>)| {
            quarters.into_iter().filter_map(|ms| Some(self.growth.get(&(input, ms))?.0)).sum::<Number>().is_zero()
        };
        let shortfall = has_reported.map(|_| supply.shortfall(&(start_ms..end_ms))).unwrap_or_default();
        Some(RightLine {
            start_ms,
            lines: lines.filter(|_| unplanned.into_iter().all(is_unused)),
            has_reported,
            shortfall,
        })
    }
}

/// Of the intervals that begin in one period of `apart`, only the highest counts. None begins before `start_ms`.
fn mean_of_highest(
    growth: impl Iterator<Item = (u64, Number)>,
    count: u64,
    start_ms: u64,
    [interval, apart]: [Calendar; 2],
) -> Number {
    let (mut intervals, mut highest) = (BTreeMap::<_, Number>::new(), BTreeMap::<_, Number>::new());
    growth.for_each(|(ms, growth)| *intervals.entry(interval.around(ms).0.max(start_ms)).or_default() += growth);
    for (ms, growth) in intervals {
        let best = highest.entry(apart.around(ms).0).or_default();
        *best = larger(*best, growth);
    }
    let mut highest = Vec::from_iter(highest.into_values());
    highest.sort_by(|one, other| other.as_f64().total_cmp(&one.as_f64()));
    highest.into_iter().take(count as usize).sum::<Number>() / i128::from(count).into()
}

fn priced(line: &Json, measure: Number) -> [Number; 2] {
    let [above, up_to, price, divisor] =
        ["above", "up_to", "price", "divisor"].map(|name| Number::of_json(&line[name]));
    // The part of the way from 0 to the measure that lies above a bound.
    let beyond = |bound: Number| larger(measure - bound, Number::ZERO) - larger(Number::ZERO - bound, Number::ZERO);
    let quantity = match line["flat"] == true {
        true => i128::from(measure.exceeds(above.unwrap_or_default()) && !up_to.is_some_and(|it| measure.exceeds(it)))
            .into(),
        false => above.map_or(measure, beyond) - up_to.map_or(Number::ZERO, beyond),
    };
    let is_float = matches!(measure, Number::Float { .. });
    [quantity, quantity.to_float_if(is_float) * price.unwrap_or_default() / divisor.unwrap_or(Number::ONE)]
}
