//! One key of a `close`. Which statement it shows is its own choice, but each must be right, and none may stay owed.

use super::Scene;
use super::sums::Sums;
use crate::oracle::number::Number;
use crate::oracle::periods::Stated;
use crate::oracle::rules::calendar::QUARTER_MS;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{SignalId, Value};

#[derive(Clone, Default)]
pub struct Statements {
    shown: Option<Value>,
    /// By the period's end, the amount and the revision of its last statement.
    stated: BTreeMap<u64, (Number, u64)>,
    /// The periods that may have been closed as an error, which does not tell its period.
    doubted: BTreeSet<u64>,
    /// For how many waves it has shown the same while a statement was owed.
    idle_waves: usize,
    /// Nothing is owed in the quarter hour of this time, unless the amounts change.
    settled_ms: Option<u64>,
}

fn parse(shown: &Value) -> Option<(Stated, Number)> {
    let stated: Stated = serde_json::from_str(&shown.to_string()).ok()?;
    Number::of_json(&stated.amount).map(|amount| (stated, amount))
}

impl Statements {
    /// For a wave in which the right amounts are not known.
    pub fn skip(&mut self, sums: &Sums, shown: Option<&Value>) {
        self.doubted.extend(sums.amounts.keys().filter(|_| shown.is_some_and(Value::is_error)));
        self.stated.extend(shown.and_then(parse).map(|(it, amount)| (it.end_ms, (amount, it.revision))));
        (self.shown, self.settled_ms) = (shown.cloned(), None);
    }

    /// For a wave in which it shows its input's error. After that, it may show its last statement again.
    pub fn wait(&mut self, sums: &Sums, error: Option<&Value>) {
        let statement = self.shown.take();
        self.skip(sums, error);
        self.shown = statement;
    }

    pub fn follow(
        &mut self,
        scene: Scene,
        id: SignalId,
        (sums, are_new): (&Sums, bool),
        shown: Option<&Value>,
    ) -> Result<(), String> {
        let settle_after_ms = scene.facts.definitions[id.index()].form.newest().params["settle_after_ms"].as_u64();
        let due_ms = scene.now.date_ms.saturating_sub(settle_after_ms.unwrap_or(0));
        let (is_new, is_error) = (self.shown.as_ref() != shown, shown.is_some_and(Value::is_error));
        if !is_new && !are_new && self.settled_ms.is_some_and(|ms| ms / QUARTER_MS == due_ms / QUARTER_MS) {
            return Ok(());
        }
        self.settled_ms = None;
        let is_closed =
            |end_ms: u64| end_ms <= due_ms || self.stated.contains_key(&end_ms) || self.doubted.contains(&end_ms);
        let spoilt = sums.amounts.iter().filter(|(_, amount)| amount.to_value().is_none()).map(|(end_ms, _)| end_ms);
        let spoilt = Vec::from_iter(spoilt.chain(&sums.unpriced).copied().filter(|&end_ms| is_closed(end_ms)));
        self.doubted.extend(spoilt.iter().filter(|_| is_error));
        if is_new {
            (self.shown, self.idle_waves) = (shown.cloned(), 0);
            match shown.and_then(parse) {
                Some((stated, amount)) => return self.check(scene, id, sums, due_ms, stated, amount),
                None if is_error && spoilt.is_empty() => return Err("each period that is due has an amount".into()),
                None if is_error => return Ok(()),
                None => {}
            }
        }
        let is_owed = |end_ms: &u64| match self.stated.get(end_ms) {
            _ if spoilt.contains(end_ms) => !self.doubted.contains(end_ms),
            Some((stated, _)) => !sums.amount(*end_ms).agrees_with(*stated),
            None => *end_ms <= due_ms && !sums.amount(*end_ms).agrees_with(Number::ZERO),
        };
        let owed = sums.amounts.keys().chain(self.stated.keys()).copied().find(is_owed);
        let fault = owed.map(|end_ms| format!("it owes a statement of {} up to {end_ms}", sums.amount(end_ms)));
        let fault = fault.or((is_error && spoilt.is_empty()).then(|| "each period that is due has an amount".into()));
        self.settled_ms = fault.is_none().then_some(due_ms);
        // One error after another looks like no change.
        self.idle_waves = if fault.is_some() { self.idle_waves + 1 } else { 0 };
        fault.filter(|_| !is_error || self.idle_waves > spoilt.len()).map_or(Ok(()), Err)
    }

    fn check(
        &mut self,
        scene: Scene,
        id: SignalId,
        sums: &Sums,
        due_ms: u64,
        Stated { start_ms, end_ms, revision, .. }: Stated,
        amount: Number,
    ) -> Result<(), String> {
        let definition = &scene.facts.definitions[id.index()];
        let (before, period) = (self.stated.insert(end_ms, (amount, revision)), definition.period_around(end_ms - 1));
        let (next, was_doubted) = (before.map_or(0, |(_, revision)| revision + 1), self.doubted.remove(&end_ms));
        let was_closed = before.is_some() || was_doubted;
        // A period that a later calendar has done away with is stated as 0, and the first may begin with an edit.
        let is_gone = was_closed && (period.1 != end_ms || amount.is_zero());
        let is_first = start_ms > period.0 && scene.onsets.iter().any(|onset| onset.date_ms == start_ms);
        let faults = [
            (!is_gone && period != (if is_first { period.0 } else { start_ms }, end_ms), format!("is {period:?}")),
            (sums.unpriced.contains(&end_ms), "has an amount without a price".into()),
            (!sums.amount(end_ms).agrees_with(amount), format!("has {}", sums.amount(end_ms))),
            (!was_closed && end_ms > due_ms, "is not due".into()),
            (revision < next || (revision > next && !was_doubted), format!("is at revision {next}")),
        ];
        faults.into_iter().find(|fault| fault.0).map_or(Ok(()), |(_, fault)| Err(format!("that period {fault}")))
    }
}
