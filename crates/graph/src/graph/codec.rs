//! The form in which a graph is saved and sent between nodes.

use super::assemble::Assembly;
use crate::{Graph, GraphError, Kinds, Merge, SignalId, Value};
use serde::{Deserialize, Serialize};

const FORMAT: u8 = 1;

/// It is followed by a [`Signal`] for each source and reactor, and after each reactor by the steps between its inputs.
#[derive(Serialize, Deserialize)]
struct Header<'a> {
    format: u8,
    sources: usize,
    signals: usize,
    #[serde(borrow)]
    source_setups: Vec<(&'a str, Merge, Value)>,
    /// Kinds and params.
    setups: Vec<(&'a str, &'a str)>,
}

#[derive(Serialize, Deserialize)]
struct Signal<'a> {
    /// How many bytes of the name before this one begin it too.
    shared: usize,
    rest: &'a str,
    setup: u32,
}

impl Graph {
    pub fn encode(&self) -> Vec<u8> {
        let source_setups =
            self.source_setups.iter().map(|s| (s.value_type.name(), s.merge, s.initial.clone())).collect();
        let setups = self.setups.iter().map(|setup| (setup.kind.name.as_str(), &*setup.params)).collect();
        let header = Header { format: FORMAT, sources: self.source_count, signals: self.len(), source_setups, setups };
        let mut out = append(Vec::new(), &header);
        let (mut last_name, mut steps) = ("", Vec::new());
        for id in self.ids() {
            let name = self.name(id);
            let shared =
                name.floor_char_boundary(name.bytes().zip(last_name.bytes()).take_while(|(a, b)| a == b).count());
            out = append(out, &Signal { shared, rest: &name[shared..], setup: self.setup_of[id.index()] });
            last_name = name;
            if !self.is_source(id) {
                let mut last = id.0;
                steps.clear();
                steps.extend(
                    self.inputs(id).iter().map(|to| to.0.wrapping_sub(std::mem::replace(&mut last, to.0)) as i32),
                );
                out = append(out, &steps);
            }
        }
        out
    }

    /// Checks the graph again, against this program's kinds. Signals keep their ids.
    pub fn decode(mut bytes: &[u8], kinds: &Kinds) -> Result<Self, GraphError> {
        let header: Header = take(&mut bytes)?;
        if header.format != FORMAT || header.sources > header.signals || header.signals > bytes.len() {
            return Err(damaged());
        }
        let mut assembly = Assembly::new(kinds, header.signals)?;
        let source_setups = header.source_setups.len();
        for (type_name, merge, initial) in header.source_setups {
            let refusal = |problem| GraphError::new(format!("a source does not suit this program: {problem}"));
            assembly.source_setup(type_name, merge, Some(initial)).map_err(refusal)?;
        }
        let (mut name, mut inputs) = (String::new(), Vec::new());
        for id in 0..header.signals as u32 {
            let signal: Signal = take(&mut bytes)?;
            let is_source = (id as usize) < header.sources;
            let setups = if is_source { source_setups } else { header.setups.len() };
            if !name.is_char_boundary(signal.shared) || signal.setup as usize >= setups {
                return Err(damaged());
            }
            name.truncate(signal.shared);
            name.push_str(signal.rest);
            if is_source {
                assembly.source(&name, signal.setup)?;
                continue;
            }
            inputs.clear();
            let mut input = id;
            for step in take::<Vec<i32>>(&mut bytes)? {
                input = Some(input.wrapping_add_signed(step)).filter(|&input| input < id).ok_or_else(damaged)?;
                inputs.push(SignalId(input));
            }
            let (kind, params) = header.setups[signal.setup as usize];
            assembly.reactor(&name, kind, params, &inputs)?;
        }
        if bytes.is_empty() { Ok(assembly.finish()) } else { Err(damaged()) }
    }
}

fn append(out: Vec<u8>, item: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(item, out).expect("text and numbers encode")
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, GraphError> {
    let item;
    (item, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| damaged())?;
    Ok(item)
}

fn damaged() -> GraphError {
    GraphError::new("the encoded graph is damaged, or from another version of Wavefront")
}
