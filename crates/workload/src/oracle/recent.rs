//! `window`, `peak` and `count`: the sum, the greatest and the number of the updates that are recent enough.

use super::kinds::{Verdict, View, says};
use super::number::Number;
use super::revised::Scope;
use super::rules::definition::Rule;
use super::rules::time::{Moment, NEVER};
use ethnum::I256;
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{RuleSet, SignalId};

/// The kinds that show a function of their inputs' values.
const FUNCTIONS: [&str; 10] =
    ["sum", "linear", "formula", "min", "max", "sum_known", "count_known", "group_sum", "pick", "lookup"];

pub struct Recent {
    kind: Summary,
    ms: u64,
    step_ms: u64,
    /// Each with the times before which it holds on either axis.
    former_steps: Vec<(u64, [u64; 2])>,
    /// All readings so far lie before this time.
    dated_until_ms: u64,
    /// The undated updates, which age by wave time, and the dated ones, which age by the clocks.
    axes: [Axis; 2],
    /// Until then by the clocks, a `peak` may lack updates that had expired.
    open_until_ms: u64,
    /// The `ms` before the edit whose first wave is yet to be judged.
    former_ms: Option<u64>,
    /// It has run by the rules of version 5.
    is_unrecorded: bool,
    clock_ms: u64,
    /// What lay before this had expired when the clocks last fell. Until it has again, a `window` may say that it is unknown.
    fell_from_ms: u64,
    /// The new values that were no updates to it, each with its wave's time.
    jumps: Vec<(u64, Number)>,
}

#[derive(Clone, Copy)]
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
    /// What the second of those was when version 5 last made the window longer.
    lengthened_ms: u64,
    /// The times of all its updates so far.
    times_ms: BTreeSet<u64>,
    /// The latest of those that had expired when `ms` last changed, unless the reactor must have read them again.
    lacking_ms: Option<u64>,
    /// The sums that have expired, by time. Only a new `ms` brings them back.
    gone: BTreeMap<u64, Number>,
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
        let (former_steps, dated_until_ms, axes, clock_ms, fell_from_ms, open_until_ms, jumps) = Default::default();
        Self {
            kind,
            ms,
            step_ms,
            former_steps,
            dated_until_ms,
            axes,
            clock_ms,
            fell_from_ms,
            open_until_ms,
            jumps,
            former_ms: None,
            is_unrecorded: false,
        }
    }

    pub fn inherit(&mut self, mut earlier: Self, now: Moment) {
        if self.step_ms != earlier.step_ms {
            earlier.former_steps.push((earlier.step_ms, [now.time_ms, earlier.dated_until_ms]));
        }
        let former_ms = earlier.former_ms.or(Some(earlier.ms));
        *self = Self { kind: self.kind, ms: self.ms, step_ms: self.step_ms, former_ms, ..earlier };
    }

    /// With a new `ms` it is right, or it names what it lacks. Version 5 may lack that silently.
    fn follow_length(&mut self, view: &View, former_ms: u64) {
        let (is_sum, is_silent) = (matches!(self.kind, Summary::Sum), view.graph.rule_set() < RuleSet::Six);
        if self.ms == former_ms || (self.ms < former_ms && (is_silent || !is_sum)) {
            return;
        }
        let listings = &view.books().facts.definitions[view.id.index()].listings;
        let is_source = |input| view.inputs().contains(&input) && view.graph.is_source(input);
        let keeps_readings = listings.iter().all(|it| is_source(it.input)) && view.doubt.kept_from_ms == 0;
        for (axis, is_read_again) in self.axes.iter_mut().zip([false, keeps_readings && !is_silent]) {
            // A `peak` that has run by version 5 has no record of what expired.
            let left_ms = match self.is_unrecorded && !is_sum {
                true => axis.from_ms.1.checked_sub(1),
                false => axis.times_ms.range(..axis.from_ms.1).next_back().copied(),
            };
            axis.lacking_ms = axis.lacking_ms.max(left_ms).filter(|_| !is_read_again);
            match is_silent {
                true => axis.lengthened_ms = if is_sum { axis.from_ms.1 } else { 0 },
                false => (axis.gone, axis.lengthened_ms) = Default::default(),
            }
        }
        if is_silent && !is_sum {
            self.open_until_ms = self.open_until_ms.max(view.now.time_ms.max(view.now.date_ms).saturating_add(self.ms));
        }
    }

    /// An update expires with the last millisecond of its step.
    fn place(&self, ms: u64, axis: usize) -> u64 {
        let step_ms = self.former_steps.iter().find(|it| ms < it.1[axis]).map_or(self.step_ms, |it| it.0);
        (ms / step_ms + 1) * step_ms - 1
    }

    /// A window that version 5 made longer may lack the oldest of what its former length left out.
    fn sum(&self, shown: Option<Number>) -> Number {
        let [undated, dated] = &self.axes;
        let mut all = undated.totals().flat_map(|one| dated.totals().map(move |other| one + other));
        all.find(|sum| shown.is_none_or(|shown| sum.agrees_with(shown))).unwrap_or(undated.total + dated.total)
    }

    pub fn judge(&mut self, view: &View, scope: Scope) -> Verdict {
        self.is_unrecorded |= view.graph.rule_set() < RuleSet::Six;
        self.former_ms.take().into_iter().for_each(|former_ms| self.follow_length(view, former_ms));
        let from_ms = [view.now.time_ms, view.now.date_ms].map(|ms| (ms + 1).saturating_sub(self.ms));
        if std::mem::replace(&mut self.clock_ms, view.now.date_ms) > view.now.date_ms {
            self.fell_from_ms = self.axes[1].from_ms.1;
        }
        // What has expired does not return when the clocks are set back, so a `peak` is then no function of the facts.
        let returned = from_ms[1]..self.axes[1].from_ms.1;
        for (axis, from_ms) in self.axes.iter_mut().zip(from_ms) {
            if scope == Scope::All {
                axis.clear(from_ms);
            } else if from_ms < axis.from_ms.0 {
                axis.by_value.retain(|&(_, ms), _| ms >= axis.from_ms.0);
            }
            axis.from_ms = (from_ms, from_ms.max(axis.from_ms.1));
        }
        let (facts, is_float) = (&view.books().facts, view.books().facts.definitions[view.id.index()].is_float);
        if !view.is_start {
            facts.whole_updates(view.id, scope, &mut |update, is_gone| {
                let ms = if update.is_rise { update.end_ms() } else { update.at.time_ms };
                let (axis, is_peak) =
                    (usize::from(update.at.is_dated()), matches!(self.kind, Summary::Greatest { .. }));
                if update.at.is_dated() {
                    self.dated_until_ms = self.dated_until_ms.max(ms + 1);
                    if is_peak && returned.contains(&ms) && (is_gone || scope == Scope::All) {
                        self.open_until_ms = self.open_until_ms.max(returned.end.saturating_add(self.ms));
                    }
                }
                let ms = self.place(ms, axis);
                self.axes[axis].take(&self.kind, ms, update.value.to_float_if(is_float), is_gone);
            });
            let first = if scope == Scope::All { 0 } else { self.jumps.len() };
            if !matches!(self.kind, Summary::Greatest { .. }) {
                let ms = self.place(view.now.time_ms, 0);
                self.jumps.extend(jumps(view).into_iter().map(|value| (ms, value)));
            }
            for &(ms, value) in &self.jumps[first..] {
                self.axes[0].take(&self.kind, ms, value.to_float_if(is_float), true);
            }
        }
        self.axes.iter_mut().for_each(Axis::expire);
        let is_doubted = view.witnessed.is_some_and(|shown| says(shown, "before the clocks were set back"));
        let may_lack = self.axes.iter().any(|axis| axis.lacking_ms.is_some_and(|ms| ms >= axis.from_ms.0));
        match self.kind {
            _ if may_lack && view.witnessed.is_some_and(|shown| says(shown, "before its `ms` changed")) => {
                Verdict::Open
            }
            Summary::Sum if is_doubted && from_ms[1] < self.fell_from_ms => Verdict::Open,
            _ if view.now.date_ms.min(view.now.time_ms) < self.open_until_ms => Verdict::Open,
            Summary::Count => Verdict::Comes(self.axes[0].total + self.axes[1].total),
            Summary::Sum => view.unless_failed(0, self.sum(view.witnessed.and_then(Number::of))),
            Summary::Greatest { empty } => {
                let tops = self.axes.iter().filter_map(|axis| axis.by_value.last_key_value());
                view.unless_failed(0, tops.max_by_key(|(place, _)| **place).map_or(empty, |(_, (value, _))| *value))
            }
        }
    }
}

impl Axis {
    /// Before it takes all updates again.
    fn clear(&mut self, from_ms: u64) {
        self.gone = self.gone.split_off(&from_ms);
        self.by_time = self.gone.iter().map(|(&ms, &sum)| (ms, -sum)).collect();
        self.total = self.by_time.values().copied().sum();
        self.by_value.clear();
    }

    /// With ever fewer of the times that a shorter length has left out.
    fn totals(&self) -> impl Iterator<Item = Number> {
        let left_out = self.by_time.range(..self.lengthened_ms).scan(self.total, |total, (_, &sum)| {
            *total += -sum;
            Some(*total)
        });
        std::iter::once(self.total).chain(left_out)
    }

    #[inline]
    fn take(&mut self, kind: &Summary, ms: u64, value: Number, is_gone: bool) {
        let signed = |number: Number| if is_gone { -number } else { number };
        if !matches!(kind, Summary::Count) {
            self.times_ms.insert(ms);
        }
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
            let (ms, sum) = oldest.remove_entry();
            *self.gone.entry(ms).or_default() += sum;
            self.total += -sum;
        }
        while let Some(top) = self.by_value.last_entry().filter(|top| top.get().1 <= 0 || top.key().1 < self.from_ms.0)
        {
            top.remove();
        }
    }
}
