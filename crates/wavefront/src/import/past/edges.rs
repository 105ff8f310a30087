//! The sources do not know the events that 0.3.0 imported. But it marked each file's first and last one, and the ever
//! shorter spans of time around those, which lead a search there. A file that grows into another meets one of them.

use crate::import::Import;
use crate::import::marks::{hash, left, writer_of};
use crate::import::row::Row;
use crate::import::trial::Events;
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::SignalId;

/// Spans of about 12 days, 5 hours and 4 minutes.
const SPAN_BITS: [u32; 3] = [30, 24, 18];

/// Those of the new events with which a file of another name began or ended.
pub async fn events_of_others(import: &Import<'_>, is_new: &dyn Fn(&Row) -> bool) -> Result<Events> {
    let Import { client, sheet, name, .. } = *import;
    let span = |row: &Row, bits| (SignalId(row.source), row.time_ms >> bits);
    let is_near = |row: &Row, marked: &[(u32, BTreeSet<_>)]| {
        is_new(row) && marked.last().is_none_or(|(bits, spans)| spans.contains(&span(row, *bits)))
    };
    let mut marked = Vec::new();
    for bits in SPAN_BITS {
        let mut spans = BTreeSet::new();
        sheet.rows.scan(|row| spans.extend(is_near(row, &marked).then(|| span(row, bits))))?;
        let mark = |(source, start): (_, u64)| format!("import/span-{}", hash(&(sheet.name(source), bits, start)));
        let found = left(client, spans.into_iter().map(|span| (span, mark(span)))).await?;
        marked.push((bits, found.into_iter().collect()));
    }
    let (mut rows, mut edges) = (sheet.rows.cursor()?, BTreeMap::<_, Vec<_>>::new());
    while let Some(row) = rows.next()? {
        if is_near(row, &marked) {
            let mark = format!("edge-{:016x}", sheet.content_hash(row)?);
            edges.entry(mark).or_default().push((row.place.rows_before, row.line));
        }
    }
    let found = left(client, edges.keys().map(|mark| (mark, format!("import/{mark}")))).await?;
    let own = left(client, found.iter().map(|&mark| (mark, writer_of(name, mark)))).await?;
    Ok(found.into_iter().filter(|mark| own.binary_search(mark).is_err()).flat_map(|mark| edges[mark].clone()).collect())
}
