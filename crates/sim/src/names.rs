//! Sources of names, and writers that race to give one key different names, as nodes do for their clients.

use crate::random::Random;
use rand::Rng;
use rand::seq::IndexedRandom;
use wavefront_graph::{AnyKey, Graph, GraphSpec, Merge, SignalId, SourceSpec, Update};

/// They have one key.
const RIVALS: [&str; 2] = ["M1764FE24BF9FBE", "M0C4580AC29794C"];
const OTHER_NAMES: u32 = 20;

/// Gives each key space names, and lets the mappings to feeders say so.
pub(crate) fn add(spec: &mut GraphSpec) {
    for mapping in spec.sources.iter_mut().filter(|source| source.name.starts_with("in/feeder_of/")) {
        mapping.maps_to = Some("feeder".into());
    }
    let names = |space: &String| SourceSpec {
        per: Some(space.clone()),
        ..SourceSpec::new(format!("sim/names/{space}"), "name", Merge::Last, serde_json::Value::Null)
    };
    spec.sources.extend(spec.keys.keys().map(names));
}

/// The names that writers offer.
pub(crate) struct Offers {
    /// Each with the time from which the rivals come, so that a race may meet any fault.
    sources: Vec<(SignalId, f64)>,
    random: Random,
}

impl Offers {
    pub fn new(graph: &Graph, seconds: f64, mut random: Random) -> Self {
        let sources = graph.parted_ids().filter(|&id| graph.keeps_names(id));
        Self { sources: sources.map(|id| (id, 0.8 * seconds * random.random::<f64>())).collect(), random }
    }

    /// For the batch of this time.
    pub fn draw(&mut self, at_s: f64) -> Vec<Update> {
        let Self { sources, random } = self;
        let count = *[0, 0, 1, 2].choose(random).expect("there are counts");
        let offer = |_| {
            let &(source, race_s) = sources.choose(random)?;
            let rival = RIVALS.choose(random).filter(|_| at_s >= race_s && random.random_ratio(3, 4));
            let text = rival.map_or_else(|| format!("F-{}", random.random_range(0..OTHER_NAMES)), |&it| it.into());
            Some(text.parse().ok().and_then(AnyKey::into_name)?.update(source))
        };
        (0..count).filter_map(offer).collect()
    }
}
