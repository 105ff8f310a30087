//! Runs any kind by key, unchanged: a user's, and each standard one that has no operator of its own.
//!
//! A key's reactor is kept encoded, and is [staged](stage) for each run. Each part also has a *blank* reactor, which
//! gets the plain inputs and has none of the keyed ones. A new key starts as a copy of that, so what it makes of the
//! plain inputs does not depend on when it came.

mod newest;
mod news;
mod rises;
mod stage;
mod state;
mod view;
mod wiring;

pub(crate) use view::KeyView;
pub(crate) use wiring::absent_value;

use super::{KeyedWave, Operator, Operators, Output, PartView, Reach, Site};
use crate::engine::plain::{pieces, wiring_hash};
use crate::engine::runner::Runner;
use crate::storage::chunk::staggered;
use crate::types::guard::on_key;
use crate::{Change, Graph, Keying, Result, Rise, RuleSet, SetAside, SignalId, Value, WakeSet};
use news::{KeyCause, Topic};
use stage::Stage;
use state::{Blank, KeyState, KeyStates};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) struct PerKey {
    graph: Arc<Graph>,
    id: SignalId,
    /// See [`wiring_hash`].
    wiring: u32,
    /// From the first wave on.
    stage: Option<Stage>,
    /// The open wave is the first since its parts were restored.
    is_first: bool,
    /// By which a wave may leave it asleep, if it takes steps.
    name: Option<WakeSet>,
}

impl PerKey {
    pub fn operators(Site { graph, id }: Site) -> Operators {
        if graph.setup(id).kind.traits.keying != Keying::EachKey {
            return Operators::default();
        }
        // A new `initial` moves the input of each key that lacks it, and no news tells of that.
        let absent = graph.inputs(id).iter().filter_map(|&input| absent_value(graph, input));
        let hashes = absent.map(|value| xxh3_64(&postcard::to_stdvec(&value).expect("a value encodes")));
        let wiring = wiring_hash(graph, id, hashes);
        let name = graph.step_ms(id).map(|_| WakeSet::of(graph.name(id)));
        Operators::of(Self { graph: graph.clone(), id, wiring, stage: None, is_first: false, name })
    }

    fn runner(&self) -> Runner {
        Runner::new(self.graph.setup(self.id), self.wiring)
    }
}

impl Operator for PerKey {
    type State = KeyStates;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        // Only its state tells whether a part was saved under another wiring.
        self.is_first = self.stage.is_none();
        let stage = self.stage.get_or_insert_with(|| Stage::new(wave, self.wiring));
        if stage.begin(wave) || self.is_first { Reach::All } else { Reach::None }
    }

    fn run(&mut self, keys: &mut KeyStates, part: PartView, out: &mut Output) {
        let is_outdated = self.is_first && self.is_outdated(keys);
        let (stage, time) = (self.stage.as_mut().expect("the wave has begun"), part.wave.facts.time());
        let is_rewired =
            (std::mem::replace(&mut keys.wiring, self.wiring) != self.wiring || is_outdated) && !part.is_new;
        if part.is_new {
            let (mut row, mut value) = (KeyState::default(), Value::Int(0));
            let wake_ms = stage.start(part, None, &mut row, &mut value);
            keys.blank = Blank { row, value, wake_ms, owed: Vec::new() };
        }
        let mut items = news::of_part(stage.wiring(), part, part.is_new || is_rewired);
        if !self.name.is_some_and(|name| time.asleep().has(name)) {
            items.extend(keys.take_due(time).into_iter().map(|key| KeyCause { key, slot: 0, topic: Topic::Due }));
        }
        if is_rewired || stage.reaches_all() {
            items.extend(out.shown.keys().map(|key| KeyCause { key, slot: 0, topic: Topic::Nothing }));
        }
        items.sort_by_key(|item| item.key);
        for items in items.chunk_by(|one, next| one.key == next.key).filter(|it| !part.is_quarantined(it[0].key)) {
            news::with_deferred(stage, part, items, |stage, items| {
                on_key(items[0].key, || visit(stage, keys, part, items, is_rewired, out));
            });
        }
        let Blank { row, value, wake_ms, .. } = &mut keys.blank;
        if stage.load(part, None, &[]).must_run || is_rewired || wake_ms.is_some_and(|it| time.is_due(it)) {
            let ran = stage.run(part, None, row, value);
            *wake_ms = ran.wakes_ms[1];
            keys.blank.owe(&ran.passed, part.wave);
        }
        keys.first_wakes().for_each(|wake_ms| out.wake_at(wake_ms));
    }

    /// The blank runs only with all keys, so it tells whether one of them may have a state of earlier rules.
    fn is_outdated(&self, keys: &KeyStates) -> bool {
        let (rule_set, mut runner) = (self.graph.rule_set(), self.runner());
        rule_set >= RuleSet::Six
            && !self.graph.has_own_kind(self.id)
            && runner.restore_unscoped(self.graph.setup(self.id), &keys.blank.row.state).is_ok()
            && runner.has_earlier_rules(rule_set)
    }

    fn check(&self, keys: &KeyStates) -> Result<()> {
        let state = &keys.blank.row.state;
        if state.is_empty() { Ok(()) } else { self.runner().restore_unscoped(self.graph.setup(self.id), state) }
    }

    fn migrate(&self, _: u32, state: &[u8]) -> Result<KeyStates> {
        let (mut keys, mut runner, setup) = (KeyStates::of_any_kind(state)?, self.runner(), self.graph.setup(self.id));
        let mut migrate = |row: &mut KeyState| {
            runner.restore_unscoped(setup, &row.state)?;
            row.store(&runner, setup).map_err(crate::Error::new)
        };
        if !keys.blank.row.state.is_empty() {
            migrate(&mut keys.blank.row)?;
        }
        for (key, mut row) in keys.rows.clone().iter() {
            on_key(key, || migrate(&mut row)).map_err(|error| crate::Error::new(format!("key {key}: {error}")))?;
            keys.rows.insert(key, row);
        }
        Ok(keys)
    }

    fn set_aside(keys: &KeyStates) -> Option<&SetAside> {
        Some(&keys.aside)
    }

    fn rise(keys: &KeyStates, key: u64) -> Option<Box<Rise>> {
        keys.rises.get(key)
    }
}

/// Takes one key through the open wave.
fn visit(
    stage: &mut Stage,
    keys: &mut KeyStates,
    part: PartView,
    items: &[KeyCause],
    is_rewired: bool,
    out: &mut Output,
) {
    let (key, time) = (items[0].key, part.wave.facts.time());
    let (shown, mut is_due) = (out.shown.get(key), items.iter().any(|item| matches!(item.topic, Topic::Due)));
    let (mut row, mut value) = (KeyState::default(), shown.cloned().unwrap_or(Value::Int(0)));
    // The start takes the board, so it comes before the news.
    let started = (part.is_new && stage.wiring().has_key(part, key))
        .then(|| stage.start(part, Some((key, items)), &mut row, &mut value));
    started.iter().for_each(|_| part.start(key, || value.clone()));
    let cue = stage.load(part, Some(key), items);
    if shown.is_some() && !(cue.must_run || is_due || is_rewired) {
        return;
    }
    let stored = shown.and_then(|_| keys.rows.get(key));
    if let Some(stored) = &stored {
        row = stored.clone();
    } else {
        let Blank { row: blank, value: first, wake_ms, owed } = &keys.blank;
        let wake_ms = match started {
            Some(wake_ms) => wake_ms,
            None if cue.has_own_amounts || stage.wiring().has_key(part, key) => {
                (row, value) = (blank.clone(), first.clone());
                *wake_ms
            }
            None => return,
        };
        let told = pieces::increments(owed, stage.wiring().value_type);
        tell(stage, part, key, &mut row, [&Value::Int(0), &value], told, out);
        is_due = wake_ms.is_some_and(|wake_ms| time.is_due(wake_ms));
        keys.move_wake(key, [None, wake_ms]);
    }
    if cue.must_run || is_due || is_rewired {
        let before = value.clone();
        let ran = stage.run(part, Some(key), &mut row, &mut value);
        tell(stage, part, key, &mut row, [&before, &value], ran.passed, out);
        keys.move_wake(key, ran.wakes_ms);
        if value != before || ran.wakes_ms[0] != ran.wakes_ms[1] {
            let run = stage.alarm_run(part, &value, ran.wakes_ms);
            run.into_iter().for_each(|run| keys.rises.note(key, value != before, run));
        }
        keys.list(key, ran.aside);
    }
    if stored.as_ref() != Some(&row) {
        // Or all parts would merge their tables in the same waves.
        staggered(part.index.wrapping_mul(0x9E37_79B9), || keys.rows.insert(key, row));
    }
    if shown != Some(&value) {
        out.set(key, value);
    }
}

/// Passes on the growth from one value of a key to the next, of which the reactor has told some.
fn tell(
    stage: &Stage,
    part: PartView,
    key: u64,
    row: &mut KeyState,
    values: [&Value; 2],
    told: Vec<Change<Value>>,
    out: &mut Output,
) {
    let wiring = stage.wiring();
    if wiring.tells_all_growth {
        let (arrival, known) = (part.wave.facts.arrival(), &mut row.known_growth);
        let untold = pieces::untold_growth(wiring.value_type, known, values, &told, arrival);
        out.amounts.pieces.extend(untold.into_iter().map(|piece| piece.of_key(key)));
    }
    // What the reactor took for keys are meters of this key.
    out.changes.extend(told.into_iter().map(|change| Change { key, via: change.meter() ^ key, ..change }));
}
