//! A program as it is stored and sent.

use super::Program;
use crate::types::{Release, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io::Read;
use std::sync::Arc;
use wavefront_graph::{Code, Extras, FoldedGraph, Graph, Kinds, Settlement};
use xxhash_rust::xxh3::xxh3_64;

/// Begins the bytes, before their checksum. Without it they are of an earlier form.
const FOLDED: &[u8] = b"fld4";
/// Comes before that with the cluster version, so that a program which is too old for the rest can say so.
const VERSIONED: &[u8] = b"vers";
/// Comes before all that, with the dates of an edit that had none when it was packed.
const SETTLED: &[u8] = b"date";
/// Far more than the largest graph takes, so that damaged bytes cannot take all memory.
const UNPACKED_BYTES_MAX: u64 = 2 << 30;

#[derive(Clone, Serialize, Deserialize)]
pub struct PackedProgram {
    pub epoch: u64,
    code: Code,
    compressed: Bytes,
}

impl Program {
    pub(crate) fn pack(&self) -> PackedProgram {
        let graph = self.graph.fold();
        let Self { own_cells, nodes, removed, cells, routes, index, .. } = self;
        let mut plain = crate::types::encode(&(own_cells, &graph, nodes, removed, cells, routes, index));
        graph.extras.append_to(&mut plain);
        let frame = zstd::bulk::compress(&plain, 0).expect("there is memory for it");
        let Version(version) = Version::of(&self.graph);
        let compressed = [VERSIONED, &[version], FOLDED, &xxh3_64(&frame).to_le_bytes(), &frame].concat().into();
        PackedProgram { epoch: self.epoch, code: self.graph.code_ids(), compressed }
    }
}

impl PackedProgram {
    pub fn bytes(&self) -> usize {
        self.compressed.len()
    }

    #[must_use]
    pub(crate) fn settled(&self, settlement: &Settlement) -> Self {
        Self {
            compressed: [SETTLED, &crate::types::encode(settlement), &self.compressed].concat().into(),
            ..self.clone()
        }
    }

    /// The dates that were put before the program's bytes, and those bytes.
    fn parts(&self) -> Result<(Option<Settlement>, &[u8]), String> {
        let Some(settled) = self.compressed.strip_prefix(SETTLED) else { return Ok((None, &self.compressed)) };
        postcard::take_from_bytes(settled).map(|(settlement, rest)| (Some(settlement), rest)).map_err(|_| damaged())
    }

    /// Spares the unpacking. One that a node got before its edit had dates now has them.
    pub(crate) fn find_among(&self, known: impl IntoIterator<Item = Arc<Program>>) -> Option<Arc<Program>> {
        let program = known.into_iter().find(|program| program.epoch == self.epoch)?;
        program.settle(self.parts().ok()?.0.as_ref());
        Some(program)
    }

    /// Opens none of the program's tables.
    pub fn unpack(&self, kinds: &Kinds) -> Result<Arc<Program>, String> {
        kinds.check_stored(&self.code)?;
        self.unpack_for_any_code(kinds)
    }

    /// For a checkpoint from format 1, which lacks the shapes of the code and the zones' rules: takes them from this
    /// program, so that they hold from now on.
    pub(crate) fn complete(&mut self, program: &Program) {
        if self.code != program.graph.code_ids() {
            *self = program.pack();
        }
    }

    pub fn unpack_for_any_code(&self, kinds: &Kinds) -> Result<Arc<Program>, String> {
        kinds.check_stored_values(&self.code)?;
        let (settlement, bytes) = self.parts()?;
        let release = Release::of(kinds);
        let bytes = match bytes.strip_prefix(VERSIONED) {
            Some(&[version, ..]) if Version(version) > release.newest => {
                return Err(format!(
                    "the graph is of cluster version {version}, and {release} is too old for it: use a newer program"
                ));
            }
            Some([_, rest @ ..]) => rest,
            _ => bytes,
        };
        let (own_cells, plain) = match (bytes.strip_prefix(FOLDED), crate::past::without_own_cells(bytes)) {
            (Some(checked), _) => {
                let plain = Bytes::from(open_checked(checked)?);
                let (own_cells, rest) = postcard::take_from_bytes(&plain).map_err(|_| damaged())?;
                (Some(own_cells), plain.slice_ref(rest))
            }
            (_, Some(checked)) => (None, open_checked(checked)?.into()),
            _ => return crate::past::program(self.epoch, &decompress(&self.compressed)?, kinds)?.ok_or_else(damaged),
        };
        let ((mut graph, nodes, removed, cells, routes, index), rest): ((FoldedGraph, _, _, Vec<_>, _, _), _) =
            postcard::take_from_bytes(&plain).map_err(|_| damaged())?;
        graph.extras = Extras::read(rest).map_err(|error| error.to_string())?;
        let graph = match kinds.check_stored(&self.code) {
            Ok(()) => graph.open(kinds),
            Err(_) => Graph::decode(&graph.encode(), kinds),
        };
        let graph = Arc::new(graph.map_err(|error| error.to_string())?);
        settlement.into_iter().for_each(|settlement| graph.settle(settlement));
        Ok(Arc::new(Program {
            epoch: self.epoch,
            own_cells: own_cells.unwrap_or_else(|| super::layout::own_cells(&graph, &cells)),
            graph,
            nodes,
            removed,
            cells,
            routes,
            index,
            regions: Default::default(),
        }))
    }
}

fn open_checked(checked: &[u8]) -> Result<Vec<u8>, String> {
    let frame = checked.split_first_chunk().filter(|(sum, frame)| xxh3_64(frame).to_le_bytes() == **sum);
    decompress(frame.ok_or_else(damaged)?.1)
}

fn decompress(frame: &[u8]) -> Result<Vec<u8>, String> {
    let mut plain = vec![];
    let read = zstd::Decoder::new(frame).and_then(|decoder| decoder.take(UNPACKED_BYTES_MAX).read_to_end(&mut plain));
    read.map(|_| plain).map_err(|_| damaged())
}

fn damaged() -> String {
    "the saved graph is damaged".to_owned()
}
