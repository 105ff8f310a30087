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
    without: Option<CatalogRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum CatalogRule {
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
struct CatalogVerdict {
    listed: Set,
    horizon: Name,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Checkpoint {
    /// Those that the cells' states name.
    named: Set,
    /// The oldest checkpoint that it offers.
    oldest: usize,
    verdict: CatalogVerdict,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CatalogState {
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
    verdicts: BTreeSet<CatalogVerdict>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CatalogStep {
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

impl CatalogState {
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
    fn keeps(&self, rule: CatalogRule) -> bool {
        self.without != Some(rule)
    }

    fn condemns(&self, verdict: &CatalogVerdict, name: Name, stripe: usize) -> bool {
        let horizon = if self.keeps(CatalogRule::Horizon) { verdict.horizon } else { (u8::MAX, 0) };
        is_garbage(name, verdict.listed >> stripe & 1 == 1, horizon)
            && (name.0 == horizon.0 || self.keeps(CatalogRule::EarlierTerms))
    }

    fn horizon(&self, state: &CatalogState) -> Name {
        let is_pending = |stripe: &usize| state.pending >> stripe & 1 == 1 && self.keeps(CatalogRule::Pending);
        let pending = (0..state.names.len()).filter(is_pending).map(|stripe| state.names[stripe]);
        pending.fold(state.next_name(state.term), Name::min)
    }

    fn write(&self, state: &mut CatalogState, named: Set) {
        state.pending &= !named;
        let listed = named | if self.keeps(CatalogRule::History) { state.offered() } else { 0 };
        let verdict = CatalogVerdict { listed, horizon: self.horizon(state) };
        state.written = Some(Checkpoint { named, oldest: state.oldest, verdict });
        state.verdicts.extend((!self.keeps(CatalogRule::Saved)).then_some(verdict));
    }

    fn take(&self, state: &mut CatalogState, step: CatalogStep) -> Option<()> {
        match step {
            CatalogStep::Grant { term } => {
                state.pending |= Set::from(term == state.term) << state.names.len();
                state.names.push(state.next_name(term));
            }
            CatalogStep::GrantAgain { stripe } => state.pending |= 1 << stripe,
            CatalogStep::Deposit { stripe } => state.on_disk |= 1 << stripe,
            CatalogStep::GiveUp { stripe } => state.pending &= !(1 << stripe),
            CatalogStep::Write { named } => self.write(state, named),
            CatalogStep::Save => {
                let checkpoint = state.written.take()?;
                state.verdicts.insert(checkpoint.verdict);
                state.saved.push(checkpoint);
            }
            CatalogStep::Disown => {
                let written = state.written.filter(|_| self.keeps(CatalogRule::WrittenListed)).unwrap_or_default();
                let (listed, horizon) = (state.latest().verdict.listed | written.verdict.listed, self.horizon(state));
                // One that condemns nothing new would only multiply the states.
                let is_news = |(stripe, &name)| {
                    self.condemns(&CatalogVerdict { listed, horizon }, name, stripe)
                        && !state.verdicts.iter().any(|known| self.condemns(known, name, stripe))
                };
                (self.keeps(CatalogRule::Disowning) && state.names.iter().enumerate().any(is_news)).then_some(())?;
                state.verdicts.insert(CatalogVerdict { listed, horizon });
            }
            CatalogStep::Expire => {
                state.oldest += 1;
                let verdict = CatalogVerdict { listed: state.offered(), ..state.latest().verdict };
                state.verdicts.extend((!self.keeps(CatalogRule::LoggedExpiry)).then_some(verdict));
            }
            CatalogStep::Elect { keeps_written } => {
                state.written = state.written.filter(|_| keeps_written);
                state.oldest = state.written.unwrap_or(state.latest()).oldest;
                (state.term, state.pending) = (state.term + 1, 0);
            }
            CatalogStep::Sweep { stripe } => {
                state.verdicts.iter().find(|verdict| self.condemns(verdict, state.names[stripe], stripe))?;
                state.on_disk &= !(1 << stripe);
            }
        }
        Some(())
    }

    /// The next checkpoint may need their room.
    fn frees(&self, state: &CatalogState) -> bool {
        let mut state = CatalogState { pending: 0, ..state.clone() };
        let sweeps = (0..state.names.len()).map(|stripe| CatalogStep::Sweep { stripe });
        for step in [CatalogStep::Save, CatalogStep::Disown].into_iter().chain(sweeps) {
            self.take(&mut state, step);
        }
        state.on_disk & !state.latest().verdict.listed == 0
    }

    fn sweeps(&self, state: &CatalogState) -> bool {
        let mut state = CatalogState { pending: 0, ..state.clone() };
        self.take(&mut state, CatalogStep::Save);
        let named = state.latest().named;
        let sweeps = (0..state.names.len()).map(|stripe| CatalogStep::Sweep { stripe });
        for step in [CatalogStep::Write { named }, CatalogStep::Save].into_iter().chain(sweeps) {
            self.take(&mut state, step);
        }
        state.on_disk & !state.offered() == 0
    }
}

impl Model for Catalog {
    type State = CatalogState;
    type Action = CatalogStep;

    fn init_states(&self) -> Vec<CatalogState> {
        vec![CatalogState { saved: vec![Checkpoint::default()], ..CatalogState::default() }]
    }

    fn actions(&self, state: &CatalogState, steps: &mut Vec<CatalogStep>) {
        if state.names.len() < self.stripes.into() {
            steps.extend((0..=state.term).map(|term| CatalogStep::Grant { term }));
        }
        for stripe in 0..state.names.len() {
            steps.extend([
                CatalogStep::Deposit { stripe },
                CatalogStep::GiveUp { stripe },
                CatalogStep::Sweep { stripe },
            ]);
            steps.extend((!self.keeps(CatalogRule::FreshNames)).then_some(CatalogStep::GrantAgain { stripe }));
        }
        steps.push(CatalogStep::Disown);
        if state.written.is_some() {
            steps.push(CatalogStep::Save);
        } else if state.saved.len() <= self.checkpoints {
            let new = state.on_disk & if self.keeps(CatalogRule::OwnStripes) { state.pending } else { Set::MAX };
            // A new leader's cells may start from an earlier checkpoint, and so name again what the last did not.
            let sets = (0..=Set::MAX).filter(|named| named & !(state.latest().verdict.listed | new) == 0);
            steps.extend(sets.map(|named| CatalogStep::Write { named }));
        }
        steps.extend((state.oldest + 1 < state.saved.len()).then_some(CatalogStep::Expire));
        if state.term < self.elections {
            steps.extend([true, false].map(|keeps_written| CatalogStep::Elect { keeps_written }));
        }
    }

    fn next_state(&self, before: &CatalogState, step: CatalogStep) -> Option<CatalogState> {
        let mut state = before.clone();
        self.take(&mut state, step).map(|()| state).filter(|state| state != before)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPING, |_, state: &CatalogState| state.offered() & !state.on_disk == 0),
            Property::always(SWEEPING, Self::sweeps),
            Property::always(FREEING, |model: &Self, state| !model.sweeps(state) || model.frees(state)),
            Property::sometimes("only history keeps a stripe", |_, state: &CatalogState| {
                state.offered() != state.latest().named
            }),
            Property::sometimes("an expired stripe is deleted", |_, state: &CatalogState| {
                state.saved.iter().any(|checkpoint| checkpoint.named & !state.on_disk != 0)
            }),
            Property::sometimes("a stripe is under way across a checkpoint", |_, state: &CatalogState| {
                state.written.is_some() && state.pending & state.on_disk != 0
            }),
        ]
    }
}
