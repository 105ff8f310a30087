//! Drawn edits and reverts with dates give the bills of graphs that were founded as those dates intend.

use super::{HOUR, NOW, plain, this_month};
use crate::rig::{Rig, reactor};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Map, Value as Json, json};
use wavefront_graph::{Edit, PastChange};

const SEEDS: u64 = 90;
const HOURS: usize = 40;
const INPUTS: usize = 16;
/// The hour of the first edit. Each later one has the next.
const FIRST_EDIT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Subject {
    Price(&'static str),
    /// A formula whose inputs have no values, so that `if_missing` stands in.
    Substitutes,
    Total(&'static str),
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Term {
    input: usize,
    /// The input that it began with, after which a formula names it.
    first: usize,
    weight: i64,
}

#[derive(Clone, Debug)]
enum Wish {
    Add(Term),
    Remove(usize),
    Replace(usize, usize),
    Reweigh(usize, i64),
    Reorder(Vec<usize>),
}

struct Made {
    wish: Wish,
    hour: usize,
    id: u64,
}

struct Desk {
    subject: Subject,
    rig: Rig,
    random: Random,
    first: Vec<Term>,
    /// The changes that stand, and all that were made.
    made: Vec<Made>,
    log: Vec<PastChange>,
    /// By hour, and then by input.
    readings: Vec<[i64; INPUTS]>,
    now: usize,
}

fn start_ms(hour: usize) -> u64 {
    NOW + hour as u64 * HOUR
}

fn name(input: usize) -> String {
    format!("s{input}")
}

impl Wish {
    fn apply(&self, terms: &mut Vec<Term>) {
        let has = |terms: &[Term], input| terms.iter().any(|it| it.input == input);
        match *self {
            Self::Add(term) if !has(terms, term.input) => terms.push(term),
            Self::Add(_) => {}
            Self::Remove(input) => terms.retain(|it| it.input != input),
            Self::Replace(old, new) => terms.iter_mut().filter(|it| it.input == old).for_each(|it| it.input = new),
            Self::Reweigh(input, new) => terms.iter_mut().filter(|it| it.input == input).for_each(|it| it.weight = new),
            Self::Reorder(ref order) => terms.sort_by_key(|term| order.iter().position(|&it| it == term.input)),
        }
    }
}

impl Subject {
    fn kind(self) -> &'static str {
        if let Self::Price(kind) | Self::Total(kind) = self { kind } else { "formula" }
    }

    fn has_weights(self) -> bool {
        self.kind() == "linear" || self == Self::Substitutes
    }

    fn spec(self, terms: &[Term]) -> Json {
        let label = |it: &Term| format!("n{}", it.first);
        let (labels, mut summed) = (Vec::from_iter(terms.iter().map(label)), Vec::from_iter(terms.iter().map(label)));
        summed.sort();
        let mut params = match self.kind() {
            "linear" => json!({"weights": Vec::from_iter(terms.iter().map(|it| it.weight))}),
            "formula" => json!({"names": labels, "value": summed.join(" + ")}),
            _ => Json::Null,
        };
        if self == Self::Substitutes {
            params["if_missing"] = Map::from_iter(terms.iter().map(|it| (label(it), it.weight.into()))).into();
        }
        let prefix = if self.relays() { "total/" } else { "" };
        let inputs = terms.iter().map(|it| format!("{prefix}{}", name(it.input)));
        let inputs = Vec::from_iter((self.kind() == "bill").then(|| "flat".to_owned()).into_iter().chain(inputs));
        json!({"name": "it", "kind": self.kind(), "inputs": inputs, "params": params})
    }

    fn relays(self) -> bool {
        matches!(self, Self::Total("sum" | "linear"))
    }

    fn found(self, terms: &[Term]) -> Rig {
        let source = |input: usize| match self {
            Self::Price(_) => json!({"name": name(input), "initial": 7 + input * input * 3}),
            Self::Substitutes => json!({"name": name(input), "starts_empty": true}),
            Self::Total(_) => json!({"name": name(input)}),
        };
        let total = |input| plain(&format!("total/{}", name(input)), "total", &[&name(input)]);
        let mut signals = Vec::from_iter((0..INPUTS).map(source));
        signals.extend([json!({"name": "kwh"}), reactor("flat", "tariff", &[], json!({"zone": "UTC", "price": 3}))]);
        signals.extend((0..INPUTS).filter(|_| self.relays()).map(total));
        let bill =
            if let Self::Total(_) = self { this_month("bill", "it") } else { plain("bill", "bill", &["it", "kwh"]) };
        Rig::new(&[signals, vec![self.spec(terms), bill]].concat())
    }

    fn send(self, rig: &mut Rig, hour: usize, readings: &[i64; INPUTS]) {
        let at_ms = Some(start_ms(hour) + HOUR / 2);
        match self {
            Self::Total(_) => (0..INPUTS).for_each(|input| _ = rig.reading(&name(input), 0, readings[input], at_ms)),
            _ => _ = rig.reading("kwh", 0, readings[0], at_ms),
        }
    }
}

impl Desk {
    fn new(subject: Subject, seed: u64) -> Self {
        let first = Vec::from_iter((0..3).map(|input| Term { input, first: input, weight: 1 + input as i64 }));
        let (rig, random) = (subject.found(&first), Random::seed_from_u64(seed));
        let mut desk = Self { subject, rig, random, first, made: vec![], log: vec![], readings: vec![], now: 0 };
        desk.pass_to(FIRST_EDIT);
        desk
    }

    fn intended(&self, hour: usize) -> Vec<Term> {
        let mut terms = self.first.clone();
        self.made.iter().filter(|it| it.hour <= hour).for_each(|it| it.wish.apply(&mut terms));
        terms
    }

    fn pass_to(&mut self, now: usize) {
        for hour in self.now..now {
            self.readings.push(std::array::from_fn(|_| self.random.random_range(1..100_000)));
            self.subject.send(&mut self.rig, hour, &self.readings[hour]);
        }
        self.now = now;
        self.rig.wave(start_ms(now) - 1);
    }

    /// As a node makes it, and as its log then has it.
    fn try_edit(&mut self, edit: &Edit, hour: Option<usize>) -> Result<u64, String> {
        let (old, from_ms, time_ms) = (self.rig.engine.graph().clone(), hour.map(start_ms), start_ms(self.now));
        let packed = old.edited_from(edit, from_ms).map_err(|it| it.to_string())?.graph.pack_edit(edit);
        let (edit, ..) = wavefront_graph::Graph::unpack_edit(&packed).unwrap();
        self.rig.try_edit(&edit, from_ms, time_ms).map_err(|it| it.to_string())?.wave(time_ms);
        let (undo, aftermath) = old.aftermath_of(&edit, &old.edited_from(&edit, from_ms).unwrap().graph);
        let aftermath = serde_json::from_str(&serde_json::to_string(&aftermath).unwrap()).unwrap();
        let id = self.log.len() as u64;
        self.log.insert(0, PastChange { id, time_ms, from_ms, edits: Some((edit, undo)), aftermath });
        self.pass_to(self.now + 1);
        Ok(id)
    }

    /// With the first hour for which it is clear what the wish means.
    fn draw_wish(&mut self) -> Option<(Wish, usize)> {
        let (terms, fresh) = (self.intended(HOURS), self.first.len() + self.log.len());
        // The first input stays, so that no time is without any.
        let (term, weight) = (*terms.choose(&mut self.random)?, self.random.random_range(4..50));
        let wish = match self.random.random_range(0..5) {
            0 if fresh < INPUTS => Wish::Add(Term { input: fresh, first: fresh, weight }),
            1 if term.first > 0 => Wish::Remove(term.input),
            2 if fresh < INPUTS => Wish::Replace(term.input, fresh),
            3 if self.subject.has_weights() && weight != term.weight => Wish::Reweigh(term.input, weight),
            4 => {
                let mut order = Vec::from_iter(terms.iter().map(|it| it.input));
                order.shuffle(&mut self.random);
                (!order.iter().eq(terms.iter().map(|it| &it.input))).then_some(Wish::Reorder(order))?
            }
            _ => return None,
        };
        // Where inputs have places, a change also reaches the input that held the place before.
        let has_place = matches!(self.subject, Subject::Price("linear" | "formula") | Subject::Substitutes);
        let took_a_place = |&hour: &usize| {
            let [earlier, later] = [hour - 1, hour].map(|it| self.intended(it));
            let has = |terms: &[Term], input| terms.iter().any(|it| it.input == input);
            !has(&earlier, term.input) && has(&later, term.input) && earlier.iter().any(|it| !has(&later, it.input))
        };
        Some((wish, (1..=HOURS).rfind(took_a_place).filter(|_| has_place).unwrap_or(0)))
    }

    fn phrased(&mut self, wish: &Wish) -> Edit {
        let (mut terms, present) = (self.intended(HOURS), self.rig.engine.graph().clone());
        let listed = Vec::from_iter(present.inputs(present.find("it").unwrap()).iter().map(|&it| present.name(it)));
        let full = |input| format!("{}{}", if self.subject.relays() { "total/" } else { "" }, name(input));
        terms.sort_by_key(|term| listed.iter().position(|&it| it == full(term.input)));
        let before = self.subject.spec(&terms);
        wish.apply(&mut terms);
        let spec = self.subject.spec(&terms);
        let rewire = match *wish {
            Wish::Replace(old, new) => json!([{"name": "it", "replace": {full(old): full(new)}}]),
            _ if self.random.random_bool(0.5) => return edit(json!({"reactors": [spec]})),
            Wish::Add(term) => json!([{"name": "it", "add": [full(term.input)]}]),
            Wish::Remove(input) if !["linear", "formula"].contains(&self.subject.kind()) => {
                json!([{"name": "it", "remove": [full(input)]}])
            }
            Wish::Reweigh(..) => json!([]),
            _ => return edit(json!({"reactors": [spec]})),
        };
        let mut params = spec["params"].as_object().cloned().unwrap_or_default();
        params.retain(|key, value| before["params"][key] != *value);
        edit(json!({"rewire": rewire, "retune": [{"name": "it", "params": params}]}))
    }

    /// Tells whether it was refused at first.
    fn make(&mut self, wish: Wish, earliest: usize) -> bool {
        let (edit, mut hour) = (self.phrased(&wish), self.random.random_range(earliest..HOURS));
        let is_undated = self.now >= earliest && self.random.random_bool(0.25);
        hour = if is_undated { self.now } else { hour };
        let outcome = self.try_edit(&edit, Some(hour).filter(|_| !is_undated));
        let id = outcome.clone().unwrap_or_else(|refusal| {
            let changes_value = matches!(wish, Wish::Add(_) | Wish::Remove(_)) && self.subject.kind() == "formula";
            assert!(changes_value, "{refusal}");
            let advised = refusal.split("date it ").nth(1).and_then(|it| it.split(' ').next()).unwrap();
            hour = ((advised.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64 - NOW) / HOUR) as usize;
            self.try_edit(&edit, Some(hour)).unwrap()
        });
        self.made.push(Made { wish, hour, id });
        outcome.is_err()
    }

    /// Only a later change may stand in its way. Tells whether one did.
    fn revert(&mut self, place: usize) -> bool {
        let Made { id, hour, .. } = self.made[place];
        let hour = if self.random.random_bool(0.7) { hour } else { self.random.random_range(0..=hour) };
        let revert = self.rig.engine.graph().revert(&self.log, id, Some(start_ms(hour)));
        match revert.map_err(|it| it.to_string()).and_then(|it| self.try_edit(&it.edit, Some(hour))) {
            Ok(_) => {
                let Wish::Replace(old, new) = self.made.remove(place).wish else { return false };
                // The input that comes back keeps the weights that its place has got since.
                for made in &mut self.made {
                    if let Wish::Reweigh(input, _) = &mut made.wish {
                        *input = if *input == new { old } else { *input };
                    }
                }
            }
            Err(refusal) => {
                assert!(place + 1 < self.made.len() && refusal.contains("back first"), "{refusal}");
                assert!(!self.revert(self.made.len() - 1));
                self.revert(place);
                return true;
            }
        }
        false
    }

    /// Each stretch of hours with one definition has a graph of its own.
    fn intended_bill(&self) -> f64 {
        let hours = Vec::from_iter((0..self.now).map(|hour| (hour, self.intended(hour))));
        let bill = |stretch: &[(usize, Vec<Term>)]| {
            let mut rig = self.subject.found(&stretch[0].1);
            stretch.iter().for_each(|&(hour, _)| self.subject.send(&mut rig, hour, &self.readings[hour]));
            let bill = rig.wave_without_failover(start_ms(HOURS)).get("bill");
            bill.as_f64().unwrap_or_else(|| panic!("{:?} gives {bill}", self.subject))
        };
        hours.chunk_by(|one, next| one.1 == next.1).map(bill).sum()
    }

    fn check(&self, seed: u64) {
        let story = self.log.iter().rev().map(|it| {
            let hour = |time_ms| (time_ms - NOW) / HOUR;
            format!("{} from {:?}: {}\n", hour(it.time_ms), it.from_ms.map(hour), json!(it.edits.as_ref().unwrap().0))
        });
        let (got, want) = (self.rig.get("bill").as_f64(), Some(self.intended_bill()));
        assert_eq!(got, want, "{:?}, seed {seed}\n{}", self.subject, String::from_iter(story));
    }
}

fn edit(json: Json) -> Edit {
    serde_json::from_value(json).unwrap()
}

fn sweep(subjects: &[Subject]) {
    for &subject in subjects {
        let [mut reverts, mut refusals] = [0; 2];
        for seed in 0..SEEDS {
            let mut desk = Desk::new(subject, seed);
            while desk.log.len() < 10 {
                if !desk.made.is_empty() && desk.random.random_bool(0.2) {
                    let place = desk.random.random_range(0..desk.made.len());
                    reverts += u64::from(!desk.revert(place));
                } else if let Some((wish, earliest)) = desk.draw_wish() {
                    refusals += u64::from(desk.make(wish, earliest));
                }
            }
            desk.check(seed);
            // Corrections come late, and later hours by what the edits have scheduled.
            for hour in 0..desk.now {
                desk.readings[hour].iter_mut().for_each(|it| *it += 1);
                subject.send(&mut desk.rig, hour, &desk.readings[hour]);
            }
            desk.pass_to(HOURS);
            desk.check(seed);
        }
        assert!(reverts >= SEEDS / 2 && refusals < 3 * SEEDS, "{subject:?}: {reverts} reverts, {refusals} refusals");
    }
}

#[test]
fn a_price_of_a_free_list_is_as_intended() {
    sweep(&["sum", "min", "max", "sum_known", "count_known"].map(Subject::Price));
}

#[test]
fn a_price_with_places_is_as_intended() {
    sweep(&[Subject::Price("linear"), Subject::Price("formula"), Subject::Substitutes]);
}

#[test]
fn a_total_is_as_intended() {
    sweep(&["total", "sum", "linear", "bill"].map(Subject::Total));
}
