use super::*;
use crate::storage::chunk::{scoped, set_chunk_bytes};
use crate::{Chunk, SavedState};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) fn save(table: &impl Serialize) -> SavedState {
    let (root, chunks) = scoped(&[], || postcard::to_stdvec(table).unwrap());
    SavedState { root: root.into(), chunks }
}

pub(crate) fn restore<T: DeserializeOwned>(saved: &SavedState) -> T {
    scoped(&saved.chunks, || postcard::from_bytes(&saved.root).unwrap()).0
}

/// Plays the same steps on a `BTreeMap`, a table, and a table that is restored now and then.
fn play<K: Key + fmt::Debug, V: Row + Default + PartialEq + fmt::Debug>(
    seed: u64,
    key: impl Fn(u64) -> K,
    value: impl Fn(&mut Random) -> V,
) {
    let random = &mut Random::seed_from_u64(seed);
    set_chunk_bytes(1 << random.random_range(5..14));
    let (mut model, mut tables) = (BTreeMap::<K, V>::new(), [Table::<K, V>::default(), Table::default()]);
    let (mut end, mut weights) = (1 << random.random_range(2..12), [0; 4]);
    for step in 0..3000 {
        if step % 500 == 0 {
            weights = [(); 4].map(|()| random.random_range(0..100));
            weights.sort_unstable();
        }
        let ([one, other], value) = ([(); 2].map(|()| key(random.random_range(0..end))), value(random));
        match (random.random_range(0..100), model.range(one..).next().map_or(one, |(&key, _)| key)) {
            (draw, _) if draw < weights[0] => {
                let old = model.insert(one, value.clone());
                tables.iter_mut().for_each(|it| assert_eq!(it.insert(one, value.clone()), old, "seed {seed}"));
            }
            (draw, _) if draw < weights[1] => {
                end += 1;
                let old = model.insert(key(end), value.clone());
                tables.iter_mut().for_each(|it| assert_eq!(it.insert(key(end), value.clone()), old, "seed {seed}"));
            }
            (draw, _) if draw < weights[2] => {
                let old = model.insert(one, value.clone()).unwrap_or_default();
                let replace = |held: &mut V| std::mem::replace(held, value.clone());
                tables.iter_mut().for_each(|it| assert_eq!(it.update(one, replace), old, "seed {seed}"));
            }
            (draw, held) if draw < weights[3] => {
                let old = model.remove(&held);
                tables.iter_mut().for_each(|it| assert_eq!(it.remove(held), old, "seed {seed}"));
            }
            _ => {
                let first = model.pop_first();
                tables.iter_mut().for_each(|it| assert_eq!(it.pop_first(), first, "seed {seed}"));
            }
        }
        let (table, owned) = (&tables[1], |(key, value): (&K, &V)| (*key, value.clone()));
        assert_eq!((table.len(), table.get(other)), (model.len(), model.get(&other).cloned()), "seed {seed}");
        assert_eq!(table.first(), model.first_key_value().map(owned), "seed {seed}");
        assert_eq!(table.last(), model.last_key_value().map(owned), "seed {seed}");
        assert_eq!(table.last_key(), model.keys().next_back().copied(), "seed {seed}");
        assert_eq!(table.at_or_before(other), model.range(..=other).next_back().map(owned), "seed {seed}");
        assert_eq!(table.at_or_after(other), model.range(other..).next().map(owned), "seed {seed}");
        if random.random_ratio(1, 50) {
            let keys = (Bound::Excluded(one.min(other)), Bound::Included(one.max(other)));
            assert!(table.range(keys).eq(model.range(keys).map(owned)), "seed {seed}");
            assert!(table.iter().eq(model.iter().map(owned)), "seed {seed}");
            assert_eq!(save(table), save(&tables[0]), "seed {seed}");
            tables[1] = restore(&save(table));
        }
    }
}

#[test]
fn a_table_is_a_sorted_map_whose_layout_no_restore_changes() {
    let scattered = |number: u64| number.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let text = |random: &mut Random| "x".repeat(random.random_range(0..100) >> random.random_range(0..8));
    for seed in 0..25 {
        play(seed, |number| 1_800_000_000_000 + number * 900_000, |random| random.random_range(0..5000_i64));
        play(seed, |number| scattered(number) as i64, |random| random.random::<u64>() >> random.random_range(0..64));
        play(seed, |number| (number as u32 % 7, u64::MAX - number / 7), text);
        play(seed, |number| (u64::MAX - number / 40, u64::MAX - number % 40), |_| ());
    }
}

#[test]
fn a_table_that_is_not_in_a_state_carries_its_chunks() {
    let table: Table<u64, u64> = (0..1000).map(|key| (key, key)).collect();
    let copy: Table<u64, u64> = serde_json::from_str(&serde_json::to_string(&table).unwrap()).unwrap();
    assert!(copy.iter().eq(table.iter()));
}

#[test]
fn quarter_hours_take_under_three_bytes_each_in_a_few_chunks() {
    let (mut series, random) = (TimeSeries::<i64>::default(), &mut Random::seed_from_u64(1));
    for quarter in 0..10_000 {
        series.insert(1_800_000_000_000 + quarter * 900_000, random.random_range(0..4000));
        series.keep_newest(3360);
        let saved = save(&series);
        assert!(saved.bytes() < 3 * 3360 && saved.chunks.len() < 20 && saved.root.len() < 250, "{saved:?}");
    }
}

#[test]
fn writes_to_random_keys_rewrite_little_and_never_much_at_once() {
    let chunk_bytes = 4096;
    set_chunk_bytes(chunk_bytes);
    let (mut table, random) = (Table::<u64, u32>::default(), &mut Random::seed_from_u64(1));
    let (mut known, mut written, mut most) = (BTreeSet::new(), 0, 0);
    for _ in 0..2000 {
        (0..100).for_each(|_| _ = table.insert(random.random_range(0..100_000), random.random()));
        let saved = save(&table);
        let new: usize = saved.chunks.iter().filter(|chunk| known.insert(chunk.hash())).map(Chunk::len).sum();
        (written, most) = (written + new, most.max(new));
    }
    assert!(written < 10 * 200_000 * size_of::<(u64, u32)>(), "{written}");
    assert!(most < 30 * chunk_bytes, "{most}");
    assert!(save(&table).bytes() < 10 * table.len());
}

/// Such pages take a few bytes each, so their size says nothing of the work of rewriting them.
#[test]
fn rows_that_compress_to_nothing_are_rewritten_a_few_times_only() {
    const ROWS: u64 = 60_000;
    set_chunk_bytes(4096);
    let orders: [fn(u64) -> u64; 3] = [|row| row, |row| row * 900_000, |row| ROWS - row];
    for (order, key) in orders.into_iter().enumerate() {
        let (mut table, mut known, mut written) = (Table::<u64, i64>::default(), BTreeSet::new(), 0);
        for row in 0..ROWS {
            table.insert(key(row), 1);
            if table.recent.len() == 1 {
                let new = table.stored.pages().filter(|page| known.insert(page.chunk.hash()));
                written += new.map(|page| page.rows().len() as u64).sum::<u64>();
            }
        }
        assert!(written < 10 * ROWS, "order {order}: {written}");
    }
}
