//! `window`, `peak` and `count`: the sum, the greatest and the number of the updates that are recent enough.

use super::kinds::{Verdict, View, says};
use super::number::Number;
use super::revised::Scope;
use super::rules::definition::Rule;
use super::rules::time::{Moment, NEVER};
use ethnum::I256;
use serde_json::Value as Json;
use std::collections::BTreeMap;
use wavefront_graph::{RuleSet, SignalId};

/// The kinds that show a function of their inputs' values.
const FUNCTIONS: [&str; 9] = ["sum", "linear", "min", "max", "sum_known", "count_known", "group_sum", "pick", "lookup"];

pub struct Recent {
    kind: Summary,
    ms: u64,
    step_ms: u64,
    /// The undated updates, which age by wave time, and the dated ones, which age by the clocks.
    axes: [Axis; 2],
    /// Until then by the clocks, it may lack updates that had expired.
    open_until_ms: u64,
    /// Until then it may say that it is unknown, since the clocks were set back.
    set_back_until_ms: u64,
    /// The new values that were no updates to it, each with its wave's time.
    jumps: Vec<(u64, Number)>,
}

enum Summary {
    Sum,
    Count,
    Greatest { empty: Number },
}

#[derive(Default)]
struct Axis {
    total: Number,
    by_time: BTreeMap<u64, Number>,
    /// By rank and time: a value, and how many updates have it.
    by_value: BTreeMap<(I256, u64), (Number, i64)>,
    /// What lay before the first had expired in the last wave, and what lay before the second in some wave.
    from_ms: (u64, u64),
}

fn rank(value: Number) -> I256 {
    match value {
        Number::Int(int) => int,
        Number::Float { value, .. } if value < 0.0 => -I256::from(value.abs().to_bits()),
        Number::Float { value, .. } => value.abs().to_bits().into(),
    }
}

/// The inputs' new values that only this wave's edit has made. That is so for a source that nobody has written to, and
/// for a function of values if it is so for all of those that have changed. For a tariff it is so unless its former
/// rates would have changed it.
fn jumps(view: &View) -> Vec<Number> {
    let (graph, facts) = (view.graph, &view.books().facts);
    if facts.before_edit.0 != view.now.wave || graph.rule_set() < RuleSet::Five {
        return Vec::new();
    }
    let has_changed = |id: SignalId| view.values[id.index()] != facts.before_edit.1[id.index()];
    let mut is_moved = Vec::new();
    for id in graph.ids().take(view.id.index()) {
        let has_moved_input = graph.inputs(id).iter().any(|input| is_moved[input.index()]);
        is_moved.push(match graph.is_source(id) {
            true => has_changed(id) && !facts.written[id.index()].touched.is_empty(),
            false if super::standard_kind(graph, id) == "tariff" => {
                let shown = Number::of(&facts.before_edit.1[id.index()]).map(rank);
                let has_moved = |rule: &Rule| matches!(rule, Rule::Tariff(it) if shown != Some(rank(it.at(view.now.date_ms).to_float_if(facts.definitions[id.index()].is_float))));
                has_changed(id) && facts.former_rules.get(&id).is_some_and(has_moved)
            }
            false => has_changed(id) && (has_moved_input || !FUNCTIONS.contains(&super::standard_kind(graph, id))),
        });
    }
    let levels = view
        .inputs()
        .iter()
        .copied()
        .filter(|&it| !graph.is_source(it) && !facts.definitions[it.index()].has_increments);
    let jumped = levels.filter(|&it| has_changed(it) && !is_moved[it.index()]);
    jumped.map(|it| Number::of(&view.values[it.index()]).unwrap_or(Number::NONE)).collect()
}

impl Recent {
    pub fn new(kind: &str, params: &Json) -> Self {
        let kind = match kind {
            "window" => Summary::Sum,
            "count" => Summary::Count,
            _ => Summary::Greatest { empty: Number::of_json(&params["empty"]).unwrap_or_default() },
        };
        let (ms, step_ms) = (params["ms"].as_u64().unwrap_or(NEVER), params["step_ms"].as_u64().unwrap_or(1));
        Self { kind, ms, step_ms, axes: Default::default(), open_until_ms: 0, set_back_until_ms: 0, jumps: Vec::new() }
    }

    pub fn inherit(&mut self, earlier: Self, now: Moment) {
        // A reading that has come ahead of its time keeps the step in which it was counted, too.
        let stepped_ms = earlier.axes[1].by_time.keys().next_back().filter(|_| self.step_ms != earlier.step_ms);
        let refilled_ms = (now.time_ms.max(now.date_ms))
            .max(stepped_ms.copied().unwrap_or(0))
            .saturating_add(self.ms.max(earlier.ms))
            .saturating_add(self.step_ms + earlier.step_ms);
        let may_lack = self.ms > earlier.ms || self.step_ms != earlier.step_ms;
        self.open_until_ms = earlier.open_until_ms.max(if may_lack { refilled_ms } else { 0 });
        (self.axes, self.set_back_until_ms, self.jumps) = (earlier.axes, earlier.set_back_until_ms, earlier.jumps);
    }

    pub fn judge(&mut self, view: &View, scope: Scope) -> Verdict {
        let from_ms = [view.now.time_ms, view.now.date_ms]
            .map(|ms| (ms + 1).saturating_sub(self.ms) / self.step_ms * self.step_ms);
        // What has expired does not return when the clocks are set back, so it is then no function of the facts.
        let returned = from_ms[1]..self.axes[1].from_ms.1;
        if !returned.is_empty() {
            self.set_back_until_ms = returned.end.saturating_add(self.ms);
        }
        for (axis, from_ms) in self.axes.iter_mut().zip(from_ms) {
            if scope == Scope::All {
                *axis = Axis { from_ms: axis.from_ms, ..Axis::default() };
            } else if from_ms < axis.from_ms.0 {
                axis.by_value.retain(|&(_, ms), _| ms >= axis.from_ms.0);
            }
            axis.from_ms = (from_ms, from_ms.max(axis.from_ms.1));
        }
        let (facts, is_float) = (&view.books().facts, view.books().facts.definitions[view.id.index()].is_float);
        if !view.is_start {
            facts.whole_updates(view.id, scope, &mut |update, is_gone| {
                let ms = if update.is_rise { update.end_ms() } else { update.at.time_ms };
                if update.at.is_dated() && returned.contains(&ms) && (is_gone || scope == Scope::All) {
                    self.open_until_ms = self.open_until_ms.max(returned.end.saturating_add(self.ms));
                }
                self.axes[usize::from(update.at.is_dated())].take(
                    &self.kind,
                    ms,
                    update.value.to_float_if(is_float),
                    is_gone,
                );
            });
            let first = if scope == Scope::All { 0 } else { self.jumps.len() };
            if !matches!(self.kind, Summary::Greatest { .. }) {
                self.jumps.extend(jumps(view).into_iter().map(|value| (view.now.time_ms, value)));
            }
            for &(ms, value) in &self.jumps[first..] {
                self.axes[0].take(&self.kind, ms, value.to_float_if(is_float), true);
            }
        }
        self.axes.iter_mut().for_each(Axis::expire);
        let is_doubted = view.witnessed.is_some_and(|shown| says(shown, "before the clocks were set back"));
        match self.kind {
            Summary::Sum if is_doubted && view.now.date_ms < self.set_back_until_ms => Verdict::Open,
            _ if view.now.date_ms.min(view.now.time_ms) < self.open_until_ms => Verdict::Open,
            Summary::Count => Verdict::Comes(self.axes[0].total + self.axes[1].total),
            Summary::Sum => view.unless_failed(0, self.axes[0].total + self.axes[1].total),
            Summary::Greatest { empty } => {
                let tops = self.axes.iter().filter_map(|axis| axis.by_value.last_key_value());
                view.unless_failed(0, tops.max_by_key(|(place, _)| **place).map_or(empty, |(_, (value, _))| *value))
            }
        }
    }
}

impl Axis {
    #[inline]
    fn take(&mut self, kind: &Summary, ms: u64, value: Number, is_gone: bool) {
        let signed = |number: Number| if is_gone { -number } else { number };
        match kind {
            Summary::Count => self.total += signed(Number::ONE),
            _ if value.is_none() => {}
            Summary::Sum => {
                *self.by_time.entry(ms).or_default() += signed(value);
                self.total += signed(value);
            }
            Summary::Greatest { .. } => {
                self.by_value.entry((rank(value), ms)).or_insert((value, 0)).1 += if is_gone { -1 } else { 1 }
            }
        }
    }

    fn expire(&mut self) {
        while let Some(oldest) = self.by_time.first_entry().filter(|oldest| *oldest.key() < self.from_ms.0) {
            self.total += -oldest.remove();
        }
        while let Some(top) = self.by_value.last_entry().filter(|top| top.get().1 <= 0 || top.key().1 < self.from_ms.0)
        {
            top.remove();
        }
    }
}
