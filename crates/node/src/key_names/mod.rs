//! Keys' names, whatever protocol asks for them.

pub mod labelled;
mod store;

pub use store::{Claims, Names};

use crate::Handle;
use crate::access::{Denial, Grant};
use crate::serving::aside_if;
use std::sync::Arc;
use wavefront_core::{Program, Refusal};
use wavefront_graph::limits::NAMES_PER_REQUEST_MAX;
use wavefront_graph::{AnyKey, Graph, KeyName, Labels, SignalId};

pub enum NameError {
    Refused(Refusal),
    Denied(Denial),
    Taken { name: KeyName, cause: String },
}

impl From<Refusal> for NameError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// Whether a key that has lately had no name may be printed as its number without asking again.
#[derive(Clone, Copy, PartialEq)]
pub enum Freshness {
    OfARead,
    OfAStream,
}

/// Gives the keys of these names, which are then saved.
pub async fn save(handle: &Handle, caller: &Grant, space: &str, texts: &[String]) -> Result<Vec<u64>, NameError> {
    check_count(texts.len())?;
    let keys = texts.iter().map(|text| text.parse()).collect::<Result<Vec<AnyKey>, _>>().map_err(Refusal::Invalid)?;
    let program = handle.fresh_program().await?;
    let may_write = |graph: &Graph, id| graph.is_source(id) && caller.may_write(graph.name(id));
    let source = source_for(caller, program.graph(), space, ("write a source", may_write))?;
    let claims = handle.claim(&program, [(source, keys.iter().filter_map(AnyKey::name))])?;
    handle.save_names(&program, claims).await?;
    Ok(keys.iter().map(AnyKey::key).collect())
}

/// As fresh as a read.
pub async fn read(
    handle: &Handle,
    caller: &Grant,
    space: &str,
    keys: &[u64],
) -> Result<Vec<Option<KeyName>>, NameError> {
    check_count(keys.len())?;
    let program = handle.fresh_program().await?;
    let may_read = |graph: &Graph, id| caller.may_read(graph.name(id));
    let source = source_for(caller, program.graph(), space, ("read a signal", may_read))?;
    Ok(handle.names_of(&program, source, keys, Freshness::OfARead).await?)
}

fn check_count(count: usize) -> Result<(), Refusal> {
    let excess =
        || Refusal::Invalid(format!("a request may have {NAMES_PER_REQUEST_MAX} entries, not {count}: split it"));
    (count <= NAMES_PER_REQUEST_MAX).then_some(()).ok_or_else(excess)
}

/// A token that may use no signal with that space's keys does not learn whether there is such a space.
fn source_for(
    caller: &Grant,
    graph: &Graph,
    space: &str,
    (right, is_granted): (&str, impl Fn(&Graph, SignalId) -> bool),
) -> Result<SignalId, NameError> {
    let opens = |id| graph.spaces_shown(id).contains(&Some(space)) && is_granted(graph, id);
    if !caller.admin && !graph.parted_ids().any(opens) {
        let cause =
            format!("the token of {} may not {right} of, or mapping to, the key space {space:?}", caller.holder);
        return Err(NameError::Denied(Denial::Forbidden(cause)));
    }
    Ok(graph.name_source(space).map_err(|error| Refusal::Invalid(error.to_string()))?)
}

/// The numbers of the keys that a reader asks these signals for. It saves no name.
pub async fn numbers(
    handle: &Handle,
    program: &Arc<Program>,
    signals: impl IntoIterator<Item = SignalId>,
    keys: &[AnyKey],
    is_past: bool,
) -> Result<Vec<u64>, NameError> {
    if let Some(name) = keys.iter().find_map(AnyKey::name) {
        let graph = program.graph();
        let spaces = std::collections::BTreeSet::from_iter(signals.into_iter().filter_map(|id| graph.per(id)));
        let sources = Vec::from_iter(spaces.into_iter().filter_map(|space| graph.name_source(space).ok()));
        if sources.is_empty() && !is_past {
            handle.stand_by(program, Err(Refusal::Invalid(name.unasked_for()))).await?
        }
        let names = sources.into_iter().map(|source| (source, keys.iter().filter_map(AnyKey::name)));
        handle.check_names(program, &mut handle.claim(program, names)?).await?;
    }
    Ok(keys.iter().map(AnyKey::key).collect())
}

/// Prints an answer, and does so again if it turns out to have keys whose names it must be told.
pub async fn print<T: Send + 'static>(
    handle: &Handle,
    freshness: Freshness,
    is_long: bool,
    print: impl Fn(&mut Labels) -> T + Send + 'static,
) -> Result<T, Refusal> {
    let run = move |mut labels| (print(&mut labels), labels);
    let ((first, mut labels), run) = aside_if(is_long, move || (run(Labels::default()), run)).await;
    let mut has_names = false;
    for (space, keys) in labels.take_wanted() {
        let program = handle.program()?;
        // An edit has removed the names since the wave of this answer.
        let Ok(source) = program.graph().name_source(&space) else { continue };
        let names = handle.names_of(&program, source, &keys, freshness).await?;
        has_names |= names.iter().any(Option::is_some);
        labels.learn(space, keys.into_iter().zip(names));
    }
    Ok(if has_names { aside_if(is_long, move || run(labels).0).await } else { first })
}
