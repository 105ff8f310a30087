//! An encoding that describes itself, for the states that postcard cannot read back: [`Token`]s, each in postcard.
//!
//! CBOR and MessagePack would not do, as they read `Some(None)` and `Some(Value::Null)` back as `None`.

use super::tokens::{Token, TokenFault, each_token};
use crate::types::append::append;
use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, Visitor};

/// The names of a value's fields and variants.
pub type DescribedNames = IndexSet<Box<str>, FxBuildHasher>;

pub fn write(value: &impl Serialize, out: &mut Vec<u8>) -> Result<DescribedNames, TokenFault> {
    let mut names = DescribedNames::default();
    // What serde buffers, it reads as human-readable, whatever the format says.
    each_token(value, true, |token| match token {
        Token::Skipped => {}
        Token::Name(name) => match names.get_index_of(name) {
            Some(number) => put(out, Token::NameAgain(number)),
            None => {
                names.insert(name.into());
                put(out, token);
            }
        },
        _ => put(out, token),
    })?;
    Ok(names)
}

#[inline]
pub fn put(out: &mut Vec<u8>, token: Token<'_>) {
    append(out, &token).expect("a token encodes");
}

/// Gives the names that were stored, too.
pub fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, Vec<&str>), TokenFault> {
    let mut reader = Reader::new(bytes);
    let value = T::deserialize(&mut reader)?;
    if reader.rest.is_empty() {
        Ok((value, reader.names))
    } else {
        Err(TokenFault::custom("it is longer than its type"))
    }
}

pub struct Reader<'de> {
    rest: &'de [u8],
    names: Vec<&'de str>,
    peeked: Option<Token<'de>>,
    implies_some: bool,
}

impl<'de> Reader<'de> {
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { rest: bytes, names: Vec::new(), peeked: None, implies_some: false }
    }

    /// Whether an option takes a bare value, as in JSON and in serde's buffer.
    pub fn implying_some(self, implies_some: bool) -> Self {
        Self { implies_some, ..self }
    }

    /// Gives every name as a `Str`.
    #[inline]
    fn next(&mut self) -> Result<Token<'de>, TokenFault> {
        if let Some(token) = self.peeked.take() {
            return Ok(token);
        }
        let token;
        (token, self.rest) = postcard::take_from_bytes(self.rest).map_err(TokenFault::custom)?;
        Ok(match token {
            Token::Name(name) => {
                self.names.push(name);
                Token::Str(name)
            }
            Token::NameAgain(number) => Token::Str(self.names.get(number).ok_or_else(damaged)?),
            token => token,
        })
    }

    #[inline]
    fn peek(&mut self) -> Result<Token<'de>, TokenFault> {
        let token = self.next()?;
        Ok(*self.peeked.insert(token))
    }

    fn close<T>(&mut self, value: T) -> Result<T, TokenFault> {
        if self.next()? == Token::End {
            Ok(value)
        } else {
            Err(TokenFault::custom("it has more elements than its type"))
        }
    }
}

fn damaged() -> TokenFault {
    TokenFault::custom("it is damaged")
}

impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = TokenFault;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TokenFault> {
        match self.next()? {
            Token::Unit => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Int(value) => visitor.visit_i64(value),
            Token::Uint(value) => visitor.visit_u64(value),
            Token::Int128(value) => visitor.visit_i128(value),
            Token::Uint128(value) => visitor.visit_u128(value),
            Token::F32(value) => visitor.visit_f32(value),
            Token::F64(value) => visitor.visit_f64(value),
            Token::Char(value) => visitor.visit_char(value),
            Token::Str(value) => visitor.visit_borrowed_str(value),
            Token::Bytes(value) => visitor.visit_borrowed_bytes(value),
            Token::None => visitor.visit_none(),
            Token::Some => visitor.visit_some(self),
            Token::Seq => visitor.visit_seq(&mut *self).and_then(|value| self.close(value)),
            Token::Map => visitor.visit_map(&mut *self).and_then(|value| self.close(value)),
            Token::Name(_) | Token::NameAgain(_) | Token::End | Token::Skipped => Err(damaged()),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TokenFault> {
        if self.implies_some && !matches!(self.peek()?, Token::None | Token::Some) {
            visitor.visit_some(self)
        } else {
            self.deserialize_any(visitor)
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, TokenFault> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, TokenFault> {
        match self.next()? {
            Token::Str(variant) => visitor.visit_enum(BorrowedStrDeserializer::new(variant)),
            Token::Map => visitor.visit_enum(MapAccessDeserializer::new(&mut *self)).and_then(|it| self.close(it)),
            _ => Err(TokenFault::custom("expected a variant")),
        }
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit unit_struct
        seq tuple tuple_struct map struct identifier ignored_any
    }
}

impl<'de> de::SeqAccess<'de> for Reader<'de> {
    type Error = TokenFault;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, TokenFault> {
        if matches!(self.peek()?, Token::End) { Ok(None) } else { seed.deserialize(self).map(Some) }
    }
}

impl<'de> de::MapAccess<'de> for Reader<'de> {
    type Error = TokenFault;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, TokenFault> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, TokenFault> {
        seed.deserialize(self)
    }
}
