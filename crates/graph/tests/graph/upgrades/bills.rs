//! Bills and periods that begin under an earlier release equal those that always had the present rules.

use super::raise_after_edits;
use crate::meters::under;
use crate::rig::{Rig, reactor, source};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Edit, Engine, RuleSet, Settlement};

const HOUR: u64 = 3_600_000;
/// A midnight in UTC, early in a month.
const NOW: u64 = 1_799_193_600_000;

#[derive(Clone, Copy, Debug)]
struct Case {
    /// What the bill reads its meters through.
    kind: Option<&'static str>,
    merge: &'static str,
    undated_share: f64,
    has_undated_prices: bool,
    price: &'static str,
    /// Made by the earlier release.
    edit: Option<OldEdit>,
    past: RuleSet,
    upgraded_at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum OldEdit {
    Unrelated,
    Price(&'static str),
    Removal,
}

impl Case {
    fn draw(random: &mut Random) -> Self {
        let kind = *[None, None, Some("register"), Some("energy")].choose(random).unwrap();
        let past = if random.random_bool(0.2) { RuleSet::Two } else { RuleSet::Three };
        let edits = [OldEdit::Unrelated, OldEdit::Price("spot"), OldEdit::Price("other"), OldEdit::Removal];
        let merges = if kind.is_none() { 3 } else { 2 };
        Self {
            kind,
            merge: ["last", "sum_by_key", "sum"][random.random_range(0..merges)],
            undated_share: if kind == Some("energy") { 0.0 } else { *[0.0, 0.3, 1.0].choose(random).unwrap() },
            has_undated_prices: random.random_bool(0.3),
            price: ["spot", "spot", "copy", "tariff"].choose(random).unwrap(),
            edit: edits.choose(random).copied().filter(|_| past == RuleSet::Three && random.random_bool(0.6)),
            past,
            upgraded_at: random.random_range(6..12),
        }
    }

    /// The twin only disconnects a meter, since it would know nothing of one that is removed.
    fn signals(self, edit: Option<OldEdit>, is_twin: bool) -> Vec<Json> {
        let meters = if edit == Some(OldEdit::Removal) { &["a"][..] } else { &["a", "b"] };
        let price = if let Some(OldEdit::Price(price)) = edit { price } else { self.price };
        let billed = [&[price][..], if self.kind.is_some() { &["used"] } else { meters }].concat();
        let mut signals = vec![
            json!({"name": "spot", "initial": 5}),
            json!({"name": "other", "initial": 7}),
            reactor("copy", "linear", &["spot"], json!({"weights": [2]})),
            reactor("tariff", "tariff", &[], json!({"zone": "UTC", "price": 10})),
            reactor("bill", "bill", &billed, json!({})),
            reactor("month", "so_far", &["bill"], json!({"zone": "UTC", "period": "month"})),
        ];
        let params = if self.kind == Some("energy") { json!({"interval_ms": HOUR / 16}) } else { json!({}) };
        signals.extend(self.kind.map(|kind| reactor("used", kind, meters, params)));
        signals.extend(if is_twin { &["a", "b"] } else { meters }.iter().map(|name| source(name, self.merge)));
        signals.extend(edit.map(|_| source("unrelated", "last")));
        signals
    }
}

/// No price changes within a rise or an interval, so all rule sets agree on what is owed.
#[test]
fn drawn_histories_are_billed_as_if_there_had_been_no_upgrade() {
    let mut failures = Vec::new();
    'seeds: for seed in 0..400 {
        let random = &mut Random::seed_from_u64(seed);
        let case = Case::draw(random);
        let mut rigs = [(case.past, false), (RuleSet::NEWEST, true)].map(|it| under(it.0, &case.signals(None, it.1)));
        let (mut dials, mut edited_ms) = ([[50_000; 2]; 2], None);
        let meters = |hour| if hour >= 4 && case.edit == Some(OldEdit::Removal) { 1 } else { 2 };
        for hour in 0..18 {
            let start_ms = NOW + hour * HOUR;
            if hour == 4 && case.edit.is_some() {
                edited_ms = Some(start_ms);
                (0..2).for_each(|side| _ = rigs[side].edit_to(&case.signals(case.edit, side == 1)).wave(start_ms));
            }
            if hour == case.upgraded_at {
                raise_after_edits(&mut rigs[0], edited_ms);
            } else if hour == 15 && case.edit.is_none() && random.random() {
                let is_untraced = case.past == RuleSet::Two && case.kind == Some("energy");
                let mended = rigs[0].try_edit(&Edit::default(), Some(NOW - 9 * 24 * HOUR), start_ms);
                assert_eq!(mended.map(|rig| _ = rig.wave(start_ms)).is_err(), is_untraced, "seed {seed}");
            }
            let (meter, key) = (random.random_range(0..meters(hour)), random.random_range(0..2));
            for (part, rise) in [(1, 0), (2, random.random_range(1..99))] {
                let now_ms = start_ms + part * HOUR / 4;
                let at_ms = (!random.random_bool(case.undated_share)).then_some(now_ms - HOUR / 8);
                dials[meter][key] += rise;
                let value = if case.kind == Some("register") { dials[meter][key] } else { 16 * (rise + 1) };
                rigs.iter_mut().for_each(|it| {
                    _ = it.reading(["a", "b"][meter], key as u64, value, at_ms).wave_without_failover(now_ms)
                });
            }
            let (name, price) = (["spot", "spot", "other"].choose(random).unwrap(), random.random_range(1..30));
            let is_undated = case.has_undated_prices && random.random_bool(0.3);
            let at_ms = (!is_undated).then(|| NOW + random.random_range(0..=hour) * HOUR);
            for rig in &mut rigs {
                // A price that a time has had before would be taken for a resend.
                rig.reading(name, 0, 30 * hour + price, at_ms).wave_without_failover(start_ms + 3 * HOUR / 4);
            }
            if hour % 4 == 0 {
                rigs[0].wave(start_ms + 3 * HOUR / 4);
            }
            let [upgraded, twin] = rigs.each_ref().map(|rig: &Rig| [rig.get("bill"), rig.get("month")]);
            if upgraded != twin {
                failures.push(format!("seed {seed}, hour {hour}, {case:?}: {} for {}", json!(upgraded), json!(twin)));
                continue 'seeds;
            }
        }
    }
    assert!(failures.is_empty(), "{} differ:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn a_cell_that_lacks_the_meter_keeps_its_undated_amounts_too() {
    let month = reactor("month", "so_far", &["total"], json!({"zone": "UTC", "period": "month"}));
    let mut rig = under(RuleSet::Three, &[source("m", "last"), reactor("total", "total", &["m"], json!({})), month]);
    raise_after_edits(rig.write("m", 300).wave(NOW), None);
    let (saved, (new, judgement)) = (BTreeMap::from_iter(rig.engine.save()), rig.unsettled.take().unwrap());
    new.settle(Settlement { wave: 2, clock_ms: NOW + HOUR, time_ms: NOW + HOUR, judgement });
    let owned = ["total", "month"].map(|name| rig.id(name));
    rig.engine = Engine::new(new.into(), &owned, &mut |id| saved.get(&id).cloned()).unwrap();
    rig.wave_without_failover(NOW + HOUR).write("m", 1).wave_without_failover(NOW + 2 * HOUR);
    assert_eq!(rig.get("month"), 301);
}
