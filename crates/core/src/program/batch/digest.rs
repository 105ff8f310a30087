//! What tells a resent batch from a reused `seq`. Digests are saved, so that of a given batch must never change.

use wavefront_graph::{AnyKey, Graph, IntReadings, Steps, Update, Value};
use xxhash_rust::xxh3::xxh3_64;

/// Of updates that their sources have admitted, each with the hash of its source's name.
pub fn of<'a>(updates: impl ExactSizeIterator<Item = (u64, &'a Update)>) -> u64 {
    fold(updates.map(|(name_hash, update)| (name_hash, update, update.value.as_ref().map_or(0, word))))
}

/// Of the sources of one batch that may have had another type, so many are tried alone.
const RETYPED_MAX: usize = 8;

/// Those that a batch which fits the graph may have had before some of its sources got their types: one of them, or all.
pub fn of_retyped(graph: &Graph, updates: &[(&str, Update)]) -> Vec<u64> {
    let is_doubtful = |(name, update): &&(&str, Update)| {
        update.value.as_ref().is_some_and(|value| graph.may_have_had_another_form(name, value))
    };
    let doubtful = std::collections::BTreeSet::from_iter(updates.iter().filter(is_doubtful).map(|it| it.0));
    if doubtful.is_empty() {
        return Vec::new();
    }
    let words = |type_of: &dyn Fn(&str) -> Option<&'static str>| {
        let forms = graph.kinds().forms_of(updates.iter().map(|(name, it)| type_of(name).zip(it.value.clone())));
        Vec::from_iter(forms.iter().map(|form| form.as_ref().map(word)))
    };
    let (present, mut digests) = (words(&|name| Some(graph.value_type(graph.source(name).ok()?).name())), Vec::new());
    for type_name in graph.kinds().type_names() {
        let earlier = words(&|name| doubtful.contains(name).then_some(type_name));
        for only in doubtful.iter().take(RETYPED_MAX).map(Some).chain([None]) {
            digests.push(fold(updates.iter().enumerate().map(|(at, (name, update))| {
                let earlier = earlier[at].filter(|_| only.is_none_or(|only| only == name));
                let word = earlier.or(present[at]).or(update.value.as_ref().map(word));
                (xxh3_64(name.as_bytes()), update, word.unwrap_or(0))
            })));
        }
    }
    digests.sort_unstable();
    digests.dedup();
    digests
}

/// That of a batch which does not fit the graph, as it was sent, and others that it may have had under an earlier graph.
///
/// A source's type gives a value its one form, and a source that is gone may have had any of the program's types.
pub fn of_misfit(graph: &Graph, updates: &[(&str, Update)]) -> (u64, Vec<u64>) {
    let name_hashes: Vec<_> = updates.iter().map(|(name, _)| xxh3_64(name.as_bytes())).collect();
    let digest = |word_at: &dyn Fn(usize) -> Option<u64>| {
        let updates = updates.iter().enumerate();
        fold(updates.map(|(at, (_, it))| {
            (name_hashes[at], it, word_at(at).unwrap_or_else(|| it.value.as_ref().map_or(0, word)))
        }))
    };
    let typed = |(name, update): &(&str, Update)| {
        Some((graph.value_type(graph.source(name).ok()?).name(), update.value.clone()?))
    };
    let fitting = graph.kinds().forms_of(updates.iter().map(typed));
    let fitting: Vec<_> = fitting.iter().map(|form| form.as_ref().map(word)).collect();
    let of_type = |type_name: &str| -> Vec<_> {
        let unfit = updates
            .iter()
            .zip(&fitting)
            .map(|((_, it), fitting)| Some((type_name, it.value.clone().filter(|_| fitting.is_none())?)));
        graph
            .kinds()
            .forms_of(unfit)
            .iter()
            .zip(&fitting)
            .map(|(form, fitting)| fitting.or(form.as_ref().map(word)))
            .collect()
    };
    // Ints and bools stay as they are sent.
    let changing = graph.kinds().type_names().filter(|name| !matches!(*name, "int" | "bool"));
    let mut forms: Vec<_> = changing.map(of_type).collect();
    // A source that had `maps_to` has saved the keys of names.
    let mapped = |(_, update): &(&str, Update)| match &update.value {
        Some(Value::Json(json)) => Some(AnyKey::mapped(&serde_json::from_str::<String>(json).ok()?).ok()?.0 as u64),
        _ => None,
    };
    if updates.iter().any(|update| mapped(update).is_some()) {
        forms.push(updates.iter().zip(&fitting).map(|(update, fitting)| fitting.or_else(|| mapped(update))).collect());
    }
    // JSON cannot have been saved as it was sent, so one that the type in question does not take had another.
    let of_any_type = |at: usize| {
        forms.iter().filter(|_| matches!(updates[at].1.value, Some(Value::Json(_)))).find_map(|form| form[at])
    };
    let others = forms.iter().chain([&fitting]).map(|form| digest(&|at| form[at].or_else(|| of_any_type(at))));
    (digest(&|_| None), others.collect())
}

#[inline]
fn word(value: &Value) -> u64 {
    match value {
        Value::Int(int) => *int as u64,
        // Whether a whole number was taken as a float depends on the graph.
        Value::Float(float) if (*float as i64 as f64).to_bits() == float.to_bits() => *float as i64 as u64,
        Value::Float(float) => float.to_bits(),
        Value::Bool(bool) => u64::from(*bool),
        Value::Json(text) | Value::Error(text) => xxh3_64(text.as_bytes()),
        Value::Keys(keys) => xxh3_64(keys.as_bytes()),
    }
}

/// Each update comes between the hash of its source's name and the [`word`] of its value.
fn fold<'a>(updates: impl ExactSizeIterator<Item = (u64, &'a Update, u64)>) -> u64 {
    let count = updates.len() as u64;
    updates.fold(count, |digest, (name_hash, update, value)| {
        let steps = update.steps.as_deref().map(|Steps { step_ms, ints }| (*step_ms, &ints[..]));
        let words = [name_hash, update.key, value, update.revision, super::run::rest(update)];
        mix(digest, of_one(words, steps, update.at_ms))
    })
}

/// The same as [`of`] those updates.
pub fn of_int_readings<'a>(readings: impl ExactSizeIterator<Item = (u64, IntReadings<'a>)>) -> u64 {
    let count = readings.len() as u64;
    readings.fold(count, |digest, (name_hash, IntReadings { revision, run, .. })| {
        let words = [name_hash, run.key, run.ints[0] as u64, revision, run.until_ms(0).unwrap_or(0) << 2];
        mix(digest, of_one(words, (run.ints.len() > 1).then_some((run.step_ms, run.ints)), Some(run.start_ms)))
    })
}

#[inline(always)]
fn of_one([name_hash, key, value, revision, rest]: [u64; 5], steps: Option<(u64, &[i64])>, at_ms: Option<u64>) -> u64 {
    let own = mix(mix(name_hash, key), value);
    let own = if revision > 0 { mix(own, revision) } else { own };
    let own = if rest > 0 { mix(!own, rest) } else { own };
    let own =
        steps.map_or(own, |(step_ms, ints)| ints.iter().fold(mix(own, step_ms), |own, &int| mix(own, int as u64)));
    at_ms.map_or(own, |at_ms| mix(own, !at_ms))
}

#[inline(always)]
fn mix(digest: u64, word: u64) -> u64 {
    let mixed = (digest ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    mixed ^ (mixed >> 32)
}

#[cfg(test)]
mod tests {
    use crate::program::Genesis;
    use crate::program::batch::{Batch, entries};
    use serde::{Deserialize, Serialize};
    use serde_json::json;
    use wavefront_graph::{Custom, Graph, Kinds, SignalId, Update, Value};

    #[derive(Default, Serialize, Deserialize)]
    struct Price {
        per_wh: f64,
        #[serde(default)]
        band: u8,
    }

    #[derive(Default, Serialize, Deserialize)]
    struct Place {
        y: i64,
        x: i64,
    }

    impl Custom for Price {
        const NAME: &str = "price";
    }

    impl Custom for Place {
        const NAME: &str = "place";
    }

    #[test]
    fn a_saved_batch_is_known_after_its_sources_got_other_types() {
        let graph = |types: [&str; 3]| {
            let sources =
                Vec::from_iter(["a", "b", "c"].iter().zip(types).map(|(name, it)| json!({"name": name, "type": it})));
            json!({"sources": sources})
        };
        let big = json!((1_i64 << 60) + 1);
        let named = |third| {
            let update = |json| Update::new(SignalId(0), 0, Value::from_json(json));
            [("a", update(&big)), ("b", update(&big)), ("c", update(&json!({"per_wh": third, "x": 1, "y": 2})))]
        };
        let kinds = Kinds::standard().value_type::<Price>().value_type::<Place>();
        for (before, after) in [
            (["int", "int", "price"], ["float", "int", "price"]),
            (["float", "int", "price"], ["int", "int", "price"]),
            (["float", "float", "price"], ["int", "int", "price"]),
            (["int", "float", "price"], ["int", "float", "place"]),
        ] {
            let old = Graph::new(&serde_json::from_value(graph(before)).unwrap(), &kinds).unwrap();
            let new = old.edited(&serde_json::from_value(graph(after)).unwrap()).unwrap().graph;
            let [old, new] = [old, new].map(|graph| Genesis::new(graph, 1).unwrap().program);
            let saved = entries(&old.batch_by_name("w", 1, &named(3)).unwrap().entry).next().unwrap().digest;
            let repeats = |batch: Batch| entries(&batch.entry).next().unwrap().repeats(saved);
            assert!(!repeats(new.batch_by_name("w", 1, &named(3)).unwrap()), "{before:?}");
            assert_eq!([3, 4].map(|third| repeats(new.retyped("w", 1, &named(third)).unwrap())), [true, false]);
            assert!(old.retyped("w", 1, &named(3)).is_none());
        }
    }

    #[test]
    fn a_saved_batch_is_known_whichever_of_its_sources_are_removed() {
        let sent = [
            ("int", json!(3)),
            ("float", json!((1_i64 << 53) + 1)),
            ("bool", json!(true)),
            ("price", json!({"per_wh": 3})),
            ("place", json!({"x": 1, "y": 2})),
        ];
        let program = |kept: u32| {
            let names = (0..).zip(&sent).filter(|(place, _)| kept >> place & 1 == 1).map(|(_, (name, _))| name);
            let sources = names.map(|name| json!({"name": name, "type": name})).chain([json!({"name": "other"})]);
            let spec = serde_json::from_value(json!({"sources": sources.collect::<Vec<_>>()})).unwrap();
            let kinds = Kinds::standard().value_type::<Price>().value_type::<Place>();
            Genesis::new(Graph::new(&spec, &kinds).unwrap(), 1).unwrap().program
        };
        let update = |json| Update::new(SignalId(0), 0, Value::from_json(json));
        let named: Vec<_> = sent.iter().map(|(name, json)| (*name, update(json))).collect();
        let saved = program(u32::MAX).batch_by_name("w", 1, &named).unwrap();
        let saved = entries(&saved.entry).next().unwrap().digest;
        let repeats = |batch: Batch| entries(&batch.entry).next().unwrap().repeats(saved);

        let of_sender = program(u32::MAX).batch_by_name("w", 1, &named).unwrap().with_process(7);
        let of_sender = entries(&of_sender.entry).next().unwrap().digest;
        for sender in [0, 7, 8] {
            let again = program(0).misfit("w", 1, &named).with_process(sender);
            assert_eq!(entries(&again.entry).next().unwrap().repeats(of_sender), sender == 7);
        }

        let mut other = named.clone();
        other[3].1.value = Some(Value::from_json(&json!({"per_wh": 3, "band": 1})));
        for (kept, later) in (0..31).map(|kept| (kept, program(kept))) {
            assert!(repeats(later.misfit("w", 1, &named)), "{kept:05b}");
            assert!(!repeats(later.misfit("w", 1, &other)), "{kept:05b}");
        }
    }
}
