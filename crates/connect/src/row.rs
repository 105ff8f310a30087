//! What the `[[in]]` tables make of a message. It does not depend on the graph.

use crate::body::{Payload, only_looks_whole, unquoted};
use crate::catalog::Catalog;
use crate::folds::{Folds, Unconfirmed};
use crate::message::Message;
use crate::route::Route;
use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use wavefront_graph::{AnyKey, Merge, Update, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With the ends of its intervals and a batch that is nearly full, this stays under the cluster's limits.
const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// The most that an update takes on the wire, apart from its end and a value of a program's own type.
pub const UPDATE_BYTES: usize = 48;
const UNTIL_BYTES: usize = 8;
/// Past this, a float does not tell which whole number was meant.
const EXACT_FLOAT_MAX: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

#[derive(Default)]
pub struct Rows {
    pub rows: Vec<Row>,
    /// One for each reading that makes no row.
    pub causes: Vec<String>,
}

/// One reading of a message, which becomes an update if the graph has a source that takes it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    /// Which `[[in]]` has read it.
    pub route: usize,
    /// Its place in a list, from 1.
    pub number: Option<usize>,
    pub source: String,
    pub key: u64,
    pub key_text: KeyText,
    pub value: Untyped,
    /// Its value is that of the whole message, which has a list of readings.
    pub has_shared_value: bool,
    pub date: Option<Date>,
    /// With the quality, as an [`Update`] has it.
    pub revision: u64,
    /// Its meter as [`Folds`] knows it, if it has a local time.
    pub stream: Option<u64>,
}

/// How a message has spelled a key that is no plain number.
#[derive(Clone, Serialize, Deserialize)]
pub enum KeyText {
    None,
    /// Only a key space with names takes it.
    Given(String),
    /// With `hash_keys`.
    Hashed(String),
    /// `import` gives its meter's name another key than connectors did, and nobody has said which is meant.
    Ambiguous,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Date {
    /// The first moment that its time can mean. Unlike `at_ms`, this depends on no other message.
    pub earliest_ms: u64,
    /// None if the clocks showed that time twice, and both are possible.
    pub at_ms: Option<u64>,
    pub until_ms: Option<u64>,
    /// By `interval_ms`, it begins so long before its meter's last interval has ended.
    pub cut_ms: u64,
}

/// A value before its source's type is known.
#[derive(Clone, Serialize, Deserialize)]
pub enum Untyped {
    Null,
    Whole(i64),
    /// JSON, and its form in [`Payload::exact`] if that differs.
    Other(String, Option<String>),
}

impl Rows {
    pub fn of(message: &Message, routes: &[Route], folds: &mut Folds) -> Self {
        let refused = |cause: String| Self { rows: vec![], causes: vec![cause] };
        let mut takers = routes.iter().enumerate().filter(|(_, route)| route.takes(&message.topic)).peekable();
        let body = match Payload::parse(&message.payload) {
            _ if takers.peek().is_none() => return refused("no [[in]] has its topic".into()),
            Err(error) => return refused(format!("it is not JSON: {error}")),
            Ok(body) => body,
        };
        let mut read = Self::default();
        for (index, route) in takers {
            route.read(index, message, &body, folds, |outcome| match outcome {
                Ok(row) => read.rows.push(row),
                Err(cause) => read.causes.push(cause),
            });
        }
        if read.rows.iter().map(Row::bytes_without_end).sum::<usize>() > MESSAGE_BYTES_MAX {
            folds.forget_guesses(&read.rows);
            return refused(format!("its {} readings are too much for one batch: split it", read.rows.len()));
        }
        read
    }

    pub fn bytes(&self) -> usize {
        self.rows.iter().map(Row::bytes).sum()
    }
}

impl Row {
    /// Leaves its time open if that was a guess which no later reading has confirmed.
    pub fn take_back(&mut self, unconfirmed: &Unconfirmed) {
        if let Some((stream, date)) = self.stream.zip(self.date.as_mut())
            && date.at_ms.is_some_and(|at_ms| unconfirmed.has(stream, at_ms))
        {
            (date.at_ms, date.until_ms) = (None, None);
        }
    }

    /// The room that it takes in a batch.
    pub fn bytes(&self) -> usize {
        self.bytes_without_end() + self.date.and_then(|date| date.until_ms).map_or(0, |_| UNTIL_BYTES)
    }

    fn bytes_without_end(&self) -> usize {
        let value = match &self.value {
            Untyped::Other(text, _) if text.trim_matches('"').parse::<f64>().is_err() => text.len(),
            _ => 0,
        };
        UPDATE_BYTES + value
    }

    /// Its update and how the source merges it, or why it does not count.
    pub fn update(&self, routes: &[Route], catalog: &Catalog) -> Result<(Update, Merge), String> {
        self.admit(&routes[self.route], catalog).map_err(|cause| numbered(self.number, cause))
    }

    /// The cluster would refuse a whole batch for one bad update.
    fn admit(&self, route: &Route, catalog: &Catalog) -> Result<(Update, Merge)> {
        let source = catalog.find(&self.source)?;
        route.check_key_for(source)?;
        let (key_name, mut value_name) = (route.key_name(self, source)?, None);
        let merge = source.merge.unwrap_or(Merge::Last);
        let (at_ms, until_ms) = self.date.map_or((None, None), |date| (date.at_ms, date.until_ms));
        ensure!(
            at_ms.is_some() == self.date.is_some(),
            "the clocks showed its time twice, and both are possible: send it with its offset from UTC"
        );
        ensure!(
            !self.has_shared_value || source.holds_keys,
            "it has no {:?} of its own, and that of the whole message counts only for a mapping",
            route.value.as_deref().unwrap_or_default()
        );
        // Events may overlap, and are known by their times.
        let cut_ms = self.date.filter(|_| merge != Merge::Sum).map_or(0, |date| date.cut_ms);
        let at_ms = at_ms.map(|at_ms| at_ms + cut_ms);
        if let Some((at_ms, until_ms)) = at_ms.zip(until_ms) {
            source
                .check_interval(at_ms..until_ms)
                .map_err(|cause| anyhow!("{cause}: give its [[in]] only a `time`"))?;
        }
        let json = self.value.json(&source.value_type)?;
        let value = if json.is_null() && at_ms.is_some() && merge != Merge::Sum {
            None
        } else {
            let admitted = match json.as_str().filter(|_| source.holds_keys).map(|text| AnyKey::mapped(text.trim())) {
                Some(Ok((_, Some(name)))) if source.naming.values.is_none() => Err(anyhow!(name.unasked_for())),
                Some(Ok((key, name))) => {
                    value_name = name;
                    Ok(Value::Int(key))
                }
                Some(Err(cause)) => Err(anyhow!(cause)),
                None => catalog.admit(source, typed(&json, &source.value_type)),
            };
            Some(match &route.value {
                Some(field) => admitted.with_context(|| describe(field, &json))?,
                None => admitted?,
            })
        };
        let update = Update { at_ms, until_ms, revision: self.revision, ..Update::new(source.id, self.key, value) };
        update.check_dating().map_err(anyhow::Error::msg)?;
        ensure!(
            update.quality().is_actual() || source.takes_estimates,
            "it is an estimate, which no `sum` source takes"
        );
        let names = [source.naming.keys.as_deref().zip(key_name), source.naming.values.as_deref().zip(value_name)];
        names.iter().flatten().try_for_each(|(space, name)| catalog.names.check(space, name))?;
        names.into_iter().flatten().for_each(|(space, name)| catalog.names.note(space, name));
        Ok((update, merge))
    }
}

impl Untyped {
    pub fn of(json: &Json, exact: &Json) -> Self {
        match json.as_i64() {
            Some(whole) => Self::Whole(whole),
            None if json.is_null() => Self::Null,
            None => Self::Other(json.to_string(), (exact != json).then(|| exact.to_string())),
        }
    }

    fn json(&self, value_type: &str) -> serde_json::Result<Json> {
        match self {
            Self::Null => Ok(Json::Null),
            Self::Whole(whole) => Ok((*whole).into()),
            Self::Other(_, Some(exact)) if matches!(value_type, "int" | "bool") => serde_json::from_str(exact),
            Self::Other(text, _) => serde_json::from_str(text),
        }
    }
}

/// Saved positions depend on it.
pub fn meter_hash(source: &str, key: u64) -> u64 {
    xxh3_64_with_seed(&key.to_le_bytes(), xxh3_64_with_seed(source.as_bytes(), 0))
}

/// Stands for those of a meter's readings that come in order, as only those of one partition do.
pub fn stream(message: &Message, route: usize, source: &str, key: u64) -> u64 {
    meter_hash(source, key) ^ ((route as u64) << 32 | message.place.map_or(0, |place| place.partition as u64))
}

pub fn numbered(number: Option<usize>, cause: anyhow::Error) -> String {
    number.map_or_else(|| format!("{cause:#}"), |number| format!("reading {number}: {cause:#}"))
}

pub fn describe(field: &str, json: &Json) -> String {
    format!("its {field:?} is {:.60}", json.to_string())
}

fn whole(json: &Json) -> Option<i64> {
    let is_whole = |real: &f64| real.fract() == 0.0 && real.abs() < EXACT_FLOAT_MAX;
    json.as_i64().or_else(|| json.as_f64().filter(is_whole).map(|real| real as i64))
}

/// The source's type has the last word, and says what is wrong.
fn typed(json: &Json, value_type: &str) -> Value {
    let plain = unquoted(json);
    match (value_type, whole(&plain)) {
        ("int" | "bool", _) if json.as_str().is_some_and(|text| only_looks_whole(text.trim())) => {
            Value::from_json(json)
        }
        ("int", Some(whole)) => Value::Int(whole),
        ("bool", Some(flag @ 0..=1)) => Value::Bool(flag == 1),
        ("float" | "bool", _) => Value::from_json(&plain),
        _ => Value::from_json(json),
    }
}
