//! One reactor with its type erased: running it, catching its panics, and saving it.

use crate::engine::author::former_inputs::FormerInputs;
use crate::engine::author::reactor::{Moment, PassedChanges};
use crate::engine::keyed::{Operators, Site};
use crate::engine::live::Wires;
use crate::engine::metering::prices::{Barred, add_bar, barring};
use crate::model::graph::Setup;
use crate::model::keyed::Keys;
use crate::model::kinds::{Migration, Recipe, Stored, Tuning};
use crate::past::seam::{Counted, converting_histories};
use crate::storage::chunk::{scoped, staggered, unscoped};
use crate::storage::state::Form;
use crate::types::append::append;
use crate::types::error::excerpt;
use crate::types::guard::{Activity, guarded, watched};
use crate::types::reflection::Survey;
use crate::{Chunk, Error, History, Result, SeriesRow, SetAside, SignalState, Stoppage, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const LOST: &str = "an earlier version of Wavefront saved its state in a form that cannot be read back";
/// Makes the reactors of a [`Recipe`].
pub(crate) trait Maker: Tuning {
    fn operators(&self, site: Site) -> Result<Operators>;
    fn create(&self) -> Box<dyn Body>;
    fn restore(&self, stored: &Stored) -> Result<Box<dyn Body>>;
    /// See [`Coding::is_lost`](crate::storage::state::Coding::is_lost).
    fn is_lost(&self, stored: &Stored) -> bool;
}

impl Recipe {
    pub fn new(maker: Arc<dyn Maker>) -> Self {
        Self { tuning: maker.clone(), maker: Arc::new(maker) }
    }

    pub fn maker(&self) -> &dyn Maker {
        &**self.maker.downcast_ref::<Arc<dyn Maker>>().expect("every recipe is made from one")
    }
}

pub(crate) trait Body: Send {
    fn react(&mut self, call: &mut Call<'_>, wake_ms: &mut Option<u64>) -> Outcome;
    fn save(&self, out: &mut Vec<u8>) -> Result<()>;
    fn set_aside(&self) -> Option<&SetAside>;
    fn statements(&self, asked: crate::engine::rows::Asked, site: crate::engine::keyed::Site) -> Vec<SeriesRow>;
    fn history(&mut self) -> Option<&mut History>;
    fn note_no_amounts(&mut self);
    fn revocable_from_ms(&self) -> u64;
    fn inherited_history(&self) -> Option<(&History, u64)>;
    fn is_outdated(&self, rule_set: crate::RuleSet) -> bool;
    fn keys(&self) -> Option<&Keys>;
    fn keeps_only_per_input(&self) -> bool;
    fn hand_over(&self, inputs: &[(u64, u32)]) -> Vec<Vec<u8>>;
    /// Of its state, without the keys of its output.
    fn copy(&self) -> Result<Box<dyn Body>>;
    fn survey(&self) -> Result<Survey>;
    fn dispose(self: Box<Self>);
}

/// One run of a reactor.
pub(crate) struct Call<'a> {
    pub wires: Wires<'a>,
    pub moment: Moment,
    /// The reactor's value so far.
    pub shown: &'a Value,
    /// Filled in for [`Outcome::Other`].
    pub other: Option<Result<Value>>,
    /// Takes what it passes on, if some reader needs that.
    pub passed: Option<&'a mut PassedChanges>,
}

/// It fits two registers. Passing a whole `Result<Value>` up took longer than most reactors do.
pub(crate) enum Outcome {
    Same,
    Int(i64),
    Other,
}

impl Call<'_> {
    pub fn give(&mut self, result: Result<Value>) -> Outcome {
        self.other = Some(result);
        Outcome::Other
    }

    /// After [`Outcome::Other`], the value that the reactor of this name shows.
    pub fn into_value(self, reactor: &str) -> Value {
        self.other.expect("the outcome was given").unwrap_or_else(|error| error.into_value(reactor))
    }
}

/// A reactor's state, and what the runtime keeps beside it.
pub(crate) struct Runner {
    /// Or the cause of its quarantine.
    body: Result<Box<dyn Body>, Arc<str>>,
    wake_ms: Option<u64>,
    /// A hash of the params and inputs that the graph gives it.
    wiring: u32,
    /// The same as of its last run.
    wiring_seen: u32,
    /// `wiring_seen` is what earlier rules gave to the same params and inputs.
    awaits_new_rules: bool,
    pub barred: Option<Barred>,
    pub counted: Option<Box<Counted>>,
    /// Of an author's kind that has a list.
    formers: Option<Box<FormerInputs>>,
    /// For its next run.
    handed: Option<Box<[u8]>>,
}

/// Comes before the [`Form`] and the reactor's own bytes.
#[derive(Serialize, Deserialize)]
struct RunnerHeader {
    kind: [u8; 4],
    version: u32,
    wiring: [u8; 4],
    wake_ms: Option<u64>,
}

impl SignalState {
    /// Gives a reactor what others have [handed over](crate::Graph::hand_over).
    #[doc(hidden)]
    pub fn take_over(&mut self, handed: Vec<u8>) {
        let Ok((_, rest)) = postcard::take_from_bytes::<RunnerHeader>(&self.state) else { return };
        let start = self.state.len() - rest.len();
        self.state.splice(start..start, postcard::to_stdvec(&Form::Handed(handed)).expect("bytes encode"));
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.vacate();
    }
}

impl Runner {
    pub fn new(setup: &Setup, wiring: u32) -> Self {
        let body = guarded(|| Ok(setup.recipe.maker().create())).map_err(|error| error.to_string().into());
        let has_list = setup.kind.ports.iter().any(|port| port.is_list && port.reads_each_update);
        let formers = (has_list && setup.kind.codec.is_authors()).then(Box::default);
        Self {
            body,
            formers,
            wake_ms: None,
            wiring,
            wiring_seen: wiring,
            awaits_new_rules: false,
            barred: None,
            counted: None,
            handed: None,
        }
    }

    /// Drops its state, until another is restored.
    pub fn vacate(&mut self) {
        self.set_body(Err(Arc::default()));
    }

    fn set_body(&mut self, body: Result<Box<dyn Body>, Arc<str>>) {
        std::mem::replace(&mut self.body, body).into_iter().for_each(Body::dispose);
    }

    pub fn restore(&mut self, setup: &Setup, root: &[u8], chunks: &[Chunk]) -> Result<()> {
        scoped(chunks, || self.restore_in_scope(setup, root)).0
    }

    /// From bytes that were saved outside any scope, and so hold their chunks.
    pub fn restore_unscoped(&mut self, setup: &Setup, bytes: &[u8]) -> Result<()> {
        unscoped(|| self.restore_in_scope(setup, bytes))
    }

    fn restore_in_scope(&mut self, setup: &Setup, bytes: &[u8]) -> Result<()> {
        let (header, mut state) = postcard::take_from_bytes::<RunnerHeader>(bytes)?;
        while let (Form::Handed(handed), rest) = postcard::take_from_bytes(state)? {
            self.take_over(&handed);
            state = rest;
        }
        let (barred, state) = match postcard::take_from_bytes(state)? {
            (Form::Barred(kinds), rest) => (Some(Arc::new(kinds)), rest),
            _ => (None, state),
        };
        let (counted, state) = match postcard::take_from_bytes(state)? {
            (Form::Counted, rest) => postcard::take_from_bytes(rest).map(|(counted, rest)| (Some(counted), rest))?,
            _ => (None, state),
        };
        let (mut formers, state) = match postcard::take_from_bytes(state)? {
            (Form::Habits, rest) => postcard::take_from_bytes(rest)?,
            _ => (FormerInputs::default(), state),
        };
        let saved_kind = u32::from_le_bytes(header.kind);
        let migration = setup.migration_from(saved_kind.into());
        if saved_kind != setup.kind_hash && migration.is_none() {
            return Err(Error::new(format!("it is not that of {}", setup.kind.signature())));
        }
        let (stored, recipe) = (Stored::new(header.version, state)?, setup.recipe.maker());
        let codec = setup.kind.codec;
        let body = match (&stored.form, migration) {
            (Form::Quarantined(cause), _) => Err(cause.clone()),
            (_, None) => match codec.call(Activity::State, || recipe.restore(&stored)) {
                Err(_) if codec.call(Activity::State, || Ok(recipe.is_lost(&stored)))? => Err(LOST.into()),
                body => Ok(body?),
            },
            (_, Some(Migration { state, keys, timelines, .. })) => {
                // Readers get converted keys as a whole.
                formers.shown_keys.take_if(|_| keys.is_some());
                let migrated = || {
                    let keys = match (&stored.keys, keys) {
                        (Some(old), Some(convert)) => Some(old.converted(&**convert)?),
                        (old, _) => old.clone(),
                    };
                    let saved = state(&stored, codec)?;
                    let stored = Stored { keys, ..Stored::new(setup.kind.version, &saved)? };
                    converting_histories(timelines, || recipe.restore(&stored))
                };
                Ok(watched(Activity::State, migrated)
                    .map_err(|error| Error::new(format!("the migration to {} failed: {error}", setup.kind.name)))?)
            }
        };
        self.set_body(body);
        if self.formers.is_some() || formers.shown_keys.is_some() {
            self.formers = Some(Box::new(formers));
        }
        (self.barred, self.counted) = (barred, counted);
        (self.wake_ms, self.wiring_seen) = (header.wake_ms, u32::from_le_bytes(header.wiring));
        Ok(())
    }

    /// A state that cannot be saved gives the cause, and leaves a quarantine in its place.
    pub fn save(&self, setup: &Setup, out: &mut Vec<u8>) -> Result<(), Arc<str>> {
        let (kind, wiring) = (setup.kind_hash.to_le_bytes(), self.wiring_seen.to_le_bytes());
        let header = RunnerHeader { kind, version: setup.kind.version, wiring, wake_ms: self.wake_ms };
        append(out, &header).expect("a header encodes");
        self.handed.iter().for_each(|handed| append(out, &Form::Handed(handed.to_vec())).expect("bytes encode"));
        self.barred.iter().for_each(|kinds| append(out, &Form::Barred(kinds.to_vec())).expect("text encodes"));
        self.counted.iter().for_each(|counted| append(out, &(Form::Counted, counted)).expect("numbers encode"));
        for formers in self.formers.iter().filter(|formers| !formers.is_blank()) {
            append(out, &(Form::Habits, formers)).expect("text encodes");
        }
        let start = out.len();
        let (cause, outcome) =
            match self.body.as_ref().map(|body| setup.kind.codec.call(Activity::State, || body.save(out))) {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(error)) => {
                    let cause = Arc::<str>::from(format!("its state cannot be saved: {}", excerpt(&error.to_string())));
                    (cause.clone(), Err(cause))
                }
                Err(cause) => (cause.clone(), Ok(())),
            };
        out.truncate(start);
        append(out, &Form::Quarantined(cause)).expect("text encodes");
        outcome
    }

    pub fn set_aside(&self) -> Option<&SetAside> {
        self.body.as_ref().ok()?.set_aside()
    }

    pub fn statements(
        &self,
        asked: crate::engine::rows::Asked,
        site: crate::engine::keyed::Site,
    ) -> Result<Vec<SeriesRow>> {
        let body = self.body.as_ref().map_err(|_| Error::new("a reactor in quarantine has no statements"))?;
        Ok(body.statements(asked, site))
    }

    /// One in quarantine has nothing to tell.
    pub fn hand_over(&self, inputs: &[(u64, u32)]) -> Vec<Vec<u8>> {
        self.body.as_ref().map_or(Vec::new(), |body| body.hand_over(inputs))
    }

    pub fn take_over(&mut self, handed: &[u8]) {
        self.handed = Some([&self.handed.take().unwrap_or_default(), handed].concat().into());
    }

    /// What a new reader gets in place of the value that it shows, if its output is keyed.
    pub fn snapshot(&self, shown: &Value, keys: Option<&[u64]>) -> Option<Value> {
        Some(self.keys()?.snapshot(shown, keys))
    }

    pub fn keys(&self) -> Option<&Keys> {
        let own = self.body.as_ref().ok()?.keys()?;
        Some(self.formers.as_ref().and_then(|formers| formers.shown_keys.as_ref()).unwrap_or(own))
    }

    /// Takes the hash that earlier rules gave to the same inputs and params for its own. If it `must_run`, that hash stays
    /// in what is saved until it has.
    pub fn accept_wiring(&mut self, earlier: impl FnOnce() -> u32, must_run: impl FnOnce() -> bool) {
        if self.is_outdated() && self.wiring_seen == earlier() {
            self.awaits_new_rules = self.body.is_ok() && must_run();
            if !self.awaits_new_rules {
                self.wiring_seen = self.wiring;
            }
        }
    }

    /// Makes it take its inputs for new in the next wave.
    pub fn outdate(&mut self) {
        self.wiring_seen = !self.wiring;
    }

    /// Whether its inputs or params are not those of its last run.
    pub fn is_outdated(&self) -> bool {
        self.wiring != self.wiring_seen && !self.awaits_new_rules
    }

    pub fn frozen_keys(&self, shown: &Value) -> Option<crate::FrozenKeys> {
        Some(crate::FrozenKeys(self.keys()?.clone(), shown.clone()))
    }

    /// With whether its inputs or params are other than those of its last run.
    pub fn history(&mut self) -> Option<(&mut History, bool)> {
        let is_outdated = self.is_outdated();
        Some((self.body.as_mut().ok()?.history()?, is_outdated))
    }

    /// Only for a standard kind.
    pub fn note_no_amounts(&mut self) {
        self.body.iter_mut().for_each(|body| body.note_no_amounts());
    }

    pub fn inherited_history(&self) -> Option<(&History, u64)> {
        self.body.as_ref().ok()?.inherited_history()
    }

    pub fn revocable_from_ms(&self) -> u64 {
        self.body.as_ref().map_or(u64::MAX, |body| body.revocable_from_ms())
    }

    pub fn wake_ms(&self) -> Option<u64> {
        self.wake_ms
    }

    /// Whether it must run in the next wave even without updates, given the value that it shows.
    pub fn is_stale(&self, value: &Value) -> bool {
        self.wiring != self.wiring_seen
            || self.handed.is_some()
            || self.body.as_ref().is_err_and(|cause| *value != Value::Error(cause.clone()))
    }

    pub fn has_earlier_rules(&self, rule_set: crate::RuleSet) -> bool {
        self.body.as_ref().is_ok_and(|body| body.is_outdated(rule_set))
    }

    /// The first cause stays. One that blames a [price](Stoppage::price) costs no state.
    pub fn quarantine(&mut self, cause: &Stoppage) {
        if let Some(bar) = cause.price().cloned() {
            add_bar(&mut self.barred, bar);
        } else if self.body.is_ok() {
            self.set_body(Err(cause.as_str().into()));
        }
    }

    #[inline]
    pub fn run(&mut self, call: &mut Call<'_>) -> Outcome {
        call.moment.inputs_are_new |= self.is_outdated();
        self.wiring_seen = self.wiring;
        self.wake_ms.take_if(|wake_ms| call.moment.time.is_due(*wake_ms));
        let handed = self.handed.take();
        match &mut self.body {
            Ok(body) => {
                let board = call.wires.board;
                handed.into_iter().for_each(|handed| board.handed.set(handed.into()));
                let run = || match self.formers.as_mut().filter(|_| board.rule_set > crate::RuleSet::Two) {
                    Some(formers) => formers.run(&mut **body, call, &mut self.wake_ms),
                    None => body.react(call, &mut self.wake_ms),
                };
                staggered(self.wiring, || barring(&self.barred, run))
            }
            Err(cause) => {
                self.wake_ms = None;
                call.give(Err(Error::new(cause)))
            }
        }
    }
}
