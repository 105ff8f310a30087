//! When the fragments of a stripe may be deleted, across checkpoints, expiring history and changes of the leader.
//!
//! All disks are one here, and a stripe is on it or not. Any leader's verdict may reach it at any later time, and any
//! stripe may turn up on it again, as from a late packet or an old image.

use std::collections::BTreeSet;

use clap::{Parser, ValueEnum, value_parser};
use stateright::{Model, Property};
use wavefront_core::rules::is_garbage;

pub const KEEPING: &str = "every checkpoint on offer has its stripes";
pub const SWEEPING: &str = "one more checkpoint sweeps all that none on offer names";
pub const FREEING: &str = "stripes that were given up are swept without a checkpoint";

/// The deletion of stripes
#[derive(Parser, Clone, Debug)]
pub struct Catalog {
    /// Stripes that leaders may have written
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(..=8))]
    stripes: u8,
    /// Checkpoints that may be saved
    #[arg(long, default_value_t = 3)]
    checkpoints: usize,
    /// Leaders after the first
    #[arg(long, default_value_t = 2)]
    elections: u8,
    /// A rule to drop
    #[arg(long)]
    without: Option<Rule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Only the catalog of a saved checkpoint condemns a stripe
    Saved,
    /// A catalog lists the stripes of all checkpoints on offer, and not only its own
    History,
    /// History expires through a checkpoint, and not by the leader's word
    LoggedExpiry,
    /// A catalog condemns only names below its horizon
    Horizon,
    /// The horizon stays below the stripes that are under way
    Pending,
    /// No name is given out twice, as a hash of the content would be
    FreshNames,
    /// A checkpoint takes in only the stripes that its own leader has under way
    OwnStripes,
    /// The horizon passes the names of all earlier terms
    EarlierTerms,
    /// Between checkpoints, the leader moves the horizon past the names that it has given up
    Disowning,
    /// It then lists the stripes of a checkpoint that is not saved yet too
    WrittenListed,
}

/// A bit for each stripe.
type Set = u8;
/// A term, and a number within it.
type Name = (u8, u8);

/// What a catalog says: all stripes below the horizon are garbage, unless it lists them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Verdict {
    listed: Set,
    horizon: Name,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Checkpoint {
    /// Those that the cells' states name.
    named: Set,
    /// The oldest checkpoint that it offers.
    oldest: usize,
    verdict: Verdict,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    term: u8,
    names: Vec<Name>,
    on_disk: Set,
    /// Those that the leader has given out, and neither named nor given up.
    pending: Set,
    saved: Vec<Checkpoint>,
    /// It is in the log, and may yet be saved or lost.
    written: Option<Checkpoint>,
    /// The oldest checkpoint that the leader offers.
    oldest: usize,
    /// All that any leader has acted on.
    verdicts: BTreeSet<Verdict>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The leader gives out a name. One that is deposed may go on doing so, to no effect.
    Grant {
        term: u8,
    },
    GrantAgain {
        stripe: usize,
    },
    Deposit {
        stripe: usize,
    },
    GiveUp {
        stripe: usize,
    },
    Write {
        named: Set,
    },
    Save,
    Disown,
    Expire,
    Elect {
        keeps_written: bool,
    },
    Sweep {
        stripe: usize,
    },
}

impl State {
    fn latest(&self) -> Checkpoint {
        self.saved[self.saved.len() - 1]
    }

    fn offered(&self) -> Set {
        self.saved[self.oldest..].iter().fold(0, |all, checkpoint| all | checkpoint.named)
    }

    fn next_name(&self, term: u8) -> Name {
        (term, self.names.iter().filter(|name| name.0 == term).count() as u8)
    }
}

impl Catalog {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn condemns(&self, verdict: &Verdict, name: Name, stripe: usize) -> bool {
        let horizon = if self.keeps(Rule::Horizon) { verdict.horizon } else { (u8::MAX, 0) };
        is_garbage(name, verdict.listed >> stripe & 1 == 1, horizon)
            && (name.0 == horizon.0 || self.keeps(Rule::EarlierTerms))
    }

    fn horizon(&self, state: &State) -> Name {
        let is_pending = |stripe: &usize| state.pending >> stripe & 1 == 1 && self.keeps(Rule::Pending);
        let pending = (0..state.names.len()).filter(is_pending).map(|stripe| state.names[stripe]);
        pending.fold(state.next_name(state.term), Name::min)
    }

    fn write(&self, state: &mut State, named: Set) {
        state.pending &= !named;
        let listed = named | if self.keeps(Rule::History) { state.offered() } else { 0 };
        let verdict = Verdict { listed, horizon: self.horizon(state) };
        state.written = Some(Checkpoint { named, oldest: state.oldest, verdict });
        state.verdicts.extend((!self.keeps(Rule::Saved)).then_some(verdict));
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Grant { term } => {
                state.pending |= Set::from(term == state.term) << state.names.len();
                state.names.push(state.next_name(term));
            }
            Step::GrantAgain { stripe } => state.pending |= 1 << stripe,
            Step::Deposit { stripe } => state.on_disk |= 1 << stripe,
            Step::GiveUp { stripe } => state.pending &= !(1 << stripe),
            Step::Write { named } => self.write(state, named),
            Step::Save => {
                let checkpoint = state.written.take()?;
                state.verdicts.insert(checkpoint.verdict);
                state.saved.push(checkpoint);
            }
            Step::Disown => {
                let written = state.written.filter(|_| self.keeps(Rule::WrittenListed)).unwrap_or_default();
                let (listed, horizon) = (state.latest().verdict.listed | written.verdict.listed, self.horizon(state));
                // One that condemns nothing new would only multiply the states.
                let is_news = |(stripe, &name)| {
                    self.condemns(&Verdict { listed, horizon }, name, stripe)
                        && !state.verdicts.iter().any(|known| self.condemns(known, name, stripe))
                };
                (self.keeps(Rule::Disowning) && state.names.iter().enumerate().any(is_news)).then_some(())?;
                state.verdicts.insert(Verdict { listed, horizon });
            }
            Step::Expire => {
                state.oldest += 1;
                let verdict = Verdict { listed: state.offered(), ..state.latest().verdict };
                state.verdicts.extend((!self.keeps(Rule::LoggedExpiry)).then_some(verdict));
            }
            Step::Elect { keeps_written } => {
                state.written = state.written.filter(|_| keeps_written);
                state.oldest = state.written.unwrap_or(state.latest()).oldest;
                (state.term, state.pending) = (state.term + 1, 0);
            }
            Step::Sweep { stripe } => {
                state.verdicts.iter().find(|verdict| self.condemns(verdict, state.names[stripe], stripe))?;
                state.on_disk &= !(1 << stripe);
            }
        }
        Some(())
    }

    /// The next checkpoint may need their room.
    fn frees(&self, state: &State) -> bool {
        let mut state = State { pending: 0, ..state.clone() };
        let sweeps = (0..state.names.len()).map(|stripe| Step::Sweep { stripe });
        for step in [Step::Save, Step::Disown].into_iter().chain(sweeps) {
            self.take(&mut state, step);
        }
        state.on_disk & !state.latest().verdict.listed == 0
    }

    fn sweeps(&self, state: &State) -> bool {
        let mut state = State { pending: 0, ..state.clone() };
        self.take(&mut state, Step::Save);
        let named = state.latest().named;
        let sweeps = (0..state.names.len()).map(|stripe| Step::Sweep { stripe });
        for step in [Step::Write { named }, Step::Save].into_iter().chain(sweeps) {
            self.take(&mut state, step);
        }
        state.on_disk & !state.offered() == 0
    }
}

impl Model for Catalog {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { saved: vec![Checkpoint::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.names.len() < self.stripes.into() {
            steps.extend((0..=state.term).map(|term| Step::Grant { term }));
        }
        for stripe in 0..state.names.len() {
            steps.extend([Step::Deposit { stripe }, Step::GiveUp { stripe }, Step::Sweep { stripe }]);
            steps.extend((!self.keeps(Rule::FreshNames)).then_some(Step::GrantAgain { stripe }));
        }
        steps.push(Step::Disown);
        if state.written.is_some() {
            steps.push(Step::Save);
        } else if state.saved.len() <= self.checkpoints {
            let new = state.on_disk & if self.keeps(Rule::OwnStripes) { state.pending } else { Set::MAX };
            // A new leader's cells may start from an earlier checkpoint, and so name again what the last did not.
            let sets = (0..=Set::MAX).filter(|named| named & !(state.latest().verdict.listed | new) == 0);
            steps.extend(sets.map(|named| Step::Write { named }));
        }
        steps.extend((state.oldest + 1 < state.saved.len()).then_some(Step::Expire));
        if state.term < self.elections {
            steps.extend([true, false].map(|keeps_written| Step::Elect { keeps_written }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        self.take(&mut state, step).map(|()| state).filter(|state| state != before)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPING, |_, state: &State| state.offered() & !state.on_disk == 0),
            Property::always(SWEEPING, Self::sweeps),
            Property::always(FREEING, |model: &Self, state| !model.sweeps(state) || model.frees(state)),
            Property::sometimes("only history keeps a stripe", |_, state: &State| {
                state.offered() != state.latest().named
            }),
            Property::sometimes("an expired stripe is deleted", |_, state: &State| {
                state.saved.iter().any(|checkpoint| checkpoint.named & !state.on_disk != 0)
            }),
            Property::sometimes("a stripe is under way across a checkpoint", |_, state: &State| {
                state.written.is_some() && state.pending & state.on_disk != 0
            }),
        ]
    }
}
