//! A writer: numbers batches, and sends each again under the same number until an answer settles it.

use super::routes::PATIENCE_US_MIN;
use super::{Micros, NodeIndex, Routes, back_off};
use std::collections::VecDeque;

/// The cluster keeps a writer's last 64 receipts, so within this window a retry always learns its place.
pub const BATCHES_IN_FLIGHT_MAX: usize = 64;

const OVERLOAD_PAUSE_US: (Micros, Micros) = (5_000, 200_000);
/// A refused batch has crossed the link and been decoded in vain. So each of its bytes lengthens the first pause, and the
/// longest, by this much.
const OVERLOAD_PAUSE_NS_PER_BYTE: (Micros, Micros) = (500, 4_000);
const OVERLOAD_PAUSE_US_MAX: Micros = 1_000_000;
const RETRY_PAUSE_US: (Micros, Micros) = (1_000, 40_000);

/// Where a saved batch landed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt {
    pub wave: u64,
    pub time_ms: u64,
    /// The batch's place in the wave.
    pub index: u32,
}

/// Names one sending of one batch. The driver hands it back with the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub node: NodeIndex,
    pub seq: u64,
    /// Counts the times that the writer went back. A refusal counts only for a batch's latest attempt.
    pub round: u32,
}

/// A batch to send. Attempts for one node should arrive in order.
#[derive(Debug)]
pub struct Attempt<'a, B> {
    pub ticket: Ticket,
    pub batch: &'a B,
}

/// What came of an attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Saved(Receipt),
    AlreadySaved,
    Overloaded,
    SequenceGap {
        expected: u64,
    },
    /// The node cannot serve now, and the batch may or may not be saved.
    Unavailable,
    /// The connection broke.
    Lost,
    /// The batch can never be saved, as when its `seq` was used for other updates.
    Rejected(String),
    /// This node finds it invalid. Another sending may meet another graph or release, and be saved.
    Unfit(String),
    /// The writer may not write these sources now. That says nothing of the batch's other sendings.
    Forbidden(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Saved(Receipt),
    /// Saved, too long ago to tell where.
    AlreadySaved,
    /// Refused for good. The writer stops, as its later batches cannot safely take other numbers.
    Rejected(String),
    /// Given up for this cause: another batch was rejected, or this one was refused while a sending of it had no answer.
    Abandoned(String),
}

#[derive(Debug)]
pub struct Settled<B> {
    pub seq: u64,
    pub batch: B,
    pub outcome: Outcome,
}

#[derive(Debug)]
struct Slot<B> {
    batch: B,
    first_sent_at: Option<Micros>,
    /// How many of its sendings no node has turned away.
    open_sendings: u32,
    /// The latest round in which one was. An answer that comes twice must not count twice.
    turned_away_in: Option<u32>,
    /// Of its latest attempt.
    round: u32,
    outcome: Option<Outcome>,
}

/// One writer's batches of type `B`, from [`push`](Self::push) to [`poll_settled`](Self::poll_settled).
///
/// Answers may be lost, late, repeated or out of order. See the [module](super) for the calling order.
#[derive(Debug)]
pub struct WriterLogic<B> {
    key: u64,
    /// `slots[i]` has the number `first_seq + i`.
    slots: VecDeque<Slot<B>>,
    first_seq: u64,
    capacity: usize,
    /// The slots before this one were sent in this round, or have an outcome.
    sent: usize,
    /// How many slots may be in flight: halved on overload, and doubled by each saved batch.
    window: usize,
    round: u32,
    /// The node in use, and the version of the routes that chose it.
    route: Option<(NodeIndex, u64)>,
    paused_until: Option<Micros>,
    /// When the wait for the oldest batch in flight runs out.
    silent_at: Option<Micros>,
    /// Rounds, and those of them that ended in silence, since a batch was last saved.
    failures: u32,
    silences: u32,
    /// The most that the routes have allowed for an answer since then. Waiting is no sign that answers have got quicker.
    patience_us: Micros,
    has_saved: bool,
    batch_bytes: usize,
    stopped: Option<String>,
}

impl<B> WriterLogic<B> {
    /// A writer whose next batch is `next_seq` (1 for a new one), and which holds at most `capacity` unsettled batches.
    /// `key` tells it from the client's other writers.
    pub fn new(key: u64, next_seq: u64, capacity: usize) -> Self {
        Self {
            key,
            slots: VecDeque::new(),
            first_seq: next_seq,
            capacity,
            sent: 0,
            window: BATCHES_IN_FLIGHT_MAX,
            round: 0,
            route: None,
            paused_until: None,
            silent_at: None,
            failures: 0,
            silences: 0,
            patience_us: 0,
            has_saved: false,
            batch_bytes: 0,
            stopped: None,
        }
    }

    /// Gives the batch its `seq`, or hands it back if the writer is full.
    pub fn push(&mut self, batch: B) -> Result<u64, B> {
        if self.is_full() {
            return Err(batch);
        }
        let outcome = self.stopped.clone().map(Outcome::Abandoned);
        self.slots.push_back(Slot {
            batch,
            first_sent_at: None,
            open_sendings: 0,
            turned_away_in: None,
            round: 0,
            outcome,
        });
        Ok(self.next_seq() - 1)
    }

    /// About how large its batches are. Large ones are sent again less often while the cluster is overloaded.
    pub fn set_batch_bytes(&mut self, bytes: usize) {
        self.batch_bytes = bytes;
    }

    fn overload_pause_us(&self) -> (Micros, Micros) {
        let pause_us =
            |least_us, ns: Micros| (self.batch_bytes as Micros * ns / 1000).clamp(least_us, OVERLOAD_PAUSE_US_MAX);
        let ((first_us, longest_us), (first_ns, longest_ns)) = (OVERLOAD_PAUSE_US, OVERLOAD_PAUSE_NS_PER_BYTE);
        (pause_us(first_us, first_ns), pause_us(longest_us, longest_ns))
    }

    pub fn next_seq(&self) -> u64 {
        self.first_seq + self.slots.len() as u64
    }

    pub fn unsettled(&self) -> usize {
        self.slots.len()
    }

    pub fn is_full(&self) -> bool {
        self.slots.len() >= self.capacity
    }

    /// The node that has this writer's batches in flight, if there are any.
    pub fn node(&self) -> Option<NodeIndex> {
        self.route.filter(|_| self.silent_at.is_some()).map(|(node, _)| node)
    }

    /// When to call [`poll_send`](Self::poll_send) even if nothing has happened.
    pub fn deadline(&self) -> Option<Micros> {
        self.paused_until.or(self.silent_at)
    }

    /// The next batch to send now.
    pub fn poll_send(&mut self, now: Micros, routes: &mut Routes) -> Option<Attempt<'_, B>> {
        if self.paused_until.is_some_and(|until| now < until) {
            return None;
        }
        self.paused_until = None;
        if let (Some(at), Some((node, _))) = (self.silent_at, self.route)
            && at <= now
        {
            routes.handle_silence(now, node);
            self.silences += 1;
            self.go_back(0);
        }
        let node = self.follow_routes(routes);
        while self.slots.get(self.sent)?.outcome.is_some() {
            self.sent += 1;
        }
        if self.sent >= self.window {
            return None;
        }
        self.patience_us = self.patience_us.max(routes.patience_us(now));
        // Only the present patience doubles, or each dead node in the list would cost four times the longest.
        let doubled_us = routes.patience_us(now) << self.silences.saturating_sub(2).min(2);
        self.silent_at.get_or_insert(now + self.patience_us.max(doubled_us));
        let ticket = Ticket { node, seq: self.first_seq + self.sent as u64, round: self.round };
        let slot = &mut self.slots[self.sent];
        self.sent += 1;
        (slot.open_sendings, slot.round) = (slot.open_sendings.saturating_add(1), self.round);
        slot.first_sent_at.get_or_insert(now);
        Some(Attempt { ticket, batch: &slot.batch })
    }

    /// A move sends all open batches again, since later ones would overtake them.
    fn follow_routes(&mut self, routes: &Routes) -> NodeIndex {
        let node = match self.route {
            Some((node, version)) if version == routes.version() => return node,
            _ => routes.for_writer(self.key),
        };
        if self.route.is_some_and(|(old, _)| old != node) {
            self.go_back(0);
        }
        self.route = Some((node, routes.version()));
        node
    }

    pub fn handle_answer(&mut self, now: Micros, routes: &mut Routes, ticket: Ticket, answer: Answer) {
        let place = ticket.seq.checked_sub(self.first_seq).and_then(|place| usize::try_from(place).ok());
        let Some(place) = place.filter(|&place| self.slots.get(place).is_some_and(|slot| slot.outcome.is_none()))
        else {
            return;
        };
        let slot = &mut self.slots[place];
        if matches!(answer, Answer::Overloaded | Answer::SequenceGap { .. }) && slot.turned_away_in < Some(ticket.round)
        {
            (slot.open_sendings, slot.turned_away_in) = (slot.open_sendings.saturating_sub(1), Some(ticket.round));
        }
        let is_in_doubt = slot.open_sendings > 1;
        match answer {
            Answer::Saved(receipt) => self.on_saved(now, routes, ticket.node, place, Outcome::Saved(receipt)),
            Answer::AlreadySaved => self.on_saved(now, routes, ticket.node, place, Outcome::AlreadySaved),
            Answer::Unfit(cause) | Answer::Forbidden(cause) if is_in_doubt => self.abandon(place, cause),
            Answer::Rejected(cause) | Answer::Unfit(cause) | Answer::Forbidden(cause) => self.stop(place, cause),
            _ if ticket.round != self.slots[place].round || place >= self.sent => {}
            Answer::SequenceGap { expected } if expected < self.first_seq && !self.has_saved => {
                self.stop(0, format!("this writer's next seq is {expected}, not {}", self.first_seq));
            }
            Answer::SequenceGap { expected } => {
                let missing = expected.saturating_sub(self.first_seq).min(place as u64);
                self.retry(now, missing as usize, RETRY_PAUSE_US);
            }
            Answer::Overloaded => {
                self.window = (self.window.min(self.sent) / 2).max(1);
                self.retry(now, place, self.overload_pause_us());
            }
            Answer::Unavailable => {
                routes.handle_refused(now, ticket.node);
                self.retry(now, 0, RETRY_PAUSE_US);
            }
            Answer::Lost => self.handle_lost(now, routes, ticket.node),
        }
    }

    /// The node says that a message is still arriving, and that it owes no answer.
    pub fn handle_arriving(&mut self, now: Micros, routes: &mut Routes, node: NodeIndex) {
        if self.node() == Some(node) {
            let sent_at = self.slots.front().and_then(|slot| slot.first_sent_at);
            routes.handle_latency(now, now.saturating_sub(sent_at.unwrap_or(now)));
            self.silent_at = self.silent_at.max(Some(now + routes.patience_us(now)));
        }
    }

    /// The node holds its batches while a new leader takes over.
    pub fn handle_holding(&mut self, now: Micros, node: NodeIndex) {
        if self.node() == Some(node) {
            self.silent_at = self.silent_at.max(Some(now + PATIENCE_US_MIN));
        }
    }

    /// The connection to `node` broke, and with it all attempts in flight there.
    pub fn handle_lost(&mut self, now: Micros, routes: &mut Routes, node: NodeIndex) {
        if self.node() == Some(node) {
            routes.handle_lost(now, node);
            self.retry(now, 0, RETRY_PAUSE_US);
        }
    }

    fn on_saved(&mut self, now: Micros, routes: &mut Routes, node: NodeIndex, place: usize, outcome: Outcome) {
        routes.handle_served(now, node);
        routes.handle_latency(now, now.saturating_sub(self.slots[place].first_sent_at.unwrap_or(now)));
        self.slots[place].outcome = Some(outcome);
        self.window = (2 * self.window).min(BATCHES_IN_FLIGHT_MAX);
        (self.failures, self.silences, self.patience_us, self.has_saved) = (0, 0, 0, true);
        // Only the oldest open batch restarts the wait, or later receipts would hide that its own was lost.
        match self.slots.iter().take(self.sent).position(|slot| slot.outcome.is_none()) {
            None => self.silent_at = None,
            Some(open) if open > place => self.silent_at = Some(now + routes.patience_us(now)),
            Some(_) => {}
        }
    }

    fn retry(&mut self, now: Micros, from: usize, (first_us, max_us): (Micros, Micros)) {
        self.paused_until = Some(now + back_off(first_us, max_us, self.failures, self.key));
        self.failures += 1;
        self.go_back(from);
    }

    fn go_back(&mut self, from: usize) {
        self.round = self.round.wrapping_add(1);
        self.sent = self.sent.min(from);
        if self.slots.iter().take(self.sent).all(|slot| slot.outcome.is_some()) {
            self.silent_at = None;
        }
    }

    /// The node will not let this client write. Batches that were sent before may be saved all the same.
    pub fn handle_denied(&mut self, node: NodeIndex, cause: &str) {
        if self.node() == Some(node) {
            self.abandon(0, cause.into());
        }
    }

    /// Batches before the rejected one go on to their own outcomes.
    fn stop(&mut self, place: usize, cause: String) {
        self.slots[place].outcome = Some(Outcome::Rejected(cause.clone()));
        self.abandon(place, cause);
    }

    fn abandon(&mut self, place: usize, cause: String) {
        for slot in self.slots.range_mut(place..) {
            slot.outcome.get_or_insert_with(|| Outcome::Abandoned(cause.clone()));
        }
        self.stopped = Some(cause);
        if self.slots.iter().take(self.sent).all(|slot| slot.outcome.is_some()) {
            self.silent_at = None;
        }
    }

    /// The next batch with an outcome, in order of `seq`. This makes room, so call it before `poll_send`.
    pub fn poll_settled(&mut self) -> Option<Settled<B>> {
        let outcome = self.slots.front_mut()?.outcome.take()?;
        let batch = self.slots.pop_front()?.batch;
        self.sent = self.sent.saturating_sub(1);
        self.first_seq += 1;
        Some(Settled { seq: self.first_seq - 1, batch, outcome })
    }
}
