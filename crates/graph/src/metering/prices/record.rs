//! The values that a price had in the waves. They may be written in every wave, and are seldom read.

use super::{Quote, Stamp};
use crate::append::append;
use crate::{Result, Spell, Table, Value};
use serde::{Deserialize, Serialize};

/// Begins an entry in postcard. Any other is three bytes: the steps of the time, of the wave and of an int.
const LONG: u8 = u8::MAX;
/// A lookup decodes one block.
const BLOCK_ENTRIES: u8 = 128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    open: Block,
    /// Of the open block: how many entries it has, and its last if that is an int.
    count: u8,
    last: Option<(Stamp, i64)>,
    /// By their first stamp.
    sealed: Option<Box<Table<(u64, u64), Block>>>,
}

/// Entries, of which the first is long.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Block(
    #[serde(serialize_with = "crate::append::put_bytes", deserialize_with = "crate::append::take_bytes")] Vec<u8>,
);

impl Record {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// It knows the value from this time on.
    pub fn kept_from_ms(&self) -> u64 {
        let sealed = self.sealed.as_ref().and_then(|sealed| sealed.first_key()).map(|(time_ms, _)| time_ms);
        sealed.or_else(|| Some(self.open.first()?.time_ms)).unwrap_or(u64::MAX)
    }

    /// Stamps must rise. It keeps the newest `room` entries, and up to two blocks more.
    #[inline]
    pub fn push(&mut self, stamp: Stamp, value: &Value, room: usize) {
        if let (Some((last, last_int)), &Value::Int(int)) = (self.last, value)
            && self.count < BLOCK_ENTRIES
            && let Ok(gap_ms) = u8::try_from(stamp.time_ms.wrapping_sub(last.time_ms))
            && gap_ms != LONG
            && let Ok(waves) = u8::try_from(stamp.wave.wrapping_sub(last.wave))
            && let Ok(step) = i8::try_from(int.wrapping_sub(last_int))
        {
            self.open.0.extend_from_slice(&[gap_ms, waves, step as u8]);
            (self.count, self.last) = (self.count + 1, Some((stamp, int)));
        } else {
            self.push_long(stamp, value, room);
        }
    }

    #[inline(never)]
    fn push_long(&mut self, stamp: Stamp, value: &Value, room: usize) {
        if self.count >= BLOCK_ENTRIES {
            let (block, sealed) = (std::mem::take(&mut self.open), self.sealed.get_or_insert_default());
            let first = block.first().unwrap_or_default();
            sealed.insert((first.time_ms, first.wave), block);
            while sealed.len() > room.div_ceil(BLOCK_ENTRIES.into()) {
                sealed.pop_first();
            }
            (self.count, self.last) = (0, None);
        }
        let base = self.last.map_or(Stamp::default(), |(stamp, _)| stamp);
        let entry = (LONG, stamp.time_ms.wrapping_sub(base.time_ms), stamp.wave.wrapping_sub(base.wave), value);
        append(&mut self.open.0, &entry).expect("numbers and values encode");
        self.count += 1;
        self.last = if let &Value::Int(int) = value { Some((stamp, int)) } else { None };
    }

    /// The last value up to this stamp. Before the first that it keeps, none is known.
    pub(super) fn as_of(&self, stamp: Stamp) -> Quote {
        let place = (stamp.time_ms, stamp.wave);
        let (older, mut quote) = match &self.sealed {
            Some(sealed) if self.open.first() > Some(stamp) => {
                let later = sealed.range(place..).map(|(later, _)| later).find(|&later| later > place);
                let next = later.map(|(time_ms, wave)| Stamp { time_ms, wave }).or(self.open.first());
                (Some(sealed.at_or_before(place).unwrap_or_default().1), Quote { next, ..Quote::FORGOTTEN })
            }
            _ => (None, Quote::FORGOTTEN),
        };
        for (since, value) in older.as_ref().unwrap_or(&self.open).entries() {
            if since > stamp {
                quote.next = Some(since);
                break;
            }
            (quote.since, quote.value) = (since, Some(value));
        }
        quote
    }

    /// When the value was an error.
    pub fn errors(&self) -> Vec<Spell> {
        let (mut spells, mut since) = (Vec::new(), None);
        let sealed = self.sealed.iter().flat_map(|sealed| sealed.iter()).map(|(_, block)| block);
        for block in sealed.chain([self.open.clone()]) {
            for (Stamp { time_ms, wave }, value) in block.entries() {
                match value.is_error() {
                    true => _ = since.get_or_insert((time_ms, wave)),
                    false => spells.extend(since.take().map(|since| since..(time_ms, wave))),
                }
            }
        }
        spells.into_iter().chain(since.map(|since| since..(u64::MAX, 0))).collect()
    }

    pub fn convert(&mut self, convert: impl Fn(&Value) -> Result<Value>) -> Result<()> {
        let Self { open, sealed, .. } = std::mem::take(self);
        for block in sealed.unwrap_or_default().iter().map(|(_, block)| block).chain([open]) {
            for (stamp, value) in block.entries() {
                self.push(stamp, &if value.is_error() { value } else { convert(&value)? }, usize::MAX);
            }
        }
        Ok(())
    }
}

impl Block {
    fn first(&self) -> Option<Stamp> {
        self.entries().next().map(|(stamp, _)| stamp)
    }

    fn entries(&self) -> impl Iterator<Item = (Stamp, Value)> {
        let (mut bytes, mut last) = (&self.0[..], None::<(Stamp, i64)>);
        std::iter::from_fn(move || {
            let (base, int) = last.unwrap_or_default();
            let (gap_ms, waves, value): (u64, u64, _);
            ((gap_ms, waves, value), bytes) = match *bytes {
                [LONG, ref rest @ ..] => postcard::take_from_bytes(rest).ok()?,
                [gap_ms, waves, step, ref rest @ ..] => {
                    ((gap_ms.into(), waves.into(), Value::Int(int.wrapping_add((step as i8).into()))), rest)
                }
                _ => return None,
            };
            let stamp = Stamp { time_ms: base.time_ms.wrapping_add(gap_ms), wave: base.wave.wrapping_add(waves) };
            last = if let Value::Int(int) = value { Some((stamp, int)) } else { None };
            Some((stamp, value))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use xxhash_rust::xxh3::xxh3_64;

    fn entries(count: u64) -> Vec<(Stamp, Value)> {
        let entry = |stamp: &mut Stamp, nth: u64| {
            let draw = xxh3_64(&nth.to_le_bytes());
            *stamp = Stamp { time_ms: stamp.time_ms + draw % 3 * 130, wave: stamp.wave + 1 + (draw >> 8) % 300 };
            let values = [Value::Int(draw as i64), Value::Float(0.5), Value::Error("no".into())];
            Some((*stamp, values.get((draw >> 32) as usize % 20).cloned().unwrap_or(Value::Int(draw as i64 % 90))))
        };
        (0..count).scan(Stamp::default(), entry).collect()
    }

    #[test]
    fn it_tells_each_value_within_its_room_and_none_that_is_wrong() {
        let (entries, mut record) = (entries(2000), Record::default());
        entries.iter().for_each(|(stamp, value)| record.push(*stamp, value, 1024));
        for (nth, pair) in entries.windows(2).enumerate() {
            for quote in [pair[0].0, pair[1].0.before().unwrap()].map(|stamp| record.as_of(stamp)) {
                if nth >= 2000 - 1024 || quote.value.is_some() {
                    assert_eq!(
                        (quote.since, quote.value.unwrap(), quote.next),
                        (pair[0].0, pair[0].1.clone(), Some(pair[1].0))
                    );
                }
            }
        }
        assert_eq!(record.as_of(entries[700].0).value, None);
    }

    #[test]
    fn damaged_bytes_cause_no_panic() {
        let mut record = Record::default();
        entries(100).iter().for_each(|(stamp, value)| record.push(*stamp, value, 1024));
        for draw in (0..20_000u64).map(|seed| xxh3_64(&seed.to_le_bytes())) {
            let mut damaged = record.clone();
            damaged.open.0[(draw >> 8) as usize % record.open.0.len()] = draw as u8;
            assert!(damaged.open.entries().count() <= record.open.0.len() / 3);
        }
    }
}
