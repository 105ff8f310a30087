//! The sum of a `linear`'s amounts decides how it rounds. An earlier release kept only values, so it is told from those.

use crate::graph::dates::starts::Line;
use crate::{Data, ExactSum, Graph, IntSum, SignalId, Value};

/// By how much the inputs have grown since they began, weighed. `None` while one of them is an error.
pub(crate) fn numerator<'a>(graph: &Graph, id: SignalId, value_of: impl Fn(SignalId) -> &'a Value) -> Option<IntSum> {
    let values: Option<Vec<_>> = graph.inputs(id).iter().map(|&input| i64::from_value(value_of(input)).ok()).collect();
    let mut sum = Line::of(graph, id).weighed(values?.into_iter());
    sum.remove(graph.start_of_inputs(id));
    Some(sum)
}
