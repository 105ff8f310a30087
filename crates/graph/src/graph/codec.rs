//! The form in which a graph is saved and sent between nodes.

use super::assemble::Assembly;
use super::packed::{NameReader, read_inputs};
use crate::{Graph, GraphError, Kinds, Merge, Value};
use serde::{Deserialize, Serialize};

const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Encoded<'a> {
    format: u8,
    sources: usize,
    #[serde(borrow)]
    source_setups: Vec<(&'a str, Merge, Value)>,
    /// Kinds and params.
    setups: Vec<(&'a str, &'a str)>,
    /// For each run of signals that are set up alike, the setup and the run's length.
    runs: Vec<(u32, u32)>,
    #[serde(serialize_with = "crate::append::put_bytes")]
    names: &'a [u8],
    #[serde(serialize_with = "crate::append::put_bytes")]
    inputs: &'a [u8],
}

impl Graph {
    pub fn encode(&self) -> Vec<u8> {
        let setup = |class: &u32| self.setup_of[*class as usize];
        let runs = self.class_of.chunk_by(|a, b| setup(a) == setup(b));
        let encoded = Encoded {
            format: FORMAT,
            sources: self.source_count,
            source_setups: self
                .source_setups
                .iter()
                .map(|s| (s.value_type.name(), s.merge, s.initial.clone()))
                .collect(),
            setups: self.setups.iter().map(|setup| (setup.kind.name.as_str(), &*setup.params)).collect(),
            runs: runs.map(|run| (setup(&run[0]), run.len() as u32)).collect(),
            names: self.names.packed(),
            inputs: self.inputs.packed(),
        };
        postcard::to_stdvec(&encoded).expect("text and numbers encode")
    }

    /// Checks the graph again, against this program's kinds. Signals keep their ids.
    pub fn decode(bytes: &[u8], kinds: &Kinds) -> Result<Self, GraphError> {
        let (mut encoded, rest): (Encoded, _) = postcard::take_from_bytes(bytes).map_err(|_| damaged())?;
        let signals = encoded.runs.iter().map(|&(_, len)| len as usize).sum();
        if encoded.format != FORMAT || encoded.sources > signals || signals > encoded.names.len() || !rest.is_empty() {
            return Err(damaged());
        }
        let mut assembly = Assembly::new(kinds, signals)?;
        let source_setups = encoded.source_setups.len() as u32;
        for (type_name, merge, initial) in encoded.source_setups {
            let refusal = |problem| GraphError::new(format!("a source does not suit this program: {problem}"));
            assembly.source_setup(type_name, merge, Some(initial)).map_err(refusal)?;
        }
        let (mut names, mut inputs) = (NameReader::new(encoded.names), Vec::new());
        let setups = encoded.runs.iter().flat_map(|&(setup, len)| std::iter::repeat_n(setup, len as usize));
        for (setup, id) in setups.zip(0..) {
            let name = names.next().ok_or_else(damaged)?;
            if (id as usize) < encoded.sources {
                assembly.source(name, Some(setup).filter(|&setup| setup < source_setups).ok_or_else(damaged)?)?;
                continue;
            }
            inputs.clear();
            read_inputs(&mut encoded.inputs, id, &mut inputs).ok_or_else(damaged)?;
            let (kind, params) = encoded.setups.get(setup as usize).ok_or_else(damaged)?;
            assembly.reactor(name, kind, params, &inputs)?;
        }
        if encoded.inputs.is_empty() { assembly.finish() } else { Err(damaged()) }
    }
}

fn damaged() -> GraphError {
    GraphError::new("the encoded graph is damaged, or from another version of Wavefront")
}
