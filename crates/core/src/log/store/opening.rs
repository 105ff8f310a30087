//! How far a node believes the folder that it starts on.

use super::{Store, Stored};
use crate::context::Context;
use crate::log::anchor::Verdict;
use crate::types::rules::successor;
use crate::types::tie::Tie;
use crate::types::{Config, StartError};
use rand::Rng;

impl Stored {
    pub(super) fn open(&mut self, cx: &mut Context, config: &Config) -> Result<(), StartError> {
        if let Some((found, _)) = self.identity.as_ref().filter(|(found, _)| *found != config.cluster) {
            return Err(StartError::OtherCluster { found: found.clone(), expected: config.cluster.clone() });
        }
        // Nothing rests on what a node wrote before it was last readmitted.
        let was_readmitted = std::mem::take(&mut self.returns).get(&cx.me) == Some(&true);
        let is_unreadable = self.damage_through > self.floor && !was_readmitted;
        match self.anchors.judge(cx, config, self.floor, &mut self.segment) {
            Verdict::Verified(earlier) if !is_unreadable => {
                cx.incarnation = successor(earlier, cx.rng.random());
                cx.info("restart_verified", "the data folder has all that this node ever synced".into());
            }
            Verdict::Old => {
                let text = "the data folder has less than its anchor says, so this node catches up before it counts";
                cx.warn("folder_is_old", text.into());
                self.damaged = true;
            }
            _ => {}
        }
        // A roster from before the members changed is worse than none: its members might elect one of their own.
        let tie = self.anchors.tie;
        let outgrown =
            self.identity.take_if(|(_, old)| tie.is_some_and(|tie| tie.has_outgrown(old.cluster, old.chain.era())));
        self.acquaintances = outgrown.map(|(_, old)| old);
        self.damaged |= is_unreadable || self.identity.is_none();
        Ok(())
    }
}

impl Store {
    /// The cluster that the anchors place this node in, while it has no roster.
    pub fn lost_tie(&self) -> Option<Tie> {
        self.state.anchors.tie.filter(|_| self.roster().is_none())
    }

    /// Members from a roster that the folder has, and that is too old to believe.
    pub fn old_addresses(&self) -> impl Iterator<Item = &str> {
        self.state.acquaintances.iter().flat_map(|old| &old.members).map(|member| &*member.profile.address)
    }

    /// Whether there is a segment, be it empty or unreadable. Call it before the first append.
    pub fn has_files(&self) -> bool {
        self.state.segment > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::{DiskOp, DiskRange, Output};
    use crate::log::store::CheckSegments;
    use crate::protocol::block::samples::block;
    use crate::protocol::fragment::Fragment;
    use crate::types::Term;
    use crate::types::rules::continues;
    use bytes::Bytes;
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    #[derive(Clone, Default)]
    struct Machine {
        segments: BTreeMap<u64, Vec<u8>>,
        in_memory: Vec<u8>,
        on_disk: Vec<u8>,
        /// Waves this old are checkpointed.
        tail_waves: Option<u64>,
        bytes_read: std::cell::Cell<u64>,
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
            let store = Store::new(&mut cx, &config, stored).unwrap();
            (cx, store)
        }

        fn run(&mut self, incarnation: u64, waves: u64) {
            let (mut cx, mut store) = self.start(incarnation);
            for wave in 1..=waves {
                store.accept(Fragment::whole(&block(wave, 1, 1), Term::default()), wave);
                store.advance_checkpoint(self.tail_waves.map_or(0, |waves| wave.saturating_sub(waves)));
                store.flush(&mut cx);
                for output in std::mem::take(&mut cx.outputs) {
                    let Output::Disk(DiskOp::Append { segment, bytes, anchor, .. }) = output else { continue };
                    self.segments.entry(segment).or_default().extend(bytes);
                    self.in_memory = anchor.bytes.to_vec();
                    if anchor.is_durable {
                        self.on_disk = anchor.bytes.to_vec();
                    }
                }
                store.on_appended(&mut cx, Ok(()));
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
            waves in 1..12u64, segment: prop::sample::Index, byte: prop::sample::Index, harm in 0..3,
        ) {
            let mut machine = Machine::default();
            machine.run(1, waves);
            prop_assert!(machine.is_verified_as(1));
            let id = *segment.get(&Vec::from_iter(machine.segments.keys().copied()));
            let bytes = machine.segments.get_mut(&id).unwrap();
            let at = byte.index(bytes.len());
            match harm {
                0 => bytes.truncate(at),
                1 => bytes[at] ^= 1,
                _ => drop(machine.segments.remove(&id)),
            }
            prop_assert!(!machine.is_verified_as(1));
        }
    }

    #[test]
    fn a_start_reads_little_of_the_old_segments_and_a_scrub_finds_their_rot() {
        let mut machine = Machine { tail_waves: Some(10), ..Machine::default() };
        machine.run(1, 5000);
        let all: usize = machine.segments.values().map(Vec::len).sum();
        for is_rotten in [false, true] {
            machine.segments.get_mut(&20).unwrap()[2000] ^= u8::from(is_rotten);
            machine.bytes_read.set(0);
            let (mut cx, mut store) = machine.start(2);
            assert!(machine.bytes_read.get() < all as u64 / 10, "{:?} of {all}", machine.bytes_read);
            assert!(continues(cx.incarnation, 1 << 32) && store.gap(0).is_none() && !store.is_scrubbed());
            store.scrub(&mut cx);
            let Some(Output::Disk(DiskOp::Read { token, ranges })) = cx.outputs.pop() else { panic!("no read") };
            store.on_read(&mut cx, token, &Vec::from_iter(ranges.into_iter().map(|at| machine.read(at))));
            let Some(Output::Work(job)) = cx.outputs.pop() else { panic!("no job") };
            let mut done = job.run();
            store.on_scrubbed(&mut cx, done.id(), done.take::<CheckSegments>().unwrap());
            assert_eq!((store.gap(0).is_some(), store.is_scrubbed()), (is_rotten, !is_rotten));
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
}
