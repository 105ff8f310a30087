//! Packs a batch whose sources are given by name.

use wavefront_core::{Batch, Program, Receipt, Refusal};
use wavefront_graph::{Graph, Update};

/// A batch for the node, and why it does not fit the graph. Even that is the cluster's to refuse, since it may
/// have been saved under an earlier graph or release, and this node may not have the latest.
pub struct Packed {
    pub batch: Batch,
    pub misfit: Option<String>,
}

/// Each update's `source` is ignored. `keyless` has the sources of those that were sent without a key.
pub fn pack<'a>(
    program: &Program,
    writer: &str,
    seq: u64,
    named: &[(&str, Update)],
    keyless: impl Iterator<Item = &'a str>,
) -> Packed {
    let check_dating = |(name, update): &(&str, Update)| {
        update.check_dating().map_err(|cause| format!("the reading for {name:?}: {cause}"))
    };
    let (graph, mut keyless) = (program.graph(), keyless.take_while(|_| program.graph().has_keys()));
    let mut batch = || {
        let mut sources = named.iter().take_while(|_| graph.has_names()).filter_map(|(name, _)| graph.find(name));
        sources.try_for_each(|source| graph.check_writable(source)).map_err(|error| error.to_string())?;
        let has_keys = keyless.try_for_each(|name| graph.check_keyless(graph.source(name)?));
        has_keys.and_then(|()| program.batch_by_name(writer, seq, named)).map_err(|error| error.to_string())
    };
    match named.iter().try_for_each(check_dating).and_then(|()| check_mappings(graph, named)).and_then(|()| batch()) {
        Ok(batch) => Packed { batch, misfit: None },
        Err(cause) => misfit(program, writer, seq, named, cause),
    }
}

pub fn misfit(program: &Program, writer: &str, seq: u64, named: &[(&str, Update)], cause: String) -> Packed {
    Packed { batch: program.misfit(writer, seq, named), misfit: Some(cause) }
}

fn check_mappings(graph: &Graph, named: &[(&str, Update)]) -> Result<(), String> {
    let runs = named.chunk_by(|one, next| one.0 == next.0).take_while(|_| graph.has_keys());
    let mut with_ends = runs.filter(|run| run.iter().any(|(_, update)| update.until_ms.is_some())).map(|run| run[0].0);
    with_ends.find(|name| graph.source(name).is_ok_and(|source| graph.is_mapping(source))).map_or(Ok(()), |name| {
        Err(format!("{name:?} is a mapping, and each of its values holds until its key's next: give it no interval"))
    })
}

/// Puts the cause into the refusal of a misfit.
pub fn explain(outcome: Result<Receipt, Refusal>, misfit: Option<String>) -> Result<Receipt, Refusal> {
    match (outcome, misfit) {
        (Err(Refusal::Invalid(_)), Some(cause)) => Err(Refusal::Invalid(cause)),
        (outcome, _) => outcome,
    }
}
