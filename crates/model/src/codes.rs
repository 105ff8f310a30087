//! One wave or blob that was sent in two codes, through replaced disks, restarts and lazy repair.
//!
//! Only one of the codes is known to have been saved, and nobody knows which. The search starts from every way in which
//! the members may have got them. The members are alike, so they are kept in order.

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};
use wavefront_core::rules::{holders_needed, is_thin, minority};

pub const TRUTH: &str = "can_lose tells the truth";
pub const CALM: &str = "can_lose does not fall without a loss";

/// The `k` of the narrow code and of the wide one. A cut by slot has the first.
const KS: [usize; 2] = [2, 3];

/// Coverage of a wave in two codes
#[derive(Parser, Clone, Debug)]
pub struct Codes {
    #[arg(long, default_value_t = 7)]
    members: usize,
    /// Disks that are replaced
    #[arg(long, default_value_t = 4)]
    losses: usize,
    /// A rule to drop
    #[arg(long)]
    without: Option<CodesRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum CodesRule {
    /// Members tell their codes. Without it, as in version 6, only one that has got both knows of two.
    Codes,
    /// Two fragments with one index count once
    Indexes,
    /// A member that merely missed the wave is excused, also while a cut by slot is under way
    Saving,
    /// That excuse does not rest on a member that was refilled, perhaps in the other code
    Originals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct CodesMember {
    /// Its fragment of each code.
    fragments: [bool; 2],
    /// Its fragments were cut for an earlier roster, and repeat those of other members.
    is_repeat: bool,
    is_whole: bool,
    has_slot_cut: bool,
    /// It has lost its disk at some time.
    is_new: bool,
    /// And has not been a replica since.
    is_harmed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CodesState {
    members: Vec<CodesMember>,
    losses: usize,
    /// Whether the members are those that saved the wave.
    is_steady: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CodesStep {
    Wipe(usize),
    Replace(usize),
    /// In whichever code the cutter has found.
    Refill(usize, usize),
    CutBySlot(usize),
}

/// One way to rebuild the wave, as the leader sees it.
struct Way {
    k: usize,
    holders: Vec<bool>,
}

impl Way {
    fn count(&self) -> usize {
        self.holders.iter().filter(|&&holds| holds).count()
    }
}

impl CodesMember {
    /// It tells one.
    fn code(&self) -> Option<usize> {
        self.fragments.iter().position(|&has| has)
    }
}

impl CodesState {
    fn count(&self, test: impl Fn(&CodesMember) -> bool) -> usize {
        self.members.iter().filter(|it| test(it)).count()
    }

    fn way(&self, k: usize, holds: impl Fn(&CodesMember) -> bool) -> Way {
        Way { k, holders: self.members.iter().map(|it| it.is_whole || holds(it)).collect() }
    }

    /// Whether these members rebuild the wave, whichever so many of them are lost.
    fn outlives(&self, among: &[bool], lost: usize) -> bool {
        let left = Vec::from_iter(self.members.iter().zip(among).filter(|it| *it.1).map(|it| it.0));
        let count = |test: &dyn Fn(&CodesMember) -> bool| left.iter().filter(|it| it.is_whole || test(it)).count();
        let rebuilds = |code: usize| {
            // The index that is repeated may be of a member that is gone, and then it counts.
            let has_original = self.count(|it| it.fragments[code] && !it.is_repeat && !it.is_new) > 0;
            count(&|it| it.fragments[code] && !(it.is_repeat && has_original)) >= KS[code] + lost
        };
        count(&|_| false) > lost || count(&|it| it.has_slot_cut) >= KS[0] + lost || (0..2).any(rebuilds)
    }
}

impl Codes {
    fn has(&self, rule: CodesRule) -> bool {
        self.without != Some(rule)
    }

    /// The first cut, and whether the leader knows of fragments that do not fit it.
    fn first_cut(&self, state: &CodesState) -> (Way, bool) {
        if !self.has(CodesRule::Codes) {
            let k = state.members.iter().filter_map(|it| it.fragments.iter().rposition(|&has| has)).max().unwrap_or(0);
            let is_contested = state.count(|it| it.fragments == [true; 2] || it.is_repeat) > 0;
            return (state.way(KS[k], |it| it.code().is_some() && !is_contested), is_contested);
        }
        let fits = |it: &CodesMember, code| it.code() == Some(code) && !(it.is_repeat && self.has(CodesRule::Indexes));
        let spare = |code: usize| (state.count(|it| it.code() == Some(code)) + KS[1 - code], 1 - code);
        let told = (0..2).filter(|&code| state.count(|it| it.code() == Some(code)) > 0);
        let code = told.max_by_key(|&code| spare(code)).unwrap_or(0);
        (state.way(KS[code], |it| fits(it, code)), state.count(|it| it.code().is_some() && !fits(it, code)) > 0)
    }

    fn ways(&self, state: &CodesState) -> [Way; 3] {
        [state.way(1, |_| false), self.first_cut(state).0, state.way(KS[0], |it| it.has_slot_cut)]
    }

    fn replicas(&self, state: &CodesState) -> Vec<bool> {
        let ways = self.ways(state);
        if ways.iter().any(|way| way.count() >= holders_needed(self.members, way.k)) {
            return vec![true; self.members];
        }
        let best = ways.into_iter().max_by_key(Way::count).expect("there are three");
        let is_intact = |it: &CodesMember| !it.is_new || (it.code().is_some() && !self.has(CodesRule::Originals));
        let savers = state.way(1, is_intact);
        let has_excuse = self.has(CodesRule::Saving) || state.count(|it| it.has_slot_cut) == 0;
        if state.is_steady && has_excuse && savers.count() >= best.count() { savers.holders } else { best.holders }
    }

    fn can_lose(&self, state: &CodesState) -> Option<usize> {
        let replicas = self.replicas(state).into_iter().filter(|&it| it).count();
        replicas.checked_sub(self.members - minority(self.members))
    }

    /// A whole copy may come with either code.
    fn is_found(state: &CodesState, code: usize) -> bool {
        state.count(|it| it.is_whole) > 0 || state.count(|it| it.fragments[code] && !it.is_repeat) >= KS[code]
    }
}

impl Model for Codes {
    type State = CodesState;
    type Action = CodesStep;

    fn init_states(&self) -> Vec<CodesState> {
        let coded = |fragments| CodesMember { fragments, ..CodesMember::default() };
        let mut kinds = Vec::from([[false; 2], [true, false], [false, true], [true; 2]].map(coded));
        kinds.extend([CodesMember { is_whole: true, ..kinds[0] }, CodesMember { is_repeat: true, ..kinds[1] }]);
        kinds.sort();
        let mut all = vec![vec![]];
        for _ in 0..self.members {
            let longer = |members: &Vec<CodesMember>| {
                let later = kinds.iter().filter(|&kind| members.last() <= Some(kind));
                Vec::from_iter(later.map(|&kind| [members.clone(), vec![kind]].concat()))
            };
            all = all.iter().flat_map(longer).collect();
        }
        let is_saved = |state: &CodesState| {
            let holders = |code: usize| state.count(|it| it.is_whole || (it.fragments[code] && !it.is_repeat));
            state.count(|it| it.is_repeat) <= 1
                && (0..2).any(|code| holders(code) >= holders_needed(self.members, KS[code]))
        };
        all.into_iter().map(|members| CodesState { members, losses: 0, is_steady: true }).filter(is_saved).collect()
    }

    fn actions(&self, _: &CodesState, steps: &mut Vec<CodesStep>) {
        for at in 0..self.members {
            steps.extend([CodesStep::Wipe(at), CodesStep::Replace(at), CodesStep::CutBySlot(at)]);
            steps.extend([0, 1].map(|code| CodesStep::Refill(at, code)));
        }
    }

    fn next_state(&self, before: &CodesState, step: CodesStep) -> Option<CodesState> {
        let (mut state, only_if) = (before.clone(), |is_possible: bool| is_possible.then_some(()));
        let is_ample = |way: &Way| !is_thin(self.members, self.members - way.count(), way.k);
        let is_due = || !self.ways(before).iter().any(is_ample);
        match step {
            CodesStep::Wipe(at) | CodesStep::Replace(at) => {
                only_if(before.losses < self.losses && self.can_lose(before) > Some(0))?;
                state.members[at] = CodesMember { is_new: true, is_harmed: true, ..CodesMember::default() };
                state.losses += 1;
                state.is_steady &= step == CodesStep::Wipe(at);
            }
            CodesStep::Refill(at, code) => {
                let (first, is_split) = self.first_cut(before);
                only_if(is_due() && !is_split && !first.holders[at] && Self::is_found(before, code))?;
                state.members[at].fragments[code] = true;
            }
            CodesStep::CutBySlot(at) => {
                only_if(is_due() && !before.members[at].is_whole)?;
                state.members[at].has_slot_cut = true;
            }
        }
        let replicas = self.replicas(&state);
        state.members.iter_mut().zip(replicas).for_each(|(member, is_replica)| member.is_harmed &= !is_replica);
        state.members.sort();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUTH, |model: &Self, state: &CodesState| {
                model.can_lose(state).is_none_or(|lost| state.outlives(&model.replicas(state), lost))
            }),
            Property::always(CALM, |model: &Self, state: &CodesState| {
                state.losses > 0 || model.can_lose(state) == Some(minority(model.members))
            }),
            Property::sometimes("can_lose is whole again beside two codes", |model: &Self, state: &CodesState| {
                let has_both = (0..2).all(|code| state.count(|it| it.fragments[code]) > 0);
                has_both && state.losses == model.losses && state.count(|it| it.is_harmed) == 0
            }),
        ]
    }
}
