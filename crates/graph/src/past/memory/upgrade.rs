//! What a memory holds, in the form of the present store.

use super::{DatedUpdate, Memory};
use crate::Value;
use crate::storage::store::Datum;

fn datum((key, time_ms): (u64, u64), (value, revision): (Value, u64)) -> Datum {
    Datum { key, time_ms, tag: revision, count: 1, value: Some(value), ..Datum::default() }
}

impl Memory {
    /// By key and time.
    pub fn readings(&self) -> impl Iterator<Item = Datum> {
        self.readings.revised().map(|(place, revised)| datum(place, revised))
    }

    pub fn has_forgotten(&self, key: u64) -> bool {
        self.readings.first_ms(key) > 0
    }

    pub fn held(&self) -> impl Iterator<Item = Datum> {
        let held = self.rare.iter().flat_map(|rare| &rare.held);
        held.flat_map(|(&(at_ms, key), all)| all.iter().map(move |revised| datum((key, at_ms), revised.clone())))
    }

    /// The values that readings had at the revisions that stand.
    pub fn replaced(&self) -> impl Iterator<Item = Datum> {
        self.corrections.iter().flat_map(|it| it.replaced()).filter_map(|((key, at_ms), value)| {
            let reading = DatedUpdate { key, at_ms, value, revision: 0 };
            let (_, revision) = self.standing(&reading)?;
            Some(datum((key, at_ms), (reading.value, revision)))
        })
    }
}
