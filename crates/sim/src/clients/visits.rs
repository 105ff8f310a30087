//! One-off requests to any node: reads, batches sent again, batches that break the rules, and the operator's commands.

use super::inquiries::Errand;
use super::{Call, Clients, Purpose, Response, VISITOR};
use crate::check::{Scan, Tabled};
use crate::report::Promise;
use crate::scenario::node_name;
use crate::time::{Micros, SECOND, from_seconds};
use crate::world::{ClientEnv, Due, Health};
use rand::Rng;
use std::sync::Arc;
use wavefront_core::{Command, Refusal, Reply, RequestId, Wave};
use wavefront_graph::SignalId;

const NO_SUCH_NODE: &str = "no node is called";
const CROWD_READS: usize = 40;
const RETRY_INTERVAL: Micros = 2 * SECOND;
/// Further ahead than any writer gets in a run.
const SEQ_OUT_OF_REACH: u64 = 1 << 40;

#[derive(Clone)]
pub(super) enum Visit {
    /// `waves` are those that may answer it, both ends included.
    Read {
        signals: Arc<[SignalId]>,
        waves: (Wave, Wave),
        is_final: bool,
    },
    Resend {
        writer: usize,
        seq: u64,
    },
    ReuseSeq {
        writer: usize,
        seq: u64,
    },
    SkipSeq {
        writer: usize,
        saved: u64,
    },
    Commit {
        sink: usize,
        wave: Wave,
    },
    Drop,
    Drain(usize),
    #[cfg(feature = "rehearsal")]
    Raise,
    Inquire(Box<Errand>),
    Series(Box<Tabled>),
    Scan(Scan),
    Vouch {
        may_be_refused: bool,
    },
}

/// The read of every signal with which a run ends.
#[derive(Clone, Copy)]
pub(super) enum FinalRead {
    NotAsked,
    Asked { call: RequestId, at: Micros },
    Answered(Wave),
}

impl FinalRead {
    pub fn wave(self) -> Option<Wave> {
        if let Self::Answered(wave) = self { Some(wave) } else { None }
    }
}

impl Clients<'_> {
    pub(super) fn plan_visit(&mut self, env: &mut ClientEnv) {
        let rate = self.scenario.clients.visits_per_s;
        if rate > 0.0 && !self.is_storm_over(env) {
            env.stage.after(self.random.random_range(0..=from_seconds(2.0 / rate)), Due::Visit);
        }
    }

    pub fn on_visit(&mut self, env: &mut ClientEnv) {
        self.plan_visit(env);
        let node = self.random.random_range(0..env.health.node_count());
        let visit = match self.random.random_range(0..10) {
            0..3 => Some(self.draw_read(env, None)),
            3 => Some(self.draw_old_wave(env)).filter(|&wave| wave > 0).map(|wave| self.draw_read(env, Some(wave))),
            4..6 => self.draw_inquiry(env),
            6..9 if self.setup.graph.has_keys() => self.draw_series(env),
            _ => self.draw_write(env),
        };
        // A crowd reads at once, and more than the hub's budget allows one by one.
        let crowd = if self.scenario.clients.crowd > 0 && self.random.random_ratio(1, 4) { CROWD_READS } else { 0 };
        let reads: Vec<_> = (0..crowd).map(|_| self.draw_read(env, None)).collect();
        for (call, visit) in visit.into_iter().chain(reads) {
            self.call(env, VISITOR, node, call, Purpose::Visit(visit));
        }
        self.scan_by_chance(env, node);
    }

    fn draw_read(&mut self, env: &ClientEnv, at: Option<Wave>) -> (Call, Visit) {
        let signals = self.draw_signals();
        let waves = at.map_or((env.ledger.heard, Wave::MAX), |wave| (wave, wave));
        (Call::Read { signals: signals.clone(), at }, Visit::Read { signals, waves, is_final: false })
    }

    fn draw_write(&mut self, env: &ClientEnv) -> Option<(Call, Visit)> {
        let writer = self.random.random_range(0..self.writers.len().max(1));
        let logic = &self.writers.get(writer)?.logic;
        let saved = (logic.next_seq() - logic.unsettled() as u64).checked_sub(1).filter(|&saved| saved > 0)?;
        let reach = 1 << self.random.random_range(0..8);
        let seq = saved - self.random.random_range(0..saved.min(reach));
        let updates = env.ledger.updates(writer, seq);
        let (seq, updates, visit) = match self.random.random_range(0..4) {
            0 => (seq, [&updates[..], updates.get(..1)?].concat().into(), Visit::ReuseSeq { writer, seq }),
            1 => (SEQ_OUT_OF_REACH, updates, Visit::SkipSeq { writer, saved }),
            _ => (seq, updates, Visit::Resend { writer, seq }),
        };
        Some((Call::Write { writer: self.writers[writer].name.clone(), seq, updates }, visit))
    }

    pub(super) fn on_visit_answered(&mut self, env: &mut ClientEnv, visit: Visit, node: usize, response: Response) {
        match visit {
            Visit::Inquire(errand) => return self.on_inquiry_answered(env, *errand, node, response),
            Visit::Series(tabled) => return self.on_series_answered(env, *tabled, node, response),
            Visit::Scan(scan) => return self.on_scan_answered(env, scan, response),
            _ => {}
        }
        if let (Visit::Read { signals, waves, is_final }, Response::Frame(frame)) = (&visit, &response)
            && frame.snapshot
            && (waves.0..=waves.1).contains(&frame.wave)
        {
            if *is_final {
                self.final_read = FinalRead::Answered(frame.wave);
            }
            return env.ledger.on_frame(env.stage, VISITOR, node, signals.clone(), frame.clone());
        }
        let reply = match &response {
            Response::Lost
            | Response::Reply(Reply::Refused(
                Refusal::Unavailable(_)
                | Refusal::Overloaded
                | Refusal::TooManyReaders
                | Refusal::OutOfDisk
                | Refusal::SinkBehind(_),
            )) => {
                return;
            }
            Response::Reply(reply) => reply.clone(),
            Response::Frame(_) | Response::Working => return self.on_wrong_answer(env, &visit, node, &response),
        };
        match (visit, reply) {
            (Visit::Read { waves, .. }, Reply::Refused(Refusal::HistoryGone { oldest })) if waves.0 == waves.1 => {
                env.ledger.on_history_gone(env.stage, env.health, node, Some(waves.0), false, oldest);
            }
            (Visit::Resend { writer, seq }, Reply::Saved(receipt)) => {
                env.stage.counters.add("old_batch_resent");
                env.ledger.on_receipt(env.stage, env.health, writer, seq, receipt);
            }
            (
                Visit::Resend { writer, seq } | Visit::ReuseSeq { writer, seq },
                Reply::Refused(Refusal::AlreadySaved),
            ) if env.ledger.may_be_forgotten(writer, seq) => {}
            (Visit::ReuseSeq { .. }, Reply::Refused(Refusal::SequenceReused)) => {}
            (Visit::SkipSeq { saved, .. }, Reply::Refused(Refusal::SequenceGap { expected })) if expected > saved => {}
            (Visit::Commit { sink, wave }, Reply::Done) => self.on_committed(env, sink, wave),
            (Visit::Drop, Reply::Done) => env.stage.counters.add("sink_dropped_by_operator"),
            #[cfg(feature = "rehearsal")]
            (Visit::Raise, Reply::Done) => env.stage.counters.add("upgrade_finished"),
            #[cfg(feature = "rehearsal")]
            (Visit::Raise, Reply::Refused(Refusal::Invalid(_))) => env.stage.counters.add("raise_refused"),
            (Visit::Drain(_), Reply::Done) => {}
            (Visit::Drain(drained), Reply::Refused(Refusal::Invalid(cause)))
                if cause.contains(NO_SUCH_NODE) && !env.health.is_listed(drained) => {}
            (Visit::Drain(drained), Reply::Refused(Refusal::Invalid(cause)))
                if self.may_refuse_drain(env.health, drained, &cause) =>
            {
                env.stage.counters.add("drain_refused");
                env.health.set_draining(drained, false);
            }
            (Visit::Commit { .. }, Reply::Refused(Refusal::HistoryGone { .. })) => {}
            (Visit::Vouch { .. }, Reply::Done) => env.health.duty.on_vouched(node),
            (Visit::Vouch { may_be_refused }, Reply::Refused(Refusal::Invalid(_)))
                if may_be_refused || env.health.may_refuse_vouch(node) =>
            {
                env.stage.counters.add("vouch_refused");
            }
            (visit, _) => self.on_wrong_answer(env, &visit, node, &response),
        }
    }

    /// Whether the cause is one of the manual's, and true.
    fn may_refuse_drain(&self, health: &Health, drained: usize, cause: &str) -> bool {
        let lacks_room = |[least_kb, _]: [u64; 2]| least_kb * 1_000 < health.room_needed_after_drains();
        (cause.contains(NO_SUCH_NODE) && !health.has_joined(drained))
            || (cause.contains("the last node that is staying") && !health.has_untold_member())
            || (cause.contains("make room") && self.scenario.machines.disk_kb.is_some_and(lacks_room))
    }

    fn on_wrong_answer(&self, env: &mut ClientEnv, visit: &Visit, node: usize, response: &Response) {
        let (promise, request) = self.describe(visit);
        env.stage.violate(promise, format!("n{node} answered {request} with \"{response}\""));
    }

    fn describe(&self, visit: &Visit) -> (Promise, String) {
        let batch =
            |writer: usize, what: String| (Promise::ExactlyOnce, format!("{what} of {}", self.writers[writer].name));
        match *visit {
            Visit::Read { waves: (first, Wave::MAX), .. } => {
                (Promise::InOrder, format!("a read, made after wave {first} was heard of,"))
            }
            Visit::Read { waves: (wave, _), .. } => (Promise::InOrder, format!("a read of wave {wave}")),
            Visit::Resend { writer, seq } => batch(writer, format!("a repeat of the saved batch {seq}")),
            Visit::ReuseSeq { writer, seq } => batch(writer, format!("other updates under the saved seq {seq}")),
            Visit::SkipSeq { writer, saved } => batch(writer, format!("a seq far beyond the saved batch {saved}")),
            Visit::Drain(node) => (Promise::Running, format!("a drain of n{node}")),
            _ => (Promise::Running, "a command".into()),
        }
    }

    pub fn vouch(&mut self, env: &mut ClientEnv, node: usize) {
        let call = Call::Command(Command::Vouch { accepts_loss: false });
        let visit = Visit::Vouch { may_be_refused: env.health.may_refuse_vouch(node) };
        self.call(env, VISITOR, node, call, Purpose::Visit(visit));
    }

    #[cfg(feature = "rehearsal")]
    pub fn raise(&mut self, env: &mut ClientEnv, via: usize, version: wavefront_core::Version) {
        self.call(env, VISITOR, via, Call::Raise(version), Purpose::Visit(Visit::Raise));
    }

    pub fn drain(&mut self, env: &mut ClientEnv, node: usize) {
        let via = self.serving_node(env);
        let call = Call::Command(Command::Drain { node: node_name(node), id: None });
        self.call(env, VISITOR, via, call, Purpose::Visit(Visit::Drain(node)));
    }

    /// Whether the final read has been answered. Sees to it that it will be.
    pub(super) fn read_everything(&mut self, env: &mut ClientEnv) -> bool {
        match self.final_read {
            FinalRead::Answered(_) => return true,
            FinalRead::Asked { at, .. } if env.stage.now < at + RETRY_INTERVAL => return false,
            FinalRead::Asked { call, .. } => self.cancel(env, call),
            FinalRead::NotAsked => {}
        }
        let signals: Arc<[SignalId]> = (0..self.setup.graph.len() as u32).map(SignalId).collect();
        let visit = Visit::Read { signals: signals.clone(), waves: (env.ledger.heard, Wave::MAX), is_final: true };
        let node = self.serving_node(env);
        let call = self.call(env, VISITOR, node, Call::Read { signals, at: None }, Purpose::Visit(visit));
        self.final_read = FinalRead::Asked { call, at: env.stage.now };
        false
    }
}
