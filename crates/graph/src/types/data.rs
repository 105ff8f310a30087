//! The Rust types that signals carry.

use crate::types::guard::{Activity, name_subject, watched};
use crate::types::reflection::{TypeShape, has_non_finite, misread};
use crate::{Error, KeyName, Result, Value};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

/// A type that a signal can carry: `i64`, `f64`, `bool` or any [`Custom`] type, or as an output [`Keyed`](crate::Keyed).
pub trait Data: Sized + Default + 'static {
    const TYPE: ValueType;

    /// Fails on an error value, passing it on.
    fn from_value(value: &Value) -> Result<Self>;

    /// Fails on NaN and infinity.
    fn into_value(self) -> Result<Value>;

    /// For a wave that was logged in format 1, which must replay as it was: NaN inside a `Custom` value was `null`.
    #[doc(hidden)]
    fn into_old_value(self) -> Result<Value> {
        self.into_value()
    }

    /// What a keyed output sets and removes.
    #[doc(hidden)]
    fn into_changes(self) -> BTreeMap<u64, Option<Value>> {
        BTreeMap::new()
    }
}

/// A value type of your own. Clients write and read it as JSON, and a source without `initial` starts from `Default`.
/// To change its fields, see [`Kinds::type_migration`](crate::Kinds::type_migration).
///
/// ```
/// #[derive(Default, serde::Serialize, serde::Deserialize)]
/// struct Price { per_wh: i64 }
///
/// impl wavefront_graph::Custom for Price {
///     const NAME: &str = "price";
/// }
/// ```
pub trait Custom: Serialize + DeserializeOwned + Default + 'static {
    /// What a graph file gives as a source's `type`.
    const NAME: &str;
}

/// A [`Data`] type as a graph knows it.
#[derive(Clone, Copy, Debug)]
pub struct ValueType {
    name: &'static str,
    /// A program may have a type of its own that is called the same.
    is_key_name: bool,
    /// The type of the keys' values, if it is keyed.
    of_keys: Option<fn() -> ValueType>,
    admit: fn(Value) -> Result<Value>,
    default: fn() -> Result<Value>,
    shape: fn() -> u64,
    is_open: fn() -> bool,
    parts: fn(&serde_json::Value) -> Option<u64>,
}

impl ValueType {
    /// Of a source that keeps its keys' names. No Rust type has it, so no reactor can read it.
    pub(crate) const KEY_NAME: Self = Self {
        name: "name",
        is_key_name: true,
        of_keys: None,
        admit: |value| KeyName::of_value(&value).map(|it| it.to_value()).ok_or_else(|| Error::new("expected a name")),
        default: || Ok(Value::Json("null".into())),
        shape: || 0,
        is_open: || false,
        parts: |_| None,
    };

    pub(crate) const fn keyed<T: Data>() -> Self {
        Self {
            name: "keyed",
            is_key_name: false,
            of_keys: Some(|| T::TYPE),
            admit: |_| Err(not_an_output()),
            default: || Err(not_an_output()),
            shape: || 0,
            is_open: || false,
            parts: |_| None,
        }
    }

    pub const fn is_keyed(self) -> bool {
        self.of_keys.is_some()
    }

    pub(crate) fn of_keys(self) -> Option<Self> {
        self.of_keys.map(|of_keys| of_keys())
    }

    /// Whether checking a value calls an author's code.
    pub(crate) fn is_custom(self) -> bool {
        !self.is_keyed() && ![i64::TYPE, f64::TYPE, bool::TYPE, Self::KEY_NAME].contains(&self)
    }

    /// `int`, `float`, `bool`, `name`, `keyed` or a [`Custom::NAME`].
    pub fn name(self) -> &'static str {
        self.name
    }

    const fn new<T: Data + DeserializeOwned>(name: &'static str, admit: fn(Value) -> Result<Value>) -> Self {
        Self {
            name,
            is_key_name: false,
            of_keys: None,
            admit,
            default: || T::default().into_value(),
            shape: || TypeShape::of::<T>(true).hash(),
            is_open: misread::is_open::<T>,
            parts: TypeShape::hash_of_parts::<T>,
        }
    }

    /// A hash of its fields and their types.
    pub(crate) fn shape(self) -> u64 {
        (self.shape)()
    }

    /// The same for what that lacks of a tagged or flattened type.
    pub(crate) fn parts(self) -> Option<u64> {
        let default = crate::types::guard::guarded(|| Ok(serde_json::to_value(self.default_value()?.as_json())?));
        (self.parts)(&default.unwrap_or_default())
    }

    /// Gives the one form in which this type holds a client's value.
    pub(crate) fn admit(self, value: Value) -> Result<Value> {
        (self.admit)(value)
    }

    /// The same for a value that some program has admitted before.
    pub(crate) fn admit_stored(self, value: Value) -> Result<Value> {
        misread::check(self, &value);
        self.admit(value)
    }

    /// Whether its shape may hide a part of it.
    pub(crate) fn is_open(self) -> bool {
        (self.is_open)()
    }

    /// Refuses a reactor's output that its readers would take for another. So no program misreads its own values.
    pub(crate) fn check_output(self, value: &Value) -> Result<()> {
        let Value::Json(text) = value else { return Ok(()) };
        let fault = self.is_open().then(|| misread::fault(self, text)).flatten();
        fault.map_or(Ok(()), |fault| {
            Err(Error::new(format!("the type {} {fault} when it reads this value back", self.name)))
        })
    }

    pub(crate) fn default_value(self) -> Result<Value> {
        (self.default)()
    }

    /// Whether a signal of this type may be wired to an input of that type.
    pub(crate) fn feeds(self, input: Self) -> bool {
        (self == input && !self.is_keyed())
            || matches!((self.name, input.name), ("bool", "int") | ("bool" | "int", "float"))
    }
}

impl PartialEq for ValueType {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name && self.is_key_name == other.is_key_name
    }
}

fn not_an_output() -> Error {
    Error::new("only a reactor's output can be keyed")
}

#[cold]
pub(crate) fn mismatch(value: &Value, wanted: &str) -> Error {
    match value {
        Value::Error(cause) => Error::passed_on(cause.clone()),
        _ => Error::new(format!("expected {wanted}")),
    }
}

#[cold]
fn not_finite() -> Error {
    Error::new("NaN and infinity are not values")
}

impl Data for i64 {
    const TYPE: ValueType = ValueType::new::<Self>("int", |value| match value {
        Value::Int(_) => Ok(value),
        _ => Err(Error::new("expected a whole number that fits 64 bits")),
    });

    #[inline]
    fn from_value(value: &Value) -> Result<Self> {
        match value {
            Value::Int(int) => Ok(*int),
            Value::Bool(flag) => Ok(i64::from(*flag)),
            _ => Err(mismatch(value, "an int")),
        }
    }

    #[inline]
    fn into_value(self) -> Result<Value> {
        Ok(Value::Int(self))
    }
}

impl Data for f64 {
    const TYPE: ValueType = ValueType::new::<Self>("float", |value| match value {
        Value::Int(_) | Value::Float(_) => Self::from_value(&value)?.into_value(),
        _ => Err(Error::new("expected a number")),
    });

    #[inline]
    fn from_value(value: &Value) -> Result<Self> {
        match value {
            Value::Float(float) => Ok(*float),
            _ => i64::from_value(value).map(|int| int as f64),
        }
    }

    #[inline]
    fn into_value(self) -> Result<Value> {
        if self.is_finite() { Ok(Value::Float(self)) } else { Err(not_finite()) }
    }
}

impl Data for bool {
    const TYPE: ValueType = ValueType::new::<Self>("bool", |value| match value {
        Value::Bool(_) => Ok(value),
        _ => Err(Error::new("expected true or false")),
    });

    #[inline]
    fn from_value(value: &Value) -> Result<Self> {
        match value {
            Value::Bool(flag) => Ok(*flag),
            _ => Err(mismatch(value, "a bool")),
        }
    }

    #[inline]
    fn into_value(self) -> Result<Value> {
        Ok(Value::Bool(self))
    }
}

impl<T: Custom> Data for T {
    const TYPE: ValueType = ValueType::new::<T>(T::NAME, |value| {
        name_subject("type", T::NAME);
        watched(Activity::Run, || {
            let admitted = serde_json::from_str::<T>(&value.to_string())?.into_value()?;
            // Readers decode an update without a way to fail, so what is saved must read back.
            serde_json::from_str::<T>(&admitted.to_string())?;
            Ok(admitted)
        })
    });

    fn from_value(value: &Value) -> Result<Self> {
        match value {
            Value::Json(text) => {
                misread::check(T::TYPE, value);
                Ok(serde_json::from_str(text)?)
            }
            _ => Err(mismatch(value, T::NAME)),
        }
    }

    fn into_value(self) -> Result<Value> {
        let text = serde_json::to_string(&self)?;
        if text.contains("null") && has_non_finite(&self)? { Err(not_finite()) } else { Ok(Value::Json(text.into())) }
    }

    fn into_old_value(self) -> Result<Value> {
        Ok(Value::Json(serde_json::to_string(&self)?.into()))
    }
}
