//! Finds reactors that must be taken out of service: those that never finish a wave, and those whose twins disagree.
//!
//! Such a reactor becomes an error from the wave that its runners cannot release. That changes nothing that a client has
//! seen only if no runner has ever released the wave. Where this cannot be shown, the runners try again for longer. If
//! they still fail, the waves up to the present are withheld from all who depend on the reactor.
//!
//! A runner that fails alone stops nothing while two jurors go on. If they outvote it on a user's reactor, that one is an
//! error from the next wave.

use super::seeding::Seeding;
use crate::context::Context;
use crate::control::members::peers::Peer;
use crate::control::overview::Overview;
use crate::health::Verdict;
use crate::program::Program;
use crate::program::cell_state::differing;
use crate::program::plan::CellId;
use crate::protocol::block::Block;
use crate::protocol::message::{Failure, Report, RunnerReport, Stuck};
use crate::protocol::quarantine::{Extent, Quarantine, is_quarantined};
use crate::types::rules::{self, AGREEING};
use crate::types::timeout::LAG;
use crate::types::{Micros, NodeId, Wave};
use bytes::Bytes;
use wavefront_graph::SignalId;
use wavefront_graph::guard::faulty_price;

/// Each key that hangs holds up its cell for a time-out. Past this many of one reactor, all keys of that cell stop.
const KEYS_MAX: usize = 32;
const DISAGREED: &str = "its twins disagreed: a reactor must depend on nothing but its inputs and its saved state";

/// What is known of one cell's state at a checkpoint.
#[derive(Clone, Default)]
struct Evidence {
    wave: Wave,
    hash: u128,
    root: Option<Bytes>,
    has_asked: bool,
    has_differed: bool,
}

pub struct Inspector {
    states: Vec<Evidence>,
    /// The wave of the last whole checkpoint that an earlier leader left in the log. Some node may yet start from it.
    inherited_checkpoint: Wave,
    /// Whether a runner has given up since the last wave.
    pub has_news: bool,
    suspect: Option<((SignalId, CellId), Micros)>,
}

/// Runners that started before this wave may have taken in a disagreement.
pub fn last_disagreement(quarantines: &[Quarantine]) -> Wave {
    quarantines.iter().filter(|quarantine| !quarantine.rewinds()).map(|quarantine| quarantine.from).max().unwrap_or(0)
}

/// For the state after `wave` of a runner that started from `base`. A withheld wave is run without its quarantine, and with it.
pub fn must_states_agree(quarantines: &[Quarantine], base: Wave, wave: Wave) -> bool {
    let withholds = |it: &Quarantine| it.is_withheld() && (it.from..it.logged).contains(&wave);
    base >= last_disagreement(quarantines) && !quarantines.iter().any(withholds)
}

impl Inspector {
    pub fn new(program: &Program, blocks: &[Block]) -> Self {
        let chunks = blocks.iter().filter_map(|block| block.chunk.as_ref());
        let inherited_checkpoint =
            chunks.filter(|chunk| chunk.is_last).map(|chunk| chunk.checkpoint).fold(0, Wave::max);
        Self {
            states: vec![Evidence::default(); program.cells.len()],
            inherited_checkpoint,
            has_news: false,
            suspect: None,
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
            *known = Evidence { wave, hash, ..Evidence::default() };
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

/// What has made the cell's runner give up.
fn extent_of(program: &Program, stuck: &Stuck, cell: CellId) -> Extent {
    match &stuck.failure {
        Failure::Unfinished { key: Some(key), cause, .. } if faulty_price(cause).is_none() => Extent::Key(*key),
        _ => Extent::in_cell(program, program.graph().visible(stuck.reactor), cell),
    }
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
    Retry(Vec<NodeId>),
    Outvoted(SignalId),
    Quarantine { stuck: Stuck, is_withheld: bool },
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
        self.has_news = false;
        if overview.dedup_table.pending_rewind(overview.replicator.saved).is_some() {
            return None;
        }
        let mut outvoted = vec![];
        for cell in 0..overview.program.cells.len() as CellId {
            match self.rule(cx, overview, seeding, cell) {
                Ruling::Wait => {}
                Ruling::Outvoted(reactor) => outvoted.push(((reactor, cell), DISAGREED)),
                Ruling::Retry(nodes) => {
                    nodes.into_iter().for_each(|node| seeding.give_longer(cx, overview, node, cell))
                }
                Ruling::Quarantine { stuck, is_withheld } => {
                    if is_withheld {
                        cx.warn("waves_withheld", format!("{} to {wave}", stuck.wave));
                    }
                    let (graph, reactor) = (overview.program.graph(), overview.program.graph().visible(stuck.reactor));
                    let is_own =
                        |it: &&Quarantine| it.stands() && it.key().is_some() && it.reactor == graph.name(reactor);
                    let extent = match overview.dedup_table.quarantines.iter().filter(is_own).count() {
                        ..KEYS_MAX => extent_of(overview.program, &stuck, cell),
                        _ => Extent::in_cell(overview.program, reactor, cell),
                    };
                    let cause = match stuck.failure {
                        Failure::Unfinished { cause, .. } => cause,
                        Failure::Disagreed => DISAGREED.into(),
                    };
                    return Some(
                        Quarantine::new(graph.name(reactor).into(), stuck.wave, wave, cause, is_withheld).of(extent),
                    );
                }
            }
        }
        // These have given good outputs so far, which replay from the last checkpoint.
        let runners = (0..)
            .zip(overview.assignments)
            .flat_map(|(cell, assignments)| assignments.iter().map(move |&node| (node, cell)));
        let unsaved = runners.flat_map(|(node, cell)| {
            let unsaved = overview.peers.runner(node, cell).into_iter().flat_map(|runner| &runner.unsaved);
            unsaved.map(move |(reactor, cause)| ((*reactor, cell), &**cause))
        });
        let suspect = &mut self.suspect;
        // All downstream of such a reactor differ too, so there must be time to hear of the first.
        let differing = std::iter::from_fn(|| suspect.take_if(|(_, since_us)| cx.since(*since_us) > LAG.base_us));
        let (program, quarantines) = (overview.program, &overview.dedup_table.quarantines);
        // A standard kind is outvoted only through the fault of a machine.
        let graph = program.graph();
        outvoted.retain(|&((id, _), _)| graph.own_kinds().contains(graph.kind(graph.visible(id))));
        let ((id, cell), cause) = (unsaved.chain(outvoted).chain(differing.map(|(reactor, _)| (reactor, DISAGREED))))
            .find(|&((id, cell), _)| !is_quarantined(quarantines, program, id, cell))?;
        let reactor = program.graph().visible(id);
        let quarantine = Quarantine::new(program.graph().name(reactor).into(), wave, wave, cause.into(), false);
        Some(quarantine.of(Extent::in_cell(program, reactor, cell)))
    }

    /// Whether a coming wave will quarantine a reactor of the cell.
    pub fn is_verdict_due(&self, cx: &Context, overview: &Overview, seeding: &Seeding, cell: CellId) -> bool {
        matches!(self.rule(cx, overview, seeding, cell), Ruling::Quarantine { .. })
    }

    fn rule(&self, cx: &Context, overview: &Overview, seeding: &Seeding, cell: CellId) -> Ruling {
        let assignments = &overview.assignments[cell as usize];
        let failures = assignments.iter().filter_map(|&node| self.reported_failure(overview, seeding, node, cell));
        let Some(stuck) = failures.min_by_key(|stuck| (stuck.wave, stuck.is_worth_retrying())) else {
            return Ruling::Wait;
        };
        let wave = stuck.wave;
        let reported =
            |node: NodeId| self.reported_failure(overview, seeding, node, cell).filter(|failure| failure.wave == wave);
        let retry = |test: fn(&Stuck) -> bool| {
            Ruling::Retry(assignments.iter().copied().filter(|&node| reported(node).is_some_and(test)).collect())
        };
        match (released_by_others(overview, seeding, cell).map(|released| released >= wave), &stuck.failure) {
            (Some(true), Failure::Disagreed) => return Ruling::Outvoted(stuck.reactor),
            // Some runner has finished the wave and no quarantine can reach it, so there is nothing to wait for.
            _ if wave <= overview.checkpoints.collected().max(self.inherited_checkpoint) => {
                return retry(Stuck::may_retry);
            }
            (Some(true), Failure::Unfinished { .. }) => return retry(Stuck::may_retry),
            (Some(false), Failure::Disagreed) => return Ruling::Wait,
            _ => {}
        }
        let has_not_reported =
            |node: &NodeId| reported(*node).is_none() && seeding.may_run(overview, *node, cell, wave);
        let has_passed = |runner: &RunnerReport| match stuck.failure {
            Failure::Unfinished { .. } => runner.wave >= wave,
            Failure::Disagreed => runner.released >= wave,
        };
        let is_on_its_way =
            |node: &NodeId| has_not_reported(node) && !overview.peers.runner(*node, cell).is_some_and(has_passed);
        let is_unseen = self.is_unseen(cx, overview, seeding, cell, stuck, |_| false);
        // A twin that ails is waited for only if the proof needs its word.
        let is_awaited =
            |node: &NodeId| is_on_its_way(node) && !(is_unseen && overview.peers.verdict(*node) != Verdict::Up);
        if assignments.iter().any(is_awaited) && self.is_unseen(cx, overview, seeding, cell, stuck, is_on_its_way) {
            return Ruling::Wait;
        }
        // A twin that got past a time-out shows that the fault may be the other's machine.
        let is_disputed = assignments.iter().any(|node| has_not_reported(node) && !is_on_its_way(node));
        match stuck.is_worth_retrying() && (!is_unseen || is_disputed) {
            true => retry(Stuck::is_worth_retrying),
            false => Ruling::Quarantine { stuck: stuck.clone(), is_withheld: !is_unseen },
        }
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
        let stuck = runner.stuck.as_ref().filter(|_| seeding.has_reported_since_served(overview, node, cell))?;
        let (graph, extent) = (overview.program.graph(), extent_of(overview.program, stuck, cell));
        let price = if let Failure::Unfinished { cause, .. } = &stuck.failure { faulty_price(cause) } else { None };
        let is_remedy = |known: &Quarantine| known.stands() || (!known.is_lifted() && known.faulty_price() == price);
        let is_answered = |known: &Quarantine| {
            known.covers(graph, graph.visible(stuck.reactor), &extent) && known.from <= stuck.wave && is_remedy(known)
        };
        (!overview.dedup_table.quarantines.iter().any(is_answered)).then_some(stuck)
    }

    /// Whether no process can have released the wave, now or under an earlier leader, if the nodes in `granted` report it too.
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
        rules::is_unseen(unknown, seconders, is_paired) || crate::types::planted!(cx, EarlierRunnersForgotten)
    }
}
