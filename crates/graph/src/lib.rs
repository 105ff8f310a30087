//! Reactors, signals and graphs: what an author of a Wavefront program writes, and the engine that evaluates it.
//!
//! Nothing here touches a clock, a thread or a socket. Outputs are a function of the waves alone.

mod author;
mod engine;
mod error;
mod exact;
mod graph;
mod instance;
mod kinds;
mod live;
mod runner;
mod spec;
pub mod standard;
mod value;

pub use author::data::{Custom, Data, ValueType};
pub use author::ports::{Input, Inputs, Level, Levels, Ports, Tally, Updates, View, reads};
pub use author::reactor::{Error, Reactor, Result, Wave};
pub use author::view::{InputView, InputsView, Reading};
pub use engine::{Engine, SignalState, Slot};
pub use error::GraphError;
pub use exact::{ExactSum, FloatSum, IntSum, Number};
pub use graph::{Graph, limits};
pub use instance::{Instance, Seen};
pub use kinds::Kinds;
pub use spec::{GraphSpec, Merge, Origin, ReactorSpec, SourceSpec};
pub use value::{SignalId, Update, Value};
