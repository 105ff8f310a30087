//! A user's program for the scripts that name this file.
//! With `RELEASE=2` in its environment it stands for a later build, in which the type `dues` has another field.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use wavefront::{
    App, Custom, Error, ExactSum, History, Input, Inputs, Keyed, Level, Reactor, Reading, Result, Table, Tally,
    TimeSeries, Timeline, Updates, View, Wave,
};

const P: i64 = 1_000_000_007;

#[derive(Deserialize)]
struct Salt {
    #[serde(default)]
    salt: i64,
}

/// A hash for each key, in a table with wide rows. A multiple of 7 removes the key, and a value of 13 fails the run.
#[derive(Default, Serialize, Deserialize)]
struct Book<const F: i64> {
    rows: Table<u64, (i64, String)>,
}

impl<const F: i64> Reactor for Book<F> {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let mut output = Keyed::default();
        if inputs.updates().any(|value| value == 13) {
            return Err(Error::new("thirteen"));
        }
        for Reading { key, value, .. } in inputs.readings() {
            if value % 7 == 0 {
                self.rows.remove(key);
                output.remove(key);
                continue;
            }
            let hash_of = |key| self.rows.get(key).map_or(0, |(hash, _)| hash);
            let hash = (hash_of(key) * F + hash_of(key + 1) + value).rem_euclid(P);
            self.rows.insert(key, (hash, hash.to_string().repeat(20)));
            output.set(key, hash);
        }
        Ok(output)
    }
}

/// Counts its runs, and misbehaves by its input's value.
#[derive(Default, Serialize, Deserialize)]
struct Unruly {
    runs: i64,
}

#[allow(unconditional_recursion)]
fn descend(depth: u64) -> u64 {
    std::hint::black_box([depth; 64])[7] + std::hint::black_box(descend(depth + 1))
}

impl Reactor for Unruly {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = Salt;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Salt>) -> Result<i64> {
        self.runs += 1;
        match input.value()? + wave.params().salt {
            1 => loop {
                std::thread::sleep(Duration::from_secs(1000));
            },
            2 => return Ok(descend(0) as i64),
            3 => std::process::abort(),
            4 => return Ok(std::process::id().into()),
            5 => while std::hint::black_box(true) {},
            work @ 1000.. => {
                let end = Instant::now() + Duration::from_millis(work as u64 - 1000);
                while Instant::now() < end {}
            }
            _ => {}
        }
        Ok(self.runs)
    }
}

/// Gives its input's value, by way of 3 MB of stack.
#[derive(Default, Serialize, Deserialize)]
struct Deep;

#[inline(never)]
fn walk(depth: u32, value: i64) -> i64 {
    let pad = std::hint::black_box([0_u8; 1024]);
    if depth == 0 { value } else { walk(depth - 1, value) + i64::from(std::hint::black_box(&pad)[7]) }
}

impl Reactor for Deep {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(walk(3000, input.value()?))
    }
}

/// Takes as many KiB for one run as its input says.
#[derive(Default, Serialize, Deserialize)]
struct Greedy;

impl Reactor for Greedy {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let mut taken = std::collections::LinkedList::new();
        for _ in 0..input.value()? {
            taken.push_back([1_u8; 1000]);
        }
        Ok(std::hint::black_box(taken).len() as i64)
    }
}

/// The example of `Keyed` in the crate's documentation. It has no field.
#[derive(Default, Serialize, Deserialize)]
struct Overloaded;

impl Reactor for Overloaded {
    type Inputs = Updates<i64>;
    type Output = Keyed<bool>;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<bool>> {
        Ok(meters.readings().map(|reading| (reading.key, reading.value > 9000)).collect())
    }
}

// The highest value that its input has had.
macro_rules! ratchet {
    ($name:ident $(, $attribute:meta)?) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $name {
            $(#[$attribute])?
            highest: Option<i64>,
        }

        impl Reactor for $name {
            type Inputs = Level<i64>;
            type Output = i64;
            type Params = ();

            fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
                self.highest = self.highest.max(Some(input.value()?));
                Ok(self.highest.unwrap_or(0))
            }
        }
    };
}
ratchet!(Ratchet);
ratchet!(SparseRatchet, serde(default, skip_serializing_if = "Option::is_none"));

/// Each meter's readings by time, and their sum.
#[derive(Default, Serialize, Deserialize)]
struct Curves {
    by_meter: BTreeMap<u64, TimeSeries<i64>>,
}

impl Reactor for Curves {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let mut output = Keyed::default();
        for Reading { key, value, at_ms } in meters.readings() {
            let curve = self.by_meter.entry(key).or_default();
            curve.insert(at_ms.unwrap_or(0), value);
            output.set(key, curve.range(..).map(|(_, value)| value).sum());
        }
        Ok(output)
    }
}

/// The same with a `Table` in place of the map.
#[derive(Default, Serialize, Deserialize)]
struct CurvesV2 {
    by_meter: Table<u64, TimeSeries<i64>>,
}

impl Reactor for CurvesV2 {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let mut output = Keyed::default();
        for Reading { key, value, at_ms } in meters.readings() {
            self.by_meter.update(key, |curve| {
                curve.insert(at_ms.unwrap_or(0), value);
                output.set(key, curve.range(..).map(|(_, value)| value).sum());
            });
        }
        Ok(output)
    }
}

trait Money: Custom {
    fn of(euros: i64) -> Self;
}

#[derive(Default, Serialize, Deserialize)]
struct Dues {
    euros: i64,
}

/// `Dues` as a later build has it, by mistake under the same name.
#[derive(Default, Serialize, Deserialize)]
struct LaterDues {
    euros: i64,
    currency: String,
}

#[derive(Default, Serialize, Deserialize)]
struct Cents {
    cents: i64,
}

impl Custom for Dues {
    const NAME: &str = "dues";
}
impl Custom for LaterDues {
    const NAME: &str = "dues";
}
impl Custom for Cents {
    const NAME: &str = "cents";
}
impl Money for Dues {
    fn of(euros: i64) -> Self {
        Self { euros }
    }
}
impl Money for LaterDues {
    fn of(euros: i64) -> Self {
        Self { euros, currency: "EUR".into() }
    }
}
impl Money for Cents {
    fn of(euros: i64) -> Self {
        Self { cents: euros * 100 }
    }
}

/// What each meter owes.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Accounts<M> {
    euros: Table<u64, i64>,
    #[serde(skip)]
    money: std::marker::PhantomData<M>,
}

impl<M: Money + Send> Reactor for Accounts<M> {
    type Inputs = Updates<i64>;
    type Output = Keyed<M>;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<M>> {
        let mut output = Keyed::default();
        for Reading { key, value, .. } in meters.readings() {
            self.euros.update(key, |euros| {
                *euros += value;
                output.set(key, M::of(*euros));
            });
        }
        Ok(output)
    }
}

/// What all meters owe together.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Account<M> {
    euros: i64,
    #[serde(skip)]
    money: std::marker::PhantomData<M>,
}

impl<M: Money + Send> Reactor for Account<M> {
    type Inputs = Updates<i64>;
    type Output = M;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<M> {
        self.euros += meters.update_sum().get()?;
        Ok(M::of(self.euros))
    }
}

/// Adds up payments, with their corrections.
#[derive(Default, Serialize, Deserialize)]
struct Paid {
    euros: i64,
}

impl Reactor for Paid {
    type Inputs = Input<Dues>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        for change in input.changes() {
            self.euros += change.new.map_or(0, |it| it.euros) - change.old.map_or(0, |it| it.euros);
        }
        Ok(self.euros)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct PaidCents {
    cents: i64,
}

impl Reactor for PaidCents {
    type Inputs = Input<Cents>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        for change in input.changes() {
            self.cents += change.new.map_or(0, |it| it.cents) - change.old.map_or(0, |it| it.cents);
        }
        Ok(self.cents)
    }
}

#[derive(Deserialize)]
struct Steps {
    step: u64,
}

/// Its guess at its cost divides by a param.
#[derive(Default, Serialize, Deserialize)]
struct Stepped {
    total: i64,
}

impl Reactor for Stepped {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = Steps;

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave<Steps>) -> Result<i64> {
        self.total += inputs.update_sum().get()?;
        Ok(self.total)
    }

    fn cost_ns(params: &Steps, _: usize) -> u64 {
        60_000 / params.step
    }
}

/// Each update adds that many rows to a plain map.
#[derive(Default, Serialize, Deserialize)]
struct PlainRows {
    rows: BTreeMap<u64, (i64, String)>,
}

impl Reactor for PlainRows {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        for _ in 0..inputs.updates().sum::<i64>() {
            let key = self.rows.len() as u64;
            self.rows.insert(key, (key as i64 * 7919 % P, format!("m{key}")));
        }
        Ok(self.rows.len() as i64)
    }
}

/// The same in a table.
#[derive(Default, Serialize, Deserialize)]
struct Rows<const V: u8> {
    rows: Table<u64, (i64, String)>,
}

impl<const V: u8> Reactor for Rows<V> {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        for _ in 0..inputs.updates().sum::<i64>() {
            let key = self.rows.len() as u64;
            self.rows.insert(key, (key as i64 * 7919 % P, format!("m{key}")));
        }
        Ok(self.rows.len() as i64)
    }
}

/// A meter's code, such as "NO-17". Its parser slices the text.
#[derive(Default, Clone, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
struct Code(String, String);

impl From<String> for Code {
    fn from(text: String) -> Self {
        if text.is_empty() { Self::default() } else { Self(text[..2].into(), text[2..].into()) }
    }
}

impl From<Code> for String {
    fn from(Code(country, rest): Code) -> Self {
        country + &rest
    }
}

impl Custom for Code {
    const NAME: &str = "code";
}

/// The mean of its input's last two values. It has no field.
#[derive(Default, Serialize, Deserialize)]
struct Smoothed;

impl Reactor for Smoothed {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok((input.value()? + input.previous()?) / 2)
    }
}

// How many of its inputs have never had a reading.
macro_rules! unheard {
    ($name:ident, $port:ty) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $name;

        impl Reactor for $name {
            type Inputs = $port;
            type Output = i64;
            type Params = ();

            fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
                Ok(inputs.iter().filter(|input| input.is_missing()).count() as i64)
            }
        }
    };
}
unheard!(Unheard, Updates<i64>);
unheard!(UnheardValues, Inputs<i64>);

/// Charges 3 cents for each kWh, in whole cents, of amounts in Wh.
#[derive(Default, Serialize, Deserialize)]
struct Charge {
    cents: i64,
}

impl Reactor for Charge {
    type Inputs = Tally<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let undated =
            meters.split_sum(|it| self.cents += if it.is_taken_back { -it.value } else { it.value } * 3 / 1000);
        self.cents += undated.get()? * 3 / 1000;
        Ok(self.cents)
    }
}

/// Counts the waves in which it ran.
#[derive(Default, Serialize, Deserialize)]
struct Runs {
    count: i64,
}

impl Reactor for Runs {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, _: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.count += i64::from(!wave.is_start());
        Ok(self.count)
    }
}

/// Prices each new reading as of its time.
#[derive(Default, Serialize, Deserialize)]
struct Priced {
    prices: History,
    owed: i64,
}

impl Reactor for Priced {
    type Inputs = (Timeline<i64>, Updates<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.prices.follow(&price, wave);
        for Reading { value, at_ms, .. } in meters.readings() {
            let found = self.prices.at(&price, at_ms.unwrap_or(wave.time_ms()));
            self.owed += value * found.ok_or_else(|| Error::new("the price is forgotten"))??;
        }
        Ok(self.owed)
    }
}

/// Rounds a price up to a power of two, and so never ends for one below 0. With `S` other than `()` it has a field.
#[derive(Default, Serialize, Deserialize)]
struct Rounded<S>(S);

impl<S: Default + Serialize + serde::de::DeserializeOwned + Send + 'static> Reactor for Rounded<S> {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, price: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let (mut rest, mut rounded) = (price.value()?, 1_i64);
        while std::hint::black_box(rest) != 0 {
            (rest, rounded) = (rest >> 1, rounded.wrapping_mul(2));
        }
        Ok(rounded)
    }
}

/// A price for each kWh: in euros if `V` is 1, and in cents if it is 2.
#[derive(Default, Serialize, Deserialize)]
struct Rate<const V: u8> {
    per_kwh: i64,
}

impl<const V: u8> Custom for Rate<V> {
    const NAME: &str = if V == 1 { "rate" } else { "rate_in_cents" };
}

/// As `Priced`, in the unit of its price.
#[derive(Default, Serialize, Deserialize)]
struct Rated<const V: u8> {
    prices: History,
    owed: i64,
}

impl<const V: u8> Reactor for Rated<V> {
    type Inputs = (Timeline<Rate<V>>, Updates<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.prices.follow(&price, wave);
        for Reading { value, at_ms, .. } in meters.readings() {
            let found = self.prices.at(&price, at_ms.unwrap_or(wave.time_ms()));
            self.owed += value * found.ok_or_else(|| Error::new("the price is forgotten"))??.per_kwh;
        }
        Ok(self.owed)
    }
}

fn main() -> std::process::ExitCode {
    let app = App::with_kinds(wavefront::Kinds::standard().value_type::<Code>())
        .kind::<Book<31>>("book")
        .kind::<Book<37>>("book_v2")
        .migration::<Book<31>, Book<37>>(|old| Ok(Book { rows: old.rows.iter().collect() }))
        .migration::<Book<37>, Book<31>>(|old| Ok(Book { rows: old.rows }))
        .migration::<Ratchet, Book<31>>(|_| Ok(Book::default()))
        .migration::<Book<31>, Ratchet>(|old| Ok(Ratchet { highest: old.rows.last().map(|(_, (hash, _))| hash) }))
        .kind::<Unheard>("unheard")
        .kind::<UnheardValues>("unheard_values")
        .kind::<Charge>("charge")
        .kind::<Runs>("runs")
        .kind::<Priced>("priced")
        .kind::<Rounded<()>>("rounded")
        .kind::<Rounded<u8>>("rounded_with_field")
        .kind::<Rated<1>>("rated")
        .kind::<Rated<2>>("rated_v2")
        .migration::<Rated<1>, Rated<2>>(|old| Ok(Rated { prices: old.prices, owed: old.owed * 100 }))
        .type_migration::<Rate<1>, Rate<2>>(|old| Ok(Rate { per_kwh: old.per_kwh * 100 }))
        .kind::<Unruly>("unruly")
        .kind::<Deep>("deep")
        .kind::<Greedy>("greedy")
        .kind::<Overloaded>("overloaded")
        .kind::<Ratchet>("ratchet")
        .kind::<SparseRatchet>("sparse_ratchet")
        .kind::<Curves>("curves")
        .kind::<CurvesV2>("curves_v2")
        .migration::<Curves, CurvesV2>(|old| Ok(CurvesV2 { by_meter: old.by_meter.into_iter().collect() }))
        .kind::<Stepped>("stepped")
        .kind::<PlainRows>("plain_rows")
        .kind::<Rows<1>>("rows")
        .kind::<Rows<2>>("rows_v2")
        .migration::<Rows<1>, Rows<2>>(|old| {
            Ok(Rows { rows: old.rows.iter().map(|(key, (euros, name))| (key, (euros * 100, name))).collect() })
        })
        .kind::<Smoothed>("smoothed")
        .kind::<Accounts<Cents>>("accounts_v2")
        .kind::<Account<Cents>>("account_v2")
        .kind::<PaidCents>("paid_v2");
    match std::env::var("RELEASE").as_deref() {
        Ok("2") => app.kind::<Accounts<LaterDues>>("accounts").kind::<Account<LaterDues>>("account"),
        Ok("3") => app,
        _ => app
            .kind::<Accounts<Dues>>("accounts")
            .kind::<Account<Dues>>("account")
            .kind::<Paid>("paid")
            .migration::<Accounts<Dues>, Accounts<Cents>>(|old| Ok(Accounts { euros: old.euros, ..Default::default() }))
            .migration::<Account<Dues>, Account<Cents>>(|old| Ok(Account { euros: old.euros, ..Default::default() }))
            .migration::<Paid, PaidCents>(|old| Ok(PaidCents { cents: old.euros * 100 }))
            .type_migration::<Dues, Cents>(|old| Ok(Cents { cents: old.euros * 100 })),
    }
    .main()
}
