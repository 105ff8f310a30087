//! One reactor with its type erased: running it, catching its panics, and saving it.

use crate::append::append;
use crate::author::keyed::Keys;
use crate::author::reactor::{Moment, Passed};
use crate::chunk::{scoped, staggered};
use crate::error::excerpt;
use crate::graph::Setup;
use crate::live::Wires;
use crate::state::{Codec, Form, NEW_KIND};
use crate::{Chunk, Data, Error, History, Ports, Reactor, Result, SetAside, Value, Wave};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once};

const LOST: &str = "an earlier version of Wavefront saved its state in a form that cannot be read back";

/// A kind with its params, from which reactors are made.
pub(crate) trait Recipe: Send + Sync {
    fn check(&self, inputs: usize) -> Result<()>;
    fn cost_ns(&self, inputs: usize) -> u64;
    /// False if the kind saves no fields.
    fn has_state(&self) -> bool;
    fn create(&self) -> Box<dyn Body>;
    fn restore(&self, stored: &Stored) -> Result<Box<dyn Body>>;
    /// See [`Codec::is_lost`].
    fn is_lost(&self, stored: &Stored) -> bool;
}

pub(crate) trait Body: Send {
    fn react(&mut self, call: &mut Call<'_>, wake_ms: &mut Option<u64>) -> Outcome;
    fn save(&self, out: &mut Vec<u8>) -> Result<()>;
    fn set_aside(&self) -> Option<&SetAside>;
    fn history(&mut self) -> Option<&mut History>;
    fn keys(&self) -> Option<&Keys>;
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
    pub passed: Option<&'a mut Passed>,
}

/// It fits two registers. Passing a whole `Result<Value>` up took longer than most reactors do.
pub(crate) enum Outcome {
    Same,
    Int(i64),
    Other,
}

impl Call<'_> {
    fn give(&mut self, result: Result<Value>) -> Outcome {
        self.other = Some(result);
        Outcome::Other
    }

    /// After [`Outcome::Other`], the value that the reactor of this name shows.
    pub fn into_value(self, reactor: &str) -> Value {
        self.other.expect("the outcome was given").unwrap_or_else(|error| error.into_value(reactor))
    }
}

pub(crate) struct Tuned<R: Reactor>(Arc<R::Params>, Codec);

struct Typed<R: Reactor> {
    state: R,
    /// If the output is keyed.
    keys: Option<Box<Keys>>,
    params: Arc<R::Params>,
    codec: Codec,
}

impl<R: Reactor> Drop for Typed<R> {
    fn drop(&mut self) {
        self.codec.discard(&mut self.state);
    }
}

impl<R: Reactor> Tuned<R> {
    /// Fails early on a state that could never be restored.
    pub fn new(params: R::Params, codec: Codec) -> Result<Self> {
        guarded(|| codec.save(&R::default(), &mut Vec::new()))
            .map_err(|error| Error::new(format!("its state cannot be saved: {error}")))?;
        Ok(Self(Arc::new(params), codec))
    }

    fn body(&self, state: R, keys: Option<Keys>) -> Box<dyn Body> {
        let keys = R::Output::TYPE.is_keyed().then(|| Box::new(keys.unwrap_or_default()));
        Box::new(Typed { state, keys, params: self.0.clone(), codec: self.1 })
    }
}

impl<R: Reactor> Recipe for Tuned<R> {
    fn check(&self, inputs: usize) -> Result<()> {
        guarded(|| R::check(&self.0, inputs))
    }

    fn cost_ns(&self, inputs: usize) -> u64 {
        R::cost_ns(&self.0, inputs)
    }

    fn has_state(&self) -> bool {
        !postcard::to_stdvec(&R::default()).is_ok_and(|state| state.is_empty())
    }

    fn create(&self) -> Box<dyn Body> {
        self.body(R::default(), None)
    }

    fn restore(&self, stored: &Stored) -> Result<Box<dyn Body>> {
        Ok(self.body(stored.load(self.1)?, stored.keys.clone()))
    }

    fn is_lost(&self, stored: &Stored) -> bool {
        self.1.is_lost::<R>(&stored.form, stored.bytes)
    }
}

/// A reactor's own part of its saved state.
pub(crate) struct Stored<'a> {
    version: u32,
    keys: Option<Keys>,
    form: Form,
    bytes: &'a [u8],
}

impl<'a> Stored<'a> {
    fn new(version: u32, saved: &'a [u8]) -> Result<Self> {
        let (form, bytes) = postcard::take_from_bytes(saved)?;
        let Form::Keyed = form else { return Ok(Self { version, keys: None, form, bytes }) };
        let ((keys, form), bytes) = postcard::take_from_bytes(bytes)?;
        Ok(Self { version, keys: Some(keys), form, bytes })
    }

    fn load<R: Reactor>(&self, codec: Codec) -> Result<R> {
        if self.version != R::VERSION {
            let refusal = || Error::new(format!("it is of version {}, not {}: {NEW_KIND}", self.version, R::VERSION));
            return R::upgrade(self.version, self.bytes).unwrap_or_else(|| Err(refusal()));
        }
        codec.load(&self.form, self.bytes)
    }
}

/// Turns one kind's saved state into what another saves with the given codec.
pub(crate) type Migration = Arc<dyn Fn(&Stored, Codec) -> Result<Vec<u8>> + Send + Sync>;

pub(crate) fn migration<Old: Reactor, New: Reactor>(convert: fn(Old) -> Result<New>) -> Migration {
    let old = Codec::of::<Old>();
    Arc::new(move |stored, new| {
        let mut saved = Vec::new();
        stored.keys.iter().try_for_each(|keys| append(&mut saved, &(Form::Keyed, keys)))?;
        new.save(&convert(stored.load(old)?)?, &mut saved).map(|()| saved)
    })
}

impl<R: Reactor> Body for Typed<R> {
    fn react(&mut self, call: &mut Call<'_>, wake_ms: &mut Option<u64>) -> Outcome {
        let outcome = guarded(|| {
            let (passed, room, rule_set) = (call.passed.take(), call.wires.board.room, call.wires.board.rule_set);
            let wave = &mut Wave { moment: call.moment, params: &*self.params, wake_ms, passed, room, rule_set };
            let output = self.state.react(R::Inputs::view(call.wires), wave)?;
            if let Some(keys) = self.keys.as_mut().filter(|_| R::Output::TYPE.is_keyed()) {
                let value = keys.take(output.into_changes(), Some(call.shown).filter(|_| !wave.is_start()));
                return Ok(value.map_or(Outcome::Same, |value| call.give(Ok(value))));
            }
            Ok(match if wave.has_old_rules() { output.into_old_value() } else { output.into_value() }? {
                value if value == *call.shown => Outcome::Same,
                Value::Int(int) => Outcome::Int(int),
                value => call.give(Ok(value)),
            })
        });
        outcome.unwrap_or_else(|error| call.give(Err(error)))
    }

    fn set_aside(&self) -> Option<&SetAside> {
        self.state.set_aside()
    }

    fn history(&mut self) -> Option<&mut History> {
        self.state.history()
    }

    fn keys(&self) -> Option<&Keys> {
        self.keys.as_deref()
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<()> {
        self.keys.iter().try_for_each(|keys| append(out, &(Form::Keyed, keys)))?;
        self.codec.save(&self.state, out)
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
}

/// Comes before the [`Form`] and the reactor's own bytes.
#[derive(Serialize, Deserialize)]
struct Header {
    kind: [u8; 4],
    version: u32,
    wiring: [u8; 4],
    wake_ms: Option<u64>,
}

impl Runner {
    pub fn new(setup: &Setup, wiring: u32) -> Self {
        Self { body: Ok(setup.recipe.create()), wake_ms: None, wiring, wiring_seen: wiring }
    }

    pub fn restore(&mut self, setup: &Setup, root: &[u8], chunks: &[Chunk]) -> Result<()> {
        scoped(chunks, || self.restore_in_scope(setup, root)).0
    }

    fn restore_in_scope(&mut self, setup: &Setup, bytes: &[u8]) -> Result<()> {
        let (header, state) = postcard::take_from_bytes::<Header>(bytes)?;
        let saved_kind = u32::from_le_bytes(header.kind);
        let migration = setup.migration_from(saved_kind.into());
        if saved_kind != setup.kind_hash && migration.is_none() {
            return Err(Error::new(format!("it is not that of {}", setup.kind.signature())));
        }
        let (stored, recipe) = (Stored::new(header.version, state)?, &setup.recipe);
        self.body = match (&stored.form, migration) {
            (Form::Quarantined(cause), _) => Err(cause.clone()),
            (_, None) => match guarded(|| recipe.restore(&stored)) {
                Err(_) if guarded(|| Ok(recipe.is_lost(&stored)))? => Err(LOST.into()),
                body => Ok(body?),
            },
            (_, Some(migrate)) => {
                let migrated =
                    || recipe.restore(&Stored::new(setup.kind.version, &migrate(&stored, setup.kind.codec)?)?);
                Ok(guarded(migrated)
                    .map_err(|error| Error::new(format!("the migration to {} failed: {error}", setup.kind.name)))?)
            }
        };
        (self.wake_ms, self.wiring_seen) = (header.wake_ms, u32::from_le_bytes(header.wiring));
        Ok(())
    }

    /// A state that cannot be saved gives the cause, and leaves a quarantine in its place.
    pub fn save(&self, setup: &Setup, out: &mut Vec<u8>) -> Result<(), Arc<str>> {
        let (kind, wiring) = (setup.kind_hash.to_le_bytes(), self.wiring_seen.to_le_bytes());
        let header = Header { kind, version: setup.kind.version, wiring, wake_ms: self.wake_ms };
        append(out, &header).expect("a header encodes");
        let start = out.len();
        let (cause, outcome) = match self.body.as_ref().map(|body| guarded(|| body.save(out))) {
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
        guarded(|| Ok(self.body.as_ref().ok().and_then(|body| body.set_aside()))).ok()?
    }

    /// What a new reader gets in place of the value that it shows, if its output is keyed.
    pub fn snapshot(&self, shown: &Value, keys: Option<&[u64]>) -> Option<Value> {
        Some(self.body.as_ref().ok()?.keys()?.snapshot(shown, keys))
    }

    /// If its inputs or params are not those of its last run.
    pub fn outdated_history(&mut self) -> Option<&mut History> {
        self.body.as_mut().ok().filter(|_| self.wiring != self.wiring_seen)?.history()
    }

    pub fn wake_ms(&self) -> Option<u64> {
        self.wake_ms
    }

    /// Whether it must run in the next wave even without updates, given the value that it shows.
    pub fn is_stale(&self, value: &Value) -> bool {
        self.wiring != self.wiring_seen || self.body.as_ref().is_err_and(|cause| *value != Value::Error(cause.clone()))
    }

    /// The first cause stays.
    pub fn quarantine(&mut self, cause: &str) {
        if self.body.is_ok() {
            self.body = Err(cause.into());
        }
    }

    #[inline]
    pub fn run(&mut self, call: &mut Call<'_>) -> Outcome {
        call.moment.inputs_are_new |= std::mem::replace(&mut self.wiring_seen, self.wiring) != self.wiring;
        self.wake_ms.take_if(|wake_ms| call.moment.time.is_due(*wake_ms));
        match &mut self.body {
            Ok(body) => staggered(self.wiring, || body.react(call, &mut self.wake_ms)),
            Err(cause) => {
                self.wake_ms = None;
                call.give(Err(Error::new(cause)))
            }
        }
    }
}

thread_local! {
    static IS_IN_REACTOR: Cell<bool> = const { Cell::new(false) };
}

/// A reactor's panic prints nothing, as it may recur in every wave.
pub(crate) fn silence_reactor_panics() {
    static QUIET_HOOK: Once = Once::new();
    QUIET_HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_IN_REACTOR.get() {
                usual(info);
            }
        }));
    });
}

/// Turns a panic in an author's code into an error.
#[inline(always)]
pub(crate) fn guarded<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    IS_IN_REACTOR.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_IN_REACTOR.set(false);
    outcome.unwrap_or_else(|payload| Err(panic_error(payload)))
}

/// The place of the panic is left out: paths differ between builds, and twins compare values.
#[cold]
fn panic_error(payload: Box<dyn Any + Send>) -> Error {
    let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    Error::new(format!("panicked: {}", excerpt(text.unwrap_or("no message"))))
}
