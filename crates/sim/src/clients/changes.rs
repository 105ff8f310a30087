//! The operator who applies the scenario's changes of the graph, and a writer whose source comes and goes with them.

use super::{Call, Clients, Purpose, Response, VISITOR};
use crate::editions::SPARE;
use crate::report::Promise;
use crate::scenario::Scenario;
use crate::time::{MILLISECOND, Micros, SECOND, from_seconds};
use crate::world::{ClientEnv, Due};
use rand::Rng;
use wavefront_core::{Refusal, Reply, RequestId, Wave};
use wavefront_graph::{Update, Value};
use wavefront_workload::advised_ms;

const TURN: Micros = 100 * MILLISECOND;
const PATIENCE: Micros = 4 * SECOND;
/// Each try takes a checkpoint, and a refusal as too early can last for a minute.
const PAUSE: Micros = SECOND;

#[derive(Default)]
pub(super) struct Operator {
    /// How many changes are known to be in force, and how many may be.
    applied: usize,
    sent: usize,
    is_misfit_refused: bool,
    /// Whether the next change has been rightly refused with and without a date.
    has_given_up: bool,
    /// Whether the last batch for the spare source has then been refused for good.
    is_spare_refused: bool,
    /// The wave that each applied change was answered with.
    waves: Vec<Wave>,
    /// How many changes were in force when the log of them was last read.
    listed: usize,
    /// The open call, and when it was made.
    call: Option<(RequestId, Micros)>,
    /// When a change was last refused as too early, and how many changes were not in force then.
    put_off: Option<(Micros, usize)>,
    /// The spare source's writer: its place in the ledger, and how many batches it has made and had saved.
    writer: usize,
    made: u64,
    saved: u64,
}

#[derive(Clone)]
pub(super) enum Step {
    Apply {
        may_drop: bool,
    },
    /// A change that needs what no cluster keeps.
    Misapply,
    /// Reads the log of changes, once the faults and the changes are over.
    List,
    /// `since` is the oldest graph that a node which follows the leader could have had.
    Write {
        seq: u64,
        was_saved: bool,
        since: usize,
    },
}

/// Whether it is a refusal that ends as the clocks go on, and can be true. A removed meter may have a reading ahead.
fn is_too_early(cause: &str, scenario: &Scenario) -> bool {
    let has_dates = scenario.traffic.dated + scenario.traffic.odd > 0.0;
    has_dates && ["lies ahead of the clocks", "has been removed: make it from"].iter().any(|it| cause.contains(it))
}

impl Clients<'_> {
    pub(super) fn add_operator(&mut self, env: &mut ClientEnv) {
        if !self.scenario.graph.changes.is_empty() {
            self.operator.writer = self.writers.len();
            env.ledger.add_writer(VISITOR);
            env.stage.after(0, Due::Operator);
        }
    }

    pub fn on_operator(&mut self, env: &mut ClientEnv) {
        let (now, Operator { applied, call, .. }) = (env.stage.now, &self.operator);
        let is_due = self.scenario.graph.changes.get(*applied).is_some_and(|change| from_seconds(change.at) <= now);
        let pauses = self.is_storm_over(env) && self.operator.put_off.is_some_and(|(at, _)| now < at + PAUSE);
        let wants_list = self.is_storm_over(env) && self.is_through() && self.operator.listed < *applied;
        match *call {
            Some((id, at)) if now > at + PATIENCE => {
                self.cancel(env, id);
                if wants_list { self.list(env) } else { self.apply(env) }
            }
            None if wants_list => self.list(env),
            None if is_due && !pauses && !self.operator.has_given_up => self.apply(env),
            _ => {}
        }
        if self.setup.editions.has_spare(self.scenario.graph.changes.len()) {
            self.write_to_spare(env);
        }
        if !self.is_storm_over(env) || self.unfinished_change().is_some() {
            env.stage.after(self.random.random_range(1..2 * TURN), Due::Operator);
        }
    }

    /// The first try may leave out the permission to drop state.
    fn apply(&mut self, env: &mut ClientEnv) {
        let next = self.operator.applied + 1;
        if let Some(misfit) = self.setup.editions.misfit.as_ref().filter(|_| !self.operator.is_misfit_refused) {
            let node = self.any_node(env);
            let id = self.call(env, VISITOR, node, Call::Apply(misfit.clone()), Purpose::Change(Step::Misapply));
            self.operator.call = Some((id, env.stage.now));
            return;
        }
        let mut apply = self.setup.editions.apply(next, env.ledger.advised_ms.get(&next).copied());
        let may_drop = self.operator.sent == next || self.random.random() || apply.drop_state.pop().is_none();
        self.operator.sent = if may_drop { next } else { next - 1 };
        // A change that was put off has the time of one call, which a dead machine would take up.
        let is_pressed = self.is_storm_over(env) && self.operator.put_off.is_some();
        let (node, call) = (if is_pressed { self.serving_node(env) } else { self.any_node(env) }, Call::Apply(apply));
        let id = self.call(env, VISITOR, node, call, Purpose::Change(Step::Apply { may_drop }));
        self.operator.call = Some((id, env.stage.now));
    }

    fn is_through(&self) -> bool {
        self.operator.has_given_up || self.operator.applied == self.scenario.graph.changes.len()
    }

    fn list(&mut self, env: &mut ClientEnv) {
        let node = self.serving_node(env);
        let id = self.call(env, VISITOR, node, Call::ChangeLog, Purpose::Change(Step::List));
        self.operator.call = Some((id, env.stage.now));
    }

    fn any_node(&mut self, env: &ClientEnv) -> usize {
        let any = self.random.random_range(0..env.health.node_count());
        if self.random.random() { any } else { self.serving_node(env) }
    }

    /// A batch is sent until its source is there to take it. Saved ones are sent again, be it there or not.
    fn write_to_spare(&mut self, env: &mut ClientEnv) {
        let Operator { writer, made, saved, applied, .. } = self.operator;
        let seq = if saved > 0 && self.random.random_ratio(1, 3) { saved } else { saved + 1 };
        if seq > made {
            if self.is_storm_over(env) {
                return;
            }
            let update = Update::new(SPARE, 0, Value::Int(seq as i64));
            env.ledger.on_batch(env.stage.now, writer, [update].into());
            self.operator.made = seq;
        }
        let call = Call::Write { writer: format!("c{VISITOR}").into(), seq, updates: env.ledger.updates(writer, seq) };
        let (node, step) = (self.any_node(env), Step::Write { seq, was_saved: seq <= saved, since: applied });
        self.call(env, VISITOR, node, call, Purpose::Change(step));
    }

    pub(super) fn on_step_answered(&mut self, env: &mut ClientEnv, step: Step, node: usize, response: Response) {
        let (operator, editions) = (&mut self.operator, &self.setup.editions);
        operator.call.take_if(|_| !matches!(step, Step::Write { .. }));
        let reply = match &response {
            Response::Lost
            | Response::Reply(Reply::Refused(
                Refusal::Unavailable(_) | Refusal::Overloaded | Refusal::OutOfDisk | Refusal::SinkBehind(_),
            )) => {
                return;
            }
            Response::Reply(reply) => reply,
            Response::Frame(_) | Response::Working => unreachable!("only readers get those"),
        };
        match (step, reply) {
            (Step::Apply { may_drop: true }, &Reply::Applied(wave, _)) => {
                operator.applied += 1;
                operator.waves.push(wave);
                env.stage.counters.add("change_applied");
                if editions.adds_an_invoice(operator.applied) {
                    env.stage.counters.add("invoice_added");
                }
                env.ledger.on_applied(wave, operator.applied);
            }
            (Step::Apply { may_drop: false }, Reply::Refused(Refusal::Invalid(cause))) if cause.contains("drop") => {
                env.stage.counters.add("change_would_drop_state");
            }
            (Step::Apply { .. }, Reply::Refused(Refusal::Invalid(cause)))
                if advised_ms(cause).is_some() && !env.health.clocks_trusted =>
            {
                env.stage.counters.add("change_dated_as_advised");
                env.ledger.set_back.insert(operator.applied + 1);
                env.ledger.advised_ms.extend(advised_ms(cause).map(|ms| (operator.applied + 1, ms)));
            }
            // A new invoice needs a date if only some of its totals have had updates.
            (Step::Apply { .. }, Reply::Refused(Refusal::Invalid(cause)))
                if cause.contains("a period keeps its inputs")
                    && editions.adds_an_invoice(operator.applied + 1)
                    && editions.edits[operator.applied].1.is_none()
                    && !env.ledger.advised_ms.contains_key(&(operator.applied + 1)) =>
            {
                env.stage.counters.add("new_invoice_dated");
                env.ledger.advised_ms.insert(operator.applied + 1, crate::time::unix_ms(env.stage.now));
            }
            // No date serves an edit that also changes a price which goes by the waves. A user would split it.
            (Step::Apply { .. }, Reply::Refused(Refusal::Invalid(cause)))
                if cause.contains("goes by the waves, and so takes the change")
                    && env.ledger.advised_ms.contains_key(&(operator.applied + 1)) =>
            {
                env.stage.counters.add("change_given_up");
                operator.has_given_up = true;
                env.ledger.given_up = Some((operator.applied + 1, cause.to_string()));
            }
            // It is tried again until the clocks have caught up.
            (Step::Apply { .. }, Reply::Refused(Refusal::Invalid(cause))) if is_too_early(cause, self.scenario) => {
                env.stage.counters.add("change_put_off");
                operator.put_off = Some((env.stage.now, self.scenario.graph.changes.len() - operator.applied));
            }
            (Step::List, reply) => {
                operator.listed = operator.applied;
                env.stage.counters.add("changes_listed");
                if let Err(fault) =
                    crate::check::change_log::judge(reply, editions, &operator.waves, &env.ledger.advised_ms)
                {
                    env.stage.violate(Promise::ExactlyOnce, format!("n{node}'s log of changes is wrong: {fault}"));
                }
            }
            (Step::Misapply, Reply::Refused(Refusal::Invalid(_))) => {
                env.stage.counters.add("dated_change_refused");
                operator.is_misfit_refused = true;
            }
            (Step::Misapply, _) => {
                let message = format!("n{node} answered a change that needs what is not kept with \"{response}\"");
                env.stage.violate(Promise::GlitchFree, message);
            }
            (Step::Apply { .. }, _) => {
                let message = format!("n{node} answered change {} with \"{response}\"", operator.applied + 1);
                env.stage.violate(Promise::Running, message);
            }
            (Step::Write { seq, was_saved, since }, &Reply::Saved(receipt)) => {
                if was_saved && !editions.has_spare(since) {
                    env.stage.counters.add("batch_of_removed_source_resent");
                }
                operator.saved = operator.saved.max(seq);
                env.ledger.on_receipt(env.stage, env.health, operator.writer, seq, receipt);
            }
            (Step::Write { seq, .. }, Reply::Refused(Refusal::AlreadySaved))
                if env.ledger.may_be_forgotten(operator.writer, seq) => {}
            (Step::Write { seq, was_saved: false, since }, Reply::Refused(Refusal::Invalid(_)))
                if !(since..=operator.sent).all(|edition| editions.has_spare(edition)) =>
            {
                // Its source never comes back.
                if operator.has_given_up && since == operator.applied && !editions.has_spare(since) {
                    operator.is_spare_refused |= seq == operator.made;
                    env.ledger.unsaved.insert((operator.writer, seq));
                }
            }
            (Step::Write { seq, .. }, _) => {
                let message = format!("n{node} answered batch {seq} for the spare source with \"{response}\"");
                env.stage.violate(Promise::ExactlyOnce, message);
            }
        }
    }

    /// Whether a change has come between a scan's request and its wave. A driver then asks again.
    pub(super) fn is_overtaken(&self, refusal: &Refusal) -> bool {
        self.operator.sent > 0 && matches!(refusal, Refusal::Invalid(cause) if cause == "the graph has changed")
    }

    /// When a change was last refused as too early, and by when it and those behind it are due.
    pub fn put_off_changes(&self) -> Option<(Micros, Micros)> {
        self.operator.put_off.map(|(at, left)| (at, at + PAUSE + left as Micros * PATIENCE))
    }

    pub(super) fn unfinished_change(&self) -> Option<String> {
        let Operator { applied, made, saved, has_given_up, is_spare_refused, listed, .. } = self.operator;
        let last = if has_given_up { applied } else { self.scenario.graph.changes.len() };
        let change = (applied < last).then(|| format!("change {} is not in force", applied + 1));
        let change = change.or_else(|| (listed < applied).then(|| "the log of changes is not read".into()));
        let is_owed = saved < made && !is_spare_refused;
        change.or_else(|| is_owed.then(|| format!("batch {made} for the spare source is still not acknowledged")))
    }
}
