//! A node's tie to the leader: what it has been told, and its reports back. The leader's own node has one too.

use super::footing::own_footing;
use super::store::Store;
use super::time::Timekeeper;
use crate::context::Context;
use crate::context::bus::Route;
use crate::context::job::Task;
use crate::health::{MemoryUse, Symptoms};
use crate::program::{PackedProgram, Program};
use crate::protocol::codes::{CodeBook, CodeNews};
use crate::protocol::fingerprints::Recorded;
use crate::protocol::message::{FollowerMessage, Heartbeat, IDLE_WAVE_US, Message, Report, RunnerReport};
use crate::protocol::repair::Stock;
use crate::protocol::view::{ClusterState, Marks, View};
use crate::types::timeout::{ACK_DELAY_US, ANSWER, BEHIND, MEMORY_US, OVERDUE, PROMISE, RETRY};
use crate::types::{Micros, NodeId, Progress, Term, Wave};
use std::sync::Arc;
use wavefront_graph::Kinds;

#[derive(Default)]
pub struct Follower {
    /// Whose messages came last.
    pub leader: Option<(NodeId, Term)>,
    followed_us: Micros,
    pub cluster_state: Option<ClusterState>,
    /// The last two that came, the newer first. One of them may be yet to come into force.
    programs: [Option<Arc<Program>>; 2],
    /// The epoch of the program that a job is unpacking.
    unpacking: Option<u64>,
    /// The newest view, which may still wait for its program.
    view: Option<Arc<View>>,
    /// The newest view of this term in which the node is known to be down.
    down_in: u64,
    /// When the program may be asked for again, and how often it has been.
    program_asked: (Micros, u32),
    pub marks: Marks,
    recorded: Option<Recorded>,
    /// When the saved wave last rose.
    pub saved_us: Micros,
    /// The newest wave that all cells have released, how old it was when this node heard of it, and when that was.
    pub output: Option<(Wave, Micros, Micros)>,
    pub are_cells_at_work: bool,
    pub are_twins_level: bool,
    pub build: Option<u64>,
    /// Each holds for as long as its process runs.
    pub misfits: Vec<crate::protocol::message::Misfit>,
    /// The latest heartbeat's `sent_us`, and when it came.
    echo: (Micros, Micros),
    /// Heartbeats that come before then may have waited while this node stood still.
    stale_until_us: Micros,
    pub time: Timekeeper,
    /// The relay that has brought the message in hand.
    pub relay: Option<NodeId>,
    /// The latest heartbeat to all.
    serial: u64,
    has_missed_heartbeat: bool,
    synced_attempts: Vec<u64>,
    report_us: Option<Micros>,
    reported_watching: bool,
    pub symptoms: Symptoms,
    memory_use: Option<MemoryUse>,
    /// The serial of the stock that this leader was last told, and when.
    stock_told: Option<(u64, Micros)>,
    /// The codes that went with it, and when all of them last did.
    book_told: Option<(Arc<CodeBook>, Micros)>,
}

impl Follower {
    pub fn follow(&mut self, cx: &mut Context, leader: NodeId, term: Term) {
        if self.leader.replace((leader, term)) != Some((leader, term)) {
            (self.echo, self.synced_attempts, self.program_asked) = ((0, cx.mono_us()), vec![], (0, 0));
            (self.serial, self.down_in, cx.bus.root, self.stock_told) = (0, 0, None, None);
            // If a loss was accepted, its waves are numbered again.
            self.marks.given_up = Default::default();
            (self.followed_us, self.report_us) = (cx.mono_us(), Some(cx.mono_us()));
            self.memory_use.into_iter().for_each(|memory_use| self.on_memory_use(cx, memory_use));
        }
    }

    /// The cluster state, if it is of the latest leader's term.
    pub fn current(&self) -> Option<&ClusterState> {
        self.cluster_state
            .as_ref()
            .filter(|cluster_state| self.leader.is_some_and(|(_, term)| term == cluster_state.view.term))
    }

    /// By the last view, with its leader first.
    pub fn keepers(&self) -> &[NodeId] {
        self.cluster_state.as_ref().map_or(&[], |cluster_state| &cluster_state.view.keepers)
    }

    /// Whether the leader hears this node. If not, its heartbeats still come, but its views do not.
    pub fn is_heard(&self) -> bool {
        self.current().is_some_and(|cluster_state| cluster_state.view.version > self.down_in)
    }

    /// Whether its view is recent, and of a leader that had led for long enough to judge every member itself.
    pub fn has_lately_seen_all(&self, cx: &Context) -> bool {
        let has_lasted = self.saved_us > self.followed_us + cx.allow(PROMISE);
        has_lasted && self.is_heard() && self.has_fresh_news() && !cx.is_past(self.saved_us, BEHIND)
    }

    /// Whether what it knows of the cluster is from after it last stood still.
    pub fn has_fresh_news(&self) -> bool {
        self.echo.1 >= self.stale_until_us
    }

    pub fn on_tick(&mut self, cx: &mut Context, overslept_us: Micros) {
        cx.repair.tick(overslept_us, cx.bus.net.slack.is_loaded());
        self.symptoms.on_tick(overslept_us);
        // A node that is down gets no views. And an election may need routes that the last view made look futile.
        if cx.since(self.echo.1) > MEMORY_US {
            cx.bus.net.unwell.clear();
        } else if self.current().is_some() && !self.is_heard() {
            cx.bus.net.unwell.insert(cx.me);
        }
        if overslept_us > cx.allow(PROMISE) {
            self.stale_until_us = cx.mono_us() + cx.allow(ANSWER);
        }
    }

    pub fn on_heartbeat(&mut self, cx: &mut Context, term: Term, heartbeat: Heartbeat) {
        // One to a few nodes goes straight, which says nothing about the root.
        if heartbeat.is_to_all && (heartbeat.serial, self.relay.is_some()) > (self.serial, cx.bus.root.is_some()) {
            (self.serial, cx.bus.root, self.has_missed_heartbeat) = (heartbeat.serial, self.relay, false);
        }
        self.down_in = self.down_in.max(heartbeat.down_in.unwrap_or(0));
        (cx.tempo, cx.bus.wave_gap_us) = (heartbeat.tempo, heartbeat.tempo.gap_us.min(IDLE_WAVE_US));
        // A leader that announces a longer pause than an idle wave's is allowing for load. Its own node knows better.
        if self.leader.is_some_and(|(leader, _)| leader != cx.me) {
            cx.bus.net.slack.bear(heartbeat.next_us.saturating_sub(IDLE_WAVE_US));
        }
        self.are_cells_at_work = heartbeat.are_cells_at_work;
        self.are_twins_level = heartbeat.are_twins_level;
        if heartbeat.marks.saved > self.marks.saved {
            self.saved_us = cx.mono_us();
        }
        self.marks.raise(heartbeat.marks);
        let is_newer = |&(wave, _): &(Wave, Micros)| self.output.is_none_or(|(known, ..)| known < wave);
        self.output =
            heartbeat.output.filter(is_newer).map(|(wave, age_us)| (wave, age_us, cx.mono_us())).or(self.output);
        self.time.on_heartbeat(cx, heartbeat.clock, heartbeat.ahead_ms);
        // Frames of an older term must not be released by a newer term's progress, nor any past a quarantine.
        if let Some(cluster_state) =
            self.cluster_state.as_mut().filter(|it| it.view.term == term && it.view.covers(&self.marks))
        {
            cluster_state.marks = self.marks;
        }
        // A report that echoes no heartbeat does not show that this node is up, so the first one is answered at once.
        if self.echo.0 == 0 {
            self.report_us = Some(cx.mono_us());
        }
        if heartbeat.sent_us > self.echo.0 {
            self.echo = (heartbeat.sent_us, cx.mono_us());
        }
        self.report_us.get_or_insert(cx.mono_us() + ACK_DELAY_US);
    }

    pub fn on_recorded(&mut self, news: Recorded) {
        let rank = |it: &Recorded| (it.course.term, it.saved, it.course.generation);
        if self.recorded.as_ref().is_none_or(|known| rank(known) < rank(&news)) {
            self.recorded = Some(news);
            self.cluster_state.iter_mut().for_each(|it| it.recorded.clone_from(&self.recorded));
        }
    }

    pub fn on_view(&mut self, view: Arc<View>) {
        if self.view.as_ref().is_none_or(|own| (own.term, own.version) < (view.term, view.version)) {
            self.view = Some(view);
        }
    }

    pub fn programs(&self) -> impl Iterator<Item = &Arc<Program>> {
        self.cluster_state.iter().map(|cluster_state| &cluster_state.program).chain(self.programs.iter().flatten())
    }

    pub fn program(&self, epoch: u64) -> Option<&Arc<Program>> {
        self.programs().find(|program| program.epoch() == epoch)
    }

    pub fn learn(&mut self, program: Arc<Program>) {
        (self.programs, self.program_asked) = ([Some(program), self.programs[0].take()], (0, 0));
    }

    pub fn on_program(&mut self, cx: &mut Context, packed: PackedProgram) {
        if self.program(packed.epoch).is_none() && self.unpacking.replace(packed.epoch) != Some(packed.epoch) {
            // A program that is in force already is waited for.
            let is_next = self.view.as_ref().is_some_and(|view| view.epoch != packed.epoch);
            let present = self.cluster_state.as_ref().filter(|_| is_next).map(|it| it.program.clone());
            let gives_way = present.is_some() && cx.bus.net.slack.is_large_cluster();
            cx.work(Unpack { packed, kinds: cx.kinds.clone(), present, gives_way });
        }
    }

    /// An error says why this node cannot run the program in force.
    pub fn on_unpacked(
        &mut self,
        cx: &mut Context,
        epoch: u64,
        program: Result<Arc<Program>, String>,
    ) -> Result<(), String> {
        self.unpacking.take_if(|unpacking| *unpacking == epoch);
        let verdict = program.map(|program| self.learn(program));
        if verdict.is_err() {
            self.tell_leader(cx, FollowerMessage::Fit(epoch, verdict.clone()));
        }
        if self.view.as_ref().is_some_and(|view| view.epoch == epoch) { verdict } else { Ok(()) }
    }

    pub fn on_memory_use(&mut self, cx: &mut Context, memory_use: MemoryUse) {
        self.memory_use = Some(memory_use);
        self.tell_leader(cx, FollowerMessage::MemoryUse(memory_use));
    }

    pub fn tell_leader(&self, cx: &mut Context, message: FollowerMessage) {
        if let Some((leader, term)) = self.leader {
            cx.bus.send_by(Route::Root, leader, Message::ToLeader(term, message));
        }
    }

    /// Gives the cluster state of the newest view, if that is not yet in force and its program is here.
    pub fn next_cluster_state(&mut self, cx: &mut Context) -> Option<ClusterState> {
        let view = self
            .view
            .as_ref()
            .filter(|view| self.leader == Some((view.leader, view.term)) && view.covers(&self.marks))?;
        if self.cluster_state.as_ref().is_some_and(|cluster_state| Arc::ptr_eq(&cluster_state.view, view)) {
            return None;
        }
        let program = self.program(view.epoch).cloned().inspect(|program| program.settle(view.settlement.as_ref()));
        let (again_us, requests) = self.program_asked;
        // A request that has not got through is no reason to wait longer.
        if program.is_some() || cx.bus.net.is_stalled(view.leader) {
            self.program_asked = (0, 0);
        } else if cx.mono_us() >= again_us {
            // The wait doubles, as a program may be large.
            self.program_asked = (cx.mono_us() + (OVERDUE.base_us << requests.min(3)), requests + 1);
            self.tell_leader(cx, FollowerMessage::WantProgram);
        }
        Some(ClusterState { view: view.clone(), program: program?, marks: self.marks, recorded: self.recorded.clone() })
    }

    pub fn on_synced(&mut self, cx: &Context, attempts: impl IntoIterator<Item = (Term, u64)>) {
        let current = self.leader.map(|(_, term)| term);
        self.synced_attempts.extend(attempts.into_iter().filter(|&(term, _)| Some(term) == current).map(|(_, id)| id));
        if !self.synced_attempts.is_empty() {
            self.report_us = Some(cx.mono_us());
        }
    }

    /// A leader that has restarted answers a report by resigning. One that is only late must not get more to do.
    pub fn on_heartbeat_missed(&mut self, cx: &Context) {
        if !std::mem::replace(&mut self.has_missed_heartbeat, true) {
            self.report_us = Some(cx.mono_us());
        }
    }

    pub fn is_report_due(&self, cx: &Context, is_watching: bool) -> bool {
        self.report_us.is_some_and(|due_us| due_us <= cx.mono_us()) || (is_watching && !self.reported_watching)
    }

    /// It is told again now and then, since it may be lost.
    fn tell_stock(&mut self, cx: &mut Context, stock: Arc<Stock>, store: &Store) {
        if self.stock_told.is_some_and(|(serial, told_us)| serial == stock.serial && !cx.is_past(told_us, BEHIND)) {
            return;
        }
        let told = self.stock_told.replace((stock.serial, cx.mono_us())).zip(self.book_told.take());
        let Some((book, room)) = store.codes() else { return self.tell_leader(cx, FollowerMessage::Stock(stock)) };
        let news = CodeNews::new(told.as_ref().map(|((serial, _), (old, _))| (*serial, old)), &book);
        self.book_told = Some((book, told.map_or(cx.mono_us(), |(_, (_, in_full_us))| in_full_us)));
        self.tell_leader(cx, FollowerMessage::CodedStock(stock, news, room));
    }

    /// The leader asks once for each stock that was under way.
    pub fn on_stock_wanted(&mut self, cx: &Context) {
        if self.book_told.as_ref().is_some_and(|&(_, in_full_us)| cx.is_past(in_full_us, RETRY)) {
            self.stock_told = None;
        }
    }

    pub fn report(
        &mut self,
        cx: &mut Context,
        store: &mut Store,
        runners: Vec<RunnerReport>,
        is_watching: bool,
        is_set_back: bool,
    ) {
        (self.report_us, self.reported_watching) = (None, is_watching);
        let Some((_, term)) = self.leader else { return };
        let (gap, footing) = (store.gap(self.marks.kept), own_footing(cx, store, self.marks.kept));
        self.tell_stock(cx, store.stock(cx, self.marks.kept, footing), store);
        let has_own_kinds = self.cluster_state.as_ref().is_some_and(|it| !it.program.own_cells.is_empty());
        if let Some(build) = self.build.filter(|_| has_own_kinds) {
            let lately =
                cx.difference.as_ref().filter(|(_, at_us)| cx.since(*at_us) < crate::types::timeout::LASTING_US);
            self.tell_leader(cx, FollowerMessage::Build(cx.incarnation, build, lately.map(|(it, _)| it.clone())));
        }
        let report = Report {
            incarnation: cx.incarnation,
            roster: store.synced.roster,
            view: self.view.as_ref().filter(|view| view.term == term).map_or(0, |view| view.version),
            synced_attempts: std::mem::take(&mut self.synced_attempts),
            lost_wave: std::mem::take(&mut cx.lost_wave),
            unreadable_wave: cx.unreadable_wave.take(),
            echo_us: self.echo.0,
            held_us: cx.since(self.echo.1),
            wall_ms: cx.now.wall_ms,
            uptime_us: cx.since(cx.started_us),
            symptoms: self.symptoms,
            is_watching,
            is_set_back,
            generation: self.current().map(|cluster_state| cluster_state.program.generation()),
            runners: if self.current().is_some() { runners } else { vec![] },
            disk_waves: cx.disk_waves.try_into().unwrap_or(u16::MAX),
            is_damaged: !store.synced.is_sound,
            footing,
            widest_k: store.widest_k(),
            whole_through: gap.map_or(store.checkpoint(), |(first, _)| first - 1),
            gap: gap.filter(|_| store.has_room(cx)),
            disk: store.disk_report(cx),
        };
        self.tell_leader(cx, FollowerMessage::Report(report));
    }
}

pub struct Unpack {
    packed: PackedProgram,
    kinds: Kinds,
    present: Option<Arc<Program>>,
    /// Very many nodes share machines, and all read the whole graph at once. That would take the waves' cores.
    gives_way: bool,
}

impl Task for Unpack {
    /// With the program's epoch.
    type Outcome = (u64, Result<Arc<Program>, String>);

    fn is_background(&self) -> bool {
        self.gives_way
    }

    fn run(self, _: &Progress, _: &mut u64) -> Self::Outcome {
        let Self { packed, kinds, present, .. } = self;
        (packed.epoch, packed.unpack(&kinds).inspect(|next| present.iter().for_each(|present| next.open_like(present))))
    }
}
