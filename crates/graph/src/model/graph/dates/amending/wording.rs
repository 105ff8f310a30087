//! A definition taken apart by its inputs, so that a change of one input finds it in a list of another order or length.

use super::Mentions;
use crate::SignalId;
use serde_json::{Map, Value as Json};

const NAMES: &str = "names";
const IF_MISSING: &str = "if_missing";
const VALUE: &str = "value";

/// What tells a kind's inputs apart, beside their signals.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum WordedList {
    Free,
    /// Each has a factor in this param.
    Weighted(&'static str),
    /// Each has a name in an expression.
    Named,
    /// Each place has a meaning of its own.
    Placed,
}

#[derive(Clone, PartialEq)]
pub(super) struct WordedInput<'a> {
    /// That of its signal. A signal that replaces another has the same name, and another id.
    pub name: &'a str,
    pub id: SignalId,
    /// Its name in the expression, or its place if that has a meaning.
    label: Json,
    /// Its weight, or its `if_missing`.
    setting: Json,
}

#[derive(Clone, PartialEq)]
pub(super) struct Wording<'a> {
    pub kind: &'a str,
    listing: WordedList,
    /// Those that belong to no single input.
    params: Map<String, Json>,
    pub operands: Vec<WordedInput<'a>>,
}

/// What an edit does to one reactor.
pub(super) struct Rewording<'a> {
    pub then: &'a Wording<'a>,
    pub now: &'a Wording<'a>,
    pub mentions: &'a Mentions,
    /// It changes only what is still as `then` has it.
    pub is_revert: bool,
}

impl<'a> Wording<'a> {
    /// `None` if the params have no names.
    pub fn new(
        kind: &'a str,
        listing: WordedList,
        params: &str,
        inputs: impl Iterator<Item = (&'a str, SignalId)>,
    ) -> Option<Self> {
        let mut params = serde_json::from_str::<Option<Map<_, _>>>(params).ok()?.unwrap_or_default();
        let mut take = |param| params.remove(param).unwrap_or_default();
        let (labels, settings) = match listing {
            WordedList::Weighted(param) => (Json::Null, take(param)),
            WordedList::Named => (take(NAMES), take(IF_MISSING)),
            WordedList::Free | WordedList::Placed => Default::default(),
        };
        let operand = |(place, (name, id)): (usize, _)| {
            let label = if listing == WordedList::Placed { place.into() } else { labels[place].clone() };
            let setting = label.as_str().map_or_else(|| &settings[place], |label| &settings[label]).clone();
            WordedInput { name, id, label, setting }
        };
        Some(Self { kind, listing, params, operands: inputs.enumerate().map(operand).collect() })
    }

    /// As a graph file has them.
    pub fn params(&self) -> Map<String, Json> {
        let (mut params, all) = (self.params.clone(), || self.operands.iter());
        match self.listing {
            WordedList::Weighted(param) => {
                _ = params.insert(param.into(), all().map(|it| it.setting.clone()).collect())
            }
            WordedList::Named => {
                params.insert(NAMES.into(), all().map(|it| it.label.clone()).collect());
                let entry = |it: &WordedInput| Some((it.label.as_str()?.to_owned(), it.setting.clone()));
                let substitutes = Map::from_iter(all().filter(|it| !it.setting.is_null()).filter_map(entry));
                params.extend((!substitutes.is_empty()).then(|| (IF_MISSING.into(), substitutes.into())));
            }
            WordedList::Free | WordedList::Placed => {}
        }
        params
    }

    /// Whether it differs at most in an order that has no meaning.
    pub fn means_the_same(&self, other: &Self) -> bool {
        let times = |of: &Self, operand| of.operands.iter().filter(|&it| it == operand).count();
        (self.kind, &self.params, self.operands.len()) == (other.kind, &other.params, other.operands.len())
            && self.operands.iter().all(|it| times(self, it) == times(other, it))
    }

    /// Whether it has the other's kind and, as a formula, its expression.
    pub fn has_the_rule_of(&self, other: &Self) -> bool {
        (self.kind, self.params.get(VALUE)) == (other.kind, other.params.get(VALUE))
    }

    /// For each operand, the other's that it stands for: one of the same signal, or else one that it `succeeds`.
    fn pairs(&self, other: &Self, succeeds: impl Fn(usize, usize) -> bool) -> Vec<Option<usize>> {
        let (ours, theirs) = (&self.operands, &other.operands);
        let is_namesake = |one: usize, two: usize| ours[one].name == theirs[two].name;
        let has_label = |one: usize, two: usize| !ours[one].label.is_null() && ours[one].label == theirs[two].label;
        let tests: [&dyn Fn(usize, usize) -> bool; 5] = [
            &|one, two| is_namesake(one, two) && has_label(one, two),
            &|one, two| is_namesake(one, two) && ours[one].setting == theirs[two].setting,
            &is_namesake,
            &has_label,
            &succeeds,
        ];
        let mut pairs = vec![None; ours.len()];
        for (test, one) in tests.iter().flat_map(|test| (0..ours.len()).map(move |one| (test, one))) {
            if pairs[one].is_none() {
                pairs[one] = (0..theirs.len()).find(|&two| !pairs.contains(&Some(two)) && test(one, two));
            }
        }
        pairs
    }

    fn belongs_to_inputs(&self, param: &str) -> bool {
        match self.listing {
            WordedList::Weighted(weights) => param == weights,
            WordedList::Named => [NAMES, IF_MISSING].contains(&param),
            WordedList::Free | WordedList::Placed => false,
        }
    }

    /// Whether the other keeps the signal in this place of a weighted list, or differs from it only as by a `replace`.
    fn is_swapped_in(&self, other: &Self, place: usize) -> bool {
        let has = |list: &Self, name: &str| list.operands.iter().any(|it| it.name == name);
        let is_swap = |(one, two): (&WordedInput, &WordedInput)| {
            one.name == two.name || !(has(other, one.name) || has(self, two.name))
        };
        let pairs = || self.operands.iter().zip(&other.operands);
        let stays = || self.operands[place].name == other.operands[place].name;
        matches!(self.listing, WordedList::Weighted(_))
            && self.listing == other.listing
            && place < self.operands.len().min(other.operands.len())
            && (stays() || self.operands.len() == other.operands.len() && pairs().all(is_swap))
    }
}

impl<'a> Rewording<'a> {
    /// An earlier definition with this change. `between` has those that followed it. `None` if the change does not fit.
    pub fn applied_to(&self, own: &Wording<'a>, between: &[&Wording]) -> Option<Wording<'a>> {
        let Self { then, now, mentions, .. } = *self;
        let replaces = |one: usize, two: usize| {
            let is_swap = one == two && then.is_swapped_in(now, one);
            is_swap || mentions.replaced.get(then.operands[one].name) == Some(&now.operands[two].id)
        };
        let successors = then.pairs(now, replaces);
        let is_handed_down = |one: usize, two: usize| {
            let mut steps = [own].into_iter().chain(between.iter().copied()).zip(between.iter().copied().chain([then]));
            one == two && steps.all(|(earlier, later)| earlier.is_swapped_in(later, one))
        };
        let counterparts = own.pairs(then, is_handed_down);
        let mut amended = Wording { params: self.params_of(own)?, operands: Vec::new(), ..*own };
        // A new expression is written in the present names.
        let has_new_value = own.listing == WordedList::Named && amended.params.get(VALUE) != own.params.get(VALUE);
        let is_new = |place| !successors.contains(&Some(place));
        let is_added_again = |own_operand: &WordedInput| {
            let is_it = |it: &WordedInput| {
                it.name == own_operand.name || (!it.label.is_null() && it.label == own_operand.label)
            };
            own.kind == now.kind && now.operands.iter().enumerate().any(|(place, it)| is_new(place) && is_it(it))
        };
        let mut covered = Vec::new();
        for (operand, counterpart) in own.operands.iter().zip(counterparts) {
            let pair = counterpart.map(|at| (&then.operands[at], successors[at]));
            let successor = pair.and_then(|(_, successor)| successor);
            let is_removed = |it: &WordedInput| mentions.removed.contains(it.name) && !now.operands.contains(it);
            covered.extend(successor);
            match pair {
                Some((was, Some(next))) => {
                    amended.operands.push(self.changed(own, [operand, was], next, has_new_value)?);
                }
                Some((was, None)) if was.name == operand.name || !self.is_revert && own.kind == then.kind => {}
                _ if is_removed(operand) || is_added_again(operand) => {}
                // It would drop out of the price unasked.
                _ if has_new_value => return None,
                _ => amended.operands.push(self.replaced(operand).unwrap_or_else(|| operand.clone())),
            }
        }
        for (place, operand) in now.operands.iter().enumerate().filter(|(place, _)| !covered.contains(place)) {
            // An expression needs each of its names, whichever signals its others have.
            let is_it = |it: &&WordedInput| {
                it.name == operand.name && (now.listing != WordedList::Named || it.label == operand.label)
            };
            let times = |list: &Wording| list.operands.iter().filter(is_it).count();
            if (is_new(place) || mentions.added.contains(&operand.id)) && times(&amended) < times(now) {
                (own.kind == now.kind).then_some(())?;
                amended.operands.push(operand.clone());
            }
        }
        if amended.listing == WordedList::Placed {
            amended.operands.sort_by_key(|it| it.label.as_u64());
            amended.operands.iter().enumerate().all(|(place, it)| it.label == place).then_some(())?;
        }
        Some(amended)
    }

    fn params_of(&self, own: &Wording) -> Option<Map<String, Json>> {
        let (then, now, mut params) = (&self.then.params, &self.now.params, own.params.clone());
        let named = self.mentions.params.iter().filter(|it| !self.now.belongs_to_inputs(it));
        let changed = then.keys().chain(now.keys()).filter(|&key| then.get(key) != now.get(key));
        for key in changed.chain(named).filter(|&key| !self.is_revert || own.params.get(key) == then.get(key)) {
            (own.kind == self.now.kind).then_some(())?;
            _ = match now.get(key) {
                Some(value) => params.insert(key.clone(), value.clone()),
                None => params.remove(key),
            };
        }
        Some(params)
    }

    /// An operand of an earlier definition, with what the edit makes of its counterpart, which goes to this place.
    fn changed(
        &self,
        of: &Wording,
        [own, then]: [&WordedInput<'a>; 2],
        place: usize,
        has_new_value: bool,
    ) -> Option<WordedInput<'a>> {
        let (now, mentions) = (&self.now.operands[place], self.mentions);
        let is_restated = |param: &str| self.then == self.now && mentions.restates(param, place);
        let is_set = |differs, is_as_then| differs && (is_as_then || !self.is_revert);
        let mut operand = self.replaced(own).unwrap_or_else(|| own.clone());
        // A replacement under the same name does not concern the signals that came before that name.
        let is_replaced = then.id != now.id && (own.name == then.name || (then.name != now.name && !self.is_revert));
        if is_replaced || mentions.added.contains(&now.id) || mentions.replaced.values().any(|&it| it == now.id) {
            (operand.name, operand.id) = (now.name, now.id);
        }
        let param = if let WordedList::Weighted(param) = self.now.listing { param } else { IF_MISSING };
        if is_set(then.setting != now.setting || is_restated(param), own.setting == then.setting) {
            (of.kind == self.now.kind).then_some(())?;
            operand.setting = now.setting.clone();
        }
        if has_new_value || is_set(then.label != now.label || is_restated(NAMES), own.label == then.label) {
            let keeps_meaning = has_new_value || [&then.label, &now.label].contains(&&own.label);
            (of.kind == self.now.kind && (keeps_meaning || of.params == self.now.params)).then_some(())?;
            operand.label = now.label.clone();
        }
        Some(operand)
    }

    /// It with the signal that the edit names in its place, if any.
    fn replaced(&self, own: &WordedInput<'a>) -> Option<WordedInput<'a>> {
        let id = *self.mentions.replaced.get(own.name)?;
        Some(WordedInput { name: self.now.operands.iter().find(|it| it.id == id)?.name, id, ..own.clone() })
    }
}
