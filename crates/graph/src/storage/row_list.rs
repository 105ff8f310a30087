//! Encoded rows by rising keys, each of which leaves out the start and the end that it shares with the one before.

use crate::types::append::append;
use postcard::{Error, Result};

/// Stored. A row has its key's distance from the one before, and then a number: [`REMOVED`], or else 2 more than twice
/// the count of its own bytes. That is odd if the row begins or ends as the one before, and the lengths of both come
/// next. Most rows have the same times.
const REMOVED: usize = 0;

#[derive(Default)]
pub(crate) struct RowList {
    pub bytes: Vec<u8>,
    last_key: u64,
    last_row: Vec<u8>,
}

impl RowList {
    /// `None` says that the key was removed.
    #[inline]
    pub fn push(&mut self, key: u64, row: Option<&[u8]>) -> Result<()> {
        append(&mut self.bytes, &(key - std::mem::replace(&mut self.last_key, key)))?;
        let Some(row) = row else { return append(&mut self.bytes, &REMOVED) };
        put_after(&mut self.bytes, row, &self.last_row)?;
        self.last_row.clear();
        self.last_row.extend_from_slice(row);
        Ok(())
    }

    pub fn read(mut rest: &[u8], mut each: impl FnMut(u64, Option<&[u8]>) -> Result<()>) -> Result<()> {
        let (mut key, mut row) = (0_u64, Vec::new());
        while !rest.is_empty() {
            let ((distance, number), after) = postcard::take_from_bytes::<(u64, usize)>(rest)?;
            let (shared, after) = if number % 2 == 1 { postcard::take_from_bytes(after)? } else { ((0, 0), after) };
            (key, rest) = (key.wrapping_add(distance), after);
            if number != REMOVED {
                take_after(&mut row, shared, &mut rest, (number / 2).wrapping_sub(1))?;
            }
            each(key, (number != REMOVED).then_some(&row))?;
        }
        Ok(())
    }
}

/// Puts so many bytes between the start and the end that the next row shares with this one.
#[inline]
pub(super) fn take_after(row: &mut Vec<u8>, (start, end): (usize, usize), bytes: &mut &[u8], len: usize) -> Result<()> {
    let end = row.len().checked_sub(end).filter(|&end| start <= end);
    let (own, end) = bytes.split_off(..len).zip(end).ok_or(Error::DeserializeBadEncoding)?;
    if end - start != len {
        let old_len = row.len();
        row.resize(old_len.max(old_len - end + start + len), 0);
        row.copy_within(end..old_len, start + len);
        row.truncate(old_len - end + start + len);
    }
    row[start..start + len].copy_from_slice(own);
    Ok(())
}

#[inline]
fn put_after(out: &mut Vec<u8>, row: &[u8], before: &[u8]) -> Result<()> {
    let start = alike_at_start(row, before);
    let end = alike_at_end(&row[start..], &before[start..]);
    let own = if start + end > 2 { &row[start..row.len() - end] } else { row };
    match (own.len() < row.len(), 2 * own.len() + 3) {
        // Such a number is its own byte.
        (true, number) if number | start | end < 0x80 => {
            out.extend_from_slice(&[number, start, end].map(|it| it as u8))
        }
        (true, number) => append(out, &(number, start, end))?,
        (false, number) => append(out, &(number - 1))?,
    }
    out.extend_from_slice(own);
    Ok(())
}

#[inline]
pub(super) fn alike_at_start(one: &[u8], other: &[u8]) -> usize {
    let mut len = 0;
    for (&one, &other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        match u64::from_le_bytes(one) ^ u64::from_le_bytes(other) {
            0 => len += 8,
            differing => return len + differing.trailing_zeros() as usize / 8,
        }
    }
    len + one[len..].iter().zip(&other[len..]).take_while(|(one, other)| one == other).count()
}

#[inline]
pub(super) fn alike_at_end(one: &[u8], other: &[u8]) -> usize {
    let mut len = 0;
    for (&one, &other) in one.as_rchunks().1.iter().rev().zip(other.as_rchunks().1.iter().rev()) {
        match u64::from_le_bytes(one) ^ u64::from_le_bytes(other) {
            0 => len += 8,
            differing => return len + differing.leading_zeros() as usize / 8,
        }
    }
    let [one, other] = [one, other].map(|bytes| bytes[..bytes.len() - len].iter().rev());
    len + one.zip(other).take_while(|(one, other)| one == other).count()
}
