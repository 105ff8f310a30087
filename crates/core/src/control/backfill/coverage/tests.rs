use super::*;
use crate::types::rules::minority;
use proptest::prelude::*;

impl Coverage {
    fn new(roll: &CoverageRoll) -> Self {
        let mut coverage = Self::default();
        coverage.revise(&CoverageRoll::default(), roll);
        coverage
    }
}

/// Has these waves in each cut.
fn row(id: usize, whole: Runs, coded: BTreeMap<CutId, (u16, Runs)>) -> CoverageRow {
    let stock = Some(Stock { through: 8, footing: Footing::Refilling, whole, coded, ..Stock::default() }.into());
    let (id, slot, sides) = (NodeId(id as u64), id as Slot, [true; 2]);
    let sound =
        CoverageRow { is_staying: true, is_up: true, can_take: true, is_audited: true, ..CoverageRow::default() };
    CoverageRow { id, slot, sides, sound_from: 9, stock, ..sound }
}

/// So many of the members lack the history, which the others have with this `k`.
fn roll(members: usize, lacking: usize, k: u16) -> CoverageRoll {
    let coded = |id| BTreeMap::from_iter((id >= lacking).then(|| (CutId::FIRST, (k, Runs::from([(1, 8)])))));
    let rows = (0..members).map(|id| row(id, Runs::new(), coded(id))).collect();
    let k_max = (members - minority(members) - 1) as u16;
    CoverageRoll {
        rows,
        first: 1,
        last: 8,
        steady_from: 9,
        awaited_from: 9,
        k: k_max / 2,
        k_max,
        ..CoverageRoll::default()
    }
}

/// The `k` of each repair's cut by slot, and how many it is for.
fn due(roll: &CoverageRoll) -> Vec<(Option<u16>, usize)> {
    Coverage::new(roll).due.iter().map(|due| (due.k, due.takers.count_ones(..))).collect()
}

#[test]
fn a_large_cluster_repairs_once_half_of_the_slack_is_gone_and_only_for_those_that_lack() {
    assert_eq!([18, 19].map(|lacking| due(&roll(150, lacking, 38))), [vec![], vec![(None, 19)]]);
    assert_eq!([38, 39].map(|lacking| Coverage::new(&roll(150, lacking, 38)).excused.len()), [150, 111]);
}

#[test]
fn waves_that_all_miss_in_turn_cost_only_as_many_replicas_as_they_are_short_of() {
    let member = |id: usize| {
        // Each wave is missed by another 40, which is two too many. The last member has lost its disk.
        let mut runs = Runs::new();
        let held = (1..=8).filter(|wave| id < 149 && (id + 19 * *wave as usize) % 149 >= 39);
        held.for_each(|wave| crate::protocol::cuts::hold(&mut runs, wave, wave));
        CoverageRow {
            sound_from: if id < 149 { 1 } else { 9 },
            ..row(id, Runs::new(), [(CutId::FIRST, (38, runs))].into())
        }
    };
    let coverage = Coverage::new(&CoverageRoll { rows: (0..150).map(member).collect(), ..roll(150, 0, 38) });
    assert!(coverage.excused.len() >= 144 && !coverage.excused.contains(&NodeId(149)), "{}", coverage.excused.len());
    assert!(coverage.due.len() == 8 && coverage.due.iter().all(|due| due.is_urgent));
}

#[test]
fn what_a_member_merely_missed_is_judged_wave_by_wave_and_by_the_leaders_roster() {
    // All have waves 1 to 4 but ten newcomers. Sixty have missed the later ones, and say that this does no harm.
    let excused = |steady_from, footing| {
        let member = |id| {
            let runs = Runs::from([(if id < 10 { 5 } else { 1 }, if id < 60 { 4 } else { 8 })]);
            let mut row = CoverageRow { sound_from: 5, ..row(id, Runs::new(), [(CutId::FIRST, (38, runs))].into()) };
            Arc::make_mut(row.stock.as_mut().unwrap()).footing = footing;
            row
        };
        Coverage::new(&CoverageRoll { rows: (0..150).map(member).collect(), steady_from, ..roll(150, 0, 38) })
            .excused
            .len()
    };
    assert_eq!([excused(5, Footing::Refilling), excused(6, Footing::Whole)], [150, 128]);
}

#[test]
fn a_small_cluster_repairs_at_once() {
    assert!((4..=9).all(|members| due(&roll(members, 1, 2)) == [(None, 1)]));
}

#[test]
fn members_that_are_away_cause_no_repair() {
    let mut roll = roll(150, 10, 38);
    for row in &mut roll.rows[76..] {
        (row.is_up, row.can_take) = (false, false);
    }
    assert_eq!((due(&roll), Coverage::new(&roll).excused.len()), (vec![], 150));
    roll.rows[76..].iter_mut().for_each(|row| row.is_gone = true);
    assert_eq!(due(&roll), [(None, 10)]);
}

#[test]
fn all_get_a_new_cut_only_if_the_old_one_is_unfit_or_costs_twice_as_much() {
    assert_eq!(due(&roll(150, 145, 2)), [(Some(37), 150)]);
    assert_eq!(due(&roll(150, 145, 20)), [(None, 145)]);
    let mut contested = roll(150, 1, 38);
    Arc::make_mut(contested.rows[9].stock.as_mut().unwrap()).contested = [(3, 4)].into();
    assert_eq!((due(&contested), Coverage::new(&contested).excused.len()), (vec![(Some(37), 150)], 149));
}

/// Of 15 members, each has the waves by position in a code with this `k`, or lacks them.
fn roll_with_codes(ks: [Option<u16>; 15]) -> CoverageRoll {
    use crate::protocol::codes::{CodeBook, CodePage, HeldCodes};
    let (mut roll, mut books) = (CoverageRoll { knows_codes: true, ..roll(15, 0, 4) }, BTreeMap::new());
    for ((index, row), k) in (0..).zip(&mut roll.rows).zip(ks) {
        let mut page = CodePage::default();
        match k.and_then(|k| HeldCodes::of([(crate::protocol::erasure::Code { k, n: 15 }, Some(index))])) {
            Some(kind) => page[1].push(1, 8, &kind),
            None => stock(row).coded.clear(),
        }
        books.insert(row.id, Arc::new(CodeBook::from([(0, page.into())])));
    }
    let mut fitter = super::super::fit::Fitter::default();
    fitter.begin(books);
    CoverageRoll { fits: fitter.advance().unwrap(), ..roll }
}

#[test]
fn a_wave_is_covered_by_one_code_and_with_its_own_k() {
    let replicas = |narrow, wide| {
        let k = |at| if at < narrow { Some(2) } else { (at < narrow + wide).then_some(4) };
        Coverage::new(&roll_with_codes(std::array::from_fn(k))).excused.len()
    };
    assert_eq!([replicas(0, 11), replicas(8, 3), replicas(3, 8), replicas(9, 0)], [15, 8, 8, 15]);
}

#[test]
fn a_wave_in_two_codes_gets_a_cut_by_slot() {
    assert_eq!(due(&roll_with_codes(std::array::from_fn(|at| Some(if at < 9 { 2 } else { 4 })))), [(Some(3), 15)]);
}

#[test]
fn a_repair_under_way_takes_no_excuse_from_those_that_merely_missed_a_wave() {
    let mut roll = CoverageRoll { steady_from: 1, ..roll_with_codes(std::array::from_fn(|at| (at < 9).then_some(4))) };
    roll.rows.iter_mut().for_each(|row| row.sound_from = 1);
    stock(&mut roll.rows[0]).coded.insert(CutId::by_slot(3), (3, [(1, 8)].into()));
    assert_eq!(Coverage::new(&roll).excused.len(), 15);
    roll.rows[14].sound_from = 9;
    assert_eq!(Coverage::new(&roll).excused.len(), 14);
}

#[test]
fn a_refilled_member_is_a_replica_if_all_that_are_up_hold_the_wave() {
    let mut roll = CoverageRoll { steady_from: 1, ..roll_with_codes([Some(4); 15]) };
    roll.rows[1..].iter_mut().for_each(|row| row.sound_from = 1);
    roll.rows[8..].iter_mut().for_each(|row| (row.is_up, row.stock) = (false, None));
    let refilled = [(NodeId(0), [(1, 8)].into())].into();
    roll.fits = Arc::new([(0, Arc::new(PageFit { refilled, ..PageFit::default() }))].into());
    assert_eq!(Coverage::new(&roll).excused.len(), 8);
}

/// Each member has missed one wave in twenty, as under load.
fn long_roll(members: usize, last: Wave, k: u16) -> CoverageRoll {
    let member = |id: usize| {
        let mut runs = Runs::new();
        let held = (1..=last).filter(|wave| (wave * 7919 + id as Wave * 104_729) % 1009 >= 50);
        held.for_each(|wave| hold(&mut runs, wave, wave));
        let mut row = CoverageRow { sound_from: 1, ..row(id, Runs::new(), [(CutId::FIRST, (k, runs))].into()) };
        stock(&mut row).through = last;
        row
    };
    let rows = (0..members).map(member).collect();
    CoverageRoll { rows, last, steady_from: 1, awaited_from: Wave::MAX, ..roll(members, 0, k) }
}

fn stock(row: &mut CoverageRow) -> &mut Stock {
    Arc::make_mut(row.stock.as_mut().unwrap())
}

#[test]
fn news_of_a_few_waves_has_only_their_chapters_judged_again() {
    let old = long_roll(150, 5000, 38);
    let mut roll = CoverageRoll { first: 10, last: 5100, awaited_from: 5050, ..old.clone() };
    for row in &mut roll.rows {
        stock(row).through = 5100;
        hold(&mut stock(row).coded.get_mut(&CutId::FIRST).unwrap().1, 5001, 5100);
    }
    hold(&mut stock(&mut roll.rows[3]).whole, 2000, 2010);
    let mut known = Coverage::new(&old).chapters;
    chapters::forget_changed(&mut known, &old, &roll);
    let anew = Vec::from_iter(chapters::bounds(&roll).filter(|it| !known.contains_key(it)));
    assert_eq!(anew, [(10, 255), (1792, 2047), (4864, 5100)]);
}

proptest! {
    #![proptest_config(crate::types::seeded_cases())]

    #[test]
    fn a_revised_judgement_equals_a_new_one(news in prop::collection::vec((0..20u8, 0..9usize, 1..900u64, 0..300u64), 1..16)) {
        let mut old = long_roll(if news.len() % 2 == 0 { 9 } else { 21 }, 800, 3);
        old.rows[2..].iter_mut().for_each(|row| row.is_audited = false);
        let mut coverage = Coverage::new(&old);
        for (what, at, wave, length) in news {
            let mut roll = old.clone();
            let row = &mut roll.rows[at];
            match what {
                0 => hold(&mut stock(row).whole, wave, wave + length),
                1 => hold(&mut stock(row).contested, wave, wave + length),
                2 => hold(&mut stock(row).coded.entry(CutId::by_slot(2)).or_insert((2, Runs::new())).1, wave, wave + length),
                3 => stock(row).coded.values_mut().for_each(|(_, runs)| runs.retain(|it, _| it.abs_diff(wave) > length)),
                4 => stock(row).through = wave,
                5 => stock(row).dropped_through = wave,
                6 => row.sound_from = wave,
                7 => (row.is_up, row.is_gone) = (!row.is_up, length < 100),
                8 => row.can_take ^= true,
                9 => (row.sides[1], row.is_staying) = (!row.is_staying, !row.is_staying),
                10 => roll.first = length + 1,
                11 => roll.last = wave,
                12 => roll.steady_from = wave,
                13 => roll.awaited_from = wave,
                14 => roll.k = 1 + at as u16 % 3,
                15 => roll.k_max = 2 + at as u16 % 2,
                16 => roll.has_leaver ^= true,
                _ => roll.rows[at..].iter_mut().for_each(|row| row.is_audited = length > 100),
            }
            coverage.revise(&old, &roll);
            let all = |it: &Coverage| (it.excused.clone(), it.due.clone(), it.uncovered.clone(), it.held_through, it.audited_through);
            prop_assert_eq!(all(&coverage), all(&Coverage::new(&roll)));
            old = roll;
        }
    }

    /// Each member has a bit for each wave: for whole copies, and for each of two cuts.
    #[test]
    fn the_replicas_outlive_what_can_lose_says(members in prop::collection::vec(([any::<u8>(); 5], 0..8u8, 0..4u64), 7..12)) {
        let runs = |bits: u8| {
            let mut runs = Runs::new();
            (1..=8).filter(|wave| bits >> (wave - 1) & 1 == 1).for_each(|it| crate::protocol::cuts::hold(&mut runs, it, it));
            runs
        };
        let cuts = [(CutId::FIRST, 2), (CutId::by_slot(3), 3)];
        let member = |(id, &([whole, a, b, c, d], state, sound_from)): (usize, &([u8; 5], u8, Wave))| {
            let coded = cuts.into_iter().zip([a | b, c | d]).map(|((cut, k), bits)| (cut, (k, runs(bits))));
            CoverageRow { is_up: state > 0, sound_from: sound_from * sound_from, ..row(id, runs(whole & a), coded.collect()) }
        };
        let roll = CoverageRoll { rows: members.iter().enumerate().map(member).collect(), ..roll(members.len(), 0, 2) };
        let excused = Coverage::new(&roll).excused;
        let replicas = Vec::from_iter(roll.rows.iter().filter(|row| row.is_up && excused.contains(&row.id)));
        if let Some(can_lose) = replicas.len().checked_sub(members.len() - minority(members.len())) {
            let holders = |cut, wave| replicas.iter().filter(|it| it.stock.as_ref().unwrap().holds(cut, wave)).count();
            let ways = cuts.into_iter().chain([(CutId::by_slot(1), 1)]);
            prop_assert!((1..=8).all(|wave| ways.clone().any(|(cut, k)| holders(cut, wave) >= usize::from(k) + can_lose)));
        }
    }
}
