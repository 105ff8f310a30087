//! One reactor with its type erased: running it, catching its panics, and saving it.

use crate::append::append;
use crate::author::reactor::Moment;
use crate::graph::Setup;
use crate::live::Wires;
use crate::{Data, Error, Ports, Reactor, Result, Value, Wave};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once};

/// A kind with its params, from which reactors are made.
pub(crate) trait Recipe: Send + Sync {
    fn check(&self, inputs: usize) -> Result<()>;
    fn cost_ns(&self, inputs: usize) -> u64;
    /// False if the kind saves no fields.
    fn has_state(&self) -> bool;
    fn create(&self) -> Box<dyn Body>;
    fn restore(&self, version: u32, state: &[u8]) -> Result<Box<dyn Body>>;
}

pub(crate) trait Body: Send {
    fn react(&mut self, call: &mut Call<'_>, wake_ms: &mut Option<u64>) -> Outcome;
    fn save(&self, out: &mut Vec<u8>) -> Result<()>;
}

/// One run of a reactor.
pub(crate) struct Call<'a> {
    pub wires: Wires<'a>,
    pub moment: Moment,
    /// The reactor's value so far.
    pub shown: &'a Value,
    /// Filled in for [`Outcome::Other`].
    pub other: Option<Result<Value>>,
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

pub(crate) struct Tuned<R: Reactor>(Arc<R::Params>);

struct Typed<R: Reactor> {
    state: R,
    params: Arc<R::Params>,
}

impl<R: Reactor> Tuned<R> {
    /// Fails early on a state that could never be restored.
    pub fn new(params: R::Params) -> Result<Self> {
        silence_reactor_panics();
        let tuned = Self(Arc::new(params));
        guarded(|| tuned.restore(R::VERSION, &postcard::to_stdvec(&R::default())?)).map_err(|error| {
            Error::new(format!(
                "its state cannot be saved and restored ({error}): avoid serde's flatten, tag and untagged"
            ))
        })?;
        Ok(tuned)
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
        Box::new(Typed { state: R::default(), params: self.0.clone() })
    }

    fn restore(&self, version: u32, bytes: &[u8]) -> Result<Box<dyn Body>> {
        Ok(Box::new(Typed::<R> { state: decode(version, bytes)?, params: self.0.clone() }))
    }
}

fn decode<R: Reactor>(version: u32, bytes: &[u8]) -> Result<R> {
    if version != R::VERSION {
        let remedy = "keep the old code under its name, and add the new under another with a migration";
        let refusal = || Err(Error::new(format!("it is of version {version}, not {}: {remedy}", R::VERSION)));
        return R::upgrade(version, bytes).unwrap_or_else(refusal);
    }
    let (state, rest) = postcard::take_from_bytes(bytes)?;
    rest.is_empty().then_some(state).ok_or_else(|| Error::new("it has more fields than the kind"))
}

/// Turns one kind's saved state, given with its version, into another's.
pub(crate) type Migration = Arc<dyn Fn(u32, &[u8]) -> Result<Vec<u8>> + Send + Sync>;

pub(crate) fn migration<Old: Reactor, New: Reactor>(convert: fn(Old) -> Result<New>) -> Migration {
    Arc::new(move |version, bytes| Ok(postcard::to_stdvec(&convert(decode(version, bytes)?)?)?))
}

impl<R: Reactor> Body for Typed<R> {
    fn react(&mut self, call: &mut Call<'_>, wake_ms: &mut Option<u64>) -> Outcome {
        let outcome = guarded(|| {
            let wave = &mut Wave { moment: call.moment, params: &*self.params, wake_ms };
            Ok(match self.state.react(R::Inputs::view(call.wires), wave)?.into_value()? {
                value if value == *call.shown => Outcome::Same,
                Value::Int(int) => Outcome::Int(int),
                value => call.give(Ok(value)),
            })
        });
        outcome.unwrap_or_else(|error| call.give(Err(error)))
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<()> {
        Ok(append(out, &self.state)?)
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

/// Comes before the reactor's own bytes.
#[derive(Serialize, Deserialize)]
struct Header {
    kind: [u8; 4],
    version: u32,
    wiring: [u8; 4],
    wake_ms: Option<u64>,
    quarantine: Option<Arc<str>>,
}

impl Runner {
    pub fn new(setup: &Setup, wiring: u32) -> Self {
        Self { body: Ok(setup.recipe.create()), wake_ms: None, wiring, wiring_seen: wiring }
    }

    pub fn restore(&mut self, setup: &Setup, bytes: &[u8]) -> Result<()> {
        let (header, state) = postcard::take_from_bytes::<Header>(bytes)?;
        let saved_kind = u32::from_le_bytes(header.kind);
        let migration = setup.migration_from(saved_kind.into());
        if saved_kind != setup.kind_hash && migration.is_none() {
            return Err(Error::new(format!("it is not that of {}", setup.kind.signature())));
        }
        self.body = match (header.quarantine, migration) {
            (Some(cause), _) => Err(cause),
            (None, None) => Ok(guarded(|| setup.recipe.restore(header.version, state))?),
            (None, Some(migrate)) => {
                Ok(guarded(|| setup.recipe.restore(setup.kind.version, &migrate(header.version, state)?))
                    .map_err(|error| Error::new(format!("the migration to {} failed: {error}", setup.kind.name)))?)
            }
        };
        (self.wake_ms, self.wiring_seen) = (header.wake_ms, u32::from_le_bytes(header.wiring));
        Ok(())
    }

    /// A state that will not serialise is saved as a quarantine, since any other stand-in would be a wrong value.
    pub fn save(&self, setup: &Setup, out: &mut Vec<u8>) {
        let start = out.len();
        let put_header = |out: &mut Vec<u8>, quarantine| {
            let (kind, wiring) = (setup.kind_hash.to_le_bytes(), self.wiring_seen.to_le_bytes());
            let header = Header { kind, version: setup.kind.version, wiring, wake_ms: self.wake_ms, quarantine };
            out.truncate(start);
            append(out, &header).expect("a header encodes");
        };
        put_header(out, self.body.as_ref().err().cloned());
        if let Ok(body) = &self.body
            && let Err(error) = guarded(|| body.save(out))
        {
            put_header(out, Some(format!("its state could not be saved: {error}").into()));
        }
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
            Ok(body) => body.react(call, &mut self.wake_ms),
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
fn silence_reactor_panics() {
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
fn guarded<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    IS_IN_REACTOR.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_IN_REACTOR.set(false);
    outcome.unwrap_or_else(|payload| Err(panic_error(payload)))
}

/// The place of the panic is left out: paths differ between builds, and twins compare values.
#[cold]
fn panic_error(payload: Box<dyn Any + Send>) -> Error {
    let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    Error::new(format!("panicked: {}", crate::error::excerpt(text.unwrap_or("no message"))))
}
