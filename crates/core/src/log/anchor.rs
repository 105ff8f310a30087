//! Anchors: notes outside the data folder of how far it had got, by which an old copy is known to be old.
//!
//! One is kept in the machine's memory and written after every sync, before anyone hears of that. A folder that has all
//! that it names has lost nothing, so the restarted node is *verified*. One is kept on disk and written now and then. It
//! outlasts a power cut, but can only show that a folder is old.
//!
//! A machine that is emptied or rolled back begins another *life*, which numbers its segments anew. So a higher segment
//! shows nothing until the folder is known to be of the anchor's life, or of a later one.
//!
//! No quorum rests on a run that has only *waited*: one without a sound folder, which does not count yet. So its anchor
//! keeps those that it found, and they judge the next folder, as when a volume is mounted late.

use crate::context::{AnchorWrite, Context, DiskRange};
use crate::store::record::{self, Record};
use crate::types::roster::Roster;
use crate::types::rules::{Incarnation, continues};
use crate::types::tie::{Invitation, Sides, Tie};
use crate::types::{ClusterId, Config, Micros, NodeId, StartError, Wave};
use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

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

/// It follows the life. Anchors of formats 2 and 3 have none.
#[derive(Default, Serialize, Deserialize)]
struct AnchorWaiting {
    /// The last anchors of runs that did more than wait.
    kept: BTreeSet<Bytes>,
    invitation: Option<Invitation>,
}

/// Whether the run has no sound folder, and does not count.
fn only_waits(anchor: &Anchor, life: Option<Life>) -> bool {
    anchor.tie.is_none() || life.is_some_and(|life| life.is_damaged && !life.is_counted)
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
    bytes: Bytes,
    kept: Vec<Claim>,
    invitation: Option<Invitation>,
}

impl Claim {
    fn read(bytes: &[u8]) -> Option<Self> {
        let (claim, AnchorWaiting { kept, invitation }) = Self::read_own(bytes)?;
        Some(Self { kept: kept.iter().filter_map(|it| Some(Self::read_own(it)?.0)).collect(), invitation, ..claim })
    }

    fn read_own(bytes: &[u8]) -> Option<(Self, AnchorWaiting)> {
        let body = record::unframe(bytes)?.1;
        let (anchor, rest) = postcard::take_from_bytes::<Anchor>(body).ok()?;
        let (life, rest) = postcard::take_from_bytes(rest).map_or((None, &[][..]), |(life, rest)| (Some(life), rest));
        let (open, bytes) = (anchor.seals.clone(), Bytes::copy_from_slice(&bytes[..record::HEADER_BYTES + body.len()]));
        let claim = Self { anchor, life, open, bytes, kept: vec![], invitation: None };
        Some((claim, postcard::from_bytes(rest).unwrap_or_default()))
    }

    fn on_sealed(&mut self, segment: u64, seal: Seal) {
        if self.open.get(&segment) == Some(&seal) {
            self.open.remove(&segment);
        }
        self.kept.iter_mut().for_each(|claim| claim.on_sealed(segment, seal));
    }

    fn newest(&self) -> u64 {
        self.anchor.seals.keys().next_back().copied().unwrap_or(0)
    }

    fn has_only_waited(&self) -> bool {
        only_waits(&self.anchor, self.life)
    }

    /// Those that know of the folder which the node should have.
    fn informed(&self) -> &[Self] {
        if self.has_only_waited() { &self.kept } else { std::slice::from_ref(self) }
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
pub enum AnchorVerdict {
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
    /// A member's folder has come to a machine whose node had never run with one, and the node has not voted since. It may
    /// be the latest or any copy, so it counts as damaged. Only the anchors note that, since an operator who knows better
    /// removes them.
    pub is_wary: bool,
    /// What a run that only waits has its anchors keep.
    kept: BTreeSet<Bytes>,
    /// The founding that this folder was made for, if it has lost nothing since.
    pub invitation: Option<Invitation>,
    /// What is in the anchor on disk, and when that is next written.
    durable: (Option<Essence>, Micros),
    /// When the anchor on disk must catch up, even if there is nothing to append.
    overdue_us: Micros,
    lags: bool,
    appending: Option<AnchorAppend>,
}

/// What the anchor on disk never lags in.
type Essence = (Option<Sides>, Life, Option<Invitation>);

struct AnchorAppend {
    anchor: Anchor,
    essence: Essence,
    bytes: Bytes,
    durable_us: Option<Micros>,
}

impl Anchors {
    pub fn read(in_memory: &[u8], on_disk: &[u8]) -> Self {
        Self { in_memory: Claim::read(in_memory), on_disk: Claim::read(on_disk), ..Self::default() }
    }

    fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.in_memory.iter().chain(&self.on_disk).flat_map(|claim| claim.kept.iter().chain([claim]))
    }

    /// Call it before [`Self::judge`].
    pub fn name_a_cluster(&self) -> bool {
        self.claims().any(|claim| claim.anchor.tie.is_some())
    }

    pub fn on_loaded(&mut self, at: DiskRange, record: &Record, bytes: &[u8]) {
        self.on_sealed(at.segment, self.seal(at.segment).unwrap_or_default().extended(at, record, bytes));
    }

    /// Takes a segment's seal, as far as it is loaded.
    pub fn on_sealed(&mut self, segment: u64, seal: Seal) {
        self.seals.insert(segment, seal);
        self.in_memory.iter_mut().chain(&mut self.on_disk).for_each(|claim| claim.on_sealed(segment, seal));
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
        self.claims().any(|claim| claim.open.get(&segment).is_some_and(|claimed| *claimed != seal))
    }

    /// Whether this is the last segment that an anchor names, so that it may name only a part of it.
    pub fn end_in(&self, segment: u64) -> bool {
        self.claims().any(|claim| claim.newest() == segment)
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
    pub fn judge(
        &mut self,
        cx: &Context,
        config: &Config,
        folder: &Folder,
        segment: &mut u64,
    ) -> Result<AnchorVerdict, StartError> {
        let is_own = |claim: &Claim| claim.anchor.cluster_name == config.cluster && claim.anchor.node == cx.me;
        // Each run's first anchor goes to disk. So if the two differ, one has been passed by, or has come with a volume.
        let are_of_one_run = (self.in_memory.as_ref().zip(self.on_disk.as_ref()))
            .is_none_or(|(one, other)| continues(one.anchor.incarnation, other.anchor.incarnation));
        let (in_memory, on_disk) = (self.in_memory.take().filter(is_own), self.on_disk.take().filter(is_own));
        let claims = || in_memory.iter().chain(&on_disk);
        self.tie = claims().filter_map(|claim| claim.anchor.tie).max_by_key(|tie| tie.version);
        self.kept = claims().flat_map(Claim::informed).map(|claim| claim.bytes.clone()).collect();
        *segment = claims().map(|claim| claim.newest().saturating_add(1)).fold(*segment, u64::max);
        if crate::types::planted!(cx, DiskAnchorIgnored) && in_memory.is_none() {
            self.tie = None;
            return Ok(AnchorVerdict::Unknown);
        }
        let convicts = |claim: &&Claim| claim.convicts(folder, &self.seals);
        let is_untouched = !claims().any(|claim| convicts(&claim));
        self.invitation = claims().next_back().and_then(|claim| claim.invitation).filter(|_| is_untouched);

        // A run that has only waited knows nothing of another folder, so it yields to any anchor that does.
        let is_informed = |is_in_memory, claim: &Claim| {
            !claim.kept.is_empty() || (is_in_memory && !are_of_one_run && on_disk.is_some())
        };
        let mut judges = vec![];
        for (is_in_memory, claim) in [(true, &in_memory), (false, &on_disk)] {
            let Some(claim) = claim else { continue };
            match convicts(&claim) && is_informed(is_in_memory, claim) {
                true => judges.extend(claim.informed()),
                false => judges.push(claim),
            }
        }
        let convicting = || judges.iter().copied().filter(convicts);
        let ties = claims().filter(convicts).chain(convicting()).filter_map(|claim| claim.anchor.tie);
        if let Some(own) = folder.roster.map(|roster| ClusterId(roster.cluster))
            && let Some(other) = ties.map(|tie| ClusterId(tie.cluster)).find(|&other| other != own)
        {
            return Err(StartError::AnchorOfOtherCluster { folder: own, anchor: other });
        }
        let has_only_waited = |claim: &Claim| claim.has_only_waited() && folder.roster.is_some();
        self.is_wary = convicting().any(has_only_waited)
            || claims().next_back().and_then(|claim| claim.life).is_some_and(|life| life.is_wary);
        Ok(match in_memory.as_ref().filter(|_| are_of_one_run) {
            Some(claim) if crate::types::planted!(cx, AnyFolderVerified) => {
                AnchorVerdict::Verified(claim.anchor.incarnation)
            }
            _ if !convicting().all(has_only_waited) => AnchorVerdict::Old,
            Some(claim) if is_untouched && !self.is_wary && !claim.open.contains_key(&claim.newest()) => {
                AnchorVerdict::Verified(claim.anchor.incarnation)
            }
            _ => AnchorVerdict::Unknown,
        })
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
        let essence = (tie.map(Tie::sides), life, self.invitation);
        let is_durable =
            Some(essence) != self.durable.0 || (at.offset == 0 && !is_counted) || cx.mono_us() >= self.durable.1;
        self.lags = false;
        if is_durable {
            self.overdue_us = cx.mono_us() + DURABLE_US.end;
        }
        let durable_us = is_durable.then(|| cx.mono_us() + cx.rng.random_range(DURABLE_US));
        let is_skipped = crate::types::planted!(cx, AnchorLags) && !is_durable;
        let kept = if only_waits(&anchor, Some(life)) { self.kept.clone() } else { BTreeSet::new() };
        let (keeps_earlier, waiting) = (!kept.is_empty(), AnchorWaiting { kept, invitation: self.invitation });
        // Any program must be able to read an anchor, so it only ever gains fields at its end.
        let body = |bytes| crate::types::encode_onto(&(&anchor, life, waiting), bytes);
        let bytes = Bytes::from(record::frame(crate::types::Version::FIRST, 0, body));
        self.appending = Some(AnchorAppend { anchor, essence, bytes: bytes.clone(), durable_us });
        AnchorWrite { bytes: if is_skipped { Bytes::new() } else { bytes }, is_durable, keeps_earlier }
    }

    pub fn synced_invitation(&self) -> Option<Invitation> {
        self.durable.0?.2
    }

    pub fn on_synced(&mut self) {
        if let Some(AnchorAppend { anchor, essence, bytes, durable_us }) = self.appending.take() {
            self.durable = durable_us.map_or(self.durable, |due_us| (Some(essence), due_us));
            if !only_waits(&anchor, Some(essence.1)) {
                self.kept = [bytes].into();
            }
            self.lags = durable_us.is_none();
            (self.tie, self.seals) = (anchor.tie, anchor.seals);
        }
    }
}
