//! Judges each `invoice`, with keys or without: its series in every wave, and the statements that it shows.
//!
//! Which statement it shows is its own choice. But each must be right, follow on the last of its period, and none may stay owed.

mod lines;
mod meters;

use super::keyed::{KeyJudge, Scene, Walk};
use super::kinds::says;
use super::number::Number;
use lines::{Account, RightLine};
use serde_json::{Value as Json, json};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use wavefront_graph::{Engine, RuleSet, SeriesQuery, SeriesRow, SignalId, Value};

/// By the reactor's name and the key.
#[derive(Default)]
pub struct Invoices {
    issued: BTreeMap<(String, u64), Issued>,
    /// How many statements with an amount other than 0 it has found right.
    pub judged: u64,
}

#[derive(Default)]
struct Issued {
    shown: Option<Value>,
    /// The last statement that each period has shown, by its end.
    last: BTreeMap<u64, Json>,
    /// An error does not tell its period, so a revision may have gone unseen.
    has_failed: bool,
    /// Those of the last wave.
    rule_set: Option<RuleSet>,
    /// The times of its meters' readings from before version 6, or that may have expired before it had those meters.
    uncounted: Vec<Range<u64>>,
    meters: BTreeSet<String>,
    /// Each of those, with the time from which readings were kept when it became one.
    adopted: BTreeMap<String, u64>,
    /// Each `no_meter` that it has had, with the time from which readings were kept in the last wave of that.
    no_meters: Vec<(Option<f64>, u64)>,
}

fn number(json: &Json) -> Number {
    Number::of_json(json).unwrap_or_default()
}

fn end_of(statement: &Json) -> u64 {
    statement["end_ms"].as_u64().unwrap_or(0)
}

/// As a signal has it, which leaves out the fields that are null in a series.
fn statement_of(row: &SeriesRow) -> Json {
    let mut statement = json!(row.as_json());
    statement.as_object_mut().into_iter().for_each(|fields| fields.retain(|_, value| !value.is_null()));
    statement
}

/// A period that a later calendar has done away with has no lines. `may_lack_counts` is given the right ones.
fn check(told: &Json, right: Option<RightLine>, may_lack_counts: impl Fn([u64; 2]) -> bool) -> Result<(), String> {
    let (start_ms, lines) = (told["start_ms"].as_u64().unwrap_or(0), Some(BTreeMap::new()));
    let gone = RightLine { start_ms, lines, has_reported: None, shortfall: [0; 2] };
    let RightLine { start_ms, lines, has_reported, shortfall } = right.unwrap_or(gone);
    let has_counts = has_reported.is_some() && !(told["missing_ms"].is_null() && may_lack_counts(shortfall));
    let [missing_ms, estimated_ms] = shortfall.map(|ms| has_counts.then_some(ms));
    let complete = has_reported.map(|has_reported| has_reported && missing_ms.unwrap_or(0) == 0);
    let amount: Number = lines.iter().flat_map(BTreeMap::values).map(|item| item[1]).sum();
    let fits =
        |lines: &BTreeMap<_, [Number; 2]>| lines.values().flatten().chain([&amount]).all(|it| it.to_value().is_some());
    let Some(lines) = lines.filter(fits) else {
        return told["amount"].is_object().then_some(()).ok_or("it has no amount".into());
    };
    let agrees = |told: &Json, right: Number| told.is_number() && number(told).agrees_with(right);
    for (name, &[quantity, amount]) in &lines {
        if !agrees(&told["lines"][name]["quantity"], quantity) || !agrees(&told["lines"][name]["amount"], amount) {
            return Err(format!("the line {name} has {quantity} for {amount}"));
        }
    }
    let faults = [
        (told["start_ms"] != start_ms, format!("it starts at {start_ms}")),
        (told["lines"].as_object().map(|told| told.len()) != Some(lines.len()), "it has other lines".into()),
        (!agrees(&told["amount"], amount), format!("its amount is {amount}")),
        (told["missing_ms"] != json!(missing_ms), format!("missing_ms is {missing_ms:?}")),
        (told["estimated_ms"] != json!(estimated_ms), format!("estimated_ms is {estimated_ms:?}")),
        (told["complete"] != json!(complete), format!("complete is {complete:?}")),
    ];
    faults.into_iter().find(|fault| fault.0).map_or(Ok(()), |(_, fault)| Err(fault))
}

/// The witness's rows are judged in every wave, so a series must have just those.
pub fn check_series(witness: &Engine, query: &SeriesQuery, told: &[(u64, Vec<SeriesRow>)]) -> Result<(), String> {
    let (page, _) = witness.extract(query).page(Default::default()).map_err(|error| error.to_string())?;
    let [right, told] = [&page.keys[..], told].map(|keys| {
        let mut rows =
            Vec::from_iter(keys.iter().flat_map(|(key, rows)| rows.iter().map(|it| (*key, json!(it.as_json())))));
        rows.sort_by_key(|&(key, _)| key);
        rows
    });
    if told == right { Ok(()) } else { Err(format!("has wrong rows; they are {}, not {}", json!(right), json!(told))) }
}

impl Invoices {
    pub fn retain(&mut self, stays: impl Fn(&str) -> bool) {
        self.issued.retain(|(name, _), _| stays(name));
    }

    pub fn judge(&mut self, scene: Scene, keys: &KeyJudge, witness: &Engine) -> Result<(), String> {
        let graph = scene.graph;
        for id in graph.ids().filter(|&id| scene.kind(id) == "invoice" && !scene.doubts[id.index()].is_open) {
            let known =
                graph.inputs(id).iter().chain([&id]).flat_map(|it| scene.shown[it.index()].values.keys().copied());
            for key in if graph.per(id).is_some() { BTreeSet::from_iter(known) } else { [0].into() } {
                self.judge_key(scene, keys, witness, (id, key))
                    .map_err(|why| format!("an invoice is wrong; key {key} of {:?} {why}", graph.name(id)))?;
            }
        }
        Ok(())
    }

    fn judge_key(
        &mut self,
        scene: Scene,
        keys: &KeyJudge,
        witness: &Engine,
        (id, key): (SignalId, u64),
    ) -> Result<(), String> {
        let (graph, walk) = (scene.graph, Walk { scene, members: &keys.members, is_open: Cell::new(false) });
        let (account, shown) = (Account::of(&walk, id, key), scene.shown_of(id, key).ok_or("is absent")?);
        let issued = self.issued.entry((graph.name(id).into(), key)).or_default();
        if issued.rule_set.replace(graph.rule_set()).unwrap_or(graph.rule_set()) < RuleSet::Six {
            issued.uncounted = account.meters().iter().map(|name| account.hull(name)).collect();
        }
        let kept_ms = scene.facts.written.iter().map(|it| it.kept_from_ms).fold(keys.horizon_ms(graph), u64::max);
        let had = std::mem::replace(&mut issued.meters, account.meters());
        issued.uncounted.extend(issued.meters.difference(&had).filter_map(|name| account.unknown(name, kept_ms)));
        issued.adopted.extend(issued.meters.difference(&had).map(|name| (name.clone(), kept_ms)));
        // The first interval after the expired readings may come later, or be withdrawn.
        let adopted = issued.adopted.iter().filter(|(name, _)| issued.meters.contains(*name));
        let unseen = Vec::from_iter(adopted.filter_map(|(name, &kept_ms)| account.unknown(name, kept_ms)));
        let no_meter = scene.facts.definitions[id.index()].form.newest().params["no_meter"].as_f64();
        issued.no_meters.last_mut().into_iter().for_each(|last| last.1 = kept_ms);
        if issued.no_meters.last().is_none_or(|last| last.0 != no_meter) {
            issued.no_meters.push((no_meter, kept_ms));
        }
        let is_new = issued.shown.replace(shown.clone()).as_ref() != Some(shown);
        issued.has_failed |= shown.is_error();
        let listings = scene.facts.definitions[id.index()].listings.iter().filter(|it| it.input.index() < graph.len());
        // Only keyed totals tell which periods lack a price.
        let waits =
            says(shown, "unknown, since") && listings.clone().any(|it| scene.shown_of(it.input, key) == Some(shown));
        if walk.is_open.get() || (waits && (graph.per(id).is_none() || !says(shown, "send the price"))) {
            let told = json!(shown.as_json());
            issued.last.insert(end_of(&told), told);
            return Ok(());
        }

        let query =
            SeriesQuery::new(graph, id, graph.per(id).map(|_| key), 0..u64::MAX, None).expect("it has a series");
        let (page, _) = witness.extract(&query).page(Default::default()).map_err(|error| error.to_string())?;
        let rows = page.keys.iter().flat_map(|(_, rows)| rows).map(statement_of);
        let rows = BTreeMap::from_iter(rows.map(|row| (end_of(&row), row)));
        let settle_after_ms = scene.facts.definitions[id.index()].form.newest().params["settle_after_ms"].as_u64();
        let due_ms = scene.now.date_ms.saturating_sub(settle_after_ms.unwrap_or(0));
        for (&end_ms, row) in &rows {
            let is_excused = row["amount"].is_object() && row["start_ms"].as_u64() < Some(kept_ms);
            if end_ms > due_ms && !issued.last.contains_key(&end_ms) && !issued.has_failed {
                return Err(format!("has {row}, which is not due"));
            } else if !is_excused {
                let (start_ms, last) = (row["start_ms"].as_u64().unwrap_or(0), issued.last.get(&end_ms));
                let may_lack_counts = |shortfall| {
                    graph.rule_set() < RuleSet::Six
                        || issued.uncounted.iter().chain(&unseen).any(|it| it.start < end_ms && start_ms < it.end)
                        || (shortfall == [0; 2] && last == Some(row))
                };
                // The gaps among expired readings stay as they were counted.
                let mut right = account.statement(end_ms);
                if let Some((right, told_ms)) = right.as_mut().zip(row["missing_ms"].as_u64())
                    && told_ms != right.shortfall[0]
                    && let Some((_, formers)) = issued.no_meters.split_last()
                    && formers.iter().any(|it| account.missing_by(&(start_ms..end_ms), it.0, it.1).contains(&told_ms))
                {
                    right.shortfall[0] = told_ms;
                }
                check(row, right, may_lack_counts).map_err(|why| format!("has {row}, but {why}"))?;
                self.judged += u64::from(!number(&row["amount"]).is_zero());
            }
        }
        let is_nothing = |right: RightLine| {
            right.lines.is_some_and(|it| it.values().flatten().all(|it| it.agrees_with(Number::ZERO)))
        };
        let is_missing =
            |end_ms: &u64| !rows.contains_key(end_ms) && !account.statement(*end_ms).is_none_or(is_nothing);
        if let Some(end_ms) = account.ends(due_ms).into_iter().find(is_missing) {
            return Err(format!("lacks the period up to {end_ms}"));
        }
        issued.follow(shown, is_new, &rows)
    }
}

impl Issued {
    /// The rows are right.
    fn follow(&mut self, shown: &Value, is_new: bool, rows: &BTreeMap<u64, Json>) -> Result<(), String> {
        let told = json!(shown.as_json());
        if shown.is_error() {
            let has_cause = rows.values().any(|row| row["amount"].is_object());
            return has_cause.then_some(()).ok_or(format!("is {shown}, but each period has an amount"));
        }
        if !is_new || told["revision"].is_null() || self.last.get(&end_of(&told)) == Some(&told) {
            let owed =
                rows.iter().find(|&(end_ms, row)| !row["amount"].is_object() && self.last.get(end_ms) != Some(row));
            return owed.map_or(Ok(()), |(_, row)| Err(format!("owes {row}")));
        }
        let before = self.last.insert(end_of(&told), told.clone()).unwrap_or_default();
        let (next, revision) =
            (before["revision"].as_u64().map_or(0, |it| it + 1), told["revision"].as_u64().unwrap_or(0));
        let faults = [
            (rows.get(&end_of(&told)) != Some(&told), "its series has another"),
            (revision < next || (revision > next && !self.has_failed), "that is not its next revision"),
            (
                !(number(&told["amount"]) - number(&before["amount"])).agrees_with(number(&told["difference"])),
                "that is not the difference",
            ),
        ];
        faults
            .into_iter()
            .find(|fault| fault.0)
            .map_or(Ok(()), |(_, why)| Err(format!("is {told} after {before}, but {why}")))
    }
}
