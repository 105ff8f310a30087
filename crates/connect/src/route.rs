//! An `[[in]]` table, which turns a topic's messages into updates.

use crate::body::{Body, only_looks_whole};
use crate::catalog::Catalog;
use crate::config::Protocol;
use crate::message::Message;
use crate::template::Template;
use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::tz::{TimeZone, TimeZoneDatabase};
use jiff::{Timestamp, civil};
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;
use std::borrow::Cow;
use std::fmt;
use wavefront_graph::{Merge, Update, Value, check_at_ms};

/// Past this, a float does not tell which whole number was meant.
const EXACT_FLOAT_MAX: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Route {
    /// In MQTT, a level may be `+`, `#` or a `{field}`.
    pub topic: String,
    pub source: Template,
    each: Option<String>,
    value: Option<String>,
    key: Option<String>,
    #[serde(default)]
    hash_keys: bool,
    time: Option<String>,
    #[serde(default, deserialize_with = "zone")]
    time_zone: Option<TimeZone>,
    revision: Option<String>,
    #[serde(default)]
    pub at_least_once: bool,
}

/// Where one reading's fields are found.
#[derive(Clone, Copy)]
struct Scope<'a> {
    filter: &'a str,
    message: &'a Message,
    body: &'a Json,
    item: &'a Json,
}

impl Route {
    pub fn check(&self, protocol: Protocol) -> Result<()> {
        ensure!(self.time.is_some() || self.revision.is_none(), "a `revision` needs a `time`");
        if protocol == Protocol::Kafka {
            let is_legal = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
            ensure!(self.topic.bytes().all(is_legal), "a Kafka topic has letters, digits, ., _ and -, and no wildcard");
            return Ok(());
        }
        ensure!(
            !self.topic.starts_with("$share/") && !self.topic.starts_with("$queue/"),
            "a shared subscription gives some messages to other clients, and keeps no order: leave $share and its group out"
        );
        let filter = self.filter();
        let is_sound = |level: &str| level == "+" || !level.contains(['+', '#', '{', '}']);
        ensure!(
            filter == "#" || filter.strip_suffix("/#").unwrap_or(&filter).split('/').all(is_sound),
            "+ and {{field}} each stand for a whole level, and # for the rest"
        );
        ensure!(
            self.time.is_some() || self.at_least_once,
            "MQTT may deliver a message twice, and only a dated reading then counts once: \
             name its `time` field, or set `at_least_once = true` if a repeat does no harm"
        );
        Ok(())
    }

    /// The topic to subscribe to.
    pub fn filter(&self) -> String {
        self.topic.split('/').map(|level| field_of(level).map_or(level, |_| "+")).collect::<Vec<_>>().join("/")
    }

    pub fn takes(&self, topic: &str) -> bool {
        let mut levels = topic.split('/');
        for wanted in self.topic.split('/').take_while(|&wanted| wanted != "#") {
            if !levels.next().is_some_and(|level| level == wanted || wanted == "+" || field_of(wanted).is_some()) {
                return false;
            }
        }
        self.topic.ends_with('#') || levels.next().is_none()
    }

    /// Whether some topic matches both.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (own, other) = (self.filter(), other.filter());
        let (mut own, mut other) = (own.split('/'), other.split('/'));
        loop {
            match (own.next(), other.next()) {
                (Some("#"), _) | (_, Some("#")) | (None, None) => return true,
                (Some(one), Some(two)) if one == two || one == "+" || two == "+" => {}
                _ => return false,
            }
        }
    }

    /// Whether only their order tells a reading from its correction.
    pub fn is_corrected_by_order(&self) -> bool {
        self.is_dated() && self.revision.is_none()
    }

    pub fn is_dated(&self) -> bool {
        self.time.is_some()
    }

    /// Gives each reading of the message, or why it cannot be used.
    pub fn read(&self, message: &Message, body: &Body, catalog: &Catalog, mut take: impl FnMut(Result<Update>)) {
        let scope = |body| Scope { filter: &self.topic, message, body, item: body };
        let (whole, exact) = (scope(&body.json), scope(body.exact()));
        match self.items(whole.body).zip(self.items(exact.body)) {
            Some((items, exact_items)) => {
                for (number, pair) in (1..).zip(items.iter().zip(exact_items)) {
                    let update = self.update(&self.within(whole, pair.0), &self.within(exact, pair.1), catalog);
                    take(update.with_context(|| format!("reading {number}")));
                }
            }
            None => take(match &self.each {
                Some(field) => Err(anyhow!("it has no list {field:?}")),
                None => self.update(&whole, &exact, catalog),
            }),
        }
    }

    /// The list of readings, if there is one. A list such as `[time, value]`, which has the value itself, is one reading.
    fn items<'a>(&self, body: &'a Json) -> Option<&'a Vec<Json>> {
        if let Some(field) = &self.each {
            return follow(body, field)?.as_array();
        }
        let has_value = |json| self.value.as_ref().is_some_and(|field| follow(json, field).is_some());
        body.as_array().filter(|items| !has_value(body) || items.iter().any(has_value))
    }

    /// A message that is only a list has no fields that its readings share.
    fn within<'a>(&self, whole: Scope<'a>, item: &'a Json) -> Scope<'a> {
        Scope { item, body: if self.each.is_some() { whole.body } else { item }, ..whole }
    }

    fn update(&self, scope: &Scope, exact: &Scope, catalog: &Catalog) -> Result<Update> {
        let mut name = String::new();
        self.source.fill(&mut name, |field, name| scope.parse(field, |json| append_text(json, name)))?;
        let source = catalog.find(&name)?;
        ensure!(
            source.merge != Some(Merge::Sum) || scope.message.place.is_some() || self.at_least_once,
            "{name:?} is a `sum` source, which would count a repeat again: use a `total` of a `sum_by_key` source"
        );
        let admit = |json: &Json| catalog.admit(source, value(json, &source.value_type));
        let valued = if matches!(source.value_type.as_str(), "int" | "bool") { exact } else { scope };
        Ok(Update {
            source: source.id,
            value: Some(self.value.as_ref().map_or_else(|| admit(valued.item), |field| valued.parse(field, admit))?),
            until_ms: None,
            is_replaced: false,
            key: self.key.as_ref().map_or(Ok(0), |field| scope.parse(field, |json| self.key(json)))?,
            at_ms: self.time.as_ref().map(|field| scope.parse(field, |json| self.time_ms(json))).transpose()?,
            revision: self.revision.as_ref().map_or(Ok(0), |field| scope.parse(field, natural))?,
        })
    }

    fn key(&self, json: &Json) -> Result<u64> {
        match json.as_str().filter(|text| is_name(text)) {
            Some(name) if self.hash_keys => Ok(wavefront_client::key_of(name)),
            Some(_) => bail!("it is not a number: set `hash_keys = true` to make keys from names"),
            None => natural(json),
        }
    }

    fn time_ms(&self, json: &Json) -> Result<u64> {
        let at_ms = match unquoted(json).as_ref() {
            // Between 2000 and 2200, the size of a Unix time tells its unit.
            Json::Number(number) => {
                let (whole, real) = (number.as_u64(), number.as_f64().unwrap_or_default());
                let finer = [1, 1000, 1_000_000].map(|per_ms| whole.unwrap_or(real as u64) / per_ms);
                [(real * 1000.0).round() as u64].into_iter().chain(finer).find(|&ms| check_at_ms(ms).is_ok())
            }
            Json::String(text) => self.moment(text)?.as_millisecond().try_into().ok(),
            _ => bail!("it is not a time"),
        };
        at_ms.filter(|&ms| check_at_ms(ms).is_ok()).context("it is before 2000 or after 2200")
    }

    fn moment(&self, text: &str) -> Result<Timestamp> {
        text.parse().or_else(|_| {
            let local: civil::DateTime = text.parse().ok().context("it is not like 2027-01-05T14:30:00Z")?;
            let zone = self.time_zone.as_ref().context("it has no offset from UTC: set a `time_zone`")?;
            let moment = zone.to_ambiguous_timestamp(local).unambiguous();
            moment.ok().context("the clocks showed that time twice, or never")
        })
    }
}

impl fmt::Display for Route {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { topic, source, each, value, key, time, revision, .. } = self;
        write!(out, "{topic} to {source}")?;
        let fields = [("each", each), ("value", value), ("key", key), ("time", time), ("revision", revision)];
        fields.iter().try_for_each(|(role, field)| field.iter().try_for_each(|field| write!(out, ", {role} {field:?}")))
    }
}

impl Scope<'_> {
    fn parse<T>(&self, field: &str, parse: impl FnOnce(&Json) -> Result<T>) -> Result<T> {
        let json = self.find(field).with_context(|| format!("it has no {field:?}"))?;
        parse(&json).with_context(|| format!("its {field:?} is {:.60}", json.to_string()))
    }

    fn find(&self, field: &str) -> Option<Cow<'_, Json>> {
        let mut levels = self.filter.split('/').zip(self.message.topic.split('/'));
        let own = match field {
            "$key" => Json::from(str::from_utf8(self.message.key.as_ref()?).ok()?),
            "$timestamp" => Json::from(self.message.timestamp_ms?),
            _ => match levels.find(|(wanted, _)| field_of(wanted) == Some(field)) {
                Some((_, level)) => Json::from(level),
                None => return follow(self.item, field).or_else(|| follow(self.body, field)).map(Cow::Borrowed),
            },
        };
        Some(Cow::Owned(own))
    }
}

fn field_of(level: &str) -> Option<&str> {
    level.strip_prefix('{')?.strip_suffix('}')
}

/// A field's name may hold dots itself, as OBIS codes do.
fn follow<'a>(json: &'a Json, path: &str) -> Option<&'a Json> {
    let step = |name: &str| json.get(name).or_else(|| json.get(name.parse::<usize>().ok()?));
    step(path).or_else(|| path.match_indices('.').find_map(|(at, _)| follow(step(&path[..at])?, &path[at + 1..])))
}

fn append_text(json: &Json, out: &mut String) -> Result<()> {
    match json {
        Json::String(text) => out.push_str(text),
        Json::Number(number) => out.push_str(&number.to_string()),
        _ => bail!("it is neither text nor a number"),
    }
    Ok(())
}

/// Many devices put their numbers in quotes.
fn unquoted(json: &Json) -> Cow<'_, Json> {
    json.as_str().and_then(|text| serde_json::from_str(text).ok()).map_or(Cow::Borrowed(json), Cow::Owned)
}

fn whole(json: &Json) -> Option<i64> {
    let is_whole = |real: &f64| real.fract() == 0.0 && real.abs() < EXACT_FLOAT_MAX;
    json.as_i64().or_else(|| json.as_f64().filter(is_whole).map(|real| real as i64))
}

/// A serial number such as `0004e301` or `4711-0815` is a name. `7.0` may be meant for the key 7, so it is none.
fn is_name(text: &str) -> bool {
    let text = text.trim();
    let is_serial = text.chars().all(char::is_alphanumeric) && text.contains(char::is_alphabetic);
    is_serial || !text.is_empty() && text.parse::<f64>().is_err()
}

fn natural(json: &Json) -> Result<u64> {
    let number = json.as_str().map_or_else(|| json.as_u64(), |text| text.parse().ok());
    number.context("it is not a whole number from 0 up")
}

/// The source's type has the last word, and says what is wrong.
fn value(json: &Json, value_type: &str) -> Value {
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

fn zone<'de, D: Deserializer<'de>>(from: D) -> Result<Option<TimeZone>, D::Error> {
    let unknown = |_| serde::de::Error::custom("this time zone is unknown: give a name such as \"Europe/Oslo\"");
    TimeZoneDatabase::bundled().get(&String::deserialize(from)?).map(Some).map_err(unknown)
}

#[cfg(test)]
mod tests;
