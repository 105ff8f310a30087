//! The kinds that every program starts from.

use crate::engine::author::registering::StandardKinds;
use crate::past::seam::register_old_kinds;
use crate::{Kinds, standard};

impl Kinds {
    /// The kinds in [`standard`], and the types `int`, `float` and `bool`.
    pub fn standard() -> Self {
        let types = || StandardKinds(Self::empty().value_type::<i64>().value_type::<f64>().value_type::<bool>());
        standard::register(types()).0.built_in(&register_old_kinds(types()).0)
    }
}

impl Default for Kinds {
    fn default() -> Self {
        Self::standard()
    }
}
