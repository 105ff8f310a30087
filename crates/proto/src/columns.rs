//! Encodes and decodes [`Updates`] without a branch for each byte. The generated code sums the varints' lengths twice
//! and then goes byte by byte, which was half of a writer's work and a quarter of a gateway's.

use crate::Updates;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint, message, uint64};
use prost::{DecodeError, Message};

/// Numbers below this take at most four bytes.
const SHORT_END: u64 = 1 << 28;

impl Updates {
    /// Decodes like [`encode_to_vec`](prost::Message::encode_to_vec)'s bytes.
    pub fn encode_quickly(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(32 + 7 * self.sources.len());
        uint64::encode(1, &self.graph, &mut out);
        put_column(&mut out, 2, self.sources.iter().map(|&source| source.into()));
        put_column(&mut out, 3, self.keys.iter().copied());
        put_column(&mut out, 4, self.ints.iter().map(|&int| ((int << 1) ^ (int >> 63)) as u64));
        message::encode_repeated(5, &self.values, &mut out);
        put_column(&mut out, 6, self.at_ms_plus_one.iter().copied());
        put_column(&mut out, 7, self.revisions.iter().copied());
        out
    }

    /// The same as [`merge`](Message::merge).
    pub fn merge_quickly(&mut self, mut bytes: &[u8]) -> Result<(), DecodeError> {
        while !bytes.is_empty() {
            let (field, wire_type) = decode_key(&mut bytes)?;
            let mut rest = bytes;
            let len = (wire_type == WireType::LengthDelimited).then(|| decode_varint(&mut rest)).transpose()?;
            let column = len.and_then(|len| rest.split_off(..usize::try_from(len).ok()?));
            match (field, column) {
                (2, Some(column)) => take_column(column, &mut self.sources, |number| number as u32)?,
                (3, Some(column)) => take_column(column, &mut self.keys, |number| number)?,
                (4, Some(column)) => take_column(column, &mut self.ints, |it| (it >> 1) as i64 ^ -((it & 1) as i64))?,
                _ => {
                    self.merge_field(field, wire_type, &mut bytes, DecodeContext::default())?;
                    continue;
                }
            }
            bytes = rest;
        }
        Ok(())
    }
}

#[inline]
fn take_column<T>(mut column: &[u8], out: &mut Vec<T>, convert: impl Fn(u64) -> T) -> Result<(), DecodeError> {
    while !column.is_empty() {
        let word = column.first_chunk().map_or(u32::MAX, |bytes| u32::from_le_bytes(*bytes));
        let ends = !word & 0x8080_8080;
        out.push(convert(if ends == 0 {
            decode_varint(&mut column)?
        } else {
            column = &column[ends.trailing_zeros() as usize / 8 + 1..];
            let own = word & (ends ^ (ends - 1));
            (own & 0x7f | (own >> 1) & 0x3f80 | (own >> 2) & 0x1f_c000 | (own >> 3) & 0xfe0_0000).into()
        }));
    }
    Ok(())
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
    fn the_generated_code_reads_numbers_of_every_length_back() {
        let edges = || (0..64).flat_map(|bits| [(1_u64 << bits) - 1, 1 << bits]).chain([u64::MAX]);
        let full = Updates {
            graph: u64::MAX,
            sources: edges().map(|number| number as u32).collect(),
            keys: edges().collect(),
            ints: edges().flat_map(|number| [number as i64, !number as i64]).collect(),
            values: vec![(&wavefront_graph::Value::Float(0.5)).into(); 2],
            at_ms_plus_one: edges().cycle().take(50_000).collect(),
            revisions: edges().collect(),
        };
        for updates in [full, Updates::default()] {
            assert_eq!(Updates::decode(&updates.encode_quickly()[..]).unwrap(), updates);
            assert_eq!(decode_quickly(&updates.encode_to_vec()), Some(updates));
        }
    }

    fn decode_quickly(bytes: &[u8]) -> Option<Updates> {
        let mut updates = Updates::default();
        updates.merge_quickly(bytes).ok().map(|()| updates)
    }

    #[test]
    fn damaged_bytes_are_read_as_the_generated_code_reads_them() {
        let (sources, keys, ints) = (vec![1, 300, 70_000, 5], vec![0, u64::MAX, 1, 2], vec![-1, 4000, i64::MIN, 7]);
        let sound = Updates { graph: 9, sources, keys, ints, ..Updates::default() }.encode_to_vec();
        for (place, byte) in (0..sound.len()).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
            let mut bytes = sound.clone();
            bytes[place] = byte;
            for bytes in [&bytes[..], &bytes[..=place]] {
                assert_eq!(decode_quickly(bytes), Updates::decode(bytes).ok(), "{bytes:?}");
            }
        }
    }
}
