//! How each key of an alarm came to be on, from version 6 on.

use crate::engine::keyed::KeyMap;
use crate::engine::plain::AlarmRun;
use crate::{Crossing, Rise, Value};
use serde::{Deserialize, Serialize};

/// Of the keys that are on, or whose delay is running.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rises {
    by_key: KeyMap<KeyRise>,
    /// The input and the params of their crossings, each once.
    terms: Vec<(String, Option<String>)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct KeyRise {
    began: (u64, u64),
    /// Its place among the terms, and the input's value.
    crossing: Option<(usize, Value)>,
    rose: Option<(u64, u64)>,
}

impl Rises {
    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    pub fn get(&self, key: u64) -> Option<Box<Rise>> {
        let KeyRise { began, crossing, rose } = self.by_key.get(key)?.clone();
        let crossing = crossing.and_then(|(place, value)| {
            let (input, params) = self.terms.get(place)?.clone();
            Some(Crossing { input, value, params })
        });
        Some(Box::new(Rise { began, crossing, rose }))
    }

    /// For a key whose value or wake-up has just changed.
    pub fn note(&mut self, key: u64, has_changed: bool, run: AlarmRun) {
        let Some(rise) = Rise::after(self.get(key), has_changed, run) else {
            // As a restore would leave it.
            if self.by_key.remove(key).is_some() && self.is_empty() {
                *self = Self::default();
            }
            return;
        };
        let crossing = rise.crossing.map(|Crossing { input, value, params }| {
            let terms = (input, params);
            let place = self.terms.iter().rposition(|known| *known == terms).unwrap_or(self.terms.len());
            self.terms.extend((place == self.terms.len()).then_some(terms));
            (place, value)
        });
        self.by_key.insert(key, KeyRise { began: rise.began, crossing, rose: rise.rose });
    }
}
