//! How a source's updates make its value.

use super::identity::Known;
use super::kinds::number;
use super::price::Moment;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use wavefront_graph::{Change, ExactSum, FloatSum, Graph, Merge, Reading, SignalId, Update, Value, WaveTime};

/// Keys below this index a vector, which is quicker than a map.
const SMALL_KEYS: u64 = 16;

pub struct Merger {
    merge: Merge,
    total: Total,
    /// The highest of all updates, or 0 before the first.
    rank: u64,
    /// Whether some reader needs its undated updates one by one.
    pub is_watched: bool,
    small_keys: Vec<Latest>,
    rare: Option<Box<Rare>>,
}

/// A key's latest update.
#[derive(Clone, Copy, Default)]
struct Latest {
    /// Zero bits are the number 0, as an int and as a float.
    bits: u64,
    rank: u64,
}

#[derive(Default)]
struct Rare {
    large_keys: FxHashMap<u64, Latest>,
    known: Known,
    /// Of the reading that gives a `last` source its value.
    last_key: u64,
    /// For a `last` source, the rank of the last undated update whose key is not 0.
    keyed_rank: Option<u64>,
    /// For such a source, by each key that has had a reading: the rank of the last undated update that may be its own.
    followed: BTreeMap<u64, u64>,
    /// The rank and the value of each key's last undated update, from its first reading on.
    undated: BTreeMap<u64, (u64, Value)>,
}

enum Total {
    Last(Value),
    Int(i128),
    Float(Box<FloatSum>),
}

/// What a source has taken in this wave.
pub struct News<'a> {
    pub count: &'a mut u64,
    pub sum: &'a mut i128,
    pub changes: &'a mut Vec<Change<Value>>,
}

impl News<'_> {
    pub fn is_empty(&self) -> bool {
        *self.count == 0 && self.changes.is_empty()
    }
}

/// A source's value before its first update.
pub fn unwritten(graph: &Graph, source: SignalId) -> Value {
    match graph.options(source).starts_empty {
        true => Value::Error(format!("{}: no value, for lack of a reading", graph.name(source)).into()),
        false => graph.initial(source).clone(),
    }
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
            _ => Total::Last(initial.clone()),
        };
        Self { merge, total, rank: 0, is_watched: false, small_keys: Vec::new(), rare: None }
    }

    #[inline]
    pub fn write(&mut self, graph: &Graph, update: &Update, time: WaveTime, news: &mut News) {
        if update.at_ms.is_some() {
            let change = self.rare.get_or_insert_default().known.write(graph, update, time.clock_ms());
            return change.into_iter().for_each(|change| self.take(change, news));
        }
        *news.count += 1;
        *news.sum += i128::from(number(&update.written_value()));
        if self.merge == Merge::Last && update.key != 0 {
            self.rare.get_or_insert_default().keyed_rank = Some(2 * time.time_ms + 1);
        }
        if let Some(rare) = &mut self.rare {
            let key = if self.merge == Merge::Last { 0 } else { update.key };
            rare.undated.insert(key, (2 * time.time_ms + 1, update.written_value()));
            rare.followed.entry(update.key).and_modify(|rank| *rank = 2 * time.time_ms + 1);
        }
        // An undated update ranks just above a reading of its wave's time.
        self.apply(update.key, &update.written_value(), 2 * time.time_ms + 1);
        if self.is_watched {
            news.changes.push(Reading { value: update.written_value(), key: update.key, at_ms: None }.into());
        }
    }

    /// Takes the held readings whose time has come.
    pub fn release(&mut self, graph: &Graph, source: SignalId, clock_ms: u64, news: &mut News) {
        let Some(rare) = &mut self.rare else { return };
        rare.known.release(graph, source, clock_ms).into_iter().for_each(|change| self.take(change, news));
    }

    pub fn known(&self) -> Option<&Known> {
        self.rare.as_ref().map(|rare| &rare.known)
    }

    /// The moment, the key and the value of each reading that it knows, of each latest update, and of each last undated one.
    pub fn remembered(&self) -> Vec<((Moment, u64), i64)> {
        let large_keys = self.rare.iter().flat_map(|rare| rare.large_keys.iter().map(|(&key, latest)| (key, latest)));
        let keys = (0..).zip(&self.small_keys).chain(large_keys).map(|(key, it)| (it.rank, key, it.bits as i64));
        let last_key = self.rare.as_ref().map_or(0, |rare| rare.last_key);
        let last = if let Total::Last(last) = &self.total { Some((self.rank, last_key, number(last))) } else { None };
        let readings = self.known().into_iter().flat_map(Known::readings);
        let all = readings.map(|(key, at_ms, value)| (2 * at_ms, key, number(value))).chain(keys).chain(last);
        let undated = self.rare.iter().flat_map(|rare| &rare.undated).map(|(&key, it)| (it.0, key, number(&it.1)));
        all.chain(undated)
            .filter(|&(rank, ..)| rank > 0)
            .map(|(rank, key, value)| (((rank / 2, rank % 2), key), value))
            .collect()
    }

    /// What a new reader of meters goes on from: the last eight updates of each key that are known, by key and time.
    /// If an undated update that is not known may be a key's newest, that has only its time. The highest key stands for all others.
    pub fn recent(&self) -> Vec<Change<Value>> {
        let value = |bits| self.of_bits(bits);
        let large_keys = self.rare.iter().flat_map(|rare| rare.large_keys.iter().map(|(&key, latest)| (key, latest)));
        let keys = (0..).zip(&self.small_keys).chain(large_keys).map(|(key, it)| ((key, it.rank), value(it.bits)));
        let last = match &self.total {
            Total::Last(last) if self.rank % 2 == 1 => Some((self.rank, last.clone())),
            Total::Last(_) => self.rare.as_ref().and_then(|rare| rare.undated.get(&0).cloned()),
            _ => None,
        };
        let keyed_rank = self.rare.as_ref().and_then(|rare| rare.keyed_rank);
        let any_rank = keyed_rank.and(last.as_ref().map(|(rank, _)| *rank));
        let last = last.filter(|_| keyed_rank.is_none()).map(|(rank, value)| ((0, rank), value));
        let readings = self.known().into_iter().flat_map(Known::readings).filter(|_| self.merge != Merge::Sum);
        let readings = readings.map(|(key, at_ms, value)| ((key, 2 * at_ms), value.clone()));
        let all: BTreeMap<_, _> = keys.chain(last).filter(|((_, rank), _)| rank % 2 == 1).chain(readings).collect();
        let recent = all.iter().filter(|&(&(key, rank), _)| all.range((key, rank)..=(key, u64::MAX)).nth(8).is_none());
        let change = |(&(key, rank), value): (&(u64, u64), &Value)| {
            let reading = Reading { value: value.clone(), key, at_ms: (rank % 2 == 0).then_some(rank / 2) };
            Change { final_ms: rank / 2, ..reading.into() }
        };
        let told = |of_key: &[Change<Value>]| {
            let newest = &of_key[of_key.len() - 1];
            let followed = keyed_rank.and(self.rare.as_ref()).and_then(|rare| rare.followed.get(&newest.key).copied());
            match followed.filter(|&rank| rank > 2 * newest.final_ms) {
                Some(rank) => vec![Change { at_ms: None, new: None, final_ms: rank / 2, ..newest.clone() }],
                None => of_key.to_vec(),
            }
        };
        let recent = Vec::from_iter(recent.map(change));
        let mut recent = Vec::from_iter(recent.chunk_by(|one, next| one.key == next.key).flat_map(told));
        if let Some(rank) = any_rank.filter(|_| recent.last().is_none_or(|it| it.key < u64::MAX)) {
            recent.push(Change { new: None, ..change((&(u64::MAX, rank), &Value::Int(0))) });
        }
        recent
    }

    fn of_bits(&self, bits: u64) -> Value {
        match self.total {
            Total::Float(_) => Value::Float(f64::from_bits(bits)),
            _ => Value::Int(bits as i64),
        }
    }

    fn take(&mut self, change: Change<Value>, news: &mut News) {
        let Change { key, at_ms: Some(at_ms), old, new: Some(new), .. } = &change else {
            unreachable!("a reading has a time and a value")
        };
        *news.count += u64::from(old.is_none());
        *news.sum += i128::from(number(new)) - i128::from(old.as_ref().map_or(0, number));
        let standing = match &self.total {
            Total::Last(last) => Some((0, (self.rank, last.clone()))),
            _ if self.merge == Merge::SumByKey => {
                Some(*self.latest(*key)).map(|it| (*key, (it.rank, self.of_bits(it.bits))))
            }
            _ => None,
        };
        let rare = self.rare.get_or_insert_default();
        rare.undated.extend(standing.filter(|(_, (rank, _))| rank % 2 == 1));
        if self.merge == Merge::Last {
            let earlier = if *key == 0 { rare.undated.get(&0).map(|it| it.0) } else { rare.keyed_rank };
            rare.followed.entry(*key).or_insert(earlier.unwrap_or(0));
        }
        self.apply(*key, new, 2 * at_ms);
        news.changes.push(change);
    }

    #[inline]
    fn apply(&mut self, key: u64, value: &Value, rank: u64) {
        let highest = self.rank;
        self.rank = highest.max(rank);
        let bits = match *value {
            Value::Int(int) => int as u64,
            Value::Float(float) => float.to_bits(),
            _ => 0,
        };
        let mut old = 0;
        if self.merge == Merge::SumByKey {
            let latest = self.latest(key);
            if rank < latest.rank {
                return;
            }
            old = std::mem::replace(latest, Latest { bits, rank }).bits;
        }
        match &mut self.total {
            Total::Last(last) if rank % 2 == 1 && rank >= highest => last.clone_from(value),
            Total::Last(last) => {
                if let Some(rare) = self.rare.as_mut().filter(|rare| (rank, key) >= (highest, rare.last_key)) {
                    (*last, rare.last_key) = (value.clone(), key);
                }
            }
            Total::Int(sum) => *sum += i128::from(bits as i64) - i128::from(old as i64),
            Total::Float(sum) => {
                sum.remove(f64::from_bits(old));
                sum.add(f64::from_bits(bits));
            }
        }
    }

    #[inline]
    fn latest(&mut self, key: u64) -> &mut Latest {
        if key >= SMALL_KEYS {
            return self.rare.get_or_insert_default().large_keys.entry(key).or_default();
        }
        if self.small_keys.len() <= key as usize {
            self.small_keys.reserve_exact(key as usize + 1 - self.small_keys.len());
            self.small_keys.resize(key as usize + 1, Latest::default());
        }
        &mut self.small_keys[key as usize]
    }

    /// Gives the source another initial value.
    pub fn retune(&mut self, old: &Value, new: &Value) {
        match (&mut self.total, old, new) {
            (Total::Int(sum), &Value::Int(old), &Value::Int(new)) => *sum += i128::from(new) - i128::from(old),
            (Total::Float(sum), &Value::Float(old), &Value::Float(new)) => {
                sum.remove(old);
                sum.add(new);
            }
            _ => {}
        }
    }

    /// `None` if it overflows.
    pub fn value(&self, graph: &Graph, source: SignalId) -> Option<Value> {
        match &self.total {
            _ if self.rank == 0 => Some(unwritten(graph, source)),
            Total::Last(last) => Some(last.clone()),
            Total::Int(sum) => i64::try_from(*sum).ok().map(Value::Int),
            Total::Float(sum) => sum.get().ok().map(Value::Float),
        }
    }
}
