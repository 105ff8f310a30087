//! How a term begins: from a genesis, or from the log that an election has found.

use super::foundation::Foundation;
use super::timeline::Timeline;
use crate::context::Context;
use crate::control::Leader;
use crate::control::broadcast::heartbeats::Heartbeats;
use crate::control::changes::Changes;
use crate::control::checkpoints::Checkpoints;
use crate::control::checkpoints::interims::Interims;
use crate::control::members::membership::Membership;
use crate::control::members::peers::Peers;
use crate::control::runners::homes::Homes;
use crate::control::runners::placement::Placement;
use crate::control::runners::quarantine::Inspector;
use crate::control::runners::seeding::Seeding;
use crate::control::sequencing::clock::Clock;
use crate::control::sequencing::pace::Pace;
use crate::control::sequencing::replicator::Replicator;
use crate::control::sequencing::sequencer::Sequencer;
use crate::control::stripes::Stripes;
use crate::log::election::campaign::{Campaign, Clocks};
use crate::log::follower::Follower;
use crate::log::recovery::{Recovered, recover};
use crate::log::store::Store;
use crate::program::Program;
use crate::protocol::block::Block;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::message::Tempo;
use crate::protocol::view::{Footing, View};
use crate::types::roster::Roster;
use crate::types::rules::Mandate;
use crate::types::timeout::{LAG, Timeout};
use crate::types::{NodeId, Wave};
use std::sync::Arc;

/// It is suspect once it has taken twice as long as the quorum, and this.
const STRAGGLING: Timeout = Timeout::one_way(30_000);

/// What a leader starts from.
struct TermStart {
    roster: Roster,
    peers: Peers,
    checkpoint: Wave,
    /// All blocks after the checkpoint, of which those up to `saved` are known to be saved.
    blocks: Vec<Block>,
    saved: Wave,
    clocks: Clocks,
    /// Those that need not be unpacked.
    programs: Vec<Arc<Program>>,
    view: Option<Arc<View>>,
    tempo: Tempo,
}

impl Leader {
    pub fn found(cx: &mut Context, foundation: Foundation) -> Self {
        let Foundation { blocks, program, roster, clocks, .. } = foundation;
        let (roster, wave, programs, mut peers) =
            (Roster::clone(&roster), blocks[0].saved, vec![program], Peers::default());
        roster.members.iter().for_each(|member| peers.insert(member.id, member.incarnation, true, cx.mono_us()));
        let (view, tempo) = Default::default();
        let start = TermStart { roster, peers, checkpoint: wave, blocks, saved: wave, clocks, programs, view, tempo };
        Self::new(cx, start).expect("the checkpoint was made just now")
    }

    pub fn take_over(
        cx: &mut Context,
        store: &Store,
        follower: &Follower,
        campaign: &Campaign,
        mandate: Mandate,
    ) -> Result<Self, String> {
        let tally = &campaign.tally;
        let (term, checkpoint) = (store.promised(), store.checkpoint());
        let Recovered { mut blocks, saved } = recover(checkpoint, tally.fragments.iter().cloned());
        let saved = saved.max(tally.saved);
        if crate::types::planted!(cx, TailNotRecovered) {
            blocks.retain(|block| block.wave <= saved);
        }
        let next_wave = checkpoint + blocks.len() as Wave + 1;
        if next_wave <= saved {
            return Err(format!("the disks that hold wave {next_wave}: it was saved, and too little of it is left"));
        }
        let Some(last_roster) = store.roster() else { return Err("a roster".into()) };
        let roster = campaign.first_roster(last_roster, term, next_wave, mandate);

        let view = follower.cluster_state.as_ref().map(|cluster_state| cluster_state.view.clone());
        let (mut peers, election_us) = (Peers::default(), cx.since(tally.since_us));
        // The quorum is of the nearest, so a node that has not promised may only be far away.
        let lives = |node| tally.promised.contains_key(&node) || cx.bus.net.has_heard_since(node, campaign.sought_us);
        let last_zone = view.as_ref().and_then(|view| roster.member(view.leader)).map(|it| &it.profile.zone);
        let silent_zone =
            last_zone.filter(|&zone| roster.members.iter().all(|it| it.profile.zone != *zone || !lives(it.id)));
        for member in &roster.members {
            let was_up = view.as_ref().is_some_and(|view| view.is_up(member.id) && view.leader != member.id);
            let has_promised = tally.promised.contains_key(&member.id);
            let lives = lives(member.id);
            let heard_us = cx.mono_us().saturating_sub(if lives { 0 } else { LAG.base_us });
            peers.insert(
                member.id,
                member.incarnation,
                has_promised || (was_up && !tally.lost.contains(&member.id)),
                heard_us,
            );
            let peer = peers.get_mut(member.id).expect("it was inserted just now");
            peer.health.round_trip_us = cx.bus.net.round_trip_us(member.id).or((member.id == cx.me).then_some(0));
            peer.symptoms = tally.symptoms.get(&member.id).copied().unwrap_or_default();
            peer.is_straggler = !has_promised;
            let is_same_run = last_roster.member(member.id).is_some_and(|last| last.incarnation == member.incarnation);
            // The quorum is only a bare majority, so the last leader's word stands for the others while it is fresh.
            let is_trusted =
                has_promised || (follower.has_lately_seen_all(cx) && silent_zone != Some(&member.profile.zone));
            let known = view.as_ref().filter(|_| is_same_run && is_trusted);
            peer.footing = known.map(|view| view.footing(member.id)).unwrap_or_default().max(Footing::Voteless);
            if !lives {
                // Its answer takes a round trip, and a dial another.
                let left_us = (2 * campaign.round_trip_us).saturating_sub(cx.since(campaign.sought_us));
                let again_us = election_us.min(cx.allow(LAG).saturating_sub(cx.since(campaign.began_us)));
                peer.health.await_promise(cx.mono_us(), again_us.max(left_us) + cx.allow(STRAGGLING));
                // Queues delay some nodes, but hardly all that may have failed with the leader.
                if silent_zone == Some(&member.profile.zone) {
                    let within_us = again_us.max(left_us) + 2 * STRAGGLING.base_us;
                    peer.health.give_up_at(cx.mono_us() + within_us, cx.bus.net.slack);
                }
            }
        }
        peers.find_near();
        let (mut clocks, programs, tempo) = (tally.clocks.clone(), follower.programs().cloned().collect(), cx.tempo);
        clocks.former_ms = follower.time.former_ms;
        clocks.set_back = blocks.last().and_then(Block::set_back).unwrap_or_default();
        let start = TermStart { roster, peers, checkpoint, blocks, saved, clocks, programs, view, tempo };
        let mut leader = Self { timeline: Timeline::new(cx, campaign, next_wave), ..Self::new(cx, start)? };
        // Writers have a backlog by now. Until the other disks report, this one stands for them.
        leader.retention.on_report(cx.me, store.disk_report(cx));
        leader.review_credit(cx);
        cx.info(
            "elected",
            format!("round {}, from wave {next_wave}, saved {saved}, checkpoint {checkpoint}", term.round()),
        );
        if mandate != Mandate::Voters {
            cx.debug("elected_by_restarted_nodes", String::new());
        }
        Ok(leader)
    }

    pub fn on_late_promise(&mut self, cx: &Context, from: NodeId) {
        self.peers.get_mut(from).into_iter().for_each(|peer| peer.health.on_promise(cx.mono_us()));
    }

    fn new(cx: &mut Context, start: TermStart) -> Result<Self, String> {
        let TermStart { roster, mut peers, checkpoint: known, mut blocks, saved, clocks, programs, view, tempo } =
            start;
        // A change of program is in force if its block is in the log. All before that block was saved first.
        let changes = blocks.iter().filter_map(|block| block.chunk.as_ref()).filter(|chunk| chunk.is_change);
        let checkpoint = changes.map(|chunk| chunk.checkpoint).fold(known, Wave::max);
        // A checkpoint that is whole may have been saved, so its blobs stay. Disks may lack the room to write them again.
        let checkpoint = Checkpoint::whole_in(&blocks).filter(|&wave| wave <= saved).fold(checkpoint, Wave::max);
        blocks.retain(|block| block.wave > checkpoint);
        let found = Checkpoint::find(checkpoint, &blocks);
        let (mut latest, bookmark) = found.ok_or_else(|| match saved {
            0 => "the founder, as nothing was saved yet; if its disk is lost, empty the data folders".into(),
            _ => format!("the disks that hold the checkpoint of wave {checkpoint}"),
        })?;
        let program = match latest.program.find_among(programs) {
            Some(program) => program,
            // A node that cannot run the graph halts, as it would if a leader had sent it.
            None => (latest.program.unpack(&cx.kinds))
                .inspect_err(|cause| cx.output(crate::context::Output::Halt(Err(cause.clone()))))?,
        };
        latest.program.complete(&program);
        for zone in program.graph().outdated_zones() {
            cx.warn("zone_outdated", format!("this program has newer rules for {zone}: apply the graph again"));
        }
        let (mut dedup_table, shards) = (DedupTable::decode(&latest.dedup_table)?, latest.deduplicators.len());
        let (term, mut lineage) = (roster.version.0, latest.lineage.clone());
        let newest = Checkpoint::whole_in(&blocks).max().filter(|&wave| wave > checkpoint);
        let newest = newest.map(|wave| Checkpoint::require(wave, &blocks)).transpose()?;
        let last = blocks.last().map_or(checkpoint, |block| block.wave);
        let stripes = Stripes::new(cx, term, (newest.as_ref().unwrap_or(&latest), last), &peers);
        let backfill = crate::control::backfill::Backfill::new(cx, &blocks, &peers);
        let mut checkpoints = Checkpoints::new(cx, latest, bookmark, known, &blocks);
        let first_unsaved = blocks.iter().map(|block| block.wave).find(|&wave| wave > saved);
        for block in &blocks {
            // A commit or a drop releases nothing while it may yet be lost.
            if Some(block.wave) == first_unsaved {
                dedup_table.sinks.values().for_each(|&position| checkpoints.hold(position));
            }
            dedup_table.replay(block, crate::types::Version::of(program.graph()));
            lineage.extend(block.wave, block.origin);
        }
        dedup_table.sinks.values().for_each(|&position| checkpoints.hold(position));
        let time = blocks.last().map_or(checkpoints.latest.time_ms.into(), Block::time);
        lineage.extend(last + 1, term);

        let view = view.filter(|view| view.epoch == program.epoch());
        let homes = if view.is_none() { Homes::new(cx, &blocks) } else { Homes::default() };
        let (assignments, keepers) =
            view.map(|view| (view.assignments.clone(), view.keepers.clone())).unwrap_or_default();
        // Placement moves their cells, and drops no runner before another has caught up.
        let slow: Vec<NodeId> = peers.unwell(cx).map(|(node, _)| node).collect();
        slow.iter().for_each(|&node| peers.mark_slow(cx, node, "node_slow"));
        cx.bus.learn_roster(&roster);
        let mut leader = Self {
            term,
            sequencer: Sequencer::new(checkpoint, time.time_ms, lineage),
            delays: Default::default(),
            questions: Default::default(),
            turns: Default::default(),
            fences: crate::control::sequencing::fences::Fences::new(last),
            offers: Default::default(),
            lender: Default::default(),
            dedup_table,
            replicator: Replicator::new(cx, saved, tempo),
            pace: Pace::new(cx, &program, &blocks),
            clock: Clock::new(cx, (last, time), &clocks, &roster),
            checkpoints,
            interims: Interims::new(&blocks),
            changes: Changes::new(&program),
            membership: Membership::new(roster, last + 1, cx.mono_us()),
            peers,
            placement: Placement::new(cx, &program, shards, assignments, keepers),
            seeding: Seeding::new(cx, &program, &blocks),
            inspector: Inspector::new(&program, &blocks),
            builds: Default::default(),
            backfill,
            stripes,
            resignation: Default::default(),
            timeline: None,
            program,
            announced: Default::default(),
            heartbeats: Heartbeats::new(cx),
            retention: Default::default(),
            reserves: Default::default(),
            room: Default::default(),
            credit: Default::default(),
        };
        leader.stripes.on_saved(saved, None);
        leader.placement.homes = homes;
        leader.publish(cx);
        let old = blocks.drain(..blocks.partition_point(|block| block.wave <= saved));
        leader.sequencer.inherit(old.inspect(|block| leader.credit.count(block, block.batches.len())));
        blocks.into_iter().for_each(|block| leader.append(cx, block.clone(), vec![block.batches]));
        Ok(leader)
    }
}
