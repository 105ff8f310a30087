//! Numbers of any width up to 64 bits, one after the other, each of which can be read by itself.

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    pending: u128,
    pending_bits: u32,
}

impl BitWriter {
    pub fn after(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// The number must fit the width.
    #[inline]
    pub fn put(&mut self, number: u64, width: u32) {
        self.pending |= u128::from(number) << self.pending_bits;
        self.pending_bits += width;
        if self.pending_bits >= 64 {
            self.bytes.extend((self.pending as u64).to_le_bytes());
            (self.pending, self.pending_bits) = (self.pending >> 64, self.pending_bits - 64);
        }
    }

    /// Each number must fit the width. It is quicker than one by one, since all stays in registers.
    #[inline]
    pub fn put_all(&mut self, numbers: impl Iterator<Item = u64>, width: u32) {
        let (mut pending, mut pending_bits) = (self.pending as u64, self.pending_bits);
        for number in numbers {
            pending |= number << pending_bits;
            pending_bits += width;
            if pending_bits >= 64 {
                self.bytes.extend_from_slice(&pending.to_le_bytes());
                pending_bits -= 64;
                pending = number.unbounded_shr(width - pending_bits);
            }
        }
        (self.pending, self.pending_bits) = (pending.into(), pending_bits);
    }

    /// In bits.
    pub fn position(&self) -> u64 {
        8 * self.bytes.len() as u64 + u64::from(self.pending_bits)
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.pending_bits.div_ceil(8) as usize]);
        self.bytes
    }
}

#[inline]
pub fn width_of(greatest: u64) -> u32 {
    u64::BITS - greatest.leading_zeros()
}

/// Zeros follow the bytes.
#[inline]
pub fn bits_at(bytes: &[u8], position: u64, width: u8) -> u64 {
    if width == 0 {
        return 0;
    }
    let bytes = bytes.get((position / 8) as usize..).unwrap_or_default();
    if let Some(word) = bytes.first_chunk().filter(|_| width <= 56) {
        return u64::from_le_bytes(*word) >> (position % 8) & !(u64::MAX << width);
    }
    let window = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut window = [0; 16];
        window[..bytes.len()].copy_from_slice(bytes);
        window
    });
    (u128::from_le_bytes(window) >> (position % 8)) as u64 & u64::MAX >> 64_u8.saturating_sub(width)
}

/// So many numbers from a position on.
#[inline]
pub(super) fn unpack(bytes: &[u8], position: u64, width: u8, count: u64) -> impl Iterator<Item = u64> {
    let mask = u64::MAX.checked_shr(64_u32.saturating_sub(width.into())).unwrap_or(0);
    (0..count).map(move |nth| {
        let position = position.wrapping_add(nth * u64::from(width));
        match bytes.get((position / 8) as usize..).and_then(<[u8]>::first_chunk) {
            Some(&window) if width <= 57 => u64::from_le_bytes(window) >> (position % 8) & mask,
            _ => bits_at(bytes, position, width),
        }
    })
}
