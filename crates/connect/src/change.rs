//! Takes frames apart into what becomes one message or row.

use crate::Connector;
use crate::aside::Entry;
use crate::keyed::Keyed;
use crate::message::Message;
use crate::names::add_names;
use crate::retry::patiently;
use anyhow::Result;
use serde_json::Value as Json;
use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use wavefront_client::{Error, Frame, KeyName};
use wavefront_graph::{Members, Value};

/// A wave may change millions of keys. A broker's client is given so many at a time.
pub const CHANGES_AT_ONCE_MAX: usize = 100_000;
const SIGNALS_PER_READ: usize = 64;
const READ_ATTEMPTS_MAX: u32 = 3;
/// Many readers of JSON round a number from here on.
const ROUNDED_KEY_MIN: u64 = 1 << 53;

/// What became of one signal, or one key of a keyed signal, in one wave.
pub struct Change<'a> {
    pub frame: &'a Frame,
    pub signal: &'a str,
    pub key: Option<u64>,
    pub key_name: Option<KeyName>,
    /// As JSON. None if it was removed.
    pub value: Option<Cow<'a, str>>,
    /// The same with names, if it holds keys that have them.
    pub named_value: Option<String>,
    /// The keys that the signal had before this wave are gone.
    pub clears_keys: bool,
    /// The signal is known to have been keyed in the wave before.
    was_keyed: bool,
    /// This key went with all others, which consumers are told otherwise. What a broker retains of it must go.
    pub is_erased: bool,
    /// This signal came or went, and is named as a key of another, which gives way to it. Of that key: it had given way.
    pub moves_key: bool,
}

/// What a broker does with the messages of keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OldKeys {
    Passing,
    Retained,
}

/// `previous` is the frame before these, if it is known.
pub fn changes<'a>(previous: Option<&Frame>, frames: &'a [Frame]) -> Result<Vec<Change<'a>>> {
    let mut changes = vec![];
    for (frame, previous) in frames.iter().zip(std::iter::once(previous).chain(frames.iter().map(Some))) {
        let of = |signal, value: Option<Cow<'a, str>>| {
            let was_keyed = previous.is_some_and(|previous| is_keyed(previous, signal));
            let is_new = || previous.map_or(!frame.snapshot, |previous| previous.value_type(signal).is_none());
            let moves_key = as_key(signal).is_some_and(|(other, _)| match value {
                Some(_) => is_keyed(frame, other) && is_new(),
                None => is_keyed(previous.unwrap_or(frame), other),
            });
            let (key, key_name, named_value, clears_keys, is_erased) = (None, None, None, false, false);
            Change { frame, signal, key, key_name, value, named_value, clears_keys, was_keyed, is_erased, moves_key }
        };
        changes.extend(frame.removed.iter().map(|signal| Change { clears_keys: true, ..of(signal, None) }));
        for (signal, value) in frame.iter() {
            let text = match value {
                Value::Json(text) if is_keyed(frame, signal) => text,
                _ => {
                    let change = of(signal, Some(with_period(signal, value.to_string().into())));
                    let may_have_keys = change.was_keyed || previous.is_none() && !frame.snapshot;
                    changes.push(Change { clears_keys: may_have_keys && !is_keyed(frame, signal), ..change });
                    continue;
                }
            };
            // What is left without the keys is news if it says that they start afresh, or tells of an error.
            let Keyed { keys, changed, error } = serde_json::from_str(text)?;
            let clears_keys = keys.is_some();
            let rest = [error.map(|error| format!(r#""error":{error}"#)), clears_keys.then(|| r#""keys":{}"#.into())];
            let rest = Vec::from_iter(rest.into_iter().flatten()).join(",");
            if !rest.is_empty() {
                changes.push(Change { clears_keys, ..of(signal, Some(format!("{{{rest}}}").into())) });
            }
            let like = of(signal, None);
            // A database's index takes rising keys fastest.
            let mut members = keys.or(changed).map(|Members(members)| members).unwrap_or_default();
            members.sort_unstable_by_key(|&(key, _)| key);
            changes.extend(members.into_iter().map(|(key, json)| {
                let value = (json.get() != "null").then(|| with_period(signal, json.get().into()));
                Change { value, ..like.of_key(key) }
            }));
        }
    }
    Ok(changes)
}

/// An error that takes the place of a statement gets the fields by which consumers find a period's latest.
fn with_period<'a>(signal: &str, json: Cow<'a, str>) -> Cow<'a, str> {
    let add = || {
        let text = json.strip_prefix(r#"{"error":"#)?.strip_suffix('}')?;
        let [start_ms, end_ms, revision] =
            wavefront_graph::Error::period_of(signal, &serde_json::from_str::<String>(text).ok()?)?;
        Some(format!(r#"{{"error":{text},"start_ms":{start_ms},"end_ms":{end_ms},"revision":{revision}}}"#))
    };
    add().map_or(json, Cow::Owned)
}

fn is_keyed(frame: &Frame, signal: &str) -> bool {
    frame.value_type(signal) == Some("keyed")
}

/// The signal and the key whose MQTT topic this name would have.
fn as_key(name: &str) -> Option<(&str, u64)> {
    let (signal, digits) = name.rsplit_once('/')?;
    Some((signal, digits.parse().ok().filter(|key: &u64| key.to_string() == digits)?))
}

/// Repeats each key that gets another MQTT topic, and erases it from one that is left unused.
#[cfg(feature = "mqtt")]
pub async fn with_moved_keys<'a>(connector: &Connector, changes: Vec<Change<'a>>) -> Result<Vec<Change<'a>>> {
    let (mut all, mut read) = (Vec::with_capacity(changes.len()), HashMap::new());
    for change in changes {
        let Some((signal, key)) = change.moves_key.then(|| as_key(change.signal)).flatten() else {
            all.push(change);
            continue;
        };
        let (frame, is_removed) = (change.frame, change.value.is_none());
        let moved = Change { signal, ..change.of_key(key) };
        all.push(change);
        all.extend(is_removed.then_some(Change { is_erased: true, moves_key: true, ..moved.of_key(key) }));
        if is_keyed(frame, signal) && !read.contains_key(&(frame.wave, signal)) {
            let present = read_before(connector, vec![signal], frame.wave + 1).await?;
            let values = self::changes(None, present.as_slice())?
                .into_iter()
                .map(|it| (it.key, it.value.map(|text| Cow::from(text.into_owned()))));
            read.insert((frame.wave, signal), values.collect::<HashMap<_, _>>());
        }
        let value = read.get_mut(&(frame.wave, signal)).and_then(|values| values.remove(&Some(key)));
        all.extend(value.map(|value| Change { value, ..moved }));
    }
    if read.is_empty() { Ok(all) } else { add_names(&connector.client, all).await }
}

/// Adds a change for each key that went with all others, where a broker's consumers would otherwise keep it.
/// `retained` gives the keys that the broker holds, for when the cluster cannot list a signal's.
pub async fn with_old_keys<'a>(
    connector: &Connector,
    changes: Vec<Change<'a>>,
    broker: OldKeys,
    retained: impl AsyncFn() -> Vec<(String, u64)>,
) -> Result<Vec<Change<'a>>> {
    let is_plain = |change: &Change| change.value.is_some() && !is_keyed(change.frame, change.signal);
    let loses_keys =
        |change: &&Change| change.clears_keys && change.was_keyed && (is_plain(change) || broker == OldKeys::Retained);
    let losses: Vec<_> = changes.iter().filter(loses_keys).map(|change| (change.frame.wave, change.signal)).collect();
    let mut old_keys: HashMap<_, Vec<_>> = HashMap::new();
    for losses in losses.chunk_by(|one, next| one.0 == next.0).flat_map(|losses| losses.chunks(SIGNALS_PER_READ)) {
        let (wave, signals) = (losses[0].0, losses.iter().map(|&(_, signal)| signal));
        let Some(before) = read_before(connector, signals.collect(), wave).await? else { continue };
        for old in add_names(&connector.client, self::changes(None, std::slice::from_ref(&before))?).await? {
            if old.clears_keys || old.key.is_some() {
                old_keys
                    .entry((wave, old.signal.to_owned()))
                    .or_default()
                    .extend(old.key.map(|key| (key, old.key_name)));
            }
        }
    }
    let unlisted: Vec<_> = losses.iter().filter(|it| !old_keys.contains_key(&(it.0, it.1.into()))).collect();
    let retained = if unlisted.is_empty() { vec![] } else { retained().await };
    for &(wave, signal) in unlisted {
        let unsent = changes.iter().filter(|it| it.signal == signal && it.frame.wave < wave).filter_map(|it| it.key);
        let keys: BTreeSet<_> = retained.iter().filter(|it| it.0 == signal).map(|it| it.1).chain(unsent).collect();
        old_keys.insert((wave, signal.into()), keys.into_iter().map(|key| (key, None)).collect());
    }
    let mut all = Vec::with_capacity(changes.len());
    for change in changes {
        let keys = change.clears_keys.then(|| old_keys.remove(&(change.frame.wave, change.signal.into()))).flatten();
        let gone = |(key, key_name)| Change { key_name, is_erased: !is_plain(&change), ..change.of_key(key) };
        all.extend(keys.into_iter().flatten().map(gone));
        all.push(change);
    }
    Ok(all)
}

/// None if the cluster cannot show that wave in time. The signal's own message must then do, or all others would wait.
async fn read_before(Connector { client, .. }: &Connector, signals: Vec<&str>, wave: u64) -> Result<Option<Frame>> {
    let mut attempts = 0;
    loop {
        attempts += 1;
        match client.read_at(signals.iter().copied(), wave - 1).await {
            Err(Error::Unreachable(_)) if attempts < READ_ATTEMPTS_MAX => {
                // The cluster may be away, and not slow.
                patiently(async || client.read([signals[0]]).await).await.ok();
            }
            Err(error @ (Error::Invalid(_) | Error::HistoryGone { .. } | Error::Unreachable(_))) => {
                tracing::warn!(event = "old_keys_unknown", signal = signals[0], wave, "{error}");
                return Ok(None);
            }
            outcome => return Ok(Some(outcome?)),
        }
    }
}

impl<'a> Change<'a> {
    /// The removal of one of its signal's keys, in its wave.
    fn of_key(&self, key: u64) -> Self {
        let (key, key_name, value, named_value) = (Some(key), None, None, None);
        Self { key, key_name, value, named_value, clears_keys: false, moves_key: false, ..*self }
    }

    /// As a read shows it.
    pub fn shown_value(&self) -> Option<&str> {
        self.named_value.as_deref().or(self.value.as_deref())
    }

    /// The same change, as part of another frame of its wave.
    #[cfg(feature = "mqtt")]
    pub fn within(self, frame: &'a Frame) -> Self {
        Self { frame, ..self }
    }

    /// The signal's name, and then its key if it has one.
    pub fn name(&self, separator: char) -> String {
        self.key.map_or_else(|| self.signal.into(), |key| format!("{}{separator}{key}", self.signal))
    }

    /// What a broker gets.
    pub fn json(&self) -> String {
        self.json_of((self.frame.wave, self.frame.time_ms))
    }

    pub fn json_of(&self, (wave, time_ms): (u64, u64)) -> String {
        let signal = Json::from(self.signal);
        let key = match self.key {
            Some(key @ ROUNDED_KEY_MIN..) => format!(r#""key":{key},"key_text":"{key}","#),
            Some(key) => format!(r#""key":{key},"#),
            None => String::new(),
        };
        let key =
            key + &self.key_name.as_ref().map(|name| format!(r#""key_name":{},"#, name.to_value())).unwrap_or_default();
        let rest = self.shown_value().map_or(r#""removed":true"#.into(), |value| format!(r#""value":{value}"#));
        format!(r#"{{"signal":{signal},{key}"wave":{wave},"time_ms":{time_ms},{rest}}}"#)
    }

    /// For a value that the broker can never take.
    pub fn set_aside(&self, connector: &Connector, topic: &str, cause: impl ToString) -> Result<()> {
        let message = Message { topic: topic.into(), payload: self.json().into(), ..Message::default() };
        connector.config.aside_file().append(&[Entry::new(&message, vec![cause.to_string()])])?;
        // A count of the counter's own change would never end.
        if connector.config.set_aside_counter.as_deref() != Some(self.signal) {
            connector.dropped.add_one();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value as Json, json};

    #[test]
    fn an_error_of_a_period_gets_the_fields_of_its_statement() {
        let error = "a \"b\": period 10 to 20, revision 3: unknown";
        let told = |signal| {
            serde_json::from_str::<Json>(&super::with_period(signal, json!({"error": error}).to_string().into()))
        };
        assert_eq!(told("a \"b\"").unwrap(), json!({"error": error, "start_ms": 10, "end_ms": 20, "revision": 3}));
        assert_eq!(told("its reader").unwrap(), json!({"error": error}));
    }
}
