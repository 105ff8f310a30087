//! Graphs written in Rust, where a wrong wire does not compile.

use crate::model::graph::spaces::space_refusal;
use crate::model::kinds::Kind;
use crate::model::spec::NOT_FINITE;
use crate::types::reflection::has_non_finite;
use crate::{
    Data, Graph, GraphError, GraphSpec, Input, Inputs, KeySpaceSpec, Kinds, Merge, Reactor, ReactorSpec, SourceOptions,
    SourceSpec,
};
use serde::Serialize;
use std::any::{TypeId, type_name};
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering};

/// Makes the same [`GraphSpec`] that a file would. Names and params are checked by [`build`](Self::build).
///
/// ```
/// use wavefront_graph::standard::{Sum, Threshold, ThresholdParams};
/// use wavefront_graph::{GraphBuilder, Kinds, Merge};
///
/// let mut graph = GraphBuilder::new(&Kinds::standard());
/// let meters = ["a", "b"].map(|name| graph.source::<i64>(name, Merge::Last));
/// let load = graph.reactor::<Sum>("load", meters, ());
/// graph.reactor::<Threshold>("alarm", load, ThresholdParams { on_above: 90, off_below: 80, ..Default::default() });
/// assert_eq!(graph.build()?.len(), 4);
/// # Ok::<(), wavefront_graph::GraphError>(())
/// ```
///
/// A float does not feed an int:
///
/// ```compile_fail,E0277
/// # use wavefront_graph::{standard::*, *};
/// let mut graph = GraphBuilder::new(&Kinds::standard());
/// let volts = graph.source::<f64>("volts", Merge::Last);
/// graph.reactor::<Sum<i64>>("load", [volts], ());
/// ```
///
/// A bill cannot go without its price:
///
/// ```compile_fail,E0277
/// # use wavefront_graph::{standard::*, *};
/// let mut graph = GraphBuilder::new(&Kinds::standard());
/// let meter = graph.source::<i64>("meter", Merge::Last);
/// graph.reactor::<Bill>("bill", [meter], ());
/// ```
pub struct GraphBuilder {
    kinds: Kinds,
    spec: GraphSpec,
    /// Tells this builder's signals from another's.
    serial: u64,
    names: Vec<String>,
    first_error: Option<GraphError>,
    /// That of the next signal.
    per: Option<String>,
}

/// A key space of a [`GraphBuilder`].
#[derive(Clone, Debug)]
pub struct Space(String);

/// A source or reactor of a [`GraphBuilder`], whose values are `T`.
pub struct Signal<T> {
    handle: Handle,
    carries: PhantomData<fn() -> T>,
}

#[derive(Clone, Copy)]
pub struct Handle {
    builder: u64,
    place: usize,
}

impl<T> Clone for Signal<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Signal<T> {}

impl<T> Signal<T> {
    /// The same signal as a wider type, for a list that mixes bools, ints and floats.
    pub fn widen<U>(self) -> Signal<U>
    where
        T: Feeds<U>,
    {
        Signal { handle: self.handle, carries: PhantomData }
    }
}

impl GraphBuilder {
    pub fn new(kinds: &Kinds) -> Self {
        static BUILDERS: AtomicU64 = AtomicU64::new(0);
        let serial = BUILDERS.fetch_add(1, Ordering::Relaxed);
        Self {
            kinds: kinds.clone(),
            spec: GraphSpec::default(),
            serial,
            names: Vec::new(),
            first_error: None,
            per: None,
        }
    }

    /// Declares a key space, for about this many keys whose readings are kept for this many days.
    pub fn keys(&mut self, name: impl Into<String>, expected: u64, retain_days: u32) -> Space {
        self.keys_with(name, KeySpaceSpec { expected, retain_days, parts: None })
    }

    pub fn keys_with(&mut self, name: impl Into<String>, spec: KeySpaceSpec) -> Space {
        let name = name.into();
        if self.spec.keys.insert(name.clone(), spec).is_some() {
            self.or_note::<()>(Err(space_refusal(&name, "another has this name")));
        }
        Space(name)
    }

    /// Makes the next signal one for each key.
    ///
    /// ```
    /// use wavefront_graph::standard::{GroupSum, Total};
    /// use wavefront_graph::{GraphBuilder, Kinds, Merge};
    ///
    /// let mut graph = GraphBuilder::new(&Kinds::standard());
    /// let (meter, feeder) = (graph.keys("meter", 1_000_000, 440), graph.keys("feeder", 2500, 440));
    /// let wh = graph.per(&meter).source::<i64>("wh", Merge::Last);
    /// let feeder_of = graph.per(&meter).source::<i64>("feeder_of", Merge::Last);
    /// let used = graph.per(&meter).reactor::<Total>("used", [wh], ());
    /// graph.per(&feeder).reactor::<GroupSum>("feeder/used", (feeder_of, used), ());
    /// assert_eq!(graph.build()?.len(), 4);
    /// # Ok::<(), wavefront_graph::GraphError>(())
    /// ```
    #[must_use]
    pub fn per(&mut self, space: &Space) -> &mut Self {
        self.per = Some(space.0.clone());
        self
    }

    /// A source that starts from 0, false or its type's default.
    pub fn source<T: Data>(&mut self, name: impl Into<String>, merge: Merge) -> Signal<T> {
        self.source_with(name, merge, SourceOptions::default())
    }

    pub fn source_with<T: Data>(&mut self, name: impl Into<String>, merge: Merge, options: SourceOptions) -> Signal<T> {
        let mut source = SourceSpec::new(name, T::TYPE.name(), merge, serde_json::Value::Null);
        source.set_options(options);
        self.add_source(source)
    }

    pub fn source_from<T: Data>(&mut self, name: impl Into<String>, merge: Merge, initial: T) -> Signal<T> {
        let name = name.into();
        let initial = initial.into_value().and_then(|value| Ok(serde_json::to_value(value.as_json())?));
        let initial = self.or_note(initial.map_err(|error| GraphError::about("source", &name, error)));
        self.add_source(SourceSpec::new(name, T::TYPE.name(), merge, initial))
    }

    /// The source that keeps the names of this space's keys.
    pub fn names(&mut self, name: impl Into<String>, space: &Space) {
        let source = SourceSpec::new(name, crate::ValueType::KEY_NAME.name(), Merge::Last, serde_json::Value::Null);
        self.per(space).add_source::<()>(source);
    }

    /// A source for each key of `from`, whose values are keys of `to`.
    pub fn mapping(&mut self, name: impl Into<String>, from: &Space, to: &Space) -> Signal<i64> {
        let source = SourceSpec::new(name, i64::TYPE.name(), Merge::Last, serde_json::Value::Null);
        self.per(from).add_source(SourceSpec { maps_to: Some(to.0.clone()), ..source })
    }

    fn add_source<T>(&mut self, source: SourceSpec) -> Signal<T> {
        let name = source.name.clone();
        self.spec.sources.push(SourceSpec { per: self.per.take(), ..source });
        self.signal(name)
    }

    /// `inputs` mirrors `R::Inputs`: a signal for an [`Input`], an array, slice or `Vec` for [`Inputs`], and tuples.
    pub fn reactor<R>(
        &mut self,
        name: impl Into<String>,
        inputs: impl WiresTo<R::Inputs>,
        params: R::Params,
    ) -> Signal<R::Output>
    where
        R: Reactor<Params: Serialize>,
    {
        let name = name.into();
        let refusal = |problem: String| GraphError::about("reactor", &name, problem);
        let is_generic = |kind: &Kind| R::TRAITS.takes_any_type && kind.traits == R::TRAITS;
        let kind = self.kinds.all().find(|kind| kind.rust_type == TypeId::of::<R>() || is_generic(kind));
        let kind = kind.map(|kind| kind.name.clone());
        let unknown = || refusal(format!("{} is not among the kinds: add it with `kind`", type_name::<R>()));
        let kind = self.or_note(kind.ok_or_else(unknown));
        let params = match has_non_finite(&params) {
            Ok(true) => Err(NOT_FINITE.to_owned()),
            _ => serde_json::to_value(params).map_err(|error| error.to_string()),
        };
        let params = self.or_note(params.map_err(|error| refusal(format!("bad params: {error}"))));
        let mut handles = Vec::new();
        inputs.list(&mut handles);
        let name_of = |handle: Handle| (handle.builder == self.serial).then(|| self.names[handle.place].clone());
        let inputs: Option<_> = handles.into_iter().map(name_of).collect();
        let inputs = self.or_note(inputs.ok_or_else(|| refusal("an input belongs to another builder".into())));
        self.spec.reactors.push(ReactorSpec { name: name.clone(), kind, per: self.per.take(), inputs, params });
        self.signal(name)
    }

    pub fn build(self) -> Result<Graph, GraphError> {
        self.first_error.map_or_else(|| Graph::new(&self.spec, &self.kinds), Err)
    }

    /// The checked graph in its file's form.
    pub fn into_spec(self) -> Result<GraphSpec, GraphError> {
        Ok(self.build()?.to_spec())
    }

    fn signal<T>(&mut self, name: String) -> Signal<T> {
        self.names.push(name);
        Signal { handle: Handle { builder: self.serial, place: self.names.len() - 1 }, carries: PhantomData }
    }

    fn or_note<T: Default>(&mut self, outcome: Result<T, GraphError>) -> T {
        outcome.map_err(|error| _ = self.first_error.get_or_insert(error)).unwrap_or_default()
    }
}

/// A signal of this type can be read as a `T`: its own type, a bool as a number, or an int as a float.
#[diagnostic::on_unimplemented(message = "a signal of `{Self}` cannot feed an input of `{T}`")]
pub trait Feeds<T> {}

impl<T: Data> Feeds<T> for T {}
impl Feeds<i64> for bool {}
impl Feeds<f64> for bool {}
impl Feeds<f64> for i64 {}

/// Signals that fit a reactor's declared inputs `I`.
#[diagnostic::on_unimplemented(message = "`{Self}` does not fit the reactor's inputs, which are `{I}`")]
pub trait WiresTo<I> {
    #[doc(hidden)]
    fn list(self, handles: &mut Vec<Handle>);
}

impl<T, R, U: Feeds<T>> WiresTo<Input<T, R>> for Signal<U> {
    fn list(self, handles: &mut Vec<Handle>) {
        handles.push(self.handle);
    }
}

macro_rules! list_wires {
    ($($list:ty $(, $length:ident)?;)*) => {$(
        impl<T, R, U: Feeds<T> $(, const $length: usize)?> WiresTo<Inputs<T, R>> for $list {
            fn list(self, handles: &mut Vec<Handle>) {
                handles.extend(self.iter().map(|signal| signal.handle));
            }
        }
    )*};
}

list_wires!(&[Signal<U>]; Vec<Signal<U>>; &Vec<Signal<U>>; [Signal<U>; N], N; &[Signal<U>; N], N;);

impl WiresTo<()> for () {
    fn list(self, _: &mut Vec<Handle>) {}
}

macro_rules! tuple_wires {
    ($(($($place:tt $wire:ident $port:ident),+))*) => {$(
        impl<$($port, $wire: WiresTo<$port>),+> WiresTo<($($port,)+)> for ($($wire,)+) {
            fn list(self, handles: &mut Vec<Handle>) {
                $(self.$place.list(handles);)+
            }
        }
    )*};
}

tuple_wires! {
    (0 A P)
    (0 A P, 1 B Q)
    (0 A P, 1 B Q, 2 C R)
    (0 A P, 1 B Q, 2 C R, 3 D S)
    (0 A P, 1 B Q, 2 C R, 3 D S, 4 E T)
    (0 A P, 1 B Q, 2 C R, 3 D S, 4 E T, 5 F U)
}
