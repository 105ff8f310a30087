//! Tells the sources which values a file has corrected in itself. Those rows are not sent, and an older copy would bring them back.

use super::Import;
use super::marks::{count_past, hash, is_left, row_hash};
use wavefront_client::{Batch, Error};
use wavefront_graph::{Provenance, Update, Value};

const BATCH_ROWS: usize = 4096;

/// Comes after the rows that stand. If some of those are still to be sent again, so are these.
pub async fn tell_replaced(import: &Import<'_>, is_final: bool) -> Result<(), Error> {
    let Import { client, sheet, graph, .. } = *import;
    let (mut writer, provenance) = (client.writer(), Provenance { is_replaced: true, ..import.provenance() });
    // A value of a program's own type may be large, and only the cluster knows whether it is valid.
    let is_own = |update: &Update| matches!(update.value, Value::Json(_));
    for rows in sheet.replaced.chunks(BATCH_ROWS) {
        let meanings = Vec::from_iter(rows.iter().map(|update| (row_hash(sheet, update), update.revision)));
        let mark = import.writer(&format!("replaced-{}", hash(&meanings)));
        if !import.is_all_new && is_left(client, &mark).await? {
            continue;
        }
        for rows in rows.chunk_by(|one, next| !is_own(one) && !is_own(next)) {
            match writer.write(Batch::of_updates(graph, rows.iter().cloned()).with_provenance(provenance)).await {
                Err(Error::Rejected(_) | Error::Invalid(_)) if is_own(&rows[0]) => writer = client.writer(),
                outcome => _ = outcome?,
            }
        }
        if is_final {
            count_past(client, &mark, 0).await?;
        }
    }
    Ok(())
}
