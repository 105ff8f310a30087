//! What one key of a signal may show.

use super::amounts::group_or_none;
use super::quotes::target;
use super::{KeyJudge, Scene};
use crate::oracle::kinds::{is_forgotten, is_unknown, says};
use crate::oracle::number::Number;
use crate::oracle::rules::definition::{Listing, Role, Rule};
use crate::oracle::rules::stateless::Stateless;
use crate::oracle::rules::time::Moment;
use serde_json::{Value as Json, json};
use std::cmp::Ordering;
use wavefront_graph::{Error, Merge, SignalId, Value};

enum RightValue {
    Absent,
    Is(Value),
    /// A float may differ by its roundings.
    Comes(Number),
    /// An error of any wording, for this reason.
    Fails(&'static str),
    Open,
}

fn is_missing(value: &Value) -> bool {
    says(value, "for lack of a reading")
}

/// A total of many amounts does not tell whether one lacks its price or was forgotten.
fn may_be_forgotten(value: &Value) -> bool {
    is_forgotten(value) || says(value, "was forgotten")
}

impl RightValue {
    /// What a reactor shows that repeats this value.
    fn like(value: Value) -> Self {
        match Number::of(&value) {
            Some(number) if !matches!(value, Value::Bool(_)) => Self::Comes(number),
            _ if value.is_error() => Self::Fails("the value that it repeats is one"),
            _ => Self::Is(value),
        }
    }

    fn sum<'a>(values: impl Iterator<Item = &'a Value>) -> Self {
        values.map(Number::of).sum::<Option<_>>().map_or(Self::Fails("one of its keys is one"), Self::Comes)
    }

    fn check(&self, shown: Option<&Value>) -> Result<(), String> {
        match (self, shown) {
            (Self::Open, _) | (Self::Absent, None) | (Self::Fails(_), Some(Value::Error(_))) => Ok(()),
            (Self::Is(right), Some(shown)) if right == shown => Ok(()),
            (Self::Comes(right), Some(shown)) if Number::of(shown).is_some_and(|it| it.agrees_with(*right)) => Ok(()),
            (Self::Comes(right), Some(Value::Error(_))) if right.to_value().is_none() => Ok(()),
            (Self::Absent, _) => Err("should be absent".into()),
            (Self::Is(right), _) => Err(format!("should be {right}")),
            (Self::Comes(right), _) => Err(format!("should be {right}")),
            (Self::Fails(why), _) => Err(format!("should be an error, as {why}")),
        }
    }
}

impl Scene<'_> {
    /// What a reactor reads of an input.
    fn read(self, input: SignalId, key: u64) -> Value {
        self.shown_of(input, key).cloned().unwrap_or_else(|| match self.graph.is_source(input) {
            true if !self.graph.options(input).starts_empty => self.graph.initial(input).clone(),
            _ if self.graph.is_total(input) => Value::Int(0),
            _ => Value::Error(Error::missing().to_string().into()),
        })
    }

    fn source(self, id: SignalId, key: u64) -> RightValue {
        let entries = self.facts.written[id.index()].meters.get(&key).map_or(&[][..], |meter| meter.entries.items());
        let mut values = entries.iter().filter(|entry| entry.counts).filter_map(|entry| entry.value.as_ref());
        // A key's first name stands for good.
        let standing = if self.graph.keeps_names(id) { values.next() } else { values.next_back() };
        match standing {
            Some(last) if self.graph.merge(id) == Merge::Sum => {
                RightValue::sum(values.chain([last, self.graph.initial(id)]))
            }
            Some(last) => RightValue::Is(last.clone()),
            None if self.shown_of(id, key).is_none() || self.graph.options(id).starts_empty => RightValue::Absent,
            None => RightValue::Is(self.graph.initial(id).clone()),
        }
    }

    fn lookup(self, inputs: &[SignalId], key: u64) -> RightValue {
        let (Some(mapped), choices) = (self.shown_of(inputs[0], key), &inputs[1..]) else { return RightValue::Absent };
        let named = target(Some(mapped)).and_then(|to| match self.graph.space(choices[0]) {
            Some(_) => Some(self.read(choices[0], to)),
            None => Some(self.read(*choices.get(to as usize)?, 0)),
        });
        named.map_or(RightValue::Fails("its mapping names nothing"), RightValue::like)
    }

    /// The values of the keys that a mapping now puts into this group.
    fn members(self, mapping: SignalId, input: SignalId, group: u64) -> Vec<Value> {
        let is_member = |key: u64| group_or_none(target(Some(&self.read(mapping, key)))) == group;
        self.shown[input.index()].values.iter().filter(|&(&key, _)| is_member(key)).map(|(_, it)| it.clone()).collect()
    }

    fn top(self, input: SignalId, count: usize, shown: Option<&Value>) -> RightValue {
        let all = self.shown[input.index()].values.iter();
        let mut ranked = Vec::from_iter(all.filter_map(|(key, value)| Some((key, Number::of(value)?, value))));
        let by_value = |one: Number, other: Number| (other - one).as_f64().partial_cmp(&0.0).unwrap_or(Ordering::Equal);
        ranked.sort_by(|one, other| by_value(one.1, other.1));
        let right = Json::from_iter(ranked.iter().take(count).map(|(key, _, value)| json!([key, value.as_json()])));
        // Both go through text, which may round a float.
        let parse = |text: String| serde_json::from_str::<Json>(&text).ok();
        let is_right = shown.is_some_and(|shown| parse(shown.to_string()) == parse(right.to_string()));
        if is_right { RightValue::Open } else { RightValue::Is(Value::from_json(&right)) }
    }

    fn stateless(self, kind: &Stateless, inputs: &[SignalId], key: u64) -> RightValue {
        let values = Vec::from_iter(inputs.iter().map(|&input| self.read(input, key)));
        let is_spoilt = values.iter().any(|value| value.is_error() && !is_missing(value));
        let number = kind.of(values.iter().map(Number::of)).filter(|_| !is_spoilt);
        number.map_or(RightValue::Fails("an input is one"), RightValue::Comes)
    }
}

impl KeyJudge {
    pub(super) fn judge_key(&mut self, scene: Scene, id: SignalId, key: u64) -> Result<(), String> {
        let (graph, definition) = (scene.graph, &scene.facts.definitions[id.index()]);
        let (inputs, form, shown) = (graph.inputs(id), definition.form.newest(), scene.shown_of(id, key));
        let is_held = inputs.iter().any(|&input| graph.space(input).is_some() && scene.shown_of(input, key).is_some());
        if scene.doubts[id.index()].is_quarantined {
            return Ok(());
        }
        let right = match (scene.kind(id), inputs, &form.rule) {
            _ if self.quarantined.contains(&(id, key)) => RightValue::Fails("it is quarantined"),
            _ if graph.is_source(id) => scene.source(id, key),
            ("lookup", ..) => scene.lookup(inputs, key),
            ("top", &[input], _) => scene.top(input, form.params["n"].as_u64().unwrap_or(0) as usize, shown),
            // Its readers must learn that an amount from a former input has no price.
            ("pick" | "group_sum", [_], _) if shown.is_some_and(may_be_forgotten) && self.is_in_doubt(scene, id) => {
                RightValue::Open
            }
            ("pick", &[input], _) => RightValue::like(scene.read(input, form.params["key"].as_u64().unwrap_or(0))),
            ("group_sum", &[input], _) => RightValue::sum(scene.shown[input.index()].values.values()),
            ("group_sum", &[mapping, input], _) if !graph.is_total(id) => {
                let members = scene.members(mapping, input, key);
                if members.is_empty() { RightValue::Absent } else { RightValue::sum(members.iter()) }
            }
            (_, _, Rule::Stateless(_)) if shown.is_none() && !is_held => RightValue::Absent,
            (_, _, Rule::Stateless(kind)) => scene.stateless(kind, inputs, key),
            ("total" | "register" | "energy" | "bill" | "group_sum" | "so_far" | "close", ..) => {
                return self.judge_amounts(scene, id, key);
            }
            _ if shown.is_none() && is_held => RightValue::Fails("an input has that key"),
            _ => return self.twins.check(scene, id, key),
        };
        right.check(
            shown.or(graph.is_total(id).then_some(&Value::Int(0)).filter(|_| !matches!(right, RightValue::Absent))),
        )
    }

    fn is_in_doubt(&mut self, scene: Scene, id: SignalId) -> bool {
        let sums = self.memo.sums(scene, &self.members, id, 0).0;
        sums.is_open || !sums.unpriced.is_empty()
    }

    fn judge_amounts(&mut self, scene: Scene, id: SignalId, key: u64) -> Result<(), String> {
        let (graph, definition, shown) = (scene.graph, &scene.facts.definitions[id.index()], scene.shown_of(id, key));
        let (sums, are_new) = self.memo.sums(scene, &self.members, id, key);
        let read = match (scene.kind(id), graph.inputs(id)) {
            ("group_sum", &[mapping, input]) => scene.members(mapping, input, key),
            // A lookup matters only at the times of amounts, and a source's updates are good whatever it shows.
            (kind, inputs) => {
                let matters = |&(place, &input): &(usize, &SignalId)| match (kind, place) {
                    ("bill", 0) => scene.kind(input) != "lookup",
                    _ => !graph.is_source(input) || definition.role == Role::Follows,
                };
                inputs.iter().enumerate().filter(matters).map(|(_, &input)| scene.read(input, key)).collect()
            }
        };
        // Without keys, a reactor cannot tell which periods lack a price.
        let lacks_amounts = sums.is_open || !sums.unpriced.is_empty();
        // An edit whose date lies ahead leaves it its former input until then.
        let counts = |it: &&Listing| lacks_amounts || !it.weights.at(Moment::dated(scene.now.date_ms)).is_empty();
        let is_of_former = |shown| {
            definition.listings.iter().filter(counts).any(|it| scene.values.get(it.input.index()) == Some(shown))
        };
        let is_of_input = |shown| read.contains(shown) || is_of_former(shown);
        let waits = |shown| graph.space(id).is_none() && says(shown, "unknown, since") && is_of_input(shown);
        if shown.is_some_and(waits) {
            self.statements.entry((id, key)).or_default().wait(sums, shown);
            return Ok(());
        }
        let is_excused = shown.is_some_and(may_be_forgotten) && read.iter().any(is_unknown);
        if sums.is_open || scene.doubts[id.index()].is_open || is_excused {
            self.statements.entry((id, key)).or_default().skip(sums, shown);
            return Ok(());
        }
        if scene.kind(id) == "close" {
            let statements = self.statements.entry((id, key)).or_default();
            return statements.follow(scene, id, (sums, are_new), shown);
        }
        let end_ms = sums.present_ms;
        // An amount without a price spoils only its own group and period.
        let is_dated = definition.role != Role::Adds;
        let spoils = |value: &Value| value.is_error() && !(is_dated && says(value, "no price"));
        let right = match shown {
            Some(Value::Error(_)) if read.iter().any(spoils) => RightValue::Open,
            Some(shown) if scene.now.date_ms < scene.now.time_ms && says(shown, "the clocks have gone back") => {
                RightValue::Open
            }
            _ if sums.unpriced.contains(&end_ms) => RightValue::Fails("one of its amounts has no price"),
            _ => RightValue::Comes(sums.amount(end_ms)),
        };
        right.check(shown.or(Some(&Value::Int(0))))
    }
}
