//! Packs a batch whose sources are given by name.

use wavefront_core::{Batch, Program, Receipt, Refusal};
use wavefront_graph::Update;

/// A batch for the node, and why it is refused unless it turns out to have been saved under an earlier graph.
pub struct Packed {
    pub batch: Batch,
    pub misfit: Option<String>,
}

/// Each update's `source` is ignored.
pub fn pack(program: &Program, writer: &str, seq: u64, named: &[(&str, Update)]) -> Result<Packed, Refusal> {
    let graph = program.graph();
    let mut updates = Vec::with_capacity(named.len());
    for (name, update) in named {
        let admitted = graph.source(name).and_then(|source| Ok((source, graph.admit(source, update.value.clone())?)));
        match admitted {
            Ok((source, value)) => updates.push(Update { source, value, key: update.key, at_ms: update.at_ms }),
            Err(error) if program.generation() == 0 => return Err(Refusal::Invalid(error.to_string())),
            Err(error) => {
                return Ok(Packed { batch: Batch::misfit(writer, seq, named), misfit: Some(error.to_string()) });
            }
        }
    }
    Ok(Packed { batch: program.batch(writer, seq, &updates), misfit: None })
}

/// Puts the cause into the refusal of a misfit.
pub fn explain(outcome: Result<Receipt, Refusal>, misfit: Option<String>) -> Result<Receipt, Refusal> {
    match (outcome, misfit) {
        (Err(Refusal::Invalid(_)), Some(cause)) => Err(Refusal::Invalid(cause)),
        (outcome, _) => outcome,
    }
}
