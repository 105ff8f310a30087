//! Floats with up to three decimals, as most meters give them, are held as ints. Those take a quarter of the room.

/// `None` unless that gives the very same float back.
#[inline]
pub(super) fn of_bits(bits: i64) -> Option<i64> {
    let scaled = f64::from_bits(bits as u64) * 1000.0;
    Some((scaled + 0.5_f64.copysign(scaled)) as i64).filter(|&int| to_bits(int) == bits)
}

#[inline]
pub(super) fn to_bits(int: i64) -> i64 {
    (int as f64 / 1000.0).to_bits() as i64
}
