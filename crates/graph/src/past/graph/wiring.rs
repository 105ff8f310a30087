//! Hashes of reactors' kinds, params and inputs. They mean the same in another graph, and so tell who must run in it.

use crate::past::formula::OldFormula;
use crate::{Graph, RuleSet, SignalId, Value};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// XXH3 only adds its seed to a text of up to this many bytes.
const SHORT: usize = 8;

pub(crate) struct Wirings<'a> {
    graph: &'a Graph,
    /// The hash of each input's formula, since thousands of bills may read one price.
    formulas: BTreeMap<SignalId, Option<u64>>,
}

impl<'a> Wirings<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        Self { graph, formulas: BTreeMap::new() }
    }

    pub fn of(&mut self, reactor: SignalId) -> u32 {
        self.under(self.graph.rule_set(), reactor)
    }

    pub fn under(&mut self, rule_set: RuleSet, reactor: SignalId) -> u32 {
        let Self { graph, formulas } = self;
        let inputs = graph.inputs(reactor).iter();
        // It must learn of a new formula in that formula's first wave, even if the value stays.
        let hash_of = |input| OldFormula::of(graph, input).map(|formula| formula.definition().hash());
        let formulas =
            graph.read_over_time(reactor).filter_map(|id| *formulas.entry(id).or_insert_with(|| hash_of(id)));
        if rule_set == RuleSet::Two {
            let hash = inputs.fold(first_seed(graph, reactor), |seed, &input| next_seed(graph, seed, input));
            return formulas.fold(hash, |hash, formula| hash.rotate_left(1) ^ formula) as u32;
        }
        // Nothing goes into a seed, where a short text could cancel it.
        let join = |hash: u64, word: u64| xxh3_64(&(u128::from(hash) << 64 | u128::from(word)).to_le_bytes());
        let inputs = inputs.flat_map(|&input| [xxh3_64(graph.name(input).as_bytes()), graph.shape(input)]);
        let params = xxh3_64(graph.setup(reactor).params.as_bytes());
        // So that it lets go of the samples of a former input that is removed.
        let tenured = graph.tenured(reactor).take_while(|_| graph.keeps_samples(reactor));
        let tenured = tenured.map(|input| xxh3_64(graph.name(input).as_bytes())).reduce(u64::wrapping_add);
        inputs.chain(formulas).chain(tenured).fold(join(kind_word(graph, reactor), params), join) as u32
    }
}

fn kind_word(graph: &Graph, reactor: SignalId) -> u64 {
    graph.shape(reactor) ^ u64::from(graph.setup(reactor).zone_updates) << 32
}

/// These two make the hash of rule set two.
fn first_seed(graph: &Graph, reactor: SignalId) -> u64 {
    xxh3_64_with_seed(graph.setup(reactor).params.as_bytes(), kind_word(graph, reactor))
}

fn next_seed(graph: &Graph, seed: u64, input: SignalId) -> u64 {
    xxh3_64_with_seed(graph.name(input).as_bytes(), seed ^ graph.shape(input))
}

/// Whether rule set two gives the reactor the same hash with another of the graph's sources in place of one that it reads.
#[cold]
pub(crate) fn has_lookalike(graph: &Graph, reactor: SignalId) -> bool {
    let mut seed = first_seed(graph, reactor);
    graph.inputs(reactor).iter().any(|&input| {
        let before = seed;
        seed = next_seed(graph, before, input);
        let mut others = (0..graph.source_count() as u32).map(SignalId).filter(|&other| other != input);
        may_be_confused(graph, input) && others.any(|other| next_seed(graph, before, other) == seed)
    })
}

fn may_be_confused(graph: &Graph, input: SignalId) -> bool {
    graph.is_source(input) && graph.name(input).len() <= SHORT
}

/// Whether a reactor may have had such a source that is gone, and does not show what it makes of its inputs' values.
/// Only of one that has no state, and reads nothing else, can that be told.
#[cold]
pub(crate) fn shows_other_inputs<'a>(
    graph: &Graph,
    reactor: SignalId,
    values: impl Iterator<Item = &'a Value>,
    shown: &Value,
) -> bool {
    graph.inputs(reactor).iter().any(|&input| may_be_confused(graph, input))
        && graph.setup(reactor).is_stateless(graph.rule_set())
        && graph.ported(reactor).all(|(_, port)| port.reads_value && !port.reads_past)
        && {
            let mut instance = graph.instance(reactor);
            instance.start(values) != shown && !instance.has_looked_back()
        }
}
