//! How a source's updates become its value.

use crate::graph::SourceSetup;
use crate::{Error, ExactSum, FloatSum, IntSum, Merge, Reading, Result, Value};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// Keys below this are held in an array, and the rest in a map.
const FLAT_KEYS: usize = 8;

/// In order of first use, which is the same for every copy of the source.
type ByKey<T> = Option<Box<IndexMap<u64, T, FxBuildHasher>>>;

pub(super) struct Source {
    pub is_owned: bool,
    /// Some reader wants each update.
    pub is_logged: bool,
    state: State,
    /// The time of the newest dated reading, for each key that has had one.
    dates: ByKey<u64>,
}

/// Sums include `initial`.
enum State {
    /// Nobody here reads the value.
    Unread,
    Last(Option<Value>),
    Int {
        total: i128,
        latest: Option<Latest<i64>>,
    },
    Float(Box<(FloatSum, Option<Latest<f64>>)>),
}

/// The latest update of each key.
#[derive(Default, Serialize, Deserialize)]
struct Latest<N> {
    flat: [N; FLAT_KEYS],
    other: ByKey<N>,
}

impl<N: Copy + Default> Latest<N> {
    #[inline]
    fn replace(&mut self, key: u64, value: N) -> N {
        match usize::try_from(key).ok().and_then(|key| self.flat.get_mut(key)) {
            Some(latest) => std::mem::replace(latest, value),
            None => self.replace_other(key, value),
        }
    }

    #[inline(never)]
    fn replace_other(&mut self, key: u64, value: N) -> N {
        self.other.get_or_insert_default().insert(key, value).unwrap_or_default()
    }

    fn values(&self) -> impl Iterator<Item = N> {
        self.flat.iter().chain(self.other.iter().flat_map(|other| other.values())).copied()
    }
}

/// Leaves `initial` out, so that it can change. The parameters let it borrow when saving and own when restoring.
#[derive(Serialize, Deserialize)]
enum Saved<I, F> {
    Last { is_written: bool },
    IntSum(i128),
    IntByKey(I),
    FloatSum(Box<FloatSum>),
    FloatByKey(F),
}

impl Source {
    pub fn unread() -> Self {
        Self { is_owned: false, is_logged: false, state: State::Unread, dates: None }
    }

    pub fn new(setup: &SourceSetup) -> Self {
        let is_keyed = setup.merge == Merge::SumByKey;
        let state = match (setup.merge, &setup.initial) {
            (Merge::Sum | Merge::SumByKey, &Value::Int(initial)) => {
                State::Int { total: initial.into(), latest: is_keyed.then(Latest::default) }
            }
            (Merge::Sum | Merge::SumByKey, &Value::Float(initial)) => {
                let mut total = FloatSum::default();
                total.add(initial);
                State::Float(Box::new((total, is_keyed.then(Latest::default))))
            }
            _ => State::Last(None),
        };
        Self { state, ..Self::unread() }
    }

    pub fn is_read(&self) -> bool {
        !matches!(self.state, State::Unread)
    }

    /// Applies an update in wave order.
    #[inline]
    pub fn merge(&mut self, key: u64, value: &Value) {
        match (&mut self.state, value) {
            (State::Int { total, latest }, &Value::Int(int)) => {
                let replaced = latest.as_mut().map_or(0, |latest| latest.replace(key, int));
                *total += i128::from(int) - i128::from(replaced);
            }
            (State::Unread, _) => {}
            _ => self.merge_other(key, value),
        }
    }

    fn merge_other(&mut self, key: u64, value: &Value) {
        match (&mut self.state, value) {
            (State::Last(last), _) => *last = Some(value.clone()),
            (State::Float(state), &Value::Float(float)) => {
                let (total, latest) = &mut **state;
                total.remove(latest.as_mut().map_or(0.0, |latest| latest.replace(key, float)));
                total.add(float);
            }
            _ => debug_assert!(false, "{value} was not admitted for this source"),
        }
    }

    /// Applies an update unless it would replace one with a later date.
    pub fn merge_dated(&mut self, reading: &Reading<Value>, time_ms: u64) {
        let replaced_key = match &self.state {
            State::Last(_) => Some(0),
            State::Int { latest: Some(_), .. } => Some(reading.key),
            State::Float(state) if state.1.is_some() => Some(reading.key),
            _ => None,
        };
        if let (Some(key), Some(at_ms)) = (replaced_key, reading.trusted_at_ms(time_ms)) {
            let newest_ms = self.dates.get_or_insert_default().entry(key).or_default();
            if at_ms < *newest_ms {
                return;
            }
            *newest_ms = at_ms;
        }
        self.merge(reading.key, &reading.value);
    }

    /// The value, if it is a sum of ints that fits.
    #[inline]
    pub fn int(&self) -> Option<i64> {
        if let State::Int { total, .. } = self.state { total.try_into().ok() } else { None }
    }

    /// `None` if the value is `initial` for want of updates, or is not kept.
    #[inline]
    pub fn value(&self) -> Option<Result<Value>> {
        match &self.state {
            State::Int { total, .. } => Some(IntSum::from(*total).get().map(Value::Int)),
            State::Unread => None,
            State::Last(last) => last.clone().map(Ok),
            State::Float(state) => Some(state.0.get().map(Value::Float)),
        }
    }

    pub fn save(&self, setup: &SourceSetup) -> Vec<u8> {
        let saved = match (&self.state, Self::new(setup).state) {
            (State::Int { latest: Some(latest), .. }, _) => Saved::IntByKey(latest),
            (State::Int { total, .. }, State::Int { total: initial, .. }) => Saved::IntSum(total - initial),
            (State::Float(state), State::Float(initial)) => match &**state {
                (_, Some(latest)) => Saved::FloatByKey(latest),
                (total, None) => {
                    let mut total = Box::new(total.clone());
                    total.remove_sum(&initial.0);
                    Saved::FloatSum(total)
                }
            },
            (state, _) => Saved::Last { is_written: matches!(state, State::Last(Some(_))) },
        };
        postcard::to_extend(&(saved, &self.dates), Vec::with_capacity(24)).expect("numbers encode")
    }

    pub fn restore(setup: &SourceSetup, value: &Value, bytes: &[u8]) -> Result<Self> {
        let mismatch = || Error::new("it is that of another type or merge");
        let (saved, dates): (Saved<Latest<i64>, Latest<f64>>, _) = postcard::from_bytes(bytes)?;
        let mut source = Self { dates, ..Self::new(setup) };
        match (&mut source.state, saved) {
            (State::Last(_), Saved::Last { is_written: false }) => {}
            (State::Last(last), Saved::Last { is_written: true }) => {
                *last = Some(setup.value_type.admit(value.clone())?)
            }
            (State::Int { total, latest: None }, Saved::IntSum(sum)) => {
                *total = total.checked_add(sum).ok_or_else(Error::overflow)?;
            }
            (State::Int { total, latest: Some(latest) }, Saved::IntByKey(saved)) => {
                *total += saved.values().map(i128::from).sum::<i128>();
                *latest = saved;
            }
            (State::Float(state), saved) => match (&mut **state, saved) {
                ((total, None), Saved::FloatSum(sum)) => total.add_sum(&sum),
                ((total, Some(latest)), Saved::FloatByKey(saved)) => {
                    saved.values().for_each(|float| total.add(float));
                    *latest = saved;
                }
                _ => return Err(mismatch()),
            },
            _ => return Err(mismatch()),
        }
        Ok(source)
    }
}
