//! Takes the outcome of each job to the part of the node that asked for it.

use super::Node;
use crate::context::Output;
use crate::context::blob_cache::Join;
use crate::context::blob_loads::LoadBlob;
use crate::context::job::{Discard, Done, JobId};
use crate::context::stripe_cache::JoinStripe;
use crate::control::{Assemble, CarryOver, Pack, Recode};
use crate::dataflow::cell::CellBlueprint;
use crate::dataflow::extracts::MakePage;
use crate::dataflow::paging::{PageOut, PageSurvey, Warm};
use crate::dataflow::run::CellRun;
use crate::dataflow::saves::StateSeal;
use crate::dataflow::snapshots::EncodePart;
use crate::dataflow::succession::LayOut;
use crate::dataflow::transfers::FillTransfer;
use crate::history::replay::ReplayStep;
use crate::log::follower::Unpack;
use crate::log::store::{CheckSegments, Sift};
use crate::program::prepare::Prepare;
use crate::protocol::message::FollowerMessage;
use crate::store::packing::PackState;
use crate::store::sealing::PlanStripes;
use crate::store::stripe_coder::CutStripe;
use crate::types::Refusal;

impl Node {
    fn on_page_lost(&mut self, job: JobId, cause: String) {
        if self.foundation.is_some() {
            return self.cx.output(Output::Halt(Err(format!("cannot restore the backup: {cause}"))));
        }
        self.cx.blob_loads.on_loaded(job, None);
        self.cells.on_page_lost(&mut self.cx, job, &cause);
        self.leader.iter_mut().for_each(|leader| leader.on_page_lost(&mut self.cx, job, &cause));
        self.on_replayed(job, Err(Refusal::Unavailable(cause)));
    }

    /// Tells the leader once this node is ready for the program on offer.
    pub(super) fn prepare_for_change(&mut self) {
        if let Some(next) = self.follower.program(self.cells.succession.epoch)
            && self.cells.prepare_for(&mut self.cx, self.follower.cluster_state.as_ref(), next)
        {
            self.follower.tell_leader(&mut self.cx, FollowerMessage::Fit(next.epoch(), Ok(())));
        }
    }

    pub(super) fn on_laid_out(&mut self, job: JobId, blueprint: Option<Box<CellBlueprint>>) {
        self.cells.succession.on_laid_out(&mut self.cx, job, blueprint);
        self.prepare_for_change();
    }

    pub(super) fn on_done(&mut self, mut done: Done) {
        let (cx, job, took_us) = (&mut self.cx, done.id(), done.took_us);
        cx.bus.on_job_ended(job);
        if let Some(cause) = done.misreading() {
            return cx.output(Output::Halt(Err(cause)));
        }
        if let Some(cause) = done.lost_page() {
            return self.on_page_lost(job, cause);
        }
        if done.take::<Discard>().or_else(|| done.take::<PageOut>()).is_some() {
            return;
        }
        if let Some(ran) = done.take::<CellRun>() {
            let Some(cluster_state) = &self.follower.cluster_state else { return };
            self.cells.on_new_pages(job, done.new_pages);
            for (wave, key, answers) in self.cells.on_ran(cx, cluster_state, job, ran, (took_us, done.processor_us)) {
                self.primaries.on_answered(wave, key, answers);
            }
        } else if let Some(sealed) = done.take::<StateSeal>() {
            let Some(cluster_state) = &self.follower.cluster_state else { return };
            self.cells.on_sealed(cx, cluster_state, job, sealed);
        } else if let Some(joined) = done.take::<Join>() {
            cx.blob_cache.on_joined(joined, cx.now.mono_us);
        } else if let Some(joined) = done.take::<JoinStripe>() {
            cx.stripe_cache.on_joined(joined, cx.now.mono_us);
        } else if let Some(files) = done.take::<CutStripe>() {
            self.coder.on_cut(cx, files);
        } else if let Some(plan) = done.take::<PlanStripes>() {
            let Some(cluster_state) = &self.follower.cluster_state else { return };
            self.cells.on_planned(cx, cluster_state, job, plan);
        } else if let Some(content) = done.take::<LoadBlob>() {
            cx.blob_loads.on_loaded(job, Some(content));
        } else if let Some(found) = done.take::<PageSurvey>() {
            self.cells.warming.on_surveyed(found);
        } else if let Some(has_room) = done.take::<Warm>() {
            self.cells.warming.on_warmed(job, has_room);
        } else if let Some(verdicts) = done.take::<CheckSegments>() {
            self.store.on_scrubbed(cx, job, verdicts);
        } else if let Some(contents) = done.take::<Sift>() {
            self.store.on_sifted(cx, job, contents);
        } else if let Some(packed) = done.take::<PackState>() {
            self.cells.on_packed(cx, job, packed);
        } else if let Some(part) = done.take::<EncodePart>() {
            self.cells.on_encoded(job, &part);
        } else if let Some(page) = done.take::<MakePage>() {
            self.cells.extracts.on_made(cx, job, page);
        } else if let Some(filled) = done.take::<FillTransfer>() {
            self.cells.transfers.on_filled(cx, job, filled);
        } else if let Some(mut replayed) = done.take::<ReplayStep>() {
            if let Some(playback) = replayed.as_mut().ok().and_then(|(subject, _)| subject.playback()) {
                playback.on_new_pages(done.new_pages);
            }
            self.on_replayed(job, replayed);
        } else if let Some((epoch, program)) = done.take::<Unpack>() {
            match self.follower.on_unpacked(cx, epoch, program) {
                Ok(()) => self.adopt_cluster_state(),
                Err(reason) => cx.output(Output::Halt(Err(reason))),
            }
            self.prepare_for_change();
        } else if let Some(blueprint) = done.take::<LayOut>() {
            self.on_laid_out(job, Some(blueprint));
        } else if let Some(recoded) = done.take::<Recode>() {
            self.cutter.on_recoded(cx, job, recoded);
        } else if let Some(leader) = &mut self.leader {
            if let Some(block) = done.take::<Assemble>() {
                leader.on_assembled(cx, job, block);
            } else if let Some((checkpoint, bytes)) = done.take::<Pack>() {
                leader.on_packed(job, checkpoint, bytes);
            } else if let Some(bridge) = done.take::<Prepare>() {
                bridge.iter().for_each(|bridge| self.follower.learn(bridge.new.clone()));
                leader.on_prepared(cx, job, bridge, took_us);
            } else if let Some(carried) = done.take::<CarryOver>() {
                leader.on_carried(cx, job, carried, took_us);
            } else {
                unreachable!("every task has a branch here");
            }
        }
    }
}
