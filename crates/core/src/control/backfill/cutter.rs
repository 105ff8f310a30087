//! A member's part in a repair: it reads one stretch at a time, and sends the takers their fragments of it.

use super::bursts::Bursts;
use super::recode::Recoded;
use super::stretch::Stretch;
use crate::context::Context;
use crate::context::job::JobId;
use crate::protocol::backfill::Portion;
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{FollowerMessage, Message};
use crate::protocol::repair::{RepairOrder, RepairOutcome};
use crate::protocol::view::View;
use crate::types::NodeId;
use crate::types::roster::Roster;

#[derive(Default)]
pub struct Cutter {
    work: Option<(RepairOrder, CutterStep)>,
    bursts: Bursts,
}

enum CutterStep {
    Waiting,
    Cutting(Stretch),
    /// The leader hears of it once all is sent.
    Sending(RepairOutcome),
    Told(RepairOutcome),
}

impl Cutter {
    /// The leader repeats an order until it has the outcome.
    pub fn on_order(&mut self, order: RepairOrder) {
        match &mut self.work {
            Some((known, step)) if (known.roster, known.token) == (order.roster, order.token) => {
                if let CutterStep::Told(outcome) = *step {
                    *step = CutterStep::Sending(outcome);
                }
            }
            _ => {
                self.bursts.queue.clear();
                self.work = Some((order, CutterStep::Waiting));
            }
        }
    }

    fn stretch(&self) -> Option<&Stretch> {
        if let Some((_, CutterStep::Cutting(stretch))) = &self.work { Some(stretch) } else { None }
    }

    pub fn is_fetching(&self, token: u64) -> bool {
        self.stretch().is_some_and(|stretch| stretch.is_fetching(token))
    }

    pub fn on_fetched(&mut self, view: &View, from: NodeId, fragments: Vec<Fragment>) {
        if let Some((_, CutterStep::Cutting(stretch))) = &mut self.work {
            stretch.on_fetched(view, from, fragments);
        }
    }

    pub fn on_recoded(&mut self, cx: &mut Context, job: JobId, recoded: Recoded) {
        let Some((order, step)) = &mut self.work else { return };
        let CutterStep::Cutting(stretch) = step else { return };
        let Some(cut) = stretch.on_recoded(job, recoded, order) else { return };
        cx.repair.spend(cut.bytes + cut.portions.iter().map(Portion::weight).sum::<usize>());
        self.bursts.queue = cut.portions.into();
        *step = CutterStep::Sending(match cut.waves {
            0 => RepairOutcome::Missing { wave: order.first, for_good: false, has_timed_out: false },
            waves => RepairOutcome::Sent { waves, bytes: cut.bytes },
        });
    }

    pub fn on_taken(&mut self, taker: NodeId, token: u64) {
        self.bursts.on_taken(taker, token);
    }

    pub fn flush(&mut self, cx: &mut Context, view: &View, roster: &Roster) {
        self.work.take_if(|(order, _)| order.roster.0 < view.term);
        let Some((order, step)) = &mut self.work else { return };
        // Only a search among the leader's members can show a wave to be lost.
        if matches!(step, CutterStep::Waiting)
            && roster.version >= order.roster
            && (order.is_urgent || cx.repair.is_open())
        {
            *step = CutterStep::Cutting(Stretch::start(cx, view, order));
        }
        if let CutterStep::Cutting(stretch) = step
            && let Some(missing) = stretch.poll(cx, view, order)
        {
            *step = CutterStep::Sending(missing);
        }
        if let CutterStep::Sending(outcome) = *step {
            self.bursts.flush(cx, view);
            if self.bursts.is_done() {
                cx.send(view.leader, Message::ToLeader(view.term, FollowerMessage::Repaired(order.token, outcome)));
                *step = CutterStep::Told(outcome);
            }
        }
    }
}
