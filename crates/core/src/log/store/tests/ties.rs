//! What the loss of a segment costs of the others.

use super::*;

fn key(wave: Wave) -> Key {
    Key { until: wave + 5, id: wave }
}

fn naming(wave: Wave) -> Fragment {
    Fragment { blobs: Some(vec![key(wave)]), ..fragment(wave) }
}

fn blob_fragment(wave: Wave) -> BlobFragment {
    BlobFragment { key: key(wave), code: Code { k: 1, n: 1 }, index: None, bytes: vec![1; 20].into() }
}

/// Each of 3,000 blocks names a blob. Every 20th blob comes a record before its block, and as many a record after it.
fn with_blobs(version: Version) -> Machine {
    let mut machine = Machine { tail_waves: Some(10), version: Some(version), ..Machine::default() };
    let (mut cx, mut store) = machine.start(1);
    let due = |wave: Wave| wave + u64::from(wave % 20 == 10) - u64::from(wave.is_multiple_of(20));
    for wave in 1..=3001 {
        for named in (wave.max(2) - 1..=wave + 1).filter(|&named| due(named) == wave) {
            store.accept_blob_fragment(cx.me, blob_fragment(named), 0);
        }
        store.accept(naming(wave), wave);
        store.advance_checkpoint(wave.saturating_sub(10));
        store.advance_floor(store.checkpoint());
        machine.serve(&mut cx, &mut store);
    }
    machine
}

/// Whether the node has the block and the blob of each wave that it counts as held.
fn has_what_it_says(machine: &mut Machine, cx: &mut Context, store: &mut Store) -> bool {
    (1..2900).all(|wave| {
        store.gap(wave - 1).is_some_and(|(first, _)| first == wave)
            || (machine.fetch(cx, store, wave) > Some(0) && machine.fetch_blob(cx, store, key(wave)) > Some(0))
    })
}

#[test]
fn a_blob_that_comes_in_a_later_cut_does_not_complete_the_first() {
    let mut machine = Machine { tail_waves: Some(10), version: Some(Version::SIX), ..Machine::default() };
    let (mut cx, mut store) = machine.start(1);
    store.accept(Fragment { code: Code { k: 2, n: 5 }, index: Some(0), ..naming(1) }, 1);
    machine.serve(&mut cx, &mut store);
    store.advance_checkpoint(1);
    let (code, index) = (Code::by_slot(2), Some(2));
    let (block, blob) = (Fragment { code, index, ..naming(1) }, BlobFragment { code, index, ..blob_fragment(1) });
    store.accept_refill(&cx, vec![block], vec![blob]);
    (2..3000).for_each(|wave| machine.write(&mut cx, &mut store, wave));
    assert_eq!(store.state.inventory.recut, [1].into());
    assert_eq!(machine.start(2).1.state.inventory.recut, [1].into());
}

#[test]
fn rot_upon_rot_leaves_no_history_twice() {
    let mut machine = with_blobs(Version::SIX);
    let ((mut cx, mut store), before) = (machine.start(2), machine.bytes());
    for round in 0..12 {
        machine.write(&mut cx, &mut store, 3002 + round);
        machine.harm(3 + 4 * round, 0, 2);
        machine.pass(&mut cx, &mut store, 3 * SECOND);
        assert!(has_what_it_says(&mut machine, &mut cx, &mut store));
        let (first, last) = store.gap(0).unwrap();
        let (fragments, blobs) = (first..=last).map(|wave| (naming(wave), blob_fragment(wave))).unzip();
        store.accept_refill(&cx, fragments, blobs);
        machine.pass(&mut cx, &mut store, 2 * SECOND);
    }
    assert!(machine.bytes() < before + before / 16, "{} after {before}", machine.bytes());
    machine.write(&mut cx, &mut store, 3014);
    let (mut cx, mut store) = machine.start(3);
    machine.pass(&mut cx, &mut store, SECOND);
    assert_eq!(store.gap(0), None);
    assert!(has_what_it_says(&mut machine, &mut cx, &mut store));
}

#[test]
fn whichever_segments_are_lost_no_block_counts_without_its_blob() {
    let sound = with_blobs(Version::SIX);
    for lost in [1, 2] {
        let mut machine = sound.clone();
        machine.segments.retain(|id, _| *id > 60 || id % 4 >= lost);
        let (mut cx, mut store) = machine.start(2);
        machine.pass(&mut cx, &mut store, SECOND);
        assert!(has_what_it_says(&mut machine, &mut cx, &mut store), "{lost}");
    }
}

#[test]
fn the_raise_gives_up_the_neighbours_of_a_segment_that_was_replaced_without_tombstones() {
    let mut machine = with_blobs(Version::FIVE);
    let (mut cx, mut store) = machine.start(2);
    let (lost, refill) = (20, store.state.segment);
    let (first, last) = (store.state.scrub.checkpoint_at(lost) + 11, store.state.scrub.checkpoint_at(lost + 1) + 9);
    store.state.replaced.insert(lost, last + 6);
    store.delete(&mut cx, lost);
    machine.write(&mut cx, &mut store, 3002);
    assert!(store.state.segment == refill && store.gap(0).is_some_and(|gap| gap.0 + 1 >= first));
    machine.version = Some(Version::SIX);
    for wave in [3003, 3004] {
        let (mut cx, mut store) = machine.start(wave);
        machine.write(&mut cx, &mut store, wave);
        machine.pass(&mut cx, &mut store, SECOND);
        assert!(store.gap(0).is_some_and(|gap| gap.0 + 5 < first && gap.1 > last + 5), "{:?}", store.gap(0));
    }
}
