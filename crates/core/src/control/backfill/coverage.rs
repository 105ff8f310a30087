//! All that follows from what the members hold of the history. `crates/model` checks the rule.
//!
//! A wave is *covered* if one cut of it keeps `k` fragments whichever minority of either side is lost. It is *thin* once
//! the next member that lacked it would take over half of the slack beyond that. Only thin waves are repaired.

mod chapters;

use super::fit::{Fits, PageFit};
use crate::protocol::codes::page_of;
use crate::protocol::cuts::{CutId, Runs, hold};
use crate::protocol::repair::Stock;
use crate::protocol::view::Footing;
use crate::types::roster::Slot;
use crate::types::rules::{holders_needed, is_covered, is_thin};
use crate::types::{NodeId, Wave};
use chapters::{Chapter, Chapters};
use fixedbitset::FixedBitSet;
use std::borrow::Cow;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// All that a judgement rests on.
#[derive(Clone, Default, PartialEq)]
pub struct CoverageRoll {
    /// In order of id.
    pub rows: Vec<CoverageRow>,
    pub fits: Fits,
    /// In version 6 the members tell no codes, but only the waves that they know to have two.
    pub knows_codes: bool,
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
pub struct CoverageRow {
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
    /// It has read all its records, and so has whole copies of what it tells no code of.
    pub tells_all_codes: bool,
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
    /// The waves whose first cut would not do by itself.
    pub needs_recuts: Runs,
    /// Up to here those that stay and are up cover the history by themselves, and up to the second by their audits.
    pub held_through: Wave,
    pub audited_through: Wave,
    chapters: Chapters,
}

/// Waves that some members are to get.
#[derive(Clone, Debug, PartialEq)]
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
    Coded(CutId, u16),
    Contested,
    /// These two follow from its codes.
    Misfit,
    Refilled,
    Dropped,
    Untold,
    Sound,
}

/// The rows that say each word, with their waves.
type Sayings<'a> = BTreeMap<Word, Vec<(usize, Cow<'a, Runs>)>>;

/// Sets of members, by their rows.
#[derive(PartialEq)]
struct MemberSets {
    /// The old side, the new one, and those that stay.
    sides: [FixedBitSet; 3],
    up: FixedBitSet,
    /// Down, and perhaps not for long.
    away: FixedBitSet,
    takers: FixedBitSet,
    /// They have no stock that counts.
    silent: FixedBitSet,
    telling_all_codes: FixedBitSet,
}

/// One way to rebuild a wave. Whole copies are among the holders of each.
struct Holders {
    /// `None` for the whole copies by themselves.
    cut: Option<CutId>,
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

impl CoverageRow {
    fn footing(&self) -> Footing {
        self.stock.as_ref().map(|stock| stock.footing).unwrap_or_default()
    }
}

impl CoverageRoll {
    /// A member that has yet to hear of a smaller `k_max` is about to tell which of its waves still count.
    fn told<'a>(&self, row: &'a CoverageRow) -> Option<&'a Stock> {
        row.stock.as_deref().filter(|stock| !row.is_up || stock.coded.values().all(|&(k, _)| k <= self.k_max))
    }

    fn set(&self, test: impl Fn(&CoverageRow) -> bool) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(self.rows.len());
        set.extend((0..self.rows.len()).filter(|&at| test(&self.rows[at])));
        set
    }

    /// All that a member says, and of which waves.
    fn words<'a>(&self, row: &'a CoverageRow) -> BTreeMap<Word, Cow<'a, Runs>> {
        let (stock, run) = (self.told(row), |first, last| Cow::Owned([(first, last)].into()));
        let untold = run(stock.map_or(0, |it| it.through.saturating_add(1)), Wave::MAX);
        let mut words = BTreeMap::from([(Word::Untold, untold), (Word::Sound, run(row.sound_from, Wave::MAX))]);
        if let Some(stock) = stock {
            words.insert(Word::Dropped, run(0, stock.dropped_through));
            words.extend([
                (Word::Whole, Cow::Borrowed(&stock.whole)),
                (Word::Contested, Cow::Borrowed(&stock.contested)),
            ]);
            let coded = stock.coded.iter().filter(|(_, (k, _))| *k <= self.k_max);
            words.extend(coded.map(|(&cut, (k, runs))| (Word::Coded(cut, *k), Cow::Borrowed(runs))));
        }
        words
    }

    fn sayings(&self) -> Sayings<'_> {
        let mut sayings = Sayings::new();
        for (at, row) in self.rows.iter().enumerate() {
            self.words(row).into_iter().for_each(|(word, runs)| sayings.entry(word).or_default().push((at, runs)));
        }
        sayings
    }

    fn fit(&self, wave: Wave) -> Option<&PageFit> {
        self.fits.get(&page_of(wave)).map(|fit| &**fit)
    }

    /// Of the page with this wave.
    fn sayings_of_codes(&self, wave: Wave) -> Sayings<'_> {
        let mut sayings = Sayings::new();
        for (word, all) in
            self.fit(wave).into_iter().flat_map(|it| [(Word::Misfit, &it.misfits), (Word::Refilled, &it.refilled)])
        {
            let rows = all.iter().filter_map(|(id, runs)| {
                Some((self.rows.binary_search_by_key(id, |it| it.id).ok()?, Cow::Borrowed(runs)))
            });
            sayings.insert(word, rows.collect());
        }
        sayings
    }

    fn members(&self) -> MemberSets {
        MemberSets {
            sides: [self.set(|it| it.sides[0]), self.set(|it| it.sides[1]), self.set(|it| it.is_staying)],
            up: self.set(|it| it.is_up),
            away: self.set(|it| !it.is_up && !it.is_gone),
            telling_all_codes: self.set(|it| it.tells_all_codes),
            takers: self.set(|it| it.can_take),
            silent: self.set(|it| self.told(it).is_none()),
        }
    }
}

impl Coverage {
    /// Takes the roll that it rests on, and a newer one.
    pub fn revise(&mut self, old: &CoverageRoll, roll: &CoverageRoll) {
        let (members, audited, sayings) =
            (roll.members(), roll.set(|it| it.is_audited), LazyCell::new(|| roll.sayings()));
        let mut known = std::mem::take(&mut self.chapters);
        chapters::forget_changed(&mut known, old, roll);
        *self = Self { held_through: roll.last, audited_through: roll.last, ..Self::default() };
        let mut excused = roll.set(|it| it.footing() > Footing::Voteless && roll.told(it).is_some());
        excused.union_with(&roll.set(|it| it.footing() == Footing::Whole));
        for (first, last) in chapters::bounds(roll) {
            // Members finish an audit one by one, and only the first wave that it leaves open matters.
            let is_current = |it: &Chapter| self.audited_through < first || it.stands_for(&audited);
            let chapter = known.remove(&(first, last)).filter(is_current);
            let chapter = chapter.unwrap_or_else(|| Chapter::new(roll, (&members, &audited), &sayings, (first, last)));
            excused.difference_with(&chapter.unexcused);
            chapter.uncovered.iter().for_each(|(&first, &last)| hold(&mut self.uncovered, first, last));
            chapter.needs_recuts.iter().for_each(|(&first, &last)| hold(&mut self.needs_recuts, first, last));
            chapter.due.iter().for_each(|due| add(&mut self.due, due.clone()));
            self.held_through = self.held_through.min(chapter.held_through);
            self.audited_through = self.audited_through.min(chapter.audited_through);
            self.chapters.insert((first, last), chapter);
        }
        leave_out(&mut excused, &members, &Vec::from_iter(self.chapters.values().flat_map(|it| &it.shortfalls)));
        self.excused = excused.ones().map(|at| roll.rows[at].id).collect();
    }
}

impl Chapter {
    fn new(
        roll: &CoverageRoll,
        (members, audited): (&MemberSets, &FixedBitSet),
        sayings: &Sayings,
        (first, last): (Wave, Wave),
    ) -> Self {
        let (held_through, audited_through) = (Wave::MAX, Wave::MAX);
        let mut chapter = Self { held_through, audited_through, audited: audited.clone(), ..Self::default() };
        // With each wave, who begins or ends to say which word.
        let mut changes = vec![vec![]; (last - first) as usize + 2];
        let of_codes = roll.sayings_of_codes(first);
        for (word, sayers) in sayings.values().chain(of_codes.values()).enumerate() {
            for (at, runs) in sayers {
                for (&from, &through) in runs.range(..=last).rev().take_while(|&(_, &through)| through >= first) {
                    changes[(from.max(first) - first) as usize].push((word as u32, *at as u32));
                    changes[(through.min(last) + 1 - first) as usize].push((word as u32, *at as u32));
                }
            }
        }
        let is_start = |&wave: &Wave| {
            [first, roll.steady_from, roll.awaited_from].contains(&wave) || !changes[(wave - first) as usize].is_empty()
        };
        let starts = Vec::from_iter((first..=last).filter(is_start).chain([last + 1]));
        let mut words = Vec::from_iter(
            sayings.keys().chain(of_codes.keys()).map(|&word| (word, FixedBitSet::with_capacity(roll.rows.len()))),
        );
        let plenty = Plenty::new(members, audited);
        for (&start, &end) in starts.iter().zip(&starts[1..]) {
            changes[(start - first) as usize].iter().for_each(|&(word, at)| words[word as usize].1.toggle(at as usize));
            let span = || CoveredSpan::new(roll, members, (start, end - 1), &words);
            if let Some(cut) = plenty.cut_in(&words, chapter.audited_through == Wave::MAX) {
                if cut != CutId::FIRST {
                    hold(&mut chapter.needs_recuts, start, end - 1);
                }
                debug_assert!(span().is_covered() && span().is_handed_to(&members.up) && span().due(end - 1).is_none());
                debug_assert!(chapter.audited_through < Wave::MAX || span().is_handed_to(audited));
            } else {
                chapter.note(&span(), end - 1);
            }
        }
        chapter
    }

    fn note(&mut self, span: &CoveredSpan, last: Wave) {
        if let Some(shortfall) = span.shortfall() {
            self.unexcused.extend(shortfall.lacking.difference(&span.sound));
            self.shortfalls.push(shortfall);
            if span.first >= span.roll.awaited_from {
                hold(&mut self.uncovered, span.first, last);
            }
        }
        for (through, among) in [(&mut self.held_through, &span.members.up), (&mut self.audited_through, &self.audited)]
        {
            if *through == Wave::MAX && !span.is_handed_to(among) {
                *through = span.first - 1;
            }
        }
        if !span.has_ample_first_cut() {
            hold(&mut self.needs_recuts, span.first, last);
        }
        span.due(last).into_iter().for_each(|due| add(&mut self.due, due));
    }
}

fn add(all: &mut Vec<Due>, due: Due) {
    let goes_on = |known: &Due| {
        (known.last + 1, known.k, known.is_urgent, &known.takers) == (due.first, due.k, due.is_urgent, &due.takers)
    };
    match all.last_mut() {
        Some(known) if goes_on(known) => known.last = due.last,
        _ => all.push(due),
    }
}

/// Takes as many that lack a wave off the replicas as it is short of holders, so that `can_lose` is true. Under load each
/// member misses some wave, so to take all of them would leave none.
fn leave_out(excused: &mut FixedBitSet, members: &MemberSets, shortfalls: &[&Shortfall]) {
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

/// Tells by counts alone that nothing is amiss with a wave, which is so for nearly all.
struct Plenty {
    /// The members of each side, and of those that stay.
    sides: [usize; 3],
    gone: usize,
    /// Of those that stay.
    up: usize,
    audited: usize,
}

impl Plenty {
    fn new(MemberSets { sides, up, away, .. }: &MemberSets, audited: &FixedBitSet) -> Self {
        let [gone, audited] = [up.len() - up.union_count(away), audited.intersection_count(&sides[2])];
        Self {
            sides: sides.each_ref().map(|it| it.count_ones(..)),
            gone,
            up: up.intersection_count(&sides[2]),
            audited,
        }
    }

    /// The first cut that has plenty of holders.
    fn cut_in(&self, words: &[(Word, FixedBitSet)], needs_audit: bool) -> Option<CutId> {
        let counted = if needs_audit { self.up.min(self.audited) } else { self.up };
        let largest_k = |cut| {
            let mut said = words.iter().rev().filter(|it| !it.1.is_clear());
            said.find_map(|it| if let Word::Coded(own, k) = it.0 { (own == cut).then_some(k) } else { None })
                .unwrap_or(1)
        };
        let is_enough = |(word, holders): &(Word, FixedBitSet)| {
            let &Word::Coded(cut, _) = word else { return None };
            let (lacking, k) = (holders.count_zeroes(..), largest_k(cut).into());
            let is_ample = |&n: &usize| n >= lacking + holders_needed(n, k) && !is_thin(n, lacking + self.gone, k);
            (self.sides.iter().all(is_ample) && counted >= lacking + holders_needed(self.sides[2], k)).then_some(cut)
        };
        let is_split =
            |(word, sayers): &(Word, FixedBitSet)| matches!(word, Word::Contested | Word::Misfit) && !sayers.is_clear();
        words.iter().find_map(is_enough).filter(|_| !words.iter().any(is_split))
    }
}

/// Waves of which every member says the same throughout.
struct CoveredSpan<'a> {
    roll: &'a CoverageRoll,
    members: &'a MemberSets,
    first: Wave,
    ways: Vec<Holders>,
    /// Whether some fragments of the first cut do not fit the others.
    is_split: bool,
    refilled: FixedBitSet,
    dropped: FixedBitSet,
    untold: FixedBitSet,
    sound: FixedBitSet,
}

impl<'a> CoveredSpan<'a> {
    fn new(
        roll: &'a CoverageRoll,
        members: &'a MemberSets,
        (first, last): (Wave, Wave),
        words: &[(Word, FixedBitSet)],
    ) -> Self {
        let nobody = || FixedBitSet::with_capacity(roll.rows.len());
        let who = |word| words.iter().find(|it| it.0 == word).map_or_else(nobody, |it| it.1.clone());
        let mut ways = vec![Holders { cut: None, k: 1, members: who(Word::Whole), is_sure: true }];
        let (misfits, mut is_split) = (who(Word::Misfit), false);
        for (word, holders) in words.iter().filter(|it| !it.1.is_clear()) {
            let &Word::Coded(cut, mut k) = word else { continue };
            let mut holders = holders.clone();
            if cut == CutId::FIRST {
                is_split |= !holders.is_disjoint(&misfits);
                holders.difference_with(&misfits);
                // A stock has only the largest of all its waves.
                let untold = if holders.is_subset(&members.telling_all_codes) { 1 } else { k };
                k = roll.fit(first).and_then(|fit| fit.k(first, last)).unwrap_or(untold).min(k);
            }
            // A cut's words come together.
            let known = ways.pop_if(|way| way.cut == Some(cut));
            let (least, known) = known.map_or_else(|| (1, who(Word::Whole)), |way| (way.k, way.members));
            let is_sure = cut != CutId::FIRST || who(Word::Contested).is_clear();
            ways.push(Holders { cut: Some(cut), k: least.max(k.into()), members: &known | &holders, is_sure });
        }
        let [refilled, dropped, untold, sound] = [Word::Refilled, Word::Dropped, Word::Untold, Word::Sound].map(who);
        Self { roll, members, first, ways, is_split, refilled, dropped, untold, sound }
    }

    /// The first cut, if it is the only code of its kind.
    fn sole_first_cut(&self) -> Option<&Holders> {
        self.ways.iter().find(|way| way.cut == Some(CutId::FIRST) && way.is_sure && !self.is_split)
    }

    fn has_ample_first_cut(&self) -> bool {
        self.sole_first_cut().is_some_and(|way| self.covers(&way.members, way.k) && self.is_ample(way))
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
        let exempt = &self.dropped | &self.members.silent;
        let mut excused = &exempt | &best.members;
        let short = |side: &FixedBitSet| {
            let holders = if best.is_sure { side.intersection_count(&best.members) } else { 0 };
            holders_needed(side.count_ones(..), best.k).saturating_sub(holders)
        };
        let holders = [0, 1].map(|at| short(&self.members.sides[at]));
        // What a member merely missed, enough of the others saved.
        let is_steady = self.first >= self.roll.steady_from;
        if is_steady && self.roll.knows_codes {
            // Then all those count against `can_lose` that may have lost their part, whatever they have got since.
            let savers = &(&exempt | &self.sound) | &self.intact();
            // The plain count takes those that may have lost the wave, and more if it is short of further holders.
            let outside = |set: &FixedBitSet| self.members.up.difference_count(set);
            let absent = self.members.silent.difference_count(&best.members);
            let short = holders[0].max(holders[1]).saturating_sub(absent).min(outside(&excused));
            if outside(&savers) <= outside(&(&excused | &self.sound)).max(short) {
                excused = savers;
            }
        } else if is_steady && self.ways.iter().all(|way| way.cut.is_none_or(|cut| cut == CutId::FIRST)) {
            // In version 6, they may have given it up for a later cut without saying so.
            excused.union_with(&self.sound);
        }
        excused.toggle_range(..);
        let mut others = best.members.clone();
        others.toggle_range(..);
        Some(Shortfall { lacking: excused, others, holders })
    }

    /// The members that have what they may have saved. A refill may be in another code than was saved.
    fn intact(&self) -> FixedBitSet {
        let mut members = self.sole_first_cut().map_or(&self.ways[0].members, |way| &way.members).clone();
        members.difference_with(&self.refilled);
        &members | &self.ways[0].members
    }

    /// Whether these members cover it among those that stay. Nothing waits for one that has no room for it.
    fn is_handed_to(&self, among: &FixedBitSet) -> bool {
        let staying = &self.members.sides[2];
        let holders = |way: &Holders| (&(&way.members | &self.dropped) & among).intersection_count(staying);
        self.ways.iter().any(|way| way.is_sure && holders(way) >= holders_needed(staying.count_ones(..), way.k))
    }

    /// A reboot moves nothing, so here a member that may soon tell of its fragment counts as a holder.
    fn is_ample(&self, way: &Holders) -> bool {
        let MemberSets { sides, up, away, .. } = self.members;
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
        let has_one_cut = self.ways.len() == 2 && self.sole_first_cut().is_some();
        let known = self.ways.iter().filter_map(|way| match way.cut {
            None => Some((Some(1), way)),
            Some(CutId::FIRST) => has_one_cut.then_some((None, way)),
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
