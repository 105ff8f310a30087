//! An `[[in]]` table, which turns a topic's messages into rows.

use crate::body::{Payload, unquoted};
use crate::config::Protocol;
use crate::folds::Folds;
use crate::message::Message;
use crate::moment::{Moment, now_ms};
use crate::row::{Date, KeyText, Row, Untyped, describe, numbered, stream};
use crate::template::Template;
use anyhow::{Context, Result, bail, ensure};
use jiff::tz::{TimeZone, TimeZoneDatabase};
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;
use std::borrow::Cow;
use std::fmt;
use std::num::NonZeroU64;
use wavefront_client::{AnyKey, KeyName, SignalInfo, key_of};
use wavefront_graph::{Quality, Revision, RuleSet, check_at_ms, check_revision};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A field that a list's readings share is read once for each of them.
const SHARED_BYTES_MAX: usize = 1024;
const NOT_NATURAL: &str = "it is not a whole number from 0 up";

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Route {
    /// In MQTT, a level may be `+`, `#` or a `{field}`.
    pub topic: String,
    pub source: Template,
    each: Option<String>,
    pub value: Option<String>,
    key: Option<String>,
    #[serde(default, deserialize_with = "hashing")]
    hash_keys: Option<Hashing>,
    time: Option<String>,
    until: Option<String>,
    interval_ms: Option<NonZeroU64>,
    #[serde(default, deserialize_with = "zone")]
    time_zone: Option<TimeZone>,
    revision: Option<String>,
    quality: Option<String>,
    #[serde(default)]
    pub at_least_once: bool,
}

#[derive(Clone, Copy, Debug)]
enum Hashing {
    Trimmed,
    /// With the spaces around a name or within a number, as up to 0.4.0.
    Verbatim,
    /// Only the user knows under which of those two keys such a name's readings are.
    Undecided,
}

/// Where one reading's fields are found.
#[derive(Clone, Copy)]
struct Scope<'a> {
    filter: &'a str,
    message: &'a Message,
    body: &'a Json,
    item: &'a Json,
    /// Some reading of the list has each of these, so the message's field of that name is no reading's.
    own: &'a [&'a str],
}

impl Route {
    pub fn check(&self, protocol: Protocol) -> Result<()> {
        ensure!(
            !matches!(
                (&self.time, &self.until, self.interval_ms),
                (Some(_), Some(_), Some(_)) | (None, Some(_), None) | (None, None, Some(_))
            ),
            "an interval takes two of `time`, `until` and `interval_ms`"
        );
        ensure!(self.is_dated() || self.revision.is_none(), "a `revision` needs a `time`");
        ensure!(self.is_dated() || self.quality.is_none(), "a `quality` needs a `time`");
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
            self.is_dated() || self.at_least_once,
            "MQTT may deliver a message twice, and only a dated reading then counts once: \
             name its `time` field, or set `at_least_once = true` if a repeat does no harm"
        );
        Ok(())
    }

    /// Without a key, all meters would be one.
    pub fn check_key_for(&self, SignalInfo { name, per, .. }: &SignalInfo) -> Result<()> {
        match (per, &self.key) {
            (Some(per), None) => bail!("{name:?} is per {per:?}, so its [[in]] needs a `key`"),
            _ => Ok(()),
        }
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

    fn is_dated(&self) -> bool {
        self.time.is_some() || self.until.is_some()
    }

    /// Of all that decides what it makes of a message. Saved notes depend on it, so a key that is not set has no part.
    pub fn hash(&self) -> u64 {
        let zone = self.time_zone.as_ref().and_then(TimeZone::iana_name).map(Into::into);
        let (topic, source) = (Some(self.topic.clone()), Some(self.source.to_string()));
        let (hash_keys, interval_ms) = (
            self.hash_keys.map(|how| if matches!(how, Hashing::Trimmed) { "trimmed" } else { "" }.into()),
            self.interval_ms.map(|ms| ms.to_string()),
        );
        let others = [
            ("topic", &topic),
            ("source", &source),
            ("hash_keys", &hash_keys),
            ("interval_ms", &interval_ms),
            ("time_zone", &zone),
        ];
        let given = self.fields().into_iter().chain(others).filter_map(|(name, text)| Some([name, text.as_deref()?]));
        given.flatten().fold(0, |hash, text| xxh3_64_with_seed(text.as_bytes(), hash))
    }

    fn fields(&self) -> [(&str, &Option<String>); 7] {
        let Self { each, value, key, time, until, revision, quality, .. } = self;
        [
            ("each", each),
            ("value", value),
            ("key", key),
            ("time", time),
            ("until", until),
            ("revision", revision),
            ("quality", quality),
        ]
    }

    /// Gives each reading of the message, or why it cannot be used. `route` is this table's place in the file.
    pub fn read(
        &self,
        route: usize,
        message: &Message,
        body: &Payload,
        folds: &mut Folds,
        mut take: impl FnMut(Result<Row, String>),
    ) {
        let scope = |body| Scope { filter: &self.topic, message, body, item: body, own: &[] };
        let (whole, exact) = (scope(&body.json), scope(body.exact()));
        let mut row = |number, scope: Scope, exact: Scope| {
            self.row(route, number, &scope, &exact, folds).map_err(|cause| numbered(number, cause))
        };
        match (self.items(whole.body).zip(self.items(exact.body)), &self.each) {
            (Some((items, exact_items)), _) => {
                let telling = self.source.fields().chain(self.key.as_deref()).chain(self.value.as_deref());
                let own = &Vec::from_iter(telling.filter(|field| items.iter().any(|it| follow(it, field).is_some())));
                let (whole, exact) = (Scope { own, ..whole }, Scope { own, ..exact });
                for (number, pair) in (1..).zip(items.iter().zip(exact_items)) {
                    take(row(Some(number), self.within(whole, pair.0), self.within(exact, pair.1)));
                }
            }
            (None, Some(field)) => take(Err(format!("it has no list {field:?}"))),
            (None, None) => take(row(None, whole, exact)),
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

    fn row(&self, route: usize, number: Option<usize>, scope: &Scope, exact: &Scope, folds: &mut Folds) -> Result<Row> {
        let mut source = String::new();
        self.source.fill(&mut source, |field, name| scope.parse(field, |json| append_text(json, name)))?;
        let value = match &self.value {
            Some(field) => scope.parse(field, |json| exact.parse(field, |exact| Ok(Untyped::of(json, exact))))?,
            None => Untyped::of(scope.item, exact.item),
        };
        let (key, key_text) =
            self.key.as_ref().map_or(Ok((0, KeyText::None)), |field| scope.parse(field, |json| self.key(json)))?;
        let revision = self.revision(scope)?;
        let is_shared =
            |field: &String| follow(scope.item, field).is_none() && matches!(scope.find(field), Some(Cow::Borrowed(_)));
        let has_shared_value = self.value.as_ref().is_some_and(is_shared);
        let meter = || stream(scope.message, route, &source, key);
        let stream = self.time_zone.as_ref().map(|_| meter());
        let mut date = self.date(scope, |moment| {
            let Some(stream) = stream else { return Some(moment.first_ms) };
            let sent_ms =
                scope.message.timestamp_ms.and_then(|ms| ms.try_into().ok()).filter(|&ms| check_at_ms(ms).is_ok());
            folds.settle(stream, moment, sent_ms.unwrap_or_else(now_ms))
        })?;
        if let Some(Date { at_ms: Some(at_ms), until_ms: Some(until_ms), cut_ms, .. }) = &mut date
            && self.interval_ms.is_some()
        {
            *cut_ms = folds.ends.start_of(meter(), *at_ms..*until_ms) - *at_ms;
        }
        let row = Row { route, number, source, key, key_text, value, has_shared_value, date, revision, stream };
        folds.keep_if_guessed(&row);
        Ok(row)
    }

    /// As an update has it, with the quality.
    fn revision(&self, scope: &Scope) -> Result<u64> {
        let number =
            |json: &Json| natural(json).and_then(|it| check_revision(it).map(|()| it).map_err(anyhow::Error::msg));
        let quality = |json: &Json| Quality::deserialize(json).ok().context("it is not \"actual\" or \"estimated\"");
        let number = self.revision.as_ref().map_or(Ok(0), |field| scope.parse(field, number))?;
        let quality = self.quality.as_ref().map_or(Ok(Quality::Actual), |field| scope.parse(field, quality))?;
        Ok(Revision { quality, number }.pack(RuleSet::NEWEST))
    }

    fn date(&self, scope: &Scope, settle: impl FnOnce(Moment) -> Option<u64>) -> Result<Option<Date>> {
        let parse = |field: &Option<String>, is_end| {
            let moment = |json: &Json| Moment::parse(&unquoted(json), self.time_zone.as_ref(), is_end);
            field.as_ref().map(|field| scope.parse(field, moment)).transpose()
        };
        let time = parse(&self.time, false)?;
        // An interval from before the repeated hour ends when the clocks show its end, if they ever do.
        let is_short = self.interval_ms.is_some_and(|ms| ms.get() <= 3_600_000);
        let by_old_clock = time.map_or(is_short, |time| time.first_ms != time.last_ms);
        let until = parse(&self.until, by_old_clock).or_else(|_| parse(&self.until, true))?;
        let start = match (time, until.zip(self.interval_ms)) {
            (Some(time), _) => time,
            (None, Some((until, interval_ms))) => until.earlier_by(interval_ms.get())?,
            (None, None) => return Ok(None),
        };
        let end_after = |at_ms: u64| match (self.interval_ms, until) {
            (Some(interval_ms), _) => {
                let until_ms = at_ms.saturating_add(interval_ms.get());
                check_at_ms(until_ms).ok().map(|()| Some(until_ms)).context("its interval ends after 2200")
            }
            (None, Some(until)) => {
                until.next_after(at_ms).map(Some).context("its interval ends no later than it begins")
            }
            (None, None) => Ok(None),
        };
        // Whether it makes a row may not depend on how it is settled.
        end_after(start.first_ms)?;
        let (at_ms, until_ms) = settle(start).and_then(|at_ms| Some((at_ms, end_after(at_ms).ok()?))).unzip();
        Ok(Some(Date { earliest_ms: start.first_ms, at_ms, until_ms: until_ms.flatten(), cut_ms: 0 }))
    }

    fn key(&self, json: &Json) -> Result<(u64, KeyText)> {
        let Some(name) = json.as_str().filter(|text| text.parse::<u64>().is_err()) else {
            return Ok((natural(json)?, KeyText::None));
        };
        let Some(hashing) = self.hash_keys.filter(|_| is_name(name)) else {
            return Ok((name.parse().map_or(0, |key: AnyKey| key.key()), KeyText::Given(name.into())));
        };
        let imported = grouped(name.trim()).unwrap_or_else(|| key_of(name.trim()));
        Ok(match hashing {
            Hashing::Trimmed => (imported, KeyText::Hashed(name.trim().into())),
            Hashing::Undecided if key_of(name) != imported => (key_of(name), KeyText::Ambiguous),
            Hashing::Verbatim | Hashing::Undecided => (key_of(name), KeyText::Hashed(name.into())),
        })
    }

    /// The name to save for a row's key, if its source's keys have names. Fails if the key cannot be used.
    pub fn key_name(&self, row: &Row, source: &SignalInfo) -> Result<Option<KeyName>> {
        let about = |text: &str| describe(self.key.as_deref().unwrap_or_default(), &text.into());
        match (&row.key_text, source.naming.keys.is_some()) {
            (KeyText::Ambiguous, _) => bail!(
                "its meter's name has spaces around it, or is a number in groups of three: \
                 set `hash_keys = \"trimmed\"` for the key that `import` gives it, \
                 or `hash_keys = \"verbatim\"` for the one that connectors up to 0.4.0 did"
            ),
            (KeyText::Given(text), true) => text.parse().map(AnyKey::into_name).map_err(anyhow::Error::msg),
            (KeyText::Given(text), false) if is_name(text) => bail!(
                "{}: it is not a number: set `hash_keys = true` to make keys from names, or give its key space names",
                about(text)
            ),
            (KeyText::Given(text), false) => bail!("{}: {NOT_NATURAL}", about(text)),
            (KeyText::Hashed(text), true) => {
                Ok(text.parse().ok().and_then(AnyKey::into_name).filter(|it| it.key() == row.key))
            }
            (KeyText::Hashed(_) | KeyText::None, _) => Ok(None),
        }
    }
}

impl fmt::Display for Route {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} to {}", self.topic, self.source)?;
        for (role, field) in self.fields() {
            field.iter().try_for_each(|field| write!(out, ", {role} {field:?}"))?;
        }
        self.interval_ms.iter().try_for_each(|ms| write!(out, ", intervals of {ms} ms"))
    }
}

impl Scope<'_> {
    fn parse<T>(&self, field: &str, parse: impl FnOnce(&Json) -> Result<T>) -> Result<T> {
        let json = self.find(field).with_context(|| format!("it has no {field:?}"))?;
        ensure!(
            room_after(&json, SHARED_BYTES_MAX).is_some() || follow(self.item, field).is_some(),
            "its {field:?} has over {SHARED_BYTES_MAX} bytes, and is not the reading's own"
        );
        parse(&json).with_context(|| describe(field, &json))
    }

    fn find(&self, field: &str) -> Option<Cow<'_, Json>> {
        let mut levels = self.filter.split('/').zip(self.message.topic.split('/'));
        let own = match field {
            "$key" => Json::from(str::from_utf8(self.message.key.as_ref()?).ok()?),
            "$timestamp" => Json::from(self.message.timestamp_ms?),
            _ => match levels.find(|(wanted, _)| field_of(wanted) == Some(field)) {
                Some((_, level)) => Json::from(level),
                None => {
                    let shared = || follow(self.body, field).filter(|_| !self.own.contains(&field));
                    return follow(self.item, field).or_else(shared).map(Cow::Borrowed);
                }
            },
        };
        Some(Cow::Owned(own))
    }
}

/// Counts a byte for each value besides its text, and stops once the room is used up.
fn room_after(json: &Json, room: usize) -> Option<usize> {
    let room = room.checked_sub(1)?;
    match json {
        Json::String(text) => room.checked_sub(text.len()),
        Json::Array(items) => items.iter().try_fold(room, |room, item| room_after(item, room)),
        Json::Object(fields) => {
            fields.iter().try_fold(room, |room, (name, value)| room_after(value, room.checked_sub(name.len())?))
        }
        _ => Some(room),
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

/// A serial number such as `0004e301` or `4711-0815` is a name. `7.0` may be meant for the key 7, so it is none.
fn is_name(text: &str) -> bool {
    let text = text.trim();
    let is_serial = text.chars().all(char::is_alphanumeric) && text.contains(char::is_alphabetic);
    is_serial || !text.is_empty() && text.parse::<f64>().is_err()
}

/// A number like 10 234 567, which `import` takes for that key.
fn grouped(text: &str) -> Option<u64> {
    let groups = Vec::from_iter(text.split([' ', '\u{a0}', '\u{202f}', '\'', '’', ',', '.']));
    let (first, rest) = groups.split_first()?;
    let is_grouped = (1..=3).contains(&first.len()) && !first.starts_with('0') && rest.iter().all(|it| it.len() == 3);
    groups.concat().parse().ok().filter(|_| is_grouped && !rest.is_empty())
}

fn natural(json: &Json) -> Result<u64> {
    let number = json.as_str().map_or_else(|| json.as_u64(), |text| text.parse().ok());
    number.context(NOT_NATURAL)
}

fn hashing<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Hashing>, D::Error> {
    match Json::deserialize(from)? {
        Json::Bool(is_on) => Ok(is_on.then_some(Hashing::Undecided)),
        Json::String(word) if word == "verbatim" => Ok(Some(Hashing::Verbatim)),
        Json::String(word) if word == "trimmed" => Ok(Some(Hashing::Trimmed)),
        _ => Err(serde::de::Error::custom("`hash_keys` is true, false, \"trimmed\" or \"verbatim\"")),
    }
}

fn zone<'de, D: Deserializer<'de>>(from: D) -> Result<Option<TimeZone>, D::Error> {
    let unknown = |_| serde::de::Error::custom("this time zone is unknown: give a name such as \"Europe/Oslo\"");
    TimeZoneDatabase::bundled().get(&String::deserialize(from)?).map(Some).map_err(unknown)
}

#[cfg(test)]
mod tests;
