//! A column of ints: each one's rise from the one before, in as many whole bytes as the largest needs.

#[inline(always)]
fn zigzag(before: i64, int: i64) -> u64 {
    (int.wrapping_sub(before) << 1 ^ int.wrapping_sub(before) >> 63) as u64
}

#[inline(always)]
fn zigzags(first: i64, more: &[i64]) -> (u64, impl ExactSizeIterator<Item = u64> + Clone) {
    (zigzag(first, more[0]), more.iter().zip(&more[1..]).map(move |(&before, &int)| zigzag(before, int)))
}

/// For the ints that follow a first, of which there is at least one.
#[inline]
pub(super) fn width_of(first: i64, more: &[i64]) -> u8 {
    let (first, rises) = zigzags(first, more);
    match rises.fold(first, |any, rise| any | rise).leading_zeros() / 8 {
        7.. => 1,
        6 => 2,
        4 | 5 => 4,
        _ => 8,
    }
}

/// Appends their width and their rises.
#[inline]
pub(super) fn put(out: &mut Vec<u8>, first: i64, more: &[i64]) {
    let width = width_of(first, more);
    out.push(width);
    put_as(out, width, first, more);
}

/// Appends only their rises, which must fit the width.
#[inline]
pub(super) fn put_as(out: &mut Vec<u8>, width: u8, first: i64, more: &[i64]) {
    let (first, rises) = zigzags(first, more);
    match width {
        1 => put_in::<1>(out, first, rises),
        2 => put_in::<2>(out, first, rises),
        4 => put_in::<4>(out, first, rises),
        _ => put_in::<8>(out, first, rises),
    }
}

/// The same for one, if that is narrow and has room. Tells whether it is so.
#[inline(always)]
pub(super) fn put_one(out: &mut Vec<u8>, width: u8, before: i64, int: i64) -> bool {
    match (width, zigzag(before, int), out.capacity() - out.len()) {
        (1, rise @ ..0x100, 1..) => out.push(rise as u8),
        (2, rise @ ..0x1_0000, 2..) => out.extend_from_slice(&(rise as u16).to_le_bytes()),
        _ => return false,
    }
    true
}

#[inline]
fn put_in<const WIDTH: usize>(out: &mut Vec<u8>, first: u64, rises: impl ExactSizeIterator<Item = u64>) {
    out.extend_from_slice(&first.to_le_bytes()[..WIDTH]);
    let start = out.len();
    out.resize(start + WIDTH * rises.len(), 0);
    for (bytes, rise) in out[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(rises) {
        bytes.copy_from_slice(&rise.to_le_bytes()[..WIDTH]);
    }
}

/// Goes past so many rises, and gives them with their width. `None` unless they can be read.
#[inline]
pub(super) fn take<'a>(bytes: &mut &'a [u8], count: usize) -> Option<(u8, &'a [u8])> {
    let &width = bytes.split_off_first().filter(|width| matches!(width, 1 | 2 | 4 | 8))?;
    Some((width, bytes.split_off(..count.checked_mul(width.into())?)?))
}

/// Appends the ints that follow a first.
#[inline]
pub(super) fn add_up(mut int: i64, rises: (u8, &[u8]), out: &mut Vec<i64>) {
    map(rises, out, move |rise| {
        int = int.wrapping_add(rise);
        int
    });
}

/// Appends the rises themselves.
#[inline]
pub(super) fn each(rises: (u8, &[u8]), out: &mut Vec<i64>) {
    map(rises, out, |rise| rise);
}

#[inline]
fn map((width, bytes): (u8, &[u8]), out: &mut Vec<i64>, each: impl FnMut(i64) -> i64) {
    match width {
        1 => map_in::<1>(bytes, out, each),
        2 => map_in::<2>(bytes, out, each),
        4 => map_in::<4>(bytes, out, each),
        _ => map_in::<8>(bytes, out, each),
    }
}

fn map_in<const WIDTH: usize>(bytes: &[u8], out: &mut Vec<i64>, mut each: impl FnMut(i64) -> i64) {
    let (all, start) = (bytes.as_chunks::<WIDTH>().0, out.len());
    out.resize(start + all.len(), 0);
    for (bytes, out) in all.iter().zip(&mut out[start..]) {
        let mut word = [0; 8];
        word[..WIDTH].copy_from_slice(bytes);
        let rise = u64::from_le_bytes(word);
        *out = each((rise >> 1 ^ (rise & 1).wrapping_neg()).cast_signed());
    }
}
