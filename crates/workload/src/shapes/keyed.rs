//! A graph with keys: the national one, with random additions in which every wiring has a right answer, and edits that keep it so.

use super::accounts::{Accounts, Class, one_of, pick};
use super::{Draft, Size, Workload, stream};
use crate::Stream;
use rand::seq::IndexedMutRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use wavefront_graph::{Graph, GraphSpec, KeySpaceSpec, Kinds, Merge, ReactorSpec, SourceSpec};

const METER: Option<&str> = Some("meter");
const FEEDER: Option<&str> = Some("feeder");

/// A signal's name begins with what it is good for. These are the inputs that suit a place.
const DIALS: Class = &["in/dial/"];
const POWERS: Class = &["in/volume/"];
const PLAN_MAPS: Class = &["in/plan_of/"];
const FEEDER_MAPS: Class = &["in/feeder_of/"];
const TOLLS: Class = &["in/toll/"];
const SPOTS: Class = &["in/spot/"];
const FEES: Class = &["in/fee/"];
const PLANS: Class = &["in/spot/", "r/plan/"];
const LOOKUPS: Class = &["r/price/"];
const PRICES: Class = &["r/price/", "in/rate/", "in/spot/"];
const USES: Class = &["r/use/"];
const AMOUNTS: Class = &["in/volume/", "in/event/", "r/use/"];
const TOTALS: Class = &["in/event/", "r/use/", "r/total/"];
const BILLS: Class = &["r/total/"];
const LEVELS: Class = &["in/volume/", "in/dial/", "r/price/", "r/level/"];
const GROUPS: Class = &["r/group/", "r/fed/"];
const FED: Class = &["r/fed/"];
const SUMS: Class = &["r/all/"];

/// What a reactor is good for, its kind, its space and its inputs.
type Recipe = (&'static str, &'static str, Option<&'static str>, &'static [Class]);

/// Every graph begins with these.
const NATIONAL: &[Recipe] = &[
    ("plan", "tariff", None, &[]),
    ("use", "register", METER, &[DIALS]),
    ("price", "lookup", METER, &[PLAN_MAPS, PLANS, SPOTS]),
    ("total", "bill", METER, &[LOOKUPS, USES]),
    ("out", "close", METER, &[BILLS]),
    ("group", "group_sum", FEEDER, &[FEEDER_MAPS, TOTALS]),
    ("out", "close", FEEDER, &[GROUPS]),
];

const OTHERS: &[Recipe] = &[
    ("plan", "linear", None, &[SPOTS, PLANS]),
    ("price", "lookup", METER, &[PLAN_MAPS, PLANS, PLANS, PLANS]),
    ("price", "lookup", METER, &[FEEDER_MAPS, TOLLS]),
    ("price", "linear", METER, &[LOOKUPS, PLANS]),
    ("use", "energy", METER, &[POWERS]),
    ("use", "sum", METER, &[USES, USES]),
    ("use", "linear", METER, &[USES]),
    ("total", "bill", METER, &[PRICES, AMOUNTS]),
    ("total", "bill", METER, &[PRICES, AMOUNTS, AMOUNTS]),
    ("total", "total", METER, &[AMOUNTS, AMOUNTS]),
    ("total", "sum", METER, &[TOTALS, FEES]),
    ("total", "linear", METER, &[TOTALS, TOTALS]),
    ("fed", "group_sum", FEEDER, &[FEEDER_MAPS, USES]),
    ("group", "group_sum", FEEDER, &[FEEDER_MAPS, BILLS]),
    ("group", "linear", FEEDER, &[GROUPS]),
    ("group", "bill", FEEDER, &[TOLLS, FED]),
    ("all", "group_sum", None, &[TOTALS]),
    ("all", "group_sum", None, &[GROUPS]),
    ("all", "pick", None, &[TOTALS]),
    ("all", "linear", None, &[SUMS, SUMS]),
    ("level", "max", METER, &[LEVELS, TOTALS]),
    ("level", "sum_known", METER, &[LEVELS, LEVELS, SPOTS]),
    ("level", "window", METER, &[AMOUNTS]),
    ("level", "peak", METER, &[AMOUNTS]),
    ("level", "count", METER, &[AMOUNTS]),
    ("out", "fresh", METER, &[AMOUNTS, DIALS]),
    ("out", "fresh_sum", METER, &[AMOUNTS]),
    ("out", "fresh_keys", METER, &[USES]),
    ("out", "fresh", FEEDER, &[FED]),
    ("out", "threshold", METER, &[LEVELS]),
    ("out", "close", METER, &[TOTALS]),
    ("out", "so_far", METER, &[TOTALS]),
    ("out", "so_far", FEEDER, &[GROUPS]),
    ("out", "close", None, &[SUMS]),
    ("out", "so_far", None, &[SUMS]),
    ("out", "group_sum", FEEDER, &[FEEDER_MAPS, LEVELS]),
    ("out", "group_sum", None, &[LEVELS]),
    ("out", "pick", None, &[LEVELS]),
    ("out", "top", None, &[TOTALS]),
    ("out", "top", None, &[LEVELS]),
];

/// Meters with bills and statements, and feeders that group them.
#[derive(Clone, Copy, Debug)]
pub struct KeyedAccounts {
    /// Which of floats, divisors and missing prices it may have.
    pub accounts: Accounts,
    pub retain_days: u32,
}

fn is_refused_for_a_divisor(spec: &GraphSpec) -> bool {
    Graph::new(spec, &Kinds::standard()).is_err_and(|refusal| refusal.to_string().contains("divide in floats"))
}

impl KeyedAccounts {
    pub fn workload(self, reactors: usize, size: Size) -> Workload {
        let graph = self.graph(reactors, &mut Xoshiro256PlusPlus::seed_from_u64(size.seed));
        Workload::new(Draft(graph), size, &["r/*"], |spells| {
            vec![Stream { keys: 3, ..stream("in/*", 5, 100.0 * size.load, spells) }]
        })
    }

    pub fn graph(self, reactors: usize, random: &mut impl Rng) -> GraphSpec {
        let mut spec = GraphSpec::default();
        for (space, parts) in [("meter", pick(&[1, 2, 4, 8], random)), ("feeder", pick(&[1, 2, 3], random))] {
            spec.keys
                .insert(space.into(), KeySpaceSpec { expected: 10, retain_days: self.retain_days, parts: Some(parts) });
        }
        for class in [DIALS, POWERS, PLAN_MAPS, FEEDER_MAPS, TOLLS, SPOTS, FEES, &["in/event/"], &["in/rate/"]] {
            for number in 0..pick(&[1, 1, 1, 2], random) {
                spec.sources.push(self.source(format!("{}{number}", class[0]), random));
            }
        }
        let mut national = NATIONAL.iter();
        while spec.reactors.len() < reactors.max(NATIONAL.len()) {
            let recipe = national.next().copied().unwrap_or_else(|| pick(OTHERS, random));
            spec.reactors.extend(self.reactor(&spec, recipe, &spec.reactors.len().to_string(), random));
            // Some quotients have no amounts to read.
            spec.reactors.truncate(spec.reactors.len() - usize::from(is_refused_for_a_divisor(&spec)));
        }
        let is_read = |source: &SourceSpec| spec.reactors.iter().any(|reactor| reactor.inputs.contains(&source.name));
        spec.sources = spec.sources.iter().filter(|it| is_read(it) || random.random_ratio(1, 4)).cloned().collect();
        spec
    }

    fn source(self, name: String, random: &mut impl Rng) -> SourceSpec {
        let role = name.split('/').nth(1).expect("it is named after its class").to_owned();
        let (per, merge) = match role.as_str() {
            "spot" => (None, Merge::Last),
            "fee" => (None, Merge::Sum),
            "toll" => (FEEDER, Merge::Last),
            "event" => (METER, Merge::Sum),
            _ => (METER, Merge::Last),
        };
        let (is_price, is_mapping) = (["spot", "toll", "rate"].contains(&role.as_str()), role.ends_with("_of"));
        let starts_empty = is_price && self.accounts.missing_prices && random.random();
        let has_initial = if is_price { !starts_empty } else { is_mapping && random.random_ratio(1, 3) };
        let is_float = self.accounts.floats && !is_mapping && random.random_ratio(1, 4);
        let initial =
            if has_initial { random.random_range(1..if is_price { 10 } else { 2 }).into() } else { Json::Null };
        SourceSpec {
            per: per.map(String::from),
            starts_empty,
            ahead_ms: pick(&[0, 86_400_000], random),
            ..SourceSpec::new(name, if is_float { "float" } else { "int" }, merge, initial)
        }
    }

    /// `None` if the graph has no input for it.
    fn reactor(self, spec: &GraphSpec, recipe: Recipe, label: &str, random: &mut impl Rng) -> Option<ReactorSpec> {
        let (role, kind, per, classes) = recipe;
        let inputs = classes.iter().map(|class| one_of(spec, class, random)).collect::<Option<_>>()?;
        let (name, per) = (format!("r/{role}/{label}"), per.map(String::from));
        let reactor = ReactorSpec { name, kind: kind.into(), per, inputs, params: Json::Null };
        Some(ReactorSpec { params: self.params(&reactor, random), ..reactor })
            .filter(|_| kind != "energy" || self.accounts.floats)
    }

    fn params(self, reactor: &ReactorSpec, random: &mut impl Rng) -> Json {
        let mut params = self.accounts.params(reactor, random);
        match reactor.kind.as_str() {
            "pick" => params["key"] = pick(&[0, 1, u64::MAX], random).into(),
            "top" => params["n"] = pick(&[1, 3, 50], random).into(),
            "threshold" => params = json!({"on_above": 400, "off_below": 20, "on_delay_ms": pick(&[0, 700], random)}),
            // Days of short periods would take a wave for each statement.
            "close" => {
                params["period"] = pick(&[json!("day"), json!("day"), json!("hour"), json!({"month_from": 15})], random)
            }
            _ => {}
        }
        params
    }

    /// Makes one change, which may be one that is refused. A new signal's name ends in the label.
    pub fn change(self, spec: &mut GraphSpec, label: &str, random: &mut impl Rng) {
        let before = spec.clone();
        let Some(reactor) = spec.reactors.choose_mut(random) else { return };
        let fits = |&&(role, kind, per, classes): &&Recipe| {
            let has = |(class, input): (&Class, &String)| class.iter().any(|start| input.starts_with(start));
            (reactor.name.split('/').nth(1), &*reactor.kind, reactor.per.as_deref()) == (Some(role), kind, per)
                && classes.iter().zip(&reactor.inputs).all(has)
        };
        let classes = NATIONAL.iter().chain(OTHERS).rfind(fits).map_or(&[][..], |recipe| recipe.3);
        let place = random.random_range(0..reactor.inputs.len().max(1));
        let class = classes.get(place).or(classes.last());
        let is_list = ["bill", "total", "sum", "register"].contains(&reactor.kind.as_str()) && place > 0;
        match (random.random_range(0..10), class.and_then(|class| one_of(&before, class, random))) {
            (0..3, Some(other)) => reactor.inputs[place] = other,
            (3, Some(other)) if is_list || (reactor.kind == "lookup" && place > 0) => reactor.inputs.push(other),
            (4, _) if is_list => _ = reactor.inputs.remove(place),
            (5..8, _) => spec.reactors.extend(self.reactor(&before, pick(OTHERS, random), label, random)),
            _ => reactor.params = self.params(reactor, random),
        }
        let unread = one_of(&before, &["r/out/"], random).filter(|_| random.random_ratio(1, 8));
        spec.reactors.retain(|reactor| Some(&reactor.name) != unread.as_ref());
    }
}
