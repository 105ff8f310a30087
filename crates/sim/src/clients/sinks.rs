//! Sinks: they follow every wave, across failures. Some start over from far back, and some keep their place by name.

use super::visits::Visit;
use super::{Call, Clients, Purpose, Response, VISITOR};
use crate::check::LAG_MAX;
use crate::hostile;
use crate::report::Promise;
use crate::time::{MILLISECOND, Micros, SECOND, seconds};
use crate::world::history::Blame;
use crate::world::{ClientEnv, Due, Health, Stage};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::sync::Arc;
use wavefront_client::logic::SinkLogic;
use wavefront_core::{Command, Frame, Refusal, Reply, RequestId, Start, Wave};
use wavefront_graph::SignalId;

const CHORE_INTERVAL_MAX: Micros = 8 * SECOND;
/// As over gRPC.
const QUIET_MS: u64 = 30;
/// What the guarantees allow.
const TIMEOUTS_PER_HANG: Micros = 11;

#[derive(Clone, Copy, PartialEq)]
enum Habit {
    Steady,
    /// Now and then starts again, after some old wave or from a snapshot.
    Rewinding,
    /// Commits its position, and now and then forgets it.
    Named,
}

/// How a sink stands with the history that it needs.
#[derive(Clone, Copy, PartialEq)]
enum Wait {
    None,
    /// It was refused what only an absent member can have, and that still holds. It is owed nothing.
    Excused,
    /// It has yet to catch up, and is owed each frame within 2 s of the last.
    Over,
}

pub(super) struct Sink {
    pub client: usize,
    pub logic: SinkLogic,
    habit: Habit,
    /// With more than 0, it is not sent every empty frame.
    quiet_ms: u64,
    signals: Arc<[SignalId]>,
    reads_a_hanging_reactor: bool,
    pub call: RequestId,
    node: usize,
    expected: Expected,
    /// Since when it has been owed its frames, as of the last check.
    owed_since: Micros,
    hung_until: Micros,
    wait: Wait,
    /// The positions that the cluster has confirmed, rising, each with its time. And the highest that it was sent.
    commits: Vec<(Micros, Wave)>,
    offered: Option<Wave>,
    /// The first and the last of a run of refusals that named it while it had nothing to commit.
    blamed: Option<(Micros, Micros)>,
    /// When a commit was first confirmed while the history after it was still on offer.
    pinned_since: Option<Micros>,
}

/// What the next frame of the open subscription may be.
#[derive(Clone, Copy, Debug)]
struct Expected {
    /// A snapshot of at least this wave.
    snapshot: Option<Wave>,
    /// The frame after a wave in this range, both ends included.
    after: Option<(Wave, Wave)>,
    /// Or any later frame, if those between are empty.
    may_skip: bool,
}

impl Expected {
    fn after(wave: Wave) -> Self {
        Self { snapshot: None, after: Some((wave, wave)), may_skip: false }
    }

    fn admits(&self, frame: &Frame) -> bool {
        match frame.snapshot {
            true => self.snapshot.is_some_and(|oldest| frame.wave >= oldest),
            false => {
                self.after.is_some_and(|(first, last)| frame.wave > first && (self.may_skip || frame.wave <= last + 1))
            }
        }
    }
}

impl Sink {
    fn is_catching_up(&self) -> bool {
        matches!(self.wait, Wait::Excused | Wait::Over)
    }

    pub fn is_excused(&self) -> bool {
        self.wait == Wait::Excused
    }

    fn committed(&self) -> Option<Wave> {
        self.commits.last().map(|&(_, wave)| wave)
    }

    fn name(&self) -> String {
        format!("c{}", self.client)
    }

    fn start(&self, after: Option<Wave>, heard: Wave) -> (Start, Expected) {
        match (self.habit, after) {
            (Habit::Named, at_least) => {
                let (first, last) = (self.committed().max(at_least), self.offered.max(at_least));
                let after = last.map(|last| (first.unwrap_or(0), last));
                let snapshot = first.is_none().then_some(heard);
                (Start::Named { sink: self.name(), at_least }, Expected { snapshot, after, may_skip: false })
            }
            (_, Some(wave)) => (Start::After(wave), Expected::after(wave)),
            (_, None) => (Start::Snapshot, Expected { snapshot: Some(heard), after: None, may_skip: false }),
        }
    }
}

impl Clients<'_> {
    /// The first sink follows the traffic's own sinks from the first wave on, which tells the oracle each wave's time.
    pub(super) fn add_sinks(&mut self, env: &mut ClientEnv) {
        let plan = &self.scenario.clients;
        let counts = [(Habit::Steady, 1 + plan.sinks), (Habit::Rewinding, plan.rewinding), (Habit::Named, plan.named)];
        let loners: Vec<_> = counts.into_iter().flat_map(|(habit, count)| std::iter::repeat_n(habit, count)).collect();
        for sink in 0..loners.len() + plan.crowd {
            let client = self.add_seat(env, sink == 0);
            let (habit, signals, quiet_ms) = match loners.get(sink) {
                Some(&habit) if sink == 0 => (habit, self.setup.sink_signals.clone(), 0),
                Some(&habit) => (habit, self.draw_signals(), 0),
                None => {
                    self.seats[client].routes.set_leader(env.health.leader());
                    self.draw_one_of_a_crowd()
                }
            };
            self.sinks.push(Sink {
                client,
                logic: SinkLogic::new(0, (sink == 0).then_some(0)),
                habit,
                quiet_ms,
                reads_a_hanging_reactor: hostile::may_hang(&self.setup.editions, &signals),
                signals,
                call: 0,
                node: 0,
                expected: Expected::after(0),
                owed_since: env.stage.now,
                hung_until: 0,
                wait: Wait::None,
                commits: vec![],
                blamed: None,
                offered: None,
                pinned_since: None,
            });
            self.poll_sink(env, sink);
            if habit != Habit::Steady {
                let pause = self.draw_pause(habit);
                env.stage.after(pause, Due::Chore(sink));
            }
        }
    }

    /// Most want a signal or two, and some the same as another sink.
    fn draw_one_of_a_crowd(&mut self) -> (Habit, Arc<[SignalId]>, u64) {
        let signals = match self.random.random_range(0..4) {
            0 => self.sinks[self.random.random_range(0..self.sinks.len())].signals.clone(),
            1 => self.draw_signals(),
            count => self.draw_signals().iter().copied().take(count - 1).collect(),
        };
        match self.random.random_range(0..8) {
            0 => (Habit::Named, signals, 0),
            1 => (Habit::Rewinding, signals, QUIET_MS),
            _ => (Habit::Steady, signals, QUIET_MS),
        }
    }

    pub(super) fn draw_signals(&mut self) -> Arc<[SignalId]> {
        let count = 1 << self.random.random_range(0..7);
        let mut signals = (0..self.setup.graph.len() as u32).map(SignalId).choose_multiple(&mut self.random, count);
        signals.sort_unstable();
        signals.into()
    }

    pub(super) fn poll_sink(&mut self, env: &mut ClientEnv, index: usize) {
        let (now, sink) = (env.stage.now, &mut self.sinks[index]);
        let client = sink.client;
        if let Some(subscription) = sink.logic.poll_subscribe(now, &mut self.seats[client].routes) {
            self.check_sink_lag(env, index);
            self.cancel(env, self.sinks[index].call);
            let node = self.seats[client].guided_to.unwrap_or(subscription.node);
            let sink = &mut self.sinks[index];
            let (start, expected) = sink.start(subscription.after, env.ledger.heard);
            (sink.node, sink.expected) = (node, expected);
            let call = Call::Subscribe { signals: sink.signals.clone(), start, quiet_ms: sink.quiet_ms };
            let purpose = Purpose::Stream { sink: index, round: subscription.round };
            self.sinks[index].call = self.call(env, client, node, call, purpose);
        }
        self.set_timer(env, client, self.sinks[index].logic.deadline());
    }

    pub(super) fn on_stream(&mut self, env: &mut ClientEnv, index: usize, round: u32, response: Response) {
        self.check_sink_lag(env, index);
        let (now, sink) = (env.stage.now, &mut self.sinks[index]);
        let (client, node) = (sink.client, sink.node);
        let routes = &mut self.seats[client].routes;
        match response {
            Response::Frame(frame) if sink.expected.admits(&frame) => {
                if let Some((before, _)) = sink.expected.after.filter(|_| sink.expected.may_skip) {
                    env.ledger.on_skipped(env.stage, client, node, &sink.signals, before, &frame);
                }
                sink.expected = Expected { may_skip: sink.quiet_ms > 0, ..Expected::after(frame.wave) };
                if sink.logic.handle_frame(now, routes, round, frame.wave) {
                    let is_behind = frame.wave < env.ledger.heard;
                    if sink.is_catching_up() {
                        (sink.wait, sink.owed_since) = (Wait::Over, now);
                    }
                    if !is_behind {
                        sink.wait = Wait::None;
                    }
                    env.ledger.on_frame(env.stage, client, node, sink.signals.clone(), frame);
                }
            }
            Response::Reply(Reply::Refused(Refusal::HistoryGone { oldest })) => {
                let wanted = sink.expected.after.map(|(first, _)| first);
                let pinned = sink.pinned_since.is_some();
                env.ledger.on_history_gone(env.stage, env.health, node, wanted, pinned, oldest);
                if sink.habit == Habit::Named {
                    sink.habit = Habit::Steady;
                }
                self.restart_sink(env, index, None);
            }
            Response::Reply(Reply::Refused(
                refusal @ (Refusal::Unavailable(_) | Refusal::Overloaded | Refusal::TooManyReaders),
            )) => {
                let lacks_history =
                    matches!(refusal, Refusal::Unavailable(cause) if cause.contains("nodes that hold wave"));
                if lacks_history && env.health.may_lack_history() {
                    sink.wait = Wait::Excused;
                    env.stage.counters.add("sink_awaited_history");
                }
                sink.logic.handle_refused(now, routes, round);
            }
            Response::Working => sink.logic.handle_working(now, round),
            Response::Lost => sink.logic.handle_lost(now, routes, round),
            other => {
                let message =
                    format!("n{node} sent the sink c{client} \"{other}\", where it was owed {:?}", sink.expected);
                return env.stage.violate(Promise::InOrder, message);
            }
        }
        self.poll_sink(env, index);
    }

    fn restart_sink(&mut self, env: &mut ClientEnv, index: usize, after: Option<Wave>) {
        self.cancel(env, self.sinks[index].call);
        let sink = &mut self.sinks[index];
        sink.logic = SinkLogic::new(self.random.random(), after);
        let replays = after.is_some() || sink.habit == Habit::Named;
        (sink.wait, sink.owed_since) = (if replays { Wait::Over } else { Wait::None }, env.stage.now);
    }

    fn draw_pause(&mut self, habit: Habit) -> Micros {
        let commit = crate::time::from_seconds(self.scenario.clients.commit_s).max(2);
        self.random.random_range(1..if habit == Habit::Named { commit } else { CHORE_INTERVAL_MAX })
    }

    pub fn on_chore(&mut self, env: &mut ClientEnv, index: usize) {
        if self.is_storm_over(env) {
            return;
        }
        let mut pause = self.draw_pause(self.sinks[index].habit);
        let sink = &mut self.sinks[index];
        match (sink.habit, sink.logic.position()) {
            (Habit::Rewinding, _) => {
                env.stage.counters.add("sink_rewound");
                let after = self.random.random_ratio(3, 4).then(|| self.draw_old_wave(env));
                self.restart_sink(env, index, after);
                pause += CHORE_INTERVAL_MAX / 2;
            }
            (Habit::Named, Some(wave)) if self.random.random_ratio(2, 3) => {
                let node = sink.node;
                self.commit(env, index, wave, node);
            }
            (Habit::Named, _) => {
                env.stage.counters.add("named_sink_restarted");
                self.restart_sink(env, index, None);
            }
            (Habit::Steady, _) => return,
        }
        self.poll_sink(env, index);
        env.stage.after(pause, Due::Chore(index));
    }

    fn commit(&mut self, env: &mut ClientEnv, index: usize, wave: Wave, node: usize) {
        let sink = &mut self.sinks[index];
        sink.offered = sink.offered.max(Some(wave));
        let (client, call) =
            (sink.client, Call::Command(Command::CommitSink { sink: sink.name(), wave, holder: None }));
        self.call(env, client, node, call, Purpose::Visit(Visit::Commit { sink: index, wave }));
    }

    /// Writes or a drain are refused for this sink. If that is right, the sink commits what it has got. One that has
    /// nothing to commit for as long as a frame may take is dropped, and goes on without a name.
    pub(super) fn on_sink_blamed(&mut self, env: &mut ClientEnv, name: &str, node: usize, is_drain: bool) {
        let now = env.stage.now;
        let (blame, request) = if is_drain { (Blame::DrainRefusal, "drain") } else { (Blame::Refusal, "write") };
        let index = match self.check_blame(env, blame, name, node) {
            Ok(index) => index,
            Err(flaw) => {
                let message = format!("n{node} refused a {request} for the sink {name:?}, though {flaw}");
                return env.stage.violate(Promise::Timely, message);
            }
        };
        env.stage.counters.add("write_refused_for_a_sink");
        let sink = &mut self.sinks[index];
        let first = sink.blamed.filter(|&(_, last)| now < last + LAG_MAX).map_or(now, |(first, _)| first);
        sink.blamed = Some((first, now));
        match (sink.habit, sink.logic.position()) {
            (Habit::Named, Some(wave)) if Some(wave) > sink.committed() => {
                sink.blamed = None;
                self.commit(env, index, wave, node);
            }
            (Habit::Named, _) if now < first + LAG_MAX => {}
            (habit, position) => {
                (sink.habit, sink.pinned_since) = (Habit::Steady, None);
                self.drop_sink(env, index, node);
                if habit == Habit::Named {
                    self.restart_sink(env, index, position);
                    self.poll_sink(env, index);
                }
            }
        }
    }

    /// Gives the sink, if it was behind a checkpoint and the disks were short of room. A node that owes service knows
    /// how things stood 2 s ago. What any other says may be of any age.
    fn check_blame(&self, env: &ClientEnv, blame: Blame, name: &str, node: usize) -> Result<usize, &'static str> {
        let lately = env.stage.now.saturating_sub(LAG_MAX);
        let since = if env.health.duty.owed_by(node).is_some_and(|since| since <= lately) { lately } else { 0 };
        let index = self.sinks.iter().position(|sink| sink.name() == name && sink.offered.is_some());
        let index = index.ok_or("none of that name has ever committed")?;
        let committed = self.sinks[index].commits.iter().rfind(|&&(at, _)| at < since);
        if committed.is_some_and(|&(_, wave)| wave >= env.health.last_checkpoint()) {
            Err("that is past the last checkpoint")
        } else if !env.health.were_disks_short(blame, since) {
            Err("most disks have room")
        } else {
            Ok(index)
        }
    }

    /// Sinks commit no more once the traffic has ended, but for those of which the status rightly warns.
    pub fn commit_sinks_at_risk(&mut self, env: &mut ClientEnv) {
        let Some(leader) = env.health.leader() else { return };
        for index in 0..self.sinks.len() {
            let sink = &self.sinks[index];
            if !env.health.view.sinks_at_risk.contains(&sink.name())
                || self.check_blame(env, Blame::Warning, &sink.name(), leader).is_err()
            {
                continue;
            }
            match (sink.habit, sink.logic.position()) {
                (Habit::Named, Some(wave)) => self.commit(env, index, wave, sink.node),
                // It has given up its name, but the drop was refused.
                (Habit::Steady, _) if sink.pinned_since.is_none() => self.drop_sink(env, index, leader),
                _ => {}
            }
        }
    }

    fn drop_sink(&mut self, env: &mut ClientEnv, index: usize, node: usize) {
        let call = Call::Command(Command::DropSink { sink: self.sinks[index].name() });
        self.call(env, VISITOR, node, call, Purpose::Visit(Visit::Drop));
    }

    pub(super) fn on_committed(&mut self, env: &ClientEnv, index: usize, wave: Wave) {
        let sink = &mut self.sinks[index];
        sink.commits.extend((Some(wave) > sink.committed()).then_some((env.stage.now, wave)));
        if sink.habit == Habit::Named && env.health.view.history_wave <= wave {
            sink.pinned_since.get_or_insert(env.stage.now);
        }
    }

    /// A node has deleted its share of the waves up to `last`. News of a sink's first commit may take a while to reach it.
    pub fn check_deletion(&self, stage: &mut Stage, health: &Health, node: usize, last: Wave) {
        let is_owed = |sink: &&Sink| {
            sink.pinned_since.is_some_and(|since| since + LAG_MAX < stage.now) && sink.offered < Some(last)
        };
        if let Some(sink) = self.sinks.iter().find(is_owed).filter(|_| health.sinks_are_owed_history()) {
            let (name, position) = (sink.name(), sink.offered.unwrap_or(0));
            let message = format!("n{node} deleted the waves up to {last}, though the sink {name:?} is at {position}");
            stage.violate(Promise::InOrder, message);
        }
    }

    /// Any wave that a client has heard of, recent ones more often.
    pub(super) fn draw_old_wave(&mut self, env: &ClientEnv) -> Wave {
        let reach = env.ledger.heard >> self.random.random_range(0..5);
        env.ledger.heard - self.random.random_range(0..=reach)
    }

    /// Since when the first sink has been owed its frames, as of the last check.
    pub fn first_sink_owed_since(&self) -> Micros {
        self.sinks[0].owed_since.max(self.sinks[0].hung_until)
    }

    /// A sink is owed nothing while its node is not, while it waits for history on an absent member, or while a
    /// reactor that its own signals depend on is given longer than the default time-out, up to a bound.
    pub(super) fn check_sink_lag(&mut self, env: &mut ClientEnv, index: usize) {
        let (now, sink) = (env.stage.now, &mut self.sinks[index]);
        // No time that a guided sink spends on a failed node is excused, since its guide knows better.
        let guided_to = self.seats[sink.client].guided_to;
        let since = env.health.duty.owed_by(guided_to.unwrap_or(sink.node));
        let since = since.or(env.health.duty.owed_since().filter(|_| guided_to.is_some()));
        let since = since.filter(|_| sink.wait != Wait::Excused);
        sink.owed_since = sink.owed_since.max(since.unwrap_or(now));
        if sink.reads_a_hanging_reactor {
            sink.hung_until = env.ledger.hang_ends_at.min(now);
        }
        if sink.wait == Wait::Excused && !env.health.may_lack_history() {
            sink.wait = Wait::Over;
        }
        let Some((wave, acknowledged_at)) = env.ledger.first_receipt_after(sink.logic.position()) else { return };
        let waited = now - acknowledged_at.max(sink.owed_since);
        let graph = &self.scenario.graph;
        let hangs = (graph.hanging_at.len() + graph.hanging_keys_at.len() + graph.slow_replays.len()).max(1) as Micros;
        let excused = hangs * TIMEOUTS_PER_HANG * self.scenario.settings.reactor_timeout_ms * MILLISECOND;
        let lag =
            waited.min(now - sink.hung_until).max(waited.min(now - env.ledger.hang_struck_at).saturating_sub(excused));
        if waited > LAG_MAX && lag <= LAG_MAX {
            env.stage.counters.add("sink_late_behind_a_hang");
        }
        env.ledger.sink_lag_max = env.ledger.sink_lag_max.max((lag, now));
        if lag > LAG_MAX && env.stage.violations.is_empty() {
            let message = format!(
                "wave {wave} has been owed since {:.3} s and did not reach the sink c{} on n{} within 2 s, though {}",
                seconds(now - lag),
                sink.client,
                sink.node,
                env.health.duty.describe()
            );
            env.stage.violate(Promise::Timely, message);
        }
    }
}
