//! A cluster's first checkpoint. A restored one may be of any size, so its states go into blobs and stripes before
//! anyone leads.
//!
//! Meanwhile the nodes sync an *invitation*. If they lose power before they get the roster, that tells their folders from
//! emptied ones.

use crate::context::Context;
use crate::context::job::Task;
use crate::control::sequencing::clock::Clock;
use crate::control::stripes::FirstStripes;
use crate::log::election::campaign::Clocks;
use crate::log::store::Store;
use crate::program::{Genesis, Past, Program};
use crate::protocol::blob::{BlobRef, Kept, Key};
use crate::protocol::block::{Blobs, Block, CheckpointChunk, LogCommand, TermLineage};
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{Hello, Message};
use crate::protocol::sharding::Sharding;
use crate::protocol::state::CellState;
use crate::protocol::view::View;
use crate::store::Deposits;
use crate::store::packing::{Limits, PackState};
use crate::store::quorum::COPIED_BYTES_MAX;
use crate::store::stripe_coder::StripeCoder;
use crate::types::roster::Roster;
use crate::types::rules::continues;
use crate::types::tie::Invitation;
use crate::types::timeout::{MEMORY_US, RETRY};
use crate::types::{Micros, NodeId, Term, Version};
use bytes::Bytes;
use rand::Rng;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use wavefront_graph::{Chunk, SavedState, WaveTime};

pub struct Foundation {
    pub(in crate::control) program: Arc<Program>,
    pub(in crate::control) roster: Arc<Roster>,
    pub(in crate::control) clocks: Clocks,
    past: Option<Past>,
    checkpoint: Checkpoint,
    blobs: Vec<(BlobRef, Vec<Chunk>)>,
    deposits: Deposits,
    pub stripes: FirstStripes,
    /// When it last logged how far those are.
    told_us: Micros,
    unnamed: VecDeque<BlobRef>,
    /// Those that have synced the invitation, and when the others are next sent it.
    invited: BTreeSet<NodeId>,
    invite_us: Micros,
    /// With every member up.
    view: View,
    /// The log's first blocks, once the blobs are saved.
    pub(in crate::control) blocks: Vec<Block>,
}

impl Foundation {
    pub fn new(cx: &mut Context, (genesis, roster, clocks): (Genesis, Roster, Clocks)) -> Self {
        let Genesis { nodes, program, cells, past } = genesis;
        cx.bus.set_version(Version::of(program.graph()));
        let (term, mut lineage, mut dedup_table, mut wave) =
            (roster.version.0, TermLineage::default(), DedupTable::new(cx.settings.busy_writers), 0);
        if let Some(past) = &past {
            wave = past.restart(Clock::first_ms(cx, &clocks, &roster)).wave;
            lineage.extend(wave, term);
            dedup_table = DedupTable::decode(&past.dedup_table).expect("the restore has encoded it");
        }
        let deduplicators = dedup_table.share_out(Sharding::new(&cx.settings, program.graph(), nodes, false));
        let (limits, mut blobs) = (Limits::new(&cx.settings, roster.members.len(), cells.len()), vec![]);
        let mut stripes = FirstStripes::new(&roster);
        let mut store = |saved: SavedState| {
            // A new cluster's states leave out all that starts afresh.
            if past.is_none() || limits.inlines(&saved) {
                return CellState::inline(&saved);
            }
            let (key, renewal) = (Key::for_state(wave, cx.rng.random()), Default::default());
            let stored = stripes.plan(cx, &roster, &saved);
            let packed = PackState { saved, stored, renewal, limits, key }.run(&Default::default(), &mut 0);
            blobs.extend(packed.blobs);
            packed.state
        };
        let checkpoint = Checkpoint {
            wave,
            floor: wave,
            time_ms: 0,
            lineage,
            earlier: vec![],
            program: program.pack(),
            since: 0,
            catalog: Arc::default(),
            carry: None,
            parting: vec![],
            changes: past.as_ref().map(|past| past.changes.clone()).unwrap_or_default(),
            dedup_table: dedup_table.encode(),
            cells: cells.into_iter().map(&mut store).collect(),
            deduplicators: deduplicators.into_iter().map(store).collect(),
        };
        let unnamed = blobs.iter().map(|(blob_ref, _)| blob_ref.clone()).collect();
        let view = View { term, leader: cx.me, up: roster.members.iter().map(|it| it.id).collect(), ..View::default() };
        let (roster, deposits) = (roster.into(), Deposits::new(blobs.clone()));
        let (invited, invite_us, blocks) = ([cx.me].into(), 0, vec![]);
        Self {
            program,
            roster,
            clocks,
            past,
            checkpoint,
            blobs,
            deposits,
            stripes,
            told_us: cx.mono_us(),
            unnamed,
            invited,
            invite_us,
            view,
            blocks,
        }
    }

    pub fn on_kept(&mut self, cx: &Context, from: NodeId, kept: Kept) {
        self.deposits.on_kept(cx, from, kept);
    }

    /// A run that its anchor has not verified may lack what the last one synced, so all is sent again.
    pub fn on_hello(&mut self, node: NodeId, hello: &Hello) {
        let incarnation = hello.incarnation;
        let is_new = |&at: &usize| !continues(self.roster.members[at].incarnation, incarnation);
        if let Some(at) = self.roster.position(node).filter(is_new).filter(|_| !self.is_laid()) {
            Arc::make_mut(&mut self.roster).members[at].incarnation = incarnation;
            self.deposits = Deposits::new(self.blobs.clone());
            self.invited.remove(&node);
        }
        self.invited.extend((hello.invitation == Some(self.invitation())).then_some(node));
    }

    fn invitation(&self) -> Invitation {
        Invitation { cluster: self.roster.cluster, wave: self.checkpoint.wave }
    }

    /// Returns whether a majority has synced the invitation.
    fn invite(&mut self, cx: &mut Context) -> bool {
        if cx.mono_us() >= self.invite_us {
            self.invite_us = cx.mono_us() + cx.allow(RETRY);
            for member in self.roster.members.iter().filter(|member| !self.invited.contains(&member.id)) {
                cx.send(member.id, Message::Invite(self.invitation(), member.incarnation));
            }
        }
        self.roster.spare(|_, member| self.invited.contains(&member.id)).is_some()
    }

    pub fn is_laid(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// Returns whether this node may lead. It first syncs the blocks itself, or else it could be stopped when others have
    /// the roster and nobody has a log.
    pub fn flush(&mut self, cx: &mut Context, store: &mut Store, coder: &mut StripeCoder) -> bool {
        let mut room = COPIED_BYTES_MAX.saturating_sub(self.deposits.bytes_under_way());
        self.deposits.flush(cx, &self.view, &self.roster, &mut room);
        self.stripes.flush(cx, &self.roster, coder);
        if cx.since(self.told_us) > MEMORY_US && self.past.is_some() && !self.is_laid() {
            let [done, all] = self.stripes.bytes().map(|bytes| bytes + self.deposits.bytes);
            let done = done - self.deposits.bytes_waiting();
            cx.info("restoring", format!("{} of {} MB are with the nodes", done / 1_000_000, all / 1_000_000));
            self.told_us = cx.mono_us();
        }
        if !self.is_laid()
            && self.invite(cx)
            && self.deposits.is_done()
            && let Some(catalog) = self.stripes.catalog(&self.roster, self.checkpoint.wave)
        {
            self.checkpoint.catalog = catalog.into();
            self.blocks = self.first_blocks(cx);
            store.adopt(cx, self.roster.clone(), self.checkpoint.wave);
            for (attempt, block) in (0..).zip(&self.blocks) {
                store.accept(Fragment::whole(block, block.origin), attempt);
            }
        }
        store.synced.roster == self.roster.version
    }

    /// The last holds the whole checkpoint, so whatever is saved after it can be recovered.
    fn first_blocks(&mut self, cx: &mut Context) -> Vec<Block> {
        let (clock_ms, checkpoint) = (Clock::first_ms(cx, &self.clocks, &self.roster), &mut self.checkpoint);
        let (first, origin) = (checkpoint.wave, self.roster.version.0);
        checkpoint.time_ms = self.past.as_ref().map_or(clock_ms, |past| past.restart(clock_ms).time_ms);
        if let Some(past) = &self.past {
            cx.info("restored", format!("wave {} of the backup is now wave {first}", past.end.wave));
        }
        let (nodes, cells, shards) =
            (self.roster.members.len(), checkpoint.cells.len(), checkpoint.deduplicators.len());
        let (graph_bytes, time_ms) = (checkpoint.program.bytes(), checkpoint.time_ms);
        cx.info(
            "founded",
            format!("{nodes} nodes, {cells} cells, {shards} ingest shards, a graph of {graph_bytes} bytes"),
        );
        let (mut blocks, time) = (Vec::<Block>::new(), WaveTime::from(time_ms).then(time_ms, clock_ms));
        while blocks.last().is_none_or(|last| last.chunk.is_none()) {
            let backup = self.past.as_ref().filter(|_| blocks.is_empty());
            let outage_ms = backup.map_or(0, |past| WaveTime::from(past.end.time_ms).then(time_ms, clock_ms).outage_ms);
            let states = crate::control::checkpoints::take_names(&mut self.unnamed, 0);
            let chunk =
                || CheckpointChunk { checkpoint: first, is_last: true, is_change: false, bytes: checkpoint.encode() };
            blocks.push(Block {
                wave: first + 1 + blocks.len() as u64,
                origin,
                parent: if blocks.is_empty() { Term::default() } else { origin },
                saved: first,
                time_ms,
                checkpoint: false,
                batches: Bytes::new(),
                log_commands: Vec::from_iter(LogCommand::of_time(WaveTime { outage_ms, ..time })),
                chunk: self.unnamed.is_empty().then(chunk),
                blobs: Blobs { states, ..Blobs::default() },
            });
        }
        blocks
    }
}
