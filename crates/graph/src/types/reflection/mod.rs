//! What serde tells of an author's type, and of one of its values.

pub(crate) mod described;
mod hearing;
pub(crate) mod misread;
mod parts;
mod probe;
mod shape;
mod survey;
pub(crate) mod tokens;

pub(crate) use shape::TypeShape;
pub(crate) use survey::{Survey, has_non_finite};

use serde::de::DeserializeOwned;

/// A type's fields and variants as postcard sees them, for tests that pin a format.
pub fn shape_of<T: DeserializeOwned>() -> String {
    TypeShape::of::<T>(false).text
}
