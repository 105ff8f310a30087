//! A member's part in a backfill: it does one stretch at a time for the leader.

use crate::context::Context;
use crate::context::job::JobId;
use crate::control::backfill::recode::{Cutting, Recoded};
use crate::control::backfill::stretch::{Stretch, StretchNews};
use crate::protocol::backfill::{CutOrder, StretchStart};
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{FollowerMessage, Message};
use crate::protocol::view::View;
use crate::types::{NodeId, Term};

#[derive(Default)]
pub struct RelayedCutter(Option<CutWork>);

struct CutWork {
    leader: (NodeId, Term),
    order: CutOrder,
    stretch: Stretch,
}

impl RelayedCutter {
    pub fn on_order(&mut self, cx: &mut Context, view: &View, order: CutOrder) {
        let is_sound = order.plan.suits(cx.bus.net.members.len());
        let stretch = Stretch::start(cx, view, order.first, order.last);
        self.0 = Some(CutWork { leader: (view.leader, view.term), order, stretch });
        if !is_sound {
            self.answer(cx, StretchStart::default());
        }
    }

    pub fn is_fetching(&self, token: u64) -> bool {
        self.0.as_ref().is_some_and(|work| work.stretch.is_fetching(token))
    }

    pub fn has_job(&self, job: JobId) -> bool {
        self.0.as_ref().is_some_and(|work| work.stretch.has_job(job))
    }

    pub fn on_fetched(&mut self, view: &View, from: NodeId, fragments: Vec<Fragment>) {
        if let Some(work) = &mut self.0 {
            work.stretch.on_fetched(view, from, fragments);
        }
    }

    pub fn on_recoded(&mut self, cx: &mut Context, recoded: Recoded) {
        if let Some(cut) = self.0.as_mut().and_then(|work| work.stretch.on_recoded(recoded)) {
            self.answer(cx, cut);
        }
    }

    pub fn flush(&mut self, cx: &mut Context, view: &View) {
        self.0.take_if(|work| work.leader.1 != view.term);
        if let Some(CutWork { order, stretch, .. }) = &mut self.0
            && let StretchNews::NoBlock { .. } | StretchNews::NoBlob { .. } =
                stretch.poll(cx, view, |_| Cutting::ByPosition(order.plan.clone()))
        {
            self.answer(cx, StretchStart::default());
        }
    }

    fn answer(&mut self, cx: &mut Context, cut: StretchStart) {
        if let Some(CutWork { leader: (leader, term), order, .. }) = self.0.take() {
            cx.send(leader, Message::ToLeader(term, FollowerMessage::Cut(order.token, cut)));
        }
    }
}
