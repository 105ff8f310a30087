//! A deserializer that leads a type's `Deserialize` down one path, to see what it asks for there.
//!
//! It stops as soon as it knows, so it needs no value of the whole type, and no validation gets in its way.

use super::described::{self, Reader};
use super::tokens::{Token, TokenFault};
use crate::types::guard::guarded;
use serde::de::value::StrDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, Error as _, Visitor};
use std::cell::Cell;

/// Ends the search for a sample of a type whose every value would be endless.
const SAMPLE_DEPTH_MAX: usize = 64;

/// What a type asks for at the end of a path.
pub struct Request {
    pub sort: &'static str,
    pub parts: Parts,
    /// Tells when a type comes up within itself. It differs between builds.
    pub visitor: &'static str,
}

#[derive(Clone, Copy)]
pub enum Parts {
    Counted(usize),
    Named(&'static [&'static str]),
}

/// What a probe has learnt.
#[derive(Default)]
struct Findings {
    request: Cell<Option<Request>>,
    answer: Cell<Option<Result<(), TokenFault>>>,
}

#[derive(Clone, Copy)]
struct Probe<'a, 'de> {
    /// At each level, which part to enter. `None` makes a sample value instead, to get past an earlier element.
    path: Option<&'a [usize]>,
    /// A value in the described encoding, to give to the type at the end of the path.
    offer: Option<&'de [u8]>,
    findings: &'a Findings,
    is_human_readable: bool,
    implies_some: bool,
    sample_depth: usize,
}

/// Lets a type read from the probe, or from its offer if the path ends here.
macro_rules! enter {
    ($probe:expr, |$input:ident| $read:expr) => {{
        let $input = $probe;
        match ($input.path, $input.offer, $input.findings) {
            (Some([]), Some(offer), findings) => {
                let $input = &mut Reader::new(offer).implying_some($input.implies_some);
                findings.answer.set(Some(super::hearing::reading(|| $read.map(drop))));
                Err(ended())
            }
            _ => $read,
        }
    }};
}

fn ended() -> TokenFault {
    TokenFault::custom("the probe has ended")
}

/// A type, as far as it shows itself to a deserializer.
#[derive(Clone, Copy)]
pub struct Subject {
    read: fn(Probe),
    is_human_readable: bool,
    implies_some: bool,
}

impl Subject {
    pub fn of<T: de::DeserializeOwned>(is_human_readable: bool) -> Self {
        Self { read: |probe| _ = enter!(probe, |input| T::deserialize(input)), is_human_readable, implies_some: false }
    }

    /// Its options take a bare value also where serde does not buffer them, as after a tag that came first.
    pub fn implying_some(self) -> Self {
        Self { implies_some: true, ..self }
    }

    /// `None` if the path cannot be followed.
    pub fn request(self, path: &[usize]) -> Option<Request> {
        self.probe(path, None).request.take()
    }

    /// Whether the type at the end of the path takes this value.
    pub fn offer(self, path: &[usize], value: &[Token]) -> Result<(), TokenFault> {
        let mut bytes = vec![];
        value.iter().for_each(|&token| described::put(&mut bytes, token));
        self.probe(path, Some(&bytes)).answer.take().unwrap_or_else(|| Err(ended()))
    }

    fn probe(self, path: &[usize], offer: Option<&[u8]>) -> Findings {
        let (findings, Self { read, is_human_readable, implies_some }) = (Findings::default(), self);
        let probe =
            Probe { path: Some(path), offer, findings: &findings, is_human_readable, implies_some, sample_depth: 0 };
        // A type may panic on a sample.
        let _ = guarded(|| {
            read(probe);
            Ok(())
        });
        findings
    }
}

impl<'de> Probe<'_, 'de> {
    /// Ends the probe if its path does, and otherwise gives the visitor back with the part to enter.
    fn arrive<V>(&self, sort: &'static str, parts: Parts, visitor: V) -> Result<(V, Option<usize>), TokenFault> {
        match self.path {
            None if self.sample_depth < SAMPLE_DEPTH_MAX => return Ok((visitor, None)),
            Some([part, ..]) => return Ok((visitor, Some(*part))),
            Some([]) => self.findings.request.set(Some(Request { sort, parts, visitor: std::any::type_name::<V>() })),
            None => {}
        }
        Err(ended())
    }

    fn part(self, part: usize) -> Self {
        let path = self.path.and_then(|path| path.strip_prefix(&[part]));
        Self { path, sample_depth: self.sample_depth + usize::from(path.is_none()), ..self }
    }

    fn elements<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, TokenFault> {
        self.arrive("tuple", Parts::Counted(len), visitor)?.0.visit_seq(ProbedEntries::new(self, 0..len, None))
    }
}

macro_rules! scalars {
    ($($method:ident $sort:literal $visit:ident($($sample:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TokenFault> {
            self.arrive($sort, Parts::Counted(0), visitor)?.0.$visit($($sample)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_, 'de> {
    type Error = TokenFault;

    // The samples are 1, since some types refuse 0.
    scalars! {
        deserialize_bool "bool" visit_bool(false), deserialize_char "char" visit_char('a'),
        deserialize_i8 "i8" visit_i8(1), deserialize_i16 "i16" visit_i16(1), deserialize_i32 "i32" visit_i32(1),
        deserialize_u8 "u8" visit_u8(1), deserialize_u16 "u16" visit_u16(1), deserialize_u32 "u32" visit_u32(1),
        deserialize_i64 "i64" visit_i64(1), deserialize_i128 "i128" visit_i128(1),
        deserialize_u64 "u64" visit_u64(1), deserialize_u128 "u128" visit_u128(1),
        deserialize_f32 "f32" visit_f32(1.0), deserialize_f64 "f64" visit_f64(1.0),
        deserialize_str "text" visit_str(""), deserialize_string "text" visit_str(""),
        deserialize_bytes "bytes" visit_bytes(&[]), deserialize_byte_buf "bytes" visit_bytes(&[]),
        deserialize_unit "unit" visit_unit(), deserialize_identifier "name" visit_str(""),
        deserialize_any "any" visit_unit(), deserialize_ignored_any "any" visit_unit(),
    }

    fn is_human_readable(&self) -> bool {
        self.is_human_readable
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TokenFault> {
        match self.arrive("option", Parts::Counted(1), visitor)? {
            (visitor, Some(part)) => enter!(self.part(part), |input| visitor.visit_some(input)),
            (visitor, None) => visitor.visit_none(),
        }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, TokenFault> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, TokenFault> {
        let (visitor, _) = self.arrive("newtype", Parts::Counted(1), visitor)?;
        enter!(self.part(0), |input| visitor.visit_newtype_struct(input))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TokenFault> {
        let (visitor, part) = self.arrive("list", Parts::Counted(1), visitor)?;
        visitor.visit_seq(ProbedEntries::new(self, 0..usize::from(part.is_some()), None))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, TokenFault> {
        self.elements(len, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, TokenFault> {
        self.elements(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, TokenFault> {
        let (visitor, part) = self.arrive("map", Parts::Counted(2), visitor)?;
        visitor.visit_map(ProbedEntries::new(self, 0..2 * usize::from(part.is_some()), None))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, TokenFault> {
        match self.arrive("struct", Parts::Named(fields), visitor)? {
            (visitor, Some(part)) => visitor.visit_map(ProbedEntries::new(self, part..part + 1, Some(fields[part]))),
            (visitor, None) => visitor.visit_seq(ProbedEntries::new(self, 0..fields.len(), None)),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, TokenFault> {
        // A `History` holds values, so stored shapes have these variants. No state holds a later one.
        let variants = if name == "wavefront::Value" { &["Int", "Float", "Bool", "Json", "Error"] } else { variants };
        let (visitor, part) = self.arrive("enum", Parts::Named(variants), visitor)?;
        // The first variant may hold the enum again, so samples take the next ones as they go deeper.
        let part = part.unwrap_or(self.sample_depth / 8 % variants.len().max(1));
        let name = variants.get(part).ok_or_else(|| TokenFault::custom("it has no variants"))?;
        visitor.visit_enum(Variant(self.part(part), name))
    }
}

/// Some parts in a row, or the one field that has this name.
struct ProbedEntries<'a, 'de> {
    probe: Probe<'a, 'de>,
    parts: std::ops::Range<usize>,
    field: Option<&'static str>,
}

impl<'a, 'de> ProbedEntries<'a, 'de> {
    fn new(probe: Probe<'a, 'de>, parts: std::ops::Range<usize>, field: Option<&'static str>) -> Self {
        Self { probe, parts, field }
    }
}

impl<'de> de::SeqAccess<'de> for ProbedEntries<'_, 'de> {
    type Error = TokenFault;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, TokenFault> {
        self.parts.next().map(|part| enter!(self.probe.part(part), |input| seed.deserialize(input))).transpose()
    }
}

impl<'de> de::MapAccess<'de> for ProbedEntries<'_, 'de> {
    type Error = TokenFault;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, TokenFault> {
        match self.field.take() {
            Some(field) => seed.deserialize(StrDeserializer::new(field)).map(Some),
            None => de::SeqAccess::next_element_seed(self, seed),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, TokenFault> {
        de::SeqAccess::next_element_seed(self, seed)?.ok_or_else(|| TokenFault::custom("a value has no key"))
    }
}

struct Variant<'a, 'de>(Probe<'a, 'de>, &'static str);

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = TokenFault;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), TokenFault> {
        Ok((seed.deserialize(StrDeserializer::<TokenFault>::new(self.1))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = TokenFault;

    fn unit_variant(self) -> Result<(), TokenFault> {
        de::Deserialize::deserialize(self.0)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, TokenFault> {
        enter!(self.0, |input| seed.deserialize(input))
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, TokenFault> {
        self.0.elements(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, TokenFault> {
        self.0.deserialize_struct("", fields, visitor)
    }
}
