//! Encodes [`Updates`] in one pass. The generated code sums the varints' lengths twice and then writes byte by byte,
//! which was half of a writer's work. It also reads a series with a branch for each byte, which was half of a gateway's.

use crate::Updates;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint, message, uint64};
use prost::{DecodeError, Message};

/// Numbers below this take at most four bytes.
const SHORT_END: u64 = 1 << 28;
const FURTHER_INTS: u32 = 23;

impl Updates {
    /// Becomes what [`decode`](Message::decode) would give, and keeps its memory.
    pub fn decode_quickly(&mut self, mut bytes: &[u8]) -> Result<(), DecodeError> {
        self.clear();
        while !bytes.is_empty() {
            let (field, wire_type) = decode_key(&mut bytes)?;
            let is_column = (field, wire_type) == (FURTHER_INTS, WireType::LengthDelimited);
            match is_column.then(|| take_ints(bytes, &mut self.further_ints)).flatten() {
                Some(rest) => bytes = rest,
                None => self.merge_field(field, wire_type, &mut bytes, DecodeContext::default())?,
            }
        }
        Ok(())
    }

    /// Decodes like [`encode_to_vec`](prost::Message::encode_to_vec)'s bytes.
    pub fn encode_quickly(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(32 + 7 * self.sources.len() + 2 * self.further_ints.len());
        uint64::encode(1, &self.graph, &mut out);
        put_column(&mut out, 2, self.sources.iter().map(|&source| source.into()));
        put_column(&mut out, 3, self.keys.iter().copied());
        put_column(&mut out, 4, self.ints.iter().map(zigzag));
        message::encode_repeated(5, &self.values, &mut out);
        put_column(&mut out, 6, self.at_ms_plus_one.iter().copied());
        put_column(&mut out, 7, self.revisions.iter().copied());
        put_column(&mut out, 14, self.until_ms.iter().copied());
        put_column(&mut out, 15, self.withdrawn.iter().map(|&flag| flag.into()));
        put_column(&mut out, 20, self.replaced.iter().map(|&flag| flag.into()));
        put_column(&mut out, 28, self.estimated.iter().map(|&flag| flag.into()));
        put_column(&mut out, 21, self.further_counts.iter().map(|&count| count.into()));
        put_column(&mut out, 22, self.step_ms.iter().copied());
        put_column(&mut out, FURTHER_INTS, self.further_ints.iter().map(zigzag));
        for (field, sources) in (25..).zip([&self.plain_sources, &self.event_sources, &self.reading_sources]) {
            put_column(&mut out, field, sources.iter().map(|&source| source.into()));
        }
        if self.is_keyless {
            uint64::encode(24, &1, &mut out);
        }
        if !self.note.is_empty() {
            prost::encoding::bytes::encode(16, &self.note, &mut out);
        }
        if self.origin != 0 {
            uint64::encode(17, &self.origin, &mut out);
            uint64::encode(18, &self.doubted_before_ms, &mut out);
            prost::encoding::int32::encode(19, &self.on_conflict, &mut out);
        }
        if self.file != 0 {
            uint64::encode(8, &self.file, &mut out);
        }
        if self.sender != 0 {
            uint64::encode(10, &self.sender, &mut out);
        }
        out
    }
}

#[inline]
fn zigzag(&int: &i64) -> u64 {
    ((int << 1) ^ (int >> 63)) as u64
}

/// Adds a column's ints, and gives the bytes after it. If it is damaged, or an int has ten bytes, it adds none.
fn take_ints<'a>(mut bytes: &'a [u8], out: &mut Vec<i64>) -> Option<&'a [u8]> {
    let len = decode_varint(&mut bytes).ok()?.try_into().ok()?;
    let (column, rest) =
        bytes.split_at_checked(len).filter(|(column, _)| column.last().is_some_and(|&it| it < 0x80))?;
    let (start, count) = (out.len(), column.iter().filter(|&&byte| byte < 0x80).count());
    out.resize(start + count, 0);
    let (ints, mut place, mut number, mut shift, mut shift_max) = (&mut out[start..], 0, 0_u64, 0_u64, 0);
    // Each byte is stored, and only an int's last moves on to the next.
    for &byte in column {
        let goes_on = u64::from(byte >> 7).wrapping_neg();
        number |= u64::from(byte & 0x7f).wrapping_shl(shift as u32);
        ints[place] = number.cast_signed();
        place += usize::from(byte < 0x80);
        (number, shift) = (number & goes_on, (shift + 7) & goes_on);
        shift_max = shift_max.max(shift);
    }
    if shift_max >= 63 {
        out.truncate(start);
        return None;
    }
    ints.iter_mut().for_each(|int| *int = (int.cast_unsigned() >> 1).cast_signed() ^ -(*int & 1));
    Some(rest)
}

/// The length is written afterwards, as a varint that is padded to four bytes.
#[inline]
fn put_column(out: &mut Vec<u8>, field: u32, numbers: impl ExactSizeIterator<Item = u64>) {
    if numbers.len() == 0 {
        return;
    }
    encode_key(field, WireType::LengthDelimited, out);
    out.extend_from_slice(&[0; 4]);
    let start = out.len();
    for number in numbers {
        if number < SHORT_END {
            let len = (u64::BITS - (number | 1).leading_zeros()).div_ceil(7) as usize;
            // Writing all four bytes and taking some back needs no branch.
            out.extend_from_slice(&short_varint(number as u32, len));
            out.truncate(out.len() - (4 - len));
        } else {
            encode_varint(number, out);
        }
    }
    let len = out.len() - start;
    assert!((len as u64) < SHORT_END, "a batch is checked for its size before it is encoded");
    out[start - 4..start].copy_from_slice(&short_varint(len as u32, 4));
}

#[inline]
fn short_varint(number: u32, len: usize) -> [u8; 4] {
    let digits = number & 0x7f | (number << 1) & 0x7f00 | (number << 2) & 0x7f_0000 | (number << 3) & 0x7f00_0000;
    (digits | 0x80_8080 >> (8 * (4 - len))).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_decode_as_the_generated_code_has_it() {
        let mut decoded = Updates::default();
        for bits in 0..64 {
            let edges = [(1_i64 << bits).wrapping_sub(1), 0, -1 << bits, 300];
            let sound =
                Updates { further_ints: edges.into(), sender: 1, ..Updates::default() }.encode_to_vec().repeat(2);
            let damaged = (0..sound.len()).flat_map(|place| {
                let with = |byte: u8| [&sound[..place], &[byte], &sound[place + 1..]].concat();
                [sound[..place].to_vec(), with(0), with(sound[place] ^ 0x80), with(sound[place] ^ 2), with(0xff)]
            });
            for bytes in damaged.chain([sound.clone()]) {
                assert_eq!(decoded.decode_quickly(&bytes).map(|()| decoded.clone()), Updates::decode(&bytes[..]));
            }
        }
    }

    #[test]
    fn the_generated_code_reads_numbers_of_every_length_back() {
        let edges = || (0..64).flat_map(|bits| [(1_u64 << bits) - 1, 1 << bits]).chain([u64::MAX]);
        let full = Updates {
            is_keyless: true,
            plain_sources: vec![0, 1],
            event_sources: vec![2],
            reading_sources: vec![u32::MAX],
            graph: u64::MAX,
            sources: edges().map(|number| number as u32).collect(),
            keys: edges().collect(),
            ints: edges().flat_map(|number| [number as i64, !number as i64]).collect(),
            values: vec![(&wavefront_graph::Value::Float(0.5)).into(); 2],
            at_ms_plus_one: edges().cycle().take(50_000).collect(),
            revisions: edges().collect(),
            estimated: vec![false, true],
            file: 1,
            sender: 7,
            until_ms: edges().collect(),
            withdrawn: vec![false, true],
            replaced: vec![true, false],
            note: b"note".to_vec(),
            origin: 8,
            doubted_before_ms: 9,
            on_conflict: 2,
            further_counts: vec![0, 2],
            step_ms: edges().collect(),
            further_ints: vec![-1, i64::MAX],
        };
        for updates in [full, Updates::default()] {
            assert_eq!(Updates::decode(&updates.encode_quickly()[..]).unwrap(), updates);
        }
    }
}
