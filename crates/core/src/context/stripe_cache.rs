//! The stripes that a node is rebuilding from their fragments. Those tell their own code, so it needs no catalog.

use super::blob_cache::Lost;
use super::bus::MessageBus;
use super::job::Task;
use crate::protocol::message::Message;
use crate::protocol::stripe::{Coding, StripeId, StripeMessage};
use crate::protocol::stripe_fragment::StripeFragment;
use crate::protocol::view::View;
use crate::types::roster::Slot;
use crate::types::rules::stripe_k;
use crate::types::timeout::{BEHIND, GIVE_UP_US, RETRY};
use crate::types::{Micros, NodeId, Progress};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct StripeCache {
    searches: BTreeMap<StripeId, Search>,
    /// Whether a search may have a step to take.
    has_news: bool,
    /// When each node last answered. One that does so for other stripes has yet to come to this one.
    heard_us: BTreeMap<NodeId, Micros>,
}

#[derive(Default)]
struct Search {
    wanted_us: Micros,
    /// Whether more than a repair waits for it.
    is_urgent: bool,
    step: Step,
    fragments: BTreeMap<Coding, BTreeMap<Slot, StripeFragment>>,
    /// Those that have given one.
    givers: BTreeSet<NodeId>,
    /// In this round: those that were asked, each with the time unless it has answered.
    asked: BTreeMap<NodeId, Option<Micros>>,
    round_us: Micros,
    /// Each begins with other nodes.
    rounds: usize,
    failure: Option<Lost>,
}

#[derive(Default)]
enum Step {
    #[default]
    Asking,
    Joining,
    Found(Bytes),
}

/// A job: puts a stripe together, and checks it.
pub struct JoinStripe {
    fragments: Vec<StripeFragment>,
    is_urgent: bool,
}

impl Task for JoinStripe {
    type Outcome = (StripeId, Option<Bytes>);

    fn is_background(&self) -> bool {
        !self.is_urgent
    }

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let coding = self.fragments[0].header.coding;
        *work_ns += 4 * u64::from(coding.len);
        (coding.id, StripeFragment::join(&self.fragments))
    }
}

impl StripeCache {
    /// Gives the stripe's bytes, once. The search goes on for as long as this is called, also after an error.
    pub fn poll(&mut self, id: StripeId, now_us: Micros) -> Result<Option<Bytes>, Lost> {
        let outcome = self.poll_idly(id, now_us);
        self.searches.entry(id).and_modify(|search| search.is_urgent = true);
        outcome
    }

    /// The same, with only the time that other jobs leave.
    pub fn poll_idly(&mut self, id: StripeId, now_us: Micros) -> Result<Option<Bytes>, Lost> {
        self.has_news |= !self.searches.contains_key(&id);
        let search = self.searches.entry(id).or_default();
        search.wanted_us = now_us;
        let Step::Found(plain) = &search.step else { return search.failure.map_or(Ok(None), Err) };
        let plain = plain.clone();
        self.searches.remove(&id);
        Ok(Some(plain))
    }

    /// Gives a job whose outcome goes to [`Self::on_joined`].
    pub fn on_fetched(&mut self, from: NodeId, id: StripeId, files: &[Bytes], now_us: Micros) -> Option<JoinStripe> {
        self.has_news = true;
        self.heard_us.insert(from, now_us);
        let search = self.searches.get_mut(&id).filter(|search| matches!(search.step, Step::Asking))?;
        search.asked.insert(from, None);
        for fragment in files.iter().filter_map(StripeFragment::open).filter(|it| it.header.coding.id == id) {
            search.givers.insert(from);
            search.fragments.entry(fragment.header.coding).or_default().insert(fragment.header.slot, fragment);
        }
        let (coding, enough) = search.fragments.iter().find(|(coding, all)| all.len() >= coding.k.into())?;
        let fragments = enough.values().take(coding.k.into()).cloned().collect();
        (search.step, search.fragments, search.failure) = (Step::Joining, BTreeMap::new(), None);
        Some(JoinStripe { fragments, is_urgent: search.is_urgent })
    }

    pub fn on_joined(&mut self, (id, plain): (StripeId, Option<Bytes>), now_us: Micros) {
        let Some(search) = self.searches.get_mut(&id) else { return };
        match plain {
            Some(plain) => search.step = Step::Found(plain),
            None => {
                (search.step, search.givers) = Default::default();
                search.fail(Lost { for_good: false }, now_us);
            }
        }
    }

    /// Asks as many nodes as fragments are missing, beginning with this one.
    pub fn flush(&mut self, bus: &mut MessageBus, view: &View, now_us: Micros) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let (me, patience_us) = (view.up.partition_point(|&node| node < bus.me), bus.net.slack.allow(BEHIND));
        let is_asking = |search: &Search| matches!(search.step, Step::Asking) && search.round_us <= now_us;
        for (&id, search) in self.searches.iter_mut().filter(|(_, search)| is_asking(search)) {
            let lacking = search.fragments.iter().map(|(coding, all)| usize::from(coding.k) - all.len()).min();
            let is_awaited = |&(node, asked_us): &(&NodeId, &Option<Micros>)| {
                let since_us =
                    asked_us.map(|asked_us| self.heard_us.get(node).map_or(asked_us, |&us| us.max(asked_us)));
                view.is_up(*node) && since_us.is_some_and(|since_us| now_us - since_us < patience_us)
            };
            let awaited = search.asked.iter().filter(is_awaited).count();
            let in_turn = view.up.iter().copied().cycle().skip(me + search.rounds).take(view.up.len());
            let unasked = in_turn.filter(|node| !search.asked.contains_key(node) && !search.givers.contains(node));
            let next = Vec::from_iter(unasked.take(lacking.unwrap_or(stripe_k(view.up.len())).saturating_sub(awaited)));
            if awaited + next.len() == 0 {
                let for_good = !view.awaits_absent && search.asked.values().all(Option::is_none);
                search.fail(Lost { for_good }, now_us);
            }
            for node in next {
                search.asked.insert(node, Some(now_us));
                bus.send(node, Message::Stripe(StripeMessage::Fetch(id)));
            }
        }
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.has_news = true;
        self.heard_us.retain(|_, heard_us| now_us - *heard_us < GIVE_UP_US);
        self.searches.retain(|_, search| now_us - search.wanted_us < GIVE_UP_US);
    }
}

impl Search {
    /// A repair may have moved a fragment behind the search, so one round proves nothing for good.
    fn fail(&mut self, Lost { for_good }: Lost, now_us: Micros) {
        self.failure = Some(Lost { for_good: for_good && self.rounds > 0 });
        (self.asked, self.rounds, self.round_us) = (BTreeMap::new(), self.rounds + 1, now_us + RETRY.base_us);
    }
}
