//! Sends the readings of an earlier run again that were set aside. The file's other rows could undo corrections.

use super::Import;
use super::aside::{Check, Findings};
use super::batches::Saved;
use super::marks::{count_past, is_left};
use super::sheet::{has_identity, signal};
use anyhow::Result;

/// Few enough for a batch, even of large values.
const BATCH_ROWS: usize = 16;

/// Takes the rows that now count out of the findings, and returns how many those are. Each leaves a mark, as it stays listed.
pub async fn resend(import: &Import<'_>, series: &str, check: &Check<'_>, findings: &mut Findings) -> Result<usize> {
    let Import { client, .. } = *import;
    let mark = |row: usize| import.writer(&format!("{series}resent-{row}"));
    let mut rows = Vec::new();
    for row in findings.take_earlier() {
        if !is_left(client, &mark(row)).await? {
            rows.push(row);
        }
    }
    if rows.is_empty() {
        return Ok(0);
    }
    send(import, &rows, check, findings).await?;
    rows.retain(|&row| findings.is_whole() && !findings.has(row));
    for &row in &rows {
        count_past(client, &mark(row), 0).await?;
    }
    Ok(rows.len())
}

/// Insists on the readings that were kept from undoing corrections, in a file that cannot be sent whole again.
pub async fn put_back(import: &Import<'_>, check: &Check<'_>, findings: &mut Findings) -> Result<usize> {
    let (sheet, mut rows) = (import.sheet, findings.take_kept_out());
    rows.retain(|&row| has_identity(signal(sheet.signals, sheet.updates[row].source), sheet.updates[row].at_ms));
    if !rows.is_empty() {
        send(import, &rows, check, findings).await?;
    }
    Ok(rows.len())
}

async fn send(import: &Import<'_>, rows: &[usize], check: &Check<'_>, findings: &mut Findings) -> Result<()> {
    let (mut writer, mut resent) = (import.client.writer(), Vec::new());
    for rows in rows.chunks(BATCH_ROWS) {
        let wave = writer.write(import.batch(rows.iter().copied())).await?.wave;
        resent.extend(rows.iter().map(|&row| Saved { rows: row..row + 1, waves: wave..=wave }));
    }
    findings.add(check.findings(&resent).await?);
    Ok(())
}
