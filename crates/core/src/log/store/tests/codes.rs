//! What a node tells of its codes, whether it has just written them, or has to read them from segments of any format.

use super::*;
use crate::protocol::codes::{PAGE_WAVES, page_of};
use crate::protocol::cuts::{CutId, Runs};
use crate::protocol::view::Footing;

const WAVES: Wave = 2500;

fn key(wave: Wave) -> Key {
    Key { until: wave + 5, id: wave }
}

/// The `k` of a wave's block, and of its blob if it has one. Waves 700 and 1,400 came in other codes.
fn ks(wave: Wave) -> [Option<u16>; 2] {
    let block = (!wave.is_multiple_of(3)).then_some(if wave == 700 { 2 } else { 4 });
    [block, wave.is_multiple_of(7).then_some(if wave == 1400 { 3 } else { 5 })]
}

/// A blob comes a record before its block or after it, and that of wave 2,100 never does.
fn machine_in(version: Version) -> (Machine, Context, Store) {
    let mut machine = Machine { tail_waves: Some(10), version: Some(version), ..Machine::default() };
    let (mut cx, mut store) = machine.start(1);
    let coded = |k: Option<u16>| (Code { k: k.unwrap_or(1), n: 15 }, k.map(|_| 6));
    for wave in 1..=WAVES + 10 {
        let named = if wave % 2 == 0 { wave + 1 } else { wave - 1 };
        if ks(named)[1].is_some() && named != 2100 {
            let (code, index) = coded(ks(named)[1]);
            store.accept_blob_fragment(
                cx.me,
                BlobFragment { key: key(named), code, index, bytes: vec![1; 20].into() },
                0,
            );
        }
        let ((code, index), blobs) = (coded(ks(wave)[0]), Some(Vec::from_iter(ks(wave)[1].map(|_| key(wave)))));
        store.accept(Fragment { code, index, blobs, ..fragment(wave) }, wave);
        store.advance_checkpoint(wave.saturating_sub(10));
        store.advance_floor(store.checkpoint());
        machine.serve(&mut cx, &mut store);
    }
    (machine, cx, store)
}

fn check_codes(mut cx: Context, store: &mut Store) {
    cx.bus.set_version(Version::SEVEN);
    store.state.index.take_slot(0);
    let (stock, (book, _)) = (store.stock(&cx, 0, Footing::Whole), store.codes().unwrap());
    assert_eq!(store.state.ledger.unknown, Runs::from([(2100, 2100)]));
    assert!((1..=WAVES).all(|wave| stock.holds(CutId::FIRST, wave) == (wave != 2100)));
    for (wave, part) in (1..=WAVES).filter(|&wave| wave != 2100).flat_map(|wave| [(wave, 0), (wave, 1)]) {
        let list = &book[&page_of(wave)][part];
        let run = list.runs().find(|run| (run.0..=run.1).contains(&((wave % PAGE_WAVES) as usize)));
        let told = run.map(|run| list.kinds[run.2].k());
        assert!(ks(wave)[part].is_none_or(|k| told == Some(k)), "{told:?} for {wave}");
    }
    let runs: usize = book.values().map(|page| page[0].runs().count()).sum();
    assert!(runs < 2 * store.state.segment as usize, "{runs}");
}

#[test]
fn a_node_tells_the_codes_that_it_has_written() {
    let (_, cx, mut store) = machine_in(Version::SEVEN);
    check_codes(cx, &mut store);
}

#[test]
fn after_a_start_it_finds_them_in_segments_of_any_format() {
    for version in [Version::FIRST, Version::FIVE, Version::SIX, Version::SEVEN] {
        let (mut machine, ..) = machine_in(version);
        let (mut cx, mut store) = machine.start(2);
        assert!(!store.is_scrubbed());
        machine.pass(&mut cx, &mut store, SECOND);
        check_codes(cx, &mut store);
    }
}
