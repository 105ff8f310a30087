//! What an edit of a price makes of an earlier form, from version 7 on. Each input is found by its name.

use crate::oracle::rules::definition::{Form, Rule};
use crate::oracle::rules::time::Steps;
use serde_json::{Map, Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::SignalId;

type InputNames = BTreeMap<SignalId, String>;

/// An input, with its entries in the params.
#[derive(Clone)]
struct FormInput<'a> {
    input: SignalId,
    name: &'a str,
    alias: Option<&'a str>,
    factor: &'a Json,
}

const OF_INPUTS: [&str; 3] = ["weights", "names", "if_missing"];

fn entries<'a>(form: &'a Form, names: &'a InputNames) -> Vec<FormInput<'a>> {
    let entry = |(place, &input): (usize, &SignalId)| {
        let alias = form.params["names"][place].as_str();
        let factor = alias.map_or(&form.params["weights"][place], |alias| &form.params["if_missing"][alias]);
        FormInput { input, name: names.get(&input).map_or("", String::as_str), alias, factor }
    };
    form.inputs.iter().enumerate().map(entry).collect()
}

/// Pairs of places. `took_over` tells whether a place has gone to another input.
fn matched(ours: &[FormInput], theirs: &[FormInput], took_over: impl Fn(usize) -> bool) -> BTreeMap<usize, usize> {
    let mut candidates = Vec::new();
    for ((one, our), (two, their)) in
        ours.iter().enumerate().flat_map(|it| theirs.iter().enumerate().map(move |to| (it, to)))
    {
        let (is_named, has_alias) = (our.name == their.name, our.alias.is_some() && our.alias == their.alias);
        let ranks = [
            is_named && has_alias,
            is_named && our.factor == their.factor,
            is_named,
            has_alias,
            one == two && took_over(one),
        ];
        candidates.extend(ranks.iter().position(|&it| it).map(|rank| (rank, one, two)));
    }
    candidates.sort_unstable();
    candidates.into_iter().fold(BTreeMap::new(), |mut pairs, (_, one, two)| {
        if !pairs.values().any(|&it| it == two) {
            pairs.entry(one).or_insert(two);
        }
        pairs
    })
}

/// Whether a `linear` keeps the input of this place, or only replaces inputs.
fn hands_over([one, next]: [&Form; 2], place: usize, names: &InputNames) -> bool {
    let [ours, theirs] = [one, next].map(|it| Vec::from_iter(entries(it, names).iter().map(|it| it.name)));
    let only_replaces = ours.len() == theirs.len()
        && ours.iter().zip(&theirs).all(|(our, their)| our == their || !(theirs.contains(our) || ours.contains(their)));
    let is_kept = ours.get(place).zip(theirs.get(place)).is_some_and(|(our, their)| our == their || only_replaces);
    one.kind == "linear" && next.kind == "linear" && is_kept
}

/// What held `then`, with the change from the newest form of the `history` to `after`. `None` if it takes `after` whole.
pub fn patched(then: &Form, after: &Form, history: &Steps<Form>, names: &InputNames) -> Option<Form> {
    let before = history.newest();
    (then != before && then.rule.is_formula() && before.kind == after.kind).then_some(())?;
    let (is_same_kind, mut params) = (then.kind == after.kind, then.params.as_object().cloned().unwrap_or_default());
    let keys = [before, after].into_iter().filter_map(|it| it.params.as_object()).flat_map(Map::keys);
    for key in keys.filter(|&key| before.params[key] != after.params[key] && !OF_INPUTS.contains(&key.as_str())) {
        is_same_kind.then_some(())?;
        params.remove(key);
        params.extend(after.params.get(key).map(|value| (key.clone(), value.clone())));
    }
    let [own, old, new] = [then, before, after].map(|form| entries(form, names));
    let since = Vec::from_iter(history.all().skip_while(|&it| it != then));
    let to_old = matched(&own, &old, |place| since.windows(2).all(|it| hands_over([it[0], it[1]], place, names)));
    let to_new = matched(&old, &new, |place| hands_over([before, after], place, names));
    let added =
        Vec::from_iter((0..new.len()).filter(|place| !to_new.values().any(|it| it == place)).map(|it| &new[it]));
    let (is_rewritten, mut list) = (params.get("value") != then.params.get("value"), Vec::new());
    for (place, mut entry) in own.into_iter().enumerate() {
        let Some(at) = to_old.get(&place) else {
            let is_added = |it: &&FormInput| it.name == entry.name || (it.alias.is_some() && it.alias == entry.alias);
            if !(is_same_kind && added.iter().any(is_added)) {
                (!is_rewritten).then_some(())?;
                list.push(entry);
            }
            continue;
        };
        let Some((old, new)) = to_new.get(at).map(|&next| (&old[*at], &new[next])) else { continue };
        if old.input != new.input && (entry.name == old.name || old.name != new.name) {
            entry.input = new.input;
        }
        (is_same_kind || (old.factor, old.alias) == (new.factor, new.alias)).then_some(())?;
        entry.factor = if old.factor == new.factor { entry.factor } else { new.factor };
        entry.alias = if old.alias == new.alias && !is_rewritten { entry.alias } else { new.alias };
        list.push(entry);
    }
    (is_same_kind || added.is_empty()).then_some(())?;
    list.extend(added.into_iter().cloned());
    (!list.is_empty() || new.is_empty()).then_some(())?;
    if then.kind == "linear" {
        params.insert("weights".into(), list.iter().map(|it| it.factor.clone()).collect());
    } else if then.kind == "formula" {
        let aliases = Vec::from_iter(list.iter().filter_map(|it| it.alias));
        (!is_rewritten || aliases.len() == new.len()).then_some(())?;
        let substitutes = aliases.iter().zip(&list).filter(|(_, it)| !it.factor.is_null());
        params.insert(
            "if_missing".into(),
            Map::from_iter(substitutes.map(|(&name, it)| (name.into(), it.factor.clone()))).into(),
        );
        params.insert("names".into(), json!(aliases));
    }
    let (params, is_float) = (params.into(), then.is_float || (is_same_kind && after.is_float));
    let inputs = list.iter().map(|it| it.input).collect();
    Some(Form { kind: then.kind.clone(), rule: Rule::new(&then.kind, &params, is_float), params, inputs, is_float })
}
