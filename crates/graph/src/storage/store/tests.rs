use super::open::{DataOrigin, Heads, OpenLog};
use super::page::{PageLayout, SealedPage};
use super::*;
use crate::storage::chunk::{scoped, set_chunk_bytes};
use crate::storage::table::tests::{restore, save};
use crate::types::guard::{self, Activity, Watch};
use crate::types::piece::Arrival;
use crate::{
    Change, Chunk, ChunkSource, NewPage, PagePart, Prospect, Reading, SavedState, SignalId, Value, with_pages,
};
use bytes::Bytes;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub(super) const START_MS: u64 = 1_799_020_800_000;
pub(super) const QUARTER_MS: u64 = 900_000;

pub(super) fn reading(key: u64, time_ms: u64, int: i64) -> Datum {
    Datum { key, time_ms, count: 1, value: Some(Value::Int(int)), ..Datum::default() }
}

fn any_datum(random: &mut Random, key: u64, time_ms: u64, odd: f64) -> Datum {
    let usual = reading(key, time_ms, (time_ms >> 12) as i64 * (key % 3) as i64 + random.random_range(-99..99));
    if !random.random_bool(odd) {
        return usual;
    }
    let values = [
        None,
        Some(Value::Int(*[i64::MIN, i64::MAX, -1, 0].choose(random).unwrap())),
        Some(Value::Float(f64::from_bits(random.random()))),
        Some(Value::Float(f64::from(random.random_range(-9999..9999)) / 1000.0)),
        Some(Value::Bool(random.random())),
        Some(Value::Json("é".repeat(random.random_range(0..99)).into())),
        Some(Value::Error("cause".into())),
    ];
    let (span_ms, tag) = (random.random_range(0..3) * QUARTER_MS, random.random::<u64>() >> random.random_range(0..64));
    let (count, value) = (random.random_range(0..3), values.choose(random).unwrap().clone());
    Datum { span_ms, tag, count, number: random.random(), value, ..usual }
}

/// Plays the same steps on a sorted map, a store, and a store that is saved and restored now and then.
fn play(seed: u64) {
    let random = &mut Random::seed_from_u64(seed);
    set_chunk_bytes(1 << random.random_range(5..12));
    let keys: Vec<u64> = (0..1 << random.random_range(0..6)).map(|_| random.random::<u64>() >> (seed % 64)).collect();
    let step_ms = *[1, 60_000, QUARTER_MS, 7_000_003, 200_000_000].choose(random).unwrap();
    let (len_max, odd) =
        (*[1, 5, 40, 300, u64::MAX].choose(random).unwrap(), *[0.0, 0.02, 0.5].choose(random).unwrap());
    let (mut model, mut first_ms) = (BTreeMap::<Place, Datum>::new(), BTreeMap::<u64, u64>::new());
    let (mut stores, mut now, mut lateness) = (<[KeyedStore; 2]>::default(), 2000_u64, 1);
    for step in 0..2000 {
        if step == [u64::MAX, 0, 700][seed as usize % 3] {
            stores.iter_mut().for_each(KeyedStore::keep_days_open);
        }
        lateness = if step % 400 == 0 { 1 << random.random_range(0..11) } else { lateness };
        now += u64::from(random.random_range(0..keys.len()) == 0);
        let key = *keys.choose(random).unwrap();
        let all = Place::first(key, 0)..=Place::last(key, u64::MAX);
        let mut time_ms = || START_MS + step_ms * (now - random.random_range(0..lateness));
        let (at_ms, times) = (time_ms(), time_ms()..=time_ms());
        let datum = any_datum(random, key, at_ms, odd);
        let gap = Place::first(key, at_ms + 1)..=Place::last(key, at_ms + 9 * step_ms);
        if seed.is_multiple_of(2) && at_ms >= *first_ms.entry(key).or_default() && model.range(gap).next().is_none() {
            let ints = (0..random.random_range(1..10)).map(|_| random.random_range(-999..999)).collect();
            let stretch = Stretch::new(reading(key, at_ms + step_ms, 0), step_ms, ints);
            let ints = stretch.ints().unwrap();
            model.extend(stretch.data().map(|datum| (datum.place(), datum)));
            stores.iter_mut().for_each(|store| store.insert_column(stretch.first.clone(), step_ms, ints));
        }
        for store in &mut stores {
            let old = store.get(datum.place());
            assert_eq!(old.as_ref(), model.get(&datum.place()), "seed {seed}");
            if step % 3 == 0 && datum.span_ms == 0 {
                assert_eq!(store.get_to_replace((key, store.head(key)), at_ms), old, "seed {seed}");
            }
            if old.is_some() {
                store.replace(datum.clone())
            } else {
                store.insert(datum.clone())
            }
            if step % 3 == 0 {
                let found = |store: &KeyedStore| store.neighbours((key, store.head(key)), at_ms).map(|it| it.own);
                assert!(found(store).is_none_or(|own| own == store.get(Place::first(key, at_ms))), "seed {seed}");
            }
            store.expire(len_max, u64::MAX);
        }
        if at_ms >= *first_ms.entry(key).or_default() {
            model.insert(datum.place(), datum);
        }
        while model.range(all.clone()).count() as u64 > len_max {
            let oldest_ms = model.range(all.clone()).next().unwrap().0.time_ms;
            model.retain(|place, _| (place.key, place.time_ms) != (key, oldest_ms));
            first_ms.insert(key, oldest_ms + 1);
        }
        if random.random_ratio(1, 20) {
            let times = if random.random() { times } else { 0..=u64::MAX };
            let right = model.range(all).map(|(_, datum)| datum.clone()).filter(|it| times.contains(&it.time_ms));
            let scan = |direction| stores[1].range((key, stores[1].head(key)), times.clone(), direction);
            let stretches = Vec::from_iter(stores[1].stretches((key, stores[1].head(key)), times.clone()));
            assert!(stretches.iter().flat_map(Stretch::data).eq(right.clone()), "seed {seed}");
            assert!(
                scan(Direction::Rising).eq(right.clone()) && scan(Direction::Falling).eq(right.rev()),
                "seed {seed}"
            );
            if let Some(found) = stores[1].neighbours((key, stores[1].head(key)), at_ms) {
                let of_key = || model.range(Place::first(key, 0)..=Place::last(key, u64::MAX)).map(|(_, it)| it);
                let right = [of_key().rfind(|it| it.time_ms < at_ms), of_key().find(|it| it.time_ms > at_ms)];
                assert!(
                    [found.before, found.after]
                        .iter()
                        .zip(right)
                        .all(|(it, right)| it.is_none() || it.as_ref() == right)
                );
                assert_eq!(found.own.as_ref(), of_key().find(|it| it.time_ms == at_ms), "seed {seed}");
            }
            assert!(stores[1].stored_len() >= model.len() as u64);
            // Once the days are logged, only a checkpoint leaves twins with the same bytes.
            if step < [u64::MAX, 0, 1000][seed as usize / 3 % 3] {
                stores[1] = restore(&save(&stores[1]));
                continue;
            }
            let aside: KeyedStore = restore(&save(&stores[1]));
            assert!(aside.range((key, aside.head(key)), times.clone(), Direction::Rising).eq(scan(Direction::Rising)));
            stores.iter_mut().for_each(KeyedStore::log_open_days);
            assert_eq!(save(&stores[0]), save(&stores[1]), "seed {seed}");
            if random.random() {
                stores[1] = restore(&save(&stores[1]));
            }
        }
    }
    let all = stores[0].heads().flat_map(|head| stores[0].range(head, 0..=u64::MAX, Direction::Rising));
    assert!(all.eq(model.into_values()), "seed {seed}");
    assert_eq!(save(&stores[0]), save(&stores[1]), "seed {seed}");
}

#[test]
fn a_store_acts_as_a_sorted_map_and_saves_the_same_whenever_it_was_restored() {
    (0..240).for_each(play);
}

fn dials(keys: u64, quarters: u64, len_max: u64) -> KeyedStore {
    let (mut store, random) = (KeyedStore::default(), &mut Random::seed_from_u64(1));
    for quarter in 0..quarters {
        let mut dial = |key| (key * 99_991 + quarter * 400 + random.random_range(0..400)) as i64;
        (0..keys).for_each(|key| store.insert(reading(key, START_MS + quarter * QUARTER_MS, dial(key))));
        store.expire(len_max, u64::MAX);
    }
    store
}

#[test]
fn a_dial_takes_under_two_bytes_a_reading_in_few_chunks() {
    for (keys, chunks_max) in [(1, 14), (5, 14), (100, 60)] {
        let saved = save(&dials(keys, 6000, 4000));
        assert!(saved.bytes() < 2 * 4000 * keys as usize, "{} bytes of {keys} keys", saved.bytes());
        assert!(saved.chunks.len() <= chunks_max, "{} chunks of {keys} keys", saved.chunks.len());
    }
}

#[test]
fn neither_new_readings_nor_corrections_nor_expiry_rewrite_a_sealed_day() {
    let mut store = dials(100, 20 * 96 + 48, 10 * 96);
    let before = save(&store).chunks;
    (12..18).for_each(|day| store.replace(reading(7, START_MS + day * 96 * QUARTER_MS, -1)));
    for quarter in 20 * 96 + 48..22 * 96 + 48 {
        (0..100).for_each(|key| store.insert(reading(key, START_MS + quarter * QUARTER_MS, 0)));
        store.expire(10 * 96, u64::MAX);
    }
    let after = save(&store).chunks;
    // Days 12 to 19 stay, with a page each.
    assert_eq!(before.iter().filter(|chunk| chunk.len() > 9600 && after.contains(chunk)).count(), 8);
}

#[test]
fn expired_data_are_freed_in_spite_of_a_silent_key_and_within_one_day() {
    for step_ms in [1, QUARTER_MS] {
        let mut store = <KeyedStore>::default();
        store.insert(reading(0, START_MS, 5));
        for step in 0..30_000 {
            store.insert(reading(1, START_MS + step * step_ms, step as i64));
            store.expire(1000, u64::MAX);
            assert!(store.stored_len() < 2500, "{} after {step}", store.stored_len());
        }
        assert_eq!(store.get(Place::first(0, START_MS)), Some(reading(0, START_MS, 5)));
    }
}

#[test]
fn days_that_come_from_writers_of_unlike_pace_end_in_one_page_each() {
    let mut store = <KeyedStore>::default();
    for (day, key) in (0..60).cartesian_product(0..100) {
        let more = Vec::from_iter((0..96).map(|quarter| (quarter * key) as i64 % 251));
        store.insert_column(reading(key, START_MS + (day + key % 5) * 96 * QUARTER_MS, 0), QUARTER_MS, &more);
        store.expire(u64::MAX, u64::MAX);
    }
    assert!(save(&store).chunks.len() < 80, "{}", save(&store).chunks.len());
}

#[test]
fn open_days_are_written_once_also_with_silent_keys_and_corrections() {
    for len in [1, 24, 96] {
        let mut store = <KeyedStore>::default();
        store.keep_days_open();
        let mut lens = Vec::new();
        for (first, key) in (0..5 * 96).step_by(len).cartesian_product(0..100) {
            let ints = Vec::from_iter((first..first + len as u64).map(|it| (it * 400 + it * key % 397) as i64));
            let ((), new) = with_pages(|| {
                if key % 50 < 49 || first < 200 {
                    store.insert_column(reading(key, START_MS + first * QUARTER_MS, ints[0]), QUARTER_MS, &ints);
                }
                if first % 96 == 0 && first > 96 {
                    store.replace(Datum {
                        tag: 1,
                        ..reading(key % 49, START_MS + (first - 100 - key / 2) * QUARTER_MS, 5)
                    });
                }
            })
            .unwrap();
            lens.extend(new.iter().filter_map(NewPage::resident).map(|(_, bytes)| bytes.len()));
        }
        assert!(lens.len() == 4 && lens.iter().all(|&len| len < 96 * 100 * 3 / 2), "{lens:?}");
    }
}

#[test]
fn floats_come_back_bit_for_bit_and_take_two_bytes_if_they_have_three_decimals() {
    let random = &mut Random::seed_from_u64(1);
    let odd = [-0.0, 0.1 + 0.2, 1e300, -1e-300, 9.3e15, f64::NAN, f64::INFINITY, 0.0005];
    for odd_share in [0.0, 0.01, 0.5] {
        let (mut store, mut written) = (<KeyedStore>::default(), Vec::new());
        store.keep_days_open();
        for (quarter, key) in (0..4 * 96 + 8).cartesian_product(0..60) {
            let dial =
                ((key as i64 - 9) * 9_999_991 + quarter as i64 * 400 + random.random_range(0..400)) as f64 / 1000.0;
            let float = if random.random_bool(odd_share) { *odd.choose(random).unwrap() } else { dial };
            store
                .insert(Datum { value: Some(Value::Float(float)), ..reading(key, START_MS + quarter * QUARTER_MS, 0) });
            written.push((key, quarter, float.to_bits() as i64));
        }
        let written = written.into_iter().sorted().map(|(.., bits)| Some(bits));
        let stretches = Vec::from_iter(store.heads().flat_map(|head| store.stretches(head, 0..=u64::MAX)));
        assert!(stretches.iter().flat_map(Stretch::data).map(|it| it.bits()).eq(written.clone()));
        let all = store.heads().flat_map(|head| store.range(head, 0..=u64::MAX, Direction::Rising));
        assert!(all.map(|it| it.bits()).eq(written));
        assert!(odd_share > 0.0 || save(&store).bytes() < 2 * store.len(None) as usize);
    }
}

#[test]
fn a_damaged_row_is_refused_or_read_without_a_panic() {
    let (random, sample) = (&mut Random::seed_from_u64(1), fuzz::sample_row());
    assert!(fuzz::fuzz_row(&sample).is_some());
    for _ in 0..20_000 {
        let mut bytes = sample.to_vec();
        for _ in 0..random.random_range(1..4) {
            bytes[random.random_range(0..sample.len())] = *[0, 1, 0xff, 0x7f, random.random()].choose(random).unwrap();
        }
        fuzz::fuzz_row(&bytes);
    }
}

#[test]
fn checkpoints_write_a_reading_of_an_open_day_once() {
    for (len, bytes_max) in [(96, 2), (24, 3), (1, 30)] {
        let (random, mut store) = (&mut Random::seed_from_u64(1), <KeyedStore>::default());
        store.keep_days_open();
        let (keys, mut last, mut written) = (Vec::from_iter((0..400).map(|_| random.random::<u64>())), vec![], 0);
        for (first, keys) in (40..40 + 3 * 96).step_by(len).cartesian_product(keys.chunks(100)) {
            for &key in keys {
                let ints = Vec::from_iter((first..).take(len).map(|it| 400 * it as i64 + random.random_range(0..300)));
                store.insert_column(reading(key, START_MS + first * QUARTER_MS, ints[0]), QUARTER_MS, &ints);
            }
            store.log_open_days();
            let SavedState { root, chunks } = save(&store);
            let new = chunks.iter().filter(|it| !it.is_pageable() && !last.contains(*it));
            (written, last) = (written + root.len() + new.map(Chunk::len).sum::<usize>(), chunks);
        }
        assert!(written < bytes_max * store.len(None) as usize, "{written} for series of {len}");
        assert!(last.iter().rfind(|it| it.is_pageable()).is_some_and(Chunk::is_sealed), "a day goes into a stripe");
    }
}

#[test]
fn a_damaged_log_of_open_days_is_refused_or_read_without_a_panic() {
    let (random, mut store) = (&mut Random::seed_from_u64(1), <KeyedStore>::default());
    store.keep_days_open();
    for step in 0..60 {
        let ints = [5, 7, 300, -9, 1 << (step % 60)];
        store.insert_column(reading(step % 3, START_MS + step / 3 * 5 * QUARTER_MS, 5), QUARTER_MS, &ints);
        (step % 17 == 16).then(|| store.replace(reading(1, START_MS + step * QUARTER_MS, 0)));
        (step % 4 == 3).then(|| store.log_open_days());
    }
    let saved = save(&store);
    for _ in 0..20_000 {
        let mut chunks = saved.chunks.clone();
        let place = random.random_range(0..chunks.len());
        let mut bytes = chunks[place].bytes().to_vec();
        let at = random.random_range(0..bytes.len());
        bytes[at] = *[0, 1, 0xff, 0x7f, random.random()].choose(random).unwrap();
        chunks[place] = Chunk::new(bytes.into());
        if let Ok(store) = scoped(&chunks, || postcard::from_bytes::<KeyedStore>(&saved.root)).0 {
            store.heads().for_each(|head| _ = store.range(head, 0..=u64::MAX, Direction::Rising).count());
        }
    }
}

#[test]
fn a_restore_reads_no_page() {
    let saved = save(&dials(3, 2000, 4000));
    let blanks: Vec<_> = (0..saved.chunks.len() as u8).map(|number| Chunk::new(vec![number].into())).collect();
    let store: KeyedStore = scoped(&blanks, || postcard::from_bytes(&saved.root).unwrap()).0;
    assert_eq!(save(&store).root, saved.root);
}

#[test]
fn a_damaged_page_is_read_without_a_panic() {
    let random = &mut Random::seed_from_u64(1);
    for round in 0..300 {
        let datum =
            |step| any_datum(random, step / (1 + round), START_MS + step * QUARTER_MS, 0.01 * (round % 30) as f64);
        let data: Vec<_> = (0..200).map(datum).collect();
        let page = SealedPage::new(
            &stretch::merge(data.iter().cloned().map(Into::into).collect()),
            [PageLayout::Plain, PageLayout::ByDays][round as usize % 2],
        );
        assert!((0..200).map(|row| page.open().get(row)).eq(data));
        for _ in 0..60 {
            let mut bytes = page.chunk().bytes().to_vec();
            for _ in 0..random.random_range(1..6) {
                let end = bytes.len().min(4 << random.random_range(0..10));
                bytes[random.random_range(0..end)] = *[0, 0xff, 0x7f, random.random()].choose(random).unwrap();
            }
            bytes.truncate(random.random_range(0..8 * bytes.len()));
            fuzz_page(&bytes);
        }
    }
}

#[test]
fn a_damaged_open_log_is_refused_or_read_without_a_panic() {
    let (random, mut log) = (&mut Random::seed_from_u64(1), OpenLog::default());
    let heads = &Heads::default();
    for step in 0..12 {
        log.push(any_datum(random, step % 3, START_MS + step * QUARTER_MS, 0.5), 0, &[], DataOrigin::Lone, heads);
        log.push(reading(9, START_MS + step * QUARTER_MS, 5), 1000, &[6, -7, i64::MAX], DataOrigin::Column, heads);
    }
    for _ in 0..5000 {
        let mut bytes = postcard::to_stdvec(&log).unwrap();
        let place = random.random_range(1..bytes.len());
        bytes[place] = *[0, 1, 0xff, 0x7f, random.random()].choose(random).unwrap();
        let Ok(mut damaged) = postcard::from_bytes::<OpenLog>(&bytes) else { continue };
        let len = damaged.index(heads).len;
        assert!(stretch::len_of(&damaged.drain(&mut heads.clone())) <= len);
    }
}

#[test]
fn a_record_of_increments_adds_up_to_what_was_passed_on() {
    let (mut series, arrival) = (Series::default(), Arrival { wave: 1, time_ms: START_MS, behind_ms: 0 });
    let at_ms = Some(START_MS - 5);
    let steps = [(at_ms, None, Some(5)), (at_ms, None, Some(5)), (at_ms, Some(5), Some(3)), (at_ms, Some(4), None)];
    for (at_ms, old, new) in steps.into_iter().chain([(None, Some(i64::MIN), None)]) {
        let change = Change::from(Reading { value: Value::Int(0), key: 1, at_ms });
        series.record(&Change { old: old.map(Value::Int), new: new.map(Value::Int), ..change }, arrival);
    }
    assert!(series.since(1, 0).map(|sample| sample.value).eq([-4, 3, 5, i64::MAX, 1].map(Value::Int)));
}

/// Has the pages of a state, gives no more of them than is wanted, and counts those bytes.
struct Shelf(BTreeMap<u128, Bytes>, AtomicUsize);

impl ChunkSource for Shelf {
    fn read(self: Arc<Self>, hash: u128, len: usize) -> Result<Bytes, String> {
        Ok(self.read_part(hash, len, 0..len)?.bytes)
    }

    fn read_part(self: Arc<Self>, hash: u128, _: usize, wanted: Range<usize>) -> Result<PagePart, String> {
        self.1.fetch_add(wanted.len(), Relaxed);
        Ok(PagePart { start: wanted.start, bytes: self.0.get(&hash).ok_or("it is gone")?.slice(wanted) })
    }
}

/// Moves the pages out of memory.
fn shelve(new: &[NewPage]) -> Arc<Shelf> {
    let shelf = Arc::new(Shelf(new.iter().filter_map(NewPage::resident).collect(), 0.into()));
    new.iter().for_each(|page| page.evict(&(shelf.clone() as _)));
    shelf
}

#[test]
fn a_page_gives_the_same_by_parts_and_one_reading_takes_a_small_one() {
    let random = &mut Random::seed_from_u64(1);
    for (keys, odd) in [(200, 0.0), (1, 0.0), (7000, 0.0), (200, 0.01)] {
        let datum = |step| any_datum(random, step * keys / 20_000, START_MS + step * QUARTER_MS, odd);
        let data = Vec::from_iter((0..20_000).map(datum));
        let stretches = stretch::merge(data.iter().cloned().map(Into::into).collect());
        let (page, new) = with_pages(|| SealedPage::new(&stretches, PageLayout::ByDays)).unwrap();
        let shelf = shelve(&new);
        assert_eq!(page.open().get(12_345), data[12_345]);
        assert!(keys > 200 || odd > 0.0 || shelf.1.load(Relaxed) < page.chunk().len() / 6);
        for _ in 0..100 {
            let (mut reader, rows) = (page.open(), [0; 5].map(|_| random.random_range(0..20_000)));
            assert!(rows.into_iter().all(|row| reader.get(row) == data[row as usize]));
        }
    }
}

#[test]
fn what_is_resident_shows_in_no_value_and_no_saved_byte() {
    let (evicted, new) = with_pages(|| dials(100, 560, 400)).unwrap();
    let saved = save(&evicted);
    assert!(saved.pages().any(Chunk::is_sealed) && !saved.pages().all(Chunk::is_sealed));
    let shelf = shelve(&new);
    assert!(saved.pages().all(|page| page.resident().is_none()));
    let reference = |chunk: &Chunk| match chunk.is_pageable() {
        true => Chunk::by_reference(chunk.hash(), chunk.len(), shelf.clone()),
        false => chunk.clone(),
    };
    let restored = restore(&SavedState { chunks: saved.chunks.iter().map(reference).collect(), ..saved });
    let mut stores = [dials(100, 560, 400), evicted, restored];
    assert!(stores.iter().map(save).all_equal() && shelf.1.load(Relaxed) == 0);
    for store in &mut stores {
        for step in 0..20_000 {
            store.insert(reading(step % 100, START_MS + (300 + step / 100) * QUARTER_MS + 1, 7));
            store.expire(400, u64::MAX);
        }
    }
    let all = |store: &KeyedStore| Vec::from_iter(store.range((7, store.head(7)), 0..=u64::MAX, Direction::Rising));
    assert!(stores.iter().map(|store| (all(store), save(store))).all_equal() && shelf.1.load(Relaxed) > 0);
}

#[test]
fn a_page_that_cannot_be_read_ends_the_work_and_is_no_value() {
    let (store, new) = with_pages(|| dials(100, 200, 400)).unwrap();
    new.iter().for_each(|page| page.evict(&(Arc::new(Shelf(BTreeMap::new(), 0.into())) as _)));
    let read = || Ok(store.get(Place::first(7, START_MS)));
    let run = || guard::on_signal(SignalId(3), || guard::watched(Activity::Run, read));
    assert_eq!(with_pages(run).err().as_deref(), Some("it is gone"));
    assert_eq!(Watch::of_this_thread().look(), None);
    assert!(with_pages(|| std::panic::catch_unwind(AssertUnwindSafe(read)).is_err()).is_err());
}

#[test]
fn the_pages_that_a_slower_writer_has_merged_were_not_called_lasting() {
    let (mut store, random) = (KeyedStore::<1>::default(), &mut Random::seed_from_u64(1));
    let mut write = |store: &mut KeyedStore, keys: Range<u64>, days: Range<u64>| {
        for (day, key) in days.cartesian_product(keys) {
            let ints: [_; 96] = std::array::from_fn(|nth| if nth == 0 { 0 } else { random.random_range(0..1000) });
            store.insert_column(reading(key, START_MS + day * 96 * QUARTER_MS, 0), QUARTER_MS, &ints);
        }
    };
    write(&mut store, 0..200, 0..5);
    write(&mut store, 0..100, 5..20);
    let before = save(&store);
    write(&mut store, 100..200, 5..20);
    write(&mut store, 0..200, 20..30);
    let after = save(&store);
    let stay = |prospect| {
        Vec::from_iter(before.pages().filter(|it| it.prospect() == prospect).map(|it| after.chunks.contains(it)))
    };
    assert_eq!(stay(Prospect::Lasting).iter().all_equal_value().ok(), Some(&true));
    assert!(stay(Prospect::Passing).iter().filter(|&&stays| !stays).count() >= 10);
}
