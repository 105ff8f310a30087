//! The stripes and single pages that a node is rebuilding from fragments. Those tell their own code, so it needs no catalog.

use super::blob_cache::Lost;
use super::bus::MessageBus;
use super::job::Task;
use crate::protocol::message::Message;
use crate::protocol::stripe::{Coding, Wanted};
use crate::protocol::stripe_fragment::{Columns, StripeFragment, StripeMessage};
use crate::protocol::view::{Footing, View};
use crate::types::roster::{Roster, Slot};
use crate::types::rules::stripe_k;
use crate::types::timeout::{ANSWER, GIVE_UP_US, MEMORY_US, RETRY};
use crate::types::{Micros, NodeId, Progress};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// An answer is waited for as long as it takes on a busy link. Then another node is asked too.
const BYTES_PER_US_MIN: u32 = 8;

#[derive(Default)]
pub struct StripeCache {
    searches: BTreeMap<Wanted, StripeSearch>,
    /// Whether a search may have a step to take.
    has_news: bool,
    /// When each node last answered. One that does so for other searches has yet to come to this one.
    heard_us: BTreeMap<NodeId, Micros>,
    /// Those that have been late, and have not answered since. They are asked last.
    late_us: BTreeMap<NodeId, Micros>,
    /// Of the last fragment that came. Most stripes have the same.
    usual_k: Option<u16>,
}

#[derive(Default)]
struct StripeSearch {
    wanted_us: Micros,
    is_urgent: bool,
    step: StripeStep,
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
enum StripeStep {
    #[default]
    Asking,
    Joining,
    Found(Bytes),
}

/// A job: puts a stripe or a page together, and checks it.
pub struct JoinStripe {
    wanted: Wanted,
    fragments: Vec<StripeFragment>,
    is_urgent: bool,
}

impl Task for JoinStripe {
    type Outcome = (Wanted, Option<Bytes>);

    fn is_background(&self) -> bool {
        !self.is_urgent
    }

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let Self { wanted, fragments, .. } = self;
        *work_ns += 4 * fragments.iter().map(|fragment| fragment.shard.len() as u64).sum::<u64>();
        let page = |place| Columns::of(place, fragments[0].header.coding.k).join(&fragments);
        (wanted, wanted.page.map_or_else(|| StripeFragment::join(&fragments), page))
    }
}

/// For a page: the slots that have its plain bytes, and so spare the others.
fn plain_slots(wanted: Wanted, k: u16) -> Option<impl Iterator<Item = Slot>> {
    wanted.page.filter(|_| k > 1).map(|place| Columns::of(place, k).slots().map(|slot| slot as Slot))
}

impl StripeCache {
    /// Gives the checked bytes, once. The search goes on for as long as this is called, also after an error.
    ///
    /// No checksum covers the parts of a single page, so rot makes that fail where its whole stripe is still found.
    pub fn poll(&mut self, wanted: Wanted, now_us: Micros) -> Result<Option<Bytes>, Lost> {
        self.poll_as(true, wanted, now_us)
    }

    /// The same. What is not urgent gets only the time that other jobs leave.
    pub fn poll_as(&mut self, is_urgent: bool, wanted: Wanted, now_us: Micros) -> Result<Option<Bytes>, Lost> {
        self.has_news |= !self.searches.contains_key(&wanted);
        let search = self.searches.entry(wanted).or_default();
        (search.wanted_us, search.is_urgent) = (now_us, search.is_urgent || is_urgent);
        let StripeStep::Found(plain) = &search.step else { return search.failure.map_or(Ok(None), Err) };
        let plain = plain.clone();
        self.searches.remove(&wanted);
        Ok(Some(plain))
    }

    /// Gives a job whose outcome goes to [`Self::on_joined`].
    pub fn on_fetched(
        &mut self,
        from: NodeId,
        wanted: Wanted,
        fragments: Vec<StripeFragment>,
        now_us: Micros,
    ) -> Option<JoinStripe> {
        self.has_news = true;
        self.heard_us.insert(from, now_us);
        self.late_us.remove(&from);
        let search = self.searches.get_mut(&wanted).filter(|search| matches!(search.step, StripeStep::Asking))?;
        search.asked.insert(from, None);
        for fragment in fragments {
            self.usual_k = Some(fragment.header.coding.k);
            search.givers.insert(from);
            search.fragments.entry(fragment.header.coding).or_default().insert(fragment.header.slot, fragment);
        }
        let enough = |(coding, all): (&Coding, &BTreeMap<Slot, StripeFragment>)| {
            let plain = plain_slots(wanted, coding.k).and_then(|slots| slots.map(|it| all.get(&it).cloned()).collect());
            plain.or_else(|| (all.len() >= coding.k.into()).then(|| all.values().cloned().collect()))
        };
        let fragments = search.fragments.iter().find_map(enough).filter(|it: &Vec<_>| !it.is_empty())?;
        (search.step, search.fragments, search.failure) = (StripeStep::Joining, BTreeMap::new(), None);
        Some(JoinStripe { wanted, fragments, is_urgent: search.is_urgent })
    }

    pub fn on_joined(&mut self, (wanted, plain): (Wanted, Option<Bytes>), now_us: Micros) {
        let Some(search) = self.searches.get_mut(&wanted) else { return };
        match plain {
            Some(plain) => search.step = StripeStep::Found(plain),
            None => {
                (search.step, search.givers) = Default::default();
                search.fail(Lost { for_good: false }, now_us);
            }
        }
    }

    /// Asks those that have a page's plain bytes, or else as many nodes as fragments are missing, beginning with this one.
    pub fn flush(&mut self, bus: &mut MessageBus, (view, roster): (&View, &Roster), now_us: Micros) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let me = view.up.partition_point(|&node| node < bus.me);
        let is_asking = |search: &StripeSearch| matches!(search.step, StripeStep::Asking) && search.round_us <= now_us;
        for (&wanted, search) in self.searches.iter_mut().filter(|(_, search)| is_asking(search)) {
            let bytes = wanted.page.map_or(wanted.len, |place| place.len);
            let patience_us = bus.net.slack.allow(ANSWER) + Micros::from(bytes / BYTES_PER_US_MIN);
            let mut awaited = BTreeSet::new();
            for (&node, asked_us) in search.asked.iter().filter_map(|(node, asked_us)| Some((node, (*asked_us)?))) {
                // A single page overtakes bulk.
                let asked_us = if wanted.page.is_some() { asked_us } else { bus.net.awaited_since(node, asked_us) };
                match now_us - self.heard_us.get(&node).map_or(asked_us, |&us| us.max(asked_us)) < patience_us {
                    true => awaited.extend(view.is_up(node).then_some(node)),
                    false => _ = self.late_us.insert(node, now_us),
                }
            }
            let is_unasked = |node: &NodeId| !search.asked.contains_key(node) && !search.givers.contains(node);
            let is_doubtful = |node| {
                self.late_us.contains_key(&node)
                    || !view.takes_states(node)
                    || view.slow.contains(&node)
                    || view.footing(node) < Footing::Whole
            };
            let best = search.fragments.iter().min_by_key(|(coding, all)| usize::from(coding.k) - all.len());
            let k = best.map(|(coding, _)| coding.k).or(self.usual_k).unwrap_or(stripe_k(view.up.len()) as u16);
            let holder = |slot| {
                let member = roster.members.iter().find(|member| member.slot == slot);
                member
                    .map(|it| it.id)
                    .filter(|node| awaited.contains(node) || (is_unasked(node) && !is_doubtful(*node)))
            };
            let is_lacking = |slot: &Slot| best.is_none_or(|(_, all)| !all.contains_key(slot));
            let plain = plain_slots(wanted, k).and_then(|slots| slots.filter(is_lacking).map(holder).collect());
            let mut next: Vec<NodeId> = plain.unwrap_or_else(|| {
                let in_turn = view.up.iter().copied().cycle().skip(me + search.rounds).take(view.up.len());
                let mut unasked = Vec::from_iter(in_turn.filter(is_unasked));
                unasked.sort_by_key(|&node| is_doubtful(node));
                unasked.truncate((usize::from(k) - best.map_or(0, |(_, all)| all.len())).saturating_sub(awaited.len()));
                unasked
            });
            next.retain(is_unasked);
            if awaited.is_empty() && next.is_empty() {
                let for_good = !view.awaits_absent && search.asked.values().all(Option::is_none);
                search.fail(Lost { for_good }, now_us);
            }
            for node in next {
                search.asked.insert(node, Some(now_us));
                bus.send(node, Message::Stripe(StripeMessage::Fetch(wanted)));
            }
        }
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.has_news = true;
        self.heard_us.retain(|_, heard_us| now_us - *heard_us < GIVE_UP_US);
        self.late_us.retain(|_, late_us| now_us - *late_us < MEMORY_US);
        self.searches.retain(|_, search| now_us - search.wanted_us < GIVE_UP_US);
    }
}

impl StripeSearch {
    /// A repair may have moved a fragment behind the search, so one round proves nothing for good.
    fn fail(&mut self, Lost { for_good }: Lost, now_us: Micros) {
        self.failure = Some(Lost { for_good: for_good && self.rounds > 0 });
        (self.asked, self.rounds, self.round_us) = (BTreeMap::new(), self.rounds + 1, now_us + RETRY.base_us);
    }
}
