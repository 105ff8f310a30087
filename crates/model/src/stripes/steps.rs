//! What can happen to a stripe and its holders.

use std::borrow::Cow;

use super::state::{CODES, Fragment, Harm, Node, Role, State, Word};
use super::{Rule, Stripes};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A node syncs its fragment of a code that no checkpoint names yet.
    Deposit {
        node: usize,
    },
    /// The leader puts a checkpoint that names that code into the log.
    Write,
    Save,
    /// The next leader knows nothing of the disks. It may or may not find the written checkpoint.
    Elect {
        keeps_written: bool,
    },
    ReadCatalog,
    /// The leader gets the listing of a node's present run.
    Report {
        node: usize,
    },
    /// Or one from before the node lost something, ahead of any that tells of the loss.
    LateReport {
        node: usize,
    },
    Repair {
        node: usize,
        code: usize,
    },
    Scrub {
        node: usize,
    },
    /// With its disk intact.
    Reboot {
        node: usize,
    },
    PowerCut,
    Wipe {
        node: usize,
    },
    /// It comes back with an image from when it had another slot.
    OldImage {
        node: usize,
    },
    Rot {
        node: usize,
        code: usize,
    },
    /// It reads its fragments for a change, and reports.
    Audit {
        node: usize,
    },
    /// With its disk intact.
    FallSilent {
        node: usize,
    },
    /// It has been silent for long. It may yet return.
    GiveUp {
        node: usize,
    },
    /// A joint roster, in which the nodes of these bits change sides.
    Begin {
        nodes: u16,
    },
    Finish,
    CallOff,
}

impl Stripes {
    pub(super) fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Write, Step::Save, Step::ReadCatalog, Step::PowerCut, Step::Finish, Step::CallOff]);
        steps.extend([true, false].map(|keeps_written| Step::Elect { keeps_written }));
        // A node that is just like an earlier one leads to no new state.
        for node in (0..state.count).filter(|&node| !state.all[..node].contains(&state.all[node])) {
            steps.extend([Step::Deposit { node }, Step::Report { node }, Step::Scrub { node }, Step::Reboot { node }]);
            steps.extend([
                Step::Wipe { node },
                Step::OldImage { node },
                Step::GiveUp { node },
                Step::LateReport { node },
            ]);
            // Neither matters outside a change.
            steps.extend([Step::Audit { node }, Step::FallSilent { node }].into_iter().filter(|_| state.is_joint()));
            steps.extend((0..self.k.len()).flat_map(|code| [Step::Repair { node, code }, Step::Rot { node, code }]));
        }
        if let Some(change) = self.changes.get(state.changes).filter(|_| !state.is_joint()) {
            let sets =
                (1..1u16 << state.count).filter(|nodes| nodes.count_ones() as usize == change.joiners + change.leavers);
            steps.extend(sets.map(|nodes| Step::Begin { nodes }));
        }
    }

    /// `None` if the step cannot be taken.
    pub(super) fn take(&self, before: &State, step: Step) -> Option<State> {
        let only_if = |is_possible: bool| is_possible.then_some(());
        let (mut state, next) = (*before, before.next_code());
        let is_depositing = next < self.k.len() && !before.is_written && before.has_catalog;
        match step {
            Step::Deposit { node } => {
                only_if(is_depositing && !before.all[node].is_counted(next) && before.all[node].is_heard())?;
                let fragment = before.saved.map_or(Some(Fragment::Sound), |code| self.rebuild(before, code))?;
                self.store(&mut state.all[node], next, fragment)?;
            }
            Step::Write => {
                only_if(is_depositing && self.may_name(before, next))?;
                state.is_written = true;
            }
            Step::Save => {
                only_if(before.is_written)?;
                (state.saved, state.is_written) = (Some(next), false);
                before.saved.into_iter().for_each(|old| state.nodes_mut().iter_mut().for_each(|it| it.drop_code(old)));
            }
            Step::Elect { keeps_written } => {
                (state.is_written, state.has_catalog) = (before.is_written && keeps_written, false);
                for node in state.all[..before.count].iter_mut() {
                    (node.word, node.is_audited) = (Word::Awaited, false);
                    if !state.is_written && next < CODES {
                        node.drop_code(next);
                    }
                }
            }
            Step::ReadCatalog => state.has_catalog = true,
            Step::Report { node } => self.report(&mut state.all[node]),
            Step::LateReport { node } => {
                only_if(before.all[node].harm == Harm::Unreported)?;
                // To have had a new code and lost it is a fault too.
                let is_new = |code| code == next && (before.is_written || before.is_fair());
                let exists = |code| code < self.k.len() && (is_new(code) || Some(code) == before.saved);
                state.all[node].word = Word::Holds([0, 1].map(exists));
            }
            Step::Repair { node, code } => {
                only_if(self.is_owed(before, &before.all[node], code))?;
                state.has_wasted |= before.all[node].fragments[code] == Fragment::Sound;
                self.store(&mut state.all[node], code, self.rebuild(before, code)?)?;
            }
            Step::Scrub { node } => {
                let node = &mut state.all[node];
                *node.fragments.iter_mut().find(|it| **it == Fragment::Rotten)? = Fragment::Missing;
            }
            Step::Audit { node } => {
                only_if(before.change().needs_audit() && before.all[node].role != Role::Leaving)?;
                let node = &mut state.all[node];
                node.fragments = node.fragments.map(|it| if it == Fragment::Rotten { Fragment::Missing } else { it });
                node.is_audited = true;
                self.report(node);
            }
            Step::FallSilent { node } => {
                only_if(!before.all[node].is_away())?;
                (state.all[node].word, state.all[node].is_audited) = (Word::Silent, false);
                only_if(state.has_quorum())?;
            }
            Step::Reboot { node } => self.restart(&mut state.all[node]),
            Step::PowerCut => state.nodes_mut().iter_mut().for_each(|node| self.restart(node)),
            // The leader hears of none of these three at once.
            Step::Wipe { node } => {
                (state.all[node].fragments, state.all[node].harm) = ([Fragment::Missing; CODES], Harm::Unreported)
            }
            Step::OldImage { node } => {
                (state.all[node].fragments, state.all[node].harm) =
                    ([self.stray(), Fragment::Missing], Harm::Unreported)
            }
            Step::Rot { node, code } => {
                only_if(before.all[node].can_give(code))?;
                (state.all[node].fragments[code], state.all[node].harm) = (Fragment::Rotten, Harm::Unreported);
            }
            Step::GiveUp { node } => (state.all[node].word, state.all[node].harm) = (Word::Gone, Harm::Unreported),
            Step::Begin { nodes } => {
                for (_, node) in state.nodes_mut().iter_mut().enumerate().filter(|(at, _)| nodes >> at & 1 == 1) {
                    node.role = if node.role == Role::Full { Role::Leaving } else { Role::Joining };
                }
                // It ends only after a checkpoint of its own, and the deposits for an earlier one go with that one.
                if !before.is_written && next < CODES {
                    state.nodes_mut().iter_mut().for_each(|node| node.drop_code(next));
                }
                let joiners = state.tally(|node| node.role == Role::Joining);
                only_if(
                    joiners == self.changes[state.changes].joiners && state.has_quorum() && self.may_begin(&state),
                )?;
            }
            Step::Finish => {
                only_if(before.is_joint() && self.may_finish(before))?;
                state.changes += 1;
                for node in state.nodes_mut() {
                    if node.role == Role::Joining {
                        node.role = Role::Full;
                    } else if node.role == Role::Leaving {
                        // It may join again with its folder, but its slot may be another's by then.
                        let stray = |fragment| if fragment == Fragment::Missing { fragment } else { self.stray() };
                        *node = Node { fragments: node.fragments.map(stray), ..Node::default() };
                    }
                }
            }
            Step::CallOff => {
                for node in state.nodes_mut() {
                    node.role = if node.has_joined() { Role::Full } else { Role::Learner };
                }
            }
        }
        let is_fault =
            matches!(step, Step::Wipe { .. } | Step::OldImage { .. } | Step::Rot { .. } | Step::GiveUp { .. });
        only_if(!is_fault || state.is_fair())?;
        if !state.is_joint() {
            state.nodes_mut().iter_mut().for_each(|node| node.is_audited = false);
        }
        let judged = state;
        for node in state.nodes_mut().iter_mut().filter(|node| node.harm == Harm::Reported) {
            if !node.has_joined() || self.is_replica(&judged, node) {
                node.harm = Harm::None;
            }
        }
        (state != *before).then_some(state)
    }

    /// Where strays are not counted, one is as good as none.
    fn stray(&self) -> Fragment {
        if self.keeps(Rule::Slots) { Fragment::Missing } else { Fragment::Stray }
    }

    /// What comes of reading `k` fragments from the members that are in reach.
    fn rebuild(&self, state: &State, code: usize) -> Option<Fragment> {
        let in_reach = |test: &dyn Fn(&Node) -> bool| state.tally(|it| !it.is_away() && test(it));
        let sound = in_reach(&|node| node.can_give(code));
        let rotten = in_reach(&|node| node.fragments[code] == Fragment::Rotten && !self.keeps(Rule::Checksums));
        (sound + rotten >= self.k[code]).then_some(if rotten > 0 { Fragment::Rotten } else { Fragment::Sound })
    }

    /// The node answers with its next report.
    fn store(&self, node: &mut Node, code: usize, fragment: Fragment) -> Option<()> {
        let is_early = fragment == Fragment::Sound && !self.keeps(Rule::SyncFirst);
        (!node.is_away()).then(|| {
            node.fragments[code] = if is_early { Fragment::Unsynced } else { fragment };
            self.report(node);
        })
    }

    fn report(&self, node: &mut Node) {
        let is_remembered = |code| node.is_counted(code) && !self.keeps(Rule::Runs);
        node.word = Word::Holds([0, 1].map(|code| node.fragments[code] != Fragment::Missing || is_remembered(code)));
        if node.harm == Harm::Unreported && !node.fragments.contains(&Fragment::Rotten) {
            node.harm = Harm::Reported;
        }
    }

    fn restart(&self, node: &mut Node) {
        node.fragments = node.fragments.map(|it| if it == Fragment::Unsynced { Fragment::Missing } else { it });
        if self.keeps(Rule::Runs) {
            (node.word, node.is_audited) = (Word::Awaited, false);
        }
    }

    /// How things end if nothing more goes wrong, and those that are gone never return. The codes may be others by then.
    pub(super) fn healed(&self, mut state: State) -> (Cow<'_, Self>, State) {
        let present = Vec::from_iter((0..state.count).filter(|&node| state.all[node].word != Word::Gone));
        let checks =
            |&node: &usize| [Step::Scrub { node }, Step::Scrub { node }, Step::Report { node }, Step::Audit { node }];
        let repairs = |codes: usize| {
            present.iter().flat_map(move |&node| (0..codes).map(move |code| Step::Repair { node, code }))
        };
        let mut model = Cow::Borrowed(self);
        model.attempt(&mut state, [Step::ReadCatalog, Step::Save]);
        model.attempt(&mut state, present.iter().flat_map(checks).chain(repairs(model.k.len())));
        if let Some((saved, k)) = state.saved.zip(self.narrower_k(&state)) {
            model.to_mut().k = vec![self.k[saved], k];
            state.keep_only(saved);
            let deposits = present.iter().map(|&node| Step::Deposit { node });
            model.attempt(&mut state, deposits.chain([Step::Write, Step::Save]));
        }
        model.attempt(&mut state, [Step::Finish].into_iter().chain(repairs(model.k.len())));
        (model, state)
    }

    fn attempt(&self, state: &mut State, steps: impl IntoIterator<Item = Step>) {
        steps.into_iter().for_each(|step| *state = self.take(state, step).unwrap_or(*state));
    }
}
