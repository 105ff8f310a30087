//! The names behind the sources' numbers of other graphs than the one in force, as one stream's client has told them.

use rustc_hash::FxHashMap;
use wavefront_graph::limits::NAME_BYTES_MAX;
use wavefront_graph::{Graph, Merge, SignalId};
use wavefront_proto::{Alias, BATCH_UPDATES_MAX, Updates};

/// A graph's id, and a source's number in it.
type Number = (u64, u32);

#[derive(Default)]
pub struct Aliases {
    names: FxHashMap<Number, Box<str>>,
    /// Their namesakes in the graph with this id. A writer keeps its numbers through all edits, so each name is looked up once.
    namesakes: (u64, FxHashMap<Number, SignalId>),
}

impl Aliases {
    /// With more than the graph could need, it starts again. The client then tells those that it still uses.
    pub fn learn(&mut self, aliases: Vec<Alias>, graph: &Graph) {
        for Alias { graph: id, number, name } in aliases {
            if self.names.len() >= graph.source_count() + 2 * BATCH_UPDATES_MAX {
                *self = Self::default();
            }
            self.names.insert((id, number), name[..name.floor_char_boundary(NAME_BYTES_MAX + 4)].into());
            self.namesakes.1.remove(&(id, number));
        }
    }

    pub fn name(&self, graph: u64, source: SignalId) -> Option<&str> {
        self.names.get(&(graph, source.0)).map(|name| &**name)
    }

    fn namesake(&mut self, number: Number, (graph, id): (&Graph, u64)) -> Option<SignalId> {
        if self.namesakes.0 != id {
            self.namesakes = (id, FxHashMap::default());
        }
        self.namesakes.1.get(&number).copied().or_else(|| {
            let source = graph.source(self.names.get(&number)?).ok()?;
            self.namesakes.1.insert(number, source);
            Some(source)
        })
    }

    /// By its number in a batch for another graph: a source that is no longer what the batch relies on.
    pub fn changed_source(&mut self, packed: &Updates, (graph, id): (&Graph, u64)) -> Option<SignalId> {
        let mut find = |numbers: &[u32], has_changed: &dyn Fn(SignalId) -> bool| {
            numbers.iter().copied().find(|&it| self.namesake((packed.graph, it), (graph, id)).is_some_and(has_changed))
        };
        find(&packed.plain_sources, &|source| graph.per(source).is_some())
            .or_else(|| find(&packed.event_sources, &|source| graph.merge(source) != Merge::Sum))
            .or_else(|| find(&packed.reading_sources, &|source| graph.merge(source) == Merge::Sum))
            .map(SignalId)
    }

    /// Gives a batch of ints this graph's numbers, if all its sources are as they were. Any other must go by its names,
    /// since it may not fit, or may have been saved while its sources rounded it to floats.
    pub fn renumber(&mut self, packed: &mut Updates, (graph, id): (&Graph, u64)) {
        let has_only_ints = packed.values.is_empty() && packed.withdrawn.is_empty();
        let has_wide_ints = || packed.ints.iter().any(|int| int.unsigned_abs() > 1 << f64::MANTISSA_DIGITS);
        if packed.graph == id || !has_only_ints || has_wide_ints() || self.changed_source(packed, (graph, id)).is_some()
        {
            return;
        }
        let namesake =
            |&it: &u32| Some(self.namesake((packed.graph, it), (graph, id)).filter(|&it| graph.takes_int(it))?.0);
        if let Some(sources) = packed.sources.iter().map(namesake).collect() {
            (packed.graph, packed.sources) = (id, sources);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront_graph::{GraphSpec, Kinds};

    fn graph(sources: &str) -> Graph {
        let spec =
            GraphSpec::from_toml(&format!("keys.k = {{ expected = 9, retain_days = 9 }}\nsources = [{sources}]"))
                .unwrap();
        Graph::new(&spec, &Kinds::standard()).unwrap()
    }

    /// The names of the sources of a batch of graph 1 to `a` and `b`, if it gets this graph's numbers.
    fn renumbered(aliases: &mut Aliases, graph: &Graph, id: u64) -> Option<Vec<String>> {
        let mut packed = Updates { graph: 1, sources: vec![0, 1], plain_sources: vec![0, 1], ..Updates::default() };
        aliases.renumber(&mut packed, (graph, id));
        (packed.graph == id).then(|| packed.sources.iter().map(|&it| graph.name(SignalId(it)).into()).collect())
    }

    #[test]
    fn a_batch_gets_the_numbers_of_each_graph_in_which_its_sources_are_as_they_were() {
        let (mut aliases, alias) =
            (Aliases::default(), |number, name: &str| Alias { graph: 1, number, name: name.into() });
        let wider = graph("{ name = '0' }, { name = 'a' }, { name = 'aa' }, { name = 'b' }");
        assert_eq!(renumbered(&mut aliases, &wider, 2), None);
        aliases.learn(vec![alias(0, "a"), alias(1, "b")], &wider);
        assert_eq!(renumbered(&mut aliases, &wider, 2).unwrap(), ["a", "b"]);
        aliases.learn(vec![alias(1, "aa")], &wider);
        assert_eq!(renumbered(&mut aliases, &wider, 2).unwrap(), ["a", "aa"]);
        assert_eq!(renumbered(&mut aliases, &graph("{ name = 'a' }, { name = 'aa' }"), 3).unwrap(), ["a", "aa"]);
        for (id, other) in (4..).zip(["name = 'b'", "name = 'aa', type = 'float'", "name = 'aa', per = 'k'"]) {
            assert_eq!(renumbered(&mut aliases, &graph(&format!("{{ name = 'a' }}, {{ {other} }}")), id), None);
        }
    }
}
