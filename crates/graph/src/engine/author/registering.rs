//! How a Rust type becomes a kind.

use crate::engine::typed::{self, Tuned};
use crate::model::kinds::{Kind, Recipe};
use crate::storage::state::{Codec, Coding, Standard};
use crate::types::guard;
use crate::{Data, Error, Kinds, Ports, Reactor, Result, Traits};
use serde::de::DeserializeOwned;
use std::any::TypeId;
use std::sync::Arc;

impl Kinds {
    /// Adds a kind, and the value types of its inputs and output. It replaces any kind of that name.
    #[must_use]
    pub fn kind<R: Reactor>(self, name: &str) -> Self {
        self.without(name).overload::<R>(name)
    }

    /// Has only this kind, whose reactors all get these params.
    pub(crate) fn of_one<R: Reactor>(name: &str, params: R::Params) -> Result<Self> {
        let is_standard = R::TRAITS != Traits::NONE || R::tracking(&params).is_some();
        let codec = if is_standard { Codec::STANDARD } else { Codec::of::<R>() };
        let kind = Kind::coded::<R, _>(name, codec, |codec| codec);
        let recipe = Recipe::new(Arc::new(Tuned::<R, _>::new(params, codec)?));
        let kinds = Self::empty().with_form(Kind { tune: Arc::new(move |_, _| Ok(recipe.clone())), ..kind });
        Ok(if is_standard { kinds.with_built_in(name) } else { kinds })
    }

    /// Adds a further form of a kind. A reactor gets the first form that suits its inputs' types and its params.
    #[must_use]
    pub fn overload<R: Reactor>(self, name: &str) -> Self {
        self.with_form(Kind::coded::<R, _>(name, Codec::of::<R>(), |codec| codec))
    }

    /// Lets a reactor keep its state when a change of the graph gives it the kind `New` in place of `Old`.
    /// Both are added with [`kind`](Self::kind), under different names. An error or a panic refuses the state.
    #[must_use]
    pub fn migration<Old: Reactor, New: Reactor>(self, convert: fn(Old) -> Result<New>) -> Self {
        self.with_migration(TypeId::of::<Old>(), TypeId::of::<New>(), typed::migration(convert))
    }
}

/// Takes the kinds that come with Wavefront, as [`Kinds`] takes an author's.
pub(crate) struct StandardKinds(pub Kinds);

impl StandardKinds {
    pub fn kind<R: Reactor>(self, name: &str) -> Self {
        Self(self.0.without(name)).overload::<R>(name)
    }

    pub fn overload<R: Reactor>(self, name: &str) -> Self {
        Self(self.0.with_form(Kind::new::<R>(name)))
    }

    pub fn migration<Old: Reactor, New: Reactor>(self, convert: fn(Old) -> Result<New>) -> Self {
        Self(self.0.migration(convert))
    }
}

impl Kind {
    /// A standard one.
    pub fn new<R: Reactor>(name: &str) -> Self {
        Self::coded::<R, _>(name, Codec::STANDARD, |_| Standard)
    }

    fn coded<R: Reactor, C: Coding>(name: &str, codec: Codec, coding: fn(Codec) -> C) -> Self {
        guard::silence_guarded_panics();
        let mut ports = Vec::new();
        R::Inputs::describe(&mut ports);
        let tune =
            move |json: &_, codec| Ok(Recipe::new(Arc::new(Tuned::<R, C>::new(parse_params(json)?, coding(codec))?)));
        let (rust_type, version, output) = (TypeId::of::<R>(), R::VERSION, R::Output::TYPE);
        Self {
            name: name.to_owned(),
            rust_type,
            version,
            ports,
            output,
            has_increments: R::HAS_INCREMENTS,
            traits: R::TRAITS,
            codec,
            tune: Arc::new(tune),
            named: R::named_inputs,
        }
    }
}

/// Absent params are both `()` and a struct with all its defaults.
fn parse_params<P: DeserializeOwned + 'static>(json: &serde_json::Value) -> Result<P> {
    let empty = serde_json::Value::Object(serde_json::Map::new());
    let json = if json.is_null() { &empty } else { json };
    serde_path_to_error::deserialize(json).or_else(|error| match P::deserialize(serde_json::Value::Null) {
        Ok(params) if *json == empty => Ok(params),
        _ if TypeId::of::<P>() == TypeId::of::<()>() => Err(Error::new(format!(
            "this kind takes no params, but has {}",
            crate::types::error::excerpt(&json.to_string())
        ))),
        _ => Err(Error::new(format!("bad params: {error}"))),
    })
}
