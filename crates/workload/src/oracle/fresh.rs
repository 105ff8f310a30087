//! The `fresh` and `stale` kinds, and `rate`: the meters that have been heard of lately.

use super::kinds::{Verdict, View};
use super::number::Number;
use super::rules::Facts;
use super::rules::readings::Entry;
use super::rules::time::NEVER;
use serde_json::{Value as Json, json};
use wavefront_graph::{Data, Graph, RuleSet, SignalId, Value};

pub const KINDS: [&str; 6] = ["fresh", "fresh_sum", "fresh_keys", "stale_keys", "stale_count", "rate"];
const STALE_LISTED_MAX: usize = 100;

pub struct Freshness {
    kind: String,
    ms: u64,
    per_ms: u64,
    /// When each that it has lived through began and ended.
    outages: Vec<(u64, u64)>,
    /// Its last sum, if that is known: `Some(None)` after an error.
    shown: Option<Option<Number>>,
}

struct Heard {
    input: usize,
    key: u64,
    is_fresh: bool,
    /// Whether it would be stale if outages counted.
    is_overdue: bool,
    is_retired: bool,
    value: Number,
    span_ms: u64,
}

/// The signals whose keys are the meters of this input.
fn leaves<'a>(graph: &'a Graph, facts: &Facts, input: &'a SignalId) -> &'a [SignalId] {
    let is_metered = facts.definitions[input.index()].form.newest().metering().is_some();
    if is_metered { graph.inputs(*input) } else { std::slice::from_ref(input) }
}

/// The signals whose meters' ages some reactor asks for.
pub fn watched(graph: &Graph, facts: &Facts) -> Vec<SignalId> {
    let inputs = graph.ids().filter(|&id| KINDS.contains(&graph.kind(id))).flat_map(|id| graph.inputs(id));
    inputs.flat_map(|input| leaves(graph, facts, input)).copied().collect()
}

fn stands_alone(graph: &Graph, id: SignalId) -> bool {
    graph.ids().filter(|&it| !graph.is_source(it) && graph.inputs(it).contains(&id)).all(|reader| {
        let is_alarm = ["threshold", "formula"].contains(&graph.kind(reader)) && graph.value_type(reader) == bool::TYPE;
        let delays_ms =
            ["on_delay_ms", "off_delay_ms"].map(|it| super::params(graph, reader)[it].as_u64().unwrap_or(0));
        graph.inputs(reader).len() == 1
            && graph.kind(reader) != "model"
            && delays_ms == [0; 2]
            && (is_alarm || stands_alone(graph, reader))
    })
}

impl Freshness {
    pub fn new(kind: &str, params: &Json) -> Option<Self> {
        let (ms, per_ms) = (params["ms"].as_u64().unwrap_or(NEVER), params["per_ms"].as_u64().unwrap_or(3_600_000));
        KINDS.contains(&kind).then(|| Self { kind: kind.into(), ms, per_ms, outages: Vec::new(), shown: None })
    }

    pub fn inherit(&mut self, earlier: Self) {
        self.outages = earlier.outages;
    }

    fn is_fresh(&self, heard_ms: u64, now_ms: u64) -> bool {
        let outages_ms: u64 =
            self.outages.iter().map(|&(from_ms, to_ms)| to_ms.saturating_sub(from_ms.max(heard_ms))).sum();
        now_ms - heard_ms - outages_ms < self.ms
    }

    /// Behind a `register` or an `energy`, they are those of its present inputs. `None` if it cannot tell of all.
    fn meters(&self, view: &View) -> Option<Vec<Heard>> {
        let (facts, mut meters) = (&view.books().facts, Vec::new());
        for (input, id) in view.inputs().iter().enumerate() {
            let metering = facts.definitions[id.index()].form.newest().metering();
            for &leaf in leaves(view.graph, facts, id) {
                let written = &facts.written[leaf.index()];
                (view.graph.is_source(leaf) && !written.has_straggler).then_some(())?;
                for (&key, meter) in &written.meters {
                    let mut counting = meter.entries.items().iter().filter(|entry| entry.counts);
                    let Some(last) = counting.clone().next_back() else { continue };
                    let track = metering.and_then(|it| meter.track(it));
                    let value = track.map_or(last.number(), |track| Some(track.newest)).unwrap_or_default();
                    let (is_retired, span_ms) = track.map_or((false, 0), |track| (track.is_retired, track.newest_ms));
                    let now_ms = view.now.time_ms;
                    let is_fresh = counting.clone().rev().any(|it| self.is_fresh(it.heard_ms(), now_ms));
                    // Once another has been withdrawn, a reading that came early may count from its date.
                    let has_withdrawn = || meter.entries.items().iter().any(|it| it.due_ms != NEVER && !it.counts);
                    let is_early = |it: &Entry| {
                        it.due_ms < it.end_ms()
                            && self.is_fresh(it.end_ms().saturating_add_signed(view.now.skew_ms()).min(now_ms), now_ms)
                    };
                    (is_fresh || !counting.any(is_early) || !has_withdrawn()).then_some(())?;
                    // What an expired reading has added is known only if it has been the last ever since.
                    let is_uncovered = meter.has_expired(last) && meter.entries.items().last() != Some(last);
                    let needs_amount = metering.is_some() && ["fresh_sum", "rate"].contains(&&*self.kind);
                    (!is_fresh || !is_uncovered || !needs_amount).then_some(())?;
                    let is_overdue =
                        meter.entries.items().iter().filter(|it| it.counts).all(|it| now_ms - it.heard_ms() >= self.ms);
                    meters.push(Heard { input, key, is_fresh, is_overdue, is_retired, value, span_ms });
                }
            }
        }
        meters.sort_by_key(|meter| (meter.input, meter.key));
        Some(meters)
    }

    pub fn judge(&mut self, view: &View) -> Verdict {
        let verdict = self.verdict(view);
        self.shown = match verdict {
            Verdict::Comes(sum) => Some(Some(sum)),
            Verdict::Is(_) => Some(None),
            _ => None,
        };
        verdict
    }

    /// While a meter is overdue, a sum stands only if it is as it was, and nothing is added to it.
    fn held(&self, view: &View, present: Verdict) -> Verdict {
        match self.shown.filter(|_| stands_alone(view.graph, view.id)) {
            Some(Some(sum)) if matches!(present, Verdict::Comes(it) if it.as_f64() == sum.as_f64()) => present,
            None if self.shown.is_none() && stands_alone(view.graph, view.id) => Verdict::Open,
            _ => Verdict::Is(view.error("a meter has had no fresh reading since an outage of the cluster")),
        }
    }

    fn verdict(&mut self, view: &View) -> Verdict {
        if view.is_start {
            self.outages.clone_from(&view.books().outages);
        }
        let (now_ms, outage_ms) = (view.now.time_ms, if view.is_start { 0 } else { view.time.outage_ms });
        self.outages.extend((outage_ms > 0).then(|| (now_ms - outage_ms, now_ms)));
        // The oracle does not follow ages across very many outages.
        let Some(meters) = (self.outages.len() <= 64 && !view.is_start).then(|| self.meters(view)).flatten() else {
            return Verdict::Open;
        };
        let are_all_retired = !meters.is_empty() && meters.iter().all(|meter| meter.is_retired);
        let in_service = meters.into_iter().filter(|meter| !meter.is_retired);
        let (fresh, stale): (Vec<_>, Vec<_>) = in_service.partition(|meter| meter.is_fresh);
        let count = |count: usize| Verdict::Is(Value::Int(count as i64));
        let present = match self.kind.as_str() {
            "fresh" => count(fresh.chunk_by(|one, next| one.input == next.input).count()),
            "fresh_keys" => count(fresh.len()),
            "stale_count" => count(stale.len()),
            "fresh_sum" | "rate" if are_all_retired => Verdict::Comes(Number::ZERO),
            "rate" => {
                let rate = |it: &Heard| Number::from(it.value.as_f64() * self.per_ms as f64 / it.span_ms as f64);
                let sum = fresh.iter().filter(|meter| meter.span_ms > 0).map(rate).reduce(|sum, rate| sum + rate);
                sum.map_or_else(|| Verdict::Is(view.error(wavefront_graph::Error::missing())), Verdict::Comes)
            }
            "fresh_sum" if fresh.is_empty() => Verdict::Is(view.error(wavefront_graph::Error::missing())),
            "fresh_sum" => Verdict::Comes(fresh.iter().map(|meter| meter.value).sum()),
            _ => {
                let listed =
                    stale.iter().take(STALE_LISTED_MAX).map(|it| (view.graph.name(view.inputs()[it.input]), it.key));
                Verdict::Is(Value::Json(
                    json!({"count": stale.len(), "meters": Vec::from_iter(listed)}).to_string().into(),
                ))
            }
        };
        let is_overdue = view.graph.rule_set() >= RuleSet::Seven && fresh.iter().any(|it| it.is_overdue);
        if is_overdue && ["fresh_sum", "rate"].contains(&&*self.kind) { self.held(view, present) } else { present }
    }
}
