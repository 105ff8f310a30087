use super::rule::{Made, Rule};
use super::*;
use crate::model::graph::SourceSetup;
use crate::model::source::readings::Arrived;
use crate::model::source::{Rules, Sources};
use crate::{Data, ExactSum, Fact, FloatSum, Merge, Sender, WaveTime};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use std::cell::Cell;
use std::collections::BTreeMap;

const QUARTER: u64 = 900_000;
const NOW: u64 = 1_800_000_000_000;
const PLAIN: Face = Face { rollover: None, is_net: false, no_meter: NoMeter::None };
const ALL: [Tracking; 6] = [
    Tracking::Dial { rollover: None, is_net: false, is_float: false, no_meter: None },
    Tracking::Dial { rollover: None, is_net: false, is_float: true, no_meter: None },
    Tracking::Dial { rollover: Some(100_000), is_net: false, is_float: false, no_meter: None },
    Tracking::Dial { rollover: Some(100_000), is_net: true, is_float: false, no_meter: None },
    Tracking::Held { gap_ms: 2 * QUARTER, no_meter: None },
    Tracking::Mean { interval_ms: 3 * QUARTER, no_meter: None },
];

fn source(merge: Merge, remember: u32) -> Sources {
    let setup = SourceSetup {
        value_type: i64::TYPE,
        merge,
        initial: Value::Int(0),
        options: Default::default(),
        role: Default::default(),
    };
    let mut sources = Sources::default();
    sources.push(
        &setup,
        Rules {
            remember,
            spared_ms: 0,
            expiry: None,
            ahead_ms: 0,
            keeps_undated: true,
            mended_from_ms: None,
            untraced_ms: 0,
            dial: None,
            rule_set: crate::RuleSet::NEWEST,
        },
        true,
    );
    sources
}

fn reading(at_ms: u64, value: Option<i64>, revision: u64) -> Fact {
    Fact { key: 7, at_ms, until_ms: None, value: value.map(Value::Int), revision, is_replaced: false }
}

fn wave(sources: &mut Sources, facts: &[Fact], follow: impl FnOnce(&Series, &[Change<Value>], Arrival)) {
    let mut changes = Vec::new();
    sources.begin(1, WaveTime::from(NOW));
    facts.iter().for_each(|fact| sources.take(0, fact.clone(), Sender::default(), &mut changes));
    while sources.settle_crowds(&mut changes).is_some() {}
    follow(sources.series(0), &changes, Arrival::new(1, NOW.into()));
    sources.end_wave();
}

/// Each amount that stands, with how often.
fn standing<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> BTreeMap<String, i64> {
    let mut counts = BTreeMap::new();
    for piece in pieces {
        let amount = format!("{:?} {:?}", piece.window(), piece.original);
        *counts.entry(amount).or_default() += if piece.is_taken_back { -1 } else { 1 };
    }
    counts.retain(|_, count| *count != 0);
    counts
}

/// Gives what each track has passed on.
fn follow(sources: &mut Sources, facts: &[Fact], wave_len: usize) -> (Tracks, [Vec<Piece>; 6]) {
    let (mut tracks, mut passed) = (Tracks::default(), ALL.map(|_| Vec::new()));
    tracks.set(&ALL, (crate::RuleSet::NEWEST, None), sources.series(0), Vec::new);
    for facts in facts.chunks(wave_len) {
        wave(sources, facts, |series, changes, arrival| tracks.follow(series, changes, arrival));
        passed.iter_mut().zip(ALL).for_each(|(passed, of)| passed.extend_from_slice(tracks.pieces(of)));
        tracks = postcard::from_bytes(&postcard::to_stdvec(&tracks).unwrap()).unwrap();
    }
    (tracks, passed)
}

/// A dial with dips and codes, in whose place another shows for a while.
fn wild_dial(random: &mut Random, calm: u32) -> Vec<Fact> {
    let (mut dials, mut at_ms) = ([99_000, 5], NOW - 3000 * QUARTER);
    let next = |_| {
        dials[0] += random.random_range(0..20) << random.random_range(0..60_i32).saturating_sub(52).max(0);
        at_ms += [1, QUARTER, QUARTER, 20 * QUARTER + 17][random.random_range(0..4)];
        let value = match random.random_range(0..calm) {
            0 => 0,
            1 => dials[0] - 15,
            2 => 999_999,
            3 => {
                dials.reverse();
                dials[0]
            }
            _ => dials[0],
        };
        reading(at_ms, Some(value), 1)
    };
    (0..150).map(next).collect()
}

#[test]
fn amounts_are_a_function_of_the_facts_and_can_be_read_again() {
    for seed in 0..60 {
        let random = &mut Random::seed_from_u64(seed);
        let mut facts = wild_dial(random, [6, 30, 100][seed as usize % 3]);
        let merge = if seed % 4 == 0 { Merge::Sum } else { Merge::Last };
        if merge == Merge::Sum {
            facts.iter_mut().for_each(|event| event.at_ms -= event.at_ms % (2 * QUARTER));
        }
        let (_, in_order) = follow(&mut source(merge, 1000), &facts, facts.len());
        if merge == Merge::Last {
            let (_, forgetting) = follow(&mut source(merge, 2), &facts, 3);
            assert_eq!(forgetting.each_ref().map(standing), in_order.each_ref().map(standing), "seed {seed}");
            for at_ms in Vec::from_iter(facts.iter().step_by(5).map(|fact| fact.at_ms)) {
                let [estimate, stray] = [(); 2].map(|()| Some(random.random_range(0..120_000)));
                facts.extend([
                    reading(at_ms, estimate, 0),
                    reading(at_ms + 999, stray, 0),
                    reading(at_ms + 999, None, 1),
                ]);
            }
        }
        facts.shuffle(random);
        let sources = &mut source(merge, 1000);
        let (tracks, shuffled) = follow(sources, &facts, random.random_range(1..9));
        let (added_later, _) = follow(sources, &[], 1);
        for ((of, shuffled), in_order) in ALL.into_iter().zip(shuffled).zip(in_order) {
            assert_eq!(standing(&shuffled), standing(&in_order), "seed {seed}, {of:?}");
            for tracks in [&tracks, &added_later] {
                let from_ms = facts[random.random_range(0..facts.len())].at_ms - random.random_range(0..2);
                let (times, mut again) = (from_ms..from_ms + random.random_range(1..200 * QUARTER), Vec::new());
                tracks.amounts(of, sources.series(0), times.clone(), &mut |piece| again.push(piece));
                let touching = in_order.iter().filter(|piece| piece.clip(times.clone()).is_some());
                assert_eq!(standing(&again), standing(touching), "seed {seed}, {of:?}");
            }
        }
    }
}

#[test]
fn a_return_after_many_rises_takes_them_back_from_their_own_time() {
    let shown = [40_000, 40_010].into_iter().chain((1..40).map(|step| 3 * step)).chain([40_020]);
    let facts =
        Vec::from_iter((0..).zip(shown).map(|(nth, value)| reading(NOW - (99 - nth) * QUARTER, Some(value), 0)));
    let (_, [passed, ..]) = follow(&mut source(Merge::Last, 4), &facts, 1);
    let mut sum = FloatSum::default();
    let within = facts[2].at_ms..facts[40].at_ms;
    passed.iter().filter_map(|piece| piece.clip(within.clone())).for_each(|part| part.add_to::<f64>(&mut sum));
    assert_eq!(sum.get(), Ok(9.0), "only its part of the old meter's last rise");
}

thread_local! {
    static STEPS: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct CountedDial(Dial<i64>);

impl Rule for CountedDial {
    type Params = Face;

    fn step(&mut self, face: &Face, sample: &Sample, made: &mut Made) {
        STEPS.set(STEPS.get() + 1);
        self.0.step(face, sample, made);
    }

    fn coast(&mut self, last: &Sample) {
        self.0.coast(last);
    }

    fn open_from_ms(&self) -> u64 {
        self.0.open_from_ms()
    }
}

#[test]
fn a_late_reading_costs_a_few_steps_and_a_calm_meter_a_few_marks() {
    const QUARTERS: u64 = 4000;
    let shown = |quarter: u64, more: i64| {
        let value = 1000 + 10 * quarter as i64 + 4 * (quarter % 7) as i64 % 9 + more;
        reading(NOW - (QUARTERS - quarter) * QUARTER, Some(value), 0)
    };
    let gaps = [5, 2000, 2001, QUARTERS - 2];
    let orders: [fn(u64) -> u64; 2] = [|quarter| quarter, |quarter| QUARTERS - 1 - quarter];
    for order in orders {
        let (sources, mut marks) = (&mut source(Merge::Last, 4000), Landmarks::<CountedDial>::new(PLAIN));
        let mut steps_for = |facts: &[Fact]| {
            wave(sources, facts, |series, changes, at| {
                marks.follow(series, &SampleEntry::all_of(changes, at), &mut Vec::new())
            });
            STEPS.take()
        };
        let facts = Vec::from_iter((0..QUARTERS).map(order).filter(|it| !gaps.contains(it)).map(|it| shown(it, 0)));
        assert!(facts.chunks(40).map(&mut steps_for).sum::<u64>() < 3 * QUARTERS);
        for late in gaps
            .map(|quarter| shown(quarter, 0))
            .into_iter()
            .chain([shown(8, -1), shown(3000, 0)].map(|it| Fact { value: None, ..it }))
        {
            let steps = steps_for(std::slice::from_ref(&late));
            assert!((1..20).contains(&steps), "{late:?} took {steps} steps");
        }
        assert!(marks.count() < 5, "{} marks", marks.count());
    }
}

#[test]
fn columns_give_the_amounts_that_single_samples_give() {
    let pieces = |all: &Amounts| Vec::from_iter(all.runs().flat_map(Run::pieces).chain(all.pieces.iter().cloned()));
    for seed in 0..60 {
        let random = &mut Random::seed_from_u64(seed);
        let mut facts = wild_dial(random, [6, 30, 1000][seed as usize % 3]);
        let step_ms = [QUARTER, 60_000, 4 * QUARTER][random.random_range(0..3)];
        (0..).zip(&mut facts).for_each(|(step, it)| it.at_ms = NOW - (999 - step - step / 40) * step_ms);
        let (_, singly) = follow(&mut source(Merge::Last, 1000), &facts, 1);
        let (mut book, mut tracks) = (crate::model::source::logbook::Logbook::default(), Tracks::default());
        tracks.set(&ALL, (crate::RuleSet::NEWEST, None), &book.series, Vec::new);
        let mut appended = Vec::from_iter(tracks.sorts().map(|of| (of, Amounts::default())));
        let mut runs = Vec::from_iter(facts.chunks(40).flat_map(|regular| regular.chunks(1 + seed as usize % 25)));
        if seed % 2 == 0 {
            runs.shuffle(random);
        }
        for facts in runs {
            let ints = Vec::from_iter(facts.iter().flat_map(|it| i64::from_value(it.value.as_ref().unwrap())));
            let shape = crate::Shape::Point;
            let run = Run { key: 7, start_ms: facts[0].at_ms, step_ms, shape, is_taken_back: false, ints: &ints };
            let arrived = book.judge_run(run, 1, NOW).filter(|&it| it != Arrived::Again).unwrap();
            book.add_run(run, 1);
            tracks.add_run(&book.series, run, arrived == Arrived::Newest, Arrival::new(1, NOW.into()), &mut appended);
            let others = Vec::from_iter(ints.iter().map(|int| int + 1));
            let mut judged = |ints, revision| book.judge_run(Run { ints, ..run }, revision, NOW);
            assert_eq!([judged(&ints, 1), judged(&others, 0)], [Some(Arrived::Again); 2]);
            let revised = (ints.len() == 1).then_some(Arrived::Revised { old: ints[0], final_ms: 0 });
            assert_eq!([judged(&ints, 2), judged(&others, 1)], [revised, None]);
        }
        for (of, appended) in appended {
            let right = &singly[ALL.iter().position(|&it| it == of).unwrap()];
            assert_eq!(standing(pieces(&appended).iter().chain(tracks.pieces(of))), standing(right), "seed {seed}");
            let start_ms = NOW - random.random_range(850 * step_ms..1000 * step_ms);
            let (times, mut pulled) = (start_ms..start_ms + random.random_range(1..99 * step_ms), Amounts::default());
            tracks.pull(of, &book.series, 7, times.clone(), &mut Batches::whole(&mut pulled));
            let within = |all: &[Piece]| standing(&Vec::from_iter(all.iter().filter_map(|it| it.clip(times.clone()))));
            assert_eq!(within(&pieces(&pulled)), within(right), "seed {seed}, {of:?}");
        }
    }
}
