//! Notices a stored value that its [`Custom`](crate::Custom) type no longer reads as it was meant.
//!
//! No shape shows all of a tagged or flattened type. But a value has no hidden parts, so it is encoded again and compared.

use super::TypeShape;
use crate::{Value, ValueType};
use serde::de::DeserializeOwned;
use serde_json::Value as Json;
use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A program's value types.
pub(crate) trait KnownTypes {
    /// Every Rust type that has this name, perhaps more than once.
    fn named(&self, name: &str) -> Vec<ValueType>;
}

thread_local! {
    /// Within [`reading_whole`], until the first misreading.
    static SCOPE: RefCell<Option<Result<Arc<dyn KnownTypes>, String>>> = const { RefCell::new(None) };
    static IS_OPEN: RefCell<BTreeMap<TypeId, bool>> = const { RefCell::new(BTreeMap::new()) };
}

/// Fails if the work misread a value.
pub(crate) fn reading_whole<T>(types: Arc<dyn KnownTypes>, work: impl FnOnce() -> T) -> Result<T, String> {
    let outer = SCOPE.replace(Some(Ok(types)));
    let outcome = work();
    SCOPE.replace(outer).transpose().map(|_| outcome)
}

/// Takes each stored value that is about to be decoded.
pub(crate) fn check(value_type: ValueType, value: &Value) {
    if let Value::Json(text) = value
        && value_type.is_open()
        && let Some(Ok(types)) = SCOPE.with_borrow(Clone::clone)
        && let Some(fault) = misreading(&*types, value_type.name(), text)
    {
        SCOPE.set(Some(Err(format!(
            "the node's reactor code has changed the graph's type {}, which {fault} of a stored value: \
             keep the old type under its name, and add the new under another with a type_migration",
            value_type.name()
        ))));
    }
}

pub(crate) fn is_open<T: DeserializeOwned + 'static>() -> bool {
    IS_OPEN.with_borrow_mut(|known| *known.entry(TypeId::of::<T>()).or_insert_with(|| TypeShape::of::<T>(true).is_open))
}

/// A kind may read a part of a type through a struct of the same name, so it is enough that one of those reads all.
fn misreading(types: &dyn KnownTypes, name: &str, text: &str) -> Option<String> {
    types
        .named(name)
        .into_iter()
        .map(|value_type| fault(value_type, text))
        .collect::<Option<Vec<_>>>()?
        .into_iter()
        .next()
}

/// What the type would silently make of a value. One that it cannot read at all is its reader's error.
pub(crate) fn fault(value_type: ValueType, text: &str) -> Option<String> {
    let again = |text: &str| serde_json::to_value(value_type.admit(Value::Json(text.into())).ok()?.as_json()).ok();
    let (stored, read) = (serde_json::from_str::<Json>(text).ok()?, again(text)?);
    // A field with `skip_deserializing` is written but never read, by any program.
    let is_only_written = |path: &str| {
        let mut unfit = stored.clone();
        unfit.pointer_mut(path).into_iter().for_each(|field| *field = serde_json::json!([[{"": [0.5]}], 0]));
        read.pointer(path).is_some() && again(&unfit.to_string()).as_ref() == Some(&read)
    };
    first_difference(&stored, &read, "", &is_only_written).map(|path| format!("loses or changes `{path}`"))
}

/// As a JSON pointer. What only `read` has is a new field's default.
fn first_difference(stored: &Json, read: &Json, path: &str, is_excused: &dyn Fn(&str) -> bool) -> Option<String> {
    let within = |part: &str, stored, read| {
        first_difference(stored, read, &format!("{path}/{}", part.replace('~', "~0").replace('/', "~1")), is_excused)
    };
    let found = match (stored, read) {
        _ if stored == read => None,
        (Json::Object(stored), Json::Object(read)) => {
            stored.iter().find_map(|(name, field)| within(name, field, read.get(name).unwrap_or(&Json::Null)))
        }
        // A set may come back in another order.
        (Json::Array(stored), Json::Array(read)) if sorted(stored) == sorted(read) => None,
        (Json::Array(stored), Json::Array(read)) if stored.len() == read.len() => {
            stored.iter().zip(read).enumerate().find_map(|(at, (stored, read))| within(&at.to_string(), stored, read))
        }
        (Json::Number(int), Json::Number(float))
            if float.as_f64().is_some_and(|it| it.to_string() == int.to_string()) =>
        {
            None
        }
        _ => Some(path.to_owned()),
    };
    found.filter(|_| !is_excused(path))
}

fn sorted(list: &[Json]) -> Vec<String> {
    let mut texts = Vec::from_iter(list.iter().map(Json::to_string));
    texts.sort_unstable();
    texts
}

#[cfg(test)]
#[rustfmt::skip]
mod tests {
    use crate::{Custom, Data, Kinds, Value};
    use serde::{Deserialize, Serialize};
    use serde_json::json;
    use std::collections::{BTreeMap, BTreeSet};

    /// What a program whose type is `T` makes of a stored value.
    macro_rules! reads {
        ($stored:tt by $($item:item)*) => {{
            $(#[derive(Default, Serialize, Deserialize)] $item)*
            impl Custom for T {
                const NAME: &str = "t";
            }
            let stored = Value::Json(json!($stored).to_string().into());
            Kinds::standard().value_type::<T>().reading_whole(|| T::from_value(&stored).is_ok())
        }};
    }

    #[test]
    fn a_lost_or_changed_field_is_named_however_it_is_hidden() {
        for (outcome, named) in [
            (reads!({"all": [{"x": 1, "kw": 5}]} by
                struct T { all: Vec<U> } struct U { x: i64, #[serde(flatten)] v: V } struct V { watts: Option<i64> }), "/all/0/kw"),
            (reads!({"t": "A", "kw": 5} by
                #[serde(tag = "t")] enum T { A { watts: Option<i64> }, #[default] #[serde(other)] B }), "/kw"),
            (reads!({"t": "Gone"} by #[serde(tag = "t")] enum T { #[default] #[serde(other)] B }), "/t"),
            (reads!({"t": "B", "all": {"10.0.0.1": {"kw": 5}}} by
                #[serde(tag = "t")] enum T { #[default] A, B { all: BTreeMap<std::net::Ipv4Addr, U> } } struct U { watts: Option<i64> }), "/all/10.0.0.1/kw"),
            (reads!({"t": "B", "kw": 0.123456789012} by #[serde(tag = "t")] enum T { #[default] A, B { kw: f32 } }), "/kw"),
            (reads!({"t": "B", "kw": 9007199254740993_i64} by #[serde(tag = "t")] enum T { #[default] A, B { kw: f64 } }), "/kw"),
            (reads!({"t": "B", "all": [["c", {"kw": 5}]]} by
                #[serde(tag = "t")] enum T { #[default] A, B { all: Vec<(char, U)> } } struct U { watts: Option<i64> }), "/all/0/1/kw"),
            (reads!({"t": "B", "all": [[[[[[[[{"kw": 5}]]]]]]]]} by
                #[serde(tag = "t")] enum T { #[default] A, B { all: U } }
                #[serde(untagged)] enum U { #[default] No, More(Vec<U>), Last { watts: Option<i64> } }), "/0/0/0/0/0/0/0/0/kw"),
        ] {
            assert!(outcome.as_ref().is_err_and(|cause| cause.contains(named)), "{named}: {outcome:?}");
        }
    }

    #[test]
    fn a_value_that_no_longer_fits_is_an_error() {
        assert_eq!(reads!({"t": "B", "all": [[1, 2, 3]]} by #[serde(tag = "t")] enum T { #[default] A, B { all: [[i64; 2]; 1] } }), Ok(false));
        assert_eq!(reads!({"t": "A", "kw": 5} by #[serde(tag = "t")] enum T { A { watts: i64 }, #[default] #[serde(other)] B }), Ok(false));
    }

    #[test]
    fn what_loses_nothing_is_read() {
        for outcome in [
            reads!({"t": "B", "kw": 5} by #[serde(tag = "t")] enum T { #[default] A, B { kw: f64, new: Option<i64> } }),
            reads!({"t": "B", "kw": 0.1} by #[serde(tag = "t")] enum T { #[default] A, B { kw: f32 } }),
            reads!({"t": "B", "set": [3, 1, 2]} by #[serde(tag = "t")] enum T { #[default] A, B { set: BTreeSet<u8> } }),
            reads!({"t": "B", "shown": {"x": 4}} by
                #[serde(tag = "t")] enum T { #[default] A, B { #[serde(skip_deserializing)] shown: U } } struct U { x: u8 }),
        ] {
            assert_eq!(outcome, Ok(true));
        }
    }
}
