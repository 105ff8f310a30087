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

mod engine;
mod model;
mod past;
pub mod standard;
mod storage;
mod top;
mod types;

pub use engine::author::builder::{Feeds, GraphBuilder, Signal, Space, WiresTo};
pub use engine::author::history::{History, Shift};
pub use engine::author::per_input::PerInput;
pub use engine::author::ports::{Input, Inputs, Level, Levels, Ports, Tally, Timeline, Updates, View, reads};
pub use engine::author::reactor::{Reactor, Wave};
pub use engine::author::view::{InputView, InputsView};
#[doc(hidden)]
pub use engine::plain::{Blueprint, Forerunner};
pub use engine::plain::{Engine, Passed, Slot};
pub use engine::rows::{EstimateRow, Gap, GapCause, SeriesRow};
#[doc(hidden)]
pub use engine::rows::{Extract, GapQuery, Gathering, Holders, LevelRows, PagePlace, RowPage, SeriesQuery};
pub use model::edit::{Edit, Retune, Rewire};
pub use model::graph::Graph;
#[doc(hidden)]
pub use model::graph::alarms::Doubted;
pub use model::graph::change::ChangePlan;
#[doc(hidden)]
pub use model::graph::codec::{Extras, FoldedGraph};
pub use model::graph::dates::EditDate;
#[doc(hidden)]
pub use model::graph::dates::{Dated, Errors, Judgement, Kept, PriceForm, Settlement, Spell, Term, Upgrade, Wire};
pub use model::graph::edited::Edited;
pub use model::graph::pattern::{PatternSet, pattern_matches};
#[doc(hidden)]
pub use model::graph::revert::{Aftermath, PastChange, Revert, Reverting};
#[doc(hidden)]
pub use model::graph::sorts::Feed;
pub use model::graph::spaces::KeySpace;
#[doc(hidden)]
pub use model::graph::spaces::Part;
#[doc(hidden)]
pub use model::graph::tables::Lists;
#[doc(hidden)]
pub use model::graph::uses::Use;
pub use model::keyed::{FrozenKeys, Keyed, KeyedParts};
pub use model::kinds::Kinds;
#[doc(hidden)]
pub use model::kinds::{Code, check_code};
pub use model::outputs::{Crossing, Outputs, Rise};
pub use model::spec::{GraphSpec, KeySpaceSpec, Merge, Origin, ReactorSpec, SourceOptions, SourceSpec};
pub use model::state::{SignalState, Unsaved};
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
pub use storage::chunk::{Chunk, SavedState};
#[doc(hidden)]
pub use storage::chunk::{scoped, use_default_chunks};
#[doc(hidden)]
pub use storage::folded::{Folded, IdRuns};
#[doc(hidden)]
pub use storage::key_map::KeyMap;
#[doc(hidden)]
pub use storage::paging::{ChunkSource, NewPage, PagePart, Prospect, with_pages};
#[doc(hidden)]
pub use storage::store::bits;
#[doc(hidden)]
pub use storage::store::{fuzz_page, fuzz_row, sample_page, sample_row};
pub use storage::table::{Key, Row, Table, TimeSeries};
pub use top::harness::Harness;
pub use top::keyed_harness::KeyedHarness;
#[doc(hidden)]
pub use top::weighing::Heft;
#[doc(hidden)]
pub use types::amend::{Amend, Amending};
#[doc(hidden)]
pub use types::amounts::{Run, Shape};
#[doc(hidden)]
pub use types::append::append;
#[doc(hidden)]
pub use types::append::take_if_any;
pub use types::aside::{Aside, Cause, SetAside};
pub use types::change::{Amount, Change};
pub use types::data::{Custom, Data, ValueType};
pub use types::dating::check_at_ms;
pub use types::error::GraphError;
pub use types::exact::{ExactSum, FloatSum, IntSum, Number};
pub use types::fact::{Fact, OnConflict, Reading, Sender};
pub use types::failure::{Error, Result};
pub use types::growth::Growth;
#[doc(hidden)]
pub use types::key_delta::{KeyDelta, KeyIndex};
pub use types::limits;
#[doc(hidden)]
pub use types::local_time::offsets_of;
#[doc(hidden)]
pub use types::members::Members;
pub use types::names::{AnyKey, KeyName, Labels, NameTaken, Naming, key_of};
#[doc(hidden)]
pub use types::names::{Claim, NameCache, plain_spelling, stands_for_no_key};
#[doc(hidden)]
pub use types::price_bar::{BarMark, BarredKeys, PriceBar};
#[doc(hidden)]
pub use types::quality::Revision;
pub use types::quality::{Quality, check_revision};
#[doc(hidden)]
pub use types::reflection::shape_of;
#[doc(hidden)]
pub use types::rule_set::RuleSet;
#[doc(hidden)]
pub use types::series::{IntReadings, Steps};
#[doc(hidden)]
pub use types::stoppage::Stoppage;
pub use types::time::{Clocks, WakeSet, WaveTime};
#[doc(hidden)]
pub use types::traits::{Keying, OfCombined, Sort, Tracking, Traits};
pub use types::value::{SignalId, Update, Value};
#[doc(hidden)]
pub use types::{guard, work};
