//! A store on a disk in memory.

mod codes;
mod lives;
mod owed;
mod ties;

use super::*;
use crate::context::{DiskFault, DiskRead, Measure};
use crate::protocol::blob::{BlobMessage, Key};
use crate::protocol::block::samples::block;
use crate::protocol::erasure::Code;
use crate::protocol::message::Message;
use crate::protocol::view::{DiskGrant, GivenUp, Marks, Recut};
use crate::types::Version;
use crate::types::rules::continues;
use proptest::prelude::*;

const SECOND: u64 = 1_000_000 / TICK_US;

fn fragment(wave: Wave) -> Fragment {
    Fragment::whole(&block(wave, 1, 1), Term::default())
}

#[derive(Clone, Default)]
struct Machine {
    segments: BTreeMap<u64, Vec<u8>>,
    in_memory: Vec<u8>,
    on_disk: Vec<u8>,
    /// Waves this old are checkpointed.
    tail_waves: Option<u64>,
    room: Option<u64>,
    /// Beside the room.
    reserve: u64,
    /// What a leader tells it on each tick.
    grant: Option<DiskGrant>,
    /// What reads and appends fail with.
    fault: Option<DiskFault>,
    /// The segments that failed appends have begun since the last sync. A power cut may leave them.
    unsynced: BTreeMap<u64, Vec<u8>>,
    bytes_read: std::cell::Cell<u64>,
    /// That of its cluster, unless it is the oldest.
    version: Option<Version>,
}

impl Machine {
    fn read(&self, at: DiskRange) -> Bytes {
        self.segments[&at.segment][at.offset as usize..][..at.len as usize].to_vec().into()
    }

    fn start(&self, incarnation: u64) -> (Context, Store) {
        let mut cx = Context::for_tests();
        (cx.incarnation, cx.settings.segment_bytes) =
            (incarnation << 32, if self.tail_waves.is_some() { 4000 } else { 150 });
        let (profile, settings) = (cx.profile.clone(), cx.settings.clone());
        let config = Config { cluster: String::new(), profile, join: vec![], seed: 0, settings };
        let mut stored = Stored::anchored(&self.in_memory, &self.on_disk);
        let files: Vec<_> = self.segments.iter().map(|(&id, bytes)| (id, bytes.len() as u64)).collect();
        let read = |at: DiskRange| {
            self.bytes_read.update(|bytes| bytes + at.len);
            Ok::<_, StartError>(self.read(at))
        };
        stored.load_all(&files, read).unwrap();
        let mut store = Store::new(&mut cx, &config, stored).unwrap();
        match self.version {
            Some(version) if version < Version::OLDEST_SPOKEN => {
                store.state.format = version.0;
                cx.bus.set_version(Version::UNRAISED);
            }
            version => version.into_iter().for_each(|version| cx.bus.set_version(version)),
        }
        (cx, store)
    }

    /// With 5,000 waves in many segments.
    fn with_history() -> Self {
        let mut machine = Machine { tail_waves: Some(10), ..Machine::default() };
        machine.run(1, 5000);
        machine
    }

    /// A folder of format 5 does not tell which of a segment's neighbours rest on it.
    fn without_ties(waves: u64) -> Self {
        let mut machine = Machine { tail_waves: Some(10), version: Some(Version::FIVE), ..Machine::default() };
        machine.run(1, waves);
        machine
    }

    fn run(&mut self, incarnation: u64, waves: u64) {
        let (mut cx, mut store) = self.start(incarnation);
        (1..=waves).for_each(|wave| self.write(&mut cx, &mut store, wave));
    }

    fn write(&mut self, cx: &mut Context, store: &mut Store, wave: Wave) {
        store.accept(fragment(wave), wave);
        store.advance_checkpoint(self.tail_waves.map_or(0, |waves| wave.saturating_sub(waves)));
        store.advance_floor(store.checkpoint());
        self.serve(cx, store);
    }

    fn pass(&mut self, cx: &mut Context, store: &mut Store, ticks: u64) {
        for _ in 0..ticks {
            cx.now.mono_us += TICK_US;
            let marks = Marks { saved: 1, ..Marks::default() };
            self.grant.into_iter().for_each(|grant| store.on_grant(cx, (Term::default(), cx.mono_us()), grant));
            store.trim(cx, marks);
            store.scrub(cx, marks);
            self.serve(cx, store);
        }
    }

    fn bytes(&self) -> u64 {
        self.segments.values().map(|bytes| bytes.len() as u64).sum()
    }

    fn serve(&mut self, cx: &mut Context, store: &mut Store) {
        store.flush(cx);
        while !cx.outputs.is_empty() {
            take(&mut cx.outputs).into_iter().for_each(|output| self.take(cx, store, output));
            store.flush(cx);
        }
    }

    fn take(&mut self, cx: &mut Context, store: &mut Store, output: Output) {
        match output {
            Output::Disk(operation) => self.carry_out(cx, store, operation),
            Output::Work(job) => {
                let mut done = job.run();
                match done.take::<Sift>() {
                    Some(contents) => store.on_sifted(cx, done.id(), contents),
                    None => store.on_scrubbed(cx, done.id(), done.take::<CheckSegments>().unwrap()),
                }
            }
            _ => {}
        }
    }

    fn carry_out(&mut self, cx: &mut Context, store: &mut Store, operation: DiskOp) {
        match operation {
            DiskOp::Append { segment, offset, bytes, anchor, may_use_reserve } => {
                let lack = self.room.map_or(0, |room| (self.bytes() + bytes.len() as u64).saturating_sub(room));
                let is_full = lack > if may_use_reserve { self.reserve } else { 0 };
                if !is_full {
                    (self.room, self.reserve) = (self.room.map(|room| room + lack), self.reserve - lack);
                }
                if let Some(fault) = self.fault.or(is_full.then_some(DiskFault::NoSpace)) {
                    self.unsynced.extend((offset == 0).then(|| (segment, bytes.to_vec())));
                    return drop(store.on_appended(cx, Err(DiskError { fault, text: String::new() })));
                }
                self.unsynced.clear();
                self.segments.entry(segment).or_default().extend(bytes);
                self.in_memory = anchor.bytes.to_vec();
                if anchor.is_durable {
                    self.on_disk = anchor.bytes.to_vec();
                }
                store.on_appended(cx, Ok(()));
            }
            DiskOp::File(_) | DiskOp::ReadFiles { .. } => unreachable!("the log has no cold files"),
            DiskOp::Read { token, ranges } => {
                let fault = |at: DiskRange| {
                    let len = self.segments.get(&at.segment).map_or(0, Vec::len) as u64;
                    self.fault.or((len < at.offset + at.len).then_some(DiskFault::Missing))
                };
                let read = |at| DiskRead { at, bytes: fault(at).map_or_else(|| Ok(self.read(at)), Err) };
                store.on_read(cx, token, ranges.into_iter().map(read).collect());
            }
            DiskOp::Delete { segment } => drop(self.segments.remove(&segment)),
            DiskOp::Measure => {
                let (room, reserve, segments) = (self.room, self.reserve, self.segments.keys().copied().collect());
                store.on_measured(cx, Ok(Measure { room, reserve, segments }))
            }
        }
    }

    /// How many fragments the answer has, if there is one.
    fn fetch(&mut self, cx: &mut Context, store: &mut Store, wave: Wave) -> Option<usize> {
        store.on_fetch(cx, cx.me, 0, 1, (wave, wave));
        self.serve(cx, store);
        let Message::Fetched { fragments, .. } = cx.bus.local.pop_back()? else { return None };
        Some(fragments.len())
    }

    fn fetch_blob(&mut self, cx: &mut Context, store: &mut Store, key: Key) -> Option<usize> {
        let me = cx.me;
        store.blob_index().on_fetch(cx, me, vec![key]);
        self.serve(cx, store);
        let Message::Blob(BlobMessage::Fetched { blob_fragments, .. }) = cx.bus.local.pop_back()? else { return None };
        Some(blob_fragments.len())
    }

    fn keep_blob(&mut self, cx: &mut Context, store: &mut Store, key: Key) {
        let blob_fragment = BlobFragment { key, code: Code { k: 1, n: 1 }, index: None, bytes: vec![1; 5000].into() };
        store.accept_blob_fragment(cx.me, blob_fragment, 0);
        self.serve(cx, store);
    }

    fn harm(&mut self, segment: u64, byte: usize, harm: u8) {
        let bytes = self.segments.get_mut(&segment).unwrap();
        let at = byte % bytes.len();
        match harm {
            0 => bytes.truncate(at),
            1 => bytes[at] ^= 1,
            _ => drop(self.segments.remove(&segment)),
        }
    }

    fn is_verified_as(&self, incarnation: u64) -> bool {
        continues(self.start(99).0.incarnation, incarnation << 32)
    }
}

proptest! {
    #![proptest_config(crate::types::seeded_cases())]

    #[test]
    fn a_folder_that_lacks_any_synced_byte_is_not_verified(
        waves in 1..12u64, segment: prop::sample::Index, byte: prop::sample::Index, harm in 0..3u8,
    ) {
        let mut machine = Machine::default();
        machine.run(1, waves);
        prop_assert!(machine.is_verified_as(1));
        let id = *segment.get(&Vec::from_iter(machine.segments.keys().copied()));
        machine.harm(id, byte.index(1 << 20), harm);
        prop_assert!(!machine.is_verified_as(1));
    }
}

#[test]
fn a_start_reads_little_of_the_old_segments_and_a_scrub_finds_their_rot() {
    let mut machine = Machine::with_history();
    let all = machine.bytes();
    for is_rotten in [false, true] {
        machine.segments.get_mut(&20).unwrap()[2000] ^= u8::from(is_rotten);
        machine.bytes_read.set(0);
        let (mut cx, mut store) = machine.start(2);
        assert!(machine.bytes_read.get() < all / 10, "{:?} of {all}", machine.bytes_read);
        assert!(continues(cx.incarnation, 1 << 32) && store.gap(0).is_none() && !store.is_scrubbed());
        machine.pass(&mut cx, &mut store, 1);
        assert_eq!((store.gap(0).is_some(), store.is_scrubbed()), (is_rotten, true));
    }
}

#[test]
fn a_run_that_wrote_elsewhere_in_memory_voids_the_anchor_there() {
    let mut machine = Machine::default();
    machine.run(1, 3);
    let passed_by = std::mem::take(&mut machine.in_memory);
    assert!(!machine.is_verified_as(1));
    machine.run(2, 3);
    assert!(machine.is_verified_as(2));
    assert!(!Machine { in_memory: passed_by, ..machine }.is_verified_as(1));
}

#[test]
fn damage_becomes_a_gap_while_the_node_runs() {
    let sound = Machine::with_history();
    for (harm, seconds) in [(0, 11), (1, 11), (2, 2)] {
        let mut machine = sound.clone();
        let (mut cx, mut store) = machine.start(2);
        machine.pass(&mut cx, &mut store, SECOND);
        assert_eq!(store.gap(0), None);
        machine.harm(20, 2000, harm);
        machine.pass(&mut cx, &mut store, seconds * SECOND);
        assert!(store.gap(0).is_some_and(|(_, last)| last <= store.doubted_through()), "{harm}");
    }
}

#[test]
fn a_node_that_loses_its_newest_segment_does_not_count_until_a_checkpoint_has_replaced_it() {
    let mut machine = Machine::with_history();
    let (mut cx, mut store) = machine.start(2);
    machine.write(&mut cx, &mut store, 5001);
    machine.pass(&mut cx, &mut store, SECOND);
    assert!(store.is_scrubbed());
    machine.segments.pop_last();
    machine.pass(&mut cx, &mut store, 2 * SECOND);
    for wave in 5002..=5012 {
        assert!(!store.is_scrubbed());
        machine.write(&mut cx, &mut store, wave);
    }
    assert!(store.is_scrubbed());
}

#[test]
fn the_block_that_names_a_blob_of_a_lost_segment_is_a_gap() {
    let (mut sound, key) = (Machine::with_history(), Key { until: 5001, id: 1 });
    let (mut cx, mut store) = sound.start(2);
    sound.keep_blob(&mut cx, &mut store, key);
    let of_blob = *sound.segments.keys().last().unwrap();
    store.accept(Fragment { blobs: Some(vec![key]), ..fragment(5001) }, 0);
    (5002..5500).for_each(|wave| sound.write(&mut cx, &mut store, wave));
    for is_lost in [false, true] {
        let mut machine = sound.clone();
        machine.segments.retain(|&id, _| !is_lost || id != of_blob);
        let (mut cx, mut store) = machine.start(3);
        machine.pass(&mut cx, &mut store, 1);
        assert_eq!(store.gap(5000).map(|(first, _)| first), is_lost.then_some(5001));
    }
}

#[test]
fn errors_that_pass_cost_no_history() {
    let (sound, key) = (Machine::with_history(), Key { until: 5001, id: 1 });
    for fault in [DiskFault::Device, DiskFault::Other] {
        let mut machine = sound.clone();
        let (mut cx, mut store) = machine.start(2);
        machine.keep_blob(&mut cx, &mut store, key);
        machine.pass(&mut cx, &mut store, SECOND);
        machine.fault = Some(fault);
        for wave in 5001..5060 {
            machine.write(&mut cx, &mut store, wave);
            machine.pass(&mut cx, &mut store, SECOND);
            assert_eq!(machine.fetch(&mut cx, &mut store, 7), None);
            assert_eq!(machine.fetch_blob(&mut cx, &mut store, key), None);
        }
        machine.fault = None;
        assert_eq!(machine.fetch(&mut cx, &mut store, 7), Some(1));
        assert_eq!(machine.fetch_blob(&mut cx, &mut store, key), Some(1));
    }
}

#[test]
fn what_the_device_never_reads_again_is_first_refilled_and_at_last_given_up() {
    let mut machine = Machine::with_history();
    let (mut cx, mut store) = machine.start(2);
    machine.pass(&mut cx, &mut store, SECOND);
    machine.fault = Some(DiskFault::Device);
    assert_eq!(machine.fetch(&mut cx, &mut store, 7), None);
    machine.pass(&mut cx, &mut store, 15 * SECOND);
    assert!(store.gap(0).is_some() && machine.fetch(&mut cx, &mut store, 7).is_none());
    machine.pass(&mut cx, &mut store, 600 * SECOND);
    assert_eq!(machine.fetch(&mut cx, &mut store, 7), Some(0));
}

#[test]
fn a_damaged_segment_goes_once_a_refill_has_replaced_it_and_no_sooner() {
    let mut machine = Machine::with_history();
    let (mut cx, mut store) = machine.start(2);
    machine.write(&mut cx, &mut store, 5001);
    machine.harm(20, 2000, 1);
    machine.pass(&mut cx, &mut store, SECOND);
    let (first, last) = store.gap(0).unwrap();
    for (waves, is_kept) in [(first..=first + 9, true), (first + 10..=last, false)] {
        store.accept_refill(&cx, waves.map(fragment).collect(), vec![]);
        machine.pass(&mut cx, &mut store, 2 * SECOND);
        assert_eq!(machine.segments.contains_key(&20), is_kept);
    }
    assert_eq!(store.gap(0), None);
    assert!((first..=last).all(|wave| machine.fetch(&mut cx, &mut store, wave) > Some(0)));
    assert!(machine.is_verified_as(1));
    machine.write(&mut cx, &mut store, 5002);
    let (mut cx, mut store) = machine.start(3);
    machine.pass(&mut cx, &mut store, SECOND);
    assert_eq!(store.gap(0), None);
}

/// Fills the gap, in a segment of its own. Restarts must then show no gap, and all of it again once that segment is lost.
fn check_that_only_the_refill_counts(mut machine: Machine, (mut cx, mut store): (Context, Store), replaced: u64) {
    (5400..5420).for_each(|wave| machine.write(&mut cx, &mut store, wave));
    let ((first, last), refill) = (store.gap(0).unwrap(), store.state.segment + 1);
    store.accept_refill(&cx, (first..=last).map(fragment).collect(), vec![]);
    machine.pass(&mut cx, &mut store, 2 * SECOND);
    store.drop_replaced(&mut cx, 0, Recut { k_max: 1, through: Wave::MAX });
    machine.write(&mut cx, &mut store, 5420);
    assert!(store.gap(0).is_none() && store.state.replaced.contains_key(&replaced));
    for wave in [5421, 5422] {
        (cx, store) = machine.start(wave);
        machine.write(&mut cx, &mut store, wave);
        machine.pass(&mut cx, &mut store, SECOND);
        assert_eq!(store.gap(0), None);
    }
    machine.harm(refill, 0, 2);
    machine.pass(&mut cx, &mut store, 3 * SECOND);
    assert_eq!((first..=last).find(|&wave| store.state.index.gap(wave, wave).is_none()), None, "{first}..={last}");
}

#[test]
fn the_neighbours_of_a_damaged_segment_stay_given_up_after_a_restart() {
    let sound = Machine::without_ties(5398);
    // The newest has a neighbour that goes on growing, and that a start reads in full.
    for damaged in [20, *sound.segments.keys().last().unwrap()] {
        let mut machine = sound.clone();
        let (mut cx, mut store) = machine.start(2);
        machine.write(&mut cx, &mut store, 5399);
        machine.harm(damaged, 0, 2);
        machine.pass(&mut cx, &mut store, 3 * SECOND);
        check_that_only_the_refill_counts(machine, (cx, store), damaged);
    }
}

#[test]
fn the_neighbours_of_an_outdated_segment_stay_given_up_after_a_restart() {
    let mut machine = Machine::with_history();
    let (mut cx, mut store) = machine.start(2);
    let (code, bytes, outdated) = (Code { k: 2, n: 5 }, vec![1; 5000].into(), store.state.segment);
    store.accept(Fragment { code, index: Some(0), bytes, ..fragment(5001) }, 0);
    machine.serve(&mut cx, &mut store);
    (5002..5400).for_each(|wave| machine.write(&mut cx, &mut store, wave));
    store.state.index.limit_k(1);
    store.give_up_outdated(&mut cx, 0);
    check_that_only_the_refill_counts(machine, (cx, store), outdated);
}

#[test]
fn a_folder_keeps_its_format_until_the_raise() {
    for version in [Version::FIRST, Version::FIVE] {
        let mut machine = Machine { version: Some(version), ..Machine::default() };
        machine.run(1, 20);
        assert!(machine.segments.values().all(|bytes| record::version_of(bytes) == version.0));
    }
}

#[test]
fn the_stretches_of_a_refill_may_come_in_any_order() {
    let mut machine = Machine::with_history();
    let (mut cx, mut store) = machine.start(2);
    machine.write(&mut cx, &mut store, 5001);
    machine.harm(20, 2000, 1);
    machine.pass(&mut cx, &mut store, SECOND);
    let (first, last) = store.gap(0).unwrap();
    for waves in [first + 5..=first + 9, first..=first + 4, first + 10..=last] {
        store.accept_refill(&cx, waves.map(fragment).collect(), vec![]);
    }
    machine.pass(&mut cx, &mut store, 2 * SECOND);
    assert_eq!(store.gap(0), None);
}

#[test]
fn a_refilled_neighbour_stays_while_a_later_block_names_its_blob() {
    let (mut machine, key) = (Machine::without_ties(5000), Key { until: 5900, id: 1 });
    let (mut cx, mut store) = machine.start(2);
    machine.write(&mut cx, &mut store, 5001);
    machine.keep_blob(&mut cx, &mut store, key);
    let of_blob = *machine.segments.keys().last().unwrap();
    (5002..6500).for_each(|wave| machine.write(&mut cx, &mut store, wave));
    machine.harm(of_blob + 1, 0, 2);
    machine.pass(&mut cx, &mut store, 3 * SECOND);
    let (first, last) = store.gap(0).unwrap();
    assert!(first <= 5001 && last < 5900);
    store.accept_refill(&cx, (first..=last).map(fragment).collect(), vec![]);
    machine.pass(&mut cx, &mut store, 2 * SECOND);
    assert_eq!((store.gap(0), machine.fetch_blob(&mut cx, &mut store, key)), (None, Some(1)));
}

#[test]
fn fetches_of_blobs_do_not_keep_a_scrub_from_ending() {
    let (mut machine, key) = (Machine::with_history(), Key { until: 5001, id: 1 });
    let (mut cx, mut store) = machine.start(2);
    machine.keep_blob(&mut cx, &mut store, key);
    for _ in 0..2 {
        assert_eq!(machine.fetch_blob(&mut cx, &mut store, key), Some(1));
        machine.pass(&mut cx, &mut store, 1);
    }
    assert!(store.is_scrubbed());
}

#[test]
fn refilled_history_can_be_deleted_oldest_first() {
    let mut machine = Machine { tail_waves: Some(10), ..Machine::default() };
    let (mut cx, mut store) = machine.start(1);
    for burst in 0..100 {
        machine.write(&mut cx, &mut store, 5011 + burst);
        let old = (1..=50).map(|wave| fragment(50 * burst + wave)).collect();
        store.accept_refill(&cx, old, vec![]);
    }
    machine.pass(&mut cx, &mut store, 2 * SECOND);
    assert_eq!(store.gap(0), Some((5001, 5010)));
    let all = machine.bytes();
    store.trim(&mut cx, Marks { history: 2500, kept: 2500, ..Marks::default() });
    machine.serve(&mut cx, &mut store);
    assert!(machine.bytes() < all * 2 / 3, "{} of {all}", machine.bytes());
    assert_eq!(machine.start(2).1.gap(2500), Some((5001, 5010)));
}

#[test]
fn a_replaced_state_is_not_kept_for_batches_that_may_yet_be_named() {
    let mut machine = Machine { tail_waves: Some(0), ..Machine::default() };
    let (mut cx, mut store) = machine.start(1);
    for wave in 1..=10 {
        for (key, len) in [(Key { until: wave + 500, id: 1 }, 10), (Key::for_state(wave, 1), 100_000)] {
            let (code, bytes) = (Code { k: 1, n: 1 }, vec![1; len].into());
            store.accept_blob_fragment(cx.me, BlobFragment { key, code, index: None, bytes }, 0);
        }
        machine.write(&mut cx, &mut store, wave);
    }
    store.trim(&mut cx, Marks { history: 9, kept: 9, ..Marks::default() });
    machine.serve(&mut cx, &mut store);
    assert!(machine.bytes() < 350_000, "{}", machine.bytes());
    assert_eq!(machine.fetch_blob(&mut cx, &mut store, Key::for_state(10, 1)), Some(1));
}

#[test]
fn a_run_that_only_waited_to_join_is_verified_and_has_no_past() {
    let mut machine = Machine::default();
    let (mut cx, mut store) = machine.start(1);
    store.anchor_run();
    machine.serve(&mut cx, &mut store);
    assert!(machine.is_verified_as(1) && !machine.start(2).1.has_past());
    store.promise(Term::default().next(1));
    machine.serve(&mut cx, &mut store);
    assert!(machine.start(2).1.has_past());
}

#[test]
fn a_sweep_frees_only_the_blobs_that_are_given_up_wherever_the_node_is_stopped() {
    let (mut before, keys) = (Machine::default(), [3, 5, 6, 7].map(|wave| Key::for_state(wave, 1)));
    let (mut cx, mut store) = before.start(1);
    cx.settings.segment_bytes = 1 << 20;
    (1..=8).for_each(|wave| before.write(&mut cx, &mut store, wave));
    keys.into_iter().for_each(|key| before.keep_blob(&mut cx, &mut store, key));
    before.room = Some(60_000);
    let given_up = GivenUp { after: 3, before: 7 };
    let blob_bytes = |store: &mut Store, after| {
        let range = GivenUp { after, before: after + 2 };
        store.blob_index().bytes_by_segment(range).values().sum::<u64>()
    };
    let (mut cx, mut store) = before.start(2);
    before.write(&mut cx, &mut store, 9);
    for steps in 0..10 {
        let mut machine = before.clone();
        let (mut cx, mut store) = machine.start(3);
        machine.pass(&mut cx, &mut store, 2);
        store.trim(&mut cx, Marks { given_up, ..Marks::default() });
        for _ in 0..steps {
            store.flush(&mut cx);
            take(&mut cx.outputs).into_iter().for_each(|output| machine.take(&mut cx, &mut store, output));
        }
        assert!(machine.is_verified_as(1), "{steps}");
        let (mut cx, mut store) = machine.start(4);
        machine.pass(&mut cx, &mut store, 1);
        assert!(store.is_scrubbed() && store.fragments_after(0).count() == 9, "{steps}");
        assert!(keys.into_iter().all(|key| machine.fetch_blob(&mut cx, &mut store, key) > Some(0)));
        let held = [2, 4, 6].map(|after| blob_bytes(&mut store, after));
        assert!(held[0] >= 5000 && held[2] >= 5000 && (steps < 9 || held == [5000, 0, 5000]), "{steps}: {held:?}");
    }
}
