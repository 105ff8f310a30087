//! All that follows from what the members hold of the history. `crates/model` checks the rule.
//!
//! A wave is *covered* if one cut of it keeps `k` fragments whichever minority of either side is lost. It is *thin* once
//! the next member that lacked it would take over half of the slack beyond that. Only thin waves are repaired.

use crate::protocol::cuts::{Cut, Runs, hold};
use crate::protocol::repair::Stock;
use crate::protocol::view::Footing;
use crate::types::roster::Slot;
use crate::types::rules::{holders_needed, is_covered, is_thin};
use crate::types::{NodeId, Wave};
use fixedbitset::FixedBitSet;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// All that a judgement rests on.
#[derive(Clone, Default, PartialEq)]
pub struct Roll {
    pub rows: Vec<Row>,
    /// The waves that are judged.
    pub first: Wave,
    pub last: Wave,
    /// From this one on they were saved by the present members.
    pub steady_from: Wave,
    /// The first above the floor, if a change of the roster waits for the state to be covered. Else it lies beyond all.
    pub awaited_from: Wave,
    /// For a new cut, and the largest that suits those that stay.
    pub k: u16,
    pub k_max: u16,
    /// Whether a member waits to hand the history over.
    pub has_leaver: bool,
    /// The number of the audit that the rows tell of.
    pub audit: u64,
}

#[derive(Clone, Default, PartialEq)]
pub struct Row {
    pub id: NodeId,
    pub slot: Slot,
    pub sides: [bool; 2],
    pub is_staying: bool,
    pub is_up: bool,
    /// It has been silent for long enough to be evicted.
    pub is_gone: bool,
    pub can_take: bool,
    /// It has read all that it holds since the leavers were drained.
    pub is_audited: bool,
    /// From this wave on, what it lacks never came. It may have lost earlier ones, or their blobs.
    pub sound_from: Wave,
    /// Of its present run.
    pub stock: Option<Arc<Stock>>,
}

#[derive(Default)]
pub struct Coverage {
    /// No other member is a replica. These lack nothing, or only what is covered without them, or what they merely missed
    /// while enough of the others that lack it are left out.
    pub excused: BTreeSet<NodeId>,
    /// In order of wave.
    pub due: Vec<Due>,
    /// Of the awaited waves.
    pub uncovered: Runs,
    /// Up to here those that stay and are up cover the history by themselves, and up to the second by their audits.
    pub held_through: Wave,
    pub audited_through: Wave,
}

/// Waves that some members are to get.
#[derive(Clone, PartialEq)]
pub struct Due {
    pub first: Wave,
    pub last: Wave,
    /// Of the cut by slot, unless they keep the code that they were saved in.
    pub k: Option<u16>,
    pub is_urgent: bool,
    /// By their rows.
    pub takers: FixedBitSet,
}

/// What a member may say of a run of waves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Word {
    Whole,
    Coded(Cut, u16),
    Contested,
    Dropped,
    Untold,
    Sound,
}

/// Sets of members, by their rows.
struct Members {
    /// The old side, the new one, and those that stay.
    sides: [FixedBitSet; 3],
    up: FixedBitSet,
    /// Down, and perhaps not for long.
    away: FixedBitSet,
    takers: FixedBitSet,
    audited: FixedBitSet,
    /// They have no stock that counts.
    silent: FixedBitSet,
}

/// One way to rebuild a wave. Whole copies are among the holders of each.
struct Holders {
    /// `None` for the whole copies by themselves.
    cut: Option<Cut>,
    k: usize,
    members: FixedBitSet,
    /// Whether all of their fragments are known to fit together.
    is_sure: bool,
}

/// Waves that are not covered.
struct Shortfall {
    /// The members that lack them and have no excuse, and all that are not known to hold them.
    lacking: FixedBitSet,
    others: FixedBitSet,
    /// How many holders each side is short of.
    holders: [usize; 2],
}

impl Row {
    fn footing(&self) -> Footing {
        self.stock.as_ref().map(|stock| stock.footing).unwrap_or_default()
    }
}

impl Roll {
    /// A member that has yet to hear of a smaller `k_max` is about to tell which of its waves still count.
    fn told<'a>(&self, row: &'a Row) -> Option<&'a Stock> {
        row.stock.as_deref().filter(|stock| !row.is_up || stock.coded.values().all(|&(k, _)| k <= self.k_max))
    }

    fn set(&self, test: impl Fn(&Row) -> bool) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(self.rows.len());
        set.extend((0..self.rows.len()).filter(|&at| test(&self.rows[at])));
        set
    }

    /// The waves at which a member begins or ends to say something.
    fn changes(&self) -> BTreeMap<Wave, Vec<(Word, usize)>> {
        let mut changes = BTreeMap::from([(self.first, vec![]), (self.last + 1, vec![])]);
        let bounds = [self.steady_from, self.awaited_from].into_iter();
        changes.extend(bounds.filter(|wave| (self.first..=self.last).contains(wave)).map(|wave| (wave, vec![])));
        for (at, row) in self.rows.iter().enumerate() {
            let mut say = |word, runs: &Runs| {
                let within = runs.iter().map(|(&first, &last)| (first.max(self.first), last.min(self.last)));
                for wave in within.filter(|(first, last)| first <= last).flat_map(|(first, last)| [first, last + 1]) {
                    changes.entry(wave).or_default().push((word, at));
                }
            };
            let stock = self.told(row);
            say(Word::Untold, &[(stock.map_or(0, |it| it.through.saturating_add(1)), Wave::MAX)].into());
            say(Word::Sound, &[(row.sound_from, Wave::MAX)].into());
            let Some(stock) = stock else { continue };
            say(Word::Dropped, &[(0, stock.dropped_through)].into());
            say(Word::Whole, &stock.whole);
            say(Word::Contested, &stock.contested);
            let coded = stock.coded.iter().filter(|(_, (k, _))| *k <= self.k_max);
            coded.for_each(|(&cut, (k, runs))| say(Word::Coded(cut, *k), runs));
        }
        changes
    }
}

impl Coverage {
    pub fn new(roll: &Roll) -> Self {
        let members = Members {
            sides: [roll.set(|it| it.sides[0]), roll.set(|it| it.sides[1]), roll.set(|it| it.is_staying)],
            up: roll.set(|it| it.is_up),
            away: roll.set(|it| !it.is_up && !it.is_gone),
            takers: roll.set(|it| it.can_take),
            audited: roll.set(|it| it.is_audited),
            silent: roll.set(|it| roll.told(it).is_none()),
        };
        let mut coverage = Self { held_through: roll.last, audited_through: roll.last, ..Self::default() };
        let mut excused = roll.set(|it| it.footing() > Footing::Voteless && roll.told(it).is_some());
        excused.union_with(&roll.set(|it| it.footing() == Footing::Whole));
        let mut words = BTreeMap::<Word, FixedBitSet>::new();
        let (changes, mut shortfalls) = (roll.changes(), vec![]);
        for ((&first, changed), &end) in changes.range(..=roll.last).zip(changes.keys().skip(1)) {
            for &(word, at) in changed {
                words.entry(word).or_insert_with(|| FixedBitSet::with_capacity(roll.rows.len())).toggle(at);
            }
            words.retain(|_, members| !members.is_clear());
            let span = Span::new(roll, &members, first, &words);
            if let Some(shortfall) = span.shortfall() {
                shortfall.lacking.difference(&span.sound).for_each(|at| excused.remove(at));
                shortfalls.push(shortfall);
                if first >= roll.awaited_from {
                    hold(&mut coverage.uncovered, first, end - 1);
                }
            }
            let [is_held, is_audited] = [&members.up, &members.audited].map(|among| span.is_handed_to(among));
            coverage.held_through = coverage.held_through.min(if is_held { Wave::MAX } else { first - 1 });
            coverage.audited_through = coverage.audited_through.min(if is_audited { Wave::MAX } else { first - 1 });
            span.due(end - 1).into_iter().for_each(|due| coverage.add(due));
        }
        leave_out(&mut excused, &members, &shortfalls);
        Self { excused: excused.ones().map(|at| roll.rows[at].id).collect(), ..coverage }
    }

    fn add(&mut self, due: Due) {
        match self.due.last_mut() {
            Some(known) if *known == Due { first: known.first, last: due.first - 1, ..due.clone() } => {
                known.last = due.last
            }
            _ => self.due.push(due),
        }
    }
}

/// Takes as many that lack a wave off the replicas as it is short of holders, so that `can_lose` is true. Under load each
/// member misses some wave, so to take all of them would leave none.
fn leave_out(excused: &mut FixedBitSet, members: &Members, shortfalls: &[Shortfall]) {
    let mut order = Vec::from_iter(excused.ones());
    order.sort_by_cached_key(|&at| Reverse(shortfalls.iter().filter(|it| it.lacking[at]).count()));
    for Shortfall { lacking, others, holders } in shortfalls {
        for (side, &short) in members.sides.iter().zip(holders) {
            let lacking = lacking & side;
            let more = short.saturating_sub((others & side).difference_count(excused));
            let chosen = Vec::from_iter(order.iter().copied().filter(|&at| lacking[at] && excused[at]).take(more));
            chosen.into_iter().for_each(|at| excused.remove(at));
        }
    }
}

/// Waves of which every member says the same throughout.
struct Span<'a> {
    roll: &'a Roll,
    members: &'a Members,
    first: Wave,
    ways: Vec<Holders>,
    dropped: FixedBitSet,
    untold: FixedBitSet,
    sound: FixedBitSet,
}

impl<'a> Span<'a> {
    fn new(roll: &'a Roll, members: &'a Members, first: Wave, words: &BTreeMap<Word, FixedBitSet>) -> Self {
        let who = |word| words.get(&word).cloned().unwrap_or_else(|| FixedBitSet::with_capacity(roll.rows.len()));
        let mut ways = vec![Holders { cut: None, k: 1, members: who(Word::Whole), is_sure: true }];
        for (word, holders) in words {
            let &Word::Coded(cut, k) = word else { continue };
            // A cut's words come together, with the largest `k` last.
            let known = ways.pop_if(|way| way.cut == Some(cut)).map_or_else(|| who(Word::Whole), |way| way.members);
            let is_sure = cut != Cut::FIRST || !words.contains_key(&Word::Contested);
            ways.push(Holders { cut: Some(cut), k: k.into(), members: &known | holders, is_sure });
        }
        let [dropped, untold, sound] = [Word::Dropped, Word::Untold, Word::Sound].map(who);
        Self { roll, members, first, ways, dropped, untold, sound }
    }

    /// One that is down counts with what it last told. If it has lost that, it is one of the minority.
    fn is_covered(&self) -> bool {
        self.ways.iter().any(|way| way.is_sure && self.covers(&way.members, way.k))
    }

    fn covers(&self, holders: &FixedBitSet, k: usize) -> bool {
        let sides = [0, 1].map(|at| &self.members.sides[at]);
        is_covered(sides.map(|side| (side.count_ones(..), side.intersection_count(holders))), k)
    }

    fn shortfall(&self) -> Option<Shortfall> {
        if self.is_covered() {
            return None;
        }
        let best = self.ways.iter().max_by_key(|way| way.members.intersection_count(&self.members.up))?;
        let mut excused = &(&self.dropped | &self.members.silent) | &best.members;
        // What a member merely missed, enough of the others saved. But they may have given that up for a later cut.
        let has_no_later_cut = self.ways.iter().all(|way| way.cut.is_none_or(|cut| cut == Cut::FIRST));
        if self.first >= self.roll.steady_from && has_no_later_cut {
            excused.union_with(&self.sound);
        }
        let short = |side: &FixedBitSet| {
            let holders = if best.is_sure { side.intersection_count(&best.members) } else { 0 };
            holders_needed(side.count_ones(..), best.k).saturating_sub(holders)
        };
        excused.toggle_range(..);
        let mut others = best.members.clone();
        others.toggle_range(..);
        Some(Shortfall { lacking: excused, others, holders: [0, 1].map(|at| short(&self.members.sides[at])) })
    }

    /// Whether these members cover it among those that stay. Nothing waits for one that has no room for it.
    fn is_handed_to(&self, among: &FixedBitSet) -> bool {
        let staying = &self.members.sides[2];
        let holders = |way: &Holders| (&(&way.members | &self.dropped) & among).intersection_count(staying);
        self.ways.iter().any(|way| way.is_sure && holders(way) >= holders_needed(staying.count_ones(..), way.k))
    }

    /// A reboot moves nothing, so here a member that may soon tell of its fragment counts as a holder.
    fn is_ample(&self, way: &Holders) -> bool {
        let Members { sides, up, away, .. } = self.members;
        let hoped = &(&(&way.members | &self.untold) & up) | away;
        // Which code is the saved one is unknown, so that must stay with all who had it.
        let is_ample = |side: &FixedBitSet| match way.is_sure {
            true => !is_thin(side.count_ones(..), side.difference_count(&hoped), way.k),
            false => side.is_subset(&hoped) && *side == sides[0],
        };
        sides.iter().all(is_ample)
    }

    fn due(&self, last: Wave) -> Option<Due> {
        let is_awaited =
            self.roll.has_leaver && self.untold.is_disjoint(&self.members.up) && !self.is_handed_to(&self.members.up);
        let is_urgent = is_awaited || !self.is_covered();
        let mut takers = self.members.takers.clone();
        takers.difference_with(&(&self.dropped | &self.untold));
        let is_state = self.first >= self.roll.awaited_from;
        let is_lacked = || self.shortfall().is_some_and(|it| is_state || !it.lacking.is_disjoint(&takers));
        let is_wanted = || is_awaited || (self.untold.is_disjoint(&self.members.up) && is_lacked());
        if self.ways.iter().any(|way| self.is_ample(way)) && !is_wanted() {
            return None;
        }
        let (k, holders) = self.cheapest();
        takers.difference_with(holders);
        if is_urgent && !is_awaited && k == Some(1) {
            takers = self.fewest(holders, takers);
        }
        (!takers.is_clear()).then_some(Due { first: self.first, last, k, is_urgent, takers })
    }

    /// Each whole copy costs a link as much as the first, so those come first that it takes to cover the waves.
    fn fewest(&self, holders: &FixedBitSet, takers: FixedBitSet) -> FixedBitSet {
        let mut members = holders.clone();
        for at in takers.difference(&self.sound).chain(takers.intersection(&self.sound)) {
            members.insert(at);
            if self.covers(&members, 1) {
                break;
            }
        }
        &members & &takers
    }

    /// The cut that all can have for the fewest bytes, with its holders. A new one must halve those.
    fn cheapest(&self) -> (Option<u16>, &FixedBitSet) {
        let exempt = &self.dropped | &self.untold;
        let bytes =
            |holders: &FixedBitSet, k: usize| (self.members.up.difference_count(&(holders | &exempt)) << 16) / k;
        // A cutter goes by the code that it finds, so the first cut can grow only while it is the only one.
        let has_one_cut = self.ways.len() == 2;
        let known = self.ways.iter().filter_map(|way| match way.cut {
            None => Some((Some(1), way)),
            Some(Cut::FIRST) => (has_one_cut && way.is_sure).then_some((None, way)),
            Some(cut) => cut.k_by_slot().map(|k| (Some(k), way)),
        });
        let known = known.map(|(k, way)| (bytes(&way.members, way.k), k, &way.members));
        let whole = &self.ways[0].members;
        let new = (2 * bytes(whole, self.roll.k.into()), Some(self.roll.k), whole);
        let (_, k, holders) = known.chain([new]).min_by_key(|&(bytes, ..)| bytes).expect("a new cut is always there");
        (k, holders)
    }
}

#[cfg(test)]
mod tests;
