//! The graphs that a run goes through, one after the other.

use crate::Error;
use crate::random::Random;
use crate::scenario::GraphChange;
use crate::time::unix_ms;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_core::Apply;
use wavefront_graph::{Edit, Graph, GraphSpec, Kept, Merge, ReactorSpec, SignalId, SourceSpec};
use wavefront_workload::{Accounts, KeyedAccounts, billing, formulas};

/// A source that drawn changes add and remove in turn. The last graph has it.
const SPARE_NAME: &str = "sim/spare";
/// Clients know sources by their numbers in the first graph, which does not have the spare.
pub(crate) const SPARE: SignalId = SignalId(u32::MAX);

const MISFIT_DRAWS_MAX: usize = 20;
const MISFIT_BACK_MS: u64 = 3_600_000;

/// Who draws the changes.
#[derive(Clone, Copy)]
pub(crate) enum Editor {
    Accounts(Accounts),
    Keyed(KeyedAccounts),
    /// It knows nothing of the graph.
    Any,
}

/// The holder of the token that changes are made with.
pub(crate) const OPERATOR: &str = "operator";

pub(crate) struct Editions {
    /// Each with its id, from the first on.
    pub graphs: Vec<(Arc<Graph>, u64)>,
    /// The request for each but the first. It drops all state that it must.
    applies: Vec<Apply>,
    /// The edit and the `from_ms` of each of those.
    pub edits: Vec<(Edit, Option<u64>)>,
    /// A request to try before the first. Every cluster must refuse it for its date.
    pub misfit: Option<Apply>,
    /// The names that only later graphs have. Every sink asks for them too.
    pub later_names: BTreeSet<String>,
    has_keyed: bool,
}

impl Editions {
    pub fn new(
        first: &Arc<Graph>,
        changes: &[GraphChange],
        (has_dates, editor): (bool, Editor),
        random: &mut Random,
    ) -> Result<Self, Error> {
        let identify = |graph: Arc<Graph>| (graph.clone(), Apply::id_of(&graph));
        let (mut applies, mut edits) = (vec![], vec![]);
        let (mut graphs, mut later_names) = (vec![identify(first.clone())], BTreeSet::new());
        for (number, change) in changes.iter().enumerate() {
            let (old, base) = &graphs[number];
            let from_ms = change.from.map(|from| unix_ms(0).saturating_add_signed((from * 1e3) as i64));
            let graph = match &change.file {
                Some(file) => Graph::new(&GraphSpec::load(file)?, first.kinds())?,
                None => {
                    let has_spare = (changes.len() - number) % 2 == 1;
                    let mut drawn = std::iter::repeat_with(|| draw(old, number, has_spare, editor, random));
                    let is_fair = |new: &Graph| {
                        let edited = old.edited_from(&old.edit_to(new), from_ms);
                        !(has_dates && adds_a_forgetful_price(old, new))
                            && edited.is_ok_and(|edited| !is_refused(old, &edited.graph, u64::MAX, true))
                    };
                    drawn.find(is_fair).expect("the draws never end")
                }
            };
            let names = graph.ids().map(|id| graph.name(id).to_string());
            later_names.extend(names.filter(|name| first.find(name).is_none()));
            let edit = old.edit_to(&graph);
            let edited = old.edited_from(&edit, from_ms)?;
            if edited.plan.is_empty() {
                return Err(Error::Scenario(format!("change {} leaves the graph as it is", number + 1)));
            }
            assert!(edited.graph.plan_change(&graph).is_empty(), "the edit leads to the graph that it was made for");
            applies.push(Apply::new(*base, &edit, &edited, edited.plan.drops_state.clone()));
            edits.push((edit, from_ms));
            graphs.push(identify(Arc::new(edited.graph)));
        }
        let has_keyed =
            graphs.iter().any(|(graph, _)| graph.has_keys() || graph.ids().any(|id| graph.value_type(id).is_keyed()));
        Ok(Self { graphs, applies, edits, misfit: None, later_names, has_keyed })
    }

    /// Whether every graph that has this source does.
    pub fn all_take_estimates(&self, source: &str) -> bool {
        self.graphs.iter().all(|(graph, _)| graph.find(source).is_none_or(|id| graph.takes_estimates(id)))
    }

    /// The request for this edition, with another date if one is given.
    pub fn apply(&self, edition: usize, from_ms: Option<u64>) -> Apply {
        let (drawn, (old, base)) = (&self.applies[edition - 1], &self.graphs[edition - 1]);
        let (edit, _) = &self.edits[edition - 1];
        let edited = from_ms.and_then(|_| old.edited_from(edit, from_ms).ok());
        edited.map_or_else(|| drawn.clone(), |edited| Apply::new(*base, edit, &edited, drawn.drop_state.clone()))
    }

    /// Few of the drawn changes are such. For a later graph, the answer would depend on when the earlier changes came.
    pub fn draw_misfit(&mut self, editor: Editor, random: &mut Random) {
        let (old, base) = &self.graphs[0];
        self.misfit = (0..MISFIT_DRAWS_MAX).find_map(|_| {
            let edit = old.edit_to(&draw(old, self.graphs.len(), false, editor, random));
            let (dated, undated) =
                (old.edited_from(&edit, Some(unix_ms(0) - MISFIT_BACK_MS)).ok()?, old.edited_from(&edit, None).ok()?);
            // What holds only from the edit's wave is past at the end of time, but not for a cluster.
            let is_for_date = |is_used| {
                is_refused(old, &dated.graph, unix_ms(0), is_used)
                    && !is_refused(old, &undated.graph, u64::MAX, is_used)
            };
            (is_for_date(false) && is_for_date(true))
                .then(|| Apply::new(*base, &edit, &dated, dated.plan.drops_state.clone()))
        });
    }

    pub fn name(&self, signal: SignalId) -> &str {
        if signal == SPARE { SPARE_NAME } else { self.graphs[0].0.name(signal) }
    }

    /// The keys that a reader of these signals names. Readers differ, and their keys overlap.
    pub fn keys_of_reader(&self, signals: &[SignalId]) -> Vec<u64> {
        let number = signals.iter().map(|signal| u64::from(signal.0)).sum::<u64>();
        let count = if self.has_keyed { number as usize / 2 % 4 } else { 0 };
        [number % 3, 3 + number % 11, u64::MAX].into_iter().take(count).collect()
    }

    pub fn adds_an_invoice(&self, edition: usize) -> bool {
        let (old, new) = (&self.graphs[edition - 1].0, &self.graphs[edition].0);
        new.ids().any(|id| new.kind(id) == "invoice" && new.predecessor(id, old).is_none())
    }

    pub fn has_spare(&self, edition: usize) -> bool {
        self.graphs[edition].0.find(SPARE_NAME).is_some()
    }
}

/// Some dates are refused however much is kept, as for a signal that the edit replaces.
fn is_refused(old: &Graph, edited: &Graph, time_ms: u64, has_updates: bool) -> bool {
    edited.judge(old, time_ms, |_| Kept { has_updates, ..Kept::default() }).is_err()
}

/// Whether the price of a bill that stays gains a source with a short memory, which would mostly leave that bill unknown.
fn adds_a_forgetful_price(old: &Graph, new: &Graph) -> bool {
    /// `None` if the price is no formula.
    fn sources(graph: &Graph, price: SignalId) -> Option<BTreeSet<SignalId>> {
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![price]);
        while let Some(id) = unvisited.pop() {
            let is_part = if graph.is_source(id) { graph.merge(id) != Merge::Sum } else { graph.is_stateless(id) };
            unvisited.extend(if found.insert(is_part.then_some(id)?) { graph.inputs(id) } else { &[] });
        }
        Some(found.into_iter().filter(|&id| graph.is_source(id)).collect())
    }
    let of_bill = |graph: &Graph, bill| sources(graph, graph.inputs(bill)[0]).unwrap_or_default();
    new.ids().filter(|&id| new.kind(id) == "bill" && !new.has_own_kind(id)).any(|id| {
        let Some(kept) = new.predecessor(id, old).map(|was| of_bill(old, was)) else { return false };
        let is_added = |source| new.predecessor(source, old).is_some_and(|was| !kept.contains(&was));
        of_bill(new, id).into_iter().any(|source| is_added(source) && new.options(source).remember.is_some())
    })
}

fn draw(graph: &Graph, number: usize, has_spare: bool, editor: Editor, random: &mut Random) -> Graph {
    loop {
        let mut spec = graph.to_spec();
        let aside = Vec::from_iter(
            spec.reactors.extract_if(.., |it| !matches!(editor, Editor::Any) && it.name.starts_with("sim/")),
        );
        for step in 0..random.random_range(1..=6) {
            match editor {
                Editor::Accounts(accounts) => accounts.change(&mut spec, &format!("{number}/{step}"), random),
                Editor::Keyed(accounts) => accounts.change(&mut spec, &format!("{number}/{step}"), random),
                Editor::Any => mutate(graph, &mut spec, format!("sim/added/{number}/{step}"), random),
            }
        }
        if aside.iter().any(|it| it.kind == "invoice") && random.random() {
            billing::add_invoice(&mut spec, &format!("sim/invoice/added/{number}"), random);
        }
        spec.reactors.extend(aside);
        spec.sources.retain(|source| source.name != SPARE_NAME);
        spec.reactors.retain(|reactor| !reactor.name.starts_with(SPARE_NAME));
        if has_spare {
            spec.sources.push(source(SPARE_NAME.into()));
            spec.reactors.push(reactor(format!("{SPARE_NAME}/total"), "total", vec![SPARE_NAME.into()]));
        }
        // This one makes every graph differ from all others, and shifts every reactor's number.
        spec.sources.insert(0, source(format!("sim/added/{number}")));
        // A mutation may spoil an earlier one.
        if let Ok(graph) = Graph::new(&spec, graph.kinds()) {
            return graph;
        }
    }
}

fn mutate(graph: &Graph, spec: &mut GraphSpec, new_name: String, random: &mut Random) {
    const KINDS: [&str; 6] = ["sum", "max", "total", "count", "digest", "window"];
    let is_int = |id: &SignalId| graph.value_type(*id).name() == "int";
    let is_fair = |id: &SignalId| !["sim/hostile", SPARE_NAME].iter().any(|own| graph.name(*id).starts_with(own));
    let int_before = |end: usize, random: &mut Random| {
        graph.ids().take(end).filter(is_int).filter(is_fair).choose(random).map(|id| graph.name(id).to_string())
    };
    let Some(id) = graph.ids().skip(graph.source_count()).filter(is_fair).choose(random) else { return };
    let Some(place) = spec.reactors.iter().position(|reactor| graph.find(&reactor.name) == Some(id)) else { return };
    let (kind, chosen) = (*KINDS.choose(random).expect("there are kinds"), &mut spec.reactors[place]);
    match random.random_range(0..6) {
        0 => {
            let inputs = (0..3).filter_map(|_| int_before(graph.len(), random)).collect();
            spec.reactors.insert(place, reactor(new_name, kind, inputs));
        }
        1 if graph.readers(id).is_empty() => _ = spec.reactors.remove(place),
        1 | 2 => {
            let ints = chosen.inputs.iter_mut().filter(|input| graph.find(input).as_ref().is_some_and(is_int));
            if let (Some(input), Some(other)) = (ints.choose(random), int_before(id.index(), random)) {
                // Increments are not what a meter shows.
                if graph.kind(id) != "register" || graph.find(&other).is_some_and(|other| graph.is_source(other)) {
                    *input = other;
                }
            }
        }
        3 => match (chosen.kind.as_str(), is_int(&id) || graph.kind(id) == "threshold") {
            ("linear", true) => chosen.params["offset"] = random.random_range(-9..9).into(),
            ("tariff", true) => chosen.params["price"] = random.random_range(1..50).into(),
            ("window", true) => chosen.params["ms"] = random.random_range(1..3_000).into(),
            ("digest", true) => chosen.params = json!({"rounds": random.random_range(1..4)}),
            ("threshold", true) => (chosen.params["on_above"], chosen.params["off_below"]) = (10.into(), (-10).into()),
            ("formula" | "model", _) if chosen.name.contains("/formula") => {
                chosen.params = formulas::params(chosen, random)
            }
            _ => {}
        },
        4 if is_int(&id) && graph.inputs(id).iter().all(is_int) => {
            *chosen = reactor(chosen.name.clone(), kind, chosen.inputs.clone());
        }
        _ => {
            let Some(source) = spec.sources.iter_mut().filter(|it| it.value_type == "int").choose(random) else {
                return;
            };
            match random.random_ratio(1, 3) {
                true => source.merge = *[Merge::Last, Merge::Sum, Merge::SumByKey].choose(random).expect("three"),
                false => source.initial = random.random_range(-99..99).into(),
            }
        }
    }
}

fn source(name: String) -> SourceSpec {
    SourceSpec::new(name, "int", Merge::Sum, 7.into())
}

fn reactor(name: String, kind: &str, inputs: Vec<String>) -> ReactorSpec {
    let params = if kind == "window" { json!({"ms": 700}) } else { json!(null) };
    ReactorSpec { name, kind: kind.into(), per: None, inputs, params }
}
