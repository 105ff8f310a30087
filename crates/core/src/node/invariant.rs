//! What a checker may ask: what holds within each layer and between them, and what a leader has logged.

use super::Node;
use crate::program::batch::entries;
use crate::protocol::blob::Key;
use crate::protocol::erasure::Code;
use crate::protocol::fragment::Fragment;
use crate::protocol::stripe_fragment::FileName;
use crate::protocol::view::ClusterState;
use crate::store::record;
use crate::types::{NodeId, Term, Wave, holds};
use wavefront_graph::{RuleSet, WaveTime};

pub struct LoggedWave {
    pub wave: Wave,
    pub time: WaveTime,
    pub graph_id: u64,
    pub rule_set: RuleSet,
    /// Each with its writer and `seq`, in order. `None` if they are with the ingest shards.
    pub batches: Option<Vec<(Vec<u8>, u64)>>,
}

/// A block, or a blob that some block names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Piece {
    Block(Wave, Term),
    Blob(Wave, u64),
}

/// A fragment on a disk.
pub struct StoredFragment {
    pub piece: Piece,
    /// The `k` and `n` of its code, and its index, unless it is a whole copy.
    pub coding: Option<((u16, u16), u16)>,
    pub names: Vec<Piece>,
    /// Whether a repair has cut it.
    pub is_repaired: bool,
}

impl StoredFragment {
    /// Those that can be read in the bytes of a segment.
    pub fn all_in(segment: &[u8]) -> Vec<Self> {
        let blob = |key: &Key| Piece::Blob(key.until, key.id);
        let new = |piece, code: Code, index: Option<u16>, names| {
            let coding = index.filter(|_| code.k > 1).map(|index| ((code.k, code.n), index));
            Self { piece, coding, names, is_repaired: code.slot_of(index).is_some() }
        };
        let mut all = vec![];
        for record in record::intact(segment, 0, None).0 {
            let names = |it: &Fragment| it.blobs.iter().flatten().map(blob).collect();
            all.extend(
                record.fragments.iter().map(|it| new(Piece::Block(it.wave, it.origin), it.code, it.index, names(it))),
            );
            all.extend(record.blob_fragments.iter().map(|it| new(blob(&it.key), it.code, it.index, vec![])));
        }
        all
    }
}

impl Node {
    /// The blocks that disks keep, up to the latest checkpoint.
    pub fn saved_history(&self) -> impl Iterator<Item = Piece> {
        let kept = self.leader.as_ref().map_or(0, |leader| leader.kept());
        self.follower.current().into_iter().flat_map(move |ClusterState { view, marks, .. }| {
            (marks.kept.max(kept) + 1..=marks.checkpoint)
                .filter_map(|wave| Some(Piece::Block(wave, view.lineage.origin(wave)?)))
        })
    }

    pub fn term_led(&self) -> Option<Term> {
        self.leader.as_ref().map(|leader| leader.term)
    }

    /// A leader's waves after this one and after its checkpoint.
    pub fn log_after(&self, wave: Wave) -> impl Iterator<Item = LoggedWave> {
        self.leader.iter().flat_map(move |leader| {
            leader.blocks_after(wave).map(|block| {
                let batches = entries(&block.batches).map(|entry| (entry.writer.to_vec(), entry.seq));
                let batches = block.blobs.batches.is_empty().then(|| batches.collect());
                let (graph_id, rule_set) = (leader.program().graph_id(), leader.program().graph().rule_set());
                LoggedWave { wave: block.wave, time: block.time(), graph_id, rule_set, batches }
            })
        })
    }

    /// The version of a leader's roster, and whether no election can go by an earlier one any more.
    pub fn roster_led(&self) -> Option<((Term, u64), bool)> {
        self.leader.as_ref().map(|leader| leader.roster_in_force()).map(|(roster, is_saved)| (roster.version, is_saved))
    }

    /// The sets of members of which a leader needs a majority each.
    pub fn sides_led(&self) -> impl Iterator<Item = Vec<NodeId>> {
        self.leader.iter().flat_map(|leader| leader.roster_in_force().0.ids_by_side())
    }

    /// Whether this run would tell a leader that it holds that file.
    pub fn holds(&self, file: FileName) -> bool {
        self.cold.holds(file)
    }

    pub fn saved_stripes_led(&self) -> Option<crate::control::SavedStripes<'_>> {
        self.leader.as_ref()?.saved_stripes()
    }

    /// Names a condition that should hold after each [`Node::flush`], and does not. Its cost grows with the node's state.
    pub fn invariant(&self) -> Result<(), &'static str> {
        let promised = self.store.promised();
        holds!(self.follower.leader.is_none_or(|(_, term)| term <= promised));
        holds!(self.leader.as_ref().is_none_or(|leader| leader.term == promised));
        self.cx.bus.invariant()?;
        self.store.invariant()?;
        self.election.invariant()?;
        if let Some(cluster_state) = &self.follower.cluster_state {
            cluster_state.invariant()?;
            self.cells.invariant(self.cx.me, cluster_state)?;
        }
        self.primaries.invariant()?;
        self.sinks.invariant()?;
        self.inquiries.invariant()?;
        self.leader.as_ref().map_or(Ok(()), |leader| leader.invariant())
    }
}
