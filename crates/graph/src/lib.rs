//! Reactors, signals and graphs: what an author of a Wavefront program writes, and the engine that evaluates it.
//!
//! Nothing here touches a clock, a thread or a socket. Outputs are a function of the waves alone.
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use wavefront_graph::{Harness, Input, Inputs, Reactor, Result, View, Wave};
//!
//! #[derive(Default, Serialize, Deserialize)]
//! struct Bill {
//!     owed: i64,
//! }
//!
//! impl Reactor for Bill {
//!     type Inputs = (Input<i64>, Inputs<i64>);
//!     type Output = i64;
//!     type Params = ();
//!
//!     fn react(&mut self, (price, meters): View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
//!         self.owed += meters.updates().sum::<i64>() * price.value()?;
//!         Ok(self.owed)
//!     }
//! }
//!
//! let mut bill = Harness::<Bill>::new((), 3);
//! assert_eq!(bill.write(0, 2).write(1, 10).write(2, 5).wave_at(1000), Ok(30));
//! ```
//!
//! Authors start at [`Reactor`], then [`Kinds`] and [`GraphBuilder`] or [`GraphSpec`]. The runtime uses [`Graph`] and
//! [`Engine`], and checkers use [`Instance`].

mod append;
mod aside;
mod author;
mod chunk;
mod dating;
mod edit;
mod engine;
mod error;
mod exact;
mod fact;
mod folded;
mod graph;
#[doc(hidden)]
pub mod guard;
mod keys;
mod kinds;
mod live;
mod local_time;
mod metering;
mod paging;
mod past;
mod row_map;
mod rows;
mod runner;
mod series;
mod source;
mod spec;
pub mod standard;
mod state;
mod store;
mod table;
mod time;
mod traits;
mod value;
#[doc(hidden)]
pub mod work;
mod zones;

#[doc(hidden)]
pub use append::append;
#[doc(hidden)]
pub use append::take_if_any;
pub use aside::{Aside, Cause, SetAside};
pub use author::builder::{Feeds, GraphBuilder, Signal, Space, WiresTo};
pub use author::change::{Amount, Change};
pub use author::data::{Custom, Data, ValueType};
pub use author::growth::Growth;
pub use author::harness::Harness;
pub use author::history::{History, Shift};
pub use author::keyed::{FrozenKeys, Keyed, KeyedParts};
pub use author::keyed_harness::KeyedHarness;
pub use author::per_input::PerInput;
pub use author::ports::{Input, Inputs, Level, Levels, Ports, Tally, Timeline, Updates, View, reads};
pub use author::reactor::{Error, Reactor, Result, Wave};
pub use author::view::{InputView, InputsView, Reading};
pub use chunk::{Chunk, SavedState};
#[doc(hidden)]
pub use chunk::{scoped, use_default_chunks};
pub use dating::check_at_ms;
pub use edit::{Edit, Retune, Rewire};
#[doc(hidden)]
pub use engine::{Blueprint, Forerunner};
pub use engine::{Crossing, Engine, Outputs, Passed, Rise, SignalState, Slot, Unsaved};
pub use error::GraphError;
pub use exact::{ExactSum, FloatSum, IntSum, Number};
pub use fact::{Fact, OnConflict, Sender};
#[doc(hidden)]
pub use folded::{Folded, IdRuns};
#[doc(hidden)]
pub use graph::alarms::Doubted;
pub use graph::change::ChangePlan;
#[doc(hidden)]
pub use graph::codec::{Extras, FoldedGraph};
pub use graph::dates::EditDate;
#[doc(hidden)]
pub use graph::dates::{Dated, Errors, Judgement, Kept, PriceForm, Settlement, Spell, Term, Upgrade, Wire};
pub use graph::edited::Edited;
#[doc(hidden)]
pub use graph::lineage::RuleSet;
pub use graph::pattern::{PatternSet, pattern_matches};
#[doc(hidden)]
pub use graph::sorts::Feed;
pub use graph::spaces::KeySpace;
#[doc(hidden)]
pub use graph::spaces::Part;
#[doc(hidden)]
pub use graph::tables::Lists;
#[doc(hidden)]
pub use graph::uses::Use;
pub use graph::{Graph, limits};
#[doc(hidden)]
pub use keys::{KeyDelta, KeyIndex, KeyMap, Run, Shape};
pub use kinds::Kinds;
#[doc(hidden)]
pub use kinds::{Code, check_code};
#[doc(hidden)]
pub use local_time::offsets_of;
#[doc(hidden)]
pub use metering::prices::{BarMark, BarredKeys, PriceBar};
#[doc(hidden)]
pub use paging::{ChunkSource, NewPage, Prospect, with_pages};
#[doc(hidden)]
pub use past::counted::{Amend, Amending};
#[doc(hidden)]
pub use past::graph::handovers::Handover;
#[doc(hidden)]
pub use past::graph::recollection::{Recollection, Recollections};
#[doc(hidden)]
pub use past::graph::tenures::Tenure;
pub use past::instance::{Instance, Seen};
pub use past::memory::Provenance;
#[doc(hidden)]
pub use past::upgrade::FormerWiring;
pub use rows::SeriesRow;
#[doc(hidden)]
pub use rows::{Extract, Gathering, Holders, PagePlace, RowPage, SeriesQuery};
#[doc(hidden)]
pub use series::{IntReadings, Steps};
pub use spec::{GraphSpec, KeySpaceSpec, Merge, Origin, ReactorSpec, SourceOptions, SourceSpec};
#[doc(hidden)]
pub use state::shape_of;
#[doc(hidden)]
pub use store::bits;
#[doc(hidden)]
pub use store::{fuzz_page, sample_page};
pub use table::{Key, Row, Table, TimeSeries};
pub use time::{Clocks, WaveTime};
#[doc(hidden)]
pub use traits::{Keying, OfCombined, Sort, Tracking, Traits};
pub use value::{SignalId, Update, Value};
