//! Bugs that tests can switch on, to show that the simulator's checks can fail.

#[cfg(feature = "planted-bugs")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Bug {
    /// A node acknowledges a fragment before it is synced.
    AckBeforeSync,
    /// A cell runs a wave without the frame of one cell upstream.
    FrameNotAwaited,
    /// A resent batch is applied again.
    RetryAppliedTwice,
    /// Sinks get a wave before it is saved.
    UnsavedWaveEmitted,
    /// A snapshot does not wait for a fresh wave.
    StaleSnapshot,
    /// A resumed sink misses the first wave.
    ResumeSkipsWave,
    /// A runner keeps waves that the new leader's log does not have.
    NoRollback,
    /// A checkpoint leaves out the writers' receipts.
    ReceiptsNotCheckpointed,
    /// An election believes restarted nodes like any other.
    RestartedNodesTrusted,
    /// Wave time follows the leader's clock, also backwards.
    ClockFollowed,
    /// A cell that lost a runner gets no new one.
    NoRepair,
    /// A block counts as saved on the leader and one other node.
    SavedOnTwoNodes,
    /// A block counts as saved on a majority, though it takes `k` more to rebuild it.
    CodeIgnoredInQuorum,
    /// A new leader drops the blocks that it does not know to be saved.
    TailNotRecovered,
    /// A shard offers a blob to the leader before it is saved.
    BlobOfferedUnsaved,
    /// An anchor in memory verifies a restart, whatever is in the folder.
    AnyFolderVerified,
    /// The anchor in memory is written only as often as the one on disk.
    AnchorLags,
    /// After a power cut, the anchor on disk is not looked at.
    DiskAnchorIgnored,
    /// Restarted nodes count at once though some members are unheard.
    NoFence,
    /// A runner releases a wave without its twin's word.
    TwinNotAwaited,
    /// A new runner votes on the waves from before a juror left.
    NewcomerVotesOnThePast,
    /// A leader takes the runners that it knows for all that ever ran a wave.
    EarlierRunnersForgotten,
    /// Any later checkpoint completes a change of roster, though it rests on blobs from before.
    OldBlobsNotRenewed,
    /// A node deletes the log before the history, and with it blobs that are still in use.
    FloorIgnored,
    /// Twins save large states that differ in a way that no output shows.
    StatesDiffer,
    /// A node that is past its budget deletes its oldest history, though a named sink is owed it.
    OwedHistoryDeleted,
    /// A node is a replica whatever stripes it lacks.
    LackingNodesAreReplicas,
    /// A change of the members does not wait for the new side to hold the stripes.
    StripesNotHandedOver,
    /// A node counts as holding the fragments that an earlier run of it has listed.
    EarlierRunsHold,
    /// Nodes delete fragments by the catalog of a checkpoint that is not saved yet.
    UnsavedCatalogSweeps,
    /// Consumers keep what lost jurors have released, though the log lacks it.
    NoRetrial,
    /// A node deletes history in too wide a code before enough others have the new one.
    OldCodeFreedEarly,
    /// A node is a replica though it lacks history that is not covered without it.
    UncoveredHistoryExcused,
    /// Fragments of a wave count together whatever their codes.
    CodesNotCompared,
    /// The leader logs a batch that it sends on to its writer's shard.
    MovedBatchCounted,
    /// A writer is lent without its receipts.
    ReceiptsNotLent,
}

#[cfg(feature = "planted-bugs")]
impl Bug {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

#[cfg(feature = "planted-bugs")]
macro_rules! planted {
    ($cx:expr, $bug:ident) => {
        $cx.settings.bug == Some($crate::types::Bug::$bug)
    };
}

#[cfg(not(feature = "planted-bugs"))]
macro_rules! planted {
    ($cx:expr, $bug:ident) => {{
        let _ = &$cx;
        false
    }};
}

pub(crate) use planted;
