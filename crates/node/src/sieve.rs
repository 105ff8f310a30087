//! Leaves a reader only the keys and the plain signals that are in alarm, or in error.

use crate::SharedFrame;
use crate::serving::aside_if;
use rustc_hash::FxHashSet;
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use wavefront_core::{Frame, Refusal};
use wavefront_graph::Value;
use wavefront_proto::Only;

/// For all readers of a node together. Past that, they get removals of keys that they do not have.
const NOTED_KEYS_MAX: usize = 1 << 24;

static NOTED_KEYS: AtomicUsize = AtomicUsize::new(0);

/// Of one reader, whose frames must pass it in order. Clones share what it knows.
#[derive(Clone)]
pub struct Sieve {
    /// Whether it lets `true` through, and whether errors.
    wanted: [bool; 2],
    /// By signal. A read has only one wave, and so needs none.
    copies: Option<Arc<Mutex<BTreeMap<String, Holding>>>>,
}

/// Which keys of one signal the reader may have. A plain signal has the key 0.
#[derive(Default)]
struct Holding {
    /// Whether it has only the exceptions. If it has gone on after some wave, it may have any but those.
    is_known: bool,
    exceptions: FxHashSet<u64>,
    /// As of the last value. An edit may give a signal keys, or take them away.
    is_keyed: Option<bool>,
}

impl Drop for Holding {
    fn drop(&mut self) {
        NOTED_KEYS.fetch_sub(self.exceptions.len(), Relaxed);
    }
}

impl Holding {
    fn nothing() -> Self {
        Self { is_known: true, exceptions: FxHashSet::default(), is_keyed: None }
    }

    /// Notes whether the reader has the key from now on, and tells whether it may have had it.
    fn set(&mut self, key: u64, has_key: bool) -> bool {
        let had_key = self.exceptions.contains(&key) == self.is_known;
        if has_key != self.is_known {
            NOTED_KEYS.fetch_sub(self.exceptions.remove(&key).into(), Relaxed);
        } else if NOTED_KEYS.load(Relaxed) < NOTED_KEYS_MAX {
            NOTED_KEYS.fetch_add(self.exceptions.insert(key).into(), Relaxed);
        } else if self.is_known {
            *self = Self::default();
        }
        had_key
    }
}

impl Sieve {
    /// For a read. `None` if it wants all values.
    pub fn of(only: &[Only]) -> Option<Self> {
        (!only.is_empty())
            .then(|| Self { wanted: [Only::True, Only::Error].map(|it| only.contains(&it)), copies: None })
    }

    pub fn of_numbers(only: &[i32]) -> Result<Option<Self>, Refusal> {
        let known = |&it: &i32| Only::try_from(it).map_err(|_| Refusal::Invalid(format!("`only` has no sort {it}")));
        Ok(Self::of(&only.iter().map(known).collect::<Result<Vec<_>, _>>()?))
    }

    /// The same for all that let the same through, and never 0.
    pub fn number(&self) -> u8 {
        u8::from(self.wanted[0]) + 2 * u8::from(self.wanted[1])
    }

    #[must_use]
    pub fn for_a_stream(self) -> Self {
        Self { copies: Some(Arc::default()), ..self }
    }

    pub async fn sift_shared(self, frame: Arc<SharedFrame>) -> Arc<SharedFrame> {
        aside_if(frame.is_long(), move || frame.cut_to(self.sift(&frame))).await
    }

    pub fn sift(&self, frame: &Frame) -> Frame {
        let (graph, mut values) = (frame.program.graph(), Vec::new());
        let mut copies = self.copies.as_ref().map(|copies| copies.lock().expect("sifting does not panic"));
        copies.iter_mut().for_each(|copies| frame.removed.iter().for_each(|name| _ = copies.remove(name)));
        for (signal, value) in &frame.values {
            let output = match value {
                Value::Json(text) if graph.value_type(*signal).is_keyed() => serde_json::from_str::<Json>(text).ok(),
                _ => None,
            };
            let is_whole = frame.snapshot
                || matches!(value, Value::Keys(keys) if keys.is_whole())
                || output.as_ref().is_some_and(|output| output.get("keys").is_some());
            let mut holding = copies.as_mut().map(|copies| copies.entry(graph.name(*signal).into()).or_default());
            if let Some(holding) = &mut holding {
                let is_keyed = Some(graph.is_keyed(*signal));
                if is_whole || holding.is_keyed != is_keyed {
                    **holding = if is_whole { Holding::nothing() } else { Holding::default() };
                }
                holding.is_keyed = is_keyed;
            }
            let mut sift = |key, [is_true, is_error]: [bool; 2]| {
                let is_wanted = (is_true && self.wanted[0]) || (is_error && self.wanted[1]);
                let had_key = holding.as_mut().is_some_and(|holding| holding.set(key, is_wanted));
                (is_wanted || had_key).then_some(is_wanted)
            };
            let sifted = match (value, output) {
                (Value::Keys(keys), _) => keys.sifted(sift).map(Value::Keys),
                (_, Some(output)) => sift_output(output, sift),
                // The reader must learn that all its keys are out of date.
                _ if graph.is_keyed(*signal) => Some(value.clone()),
                _ => sift(0, [*value == Value::Bool(true), value.is_error()]).map(|_| value.clone()),
            };
            values.extend(sifted.map(|value| (*signal, value)));
        }
        Frame { program: frame.program.clone(), values, removed: frame.removed.clone(), ..*frame }
    }
}

/// What [`KeyDelta::sifted`](wavefront_graph::KeyDelta::sifted) does, for a keyed output.
fn sift_output(mut output: Json, mut sift: impl FnMut(u64, [bool; 2]) -> Option<bool>) -> Option<Value> {
    for keys in output.as_object_mut()?.values_mut().filter_map(Json::as_object_mut) {
        keys.retain(|key, value| {
            let is_error = value["error"].is_string() && value.as_object().is_some_and(|fields| fields.len() == 1);
            let stays = key.parse().ok().and_then(|key| sift(key, [*value == true, is_error]));
            stays.inspect(|&stays| *value = if stays { value.take() } else { Json::Null }).is_some()
        });
    }
    (output != serde_json::json!({"changed": {}})).then(|| Value::Json(output.to_string().into()))
}
