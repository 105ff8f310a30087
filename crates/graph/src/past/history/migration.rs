//! Converts the values in each [`History`] of a state that is migrated. Only serde knows where in a state those are.

use super::History;
use crate::model::kinds::Conversion;
use crate::{Error, Result, Value};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::RefCell;

thread_local! {
    /// The conversion that is under way, or why it has failed.
    static CONVERSION: RefCell<Option<Result<Conversion>>> = const { RefCell::new(None) };
}

/// Each history that `load` reads is converted.
pub(crate) fn converting_histories<T>(conversion: &Option<Conversion>, load: impl FnOnce() -> Result<T>) -> Result<T> {
    CONVERSION.set(conversion.clone().map(Ok));
    let loaded = crate::types::guard::guarded(load);
    CONVERSION.take().transpose().and(loaded)
}

impl Serialize for History {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for History {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut history = Self::deserialize(deserializer)?;
        if let Some(Ok(conversion)) = CONVERSION.with_borrow(Clone::clone)
            && let Err(error) = history.convert(&conversion)
        {
            CONVERSION.set(Some(Err(error)));
        }
        Ok(history)
    }
}

impl History {
    fn convert(&mut self, conversion: &Conversion) -> Result<()> {
        if self.is_blank() {
            return Ok(());
        }
        let (past, is_custom) = (self.past(), |value: &Value| matches!(value, Value::Json(_)));
        let mut shown = past.waves.0.range(..).map(|(_, value)| value.into_parts().0);
        let mut sources = past.eras.definitions_mut().filter(|it| it.is_a_leaf()).flat_map(|it| it.leaves_mut());
        let holds_the_type = shown.any(|value| is_custom(&value)) || sources.any(|leaf| is_custom(&leaf.initial));
        drop((shown, sources));
        if !holds_the_type {
            return Ok(());
        }
        let convert = |value: &Value| if is_custom(value) { conversion(value) } else { Ok(value.clone()) };
        for definition in past.eras.definitions_mut() {
            if !definition.is_a_leaf() {
                let cause = "a History works out its values with kinds that give the old type";
                return Err(Error::new(format!("{cause}: give the new state an empty one")));
            }
            for leaf in definition.leaves_mut() {
                (leaf.initial, leaf.unwritten) = (convert(&leaf.initial)?, convert(&leaf.unwritten)?);
            }
        }
        past.readings.values_mut().chain([&mut past.waves]).try_for_each(|series| series.convert(&convert))
    }
}
