//! What format 3 said of a run of updates that came from a file: `10 word(file) varint(flags)`, before the run.

use crate::program::codec::Reader;
use wavefront_graph::Provenance;

const OF_FILE: u8 = 10;

/// The default if the run has none, and `None` if it is cut short.
#[inline]
pub fn take_provenance(reader: &mut Reader) -> Option<Provenance> {
    let Some(rest) = reader.0.strip_prefix(&[OF_FILE]) else { return Some(Provenance::default()) };
    reader.0 = rest;
    let (file, flags) = (reader.word()?, reader.varint()?);
    let [insists, is_replaced, yields, is_latest] = [1, 2, 4, 8].map(|bit| flags & bit != 0);
    Some(Provenance { file, insists, is_replaced, yields, is_latest })
}
