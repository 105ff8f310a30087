//! Anchors: notes outside the data folder of how far it had got, by which an old copy is known to be old.
//!
//! One is kept in the machine's memory and written after every sync, before anyone hears of that. A folder that has all
//! that it names has lost nothing, so the restarted node is *verified*. One is kept on disk and written now and then. It
//! outlasts a power cut, but can only show that a folder is old.
//!
//! A machine that is emptied or rolled back begins another *life*, which numbers its segments anew. So a higher segment
//! shows nothing until the folder is known to be of the anchor's life, or of a later one.

use crate::context::{AnchorWrite, Context, DiskRange};
use crate::store::record::{self, Record};
use crate::types::roster::Roster;
use crate::types::rules::{Incarnation, continues};
use crate::types::tie::{Sides, Tie};
use crate::types::{Config, Micros, NodeId, Wave};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The time between two anchors on disk. Each costs a sync, so the nodes should not all pay in the same wave.
const DURABLE_US: std::ops::Range<Micros> = 1_000_000..3_000_000;

#[derive(Clone, Serialize, Deserialize)]
struct Anchor {
    cluster_name: String,
    node: NodeId,
    incarnation: Incarnation,
    tie: Option<Tie>,
    /// The newest segment, and those that an election or the latest checkpoint may need.
    seals: BTreeMap<u64, Seal>,
}

/// It follows the anchor. Those of format 2 have none.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Life {
    /// The roster counts this run. So a folder with that roster, or a later one, was written since the run began.
    is_counted: bool,
    /// Only a roster that lists this run can end that.
    is_damaged: bool,
    /// See [`Anchors::is_wary`].
    is_wary: bool,
}

/// What the loaded folder is judged by, besides its seals.
pub struct Folder<'a> {
    pub floor: Wave,
    pub roster: Option<&'a Roster>,
    pub is_damaged: bool,
}

/// Stands for a segment's records up to some point.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    pub end: u64,
    hash: u32,
    /// Once a checkpoint with this floor is saved, the segment may be deleted.
    pub last_wave: Wave,
}

impl Seal {
    /// Whether these are the records that it stands for, all intact.
    pub fn is_of(self, mut bytes: &[u8]) -> bool {
        let mut hash = 0;
        while let Some((_, body)) = record::unframe(bytes) {
            hash = crc32c::crc32c_append(hash, &bytes[..record::HEADER_BYTES]);
            bytes = &bytes[record::HEADER_BYTES + body.len()..];
        }
        bytes.is_empty() && hash == self.hash
    }

    fn extended(self, at: DiskRange, record: &Record, bytes: &[u8]) -> Self {
        let waves = record
            .fragments
            .iter()
            .map(|fragment| fragment.wave)
            .chain(record.blob_fragments.iter().map(|it| it.key.until));
        // A record's header holds its checksum.
        let hash = crc32c::crc32c_append(self.hash, &bytes[..record::HEADER_BYTES]);
        Self { end: at.offset + at.len, hash, last_wave: waves.fold(self.last_wave, Wave::max) }
    }
}

/// An anchor from an earlier run, with the seals that the folder has yet to match.
struct Claim {
    anchor: Anchor,
    life: Option<Life>,
    open: BTreeMap<u64, Seal>,
}

impl Claim {
    fn read(bytes: &[u8]) -> Option<Self> {
        let (anchor, rest) = postcard::take_from_bytes::<Anchor>(record::unframe(bytes)?.1).ok()?;
        Some(Self { open: anchor.seals.clone(), anchor, life: postcard::from_bytes(rest).ok() })
    }

    fn newest(&self) -> u64 {
        self.anchor.seals.keys().next_back().copied().unwrap_or(0)
    }

    /// Whether its run had no sound folder, and did not count. It knows nothing of the one that the node should have had.
    fn has_only_waited(&self) -> bool {
        self.anchor.tie.is_none() || self.life.is_some_and(|life| life.is_damaged && !life.is_counted)
    }

    fn convicts(&self, folder: &Folder, seals: &BTreeMap<u64, Seal>) -> bool {
        let Anchor { node, incarnation, tie, .. } = self.anchor;
        let has_newest = !self.open.contains_key(&self.newest());
        let has_roster = (tie.zip(folder.roster))
            .is_some_and(|(tie, roster)| roster.cluster == tie.cluster && roster.version >= tie.version);
        let is_no_earlier_life = match self.life {
            Some(Life { is_counted: true, .. }) => has_roster,
            Some(life) if folder.is_damaged || life.is_wary => has_newest,
            // Another life's files may have been copied in beside its own.
            Some(Life { is_damaged: true, .. }) => has_newest && counts(folder.roster, node, incarnation),
            Some(_) => has_newest && has_roster,
            None => has_newest || has_roster,
        };
        // It may have been deleted, or have rotted unread.
        let is_outlived = |(&segment, seal): (&u64, &Seal)| {
            seal.last_wave <= folder.floor && seals.last_key_value().is_some_and(|(&newest, _)| newest > segment)
        };
        !(is_no_earlier_life && self.open.iter().all(is_outlived))
    }
}

fn counts(roster: Option<&Roster>, node: NodeId, run: Incarnation) -> bool {
    roster.and_then(|roster| roster.member(node)).is_some_and(|member| member.counts(run))
}

/// What the anchors say of the folder.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    /// It holds all that this run synced.
    Verified(Incarnation),
    Unknown,
    Old,
}

#[derive(Default)]
pub struct Anchors {
    in_memory: Option<Claim>,
    on_disk: Option<Claim>,
    /// It outlasts an older roster, or none, until the node has caught up.
    pub tie: Option<Tie>,
    seals: BTreeMap<u64, Seal>,
    /// A member's folder has come to a machine whose node had run without one, and the node has not voted since. It may
    /// be the latest or any copy, so it counts as damaged. Only the anchors note that, since an operator who knows better
    /// removes them.
    pub is_wary: bool,
    /// What is in the anchor on disk, and when that is next written.
    durable: (Option<(Option<Sides>, Life)>, Micros),
    /// When the anchor on disk must catch up, even if there is nothing to append.
    overdue_us: Micros,
    lags: bool,
    appending: Option<Appending>,
}

struct Appending {
    anchor: Anchor,
    life: Life,
    durable_us: Option<Micros>,
}

impl Anchors {
    pub fn read(in_memory: &[u8], on_disk: &[u8]) -> Self {
        Self { in_memory: Claim::read(in_memory), on_disk: Claim::read(on_disk), ..Self::default() }
    }

    /// Call it before [`Self::judge`].
    pub fn name_a_cluster(&self) -> bool {
        self.in_memory.iter().chain(&self.on_disk).any(|claim| claim.anchor.tie.is_some())
    }

    pub fn on_loaded(&mut self, at: DiskRange, record: &Record, bytes: &[u8]) {
        self.on_sealed(at.segment, self.seal(at.segment).unwrap_or_default().extended(at, record, bytes));
    }

    /// Takes a segment's seal, as far as it is loaded.
    pub fn on_sealed(&mut self, segment: u64, seal: Seal) {
        self.seals.insert(segment, seal);
        for claim in self.in_memory.iter_mut().chain(&mut self.on_disk) {
            if claim.open.get(&segment) == Some(&seal) {
                claim.open.remove(&segment);
            }
        }
    }

    /// The seal of a segment's synced records, unless the segment is old.
    pub fn seal(&self, segment: u64) -> Option<Seal> {
        self.seals.get(&segment).copied()
    }

    /// Neither anchor names this segment after the next append. Call it between two.
    pub fn release(&mut self, segment: u64) {
        self.seals.remove(&segment);
        self.durable.1 = 0;
    }

    /// Whether an anchor has another seal for the segment, as when the last start found a part of it unreadable.
    pub fn dispute(&self, segment: u64, seal: Seal) -> bool {
        let mut claims = self.in_memory.iter().chain(&self.on_disk);
        claims.any(|claim| claim.open.get(&segment).is_some_and(|claimed| *claimed != seal))
    }

    /// The last segment that the anchors name, and which they may name only a part of.
    pub fn newest_claimed(&self) -> [Option<u64>; 2] {
        [&self.in_memory, &self.on_disk].map(|claim| claim.as_ref().map(Claim::newest))
    }

    /// Forgets the anchors of a cluster that was replaced by this one, in a restore by a program that knew no anchors.
    /// A restore begins past all earlier waves, which tells its folder from an old copy of an earlier cluster's.
    pub fn forget_replaced(&mut self, cluster: u64, checkpoint: Wave) {
        for claim in [&mut self.in_memory, &mut self.on_disk] {
            claim.take_if(|Claim { anchor, .. }| {
                anchor.tie.is_some_and(|tie| tie.cluster != cluster)
                    && anchor.seals.values().all(|seal| seal.last_wave < checkpoint)
            });
        }
    }

    /// Call this once the folder is loaded. It raises `segment` past all that the anchors name, so that no older copy
    /// can look newer than what is written from now on.
    pub fn judge(&mut self, cx: &Context, config: &Config, folder: &Folder, segment: &mut u64) -> Verdict {
        let is_own = |claim: &Claim| claim.anchor.cluster_name == config.cluster && claim.anchor.node == cx.me;
        let (in_memory, on_disk) = (self.in_memory.take().filter(is_own), self.on_disk.take().filter(is_own));
        let claims = || in_memory.iter().chain(&on_disk);
        self.tie = claims().filter_map(|claim| claim.anchor.tie).max_by_key(|tie| tie.version);
        *segment = claims().map(|claim| claim.newest().saturating_add(1)).fold(*segment, u64::max);
        if crate::types::planted!(cx, DiskAnchorIgnored) && in_memory.is_none() {
            self.tie = None;
            return Verdict::Unknown;
        }
        // Each run's first anchor goes to disk, so that one tells if a run has passed the other by.
        let is_latest = |claim: &&Claim| {
            on_disk.as_ref().is_none_or(|other| continues(other.anchor.incarnation, claim.anchor.incarnation))
        };
        let convicting = || claims().filter(|claim| claim.convicts(folder, &self.seals));
        let has_only_waited = |claim: &Claim| claim.has_only_waited() && folder.roster.is_some();
        self.is_wary = convicting().any(has_only_waited)
            || on_disk.as_ref().or(in_memory.as_ref()).and_then(|claim| claim.life).is_some_and(|life| life.is_wary);
        match in_memory.as_ref().filter(is_latest) {
            Some(claim) if crate::types::planted!(cx, AnyFolderVerified) => Verdict::Verified(claim.anchor.incarnation),
            _ if !convicting().all(has_only_waited) => Verdict::Old,
            _ if self.is_wary => Verdict::Unknown,
            Some(claim) if !claim.open.contains_key(&claim.newest()) => Verdict::Verified(claim.anchor.incarnation),
            _ => Verdict::Unknown,
        }
    }

    /// Whether a record must be appended for the sake of the anchor on disk. That is tried once.
    pub fn are_overdue(&self, cx: &Context) -> bool {
        self.lags && cx.mono_us() >= self.overdue_us
    }

    /// The anchor that goes with this append.
    pub fn write(
        &mut self,
        cx: &mut Context,
        (cluster_name, roster): (&str, Option<&Roster>),
        (at, record, bytes): (DiskRange, &Record, &[u8]),
    ) -> AnchorWrite {
        self.seals.retain(|&segment, seal| segment == at.segment || seal.last_wave > record.floor);
        let mut seals = self.seals.clone();
        let seal = seals.entry(at.segment).or_default();
        *seal = seal.extended(at, record, bytes);
        let is_later = |tie: &Tie| roster.is_none_or(|own| tie.cluster == own.cluster && tie.version > own.version);
        let tie = self.tie.filter(|tie| (record.damaged || self.is_wary) && is_later(tie)).or(roster.map(Tie::of));
        let anchor = Anchor { cluster_name: cluster_name.into(), node: cx.me, incarnation: cx.incarnation, tie, seals };
        let is_counted = counts(roster, cx.me, cx.incarnation);
        let life = Life { is_counted, is_damaged: record.damaged, is_wary: self.is_wary };
        // A change of the members rests only on nodes that cannot forget it. And until the run counts, only the newest
        // segment shows that a folder is of its life.
        let is_durable = Some((tie.map(Tie::sides), life)) != self.durable.0
            || (at.offset == 0 && !is_counted)
            || cx.mono_us() >= self.durable.1;
        self.lags = false;
        if is_durable {
            self.overdue_us = cx.mono_us() + DURABLE_US.end;
        }
        let durable_us = is_durable.then(|| cx.mono_us() + cx.rng.random_range(DURABLE_US));
        let is_skipped = crate::types::planted!(cx, AnchorLags) && !is_durable;
        let bytes = if is_skipped { Default::default() } else { record::frame(&(&anchor, life), 0).into() };
        self.appending = Some(Appending { anchor, life, durable_us });
        AnchorWrite { bytes, is_durable }
    }

    pub fn on_synced(&mut self) {
        if let Some(Appending { anchor, life, durable_us }) = self.appending.take() {
            self.durable = durable_us.map_or(self.durable, |due_us| (Some((anchor.tie.map(Tie::sides), life)), due_us));
            self.lags = durable_us.is_none();
            (self.tie, self.seals) = (anchor.tie, anchor.seals);
        }
    }
}
