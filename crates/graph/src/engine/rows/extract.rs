//! What an engine sets aside for a query, so that no wave waits for its rows.
//!
//! That is the saved state of the parts that the query needs, which shares its chunks with the engine. Each part is
//! restored by itself when its turn comes. For one key, the parts' maps have only that.

use super::{Holders, RowPage, SeriesQuery};
use crate::engine::plain::ByRules;
use crate::storage::key_map::with_only_key;
use crate::{Engine, Error, Graph, Part, Result, SignalId, SignalState, WaveTime};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Where a page begins: the number of a part among the engine's, and a key. It means the same to twins.
pub type PagePlace = (u32, u64);

pub struct Extract(Held);

enum Held {
    Ready(Result<RowPage>),
    Saved(Box<SavedExtract>),
}

struct SavedExtract {
    query: SeriesQuery,
    graph: Arc<Graph>,
    wave: (u64, WaveTime),
    holders: Vec<SignalId>,
    states: BTreeMap<SignalId, SignalState>,
    /// With the holder that it owns.
    restored: Option<(SignalId, Engine)>,
}

pub(super) fn past_rules() -> Error {
    Error::new("the rules of an earlier release keep no series")
}

/// The wanted parts of which a query for one key needs no other key. A signal that is looked up is wanted with all its parts.
fn aligned(graph: &Graph, query: &SeriesQuery, wanted: &BTreeSet<SignalId>) -> BTreeSet<SignalId> {
    let space = graph.space(query.signal).filter(|space| space.parts > 1 && !query.is_scattered);
    let is_aligned = |&id: &SignalId, key: u64| {
        let Some(part) = graph.part(id).filter(|part| !part.is_partial) else { return false };
        let is_alone = || !wanted.contains(&graph.part_id(Part { index: u32::from(part.index == 0), ..part }));
        Some(graph.space_of_part(part)) == space && id == graph.id_of_key(part.signal, key) && is_alone()
    };
    wanted.iter().filter(|id| query.key.is_some_and(|key| is_aligned(id, key))).copied().collect()
}

impl Engine {
    /// Between two waves, sets aside this engine's share of the answer. It must be among the [`Holders`].
    /// A level has [`LevelRows`](super::LevelRows) instead.
    #[doc(hidden)]
    pub fn extract(&self, query: &SeriesQuery) -> Extract {
        let (ByRules::Present(circuit), graph) = (&self.0, self.graph()) else {
            return Extract(Held::Ready(Err(past_rules())));
        };
        let Holders::Owners(mut holders) = query.holders(graph) else {
            // Only a playback has such an engine, and no wave waits for that.
            return Extract(Held::Ready(circuit.rows(query, query.signal, 0).map(|(page, _)| page)));
        };
        holders.retain(|&holder| circuit.has_part_or_plain(holder));
        let is_needed = |&id: &SignalId| query.step_ms.is_some() || graph.part(id).is_none();
        let used = holders.iter().flat_map(|&holder| graph.uses(holder)).map(|(id, _)| id).filter(is_needed);
        let mut states = BTreeMap::new();
        let mut wanted = BTreeSet::from_iter(used.chain(holders.iter().copied()));
        let mut save = |ids| circuit.save_some(ids, |id, state| _ = states.insert(id, state.into()));
        let by_key = aligned(graph, query, &wanted);
        wanted.retain(|id| !by_key.contains(id));
        save(&wanted);
        query.key.filter(|_| !by_key.is_empty()).into_iter().for_each(|key| with_only_key(key, || save(&by_key)));
        let (query, graph, wave) = (query.clone(), graph.clone(), circuit.last_wave());
        Extract(Held::Saved(Box::new(SavedExtract { query, graph, wave, holders, states, restored: None })))
    }
}

impl Extract {
    /// The first begins at the default place. Also tells where the next does.
    pub fn page(&mut self, (nth, first_key): PagePlace) -> Result<(RowPage, Option<PagePlace>)> {
        let SavedExtract { query, graph, wave, holders, states, restored } = match &mut self.0 {
            Held::Ready(page) => return Ok((page.clone()?, None)),
            Held::Saved(saved) => &mut **saved,
        };
        let Some(&holder) = holders.get(nth as usize) else { return Ok(Default::default()) };
        restored.take_if(|(owned, _)| *owned != holder);
        let (_, engine) = match restored {
            Some(known) => known,
            None => {
                let engine = Engine::new(graph.clone(), &[holder], &mut |id| states.get(&id).cloned());
                restored.insert((holder, engine.map_err(|error| Error::new(error.to_string()))?))
            }
        };
        let circuit = engine.present().ok_or_else(past_rules)?;
        circuit.set_last_wave(*wave);
        let (page, next_key) = circuit.rows(query, holder, first_key)?;
        let next_holder = Some((nth + 1, 0)).filter(|&(next, _)| (next as usize) < holders.len());
        Ok((page, next_key.map(|key| (nth, key)).or(next_holder)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GraphSpec, Kinds};

    #[test]
    fn one_keys_series_sets_aside_as_much_however_many_keys_its_part_has() {
        let spec = r#"{"keys": {"m": {"expected": 10, "retain_days": 9, "parts": 2}}, "sources": [{"name": "a", "per": "m"}],
            "reactors": [{"name": "used", "kind": "register", "per": "m", "inputs": ["a"]}]}"#;
        let graph = Arc::new(Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap());
        let [few, many] = [20, 2000].map(|keys| {
            let (units, start_ms) = (Vec::from_iter(graph.units()), 1_800_000_000_000);
            let mut engine = Engine::new(graph.clone(), &units, &mut |_| None::<SignalState>).unwrap();
            for wave in 1..4 {
                engine.begin(wave, start_ms + 1000);
                let slot = engine.slot(graph.find("a").unwrap()).unwrap();
                (0..keys).for_each(|key| engine.write_int(slot, key, (100 + wave * key) as i64, Some(start_ms + wave)));
                engine.run(&mut |_, _| {});
            }
            let query = SeriesQuery::new(&graph, graph.find("used").unwrap(), Some(7), start_ms..start_ms + 9, None);
            let mut extract = engine.extract(&query.unwrap());
            assert_eq!(extract.page((0, 0)).unwrap().0.keys[0].1[0].value, crate::Value::Int(14));
            let Held::Saved(saved) = extract.0 else { unreachable!("it has an owner") };
            // The dial's marks are in a table, whose chunks a save shares and a restore does not read.
            saved.states[&graph.id_of_key(graph.find("used").unwrap(), 7)].bytes()
        });
        assert!(many < few + 20, "{few} and {many} bytes");
    }

    #[test]
    fn no_rows_are_made_between_two_waves_however_few() {
        let spec = r#"{"keys": {"m": {"expected": 1, "retain_days": 1}}, "sources": [{"name": "a", "per": "m"}, {"name": "b"}]}"#;
        let graph = Arc::new(Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap());
        let engine = Engine::new(graph.clone(), &Vec::from_iter(graph.units()), &mut |_| None::<SignalState>).unwrap();
        for signal in graph.ids() {
            let query = SeriesQuery::new(&graph, signal, Some(7), 0..1, None).unwrap();
            assert!(matches!(engine.extract(&query).0, Held::Saved(_)));
        }
    }
}
