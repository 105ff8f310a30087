//! Invoices, holidays and latches, with keys and without. The cases begin in the week of Easter 2027, when the clocks change too.

use crate::case::{Case, MINUTE_MS, Step};
use crate::play::{Failure, Figures, play, require, require_no_fault, write};
use crate::{setting, sweep};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use wavefront_graph::{Edit, Engine, Graph, GraphSpec, Kinds, Quality, SignalId, Update, Value, WaveTime};
use wavefront_workload::{Oracle, edited_engine, whole_engine};

/// 00:00 UTC on Good Friday.
const FIRST_MS: u64 = 1_806_019_200_000;
const QUARTER_MS: u64 = 15 * MINUTE_MS;

struct Drawer {
    random: Random,
    features: BTreeSet<&'static str>,
}

impl Drawer {
    fn new(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let all = [
            ("keys", 60),
            ("floats", 25),
            ("edits", 50),
            ("expiry", 20),
            ("undated", 25),
            ("odd_times", 50),
            ("wrong_clocks", 8),
        ];
        let is_left_out = |name| setting("WITHOUT").is_some_and(|all| all.split(',').any(|it| it == name));
        let features =
            all.into_iter().filter(|&(name, percent)| random.random_ratio(percent, 100) && !is_left_out(name));
        let is_put_in = |name: &&str| setting("WITH").is_some_and(|all| all.split(',').any(|it| it == *name));
        let put_in = all.map(|(name, _)| name).into_iter().filter(is_put_in);
        Self { features: features.map(|(name, _)| name).chain(put_in).collect(), random }
    }

    fn with(mut self, feature: &'static str) -> Self {
        self.features.insert(feature);
        self
    }

    fn has(&self, feature: &str) -> bool {
        self.features.contains(feature)
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    fn pick(&mut self, choices: Json) -> Json {
        choices.as_array().unwrap().choose(&mut self.random).unwrap().clone()
    }

    /// Each field has one of its choices, and is left out for a null.
    fn fields(&mut self, choices: Json) -> Json {
        let all = choices.as_object().unwrap().iter().map(|(name, choices)| (name.clone(), self.pick(choices.clone())));
        Json::Object(all.filter(|(_, value)| !value.is_null()).collect())
    }

    fn line(&mut self, nth: usize, totals: &Json, params: &Json) -> Json {
        let times = json!([null, null, [{"from": "06:00", "to": "22:15", "days": ["mon", "tue", "wed", "thu", "fri"]}],
            [{"from": "22:30", "to": "02:45"}, {"days": ["sat", "holiday"], "months": [3]}]]);
        let mut choices = json!({
            "name": [format!("line {nth}")], "when": times,
            "plans": if params["plan"].is_null() { json!([null]) } else { json!([null, [0], [1, 2]]) },
            "above": [null, null, 0, 1, 500], "up_to": [null, null, 900, 9_000], "flat": [null, null, null, !self.has("floats")],
            "price": [1, 7, -3, if self.has("floats") { json!(0.37) } else { json!(0) }], "divisor": [null, null, 10]
        });
        if self.has("odd_meters") && self.one_in(3) {
            (choices["above"], choices["up_to"]) = (json!([null, -9_000, -700]), json!([null, -500, 0, 900]));
            // Only a meter or a plan tells from when a bracket around 0 is charged.
            if params["meter"].is_null() && params["plan"].is_null() {
                choices["flat"] = json!([null]);
            }
        }
        let can_stand = nth > 0 && !(params["meter"].is_null() && params["plan"].is_null());
        match self.random.random_range(0..3) {
            0 if can_stand => choices["each"] = json!(["day", "day", "hour", "month"]),
            sort => {
                // A reactor with `per` needs a keyed input.
                choices["of"] =
                    totals.as_array().unwrap().iter().filter(|&it| nth > 0 || it != "fee").cloned().collect();
                if sort == 1 {
                    (choices["highest"], choices["one_a_day"]) = (json!([1, 2, 5]), json!([null, true]));
                    choices["interval"] = json!([null, null, "half_hour", "hour", "day"]);
                }
            }
        }
        self.fields(choices)
    }

    fn invoice(&mut self, name: &str) -> Json {
        let (per, totals, meters, plans) = match name {
            "of_feeders" => (json!("feeder"), json!(["fed", "fed", "owed"]), json!([null]), json!([null, "toll_of"])),
            "of_all" => (json!(null), json!(["all"]), json!([null]), json!([null])),
            _ => (
                json!(self.has("keys").then_some("meter")),
                json!(["used", "used", "bill", "volume", "event", "both", "fee"]),
                json!([null, "dial", "dial", "interval", "event"]),
                json!([null, "plan_of", "plan_of", "class_of"]),
            ),
        };
        let mut params = self.fields(json!({
            "zone": ["Europe/Oslo", "Europe/Oslo", "Asia/Kathmandu"], "period": ["day", "day", "day", "week", {"month_from": 28}],
            "settle_after_ms": [null, 20_000_000], "holidays": [["easter-2", "easter+1"], ["03-27", "2027-03-25", "easter"]],
            "meter": meters, "plan": plans
        }));
        if self.has("gas_days") {
            params["day_from"] = self.pick(json!(["06:00", "02:30", "23:45", "00:00"]));
            params["period"] = self.pick(json!([params["period"], params["period"], params["period"], "quarter"]));
        }
        if params["meter"] == "interval" {
            params["no_meter"] = json!(-1);
        }
        params["lines"] = (0..self.random.random_range(1..5)).map(|nth| self.line(nth, &totals, &params)).collect();
        let lines = params["lines"].as_array().unwrap().iter().map(|line| &line["of"]);
        let inputs = BTreeSet::from_iter(lines.chain([&params["meter"], &params["plan"]]).filter_map(Json::as_str));
        json!({"name": name, "kind": "invoice", "per": per, "inputs": inputs, "params": params})
    }

    fn graph(&mut self) -> GraphSpec {
        let per = self.has("keys").then_some("meter");
        let remember = (self.has("expiry") && per.is_none()).then_some(12);
        let mapping = |name, per: Option<&str>, initial: Json| json!({"name": name, "per": per, "starts_empty": initial.is_null(), "initial": initial});
        let mut sources = vec![
            json!({"name": "dial", "per": per, "remember": remember}),
            json!({"name": "interval", "per": per, "remember": remember, "type": if self.has("floats") { "float" } else { "int" }}),
            json!({"name": "event", "per": per, "merge": "sum"}),
            json!({"name": "fee", "merge": "sum"}),
            json!({"name": "spot", "initial": 3}),
            json!({"name": "seen", "per": per}),
            json!({"name": "all_seen"}),
            mapping("plan_of", per, self.pick(json!([null, 0, 0, 1]))),
            mapping("class_of", per, self.pick(json!([null, 1]))),
        ];
        let reactor = |name, kind, per: Option<&str>, inputs: &[&str], params| json!({"name": name, "kind": kind, "per": per, "inputs": inputs, "params": params});
        let rates = json!([{"days": ["holiday", "sat"], "price": 2}, {"days": ["fri", "mon"], "from": "06:00", "to": "22:00", "price": 9}]);
        let tariff = json!({"zone": "Europe/Oslo", "price": 5, "rates": rates, "holidays": self.pick(json!([["easter+1"], ["03-26"]]))});
        let faces = json!({"no_meter": [-1, -1, null], "net": [null, true], "rollover": [null, 10_000_000]});
        let face = if self.has("odd_meters") { self.fields(faces) } else { json!({}) };
        let mut reactors = vec![
            reactor("tariff", "tariff", None, &[], tariff),
            reactor("used", "register", per, &["dial"], face),
            reactor("volume", "total", per, &["interval"], json!({})),
            reactor("both", "linear", per, &["used", "event"], json!({"weights": [1, -2]})),
            reactor("bill", "bill", per, &["price", "used"], json!({})),
            reactor("alarm", "threshold", per, &["interval"], json!({"on_above": 500, "off_below": 400})),
            reactor("latch", "latch", per, &["alarm", "seen", "all_seen"], json!({})),
            self.invoice("invoice"),
        ];
        for layer in (0..4).take_while(|_| self.has("surcharges")) {
            let [subtotal, share] = ["subtotal", "share"].map(|name| format!("{name}{layer}"));
            reactors.iter_mut().find(|it| it["name"] == "bill").unwrap()["name"] = json!(subtotal);
            let params = json!({"weights": [if self.has("floats") { json!(0.07) } else { json!(2) }]});
            reactors.push(json!({"name": share, "kind": "linear", "per": per, "inputs": [subtotal], "params": params}));
            reactors.push(json!({"name": "bill", "kind": "sum", "per": per, "inputs": [subtotal, share]}));
        }
        let mut keys = json!({});
        if per.is_some() {
            let space = json!({"expected": 10, "parts": 2, "retain_days": if self.has("expiry") { 2 } else { 60 }});
            keys = json!({"meter": space, "feeder": space});
            sources.extend([mapping("feeder_of", per, json!(0)), mapping("toll_of", Some("feeder"), json!(0))]);
            reactors.extend([
                reactor("price", "lookup", per, &["plan_of", "tariff", "spot", "tariff"], json!({})),
                reactor("fed", "group_sum", Some("feeder"), &["feeder_of", "used"], json!({})),
                reactor("owed", "group_sum", Some("feeder"), &["feeder_of", "bill"], json!({})),
                reactor("all", "group_sum", None, &["volume"], json!({})),
            ]);
            let more = self.pick(json!([null, null, "of_feeders", "of_all"]));
            reactors.extend(more.as_str().map(|name| self.invoice(name)));
        } else {
            reactors.push(reactor("price", "sum", None, &["tariff", "spot"], json!({})));
        }
        serde_json::from_value(json!({"keys": keys, "sources": sources, "reactors": reactors})).unwrap()
    }

    /// Up to so many quarter hours.
    fn while_ms(&mut self, quarters: u64) -> u64 {
        let odd_ms = if self.has("odd_times") && self.one_in(3) { self.random.random_range(0..QUARTER_MS) } else { 0 };
        self.random.random_range(0..=quarters) * QUARTER_MS + odd_ms
    }

    fn change(&mut self, spec: &mut GraphSpec) {
        let names = if self.has("keys") {
            json!(["invoice", "invoice", "added", "of_feeders", "of_all"])
        } else {
            json!(["invoice", "invoice", "added"])
        };
        if self.has("odd_meters") && self.one_in(4) {
            let register = spec.reactors.iter_mut().find(|reactor| reactor.name == "used").unwrap();
            return register.params = self.fields(json!({"no_meter": [-1, null], "net": [false, true]}));
        }
        if self.has("surcharges") && self.one_in(2) {
            let name = format!("share{}", self.random.random_range(0..4));
            let weight = self.pick(if self.has("floats") { json!([0.03, 0.11]) } else { json!([1, -3]) });
            return spec.reactors.iter_mut().find(|it| it.name == name).unwrap().params = json!({"weights": [weight]});
        }
        let name = self.pick(names);
        let mut new: wavefront_graph::ReactorSpec =
            serde_json::from_value(self.invoice(name.as_str().unwrap())).unwrap();
        if self.one_in(6) {
            let mapping = spec.sources.iter_mut().find(|source| source.name == "plan_of" && !source.starts_empty);
            return mapping.into_iter().for_each(|mapping| mapping.initial = self.pick(json!([0, 1, 2])));
        }
        for old in spec.reactors.extract_if(.., |reactor| name == reactor.name) {
            for param in ["zone", "period"].into_iter().filter(|_| !self.one_in(3)) {
                new.params[param] = old.params[param].clone();
            }
        }
        spec.reactors.push(new);
    }

    /// Some readings in a row, or a correction of an `earlier` one.
    fn updates(&mut self, spec: &GraphSpec, clock_ms: u64, earlier: &[(String, Update)]) -> Vec<(String, Update)> {
        if self.has("estimates") && self.one_in(5) {
            let estimates = earlier.iter().filter(|it| !it.1.quality().is_actual());
            let confirmed = estimates.choose(&mut self.random).cloned();
            return Vec::from_iter(confirmed.map(|(source, update)| (source, update.with_quality(Quality::Actual))));
        }
        let corrected = earlier.choose(&mut self.random).filter(|it| it.1.at_ms.is_some() && self.one_in(4));
        let drawn = if self.one_in(2) {
            ["dial", "interval"].choose(&mut self.random).unwrap()
        } else {
            spec.sources.choose(&mut self.random).unwrap().name.as_str()
        };
        let source = corrected.map_or(drawn, |(source, _)| source);
        let (is_meter, keys) =
            (["dial", "interval"].contains(&source), if self.has("keys") || source == "dial" { 2 } else { 1 });
        let key = corrected.map_or(self.random.random_range(0..keys), |(_, update)| update.key);
        let reach = if self.one_in(2) { 20 } else { 200 };
        let first_ms =
            corrected.and_then(|it| it.1.at_ms).unwrap_or(clock_ms - clock_ms % QUARTER_MS - self.while_ms(reach));
        let is_undated = self.has("undated") && self.one_in(4) || (source.ends_with("seen") && self.one_in(2));
        let count = if is_meter && corrected.is_none() && !is_undated { self.random.random_range(1..12) } else { 1 };
        let times = (0..count).map(|nth| if is_undated { clock_ms } else { first_ms + nth * QUARTER_MS });
        let is_odd = is_meter && self.has("odd_meters");
        let removed_ms = if is_odd && self.one_in(3) { first_ms + self.while_ms(6) } else { u64::MAX };
        let update = |at_ms: u64| {
            let value = match source {
                _ if at_ms >= removed_ms => Value::Int(-1),
                "dial" if is_odd && self.one_in(6) => Value::from_json(&self.pick(json!([0, 99_999_999, 950_000]))),
                "dial" => {
                    Value::Int((at_ms + 999 * QUARTER_MS - FIRST_MS) as i64 / 900 + self.random.random_range(0..990))
                }
                "interval" if self.one_in(12) => Value::Int(-1),
                "interval" if self.has("floats") => Value::Float(self.random.random_range(-99.0..999.0)),
                _ if source.ends_with("_of") => {
                    Value::Int(if self.one_in(8) { -1 } else { self.random.random_range(0..3) })
                }
                _ => Value::Int(self.random.random_range(-99..999)),
            };
            let value = if value == Value::Int(-1) && source == "interval" && self.has("floats") {
                Value::Float(-1.0)
            } else {
                value
            };
            let is_withdrawn =
                corrected.is_some() && !is_undated && (is_meter || source.ends_with("_of")) && self.one_in(3);
            let length_ms = QUARTER_MS + if is_odd && self.one_in(5) { self.while_ms(150) } else { 0 };
            let has_span = source == "interval" && !(is_odd && self.one_in(3));
            let (until_ms, revision) = (has_span.then_some(at_ms + length_ms), self.random.random_range(0..4));
            let update = Update::new(SignalId(0), key, (!is_withdrawn).then_some(value));
            let is_estimate = is_meter && self.has("estimates") && self.one_in(3);
            let reading = Update { at_ms: Some(at_ms), until_ms, revision, ..update.clone() };
            let reading = if is_estimate { reading.with_quality(Quality::Estimated) } else { reading };
            (source.to_owned(), if is_undated { update } else { reading })
        };
        times.filter(|&at_ms| at_ms <= clock_ms).map(update).collect()
    }

    fn case(&mut self) -> Case {
        let (first, mut waves, mut written) = (self.graph(), Vec::new(), Vec::new());
        let (mut graph, mut time_ms, mut behind_ms) = (Graph::new(&first, &Kinds::standard()).unwrap(), FIRST_MS, 0);
        for number in 0..self.random.random_range(4..20) {
            time_ms += if self.one_in(3) { 1 } else { QUARTER_MS + self.while_ms(90) };
            if self.has("wrong_clocks") && self.one_in(4) {
                behind_ms = self.pick(json!([0, 0, 1, 5 * QUARTER_MS])).as_u64().unwrap();
            }
            let mut step = Step { time_ms, behind_ms, restores: self.one_in(4), ..Step::default() };
            if self.has("edits") && number > 0 && self.one_in(4) {
                let mut spec = graph.to_spec();
                self.change(&mut spec);
                let new = Graph::new(&spec, graph.kinds()).unwrap();
                let date_ms = time_ms - time_ms % QUARTER_MS + 20 * QUARTER_MS - self.while_ms(300);
                step.edit = Some((graph.edit_to(&new), self.pick(json!([null, null, 0, date_ms, date_ms])).as_u64()));
                graph = new;
            }
            for _ in 0..if self.one_in(3) { 0 } else { self.random.random_range(0..10) } {
                step.updates.extend(self.updates(&first, time_ms - behind_ms, &written));
            }
            written.extend(step.updates.iter().filter(|(source, _)| !source.ends_with("seen")).cloned());
            waves.push(step);
        }
        Case { graph: first, waves, cut_len: self.random.random_range(1..8), is_long: true }
    }
}

/// The edit's own date, or one of the two that its refusal names.
pub fn advised_date(engine: &Engine, edit: &Edit, from_ms: Option<u64>, wave: u64, time: WaveTime) -> Option<u64> {
    let refusal = engine.graph().find("invoice").and_then(|_| edited_engine(engine, edit, from_ms, wave, time).err());
    let advised = |refusal: String| {
        let date = refusal.split_once("date that change ")?.1.split([' ', ',']).nth(wave as usize % 2 * 2)?;
        Some(date.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64)
    };
    refusal.and_then(|it| advised(it.to_string())).or(from_ms)
}

/// With an engine that is restored from its saves, and must save the same.
pub fn play_with_keys(case: &Case) -> Result<Figures, Failure> {
    let graph = Arc::new(Graph::new(&case.graph, &Kinds::standard()).map_err(|_| Failure::default())?);
    let (mut oracle, mut twin) = (Oracle::new(graph.clone()), whole_engine(&graph));
    let (mut time, mut figures) = (WaveTime::default(), Figures { cases: 1, ..Figures::default() });
    for (wave, step) in (1..).zip(&case.waves) {
        time = time.then(step.time_ms, step.time_ms - step.behind_ms);
        if let Some((edit, from_ms)) = &step.edit
            && let from_ms = advised_date(&twin, edit, *from_ms, wave, time)
            && oracle.edit(edit, from_ms, wave, time).is_ok()
        {
            twin = edited_engine(&twin, edit, from_ms, wave, time).unwrap();
            figures.edits += 1;
        }
        let graph = twin.graph().clone();
        let updates = step.numbered(&graph);
        oracle.step(wave, time, &updates);
        require_no_fault(&oracle, wave)?;
        write(&mut twin, wave, time, &updates);
        twin.run(&mut |_, _| {});
        if step.restores {
            let saved = BTreeMap::from_iter(twin.save());
            let is_alike = saved == BTreeMap::from_iter(oracle.witness().unwrap().save());
            require(is_alike, || ("state".into(), format!("twins save differently after wave {wave}")))?;
            let all = Vec::from_iter(graph.ids().chain(graph.part_ids()));
            twin = Engine::new(graph, &all, &mut |id| saved.get(&id).cloned()).unwrap();
        }
    }
    Ok(Figures { invoices: oracle.invoices_judged(), ..figures })
}

fn check_all(seeds: Range<u64>, drawer: fn(u64) -> Drawer) {
    let figures = sweep(seeds, |seed| {
        let case = drawer(seed).case();
        play(&case).map(|(figures, _)| figures).map_err(|failure| Box::new((seed, case, failure)))
    });
    assert!(figures.cases < 200 || (figures.invoices > 10 * figures.cases && figures.edits > 0), "{figures:?}");
}

#[test]
fn every_invoice_and_latch_is_what_its_facts_give() {
    check_all(0..200, Drawer::new);
}

/// With exchanges, error codes, net meters, tiers below 0, and intervals of many lengths.
#[test]
fn so_is_every_invoice_of_odd_meters() {
    check_all(0..200, |seed| Drawer::new(seed).with("odd_meters"));
}

#[test]
fn so_is_every_invoice_of_estimates() {
    check_all(0..200, with_estimates);
}

fn with_estimates(seed: u64) -> Drawer {
    Drawer::new(seed).with("estimates").with(if seed.is_multiple_of(2) { "odd_meters" } else { "edits" })
}

#[test]
fn a_meter_stays_taken_out_for_a_register_that_forgets_its_code() {
    check_all(842..843, with_estimates);
}

#[test]
fn no_doubt_holds_up_a_period_from_before_the_invoice_had_that_register() {
    check_all(1658..1659, with_estimates);
}

/// Their registers are retuned, and have lost readings by then.
#[test]
fn so_is_every_invoice_of_odd_meters_whose_readings_expire() {
    check_all(0..100, with_expiry);
}

#[test]
fn an_expired_point_hides_no_interval_before_it() {
    [156, 433].into_iter().for_each(|seed| check_all(seed..seed + 1, with_expiry));
}

fn with_expiry(seed: u64) -> Drawer {
    Drawer::new(seed).with("keys").with("odd_meters").with("expiry").with("edits")
}

#[test]
fn so_is_every_invoice_of_gas_days_and_quarters() {
    check_all(0..100, |seed| Drawer::new(seed).with("gas_days"));
}

#[test]
fn so_is_every_invoice_of_percentages_of_subtotals() {
    check_all(0..100, |seed| Drawer::new(seed).with("surcharges"));
}
