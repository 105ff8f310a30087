//! What is on a node's disk, as far as it is kept in memory. It is rebuilt from the segments at each start.

use super::budget::Shortage;
use super::scrub::Scrub;
use crate::context::DiskRange;
use crate::log::anchor::Anchors;
use crate::log::index::{Index, IndexEntry};
use crate::log::ledger::Ledger;
use crate::protocol::erasure::are_rivals;
use crate::protocol::fragment::Fragment;
use crate::store::record::{self, Record, ScannedRecord, Secret};
use crate::store::{BlobIndex, Inventory};
use crate::types::roster::{Roster, Standing};
use crate::types::{NodeId, StartError, Term, Version, Wave};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a node found on its disk.
#[derive(Default)]
pub struct Stored {
    pub(super) promised: Term,
    pub(super) checkpoint: Wave,
    /// Nothing after this wave may be deleted, as the latest checkpoint may need it.
    pub(super) floor: Wave,
    pub(super) expired_through: Wave,
    /// The disk has lost something, and the node has not been a voter since.
    pub(super) damaged: bool,
    /// Unreadable bytes may have held waves up to this one.
    pub(super) damage_through: Wave,
    /// Since those bytes: the members that have been returning, and whether they have then voted again.
    pub(super) returns: BTreeMap<NodeId, bool>,
    pub(super) identity: Option<(String, Arc<Roster>)>,
    /// The fragments after the checkpoint, which an election may need.
    pub(super) tail: BTreeMap<Wave, Vec<Fragment>>,
    pub(super) tail_bytes: usize,
    pub(super) index: Index,
    pub(super) blob_index: BlobIndex,
    pub(super) inventory: Inventory,
    pub(super) ledger: Ledger,
    /// The segment that the next record goes to.
    pub(super) segment: u64,
    /// That of the newest segment that has one.
    pub(super) secret: Option<Secret>,
    /// That of the last record.
    pub(super) format: u8,
    pub(super) anchors: Anchors,
    pub(super) scrub: Scrub,
    /// The segments that were deleted ahead of their waves, since a refill or a sweep had replaced them. Each with its last wave.
    pub(super) replaced: BTreeMap<u64, Wave>,
    /// For the next summary.
    pub(super) shortage: Option<Shortage>,
    /// The roster in the folder, if the anchors show it to be outgrown.
    pub(super) acquaintances: Option<Arc<Roster>>,
}

impl Stored {
    /// Takes what each anchor was last written with, or no bytes. That in memory must be of this boot of the machine.
    pub fn anchored(in_memory: &[u8], on_disk: &[u8]) -> Self {
        Self { anchors: Anchors::read(in_memory, on_disk), ..Self::default() }
    }

    /// Reads all of a segment. They come in rising order.
    pub(crate) fn load(&mut self, segment: u64, bytes: Bytes) -> Result<(), StartError> {
        self.segment = segment + 1;
        self.index.add_file(segment, bytes.len() as u64);
        for found in record::scan(&bytes, self.secret) {
            let ScannedRecord::Record(range, record) = found? else {
                (self.damage_through, self.returns) = (Wave::MAX, BTreeMap::new());
                continue;
            };
            if let Some((_, roster)) = record.identity.as_ref().filter(|_| self.damage_through > 0) {
                self.note_returns(roster);
            }
            // Waves that are written again say nothing of how far the log had come.
            let is_new = |fragment: &&Fragment| fragment.wave > record.checkpoint.max(self.newest_wave());
            if let Some(fragment) = record.fragments.last().filter(is_new)
                && self.damage_through == Wave::MAX
            {
                self.damage_through = fragment.wave;
            }
            let at = DiskRange { segment, offset: range.start as u64, len: range.len() as u64 };
            (self.secret, self.format) =
                (record::secret_of(&bytes[range.clone()]), record::version_of(&bytes[range.clone()]));
            self.anchors.on_loaded(at, &record, &bytes[range]);
            self.take_stock(at, &record);
            self.take_standing(&record);
            record.fragments.into_iter().for_each(|fragment| self.remember(fragment));
        }
        Ok(())
    }

    fn note_returns(&mut self, roster: &Roster) {
        for member in &roster.members {
            match member.standing {
                Standing::Returning => _ = self.returns.entry(member.id).or_default(),
                Standing::Witness => {}
                Standing::Voter => _ = self.returns.entry(member.id).and_modify(|has_voted| *has_voted = true),
            }
        }
    }

    /// Takes all of a record but its fragments.
    pub(super) fn take_standing(&mut self, record: &Record) {
        (self.promised, self.damaged) = (self.promised.max(record.promised), record.damaged);
        self.identity = record.identity.clone().or(self.identity.take());
        self.advance_checkpoint(record.checkpoint);
        self.floor = self.floor.max(record.floor.min(record.checkpoint));
        self.expired_through = self.expired_through.max(record.expired_through);
    }

    pub(super) fn take_stock(&mut self, at: DiskRange, record: &Record) {
        for fragment in record.fragments.iter().filter(|it| it.code.slot_of(it.index).is_some()) {
            self.inventory.on_repaired(fragment.wave, fragment.code);
        }
        for (wave, k) in self.inventory.on_blob_fragments(&record.blob_fragments, at.segment, record.checkpoint) {
            self.index.raise_k(wave, k);
            self.index.on_late_blob(at.segment, wave, !self.inventory.lacks_blobs_of(wave));
        }
        for fragment in &record.fragments {
            self.inventory.on_fragment(fragment.wave, fragment.blobs.as_deref().unwrap_or_default());
        }
        self.ledger.note(at.segment, record);
        let rosters = record.identity.iter().chain(&self.identity);
        let members =
            rosters.fold((1, 0), |(n, since), (_, it)| (it.members.len().max(n), it.positions_since.max(since)));
        let entry = |fragment| {
            let entry = IndexEntry::of(
                fragment,
                &self.inventory,
                (members.0, if Version(self.format) < Version::SIX { members.1 } else { 0 }),
            );
            if self.is_contested(fragment, members.1) { entry.contested() } else { entry }
        };
        self.index.add(at, record.fragments.iter().map(entry).collect());
        if record.fragments.iter().any(|it| it.wave <= self.checkpoint) {
            self.index.revise();
        }
        if Version(self.format) >= Version::SIX {
            self.note_ties(at, record);
        }
        self.index.keep(at.segment, self.blob_index.note(at, record));
        self.anchors.seal(at.segment).into_iter().for_each(|seal| self.scrub.on_sealed(at.segment, seal));
        if at.offset == 0 {
            self.scrub.on_begun(at.segment, record.checkpoint);
        }
    }

    fn note_ties(&mut self, at: DiskRange, record: &Record) {
        let Some(ties) = self.index.ties(at) else { return };
        let beside =
            BTreeMap::from_iter(record.blob_fragments.iter().map(|it| (it.key, it.index.map_or(1, |_| it.code.k))));
        for Fragment { wave, blobs, code, index, .. } in &record.fragments {
            // A repaired block needs no earlier fragment of a blob that came with it, unless it counts with that one's `k`.
            let counted_k = |key| self.inventory.k(key).unwrap_or(1).max(code.k.into());
            let has_brought = |key| {
                code.slot_of(*index).is_some() && beside.get(key).is_some_and(|&k| usize::from(k) <= counted_k(key))
            };
            let elsewhere = blobs.iter().flatten().filter(|key| !has_brought(key));
            let places = elsewhere.map(|key| self.inventory.place(key, at.segment));
            // One that leaves out its blobs' names may rest on any.
            for place in places.chain(blobs.is_none().then_some(None)) {
                let others = place.map_or([None; 2], |segments| segments.map(Some)).into_iter();
                others.filter(|&it| it != Some(at.segment)).for_each(|it| ties.add(*wave, at.offset + at.len, it));
            }
        }
    }

    /// Whether the block or a blob of it may have been sent in another code too: by an earlier leader, to other members,
    /// or as nodes went missing. It is noted from version 6 on.
    fn is_contested(&self, fragment: &Fragment, positions_since: Wave) -> bool {
        let Fragment { wave, origin, ballot, code, index, .. } = *fragment;
        let is_rival = |it: &Fragment| it.origin == origin && are_rivals((it.code, it.index), (code, index));
        Version(self.format) >= Version::SIX
            && code.slot_of(index).is_none()
            && ((code.k > 1 && (ballot != origin || wave < positions_since))
                || self.tail.get(&wave).is_some_and(|others| others.iter().any(is_rival))
                || fragment.blobs.iter().flatten().any(|key| self.inventory.is_contested(key)))
    }

    pub(super) fn newest_wave(&self) -> Wave {
        self.tail.last_key_value().map_or(self.checkpoint, |(&wave, _)| wave)
    }

    pub(super) fn remember(&mut self, fragment: Fragment) {
        if fragment.wave > self.checkpoint {
            let fragments = self.tail.entry(fragment.wave).or_default();
            let key = |fragment: &Fragment| (fragment.origin, fragment.ballot, fragment.code, fragment.index);
            if fragments.iter().all(|held| key(held) != key(&fragment)) {
                self.tail_bytes += fragment.bytes.len();
                fragments.push(fragment);
            }
        }
    }

    pub(super) fn advance_checkpoint(&mut self, wave: Wave) {
        self.checkpoint = self.checkpoint.max(wave);
        while let Some(entry) = self.tail.first_entry().filter(|entry| *entry.key() <= wave) {
            self.tail_bytes -= entry.remove().iter().map(|fragment| fragment.bytes.len()).sum::<usize>();
        }
    }
}
