//! A reactor's state as its kind has saved it.

use crate::Result;
use crate::model::keyed::Keys;
use crate::storage::state::{Codec, Form};
use std::sync::Arc;

/// A reactor's own part of its saved state.
pub(crate) struct Stored<'a> {
    pub version: u32,
    pub keys: Option<Keys>,
    pub form: Form,
    pub bytes: &'a [u8],
}

impl<'a> Stored<'a> {
    pub fn new(version: u32, saved: &'a [u8]) -> Result<Self> {
        let (form, bytes) = postcard::take_from_bytes(saved)?;
        let Form::Keyed = form else { return Ok(Self { version, keys: None, form, bytes }) };
        let ((keys, form), bytes) = postcard::take_from_bytes(bytes)?;
        Ok(Self { version, keys: Some(keys), form, bytes })
    }
}

/// Turns one kind's saved state into what another saves with the given codec.
pub(crate) type StateMigration = Arc<dyn Fn(&Stored, Codec) -> Result<Vec<u8>> + Send + Sync>;

/// For a state that the new kind reads as it is.
pub(crate) fn copy() -> StateMigration {
    Arc::new(|stored, _| Ok([&postcard::to_stdvec(&stored.form)?, stored.bytes].concat()))
}
