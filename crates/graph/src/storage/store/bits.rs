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

    /// The same without a branch for each word, and with four narrow numbers at a time.
    pub fn put_slice(&mut self, numbers: &[u64], width: u32, number: impl Fn(u64) -> u64) {
        let rest = match width {
            ..=14 => self.put_together::<4>(numbers, width, &number),
            15..=28 => self.put_together::<2>(numbers, width, &number),
            _ => numbers,
        };
        self.put_all(rest.iter().copied().map(number), width);
    }

    /// So many fit 56 bits. Gives those that are left over.
    #[inline]
    fn put_together<'a, const LEN: usize>(
        &mut self,
        all: &'a [u64],
        width: u32,
        number: impl Fn(u64) -> u64,
    ) -> &'a [u64] {
        let (groups, rest) = all.as_chunks::<LEN>();
        let mut end = self.bytes.len() + self.pending_bits as usize / 8;
        self.bytes.extend((self.pending as u64).to_le_bytes());
        self.bytes.resize(end + 7 * groups.len() + 8, 0);
        let (mut pending, mut bits) = ((self.pending >> (self.pending_bits & !7)) as u64, self.pending_bits & 7);
        let bytes = &mut self.bytes[..];
        for group in groups {
            pending |= group.iter().rfold(0, |word, &one| word << width | number(one)) << bits;
            bytes[end..end + 8].copy_from_slice(&pending.to_le_bytes());
            bits += LEN as u32 * width;
            (end, pending, bits) = (end + bits as usize / 8, pending >> (bits & !7), bits & 7);
        }
        self.bytes.truncate(end);
        (self.pending, self.pending_bits) = (pending.into(), bits);
        rest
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

/// What `each` makes of so many numbers from a position on.
#[inline(always)]
pub(super) fn unpack(bytes: &[u8], position: u64, width: u8, count: u64, mut each: impl FnMut(u64) -> i64) -> Vec<i64> {
    let mut all = vec![0; count as usize];
    let done = match width {
        ..=14 => unpack_together::<4>(bytes, position, width, &mut all, &mut each),
        15..=28 => unpack_together::<2>(bytes, position, width, &mut all, &mut each),
        29..=56 => unpack_together::<1>(bytes, position, width, &mut all, &mut each),
        _ => 0,
    };
    for (nth, int) in (done as u64..).zip(&mut all[done..]) {
        *int = each(bits_at(bytes, position.wrapping_add(nth * u64::from(width)), width));
    }
    all
}

/// So many fit 56 bits. It ends where the bytes have no whole word, and tells how many it has done.
#[inline(always)]
fn unpack_together<const LEN: usize>(
    bytes: &[u8],
    mut position: u64,
    width: u8,
    out: &mut [i64],
    each: &mut impl FnMut(u64) -> i64,
) -> usize {
    let (mask, mut done) = (!(u64::MAX << width), 0);
    for group in out.as_chunks_mut::<LEN>().0 {
        let Some(&word) = bytes.get((position / 8) as usize..).and_then(<[u8]>::first_chunk) else { break };
        let mut word = u64::from_le_bytes(word) >> (position % 8);
        for int in group {
            (*int, word) = (each(word & mask), word >> width);
        }
        (position, done) = (position + LEN as u64 * u64::from(width), done + LEN);
    }
    done
}
