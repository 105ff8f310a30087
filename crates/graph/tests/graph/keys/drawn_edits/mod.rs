//! Edits of any field, kind, type or `per`, with removals and reused names, under groups and invoices and after expiry.

mod draw;
mod world;

use draw::{READERS, SOURCES, Signals};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use wavefront_graph::RuleSet;
use world::{Results, World};

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
const START: u64 = 20_000 * DAY;
const KEYS: [u64; 2] = [7, 9];
const ROUND_MS: u64 = 15 * HOUR;

/// A source, a key, an int and its date.
type Reading = (&'static str, u64, i64, Option<u64>);

struct Run {
    random: Random,
    signals: Signals,
    /// The first keeps three days, and is cut and restored in each wave. The second forgets nothing, the third is plain,
    /// and the last gets all readings in time.
    worlds: [World; 4],
    late: Vec<Reading>,
    now_ms: u64,
    edits: usize,
    /// A price that loses its keys loses its past too, which its plain twin keeps. And the twin's wirings may get other
    /// dates, since it has no groups, and since its totals are unused for as long as they show 0.
    has_twin: bool,
}

#[track_caller]
fn assert_same(what: &str, [expected, got]: [&Results; 2], concerns: impl Fn(&str, u64, Option<u64>) -> bool) {
    for place @ (name, key, end_ms) in expected.keys().chain(got.keys()).filter(|it| concerns(&it.0, it.1, it.2)) {
        let hour = end_ms.map(|end_ms| (end_ms as i64 - START as i64) / HOUR as i64);
        assert_eq!(expected.get(place), got.get(place), "{what}: {name} of key {key}, up to hour {hour:?}");
    }
}

impl Run {
    fn new(seed: u64, rule_set: RuleSet) -> Self {
        let mut random = Random::seed_from_u64(seed);
        loop {
            let mut signals = Signals::new();
            for name in READERS {
                random.random_ratio(3, 4).then(|| draw::define(&mut random, &mut signals, name));
            }
            let worlds = [Some(3), Some(400), None, Some(400)].map(|days| World::new(&signals, days, rule_set));
            if let [Ok(short), Ok(long), Ok(plain), Ok(timely)] = worlds {
                signals.values().for_each(|signal| println!("{signal}"));
                let worlds = [short, long.uncut(), plain.uncut(), timely.uncut()];
                return Self { random, signals, worlds, late: Vec::new(), now_ms: START, edits: 0, has_twin: true };
            }
        }
    }

    fn write(worlds: &mut [World], (source, key, int, at_ms): Reading) {
        worlds.iter_mut().for_each(|world| world.write(source, key, int, at_ms));
    }

    /// Both keys of each source report, so that an input is unused in all worlds or in none.
    fn report(&mut self) {
        for source in SOURCES.into_iter().filter(|&it| self.signals.contains_key(it)) {
            let (is_undated, small) = (self.random.random_ratio(1, 3), self.random.random_range(1..9));
            for (key, hours_ago) in KEYS.into_iter().flat_map(|key| [(key, 12), (key, 7), (key, 1)]) {
                let at_ms = self.now_ms - hours_ago * HOUR;
                let reading = match source {
                    "dial" | "dial2" => (((at_ms - START) / HOUR * 10 * key) as i64 + small, Some(at_ms)),
                    "events" => (small * key as i64, (!is_undated).then_some(at_ms)),
                    "desk" | "load" if hours_ago > 1 => continue,
                    "desk" if is_undated => (10, None),
                    "desk" => continue,
                    "load" => (self.random.random_range(0..100), None),
                    "feeder_of" => (self.random.random_range(0..2), Some(at_ms)),
                    _ => (small + hours_ago as i64, Some(at_ms)),
                };
                let (reading, is_late) = ((source, key, reading.0, reading.1), hours_ago == 7 && reading.1.is_some());
                Self::write(&mut self.worlds[if is_late { 3 } else { 0 }..], reading);
                self.late.extend(is_late.then_some(reading));
            }
        }
    }

    /// With the waves in which statements follow, one for each key at a time.
    fn wave(&mut self) {
        for World { rig, .. } in &mut self.worlds {
            assert!((0..40).any(|_| rig.wave(self.now_ms).changes.is_empty()), "there are too many statements");
        }
        self.now_ms += 1000;
    }

    fn catch_up(&mut self) {
        self.late.drain(..).for_each(|reading| Self::write(&mut self.worlds[..3], reading));
    }

    fn edit(&mut self) {
        let (new, rewire) = draw::edit(&mut self.random, &self.signals);
        let is_dated = !rewire.is_empty() || self.random.random_ratio(1, 3);
        let unit_ms = if self.random.random() { DAY } else { HOUR };
        let from_ms = is_dated.then(|| (self.now_ms + DAY - self.random.random_range(0..6 * DAY)) / unit_ms * unit_ms);
        let edits = self.worlds.each_ref().map(|world| world.edit(&self.signals, &new, &rewire));
        let Ok(plan) = self.worlds[0].judge(&edits[0], from_ms, self.now_ms).map(|it| it.plan) else { return };
        // Late readings do not pass a signal that is removed, nor reach a source that is replaced.
        if !plan.removed.is_empty() || plan.replaced.iter().any(|name| SOURCES.contains(&&**name)) {
            self.catch_up();
            self.wave();
        }
        if self.worlds.iter().zip(&edits).any(|(world, edit)| world.judge(edit, from_ms, self.now_ms).is_err()) {
            return;
        }
        let hours = [Some(self.now_ms), from_ms].map(|it| it.map(|ms| (ms as i64 - START as i64) / HOUR as i64));
        println!("at and from hours {hours:?}: {}", edits[0]);
        let before = self.worlds.each_ref().map(World::results);
        for (world, edit) in self.worlds.iter_mut().zip(edits) {
            world.rig.edit(edit, from_ms, self.now_ms).unwrap();
        }
        let per = |signals: &Signals| signals.get("price").map(|it| it["per"].clone());
        self.has_twin &= per(&self.signals).zip(per(&new)).is_none_or(|(old, new)| old.is_null() || old == new);
        self.has_twin &= self.worlds[2].has_the_dates_of(&self.worlds[1]);
        (self.signals, self.edits) = (new, self.edits + 1);
        let (date_ms, is_alone) = (from_ms.unwrap_or(self.now_ms), self.random.random_ratio(2, 3));
        if !is_alone {
            println!("with writes in its wave");
            self.catch_up();
            KEYS.into_iter().for_each(|key| Self::write(&mut self.worlds, ("desk", key, 10, None)));
        }
        self.wave();
        for (before, world) in before.iter().zip(&self.worlds).take_while(|_| is_alone) {
            let is_new = |name: &str| plan.added.iter().chain(&plan.replaced).any(|it| it == name);
            assert_same("the edit changes the past", [before, &world.results()], |name, key, end_ms| {
                let is_on = |name: &str| before.get(&(name.into(), key, None)).is_some_and(|it| it == true);

                let is_held = name == "alarm" && is_on("alarm") && !is_on("high");
                self.signals.contains_key(name) && !is_new(name) && end_ms.map_or(is_held, |it| it <= date_ms)
            });
        }
    }

    fn round(&mut self) {
        self.now_ms = (self.now_ms + ROUND_MS) / HOUR * HOUR;
        self.report();
        self.wave();
        (0..self.random.random_range(1..4)).for_each(|_| self.edit());
        self.catch_up();
        self.wave();
        let [short, long, plain, timely] = self.worlds.each_ref().map(World::results);
        println!("compared at hour {}", (self.now_ms - START) / HOUR);
        assert_same("expiry shows", [&long, &short], |_, _, _| true);
        assert_same("keys show", [&plain, &long], |name, key, _| {
            let has_twin = self.has_twin && self.worlds[2].rig.whole.graph().find(&format!("{name}/{key}")).is_some();
            has_twin && self.signals[name]["per"] == "meter" && self.worlds[1].has_everywhere(name, key)
        });
        // These go by the waves, if they read a level.
        assert_same("lateness shows", [&timely, &long], |name, _, _| !["window", "peak"].contains(&name));
    }
}

fn run(seed: u64, rule_set: RuleSet) -> usize {
    println!("seed {seed}");
    let mut run = Run::new(seed, rule_set);
    (0..14).for_each(|_| run.round());
    run.edits
}

#[test]
#[expect(clippy::disallowed_methods, reason = "a sweep asks for other seeds")]
fn no_edit_changes_the_past_or_shows_keys_expiry_or_lateness() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, count) = (number("FIRST_SEED", 0), number("SEEDS", 6));
    let edits: usize = (first..first + count).map(|seed| run(seed, RuleSet::NEWEST)).sum();
    assert!(edits as u64 > 4 * count, "most edits are accepted");
}
