//! The sum of a `linear`'s amounts decides how it rounds. An earlier release kept only values, so it is told from those.

use crate::engine::deeper;
use crate::standard::LinearParams;
use crate::{ExactSum, Graph, IntSum, SignalId, Sort, Value};
use std::collections::BTreeMap;

/// By how much the inputs have grown since they began, weighed. `None` while one of them is an error.
pub(crate) fn numerator<'a>(graph: &Graph, id: SignalId, value_of: impl Fn(SignalId) -> &'a Value) -> Option<IntSum> {
    let (mut sum, mut starts) = (IntSum::default(), BTreeMap::new());
    for (&input, weight) in graph.inputs(id).iter().zip(params_of(graph, id).weights) {
        let &Value::Int(value) = value_of(input) else { return None };
        sum.add_product(weight, value);
        sum.remove_product(weight, start_of(graph, input, &mut starts));
    }
    Some(sum)
}

fn params_of(graph: &Graph, id: SignalId) -> LinearParams {
    graph.read_params(graph.params(id)).unwrap_or_else(|_| LinearParams::weights(vec![1; graph.input_count(id)]))
}

/// A running total's value before any amount.
fn start_of(graph: &Graph, id: SignalId, known: &mut BTreeMap<SignalId, i64>) -> i64 {
    if graph.is_source(id) {
        return if let Value::Int(initial) = graph.source_setup(id).initial { initial } else { 0 };
    }
    if graph.setup(id).kind.traits.sort == Sort::Relaying && !known.contains_key(&id) {
        let (params, starts) = (params_of(graph, id), graph.inputs(id).iter());
        let sum = deeper(|| params.numerator(starts.map(|&input| start_of(graph, input, known))));
        known.insert(id, sum.divided_by(params.divisor).unwrap_or(0));
    }
    known.get(&id).copied().unwrap_or(0)
}
