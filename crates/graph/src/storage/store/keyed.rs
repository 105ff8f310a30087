//! Data by key and time, of which each key keeps its newest.

use super::buckets::{Buckets, Sealing, unexpired};
use super::datum::{Datum, Direction, Place};
use super::days::{LoggedDays, OpenDays};
use super::neighbours::Neighbours;
use super::open::{DataOrigin, Heads, OpenLog};
use super::page::PageLayout;
use super::row::StoreRow;
use super::run::ScanExtent;
use super::stretch::{self, Stretch, StretchMerge, batch_len_max};
use crate::storage::row_map::RowMap;
use crate::{Result, Table, Value};
use itertools::{EitherOrBoth, Itertools};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

/// Data are sealed once there have been this many writes for each key, but at least twice as many in all.
const OPEN_LEN_PER_KEY: usize = 8;
/// Columns are cheaper to hold and to seal than lone data, so their writes may make this many batches.
const COLUMN_BATCHES_MAX: usize = 16;
/// Their data may come to this many for each key, and to as many batches. So a day of quarter hours is sealed at once.
const COLUMN_LEN_MAX: [usize; 2] = [128, 512];

/// A reading's neighbours are sought within so many of its key's mean steps.
const NEIGHBOUR_STEPS: u64 = 2;

/// `DAYS` is the length of a busy store's buckets. `journal/one-series-store.md` compares a day with a week.
#[derive(Clone, Default)]
pub(crate) struct KeyedStore<const DAYS: u64 = 1> {
    /// If it has these, they have all heads.
    days: Option<Box<OpenDays>>,
    heads: Heads,
    /// It hides the heads of its keys, and the sealed data of its places.
    open: OpenLog,
    sealed: Buckets<DAYS>,
    /// Of all keys, without what has expired.
    len: u64,
    expired: Option<Box<Expired>>,
    /// The keys that have grown in this wave, each with its length then.
    grown: Vec<(u64, u64)>,
    /// By key, what this wave has [found](Self::get_to_replace) and not changed since, but for its own datum.
    found: Option<Box<RowMap<Box<Neighbours>>>>,
    /// Once it has been [asked for](Self::end_ms).
    end_ms: OnceLock<u64>,
    /// The data of one time expire by age together. This makes them wait for the longest, where version 4 goes by the shortest.
    pub awaits_longest: bool,
}

/// Stored. The first two have the bytes of the `Option` that version 5 has here.
#[derive(Serialize, Deserialize)]
enum SavedRest<E, D> {
    None,
    Expired(E),
    Days(Option<E>, D),
    LoggedDays(Option<E>, Box<LoggedDays>),
}

impl<const DAYS: u64> Serialize for KeyedStore<DAYS> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        self.days.is_some().then(|| self.sealed.seal_newest());
        let rest = match (&self.expired, &self.days) {
            (expired, None) => expired.as_ref().map_or(SavedRest::None, SavedRest::Expired),
            (expired, Some(days)) => match days.logged() {
                Some(logged) => SavedRest::LoggedDays(expired.as_ref(), logged.into()),
                None => SavedRest::Days(expired.as_ref(), days),
            },
        };
        (&self.heads, &self.open, &self.sealed, self.len, rest).serialize(serializer)
    }
}

impl<'de, const DAYS: u64> Deserialize<'de> for KeyedStore<DAYS> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let (heads, open, sealed, len, rest) = Deserialize::deserialize(deserializer)?;
        let (expired, days) = match rest {
            SavedRest::None => (None, None),
            SavedRest::Expired(expired) => (Some(expired), None),
            SavedRest::Days(expired, days) => (expired, Some(days)),
            SavedRest::LoggedDays(expired, days) => {
                (expired, Some(days.open().ok_or_else(|| D::Error::custom("the open days are malformed"))?.into()))
            }
        };
        Ok(Self { days, heads, open, sealed, len, expired, ..Self::default() })
    }
}

/// What is known of a key without reading a page. It is kept short enough for a table to pack.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "SavedHead", into = "SavedHead")]
pub(crate) struct KeyHead {
    /// These two are of the data that it has, if it has any.
    oldest_ms: u64,
    newest_ms: u64,
    /// Its data before this time have expired, and it takes no more of those.
    pub first_ms: u64,
    len: u64,
    pub span_ms_max: u64,
    /// How far any span reaches beyond `newest_ms` + 1, and any expired one beyond `first_ms`.
    overhang_ms: u64,
    expired_overhang_ms: u64,
}

/// Its first time, the steps from there to its oldest and its newest, and its other fields.
#[derive(Serialize, Deserialize)]
struct SavedHead(u64, [i64; 2], [u64; 4]);

impl From<KeyHead> for SavedHead {
    fn from(head: KeyHead) -> Self {
        let steps = [head.oldest_ms.wrapping_sub(head.first_ms), head.newest_ms.wrapping_sub(head.oldest_ms)];
        let rest = [head.len, head.span_ms_max, head.overhang_ms, head.expired_overhang_ms];
        Self(head.first_ms, steps.map(u64::cast_signed), rest)
    }
}

impl From<SavedHead> for KeyHead {
    fn from(SavedHead(first_ms, steps, [len, span_ms_max, overhang_ms, expired_overhang_ms]): SavedHead) -> Self {
        let oldest_ms = first_ms.wrapping_add_signed(steps[0]);
        let newest_ms = oldest_ms.wrapping_add_signed(steps[1]);
        Self { oldest_ms, newest_ms, first_ms, len, span_ms_max, overhang_ms, expired_overhang_ms }
    }
}

impl KeyHead {
    /// All its data, with their spans, lie before this time.
    pub fn end_ms(&self) -> u64 {
        if self.len == 0 { 0 } else { self.newest_ms.saturating_add(1 + self.overhang_ms) }
    }

    /// All that have expired, with their spans, lie before this time.
    pub fn horizon_ms(&self) -> u64 {
        self.first_ms + self.expired_overhang_ms
    }

    /// `None` if the key has no data there.
    fn narrow(&self, ScanExtent { first, last, direction }: ScanExtent) -> Option<ScanExtent> {
        let first = first.max(Place::first(first.key, self.oldest_ms));
        let last = last.min(Place::last(first.key, self.newest_ms));
        (self.len > 0 && first <= last).then_some(ScanExtent { first, last, direction })
    }

    pub(super) fn newest_ms(&self) -> u64 {
        self.newest_ms
    }

    /// Takes so many new data that are like the first.
    pub(super) fn add(&mut self, first: &Datum, last_ms: u64, len: usize) {
        let end_ms = self.end_ms().max(first.end_ms().saturating_add(last_ms - first.time_ms));
        self.oldest_ms = if self.len == 0 { first.time_ms } else { self.oldest_ms.min(first.time_ms) };
        (self.newest_ms, self.len) = (self.newest_ms.max(last_ms), self.len + len as u64);
        self.overhang_ms = (end_ms - self.newest_ms).saturating_sub(1);
        self.span_ms_max = self.span_ms_max.max(first.until_ms().map_or(0, |_| first.span_ms));
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Expired {
    /// Each key's newest expired datum that counted. It has no value if that is not known.
    floors: Table<u64, Datum>,
    /// The hull of all that counted.
    lost: Option<Range<u64>>,
    /// Where that begins for each key that expires by time, and for what was [lost](KeyedStore::lose) of any.
    starts_ms: Option<Box<Table<u64, u64>>>,
    shared_start_ms: Option<u64>,
    /// How many have expired since it last looked for buckets to drop.
    unswept: u64,
}

/// Widens a hull.
pub(super) fn include(hull: &mut Option<Range<u64>>, range: Range<u64>) {
    let old = hull.take().unwrap_or(range.clone());
    *hull = Some(old.start.min(range.start)..old.end.max(range.end));
}

impl<const DAYS: u64> KeyedStore<DAYS> {
    /// From now on. It suits a store of many keys with regular readings.
    pub fn keep_days_open(&mut self) {
        if self.days.is_none() {
            (self.days, self.heads) = (Some(OpenDays::new(self.heads()).into()), Heads::default());
        }
    }

    /// Comes before each checkpoint, from version 7 on.
    pub fn log_open_days(&mut self) {
        self.days.iter_mut().for_each(|days| days.close());
    }

    #[inline]
    fn row(&self, key: u64) -> Option<&StoreRow> {
        self.days.as_ref()?.row(key)
    }

    /// Without those that only the log has yet.
    fn key_count(&self) -> usize {
        self.days.as_ref().map_or(self.heads.len(), |days| days.key_count())
    }

    pub fn is_blank(&self) -> bool {
        self.key_count() == 0 && self.open.is_empty() && self.expired.is_none()
    }

    #[inline]
    pub fn head(&self, key: u64) -> KeyHead {
        let head = match &self.days {
            Some(days) => days.row(key).map(|row| row.head),
            None => self.open.head(key, &self.heads).or_else(|| Some(self.heads.get(key)?.0)),
        };
        head.unwrap_or_default()
    }

    /// Gives back the memory that only spares work.
    pub fn rest(&mut self) {
        self.open.drop_index();
    }

    /// Fetches the heads of keys that are about to be written.
    pub fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        match &self.days {
            Some(days) => days.prefetch(keys),
            None => self.open.prefetch(keys),
        }
    }

    /// Likewise where their earlier corrections are.
    pub fn prefetch_revised(&self, keys: impl Iterator<Item = u64> + Clone) {
        (self.days.is_some() && !self.open.is_empty()).then(|| self.open.prefetch(keys));
    }

    pub fn len(&self, key: Option<u64>) -> u64 {
        key.map_or(self.len, |key| self.head(key).len)
    }

    /// About how many data lie from this time on, if each key's are evenly spread, and the longest time that one key's span.
    pub fn spread_since(&self, from_ms: u64) -> [u64; 2] {
        let later = self.heads().filter(|(_, head)| head.len > 0 && head.newest_ms >= from_ms);
        later.fold([0, 0], |[count, longest_ms], (_, KeyHead { oldest_ms, newest_ms, len, .. })| {
            let length_ms = newest_ms - oldest_ms.max(from_ms);
            let own = u128::from(len) * (u128::from(length_ms) + 1) / (u128::from(newest_ms - oldest_ms) + 1);
            [count + own as u64, longest_ms.max(length_ms)]
        })
    }

    /// In order of key.
    pub fn heads(&self) -> impl Iterator<Item = (u64, KeyHead)> {
        let open =
            self.days.as_ref().map_or_else(|| self.open.heads(&self.heads), |it| it.heads().collect()).into_iter();
        open.merge_join_by(self.heads.iter().map(|(key, (head, _))| (key, head)), |open, sealed| open.0.cmp(&sealed.0))
            .map(EitherOrBoth::into_left)
    }

    /// No key's [end](KeyHead::end_ms) is later. It may differ after a restore, so it may only spare work.
    pub fn end_ms(&self) -> u64 {
        *self.end_ms.get_or_init(|| self.heads().map(|(_, head)| head.end_ms()).max().unwrap_or(0))
    }

    pub(super) fn has_expired(&self) -> bool {
        self.expired.is_some()
    }

    pub fn floor(&self, key: u64) -> Option<Datum> {
        self.expired.as_ref()?.floors.get(key)
    }

    pub fn lost(&self) -> Option<Range<u64>> {
        self.expired.as_ref()?.lost.clone()
    }

    /// The hull of the key's data that have expired by time, if any of them counted.
    pub fn expired_times(&self, key: u64) -> Option<Range<u64>> {
        self.floor(key)
            .and(self.expired.as_ref()?.starts_ms.as_ref()?.get(key))
            .map(|start_ms| start_ms..self.head(key).horizon_ms())
    }

    /// Nothing that the key has lost begins before this time.
    pub fn lost_from_ms(&self, key: u64) -> Option<u64> {
        let Expired { lost, starts_ms, shared_start_ms, .. } = self.expired.as_deref()?;
        let own_ms =
            starts_ms.as_ref().and_then(|it| it.get(key)).unwrap_or(0).min(shared_start_ms.unwrap_or(u64::MAX));
        Some(own_ms.max(lost.as_ref()?.start))
    }

    pub fn get(&self, place: Place) -> Option<Datum> {
        let extent =
            self.head(place.key).narrow(ScanExtent { first: place, last: place, direction: Direction::Rising })?;
        let in_row = self.row(place.key).and_then(|row| row.read(extent).next()).map(|found| found.first);
        in_row.or_else(|| self.open.get(&extent, &self.heads)).or_else(|| self.sealed.get(&extent))
    }

    /// Reads each layer once. `None` unless the key has only points in time there.
    pub fn neighbours(&self, (key, head): (u64, KeyHead), time_ms: u64) -> Option<Neighbours> {
        if let Some(found) = self.found.as_ref().and_then(|all| all.get(key)).filter(|it| it.time_ms == time_ms) {
            return Some(Neighbours::clone(found));
        }
        let mean_step_ms = head.newest_ms.saturating_sub(head.oldest_ms) / head.len.saturating_sub(1).max(1);
        let mut found = Neighbours::new(key, time_ms, mean_step_ms.saturating_mul(NEIGHBOUR_STEPS));
        found.extent = head.narrow(found.extent).filter(|_| head.span_ms_max == 0 && time_ms >= head.oldest_ms)?;
        self.row(key).into_iter().for_each(|row| row.offer_to(&mut found));
        self.open.offer_to(&mut found, &self.heads);
        self.sealed.offer_to(&mut found);
        found.are_points.then_some(found)
    }

    /// The reading of a point in time, given its key's head. If another takes its place, a track will need its
    /// neighbours in this wave, so a store of many keys remembers those.
    pub fn get_to_replace(&mut self, (key, head): (u64, KeyHead), time_ms: u64) -> Option<Datum> {
        let Some(found) = self.days.as_ref().and_then(|_| self.neighbours((key, head), time_ms)) else {
            return self.get(Place::first(key, time_ms));
        };
        let own = found.own.clone()?;
        self.found.get_or_insert_default().insert(key, found.into());
        Some(own)
    }

    #[inline]
    fn forget_found(&mut self, key: u64) {
        self.found.iter_mut().for_each(|all| _ = all.remove(key));
    }

    /// Fetches what a lone datum of this key will touch.
    #[inline]
    pub fn warm(&self, key: u64) -> u64 {
        self.open.warm(key) | self.len | self.grown.capacity() as u64
    }

    /// A key's data of these times, given its head.
    pub fn range(
        &self,
        (key, head): (u64, KeyHead),
        times: RangeInclusive<u64>,
        direction: Direction,
    ) -> impl Iterator<Item = Datum> + use<'_, DAYS> {
        let (first, last) = (Place::first(key, *times.start()), Place::last(key, *times.end()));
        self.scan(head, ScanExtent { first, last, direction })
    }

    /// Within one key, given its head.
    pub fn scan(&self, head: KeyHead, extent: ScanExtent) -> impl Iterator<Item = Datum> + use<'_, DAYS> {
        let (direction, extent) = (extent.direction, head.narrow(extent));
        let mut open = extent.map(|extent| self.open.scan(extent, &self.heads));
        let mut sealed = extent.map(|extent| self.sealed.scan(extent));
        let mut in_row = extent.and_then(|extent| Some(Box::new(self.row(extent.first.key)?.scan(extent))));
        let order = move |one: &Datum, other: &Datum| direction.compare(one.place(), other.place());
        std::iter::from_fn(move || open.as_mut()?.next())
            .merge_by(std::iter::from_fn(move || in_row.as_mut()?.next()), move |one, other| order(one, other).is_le())
            .merge_join_by(std::iter::from_fn(move || sealed.as_mut()?.next()), order)
            .map(EitherOrBoth::into_left)
    }

    /// As a rising [`range`](Self::range), by columns. It reads a bucket only when it gets there.
    pub fn stretches(
        &self,
        head: (u64, KeyHead),
        times: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Stretch> + use<'_, DAYS> {
        self.stretches_by(stretch::merge, head, times)
    }

    pub(super) fn stretches_by(
        &self,
        merge: StretchMerge,
        (key, head): (u64, KeyHead),
        times: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Stretch> + use<'_, DAYS> {
        let (first, last) = (Place::first(key, *times.start()), Place::last(key, *times.end()));
        head.narrow(ScanExtent { first, last, direction: Direction::Rising }).into_iter().flat_map(move |extent| {
            let sealed = self.sealed.read(extent, merge).filter(|data| !data.is_empty()).chain([Vec::new()]);
            let (mut first, open) = (extent.first, self.read_open(&extent));
            // Each bucket takes the open data up to its last time, and the empty one at the end takes the rest.
            sealed.flat_map(move |mut data| {
                let last_ms = data.last().map(Stretch::last_ms);
                let last = last_ms.map_or(extent.last, |last_ms| extent.last.min(Place::last(first.key, last_ms)));
                let (len, part) = (data.len(), ScanExtent { first, last, ..extent });
                data.extend(stretch::touching(&open, &part).iter().filter_map(|it| it.part(it.rows_in(&part))));
                first = Place::first(first.key, last.time_ms.saturating_add(1));
                if data.len() > len { merge(data) } else { data }
            })
        })
    }

    /// Each key's last datum, rising. `None` unless one pass over all data is the quickest way to those.
    pub fn last_of_each(&self) -> Option<Vec<Datum>> {
        const DATA_PER_KEY_MAX: u64 = 8;
        let key_count = self.key_count().max(self.open.index(&self.heads).key_count()) as u64;
        (self.days.is_none() && self.expired.is_none() && self.len <= DATA_PER_KEY_MAX * key_count).then_some(())?;
        let all = stretch::merge(self.sealed.read_all().chain(self.open.all(&self.heads)).collect());
        let lasts = all.chunk_by(|one, next| one.first.key == next.first.key).filter_map(<[Stretch]>::last);
        Some(lasts.map(|last| last.get(last.len() - 1)).collect())
    }

    /// One key's data that are not sealed, rising.
    fn read_open(&self, extent: &ScanExtent) -> Vec<Stretch> {
        let mut data = self.open.read(extent, &self.heads);
        let in_log = data.len();
        data.extend(self.row(extent.first.key).into_iter().flat_map(|row| row.read(*extent)));
        if (1..data.len()).contains(&in_log) { stretch::merge(data) } else { data }
    }

    /// Adds a datum whose place is free. One from before its key's `first_ms` is lost at once.
    pub fn insert(&mut self, datum: Datum) {
        match self.expired.is_some() && datum.time_ms < self.head(datum.key).first_ms {
            true => self.lose(datum.time_ms..datum.end_ms()),
            false => self.add(datum, 0, &[], DataOrigin::Lone),
        }
    }

    /// Adds a datum for each int, a step apart, of which this is the first. The key still takes those times, and has
    /// nothing among them.
    #[inline]
    pub fn insert_column(&mut self, first: Datum, step_ms: u64, ints: &[i64]) {
        self.add(first, step_ms, ints, DataOrigin::Column);
    }

    #[inline]
    fn add(&mut self, first: Datum, step_ms: u64, ints: &[i64], origin: DataOrigin) {
        let (key, more) = (first.key, ints.get(1..).unwrap_or_default());
        self.forget_found(key);
        let (head, is_in_row) = match self.days.as_mut().map(|days| days.add(&first, step_ms, ints)) {
            Some((head, true)) => (head, true),
            counted => {
                let in_log = self.open.push(first, step_ms, more, origin, &self.heads);
                (counted.map_or(in_log, |(head, _)| head), false)
            }
        };
        self.end_ms.get_mut().into_iter().for_each(|end_ms| *end_ms = head.end_ms().max(*end_ms));
        self.grown.pop_if(|(last, _)| *last == key);
        self.grown.push((key, head.len));
        self.len += 1 + more.len() as u64;
        if is_in_row { self.seal_due_days() } else { self.seal_if_full() }
    }

    /// Takes the place of a datum that it has.
    pub fn replace(&mut self, datum: Datum) {
        let own = self.found.as_mut().and_then(|all| all.get_mut(datum.key)?.own.as_mut());
        match own.filter(|own| own.place() == datum.place()) {
            Some(own) => own.clone_from(&datum),
            None => self.forget_found(datum.key),
        }
        if self.days.as_mut().is_some_and(|days| days.replace(&datum)) {
            return self.seal_due_days();
        }
        self.open.push(datum, 0, &[], DataOrigin::Replacement, &self.heads);
        self.seal_if_full();
    }

    /// Undated data have no spans, so a store of those keeps their [skew](super::Series::skew_ms) in that place.
    pub(super) fn note_skew(&mut self, key: u64, skew_ms: u64) {
        let head = self.head(key);
        self.set_head(key, KeyHead { span_ms_max: skew_ms.max(head.span_ms_max), ..head });
    }

    fn set_head(&mut self, key: u64, head: KeyHead) {
        self.forget_found(key);
        match &mut self.days {
            Some(days) => days.set_head(key, head),
            None => self.open.set_head(key, head, &mut self.heads),
        }
    }

    #[inline]
    fn seal_if_full(&mut self) {
        let (index, batch) = (self.open.index(&self.heads), batch_len_max());
        let keys = self.key_count().max(index.key_count()).max(2);
        let writes_max = |batches| (OPEN_LEN_PER_KEY * keys).min(batches * batch);
        let len_max = (COLUMN_LEN_MAX[0] * keys).clamp(4 * batch, COLUMN_LEN_MAX[1] * batch);
        let is_full = |count: usize, max: usize| 2 * count >= max && count >= self.open.staggered(max);
        if index.lone_count >= writes_max(1)
            || is_full(index.entry_count(), writes_max(COLUMN_BATCHES_MAX))
            || is_full(index.len, len_max)
        {
            self.seal();
        }
    }

    #[inline(never)]
    fn seal(&mut self) {
        let data = match self.days {
            Some(_) => std::mem::take(&mut self.open).all(&self.heads),
            None => self.open.drain(&mut self.heads),
        };
        self.add_sealed(data);
    }

    #[inline]
    fn seal_due_days(&mut self) {
        if let Some(data) = self.days.as_mut().and_then(|days| days.take_due()) {
            self.add_sealed(data);
        }
    }

    fn add_sealed(&mut self, data: Vec<Stretch>) {
        // Going through all heads is paid for by as many data that have expired.
        let is_swept = self.expired.as_ref().is_some_and(|it| it.unswept >= self.key_count() as u64);
        let mut sealed = std::mem::take(&mut self.sealed);
        let first_ms = |key| if self.expired.is_some() { self.head(key).first_ms } else { 0 };
        let sealing = Sealing {
            first_ms: &first_ms,
            layout: if self.days.is_some() { PageLayout::ByDays } else { PageLayout::Plain },
        };
        sealed.add(unexpired(data, sealing), sealing);
        if is_swept {
            let oldest_ms = self.heads().filter_map(|(_, head)| (head.len > 0).then_some(head.oldest_ms)).min();
            sealed.drop_before(oldest_ms.unwrap_or(u64::MAX));
            sealed.sweep(self.len, sealing);
            self.expired.iter_mut().for_each(|expired| expired.unswept = 0);
        }
        self.sealed = sealed;
    }

    /// Notes that data of these times have counted, and are not here.
    pub fn lose(&mut self, times: Range<u64>) {
        let Expired { lost, shared_start_ms, .. } = &mut **self.expired.get_or_insert_default();
        *shared_start_ms = Some(times.start.min(shared_start_ms.unwrap_or(u64::MAX)));
        include(lost, times);
    }

    /// Starts a key that has no data as if this one were the last that has expired.
    pub fn begin_after(&mut self, floor: Datum) {
        self.set_head(floor.key, self.head(floor.key));
        self.expired.get_or_insert_default().floors.insert(floor.key, floor);
    }

    /// Likewise, after data that are lost. The key takes no more of those times.
    pub fn forget_through(&mut self, floor: Datum) {
        let (key, first_ms) = (floor.key, floor.time_ms + 1);
        self.begin_after(floor);
        self.set_head(key, KeyHead { first_ms, ..self.head(key) });
        self.lose(0..first_ms);
    }

    /// Ends a wave. Each key that has grown beyond `len_max` loses its oldest times, as far as they are over.
    #[inline]
    pub fn expire(&mut self, len_max: u64, now_ms: u64) {
        self.found = None;
        let mut grown = std::mem::take(&mut self.grown);
        if self.len <= len_max {
            grown.clear();
        }
        grown.retain(|&(_, len)| len > len_max);
        grown.sort_unstable();
        grown.drain(..).map(|(key, _)| key).dedup().for_each(|key| self.expire_key(key, (len_max, 0), now_ms));
        grown.shrink_to(OPEN_LEN_PER_KEY);
        self.grown = grown;
    }

    /// Lets the data from before this time expire, of all keys.
    pub fn expire_before(&mut self, time_ms: u64, now_ms: u64) {
        let old = Vec::from_iter(self.heads().filter(|(_, head)| head.len > 0 && head.oldest_ms < time_ms));
        old.iter().for_each(|&(key, _)| self.expire_key(key, (u64::MAX, time_ms), now_ms));
        if !old.is_empty() {
            self.seal();
        }
    }

    /// Keeps as much as both the length and the time allow.
    fn expire_key(&mut self, key: u64, (len_max, from_ms): (u64, u64), now_ms: u64) {
        let old = self.head(key);
        let mut latest = self.range((key, old), now_ms.saturating_sub(old.span_ms_max)..=u64::MAX, Direction::Rising);
        let spared_ms = latest.find(|datum| datum.end_ms() > now_ms).map_or(u64::MAX, |datum| datum.time_ms);
        drop(latest);
        let (mut head, mut floor, mut lost, mut horizon_ms) = (old, None, self.lost(), old.horizon_ms());
        for datum in self.range((key, old), 0..=u64::MAX, Direction::Rising) {
            head.oldest_ms = datum.time_ms;
            let may_be_longer = self.awaits_longest && datum.time_ms + old.span_ms_max > from_ms;
            let others = || self.range((key, old), datum.time_ms..=datum.time_ms, Direction::Falling);
            let is_young =
                || datum.time_ms >= head.first_ms && may_be_longer && others().any(|it| it.end_ms() > from_ms);
            let is_kept = head.len <= len_max && (datum.end_ms() > from_ms || is_young());
            if datum.time_ms >= head.first_ms && (is_kept || datum.time_ms >= spared_ms) {
                break;
            }
            (head.first_ms, head.len, horizon_ms) = (datum.time_ms + 1, head.len - 1, horizon_ms.max(datum.end_ms()));
            if datum.count > 0 {
                include(&mut lost, datum.time_ms..datum.end_ms());
                floor = Some(datum);
            }
        }
        head.expired_overhang_ms = horizon_ms - head.first_ms;
        self.set_head(key, head);
        self.len -= old.len - head.len;
        let expired = self.expired.get_or_insert_default();
        (expired.lost, expired.unswept) = (lost, expired.unswept + old.len - head.len);
        if from_ms > 0 && old.first_ms == 0 && head.first_ms > 0 {
            expired.starts_ms.get_or_insert_default().insert(key, old.oldest_ms);
        }
        floor.into_iter().for_each(|floor| _ = expired.floors.insert(key, floor));
    }

    /// With each value converted, or left out where that gives `None`.
    pub fn converted(&self, convert: &dyn Fn(&Value) -> Result<Option<Value>>) -> Result<Self> {
        let converted = |datum: Datum| -> Result<_> {
            let Some(value) = &datum.value else { return Ok(Some(datum)) };
            Ok(convert(value)?.map(|value| Datum { value: Some(value), ..datum }))
        };
        let mut new = Self { days: self.days.as_ref().map(|_| Box::default()), ..Self::default() };
        new.expired =
            self.expired.clone().map(|old| Box::new(Expired { floors: Table::default(), unswept: 0, ..*old }));
        for (key, head) in self.heads() {
            let KeyHead { first_ms, expired_overhang_ms, .. } = head;
            new.set_head(key, KeyHead { first_ms, expired_overhang_ms, ..KeyHead::default() });
            self.floor(key).map(converted).transpose()?.flatten().into_iter().for_each(|it| new.begin_after(it));
            for datum in self.range((key, head), 0..=u64::MAX, Direction::Rising) {
                converted(datum)?.filter(|it| new.get(it.place()).is_none()).into_iter().for_each(|it| new.insert(it));
            }
        }
        new.grown.clear();
        Ok(new)
    }

    /// With what is hidden or has expired.
    #[cfg(test)]
    pub(super) fn stored_len(&self) -> u64 {
        self.sealed.len() + self.open.index(&self.heads).len as u64 + self.days.as_ref().map_or(0, |days| days.len())
    }
}
