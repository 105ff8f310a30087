//! How a reactor's struct becomes bytes and comes back, such that it never comes back as something else.

#[cfg(test)]
mod tests;

use crate::types::append::append;
use crate::types::guard::{self, Activity, dispose, guarded, watched_if};
use crate::types::reflection::{Survey, TypeShape, described};
use crate::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) const NEW_KIND: &str = "keep the old code under its name, and add the new under another with a migration";

/// Comes before a state's bytes. Stored, so variants may only be appended.
#[derive(Serialize, Deserialize)]
pub(crate) enum Form {
    /// Postcard of an unknown shape: a standard kind's, or any kind's from format 1.
    Plain,
    /// There are no bytes.
    Quarantined(Arc<str>),
    /// These two have a hash of the shape.
    Postcard([u8; 4]),
    Described([u8; 4]),
    /// The keys of a keyed output follow, and then the state's own form.
    Keyed,
    /// The kinds of prices that the reactor no longer runs. Another form follows.
    Barred(Vec<crate::PriceBar>),
    /// What the reactor has [counted](crate::past::counted) follows, and then another form.
    Counted,
    /// Likewise its [habits](crate::engine::author::former_inputs).
    Habits,
    /// What others have [handed over](crate::model::graph::handovers) for its next run. Another form follows.
    Handed(Vec<u8>),
}

impl Form {
    fn check_plain(&self) -> Result<()> {
        match self {
            Self::Plain => Ok(()),
            Self::Quarantined(cause) => Err(Error::new(cause)),
            Self::Postcard(_) | Self::Described(_) => {
                Err(Error::new(format!("the kind's fields or their types have changed: {NEW_KIND}")))
            }
            Self::Keyed | Self::Barred(_) | Self::Counted | Self::Habits | Self::Handed(_) => {
                Err(Error::new("its parts are out of order"))
            }
        }
    }
}

/// How a kind's code is called, and its state saved and loaded.
pub(crate) trait Coding: Copy + Send + Sync + 'static {
    /// Calls the type's code. Only an author's is timed.
    fn call<T>(self, activity: Activity, work: impl FnOnce() -> Result<T>) -> Result<T>;

    /// Drops something that the type's code made.
    fn dispose(self, made: impl Send + 'static);

    /// Appends the form and the bytes. Of an author's state, it first sees that they read back.
    fn save<T: Serialize + DeserializeOwned + Send + 'static>(self, state: &T, out: &mut Vec<u8>) -> Result<()>;

    fn load<T: Serialize + DeserializeOwned>(self, form: &Form, bytes: &[u8]) -> Result<T>;

    fn survey(self, state: &impl Serialize) -> Result<Survey>;

    /// Whether these are bytes that format 1 wrote and that no code can read, since they lack the types.
    fn is_lost<T: DeserializeOwned>(self, form: &Form, bytes: &[u8]) -> bool;

    /// Dropping recurses too, and on any thread. So a state that nests too deeply is leaked.
    fn discard<T: Serialize + Default>(self, state: &mut T);
}

/// [`Codec::STANDARD`] as a type. Reflection for each of the standard kinds' states would be a sixth of the program.
#[derive(Clone, Copy)]
pub(crate) struct Standard;

/// What is known of one Rust type.
#[derive(Clone, Copy)]
pub(crate) struct Codec {
    /// `None` for a standard kind, whose state is known to read back, and changes only with its version.
    shape: Option<[u8; 4]>,
    is_open: bool,
    has_data: bool,
    may_nest: bool,
}

impl Codec {
    pub const STANDARD: Self = Self { shape: None, is_open: false, has_data: false, may_nest: false };

    pub fn of<T: DeserializeOwned>() -> Self {
        let shape = TypeShape::of::<T>(false);
        let (hash, may_nest) = ((shape.hash() as u32).to_le_bytes(), shape.is_open || shape.is_recursive);
        Self { shape: Some(hash), is_open: shape.is_open, has_data: shape.has_data, may_nest }
    }

    pub fn shape(self) -> Option<[u8; 4]> {
        self.shape
    }

    /// Whether an author's type has a field that is saved, if only for some values.
    pub fn has_data(self) -> bool {
        self.has_data
    }

    /// Whether the type is an author's, and not a standard kind.
    #[inline(always)]
    pub fn is_authors(self) -> bool {
        self.shape.is_some()
    }

    #[inline(always)]
    pub fn call<T>(self, activity: Activity, work: impl FnOnce() -> Result<T>) -> Result<T> {
        watched_if(self.is_authors(), activity, work)
    }

    fn with_stack<T>(self, work: impl FnOnce() -> T) -> T {
        if self.may_nest { guard::with_stack(work) } else { work() }
    }
}

impl Coding for Codec {
    #[inline(always)]
    fn call<T>(self, activity: Activity, work: impl FnOnce() -> Result<T>) -> Result<T> {
        Codec::call(self, activity, work)
    }

    fn dispose(self, made: impl Send + 'static) {
        if self.is_authors() {
            dispose(made);
        }
    }

    fn save<T: Serialize + DeserializeOwned + Send + 'static>(self, state: &T, out: &mut Vec<u8>) -> Result<()> {
        let Some(shape) = self.shape else { return Standard.save(state, out) };
        self.with_stack(|| {
            let (start, survey) = (out.len(), Survey::of(state)?);
            let mut attempt = |form| save_as(form, state, survey, out).inspect_err(|_| out.truncate(start));
            let (postcard, described) = (Form::Postcard(shape), Form::Described(shape));
            match (survey.skips_fields, self.is_open) {
                (true, _) => attempt(described),
                (false, true) => attempt(described).or_else(|error| attempt(postcard).map_err(|_| error)),
                (false, false) => attempt(postcard).or_else(|_| attempt(described)),
            }
        })
    }

    fn load<T: Serialize + DeserializeOwned>(self, form: &Form, bytes: &[u8]) -> Result<T> {
        self.with_stack(|| match form {
            Form::Postcard(shape) if Some(*shape) == self.shape => load_postcard(bytes),
            Form::Described(shape) if Some(*shape) == self.shape => load_described(bytes),
            _ => Standard.load(form, bytes),
        })
    }

    fn survey(self, state: &impl Serialize) -> Result<Survey> {
        self.call(Activity::State, || self.with_stack(|| Ok(Survey::of(state)?)))
    }

    fn is_lost<T: DeserializeOwned>(self, form: &Form, bytes: &[u8]) -> bool {
        let needs_types = || matches!(postcard::from_bytes::<T>(bytes), Err(postcard::Error::WontImplement));
        self.is_open && matches!(form, Form::Plain) && self.with_stack(needs_types)
    }

    fn discard<T: Serialize + Default>(self, state: &mut T) {
        if self.may_nest {
            let state = std::mem::ManuallyDrop::new(std::mem::take(state));
            let _ = self.with_stack(|| {
                guarded(|| {
                    Survey::of(&*state)?;
                    drop(std::mem::ManuallyDrop::into_inner(state));
                    Ok(())
                })
            });
        }
    }
}

impl Coding for Standard {
    #[inline(always)]
    fn call<T>(self, _: Activity, work: impl FnOnce() -> Result<T>) -> Result<T> {
        guarded(work)
    }

    fn dispose(self, _: impl Send + 'static) {}

    fn save<T: Serialize>(self, state: &T, out: &mut Vec<u8>) -> Result<()> {
        Ok(append(out, &(Form::Plain, state))?)
    }

    fn load<T: DeserializeOwned>(self, form: &Form, bytes: &[u8]) -> Result<T> {
        form.check_plain().and_then(|()| load_postcard(bytes))
    }

    fn survey(self, _: &impl Serialize) -> Result<Survey> {
        Err(Error::new("only an author's state is surveyed"))
    }

    fn is_lost<T>(self, _: &Form, _: &[u8]) -> bool {
        false
    }

    fn discard<T>(self, _: &mut T) {}
}

/// Reading is not proof enough: an untagged enum, or one that skips a variant, may come back as another variant.
fn save_as<T: Serialize + DeserializeOwned + Send + 'static>(
    form: Form,
    state: &T,
    survey: Survey,
    out: &mut Vec<u8>,
) -> Result<()> {
    append(out, &form)?;
    let start = out.len();
    let copy: T = if let Form::Described(_) = form {
        described::write(state, out)?;
        described::read(&out[start..]).map_err(|fault| Error::new(format!("it does not read back: {fault}")))?.0
    } else {
        append(out, state)?;
        load_postcard(&out[start..])?
    };
    let is_same = Survey::of(&copy)? == survey;
    dispose(copy);
    if is_same { Ok(()) } else { Err(Error::new("it reads back as another value")) }
}

fn load_postcard<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let (state, rest) = postcard::take_from_bytes(bytes)?;
    rest.is_empty().then_some(state).ok_or_else(|| Error::new("it has more fields than the kind"))
}

/// A shape does not show the optional fields of a buffered type, and serde ignores a field that has gone.
fn load_described<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let (state, stored) = described::read::<T>(bytes)?;
    let kept = described::write(&state, &mut Vec::with_capacity(bytes.len()))?;
    match stored.into_iter().find(|name| !kept.contains(*name)) {
        Some(name) => Err(Error::new(format!("the kind no longer has `{name}`: {NEW_KIND}"))),
        None => Ok(state),
    }
}
