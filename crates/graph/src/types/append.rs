//! Postcard's encoding, added to a buffer that is used again.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[inline]
pub fn append(out: &mut Vec<u8>, item: &impl Serialize) -> postcard::Result<()> {
    postcard::serialize_with_flavor(item, Appender(out))
}

/// Goes past one item, and gives it.
#[inline]
pub(crate) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> postcard::Result<T> {
    let (item, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(item)
}

/// Copies the bytes at once, where serde would visit each.
pub(crate) fn put_bytes<S: Serializer>(bytes: &impl AsRef<[u8]>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes.as_ref())
}

pub(crate) fn take_bytes<'de, D: Deserializer<'de>, B: From<bytes::Bytes>>(deserializer: D) -> Result<B, D::Error> {
    bytes::Bytes::deserialize(deserializer).map(B::from)
}

/// For a field at the very end of a state, which is left out while it is empty, since version 4 had none.
#[doc(hidden)]
pub fn take_if_any<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(deserializer: D) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Appender<'_> {
    /// Two copies of a fixed length, which may overlap.
    #[inline(always)]
    fn extend_by_ends<const LEN: usize>(&mut self, bytes: &[u8]) {
        let second = self.0.len() + bytes.len() - LEN;
        self.0.extend_from_slice(&bytes[..LEN]);
        self.0.truncate(second);
        self.0.extend_from_slice(&bytes[bytes.len() - LEN..]);
    }
}

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most calls bring one number, for which a call of `memcpy` takes twice as long.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [only] => self.0.push(only),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            [first, second, third] => self.0.extend_from_slice(&[first, second, third]),
            _ if (4..8).contains(&bytes.len()) => self.extend_by_ends::<4>(bytes),
            _ if (8..=16).contains(&bytes.len()) => self.extend_by_ends::<8>(bytes),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
