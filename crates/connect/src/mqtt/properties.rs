//! Mends a message that the library has misread.
//!
//! rumqttc counts one byte too many for each subscription identifier. Where a broker merges overlapping subscriptions,
//! the last properties can so end up before the payload. No JSON begins as a property does.

use bytes::{Buf, Bytes};
use rumqttc::{Publish, PublishProperties};

/// Its true payload, and all its subscription identifiers.
pub fn part(publish: Publish) -> (Bytes, Vec<usize>) {
    let mut payload = publish.payload;
    let mut ids = publish.properties.map(|it| it.subscription_identifiers).unwrap_or_default();
    let mut unread = ids.len();
    while let Some((length, found)) = (2..=unread).find_map(|length| Some((length, property(payload.get(..length)?)?)))
    {
        ids.extend(found.subscription_identifiers);
        payload.advance(length);
        unread -= length;
    }
    (payload, ids)
}

fn property(bytes: &[u8]) -> Option<PublishProperties> {
    let length = i8::try_from(bytes.len()).ok()? as u8;
    PublishProperties::read(&mut [&[length], bytes].concat().into()).ok()?
}

#[cfg(test)]
mod tests {
    use super::*;
    use rumqttc::Packet;

    #[test]
    fn a_payload_is_whole_behind_any_number_of_identifiers() {
        let others: [&[u8]; _] = [b"", b"\x01\x01", b"\x02\0\0\0\x09", b"\x03\0\x01j\x01\x01", b"\x26\0\x01a\0\x01b"];
        for (count, other) in (0..18).flat_map(|count| others.map(|other| (count, other))) {
            for payload in ["7", "\t\t{\"a\": 1}", "\u{feff}[1, 2, 3, 4, 5]", ""] {
                let properties = [&b"\x0b\x81\x80\x80\x01".repeat(count), other].concat();
                let body = [b"\0\x01t", &[properties.len() as u8][..], &properties, payload.as_bytes()].concat();
                let packet = [&[0x30, body.len() as u8], &body[..]].concat();
                let Ok(Packet::Publish(publish)) = Packet::read(&mut packet[..].into(), None) else { panic!() };
                assert_eq!(part(publish), (payload.into(), vec![(1 << 21) + 1; count]));
            }
        }
    }
}
