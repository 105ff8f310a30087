//! Postcard's encoding, added to a buffer that is used again.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[inline]
pub fn append(out: &mut Vec<u8>, item: &impl Serialize) -> postcard::Result<()> {
    postcard::serialize_with_flavor(item, Appender(out))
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

const VARINT_BYTES_MAX: usize = 10;

struct Appender<'a>(&'a mut Vec<u8>);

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
            _ if bytes.len() <= VARINT_BYTES_MAX => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
