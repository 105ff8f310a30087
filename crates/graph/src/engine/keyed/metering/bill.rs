//! `bill`, by key.

use super::costs::{Charging, Costs, Unpriced};
use super::deferred::Derivation;
use super::doubts::{DoubtSums, doubt_in, doubts_of};
use super::early::{Early, EarlyAmounts};
use super::grain::{Summing, Sums, as_int, common, sum_of};
use super::intake::{first_error, value_of};
use super::mapping::StandingMapping;
use super::plans::Plans;
use super::pull::{ALWAYS, join};
use super::waiting::{Waiting, Waits, kept_waiting};
use super::{Grain, KeyedIntake, Sought, Teller};
use crate::engine::keyed::{
    Amounts, KeyMap, KeyedWave, Offer, Operator, Output, PartView, PlacedKey, Reach, Run, SlotPlan, Slotted,
};
use crate::engine::metering::batches::Batches;
use crate::engine::metering::pile::Pile;
use crate::engine::metering::prices::{Barred, Price, Schedule, UnitCost, Version, barred, parts};
use crate::engine::plain::widen;
use crate::model::kinds::Kind;
use crate::storage::store::Lost;
use crate::types::exact::widened;
use crate::types::piece::Piece;
use crate::{Error, ExactSum, Graph, Number, Result, RuleSet, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

/// A key keeps this many amounts whose price is forgotten with their own dates.
const PRICELESS_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct KeyedBill<N> {
    setup: Option<(BillSetup, Plans)>,
    /// From when the open wave may have changed the price of every key.
    moved_ms: u64,
    /// The bars by which that was worked out.
    barred: Option<Barred>,
    /// By part, how far its amounts reach, as far as is known here.
    until_ms: Vec<u64>,
    /// By part, whether it has no room for more early amounts in the open wave.
    is_full: Vec<bool>,
    number: PhantomData<fn(N)>,
}

struct BillSetup {
    intake: KeyedIntake,
    grain: Grain,
    costs: Costs,
    plans: Vec<Arc<Schedule>>,
    /// Whether the price rests on nothing but those and mappings.
    has_only_plans: bool,
    /// Whether any price that it rests on may be forgotten.
    can_doubt: bool,
    /// The keyed signals on which it may rest, of the bill's own space and of others.
    own: Vec<SignalId>,
    foreign: Vec<SignalId>,
    /// The present price, if its error is the bill's. A lookup matters only at the times of amounts.
    shown_price: Option<SignalId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Accounts<N: Number> {
    all: KeyMap<KeyAccount<N::Sum>>,
    until_ms: u64,
    /// The doubts about the amounts that wait for a price, and those of its inputs.
    awaited: DoubtSums,
    doubts: DoubtSums,
    unknown: BTreeMap<u64, Unknown<N>>,
    #[serde(skip_serializing_if = "Outlasting::is_empty", deserialize_with = "crate::types::append::take_if_any")]
    waiting: Outlasting,
}

/// What it keeps of amounts that may need a price after they have expired. The sums serve the keys that lack room.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Outlasting {
    sums: KeyMap<Waiting>,
    early: EarlyAmounts,
}

impl Outlasting {
    fn is_empty(&self) -> bool {
        self.sums.is_empty() && self.early.is_empty()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct KeyAccount<S> {
    owed: S,
    /// All its amounts lie in these.
    times: Range<u64>,
}

/// Prices keys where that takes nothing but a plan's column. Its sums are those that [`Charging`] would tell.
struct UsualCosts<'a> {
    wave: KeyedWave<'a>,
    plans: &'a mut Plans,
    mapping: Option<StandingMapping<'a>>,
    summing: Summing<'a>,
    sums: Vec<(u64, i64)>,
    quarters: Vec<i64>,
}

impl<'a> UsualCosts<'a> {
    fn new(wave: KeyedWave<'a>, plans: &'a mut Plans, grain: &'a Grain) -> Self {
        let (mapping, summing) = (plans.mapping().map(|it| it.standing(wave)), grain.summing(wave));
        Self { wave, plans, mapping, summing, sums: Vec::new(), quarters: Vec::new() }
    }

    /// By the former prices. If the run `may_be_early`, it leaves it alone where that is so.
    #[inline(always)]
    fn of(&mut self, key: PlacedKey, run: Run, may_be_early: bool) -> Option<Sums<'_>> {
        let (wave, start_ms) = (&self.wave, run.start_ms);
        let plan = self.plans.of_key(wave, self.mapping.as_ref(), key, start_ms)?;
        let run = plan.fit(wave, run, &mut self.quarters)?;
        if may_be_early && plan.column(wave, run, false).is_some() && plan.borrows(wave, start_ms) {
            return None;
        }
        weigh(&mut self.summing, key, (run, start_ms), plan.column(wave, run, false)?)
    }

    /// As [`BillSetup::reprice`], for a key whose mappings the wave has left alone.
    fn anew(&mut self, setup: &BillSetup, sought: &Sought, room: &mut Amounts) -> Option<&[(u64, i64)]> {
        let (wave, key) = (self.wave, sought.part.placed(sought.key));
        (!setup.can_doubt && !wave.facts.is_edit_wave()).then_some(())?;
        let plan = self.plans.of_key(&wave, self.mapping.as_ref(), key, sought.times.start)?;
        self.sums.clear();
        for times in
            plan.moved(wave).iter().map(|it| common(it.clone(), sought.times.clone())).filter(|it| !it.is_empty())
        {
            let mut add = |run: Run| {
                let fitted = plan.fit(&wave, run, &mut self.quarters)?;
                let costs = weigh(&mut self.summing, key, (fitted, run.start_ms), plan.column(&wave, fitted, true)?)?;
                // A key may have millions of runs. Version 5 tells a sum for each.
                let last = self.sums.last_mut().filter(|_| wave.graph().rule_set() >= RuleSet::Six);
                match last.and_then(|(time_ms, sum)| Some((sum.checked_add(costs.alike(*time_ms)?)?, sum))) {
                    Some((joined, sum)) => *sum = joined,
                    None => self.sums.extend_from_slice(costs.all),
                }
                Some(())
            };
            let mut is_usual = true;
            let lost = setup.intake.in_batches(&Sought { times, ..*sought }, room, |amounts| {
                is_usual = is_usual && amounts.pieces.is_empty() && amounts.runs().all(|run| add(run).is_some());
            });
            (is_usual && lost == Lost::default()).then_some(())?;
        }
        Some(&self.sums)
    }
}

/// Gives the costs of a run that is [fitted](super::plans::Plan::fit) to its prices, none of them before its own start.
#[inline(always)]
fn weigh<'s>(
    summing: &'s mut Summing,
    key: PlacedKey,
    (run, start_ms): (Run, u64),
    prices: &[i64],
) -> Option<Sums<'s>> {
    let sums = summing.of(key, run, |run, steps| run.steps(steps.clone()).weighed(&prices[steps]))?;
    sums.all[0].0 = start_ms;
    Some(sums)
}

impl<S> KeyAccount<S> {
    /// Adds costs, each with its time, and tells them.
    #[inline]
    fn charge<N: Number<Sum = S>>(&mut self, key: u64, costs: &[(u64, i64)], grain: &Grain, told: &mut Amounts)
    where
        S: ExactSum<N>,
    {
        for &(time_ms, cost) in costs {
            self.owed.add(N::from_int(cost));
            if grain.is_wanted {
                told.push_sum(key, time_ms, cost);
            }
        }
    }

    fn unpack<N: Number<Sum = S>>(&mut self, [owed, start_ms, end_ms, _]: Words, until_ms: &mut u64) {
        *self = Self { owed: sum_of::<N>(owed), times: start_ms.cast_unsigned()..end_ms.cast_unsigned() };
        *until_ms = self.times.end.max(*until_ms);
    }

    /// Notes the times of new amounts, also for the part.
    #[inline]
    fn reach(&mut self, times: Range<u64>, until_ms: &mut u64) {
        if !times.is_empty() {
            let start = if self.times.is_empty() { times.start } else { times.start.min(self.times.start) };
            self.times = start..times.end.max(self.times.end);
            *until_ms = times.end.max(*until_ms);
        }
    }
}

/// Why a key has no right value, whatever price comes.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Unknown<N: Number> {
    /// The amounts whose price is forgotten.
    priceless: Pile<N>,
    /// A time for which it needed amounts that were forgotten.
    lost_ms: Option<u64>,
    /// The times of both, for which it has told a doubt.
    doubted: Option<Range<u64>>,
    /// Those that a bar has added in the open wave.
    #[serde(skip)]
    held: Option<Range<u64>>,
}

impl BillSetup {
    fn of(wave: KeyedWave) -> Self {
        let (graph, id) = (wave.graph(), wave.facts.reactor());
        let (costs, price) = (Costs::of(wave, id), graph.inputs(id)[0]);
        let (plans, has_only_plans) = wave.facts.prices().plans(graph, &costs.schedule);
        let can_doubt = !has_only_plans || plans.iter().any(|plan| plan.is_ever_forgotten());
        let is_in_price = |&held: &SignalId| graph.is_price_source(held) || graph.is_price_by_waves(held);
        let keyed = graph.held(id).into_iter().filter(|&held| graph.space(held).is_some()).filter(is_in_price);
        let (own, foreign) = keyed.partition(|&held| graph.space(held) == graph.space(id));
        let (intake, grain, shown_price) =
            (KeyedIntake::of(wave), Grain::of(wave, id), Some(price).filter(|&it| !graph.looks_up(it)));
        Self { intake, grain, costs, plans, has_only_plans, can_doubt, own, foreign, shown_price }
    }

    #[inline]
    fn check_price(&self, part: PartView, key: u64) -> Result<()> {
        first_error(self.shown_price.map(|it| value_of(part, it, key)).as_deref().into_iter())
    }

    /// From when the open wave may have changed the price of every key.
    fn moved_ms(&self, wave: KeyedWave, is_first: bool) -> u64 {
        let has_new_mark = Price::new(wave.facts, &self.costs.schedule).has_new_mark();
        let has_plain_news = wave.has_plain_news() || has_new_mark;
        let has_news = has_plain_news || self.foreign.iter().any(|&id| !wave.touched(id).is_empty());
        let mut moved_ms = if wave.facts.is_edit_wave() || (has_news && !self.has_only_plans) { 0 } else { u64::MAX };
        for plan in self.plans.iter().take_while(|_| is_first || has_plain_news) {
            let plan = Price::new(wave.facts, plan);
            plan.keep_columns();
            moved_ms = plan.moved().first().map_or(u64::MAX, |times| times.start).min(moved_ms);
        }
        moved_ms
    }

    /// Prices anew a key's amounts of the times whose price this wave has changed. Tells which were lost, and
    /// apart from those, the lost times that had no price before.
    fn reprice<N: Number>(
        &self,
        sought: &Sought,
        early: Option<&Early>,
        charging: &mut Charging<N>,
        room: &mut Amounts,
    ) -> (Lost, Option<Range<u64>>) {
        let (price, mut lost, mut awaited) = (charging.price, Lost::default(), None);
        charging.teller.sum_undated(price.facts.graph());
        for times in price.moved().iter().map(|it| common(it.clone(), sought.times.clone())).filter(|it| !it.is_empty())
        {
            let (KeyedIntake { id, puller, .. }, all) = (&self.intake, Sought { times: ALWAYS, ..*sought });
            let pull = |out: &mut Batches| puller.pull_repriced(*id, (times.clone(), early), &all, out);
            let gone = all.in_batches(room, |amounts| charging.charge_anew(amounts), pull);
            if price.has_bars() {
                charging.unpriced.holding.note_pull(times, &gone);
            }
            for times in gone.dated.into_iter().chain(gone.undated) {
                let all = Piece::span(times.start, times.end, 0);
                let changed = parts(&all, price, [Version::Former, Version::Present]).filter(|(part, [old, new])| {
                    (old != new && !(old.is_lacking() && new.is_lacking()))
                        || (*old == UnitCost::Barred && price.may_have_moved(part, &price.own_moves()))
                });
                for (part, [old, _]) in changed {
                    let hull = if old.is_lacking() { &mut awaited } else { &mut lost.dated };
                    widen(hull, Some(part.window()), &ALWAYS);
                }
            }
        }
        let doubted = if self.can_doubt { price.doubted() } else { Vec::new() };
        for times in doubted.into_iter().map(|it| common(it, sought.times.clone())).filter(|it| !it.is_empty()) {
            widen(&mut lost.dated, Some(times), &ALWAYS);
        }
        (lost, awaited)
    }
}

/// Keeps the sums of the amounts that wait, and charges the `expired` ones. Gives their times if it cannot.
fn keep_waiting<'a, N: Number>(
    all: &mut KeyMap<Waiting>,
    expired: Option<Range<u64>>,
    charging: &mut Charging<'a, N>,
    kept: impl Fn(Range<u64>, Waits<'a>) -> Option<Waits<'a>>,
) -> Option<Range<u64>> {
    let Some(mut waits) = charging.waits.take().map(|waits| waits.part(kept)) else { return expired };
    let lost = expired.filter(|times| !waits.charge(times, charging));
    if !waits.sums.is_empty() {
        all.insert(charging.teller.key(), waits.sums);
    }
    lost
}

impl<N: Number> Accounts<N> {
    /// Tells whether it takes the early amounts of further keys.
    fn make_room(&mut self, part: PartView) -> bool {
        let (facts, graph) = (part.wave.facts, part.wave.graph());
        let final_ms = || facts.arrival().clock_ms().saturating_sub(2 * graph.retain_ms(facts.reactor()).unwrap_or(0));
        for key in self.waiting.early.make_room(final_ms) {
            part.evict::<KeyedBill<N>>(key).into_iter().for_each(|words| KeyedBill::unpack(self, key, words));
        }
        self.waiting.early.has_room()
    }
}

/// What is owed, the times of its amounts, and the end of the early ones.
type Words = [i64; 4];

impl<N: Number> Slotted for KeyedBill<N> {
    type Words = Words;

    fn pack(accounts: &Accounts<N>, key: u64) -> Option<Words> {
        (!accounts.unknown.contains_key(&key) && !accounts.awaited.has(key) && !accounts.doubts.has(key))
            .then_some(())?;
        let KeyAccount { owed, times } = accounts.all.get(key).cloned().unwrap_or_default();
        let early_ms = accounts.waiting.early.of(key).map_or(0, |early| early.until_ms);
        Some([as_int::<N>(&owed)?, times.start.cast_signed(), times.end.cast_signed(), early_ms.cast_signed()])
    }

    fn prefetch_key(accounts: &Accounts<N>, key: u64) {
        accounts.all.prefetch([key].into_iter());
    }

    fn expect(accounts: &mut Accounts<N>, count: usize) {
        accounts.all.rows_mut().expect(count);
    }

    fn unpack(accounts: &mut Accounts<N>, key: u64, words: Words) {
        accounts.all.entry(key).unpack::<N>(words, &mut accounts.until_ms);
    }

    fn is_calm(accounts: &Accounts<N>) -> bool {
        accounts.waiting.early.has_room()
    }

    fn open(&mut self, accounts: &mut Accounts<N>, part: PartView) -> bool {
        self.is_full[part.index as usize] = !accounts.make_room(part);
        true
    }

    fn run_slots(&mut self, offer: Offer<Self>) {
        let (setup, plans) = self.setup.as_mut().expect("the wave has begun");
        let wave = offer.wave();
        let (mut usual, moved_ms) = (UsualCosts::new(wave, plans, &setup.grain), self.moved_ms);
        let asks_each = wave.graph().rule_set() < RuleSet::Six;
        let is_plain = |id| wave.graph().space(id).is_none();
        let has_good_price = setup.shown_price.is_none_or(|id| is_plain(id) && !wave.facts.value(id).is_error());
        offer.each(&setup.intake, |fed, key, [owed, start_ms, end_ms, early_ms], out| {
            let (run, times) = (fed.run(), fed.times());
            // A run whose price may have moved needs its key to be visited.
            (times.end <= moved_ms && early_ms.cast_unsigned() <= run.start_ms).then_some(())?;
            (has_good_price || setup.check_price(wave.part(key.part), key.key).is_ok()).then_some(())?;
            // Only a key's first amount can begin its early ones. Version 5 asks each.
            let is_first = asks_each || start_ms == end_ms || run.start_ms <= start_ms.cast_unsigned();
            let costs = usual.of(key, run, is_first && !self.is_full[key.part as usize])?;
            *owed = costs.added_to(*owed)?;
            let mut account = KeyAccount { owed: (), times: start_ms.cast_unsigned()..end_ms.cast_unsigned() };
            account.reach(times, &mut self.until_ms[key.part as usize]);
            (*start_ms, *end_ms) = (account.times.start.cast_signed(), account.times.end.cast_signed());
            setup.grain.is_wanted.then(|| out.push_sums(costs));
            out.set(*owed);
            Some(())
        });
    }
}

impl<N: Number> Operator for KeyedBill<N> {
    type State = Accounts<N>;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        let is_first = self.setup.is_none();
        let (setup, plans) = self.setup.get_or_insert_with(|| {
            let setup = BillSetup::of(wave);
            let plans = Plans::of(wave, &setup.costs.schedule);
            (setup, plans)
        });
        plans.forget();
        if is_first {
            self.until_ms = vec![u64::MAX; wave.graph().parts_of(setup.intake.id, false).len()];
            self.is_full = vec![false; self.until_ms.len()];
        }
        (self.moved_ms, self.barred) = (setup.moved_ms(wave, is_first), barred());
        // It begins with the bars of all its parts, and the price may move further for one that has fewer.
        let may_move_more = self.barred.is_some() && wave.has_plain_news() && wave.graph().rule_set() >= RuleSet::Five;
        if may_move_more || setup.intake.has_plain_amounts(wave) || setup.intake.has_plain_values(wave, true) {
            return Reach::All;
        }
        let parts = (0..).zip(&self.until_ms).take_while(|_| self.moved_ms < u64::MAX);
        Reach::Parts(parts.filter(|&(_, &until_ms)| until_ms > self.moved_ms).map(|(index, _)| index).collect())
    }

    /// Only a bill of ints migrates to a bill.
    fn migrate(&self, kind_hash: u32, state: &[u8]) -> Result<Accounts<N>> {
        if kind_hash != Kind::hash_of("bill(int, int…) -> int") {
            return Err(Error::new("it is that of another kind"));
        }
        let Accounts::<i64> { all: ints, until_ms, awaited, doubts, unknown, waiting } = postcard::from_bytes(state)?;
        let mut all = KeyMap::default();
        for (key, KeyAccount { owed, times }) in ints.iter() {
            all.insert(key, KeyAccount { owed: widened::<N>(owed), times: times.clone() });
        }
        let widen = |(key, Unknown::<i64> { priceless, lost_ms, doubted, held })| {
            (key, Unknown { priceless: priceless.widened(), lost_ms, doubted, held })
        };
        Ok(Accounts { all, until_ms, awaited, doubts, unknown: unknown.into_iter().map(widen).collect(), waiting })
    }

    fn slot_plan(&self, _: &Graph, _: SignalId) -> Option<SlotPlan> {
        N::IS_EXACT.then(SlotPlan::of::<Self>)
    }

    fn run(&mut self, accounts: &mut Accounts<N>, part: PartView, out: &mut Output) {
        let (setup, plans) = self.setup.as_mut().expect("the wave has begun");
        if self.barred != barred() {
            (self.moved_ms, self.barred) = (setup.moved_ms(part.wave, false), barred());
            plans.forget();
        }
        let BillSetup { intake, grain, costs, .. } = &*setup;
        let (wave, shown, name) = (part.wave, out.shown, part.wave.graph().name(intake.id));
        let mut remapped = Vec::new();
        for news in setup.own.iter().map(|&id| part.news(id)) {
            remapped
                .extend(news.changes.iter().map(|change| change.key).chain(news.changed.iter().map(|&(key, _)| key)));
        }
        remapped.sort_unstable();
        let has_errors = intake.has_plain_values(wave, true);
        let known_ms = &mut self.until_ms[part.index as usize];
        if has_errors || *known_ms >= self.moved_ms {
            part.write_back::<Self>(accounts);
            *known_ms = accounts.until_ms;
        }
        let all = accounts.all.unordered().take_while(|_| has_errors || accounts.until_ms > self.moved_ms);
        let moved = all.filter(|(_, account)| has_errors || account.times.end > self.moved_ms).map(|(key, _)| key);
        let (more, [mut pulled, mut untold]) = (
            Vec::from_iter(moved.chain(remapped.iter().copied().filter(|&key| shown.get(key).is_some()))),
            <[Amounts; 2]>::default(),
        );
        let mut usual = UsualCosts::new(wave, plans, grain);
        let (has_room, mut deferring) = (accounts.make_room(part), out.deferring.take());
        intake.each_key(part, intake.declined(part), shown, more, |mut news| {
            let (key, account) = (news.key, accounts.all.entry(news.key));
            part.evict::<Self>(key).into_iter().for_each(|words| account.unpack::<N>(words, &mut accounts.until_ms));
            untold.clear();
            let told = if grain.is_wanted { &mut *out.amounts } else { &mut untold };
            let is_only_moved = news.amounts.is_empty()
                && !news.has_deferred
                && news.lost == Lost::default()
                && !accounts.unknown.contains_key(&key);
            let moved =
                Sought { part, key, times: account.times.start.max(self.moved_ms)..account.times.end, bounds: None };
            let applies =
                N::IS_EXACT && is_only_moved && !moved.times.is_empty() && remapped.binary_search(&key).is_err();
            let early = &mut accounts.waiting.early;
            if let Some(costs) =
                (applies && early.of(key).is_none()).then(|| usual.anew(setup, &moved, &mut pulled)).flatten()
            {
                account.charge::<N>(key, costs, grain, told);
            } else {
                grain.with_bounds(wave, key, |bounds| {
                    let mut charging = costs.charging(&wave, key, Teller::<N>::new(key, bounds, told));
                    let outlasts = wave.graph().rule_set() >= RuleSet::Five;
                    // Sums that have missed an amount are of no use.
                    let sums = Some(accounts.waiting.sums.remove(key).unwrap_or_default())
                        .filter(|sums| outlasts && N::IS_EXACT && sums.doubt() == accounts.awaited.of(key));
                    charging.waits = sums.zip(bounds).map(|(sums, bounds)| Waits { sums, bounds });
                    if wave.facts.is_edit_wave() {
                        charging.teller.sum_undated(wave.graph());
                    }
                    let (had_early, mut has_first) = (early.of(key).is_some(), false);
                    let defers =
                        intake.is_restated(part, &news) && charging.teller.begin_deferring(&deferring, wave.graph());
                    let counted = defers.then(|| news.amounts.clone());
                    intake.complete_in_batches(part, &mut news, |amounts| {
                        account.reach(amounts.times(), &mut accounts.until_ms);
                        has_first |= !amounts.is_empty() && amounts.times().start <= account.times.start;
                        charging.charge(amounts, Version::Former);
                        early.add(key, amounts);
                        accounts.doubts.add(key, &amounts.doubts);
                    });
                    counted
                        .into_iter()
                        .for_each(|it| charging.teller.end_deferring(&mut deferring, || Derivation::Counted(it)));
                    let is_remapped = || !account.times.is_empty() && remapped.binary_search(&key).is_ok();
                    let (sought, mut expired) =
                        (Sought { part, key, times: account.times.clone(), bounds: None }, None);
                    if !outlasts || news.lost != Lost::default() {
                        early.remove(key);
                    } else if !had_early && has_room && !sought.times.is_empty() && (has_first || is_remapped()) {
                        early.begin(intake, &sought, charging.price);
                    }
                    if account.times.end > self.moved_ms || is_remapped() {
                        // A reader that takes each amount may hold an expired one for final.
                        let own = early.of(key).filter(|it| bounds.is_some() || it.has_waited(charging.price));
                        charging.teller.begin_deferring(&deferring, wave.graph());
                        let (lost, awaited) = setup.reprice(&sought, own, &mut charging, &mut pulled);
                        let mut has_lost = || intake.in_batches(&sought, &mut pulled, |_| {}) != Lost::default();
                        let recipe = || Derivation::Repriced(sought.times.clone(), own.filter(|_| has_lost()).cloned());
                        charging.teller.end_deferring(&mut deferring, recipe);
                        early.trim(key, sought.times.start, charging.price);
                        join(&mut news.lost, lost);
                        expired = awaited;
                    }
                    if !charging.unpriced.holding.is_empty() {
                        accounts.unknown.entry(key).or_default().settle_held(&mut charging);
                    }
                    let kept =
                        |times, waits| kept_waiting(intake, costs, &Sought { part, key, times, bounds: None }, waits);
                    let lost = keep_waiting(&mut accounts.waiting.sums, expired, &mut charging, kept);
                    widen(&mut news.lost.dated, lost, &ALWAYS);
                    let Unpriced { awaited, priceless, .. } = std::mem::take(&mut charging.unpriced);
                    if !priceless.is_empty() || news.lost != Lost::default() || accounts.unknown.contains_key(&key) {
                        let mut unknown = accounts.unknown.remove(&key).unwrap_or_default();
                        unknown.follow(priceless, Vec::from_iter(doubts_of(&news.lost, wave)), &mut charging);
                        accounts.unknown.extend(unknown.doubted.is_some().then_some((key, unknown)));
                    }
                    accounts.awaited.add_sum(key, awaited);
                    account.owed.add_sum(&charging.teller.finish());
                });
            }
            let value = || {
                let price = || Price::new(wave.facts, &costs.schedule).of_key(&wave, key);
                accounts.unknown.get(&key).map_or(Ok(()), |unknown| unknown.check(price()))?;
                setup.check_price(part, key)?;
                intake.check(part, key)?;
                match (accounts.awaited.has(key), accounts.doubts.has(key)) {
                    (true, _) => Err(price().unpriced()),
                    (_, true) => Err(Error::in_doubt()),
                    _ => account.owed.get()?.into_value(),
                }
            };
            out.set(key, value().unwrap_or_else(|error| error.into_value(name)));
        });
        (*known_ms, self.is_full[part.index as usize]) = (accounts.until_ms.max(*known_ms), false);
    }
}

impl<N: Number> Unknown<N> {
    fn first_ms(&self) -> Option<u64> {
        self.lost_ms.or(self.priceless.first_ms())
    }

    fn check(&self, price: Price) -> Result<()> {
        price.unknown(self.lost_ms, &self.priceless).map_or(Ok(()), Err)
    }

    /// [`Self::follow`] must come after it.
    fn settle_held(&mut self, charging: &mut Charging<N>) {
        let settled = std::mem::take(&mut charging.unpriced.holding).settle(&mut self.priceless, charging.price);
        for (part, cost) in settled.charges {
            charging.book(part.of_key(charging.teller.key()), cost);
        }
        self.lost_ms = self.lost_ms.or(settled.unknown.first().map(|times| times.start));
        settled.held.into_iter().chain(settled.unknown).for_each(|times| widen(&mut self.held, Some(times), &ALWAYS));
    }

    /// Takes what a wave could not price or find, and tells by how much the times in doubt have changed.
    fn follow(&mut self, priceless: Vec<Piece>, lost: Vec<Piece>, charging: &mut Charging<N>) {
        let (before, key) = (self.doubted.clone(), charging.teller.key());
        priceless.iter().chain(&lost).for_each(|piece| widen(&mut self.doubted, Some(piece.window()), &ALWAYS));
        widen(&mut self.doubted, self.held.take(), &ALWAYS);
        self.lost_ms = self.lost_ms.or(lost.first().map(|lost| lost.from_ms));
        for piece in priceless {
            let from_ms = piece.from_ms;
            // Amounts of different prices could cancel in a lump.
            if !self.priceless.add_within(piece, PRICELESS_MAX) {
                self.lost_ms.get_or_insert(from_ms);
            }
        }
        if charging.costs.fallback.is_some() {
            let (priceless, price) = (std::mem::take(&mut self.priceless).since(0), charging.price);
            for (piece, cost) in priceless.iter().flat_map(|piece| price.estimates(piece)) {
                if cost == UnitCost::Barred {
                    self.priceless.add(piece)
                } else {
                    charging.book(piece.of_key(key), cost)
                }
            }
            self.lost_ms = None;
        }
        self.doubted = self.doubted.take().filter(|_| self.first_ms().is_some());
        if self.doubted != before {
            let doubts = before.iter().map(|times| doubt_in(times).undone()).chain(self.doubted.iter().map(doubt_in));
            doubts.for_each(|doubt| charging.teller.doubt(&doubt));
        }
    }
}
