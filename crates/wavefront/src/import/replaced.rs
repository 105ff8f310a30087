//! Tells the sources which values a file has corrected in itself. Those rows are not sent, and an older copy would bring them back.

use super::Import;
use super::marks::{claim, count, count_past, hash, is_left, leave_all, missing, row_hash, shared};
use std::collections::HashSet;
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

/// Comes before any row. A file with 5, 7, 5 may take back another's 7, unless it is an older copy of one with 5, 7, 5, 7.
/// So each return leaves a mark, and only the first file that has it may, whoever imports it.
pub async fn tell_returns(import: &Import<'_>) -> Result<(), Error> {
    let Import { client, sheet, .. } = *import;
    let marks = Vec::from_iter(sheet.returns.iter().map(|it| {
        let mark = format!("return-{}", meaning(import, &it.values));
        shared(&mark, sheet.source_of(&it.values[0])).unwrap_or_else(|| format!("import/{mark}"))
    }));
    let new: HashSet<_> = missing(client, marks.clone()).await?.into_iter().collect();
    let last = sheet.returns.iter().zip(&marks).filter(|(it, mark)| it.is_last && new.contains(*mark));
    let taken_back = Vec::from_iter(last.flat_map(|(it, _)| {
        let value = &it.values[it.values.len() - 1].value;
        it.values.iter().filter(move |earlier| earlier.value != *value).cloned()
    }));
    for rows in taken_back.chunks(BATCH_ROWS) {
        tell(import, rows, true).await?;
    }
    leave_all(client, new.into_iter().collect()).await
}

fn meaning(import: &Import<'_>, rows: &[Update]) -> String {
    hash(&Vec::from_iter(rows.iter().map(|update| (row_hash(import.sheet, update), update.revision))))
}

/// False if the nodes are too old to be told.
async fn tell(import: &Import<'_>, rows: &[Update], insists: bool) -> Result<bool, Error> {
    let Import { client, graph, .. } = *import;
    if !knows_provenance(import).await? {
        return Ok(false);
    }
    let (mut writer, provenance) = (client.writer(), Provenance { is_replaced: true, insists, ..import.provenance() });
    // A value of a program's own type may be large, and only the cluster knows whether it is valid.
    let is_own = |update: &Update| matches!(update.value, Value::Json(_));
    for rows in rows.chunk_by(|one, next| !is_own(one) && !is_own(next)) {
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
