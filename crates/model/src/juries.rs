//! One wave of one cell whose copies may compute anything, while its runners move, are lost and come back.
//!
//! No ballot is ever lost, and a runner may count them by any jury that was ever saved, however old. That covers late
//! views, broken links, and a new leader that knows less than the last.

use std::collections::BTreeSet;

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};
use wavefront_core::rules::{
    AGREEING, is_unseen, keeps_jurors, keeps_other_jurors, lost_jurors, releases_needed, voters,
};

pub const CONSTANCY: &str = "a released value changes only after faults have taken two runners that voted for it";
pub const RECORD: &str = "once the saved log has a value, no consumer has another";
pub const UNSEEN: &str = "a wave that the leader takes for unseen has reached no consumer";
pub const PROOF: &str = "a wave is shown to be unseen once all its runners but one have given up";

/// The runners that decide on a wave's outputs
#[derive(Parser, Clone, Debug)]
pub struct Juries {
    /// Nodes that may run the cell
    #[arg(long, default_value_t = 4)]
    nodes: u8,
    /// How many of them do at first
    #[arg(long, default_value_t = 3)]
    runners: u8,
    /// How often a runner may be added or dropped
    #[arg(long, default_value_t = 3)]
    changes: usize,
    /// How many of those may be lost by a fault, whether they die or are only cut off
    #[arg(long, default_value_t = 1)]
    losses: usize,
    /// Whether runners may give up, and tell the leader so
    #[arg(long)]
    give_up: bool,
    /// Whether consumers are those of cluster version 4, which take the first release
    #[arg(long)]
    version_4: bool,
    /// Whether the log gets the value, as that of a user's kind from cluster version 5 on
    #[arg(long)]
    recorded: bool,
    /// A rule to drop
    #[arg(long)]
    without: Option<JuryRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum JuryRule {
    /// A fourth runner has no vote
    ThreeSeats,
    /// The third has none on the waves from before a juror left
    Since,
    /// A new runner goes to the end of the line
    Seniority,
    /// A seat is that of a process, and not of its node
    Processes,
    /// A ballot names the jury that its runner knew, and counts with no earlier one
    Numbers,
    /// A runner gets shares only once it knows the present jury
    FreshPulls,
    /// A process that runs a wave again repeats its ballot
    OneBallot,
    /// A jury is announced only once it is saved
    SavedJuries,
    /// A runner that is moved goes only once two others have released all waves that it got
    Retirement,
    /// A runner that gave up over a difference may still have agreed with another
    Seconders,
    /// A consumer takes a wave only once two runners have released it
    SecondRelease,
    /// A runner that gave up loses its seniority only to one that has released the wave
    ReleasedFirst,
    /// A runner under a later jury releases only the value that the log has
    Precedent,
    /// Consumers forget a value that the log lacks when its second juror is lost
    Retrial,
}

/// A node, and how often it has restarted.
type Process = (u8, u8);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct JuryEntry {
    processes: Vec<Process>,
    /// The place in the log of the last entry by which a juror left.
    number: usize,
    /// The same, but for jurors that had retired before the wave.
    since: usize,
    /// It drops such a one, and its leader still leads.
    retired: Option<Process>,
    /// The value that the log has by now.
    value: Option<bool>,
    /// How often consumers have been told to forget the wave, and how many jurors were lost since.
    course: usize,
    lost: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    process: Process,
    value: bool,
    number: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct JuryNode {
    restarts: u8,
    /// The jury that it knew when it was granted shares, and when it got that of the wave.
    granted: Option<usize>,
    fed: Option<usize>,
    /// If it retires, whether the wave had been closed by then.
    retired: Option<bool>,
    has_released: bool,
    has_given_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JuryState {
    nodes: Vec<JuryNode>,
    log: Vec<JuryEntry>,
    /// The last entry that is saved, and the last before the wave.
    saved: usize,
    closed: Option<usize>,
    changes: usize,
    ballots: BTreeSet<Ballot>,
    released: BTreeSet<bool>,
    /// How many processes have released it, up to two.
    releases: usize,
    dropped: BTreeSet<Process>,
    lost: BTreeSet<Process>,
    losses: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JuryStep {
    CloseWave,
    Add {
        node: u8,
    },
    Retire {
        node: u8,
    },
    CallOffMove {
        node: u8,
    },
    EndMove {
        from: Process,
    },
    Lose {
        process: Process,
        restarts: bool,
    },
    Save,
    /// The next leader lacks the last entry.
    Elect,
    Grant {
        node: u8,
        knowing: usize,
    },
    Vote {
        node: u8,
        value: bool,
    },
    Release {
        node: u8,
        on: [Ballot; 2],
    },
    Record(bool),
    /// On the word of the log alone.
    Repeat {
        node: u8,
        value: bool,
    },
    GiveUp {
        node: u8,
    },
}

impl JuryState {
    fn latest(&self) -> &JuryEntry {
        self.log.last().expect("the first entry stays")
    }

    fn process(&self, node: u8) -> Process {
        (node, self.nodes[usize::from(node)].restarts)
    }

    fn living(&self, process: Process) -> Option<&JuryNode> {
        Some(&self.nodes[usize::from(process.0)]).filter(|node| node.restarts == process.1)
    }

    fn values(&self, process: Process) -> impl Iterator<Item = bool> {
        self.ballots.iter().filter(move |ballot| ballot.process == process).map(|ballot| ballot.value)
    }

    fn release(&mut self, node: u8, value: bool) {
        self.nodes[usize::from(node)].has_released = true;
        self.released.insert(value);
        self.releases = AGREEING.min(self.releases + 1);
    }

    fn is_after_wave(&self, entry: usize) -> bool {
        self.closed.is_some_and(|last| entry > last)
    }

    /// The leader counts those that were enrolled in the wave or later: the unknown ones, and the seconders.
    fn suspects(&self) -> Option<(usize, usize)> {
        let first = self.closed?;
        let mut candidates = BTreeSet::<&Process>::new();
        for entry in &self.log[first..] {
            candidates.retain(|&&it| Some(it) != entry.retired);
            candidates.extend(entry.processes.iter());
        }
        let (reported, unknown): (Vec<Process>, Vec<_>) =
            candidates.into_iter().partition(|&&it| self.living(it).is_some_and(|node| node.has_given_up));
        let seconders = reported.iter().filter(|&&it| self.values(it).next().is_some());
        Some((unknown.len(), seconders.count()))
    }
}

impl Juries {
    fn keeps(&self, rule: JuryRule) -> bool {
        self.without != Some(rule)
    }

    fn is_version_five(&self) -> bool {
        !self.version_4 && self.keeps(JuryRule::SecondRelease)
    }

    fn looks_unseen(&self, state: &JuryState) -> bool {
        state.suspects().is_some_and(|(unknown, seconders)| {
            is_unseen(
                unknown,
                if self.keeps(JuryRule::Seconders) { seconders } else { 0 },
                true,
                self.is_version_five(),
            )
        })
    }

    /// As a juror leaves, one of the two most senior goes to the end of the line if it has given up.
    fn demote(&self, state: &mut JuryState, processes: &mut [Process]) {
        let [first, second, ..] = *processes else { return };
        for (own, other) in [(first, second), (second, first)] {
            let has_released = state.living(other).is_some_and(|node| node.has_released);
            if state.living(own).is_some_and(|node| node.has_given_up)
                && (has_released || state.latest().value.is_some() || !self.keeps(JuryRule::ReleasedFirst))
            {
                // If it had agreed, whatever made it give up has taken a voter.
                if has_released && state.values(own).eq(state.values(other)) {
                    state.lost.insert(own);
                    state.dropped.insert(own);
                }
                return processes.sort_by_key(|&it| it == own);
            }
        }
    }

    fn has_retired(&self, state: &JuryState, process: Process) -> bool {
        let others = state.latest().processes.iter().filter(|&&it| it != process).filter_map(|&it| state.living(it));
        let is_safe = others.filter(|node| node.has_released).count() >= AGREEING || !self.keeps(JuryRule::Retirement);
        state.living(process).and_then(|node| node.retired).is_some_and(|has_wave| is_safe || !has_wave)
    }

    fn counts(&self, state: &JuryState, jury: &JuryEntry, ballot: &Ballot) -> bool {
        let is_early = self.keeps(JuryRule::Since) && state.is_after_wave(jury.since);
        let seats = if self.keeps(JuryRule::ThreeSeats) || is_early { voters(is_early) } else { usize::MAX };
        let is_sender =
            |it: &Process| *it == ballot.process || (it.0 == ballot.process.0 && !self.keeps(JuryRule::Processes));
        jury.processes.iter().take(seats).any(is_sender)
            && (ballot.number <= jury.number || !self.keeps(JuryRule::Numbers))
    }

    fn precedent(&self, state: &JuryState, jury: &JuryEntry) -> Option<bool> {
        jury.value.filter(|_| state.is_after_wave(jury.since) && self.keeps(JuryRule::Precedent))
    }

    fn enrol(&self, state: &mut JuryState, processes: Vec<Process>, retired: Option<Process>) {
        let (latest, place) = (state.latest(), state.log.len());
        let number = if keeps_jurors(&latest.processes, &processes) { latest.number } else { place };
        let keeps_voters = keeps_other_jurors(&latest.processes, &processes, |&it| Some(it) == retired);
        let since = if keeps_voters { latest.since } else { place };
        let has_voted = |it: &&Process| self.recorded && state.closed.is_some() && Some(**it) != retired;
        let lost = latest.lost + lost_jurors(&latest.processes, &processes).filter(has_voted).count();
        let is_retried = lost >= AGREEING && latest.value.is_none() && self.keeps(JuryRule::Retrial);
        let (course, lost) = if is_retried { (latest.course + 1, 0) } else { (latest.course, lost) };
        state.log.push(JuryEntry { processes, number, since, retired, value: latest.value, course, lost });
        state.changes += 1;
    }

    fn drop_runner(&self, state: &mut JuryState, process: Process, lacks_wave: bool) {
        let mut others = Vec::from_iter(state.latest().processes.iter().copied().filter(|&other| other != process));
        if !keeps_jurors(&state.latest().processes, &others) {
            self.demote(state, &mut others);
        }
        self.enrol(state, others, lacks_wave.then_some(process));
        let node = &mut state.nodes[usize::from(process.0)];
        (node.granted, node.retired) = (None, None);
    }

    fn is_constant(&self, state: &JuryState) -> bool {
        let gone = || state.lost.iter().filter(|&&it| state.dropped.contains(&it) || state.living(it).is_none());
        let is_forgotten =
            |&value: &bool| gone().filter(|&&it| state.values(it).any(|own| own == value)).count() >= AGREEING;
        state.released.len() < 2 || state.released.iter().any(is_forgotten)
    }
}

impl Model for Juries {
    type State = JuryState;
    type Action = JuryStep;

    fn init_states(&self) -> Vec<JuryState> {
        let node = |node| JuryNode { granted: (node < self.runners).then_some(0), ..JuryNode::default() };
        let (ballots, released, dropped, lost) = Default::default();
        let nodes = (0..self.nodes).map(node).collect();
        let log = vec![JuryEntry {
            processes: (0..self.runners).map(|node| (node, 0)).collect(),
            number: 0,
            since: 0,
            retired: None,
            value: None,
            course: 0,
            lost: 0,
        }];
        vec![JuryState {
            nodes,
            log,
            saved: 0,
            closed: None,
            changes: 0,
            ballots,
            released,
            releases: 0,
            dropped,
            lost,
            losses: 0,
        }]
    }

    fn actions(&self, state: &JuryState, steps: &mut Vec<JuryStep>) {
        let (runners, last) = (&state.latest().processes, state.log.len() - 1);
        steps.extend(state.closed.is_none().then_some(JuryStep::CloseWave));
        steps.extend((state.saved < last).then_some(JuryStep::Save));
        // An entry from before the wave would take the wave with it.
        steps.extend((state.saved.max(state.closed.unwrap_or(0)) < last).then_some(JuryStep::Elect));
        for &process in runners.iter().filter(|_| state.changes < self.changes) {
            let is_spare = runners.len() > self.runners.into() && state.nodes.iter().all(|it| it.retired.is_none());
            steps.extend(is_spare.then_some(JuryStep::Retire { node: process.0 }));
            steps.extend(self.has_retired(state, process).then_some(JuryStep::EndMove { from: process }));
            if state.losses < self.losses {
                steps.extend([false, true].map(|restarts| JuryStep::Lose { process, restarts }));
            }
        }
        let juries = &state.log[..=if self.keeps(JuryRule::SavedJuries) { state.saved } else { last }];
        // What is released in an earlier course reaches no client.
        let course = state.log[state.saved].course;
        let juries = Vec::from_iter(juries.iter().filter(|jury| jury.course == course));
        if self.recorded && state.latest().value.is_none() && state.latest().course == course {
            steps.extend(state.released.iter().copied().map(JuryStep::Record));
        }
        let pairs = state.ballots.iter().flat_map(|&one| state.ballots.iter().map(move |&other| [one, other]));
        let pairs = pairs.filter(|[one, other]| one.process.0 < other.process.0 && one.value == other.value);
        let decides = |pair: &[Ballot; 2]| {
            let mut open = juries.iter().filter(|jury| self.precedent(state, jury).is_none());
            open.any(|jury| pair.iter().all(|it| self.counts(state, jury, it)))
        };
        let deciding = Vec::from_iter(pairs.filter(decides));
        for (node, own) in (0..).zip(&state.nodes) {
            let process = state.process(node);
            if state.changes < self.changes && runners.iter().all(|runner| runner.0 != node) {
                steps.push(JuryStep::Add { node });
            }
            if own.retired.is_some() {
                steps.push(JuryStep::CallOffMove { node });
            } else if own.granted.is_none() && state.log[state.saved..].iter().all(|it| it.processes.contains(&process))
            {
                let knowing = if self.keeps(JuryRule::FreshPulls) { state.log[state.saved].number } else { 0 };
                steps.push(JuryStep::Grant { node, knowing });
            }
            if own.fed.is_none() || own.has_given_up {
                continue;
            }
            let has_voted = |value| state.values(process).any(|other| other == value);
            // The values are alike, so the first may as well be `false`.
            let is_open = |&value: &bool| {
                !((self.keeps(JuryRule::OneBallot) && has_voted(!value)) || (value && state.ballots.is_empty()))
            };
            steps.extend([false, true].into_iter().filter(is_open).map(|value| JuryStep::Vote { node, value }));
            if !own.has_released {
                steps.extend(
                    deciding.iter().filter(|on| has_voted(on[0].value)).map(|&on| JuryStep::Release { node, on }),
                );
                let logged = juries.iter().find_map(|jury| self.precedent(state, jury));
                steps.extend(logged.filter(|&it| has_voted(it)).map(|value| JuryStep::Repeat { node, value }));
                steps.extend(self.give_up.then_some(JuryStep::GiveUp { node }));
            }
        }
    }

    fn next_state(&self, before: &JuryState, step: JuryStep) -> Option<JuryState> {
        let mut state = before.clone();
        match step {
            JuryStep::CloseWave => state.closed = Some(state.log.len() - 1),
            JuryStep::Add { node } => {
                let mut processes = state.latest().processes.clone();
                processes
                    .insert(if self.keeps(JuryRule::Seniority) { processes.len() } else { 0 }, state.process(node));
                self.enrol(&mut state, processes, None);
            }
            JuryStep::Retire { node } => {
                let node = &mut state.nodes[usize::from(node)];
                (node.granted, node.retired) = (None, Some(before.closed.is_some()));
            }
            JuryStep::CallOffMove { node } => state.nodes[usize::from(node)].retired = None,
            JuryStep::EndMove { from } => {
                let lacks_wave = state.living(from)?.retired == Some(false);
                self.drop_runner(&mut state, from, lacks_wave);
            }
            JuryStep::Lose { process, restarts } => {
                self.drop_runner(&mut state, process, false);
                state.lost.insert(process);
                state.losses += 1;
                if restarts && state.living(process).is_some() {
                    state.nodes[usize::from(process.0)] = JuryNode { restarts: process.1 + 1, ..JuryNode::default() };
                }
            }
            JuryStep::Save => {
                let [old, new] = [0, 1].map(|step| &before.log[before.saved + step].processes);
                state.dropped.extend(old.iter().filter(|it| !new.contains(it)));
                state.saved += 1;
                if state.log[state.saved].course > before.log[before.saved].course {
                    (state.released, state.releases) = Default::default();
                    state.nodes.iter_mut().for_each(|node| node.has_released = false);
                }
            }
            JuryStep::Elect => {
                state.log.pop();
                state.log.iter_mut().for_each(|entry| entry.retired = None);
                state.nodes.iter_mut().for_each(|node| (node.granted, node.retired) = (None, None));
            }
            JuryStep::Grant { node, knowing } => state.nodes[usize::from(node)].granted = Some(knowing),
            JuryStep::Vote { node, value } => {
                let number = state.nodes[usize::from(node)].fed?;
                state.ballots.insert(Ballot { process: state.process(node), value, number });
            }
            JuryStep::Release { node, on } => state.release(node, on[0].value),
            JuryStep::Repeat { node, value } => state.release(node, value),
            JuryStep::Record(value) => {
                state.log.push(JuryEntry { value: Some(value), retired: None, ..before.latest().clone() })
            }
            JuryStep::GiveUp { node } => state.nodes[usize::from(node)].has_given_up = true,
        }
        for node in state.nodes.iter_mut().filter(|_| state.closed.is_some()) {
            node.fed = node.fed.or(node.granted);
        }
        Some(state).filter(|state| state != before)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONSTANCY, Self::is_constant),
            Property::always(RECORD, |_, state: &JuryState| {
                state.log[state.saved].value.is_none_or(|value| !state.released.contains(&!value))
            }),
            Property::always(UNSEEN, |model: &Self, state: &JuryState| {
                state.releases < releases_needed(true, model.is_version_five()) || !model.looks_unseen(state)
            }),
            Property::always(PROOF, |model: &Self, state: &JuryState| {
                model.version_4 || model.looks_unseen(state) || state.suspects().is_none_or(|(unknown, _)| unknown > 1)
            }),
            Property::sometimes("a juror is outvoted", |_, state: &JuryState| {
                state.released.iter().any(|&value| state.values((0, 0)).any(|own| own != value))
            }),
            Property::sometimes("a runner that voted is moved", |_, state: &JuryState| {
                state.dropped.difference(&state.lost).any(|&it| state.values(it).next().is_some())
            }),
            Property::sometimes("a value is lost with both who agreed", |_, state: &JuryState| {
                state.released.len() > 1
            }),
            Property::sometimes("a second jury's value is logged", |_, state: &JuryState| {
                state.latest().course > 0 && state.latest().value == Some(true)
            }),
            Property::sometimes("a wave is shown to be unseen", Self::looks_unseen),
        ]
    }
}
