//! What a store has of one key in memory: its head, and the numbers of its open days.

use super::datum::Datum;
use super::keyed::KeyHead;
use super::neighbours::Neighbours;
use super::packed::{Column, DAY_MS, Packed, StretchForm};
use super::run::ScanExtent;
use super::stretch::Stretch;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// A row with so many takes no further one, so a busy key goes by the log.
const STRETCHES_MAX: usize = 32;
/// Regular readings have no more, and get no spare room.
const FEW: usize = 3;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StoreRow {
    pub head: KeyHead,
    /// Rising, and each ends before the next begins.
    #[serde(serialize_with = "put_list", deserialize_with = "take_list")]
    pub stretches: SmallVec<[Packed; 1]>,
}

fn put_list<S: Serializer>(list: &[Packed], serializer: S) -> Result<S::Ok, S::Error> {
    list.serialize(serializer)
}

fn take_list<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SmallVec<[Packed; 1]>, D::Error> {
    Vec::deserialize(deserializer).map(SmallVec::from_iter)
}

impl StoreRow {
    /// Takes data of free places, unless it is full or has any among them. Tells `note` the day and the length of each part.
    #[inline(always)]
    pub fn insert(&mut self, column: Column, mut note: impl FnMut(u64, usize)) -> bool {
        if self.stretches.len() < STRETCHES_MAX
            && let Some(last) = self.stretches.last_mut()
            && (last.last_ms() < column.start_ms && column.last_ms() / DAY_MS == last.day())
            && last.lengthen(column)
        {
            note(last.day(), column.ints.len());
            return true;
        }
        self.insert_anywhere(column, &mut note)
    }

    #[inline(never)]
    fn insert_anywhere(&mut self, mut column: Column, note: &mut dyn FnMut(u64, usize)) -> bool {
        let mut place = self.count_before(column.start_ms);
        let is_among = self.stretches.get(place).is_some_and(|next| next.start_ms <= column.last_ms());
        if is_among || self.stretches.len() >= STRETCHES_MAX {
            return false;
        }
        while let Some(part) = column.split_off_day() {
            if !self.stretches[..place].last_mut().is_some_and(|before| before.lengthen(part)) {
                self.stretches.reserve_exact(if self.stretches.len() < FEW { 1 } else { 0 });
                self.stretches.insert(place, Packed::new(part));
                place += 1;
            }
            note(self.stretches[place - 1].day(), part.ints.len());
        }
        true
    }

    /// Takes an entry of a [log](super::day_logs). `None` unless it is sound.
    pub fn take_logged(&mut self, form: StretchForm, bytes: &mut &[u8]) -> Option<()> {
        let place = self.count_before(form.start_ms);
        if form.from == 0 {
            self.stretches.reserve_exact(if self.stretches.len() < FEW { 1 } else { 0 });
            self.stretches.insert(place, Packed::of_logged(form, bytes)?);
        } else {
            self.stretches.get_mut(place)?.take_logged(form, bytes)?;
        }
        self.stretches.get(place + 1).is_none_or(|next| self.stretches[place].last_ms() < next.start_ms).then_some(())
    }

    /// Fetches its list of stretches.
    pub fn prefetch(&self) {
        (0..self.stretches.len().min(FEW)).for_each(|place| prefetch_index::prefetch_index(&self.stretches, place));
    }

    /// How many stretches end before this time.
    #[inline]
    fn count_before(&self, time_ms: u64) -> usize {
        match self.stretches.last() {
            Some(last) if last.last_ms() >= time_ms => self.stretches.partition_point(|it| it.last_ms() < time_ms),
            _ => self.stretches.len(),
        }
    }

    /// The place of the stretch that has a datum at this one's place, and what it would be without that.
    pub fn without(&self, datum: &Datum) -> Option<(usize, impl Iterator<Item = Packed> + use<>)> {
        let place = self.count_before(datum.time_ms);
        Some((place, self.stretches.get(place)?.without(datum)?))
    }

    fn touching(&self, extent: &ScanExtent) -> &[Packed] {
        let later = &self.stretches[self.count_before(extent.first.time_ms)..];
        &later[..later.partition_point(|it| it.start_ms <= extent.last.time_ms)]
    }

    /// Rising.
    pub fn read(&self, extent: ScanExtent) -> impl DoubleEndedIterator<Item = Stretch> {
        self.touching(&extent).iter().filter_map(move |it| it.unpack(extent.first.key).into_part(&extent))
    }

    pub fn scan(&self, extent: ScanExtent) -> impl Iterator<Item = Datum> {
        let mut stretches = self.read(extent);
        std::iter::from_fn(move || extent.direction.next(&mut stretches)).flat_map(move |stretch| {
            let mut rows = 0..stretch.len();
            std::iter::from_fn(move || Some(stretch.get(extent.direction.next(&mut rows)?)))
        })
    }

    pub fn offer_to(&self, found: &mut Neighbours) {
        let (all, key) = (self.touching(&found.extent), found.extent.first.key);
        let own = all.partition_point(|it| it.last_ms() < found.time_ms);
        all[own.saturating_sub(1)..all.len().min(own + 2)].iter().for_each(|it| found.offer_stretch(&it.unpack(key)));
    }
}
