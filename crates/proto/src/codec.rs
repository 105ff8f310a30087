//! The usual codec, but it counts the parts of a [`WriteRequest`] first. Decoded and answered, each takes a hundred times its bytes.

use crate::{REQUEST_PARTS_MAX, WriteRequest};
use prost::Message;
use prost::bytes::Buf;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use std::any::TypeId;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic_prost::{ProstCodec, ProstDecoder, ProstEncoder};

#[derive(Default)]
pub struct Counting<T, U>(ProstCodec<T, U>);

pub struct CountingDecoder<U>(ProstDecoder<U>);

impl<T: Message + 'static, U: Message + Default + 'static> Codec for Counting<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = CountingDecoder<U>;

    fn encoder(&mut self) -> Self::Encoder {
        self.0.encoder()
    }

    fn decoder(&mut self) -> Self::Decoder {
        CountingDecoder(self.0.decoder())
    }
}

impl<U: Message + Default + 'static> Decoder for CountingDecoder<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        if TypeId::of::<U>() == TypeId::of::<WriteRequest>() && parts(message.chunk()) > REQUEST_PARTS_MAX {
            return Err(Status::out_of_range(format!("a message may have {REQUEST_PARTS_MAX} batches and aliases")));
        }
        self.0.decode(message)
    }
}

/// Up to the first that is damaged, at which decoding ends too.
fn parts(mut message: &[u8]) -> usize {
    let skip = || {
        let (tag, wire_type) = decode_key(message.has_remaining().then_some(&mut message)?).ok()?;
        skip_field(wire_type, tag, &mut message, DecodeContext::default()).ok()
    };
    std::iter::from_fn(skip).count()
}
