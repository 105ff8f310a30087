//! Starts runners from the latest checkpoint, once the log names them.

use super::enrolment::{Candidates, Enrolment};
use super::placement::{Overrun, compared_cells};
use super::register::Register;
use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::control::overview::Overview;
use crate::health::Verdict;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::block::{Block, LogCommand, Runners};
use crate::protocol::fingerprints::Fingerprints;
use crate::protocol::jury::Jury;
use crate::protocol::message::{Failure, LeaderMessage, Message, RunnerReport, Saving, Seed, Stuck};
use crate::protocol::quarantine::Quarantine;
use crate::types::roster::{Incarnation, Role};
use crate::types::rules::{AGREEING, keeps_jurors, releases_needed};
use crate::types::timeout::LAG;
use crate::types::{Micros, NodeId, Wave};
use std::collections::BTreeMap;
use wavefront_graph::RuleSet;

/// A standard kind may run out of time too, if its cell is expected to take more than this part of it.
const COSTLY_PART: u64 = 10;
/// A job that has taken this part of the time-out may hang. On a busy processor, its watchdog takes as many times longer.
const SUSPICIOUS_PART: u64 = 4;
/// How often a cell moves off a slow runner. Without an end, a reactor that hangs everywhere would never time out.
const RELIEFS_MAX: usize = 4;

pub struct Seeding {
    /// `None` for a program of standard kinds, which always finish and never disagree.
    enrolment: Option<Enrolment>,
    compared: Vec<CellId>,
    pub register: Register,
    /// States that have come before their fingerprints: each with its runner, its wave and the runner's first checkpoint.
    pub early_states: BTreeMap<CellId, (NodeId, Wave, Wave, Saving)>,
    /// The cells whose runners the block in hand changes.
    reseated: Vec<CellId>,
    /// The latest checkpoint that is saved.
    checkpoint: Wave,
    /// Whether the cluster has had room for only one runner, and some cell's second has yet to catch up.
    pub is_lone: bool,
    /// The last wave of earlier leaders.
    inherited: Wave,
    /// The wave in which all cells were last enrolled, and whether some cell's processes may have changed since the last.
    enrolled: Wave,
    pub is_stale: bool,
    wanted: BTreeMap<(CellId, NodeId), Incarnation>,
    /// When each runner was last granted shares or more time, in this term.
    served: BTreeMap<(CellId, Incarnation), Micros>,
    /// The runners that have yet to start again for a quarantine, each with the first wave that it changes.
    rewound: BTreeMap<(CellId, NodeId), Wave>,
    /// The last wave of each runner that has retired, until the log drops it.
    retired: BTreeMap<(CellId, Incarnation), Wave>,
    /// The cells that were given longer, and up to which wave.
    patient: BTreeMap<CellId, Wave>,
    /// The slow processes that each cell was moved off since the last checkpoint.
    relieved: BTreeMap<CellId, BTreeMap<(NodeId, Incarnation), Overrun>>,
    /// The nodes that have yet to be marked as slow for that.
    pub overrunning: Vec<NodeId>,
}

/// Whether two jurors have released the waves on which earlier ones have voted.
fn is_settled(overview: &Overview, cell: CellId, jury: &Jury) -> bool {
    let runners = jury.jurors().filter_map(|(node, _)| overview.peers.runner(node, cell));
    runners.filter(|runner| runner.released + 1 >= jury.since).count() >= AGREEING.min(jury.seats.len())
}

impl Seeding {
    /// `blocks` are all after the checkpoint.
    pub fn new(cx: &Context, program: &Program, blocks: &[Block]) -> Self {
        Self::after(cx, program, blocks.first().map_or(0, |first| first.wave - 1), blocks)
    }

    /// For the next program, which begins after this wave.
    pub fn for_change(&self, cx: &Context, program: &Program, wave: Wave) -> Self {
        Self { is_lone: self.is_lone, ..Self::after(cx, program, wave, &[]) }
    }

    fn after(cx: &Context, program: &Program, checkpoint: Wave, blocks: &[Block]) -> Self {
        let costly_ns = cx.settings.reactor_timeout_ms.saturating_mul(1_000_000) / COSTLY_PART;
        let may_be_stopped = cx.settings.compare_standard_kinds
            || !program.own_cells.is_empty()
            || program.cells.iter().any(|part| part.estimate_ns > costly_ns);
        let enrolment = may_be_stopped.then(|| Enrolment::new(program.cells.len(), blocks));
        let compared = compared_cells(cx, program);
        let is_lone = |it: &Enrolment| compared.iter().filter_map(|&cell| it.latest(cell)).any(|it| !it.are_paired);
        Self {
            register: Register::new(program, checkpoint, blocks),
            early_states: BTreeMap::new(),
            reseated: vec![],
            checkpoint,
            is_lone: enrolment.as_ref().is_some_and(is_lone),
            enrolment,
            compared,
            inherited: blocks.last().map_or(0, |block| block.wave),
            enrolled: 0,
            is_stale: true,
            wanted: BTreeMap::new(),
            served: BTreeMap::new(),
            rewound: BTreeMap::new(),
            retired: BTreeMap::new(),
            patient: BTreeMap::new(),
            relieved: BTreeMap::new(),
            overrunning: vec![],
        }
    }

    pub fn wants_wave(&self) -> bool {
        (self.is_stale && !self.wanted.is_empty()) || self.register.wants_wave
    }

    /// The nodes that a cell was moved off since the last checkpoint, unless they have started again.
    pub fn overran(&self, peers: &Peers) -> BTreeMap<NodeId, Overrun> {
        let is_running = |&(node, process): &(NodeId, _)| peers.get(node).is_some_and(|it| it.incarnation == process);
        let running = self.relieved.values().flatten().filter(|(it, _)| is_running(it));
        running.map(|(&(node, _), &overrun)| (node, overrun)).collect()
    }

    pub fn forget_before(&mut self, checkpoint: Wave) {
        self.relieved.clear();
        // A runner may still be on its way from the checkpoint before.
        self.register.forget_through(std::mem::replace(&mut self.checkpoint, checkpoint));
        if let Some(enrolment) = &mut self.enrolment {
            enrolment.forget_before(checkpoint);
            self.served.retain(|&(cell, process), _| enrolment.names(cell, process));
        }
    }

    /// Whether compared cells are to have two runners at least.
    pub fn wants_pairs(&self, cx: &Context, overview: &Overview) -> bool {
        self.enrolment.is_some() && Self::has_room_for_pairs(cx, overview) && !self.is_lone
    }

    /// It goes by the cluster alone, since an edit may bring the first compared cell. A draining member counts until
    /// it begins to leave, as others may join meanwhile.
    fn has_room_for_pairs(cx: &Context, overview: &Overview) -> bool {
        let mut present = overview.membership.roster.members.iter().filter(|it| it.role != Role::Leaving);
        cx.settings.runners > 1 && present.nth(1).is_some() && !overview.membership.rests_on_one()
    }

    /// A runner that was alone goes on so until its twin is level, since that may take long to start.
    pub fn review_pairs(&mut self, cx: &Context, overview: &Overview) {
        let is_level = |&cell: &CellId| {
            let runners = overview.assignments[cell as usize].iter().filter_map(|&it| overview.peers.runner(it, cell));
            // One that starts from a fresh checkpoint looks level while it fetches its state.
            let started = runners.filter(|runner| runner.turnaround_us > 0);
            let mut lags_us = Vec::from_iter(started.map(|runner| overview.pace.lag_us(cx, runner.released)));
            lags_us.sort_unstable();
            lags_us.get(AGREEING - 1).is_some_and(|&lag_us| lag_us <= lags_us[0] + cx.allow(LAG))
        };
        self.is_lone = !Self::has_room_for_pairs(cx, overview) || (self.is_lone && !self.compared.iter().all(is_level));
    }

    /// Runners go on alone only once the log says that they may.
    pub fn is_paired(&self, cx: &Context, overview: &Overview) -> bool {
        self.wants_pairs(cx, overview)
            || self.enrolment.as_ref().is_some_and(|it| it.counts_on_pairs(overview.replicator.saved))
    }

    fn jury_in(&self, overview: &Overview, cell: CellId, wave: Wave) -> Option<Jury> {
        let enrolment = self.enrolment.as_ref().filter(|_| self.compared.binary_search(&cell).is_ok())?;
        let find = |process| {
            let runs = |node: &NodeId| overview.peers.get(*node).is_some_and(|peer| peer.incarnation == process);
            overview.assignments[cell as usize].iter().copied().find(runs).map(|node| (node, process))
        };
        Some(enrolment.jury(cell, wave, find))
    }

    /// That of a compared cell. It follows the saved log, so no later leader goes back on it.
    pub fn jury(&self, overview: &Overview, cell: CellId) -> Option<Jury> {
        self.jury_in(overview, cell, overview.replicator.saved)
    }

    fn jury_number(&self, overview: &Overview, cell: CellId) -> Wave {
        self.jury(overview, cell).map_or(0, |jury| jury.number)
    }

    pub fn juries(&self, overview: &Overview) -> BTreeMap<CellId, Jury> {
        self.compared.iter().filter_map(|&cell| Some((cell, self.jury(overview, cell)?))).collect()
    }

    pub fn may_change_juries(&self, saved_before: Wave, saved: Wave) -> bool {
        let has_news = |it: &Enrolment| self.compared.iter().any(|&cell| it.has_news(cell, saved_before, saved));
        self.enrolment.as_ref().is_some_and(has_news)
    }

    /// Whether the cell can release nothing until a further wave names other jurors.
    pub fn lacks_jurors(&self, overview: &Overview, cell: CellId) -> bool {
        self.jury_in(overview, cell, Wave::MAX).is_some_and(|jury| {
            let has_vacancy = jury.seats.iter().take(AGREEING).any(Option::is_none);
            has_vacancy && (jury.jurors().count() < AGREEING || !is_settled(overview, cell, &jury))
        })
    }

    /// A replay must not be the first to give the values of a wave that a quarantine may yet take for unseen.
    pub fn released(&self, overview: &Overview) -> Wave {
        let released = self.enrolment.as_ref().map_or(Wave::MAX, |_| overview.pace.released());
        let is_five = overview.program.graph().rule_set() >= RuleSet::Five;
        let by_enough = |&cell: &CellId| {
            let runners =
                || overview.assignments[cell as usize].iter().filter_map(|&it| overview.peers.runner(it, cell));
            let needed = releases_needed(runners().any(|it| it.is_paired), is_five);
            let is_enough = |wave: &Wave| runners().filter(|it| it.released >= *wave).count() >= needed;
            runners().map(|it| it.released).filter(is_enough).max().unwrap_or(0)
        };
        let released = self
            .compared
            .iter()
            .map(by_enough)
            .chain(self.register.saved(overview.replicator.saved))
            .fold(released, Wave::min);
        released.clamp(overview.checkpoints.saved().min(overview.replicator.saved), overview.replicator.saved)
    }

    /// The entries for the block of this wave. The block after a checkpoint has all, as a new leader reads no earlier one.
    pub fn enrol(&mut self, cx: &Context, overview: &Overview, wave: Wave) -> Vec<LogCommand> {
        let compared = self.compared.iter().filter(|_| self.is_stale);
        let outvoted = BTreeMap::from_iter(compared.filter_map(|&cell| {
            let outvoted =
                self.overruled_senior(overview, cell).or_else(|| Some((self.outvoted_senior(overview, cell)?, false)));
            Some((cell, outvoted?))
        }));
        let (wants_pairs, Seeding { enrolment, enrolled, is_stale, retired, reseated, .. }) =
            (self.wants_pairs(cx, overview), &mut *self);
        let is_first = *enrolled <= overview.checkpoints.started();
        let Some(enrolment) = enrolment.as_mut().filter(|_| std::mem::take(is_stale) || is_first) else {
            return vec![];
        };
        *enrolled = if is_first { wave } else { *enrolled };
        let (mut log_commands, retired) = (vec![], std::mem::take(retired));
        for (cell, assignments) in (0..).zip(overview.assignments).take(overview.program.cells.len()) {
            let (latest, peers) = (enrolment.latest(cell), overview.peers);
            let mut processes = Vec::from_iter(assignments.iter().filter_map(|&it| Some(peers.get(it)?.incarnation)));
            let seniors = latest.map_or(&[][..], |latest| &latest.processes);
            processes.sort_by_key(|process| seniors.iter().position(|it| it == process).unwrap_or(usize::MAX));
            // Only two vote on the waves before a juror left, and this one would keep them from ever agreeing.
            if let Some((outvoted, is_in_the_way)) = outvoted.get(&cell)
                && (*is_in_the_way || !keeps_jurors(seniors, &processes))
            {
                processes.sort_by_key(|process| process == outvoted);
            }
            // A runner that was alone goes on so until it has the view.
            let have_paired =
                assignments.iter().all(|&node| peers.runner(node, cell).is_some_and(|runner| runner.is_paired));
            let are_paired = wants_pairs && (have_paired || latest.is_none_or(|latest| latest.are_paired));
            let runners = Runners { cell, processes, are_paired };
            if is_first || latest != Some(&runners) {
                let last_of = |process| retired.get(&(cell, process)).copied();
                enrolment.push(wave, runners.clone(), last_of);
                log_commands.push(LogCommand::Enrol(runners));
                reseated.push(cell);
            }
        }
        log_commands
    }

    /// Follows [`Self::enrol`]. New jurors may overturn what lost ones have released and the log lacks, so whoever has
    /// taken that must forget it.
    pub fn retrial(&mut self, cx: &Context, wave: Wave) -> Option<Quarantine> {
        let Self { enrolment, register, reseated, .. } = self;
        let rerun = |cell| {
            let (enrolment, after) = (enrolment.as_ref()?, register.rerun_in(cell));
            let open = |last: Wave| enrolment.may_be_overturned(cell, last + 1, after).then_some((cell, last + 1));
            open(register.last_logged(cell)?)?;
            open(register.settle(cell, Wave::MAX)?)
        };
        let reruns = Vec::from_iter(reseated.drain(..).filter_map(rerun));
        let from = reruns.iter().map(|&(_, from)| from).min().filter(|_| !crate::types::planted!(cx, NoRetrial))?;
        Some(Quarantine::of_nobody(from, wave, false).rerunning(reruns))
    }

    pub fn on_released(&mut self, from: NodeId, news: &Fingerprints) {
        let enrolment = self.enrolment.as_ref().filter(|_| self.compared.binary_search(&news.cell).is_ok());
        let are_paired = enrolment.and_then(|it| it.latest(news.cell)).is_some_and(|it| it.are_paired);
        self.register.on_released(from, news, releases_needed(are_paired, true));
    }

    /// The wave on which the runner has given up because its outputs are not those of the log.
    pub fn overruled(&self, overview: &Overview, node: NodeId, cell: CellId) -> Option<Wave> {
        let stuck = overview.peers.runner(node, cell)?.stuck.as_ref().filter(|it| it.differs() && !it.is_doubt())?;
        let is_logged = stuck.wave <= self.register.last_logged(cell)?;
        (is_logged && self.is_report_current(overview, node, cell, stuck.wave)).then_some(stuck.wave)
    }

    /// Such a runner among the two most senior jurors, and whether it keeps a sound one from waves on which only those vote.
    fn overruled_senior(&self, overview: &Overview, cell: CellId) -> Option<(Incarnation, bool)> {
        let jury = self.jury_in(overview, cell, Wave::MAX)?;
        let seniors = || jury.jurors().take(AGREEING);
        let is_sound_junior = |&node: &NodeId| {
            seniors().all(|(senior, _)| senior != node) && self.overruled(overview, node, cell).is_none()
        };
        let (process, wave) = seniors().find_map(|(node, it)| Some((it, self.overruled(overview, node, cell)?)))?;
        Some((process, wave < jury.since && overview.assignments[cell as usize].iter().any(is_sound_junior)))
    }

    /// One of the two most senior jurors that are left, if the other has released every wave that it can have voted on.
    fn outvoted_senior(&self, overview: &Overview, cell: CellId) -> Option<Incarnation> {
        let jury = self.jury_in(overview, cell, Wave::MAX)?;
        let mut jurors = jury.jurors();
        let (first, second) = (jurors.next()?, jurors.next()?);
        [(first, second), (second, first)].into_iter().find_map(|((node, process), (other, _))| {
            let (own, other) = (overview.peers.runner(node, cell)?, overview.peers.runner(other, cell)?);
            let stuck = own.stuck.as_ref().filter(|it| it.failure == Failure::Disagreed && it.is_first)?;
            let is_outvoted = other.is_paired && other.released >= own.wave;
            (is_outvoted && self.is_report_current(overview, node, cell, stuck.wave)).then_some(process)
        })
    }

    fn enrolment_of(&self, overview: &Overview, cell: CellId) -> Option<&Enrolment> {
        self.enrolment.as_ref().filter(|_| (cell as usize) < overview.program.cells.len())
    }

    /// Whether the process may run the cell now. While a quarantine is being saved, no runner may start without it.
    fn admits(&self, overview: &Overview, node: NodeId, cell: CellId, process: Incarnation) -> bool {
        let saved = overview.replicator.saved;
        self.enrolment_of(overview, cell).is_none_or(|enrolment| {
            overview.assignments[cell as usize].contains(&node)
                && enrolment.admits(cell, process, saved)
                && overview.dedup_table.pending_rewind(saved).is_none()
        })
    }

    /// A runner that knows only an earlier `jury` may have lost its seat since, and its ballots would not say so.
    pub fn admits_pull(
        &mut self,
        cx: &Context,
        overview: &Overview,
        (node, cell): (NodeId, CellId),
        jury: Wave,
    ) -> bool {
        let process = overview.peers.get(node).map_or(0, |peer| peer.incarnation);
        let is_admitted = self.admits(overview, node, cell, process) && jury >= self.jury_number(overview, cell);
        if is_admitted && self.enrolment_of(overview, cell).is_some() {
            self.served.insert((cell, process), cx.mono_us());
            self.rewound.remove(&(cell, node));
            self.retired.remove(&(cell, process));
        }
        is_admitted
    }

    fn served_us(&self, overview: &Overview, node: NodeId, cell: CellId) -> Option<Micros> {
        self.served.get(&(cell, overview.peers.get(node)?.incarnation)).copied()
    }

    /// Whether what the runner last said of this wave still holds.
    pub fn is_report_current(&self, overview: &Overview, node: NodeId, cell: CellId, wave: Wave) -> bool {
        overview.peers.get(node).map(|peer| peer.echo_us) > self.served_us(overview, node, cell)
            && self.rewound.get(&(cell, node)).is_none_or(|&from| wave < from)
    }

    /// The quarantine is saved, and has waves run again.
    pub fn on_rewind(&mut self, overview: &Overview, quarantine: &Quarantine) {
        for (cell, first) in quarantine.rewound(overview.program) {
            // No client has seen the later waves either, so another hang in them needs no second try.
            if let Some(through) = self.patient.get_mut(&cell).filter(|_| !quarantine.is_withheld()) {
                *through = (first - 1).min(*through);
            }
            for &node in &overview.assignments[cell as usize] {
                let from = self.rewound.entry((cell, node)).or_insert(first);
                *from = first.min(*from);
            }
        }
    }

    /// A move has dropped this runner, which got no wave after `last`.
    pub fn on_retired(&mut self, peers: &Peers, (node, cell, last): (NodeId, CellId, Wave)) {
        self.retired.extend(peers.get(node).map(|peer| ((cell, peer.incarnation), last)));
    }

    /// The processes that may have run this wave of the cell. `None` if the log does not tell.
    pub fn candidates(&self, overview: &Overview, cell: CellId, wave: Wave) -> Option<Candidates> {
        let mut candidates = self.enrolment_of(overview, cell)?.candidates(cell, wave)?;
        let Seeding { inherited, served, .. } = self;
        candidates.processes.retain(|&(process, since)| since <= *inherited || served.contains_key(&(cell, process)));
        Some(candidates)
    }

    /// Whether the node has a runner that has been given this wave or will be, as far as this leader can know.
    pub fn may_run(&self, overview: &Overview, node: NodeId, cell: CellId, wave: Wave) -> bool {
        let is_own =
            |&(process, _): &(Incarnation, _)| overview.peers.get(node).is_some_and(|it| it.incarnation == process);
        !self.wanted.contains_key(&(cell, node))
            && self.candidates(overview, cell, wave).is_none_or(|candidates| candidates.processes.iter().any(is_own))
    }

    /// Returns whether the node has to wait for [`Self::take_due_seeds`].
    pub fn on_want_seed(&mut self, overview: &Overview, node: NodeId, cell: CellId, process: Incarnation) -> bool {
        let is_enrolled = self.enrolment_of(overview, cell).is_some();
        if is_enrolled {
            self.wanted.insert((cell, node), process);
        }
        is_enrolled
    }

    /// `is_verdict_due` tells whether a coming wave will quarantine a reactor of the cell.
    pub fn take_due_seeds(
        &mut self,
        cx: &Context,
        overview: &Overview,
        is_verdict_due: impl Fn(&Context, &Self, CellId) -> bool,
    ) -> Vec<(CellId, NodeId)> {
        let (mut wanted, mut due) = (std::mem::take(&mut self.wanted), vec![]);
        wanted.retain(|&(cell, node), &mut process| {
            let has_given_up = overview.peers.runner(node, cell).is_some_and(|runner| runner.stuck.is_some());
            let must_wait = if has_given_up {
                self.is_suspected(cx, overview, cell) || is_verdict_due(cx, self, cell)
            } else {
                self.may_hang(cx, overview, cell)
            };
            let is_due = self.admits(overview, node, cell, process) && !must_wait;
            due.extend(is_due.then_some((cell, node)));
            !is_due && overview.assignments[cell as usize].contains(&node)
        });
        self.wanted = wanted;
        due
    }

    /// A verdict needs the runners to have given up at the same time. If they tried again in turns, it would never come.
    fn is_suspected(&self, cx: &Context, overview: &Overview, cell: CellId) -> bool {
        let suspicious_us = cx.settings.reactor_timeout_ms.saturating_mul(1000) / SUSPICIOUS_PART;
        let twins = overview.assignments[cell as usize].iter().filter(|&&node| overview.peers.is_up(node));
        twins.filter_map(|&node| overview.peers.runner(node, cell)).any(|runner| runner.busy_us >= suspicious_us)
    }

    /// A new runner would hang as well, and the quarantine would have to wait for its time-out too.
    fn may_hang(&self, cx: &Context, overview: &Overview, cell: CellId) -> bool {
        let timeout_us = cx.settings.reactor_timeout_ms.saturating_mul(1000);
        let suspicious_us = timeout_us / SUSPICIOUS_PART..timeout_us.saturating_mul(SUSPICIOUS_PART + 1);
        let is_suspicious = |runner: &RunnerReport| {
            let has_hung = runner.stuck.as_ref().is_some_and(Stuck::is_worth_retrying);
            runner.is_paired && (has_hung || suspicious_us.contains(&runner.busy_us))
        };
        let twins =
            overview.assignments[cell as usize].iter().filter(|&&node| overview.peers.verdict(node) == Verdict::Up);
        let runners = twins.filter_map(|&node| overview.peers.runner(node, cell));
        match Vec::from_iter(runners.filter(|it| is_suspicious(it) && !self.has_longer(overview, it)))[..] {
            [] => false,
            // The verdict then waits for the new runner.
            [only] => !self.needs_second_hang(overview, cell, only.stuck.as_ref().map_or(only.wave + 1, |it| it.wave)),
            _ => true,
        }
    }

    /// Whether only the log shows the wave to be unseen. One runner's time-out may then be the fault of its machine.
    pub fn needs_second_hang(&self, overview: &Overview, cell: CellId, wave: Wave) -> bool {
        self.register.shown(cell).is_some_and(|shown| shown < wave) && self.are_witnesses_gone(overview, cell, wave)
    }

    /// Whether enough processes are gone to have released the wave.
    fn are_witnesses_gone(&self, overview: &Overview, cell: CellId, wave: Wave) -> bool {
        let assigned = overview.assignments[cell as usize].iter().filter_map(|&node| overview.peers.get(node));
        let is_gone = |(process, _): &&(Incarnation, _)| assigned.clone().all(|peer| peer.incarnation != *process);
        let is_beyond_proof = |it: Candidates| it.processes.iter().filter(is_gone).count() > usize::from(it.are_paired);
        self.candidates(overview, cell, wave).is_some_and(is_beyond_proof)
    }

    /// Has a runner that ran out of time start again, with more of it.
    pub fn give_longer(&mut self, cx: &mut Context, overview: &Overview, node: NodeId, cell: CellId) {
        if let Some(peer) = overview.peers.get(node) {
            self.served.insert((cell, peer.incarnation), cx.mono_us());
            self.patient.insert(cell, overview.last);
            self.relieved.entry(cell).or_default().entry((node, peer.incarnation)).or_insert(Overrun::Once);
            if let Some(seed) = self.seed(overview, cell) {
                cx.send(node, Message::FromLeader(overview.term, LeaderMessage::Seed(seed)));
            }
            self.overrunning.push(node);
        }
    }

    /// A runner that is given longer may be on a busy machine, and its cell need not wait for it while others are free.
    pub fn relieve_slow_runners(&mut self, cx: &mut Context, overview: &Overview) {
        let slow_us = cx.settings.reactor_timeout_ms.saturating_mul(1000) / 2;
        let runners = overview
            .peers
            .up()
            .flat_map(|(node, peer)| peer.runners.iter().map(move |it| (node, peer.incarnation, it)));
        let is_slow = |it: &RunnerReport| it.busy_us > slow_us && self.has_longer(overview, it);
        let slow: Vec<_> =
            runners.filter(|(.., it)| is_slow(it)).map(|(node, process, it)| (node, process, it.cell)).collect();
        for (node, process, cell) in slow {
            let left = self.relieved.entry(cell).or_default();
            if left.len() < RELIEFS_MAX && left.insert((node, process), Overrun::Again) != Some(Overrun::Again) {
                self.overrunning.push(node);
            }
        }
    }

    /// Only the runner knows if an earlier leader gave it longer.
    fn has_longer(&self, overview: &Overview, runner: &RunnerReport) -> bool {
        (runner.is_patient && runner.stuck.is_none()) || runner.wave < self.patient_through(overview, runner.cell)
    }

    /// Where enough processes are gone to have released the inherited waves, a time-out could only end in another try.
    fn patient_through(&self, overview: &Overview, cell: CellId) -> Wave {
        let lacks_proof =
            self.register.shown(cell).is_none() && self.are_witnesses_gone(overview, cell, self.inherited);
        let at_first = if lacks_proof { self.inherited } else { 0 };
        self.patient.get(&cell).copied().unwrap_or(at_first)
    }

    /// From the latest checkpoint.
    pub fn seed(&self, overview: &Overview, cell: CellId) -> Option<Seed> {
        let latest = &overview.checkpoints.latest;
        let (generation, wave, time_ms) = (overview.program.generation(), latest.wave, latest.time_ms);
        let stored = latest.stored(cell)?;
        let (patient_through, jury) = (self.patient_through(overview, cell), self.jury_number(overview, cell));
        Some(Seed { generation, cell, wave, time_ms, stored, patient_through, jury })
    }

    pub fn send_latest(&self, cx: &mut Context, overview: &Overview, node: NodeId, cell: CellId) {
        if let Some(seed) = self.seed(overview, cell) {
            cx.send(node, Message::FromLeader(overview.term, LeaderMessage::Latest(seed)));
        }
    }
}
