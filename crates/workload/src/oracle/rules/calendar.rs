//! The periods of `so_far` and `close`, and the rates of a `tariff`.

use crate::oracle::number::Number;
use jiff::civil::{Date, DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use serde_json::Value as Json;

const MINUTE_MS: u64 = 60_000;
pub const QUARTER_MS: u64 = 15 * MINUTE_MS;
const DAYS: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];

fn zone(params: &Json) -> Option<TimeZone> {
    TimeZone::get(params["zone"].as_str()?).ok()
}

fn local(zone: &TimeZone, ms: u64) -> DateTime {
    zone.to_datetime(Timestamp::from_millisecond(ms as i64).expect("no clock is thousands of years off"))
}

#[derive(Clone, Debug, PartialEq)]
pub struct Calendar {
    zone: TimeZone,
    period: Json,
    /// The local time at which days begin.
    day_from: Time,
}

impl Calendar {
    pub fn new(params: &Json) -> Option<Self> {
        let day_from = params["day_from"].as_str().unwrap_or("00:00").parse().ok()?;
        Some(Self { zone: zone(params)?, period: params["period"].clone(), day_from })
    }

    /// The start and the end of the period that has this time.
    pub fn around(&self, ms: u64) -> (u64, u64) {
        let date = local(&self.zone, ms).date();
        let date = if self.day_from > Time::MIN && ms < self.start_of(date) { date - 1.day() } else { date };
        let (first, next) = match self.period.as_str() {
            Some("quarter_hour") => return self.minutes_around(15, ms),
            Some("half_hour") => return self.minutes_around(30, ms),
            Some("hour") => return self.minutes_around(60, ms),
            Some("day") => (date, date + 1.day()),
            Some("week") => {
                let monday = date - date.weekday().to_monday_zero_offset().days();
                (monday, monday + 1.week())
            }
            Some("month") => (date.first_of_month(), date.first_of_month() + 1.month()),
            Some("quarter") => {
                let first = date.first_of_year() + ((date.month() - 1) / 3 * 3).months();
                (first, first + 3.months())
            }
            Some(_) => (date.first_of_year(), date.first_of_year() + 1.year()),
            None => {
                let bound = |months: i32| {
                    let (month, day) = (date.first_of_month() + months.months(), self.period["month_from"].as_i64());
                    month + (day.unwrap_or(1).min(month.days_in_month().into()) - 1).days()
                };
                if date < bound(0) { (bound(-1), bound(0)) } else { (bound(0), bound(1)) }
            }
        };
        (self.start_of(first), self.start_of(next))
    }

    /// If the clocks skip its time, it begins as they do so.
    fn start_of(&self, date: Date) -> u64 {
        let start = date.to_datetime(self.day_from);
        let mut ms = self.zone.to_timestamp(start).map_or(0, |it| it.as_millisecond().max(0)) as u64;
        while ms >= QUARTER_MS && local(&self.zone, ms - QUARTER_MS) >= start {
            ms -= QUARTER_MS;
        }
        ms
    }

    /// A change of the clocks by half an hour ends an hour early, or begins one late.
    fn minutes_around(&self, length: i8, ms: u64) -> (u64, u64) {
        let minute = |ms: u64| local(&self.zone, ms).minute() % length;
        let goes_on = |ms: u64| ms > 0 && minute(ms) == minute(ms - QUARTER_MS) + 15;
        let (mut start_ms, mut end_ms) = (ms - ms % QUARTER_MS, (ms + 1).next_multiple_of(QUARTER_MS));
        while goes_on(start_ms) {
            start_ms -= QUARTER_MS;
        }
        while goes_on(end_ms) {
            end_ms += QUARTER_MS;
        }
        (start_ms, end_ms)
    }
}

fn falls_on(holiday: &str, date: Date) -> bool {
    let Some(days) = holiday.strip_prefix("easter") else { return date.to_string().ends_with(holiday) };
    // By Gauss, for the years from 1900 to 2099.
    let year = date.year();
    let moon = (19 * (year % 19) + 24) % 30;
    let sunday = (2 * (year % 4) + 4 * (year % 7) + 6 * moon + 5) % 7;
    let after = moon + sunday - if sunday == 6 && moon >= 28 { 7 } else { 0 };
    jiff::civil::date(year, 3, 22) + (after + days.parse().unwrap_or(0)).days() == date
}

#[derive(Clone, Debug, PartialEq)]
pub struct Tariff {
    zone: TimeZone,
    pub price: Number,
    rates: Vec<Rate>,
    holidays: Vec<Json>,
    /// By minute of a quarter hour, whether the price can change then. Zones are whole quarter hours apart.
    may_change: [bool; 15],
}

/// Its times are minutes of the day.
#[derive(Clone, Debug, PartialEq)]
struct Rate {
    price: Number,
    from: usize,
    to: usize,
    days: Vec<Json>,
    months: Vec<Json>,
}

impl Tariff {
    pub fn new(params: &Json) -> Option<Self> {
        let list = |json: &Json| json.as_array().cloned().unwrap_or_default();
        let minute = |json: &Json| {
            let (hour, minute) = json.as_str().unwrap_or("0:0").split_once(':')?;
            Some(hour.parse::<usize>().ok()? * 60 + minute.parse::<usize>().ok()?)
        };
        let rate = |rate: &Json| {
            let (from, to, price) = (minute(&rate["from"])?, minute(&rate["to"])?, Number::of_json(&rate["price"])?);
            Some(Rate { price, from, to, days: list(&rate["days"]), months: list(&rate["months"]) })
        };
        let rates: Vec<Rate> = list(&params["rates"]).iter().map(rate).collect::<Option<_>>()?;
        let may_change =
            std::array::from_fn(|at| at == 0 || rates.iter().any(|rate| rate.from % 15 == at || rate.to % 15 == at));
        Some(Self {
            zone: zone(params)?,
            price: Number::of_json(&params["price"])?,
            rates,
            holidays: list(&params["holidays"]),
            may_change,
        })
    }

    pub fn at(&self, ms: u64) -> Number {
        let time = local(&self.zone, ms);
        let (minute, day) =
            (time.hour() as usize * 60 + time.minute() as usize, time.weekday().to_monday_zero_offset());
        let is_holiday = self.holidays.iter().filter_map(Json::as_str).any(|holiday| falls_on(holiday, time.date()));
        let day = if is_holiday { "holiday" } else { DAYS[day as usize] };
        let holds = |Rate { from, to, days, months, .. }: &&Rate| {
            (if from < to { (*from..*to).contains(&minute) } else { !(*to..*from).contains(&minute) })
                && (days.is_empty() || days.iter().any(|it| it == day))
                && (months.is_empty() || months.iter().any(|it| it == time.month()))
        };
        self.rates.iter().find(holds).map_or(self.price, |rate| rate.price)
    }

    pub fn has_steps(&self) -> bool {
        !self.rates.is_empty()
    }

    /// The next time at which the price may be another.
    pub fn next_change(&self, after_ms: u64) -> u64 {
        let minute = (after_ms / MINUTE_MS + 1..).find(|minute| self.may_change[(minute % 15) as usize]);
        minute.expect("a quarter hour begins soon") * MINUTE_MS
    }
}
