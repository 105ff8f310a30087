//! The disk format. A segment is a run of records, one for each sync:
//! `magic(3) version(1) length(4) crc32c(4) secret(8) postcard(Record)`. Formats 1 and 2 have no secret.

use crate::protocol::blob::BlobFragment;
use crate::protocol::fragment::Fragment;
use crate::types::roster::Roster;
use crate::types::{StartError, Term, Version, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

const MAGIC: [u8; 3] = *b"\xF7WF";
pub const HEADER_BYTES: usize = 12;

/// It is drawn for each folder, and never leaves it. So clients' values cannot spell a record.
pub type Secret = [u8; 8];

#[derive(Serialize, Deserialize)]
pub struct Record<R = Arc<Roster>, H = Wave, S = Bytes> {
    pub promised: Term,
    /// The latest checkpoint known to be saved.
    pub checkpoint: Wave,
    pub damaged: bool,
    /// The cluster's name and roster: in a segment's first record, and after a change.
    pub identity: Option<(String, R)>,
    pub fragments: Vec<Fragment>,
    pub blob_fragments: Vec<BlobFragment>,
    /// Some leader has let go of the history up to this wave. Format 1 lacks it.
    pub expired_through: H,
    /// The floor of some saved checkpoint. Format 1 lacks it too.
    pub floor: H,
    /// In a segment's first record: of the segment before. Format 1 has none.
    pub summary: S,
}

pub enum ScannedRecord {
    Record(Range<usize>, Record),
    /// Bytes that are no record, with a record after them. A torn write can only be last.
    Damage,
}

impl Record {
    /// No cluster gets this far, so the store may count on from any wave that it reads.
    fn is_possible(&self) -> bool {
        self.fragments
            .iter()
            .map(|fragment| fragment.wave)
            .chain([self.checkpoint, self.floor])
            .all(|wave| wave < Wave::MAX / 2)
    }

    /// The last first, each with how far before the end of a record of this format its bytes begin.
    pub fn blob_fragments_from_end(&self) -> impl Iterator<Item = (&BlobFragment, u64)> {
        let after = encoded_len(&(self.expired_through, self.floor, &self.summary));
        self.blob_fragments.iter().rev().scan(after, |after, blob_fragment| {
            let before_end = *after + blob_fragment.bytes.len() as u64;
            *after += encoded_len(blob_fragment);
            Some((blob_fragment, before_end))
        })
    }

    pub fn encode(&self, version: Version, secret: Secret) -> Vec<u8> {
        let payloads = self
            .fragments
            .iter()
            .map(|fragment| &fragment.bytes)
            .chain(self.blob_fragments.iter().map(|blob_fragment| &blob_fragment.bytes));
        frame(version, payloads.map(|bytes| bytes.len() + 48).sum(), |mut bytes| {
            bytes.extend(secret);
            version.encode_onto(self, bytes)
        })
    }
}

fn encoded_len(value: &impl Serialize) -> u64 {
    postcard::experimental::serialized_size(value).expect("a record encodes") as u64
}

pub fn frame(version: Version, payload_bytes: usize, add_body: impl FnOnce(Vec<u8>) -> Vec<u8>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256 + payload_bytes);
    bytes.extend(MAGIC.into_iter().chain([version.0]).chain([0; 8]));
    let mut bytes = add_body(bytes);
    let len = u32::try_from(bytes.len() - HEADER_BYTES).expect("the store's queue is bounded");
    bytes[4..8].copy_from_slice(&len.to_le_bytes());
    let checksum = checksum(&bytes[..8], &bytes[HEADER_BYTES..]);
    bytes[8..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

fn checksum(header: &[u8], body: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(header), body)
}

/// The size that the record claims which starts with this header.
pub fn framed_len(header: &[u8]) -> Option<usize> {
    let header = header.first_chunk::<HEADER_BYTES>().filter(|header| header[..3] == MAGIC)?;
    Some(HEADER_BYTES + u32::from_le_bytes([header[4], header[5], header[6], header[7]]) as usize)
}

/// The version and the body of the intact record at the start of these bytes.
pub fn unframe(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (header, body) = bytes.get(..framed_len(bytes)?)?.split_at(HEADER_BYTES);
    (checksum(&header[..8], body).to_le_bytes() == header[8..]).then_some((header[3], body))
}

/// The format of the record that starts with these bytes.
pub fn version_of(record: &[u8]) -> u8 {
    record[MAGIC.len()]
}

/// The secret that the record claims which starts with these bytes.
pub fn secret_of(bytes: &[u8]) -> Option<Secret> {
    framed_len(bytes).filter(|_| bytes[3] >= 3)?;
    bytes[HEADER_BYTES..].first_chunk().copied()
}

/// The bytes must start where a record did. What follows unreadable bytes may be the inside of a record, so it must
/// have the secret of the record before, or else the given one.
pub fn scan(bytes: &[u8], mut secret: Option<Secret>) -> impl Iterator<Item = Result<ScannedRecord, StartError>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let may_start = |&at: &usize| {
            let rest = &bytes[at..];
            let is_known = || rest[3] <= Version::LAST.0 && (secret.is_none() || secret_of(rest) == secret);
            at == offset || (framed_len(rest).is_some() && is_known())
        };
        let mut starts = (offset..bytes.len()).filter(may_start);
        let (start, (version, body)) = starts.find_map(|at| Some((at, unframe(&bytes[at..])?)))?;
        if std::mem::replace(&mut offset, start) != start {
            return Some(Ok(ScannedRecord::Damage));
        }
        offset += HEADER_BYTES + body.len();
        secret = secret_of(&bytes[start..offset]);
        let record = match Version(version) {
            _ if !(1..=Version::LAST.0).contains(&version) => return Some(Err(StartError::UnknownFormat(version))),
            past if past < Version::FIRST => crate::past::record(version, body).ok(),
            version => body.get(size_of::<Secret>()..).and_then(|rest| Some(version.take(rest)?.0)),
        };
        let record = record.filter(Record::is_possible);
        Some(Ok(record.map_or(ScannedRecord::Damage, |record| ScannedRecord::Record(start..offset, record))))
    })
}

/// The records of a range that was read, and whether they fill it.
pub fn intact(bytes: &[u8], len: u64, secret: Option<Secret>) -> (Vec<Record>, bool) {
    let found = scan(bytes, secret).filter_map(|found| match found {
        Ok(ScannedRecord::Record(range, record)) => Some((record, range.len() as u64)),
        _ => None,
    });
    let (records, lens): (_, Vec<u64>) = found.unzip();
    (records, lens.iter().sum::<u64>() == len)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const SECRET: Secret = *b"a secret";

    fn holding(checkpoint: Wave, summary: Vec<u8>, secret: Secret) -> Vec<u8> {
        let record: Record = Record {
            promised: Term::default(),
            checkpoint,
            damaged: false,
            identity: None,
            fragments: vec![],
            blob_fragments: vec![],
            expired_through: 0,
            floor: 0,
            summary: summary.into(),
        };
        record.encode(Version::FIRST, secret)
    }

    fn record(checkpoint: Wave) -> Vec<u8> {
        holding(checkpoint, vec![], SECRET)
    }

    fn of_version(version: u8, body: &[u8]) -> Vec<u8> {
        let header = [&MAGIC[..], &[version], &(body.len() as u32).to_le_bytes()].concat();
        [&header, &checksum(&header, body).to_le_bytes()[..], body].concat()
    }

    fn read(bytes: &[u8]) -> Vec<Option<Wave>> {
        let wave = |found| if let ScannedRecord::Record(_, record) = found { Some(record.checkpoint) } else { None };
        scan(bytes, Some(SECRET)).map(|found| wave(found.unwrap())).collect()
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn a_flipped_bit_inside_is_damage(bit in 0..record(2).len() * 8) {
            let mut middle = record(2);
            middle[bit / 8] ^= 1 << (bit % 8);
            prop_assert_eq!(read(&[record(1), middle, record(3)].concat()), [Some(1), None, Some(3)]);
        }

        #[test]
        fn nothing_inside_a_torn_record_is_believed(
            version in 0..10u8, is_first: bool, hole in 0..40usize, cut in 1..20usize,
        ) {
            let guessed = holding(7, vec![], [0; 8]);
            let forged = of_version(version, &guessed[HEADER_BYTES + if version < 3 { 8 } else { 0 }..]);
            let mut torn = holding(2, [vec![1; 40], forged, vec![1; 20]].concat(), SECRET);
            torn.truncate(torn.len() - cut);
            torn[..hole].fill(0);
            let (before, expected) = if is_first { (vec![], vec![]) } else { (record(1), vec![Some(1)]) };
            prop_assert_eq!(read(&[before, torn].concat()), expected);
        }

        #[test]
        fn a_torn_tail_is_not_damage(kept in 0..HEADER_BYTES, zeros in 0..100usize) {
            prop_assert_eq!(read(&[&record(1)[..], &record(2)[..kept], &vec![0; zeros]].concat()), [Some(1)]);
        }
    }

    #[test]
    fn a_later_format_is_refused_by_its_number() {
        assert!(matches!(scan(&of_version(9, b"new"), None).next(), Some(Err(StartError::UnknownFormat(9)))));
    }

    #[test]
    fn damage_in_a_segment_without_secrets_is_found() {
        let old = |checkpoint| of_version(2, &record(checkpoint)[HEADER_BYTES + 8..]);
        assert_eq!(read(&[old(1), vec![1; 9], old(3)].concat()), [Some(1), None, Some(3)]);
    }
}
