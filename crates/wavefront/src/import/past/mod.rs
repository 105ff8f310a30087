//! Imports that 0.3.0 or an earlier release began. Those kept no note, but left receipts and marks, which are only read here.

mod order;
mod receipts;
mod table;

use super::Import;
use super::entry::RowKind;
use super::likeness::Likeness;
use super::marks::{hash, is_left, shared, writer_of};
use super::progress::{Extent, Progress};
use super::record::{Hull, Record, Unchecked};
use super::row::Row;
use anyhow::{Result, ensure};
use order::PastOrder;
use table::PastTable;
use wavefront_client::{Batch, Error};

/// What such a release has imported of this file with this holder's token, if anything.
pub async fn record(import: &Import<'_>) -> Result<Option<Record>> {
    let (sheet, is_final) = (import.sheet, import.sheet.has_final_rows());
    let firsts: &[_] = if is_final { &["0"] } else { &["edition-1/0", "editions", "begun"] };
    let counts = futures_util::future::try_join_all(firsts.iter().map(|part| count(import, part))).await?;
    if counts.iter().all(|&count| count == 0) {
        return Ok(None);
    }
    let table = &PastTable::of(sheet)?;
    if table.entries.is_empty() {
        return Ok(None);
    }
    let order = PastOrder::of(import, table).await?;
    let rows = Vec::from_iter(order.rows.iter().map(|&row| &table.entries[row]));
    let (part, series) = if is_final { Default::default() } else { edition(import, rows[0]).await? };
    let (saved, is_whole) = receipts::saved_rows(import, &series, &rows).await?;
    ensure!(
        is_whole || !is_final || import.answers.imported_through.is_some(),
        "an earlier release has imported more as {:?} than {saved} rows of this file, so nothing was imported now.\n\
         The other rows differ from this file's, or are too old to be compared. If rows were edited or removed, undo that.\n\
         To go on with the file as it is, give its last old line as --imported-through LINE.\n\
         If this is another file and all of its rows are new, give it a name of its own with --name.",
        import.name
    );
    let progress = RowKind::ALL.map(|kind| {
        let [done, sent, aim] = order.progress(table, kind, saved).map(|rows| {
            let mut extent = Extent::default();
            rows.into_iter().for_each(|row| extent.add(&table.entries[row]));
            extent
        });
        Progress::new(done, sent, aim)
    });
    let events = rows[..saved].iter().filter(|row| row.kind == RowKind::Event);
    let unknown_through_ms = is_final.then(|| events.map(|row| row.time_ms).max().unwrap_or(0));
    let mut times = Hull::default();
    rows[..saved].iter().for_each(|row| times.add(row.at_ms()));
    let after_wave = open_check(import, &format!("{part}checks")).await?;
    let unchecked = after_wave.map(|after_wave| Unchecked { after_wave, times });
    Ok(Some(Record { progress, unknown_through_ms, unchecked, is_untraced: true, ..Record::default() }))
}

/// Whether such a release has imported a file like this one, under another name or with another token.
pub async fn is_alike(import: &Import<'_>, likeness: Likeness, (hash, source): (u64, &str)) -> Result<bool> {
    let Import { client, sheet, name, .. } = *import;
    let mark = match likeness {
        Likeness::AllRows => format!("all-{hash:016x}"),
        Likeness::FirstRow if !sheet.has(RowKind::Reading) => format!("first-{hash:016x}"),
        Likeness::FirstRow => {
            format!("first-{:016x}", table::first_kept(sheet)?.map_or(Ok(hash), |row| sheet.content_hash(&row))?)
        }
    };
    let is_known = is_left(client, &format!("import/{mark}")).await? || is_left(client, &shared(&mark, source)).await?;
    Ok(is_known && !is_left(client, &writer_of(name, &mark)).await?)
}

/// What the names of a file's own writers begin with, and those of the batches of its latest edition. A file of readings
/// was known by its first row, and was sent again as its next edition whenever it had changed.
async fn edition(import: &Import<'_>, first: &Row) -> Result<(String, String), Error> {
    let (selection, (source, key)) = (&import.sheet.selection, import.sheet.meter(first));
    let part = hash(&((&selection.only, &selection.ignored_meters, source, key), first.at_ms()));
    let series = match count(import, &format!("{part}/editions")).await? {
        0 => format!("edition-{}/", count(import, "editions").await? + 1),
        edition => format!("{part}/edition-{edition}/"),
    };
    Ok((format!("{part}/"), series))
}

/// This writer had an odd number of batches from before rows were sent until all of them counted.
async fn open_check(import: &Import<'_>, part: &str) -> Result<Option<u64>, Error> {
    let batches = count(import, part).await?;
    if batches.is_multiple_of(2) {
        return Ok(None);
    }
    let receipt = import.client.named_writer(&writer_of(import.name, part), batches).write(Batch::new()).await?;
    Ok(Some(receipt.wave.saturating_sub(1)))
}

/// How many batches one of the import's writers has.
async fn count(import: &Import<'_>, part: &str) -> Result<u64, Error> {
    Ok(import.client.next_seq(&writer_of(import.name, part)).await? - 1)
}
