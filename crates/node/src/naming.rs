//! Packs a batch whose sources are given by name.

use crate::Handle;
use wavefront_core::{Batch, Program, Receipt, Refusal};
use wavefront_graph::{Graph, Update};

/// A batch for the node, and why it does not fit the graph. Even that is the cluster's to refuse, since it may
/// have been saved under an earlier graph or release, and this node may not have the latest.
pub struct Packed {
    pub batch: Batch,
    pub misfit: Option<String>,
    /// To send if the cluster knows another batch under its `seq`. See [`Program::retyped`].
    pub retyped: Option<Batch>,
}

impl From<Batch> for Packed {
    fn from(batch: Batch) -> Self {
        Self { batch, misfit: None, retyped: None }
    }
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
        Ok(batch) => Packed { retyped: program.retyped(writer, seq, named), ..batch.into() },
        Err(cause) => misfit(program, writer, seq, named, cause),
    }
}

pub fn misfit(program: &Program, writer: &str, seq: u64, named: &[(&str, Update)], cause: String) -> Packed {
    Packed { misfit: Some(cause), ..program.misfit(writer, seq, named).into() }
}

fn check_mappings(graph: &Graph, named: &[(&str, Update)]) -> Result<(), String> {
    let runs = named.chunk_by(|one, next| one.0 == next.0).take_while(|_| graph.has_keys());
    let mut with_ends = runs.filter(|run| run.iter().any(|(_, update)| update.until_ms.is_some())).map(|run| run[0].0);
    with_ends.find(|name| graph.source(name).is_ok_and(|source| graph.is_mapping(source))).map_or(Ok(()), |name| {
        Err(format!("{name:?} is a mapping, and each of its values holds until its key's next: give it no interval"))
    })
}

impl Packed {
    pub fn travels_alone(&self) -> bool {
        self.misfit.is_some() || self.retyped.is_some()
    }

    /// Sends it at once, so that a writer's batches keep their order.
    pub fn write(self, handle: &Handle) -> impl Future<Output = Result<Receipt, Refusal>> + use<> {
        let (outcome, retyped) = (handle.write(self.batch), self.retyped.map(|batch| (batch, handle.clone())));
        async move {
            match (outcome.await, self.misfit, retyped) {
                (Err(Refusal::Invalid(_)), Some(cause), _) => Err(Refusal::Invalid(cause)),
                (Err(Refusal::SequenceReused), _, Some((batch, handle))) => match handle.write(batch).await {
                    Err(Refusal::Invalid(_)) => Err(Refusal::SequenceReused),
                    outcome => outcome,
                },
                (outcome, ..) => outcome,
            }
        }
    }
}
