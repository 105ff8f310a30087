//! Finds reactors that must be taken out of service: those that never finish a wave, and those whose twins disagree.
//!
//! Such a reactor becomes an error from the wave that its runners cannot release. That changes nothing that a client has
//! seen only if the log has no fingerprint of the wave or, in a cell without those, too few runners have released it. Where this cannot be shown, they try again for longer. If
//! they still fail, the waves up to the present are withheld from all who depend on the reactor.
//!
//! A runner that fails alone stops nothing while two jurors go on. If they outvote it on a user's reactor, that one is an
//! error from the next wave.

use super::blame::{DISAGREED, Scene};
use super::seeding::Seeding;
use crate::context::Context;
use crate::control::members::peers::Peer;
use crate::control::overview::Overview;
use crate::health::Verdict;
use crate::program::Program;
use crate::program::cell_state::differing;
use crate::program::plan::CellId;
use crate::protocol::block::Block;
use crate::protocol::jury::Jury;
use crate::protocol::message::{Failure, Report, RunnerReport, Stuck};
use crate::protocol::quarantine::{Quarantine, is_quarantined};
use crate::types::rules::{self, AGREEING};
use crate::types::timeout::{BEHIND, LAG};
use crate::types::{Micros, NodeId, Wave, planted};
use bytes::Bytes;
use std::collections::BTreeMap;
use wavefront_graph::{RuleSet, SignalId};

/// What is known of one cell's state at a checkpoint.
#[derive(Clone, Default)]
struct StateEvidence {
    wave: Wave,
    hash: u128,
    root: Option<Bytes>,
    has_asked: bool,
    has_differed: bool,
}

pub struct Inspector {
    states: Vec<StateEvidence>,
    /// The wave of the last whole checkpoint that an earlier leader left in the log. Some node may yet start from it.
    inherited_checkpoint: Wave,
    /// Whether a runner has given up since the last wave.
    pub has_news: bool,
    /// Whether some runner may have released, and so saved, a wave that the last verdict changes.
    pub voids_states: bool,
    suspect: Option<((SignalId, CellId), Micros)>,
    /// For each cell whose verdict waits for a copy that bears out the log: the most that any has released, and since when.
    adjourned: BTreeMap<CellId, (Wave, Micros)>,
    /// The last wave in which one did. That copy must stay until a checkpoint has passed it.
    pub adjourned_in: Wave,
}

/// Runners that started before this wave may have taken in a disagreement.
pub fn last_disagreement(quarantines: &[Quarantine]) -> Wave {
    quarantines.iter().filter(|quarantine| !quarantine.rewinds()).map(|quarantine| quarantine.from).max().unwrap_or(0)
}

/// For the state after `wave` of a runner that started from `base`. A wave may be run without its quarantine, and with
/// it. Its checkpoint is then given up, so a state that `may_be_kept` has no such excuse.
pub fn must_states_agree(quarantines: &[Quarantine], base: Wave, wave: Wave, may_be_kept: bool) -> bool {
    let runs_twice = |it: &Quarantine| (it.is_withheld() || !may_be_kept) && (it.from..it.logged).contains(&wave);
    base >= last_disagreement(quarantines) && !quarantines.iter().any(runs_twice)
}

impl Inspector {
    pub fn new(program: &Program, blocks: &[Block]) -> Self {
        let chunks = blocks.iter().filter_map(|block| block.chunk.as_ref());
        let inherited_checkpoint =
            chunks.filter(|chunk| chunk.is_last).map(|chunk| chunk.checkpoint).fold(0, Wave::max);
        Self {
            states: vec![StateEvidence::default(); program.cells.len()],
            inherited_checkpoint,
            has_news: false,
            voids_states: false,
            suspect: None,
            adjourned: BTreeMap::new(),
            adjourned_in: 0,
        }
    }

    pub fn on_report(&mut self, sender: Option<&Peer>, report: &Report) {
        let stuck = |runners: &[RunnerReport]| runners.iter().filter(|runner| runner.stuck.is_some()).count();
        self.has_news |= sender.is_some_and(|sender| stuck(&report.runners) > stuck(&sender.runners));
    }

    /// Takes the hash of a runner's root, and perhaps the root. Returns whether to ask the twins for theirs.
    pub fn on_state(
        &mut self,
        cx: &mut Context,
        program: &Program,
        (cell, wave): (CellId, Wave),
        hash: u128,
        root: Option<Bytes>,
    ) -> bool {
        let Some(known) = self.states.get_mut(cell as usize).filter(|known| known.wave <= wave) else { return false };
        if known.wave < wave {
            *known = StateEvidence { wave, hash, ..StateEvidence::default() };
        }
        let is_same = known.hash == hash;
        if !is_same && !std::mem::replace(&mut known.has_differed, true) {
            cx.warn("states_differ", format!("the runners of cell {cell} saved different states after wave {wave}"));
        }
        let (Some(first), Some(root), false) = (&known.root, &root, is_same) else {
            if known.root.is_none() && root.is_some() {
                (known.hash, known.root) = (hash, root);
            }
            return !is_same && !std::mem::replace(&mut known.has_asked, true);
        };
        let own = differing(first, root).into_iter().filter(|&id| program.cell_of(id) == cell);
        if let Some(reactor) =
            own.map(|id| program.graph().visible(id)).filter(|&id| !program.graph().is_source(id)).min()
        {
            let (earliest, _) = self.suspect.get_or_insert(((reactor, cell), cx.mono_us()));
            *earliest = (reactor, cell).min(*earliest);
        }
        false
    }
}

fn scene<'a>(overview: &Overview<'a>, reactor: SignalId, cell: CellId) -> Scene<'a> {
    Scene::new(overview.program, &overview.dedup_table.quarantines, reactor, cell)
}

/// Whether the runner differs on a wave that two of its voters have released, whatever has become of them since.
fn is_outvoted(overview: &Overview, seeding: &Seeding, cell: CellId, stuck: &Stuck) -> bool {
    let is_agreed = |jury: Jury| {
        let runners = jury.voters(stuck.wave).filter_map(|(node, _)| overview.peers.runner(node, cell));
        runners.filter(|it| it.is_paired && it.released >= stuck.wave).count() >= AGREEING
    };
    stuck.failure == Failure::Disagreed
        && (seeding.jury(overview, cell).is_some_and(is_agreed)
            || released_by_others(overview, seeding, cell) >= Some(stuck.wave))
}

/// Whether the log decides on the wave on which the runner differs, and two others may yet bear it out.
fn is_overruled(overview: &Overview, seeding: &Seeding, cell: CellId, stuck: &Stuck) -> bool {
    let others =
        overview.assignments[cell as usize].iter().filter(|&&it| seeding.overruled(overview, it, cell).is_none());
    stuck.differs() && Some(stuck.wave) <= seeding.register.last_logged(cell) && others.count() >= AGREEING
}

/// Whether the other runners have gone on, with no quarantine, past a wave in which one has differed.
pub(super) fn is_left_alone(overview: &Overview, seeding: &Seeding, cell: CellId, stuck: &Stuck) -> bool {
    let is_repaired = || overview.checkpoints.saved() >= stuck.wave;
    overview.dedup_table.quarantines.iter().all(|it| it.logged < stuck.wave)
        && (is_outvoted(overview, seeding, cell, stuck)
            || is_overruled(overview, seeding, cell, stuck)
            || is_repaired())
}

/// Whether a copy that has given all logged outputs votes on this wave. It votes for no others in spared reactors.
fn is_borne_out(overview: &Overview, seeding: &Seeding, cell: CellId, wave: Wave) -> bool {
    let jury = seeding.jury(overview, cell).unwrap_or_default();
    let voters = jury.voters(wave).filter_map(|(node, _)| overview.peers.runner(node, cell));
    voters.map(|it| it.released).max() >= seeding.register.last_logged(cell)
}

fn most_released(overview: &Overview, cell: CellId) -> Wave {
    let runners = overview.assignments[cell as usize].iter().filter_map(|&node| overview.peers.runner(node, cell));
    runners.map(|it| it.released).max().unwrap_or(0)
}

/// For a wave that the cell cannot release, in the block of the wave `logged`.
fn sentence(
    overview: &Overview,
    seeding: &Seeding,
    cell: CellId,
    stuck: &Stuck,
    logged: Wave,
    is_withheld: bool,
) -> Quarantine {
    let quarantine = match stuck.failure {
        Failure::Deviated => scene(overview, stuck.reactor, cell).deviation(stuck.wave, logged),
        _ => scene(overview, stuck.reactor, cell).blame(&stuck.failure, stuck.wave).dated(
            stuck.wave,
            logged,
            is_withheld,
        ),
    };
    if stuck.failure == Failure::Deviated {
        return quarantine.rerunning(vec![(cell, stuck.wave)]);
    }
    // It voids the fingerprints of these cells. Only a copy that has all logged outputs then holds their other
    // reactors to what clients saw.
    let voided = quarantine.rewound(overview.program).into_iter().filter(|_| is_withheld);
    let is_lost = |&(cell, from): &(CellId, Wave)| {
        seeding.register.last_logged(cell) >= Some(from) && !is_borne_out(overview, seeding, cell, from)
    };
    let lost = voided.filter(is_lost).collect();
    quarantine.rerunning(lost)
}

/// The last wave that two jurors have released, if they can go on without the runners that have given up.
fn released_by_others(overview: &Overview, seeding: &Seeding, cell: CellId) -> Option<Wave> {
    let jury = seeding.jury(overview, cell)?;
    let by_voters_on = |wave| {
        let runners = jury.voters(wave).filter_map(|(node, _)| overview.peers.runner(node, cell));
        let mut released =
            Vec::from_iter(runners.filter(|it| it.is_paired && it.stuck.is_none()).map(|it| it.released));
        released.sort_unstable();
        released.into_iter().nth_back(AGREEING - 1)
    };
    by_voters_on(by_voters_on(jury.since)? + 1)
}

/// What to do about a cell whose runner has given up.
enum Ruling {
    Wait,
    /// A quarantine is certain, but may yet spare the other reactors.
    Adjourn,
    Retry(Vec<NodeId>),
    Quarantine {
        stuck: Stuck,
        is_withheld: bool,
    },
}

impl Inspector {
    /// A quarantine for the block of this wave, if one is called for.
    pub fn verdict(
        &mut self,
        cx: &mut Context,
        overview: &Overview,
        seeding: &mut Seeding,
        wave: Wave,
    ) -> Option<Quarantine> {
        (self.has_news, self.voids_states) = (false, false);
        if overview.dedup_table.pending_rewind(overview.replicator.saved).is_some() {
            return None;
        }
        for cell in 0..overview.program.cells.len() as CellId {
            match self.rule(cx, overview, seeding, cell) {
                Ruling::Wait => {}
                Ruling::Adjourn => {
                    let now = (most_released(overview, cell), cx.mono_us());
                    let known = self.adjourned.entry(cell).or_insert(now);
                    *known = if known.0 < now.0 { now } else { *known };
                    self.adjourned_in = wave;
                }
                Ruling::Retry(nodes) => {
                    nodes.into_iter().for_each(|node| seeding.give_longer(cx, overview, node, cell))
                }
                Ruling::Quarantine { stuck, is_withheld } => {
                    self.adjourned.remove(&cell);
                    self.voids_states = is_withheld || stuck.differs() || self.states[cell as usize].wave >= stuck.wave;
                    if is_withheld {
                        cx.warn("waves_withheld", format!("{} to {wave}", stuck.wave));
                    }
                    return Some(sentence(overview, seeding, cell, &stuck, wave, is_withheld));
                }
            }
        }
        // These have given good outputs so far, which replay from the last checkpoint.
        let runners =
            || (0..).zip(overview.assignments).flat_map(|(cell, nodes)| nodes.iter().map(move |&node| (node, cell)));
        let still_running = |id, cell| {
            (!is_quarantined(&overview.dedup_table.quarantines, overview.program, id, cell))
                .then(|| scene(overview, id, cell))
        };
        let unsaved = runners().find_map(|(node, cell)| {
            let mut unsaved = overview.peers.runner(node, cell)?.unsaved.iter();
            unsaved.find_map(|(reactor, cause)| Some(still_running(*reactor, cell)?.whole_reactor(&**cause)))
        });
        // A price comes before the bills that it has made differ.
        let outvoted = || {
            let failures = runners()
                .filter(|&(node, cell)| !overview.builds.is_alone(node, &overview.assignments[cell as usize]))
                .filter_map(|(node, cell)| Some((self.reported_failure(overview, seeding, node, cell)?, cell)));
            let outvoted = failures.filter(|&(stuck, cell)| is_outvoted(overview, seeding, cell, stuck));
            let blames = outvoted
                .filter_map(|(it, cell)| Some((it.reactor, still_running(it.reactor, cell)?.outvoted(it.wave)?)));
            blames.min_by_key(|&(reactor, _)| reactor).map(|(_, blame)| blame)
        };
        let blame = unsaved.or_else(outvoted);
        let blame = blame.or_else(|| {
            // All downstream of such a reactor differ too, so there must be time to hear of the first.
            let ((reactor, cell), _) = self.suspect.take_if(|(_, since_us)| cx.since(*since_us) > LAG.base_us)?;
            Some(still_running(reactor, cell)?.whole_reactor(DISAGREED))
        });
        Some(blame?.dated(wave, wave, false))
    }

    /// The hash of the cell's state after this wave, once a runner has told it.
    pub fn state_hash(&self, cell: CellId, wave: Wave) -> Option<u128> {
        self.states.get(cell as usize).filter(|known| known.wave == wave).map(|known| known.hash)
    }

    /// Whether a coming wave will quarantine a reactor of the cell.
    pub fn is_verdict_due(&self, cx: &Context, overview: &Overview, seeding: &Seeding, cell: CellId) -> bool {
        matches!(self.rule(cx, overview, seeding, cell), Ruling::Quarantine { .. } | Ruling::Adjourn)
    }

    fn rule(&self, cx: &Context, overview: &Overview, seeding: &Seeding, cell: CellId) -> Ruling {
        let failure = |node| self.reported_failure(overview, seeding, node, cell);
        if overview.assignments[cell as usize].iter().all(|&node| failure(node).is_none()) {
            return Ruling::Wait;
        }
        // One that is outvoted gets no further, and must not hide what befalls the others later.
        let is_out = |it| is_outvoted(overview, seeding, cell, it) || is_overruled(overview, seeding, cell, it);
        let goes_on = |&node: &NodeId| !failure(node).is_some_and(is_out);
        let assignments = Vec::from_iter(overview.assignments[cell as usize].iter().copied().filter(goes_on));
        let failures = assignments.iter().filter_map(|&node| failure(node));
        let rank = |it: &&Stuck| (it.wave, it.is_worth_retrying(), it.failure == Failure::Deviated);
        let Some(stuck) = failures.min_by_key(rank) else { return Ruling::Wait };
        let wave = stuck.wave;
        let reported =
            |node: NodeId| self.reported_failure(overview, seeding, node, cell).filter(|failure| failure.wave == wave);
        let retry = |test: fn(&Stuck) -> bool| {
            Ruling::Retry(assignments.iter().copied().filter(|&node| reported(node).is_some_and(test)).collect())
        };
        match (released_by_others(overview, seeding, cell).map(|released| released >= wave), &stuck.failure) {
            // Some runner has finished the wave and no quarantine can reach it, so there is nothing to wait for.
            _ if wave <= overview.checkpoints.collected().max(self.inherited_checkpoint) => {
                return retry(Stuck::may_retry);
            }
            _ if self.awaits_sound_copy(cx, overview, seeding, cell, stuck) => return Ruling::Adjourn,
            (_, Failure::Deviated) => return Ruling::Quarantine { stuck: stuck.clone(), is_withheld: true },
            (Some(true), Failure::Unfinished { .. }) => return retry(Stuck::may_retry),
            (Some(_), Failure::Disagreed) => return Ruling::Wait,
            (None, Failure::Disagreed) if self.is_vote_open(overview, seeding, cell, wave) => return Ruling::Wait,
            _ => {}
        }
        let has_not_reported =
            |node: &NodeId| reported(*node).is_none() && seeding.may_run(overview, *node, cell, wave);
        let has_passed = |runner: &RunnerReport| match stuck.failure {
            Failure::Unfinished { .. } => runner.wave >= wave,
            Failure::Disagreed | Failure::Deviated => runner.released >= wave,
        };
        let is_on_its_way =
            |node: &NodeId| has_not_reported(node) && !overview.peers.runner(*node, cell).is_some_and(has_passed);
        let is_unshown = seeding.register.shown(cell).map(|it| it < wave || planted!(cx, EarlierRunnersForgotten));
        let is_unseen_with = |granted: &dyn Fn(&NodeId) -> bool| {
            let failed = assignments.iter().filter(|&node| reported(*node).is_some() || granted(node)).count();
            match is_unshown {
                Some(false) => false,
                Some(true) if stuck.differs() || failed >= AGREEING.min(assignments.len()) => true,
                _ => self.is_unseen(cx, overview, seeding, cell, stuck, granted),
            }
        };
        let is_unseen = is_unseen_with(&|_| false);
        let is_starting =
            |&node: &NodeId| overview.peers.runner(node, cell).is_none_or(|it| it.wave < wave && it.stuck.is_none());
        if !is_unseen && seeding.needs_second_hang(overview, cell, wave) && assignments.iter().any(is_starting) {
            return Ruling::Wait;
        }
        // A twin that ails is waited for only if the proof needs its word.
        let is_awaited =
            |node: &NodeId| is_on_its_way(node) && !(is_unseen && overview.peers.verdict(*node) != Verdict::Up);
        if assignments.iter().any(is_awaited) && is_unseen_with(&is_on_its_way) {
            return Ruling::Wait;
        }
        // A twin that got past a time-out shows that the fault may be the other's machine.
        let is_disputed = assignments.iter().any(|node| has_not_reported(node) && !is_on_its_way(node));
        match stuck.is_worth_retrying() && (!is_unseen || is_disputed) {
            true => retry(Stuck::is_worth_retrying),
            false => {
                // A copy that has differed once may differ in any reactor after that.
                let all = overview.assignments[cell as usize].iter().filter_map(|&node| failure(node));
                let first = all.filter(|it| it.wave < wave && it.failure == stuck.failure).min_by_key(|it| it.wave);
                let reactor = first.unwrap_or(stuck).reactor;
                Ruling::Quarantine {
                    stuck: Stuck { reactor, ..stuck.clone() },
                    is_withheld: !is_unshown.unwrap_or(is_unseen),
                }
            }
        }
    }

    /// Whether a further copy may yet give the logged outputs, and so tell in which reactor the others differ from them.
    /// After a restart, its node may still be on its way back.
    fn awaits_sound_copy(
        &self,
        cx: &Context,
        overview: &Overview,
        seeding: &Seeding,
        cell: CellId,
        stuck: &Stuck,
    ) -> bool {
        let is_logged = |it: &Stuck| Some(it.wave) <= seeding.register.last_logged(cell);
        let has_failed = |&&node: &&NodeId| self.reported_failure(overview, seeding, node, cell).is_some_and(is_logged);
        let failed = overview.assignments[cell as usize].iter().filter(has_failed).count();
        let seats = if cx.settings.runners > 1 { cx.settings.compared_runners } else { 1 };
        let has_stalled = |&(released, since_us): &(Wave, Micros)| {
            released >= most_released(overview, cell) && cx.is_past(since_us, BEHIND)
        };
        stuck.differs()
            && is_logged(stuck)
            && (stuck.failure == Failure::Deviated || !is_borne_out(overview, seeding, cell, stuck.wave))
            && failed < seats.min(overview.membership.cluster_size())
            && !self.adjourned.get(&cell).is_some_and(has_stalled)
    }

    /// Whether ballots that are yet to come may release the wave, or show that nothing will. A voter without a runner is
    /// starting again, and will repeat its ballot.
    fn is_vote_open(&self, overview: &Overview, seeding: &Seeding, cell: CellId, wave: Wave) -> bool {
        let (mut agreed, mut doubting, mut silent) = (0, 0, 0);
        let jury = seeding.jury(overview, cell).unwrap_or_default();
        for (node, _) in jury.voters(wave) {
            match self.reported_failure(overview, seeding, node, cell).filter(|stuck| stuck.wave <= wave) {
                None if overview.peers.runner(node, cell).is_none_or(|it| it.released < wave) => return true,
                None => agreed += 1,
                Some(stuck) if stuck.wave < wave || stuck.failure != Failure::Disagreed => silent += 1,
                Some(stuck) => doubting += usize::from(stuck.is_doubt()),
            }
        }
        jury.vacancies(wave) > 0 || (doubting > 0 && (agreed > 0 || silent == 0))
    }

    /// The word of a runner that has given up, unless it may have started again since.
    fn reported_failure<'a>(
        &self,
        overview: &Overview<'a>,
        seeding: &Seeding,
        node: NodeId,
        cell: CellId,
    ) -> Option<&'a Stuck> {
        let runner = overview.peers.runner(node, cell)?;
        let stuck =
            runner.stuck.as_ref().filter(|stuck| seeding.is_report_current(overview, node, cell, stuck.wave))?;
        let (graph, extent) = (overview.program.graph(), scene(overview, stuck.reactor, cell).extent(&stuck.failure));
        let price = if let Failure::Unfinished { cause, .. } = &stuck.failure { cause.price() } else { None };
        let is_remedy = |known: &Quarantine| known.stands() || (!known.is_lifted() && known.faulty_price() == price);
        let is_answered = |known: &Quarantine| {
            known.covers(graph, graph.visible(stuck.reactor), &extent) && known.from <= stuck.wave && is_remedy(known)
        };
        (!overview.dedup_table.quarantines.iter().any(is_answered)).then_some(stuck)
    }

    /// Whether no consumer can have taken the wave, now or under an earlier leader, if the nodes in `granted` report it too.
    fn is_unseen(
        &self,
        cx: &Context,
        overview: &Overview,
        seeding: &Seeding,
        cell: CellId,
        stuck: &Stuck,
        granted: impl Fn(&NodeId) -> bool,
    ) -> bool {
        let Some(candidates) = seeding.candidates(overview, cell, stuck.wave) else { return false };
        let assignments = &overview.assignments[cell as usize];
        // Those that may have released it, and those that may have given a twin the outputs to do so.
        let (mut unknown, mut seconders) = (0, 0);
        for (process, _) in candidates.processes {
            let node = assignments
                .iter()
                .find(|&&node| overview.peers.get(node).is_some_and(|peer| peer.incarnation == process));
            let reported = node
                .and_then(|&node| self.reported_failure(overview, seeding, node, cell))
                .filter(|it| it.wave == stuck.wave && it.is_first);
            match reported.or(node.filter(|node| granted(node)).and(Some(stuck))) {
                Some(reported) => seconders += usize::from(reported.failure == Failure::Disagreed),
                None => unknown += 1,
            }
        }
        let is_paired = candidates.are_paired
            && assignments.iter().any(|&node| overview.peers.runner(node, cell).is_some_and(|it| it.is_paired));
        let is_five = overview.program.graph().rule_set() >= RuleSet::Five;
        rules::is_unseen(unknown, seconders, is_paired, is_five) || planted!(cx, EarlierRunnersForgotten)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_that_may_enter_a_checkpoint_is_compared_though_its_wave_was_rewound() {
        let hang = [Quarantine::new("slow".into(), 5, 9, "it hung".into(), false)];
        assert_eq!([4, 5, 8, 9].map(|wave| must_states_agree(&hang, 0, wave, true)), [true; 4]);
        assert_eq!([4, 5, 8, 9].map(|wave| must_states_agree(&hang, 0, wave, false)), [true, false, false, true]);
    }
}
