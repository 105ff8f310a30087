//! Values as [postcard](https://postcard.jamesmunns.com/wire-format) bytes.

use serde::Serialize;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(256))
}

pub fn encode_onto(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("the core's types always serialise")
}

/// Postcard's own outputs call `memcpy` for every number, and most numbers are one byte.
struct Appender(Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender {
    type Output = Vec<u8>;

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}
