//! Edits by rule set three, whose waves are still replayed.

mod later_bills;
mod moved_meters;
mod tenures;

use crate::rig::{Rig, graph};
use wavefront_graph::{Kinds, RuleSet};

fn past_rig(signals: &[serde_json::Value]) -> Rig {
    Rig::of(graph(&Kinds::standard(), signals).unwrap().under(RuleSet::Three))
}
