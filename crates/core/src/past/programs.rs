//! The earlier forms of a stored program.

use crate::program::Program;
use crate::program::plan::Cut;
use std::sync::Arc;
use wavefront_graph::{Graph, Kinds};

/// The second form is the present one without the list of the cells that run a user's kind. This gives what follows its mark.
pub fn without_own_cells(bytes: &[u8]) -> Option<&[u8]> {
    bytes.strip_prefix(b"fold")
}

/// The first has the graph and its cut, from which all else is worked out again. `None` if the bytes are damaged.
pub fn program(epoch: u64, plain: &[u8], kinds: &Kinds) -> Result<Option<Arc<Program>>, String> {
    let Ok((graph, cut, nodes, removed)) = postcard::from_bytes::<(&[u8], Cut, _, _)>(plain) else { return Ok(None) };
    let graph = Graph::decode(graph, kinds).map_err(|error| error.to_string())?;
    Ok(cut.fits(&graph).then(|| Arc::new(Program::new(epoch, Arc::new(graph), &cut, nodes, removed))))
}
