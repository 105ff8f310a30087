//! Everything that nodes say to each other.

use super::Command;
use super::backfill::{CutOrder, StretchStart};
use super::blob::{BlobFragment, BlobMessage, BlobRef};
use super::block::{NamedReader, Quiet};
use super::bookmark::{Bookmark, Bracket};
use super::carry::StoredCell;
use super::erasure;
use super::fingerprints::{Fingerprints, Recorded};
use super::fragment::Fragment;
use super::holdings::{Holdings, LogEnd};
use super::interim::InterimState;
use super::loans::{LoanNews, Owner};
use super::repair::{RepairMessage, RepairOrder, RepairOutcome, Stock};
use super::scan::{ScanId, ScanReply, ScanRequest};
use super::sharding::{Shard, Stamp};
use super::state::CellState;
use super::stream::{Course, Flow, Pull, Stream};
use super::stripe::{Audited, CodeOrder, Digest, Listing, Sealing, StripeVerdict};
use super::stripe_fragment::StripeMessage;
use super::view::{DiskGrant, Footing, Marks, View};
use crate::health::{MemoryUse, Symptoms};
use crate::program::cell_set::CellSet;
use crate::program::change_log::ChangeLog;
use crate::program::moves::Transfer;
use crate::program::plan::CellId;
use crate::program::regions::Regions;
use crate::program::{Apply, Code, PackedProgram};
use crate::types::roster::{Incarnation, Roster, RosterVersion, Testimony};
use crate::types::tie::Invitation;
use crate::types::turnout::OverloadMessage;
use crate::types::{Micros, NodeId, Now, Profile, Receipt, Refusal, Release, Term, Version, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use wavefront_graph::{SignalId, Stoppage};

#[derive(Clone, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Message {
    // Finding the cluster.
    Hello(Hello),
    /// This run of the receiver is to sync the invitation, and say hello with it.
    Invite(Invitation, Incarnation),
    /// The receiver cannot be a member, for this reason.
    Reject(String),
    /// The receiver is drained and out of the roster.
    Farewell {
        incarnation: Incarnation,
    },

    /// The receiver's roster is so old that nothing that it says is heard. This one has replaced it.
    Outgrown {
        roster: Arc<Roster>,
        checkpoint: Wave,
    },

    // Elections.
    /// From one keeper to the others: this term's heartbeat is late.
    Missed(Term),
    /// Most keepers say so.
    Vacant(Term),
    Probe {
        token: u64,
        rank: usize,
        roster: RosterVersion,
        /// The last term whose leader is known to have resigned.
        resigned: Option<Term>,
        /// The term whose leader has asked for this bid, and leads on meanwhile.
        succeeds: Option<Term>,
    },
    Probed(Probed),
    /// A candidate has given up its bid, so nobody need stand by it.
    Withdrawn(Term),
    Prepare {
        term: Term,
        have: Holdings,
        roster: RosterVersion,
        within_us: Micros,
    },
    Promise(Promise),
    /// The receiver is to sync this roster of the candidate's term, which names the runs that promised.
    Fence {
        roster: Arc<Roster>,
        checkpoint: Wave,
        within_us: Micros,
    },
    Fenced(Term, Incarnation),
    /// An operator vouches for the disk of this run.
    Vouch(Incarnation),
    /// The sender has promised this term, and so ignores the receiver's.
    Outranked(Term),

    FromLeader(Term, LeaderMessage),
    ToLeader(Term, FollowerMessage),

    // Ingest shards.
    ToPrimary(Shard, ToPrimary),
    FromPrimary {
        ticket: u64,
        answers: Vec<Answer>,
    },
    Blob(BlobMessage),
    Stripe(StripeMessage),

    // Old blocks.
    Fetch {
        token: u64,
        /// How many nodes are asked at once.
        asked: usize,
        first: Wave,
        last: Wave,
    },
    Fetched {
        token: u64,
        fragments: Vec<Fragment>,
    },

    // Frames.
    Pull(Stream, Pull),
    Stop(Stream),
    Flow(Stream, Flow),

    Scan(ScanId, ScanRequest),
    Scanned(ScanId, CellId, ScanReply),

    /// Since version 6.
    Repair(RepairMessage),
    /// Since version 6.
    Overload(OverloadMessage),
    /// It only opens the link's window. Since version 6.
    Padding(Bytes),
    /// It goes before the answer to a probe. Since version 7.
    LogEnd(LogEnd),
}

#[derive(Clone, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum LeaderMessage {
    Heartbeat(Heartbeat),
    Roster {
        roster: Arc<Roster>,
        checkpoint: Wave,
        floor: Wave,
    },
    View(Arc<View>),
    /// The one in force.
    Program(PackedProgram),
    /// With the present cell that each of its cells continues.
    NextProgram(PackedProgram, Vec<Option<CellId>>),
    Transfer(Box<TransferOrder>),
    /// A fragment to sync.
    Store {
        fragment: Fragment,
        attempt: u64,
    },
    /// For a root to turn into the fragments and shares of its group.
    Spread(Box<Spread>),
    /// Only version 5 sent it.
    Refill {
        fragments: Vec<Fragment>,
        blob_fragments: Vec<BlobFragment>,
        attempt: u64,
    },
    /// The state of a cell at the latest checkpoint.
    Seed(Seed),
    /// The same for a runner that goes on, and looks for its pages.
    Latest(Seed),
    Write(WriteOrder),
    /// Asks for the root of a cell's state at this checkpoint.
    WantRoot(CellId, Wave),
    Answers {
        ticket: u64,
        answers: Vec<Answer>,
    },
    /// The answer will take a while.
    Working {
        ticket: u64,
    },
    /// The serial of the listing that the leader has of the receiver's run, and a verdict that this may lack.
    Heard(Option<u64>, Option<StripeVerdict>),
    Code(CodeOrder),
    Resign {
        /// The node that it has asked to take over, unless that has had its time.
        heir: Option<NodeId>,
    },
    /// The receiver is to take over.
    Succeed,
    /// The receiver is to read all that it holds, once for each number. From version 5 on.
    Audit(u64),
    /// Only version 5 sent it.
    Cut(Box<CutOrder>),
    /// The epoch of the program that is still to come, if one is. Since version 5.
    StillOffered(Option<u64>),
    /// It goes with each heartbeat and view. Since version 5.
    Recorded(Recorded),
    /// All that the log has of a cell, with the wave that is saved. Since version 5.
    Fingerprints(Course, Wave, Fingerprints),
    /// Since version 6.
    Repair(Box<RepairOrder>),
    /// Since version 6.
    Misfits(Vec<Misfit>),
    /// The leader lacks the codes that the receiver's last stock amends. Since version 7.
    WantStock,
    /// The waves whose first cut needs no other beside it. Since version 7.
    Surplus(super::cuts::Runs),
}

#[derive(Clone, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum FollowerMessage {
    Report(Report),
    Listing(Arc<Listing>),
    WantProgram,
    QuietSink(Quiet),
    /// Whether the node can run the program of this epoch.
    Fit(u64, Result<(), String>),
    WantSeed(CellId, Incarnation),
    WantLatest(CellId),
    Offer(Offer),
    /// This node reaches too few nodes to save a blob.
    Stranded,
    /// `base` is the checkpoint from which the runner started.
    Saving {
        generation: u32,
        cell: CellId,
        wave: Wave,
        base: Wave,
        saving: Saving,
    },
    Transfer {
        wave: Wave,
        number: usize,
        news: TransferNews,
    },
    /// Tickets rise. One that comes after a higher one is dropped, so a refusal stays true.
    Ask {
        incarnation: Incarnation,
        ticket: u64,
        question: Question,
        /// How long the gateway has had it.
        waited_us: Micros,
    },
    Audited(Audited),
    /// Only version 5 sent it.
    Cut(u64, StretchStart),
    /// Since version 5.
    MemoryUse(MemoryUse),
    /// Since version 5.
    Released(Course, Fingerprints),
    /// Since version 5.
    WantFingerprints(CellId),
    /// Since version 6.
    Stock(Arc<Stock>),
    /// With the order's token. Since version 6.
    Repaired(u64, RepairOutcome),
    /// It takes the place of `Offer` in version 6.
    LabelledOffer(Offer, Label),
    /// Since version 6.
    Loans(LoanNews),
    /// The hash of the program's file, and what has lately differed. It goes with each report while the graph has a
    /// user's kind. Since version 6.
    Build(Incarnation, u64, Option<TwinDifference>),
    /// With the program's generation. Since version 6.
    Interim(u32, InterimState),
    /// It takes the place of `Stock` in version 7.
    CodedStock(Arc<Stock>, super::codes::CodeNews, super::repair::HistoryRoom),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Seed {
    pub generation: u32,
    pub cell: CellId,
    pub wave: Wave,
    pub time_ms: u64,
    pub stored: StoredCell,
    /// Its reactors get longer up to this wave. A runner that has run out of time there starts again for that.
    pub patient_through: Wave,
    /// The number of the cell's jury, since the view may come later.
    pub jury: Wave,
}

/// A runner's word on its state at a checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub enum Saving {
    /// It has the state, whose root has this hash. A small one is sent by a twin.
    Held {
        hash: u128,
        is_large: bool,
    },
    Root(Bytes),
    /// It has so many bytes to write, which is more than its order allows.
    Needs(usize),
    /// It asks for new stripes, of these lengths.
    Stripes(Vec<(Digest, u32)>),
    /// It has saved a blob, and has more to save.
    Advanced,
    /// With the blobs that were saved for it.
    State {
        state: CellState,
        blobs: Vec<BlobRef>,
    },
    /// It has worked for so long on the waves since. Since version 7.
    Worked(Micros),
}

/// A runner is to make a transfer from its state after this wave, which is the last of the program with this epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct TransferOrder {
    pub epoch: u64,
    pub wave: Wave,
    pub number: usize,
    pub transfer: Transfer,
    /// Those of the cell's states at the latest checkpoint that have pages in stripes. Such pages stay where they are.
    pub previous: Vec<CellState>,
    /// For more bytes in blobs than this, it must ask first.
    pub allowed: usize,
    /// Blobs must be saved under this or a later one.
    pub roster: RosterVersion,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum TransferNews {
    /// It has so many bytes in blobs, which is more than the order allows.
    Needs(usize),
    /// A blob of it is saved.
    Advanced,
    /// With the blobs that were saved for it.
    Made(CellState, Vec<BlobRef>),
}

/// A runner is to write its state at this checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub struct WriteOrder {
    pub cell: CellId,
    pub wave: Wave,
    /// States of the latest checkpoint. What they have in blobs need not be written.
    pub previous: Vec<CellState>,
    pub renewal: Renewal,
    pub sealing: Sealing,
    /// For more bytes in blobs than this, it must ask first.
    pub allowed: usize,
    /// Blobs must be saved under this or a later one.
    pub roster: RosterVersion,
}

/// What is to be written again though it is stored: all from before `floor`, and so many of the oldest bytes from before `before`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Renewal {
    pub floor: Wave,
    pub before: Wave,
    pub bytes: usize,
}

impl Default for Renewal {
    fn default() -> Self {
        Self { floor: 0, before: Wave::MAX, bytes: 0 }
    }
}

impl Renewal {
    /// Whether something waits for the checkpoint, which therefore leaves even the blobs that are mostly dead.
    pub fn is_put_off(self) -> bool {
        self.before == 0
    }
}

/// Batches that were packed for `epoch`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ToPrimary {
    /// The primary's and the gateway's.
    pub incarnations: (Incarnation, Incarnation),
    pub stamp: Stamp,
    pub ticket: u64,
    pub epoch: u64,
    pub entries: Bytes,
}

/// A saved blob of batches, for the next wave.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    pub shard: Shard,
    pub blob_ref: BlobRef,
    pub stamp: Stamp,
    pub incarnation: Incarnation,
    /// Of the regions that are apart, those that each batch reaches, without repeats. It is empty if none is apart.
    pub reaches: Vec<Regions>,
}

/// What version 6 adds to an [`Offer`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Label {
    /// Those that the blob feeds.
    pub cells: CellSet,
    /// Whether the primary has had more batches than it could send, since its last offer.
    pub is_pressed: bool,
}

/// The longest that a cluster goes without a wave.
pub const IDLE_WAVE_US: Micros = 200_000;

/// What the nodes go by: the least time between two waves, how many writes are let in, and the code for blobs.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tempo {
    pub gap_us: Micros,
    /// The bytes of batches that each may hold, until those have their places in saved waves.
    pub credit: u32,
    pub k: usize,
    /// How many waves the smallest of the disks holds that a quorum needs.
    pub disk_waves: Wave,
    /// Whether long jobs are to give way, since some writes could have their results at once.
    pub has_live_writes: bool,
    /// Whether a checkpoint is about to begin.
    pub saves_soon: bool,
    /// The regions whose jobs are known to be long.
    pub yielding: Regions,
    /// Those for which the leader may keep batches waiting.
    pub apart: Regions,
    /// With shards, those that take no small batches, and no large ones.
    pub full: [Regions; 2],
    /// What the next leader starts with: how much is saved in a second, and how long a save takes.
    pub bytes_per_s: usize,
    pub save_us: Micros,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub profile: Profile,
    pub release: Release,
    pub incarnation: Incarnation,
    pub code: Code,
    /// The version of the one that it has.
    pub roster: Option<RosterVersion>,
    /// Its folder has none, but its anchor says that it was a member.
    pub had_roster: bool,
    /// The cluster that this was of, if it had other members.
    pub lost_cluster: Option<u64>,
    /// Its roster says that it is draining. With that disk it never joins again.
    pub is_leaving: bool,
    /// Before a founding: the address of the node that is to found the cluster, if it knows that.
    pub founder: Option<Arc<str>>,
    /// The one that it has synced.
    pub invitation: Option<Invitation>,
    pub is_forwarded: bool,
    pub wall_ms: u64,
}

impl Hello {
    /// Whether the node has been drained, by its own roster or by this one.
    pub fn is_of_leaver(&self, roster: Option<&Arc<Roster>>) -> bool {
        self.is_leaving
            || roster
                .zip(self.roster)
                .is_some_and(|(roster, own)| roster.has_drained(NodeId::of(&self.profile.address), own))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Probed {
    pub token: u64,
    pub testimony: Testimony,
    pub symptoms: Symptoms,
    pub promised: Term,
    pub checkpoint: Wave,
    /// If it is newer than the candidate's.
    pub roster: Option<Arc<Roster>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Promise {
    pub term: Term,
    pub testimony: Testimony,
    pub checkpoint: Wave,
    pub saved: Wave,
    /// As the last leader kept it.
    pub clock: Option<ClockReading>,
    pub wall_ms: u64,
    pub roster: Option<Arc<Roster>>,
    pub fragments: Vec<Fragment>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Heartbeat {
    pub marks: Marks,
    pub disk_grant: DiskGrant,
    /// The newest saved wave that all cells have released, and how long ago it was closed, if by this leader.
    pub output: Option<(Wave, Micros)>,
    /// Whether every cell is getting on, however far behind it is.
    pub are_cells_at_work: bool,
    /// Whether every cell has all its runners, and none of those is behind the others.
    pub are_twins_level: bool,
    pub clock: ClockReading,
    /// Wave time less the clocks.
    pub ahead_ms: i64,
    pub sent_us: Micros,
    /// Counts the heartbeats to all, so that a node can tell how many it misses.
    pub serial: u64,
    pub is_to_all: bool,
    /// The version of the latest view, if the receiver is not up in it and so is sent none.
    pub down_in: Option<u64>,
    /// The next heartbeat comes within this time.
    pub next_us: Micros,
    /// The longest round trip to a node, by which candidates take turns.
    pub round_trip_us: Micros,
    pub tempo: Tempo,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub incarnation: Incarnation,
    /// The roster that is synced, and the version of this term's view.
    pub roster: RosterVersion,
    pub view: u64,
    pub synced_attempts: Vec<u64>,
    /// The latest heartbeat's `sent_us`, and how long ago it came.
    pub echo_us: Micros,
    pub held_us: Micros,
    pub wall_ms: u64,
    /// How long its process has run.
    pub uptime_us: Micros,
    pub symptoms: Symptoms,
    /// Whether it has sinks, and so must hear at once when a wave is saved.
    pub is_watching: bool,
    /// Whether its writers are owed a turn.
    pub is_set_back: bool,
    /// Of the program that the node runs in this term.
    pub generation: Option<u32>,
    pub runners: Vec<RunnerReport>,
    pub is_damaged: bool,
    pub footing: Footing,
    /// How many waves its disk holds, as far as that matters.
    pub disk_waves: u16,
    pub whole_through: Wave,
    /// The most nodes that it takes to rebuild any of that.
    pub widest_k: usize,
    pub gap: Option<(Wave, Wave)>,
    pub disk: DiskReport,
    /// A wave of the history that no member could supply to this node.
    pub unreadable_wave: Option<Wave>,
    /// No member could supply a state's blob that was kept with this wave.
    pub lost_wave: Wave,
}

/// It changes about once for each segment or checkpoint.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskReport {
    /// About how many bytes its segments may take.
    pub room: u64,
    /// The disk is filling, and would be better off without the waves up to this one.
    pub crowded_through: Wave,
    /// Beside the waves up to the first there is no room to write all state again, and beside the second none for more writes.
    pub tight_through: Wave,
    pub full_through: Wave,
    /// The waves up to this one are deleted. Those up to the second went for `history_disk_bytes`, whoever needed them.
    pub dropped_through: Wave,
    pub exceeded_through: Wave,
    /// Some leader has let go of the waves up to this one, so any node may have deleted them.
    pub expired_through: Wave,
    /// It has no room for old history before a checkpoint of this wave or a later one.
    pub wanted_checkpoint: Wave,
    /// Blobs from before this wave have rotted on it.
    pub wanted_floor: Wave,
    /// So much of it is kept for the latest checkpoint's blobs that those should be renewed sooner.
    pub wants_renewal: bool,
    /// Little more room is left than it is to keep for a renewal that is put off.
    pub crowds_renewal: bool,
    /// It has lately refused a write, or is frozen.
    pub is_failing: bool,
    /// It had no room for the last block that it was sent.
    pub is_full: bool,
    /// It is full, and has less than half of its reserve left.
    pub is_reserve_low: bool,
    /// Its last append has failed, or hangs.
    pub is_stuck: bool,
    /// What named sinks are owed leaves it no room to write all state again.
    pub is_tight: bool,
    /// The latest that the node knows, and how many 255ths of the usable room are then empty or hold only history.
    pub checkpoint: Wave,
    pub free_part: u8,
    /// Likewise, without the history that named sinks are owed.
    pub spare_part: u8,
    /// So many of both hold blobs of unsaved checkpoints, and have yet to be swept.
    pub unswept_part: u8,
    /// So many hold what named sinks are owed in fragments that are no whole copies.
    pub coded_part: u8,
    /// Until it has no room for writes, if it is filling.
    pub minutes_left: Option<u32>,
}

impl DiskReport {
    /// The rest of a disk's room is kept for the record of a later checkpoint, and as its reserve.
    pub fn usable_of(room: u64) -> u64 {
        room / 16 * 15
    }

    /// What writes may yet take of it, beside so much that cannot be deleted and a whole checkpoint.
    pub fn left_of(room: u64, kept: u64, state: u64) -> u64 {
        Self::usable_of(Self::usable_of(room)).saturating_sub(kept.saturating_add(state))
    }

    /// What history may take of it.
    pub fn budget_of(room: u64) -> u64 {
        room / 8 * 7
    }

    /// Where writes stop, if named sinks are owed so much of a budget.
    pub fn full_of(budget: u64) -> u64 {
        budget / 16 * 13
    }

    pub fn usable(&self) -> u64 {
        Self::usable_of(self.room)
    }

    fn bytes(&self, parts: u8) -> u64 {
        self.usable() / u64::from(u8::MAX) * u64::from(parts)
    }

    pub fn free(&self) -> u64 {
        self.bytes(self.free_part)
    }

    pub fn spare(&self) -> u64 {
        self.bytes(self.spare_part)
    }

    pub fn coded(&self) -> u64 {
        self.bytes(self.coded_part)
    }

    pub fn unswept(&self) -> u64 {
        self.bytes(self.unswept_part)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RunnerReport {
    pub cell: CellId,
    /// The last wave that it has run, and the last that it has let its consumers have.
    pub wave: Wave,
    pub released: Wave,
    /// Whether it waits for a twin before it does.
    pub is_paired: bool,
    /// Whether its next wave has the longer time-out.
    pub is_patient: bool,
    /// For how long its present job has run.
    pub busy_us: Micros,
    /// For one wave: the time spent running it, and that with the wait for a thread.
    pub work_us: Micros,
    pub turnaround_us: Micros,
    /// Waves that could run but have not.
    pub backlog: u64,
    /// The last two, for only those waves that bring it something. And the time spent running any other.
    pub fed_us: Micros,
    pub fed_backlog: u64,
    pub empty_us: Micros,
    /// Whether some wave has lately taken longer than a burst.
    pub had_long_wave: bool,
    /// Whether it has only standard kinds, which always finish.
    pub is_standard: bool,
    /// Whether a job is packing its state for a checkpoint.
    pub is_sealing: bool,
    pub stuck: Option<Stuck>,
    /// The members have too little left of the state that it is to start from.
    pub is_state_lost: bool,
    pub unsaved: wavefront_graph::Unsaved,
    /// As of the last checkpoint that it has passed.
    pub readings_set_aside: Option<u64>,
}

/// A runner's word that it will never release this wave, unless it is only [in doubt](Self::is_doubt).
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Stuck {
    pub reactor: SignalId,
    pub wave: Wave,
    pub failure: Failure,
    /// No earlier runner in its process has run that wave to its end.
    pub is_first: bool,
    /// Its job ran out of time. One that crashed would only do so again at once.
    pub has_timed_out: bool,
}

impl Stuck {
    /// One ballot differs from the runner's, and the one that would decide is late. It proves nothing.
    pub fn doubt(reactor: SignalId, wave: Wave) -> Self {
        Self { reactor, wave, failure: Failure::Disagreed, is_first: false, has_timed_out: true }
    }

    pub fn is_doubt(&self) -> bool {
        self.failure == Failure::Disagreed && self.has_timed_out
    }

    pub fn differs(&self) -> bool {
        !matches!(self.failure, Failure::Unfinished { .. })
    }

    pub fn is_worth_retrying(&self) -> bool {
        matches!(self.failure, Failure::Unfinished { was_patient: false, .. })
    }

    /// Whether it should try again now, where no quarantine is possible.
    pub fn may_retry(&self) -> bool {
        self.is_worth_retrying() || (self.has_timed_out && !self.is_doubt())
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    /// The reactor did not return, so no twin has this runner's outputs either.
    Unfinished { cause: Stoppage, was_patient: bool, key: Option<u64> },
    /// The jury gave it another value, or none that two agree on.
    Disagreed,
    /// Its outputs are not those that the log has, and no ballot tells in which reactor.
    Deviated,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// Gets an answer for each batch.
    Writes {
        epoch: u64,
        entries: Bytes,
    },
    Command(Command, AsOf),
    Apply(Apply),
    Raise(Version),
    /// Asks for a wave that is later than all that were saved before, and for a named sink's position.
    Fresh {
        sink: Option<NamedReader>,
    },
    /// Asks for the last wave that is not after this time.
    Date(u64),
    /// Asks for a late checkpoint that is not after this wave.
    Locate(Wave),
    /// Asks for an early checkpoint that is not before this wave, or the present one. If there is none yet, one is
    /// taken, and the answer is `Fresh`, with the wave to ask for again.
    Seal(Option<Wave>),
    /// A writer has a batch of so many bytes. The answer is `Moved`, with its owner once the leader has weighed that.
    /// Only 0.6.0 asks it.
    Owner(Bytes, usize),
    /// With the holder of the token that asked for it. Since version 6.
    ApplyBy(Apply, String),
    /// Since version 6.
    ChangeLog,
    /// A gateway is past its share of the leader's lane, and holds these writers, each with a batch of so many bytes. The
    /// answers are as to `Owner` for each, and then `Share`. Since version 7.
    Crowd {
        writers: Vec<(Bytes, usize)>,
        /// All that it holds for that lane in small batches.
        held_bytes: usize,
    },
}

impl Question {
    /// Those whose owners it asks for.
    pub fn writers(&self) -> impl Iterator<Item = &Bytes> {
        let one = if let Self::Owner(writer, _) = self { Some(writer) } else { None };
        let many = if let Self::Crowd { writers, .. } = self { &writers[..] } else { &[] };
        one.into_iter().chain(many.iter().map(|(writer, _)| writer))
    }

    /// Its batches, if it has any.
    pub fn entries(&self) -> &[u8] {
        if let Self::Writes { entries, .. } = self { entries } else { &[] }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TwinDifference {
    pub epoch: u64,
    pub cell: CellId,
    pub stuck: Stuck,
}

/// A process that has another program than its twins, and has computed otherwise.
#[derive(Clone, Serialize, Deserialize)]
pub struct Misfit {
    pub node: NodeId,
    pub process: Incarnation,
    /// What it has differed in. It names a kind, and no signal, since any token may read the status.
    pub subject: String,
}

/// A wave that was saved before a command was sent, by the word of its client or else of the node that it came to.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum AsOf {
    Client(Wave),
    Node(Wave),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Answer {
    Saved(Receipt),
    Done,
    /// The wave from which the program is in force, and the dates of the latest edit.
    Applied(Wave, Option<wavefront_graph::Settlement>),
    Fresh {
        wave: Wave,
        position: Option<Wave>,
    },
    Located(Bookmark),
    Dated(Wave),
    /// The node that asked turns this into one of those two, by reading the log.
    Near(Box<Bracket>),
    Refused(Refusal),
    /// The batch has changed nothing, as its writer belongs elsewhere. Since version 6.
    Moved(Owner),
    ChangeLog(ChangeLog),
    /// The gateway may have so many bytes on their way to the leader. Since version 7.
    Share(usize),
}

/// A wave on its way through a group's root, with a list of who is owed what.
#[derive(Clone, Serialize, Deserialize)]
pub struct Spread {
    pub whole: Fragment,
    pub code: erasure::Code,
    pub attempt: u64,
    /// Each with its place in the roster, unless it keeps the whole.
    pub holders: Vec<(NodeId, Option<u16>)>,
    /// Each with its cell and the number of its pull, in this course.
    pub course: Option<Course>,
    pub runners: Vec<(NodeId, CellId, u16)>,
}

impl Spread {
    pub fn of(whole: &Fragment, code: erasure::Code, attempt: u64) -> Self {
        Self { whole: whole.clone(), code, attempt, holders: vec![], course: None, runners: vec![] }
    }
}

/// The median of the clocks. A message that was held up understates it, so of two the greater is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockReading {
    /// Rises when the median is set back, which outdates all earlier readings.
    pub set_back: Wave,
    /// Unix time in a message, and an offset from the steady clock while it is kept.
    pub ms: i64,
}

impl ClockReading {
    pub fn kept(self, now: Now) -> Self {
        Self { ms: now.clock_offset_ms(self.ms as u64), ..self }
    }

    pub fn shown(self, now: Now) -> Self {
        Self { ms: now.clock_ms(self.ms) as i64, ..self }
    }
}
