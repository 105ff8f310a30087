//! The sources do not know the events that 9cf80ea imported. But it marked each file's first and last one, and the ever
//! shorter spans of time around those, which lead a search there. A file that grows into another meets one of them.

use crate::import::Import;
use crate::import::marks::{hash, left, writer_of};
use std::collections::BTreeMap;
use wavefront_client::Error;

/// Spans of about 12 days, 5 hours and 4 minutes, and then the row itself.
const SPAN_BITS: [Option<u32>; 4] = [Some(30), Some(24), Some(18), None];

/// Those of these events with which a file of another name began or ended, in the file's order.
pub async fn events_of_others(import: &Import<'_>, events: &[usize]) -> Result<Vec<usize>, Error> {
    let (Import { client, sheet, name, .. }, mut rows) = (import, events.to_vec());
    let mark = |row: usize, bits: Option<u32>| match bits.zip(sheet.entries[row].at_ms()) {
        Some((bits, at_ms)) => format!("span-{}", hash(&(sheet.meter(row).0, bits, at_ms >> bits))),
        None => format!("edge-{:016x}", sheet.content_hash(row)),
    };
    for bits in SPAN_BITS {
        let mut spans = BTreeMap::<_, Vec<_>>::new();
        rows.into_iter().for_each(|row| spans.entry(mark(row, bits)).or_default().push(row));
        rows = left(client, spans.into_iter().map(|(mark, rows)| (rows, format!("import/{mark}")))).await?.concat();
    }
    rows.sort_unstable();
    let own = left(client, rows.iter().map(|&row| (row, writer_of(name, &mark(row, None))))).await?;
    rows.retain(|row| own.binary_search(row).is_err());
    Ok(rows)
}
