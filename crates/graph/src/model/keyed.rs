//! An output with a value for each key, of which only the changes travel.

use crate::types::data::ValueType;
use crate::{Data, Error, Result, Table, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::marker::PhantomData;

/// A signal's snapshot travels in one piece, and a larger one would hold up the waves on its way.
const SNAPSHOT_KEYS_MAX: usize = 250_000;

/// The output of a reactor that has a value for each key, such as a bill for each meter. Clients can read or follow
/// single keys. Other reactors cannot read it.
///
/// `react` gives only the keys that it sets or removes, and the others keep their values. A client gets the same type:
/// all keys in a snapshot, and in later frames those whose values have changed.
///
/// ```
/// use wavefront_graph::{Harness, Keyed, Reactor, Reading, Result, Updates, View, Wave};
///
/// #[derive(Default, serde::Serialize, serde::Deserialize)]
/// struct Overloaded;
///
/// impl Reactor for Overloaded {
///     type Inputs = Updates<i64>;
///     type Output = Keyed<bool>;
///     type Params = ();
///
///     fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<bool>> {
///         Ok(meters.readings().map(|reading| (reading.key, reading.value > 9000)).collect())
///     }
/// }
///
/// let mut overloaded = Harness::<Overloaded>::new((), 1);
/// overloaded.write_reading(0, Reading { key: 7, value: 9500, at_ms: None }).wave_at(1000)?;
/// let meters = overloaded.write_reading(0, Reading { key: 8, value: 300, at_ms: None }).wave_at(2000)?;
/// assert_eq!([7, 8, 9].map(|key| meters.get(key)), [Some(Ok(true)), Some(Ok(false)), None]);
/// # Result::<()>::Ok(())
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct Keyed<T> {
    /// `None` removes the key.
    values: BTreeMap<u64, Option<Value>>,
    is_whole: bool,
    error: Option<String>,
    of: PhantomData<fn() -> T>,
}

impl<T> Default for Keyed<T> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), is_whole: false, error: None, of: PhantomData }
    }
}

impl<T: Data> Keyed<T> {
    /// To clients, a value that is `null` in JSON is the same as none.
    pub fn set(&mut self, key: u64, value: T) {
        self.set_result(key, Ok(value));
    }

    /// An error is the value of this key alone.
    pub fn set_result(&mut self, key: u64, result: Result<T>) {
        let value = result.and_then(T::into_value).unwrap_or_else(|error| Value::Error(error.to_string().into()));
        self.values.insert(key, Some(value));
    }

    pub fn remove(&mut self, key: u64) {
        self.values.insert(key, None);
    }

    pub fn get(&self, key: u64) -> Option<Result<T>> {
        self.values.get(&key)?.as_ref().map(T::from_value)
    }

    /// In order of keys. `None` stands for a key that is removed.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u64, Option<Result<T>>)> {
        self.values.iter().map(|(&key, value)| (key, value.as_ref().map(T::from_value)))
    }

    /// Whether it has all the keys that were asked for, and so replaces what came before.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// In a snapshot: why the reactor's last run failed, if it did. The keys are then as they were before.
    pub fn error(&self) -> Option<&str> {
        self.error.as_deref()
    }

    /// Brings a client's copy up to date with the next frame's value.
    pub fn apply(&mut self, next: Self) {
        if next.is_whole {
            return *self = next;
        }
        self.error = None;
        for (key, value) in next.values {
            _ = if value.is_some() { self.values.insert(key, value) } else { self.values.remove(&key) };
        }
    }
}

impl<T: Data> FromIterator<(u64, T)> for Keyed<T> {
    fn from_iter<I: IntoIterator<Item = (u64, T)>>(values: I) -> Self {
        let mut keyed = Self::default();
        values.into_iter().for_each(|(key, value)| keyed.set(key, value));
        keyed
    }
}

impl<T: Data> Data for Keyed<T> {
    const TYPE: ValueType = ValueType::keyed::<T>();

    fn from_value(value: &Value) -> Result<Self> {
        let Json { keys, changed, error } = Json::<serde_json::Value>::of(value)?;
        let typed = |json: serde_json::Value| match Value::from_json(&json) {
            error @ Value::Error(_) => Ok(error),
            value => T::TYPE.admit(value),
        };
        let (is_whole, values) = (keys.is_some(), keys.or(changed).ok_or_else(|| Error::new("expected keys"))?);
        let values = values.into_iter().map(|(key, json)| Ok((key, json.map(typed).transpose()?)));
        Ok(Self { values: values.collect::<Result<_>>()?, is_whole, error: error.flatten(), of: PhantomData })
    }

    fn into_value(self) -> Result<Value> {
        Ok(changes(&self.values, false))
    }

    fn into_changes(self) -> BTreeMap<u64, Option<Value>> {
        self.values
    }
}

/// A keyed signal's value: all its `keys`, or those that have `changed`, with `null` for one that has gone.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "V: DeserializeOwned"))]
struct Json<V> {
    /// A snapshot has the reactor's error beside the keys. It is `null` in the frame that ends one.
    #[serde(default, deserialize_with = "is_there", skip_serializing_if = "Option::is_none")]
    error: Option<Option<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    keys: Option<BTreeMap<u64, Option<V>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    changed: Option<BTreeMap<u64, Option<V>>>,
}

fn is_there<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Option<String>>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

impl<V> Json<V> {
    fn of(value: &Value) -> Result<Self>
    where
        V: DeserializeOwned,
    {
        match value {
            Value::Json(text) => Ok(serde_json::from_str(text)?),
            _ => Err(crate::types::data::mismatch(value, "keys")),
        }
    }

    fn into_value(self) -> Value
    where
        V: Serialize,
    {
        Value::Json(serde_json::to_string(&self).expect("values are JSON").into())
    }
}

fn changes(values: &BTreeMap<u64, Option<Value>>, ends_error: bool) -> Value {
    let changed = values.iter().map(|(&key, value)| (key, value.as_ref().map(Value::as_json))).collect();
    Json { error: ends_error.then_some(None), keys: None, changed: Some(changed) }.into_value()
}

/// The value of each key of a keyed output. The signal's own value is only the last change to them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Keys(Table<u64, Value>);

impl Keys {
    /// Gives the signal's new value, unless nothing has changed. `shown` is its value so far, if it has one.
    pub fn take(&mut self, mut values: BTreeMap<u64, Option<Value>>, shown: Option<&Value>) -> Option<Value> {
        values.retain(|&key, new| self.0.get(key) != *new);
        for (&key, new) in &values {
            _ = if let Some(new) = new { self.0.insert(key, new.clone()) } else { self.0.remove(key) };
        }
        let ends_error = shown.is_some_and(Value::is_error);
        (!values.is_empty() || ends_error || shown.is_none()).then(|| changes(&values, ends_error))
    }

    /// The value that ends an error, for readers that have those other keys.
    pub fn since_error(&self, shown: &Self) -> Value {
        let keys = self.0.iter().chain(shown.0.iter()).map(|(key, _)| key);
        let now = keys.map(|key| (key, self.0.get(key)));
        changes(&now.filter(|(key, now)| *now != shown.0.get(*key)).collect(), true)
    }

    /// The value of a keyed signal before any change.
    pub fn no_change() -> Value {
        changes(&BTreeMap::new(), false)
    }

    pub fn table(&self) -> &Table<u64, Value> {
        &self.0
    }

    /// Errors stay as they are.
    pub fn converted(&self, convert: impl Fn(&Value) -> Result<Value>) -> Result<Self> {
        let row = |(key, value): (u64, Value)| Ok((key, if value.is_error() { value } else { convert(&value)? }));
        self.0.iter().map(row).collect::<Result<_>>().map(Self)
    }

    pub fn snapshot(&self, shown: &Value, wanted: Option<&[u64]>) -> Value {
        let values: Vec<_> = match wanted {
            Some(keys) => keys.iter().filter_map(|&key| Some((key, self.0.get(key)?))).collect(),
            None if self.0.len() <= SNAPSHOT_KEYS_MAX => self.0.iter().collect(),
            None => {
                let cause =
                    format!("it has {} keys, and a snapshot holds {SNAPSHOT_KEYS_MAX}: name some", self.0.len());
                return Value::Error(cause.into());
            }
        };
        // In a frame, `null` is a removal.
        let values = values.iter().filter(|(_, value)| !matches!(value, Value::Json(text) if &**text == "null"));
        let keys = values.map(|(key, value)| (*key, Some(value.as_json()))).collect();
        let error = if let Value::Error(cause) = shown { Some(Some(cause.to_string())) } else { None };
        Json { error, keys: Some(keys), changed: None }.into_value()
    }
}

/// A keyed signal's keys and value in one wave. It costs little to take, and can be made a snapshot on any thread.
#[doc(hidden)]
#[derive(Clone)]
pub struct FrozenKeys(pub(crate) Keys, pub(crate) Value);

impl FrozenKeys {
    /// How many keys its snapshot goes through.
    pub fn cost(&self, wanted: Option<&[u64]>) -> usize {
        wanted.map_or(self.0.0.len(), <[u64]>::len)
    }

    pub fn snapshot(&self, wanted: Option<&[u64]>) -> Value {
        self.0.snapshot(&self.1, wanted)
    }
}

/// A keyed signal's value, taken apart once for readers who each want some of the keys.
#[doc(hidden)]
pub struct KeyedParts(Result<Json<Box<RawValue>>, Value>);

impl KeyedParts {
    pub fn of(value: &Value) -> Self {
        Self(Json::of(value).map_err(|_| value.clone()))
    }

    /// The keys that a frame's value sets or removes.
    pub fn changed_keys(self) -> impl Iterator<Item = u64> {
        self.0.ok().and_then(|json| json.changed).into_iter().flat_map(BTreeMap::into_keys)
    }

    /// Brings a snapshot to a later wave, given the signal's value in that wave's frame.
    pub fn advance(snapshot: &Value, later: &Value) -> Value {
        let (changed, error) = match (Self::of(later).0, later) {
            (Ok(Json { changed: Some(changed), .. }), _) => (changed, None),
            (_, Value::Error(cause)) => (BTreeMap::new(), Some(Some(cause.to_string()))),
            _ => return later.clone(),
        };
        let Ok(Json { keys: Some(mut keys), .. }) = Self::of(snapshot).0 else { return snapshot.clone() };
        keys.extend(changed);
        keys.retain(|_, value| value.is_some());
        Json { error, keys: Some(keys), changed: None }.into_value()
    }

    /// `None` if it holds no news for a reader of these keys.
    pub fn select(&self, wanted: &[u64]) -> Option<Value> {
        let Json { error, keys, changed } = match &self.0 {
            Ok(json) => json,
            Err(error) => return Some(error.clone()),
        };
        let [keys, changed] = [keys, changed].map(|values| {
            let part = |values: &BTreeMap<_, _>| {
                wanted.iter().filter_map(|key| Some((*key, values.get(key).cloned()?))).collect()
            };
            values.as_ref().map(part)
        });
        let has_news = error.is_some() || changed.as_ref().is_none_or(|changed: &BTreeMap<_, _>| !changed.is_empty());
        has_news.then(|| Json { error: error.clone(), keys, changed }.into_value())
    }
}
