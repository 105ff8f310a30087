//! Joins readings into series, which a keyed source takes many times faster.

use wavefront_graph::{Update, Value};

/// Of updates that follow each other, it joins the ints of one key and revision whose times are a step apart.
/// The updates that it gives mean the same as those that it got, in the same order.
#[derive(Default)]
pub struct Joiner {
    updates: Vec<Update>,
    /// Of the last update, if it may go on.
    ints: Vec<i64>,
    step_ms: u64,
}

impl Joiner {
    #[inline]
    pub fn push(&mut self, update: Update) {
        let Update { value: Some(Value::Int(int)), at_ms: Some(at_ms), is_replaced: false, steps: None, .. } = update
        else {
            return self.push_single(update);
        };
        if !self.goes_on(&update, at_ms) {
            let step_ms = length_ms(&update).unwrap_or(0);
            self.push_single(update);
            self.step_ms = step_ms;
        }
        self.ints.push(int);
    }

    /// Adds one that is not to be joined.
    pub fn push_single(&mut self, update: Update) {
        self.end_series();
        self.updates.push(update);
    }

    #[inline]
    fn goes_on(&mut self, next: &Update, at_ms: u64) -> bool {
        let shape = |it: &Update| (it.source, it.key, it.revision, length_ms(it));
        let first = self.updates.last().filter(|first| !self.ints.is_empty() && shape(first) == shape(next));
        let Some(distance_ms @ 1..) = first.and_then(|first| at_ms.checked_sub(first.at_ms?)) else { return false };
        if self.ints.len() == 1 && next.until_ms.is_none() {
            self.step_ms = distance_ms;
        }
        self.step_ms.checked_mul(self.ints.len() as u64) == Some(distance_ms)
    }

    fn end_series(&mut self) {
        if let Some(first) = self.updates.pop_if(|_| self.ints.len() > 1) {
            self.updates.extend(first.with_ints(self.step_ms, 0, self.ints.clone()));
        }
        self.ints.clear();
    }

    pub fn update_count(&self) -> usize {
        self.updates.len()
    }

    pub fn finish(mut self) -> impl Iterator<Item = Update> {
        self.end_series();
        self.updates.into_iter()
    }
}

fn length_ms(update: &Update) -> Option<u64> {
    Some(update.until_ms?.saturating_sub(update.at_ms?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront_graph::SignalId;

    #[test]
    fn joined_updates_stand_for_the_same_ones_in_the_same_order() {
        let mut at_ms = 1000;
        let draw = |number: u64| {
            let bytes = xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()).to_le_bytes();
            let [key, revision, gap, back, float, replaced, length, undated] = bytes.map(|byte| u64::from(byte < 6));
            at_ms = at_ms + 10 + 5 * gap - 10 * back;
            let value = if float > 0 { Value::Float(0.5) } else { Value::Int(number as i64) };
            Update {
                at_ms: Some(at_ms).filter(|_| undated == 0),
                until_ms: Some(at_ms + 10 + length).filter(|_| number % 40 < 20 && undated == 0),
                revision,
                is_replaced: replaced > 0,
                ..Update::new(SignalId(number as u32 / 77), key, value)
            }
        };
        let (updates, mut joiner) = (Vec::from_iter((0..20_000).map(draw)), Joiner::default());
        updates.iter().for_each(|update| joiner.push(update.clone()));
        assert!(joiner.update_count() < updates.len() / 2);
        assert!(joiner.finish().flat_map(Update::singles).eq(updates));
    }
}
