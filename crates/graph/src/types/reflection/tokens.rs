//! Any value as a flat run of tokens, which lose nothing of serde's data model but the widths of numbers.

use serde::ser::{self, Serialize};
use std::fmt;

/// Reading recurses as deep, and must fit [`STACK_BYTES`](crate::types::guard::STACK_BYTES).
pub(crate) const DEPTH_MAX: usize = 20_000;

/// Stored, so variants may only be appended.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Token<'a> {
    Unit,
    Bool(bool),
    Int(i64),
    Uint(u64),
    Int128(i128),
    Uint128(u128),
    F32(f32),
    F64(f64),
    Char(char),
    Str(&'a str),
    Bytes(&'a [u8]),
    /// Of a field or a variant.
    Name(&'a str),
    /// A name that came before, by its number.
    NameAgain(usize),
    None,
    Some,
    Seq,
    /// A struct too, and a variant with contents, as in JSON.
    Map,
    End,
    /// A field that `skip_serializing_if` left out.
    Skipped,
}

/// Keeps apart the complaints from which a type's shape can be learnt.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TokenFault {
    #[error("it nests more than {DEPTH_MAX} levels deep")]
    TooDeep,
    #[error("missing field `{0}`")]
    MissingField(&'static str),
    #[error("duplicate field `{0}`")]
    DuplicateField(&'static str),
    #[error("a variant is none of {0:?}")]
    UnknownVariant(&'static [&'static str]),
    #[error("{0} elements are too many or too few")]
    InvalidLength(usize),
    #[error("{0}")]
    Other(String),
}

impl ser::Error for TokenFault {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::Other(message.to_string())
    }
}

impl serde::de::Error for TokenFault {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::Other(message.to_string()).heard()
    }

    fn invalid_length(len: usize, _: &dyn serde::de::Expected) -> Self {
        Self::InvalidLength(len).heard()
    }

    fn missing_field(field: &'static str) -> Self {
        Self::MissingField(field).heard()
    }

    fn duplicate_field(field: &'static str) -> Self {
        Self::DuplicateField(field).heard()
    }

    fn unknown_variant(_: &str, expected: &'static [&'static str]) -> Self {
        Self::UnknownVariant(expected).heard()
    }
}

/// Visits the value's tokens. Some types, such as addresses, take another form where it `is_human_readable`.
#[inline]
pub fn each_token(
    value: &impl Serialize,
    is_human_readable: bool,
    each: impl FnMut(Token<'_>),
) -> Result<(), TokenFault> {
    value.serialize(TokenWalk { each: &mut { each }, depth: 0, is_human_readable })
}

struct TokenWalk<'a, F> {
    each: &'a mut F,
    depth: usize,
    is_human_readable: bool,
}

/// With how many `End`s it owes.
struct OpenToken<'a, F>(TokenWalk<'a, F>, usize);

impl<'a, F: FnMut(Token<'_>)> TokenWalk<'a, F> {
    #[inline]
    fn emit(&mut self, token: Token<'_>) -> Result<(), TokenFault> {
        (self.each)(token);
        Ok(())
    }

    #[inline]
    fn descend(&mut self, value: &(impl Serialize + ?Sized)) -> Result<(), TokenFault> {
        if self.depth == DEPTH_MAX {
            return Err(TokenFault::TooDeep);
        }
        value.serialize(TokenWalk { each: &mut *self.each, depth: self.depth + 1, ..*self })
    }

    #[inline]
    fn open(self, variant: Option<&str>, token: Token<'_>) -> Result<OpenToken<'a, F>, TokenFault> {
        variant.into_iter().flat_map(|name| [Token::Map, Token::Name(name)]).chain([token]).for_each(&mut *self.each);
        Ok(OpenToken(self, 1 + usize::from(variant.is_some())))
    }
}

macro_rules! scalars {
    ($($method:ident($type:ty) => $token:ident,)*) => {$(
        #[inline]
        fn $method(mut self, value: $type) -> Result<(), TokenFault> {
            self.emit(Token::$token(value.into()))
        }
    )*};
}

impl<'a, F: FnMut(Token<'_>)> ser::Serializer for TokenWalk<'a, F> {
    type Ok = ();
    type Error = TokenFault;
    type SerializeSeq = OpenToken<'a, F>;
    type SerializeTuple = OpenToken<'a, F>;
    type SerializeTupleStruct = OpenToken<'a, F>;
    type SerializeTupleVariant = OpenToken<'a, F>;
    type SerializeMap = OpenToken<'a, F>;
    type SerializeStruct = OpenToken<'a, F>;
    type SerializeStructVariant = OpenToken<'a, F>;

    scalars! {
        serialize_bool(bool) => Bool, serialize_char(char) => Char,
        serialize_i8(i8) => Int, serialize_i16(i16) => Int, serialize_i32(i32) => Int, serialize_i64(i64) => Int,
        serialize_u8(u8) => Uint, serialize_u16(u16) => Uint, serialize_u32(u32) => Uint, serialize_u64(u64) => Uint,
        serialize_i128(i128) => Int128, serialize_u128(u128) => Uint128,
        serialize_f32(f32) => F32, serialize_f64(f64) => F64,
        serialize_str(&str) => Str, serialize_bytes(&[u8]) => Bytes,
    }

    fn is_human_readable(&self) -> bool {
        self.is_human_readable
    }

    fn serialize_none(mut self) -> Result<(), TokenFault> {
        self.emit(Token::None)
    }

    fn serialize_some<T: Serialize + ?Sized>(mut self, value: &T) -> Result<(), TokenFault> {
        self.emit(Token::Some)?;
        self.descend(value)
    }

    fn serialize_unit(mut self) -> Result<(), TokenFault> {
        self.emit(Token::Unit)
    }

    fn serialize_unit_struct(self, _: &'static str) -> Result<(), TokenFault> {
        self.serialize_unit()
    }

    fn serialize_unit_variant(mut self, _: &'static str, _: u32, variant: &'static str) -> Result<(), TokenFault> {
        self.emit(Token::Name(variant))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(mut self, _: &'static str, value: &T) -> Result<(), TokenFault> {
        self.descend(value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        mut self,
        _: &'static str,
        _: u32,
        variant: &'static str,
        value: &T,
    ) -> Result<(), TokenFault> {
        self.emit(Token::Map)?;
        self.emit(Token::Name(variant))?;
        self.descend(value)?;
        self.emit(Token::End)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<OpenToken<'a, F>, TokenFault> {
        self.open(None, Token::Seq)
    }

    fn serialize_tuple(self, _: usize) -> Result<OpenToken<'a, F>, TokenFault> {
        self.open(None, Token::Seq)
    }

    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<OpenToken<'a, F>, TokenFault> {
        self.open(None, Token::Seq)
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<OpenToken<'a, F>, TokenFault> {
        self.open(Some(variant), Token::Seq)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<OpenToken<'a, F>, TokenFault> {
        self.open(None, Token::Map)
    }

    fn serialize_struct(self, _: &'static str, _: usize) -> Result<OpenToken<'a, F>, TokenFault> {
        self.open(None, Token::Map)
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<OpenToken<'a, F>, TokenFault> {
        self.open(Some(variant), Token::Map)
    }
}

macro_rules! compound {
    ($trait:ident: $($method:ident),*; $($more:item)*) => {
        impl<F: FnMut(Token<'_>)> ser::$trait for OpenToken<'_, F> {
            type Ok = ();
            type Error = TokenFault;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), TokenFault> {
                self.0.descend(value)
            })*

            $($more)*

            #[inline]
            fn end(mut self) -> Result<(), TokenFault> {
                (0..self.1).try_for_each(|_| self.0.emit(Token::End))
            }
        }
    };
    ($trait:ident with names) => {
        compound! { $trait: ;
            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Result<(), TokenFault> {
                self.0.emit(Token::Name(name))?;
                self.0.descend(value)
            }

            fn skip_field(&mut self, _: &'static str) -> Result<(), TokenFault> {
                self.0.emit(Token::Skipped)
            }
        }
    };
}

compound!(SerializeSeq: serialize_element;);
compound!(SerializeTuple: serialize_element;);
compound!(SerializeTupleStruct: serialize_field;);
compound!(SerializeTupleVariant: serialize_field;);
compound!(SerializeMap: serialize_key, serialize_value;);
compound!(SerializeStruct with names);
compound!(SerializeStructVariant with names);
