//! Plays a case, and compares every wave.

use crate::case::{Case, Step};
use crate::refusals::History;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Blueprint, Engine, Forerunner, Graph, Kinds, SignalId, SignalState, Update, Value, WaveTime};
use wavefront_workload::{Oracle, edited_engine, whole_engine};

#[derive(Clone, Default)]
pub struct Failure {
    /// Shrinking keeps this.
    pub sort: String,
    pub detail: String,
}

/// `judged`, `open`, `errors` and `floats` count the values of reactors in waves.
#[derive(Debug, Default)]
pub struct Figures {
    pub cases: u64,
    pub judged: u64,
    pub open: u64,
    pub errors: u64,
    pub floats: u64,
    pub changes: u64,
    pub set_aside: u64,
    pub edits: u64,
    pub refused: u64,
    pub invoices: u64,
}

impl Figures {
    pub fn plus(self, other: Self) -> Self {
        let Self { cases, judged, open, errors, floats, changes, set_aside, edits, refused, invoices } = other;
        Self {
            cases: self.cases + cases,
            judged: self.judged + judged,
            open: self.open + open,
            errors: self.errors + errors,
            floats: self.floats + floats,
            changes: self.changes + changes,
            set_aside: self.set_aside + set_aside,
            edits: self.edits + edits,
            refused: self.refused + refused,
            invoices: self.invoices + invoices,
        }
    }
}

thread_local! {
    /// It is set while a case is played.
    static PANIC: RefCell<Option<Failure>> = const { RefCell::new(None) };
    static KINDS: Kinds = Kinds::standard();
}

pub fn note_panic(panic: &std::panic::PanicHookInfo) {
    let place = panic.location().map(ToString::to_string).unwrap_or_default();
    let failure =
        Failure { sort: format!("panic at {place}"), detail: panic.payload_as_str().unwrap_or_default().into() };
    PANIC.with_borrow_mut(|noted| noted.as_mut().map_or_else(|| eprintln!("{panic}"), |noted| *noted = failure));
}

pub fn require(holds: bool, sort: impl FnOnce() -> (String, String)) -> Result<(), Failure> {
    (!holds).then(sort).map_or(Ok(()), |(sort, detail)| Err(Failure { sort, detail }))
}

pub fn require_no_fault(oracle: &Oracle, wave: u64) -> Result<(), Failure> {
    let (sort, detail) = oracle.fault().and_then(|fault| fault.split_once("; ")).unwrap_or_default();
    require(oracle.fault().is_none(), || (sort.into(), format!("in wave {wave}, {detail}")))
}

/// The graph in engines that each own a run of its signals.
struct Cut(Vec<(Vec<SignalId>, Engine)>);

impl Cut {
    fn new(graph: &Arc<Graph>, len: usize, mut saved: impl FnMut(SignalId) -> Option<SignalState>) -> Self {
        let start = |owned: &[_]| (owned.to_vec(), Engine::new(graph.clone(), owned, &mut saved).unwrap());
        Self(Vec::from_iter(graph.ids()).chunks(len).map(start).collect())
    }

    /// From the states that their owners save. As in a cluster, what replaces a price is started in one engine.
    fn restore(&mut self, old: &Graph, whole: &Engine, len: usize) {
        let owned = |(owned, engine): &(Vec<_>, Engine)| {
            Vec::from_iter(engine.save().into_iter().filter(|(id, _)| owned.contains(id)))
        };
        let saved = BTreeMap::from_iter(self.0.iter().flat_map(owned));
        let graph = whole.graph();
        let started = |id| whole.save().into_iter().find(|(saved, _)| *saved == id).map(|(_, state)| state);
        let mut state = |id| match graph.replaced_price(id, old) {
            Some(_) => started(id),
            None => saved.get(&graph.predecessor(id, old)?).cloned(),
        };
        // An engine that takes over from another needs a state for every signal.
        let is_complete = graph.ids().all(|id| graph.predecessor(id, old).is_some());
        let mut forerunners = std::mem::take(&mut self.0).into_iter().filter(|_| is_complete);
        for owned in Vec::from_iter(graph.ids()).chunks(len) {
            let (mut before, was) = (forerunners.next(), &|id| graph.predecessor(id, old));
            let forerunner = before.as_mut().map(|(_, engine)| Forerunner { engine, was });
            let engine = Blueprint::new(graph.clone(), owned).unwrap().start(&mut state, forerunner);
            self.0.push((owned.to_vec(), engine.unwrap()));
        }
    }

    fn run(&mut self, wave: u64, time: WaveTime, updates: &[Update]) {
        let (mut values, mut passed) = (Vec::<(SignalId, Value)>::new(), Vec::new());
        for (owned, engine) in &mut self.0 {
            write(engine, wave, time, updates);
            for (id, value) in &values {
                engine
                    .slot(*id)
                    .filter(|_| !engine.graph().is_source(*id))
                    .into_iter()
                    .for_each(|slot| engine.import(slot, value.clone()));
            }
            for (id, news) in passed.iter().cloned() {
                if let Some(slot) = engine.slot(id) {
                    engine.import_passed(slot, news);
                }
            }
            engine.run(&mut |id, value| values.extend(owned.contains(&id).then(|| (id, value.clone()))));
            passed.extend_from_slice(engine.passed_on());
        }
    }
}

pub fn write(engine: &mut Engine, wave: u64, time: WaveTime, updates: &[Update]) {
    engine.begin(wave, time);
    for update in updates {
        engine.slot(update.source).into_iter().for_each(|slot| engine.write_update(slot, update.clone()));
    }
}

struct Players {
    oracle: Oracle,
    plain_oracle: Option<Oracle>,
    twin: Engine,
    cut: Cut,
    cut_len: usize,
    figures: Figures,
    history: History,
}

/// Gives the last value of each running total too.
pub fn play(case: &Case) -> Result<(Figures, Vec<(String, Value)>), Failure> {
    let play = || {
        if !case.graph.keys.is_empty() {
            return crate::invoices::play_with_keys(case).map(|figures| (figures, Vec::new()));
        }
        let graph = KINDS.with(|kinds| Graph::new(&case.graph, kinds));
        let graph = Arc::new(graph.map_err(|error| Failure { sort: "graph".into(), detail: error.to_string() })?);
        let mut players = Players {
            oracle: Oracle::new(graph.clone()),
            plain_oracle: (!case.is_long).then(|| Oracle::new(graph.clone()).without_shortcuts()),
            twin: whole_engine(&graph),
            cut: Cut::new(&graph, case.cut_len, |_| None),
            cut_len: case.cut_len,
            figures: Figures::default(),
            history: History::of(&graph),
        };
        let mut time = WaveTime::default();
        for (wave, step) in (1..).zip(&case.waves) {
            time = time.then(step.time_ms, step.time_ms - step.behind_ms);
            time.outage_ms *= u64::from(step.follows_outage);
            players.prepare(wave, time, step)?;
            players.run(wave, time, step)?;
        }
        let (oracle, graph) = (&players.oracle, players.oracle.graph());
        let totals = graph.ids().filter(|&id| graph.is_total(id) || graph.kind(id) == "so_far");
        let totals = totals
            .filter(|&id| !graph.value_type(id).is_keyed())
            .map(|id| (graph.name(id).into(), oracle.value(id).clone()));
        let ([judged, open], has_all_edits) = (oracle.verdicts(), players.figures.refused == 0);
        let set_aside = graph.ids().take(graph.source_count()).filter_map(|id| oracle.set_aside(id)).sum();
        Ok((
            Figures { cases: 1, judged, open, set_aside, invoices: oracle.invoices_judged(), ..players.figures },
            totals.filter(|_| has_all_edits).collect(),
        ))
    };
    PANIC.set(Some(Failure::default()));
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(play)).unwrap_or(Err(PANIC.take().unwrap_or_default()))
}

impl Players {
    fn prepare(&mut self, wave: u64, time: WaveTime, step: &Step) -> Result<(), Failure> {
        let graph = self.oracle.graph().clone();
        if step.restores {
            let saved = BTreeMap::from_iter(self.twin.save());
            for (id, state) in self.oracle.witness().unwrap().save() {
                let detail = || format!("twins save {} differently before wave {wave}", graph.name(id));
                require(saved.get(&id) == Some(&state), || (format!("state of {}", graph.kind(id)), detail()))?;
            }
            self.twin =
                Engine::new(graph.clone(), &Vec::from_iter(graph.ids()), &mut |id| saved.get(&id).cloned()).unwrap();
            self.cut.restore(&graph, &self.twin, self.cut_len);
        }
        let is_valid =
            |(edit, from_ms): &&(_, _)| graph.edited_from(edit, *from_ms).is_ok_and(|edited| !edited.plan.is_empty());
        let Some((edit, from_ms)) = step.edit.as_ref().filter(is_valid) else { return Ok(()) };
        let from_ms = &crate::invoices::advised_date(&self.twin, edit, *from_ms, wave, time);
        let edited = graph.edited_from(edit, *from_ms).unwrap();
        if let Err(refusal) = self.oracle.edit(edit, *from_ms, wave, time) {
            self.figures.refused += 1;
            let plan = &edited.plan;
            let drops_signals = !plan.removed.is_empty() || !plan.replaced.is_empty();
            // A price that goes by the waves has no values from before the edit that adds it.
            let lacks_waves = plan.added.iter().any(|name| refusal.contains(&format!("{name:?} goes by the waves")));
            // A `window`, `peak` or `count` is never rewired from before the clocks.
            let is_set_back = refusal.contains("have been set back");
            let date_ms = from_ms.unwrap_or(time.clock_ms()).max(if is_set_back { time.clock_ms() } else { 0 });
            let is_fair =
                date_ms < time.time_ms && (drops_signals || lacks_waves || date_ms < self.oracle.kept_from_ms());
            let may_have_other_inputs =
                self.figures.edits > 0 || drops_signals || plan.rewired.len() + plan.added.len() > 0;
            let splits_a_period = may_have_other_inputs && refusal.contains("a period keeps its inputs");
            let is_recorded = self.oracle.confirms_price_by_waves(&refusal, plan);
            let is_replacement = is_recorded || self.history.justifies(&refusal, &graph, &edited);
            return require(
                is_fair || splits_a_period || is_replacement || self.oracle.confirms_misfit(&refusal, date_ms),
                || ("refusal".into(), format!("nothing is forgotten, but in wave {wave}: {refusal}")),
            );
        }
        self.plain_oracle.iter_mut().for_each(|oracle| _ = oracle.edit(edit, *from_ms, wave, time).unwrap());
        self.twin = edited_engine(&self.twin, edit, *from_ms, wave, time).unwrap();
        self.cut.restore(&graph, &self.twin, self.cut_len);
        self.history.note_edit(&edited);
        self.figures.edits += 1;
        Ok(())
    }

    fn run(&mut self, wave: u64, time: WaveTime, step: &Step) -> Result<(), Failure> {
        let graph = self.oracle.graph().clone();
        let updates = step.numbered(&graph);
        if let Some(reactor) = step.quarantine.as_ref().and_then(|name| graph.find(name)) {
            let engines = self.cut.0.iter_mut().map(|(_, engine)| engine).chain([&mut self.twin]);
            engines.for_each(|engine| engine.quarantine(reactor, "stuck"));
            self.plain_oracle.iter_mut().chain([&mut self.oracle]).for_each(|it| it.quarantine(reactor, "stuck"));
        }
        let (mut changed, rightly_changed) = (Vec::new(), self.oracle.step(wave, time, &updates).to_vec());
        self.plain_oracle.iter_mut().for_each(|oracle| _ = oracle.step(wave, time, &updates));
        require_no_fault(&self.oracle, wave)?;
        write(&mut self.twin, wave, time, &updates);
        self.twin.run(&mut |id, _| changed.push(id));
        self.cut.run(wave, time, &updates);
        let whole = self.oracle.witness().unwrap();
        for (id, part) in self.cut.0.iter().flat_map(|(owned, engine)| owned.iter().map(move |&id| (id, engine))) {
            let right = self.plain_oracle.as_ref().unwrap_or(&self.oracle).value(id);
            let all = [
                ("engine", whole.value(id)),
                ("twin", self.twin.value(id)),
                ("cut", part.value(id)),
                ("shortcut", Some(self.oracle.value(id))),
            ];
            for (who, value) in all {
                let detail = || format!("{} is {} in wave {wave}, not {right}", graph.name(id), value.unwrap());
                require(value == Some(right), || (format!("{who}'s {}", graph.kind(id)), detail()))?;
            }
            self.figures.errors += u64::from(right.is_error() && !graph.is_source(id));
            self.figures.floats += u64::from(matches!(right, Value::Float(_)));
            let (count, right) = (whole.set_aside(id).map_or(0, |aside| aside.count), self.oracle.set_aside(id));
            let detail = || format!("{} has set {count} aside in wave {wave}, not {right:?}", graph.name(id));
            require(!graph.is_source(id) || right.is_none_or(|right| right == count), || {
                ("set aside".into(), detail())
            })?;
        }
        self.history.note_updates(&graph, updates.iter().map(|it| it.source).chain(changed.iter().copied()));
        self.figures.changes += changed.len() as u64;
        let detail = || format!("it reports {changed:?} in wave {wave}, not {rightly_changed:?}");
        require(changed == rightly_changed, || ("changes".into(), detail()))
    }
}
