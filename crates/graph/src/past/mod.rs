//! All that only reads what earlier releases stored, or replays their waves. It is frozen: a past wave keeps its values.

mod board;
pub(crate) mod counted;
pub(crate) mod engine;
pub(crate) mod formula;
pub(crate) mod graph;
pub(crate) mod history;
pub(crate) mod instance;
pub(crate) mod memory;
pub(crate) mod seam;
pub(crate) mod series;
pub(crate) mod standard;
pub(crate) mod trial;
pub(crate) mod upgrade;
