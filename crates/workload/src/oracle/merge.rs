//! How a source's updates make its value.

use rustc_hash::FxHashMap;
use wavefront_graph::limits::CLOCK_LEAD_MS_MAX;
use wavefront_graph::{ExactSum, FloatSum, Merge, Update, Value};

/// Keys below this index a vector, which is quicker than a map.
const SMALL_KEYS: u64 = 16;

pub struct Merger {
    merge: Merge,
    total: Total,
    /// The bits of each key's latest update. Zero bits are the number 0, as an int and as a float.
    small_keys: Vec<u64>,
    rare: Option<Box<Rare>>,
}

#[derive(Default)]
struct Rare {
    large_keys: FxHashMap<u64, u64>,
    newest_ms: FxHashMap<u64, u64>,
}

enum Total {
    /// And whether it was ever written.
    Last(Value, bool),
    Int(i128),
    Float(Box<FloatSum>),
}

impl Merger {
    pub fn new(merge: Merge, initial: &Value) -> Self {
        let total = match (merge, initial) {
            (Merge::Sum | Merge::SumByKey, &Value::Int(int)) => Total::Int(int.into()),
            (Merge::Sum | Merge::SumByKey, &Value::Float(float)) => {
                let mut sum = Box::<FloatSum>::default();
                sum.add(float);
                Total::Float(sum)
            }
            _ => Total::Last(initial.clone(), false),
        };
        Self { merge, total, small_keys: Vec::new(), rare: None }
    }

    #[inline]
    pub fn apply(&mut self, update: &Update, time_ms: u64) {
        if update.at_ms.is_some_and(|at_ms| self.is_outdated(update.key, at_ms, time_ms)) {
            return;
        }
        let bits = match update.value {
            Value::Int(int) => int as u64,
            Value::Float(float) => float.to_bits(),
            _ => 0,
        };
        let old = if self.merge == Merge::SumByKey { std::mem::replace(self.latest(update.key), bits) } else { 0 };
        match &mut self.total {
            Total::Last(last, is_written) => (*last, *is_written) = (update.value.clone(), true),
            Total::Int(sum) => *sum += i128::from(bits as i64) - i128::from(old as i64),
            Total::Float(sum) => {
                sum.remove(f64::from_bits(old));
                sum.add(f64::from_bits(bits));
            }
        }
    }

    #[inline]
    fn latest(&mut self, key: u64) -> &mut u64 {
        if key >= SMALL_KEYS {
            return self.rare.get_or_insert_default().large_keys.entry(key).or_default();
        }
        if self.small_keys.len() <= key as usize {
            self.small_keys.resize(key as usize + 1, 0);
        }
        &mut self.small_keys[key as usize]
    }

    /// Whether the reading would replace a later one. A date too far ahead of the wave is no date.
    fn is_outdated(&mut self, key: u64, at_ms: u64, time_ms: u64) -> bool {
        if self.merge == Merge::Sum || at_ms > time_ms.saturating_add(CLOCK_LEAD_MS_MAX) {
            return false;
        }
        let key = if self.merge == Merge::Last { 0 } else { key };
        let newest_ms = self.rare.get_or_insert_default().newest_ms.entry(key).or_default();
        *newest_ms = at_ms.max(*newest_ms);
        at_ms < *newest_ms
    }

    /// Gives the source another initial value.
    pub fn retune(&mut self, old: &Value, new: &Value) {
        match (&mut self.total, old, new) {
            (Total::Last(last, false), ..) => last.clone_from(new),
            (Total::Int(sum), &Value::Int(old), &Value::Int(new)) => *sum += i128::from(new) - i128::from(old),
            (Total::Float(sum), &Value::Float(old), &Value::Float(new)) => {
                sum.remove(old);
                sum.add(new);
            }
            _ => {}
        }
    }

    /// `None` if it overflows.
    pub fn value(&self) -> Option<Value> {
        match &self.total {
            Total::Last(last, _) => Some(last.clone()),
            Total::Int(sum) => i64::try_from(*sum).ok().map(Value::Int),
            Total::Float(sum) => sum.get().ok().map(Value::Float),
        }
    }
}
