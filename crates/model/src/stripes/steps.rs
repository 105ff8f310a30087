//! What can happen to a stripe and its holders.

use std::borrow::Cow;

use super::state::{CODES, Fragment, StripeHarm, StripeNode, StripeRole, StripeState, Word};
use super::{StripeRule, Stripes};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StripeStep {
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
    pub(super) fn steps(&self, state: &StripeState, steps: &mut Vec<StripeStep>) {
        steps.extend([
            StripeStep::Write,
            StripeStep::Save,
            StripeStep::ReadCatalog,
            StripeStep::PowerCut,
            StripeStep::Finish,
            StripeStep::CallOff,
        ]);
        steps.extend([true, false].map(|keeps_written| StripeStep::Elect { keeps_written }));
        // A node that is just like an earlier one leads to no new state.
        for node in (0..state.count).filter(|&node| !state.all[..node].contains(&state.all[node])) {
            steps.extend([
                StripeStep::Deposit { node },
                StripeStep::Report { node },
                StripeStep::Scrub { node },
                StripeStep::Reboot { node },
            ]);
            steps.extend([
                StripeStep::Wipe { node },
                StripeStep::OldImage { node },
                StripeStep::GiveUp { node },
                StripeStep::LateReport { node },
            ]);
            // Neither matters outside a change.
            steps.extend(
                [StripeStep::Audit { node }, StripeStep::FallSilent { node }].into_iter().filter(|_| state.is_joint()),
            );
            steps.extend(
                (0..self.k.len()).flat_map(|code| [StripeStep::Repair { node, code }, StripeStep::Rot { node, code }]),
            );
        }
        if let Some(change) = self.changes.get(state.changes).filter(|_| !state.is_joint()) {
            let sets =
                (1..1u16 << state.count).filter(|nodes| nodes.count_ones() as usize == change.joiners + change.leavers);
            steps.extend(sets.map(|nodes| StripeStep::Begin { nodes }));
        }
    }

    /// `None` if the step cannot be taken.
    pub(super) fn take(&self, before: &StripeState, step: StripeStep) -> Option<StripeState> {
        let only_if = |is_possible: bool| is_possible.then_some(());
        let (mut state, next) = (*before, before.next_code());
        let is_depositing = next < self.k.len() && !before.is_written && before.has_catalog;
        match step {
            StripeStep::Deposit { node } => {
                only_if(is_depositing && !before.all[node].is_counted(next) && before.all[node].is_heard())?;
                let fragment = before.saved.map_or(Some(Fragment::Sound), |code| self.rebuild(before, code))?;
                self.store(&mut state.all[node], next, fragment)?;
            }
            StripeStep::Write => {
                only_if(is_depositing && self.may_name(before, next))?;
                state.is_written = true;
            }
            StripeStep::Save => {
                only_if(before.is_written)?;
                (state.saved, state.is_written) = (Some(next), false);
                before.saved.into_iter().for_each(|old| state.nodes_mut().iter_mut().for_each(|it| it.drop_code(old)));
            }
            StripeStep::Elect { keeps_written } => {
                (state.is_written, state.has_catalog) = (before.is_written && keeps_written, false);
                for node in state.all[..before.count].iter_mut() {
                    (node.word, node.is_audited) = (Word::Awaited, false);
                    if !state.is_written && next < CODES {
                        node.drop_code(next);
                    }
                }
            }
            StripeStep::ReadCatalog => state.has_catalog = true,
            StripeStep::Report { node } => self.report(&mut state.all[node]),
            StripeStep::LateReport { node } => {
                only_if(before.all[node].harm == StripeHarm::Unreported)?;
                // To have had a new code and lost it is a fault too.
                let is_new = |code| code == next && (before.is_written || before.is_fair());
                let exists = |code| code < self.k.len() && (is_new(code) || Some(code) == before.saved);
                state.all[node].word = Word::Holds([0, 1].map(exists));
            }
            StripeStep::Repair { node, code } => {
                only_if(self.is_owed(before, &before.all[node], code))?;
                state.has_wasted |= before.all[node].fragments[code] == Fragment::Sound;
                self.store(&mut state.all[node], code, self.rebuild(before, code)?)?;
            }
            StripeStep::Scrub { node } => {
                let node = &mut state.all[node];
                *node.fragments.iter_mut().find(|it| **it == Fragment::Rotten)? = Fragment::Missing;
            }
            StripeStep::Audit { node } => {
                only_if(before.change().needs_audit() && before.all[node].role != StripeRole::Leaving)?;
                let node = &mut state.all[node];
                node.fragments = node.fragments.map(|it| if it == Fragment::Rotten { Fragment::Missing } else { it });
                node.is_audited = true;
                self.report(node);
            }
            StripeStep::FallSilent { node } => {
                only_if(!before.all[node].is_away())?;
                (state.all[node].word, state.all[node].is_audited) = (Word::Silent, false);
                only_if(state.has_quorum())?;
            }
            StripeStep::Reboot { node } => self.restart(&mut state.all[node]),
            StripeStep::PowerCut => state.nodes_mut().iter_mut().for_each(|node| self.restart(node)),
            // The leader hears of none of these three at once.
            StripeStep::Wipe { node } => {
                (state.all[node].fragments, state.all[node].harm) = ([Fragment::Missing; CODES], StripeHarm::Unreported)
            }
            StripeStep::OldImage { node } => {
                (state.all[node].fragments, state.all[node].harm) =
                    ([self.stray(), Fragment::Missing], StripeHarm::Unreported)
            }
            StripeStep::Rot { node, code } => {
                only_if(before.all[node].can_give(code))?;
                (state.all[node].fragments[code], state.all[node].harm) = (Fragment::Rotten, StripeHarm::Unreported);
            }
            StripeStep::GiveUp { node } => {
                (state.all[node].word, state.all[node].harm) = (Word::Gone, StripeHarm::Unreported)
            }
            StripeStep::Begin { nodes } => {
                for (_, node) in state.nodes_mut().iter_mut().enumerate().filter(|(at, _)| nodes >> at & 1 == 1) {
                    node.role = if node.role == StripeRole::Full { StripeRole::Leaving } else { StripeRole::Joining };
                }
                // It ends only after a checkpoint of its own, and the deposits for an earlier one go with that one.
                if !before.is_written && next < CODES {
                    state.nodes_mut().iter_mut().for_each(|node| node.drop_code(next));
                }
                let joiners = state.tally(|node| node.role == StripeRole::Joining);
                only_if(
                    joiners == self.changes[state.changes].joiners && state.has_quorum() && self.may_begin(&state),
                )?;
            }
            StripeStep::Finish => {
                only_if(before.is_joint() && self.may_finish(before))?;
                state.changes += 1;
                for node in state.nodes_mut() {
                    if node.role == StripeRole::Joining {
                        node.role = StripeRole::Full;
                    } else if node.role == StripeRole::Leaving {
                        // It may join again with its folder, but its slot may be another's by then.
                        let stray = |fragment| if fragment == Fragment::Missing { fragment } else { self.stray() };
                        *node = StripeNode { fragments: node.fragments.map(stray), ..StripeNode::default() };
                    }
                }
            }
            StripeStep::CallOff => {
                for node in state.nodes_mut() {
                    node.role = if node.has_joined() { StripeRole::Full } else { StripeRole::Learner };
                }
            }
        }
        let is_fault = matches!(
            step,
            StripeStep::Wipe { .. } | StripeStep::OldImage { .. } | StripeStep::Rot { .. } | StripeStep::GiveUp { .. }
        );
        only_if(!is_fault || state.is_fair())?;
        if !state.is_joint() {
            state.nodes_mut().iter_mut().for_each(|node| node.is_audited = false);
        }
        let judged = state;
        for node in state.nodes_mut().iter_mut().filter(|node| node.harm == StripeHarm::Reported) {
            if !node.has_joined() || self.is_replica(&judged, node) {
                node.harm = StripeHarm::None;
            }
        }
        (state != *before).then_some(state)
    }

    /// Where strays are not counted, one is as good as none.
    fn stray(&self) -> Fragment {
        if self.keeps(StripeRule::Slots) { Fragment::Missing } else { Fragment::Stray }
    }

    /// What comes of reading `k` fragments from the members that are in reach.
    fn rebuild(&self, state: &StripeState, code: usize) -> Option<Fragment> {
        let in_reach = |test: &dyn Fn(&StripeNode) -> bool| state.tally(|it| !it.is_away() && test(it));
        let sound = in_reach(&|node| node.can_give(code));
        let rotten = in_reach(&|node| node.fragments[code] == Fragment::Rotten && !self.keeps(StripeRule::Checksums));
        (sound + rotten >= self.k[code]).then_some(if rotten > 0 { Fragment::Rotten } else { Fragment::Sound })
    }

    /// The node answers with its next report.
    fn store(&self, node: &mut StripeNode, code: usize, fragment: Fragment) -> Option<()> {
        let is_early = fragment == Fragment::Sound && !self.keeps(StripeRule::SyncFirst);
        (!node.is_away()).then(|| {
            node.fragments[code] = if is_early { Fragment::Unsynced } else { fragment };
            self.report(node);
        })
    }

    fn report(&self, node: &mut StripeNode) {
        let is_remembered = |code| node.is_counted(code) && !self.keeps(StripeRule::Runs);
        node.word = Word::Holds([0, 1].map(|code| node.fragments[code] != Fragment::Missing || is_remembered(code)));
        if node.harm == StripeHarm::Unreported && !node.fragments.contains(&Fragment::Rotten) {
            node.harm = StripeHarm::Reported;
        }
    }

    fn restart(&self, node: &mut StripeNode) {
        node.fragments = node.fragments.map(|it| if it == Fragment::Unsynced { Fragment::Missing } else { it });
        if self.keeps(StripeRule::Runs) {
            (node.word, node.is_audited) = (Word::Awaited, false);
        }
    }

    /// How things end if nothing more goes wrong, and those that are gone never return. The codes may be others by then.
    pub(super) fn healed(&self, mut state: StripeState) -> (Cow<'_, Self>, StripeState) {
        let present = Vec::from_iter((0..state.count).filter(|&node| state.all[node].word != Word::Gone));
        let checks = |&node: &usize| {
            [
                StripeStep::Scrub { node },
                StripeStep::Scrub { node },
                StripeStep::Report { node },
                StripeStep::Audit { node },
            ]
        };
        let repairs = |codes: usize| {
            present.iter().flat_map(move |&node| (0..codes).map(move |code| StripeStep::Repair { node, code }))
        };
        let mut model = Cow::Borrowed(self);
        model.attempt(&mut state, [StripeStep::ReadCatalog, StripeStep::Save]);
        model.attempt(&mut state, present.iter().flat_map(checks).chain(repairs(model.k.len())));
        if let Some((saved, k)) = state.saved.zip(self.narrower_k(&state)) {
            model.to_mut().k = vec![self.k[saved], k];
            state.keep_only(saved);
            let deposits = present.iter().map(|&node| StripeStep::Deposit { node });
            model.attempt(&mut state, deposits.chain([StripeStep::Write, StripeStep::Save]));
        }
        model.attempt(&mut state, [StripeStep::Finish].into_iter().chain(repairs(model.k.len())));
        (model, state)
    }

    fn attempt(&self, state: &mut StripeState, steps: impl IntoIterator<Item = StripeStep>) {
        steps.into_iter().for_each(|step| *state = self.take(state, step).unwrap_or(*state));
    }
}
