//! Tells the sources which values a file has corrected in itself. Those rows are not sent, and an older copy would bring them back.

use super::Import;
use super::marks::{claim, count, count_past, hash, is_left, row_hash};
use wavefront_client::{Batch, Error};
use wavefront_graph::{Provenance, Update, Value};

const BATCH_ROWS: usize = 4096;

/// Comes after the rows that stand. If some of those are still to be sent again, so are these.
pub async fn tell_replaced(import: &Import<'_>, is_final: bool) -> Result<(), Error> {
    for rows in import.sheet.replaced.chunks(BATCH_ROWS) {
        let mark = import.writer(&format!("replaced-{}", meaning(import, rows)));
        if !import.is_all_new && is_left(import.client, &mark).await? {
            continue;
        }
        if tell(import, rows, false).await? && is_final {
            count_past(import.client, &mark, 0).await?;
        }
    }
    Ok(())
}

pub fn meaning(import: &Import<'_>, rows: &[Update]) -> String {
    hash(&Vec::from_iter(rows.iter().map(|update| (row_hash(import.sheet, update), update.revision))))
}

/// False if the nodes are too old to be told.
pub async fn tell(import: &Import<'_>, rows: &[Update], insists: bool) -> Result<bool, Error> {
    let Import { client, graph, .. } = *import;
    if rows.is_empty() {
        return Ok(true);
    }
    if !knows_provenance(import).await? {
        return Ok(false);
    }
    let (mut writer, provenance) = (client.writer(), Provenance { is_replaced: true, insists, ..import.provenance() });
    // A value of a program's own type may be large, and only the cluster knows whether it is valid.
    let is_own = |update: &Update| matches!(update.value, Some(Value::Json(_)));
    for rows in rows.chunk_by(|one, next| !is_own(one) && !is_own(next)).flat_map(|rows| rows.chunks(BATCH_ROWS)) {
        match writer.write(Batch::of_updates(graph, rows.iter().cloned()).with_provenance(provenance)).await {
            Err(Error::Rejected(_) | Error::Invalid(_)) if is_own(&rows[0]) => writer = client.writer(),
            outcome => _ = outcome?,
        }
    }
    Ok(true)
}

/// The nodes of 7880328 would take replaced values for updates. They also take two senders' batches for one, which does no harm.
async fn knows_provenance(import: &Import<'_>) -> Result<bool, Error> {
    let (client, writer) = (import.client, import.writer("senders"));
    let seq = count(client, &writer).await? + 1;
    Ok(!(claim(client, &writer, seq, 1).await? && claim(client, &writer, seq, 2).await?))
}
