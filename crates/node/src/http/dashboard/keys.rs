//! `GET /v1/key` and `GET /v1/top`. Neither answer grows with the number of keys.

use super::{LISTED_MAX, check_limit, describe, find, read, scan};
use crate::Handle;
use crate::http::{ApiResult, names, to_json};
use crate::parts::{self, Part, Read};
use crate::selecting::Patterns;
use crate::serving::aside_if;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use futures_util::TryStreamExt;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::cmp::Ordering;
use wavefront_graph::{Labels, Value};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyQuery {
    per: String,
    key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopQuery {
    name: String,
    #[serde(default)]
    order: Order,
    limit: Option<usize>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    #[default]
    Highest,
    Lowest,
    Errors,
}

/// One key in the signals of its space. All values are of one wave.
pub async fn one(State(handle): State<Handle>, query: Result<Query<KeyQuery>, QueryRejection>) -> ApiResult {
    let (Query(KeyQuery { per, key }), program) = (query?, handle.program()?);
    let mut signals = scan(&program, move |program| {
        let graph = program.graph();
        Vec::from_iter(graph.ids().filter(|&id| graph.space(id).is_some_and(|space| space.name == per)))
    })
    .await;
    let matching = signals.len();
    signals.truncate(LISTED_MAX);
    let first = signals.first().map(|&signal| program.graph().name(signal));
    let key = names::key(&handle, first, first.and(Some(&key))).await?;
    let frame = if matching == 0 { None } else { Some(read(&handle, &program, signals.clone(), key).await?) };
    let print = move |labels: &mut Labels| {
        let described = signals.iter().filter_map(|&signal| Some(describe(frame.as_ref()?, signal, labels)));
        let signals = Vec::from_iter(described);
        let space =
            signals.first().and_then(|it| it["per"].as_str()).filter(|it| program.graph().name_source(it).is_ok());
        let key = key.map(|key| labels.key(space, key));
        to_json(
            &json!({"wave": frame.as_ref().map(|it| it.wave), "key": key, "matching": matching, "signals": signals}),
        )
    };
    names::answer(&handle, false, print).await
}

/// Goes through all keys of one wave, a part at a time.
pub async fn top(State(handle): State<Handle>, query: Result<Query<TopQuery>, QueryRejection>) -> ApiResult {
    let Query(TopQuery { name, order, limit }) = query?;
    let mut ranking = Ranking { order, limit: check_limit(limit)?, ..Ranking::default() };
    let program = handle.program()?;
    let naming = program.graph().naming(find(&program, &name)?);
    let mut parts = match parts::read(&handle, Patterns::new(vec![name])?, vec![], None).await?.1 {
        Read::Whole(frame) => parts::split(frame),
        Read::InParts(parts) => parts,
    };
    let mut wave = 0;
    while let Some(Part { frame, .. }) = parts.try_next().await? {
        wave = frame.wave;
        ranking = aside_if(true, move || frame.values.iter().fold(ranking, |ranking, (_, it)| ranking.with(it))).await;
    }
    let Ranking { keys, active, failed, best, error, .. } = ranking;
    let print = move |labels: &mut Labels| {
        let labelled = |Ranked { key, value, .. }: &Ranked| {
            let mapped = value.as_i64().map(|int| json!(labels.value(&naming, &Value::Int(int)).as_json()));
            (labels.key(naming.keys.as_deref(), *key), mapped.unwrap_or_else(|| value.clone()))
        };
        let top = Vec::from_iter(best.iter().map(labelled));
        to_json(&json!({"wave": wave, "keys": keys, "active": active, "failed": failed, "top": top, "error": error}))
    };
    names::answer(&handle, false, print).await
}

#[derive(Default)]
struct Ranking {
    order: Order,
    limit: usize,
    best: Vec<Ranked>,
    /// How many there are, how many of those are true, and how many are errors.
    keys: u64,
    active: u64,
    failed: u64,
    /// That of the whole signal.
    error: Json,
}

struct Ranked {
    key: u64,
    /// The int tells apart those that round to one float.
    size: Option<(f64, i64)>,
    value: Json,
}

impl Ranking {
    fn with(mut self, value: &Value) -> Self {
        if let Value::Keys(keys) = value {
            keys.iter().for_each(|(key, value)| value.iter().for_each(|it| self.add(key, json!(it.as_json()))));
        } else if let Json::Object(mut output) = json!(value.as_json()) {
            self.error = output.remove("error").unwrap_or_default();
            let keys = output.get_mut("keys").and_then(Json::as_object_mut).into_iter().flatten();
            keys.for_each(|(key, value)| key.parse().into_iter().for_each(|key| self.add(key, value.take())));
        }
        self.trim();
        self
    }

    fn add(&mut self, key: u64, value: Json) {
        let is_error = value.as_object().is_some_and(|fields| fields.len() == 1) && value["error"].is_string();
        self.keys += 1;
        self.active += u64::from(value == true);
        self.failed += u64::from(is_error);
        if is_error == (self.order == Order::Errors) {
            // A statement counts by its amount.
            let number = value.get("amount").unwrap_or(&value);
            let float = number.as_f64().or(number.as_bool().map(f64::from));
            self.best.push(Ranked { key, size: float.map(|float| (float, number.as_i64().unwrap_or(0))), value });
        }
        if self.best.len() >= self.limit + LISTED_MAX {
            self.trim();
        }
    }

    /// Values that are no numbers come last, and among equals the lower key comes first.
    fn trim(&mut self) {
        let by_rank = |one: &Ranked, other: &Ranked| {
            let rising = one.size.partial_cmp(&other.size).unwrap_or(Ordering::Equal);
            let by_size = if self.order == Order::Lowest { rising } else { rising.reverse() };
            other.size.is_some().cmp(&one.size.is_some()).then(by_size).then(one.key.cmp(&other.key))
        };
        if self.best.len() > self.limit {
            self.best.select_nth_unstable_by(self.limit, by_rank);
            self.best.truncate(self.limit);
        }
        self.best.sort_unstable_by(by_rank);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use wavefront_graph::KeyDelta;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 32, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_ranking_in_parts_is_the_start_of_all_keys_sorted(
            below in prop::collection::vec(0..300_i64, 0..1500), part in 1..700_usize, limit in 1..=LISTED_MAX, is_lowest: bool,
        ) {
            let values = Vec::from_iter((0..).zip(below.iter().map(|below| Value::Int(i64::MAX - below))));
            let order = if is_lowest { Order::Lowest } else { Order::Highest };
            let parts = values.chunks(part).rev().map(|it| KeyDelta::whole(it.iter().map(|(key, it)| (*key, it))));
            let ranking = parts.fold(Ranking { order, limit, ..Ranking::default() }, |all, it| all.with(&Value::Keys(it)));
            let mut keys = Vec::from_iter(0..below.len());
            keys.sort_by_key(|&key| if is_lowest { -below[key] } else { below[key] });
            keys.truncate(limit);
            prop_assert_eq!(Vec::from_iter(ranking.best.iter().map(|it| it.key as usize)), keys);
            prop_assert_eq!(ranking.keys as usize, below.len());
        }
    }
}
