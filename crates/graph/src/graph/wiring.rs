//! Hashes of reactors' kinds, params and inputs. They mean the same in another graph, and so tell who must run in it.

use super::Setup;
use crate::formula::Formula;
use crate::{Graph, RuleSet, SignalId};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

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
        let (Setup { params, zone_updates, .. }, inputs) = (graph.setup(reactor), graph.inputs(reactor).iter());
        let own = graph.shape(reactor) ^ u64::from(*zone_updates) << 32;
        // It must learn of a new formula in that formula's first wave, even if the value stays.
        let hash_of = |input| Formula::of(graph, input).map(|formula| formula.definition().hash());
        let formulas =
            graph.read_over_time(reactor).filter_map(|id| *formulas.entry(id).or_insert_with(|| hash_of(id)));
        if rule_set == RuleSet::Two {
            let add = |hash, &input| xxh3_64_with_seed(graph.name(input).as_bytes(), hash ^ graph.shape(input));
            let hash = inputs.fold(xxh3_64_with_seed(params.as_bytes(), own), add);
            return formulas.fold(hash, |hash, formula| hash.rotate_left(1) ^ formula) as u32;
        }
        // Nothing goes into a seed, where a short text could cancel it.
        let join = |hash: u64, word: u64| xxh3_64(&(u128::from(hash) << 64 | u128::from(word)).to_le_bytes());
        let inputs = inputs.flat_map(|&input| [xxh3_64(graph.name(input).as_bytes()), graph.shape(input)]);
        inputs.chain(formulas).fold(join(own, xxh3_64(params.as_bytes())), join) as u32
    }
}
