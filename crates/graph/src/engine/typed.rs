//! What is compiled once for each kind: its Rust type behind the traits that a [`Runner`](super::runner::Runner) calls.

use super::runner::{Body, Call, Maker, Outcome};
use crate::engine::keyed::{Operators, Site};
use crate::engine::live::Board;
use crate::model::keyed::Keys;
use crate::model::kinds::{StateMigration, Stored, Tuning};
use crate::storage::chunk::scoped;
use crate::storage::state::{Codec, Coding, Form, NEW_KIND};
use crate::types::append::append;
use crate::types::guard::{Activity, guarded};
use crate::types::reflection::Survey;
use crate::{Data, Error, History, Ports, Reactor, Result, SeriesRow, SetAside, Tracking, Value, Wave};
use std::sync::Arc;

/// So that sums of guesses do not overflow.
const COST_NS_MAX: u64 = 1 << 40;

pub(crate) struct Tuned<R: Reactor, C: Coding> {
    params: Arc<Params<R, C>>,
    codec: C,
    starts_with_state: bool,
}

/// `None` once they are dropped.
struct Params<R: Reactor, C: Coding>(Option<R::Params>, C);

impl<R: Reactor, C: Coding> Params<R, C> {
    #[inline(always)]
    fn get(&self) -> &R::Params {
        self.0.as_ref().expect("they are not dropped yet")
    }
}

impl<R: Reactor, C: Coding> Drop for Params<R, C> {
    fn drop(&mut self) {
        self.1.dispose(self.0.take());
    }
}

struct Typed<R: Reactor, C: Coding> {
    state: R,
    /// If the output is keyed.
    keys: Option<Box<Keys>>,
    params: Arc<Params<R, C>>,
    codec: C,
}

impl<R: Reactor, C: Coding> Drop for Typed<R, C> {
    fn drop(&mut self) {
        self.codec.discard(&mut self.state);
    }
}

impl<R: Reactor, C: Coding> Tuned<R, C> {
    /// Fails early on a state that could never be restored.
    pub fn new(params: R::Params, codec: C) -> Result<Self> {
        let state = R::default();
        guarded(|| codec.save(&state, &mut Vec::new()))
            .map_err(|error| Error::new(format!("its state cannot be saved: {error}")))?;
        let starts_with_state = !postcard::to_stdvec(&state).is_ok_and(|state| state.is_empty());
        codec.dispose(state);
        Ok(Self { params: Arc::new(Params(Some(params), codec)), codec, starts_with_state })
    }

    fn body(&self, state: R, keys: Option<Keys>) -> Box<dyn Body> {
        let keys = R::Output::TYPE.is_keyed().then(|| Box::new(keys.unwrap_or_default()));
        Box::new(Typed { state, keys, params: self.params.clone(), codec: self.codec })
    }
}

impl<R: Reactor, C: Coding> Tuning for Tuned<R, C> {
    fn check(&self, inputs: usize) -> Result<()> {
        self.codec.call(Activity::Setup, || R::check(self.params.get(), inputs))?;
        let cost = self.codec.call(Activity::Setup, || Ok(R::cost_ns(self.params.get(), inputs)));
        cost.map(drop).map_err(|error| Error::new(format!("its cost_ns {error}")))
    }

    fn cost_ns(&self, inputs: usize) -> u64 {
        guarded(|| Ok(R::cost_ns(self.params.get(), inputs))).unwrap_or(0).min(COST_NS_MAX)
    }

    fn tracking(&self) -> Option<Tracking> {
        R::tracking(self.params.get())
    }

    fn since(&self) -> crate::RuleSet {
        R::since(self.params.get())
    }

    fn step_ms(&self) -> Option<u64> {
        R::step_ms(self.params.get())
    }

    fn input_of_dates(&self) -> Option<&str> {
        R::input_of_dates(self.params.get())
    }

    fn starts_with_state(&self) -> bool {
        self.starts_with_state
    }
}

impl<R: Reactor, C: Coding> Maker for Tuned<R, C> {
    fn operators(&self, site: Site) -> Result<Operators> {
        R::operators(self.params.get(), site)
    }

    fn create(&self) -> Box<dyn Body> {
        self.body(R::default(), None)
    }

    fn restore(&self, stored: &Stored) -> Result<Box<dyn Body>> {
        let mut state: R = stored.load(self.codec)?;
        if stored.version != R::VERSION {
            state.complete_upgrade(self.params.get());
        }
        Ok(self.body(state, stored.keys.clone()))
    }

    fn is_lost(&self, stored: &Stored) -> bool {
        self.codec.is_lost::<R>(&stored.form, stored.bytes)
    }
}

impl Stored<'_> {
    fn load<R: Reactor>(&self, codec: impl Coding) -> Result<R> {
        if self.version != R::VERSION {
            let refusal = || Error::new(format!("it is of version {}, not {}: {NEW_KIND}", self.version, R::VERSION));
            return R::upgrade(self.version, self.bytes).unwrap_or_else(|| Err(refusal()));
        }
        codec.load(&self.form, self.bytes)
    }
}

pub(crate) fn migration<Old: Reactor, New: Reactor>(convert: fn(Old) -> Result<New>) -> StateMigration {
    let old = Codec::of::<Old>();
    Arc::new(move |stored, new| {
        let mut saved = Vec::new();
        new.save(&convert(stored.load(old)?)?, &mut saved).map(|()| saved)
    })
}

impl<R: Reactor, C: Coding> Body for Typed<R, C> {
    fn react(&mut self, call: &mut Call<'_>, wake_ms: &mut Option<u64>) -> Outcome {
        let outcome = self.codec.call(Activity::Run, || {
            let (passed, &Board { room, dated_room, rule_set, .. }) = (call.passed.take(), call.wires.board);
            let wave = &mut Wave {
                moment: call.moment,
                shown: call.shown,
                params: self.params.get(),
                wake_ms,
                passed,
                board: call.wires.board,
                room,
                dated_room,
                rule_set,
            };
            let (output, checks_outputs) =
                (self.state.react(R::Inputs::view(call.wires), wave), wave.board.checks_outputs);
            if let Some(passed) = wave.passed.as_mut().filter(|_| R::HAS_INCREMENTS && checks_outputs) {
                let mut values = passed.iter().flat_map(|change| change.old.iter().chain(&change.new));
                values.try_for_each(|value| R::Output::TYPE.check_output(value)).inspect_err(|_| passed.clear())?;
            }
            let output = output?;
            if let Some(value) = self.state.relayed() {
                return Ok(if value == call.shown { Outcome::Same } else { call.give(Ok(value.clone())) });
            }
            if let Some(keys) = self.keys.as_mut().filter(|_| R::Output::TYPE.is_keyed()) {
                let mut changes = output.into_changes();
                if let Some(of_keys) = R::Output::TYPE.of_keys().filter(|it| checks_outputs && it.is_open()) {
                    for value in changes.values_mut().flatten() {
                        _ = of_keys
                            .check_output(value)
                            .map_err(|error| *value = Value::Error(error.to_string().into()));
                    }
                }
                let value = keys.take(changes, Some(call.shown).filter(|_| !wave.is_start()));
                return Ok(value.map_or(Outcome::Same, |value| call.give(Ok(value))));
            }
            Ok(match if wave.has_old_rules() { output.into_old_value() } else { output.into_value() }? {
                value if value == *call.shown => Outcome::Same,
                Value::Int(int) => Outcome::Int(int),
                value if checks_outputs => call.give(R::Output::TYPE.check_output(&value).map(|()| value)),
                value => call.give(Ok(value)),
            })
        });
        outcome.unwrap_or_else(|error| call.give(Err(call.wires.gravest(error))))
    }

    fn set_aside(&self) -> Option<&SetAside> {
        self.codec.call(Activity::Run, || Ok(self.state.set_aside())).ok()?
    }

    fn statements(&self, asked: crate::engine::rows::Asked, site: crate::engine::keyed::Site) -> Vec<SeriesRow> {
        self.state.statements(self.params.get(), asked, site)
    }

    fn history(&mut self) -> Option<&mut History> {
        self.codec.call(Activity::State, || Ok(self.state.history())).ok()?
    }

    fn note_no_amounts(&mut self) {
        self.state.note_no_amounts();
    }

    fn revocable_from_ms(&self) -> u64 {
        self.state.revocable_from_ms()
    }

    fn inherited_history(&self) -> Option<(&History, u64)> {
        self.state.inherited_history()
    }

    fn is_outdated(&self, rule_set: crate::RuleSet) -> bool {
        self.state.is_outdated(rule_set)
    }

    fn keeps_only_per_input(&self) -> bool {
        R::KEEPS_ONLY_PER_INPUT || size_of::<R>() == size_of::<crate::PerInput<()>>()
    }

    fn keys(&self) -> Option<&Keys> {
        self.keys.as_deref()
    }

    fn hand_over(&self, inputs: &[(u64, u32)]) -> Vec<Vec<u8>> {
        self.state.hand_over(inputs)
    }

    fn copy(&self) -> Result<Box<dyn Body>> {
        let (codec, mut saved) = (self.codec, Vec::new());
        let copy =
            || codec.save(&self.state, &mut saved).and_then(|()| Stored::new(R::VERSION, &saved)?.load::<R>(codec));
        let state = scoped(&[], || codec.call(Activity::State, copy)).0?;
        Ok(Box::new(Self { state, keys: None, params: self.params.clone(), codec }))
    }

    fn survey(&self) -> Result<Survey> {
        self.codec.survey(&self.state)
    }

    fn dispose(self: Box<Self>) {
        if std::mem::needs_drop::<R>() {
            self.codec.dispose(self);
        }
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<()> {
        self.keys.iter().try_for_each(|keys| append(out, &(Form::Keyed, keys)))?;
        self.codec.save(&self.state, out)
    }
}
